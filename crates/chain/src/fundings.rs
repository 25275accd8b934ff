//! The funding outputs of all channels, and what each channel's shard has been told about its own.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use bitcoin::constants::COINBASE_MATURITY;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
use picket_channel::{ChannelKey, Height, ShortChannelId, Side, Splice};
use picket_onchain::deadlines::{LATE, is_buried};
use picket_onchain::{Finding, Splices, Standing, Watch};

use crate::State;
use crate::node::Journal;
use crate::outlook::{Agreed, Outlook};
use crate::state::Record;

struct Funding {
    /// Its `scid` is what the shard knows or has been told.
    watch: Watch,
    /// It has long been missing, and is not ours to broadcast.
    is_overdue: bool,
    /// Its transaction was ours, and was dropped before it went out.
    is_void: bool,
    /// What its shard was last told.
    standing: Standing,
}

#[derive(Default)]
pub(crate) struct Fundings {
    all: BTreeMap<ChannelKey, Funding>,
    /// A peer may name any transaction, also another channel's, so one id can have several.
    by_txid: HashMap<Txid, Vec<ChannelKey>>,
    /// The outputs of the splices that the shards know, with their values.
    later: HashMap<OutPoint, (ChannelKey, Amount)>,
    /// Those that a new block can bring news of. The rest cost a block nothing.
    unsettled: BTreeSet<ChannelKey>,
    /// The batches that this instance has dropped. A peer may sign for one afterwards.
    void: HashSet<Txid>,
}

/// The funding outputs that a standby keeps ready, so that a takeover need not introduce each.
#[derive(Default)]
pub struct Watchlist(Fundings);

impl Watchlist {
    /// Adds or replaces a channel's, or with `None` removes it.
    pub fn set(&mut self, key: ChannelKey, watch: Option<Watch>) {
        self.0.forget(key);
        watch.into_iter().for_each(|watch| self.0.watch(watch));
        self.0.unsettled.remove(&key);
    }

    /// Those that are not where `state` has seen them are unsettled.
    pub(crate) fn against(mut self, state: &State) -> Fundings {
        let mut found = state.fundings.iter().peekable();
        for (key, Funding { watch, .. }) in &self.0.all {
            while found.next_if(|(other, _)| *other < key).is_some() {}
            if watch.splices.is_some()
                || found
                    .peek()
                    .is_none_or(|(other, scid)| (*other, Some(**scid)) != (key, watch.scid))
            {
                self.0.unsettled.insert(*key);
            }
        }
        self.0
    }
}

impl Fundings {
    /// Those of `keys`, which must be in order, that are not watched.
    pub fn lacking(&self, keys: impl Iterator<Item = ChannelKey>) -> Vec<ChannelKey> {
        let mut watched = self.all.keys().peekable();
        let is_lacking = |key: &ChannelKey| {
            while watched.next_if(|other| *other < key).is_some() {}
            watched.peek() != Some(&key)
        };
        keys.filter(is_lacking).collect()
    }

    pub fn watch(&mut self, watch: Watch) {
        let key = watch.key;
        if self.get(key).map_or(&None, |known| &known.splices) != &watch.splices {
            self.forget_splices(key);
            let later = watch.splices.iter().flat_map(|it| it.all()).map(|it| it.funding);
            self.later.extend(later.map(|it| (it.outpoint, (key, it.capacity))));
            if let Some(known) = self.all.get_mut(&key) {
                (known.watch.splices, known.watch.scid) = (watch.splices, watch.scid);
                self.unsettled.insert(key);
                return;
            }
        }
        if !self.contains(key) {
            self.by_txid.entry(watch.outpoint.txid).or_default().push(key);
            let is_void = self.void.contains(&watch.outpoint.txid);
            let standing = Standing::Sound;
            self.all.insert(key, Funding { watch, is_overdue: false, is_void, standing });
            self.unsettled.insert(key);
        }
    }

    fn forget_splices(&mut self, key: ChannelKey) {
        let known = self.all.get(&key).and_then(|it| it.watch.splices.as_ref());
        known
            .iter()
            .flat_map(|it| it.all())
            .for_each(|it| _ = self.later.remove(&it.funding.outpoint));
    }

