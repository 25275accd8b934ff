//! A stall is not a takeover.
//!
//! A holder is silent when it is gone, and also when the store stalls. A standby tells the two
//! apart by writing: only if several of its own probes commit one after another, for longer than
//! the holder needs to resend, could a living holder have renewed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{CallId, Outbox, Request, Txn};
use crate::{Time, Timings};

const PROBES_IN_A_ROW: u32 = 3;

/// The probes of one head.
#[derive(Default)]
pub(super) struct Probes {
    unanswered: BTreeMap<CallId, Time>,
    last_round: Option<Time>,
    run: Option<Run>,
}

struct Run {
    length: u32,
    first_answered: Time,
    last_sent: Time,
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

    pub fn committed(&mut self, now: Time, call: CallId, sent: Time, outbox: &Outbox) {
        let (length, first_answered) = match &self.run {
            None => (1, now),
            Some(run) if call > run.answered_after => (run.length + 1, run.first_answered),
            Some(_) => return,
        };
        let answered_after = outbox.latest();
        self.run =
            Some(Run { length, first_answered, last_sent: sent, last_call: call, answered_after });
    }

    /// The store turned a write down, so it may have turned the holder's down too.
    pub fn break_run(&mut self) {
        self.run = None;
    }

    /// Whether the head was still the latest at some time after `call` was made.
    pub fn confirm_head_after(&self, call: CallId) -> bool {
        self.run.as_ref().is_some_and(|run| run.last_call > call)
    }

    pub fn show_holder_gone(&self, timings: &Timings) -> bool {
        self.run.as_ref().is_some_and(|run| {
            run.length >= PROBES_IN_A_ROW
                && run.last_sent.since(run.first_answered) >= timings.probe_span
        })
    }
}
