//! One closed channel: what to broadcast and claim for it, and what to tell its shard and the log.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use bitcoin::{Amount, FeeRate, Transaction, Txid};
use picket_channel::{Closure, Height, HtlcId, Outcome, PaymentHash, Preimage};
use picket_onchain::deadlines::{COOPERATIVE, REORG, is_buried, must_close};
use picket_onchain::{Claim, CloseKind, Enforcer, Evidence, Finding, Input, Plan, Trail};
use tracing::{error, info};

use super::Review;
use crate::bidder::Wanted;
use crate::books::total;
use crate::node::Journal;
use crate::outlook::{Agreed, Front, Outlook};
use crate::source::Mempools;
use crate::state::Record;
use crate::wallet::Wallet;
use crate::{Close, State};

/// Time for a sound source to show a spend that has just been asked for.
const LOOKS_WITHIN: Duration = Duration::from_secs(3);

/// What the agreed state came to, in the review that is under way.
#[derive(Default)]
struct Concluded {
    height: Height,
    /// The close that has confirmed, and the claims on it.
    spent: Option<Transaction>,
    claims: Vec<Claim>,
    is_abandoned: bool,
}

/// A closed channel, and what this instance has said and sent about it.
pub(super) struct Case {
    pub enforcer: Enforcer,
    concluded: Concluded,
    reported: HashSet<HtlcId>,
    claimed: Vec<HtlcId>,
    /// As last reported. A successor's shard also waits to hear that there is none.
    evidence: Option<Option<Evidence>>,
    is_reported_resolved: bool,
    /// The closing transactions that are out, and the tip at which each was last broadcast.
    sent: HashMap<Txid, Height>,
    /// When this instance began to look for spends of the funding in the mempools.
    watched_since: Option<(Height, Instant)>,
    is_withheld: bool,
    /// Whether our commitment has been seen in a mempool or a block.
    is_public: bool,
    /// Whether what a mempool holds cannot be raised, so that ours must replace it.
    pub is_pinned: bool,
}

impl Case {
    pub fn new(enforcer: Enforcer) -> Case {
        Case {
            enforcer,
            concluded: Concluded::default(),
            reported: HashSet::new(),
            claimed: Vec::new(),
            evidence: None,
            is_reported_resolved: false,
            sent: HashMap::new(),
            watched_since: None,
            is_withheld: false,
            is_public: false,
            is_pinned: false,
        }
    }

    /// Holds our commitment back if the shard asks for that, and nobody has it yet.
    pub fn set_withheld(
        &mut self,
        is_asked: bool,
        journal: &Journal,
        mempools: &Mempools,
        review: &mut Review,
    ) {
        let was_withheld = std::mem::take(&mut self.is_withheld);
        let channel = self.enforcer.channel();
        let (key, funding, name) = (channel.key(), channel.funding().outpoint, channel.name());
        if is_asked && channel.closure() == Some(&Closure::Forced) && !self.is_public {
            let (ours, state) = (self.enforcer.commitments(), journal.state());
            let mined = state.trails.get(&key).map(|trail| trail.txid);
            let is_shown = self.shown(mempools).any(|(txid, _)| ours.contains(&txid));
            self.is_public = is_shown || mined.is_some_and(|it| ours.contains(&it));
            self.is_withheld = !self.is_public && mined.is_none();
            review.withheld.extend(ours.into_iter().filter(|_| !self.is_public));
            review.waiting_closes += u32::from(self.is_withheld);
        }
        match (was_withheld, self.is_withheld) {
            (false, true) => error!(
                channel = %name, %funding,
                "a force close is held back, because this channel's state may be old; reach the \
                 peer, or vouch for the state if it is the latest"
            ),
            (true, false) => self.sent.clear(),
            _ => {}
        }
    }

    pub fn learn_preimages(&mut self, journal: &Journal, known: &HashMap<PaymentHash, Preimage>) {
        let channel = self.enforcer.channel();
        // Only a block decides our own payments, since the preimage may be another payer's.
        for htlc in channel.outgoing().filter(|htlc| !htlc.is_resolved() && !htlc.source.is_own()) {
            if let Some(&preimage) = known.get(&htlc.hash)
                && self.reported.insert(htlc.id)
            {
                let finding = Finding::HtlcResolved(htlc.id, Outcome::Fulfilled(preimage));
                journal.node.report(channel.key(), finding);
            }
        }
    }

