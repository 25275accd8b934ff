//! A stall is not a takeover.
//!
//! A holder is silent when it is gone, and also when the store stalls. A standby tells the two
//! apart by writing: only if several of its own probes commit one after another, for longer than
//! the holder needs to resend, could a living holder have renewed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{CallId, Outbox, Request, Txn};
use crate::{Time, Timings};

/// The probes of one head.
#[derive(Default)]
pub(super) struct Probes {
    unanswered: BTreeMap<CallId, Time>,
    last_round: Option<Time>,
    run: Option<Run>,
    /// The members through which a probe has committed.
    answered: BTreeSet<usize>,
    /// The least that one has taken to commit.
    pub quickest: Option<Duration>,
}

struct Run {
    /// How long the store has been seen to take writes.
    span: Duration,
    counted_to: Time,
    last_call: CallId,
    /// Only a probe sent after the last one's answer extends the run.
    answered_after: CallId,
}

impl Probes {
    pub fn is_due(&self, now: Time, interval: Duration) -> bool {
        self.last_round.is_none_or(|last| now.since(last) >= interval)
    }

    /// Probes through every member, since any of them may be the one that is gone.
    pub fn send(&mut self, now: Time, probe: Txn, members: usize, outbox: &mut Outbox) {
        self.last_round = Some(now);
        let probe = Arc::new(probe);
        for member in 0..members {
            self.unanswered.insert(outbox.send(member, Request::Write(probe.clone())), now);
        }
    }

    /// When `call` was sent, if it is one of these probes.
    pub fn take(&mut self, call: CallId) -> Option<Time> {
        self.unanswered.remove(&call)
    }

    pub fn committed(
        &mut self,
        now: Time,
        call: CallId,
        sent: Time,
        timings: &Timings,
        outbox: &Outbox,
    ) {
        self.answered.insert(call.to);
        self.quickest = Some(now.since(sent).min(self.quickest.unwrap_or(Duration::MAX)));
        let (span, counted_to) = match &self.run {
            None => (Duration::ZERO, now),
            // A long wait between two commits was a stall for the holder too. It counts for little,
            // so the span always takes several probes.
            Some(run) if call > run.answered_after => {
                (run.span + sent.since(run.counted_to).min(2 * timings.resend), sent)
            }
            Some(_) => return,
        };
        self.run = Some(Run { span, counted_to, last_call: call, answered_after: outbox.latest() });
    }

    /// The store turned a write down, so it may have turned the holder's down too.
    pub fn break_run(&mut self) {
        self.run = None;
    }

    /// Whether the head was still the latest at some time after `call` was made.
    pub fn confirm_head_after(&self, call: CallId) -> bool {
        self.run.as_ref().is_some_and(|run| run.last_call > call)
    }

    /// Whether all `members` have answered, so that the silent holder's host still runs.
    pub fn show_hosts_up(&self, members: usize) -> bool {
        self.answered.len() == members
    }

    pub fn show_holder_gone(&self, timings: &Timings) -> bool {
        self.run.as_ref().is_some_and(|run| run.span >= timings.probe_span)
    }
}
