//! Follows a channel from one funding to the next, also through splices that no list has.
//!
//! Our key is the same in every funding, and shows when one is spent. The peer's may change, so an
//! unspent output does not always show whether it is a funding.

use bitcoin::{Amount, OutPoint, Sequence, Transaction};

use crate::Listed;

/// An output to which a splice may have moved a channel.
pub struct Heir {
    pub outpoint: OutPoint,
    pub value: Amount,
    /// If not, it may be where a close by agreement has paid somebody.
    pub is_sure: bool,
}

impl Listed {
    /// Whether the output `spent`, by the script that `tx` shows for it, was one of the channel's fundings.
    pub(crate) fn is_spent_by(&self, tx: &Transaction, spent: OutPoint) -> bool {
        let mut inputs = tx.input.iter().filter(|it| it.previous_output == spent);
        let script = inputs.find_map(|it| it.witness.witness_script());
        let mut pushes = script.into_iter().flat_map(|it| it.instructions().flatten());
        pushes.any(|it| it.push_bytes().is_some_and(|it| it.as_bytes() == self.funding.local_key.0))
    }

    /// Where the channel may be after `tx` has spent its funding. None if it has surely closed.
    pub(crate) fn heirs(&self, tx: &Transaction, spent: OutPoint) -> Vec<Heir> {
        // BOLT 2 has every input of a splice signal replacement.
        let is_close = self.terms.commitment_number(tx).is_some()
            || tx.input.iter().all(|it| it.sequence == Sequence::MAX);
        if is_close || !self.is_spent_by(tx, spent) {
            return Vec::new();
        }
        let txid = tx.compute_txid();
        let outputs = (0..).zip(&tx.output).filter(|(_, it)| it.script_pubkey.is_p2wsh());
        // A close has one input.
        let is_only = tx.input.len() > 1 && outputs.clone().count() == 1;
        let heir = |(vout, output): (u32, &bitcoin::TxOut)| {
            let is_known =
                self.fundings().any(|it| it.output().script_pubkey == output.script_pubkey);
            let (outpoint, value) = (OutPoint::new(txid, vout), output.value);
            Heir { outpoint, value, is_sure: is_only || is_known }
        };
        let mut heirs = Vec::from_iter(outputs.map(heir));
        if heirs.iter().any(|it| it.is_sure) {
            heirs.retain(|it| it.is_sure);
        }
        heirs
    }
}
