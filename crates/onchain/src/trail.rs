//! What the chain has confirmed about one closed channel.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid};
use picket_channel::{Height, Preimage};
use serde::{Deserialize, Serialize};

/// The transaction that spent a funding output, and what became of its outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The block that holds it.
    pub height: Height,
    /// Its id.
    pub txid: Txid,
    /// The transaction.
    pub tx: Transaction,
    /// The spends of its outputs, and of the second-stage outputs that those made.
    pub spends: BTreeMap<OutPoint, Spend>,
}

/// The little that matters about a confirmed spend. The peer decides how large the whole is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spend {
    /// The block that holds it.
    pub height: Height,
    /// What stands in the witness where an HTLC script takes its preimage.
    pub preimage: Option<Preimage>,
    /// The output with the input's index, which is where an HTLC transaction pays.
    pub paired: Option<(OutPoint, TxOut)>,
    /// Whether the transaction is ours.
    pub pays_us: bool,
}

impl Trail {
    /// The trail of a channel whose funding output `tx` spent at `height`.
    pub fn new(tx: Transaction, height: Height) -> Trail {
        Trail { height, txid: tx.compute_txid(), tx, spends: BTreeMap::new() }
    }

    /// The closing transaction's outputs.
    pub fn outputs(&self) -> impl Iterator<Item = (OutPoint, &TxOut)> {
        (0..).map(|vout| OutPoint::new(self.txid, vout)).zip(&self.tx.output)
    }

    /// The outputs that may be those of HTLC transactions, each with its height.
    pub fn second_stage(&self) -> impl Iterator<Item = (OutPoint, &TxOut, Height)> {
        let first = self.spends.iter().filter(|(outpoint, _)| outpoint.txid == self.txid);
        first.filter_map(|(_, spend)| {
            spend.paired.as_ref().map(|(outpoint, output)| (*outpoint, output, spend.height))
        })
    }
}

impl Spend {
    /// Reads input `index` of `tx`, whose id is `txid`.
    pub fn new(tx: &Transaction, txid: Txid, index: usize, height: Height, pays_us: bool) -> Spend {
        let preimage = preimage_in(&tx.input[index]);
        let paired = tx.output.get(index).filter(|output| output.script_pubkey.is_p2wsh());
        let paired = paired.map(|output| (OutPoint::new(txid, index as u32), output.clone()));
        Spend { height, preimage, paired, pays_us }
    }
}

/// What stands in the witness of `input` where an HTLC script takes its preimage.
pub fn preimage_in(input: &TxIn) -> Option<Preimage> {
    input.witness.second_to_last()?.try_into().ok().map(Preimage)
}
