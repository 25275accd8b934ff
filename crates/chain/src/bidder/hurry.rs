//! Raises a close or a claim to a rate that the operator has chosen.
//!
//! The result is an attempt like any other, within the claim's own limit, so later passes go on from it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::{Amount, FeeRate, Txid};
use picket_channel::ChannelKey;
use picket_onchain::{Claim, price_of_patience};
use picket_spending::Guard;

use super::{Allowance, Bidder, Wanted, parent_weight};

/// What the operator wants confirmed sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hurried {
    /// An unconfirmed transaction, or a close whose outputs are being swept.
    pub txid: Txid,
    /// The one output of that close, if not all are meant.
    pub vout: Option<u32>,
    /// The channel that this transaction funds, if its close and all its sweeps are meant.
    pub channel: Option<ChannelKey>,
}

impl From<Txid> for Hurried {
    fn from(txid: Txid) -> Self {
        Hurried { txid, vout: None, channel: None }
    }
}

impl From<bitcoin::OutPoint> for Hurried {
    fn from(at: bitcoin::OutPoint) -> Self {
        Hurried { vout: Some(at.vout), ..at.txid.into() }
    }
}

impl Bidder<'_> {
    /// Makes each of `claims` that is `hurried` pay `rate`, and returns the transaction of the largest.
    /// The wallet's coins give `spare` at most, and no other claim loses one.
    pub fn hurry(
        &mut self,
        hurried: Hurried,
        claims: Vec<Wanted>,
        rate: FeeRate,
        mut spare: Amount,
        guard: &Guard,
    ) -> Result<Txid> {
        let out = BTreeSet::from_iter(self.journal.state().live_attempts().map(|(txid, _)| *txid));
        self.purse.protect(&out);
        let mut claims = self.batches(claims);
        claims.retain(|it| self.is_meant(it, hurried));
        ensure!(!claims.is_empty(), self.why_none(hurried));
        claims.sort_by_cached_key(|it| Reverse(self.value_of(it)));
        let outcomes = claims.iter().map(|it| self.hurry_one(it, rate, &mut spare, guard));
        let (raised, refused): (Vec<_>, Vec<_>) = outcomes.partition(Result::is_ok);
        let raised = Vec::from_iter(raised.into_iter().flatten().flatten());
        match (refused.into_iter().find_map(Result::err), raised.len()) {
            (None, _) => raised.first().copied().context("it pays that rate already"),
            (Some(why), 0) => Err(why),
            (Some(why), count) => Err(anyhow!(
                "{count} of its {} transactions rose; for another, {why}",
                claims.len()
            )),
        }
    }

    fn why_none(&self, hurried: Hurried) -> String {
        let state = self.journal.state();
        let close = state.closes.iter().find(|(key, close)| {
            hurried.channel == Some(**key) || close.confirmed.is_some_and(|it| it.0 == hurried.txid)
        });
        match close.and_then(|(_, it)| it.progress.matures).filter(|at| *at > self.height) {
            Some(at) => {
                format!("its close has confirmed, and the rest is locked until block {}", at.0)
            }
            None => {
                "that is not an unconfirmed opening, withdrawal, close or sweep with an output \
                     of ours to pay from"
                    .into()
            }
        }
    }

    fn is_meant(&self, Wanted { key, claim, .. }: &Wanted, hurried: Hurried) -> bool {
        let is_any_output = hurried.vout.is_none() || claim.parent.is_some();
        let mut spent = claim.inputs.iter().map(|input| input.outpoint);
        key.is_some() && *key == hurried.channel
            || spent.any(|at| {
                at.txid == hurried.txid && (is_any_output || hurried.vout == Some(at.vout))
            })
            || self.purse.attempts_for(claim).contains(&hurried.txid)
    }

    /// What waits for the claim to confirm.
    fn value_of(&self, Wanted { key, claim, .. }: &Wanted) -> Amount {
        let state = self.journal.state();
        let close = key.and_then(|key| state.closes.get(&key)).filter(|_| claim.parent.is_some());
        let locked = close.map_or(Amount::ZERO, |close| close.progress.limbo);
        claim.inputs.iter().map(|input| input.value).sum::<Amount>().max(claim.stake).max(locked)
    }

    /// The most that a raise by hand may cost. A deadline keeps half of its limit for later blocks.
    fn bound(&self, wanted @ Wanted { claim, .. }: &Wanted) -> Amount {
        let limit = if claim.deadline.is_some() { claim.limit() / 2 } else { claim.limit() };
        price_of_patience(self.value_of(wanted)).min(limit)
    }

    /// None if it pays `rate` already.
    fn hurry_one(
        &mut self,
        wanted @ Wanted { claim, .. }: &Wanted,
        rate: FeeRate,
        spare: &mut Amount,
        guard: &Guard,
    ) -> Result<Option<Txid>> {
        let _blamed = wanted.blame();
        let own = self.purse.attempts_for(claim);
        let bare = claim.parent.as_ref().map(|parent| parent.fee / parent_weight(claim));
        let last = self.purse.last_bid(claim, &own).filter(|_| !own.is_empty());
        if bare.max(last.map(|bid| bid.rate)) >= Some(rate) {
            return Ok(None);
        }
        ensure!(!self.would_evict(claim), "a raise would cancel a payment that spends its output");
        let bound = self.bound(wanted);
        let cost = self.fee(claim, rate, claim.needs_coin().into(), 1, &own);
        ensure!(
            cost <= bound,
            "that costs {} sat, and a raise by hand of this transaction may cost {} at most",
            cost.to_sat(),
            bound.to_sat()
        );
        let bounded = Claim { budget: bound, stake: Amount::ZERO, ..claim.clone() };
        let built = self.build(&bounded, rate, &own).filter(|built| built.rate >= rate);
        let built = built.with_context(|| {
            format!("that costs {} sat, which the wallet's free coins cannot pay", cost.to_sat())
        })?;
        let paid = own.iter().map(|txid| self.purse.attempt(txid).fee).max().unwrap_or_default();
        let added = built.fee.checked_sub(paid).unwrap_or_default();
        let coins = built.tx.input.len() - claim.inputs.len();
        if coins > self.purse.coins_of(&own).count() {
            let starved = self.journal.state().balance.starved_claims;
            ensure!(starved == 0, "it needs a coin, and other claims wait for one; deposit more");
        }
        if coins > 0 {
            *spare = spare.checked_sub(added).with_context(|| {
                format!(
                    "that costs {} sat, and the wallet has {} above its reserve for claims",
                    added.to_sat(),
                    spare.to_sat()
                )
            })?;
        }
        let (txid, charge) = (built.tx.compute_txid(), guard.charge(self.height, added.into())?);
        let allowance = Allowance { fee: bound, evictions: BTreeSet::new() };
        if self.record(wanted, built, &allowance).is_none() {
            guard.refund(charge, Amount::ZERO.into());
            return Err(anyhow!("it could not be replaced; the log says why"));
        }
        self.purse.protect(&[txid].into());
        Ok(Some(txid))
    }
}
