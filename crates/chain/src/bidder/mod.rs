//! Turns claims into signed transactions: sets their fees, finds them coins, and replaces them.

mod batches;
mod build;
mod bump;
mod hurry;
mod payment;
mod purse;
mod round;
mod spent;
#[cfg(test)]
mod tests;
mod vetting;

use std::collections::{BTreeSet, HashSet};

use bitcoin::transaction::{InputWeightPrediction, predict_weight};
use bitcoin::{FeeRate, OutPoint, ScriptBuf, Txid, Weight};
use picket_channel::{ChannelKey, Height};
use picket_onchain::deadlines::CONFIRM;
use picket_onchain::{Bid, Claim, Market};
use picket_suspects::{Blamed, Suspect, blame};
use tracing::error;

use self::build::Built;
pub use self::hurry::Hurried;
pub(crate) use self::payment::Payment;
use self::purse::Purse;
pub(crate) use self::vetting::{Allowance, Lineage, check_size};
use crate::node::Journal;
use crate::outlook::Front;
use crate::source::Mempools;
use crate::state::Attempt;
use crate::wallet::Wallet;

/// A claim, and what it is for.
#[derive(Clone)]
pub(crate) struct Wanted {
    /// Its channel, if it has one.
    pub key: Option<ChannelKey>,
    pub claim: Claim,
    /// The tip since which its parent, if it has one, has been out alone.
    pub since: Height,
}

impl Wanted {
    fn blame(&self) -> Option<Blamed> {
        self.key.map(|key| blame(Suspect::Close(key.0)))
    }
}

/// What became of a claim.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    /// It is out at the rate that it asks for or at the best that it may pay, or its parent pays that.
    Out,
    /// It is not worth a fee.
    Idle,
    /// The wallet cannot pay that rate. It is out at a lower one if any will do.
    Starved,
}

/// One pass over all claims.
pub(crate) struct Bidder<'a> {
    journal: &'a Journal,
    wallet: &'a Wallet,
    purse: Purse<'a>,
    mempools: &'a Mempools,
    lineage: Lineage,
    payout: ScriptBuf,
    height: Height,
    market: Market,
    /// Whether claims wait for coins or room, which those that are out must not hold for long.
    is_crowded: bool,
    /// The new attempts, which are logged and are to be broadcast.
    raised: Vec<Txid>,
}

impl<'a> Bidder<'a> {
    pub fn new(
        journal: &'a Journal,
        wallet: &'a mut Wallet,
        leased: HashSet<OutPoint>,
        mempools: &'a Mempools,
        Front(height, _): Front,
        market: Market,
    ) -> Self {
        let payout = wallet.payout_script();
        let lineage = Lineage::of(&journal.state());
        lineage.drop_rivals(journal);
        let urgent = market.within_reason().urgent;
        let purse =
            Purse::new(&journal.state(), &lineage, wallet.coins(), leased, mempools, urgent);
        Bidder {
            journal,
            wallet,
            purse,
            mempools,
            lineage,
            payout,
            height,
            market,
            is_crowded: false,
            raised: Vec::new(),
        }
    }

    /// What it has logged.
    pub fn raised(self) -> Vec<Txid> {
        self.raised
    }

    /// Makes or raises a claim. Its coins are then safe from the claims that come after it.
    fn pursue(&mut self, wanted: &Wanted) -> Outcome {
        let _blamed = wanted.blame();
        let outcome = self.raise(wanted);
        self.purse.protect(&self.purse.attempts_for(&wanted.claim));
        outcome
    }

