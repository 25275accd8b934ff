//! Looks in a source's mempool for the preimages of HTLCs that we are trying to time out.
//!
//! A peer can keep our timeout out with a claim that never confirms, until the incoming HTLC has
//! expired too. But that claim shows the preimage, which settles the incoming HTLC in time.

use std::collections::HashSet;

use anyhow::Result;
use bitcoin::{OutPoint, Txid};
use parking_lot::Mutex;
use picket_channel::Preimage;
use picket_onchain::preimage_in;

use super::Rpc;

/// Bounds on one look, which holds up the source's polls and broadcasts.
const MAX_OUTPUTS: usize = 5_000;
const MAX_FETCHES: usize = 50;

/// What the service and a source's thread share.
#[derive(Default)]
pub(crate) struct Lookout {
    outputs: Mutex<Vec<OutPoint>>,
    found: Mutex<Vec<Preimage>>,
}

impl Lookout {
    /// Replaces the outputs that are watched. The most urgent come first.
    pub fn watch(&self, outputs: &[OutPoint]) {
        *self.outputs.lock() = outputs[..outputs.len().min(MAX_OUTPUTS)].to_vec();
    }

    /// What has been seen since the last call. Nothing has been checked against a hash.
    pub fn take_preimages(&self) -> Vec<Preimage> {
        std::mem::take(&mut self.found.lock())
    }

    /// Reads the spenders that are not among those `seen` at the last look.
    pub(super) fn look(&self, rpc: &Rpc, seen: &mut HashSet<Txid>) -> Result<()> {
        let outputs = self.outputs.lock().clone();
        let spenders = if outputs.is_empty() { HashSet::new() } else { rpc.spenders(&outputs)? };
        seen.retain(|txid| spenders.contains(txid));
        let new: Vec<_> = spenders.difference(seen).copied().take(MAX_FETCHES).collect();
        for txid in new {
            let tx = rpc.unconfirmed(txid)?;
            self.found.lock().extend(tx.input.iter().filter_map(preimage_in));
            seen.insert(txid);
        }
        Ok(())
    }
}