    /// The channel's splice `txid`, if its shard has signed one. A block that holds any other shows
    /// that the log has lost our signature, and all that followed.
    pub fn splice(&self, key: ChannelKey, txid: Txid) -> Option<&Splice> {
        self.get(key)?.splices.as_ref()?.all().find(|it| it.txid() == txid && it.may_confirm())
    }

    /// The channels with splices that the chain or the wallet may have work for.
    pub fn splicing(&self) -> impl Iterator<Item = (ChannelKey, &Splices)> {
        self.unsettled
            .iter()
            .filter_map(|key| Some((*key, self.all[key].watch.splices.as_deref()?)))
    }

    /// The channels that have a first or a later funding there, and its value.
    pub fn at(&self, outpoint: OutPoint) -> impl Iterator<Item = (ChannelKey, Amount)> {
        let first = self.naming(&outpoint.txid).filter(move |it| it.outpoint == outpoint);
        let later = self.later.get(&outpoint).copied();
        later.into_iter().chain(first.map(|it| (it.key, it.output.value)))
    }

    pub fn forget(&mut self, key: ChannelKey) {
        self.forget_splices(key);
        let Some(Funding { watch, .. }) = self.all.remove(&key) else { return };
        self.unsettled.remove(&key);
        let mut others = self.by_txid.remove(&watch.outpoint.txid).unwrap_or_default();
        others.retain(|other| *other != key);
        if !others.is_empty() {
            self.by_txid.insert(watch.outpoint.txid, others);
        }
    }

