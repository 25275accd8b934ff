//! Several channels funded by one transaction.
//!
//! It is signed once every peer has accepted, and goes out once every channel has a commitment:
//! see [`Attempt::is_due`](crate::state::Attempt::is_due). Only the transaction is logged.

use std::collections::HashMap;

use bitcoin::{TxOut, Txid};
use picket_channel::{ChannelKey, Msat};
use picket_onchain::{Batch, Finding, Outlay};
use picket_spending::Charge;

use super::Running;
use crate::state::Record;

#[derive(Default)]
pub(super) struct Batches {
    /// The channels whose batch waits for other peers to accept.
    accepted: Vec<(Batch, ChannelKey, TxOut)>,
    /// The channels that are in a signed transaction, and have no commitment yet.
    unsigned: HashMap<ChannelKey, (Batch, Txid)>,
    /// What the spending policy has counted for each funding that cannot go out yet, by its key.
    pub charges: HashMap<ChannelKey, Charge>,
}

impl Batches {
    pub fn note_watched(&mut self, key: ChannelKey) {
        let batch = self.unsigned.remove(&key).map(|(batch, _)| batch);
        if batch.is_none_or(|batch| self.unsigned.values().all(|(other, _)| *other != batch)) {
            self.charges.remove(&batch.map_or(key, |batch| batch.key));
        }
    }
}

impl Running {
    pub(super) fn join_batch(
        &mut self,
        batch: Batch,
        key: ChannelKey,
        output: TxOut,
        outlay: &Outlay,
    ) {
        let accepted = &mut self.batches.accepted;
        accepted.push((batch, key, output));
        if accepted.iter().filter(|(other, ..)| *other == batch).count() < batch.channels {
            return;
        }
        let members = accepted.extract_if(.., |(other, ..)| *other == batch);
        let (keys, outputs): (Vec<_>, Vec<_>) = members.map(|(_, key, out)| (key, out)).unzip();
        let paid = self.pay(Some(batch.key), &outputs, outlay);
        for (index, key) in keys.into_iter().enumerate() {
            let funded = paid.as_ref().map(|all| all[index]).map_err(ToString::to_string);
            self.batches.unsigned.extend(funded.iter().map(|at| (key, (batch, at.txid))));
            self.journal.node.report(key, Finding::Funded(funded));
        }
    }

    /// A channel was given up. Without its commitment the transaction can never have gone out, so
    /// its coins are free and its other channels will never be funded.
    pub(super) fn leave_batch(&mut self, key: ChannelKey) {
        self.batches.accepted.retain(|(_, member, _)| *member != key);
        let unsigned = self.batches.unsigned.remove(&key);
        if let Some(charge) = self.batches.charges.remove(&unsigned.map_or(key, |it| it.0.key)) {
            self.guard.refund(charge, Msat::ZERO);
        }
        if let Some((batch, txid)) = unsigned {
            self.journal.record(Record::Forgot(batch.key));
            self.fundings.void(txid);
        }
    }
}
