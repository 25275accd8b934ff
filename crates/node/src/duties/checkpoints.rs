//! Keeps the log short: logs an image of everything, a little at a time, then lets the log trim.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_log::{Extent, GateState, Log, Position};
use picket_router::Shard;

use super::saving;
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
/// So many bytes of images may always wait for their commit.
const LEAST_WINDOW_BYTES: usize = 32 << 10;
/// Images that take this much longer to commit than they need are too many for the links.
const LONGEST_DELAY: Duration = Duration::from_millis(30);

pub fn keep(instance: &Arc<Instance>) {
    let active = instance.active.wait();
    let (log, directory) = (&active.journal.log, &active.workers.directory);
    // What the last whole checkpoint took, and what any takes beside its channels, streams and history.
    let (mut whole_bytes, mut fixed_bytes) = (0, 0);
    // The wallet's, the routes' and the replay table's count at their size in the last checkpoint.
    let mut unmeasured_bytes = 0;
    loop {
        active.journal.measure_others(unmeasured_bytes);
        sleep(CHECK_EVERY);
        let uncounted_bytes = usize::saturating_sub(fixed_bytes, unmeasured_bytes);
        let due =
            || match log.wants_checkpoint() {
                true => Some(Extent::Whole),
                false => log.next_checkpoint(
                    directory.unchanged_bytes().saturating_sub(uncounted_bytes) as u64,
                ),
            };
        if !(log.needs_checkpoint() || due().is_some() && is_quiet(instance, active)) {
            continue;
        }
        saving::await_short_image(instance, log);
        let Some(extent) = due() else { continue };
        active.journal.measure_others(unmeasured_bytes);
        let began = Instant::now();
        let mark = match extent {
            Extent::Whole => directory.mark_whole(|| log.begin_checkpoint()),
            Extent::Partial => directory.mark_partial(|it| log.begin_partial_checkpoint(it)),
        };
        let channel_bytes = directory.state_bytes();
        let history_bytes = active.journal.checkpoint_history();
        fixed_bytes = instance.shared.checkpoint(active)
            + instance.moving.checkpoint(&active.journal)
            + active.chain.checkpoint() as usize;
        let (route_bytes, stream_bytes) = checkpoint_routes(active);
        fixed_bytes += route_bytes;
        let bytes = fixed_bytes + checkpoint_shards(instance, active);
        if extent == Extent::Whole {
            whole_bytes = history_bytes + stream_bytes + bytes;
            unmeasured_bytes = bytes.saturating_sub(channel_bytes.max(directory.state_bytes()));
        }
        log.finish_checkpoint(mark, whole_bytes as u64);
        let (bytes, took_ms) =
            (history_bytes + stream_bytes + bytes, began.elapsed().as_millis() as u64);
        tracing::info!(?extent, bytes, took_ms, "wrote a checkpoint");
    }
}

/// Behind a backlog, images would repeat the onion of every waiting payment.
fn is_quiet(instance: &Instance, active: &Active) -> bool {
    let has_backlog = active.workers.ask_each(|shard| shard.has_backlog());
    !active.journal.log.is_behind() && !instance.runtime.block_on(has_backlog).contains(&true)
}

/// Returns the size of the routes themselves, and that of their streams, which come and go.
fn checkpoint_routes(active: &Active) -> (usize, usize) {
    let Some(floating) = &active.floating else { return (0, 0) };
    let before = floating.stream_bytes();
    let bytes = floating.append_image(|| await_ration(&active.journal.log)) as usize;
    let stream_bytes = before.max(floating.stream_bytes()).min(bytes);
    (bytes - stream_bytes, stream_bytes)
}

/// In a store that is pressed for room, little may stand ahead of a claim.
fn await_ration(log: &Log) {
    while log.image_ration_bytes() == Some(0) {
        log.hurry();
        sleep(STEP_EVERY);
    }
}

