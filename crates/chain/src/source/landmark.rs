//! What tells the node's chain from another of the same name.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::BlockHash;
use parking_lot::Mutex;
use picket_channel::Height;
use picket_onchain::deadlines::REORG;

use super::{ChainInfo, Rpc};
use crate::State;

/// How many of a source's hashes past the node's tip are asked for at once.
const HASHES_AHEAD: u32 = 1_000;

/// Consecutive blocks, the newest last.
pub(crate) type Recent = VecDeque<(Height, BlockHash)>;

pub(crate) fn hash_at(chain: &Recent, Height(height): Height) -> Option<BlockHash> {
    Some(chain.get(height.checked_sub(chain.front()?.0.0)? as usize)?.1)
}

/// The node's oldest remembered block, which no reorganisation that can be followed takes out.
/// A source counts only if it has that block. Clones share it, and the node's later blocks.
#[derive(Clone, Default)]
pub struct Landmark(Arc<Mutex<Recent>>);

impl Landmark {
    /// Takes the blocks of `state`, if it has any.
    pub fn set(&self, state: &State) {
        let mut recent = self.0.lock();
        if !state.recent.is_empty() && recent.back() != state.recent.back() {
            recent.clone_from(&state.recent);
        }
    }

    /// The height of the node's last block.
    pub(super) fn tip(&self) -> Option<Height> {
        self.0.lock().back().map(|(height, _)| *height)
    }

    /// The chain of the source that gave `info`, from that block on. It is asked only for what differs
    /// from the node's.
    pub(super) fn trace(&self, rpc: &Rpc, info: &ChainInfo) -> Result<Recent> {
        let mut chain = self.0.lock().clone();
        let Some(&(Height(tip), hash)) = chain.back() else { return Ok(chain) };
        if hash_at(&chain, Height(info.blocks)) == Some(info.bestblockhash) {
            chain.retain(|(height, _)| height.0 <= info.blocks);
            return Ok(chain);
        }
        let last = info.blocks.min(tip + HASHES_AHEAD);
        let (mut first, mut theirs) = (tip, Vec::new());
        if last > tip {
            theirs = rpc.hashes(tip..=last)?;
        }
        if theirs.first() != Some(&hash) {
            self.check(rpc, info)?;
            first = chain[0].0.0;
            theirs = rpc.hashes(first..=last)?;
        }
        chain.retain(|(height, _)| height.0 < first);
        chain.extend((first..).map(Height).zip(theirs));
        let is_whole =
            last < info.blocks || hash_at(&chain, Height(last)) == Some(info.bestblockhash);
        is_whole.then_some(chain).with_context(|| {
            format!("the chain of {} changed as it was read, or lacks its own tip", rpc.url())
        })
    }

    /// Fails unless the source that gave `info` has the block. It is asked only if its tip differs.
    pub(super) fn check(&self, rpc: &Rpc, info: &ChainInfo) -> Result<()> {
        let recent = self.0.lock();
        let differs = recent.back().is_some_and(|(_, tip)| *tip != info.bestblockhash);
        let Some(&(Height(height), hash)) = recent.front().filter(|_| differs) else {
            return Ok(());
        };
        drop(recent);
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

pub(super) fn another_chain(rpc: &Rpc) -> String {
    format!(
        "{} has none of the node's last blocks (it keeps {REORG}); \
         check that `[[chain]]` names the chain that the channels are on",
        rpc.url()
    )
}