    /// Stands on the newest funding that `state` has.
    pub fn follow(&mut self, state: &State) {
        let logged = self.enforcer.logged();
        let latest = state.splices.latest(logged.key());
        self.enforcer.follow(latest.unwrap_or(logged.first_funding().outpoint));
    }

    pub fn conclude(
        &mut self,
        journal: &Journal,
        is_abandoned: bool,
        wallet: &Wallet,
        mempools: &Mempools,
        Agreed(height, _): Agreed,
        review: &Review,
    ) {
        let key = self.enforcer.channel().key();
        let state = journal.state();
        self.follow(&state);
        let (trail, before) = (state.trails.get(&key), state.closes.get(&key).cloned());
        let since = before.as_ref().map_or(height, |close| close.since);
        let mut plan = match trail {
            Some(trail) => self.enforcer.plan(trail, height, |it| review.spender(it, mempools)),
            None if is_abandoned => self.enforcer.abandon(),
            None => self.enforcer.wait(),
        };
        // The numbers of the two sides drift apart, so ours can pass for one that the peer revoked.
        if let Some(CloseKind::Unknown | CloseKind::Breach) = plan.progress.kind
            && let Some(number) = trail.and_then(|it| self.enforcer.later_commitment(&it.tx))
        {
            journal.node.report(key, Finding::Ahead(number));
            (plan.outcomes, plan.is_resolved) = (Vec::new(), false);
        }
        // Its HTLCs live on in the new funding. It also stays in the list, from which it is followed.
        if trail.is_some_and(|it| self.enforcer.may_be_lost_splice(&it.tx)) {
            (plan.outcomes, plan.is_resolved) = (Vec::new(), false);
            plan.progress.kind = Some(CloseKind::Unknown);
        }
        let delivery = self.enforcer.channel().delivery_script();
        let paid = trail.iter().flat_map(|trail| &trail.tx.output);
        plan.progress.recovered +=
            total(paid.filter(|it| wallet.owns(it) || Some(&*it.script_pubkey) == delivery));
        let claimed = trail.map_or(Vec::new(), |_| self.claimed_beside(&plan.claims));
        let evidence = trail.map(|trail| self.enforcer.evidence(trail, height));
        let spent = trail.map(|trail| trail.tx.clone());
        let close = self.summary(&state, &plan, since);
        let is_beyond_reorg = trail.is_none_or(|trail| {
            let last = trail.spends.values().map(|spend| spend.height).fold(trail.height, Ord::max);
            is_buried(last, REORG + 1, height)
        });
        drop(state);

        if before.as_ref() != Some(&close) {
            if before.is_none_or(|before| before.progress.kind != close.progress.kind) {
                self.announce(&close);
            }
            journal.record(Record::Progressed(key, close));
        }
        if self.evidence.as_ref() != Some(&evidence) {
            self.evidence = Some(evidence.clone());
            journal.node.report(key, Finding::Closed(evidence));
        }
        if claimed != self.claimed {
            self.claimed.clone_from(&claimed);
            journal.node.report(key, Finding::Claimed(claimed));
        }
        for (id, outcome) in plan.outcomes.into_iter().filter(|(id, _)| self.reported.insert(*id)) {
            journal.node.report(key, Finding::HtlcResolved(id, outcome));
        }
        if plan.is_resolved
            && is_beyond_reorg
            && !std::mem::replace(&mut self.is_reported_resolved, true)
        {
            journal.node.report(key, Finding::Resolved);
        }
        self.concluded = Concluded { spent, height, claims: plan.claims, is_abandoned };
    }

