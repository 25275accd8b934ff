//! Makes the penalties and the claims on HTLCs that [`OldData`] allows.
//!
//! Our commitments in that data may be revoked. So a channel is touched only once a block has spent
//! its funding output, when no commitment can confirm any more. Our balances are the
//! [`Sweeper`](crate::sweeper::Sweeper)'s.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bitcoin::{Amount, OutPoint, Script, Transaction, TxOut};
use picket_chain::{Breaches, Retired};
use picket_channel::commitment::ANCHOR;
use picket_channel::{Channel, ChannelKey, Effects, Height, Keys, Outcome, Preimage, Source};
use picket_onchain::deadlines::{FINAL, is_buried};
use picket_onchain::{
    Bid, Claim, CloseKind, Enforcer, Feerates, Input, Market, Plan, Spend, Trail,
};

use crate::old_data::OldData;
use crate::sweeper::{payout, weight};

/// A height at which every HTLC has expired.
const IN_THE_END: Height = Height(499_999_999);

pub struct Claimer<'a> {
    old: &'a Arc<OldData>,
    keys: &'a Keys,
    to: &'a Script,
    /// A stranger's channel may name another's output.
    open: HashMap<OutPoint, Vec<&'a Channel>>,
    cases: BTreeMap<ChannelKey, Case>,
    /// Those of cases from before a reorganisation.
    displaced: HashMap<ChannelKey, Enforcer>,
    /// The unspent outputs of the closes, and of the HTLC transactions that spend those.
    watched: HashMap<OutPoint, ChannelKey>,
    /// The incoming HTLCs whose forwards the old data or a block shows to be paid.
    paid: BTreeMap<Source, Preimage>,
    /// The latest offer for each claim, by its first input.
    bids: HashMap<OutPoint, Bid>,
    /// The history may take hours to read, and no other claim waits for it.
    lookup: Option<(Breaches, JoinHandle<Retired>)>,
    claimed: Amount,
    last_change: Height,
}

struct Case {
    enforcer: Enforcer,
    trail: Trail,
    balance: Option<OutPoint>,
}

impl<'a> Claimer<'a> {
    pub fn new(old: &'a Arc<OldData>, keys: &'a Keys, to: &'a Script) -> Self {
        let mut paid = BTreeMap::new();
        for channel in old.channels().into_values() {
            for (outcome, _) in channel.outcomes() {
                if let Outcome::Fulfilled(preimage) = outcome {
                    paid.extend(paid_by(*preimage, channel));
                }
            }
        }
        let (open, cases, displaced, watched, bids, lookup, claimed) = Default::default();
        let last_change = Height(0);
        let mut claimer = Claimer {
            old,
            keys,
            to,
            open,
            cases,
            displaced,
            watched,
            paid,
            bids,
            lookup,
            claimed,
            last_change,
        };
        claimer.forget_chain();
        claimer
    }

    /// Forgets the transactions that it was shown, but not the preimages, bids and history that it has.
    pub fn forget_chain(&mut self) {
        (self.open, self.watched, self.claimed) = Default::default();
        self.last_change = Height(0);
        for channel in self.old.channels().into_values() {
            self.open.entry(channel.terms().funding).or_default().push(channel);
        }
        let cases = std::mem::take(&mut self.cases).into_iter();
        self.displaced.extend(cases.map(|(key, case)| (key, case.enforcer)));
    }

    /// Takes in a confirmed transaction. Returns whether it concerns one of the channels.
    pub fn connect(&mut self, height: Height, tx: &Transaction) -> bool {
        let is_close = tx.input.iter().any(|input| self.open.contains_key(&input.previous_output));
        let received = tx.output.iter().find(|output| *output.script_pubkey == *self.to);
        let mut is_claim = false;
        for (index, spent) in tx.input.iter().map(|it| it.previous_output).enumerate() {
            let script = tx.input[index].witness.witness_script().map(Script::to_p2wsh);
            let is_real = |it: &&Channel| Some(it.terms().funding_output().script_pubkey) == script;
            if let Some(channel) = self.open.remove(&spent).into_iter().flatten().find(is_real) {
                self.open_case(channel.clone(), Trail::new(tx.clone(), height));
            } else if let Some(key) = self.watched.remove(&spent) {
                let spend = Spend::new(tx, tx.compute_txid(), index, height, received.is_some());
                self.note_spend(key, spent, spend);
                is_claim = true;
            }
        }
        self.claimed += received.filter(|_| is_claim).map_or(Amount::ZERO, |it| it.value);
        is_close || is_claim
    }

    fn open_case(&mut self, mut channel: Channel, trail: Trail) {
        let (key, terms, tx) = (channel.key(), channel.terms(), &trail.tx);
        let secrets = self.keys.channel(key);
        if terms.commitment_number(tx).is_none() {
            return;
        }
        let balance = Input::remote_balance(terms, &secrets, tx);
        let balance = balance.or(Input::delayed(terms, &secrets, tx, tx).pop());
        let balance = balance.map(|input| input.outpoint);
        channel.closed_on_chain(&mut Effects::default());
        let enforcer = self
            .displaced
            .remove(&key)
            .unwrap_or_else(|| Enforcer::new(channel, self.keys.clone()));
        let case = Case { enforcer, trail, balance };
        self.watched.extend(case.contested().map(|(outpoint, _)| (outpoint, key)));
        self.cases.insert(key, case);
    }

