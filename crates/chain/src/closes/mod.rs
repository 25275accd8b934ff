//! Sees each closed channel through, from its closing transaction to the last sweep.

mod case;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
use picket_channel::{Channel, ChannelKey, Effects, Height, Keys, Preimage};
use picket_onchain::{Claim, CloseKind, Enforcer, Feerates, Finding, Input, Spender};
use picket_sabotage::sabotaged;
use picket_suspects::{Suspect, blame, is_set_aside};
use tracing::error;

use self::case::Case;
use crate::State;
use crate::bidder::Wanted;
use crate::fundings::Fundings;
use crate::node::{Breaches, Journal, PartlyRetired, Retired};
use crate::outlook::{Agreed, Outlook};
use crate::source::Mempools;
use crate::wallet::Wallet;

/// A lookup reads the whole history, so one that met a gap rests so many times as long as it took.
const REST_PER_LOOKUP: u32 = 10;
const LEAST_REST: Duration = Duration::from_secs(2);
/// Anybody can promise a push and never fund it, so only this many are awaited past their time.
const MAX_LATE_PUSHES: usize = 256;

pub(crate) struct Closes {
    journal: Journal,
    keys: Keys,
    cases: BTreeMap<ChannelKey, Case>,
    /// Those that have crashed this host. They wait, as if their shards had yet to answer.
    set_aside: BTreeMap<ChannelKey, Channel>,
    /// Channels that no shard owns, until a block shows a cheat on them.
    guarded: HashMap<ChannelKey, Channel>,
    /// Those on which one has.
    unowned: HashSet<ChannelKey>,
    /// Channels whose shard has been told of a spend and has not answered yet.
    awaited: HashSet<ChannelKey>,
    /// Those whose commitment must not be the first to show their state.
    withheld: HashSet<ChannelKey>,
    asking_since: Option<Instant>,
    /// When lookups that met a gap in the history may be tried again.
    rests_until: Instant,
    /// What the latest one met, until that has been logged or has proved harmless.
    gap: Option<String>,
}

/// What one review wants done.
#[derive(Default)]
pub(crate) struct Review {
    pub broadcasts: Vec<Vec<Transaction>>,
    pub claims: Vec<Wanted>,
    /// The children of closes by agreement, which go out early only if the operator asks.
    pub patient: Vec<Wanted>,
    /// The live attempt that spends each output.
    pub claimed_by: HashMap<OutPoint, Txid>,
    /// The rates that decide which HTLCs are worth claiming.
    pub rates: Feerates,
    /// The commitments in blocks that are not agreed. Sources may show different ones of a channel.
    pub glimpsed: BTreeMap<ChannelKey, BTreeMap<Txid, Transaction>>,
    /// The outputs whose unconfirmed spenders matter.
    pub watched: HashSet<OutPoint>,
    /// The funding outputs for which a closing transaction or a splice is out.
    pub unconfirmed: Vec<OutPoint>,
    /// When each unconfirmed funding that HTLCs wait for should confirm, and their value.
    pub hurried: HashMap<ChannelKey, (Height, Amount)>,
    /// The outputs that have lost their unconfirmed spender since the last review.
    pub vacated: HashSet<OutPoint>,
    /// Whether all that is unconfirmed goes out again, as it does at a new tip.
    pub resends: bool,
    /// Whether a close waits to hear from the mempools, so that another review must follow.
    pub awaits_mempools: bool,
    /// Commitments of ours that must not go out.
    pub withheld: HashSet<Txid>,
    /// How many of their channels are still open on the chain.
    pub waiting_closes: u32,
    /// Whether a closing transaction goes out that this instance has not sent before.
    pub has_new_close: bool,
}

impl Review {
    fn note_claimed(&mut self, state: &State) {
        let live = state.live_attempts();
        self.claimed_by = live.flat_map(|(txid, it)| it.inputs().map(|at| (at, *txid))).collect();
    }

    /// Who has an unconfirmed spend of `input`.
    pub fn spender(&self, input: &Input, mempools: &Mempools) -> Option<Spender> {
        if mempools.have_rival(input) {
            return Some(Spender::Rival);
        }
        self.claimed_by.get(&input.outpoint).copied().map(Spender::Own)
    }

    /// Adds the `claims` of a channel that has been closed `since` then.
    pub fn want(&mut self, key: ChannelKey, claims: Vec<Claim>, since: Height) {
        for claim in claims {
            if claim.deadline.is_some() {
                self.watched.extend(claim.inputs.iter().map(|input| input.outpoint));
            }
            self.claims.push(Wanted { key: Some(key), claim, since });
        }
    }
}

impl Closes {
    pub fn new(journal: Journal, keys: Keys) -> Closes {
        Closes {
            journal,
            keys,
            cases: BTreeMap::new(),
            set_aside: BTreeMap::new(),
            guarded: HashMap::new(),
            unowned: HashSet::new(),
            awaited: HashSet::new(),
            withheld: HashSet::new(),
            asking_since: None,
            rests_until: Instant::now(),
            gap: None,
        }
    }

