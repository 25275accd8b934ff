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
use picket_channel::{ChannelKey, Height, Keys};
use picket_onchain::deadlines::{FINAL, is_buried};
use picket_onchain::{Bid, Claim, Feerates, Market, Spend, Trail};

use crate::ChannelList;
use crate::case::{Case, Left, Preimages, Why};
use crate::old_data::OldData;
use crate::sweeper::{payout, weight};

/// A height at which every HTLC has expired.
const IN_THE_END: Height = Height(499_999_999);

pub struct Claimer<'a> {
    list: &'a ChannelList,
    old: &'a Arc<OldData>,
    keys: &'a Keys,
    to: &'a Script,
    /// A stranger's channel may name another's output.
    open: HashMap<OutPoint, Vec<ChannelKey>>,
    cases: BTreeMap<ChannelKey, Case>,
    /// Those of cases from before a reorganisation.
    displaced: HashMap<ChannelKey, Case>,
    /// The unspent outputs of the closes, and of the HTLC transactions that spend those.
    watched: HashMap<OutPoint, ChannelKey>,
    /// Those in the old data, and those that blocks show on any listed channel.
    preimages: Preimages,
    /// The latest offer for each claim, by its first input.
    bids: HashMap<OutPoint, Bid>,
    /// The history may take hours to read, and no other claim waits for it.
    lookup: Option<(Breaches, JoinHandle<Retired>)>,
    claimed: Amount,
    last_change: Height,
}

impl<'a> Claimer<'a> {
    /// `list` must have the channels of `old`.
    pub fn new(
        list: &'a ChannelList,
        old: &'a Arc<OldData>,
        keys: &'a Keys,
        to: &'a Script,
    ) -> Self {
        let preimages = old.preimages().map(|preimage| (preimage.hash(), preimage)).collect();
        let (open, cases, displaced, watched, bids, lookup, claimed) = Default::default();
        let last_change = Height(0);
        let mut claimer = Claimer {
            list,
            old,
            keys,
            to,
            open,
            cases,
            displaced,
            watched,
            preimages,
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
        for (key, listed) in &self.list.channels {
            self.open.entry(listed.terms.funding).or_default().push(*key);
        }
        self.displaced.extend(std::mem::take(&mut self.cases));
    }

    /// Takes in a confirmed transaction. Returns whether it concerns one of the channels.
    pub fn connect(&mut self, height: Height, tx: &Transaction) -> bool {
        let is_close = tx.input.iter().any(|input| self.open.contains_key(&input.previous_output));
        let received = tx.output.iter().find(|output| *output.script_pubkey == *self.to);
        let mut is_claim = false;
        for (index, spent) in tx.input.iter().map(|it| it.previous_output).enumerate() {
            if let Some(keys) = self.open.remove(&spent) {
                keys.into_iter().for_each(|key| _ = self.open_case(key, tx, height));
            } else if let Some(key) = self.watched.remove(&spent) {
                let spend = Spend::new(tx, tx.compute_txid(), index, height, received.is_some());
                let case = self.cases.get_mut(&key).expect("it is watched");
                self.preimages.extend(spend.preimage.map(|it| (it.hash(), it)));
                self.watched.extend(case.note_spend(tx, index, spend).map(|next| (next, key)));
                if case.is_in_a_copy() {
                    self.last_change = height;
                }
                is_claim = true;
            }
        }
        self.claimed += received.filter(|_| is_claim).map_or(Amount::ZERO, |it| it.value);
        is_close || is_claim
    }

    fn open_case(&mut self, key: ChannelKey, tx: &Transaction, height: Height) -> Option<()> {
        let script = tx.input[0].witness.witness_script()?.to_p2wsh();
        let mut listed = self.list.versions(key).map(|listed| &listed.terms);
        let terms = listed.find(|terms| terms.funding_output().script_pubkey == script)?;
        let trail = Trail::new(tx.clone(), height);
        let mut case = match self.displaced.remove(&key).filter(|it| it.trail.txid == trail.txid) {
            Some(same) => same,
            None => Case::new(
                (terms, self.keys.channel(key)),
                trail,
                self.old.versions(key),
                self.keys,
            )?,
        };
        case.move_to(height);
        self.watched.extend(case.contested().map(|(outpoint, _)| (outpoint, key)));
        self.cases.insert(key, case);
        Some(())
    }

    pub fn awaits_history(&self) -> bool {
        self.lookup.is_some()
    }

    /// Takes in what the history says, once it has been read. Returns whether it has just been.
    pub fn learn_history(&mut self) -> bool {
        let Some((breaches, lookup)) = self.lookup.take_if(|(_, it)| it.is_finished()) else {
            return false;
        };
        let mut retired = lookup.join().expect("a panic ends the process");
        for (key, number) in breaches {
            if let Some(case) = self.cases.get_mut(&key).or(self.displaced.get_mut(&key)) {
                case.learn_history(number, retired.remove(&key).unwrap_or_default());
            }
        }
        true
    }

    /// What the block after `tip` may hold. Each pays more for each block that has left it out.
    pub fn claims(&mut self, tip: Height, market: &Market) -> Vec<Transaction> {
        self.cases.values_mut().for_each(|case| case.learn_preimages(&self.preimages));
        let mut claims = Vec::from_iter(self.cases.values_mut().flat_map(|case| case.claims(tip)));
        claims.retain(|claim| !claim.needs_coin());
        let needs = |(key, case): (&_, &Case)| Some((*key, case.needs_history()?));
        let breaches = Breaches::from_iter(self.cases.iter().filter_map(needs));
        if !self.awaits_history() && !breaches.is_empty() {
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
        let mut all = Claims { claimed: self.claimed, ..Claims::default() };
        for (key, case) in &mut self.cases {
            let claims = case.claims(IN_THE_END);
            let mut left = case.left(&claims);
            for claim in claims {
                let is_worth = payout(&claim.inputs, Feerates::LEAST, self.to).is_some();
                let mut leave = |why| left.push(Left { why, value: claim.stake, until: None });
                match is_worth {
                    false => leave(Why::TooSmall),
                    true if claim.needs_coin() => leave(Why::NeedsCoin),
                    true => all.unclaimed += claim.stake,
                }
            }
            for Left { why, value, until } in left {
                if let Some(until) = until.filter(|until| tip <= *until) {
                    let (sum, last) =
                        all.awaited.entry((*key, why)).or_insert((Amount::ZERO, until));
                    (*sum, *last) = (*sum + value, until.max(*last));
                } else {
                    *all.given_up.entry((*key, why)).or_default() += value;
                }
            }
        }
        let is_final = self.last_change == Height(0) || is_buried(self.last_change, FINAL, tip);
        let is_idle = all.unclaimed == Amount::ZERO && all.awaited.is_empty();
        Claims { is_done: is_idle && !self.awaits_history() && is_final, ..all }
    }
}

/// How far the claims have come.
#[derive(Default)]
pub struct Claims {
    /// What the address has received, after fees.
    pub claimed: Amount,
    /// What is yet to confirm, or to expire.
    pub unclaimed: Amount,
    /// What a block up to that height may yet make claimable.
    pub awaited: BTreeMap<(ChannelKey, Why), (Amount, Height)>,
    /// All else that may be ours, and was not got.
    pub given_up: BTreeMap<(ChannelKey, Why), Amount>,
    pub is_done: bool,
}
