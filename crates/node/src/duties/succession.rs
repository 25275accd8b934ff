//! An active that serves badly hands over, but only to a standby that shows it would do better.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use picket_log::{Cause, Takeover};

use super::conditions::Condition;
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// An uplink that flaps is taken to be up for this long after a peer has answered.
const UP_FOR: Duration = Duration::from_millis(200);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A standby must have been well for this long before the active's trouble began to show.
const WELL_BEFORE: Duration = Duration::from_secs(5);
/// A standby's latest good test began at most this long ago, if it is well.
const TEST_AGE: Duration = Duration::from_millis(1_500);
/// A trial takes the standby's cores for a moment, which may be shared with whatever starves us.
const TRIALS_APART: Duration = Duration::from_secs(10);
/// A standby's threads must get this many times the CPU that the active's do.
const CPU_ADVANTAGE: f64 = 5.0;
/// And at least this share of a core each.
const LEAST_CPU_SHARE: f64 = 0.1;
/// Once every host has had its turn, each keeps the lease for twice as long as the one before.
const FIRST_HOLD: Duration = Duration::from_secs(60);
const TURNS_REMEMBERED: Duration = Duration::from_secs(3_600);

#[derive(Clone, Copy)]
pub(super) enum Complaint {
    /// The chain thread or a worker gets nothing done.
    Stalled,
    /// Tests of reach keep failing. The first and last of them began at these times.
    Flapping(Instant, Instant),
    /// The workers get this share of a core.
    Starved(f64),
}

/// Runs on a thread of its own, because it waits for other hosts.
pub(super) fn keep(instance: &Arc<Instance>, complaint: &Mutex<Option<Complaint>>) {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    sleep(hold(&instance.member.takeovers(), now_ms));
    loop {
        sleep(LOOK_EVERY);
        let Some(complaint) = *complaint.lock() else { continue };
        // Our resets free the peers at once, but only if they get out.
        let is_up = instance.health.reach.lock().peer_answered_within(UP_FOR);
        if matches!(complaint, Complaint::Flapping(..)) && !is_up {
            continue;
        }
        let better = instance.runtime.block_on(async {
            tokio::select! {
                true = is_better(instance, 0, complaint) => Some(0),
                true = is_better(instance, 1, complaint) => Some(1),
                else => None,
            }
        });
        if let Some(other) = better {
            let to = instance.config.host.others()[other].to_string();
            let reason = instance.health.latest_trouble();
            tracing::warn!(to, reason, "handing over to a host that can do better");
            return instance.active.wait().hand_over(Cause::Unreachable, Some(to));
        }
        let is_starved = matches!(complaint, Complaint::Starved(_));
        sleep(if is_starved { TRIALS_APART } else { ASK_AGAIN_AFTER });
    }
}

async fn is_better(instance: &Instance, other: usize, complaint: Complaint) -> bool {
    let (bad_since, bad_until) = match complaint {
        Complaint::Flapping(first, last) => (first.elapsed(), last.elapsed()),
        Complaint::Stalled | Complaint::Starved(_) => (Duration::ZERO, TEST_AGE),
    };
    let condition: Condition = instance.hosts.ask(other, "/condition").await.unwrap_or_default();
    let covers = |(first, last)| first >= bad_since + WELL_BEFORE && last <= bad_until;
    if !(condition.is_ready && condition.good_run.is_some_and(covers)) {
        return false;
    }
    let Complaint::Starved(ours) = complaint else { return true };
    let theirs: Option<f64> = instance.hosts.ask(other, "/cpu-trial").await;
    tracing::info!(ours, theirs, "compared shares of a core with a standby");
    theirs.is_some_and(|theirs| theirs >= LEAST_CPU_SHARE.max(ours * CPU_ADVANTAGE))
}

/// A fault that only an active meets looks like none on a standby. This keeps such a fault from
/// passing the lease round, and gives slow work the time to finish in the end.
fn hold(takeovers: &[Takeover], now_ms: u64) -> Duration {
    let is_recent_yield = |takeover: &&Takeover| {
        let age = Duration::from_millis(now_ms.abs_diff(takeover.at_unix_ms));
        takeover.cause == Cause::Unreachable && age < TURNS_REMEMBERED
    };
    let yields = takeovers.iter().rev().take_while(is_recent_yield).count() as u32;
    yields.checked_sub(2).map_or(Duration::ZERO, |doublings| FIRST_HOLD * (1 << doublings.min(4)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lease_is_held_longer_each_time_once_every_host_has_tried() {
        let takeover = |cause| Takeover {
            epoch: picket_log::Epoch(1),
            host: String::new(),
            holder: picket_log::HolderId([0; 8]),
            after: Default::default(),
            cause,
            at_unix_ms: 0,
            outage_ms: None,
            memory_survived: true,
        };
        let mut takeovers = vec![takeover(Cause::Unreachable); 9];
        let holds_s = [0, 1, 2, 3, 9].map(|count| hold(&takeovers[..count], 0).as_secs());
        assert_eq!(holds_s, [0, 0, 60, 120, 960]);
        assert_eq!(hold(&takeovers, 3_600_000), Duration::ZERO);
        takeovers.push(takeover(Cause::Handover));
        assert_eq!(hold(&takeovers, 0), Duration::ZERO);
    }
}