    pub fn enforce(&mut self, channel: Channel) {
        let key = channel.key();
        if is_set_aside(&Suspect::Close(key.0)) {
            let funding = channel.funding().outpoint;
            if self.set_aside.insert(key, channel).is_none() {
                error!(%funding, "{} is set aside, so no new claim is made on it", Suspect::Close(key.0));
            }
            return;
        }
        self.set_aside.remove(&key);
        self.awaited.remove(&key);
        match self.cases.get_mut(&key) {
            Some(case) => case.enforcer.update(channel),
            None => {
                drop(self.cases.insert(key, Case::new(Enforcer::new(channel, self.keys.clone()))))
            }
        }
    }

    pub fn guard(&mut self, mut channel: Channel) {
        // Nothing ever broadcasts our commitment for such a closure, so the state may be old.
        channel.closed_on_chain(&mut Effects::default());
        self.guarded.insert(channel.key(), channel);
    }

    /// Whether the channel is being enforced although no shard owns it.
    pub fn is_unowned(&self, key: ChannelKey) -> bool {
        self.unowned.contains(&key)
    }

    fn take_up_cheats(&mut self, height: Height) {
        let state = self.journal.state();
        let is_cheat = |(key, trail): (&ChannelKey, _)| {
            let channel =
                self.guarded.get(key).filter(|_| !is_set_aside(&Suspect::Close(key.0)))?;
            let _blamed = blame(Suspect::Close(key.0));
            let plan =
                Enforcer::new(channel.clone(), self.keys.clone()).plan(trail, height, |_| None);
            (plan.progress.kind == Some(CloseKind::Breach)).then_some(*key)
        };
        let cheats = Vec::from_iter(state.trails.iter().filter_map(is_cheat));
        drop(state);
        for key in cheats {
            self.unowned.insert(key);
            self.guarded.remove(&key).into_iter().for_each(|channel| self.enforce(channel));
        }
    }

    /// Takes up the channels that are no longer set aside. Returns whether there are any.
    pub fn end_rests(&mut self) -> bool {
        let rested = self.set_aside.extract_if(.., |key, _| !is_set_aside(&Suspect::Close(key.0)));
        let rested = Vec::from_iter(rested);
        let is_any = !rested.is_empty();
        rested.into_iter().for_each(|(_, channel)| self.enforce(channel));
        is_any
    }

    pub fn withhold(&mut self, key: ChannelKey) {
        self.withheld.insert(key);
    }

    pub fn release(&mut self, key: ChannelKey) {
        self.withheld.remove(&key);
    }

    /// Whether the channel is known to be closed, even if it is set aside.
    pub fn has(&self, key: ChannelKey) -> bool {
        self.cases.contains_key(&key) || self.set_aside.contains_key(&key)
    }

    /// Where the channel's close by agreement pays us, if that need not be the wallet.
    pub fn delivery_script(&self, key: ChannelKey) -> Option<&bitcoin::Script> {
        self.cases.get(&key)?.enforcer.channel().delivery_script()
    }

    pub fn enforcer(&mut self, key: ChannelKey) -> Option<&mut Enforcer> {
        self.cases.get_mut(&key).map(|case| &mut case.enforcer)
    }

    pub fn forget(&mut self, key: ChannelKey) {
        self.cases.remove(&key);
        self.set_aside.remove(&key);
        self.guarded.remove(&key);
        self.unowned.remove(&key);
        self.release(key);
    }

    /// Tells the log and the shards what the agreed chain has decided.
    pub fn conclude(
        &mut self,
        fundings: &Fundings,
        wallet: &Wallet,
        mempools: &Mempools,
        tip: Agreed,
        review: &mut Review,
    ) {
        self.take_up_cheats(tip.0);
        for &key in self.journal.state().trails.keys() {
            if !self.cases.contains_key(&key) && self.awaited.insert(key) {
                self.journal.node.report(key, Finding::Spent);
            }
        }
        review.note_claimed(&self.journal.state());
        let dropped = self.dropped(fundings);
        for (&key, case) in &mut self.cases {
            let _blamed = blame(Suspect::Close(key.0));
            if sabotaged("panic_on_input") {
                assert_ne!(case.enforcer.channel().balances().local.0 % 1000, 666);
            }
            case.conclude(&self.journal, dropped.contains(&key), wallet, mempools, tip, review);
        }
    }

    /// Adds to `review` all that is to be sent and claimed. Call it after [`Closes::conclude`].
    pub fn defend(
        &mut self,
        outlook: &Outlook,
        wallet: &Wallet,
        mempools: &Mempools,
        review: &mut Review,
    ) {
        review.note_claimed(&outlook.journal.state());
        self.note_pins(outlook, mempools);
        self.withhold_set_aside(review);
        for (&key, case) in &mut self.cases {
            let _blamed = blame(Suspect::Close(key.0));
            case.follow(&outlook.journal.state());
            case.set_withheld(self.withheld.contains(&key), &self.journal, mempools, review);
            let claims = case.defend(outlook, wallet, mempools, review);
            review.want(key, claims, self.journal.state().closes[&key].since);
        }
    }