    /// Has the close broadcast if the `outlook` lacks one, and returns all claims.
    pub fn defend(
        &mut self,
        outlook: &Outlook,
        wallet: &Wallet,
        mempools: &Mempools,
        review: &mut Review,
    ) -> Vec<Claim> {
        let (key, Front(height, _)) = (self.enforcer.channel().key(), outlook.front);
        let (state, agreed) = (outlook.journal.state(), std::mem::take(&mut self.concluded));
        let (trail, glimpsed) = (state.trails.get(&key), review.glimpsed.remove(&key));
        let glimpsed = Vec::from_iter(glimpsed.into_iter().flat_map(BTreeMap::into_values));
        let mut claims = Vec::new();
        match trail {
            Some(_) if height == agreed.height => claims = agreed.claims,
            Some(trail) => {
                claims = self.enforcer.plan(trail, height, |it| review.spender(it, mempools)).claims
            }
            None => {
                if state.is_funded(key) {
                    claims.extend(self.close(&state, wallet, mempools, height, review));
                // A stranger may have named any output, so its spends mean nothing here.
                } else if !agreed.is_abandoned {
                    let due = self.enforcer.funding_due(review.rates.normal);
                    review.hurried.extend(due.map(|due| (key, due)));
                }
                for tx in &glimpsed {
                    claims.extend(self.claims_on_a_glimpse(tx, &state, mempools, height, review));
                }
                if agreed.spent.is_none() && self.is_left_unspent(&state, &glimpsed, height) {
                    outlook.journal.node.report(key, Finding::Unspent);
                }
            }
        }
        let planned = trail.map(|it| &it.tx).into_iter().chain(&agreed.spent).chain(&glimpsed);
        let planned = Vec::from_iter(planned);
        if !planned.is_empty() {
            self.enforcer.keep_to(&planned);
        }
        claims
    }

    /// The claims on a commitment that may be in no true block, but for those that would be raised.
    fn claims_on_a_glimpse(
        &mut self,
        tx: &Transaction,
        state: &State,
        mempools: &Mempools,
        height: Height,
        review: &Review,
    ) -> Vec<Claim> {
        let trail = Trail::new(tx.clone(), height);
        let mut claims =
            self.enforcer.plan(&trail, height, |it| review.spender(it, mempools)).claims;
        let is_left_out = |input: &Input| {
            let attempt = review.claimed_by.get(&input.outpoint).map(|it| &state.attempts[it]);
            attempt.and_then(|it| it.bid).is_some_and(|bid| bid.height < height)
        };
        claims.retain(|it| !it.inputs.iter().any(is_left_out));
        claims
    }

    /// Whether the chain has gone on without the spend that closed the channel, which would leave its
    /// HTLCs unenforced. One that a reorganisation has undone is sent again, but it may relay nowhere.
    fn is_left_unspent(&mut self, state: &State, glimpsed: &[Transaction], height: Height) -> bool {
        let (key, enforcer) = (self.enforcer.channel().key(), &mut self.enforcer);
        let undone = state.displaced.get(&key).filter(|tx| enforcer.has_signed(tx));
        enforcer.channel().closure() == Some(&Closure::OnChain)
            && state.closes[&key].since != height
            && glimpsed.iter().all(|tx| enforcer.later_commitment(tx).is_none())
            && undone.is_none_or(|tx| {
                must_close(enforcer.channel(), height) && enforcer.accounts_for(tx, height)
            })
    }

    /// Sends the close, and returns the children that are due.
    fn close(
        &mut self,
        state: &State,
        wallet: &Wallet,
        mempools: &Mempools,
        height: Height,
        review: &mut Review,
    ) -> Vec<Claim> {
        let key = self.enforcer.channel().key();
        let (displaced, since) = (state.displaced.get(&key), state.closes[&key].since);
        let is_slow = since.plus(COOPERATIVE) <= height;
        let children = self.send(displaced, wallet, mempools, (is_slow, height), review);
        let child = self.child_of_agreed(wallet, mempools, review.rates.normal);
        review.patient.extend(child.map(|claim| Wanted { key: Some(key), claim, since }));
        children
    }

