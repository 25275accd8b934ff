//! What the wallet asks of the spending policy, before it signs anything for a caller. Claims, and the
//! children that the node makes by itself, never ask.

use anyhow::{Context, Result};
use bitcoin::{Amount, TxOut};
use picket_onchain::reserve::RAISING_CHILD;
use picket_spending::Charge;

use super::Running;
use crate::outlook::Front;
use crate::state::Attempt;

impl Running {
    /// Requires that each of `outputs` goes to the wallet, or where the policy allows.
    pub(super) fn check_payees(&self, outputs: &[TxOut]) -> Result<()> {
        let mut outside = outputs.iter().filter(|output| !self.wallet.owns(output));
        Ok(outside.try_for_each(|output| self.guard.check_payee(&output.script_pubkey))?)
    }

    pub(super) fn charge(&self, amount: Amount) -> Result<Charge> {
        let Front(tip, _) = self.front().context("the node has not reached the chain yet")?;
        Ok(self.guard.charge(tip, amount.into())?)
    }

    /// What a payment's fee counts for. One that pays less than the estimate is later raised to that, by a child.
    pub(super) fn counted_fee(&self, payment: &Attempt) -> Amount {
        let (going, weight) = (self.market.within_reason().normal, payment.tx().weight());
        if payment.fee < going * weight { going * (weight + RAISING_CHILD) } else { payment.fee }
    }
}