    /// The transaction `txid` has never been broadcast, and never will be.
    pub fn void(&mut self, txid: Txid) {
        self.void.insert(txid);
        for key in self.by_txid.get(&txid).into_iter().flatten() {
            self.all.get_mut(key).expect("it is watched").is_void = true;
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn contains(&self, key: ChannelKey) -> bool {
        self.all.contains_key(&key)
    }

    pub fn get(&self, key: ChannelKey) -> Option<&Watch> {
        self.all.get(&key).map(|funding| &funding.watch)
    }

    /// The channels that name an output of the transaction `txid`.
    pub fn naming<'a>(&'a self, txid: &Txid) -> impl Iterator<Item = &'a Watch> + use<'a> {
        self.by_txid.get(txid).into_iter().flatten().map(|key| &self.all[key].watch)
    }

    /// The channels that `tx` funds with the very script and amount that was agreed.
    pub fn funded_by(&self, tx: &Transaction, txid: &Txid) -> impl Iterator<Item = &Watch> {
        self.naming(txid)
            .filter(|watch| tx.output.get(watch.outpoint.vout as usize) == Some(&watch.output))
    }

    /// Looks again at a funding output that a reorganisation took out of the chain.
    pub fn unsettle(&mut self, key: ChannelKey) {
        self.unsettled.extend(self.contains(key).then_some(key));
    }

    /// Whether the output has failed to confirm for so long that the channel is given up.
    pub fn is_abandoned(&self, key: ChannelKey) -> bool {
        self.all.get(&key).is_some_and(Funding::is_abandoned)
    }

    /// The fundings of peers' zero-conf channels that are in no block, and whose coins are unknown.
    pub fn unseen_on_trust(&self, state: &State) -> Vec<(ChannelKey, Txid)> {
        let unseen = self.on_trust(state).filter(|it| !state.knows_coins_of(it.key));
        unseen.map(|it| (it.key, it.outpoint.txid)).collect()
    }

    /// Peers' zero-conf channels whose fundings are in no block.
    pub fn on_trust(&self, state: &State) -> impl Iterator<Item = &Watch> {
        let awaited = self.unsettled.iter().map(|key| &self.all[key].watch);
        awaited.filter(|it| it.is_trusted && !state.is_funded(it.key))
    }

    /// The fundings of peers that have never been seen in a block.
    pub fn missing_of_peers(&self, state: &State) -> Vec<Watch> {
        let awaited = self.unsettled.iter().map(|key| &self.all[key].watch);
        let theirs = awaited.filter(|it| it.funder == Side::Remote && it.scid.is_none());
        theirs.filter(|it| !state.is_funded(it.key)).cloned().collect()
    }

    /// The blocks that held the confirmed outputs that are not in their places.
    pub fn moved(&self, state: &State) -> Vec<Height> {
        let known = self.unsettled.iter().filter_map(|key| Some((key, self.all[key].watch.scid?)));
        let moved = known.filter(|(key, scid)| self.place(state, **key) != Some(*scid));
        moved.map(|(_, scid)| scid.block()).collect()
    }

    /// Where the chain has the channel's funding in force.
    pub fn place(&self, state: &State, key: ChannelKey) -> Option<ShortChannelId> {
        self.all.get(&key)?.place(state)
    }

    /// How each output stands that is not sound, or was not at the last call. The `outlook` can only
    /// stop a channel.
    pub fn standings(
        &mut self,
        journal: &Journal,
        tip @ Agreed(height, _): Agreed,
        outlook: &Outlook,
    ) -> Vec<(ChannelKey, Standing)> {
        let stopped =
            if outlook.front.is(tip) { [].into() } else { self.stopped(journal, outlook) };
        self.unsettled.extend(stopped.keys());
        let state = journal.state();
        let judge = |key: &ChannelKey| {
            let funding = self.all.get_mut(key).expect("only watched channels are unsettled");
            let (before, agreed) = (funding.standing, funding.judge(&state, height));
            let now = stopped.get(key).copied().filter(|_| agreed.is_usable()).unwrap_or(agreed);
            funding.standing = now;
            ([before, now] != [Standing::Sound; 2]).then_some((*key, now))
        };
        self.unsettled.iter().filter_map(judge).collect()
    }

    /// The outputs that are missing or spent in the `outlook`.
    fn stopped(&self, journal: &Journal, outlook: &Outlook) -> BTreeMap<ChannelKey, Standing> {
        let closed = BTreeSet::from_iter(journal.state().trails.keys().copied());
        let state = outlook.journal.state();
        let stop = |(key, funding): (&ChannelKey, &Funding)| {
            let is_spent = state.trails.contains_key(key) && !closed.contains(key);
            let missing = funding.place(&state).is_none();
            let missing = missing.then(|| funding.judge(&state, outlook.front.0));
            let missing = missing.filter(|it| it.is_missing());
            Some((*key, missing.or(is_spent.then_some(Standing::Shallow))?))
        };
        self.all.iter().filter_map(stop).collect()
    }

    /// What the shards have not been told yet.
    pub fn review(&mut self, journal: &Journal, tip: Agreed) -> Vec<(ChannelKey, Finding)> {
        let Agreed(height, _) = tip;
        let (state, mut awaited) = (journal.state(), Vec::new());
        let ours = state.live_attempts().filter(|(_, attempt)| attempt.bid.is_none());
        let funded = ours.flat_map(|(txid, attempt)| {
            self.funded_by(attempt.tx(), txid).map(|watch| watch.key).chain(attempt.key)
        });
        let handed = state.outside.live().flat_map(|(txid, it)| self.funded_by(&it.tx, txid));
        let handed = handed.filter(|watch| watch.funder == Side::Local).map(|watch| watch.key);
        let ours: BTreeSet<_> = funded.chain(handed).collect();
        let mut findings = Vec::new();
        self.unsettled.retain(|key| {
            let funding = self.all.get_mut(key).expect("only watched channels are unsettled");
            let found = funding.place(&state);
            // Our own funding transaction stays valid, and may yet confirm however late.
            let is_missing = !state.is_funded(*key) && !ours.contains(key);
            awaited.extend((is_missing && !state.awaited.contains_key(key)).then_some(*key));
            funding.is_overdue = is_missing && state.is_overdue(*key);
            findings.extend(funding.review(found, height).map(|finding| (*key, finding)));
            let splices = funding.watch.splices.as_ref();
            let candidates = splices.map_or(&[][..], |it| &it.candidates);
            if !candidates.is_empty() {
                let deep = candidates.iter().find_map(|it| {
                    let place = state.splices.place(*key, it.txid())?;
                    is_buried(place.block(), it.depth, height).then_some((it.txid(), place))
                });
                let mined = candidates
                    .iter()
                    .map(Splice::txid)
                    .find(|it| state.splices.place(*key, *it).is_some());
                findings.extend(
                    [Finding::SpliceMined(mined), Finding::Spliced(deep)].map(|it| (*key, it)),
                );
            }
            let is_splicing =
                !candidates.is_empty() || splices.is_some_and(|it| it.ordered.is_some());
            is_splicing
                || found.is_none()
                || funding.watch.scid != found
                || funding.standing != Standing::Sound
        });
        drop(state);
        if !awaited.is_empty() {
            journal.record(Record::Awaited(awaited));
        }
        findings
    }
}

impl Funding {
    fn is_abandoned(&self) -> bool {
        self.is_void || self.is_overdue
    }