fn checkpoint_shards(instance: &Instance, active: &Active) -> usize {
    let (log, mut total) = (&active.journal.log, 0);
    let mut pace = Pace { earned_from: log.tail() };
    let (mut window, mut last_bytes) = (Window::default(), 0);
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
            window.add(last_step, tail, std::mem::take(&mut last_bytes));
            let free_bytes = window.free_bytes(last_step, log.gate().committed());
            let budget = match log.image_ration_bytes() {
                Some(0) => {
                    log.hurry();
                    None
                }
                Some(ration) => Some(ration),
                None if free_bytes == 0 || log.is_behind() => pace.budget_bytes(waited, tail, true),
                None => pace.budget_bytes(waited, tail, false).map(|it| it.min(free_bytes)),
            };
            let Some(budget) = budget else { continue };
            let step = active.workers.ask(shard, move |shard| shard.continue_checkpoint(budget));
            let bytes = instance.runtime.block_on(step);
            if bytes == 0 {
                break;
            }
            pace.took(bytes, budget, tail);
            (total, last_bytes) = (total + bytes, bytes);
        }
    }
    total
}

/// Bounds the images that wait for their commit, so that they do not swamp a slow link. A slow disk
/// takes as long over many bytes as over few, and so gets many.
#[derive(Default)]
struct Window {
    spare_bytes: usize,
    /// When each step was added, where it ends, and its size.
    steps: VecDeque<(Instant, Position, usize)>,
    quickest: Option<Duration>,
    /// What was added before this does not shrink the window again.
    shrunk: Option<Instant>,
}

impl Window {
    fn add(&mut self, now: Instant, end: Position, bytes: usize) {
        self.steps.extend((bytes > 0).then_some((now, end, bytes)));
    }

    fn free_bytes(&mut self, now: Instant, committed: Position) -> usize {
        while let Some((added, _, bytes)) = self.steps.pop_front_if(|step| step.1 <= committed) {
            let took = now - added;
            let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
            // A step may have to wait for the write before its own.
            if took <= 2 * quickest + LONGEST_DELAY {
                self.spare_bytes += bytes / 2;
            } else if self.shrunk.is_none_or(|shrunk| added > shrunk) {
                let waiting_bytes = bytes + self.waiting_bytes();
                (self.spare_bytes, self.shrunk) =
                    (self.spare_bytes.min(waiting_bytes) / 2, Some(now));
            }
        }
        (LEAST_WINDOW_BYTES + self.spare_bytes).saturating_sub(self.waiting_bytes())
    }

    fn waiting_bytes(&self) -> usize {
        self.steps.iter().map(|(.., bytes)| bytes).sum()
    }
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

    /// How long 8 MB of images take, and the longest commit, with one write in flight.
    fn checkpoint(sync_ms: u64, bytes_per_ms: u64) -> (u64, u64) {
        let (began, mut window) = (Instant::now(), Window::default());
        let (mut tail, mut committed, mut write, mut longest_ms) = (0, 0, (0, 0), 0);
        for ms in (0..).step_by(2) {
            let now = began + Duration::from_millis(ms);
            if ms >= write.0 {
                committed = write.1;
                let took_ms = sync_ms + (tail - committed) / bytes_per_ms;
                (write, longest_ms) = ((ms + took_ms, tail), longest_ms.max(took_ms));
            }
            if committed >= 8 << 20 {
                return (ms, longest_ms);
            }
            let bytes = window.free_bytes(now, Position(committed)).min(2 * IMAGE_BYTES_PER_MS);
            tail += bytes as u64;
            window.add(now, Position(tail), bytes);
        }
        unreachable!("time has no end")
    }

    #[test]
    fn images_keep_commits_quick_on_a_slow_link_and_lose_little_time_elsewhere() {
        // Two followers share 40 Mbit/s.
        let (took_ms, longest_ms) = checkpoint(2, 2_500);
        assert!(took_ms < 6_000 && longest_ms < 80, "{took_ms} ms, with a commit of {longest_ms}");
        for (sync_ms, most_ms) in [(2, 1_100), (30, 1_600), (400, 12_000)] {
            let (took_ms, _) = checkpoint(sync_ms, 100_000);
            assert!(took_ms < most_ms, "{took_ms} ms with syncs of {sync_ms}");
        }
    }

    #[test]
    fn images_need_no_other_records_while_the_log_keeps_up() {
        assert_eq!(images(1_024, 0, false), 2_000 * IMAGE_BYTES_PER_MS);
    }
}
