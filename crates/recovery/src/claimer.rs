//! Makes the penalties and the claims on HTLCs that [`OldData`] allows.
//!
//! Our commitments in that data may be revoked. So a channel is touched only once a block has spent
//! its funding output, when no commitment can confirm any more. Our balances are the
//! [`Sweeper`](crate::sweeper::Sweeper)'s.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bitcoin::{Amount, OutPoint, Script, Transaction, Txid};
use picket_chain::{Breaches, Retired};
use picket_channel::{ChannelKey, Height, Keys};
use picket_onchain::deadlines::{FINAL, is_buried};
use picket_onchain::{Bid, Claim, Feerates, Input, Market, Spend, Trail};

use crate::ChannelList;
use crate::case::{Case, Left, Preimages, Why, undone_forwards};
use crate::old_data::OldData;
use crate::purse::Purse;
use crate::sweeper::payout;

/// A height at which every HTLC has expired.
const IN_THE_END: Height = Height(499_999_999);

/// Twice the least that an HTLC transaction and the sweep of its output cost.
const LEAST_WITH_COIN: Amount = Amount::from_sat(1_000);

pub struct Claimer<'a> {
    list: &'a ChannelList,
    old: &'a Arc<OldData>,
    keys: &'a Keys,
    to: &'a Script,
    pub purse: Purse,
    /// What the last claims left out for want of a coin.
    unfunded: Amount,
    /// A stranger's channel may name another's output.
    open: HashMap<OutPoint, Vec<ChannelKey>>,
    cases: BTreeMap<ChannelKey, Case>,
    /// Those of cases from before a reorganisation.
    displaced: HashMap<ChannelKey, Case>,
    /// The unspent outputs of the closes, and of the HTLC transactions that spend those.
    watched: HashMap<OutPoint, ChannelKey>,
    /// Those in the old data, and those that blocks show on any listed channel.
    preimages: Preimages,
    /// The latest offer for each claim that a source has heard, by its first input.
    bids: HashMap<OutPoint, Bid>,
    /// Those of the last claims.
    offers: HashMap<Txid, (OutPoint, Bid)>,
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
        purse: Purse,
    ) -> Self {
        let preimages = old.preimages().map(|preimage| (preimage.hash(), preimage)).collect();
        let (open, cases, displaced, watched, bids, lookup, claimed) = Default::default();
        let last_change = Height(0);
        let mut claimer = Claimer {
            list,
            old,
            keys,
            to,
            purse,
            unfunded: Amount::ZERO,
            open,
            cases,
            displaced,
            watched,
            preimages,
            bids,
            offers: HashMap::new(),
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
        self.purse.forget_chain();
        for (key, listed) in &self.list.channels {
            listed.fundings().for_each(|it| self.open.entry(it.outpoint).or_default().push(*key));
        }
        self.displaced.extend(std::mem::take(&mut self.cases));
    }

    /// Takes in a confirmed transaction. Returns whether it concerns a channel or the wallet.
    pub fn connect(&mut self, height: Height, tx: &Transaction) -> bool {
        let is_close = tx.input.iter().any(|input| self.open.contains_key(&input.previous_output));
        // A cheat can add an output for the address to its own transaction. Ours have no other.
        let received =
            tx.output.first().filter(|it| *it.script_pubkey == *self.to && tx.output.len() == 1);
        let mut is_claim = false;
        for (index, spent) in tx.input.iter().map(|it| it.previous_output).enumerate() {
            if let Some(keys) = self.open.remove(&spent) {
                for key in keys {
                    for heir in self.list.channels[&key].heirs(tx, spent) {
                        let known = self.open.entry(heir.outpoint).or_default();
                        known.extend((!known.contains(&key)).then_some(key));
                    }
                    self.open_case(key, tx, height);
                }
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
        self.purse.connect(tx) || is_close || is_claim
    }

    fn open_case(&mut self, key: ChannelKey, tx: &Transaction, height: Height) -> Option<()> {
        let script = tx.input[0].witness.witness_script()?.to_p2wsh();
        let spent = tx.input[0].previous_output;
        let listed = self.list.versions(key).find(|it| match it.funding.outpoint == spent {
            true => it.funding.output().script_pubkey == script,
            false => it.is_spent_by(tx, spent),
        })?;
        let trail = Trail::new(tx.clone(), height);
        let mut case = match self.displaced.remove(&key).filter(|it| it.trail.txid == trail.txid) {
            Some(same) => same,
            None => Case::new(
                (&listed.terms, &listed.funding, self.keys.channel(key)),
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
    /// `spenders` names the mempool's spends of some outputs.
    pub fn claims(
        &mut self,
        tip: Height,
        market: &Market,
        spenders: impl FnOnce(&[OutPoint]) -> HashMap<OutPoint, Txid>,
    ) -> Vec<Transaction> {
        self.cases.values_mut().for_each(|case| case.learn_preimages(&self.preimages));
        let claims = self.cases.values_mut().flat_map(|case| case.claims(tip));
        let (needy, claims): (Vec<_>, Vec<_>) = claims.partition(Claim::needs_coin);
        let needs = |(key, case): (&_, &Case)| Some((*key, case.needs_history()?));
        let breaches = Breaches::from_iter(self.cases.iter().filter_map(needs));
        if !self.awaits_history() && !breaches.is_empty() {
            let (old, asked) = (self.old.clone(), breaches.clone());
            self.lookup = Some((breaches, thread::spawn(move || old.retired_htlcs(&asked))));
        }
        self.offers.clear();
        let mut txs = self.offer_with_coins(needy, tip, market, spenders);
        txs.extend(claims.iter().filter_map(|claim| self.offer(claim, tip, market)));
        txs
    }

    /// Lets later blocks raise the claim `txid`, which a source [has heard](picket_chain::is_heard).
    pub fn note_heard(&mut self, txid: Txid) {
        self.bids.extend(self.offers.remove(&txid));
    }

    /// No claim takes a coin from another unconfirmed transaction, such as the node's last withdrawal.
    fn offer_with_coins(
        &mut self,
        mut claims: Vec<Claim>,
        tip: Height,
        market: &Market,
        spenders: impl FnOnce(&[OutPoint]) -> HashMap<OutPoint, Txid>,
    ) -> Vec<Transaction> {
        let (mut coins, mut txs) = (self.purse.coins(), Vec::new());
        self.unfunded = Amount::ZERO;
        if claims.is_empty() {
            return txs;
        }
        let inputs = claims.iter().flat_map(|claim| &claim.inputs).chain(coins.iter().copied());
        let spenders = spenders(&Vec::from_iter(inputs.map(|input| input.outpoint)));
        let spender = |input: &Input| spenders.get(&input.outpoint);
        claims.sort_by_key(|claim| (claim.is_timeout(), claim.deadline));
        for (place, claim) in claims.iter().enumerate() {
            let is_own = |txid| claim.inputs.iter().any(|input| spender(input) == Some(txid));
            let mut free = coins.clone();
            free.retain(|coin| spender(coin).is_none_or(is_own));
            free.sort_by_key(|coin| spender(coin).is_none());
            let (first, waiting) =
                (claim.inputs[0].outpoint, (claims.len() - place).saturating_sub(coins.len()));
            let last = self.bids.get(&first).copied();
            let bid = |weight| claim.bid(weight, last, tip, false, market);
            let funded = self.purse.fund(claim, &free, waiting, bid);
            let is_spent_out = |tx: &Transaction| {
                tx.output.last().is_some_and(|it| it.value <= it.script_pubkey.minimal_non_dust())
            };
            if free.is_empty() || funded.as_ref().is_some_and(|(tx, _)| is_spent_out(tx)) {
                self.unfunded += claim.stake;
            }
            let Some((tx, bid)) = funded else { continue };
            coins.retain(|coin| tx.input.iter().all(|it| it.previous_output != coin.outpoint));
            self.offers.insert(tx.compute_txid(), (first, bid));
            txs.push(tx);
        }
        txs
    }

    fn offer(&mut self, claim: &Claim, tip: Height, market: &Market) -> Option<Transaction> {
        let first = claim.inputs[0].outpoint;
        let (tx, bid) = claim.pay_to(self.to, self.bids.get(&first).copied(), tip, market)?;
        self.offers.insert(tx.compute_txid(), (first, bid));
        Some(tx)
    }

    /// Where the claims stand, once [`Claimer::claims`] has been called for `tip`.
    pub fn progress(&mut self, tip: Height) -> Claims {
        let mut all = Claims { claimed: self.claimed, ..Claims::default() };
        let (has_coin, mut needy) = (!self.purse.coins().is_empty(), Amount::ZERO);
        let undone = undone_forwards(self.cases.values());
        for (key, case) in &mut self.cases {
            let claims = case.claims(IN_THE_END);
            let mut left = case.left(&claims, &undone);
            for claim in claims {
                let is_worth = match claim.needs_coin() {
                    true => claim.stake >= LEAST_WITH_COIN * claim.inputs.len() as u64,
                    false => payout(&claim.inputs, Feerates::LEAST, self.to).is_some(),
                };
                if is_worth {
                    all.unclaimed += claim.stake;
                    needy += if claim.needs_coin() { claim.stake } else { Amount::ZERO };
                } else {
                    left.push(Left { why: Why::TooSmall, value: claim.stake, until: None });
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
        all.unfunded = if has_coin { self.unfunded } else { needy };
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
    /// The part of that whose fees the wallet cannot pay.
    pub unfunded: Amount,
    /// What a block up to that height may yet make claimable.
    pub awaited: BTreeMap<(ChannelKey, Why), (Amount, Height)>,
    /// All else that may be ours, and was not got.
    pub given_up: BTreeMap<(ChannelKey, Why), Amount>,
    pub is_done: bool,
}
