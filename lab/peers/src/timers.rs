//! A shard's timers, in two lanes.
//!
//! Real peers have a machine each, so one's handshake never holds up another's payment. Here they
//! share a thread, and after a takeover thousands of handshakes are due at once.

use std::collections::BTreeMap;
use std::time::Instant;

#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Ordinary,
    /// The steps from a dial until the peer's channels are reestablished.
    Connecting,
}

pub(crate) struct Timers<T> {
    /// Each by time, then in the order of setting.
    lanes: [BTreeMap<(Instant, u64), T>; 2],
    set: u64,
}

impl<T> Timers<T> {
    pub fn new() -> Self {
        Self { lanes: Default::default(), set: 0 }
    }

    pub fn set(&mut self, lane: Lane, at: Instant, timer: T) {
        self.set += 1;
        self.lanes[lane as usize].insert((at, self.set), timer);
    }

    pub fn take_due(&mut self, lane: Lane, now: Instant) -> Option<T> {
        let first = self.lanes[lane as usize].first_entry();
        first.filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.lanes.iter().filter_map(|lane| Some(lane.first_key_value()?.0.0)).min()
    }
}
