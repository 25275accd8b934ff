//! What an instance knows of one relay.
//!
//! Silence is counted in greetings and not in time, so an instance's own pause blames no relay.

use picket_log::Time;
use picket_succession::Flow;

use crate::Answer;
use crate::messages::Placement;
use crate::permit::Reading;

/// One greeting in so many is padded,
const PADDED_EVERY: u64 = 8;
/// and a link is narrow if none of those among so many was answered.
const NARROW_AFTER: u64 = 80;
/// A burst of packets may make answers late for so many greetings.
const BURST: u64 = 40;
/// Lost greetings are counted among so many.
const COUNTED: u64 = 48;
/// A longer run of them counts for no more, since it may be a pause or a restart.
const ONE_RUN: u64 = 3;
/// Where a fifth is lost, this many copies leave under 1%.
const COPIES: usize = 3;

#[derive(Default)]
pub(crate) struct Link {
    pub answer: Option<Answer>,
    pub clock: Option<Reading>,
    /// The answers since the last padded one.
    small_answers: u64,
    /// How many greetings had been sent when the last answer came, and the last that was in time.
    heard: u64,
    timely: u64,
    /// A bit for each of the latest greetings, which is set if it was lost.
    lost: u64,
    pub flow: Flow,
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
        let last = self.answer.as_ref().map_or(answer.number, |last| last.number);
        if let Some(skipped) = answer.number.checked_sub(last + 1).map(|it| it.min(ONE_RUN)) {
            self.lost = (self.lost << skipped | ((1 << skipped) - 1)) << 1;
        }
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

    /// How many of the latest greetings were lost. A link that has long been silent is dead, not lossy.
    pub fn lost(&self, sent: u64) -> u8 {
        let counted = (self.lost << (64 - COUNTED)).count_ones() as u8;
        match sent - self.heard {
            ..=ONE_RUN => counted,
            silent if silent <= COUNTED => counted + ONE_RUN as u8,
            _ => 0,
        }
    }

    pub fn is_narrow(&self) -> bool {
        self.small_answers >= NARROW_AFTER
    }
}

/// How often each packet is sent over a link that has `lost` so many greetings. Copies would choke a
/// link that is only full, so they last just until the routed address has left.
pub(crate) fn copies(lost: u8, placement: Option<Placement>) -> usize {
    let is_left = placement.is_some_and(|it| it.is_moving);
    if is_left && u64::from(lost) > ONE_RUN { COPIES } else { 1 }
}

pub(crate) fn is_padded(greeting: u64) -> bool {
    greeting.is_multiple_of(PADDED_EVERY)
}