    fn note_spend(&mut self, key: ChannelKey, spent: OutPoint, spend: Spend) {
        let Case { enforcer, trail, .. } = self.cases.get_mut(&key).expect("it is watched");
        if let Some(preimage) = spend.preimage {
            self.paid.extend(paid_by(preimage, enforcer.channel()));
        }
        if let Some((outpoint, output)) = spend.paired.as_ref().filter(|_| spent.txid == trail.txid)
            && *output.script_pubkey != *self.to
        {
            self.watched.insert(*outpoint, key);
        }
        self.last_change = spend.height;
        trail.spends.insert(spent, spend);
    }

    /// Takes in what the history says, once it has been read. Returns whether it has just been.
    pub fn learn_history(&mut self) -> bool {
        let Some((breaches, lookup)) = self.lookup.take_if(|(_, it)| it.is_finished()) else {
            return false;
        };
        let mut retired = lookup.join().expect("a panic ends the process");
        for (key, number) in breaches {
            let enforcer = self.cases.get_mut(&key).map(|case| &mut case.enforcer);
            let enforcer = enforcer.or(self.displaced.get_mut(&key)).expect("it asked");
            enforcer.learn_history(number, retired.remove(&key).unwrap_or_default(), false);
        }
        true
    }

    /// What the block after `tip` may hold. Each pays more for each block that has left it out.
    pub fn claims(&mut self, tip: Height, market: &Market) -> Vec<Transaction> {
        for (source, preimage) in &self.paid {
            if let Some(Case { enforcer, .. }) = self.cases.get_mut(&source.channel) {
                let mut channel = enforcer.channel().clone();
                channel.settle(source.htlc, Outcome::Fulfilled(*preimage), &mut Effects::default());
                enforcer.update(channel);
            }
        }
        let claims = Vec::from_iter(self.cases.values_mut().flat_map(|case| case.plan(tip).claims));
        let needs = |(key, case): (&_, &Case)| Some((*key, case.enforcer.needs_history()?));
        let breaches = Breaches::from_iter(self.cases.iter().filter_map(needs));
        if self.lookup.is_none() && !breaches.is_empty() {
            let (old, asked) = (self.old.clone(), breaches.clone());
            self.lookup = Some((breaches, thread::spawn(move || old.retired_htlcs(&asked))));
        }
        claims.iter().filter_map(|claim| self.offer(claim, tip, market)).collect()
    }

    fn offer(&mut self, claim: &Claim, tip: Height, market: &Market) -> Option<Transaction> {
        let (first, weight) = (claim.inputs[0].outpoint, weight(&claim.inputs, self.to));
        let bid = claim.bid(weight, self.bids.get(&first).copied(), tip, false, market)?;
        self.bids.insert(first, bid);
        let value = claim.stake.checked_sub(bid.rate.fee_vb(weight.to_vbytes_ceil())?)?;
        let output = TxOut { value, script_pubkey: self.to.to_owned() };
        (value >= self.to.minimal_non_dust()).then(|| claim.transaction(&[], vec![output]))
    }

    /// Where the claims stand, once [`Claimer::claims`] has been called for `tip`.
    pub fn progress(&mut self, tip: Height) -> Claims {
        let (mut unclaimed, mut unknown) = (Amount::ZERO, Vec::new());
        for (key, case) in &mut self.cases {
            let Plan { claims, progress, .. } = case.plan(IN_THE_END);
            let is_worth = |it: &&Claim| payout(&it.inputs, Feerates::LEAST, self.to).is_some();
            unclaimed += claims.iter().filter(is_worth).map(|claim| claim.stake).sum();
            let is_left = |(at, _): &(OutPoint, _)| {
                let mut inputs = claims.iter().flat_map(|claim| &claim.inputs);
                !case.trail.spends.contains_key(at) && inputs.all(|input| input.outpoint != *at)
            };
            let has_unknown = match progress.kind {
                Some(CloseKind::Breach) => case.contested().any(|output| is_left(&output)),
                // One output is the peer's balance.
                Some(CloseKind::Unknown | CloseKind::LocalForce) => case.contested().count() > 1,
                _ => false,
            };
            unknown.extend(has_unknown.then_some(*key));
        }
        let is_final = self.cases.is_empty() || is_buried(self.last_change, FINAL, tip);
        let is_done = unclaimed == Amount::ZERO && self.lookup.is_none() && is_final;
        Claims { claimed: self.claimed, unclaimed, unknown, is_done }
    }
}

/// The sources of the forwards on `channel` that `preimage` pays.
fn paid_by(preimage: Preimage, channel: &Channel) -> impl Iterator<Item = (Source, Preimage)> {
    let hash = preimage.hash();
    channel.outgoing().filter(move |htlc| htlc.hash == hash).map(move |it| (it.source, preimage))
}

/// How far the claims have come.
#[derive(Default)]
pub struct Claims {
    /// What the address has received, after fees.
    pub claimed: Amount,
    /// What is yet to confirm, or to expire.
    pub unclaimed: Amount,
    /// The channels that closed with HTLCs which the old data gives no way to claim.
    pub unknown: Vec<ChannelKey>,
    pub is_done: bool,
}

impl Case {
    /// With only the claims that have a deadline, and that can pay their own fee.
    fn plan(&mut self, tip: Height) -> Plan {
        let mut plan = self.enforcer.plan(&self.trail, tip, |_| None);
        plan.claims.retain(|claim| claim.deadline.is_some() && !claim.needs_coin());
        plan
    }

    /// The commitment's outputs, but for our balance and the anchors.
    fn contested(&self) -> impl Iterator<Item = (OutPoint, &TxOut)> {
        self.trail.outputs().filter(|(at, it)| Some(*at) != self.balance && it.value > ANCHOR)
    }
}