    /// Has the close broadcast, and returns the children that can pay for one. A splice that is in a
    /// mempool gets a close of its own, as it may be too dear to replace.
    fn send(
        &mut self,
        displaced: Option<&Transaction>,
        wallet: &Wallet,
        mempools: &Mempools,
        (is_slow, height): (bool, Height),
        review: &mut Review,
    ) -> Vec<Claim> {
        let channel = self.enforcer.channel();
        let (funding, rate) = (channel.funding().outpoint, review.rates.normal);
        // A source that cannot show its mempool gets one block, which may come at once.
        let (tip, at) = *self.watched_since.get_or_insert((height, Instant::now()));
        let has_looked = tip != height && at.elapsed() >= LOOKS_WITHIN || mempools.know(&funding);
        let is_forced = channel.closure() == Some(&Closure::Forced);
        review.awaits_mempools |= !has_looked && is_forced && channel.may_have_agreed_close();
        let held = mempools.spenders(&funding).filter_map(|(txid, tx)| {
            let splice = channel.candidates().iter().find(|it| it.txid() == txid)?;
            // The id covers no witness, so a source could make it look heavier.
            let weight = splice.signed().map_or(tx.weight(), |it| it.weight());
            Some((splice.funding.outpoint, (weight, splice.fee)))
        });
        let held = Vec::from_iter(held.filter(|_| is_forced));
        let is_held_by_all = held.len() >= mempools.count.max(1);

        let progress = (is_slow, has_looked);
        let (tx, mut children) =
            self.closing_transaction(displaced, wallet, mempools, progress, rate);
        review.unconfirmed.extend(tx.as_ref().map(|_| funding));
        let (mut closes, mut on_splices) = (vec![(funding, tx)], Vec::new());
        for (spliced, (weight, fee)) in BTreeMap::from_iter(held) {
            self.enforcer.follow(spliced);
            let (tx, mut more) = self.closing_transaction(None, wallet, mempools, progress, rate);
            for parent in more.iter_mut().filter_map(|child| child.parent.as_mut()) {
                (parent.behind, parent.fee) = (weight, parent.fee + fee);
            }
            // The splice has no room for a close, or is too heavy to pay for.
            let was_sent = tx.as_ref().and_then(|tx| self.sent.get(&tx.compute_txid()));
            self.is_pinned |= was_sent.is_some_and(|at| *at < height)
                && mempools.know(&spliced)
                && mempools.spenders(&spliced).next().is_none()
                || more.iter().any(|it| it.deadline.is_some() && rate * weight > it.limit());
            on_splices.extend(more);
            closes.push((spliced, tx));
        }
        // A bid to replace the splice would take the coin that raising it needs.
        children.retain(|_| !is_held_by_all || self.is_pinned);
        children.extend(on_splices);
        self.enforcer.follow(funding);

        let before = std::mem::take(&mut self.sent);
        for (funding, tx) in closes {
            review.watched.insert(funding);
            let Some((txid, tx)) = tx.map(|tx| (tx.compute_txid(), tx)) else { continue };
            self.sent.insert(txid, height);
            review.has_new_close |= !before.contains_key(&txid);
            if before.get(&txid) != Some(&height)
                || review.resends
                || review.vacated.contains(&funding)
            {
                review.broadcasts.push(vec![tx]);
            }
        }
        children
    }

    /// The child that could pay for a close by agreement: for the one in a mempool, or else for our last.
    fn child_of_agreed(
        &self,
        wallet: &Wallet,
        mempools: &Mempools,
        rate: FeeRate,
    ) -> Option<Claim> {
        let channel = self.enforcer.channel();
        let Some(Closure::Cooperative(own)) = channel.closure() else { return None };
        let is_agreed = |tx: &&Transaction| channel.terms().commitment_number(tx).is_none();
        let tx = self.shown(mempools).map(|(_, tx)| tx).find(is_agreed).unwrap_or(own);
        self.enforcer.raise_agreed(tx, wallet.coins_in(tx).next()?, rate)
    }

    /// The paid incoming HTLCs that none of `claims` can be for. Each has a claim as soon as the
    /// close confirms, for as long as it has an unspent output.
    fn claimed_beside(&self, claims: &[Claim]) -> Vec<HtlcId> {
        let inputs =
            claims.iter().filter(|claim| !claim.is_timeout()).flat_map(|claim| &claim.inputs);
        let unspent: HashSet<_> = inputs.map(|input| input.value).collect();
        let paid = self.enforcer.channel().incoming().filter(|htlc| htlc.preimage().is_some());
        let mut claimed =
            Vec::from_iter(paid.filter(|it| !unspent.contains(&it.amount.floor())).map(|it| it.id));
        claimed.sort_unstable();
        claimed
    }

