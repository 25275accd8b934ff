//! Raises a payment to a rate that the operator has chosen.

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, FeeRate, Txid};
use picket_onchain::{Claim, Feerates, Market, reserve};
use picket_spending::Guard;

use super::{Bidder, parent_weight};
use crate::fundings::Fundings;

/// How many of the wallet's coins may make up for change that is too small.
const MORE_COINS: usize = 4;

impl Bidder<'_> {
    /// Logs a child that makes the payment `txid` pay `rate`, for `spare` at most, and returns it.
    /// If one does that already, that one is returned.
    pub fn bump(
        mut self,
        txid: Txid,
        rate: FeeRate,
        spare: Amount,
        fundings: &Fundings,
        guard: &Guard,
    ) -> Result<Txid> {
        let mut payments = self.payments(spare, fundings).into_iter();
        let mut child = payments
            .find(|it| it.claim.inputs[0].outpoint.txid == txid)
            .context("that opening or withdrawal has no change to spend, or is not out yet")?;
        let claim = &mut child.claim;
        let paid = claim.parent.as_ref().map_or(Amount::ZERO, |parent| parent.fee);
        // The cover leaves out this much of its change already.
        let (parent, rates) = (claim.parent.as_ref(), &self.market.rates);
        let in_a_spike = parent.and_then(|it| reserve::for_raising(&it.tx, paid, rates));
        let spare = spare + in_a_spike.unwrap_or(Amount::MAX).min(claim.inputs[0].value);
        claim.budget = rate * self.package_weight(claim);
        let cost = claim.budget.checked_sub(paid).unwrap_or_default();
        ensure!(
            cost <= spare,
            "that costs {} sat, and the wallet has {} above its reserve for claims",
            cost.to_sat(),
            spare.to_sat()
        );
        let outputs = claim.parent.iter().flat_map(|parent| &parent.tx.output);
        ensure!(
            cost < outputs.map(|output| output.value).sum::<Amount>() / 2,
            "that costs {} sat, over half of all that the transaction moves",
            cost.to_sat()
        );
        if cost >= claim.inputs[0].value / 2 {
            let with_coins = rate * (self.weight(claim, MORE_COINS, 1) + parent_weight(claim));
            claim.budget = with_coins.min(spare + paid);
            let built = self.build(claim, rate, &self.purse.attempts_for(claim));
            // Another coin would then wait for the payment too.
            let may_take_coins = in_a_spike.is_some_and(|cost| cost <= spare);
            let built = built.filter(|built| may_take_coins || built.tx.input.len() == 1);
            ensure!(
                built.is_some_and(|built| built.rate >= rate && built.fee <= spare),
                "that costs {} sat, which its change and the wallet's free coins cannot pay",
                cost.to_sat()
            );
        }
        // The budget is rounded down to a rate again.
        claim.budget += Amount::ONE_SAT;
        let rates = Feerates { normal: rate, urgent: rate, ..self.market.rates };
        self.market = Market { is_corroborated: true, ..Market::logged(rates) };
        let before = self.fee_of_child(&child.claim);
        let added = |fee: Amount| fee.checked_sub(before).unwrap_or_default().into();
        let charge = guard.charge(self.height, added(child.claim.limit()))?;
        self.pursue(&child);
        guard.refund(charge, added(self.fee_of_child(&child.claim)));
        let own = self.purse.attempts_for(&child.claim);
        own.first().copied().context("the transaction pays that rate already")
    }

    /// What the child that is logged for `claim` pays. A new one takes its place.
    fn fee_of_child(&self, claim: &Claim) -> Amount {
        let (own, state) = (self.purse.attempts_for(claim), self.journal.state());
        own.iter().map(|txid| state.attempts[txid].fee).max().unwrap_or_default()
    }
}