    /// The channels whose funding is given up, and for which the node does not go on watching.
    fn dropped(&self, fundings: &Fundings) -> HashSet<ChannelKey> {
        let state = self.journal.state();
        let (mut dropped, mut pushes) = (HashSet::new(), Vec::new());
        for (&key, Case { enforcer, .. }) in
            self.cases.iter().filter(|(key, _)| fundings.is_abandoned(**key))
        {
            let channel = enforcer.channel();
            // The alert for a funding that was taken back ends with its channel.
            let is_needed = enforcer.is_worth_awaiting() || state.is_lately_beaten(key);
            if !is_needed || state.is_void(key) {
                dropped.insert(key);
            } else if channel.scid().is_none() && !channel.terms().is_zero_conf() {
                pushes.push((state.awaited.get(&key), key));
            }
        }
        pushes.sort_unstable();
        dropped.extend(pushes.into_iter().rev().skip(MAX_LATE_PUSHES).map(|(_, key)| key));
        dropped
    }

    /// What is logged for a channel that is set aside still goes out, but never a state that is in doubt.
    fn withhold_set_aside(&self, review: &mut Review) {
        let is_held = |key| self.set_aside.contains_key(&key) && self.withheld.contains(&key);
        let state = self.journal.state();
        let held = state.live_attempts().filter(|(_, attempt)| attempt.key.is_some_and(is_held));
        review.withheld.extend(held.map(|(_, attempt)| attempt.package[0].compute_txid()));
    }

    fn note_pins(&mut self, outlook: &Outlook, mempools: &Mempools) {
        for (_, attempt) in outlook.journal.state().live_attempts() {
            if let ([parent, child], Some(key)) = (&attempt.package[..], attempt.key)
                && attempt.bid.is_some_and(|bid| bid.height < outlook.front.0)
                && let Some(case) = self.cases.get_mut(&key)
            {
                let holders = |tx: &Transaction| {
                    let (own, all) =
                        (tx.compute_txid(), mempools.spenders(&tx.input[0].previous_output));
                    all.filter(|(txid, _)| *txid == own).count()
                };
                case.is_pinned |= holders(child) < holders(parent);
            }
        }
    }

    /// Settles the outgoing HTLCs that these unlock, whoever ends up with their outputs.
    pub fn learn_preimages(&mut self, preimages: &[Preimage]) {
        if preimages.is_empty() {
            return;
        }
        let by_hash: HashMap<_, _> = preimages.iter().map(|each| (each.hash(), *each)).collect();
        self.cases.values_mut().for_each(|case| case.learn_preimages(&self.journal, &by_hash));
    }

    /// The revoked commitments whose HTLCs must be looked up, unless a lookup is under way.
    pub fn ask_history(&mut self) -> Option<Breaches> {
        let is_lacking = self.cases.values().any(|case| case.enforcer.lacks_history().is_some());
        self.gap.take().filter(|_| is_lacking).inspect(complain);
        let is_due = self.rests_until <= Instant::now();
        let breach = |(key, Case { enforcer, .. }): (&ChannelKey, &Case)| {
            Some((*key, enforcer.needs_history().or(enforcer.lacks_history().filter(|_| is_due))?))
        };
        let breaches: Breaches = self.cases.iter().filter_map(breach).collect();
        if breaches.is_empty() || self.asking_since.is_some() {
            return None;
        }
        self.asking_since = Some(Instant::now());
        Some(breaches)
    }

    /// Takes the answer to [`Closes::ask_history`]. Returns whether there is more to claim.
    pub fn learn_history(&mut self, breaches: Breaches, answer: Result<Retired>) -> bool {
        let took = self.asking_since.take().map(|since| since.elapsed()).unwrap_or_default();
        let (mut found, has_gap) = match answer.map_err(|error| error.downcast()) {
            Ok(found) => (found, false),
            Err(Ok(PartlyRetired(found, gap))) => {
                self.rests_until = Instant::now() + LEAST_REST.max(took * REST_PER_LOOKUP);
                self.gap = Some(gap);
                (found, true)
            }
            Err(Err(cause)) => {
                complain(&cause);
                return false;
            }
        };
        for (key, number) in breaches {
            if let Some(Case { enforcer, .. }) = self.cases.get_mut(&key) {
                enforcer.learn_history(number, found.remove(&key).unwrap_or_default(), has_gap);
            }
        }
        true
    }
}

fn complain(cause: &impl Display) {
    error!("cannot punish all HTLC outputs of revoked commitments yet: {cause:#}");
}
