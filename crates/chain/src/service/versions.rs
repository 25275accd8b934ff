//! A block may hold a version of a claim that we had since replaced.
//!
//! That version is logged again, so that a reorganisation revives what was mined, which a payment
//! may spend by then, and not the replacement that would evict both.

use std::collections::HashMap;

use bitcoin::{Amount, Block, FeeRate, Transaction};
use picket_onchain::Bid;

use super::Running;
use crate::state::{Attempt, Record};

impl Running {
    /// Call it before `block` is scanned.
    pub(super) fn restore_mined_versions(&self, block: &Block) {
        let state = self.journal.state();
        let claims = state.live_attempts().filter(|(_, attempt)| attempt.bid.is_some());
        let spenders = claims.flat_map(|(_, it)| it.inputs().map(move |input| (input, it)));
        let spenders: HashMap<_, _> = spenders.collect();
        let restore = |tx: &Transaction| {
            let later = tx.input.iter().find_map(|input| spenders.get(&input.previous_output))?;
            // Beside its change, a claim has only the outputs of second stages.
            let mut change = tx.output.iter().filter(|it| !it.script_pubkey.is_p2wsh()).peekable();
            let is_ours = change.peek().is_some() && change.all(|it| self.wallet.owns(it));
            (is_ours && !state.attempts.contains_key(&tx.compute_txid()))
                .then(|| self.version_of(later, tx))
        };
        let records: Vec<_> = block.txdata.iter().filter_map(restore).collect();
        drop(state);
        records.into_iter().for_each(|record| self.journal.record(record));
    }

    /// The record of `tx`, as far as the `later` attempt that replaced it tells.
    fn version_of(&self, later: &Attempt, tx: &Transaction) -> Record {
        let first = tx.input[0].previous_output;
        let mut attempt = later.clone();
        attempt.package.pop();
        if later.inputs().next() != Some(first) {
            attempt.package.clear();
            attempt.key = later.key.filter(|_| self.wallet.value_of(&first).is_none());
        }
        attempt.package.push(tx.clone());
        let mut replaces = Vec::new();
        if later.inputs().eq(attempt.inputs()) {
            let paid_out = |tx: &Transaction| tx.output.iter().map(|it| it.value).sum::<Amount>();
            attempt.fee =
                (later.fee + paid_out(later.tx())).checked_sub(paid_out(tx)).unwrap_or_default();
            let scale = |rate: FeeRate| {
                rate.to_sat_per_kwu() * attempt.fee.to_sat() / later.fee.to_sat().max(1)
            };
            attempt.bid = later
                .bid
                .map(|bid| Bid { rate: FeeRate::from_sat_per_kwu(scale(bid.rate)), ..bid });
            replaces.push(later.tx().compute_txid());
        }
        Record::Attempted { attempt, replaces }
    }
}
