//! A standby's side of the lease: the time by which the holder is certainly silent.
//!
//! A head was sent before it was seen, so its lease ends within its length from then. But an
//! election in the store can hold a dead holder's last head back for half a second. So heads also
//! carry the holder's own clock: if this head was sent 2 ms after one that was seen long ago, it
//! is nearly as old as that one. No two clocks are compared, only their rates.
//!
//! On a slow store every recent head was itself seen late. Older sightings then count too.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Head, Time, Timings};

/// How much faster than the holder's clock a standby's may run, as one part in this many.
const DRIFT_ONE_IN: u32 = 100;
/// How far a head is dated back at most. It bounds the harm of a hypervisor that hides time from
/// the holder.
const MOST_BACKDATED: Duration = Duration::from_millis(1_500);
/// A sighting that is older than that takes off only what slow commits have added to a lease.
const SIGHTINGS_KEPT: Duration = Duration::from_secs(5);
const SIGHTINGS_APART: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Silence {
    /// When the newest head was seen.
    pub seen: Time,
    /// The newest head was first sent no later than this.
    pub sent_by: Time,
    /// Some recent heads of the same holder: when each was seen, and its `renewed_ms`.
    sightings: VecDeque<(Time, u64)>,
}

impl Silence {
    pub fn saw(&mut self, now: Time, previous: Option<&Head>, head: &Head, timings: &Timings) {
        let continues = previous.is_some_and(|previous| {
            (previous.epoch, previous.holder) == (head.epoch, head.holder)
                && head.is_after(previous)
        });
        self.sightings.retain(|&(seen, _)| continues && now.since(seen) < SIGHTINGS_KEPT);
        let added = head.lease().saturating_sub(timings.lease.max(timings.wary_lease));
        let ages = self.sightings.iter().map(|&(seen, renewed_ms)| {
            // Both stamps are rounded down.
            let later = Duration::from_millis(head.renewed_ms.saturating_sub(renewed_ms) + 1);
            let age = now.since(seen + with_drift(later));
            if now.since(seen) < MOST_BACKDATED { age } else { age.min(added).min(MOST_BACKDATED) }
        });
        (self.seen, self.sent_by) = (now, now - ages.max().unwrap_or_default());
        if self.sightings.back().is_none_or(|&(seen, _)| now.since(seen) >= SIGHTINGS_APART) {
            self.sightings.push_back((now, head.renewed_ms));
        }
    }

    /// When the holder of `head`, the newest, has parked or been killed.
    pub fn expiry(&self, head: &Head, timings: &Timings) -> Time {
        self.sent_by + with_drift(head.lease()) + timings.margin
    }
}

fn with_drift(span: Duration) -> Duration {
    span + span / DRIFT_ONE_IN
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the second of two heads expires, given `(epoch, sent_ms, seen_ms)` of each.
    fn expiry_ms(lease_ms: u32, sightings: [(u64, u64, u64); 2]) -> u128 {
        let (mut silence, mut last) = (Silence::default(), None);
        for (epoch, sent_ms, seen_ms) in sightings {
            let (holder, hash) = ("0".repeat(16), "A".repeat(22));
            let text = format!(
                "v1 epoch={epoch} holder=a/{holder} seq=0 from=1 lease={lease_ms} at={sent_ms} hash={hash}"
            );
            let head = Head::parse(text.as_bytes()).unwrap();
            let seen = Time::default() + Duration::from_millis(seen_ms);
            silence.saw(seen, last.as_ref(), &head, &Timings::default());
            last = Some(head);
        }
        silence.expiry(&last.unwrap(), &Timings::default()).since(Time::default()).as_millis()
    }

    #[test]
    fn a_head_that_an_election_held_back_is_dated_by_the_one_before() {
        assert_eq!(expiry_ms(500, [(1, 70, 1_000), (1, 72, 1_400)]), 1_003 + 555);
    }

    #[test]
    fn another_holders_head_or_an_old_sighting_dates_nothing() {
        assert_eq!(expiry_ms(500, [(1, 70, 1_000), (2, 72, 1_400)]), 1_400 + 555);
        assert_eq!(expiry_ms(500, [(1, 70, 1_000), (1, 72, 3_000)]), 3_000 + 555);
    }

    #[test]
    fn an_old_sighting_takes_off_what_slow_commits_added_within_the_same_bound() {
        let first = (1, 0, 1_000);
        assert_eq!(expiry_ms(3_000, [first, (1, 1_999, 4_000)]), 3_020 + 3_080);
        assert_eq!(expiry_ms(3_000, [first, (1, 99, 4_000)]), 4_000 - 1_500 + 3_080);
        assert_eq!(expiry_ms(1_000, [first, (1, 99, 4_000)]), 4_000 - 500 + 1_060);
        assert_eq!(expiry_ms(3_000, [first, (1, 99, 6_000)]), 6_000 + 3_080);
        assert_eq!(expiry_ms(3_000, [first, (2, 99, 4_000)]), 4_000 + 3_080);
    }
}
