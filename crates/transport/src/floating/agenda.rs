//! Which peers a successor probes next.
//!
//! Most peers are idle. Sent at once, their probes and what follows from them would keep the payments
//! of the busy few waiting, and be repeated for being unanswered. `journal/probing-peers.md` has
//! the measurements.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const IDLE_PROBE_EVERY: Duration = Duration::from_micros(10);
/// A turn that comes late makes up for no more than this.
const LONGEST_TURN: Duration = Duration::from_millis(10);

/// A steady rate of packets for idle peers, which leaves the tunnel room for the busy ones.
pub(super) struct Pace {
    every: Duration,
    last_turn: Option<Instant>,
}

impl Pace {
    pub fn new(every: Duration) -> Self {
        Self { every, last_turn: None }
    }

    /// How many may go in a turn that begins `now`.
    pub fn packets(&mut self, now: Instant) -> usize {
        let turn = self.last_turn.replace(now).map_or(LONGEST_TURN, |last| now - last);
        turn.min(LONGEST_TURN).div_duration_f64(self.every) as usize
    }
}

/// A peer that needs a probe.
#[derive(Clone, Copy)]
pub(super) struct Due<T> {
    pub name: T,
    pub is_urgent: bool,
    pub round_trip: Duration,
}

pub(super) struct Agenda<T> {
    /// The rest of the present pass over the idle peers.
    idle: VecDeque<T>,
    pace: Pace,
}

impl<T: Copy> Agenda<T> {
    pub fn new() -> Self {
        Self { idle: VecDeque::new(), pace: Pace::new(IDLE_PROBE_EVERY) }
    }

    /// All that are urgent, the nearest first, and then a few of the others, the farthest first.
    /// One of those may have had its probe since the pass began. They wait unless the tunnel `has_room`.
    pub fn next(
        &mut self,
        due: impl Iterator<Item = Due<T>>,
        has_room: bool,
        now: Instant,
    ) -> Vec<T> {
        let begins_pass = self.idle.is_empty();
        let (mut urgent, mut idle): (Vec<_>, Vec<_>) =
            due.filter(|it| it.is_urgent || begins_pass).partition(|it| it.is_urgent);
        urgent.sort_by_key(|it| it.round_trip);
        idle.sort_by_key(|it| Reverse(it.round_trip));
        self.idle.extend(idle.into_iter().map(|it| it.name));
        let share = self.pace.packets(now) * usize::from(has_room);
        let idle = self.idle.drain(..share.min(self.idle.len()));
        urgent.into_iter().map(|it| it.name).chain(idle).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is as many milliseconds away as its name says.
    fn due(names: impl Iterator<Item = u64>, urgent: &[u64]) -> impl Iterator<Item = Due<u64>> {
        let round_trip = Duration::from_millis;
        names.map(move |name| Due {
            name,
            is_urgent: urgent.contains(&name),
            round_trip: round_trip(name),
        })
    }

    #[test]
    fn a_peer_that_a_payment_needs_waits_for_no_idle_one() {
        let (mut agenda, start) = (Agenda::new(), Instant::now());
        assert_eq!(agenda.next(due(0..10_000, &[9, 5]), true, start)[..4], [5, 9, 9_999, 9_998]);
        assert_eq!(agenda.next(due(0..9_000, &[7]), true, start), [7]);
        assert_eq!(agenda.next(due(0..9_000, &[8]), false, start + LONGEST_TURN), [8]);
    }

    #[test]
    fn idle_peers_go_at_a_steady_rate_and_each_once_before_any_again() {
        let (mut agenda, start, mut all) = (Agenda::new(), Instant::now(), Vec::new());
        for (ms, count) in [(0, 1_000), (2, 200), (900, 1_000), (904, 200), (906, 200)] {
            let turn = agenda.next(due(0..2_400, &[]), true, start + Duration::from_millis(ms));
            assert_eq!(turn.len(), count);
            all.extend(turn);
        }
        assert_eq!(all, Vec::from_iter((0..2_400).rev().chain((2_200..2_400).rev())));
    }
}
