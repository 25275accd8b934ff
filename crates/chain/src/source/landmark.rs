//! What tells the node's chain from another of the same name.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bitcoin::BlockHash;
use parking_lot::Mutex;
use picket_channel::Height;
use picket_onchain::deadlines::REORG;

use super::{ChainInfo, Rpc};
use crate::State;

/// The node's oldest remembered block, which no reorganisation that can be followed takes out.
/// A source counts only if it has that block. Clones share it.
#[derive(Clone, Default)]
pub struct Landmark(Arc<Mutex<Option<Span>>>);

#[derive(Clone, Copy)]
struct Span {
    oldest: (Height, BlockHash),
    tip: (Height, BlockHash),
}

impl Landmark {
    /// Takes the blocks of `state`, if it has any.
    pub fn set(&self, state: &State) {
        if let Some((&oldest, tip)) = state.recent.front().zip(state.tip()) {
            *self.0.lock() = Some(Span { oldest, tip });
        }
    }

    /// The height of the node's last block.
    pub(super) fn tip(&self) -> Option<Height> {
        self.0.lock().map(|span| span.tip.0)
    }

    /// Fails unless the source that gave `info` has the block. It is asked only if its tip differs.
    pub(super) fn check(&self, rpc: &Rpc, info: &ChainInfo) -> Result<()> {
        let span = self.0.lock().filter(|span| span.tip.1 != info.bestblockhash);
        let Some(Span { oldest: (Height(height), hash), .. }) = span else { return Ok(()) };
        ensure!(
            info.blocks >= height,
            "{} is behind the chain, or on another: it has {} blocks, and none of the node's last",
            rpc.url(),
            info.blocks
        );
        ensure!(rpc.hashes(height..=height)? == [hash], another_chain(rpc));
        Ok(())
    }
}

pub(crate) fn another_chain(rpc: &Rpc) -> String {
    format!(
        "{} has none of the node's last blocks (it keeps {REORG}); \
         check that `[[chain]]` names the chain that the channels are on",
        rpc.url()
    )
}