    fn raise(&mut self, wanted @ Wanted { claim, since, .. }: &Wanted) -> Outcome {
        let own = self.purse.attempts_for(claim);
        let bare = (claim.parent.as_ref())
            .map(|parent| Bid { rate: parent.fee / parent_weight(claim), height: *since });
        let last = self.purse.last_bid(claim, &own);
        let standing = bare.max(last.filter(|_| self.purse.covers(claim, &own))).map(|it| it.rate);
        let weight = self.package_weight(claim);
        let bid = claim.bid(weight, last.max(bare), self.height, self.is_crowded, &self.market);
        let Some(bid) = bid.filter(|_| !self.purse.is_spent_by_payment(claim)) else {
            return Outcome::Idle;
        };
        let evictions = self.lineage.evicted_by(self.purse.inputs_of(&own));
        if standing >= Some(bid.rate) && claim.keeps_place && own.is_empty() {
            self.keep_place(wanted, bid.rate);
        }
        if standing >= Some(bid.rate) || !evictions.is_empty() && self.can_wait(claim, standing) {
            return Outcome::Out;
        }
        let is_within_limit = self.can_pay(claim, bid.rate, &own);
        let built = self.build(claim, bid.rate, &own).filter(|built| standing < Some(built.rate));
        let allowance = Allowance { fee: claim.limit(), evictions };
        match built.and_then(|built| self.record(wanted, built, &allowance)).or(standing) {
            Some(rate) if rate >= bid.rate || !is_within_limit => Outcome::Out,
            None if !is_within_limit => Outcome::Idle,
            _ => Outcome::Starved,
        }
    }

    /// Gives a parent that pays enough a child that pays only for itself, at `most`.
    fn keep_place(&mut self, wanted @ Wanted { claim, .. }: &Wanted, most: FeeRate) {
        let rate = self.market.within_reason().normal.min(most);
        if let Some(built) = self.build(claim, rate, &BTreeSet::new()) {
            let allowance = Allowance { fee: claim.limit(), evictions: BTreeSet::new() };
            self.record(wanted, built, &allowance);
        }
    }

    /// Whether a claim that a payment descends from can stay at the `standing` rate. Raising it
    /// cancels the payment, which is better only than missing a deadline.
    fn can_wait(&self, claim: &Claim, standing: Option<FeeRate>) -> bool {
        let needed = if standing >= Some(self.market.rates.urgent) { CONFIRM / 2 } else { CONFIRM };
        claim.deadline.is_none_or(|by| by > self.height.plus(needed))
    }

    /// The weight that the fee rate of `claim` is paid on, with one coin if it needs any.
    fn package_weight(&self, claim: &Claim) -> Weight {
        self.weight(claim, claim.needs_coin().into(), 1) + parent_weight(claim)
    }

    fn weight(&self, claim: &Claim, coins: usize, change_outputs: usize) -> Weight {
        let coins = std::iter::repeat_n(InputWeightPrediction::P2WPKH_MAX, coins);
        let change = std::iter::repeat_n(self.payout.len(), change_outputs);
        let weight = predict_weight(
            claim.inputs.iter().map(|input| input.weight()).chain(coins),
            claim.outputs.iter().map(|output| output.script_pubkey.len()).chain(change),
        );
        billed(weight)
    }

    /// Logs `built`, and returns the rate that it pays.
    fn record(&mut self, wanted: &Wanted, built: Built, allowance: &Allowance) -> Option<FeeRate> {
        let Built { tx, fee, rate, replaces } = built;
        let (txid, bid) = (tx.compute_txid(), Some(Bid { rate, height: self.height }));
        let package = wanted.claim.parent.iter().map(|parent| parent.tx.clone()).chain([tx]);
        let attempt =
            Attempt { key: wanted.key, package: package.collect(), fee, bid, ended: None };
        let logged = self.lineage.log(self.journal, &attempt, &replaces, allowance);
        logged.inspect_err(|why| error!(%txid, "a claim was not sent: {why}")).ok()?;
        for payment in &allowance.evictions {
            error!(%payment, "a claim that is near its deadline has cancelled a payment that spent it");
        }
        replaces.iter().for_each(|replaced| self.purse.remove(replaced));
        self.purse.insert(txid, &attempt, &Mempools::default(), true);
        self.raised.push(txid);
        Some(rate)
    }
}

fn parent_weight(claim: &Claim) -> Weight {
    claim
        .parent
        .as_ref()
        .map_or(Weight::ZERO, |parent| billed(parent.tx.weight()) + billed(parent.behind))
}

/// Bitcoin Core judges a fee against whole virtual bytes.
fn billed(weight: Weight) -> Weight {
    Weight::from_vb_unchecked(weight.to_vbytes_ceil())
}
