//! The way back from a false chain that is longer than the blocks that the node remembers.
//!
//! Of older blocks it has only what concerns it. It undoes those that most sources deny, and reads on
//! from the newest that they bear out, which also shows that theirs is the chain that its channels are on.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Txid};
use picket_channel::Height;
use picket_history::Booking;
use picket_history::clock::unix_ms;
use picket_onchain::deadlines::REORG;
use tracing::warn;

use super::Running;
use crate::books::pruning::take_stand_ins;
use crate::state::{Record, spent_by};
use crate::{Quorum, State};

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
        if is_due && self.follower.strangers().is_complete() {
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
        let (last, first_false) = last_true(facts, &sources)?;
        let first = last.0.saturating_sub(REORG);
        let recent = (first..).map(Height).zip(sources.hashes(first..=last.0)?).collect();

        warn!(%tip, "most chain sources have none of the node's last blocks; reading again from {last}");
        self.rewind(tip, oldest);
        let mut state = self.journal.state().clone();
        self.begin_undoing(last);
        let undone = first_false.map_or(0..0, |it| it.0..oldest.0 + 1).rev();
        let spent = take_stand_ins(&mut state);
        for height in undone.clone() {
            state.recent = [height - 1, height].map(|it| (Height(it), hash)).into();
            state.change(Record::Disconnected);
        }
        state.wallet.last_mut().into_iter().for_each(|it| it.1.txdata.extend(spent.clone()));
        let is_open = state.books.is_open;
        let bookings = undone.filter(|_| is_open).map(|it| Booking::Disconnected(it, unix_ms()));
        let state = State { recent, booked: Default::default(), ..state };
        self.journal.book(Record::Image(Box::new(state)), bookings.collect());
        self.end_undoing();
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
        let spliced = state.splices.all();
        facts.extend(spliced.map(|(_, place, it)| (place.block(), Fact::Holds(it.outpoint.txid))));
        for trail in state.trails.values() {
            facts.push((trail.height, Fact::Holds(trail.txid)));
            facts.extend(trail.spends.iter().map(|(spent, it)| (it.height, Fact::Spends(*spent))));
        }
        facts
    }
}

/// The newest block of `facts` that the sources bear out, and the next, which they deny.
fn last_true(mut facts: Vec<(Height, Fact)>, sources: &Quorum) -> Result<(Height, Option<Height>)> {
    let holds = |facts: &[(Height, Fact)], height: Height| -> Result<bool> {
        let block = sources.block(height.0)?;
        Ok(facts.iter().filter(|it| it.0 == height).all(|it| it.1.is_true_of(&block)))
    };
    facts.sort_by_key(|(height, _)| *height);
    let (oldest, _) = facts.first().context("it has nothing to tell its chain by")?;
    ensure!(holds(&facts, *oldest)?, "their block {oldest} is another");
    let mut first_false = None;
    loop {
        let &(last, _) = facts.last().context("the sources have changed their answer")?;
        // A transaction can be copied into a false block, but a block's hash vouches for all before it.
        first_false = match facts.iter().rfind(|it| matches!(it.1, Fact::Is(_))) {
            Some(&(hashed, _)) if !holds(&facts, hashed)? => Some(hashed),
            _ if !holds(&facts, last)? => Some(last),
            _ => return Ok((last, first_false)),
        };
        facts.retain(|(height, _)| Some(*height) < first_false);
    }
}
