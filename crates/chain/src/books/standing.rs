//! Checks booked blocks against the chain, for a history that may have lost what undid them.

use std::collections::HashMap;

use anyhow::{Context, Result};
use picket_history::Block;

use super::written;
use crate::Handle;

const HASHES_AT_ONCE: usize = 1_000;

impl Handle {
    /// Those of `blocks` that are on the node's chain, each once. The sources are asked about those that
    /// are too old for the node to remember.
    pub fn still_on_chain(&self, mut blocks: Vec<Block>) -> Result<Vec<Block>> {
        let recent = self.with_state(|state| state.recent.clone());
        let (oldest, _) = recent.front().context("the node has not reached the chain yet")?;
        let mut hashes: HashMap<_, _> = recent.iter().map(|(at, hash)| (at.0, *hash)).collect();
        let old = Vec::from_iter(blocks.iter().map(|it| it.height).filter(|at| *at < oldest.0));
        let sources = self.sources_at_tip();
        for heights in old.chunks(HASHES_AT_ONCE) {
            let answer = sources.hashes(heights.iter().copied());
            let answer =
                answer.context("after a write-off the chain sources must vouch for old blocks")?;
            hashes.extend(heights.iter().copied().zip(answer));
        }
        blocks.retain(|block| {
            hashes.get(&block.height).is_some_and(|hash| written(*hash) == block.hash)
                && hashes.remove(&block.height).is_some()
        });
        Ok(blocks)
    }
}
