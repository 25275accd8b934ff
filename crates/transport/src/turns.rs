//! Whose socket is read next, and for how long.
//!
//! Readable connections wait in one line for each class, and a poll serves a few from each. A short
//! message can cost a thousand signatures, so a turn and a line also end by the time that the worker
//! has spent on them. However many strangers shout, they take only their share of that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use nix::time::ClockId;

use crate::ConnId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Peers that the node keeps connected.
    Kept,
    /// Kept peers in mid-handshake.
    Opening,
    /// Callers that have not proved who they are. Kept peers are among them.
    Caller,
    Stranger,
}

/// Strangers that have outlasted their time are not read for so many times as long.
const STRANGERS_REST: u32 = 3;

impl Class {
    pub const ALL: [Self; 4] = [Self::Kept, Self::Opening, Self::Caller, Self::Stranger];

    /// How many turns its line gets in a poll. Handshakes get those of so many `polls`.
    fn turns(self, polls: usize) -> usize {
        [32, 16 * polls, 16 * polls, 2][self as usize]
    }

    /// After so long a turn takes no further message.
    pub fn turn_time(self) -> Duration {
        Duration::from_millis(if self == Self::Stranger { 5 } else { 20 })
    }

    /// After so long its line gets no further turn in this poll.
    pub fn line_time(self) -> Duration {
        Duration::from_millis(if self == Self::Stranger { 5 } else { 100 })
    }
}

/// The time for which this thread has run. That of a crowded machine is nobody's doing.
pub fn worked() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has that clock").into()
}

pub struct Turns {
    lines: [VecDeque<ConnId>; 4],
    strangers_rest_until: Instant,
}

impl Turns {
    pub fn new() -> Self {
        Self { lines: Default::default(), strangers_rest_until: Instant::now() }
    }

    pub fn join(&mut self, class: Class, conn: ConnId) {
        self.lines[class as usize].push_back(conn);
    }

    pub fn has_waiting(&self, class: Class) -> bool {
        !self.lines[class as usize].is_empty()
    }

    /// When the next turn may be taken, if any connection waits for one.
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        let first = Class::ALL.into_iter().find(|&class| self.has_waiting(class))?;
        Some(if first == Class::Stranger { self.strangers_rest_until } else { now })
    }

    /// How many turns each line gets in this poll, at most.
    pub fn shares(&self, polls: usize) -> [(Class, usize); 4] {
        let rests = |class| class == Class::Stranger && Instant::now() < self.strangers_rest_until;
        Class::ALL.map(|class| {
            let waiting = if rests(class) { 0 } else { self.lines[class as usize].len() };
            (class, waiting.min(class.turns(polls)))
        })
    }

    pub fn next(&mut self, class: Class) -> Option<ConnId> {
        self.lines[class as usize].pop_front()
    }

    /// The line's turns of this poll have `taken` so long.
    pub fn end_line(&mut self, class: Class, taken: Duration) {
        if class == Class::Stranger && taken >= class.line_time() {
            self.strangers_rest_until = Instant::now() + taken * STRANGERS_REST;
        }
    }
}
