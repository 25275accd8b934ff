//! In doubt about its own state, the node stops and says why.

use serde::{Deserialize, Serialize};

use crate::HolderId;

/// A stop of the whole cluster that lasts until an operator clears it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    /// The holder that halted.
    pub by: HolderId,
    /// Why.
    pub reason: String,
}

/// A halt in the store. Clearing keeps the record, to tell the hosts that have it on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HaltRecord {
    #[serde(flatten)]
    pub halt: Halt,
    pub cleared: bool,
}

impl Halt {
    /// A cleared halt by this holder says that an operator has vouched for the store.
    pub(crate) const OPERATOR: HolderId = HolderId([0; 8]);

    /// The key and value that record this halt.
    pub(crate) fn to_pair(&self, cleared: bool) -> (String, Vec<u8>) {
        (super::keys::halt(self.by), super::to_json(&HaltRecord { halt: self.clone(), cleared }))
    }
}
