//! The way back from a false chain that is longer than the blocks that the node remembers.
//!
//! What it has logged of older blocks cannot be undone. So it returns only if most sources bear out
//! the newest of that, which also shows that theirs is the chain that its channels are on.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Txid};
use picket_channel::Height;
use picket_format::Level;
use picket_onchain::deadlines::REORG;
use tracing::warn;

use super::Running;
use crate::State;
use crate::state::{Record, spent_by};

const TRY_EVERY: Duration = Duration::from_secs(2);

/// What the log says of one block.
enum Fact {
    Is(BlockHash),
    Holds(Txid),
    Spends(OutPoint),
}

impl Fact {
    fn is_true_of(&self, block: &Block) -> bool {
        match self {
            Fact::Is(hash) => block.block_hash() == *hash,
            Fact::Holds(txid) => block.txdata.iter().any(|tx| tx.compute_txid() == *txid),
            Fact::Spends(output) => block.txdata.iter().any(|tx| spent_by(tx).contains(output)),
        }
    }
}

impl Running {
    /// Goes back to the last block that is known to be true, if most sources lack all that it remembers.
    pub(super) fn return_to_agreed_chain(&mut self) {
        let is_due = self.return_tried.is_none_or(|at| at.elapsed() >= TRY_EVERY);
        if is_due && self.follower.strangers().is_complete() && self.journal.allows(Level::TWO) {
            if let Err(why) = self.try_to_return() {
                tracing::debug!("the node cannot return to the sources' chain: {why:#}");
            }
            self.return_tried = Some(Instant::now());
        }
    }

    fn try_to_return(&mut self) -> Result<()> {
        let (sources, state) = (self.follower.strangers(), self.journal.state().clone());
        let (&(oldest, hash), (tip, _)) =
            state.recent.front().zip(state.tip()).context("no tip")?;
        ensure!(sources.hashes(oldest.0..oldest.0 + 1)? != [hash], "they are on the node's chain");
        let mut facts = self.facts(&state);
        facts.retain(|(height, _)| *height <= oldest);
        let last =
            facts.iter().map(|it| it.0).max().context("it has nothing to tell its chain by")?;
        // A transaction can be copied into a false block, but a block's hash vouches for all before it.
        let hashed = facts.iter().filter(|it| matches!(it.1, Fact::Is(_))).map(|it| it.0).max();
        for height in hashed.into_iter().chain([last]) {
            let block = sources.block(height.0)?;
            let mut there = facts.iter().filter(|it| it.0 == height);
            ensure!(there.all(|it| it.1.is_true_of(&block)), "their block {height} is another");
        }
        let first = last.0.saturating_sub(REORG);
        let recent = (first..).map(Height).zip(sources.hashes(first..=last.0)?).collect();

        warn!(%tip, "most chain sources have none of the node's last blocks; reading again from {last}");
        self.rewind(tip, oldest);
        let state = State { recent, booked: Default::default(), ..self.journal.state().clone() };
        self.journal.record(Record::Image(Box::new(state)));
        self.landmark.set(&self.journal.state());
        Ok(())
    }

    fn facts(&self, state: &State) -> Vec<(Height, Fact)> {
        let mut facts =
            Vec::from_iter(state.wallet.iter().map(|(at, it)| (*at, Fact::Is(it.block_hash()))));
        facts.extend(state.rewards.iter().map(|(at, tx)| (*at, Fact::Holds(tx.compute_txid()))));
        facts.extend(state.fundings.iter().filter_map(|(key, place)| {
            Some((place.block(), Fact::Holds(self.fundings.get(*key)?.outpoint.txid)))
        }));
        for trail in state.trails.values() {
            facts.push((trail.height, Fact::Holds(trail.txid)));
            facts.extend(trail.spends.iter().map(|(spent, it)| (it.height, Fact::Spends(*spent))));
        }
        facts
    }
}
