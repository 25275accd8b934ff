//! Finds a transaction in the blocks that a source has left, and the rival that took its place.

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Txid};
use picket_channel::Height;
use picket_onchain::deadlines::REORG;
use serde::Deserialize;
use serde_json::json;

use super::{Quorum, Rpc};
use crate::state::spent_by;

/// A transaction that a reorganisation has taken out of the chain.
pub(crate) struct Displaced {
    pub inputs: Vec<OutPoint>,
    /// The block in which another spends one of them.
    pub beaten: Option<Height>,
}

#[derive(Deserialize)]
struct Tip {
    height: u32,
    hash: BlockHash,
    branchlen: u32,
}

impl Quorum {
    /// What became of `txid`, which spent `inputs` after the block `fork` and was in the chain when
    /// the tip was `seen`, up to the block `tip`.
    pub(crate) fn displaced(
        &self,
        txid: Txid,
        inputs: Vec<OutPoint>,
        fork: Height,
        seen: Height,
        tip: (Height, BlockHash),
    ) -> Result<Displaced> {
        let heights = fork.0 + 1..=tip.0.0.min(seen.0 + REORG);
        let hashes = self.hashes(heights.clone().chain([tip.0.0]))?;
        ensure!(hashes.last() == Some(&tip.1), "the chain sources are on another branch");
        for (height, hash) in heights.zip(hashes) {
            let is_rival = |tx| spent_by(tx).iter().any(|spent| inputs.contains(spent));
            if self.body(hash)?.txdata.iter().any(|tx| is_rival(tx) && tx.compute_txid() != txid) {
                return Ok(Displaced { inputs, beaten: Some(Height(height)) });
            }
        }
        Ok(Displaced { inputs, beaten: None })
    }
}

impl Rpc {
    /// The inputs of `txid`, which its id proves, and where the branch began that had it at `seen`.
    pub(crate) fn stale(&self, txid: Txid, seen: Height) -> Result<(Vec<OutPoint>, Height)> {
        let mut tips: Vec<Tip> = self.call("getchaintips", json!([]))?;
        let fork = |it: &Tip| it.height.saturating_sub(it.branchlen.min(REORG));
        tips.retain(|it| fork(it) < seen.0 && seen.0 <= it.height);
        let found = tips.iter().find_map(|it| Some((self.inputs_on(it, txid)?, Height(fork(it)))));
        found.with_context(|| format!("{} has no block with it", self.url()))
    }

    fn inputs_on(&self, branch: &Tip, txid: Txid) -> Option<Vec<OutPoint>> {
        let earlier = |block: &Block| self.block(block.header.prev_blockhash).ok();
        let blocks = std::iter::successors(self.block(branch.hash).ok(), earlier);
        let mut txs = blocks.take(branch.branchlen.min(REORG) as usize).flat_map(|it| it.txdata);
        txs.find(|tx| tx.compute_txid() == txid).as_ref().map(spent_by)
    }
}
