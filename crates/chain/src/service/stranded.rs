//! Payments that spend a coin which a reorganisation has taken away.
//!
//! Such a payment is valid again if the coin comes back, so it cannot just be forgotten: a funding
//! would then confirm with no channel. Spending its other coins ends it for certain, and frees them.

use std::collections::HashSet;

use bitcoin::{Amount, OutPoint, TxOut, Txid};
use picket_channel::Height;
use picket_onchain::Claim;
use tracing::warn;

use super::Running;
use crate::state::{Attempt, Record};

/// A day after the payment was made. A displaced deposit usually confirms again at once.
const CANCEL_AFTER_BLOCKS: u32 = 144;

impl Running {
    pub(super) fn stranded_payments(&self) -> HashSet<Txid> {
        let coins: HashSet<_> = self.wallet.coins().iter().map(|coin| coin.outpoint).collect();
        let state = self.journal.state();
        let payments = state.live_attempts().filter(|(_, attempt)| attempt.bid.is_none());
        let stranded = payments.filter(|(_, it)| it.inputs().any(|input| !coins.contains(&input)));
        stranded.map(|(txid, _)| *txid).collect()
    }

    /// Pays the wallet the coins of those that have waited long enough.
    pub(super) fn cancel_stranded_payments(&mut self, height: Height) {
        let stranded = self.stranded_payments();
        for txid in &stranded {
            let state = self.journal.state();
            let payment = &state.attempts[txid];
            if height < Height(payment.tx().lock_time.to_consensus_u32()).plus(CANCEL_AFTER_BLOCKS)
            {
                continue;
            }
            let mut left: HashSet<OutPoint> = payment.inputs().collect();
            let others = state.live_attempts().filter(|(other, _)| !stranded.contains(*other));
            others.flat_map(|(_, other)| other.inputs()).for_each(|input| _ = left.remove(&input));
            drop(state);
            if let Some(attempt) = self.payment_to_ourselves(&left) {
                warn!(%txid, "cancelling a payment: a reorganisation took away one of its coins");
                self.journal.record(Record::Attempted { attempt, replaces: Vec::new() });
            }
        }
    }

    fn payment_to_ourselves(&mut self, outpoints: &HashSet<OutPoint>) -> Option<Attempt> {
        let script_pubkey = self.wallet.payout_script();
        let coins = self.wallet.coins().iter().filter(|coin| outpoints.contains(&coin.outpoint));
        let coins: Vec<_> = coins.collect();
        let paying = |value| {
            let change = TxOut { value, script_pubkey: script_pubkey.clone() };
            Claim::sweep(Vec::new(), Amount::ZERO).transaction(&coins, vec![change])
        };
        let total: Amount = coins.iter().map(|coin| coin.value).sum();
        // A byte for each signature, which may come out longer the second time.
        let fee = self.market.normal.fee_vb((paying(total).vsize() + coins.len()) as u64)?;
        let value = total.checked_sub(fee).filter(|it| *it >= script_pubkey.minimal_non_dust())?;
        Some(Attempt { key: None, package: vec![paying(value)], fee, bid: None, ended: None })
    }
}
