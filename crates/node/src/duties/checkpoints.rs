//! Keeps the log short: logs an image of everything, a little at a time, then lets the log trim.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_log::{GateState, Position};
use picket_router::Shard;

use crate::active::Active;
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(100);

/// Images are paced, so that a payment's commit never queues behind many of them.
const STEP_EVERY: Duration = Duration::from_millis(2);
const IMAGE_BYTES_PER_MS: usize = 8 << 10;
const MAX_STEP_BYTES: usize = 512 << 10;
/// While the log is behind, images take a byte for so many of the others. At their usual pace they
/// could fill a narrow log by themselves, and the node would stop reading from its peers.
const OTHER_BYTES_PER_IMAGE_BYTE: usize = 3;

pub fn keep(instance: &Arc<Instance>) {
    let active = instance.active.wait();
    let log = &active.journal.log;
    // The wallet's, the routes' and the replay table's count at their size in the last checkpoint.
    let mut unmeasured_bytes = 0;
    loop {
        active.journal.measure_others(unmeasured_bytes);
        sleep(CHECK_EVERY);
        if log.needs_checkpoint() || log.wants_checkpoint() && is_quiet(instance, active) {
            let mark = log.begin_checkpoint();
            let channel_bytes = active.workers.directory.state_bytes();
            let history_bytes = active.journal.checkpoint_history();
            let bytes = instance.shared.checkpoint(active)
                + active.chain.checkpoint() as usize
                + active.floating.as_ref().map_or(0, |floating| floating.append_image() as usize)
                + checkpoint_shards(instance, active);
            log.finish_checkpoint(mark, (history_bytes + bytes) as u64);
            let channel_bytes = channel_bytes.max(active.workers.directory.state_bytes());
            unmeasured_bytes = bytes.saturating_sub(channel_bytes);
        }
    }
}

/// Behind a backlog, images would repeat the onion of every waiting payment.
fn is_quiet(instance: &Instance, active: &Active) -> bool {
    let has_backlog = active.workers.ask_each(|shard| shard.has_backlog());
    !active.journal.log.is_behind() && !instance.runtime.block_on(has_backlog).contains(&true)
}

fn checkpoint_shards(instance: &Instance, active: &Active) -> usize {
    let (log, mut total) = (&active.journal.log, 0);
    let mut pace = Pace { earned_from: log.tail() };
    for shard in active.workers.shards() {
        active.workers.tell(shard, Shard::begin_checkpoint);
        let mut last_step = Instant::now();
        loop {
            sleep(STEP_EVERY);
            while log.gate().state() != GateState::Open {
                sleep(CHECK_EVERY);
            }
            let waited = std::mem::replace(&mut last_step, Instant::now()).elapsed();
            let tail = log.tail();
            let budget = match log.image_ration_bytes() {
                Some(0) => {
                    log.hurry();
                    None
                }
                Some(ration) => Some(ration),
                None => pace.budget_bytes(waited, tail, log.is_behind()),
            };
            let Some(budget) = budget else { continue };
            let step = active.workers.ask(shard, move |shard| shard.continue_checkpoint(budget));
            let bytes = instance.runtime.block_on(step);
            if bytes == 0 {
                break;
            }
            pace.took(bytes, budget, tail);
            total += bytes;
        }
    }
    total
}

/// How many bytes of images each step may add.
struct Pace {
    /// While the log is behind, what others append after this earns the next step.
    earned_from: Position,
}

impl Pace {
    fn budget_bytes(&self, waited: Duration, tail: Position, is_behind: bool) -> Option<usize> {
        // A busy worker answers late, and then takes a larger step.
        let usual = (waited.as_millis() as usize * IMAGE_BYTES_PER_MS).min(MAX_STEP_BYTES);
        let others = tail.0.saturating_sub(self.earned_from.0) as usize;
        let budget = if is_behind { usual.min(others / OTHER_BYTES_PER_IMAGE_BYTE) } else { usual };
        (budget > 0).then_some(budget)
    }

    /// The step that began at `tail` took `bytes`. An image is never split, so that may be more
    /// than its budget.
    fn took(&mut self, bytes: usize, budget_bytes: usize, tail: Position) {
        let owed = bytes.saturating_sub(budget_bytes) * OTHER_BYTES_PER_IMAGE_BYTE;
        self.earned_from = Position(tail.0 + (bytes + owed) as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes of images in 1,000 steps, between each two of which others append so many.
    fn images(image_bytes: usize, other_bytes: u64, is_behind: bool) -> usize {
        let (mut pace, mut tail) = (Pace { earned_from: Position(0) }, Position(0));
        let step = |_| {
            tail.0 += other_bytes;
            let budget = pace.budget_bytes(STEP_EVERY, tail, is_behind)?;
            let bytes = budget.next_multiple_of(image_bytes);
            pace.took(bytes, budget, tail);
            tail.0 += bytes as u64;
            Some(bytes)
        };
        (0..1_000).filter_map(step).sum()
    }

    #[test]
    fn images_are_a_quarter_of_a_log_that_is_behind_whatever_their_size() {
        assert_eq!(images(1_000, 9_000, true), 3_000_000);
        assert_eq!(images(300_000, 9_000, true), 3_000_000);
        assert_eq!(images(1_000, 0, true), 0);
    }

    #[test]
    fn images_need_no_other_records_while_the_log_keeps_up() {
        assert_eq!(images(1_024, 0, false), 2_000 * IMAGE_BYTES_PER_MS);
    }
}