    fn place(&self, state: &State) -> Option<ShortChannelId> {
        match self.watch.splices.as_ref().and_then(|it| it.last.as_ref()) {
            Some(last) => state.splices.place(self.watch.key, last.txid()),
            None => state.fundings.get(&self.watch.key).copied(),
        }
    }

    /// No commitment can spend a coinbase until that is mature.
    fn is_deep(&self, place: ShortChannelId, height: Height) -> bool {
        let least = if place.is_coinbase() { COINBASE_MATURITY } else { 0 };
        is_buried(place.block(), self.watch.depth.max(least), height)
    }

    fn judge(&self, state: &State, height: Height) -> Standing {
        let Watch { key, outpoint, scid: known, .. } = self.watch;
        match (known, self.place(state)) {
            (None, Some(_)) => Standing::Sound,
            (None, None) if state.is_beaten(key, 1) => Standing::TakenBack,
            (None, None) => {
                let ours = state.attempts.get(&outpoint.txid);
                // A rival has confirmed, or a reorganisation has taken one of its coins.
                let is_beaten = ours.is_some_and(|it| {
                    it.ended.is_some()
                        || it.inputs().any(|coin| state.undone.contains_key(&coin.txid))
                });
                let ours = ours.map(|it| state.waiting_since(it.tx()));
                let since = ours.into_iter().chain(state.awaited.get(&key).copied()).min();
                let is_late = since.is_some_and(|since| since.plus(LATE) <= height);
                if is_late || is_beaten { Standing::Missing } else { Standing::Sound }
            }
            (Some(_), None) => Standing::Missing,
            (known, found) if known == found && self.standing == Standing::Sound => Standing::Sound,
            (_, Some(found)) if !self.is_deep(found, height) => Standing::Shallow,
            (known, found) if known == found => Standing::Sound,
            (Some(old), _)
                if state.fundings.values().any(|it| *it == old)
                    || state.splices.all().any(|it| it.1 == old) =>
            {
                Standing::Supplanted
            }
            _ => Standing::Moved,
        }
    }

    fn review(&mut self, found: Option<ShortChannelId>, height: Height) -> Option<Finding> {
        if self.is_abandoned() {
            // Said at every block, because a shard that is in doubt does not close at once.
            return Some(Finding::FundingLost);
        }
        let scid = found.filter(|scid| self.is_deep(*scid, height))?;
        self.watch.scid.is_none().then(|| Finding::Confirmed(*self.watch.scid.insert(scid)))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::constants::genesis_block;
    use bitcoin::{Network, OutPoint};
    use picket_channel::Msat;

    use super::*;
    use crate::scan::Scanner;
    use crate::state::Sighting;
    use crate::wallet::Wallet;

    #[test]
    fn a_coinbase_funds_a_channel_once_it_is_mature() {
        let (block, key) = (genesis_block(Network::Regtest), ChannelKey(7));
        let (mut fundings, state) = (Fundings::default(), State::default());
        fundings.watch(Watch {
            key,
            outpoint: OutPoint::new(block.txdata[0].compute_txid(), 0),
            output: block.txdata[0].output[0].clone(),
            worth: Msat::ZERO,
            funder: Side::Remote,
            is_trusted: false,
            depth: 3,
            scid: None,
            splices: None,
        });
        let wallet = Wallet::load(&[1; 32], Network::Regtest, &state);
        let digest = Scanner::default().scan(&block, Height(10), &state, &fundings, &wallet);
        let [(_, Sighting::Funded(place))] = digest.sightings[..] else { panic!("{digest:?}") };
        let funding = fundings.all.get_mut(&key).unwrap();
        assert_eq!(funding.review(Some(place), Height(108)), None);
        assert_eq!(funding.review(Some(place), Height(109)), Some(Finding::Confirmed(place)));
    }
}
