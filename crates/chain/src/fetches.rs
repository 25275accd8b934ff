//! Fetches blocks off the chain thread. A block may take minutes over a slow link, and meanwhile other
//! sources must be asked and claims must be made.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bitcoin::{Block, BlockHash};

use crate::source::{Job, Rpc};

/// How long a source has before the next one is asked too, and before the chain thread goes on.
const WAIT: Duration = Duration::from_millis(500);
/// The same for fetches that are late already.
const LATER_WAIT: Duration = Duration::from_millis(250);
/// How many of those waits pass before that is worth telling of.
const LATE_WAITS: u32 = 10;
/// Blocks are fetched in batches that double while they stay below these limits.
const MAX_BATCH: u32 = 128;
const BATCH_BYTES: usize = 500_000;

/// How many blocks to ask for, after a batch of `size` that brought `blocks`.
pub(crate) fn next_batch(size: u32, blocks: &[Block]) -> u32 {
    let bytes: usize = blocks.iter().map(Block::total_size).sum();
    if (1..BATCH_BYTES).contains(&bytes) { (size * 2).min(MAX_BATCH) } else { 1 }
}

/// Has a thread run `fetch` at `rpc`, and hand the outcome to `done`.
pub(crate) fn start(
    rpc: &Rpc,
    fetch: impl FnOnce(&Rpc) -> Result<Vec<Block>> + Send + 'static,
    done: impl FnOnce(&Rpc, Result<Vec<Block>>) + Send + 'static,
) -> Result<()> {
    let rpc = rpc.clone();
    thread::Builder::new().name("chain-blocks".into()).spawn(move || {
        let _blamed = picket_suspects::blame(rpc.suspect());
        done(&rpc, rpc.timed(|| fetch(&rpc)));
    })?;
    Ok(())
}

type Outcome = (usize, Result<Vec<Block>>);

/// The fetches of the blocks that begin with one. A block proves itself, so any source may bring it.
pub(crate) struct Race {
    pub first: BlockHash,
    /// The sources that are at it, by their places in the settings.
    running: Vec<usize>,
    sender: Sender<Outcome>,
    outcomes: Receiver<Outcome>,
    late_waits: u32,
}

impl Race {
    pub fn new(first: BlockHash) -> Race {
        let (sender, outcomes) = mpsc::channel();
        Race { first, running: Vec::new(), sender, outcomes, late_waits: 0 }
    }

    /// The first of `hashes` and perhaps more, or `None` if they are on their way. If they are long in
    /// coming it fails. Either way the next call takes the fetches up.
    pub fn run(
        &mut self,
        mut sources: Vec<(usize, &Rpc)>,
        hashes: &[BlockHash],
    ) -> Result<Option<Vec<Block>>> {
        sources.sort_by_cached_key(|(_, rpc)| (rpc.block_fault().is_some(), rpc.last_took()));
        let mut failure = None;
        for &(index, rpc) in &sources {
            let mut wait = Duration::ZERO;
            if !self.running.contains(&index) {
                let (hashes, sender) = (hashes.to_vec(), self.sender.clone());
                let done = move |rpc: &Rpc, blocks| {
                    rpc.note(Job::Blocks, &blocks);
                    sender.send((index, blocks)).ok();
                };
                start(rpc, move |rpc| rpc.blocks_of(&hashes), done)?;
                self.running.push(index);
                wait = WAIT;
            }
            match self.next(wait) {
                Some(Ok(blocks)) => return Ok(Some(blocks)),
                Some(Err(error)) => failure = Some(error),
                None => {}
            }
        }
        let Some((_, slow)) = sources.iter().find(|(index, _)| self.running.contains(index)) else {
            return Err(failure.unwrap_or_else(|| anyhow!("no chain source answers")));
        };
        self.late_waits += 1;
        match self.next(LATER_WAIT) {
            None if self.late_waits > LATE_WAITS => {
                Err(anyhow!("{} is slow to send block {}", slow.url(), self.first))
            }
            outcome => outcome.transpose(),
        }
    }

    fn next(&mut self, wait: Duration) -> Option<Result<Vec<Block>>> {
        let (index, outcome) = self.outcomes.recv_timeout(wait).ok()?;
        self.running.retain(|it| *it != index);
        Some(outcome)
    }
}
