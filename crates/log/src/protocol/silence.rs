//! A standby's side of the lease: the time by which the holder is certainly silent.
//!
//! A head was sent before it was seen, so its lease ends within its length from then. But an
//! election in the store can hold a dead holder's last head back for half a second. So heads also
//! carry the holder's own clock: if this head was sent 2 ms after one that was seen long ago, it
//! is nearly as old as that one. No two clocks are compared, only their rates.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Head, Time, Timings};

/// How much faster than the holder's clock a standby's may run, as one part in this many.
const DRIFT_ONE_IN: u32 = 100;
/// How long a sighting counts. It bounds the harm of a hypervisor that hides time from the holder.
const SIGHTINGS_KEPT: Duration = Duration::from_millis(1_500);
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
    pub fn saw(&mut self, now: Time, previous: Option<&Head>, head: &Head) {
        let continues = previous.is_some_and(|previous| {
            (previous.epoch, previous.holder) == (head.epoch, head.holder)
                && head.is_after(previous)
        });
        self.sightings.retain(|&(seen, _)| continues && now.since(seen) < SIGHTINGS_KEPT);
        let bounds = self.sightings.iter().map(|&(seen, renewed_ms)| {
            // Both stamps are rounded down.
            seen + with_drift(Duration::from_millis(head.renewed_ms.saturating_sub(renewed_ms) + 1))
        });
        (self.seen, self.sent_by) = (now, bounds.fold(now, Time::min));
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
            silence.saw(Time::default() + Duration::from_millis(seen_ms), last.as_ref(), &head);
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

    /// The holder's clock stood still for 2 s between the two heads, and the second was seen at once.
    #[test]
    fn a_hidden_pause_that_a_long_lease_has_outlasted_does_not_shorten_the_next() {
        assert_eq!(expiry_ms(3_000, [(1, 0, 1_000), (1, 99, 3_100)]), 3_100 + 3_080);
    }
}