    /// The closes in the mempools, but for those that a source has made up.
    fn shown<'a>(&self, mempools: &'a Mempools) -> impl Iterator<Item = (Txid, &'a Transaction)> {
        let spenders = mempools.spenders(&self.enforcer.channel().funding().outpoint);
        let is_splice =
            |txid| self.enforcer.logged().candidates().iter().any(|it| it.txid() == txid);
        spenders.filter(move |(txid, tx)| !is_splice(*txid) && self.enforcer.could_relay(tx))
    }

    /// What should spend the funding output, and a child for each transaction that may do so.
    fn closing_transaction(
        &mut self,
        displaced: Option<&Transaction>,
        wallet: &Wallet,
        mempools: &Mempools,
        (is_slow, has_looked): (bool, bool),
        rate: FeeRate,
    ) -> (Option<Transaction>, Vec<Claim>) {
        // A peer that has the last word broadcasts the close and forgets the channel, which looks
        // like a loss of data. Nothing is urgent then, and only we can have signed such a spend.
        let channel = self.enforcer.channel();
        let (may_be_agreed, terms) = (channel.may_have_agreed_close(), channel.terms());
        let is_agreed = |tx: &&Transaction| may_be_agreed && terms.commitment_number(tx).is_none();
        let agreed = self.shown(mempools).map(|(_, tx)| tx).find(is_agreed);
        let own = match channel.closure() {
            Some(Closure::Forced) if self.is_withheld => None,
            Some(Closure::Forced) if may_be_agreed && (agreed.is_some() || !has_looked) => {
                agreed.cloned()
            }
            Some(Closure::Forced) => Some(self.enforcer.commitment().clone()),
            Some(Closure::Cooperative(tx)) => Some(tx.clone()),
            // Our commitment goes out only on a shard's decision, which knows if it is safe.
            Some(Closure::OnChain) | None => {
                displaced.filter(|tx| self.enforcer.has_signed(tx)).cloned()
            }
        };
        // Up to Core 30 no package can replace a commitment that has two descendants, but any can be
        // raised. From Core 31 one whose cluster is full can only be replaced.
        let txid = own.as_ref().map(|tx| tx.compute_txid());
        let rivals = self.shown(mempools).filter(|(rival, _)| Some(*rival) != txid);
        let raise = |tx: &Transaction| {
            let child = || self.enforcer.raise_agreed(tx, wallet.coins_in(tx).next()?, rate);
            let raised = self.enforcer.raise(tx, rate);
            raised.or_else(|| child().filter(|child| is_slow || child.deadline.is_some()))
        };
        let rivals = Vec::from_iter(rivals.filter_map(|(txid, tx)| Some((txid, raise(tx)?))));
        // Any one source may be the only one that has the miners' mempool.
        let is_kept_out = rivals.len() >= mempools.count.max(1) && !self.is_pinned;
        let child = own.as_ref().filter(|_| !is_kept_out).and_then(raise);
        (own, child.into_iter().chain(BTreeMap::from_iter(rivals).into_values()).collect())
    }

    fn summary(&self, state: &State, plan: &Plan, since: Height) -> Close {
        let channel = self.enforcer.channel();
        let (key, terms) = (channel.key(), channel.terms());
        let (place, trail) = (state.fundings.get(&key).copied(), state.trails.get(&key));
        let mut close = Close {
            peer: channel.peer(),
            funding: channel.funding().outpoint,
            scid: channel.scid().or(place).or(terms.is_zero_conf().then(|| channel.alias())),
            capacity: channel.funding().capacity,
            funder: terms.funder,
            balance: channel.balances().local.floor(),
            since,
            confirmed: trail.map(|trail| (trail.txid, trail.height)),
            progress: plan.progress.clone(),
            is_resolved: plan.is_resolved,
            reason: String::new(),
        };
        // A reorganisation may have undone a splice that is in force, and let an older funding be spent.
        if let Some(old) =
            trail.and_then(|it| channel.replaced_at(channel.funding_of(&it.tx).outpoint))
        {
            let undone = channel.spliced() - state.splices.change(key);
            let balance = close.balance.to_sat().saturating_add_signed(-undone.to_sat());
            (close.funding, close.capacity) = (old.funding.outpoint, old.funding.capacity);
            (close.scid, close.balance) = (Some(old.scid), Amount::from_sat(balance));
        }
        close
    }

    fn announce(&self, Close { funding, peer, progress, .. }: &Close) {
        let logged = self.enforcer.logged();
        let channel =
            logged.replaced_at(*funding).map_or_else(|| logged.name(), |old| old.scid.to_string());
        match progress.kind {
            None => info!(%channel, %funding, %peer, "a channel is closing"),
            Some(CloseKind::Breach) => {
                error!(%channel, %funding, %peer, "the peer broadcast a revoked commitment")
            }
            Some(CloseKind::Unknown) => error!(
                %channel, %funding, %peer,
                "a commitment or a splice that the log has no record of spent a funding"
            ),
            Some(kind) => {
                let matures = progress.matures.map(|height| height.0);
                info!(%channel, %funding, %peer, ?kind, matures, "a channel closed");
            }
        }
    }
}
