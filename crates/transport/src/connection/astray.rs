//! Whether a stream's packets reach the [detour](crate::tunnel::Detour).
//!
//! The host's firewall may drop them, and the packet filter does if a routing rule leads them
//! elsewhere. That stream is then withdrawn, and with a second all are. They go on as ordinary connections.

use std::time::{Duration, Instant};

use super::{Connection, Phase};

/// A device or a rule that another program has deleted is back sooner.
const MISSED_FOR: Duration = Duration::from_millis(400);

/// What a stream had sent at the last look, and how much of that had come.
#[derive(Clone, Copy)]
pub struct Look {
    segments: u32,
    packets: u64,
    missed_since: Option<Instant>,
    /// How often the detour had been emptied when a much later segment was missed too.
    missed_again_at: Option<u64>,
}

impl Connection {
    /// Whether its packets, or all, have missed the detour.
    pub fn is_astray(&self) -> bool {
        self.route.as_ref().is_some_and(|route| route.is_astray())
    }

    /// Says whether to look again soon: a segment is missing, or the stream has yet to leave the detour.
    pub fn look_for_detour(&mut self) -> bool {
        let is_by_detour =
            self.socket.inner().is_none() && self.socket.is_held() && self.phase == Phase::Live;
        let last = self.vitals.look.take();
        let (Some(streaming), Some(route), true) = (self.streaming(), &self.route, is_by_detour)
        else {
            return false;
        };
        if !route.can_stream() {
            return true;
        }
        // In this order, so that no packet has come whose segment is news at the next look.
        let (emptied, packets) = (route.detour_emptied(), streaming.held_packets());
        let Ok(segments) = self.socket.segments_sent() else { return false };
        let last = last.filter(|it| it.packets == packets);
        let is_missing = last.is_some_and(|it| it.segments != segments);
        let (since, again_at) =
            last.map(|it| (it.missed_since, it.missed_again_at)).unwrap_or_default();
        let is_lasting = is_missing && since.is_some_and(|at| at.elapsed() >= MISSED_FOR);
        // The device has since been read from start to end.
        if again_at.is_some_and(|at| emptied > at + 1) {
            route.find_astray();
        }
        let missed_since = since.or_else(|| is_missing.then(Instant::now));
        let missed_again_at = again_at.or_else(|| is_lasting.then(|| route.detour_emptied()));
        self.vitals.look = Some(Look { segments, packets, missed_since, missed_again_at });
        missed_since.is_some()
    }
}
