//! Only most of the configured sources can make the node credit, give up or forget anything.

use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result, anyhow};
use bitcoin::{Block, BlockHash, OutPoint, Transaction, TxOut, Txid};
use picket_channel::Height;

use super::{Headers, Rpc};

const HASHES_AT_ONCE: usize = 100;

/// How many of so many `configured` sources must agree. Silence never lowers it.
pub(crate) fn most_of(configured: usize) -> usize {
    configured / 2 + 1
}

/// The answer that most of the `configured` sources give.
pub fn agreed<T: PartialEq>(configured: usize, answers: &[T]) -> Option<&T> {
    let votes = |answer: &T| answers.iter().filter(|it| *it == answer).count();
    answers.iter().find(|answer| votes(answer) >= most_of(configured))
}

/// The greatest of `figures` that most of the `configured` sources reach, or the least if too few
/// have given one.
pub fn reached<T: Ord>(configured: usize, figures: impl IntoIterator<Item = T>) -> Option<T> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    let at = figures.len().saturating_sub(most_of(configured));
    figures.into_iter().nth(at)
}

/// Some of the configured sources, which are asked together.
#[derive(Clone)]
pub struct Quorum {
    rpcs: Vec<Rpc>,
    configured: usize,
}

impl Quorum {
    /// These, of so many that are `configured`.
    pub fn new(rpcs: Vec<Rpc>, configured: usize) -> Quorum {
        Quorum { rpcs, configured }
    }

    /// Each one, for answers that prove themselves.
    pub fn sources(&self) -> &[Rpc] {
        &self.rpcs
    }

    /// Whether there are enough of them to agree.
    pub fn is_complete(&self) -> bool {
        self.rpcs.len() >= most_of(self.configured)
    }

    /// The answer that most of the configured sources give. It does not wait for the others.
    pub fn ask<T: PartialEq + Send + 'static>(
        &self,
        ask: impl Fn(&Rpc) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (mut answers, mut failure) = (Vec::new(), None);
        for answer in self.ask_each(ask)? {
            match answer {
                Ok(answer) => answers.push(answer),
                Err(error) => failure = Some(error),
            }
            if agreed(self.configured, &answers).is_some() {
                return Ok(answers.pop().expect("the latest has made the majority"));
            }
        }
        let (most, all) = (most_of(self.configured), self.configured);
        let why = match all {
            1 => "no chain source answers; try again".into(),
            _ => format!("{most} of the {all} chain sources must give the same answer; try again"),
        };
        Err(failure.map_or_else(|| anyhow!(why.clone()), |error| error.context(why.clone())))
    }

    /// Their answers, as they come.
    fn ask_each<T: Send + 'static>(
        &self,
        ask: impl Fn(&Rpc) -> Result<T> + Send + Sync + 'static,
    ) -> Result<mpsc::Receiver<Result<T>>> {
        let (ask, (sender, answers)) = (Arc::new(ask), mpsc::channel());
        for rpc in self.rpcs.clone() {
            let (ask, sender) = (ask.clone(), sender.clone());
            thread::Builder::new().name("chain-ask".into()).spawn(move || {
                let _blamed = picket_suspects::blame(rpc.suspect());
                sender.send(ask(&rpc)).ok()
            })?;
        }
        Ok(answers)
    }

    /// As [`Rpc::hashes`].
    pub fn hashes(&self, heights: impl Iterator<Item = u32>) -> Result<Vec<BlockHash>> {
        let heights = Vec::from_iter(heights);
        self.ask(move |rpc| rpc.hashes(heights.iter().copied()))
    }

    /// How many of the blocks that were `read`, oldest first, are on the agreed chain.
    pub fn shared_blocks(&self, read: &[(Height, BlockHash)]) -> Result<usize> {
        for (number, read) in read.chunks(HASHES_AT_ONCE).enumerate().rev() {
            let theirs = self.hashes(read.iter().map(|(height, _)| height.0))?;
            if let Some(last) = read.iter().zip(theirs).rposition(|(ours, hash)| ours.1 == hash) {
                return Ok(number * HASHES_AT_ONCE + last + 1);
            }
        }
        Ok(0)
    }

    /// As [`Rpc::unspent`].
    pub fn unspent(&self, outputs: &[OutPoint]) -> Result<Vec<Option<TxOut>>> {
        let outputs = outputs.to_vec();
        self.ask(move |rpc| rpc.unspent(&outputs))
    }

    /// As [`Rpc::depth`]. Sources differ on that while a block is new.
    pub fn depth(&self, outputs: &[OutPoint]) -> Result<Option<(BlockHash, u32)>> {
        let outputs = outputs.to_vec();
        self.ask(move |rpc| rpc.depth(&outputs))
    }

    /// The agreed block at `height`, from the first source that has it.
    pub fn block(&self, height: u32) -> Result<Block> {
        self.body(self.hashes(height..height + 1)?[0])
    }

    /// The same for the block after `parent`, by the rules of `headers`. `None` if the agreed chain
    /// no longer has `parent`.
    pub fn block_after(
        &self,
        parent: (Height, BlockHash),
        headers: &mut Headers,
    ) -> Result<Option<Block>> {
        let block = self.block(parent.0.0 + 1)?;
        if block.header.prev_blockhash != parent.1 {
            return Ok(None);
        }
        let before = headers.needed_for(parent.1).map(|hash| self.body(hash)).transpose()?;
        Ok(headers.admit(parent, before.into_iter().chain([block]).collect())?.pop())
    }

    pub(super) fn body(&self, hash: BlockHash) -> Result<Block> {
        let mut outcome = None.context("no chain source answers; try again");
        let mut rpcs = Vec::from_iter(&self.rpcs);
        rpcs.sort_by_cached_key(|rpc| rpc.last_took());
        for rpc in rpcs {
            outcome = outcome.or_else(|_| rpc.timed(|| rpc.block(hash)));
        }
        outcome
    }

    /// As [`Rpc::txids`]. A block that most have pruned proves itself.
    pub fn txids(&self, height: u32) -> Result<Option<Vec<Txid>>> {
        match self.ask(move |rpc| rpc.txids(height)) {
            Ok(Some(txids)) => Ok(Some(txids)),
            lacking => self.block(height).map_or(lacking, |block| {
                Ok(Some(block.txdata.iter().map(Transaction::compute_txid).collect()))
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_never_lowers_the_number_that_must_agree() {
        let answers: [(_, &[_]); 6] =
            [(1, &[7]), (2, &[7]), (2, &[7, 8]), (3, &[7]), (3, &[8, 7, 7]), (4, &[7, 7])];
        let agreed = answers.map(|(configured, answers)| agreed(configured, answers).copied());
        assert_eq!(agreed, [Some(7), None, None, None, Some(7), None]);
    }

    #[test]
    fn one_figure_of_three_moves_nothing() {
        assert_eq!([[9, 100, 9], [9, 0, 9]].map(|it| reached(3, it)), [Some(9); 2]);
        assert_eq!(
            [reached(3, [100, 9]), reached(2, [9]), reached(2, [])],
            [Some(9), Some(9), None]
        );
    }
}
