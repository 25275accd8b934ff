//! What an instance knows of one relay.
//!
//! Silence is counted in greetings and not in time, so an instance's own pause blames no relay.

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::Answer;
use crate::permit::Reading;
use crate::uplink::Uplink;

/// One greeting in so many is padded,
const PADDED_EVERY: u64 = 8;
/// and a link is narrow if none of those among so many was answered.
const NARROW_AFTER: u64 = 80;
/// A burst of packets may make answers late for so many greetings.
const BURST: u64 = 40;

/// Why packets should not enter at a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Defect {
    /// Its relay has not answered for a lease, or keeps taking longer.
    Silent,
    /// Only small datagrams reach its relay, or come back.
    Narrow,
    /// It reaches no peer, though another host does.
    NoUplink,
    /// Its service is about to stop.
    Stopping,
    /// Packets, or the large ones, were lately lost between it and most of its peers.
    Stalled,
    /// Its dials reach no peer, though callers get through, as from a proxy.
    CallersOnly,
}

#[derive(Default)]
pub(crate) struct Link {
    pub answer: Option<Answer>,
    pub clock: Option<Reading>,
    /// The answers since the last padded one.
    small_answers: u64,
    /// How many greetings had been sent when the last answer came, and the last that was in time.
    heard: u64,
    timely: u64,
    pub has_stalled: bool,
    pub uplink: Uplink,
}

impl Link {
    /// Says whether the answer is news, and no copy or straggler.
    pub fn handle_answer(&mut self, now: Time, answer: Answer) -> bool {
        if self.answer.as_ref().is_some_and(|last| answer.sent_ns <= last.sent_ns) {
            return false;
        }
        let clock =
            Reading { relay: answer.relay, theirs: Time { ns: answer.clock_ns }, ours: now };
        self.clock = Some(clock.or_earlier(self.clock, now.since(Time { ns: answer.sent_ns })));
        self.small_answers = if answer.is_padded { 0 } else { self.small_answers + 1 };
        self.answer = Some(answer);
        true
    }

    /// An answer has come after `sent` greetings, and may be `patience` behind.
    pub fn note_heard(&mut self, sent: u64, patience: u64) {
        self.heard = sent;
        if self.unanswered(sent) <= patience {
            self.timely = sent;
        }
    }

    /// Late answers are not silence at once. Each return from it sends packets again, and so would
    /// keep up the queue that made them late.
    pub fn is_silent(&self, sent: u64, patience: u64) -> bool {
        self.answer.is_none()
            || sent > self.heard + patience
            || sent > self.timely + patience + BURST
    }

    /// Whether it has only just stopped answering: for half the `patience`, and not yet for twice that.
    pub fn is_missed(&self, sent: u64, patience: u64) -> bool {
        self.answer.is_some() && (patience / 2 + 1..=2 * patience).contains(&(sent - self.heard))
    }

    pub fn says(&self, such: impl FnOnce(&Answer) -> bool) -> bool {
        self.answer.as_ref().is_some_and(such)
    }

    /// How many greetings have been sent since the last that was answered.
    pub fn unanswered(&self, sent: u64) -> u64 {
        sent.saturating_sub(self.answer.as_ref().map_or(0, |answer| answer.number))
    }

    pub fn is_narrow(&self) -> bool {
        self.small_answers >= NARROW_AFTER
    }
}

pub(crate) fn is_padded(greeting: u64) -> bool {
    greeting.is_multiple_of(PADDED_EVERY)
}
