//! An output that backs a channel.

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use serde::{Deserialize, Serialize};

use crate::Point;
use crate::commitment::funding_script;

/// A 2-of-2 output that a channel's commitments spend. All that a splice would replace is here, and
/// all that it would keep is in the [`Terms`](crate::Terms). A splice stores it as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Funding {
    /// The output.
    pub outpoint: OutPoint,
    /// Its value.
    pub capacity: Amount,
    /// Our key in it, and in our anchor.
    pub local_key: Point,
    /// The peer's.
    pub remote_key: Point,
}

impl Funding {
    /// The output's witness script.
    pub fn script(&self) -> ScriptBuf {
        funding_script(&self.local_key, &self.remote_key)
    }

    /// What the transaction must hold at [`Funding::outpoint`]. A channel whose output differs in
    /// script or value is backed by nothing, and must never be confirmed.
    pub fn output(&self) -> TxOut {
        TxOut { value: self.capacity, script_pubkey: self.script().to_p2wsh() }
    }
}
