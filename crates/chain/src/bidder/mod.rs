//! Turns claims into signed transactions: sets their fees, finds them coins, and replaces them.

mod build;
mod bump;
mod purse;
mod round;

use std::collections::BTreeSet;

use bitcoin::transaction::{InputWeightPrediction, predict_weight};
use bitcoin::{ScriptBuf, Txid, Weight};
use picket_channel::{ChannelKey, Height};
use picket_onchain::{Bid, Claim, Feerates};

use self::purse::Purse;
use crate::node::Journal;
use crate::source::Mempools;
use crate::state::{Attempt, Record};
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

/// What became of a claim.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    /// It is out at the rate that it asks for, or its parent pays that alone.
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
    payout: ScriptBuf,
    height: Height,
    market: Feerates,
    /// Whether claims wait for coins or room, which those that are out must not hold for long.
    is_crowded: bool,
    /// The new attempts, which are logged and are to be broadcast.
    raised: Vec<Txid>,
}

impl<'a> Bidder<'a> {
    pub fn new(
        journal: &'a Journal,
        wallet: &'a mut Wallet,
        mempools: &Mempools,
        height: Height,
        market: Feerates,
    ) -> Self {
        let payout = wallet.payout_script();
        let purse = Purse::new(&journal.state(), wallet.coins(), mempools, market.urgent);
        Bidder {
            journal,
            wallet,
            purse,
            payout,
            height,
            market,
            is_crowded: false,
            raised: Vec::new(),
        }
    }

    /// Makes or raises a claim. Its coins are then safe from the claims that come after it.
    fn pursue(&mut self, Wanted { key, claim, since }: &Wanted) -> Outcome {
        let own = self.purse.attempts_for(claim);
        let bare = (claim.parent.as_ref())
            .map(|parent| Bid { rate: parent.fee / parent_weight(claim), height: *since });
        let last = self.purse.last_bid(claim, &own);
        let standing = bare.max(last.filter(|_| self.purse.covers(claim, &own)));
        let weight = self.package_weight(claim);
        let outcome =
            match claim.bid(weight, last.max(bare), self.height, self.is_crowded, &self.market) {
                None => Outcome::Idle,
                Some(bid) if standing.is_some_and(|standing| bid.rate <= standing.rate) => {
                    Outcome::Out
                }
                Some(bid) => match self.build(claim, bid.rate, &own) {
                    Some(built) if standing.is_none_or(|standing| standing.rate < built.rate) => {
                        let package = claim.parent.iter().map(|parent| parent.tx.clone());
                        let attempt = Attempt {
                            key: *key,
                            package: package.chain([built.tx]).collect(),
                            fee: built.fee,
                            bid: Some(Bid { rate: built.rate, ..bid }),
                            ended: None,
                        };
                        self.record(attempt, built.replaces);
                        if built.rate < bid.rate { Outcome::Starved } else { Outcome::Out }
                    }
                    _ => Outcome::Starved,
                },
            };
        self.purse.protect(&self.purse.attempts_for(claim));
        outcome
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

    fn record(&mut self, attempt: Attempt, replaces: BTreeSet<Txid>) {
        let txid = attempt.tx().compute_txid();
        replaces.iter().for_each(|replaced| self.purse.remove(replaced));
        self.purse.insert(txid, &attempt, false);
        self.raised.push(txid);
        self.journal
            .record(Record::Attempted { attempt, replaces: replaces.into_iter().collect() });
    }
}

fn parent_weight(claim: &Claim) -> Weight {
    claim.parent.as_ref().map_or(Weight::ZERO, |parent| billed(parent.tx.weight()))
}

/// Bitcoin Core judges a fee against whole virtual bytes.
fn billed(weight: Weight) -> Weight {
    Weight::from_vb_unchecked(weight.to_vbytes_ceil())
}
