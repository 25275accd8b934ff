//! A relay passes nothing on from a superseded instance.
//!
//! The gate alone cannot see to that, since a datagram may wait for a slow link or a frozen relay. So each
//! carries a permit: the lease's deadline, on that relay's own clock. Whoever releases the lease before
//! that deadline first recalls the permits. A later epoch ends them too, which needs no clock.

use std::collections::VecDeque;
use std::time::Duration;

use picket_log::{Epoch, HolderId, Time};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

/// Clocks run at the same rate to within one part in this many.
const DRIFT: u32 = 100;
/// An epoch that has been silent for this long bars no lower one. A restored store counts again from
/// an earlier number.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// Far more instances than can end during the longest lease.
const RECALLS_KEPT: usize = 256;

/// Names one start of one relay. Another may have another clock, and has heard of no recall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayId(pub [u8; 8]);

/// The right to have one relay send packets, for a time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    /// Its sender's.
    pub epoch: Epoch,
    /// The relay that it is for.
    pub relay: RelayId,
    /// On that relay's clock.
    pub until_ns: u64,
}

/// An instance's knowledge of a relay's clock: it had read `theirs` no later than at `ours`.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub relay: RelayId,
    pub theirs: Time,
    pub ours: Time,
}

impl Reading {
    /// It runs out no later than at `deadline` on our own clock.
    pub fn permit(self, epoch: Epoch, deadline: Time) -> Permit {
        Permit { epoch, relay: self.relay, until_ns: self.least_at(deadline).ns }
    }

    fn least_at(self, ours: Time) -> Time {
        let passed = ours.since(self.ours);
        self.theirs + (passed - passed / DRIFT)
    }

    /// An answer that was slow on its way would shorten permits, so it replaces no better one. But one
    /// that is better by more than the `round_trip` is wrong: the relay's clock has stood still since.
    pub fn or_earlier(self, earlier: Option<Self>, round_trip: Duration) -> Self {
        let better = self.theirs..=self.theirs + round_trip;
        let is_better =
            |it: &Self| it.relay == self.relay && better.contains(&it.least_at(self.ours));
        earlier.filter(is_better).unwrap_or(self)
    }
}

/// The relay's side.
pub(crate) struct Fence {
    pub relay: RelayId,
    /// The highest epoch admitted, and when it last was.
    latest: Option<(Epoch, Time)>,
    /// Who was last admitted.
    pub last_sender: Option<HolderId>,
    recalled: VecDeque<HolderId>,
}

impl Fence {
    pub fn new(relay: RelayId) -> Self {
        Self { relay, latest: None, last_sender: None, recalled: VecDeque::new() }
    }

    pub fn admits(&mut self, now: Time, sender: HolderId, permit: Permit) -> bool {
        let is_superseded = (self.latest)
            .is_some_and(|(latest, at)| permit.epoch < latest && now < at + FORGOTTEN_AFTER);
        let is_in_time = permit.relay == self.relay && now.ns < permit.until_ns;
        let is_admitted = (is_in_time || sabotaged("no_permit_deadline"))
            && !is_superseded
            && !self.is_recalled(sender);
        if is_admitted {
            (self.latest, self.last_sender) = (Some((permit.epoch, now)), Some(sender));
        }
        is_admitted
    }

    pub fn recall(&mut self, holder: HolderId) {
        if !self.is_recalled(holder) {
            self.recalled.push_front(holder);
            self.recalled.truncate(RECALLS_KEPT);
        }
    }

    pub fn is_recalled(&self, holder: HolderId) -> bool {
        self.recalled.contains(&holder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAY: RelayId = RelayId([1; 8]);
    const HOLDER: HolderId = HolderId([7; 8]);

    fn ms(count: u64) -> Time {
        Time { ns: count * 1_000_000 }
    }

    fn endless(epoch: u64) -> Permit {
        Permit { epoch: Epoch(epoch), relay: RELAY, until_ns: u64::MAX }
    }

    #[test]
    fn no_permit_outlasts_the_lease_whatever_the_delay_and_the_drift() {
        for (percent, delay_ms) in [99, 100, 101].into_iter().flat_map(|it| [(it, 0), (it, 40)]) {
            let relays_clock = |real_ms: u64| Time { ns: (7_000_000 + real_ms * percent) * 10_000 };
            let reading =
                |at| Reading { relay: RELAY, theirs: relays_clock(at), ours: ms(at + delay_ms) };
            let best = reading(900).or_earlier(Some(reading(0)), Duration::from_millis(delay_ms));
            let permit = best.permit(Epoch(1), ms(1_200));
            let admits = |real_ms| Fence::new(RELAY).admits(relays_clock(real_ms), HOLDER, permit);
            assert!(admits(1_150) && !admits(1_200), "{percent}%, {delay_ms} ms");
        }
    }

    #[test]
    fn a_slow_answer_shortens_no_permit_and_a_new_relay_or_a_stopped_clock_lengthens_none() {
        let quick = Reading { relay: RELAY, theirs: ms(0), ours: ms(1) };
        let late = Reading { relay: RELAY, theirs: ms(50), ours: ms(250) };
        let kept =
            |it: Reading, trip_ms| it.or_earlier(Some(quick), Duration::from_millis(trip_ms));
        assert_eq!(kept(late, 200).ours, quick.ours);
        assert_eq!(kept(late, 2).ours, late.ours);
        assert_eq!(kept(Reading { relay: RelayId([2; 8]), ..late }, 200).ours, late.ours);
    }

    #[test]
    fn a_later_epoch_bars_an_earlier_one_for_as_long_as_it_is_heard() {
        let mut fence = Fence::new(RELAY);
        let heard = [(4, 0), (5, 1), (4, 2), (5, 9_000), (4, 18_000), (4, 20_000)];
        let admitted = heard.map(|(epoch, at)| fence.admits(ms(at), HOLDER, endless(epoch)));
        assert_eq!(admitted, [true, true, false, true, false, true]);
    }

    #[test]
    fn a_recall_ends_one_holders_permits_and_a_restart_of_the_relay_revives_none() {
        let mut fence = Fence::new(RELAY);
        fence.recall(HOLDER);
        assert!(!fence.admits(ms(0), HOLDER, endless(1)));
        assert!(fence.admits(ms(0), HolderId([8; 8]), endless(1)));
        assert!(!Fence::new(RelayId([2; 8])).admits(ms(0), HOLDER, endless(1)));
    }
}
