//! A write with no answer has an unknown outcome, so it is sent again and never given up.
//!
//! A member can swallow a write for seconds, as when it forwards it to a dead leader. After a
//! short wait every member gets an identical copy, again and again. The fence lets one copy
//! commit, and each of the others reads the head and so reports the outcome.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::{Answer, CallId, Config, Outbox, Request, Txn};
use crate::{Head, Offline, Time, keys};

/// Copies of a larger write would pile up in a stalled store and prolong the stall. Probes go in
/// their place, and a copy follows only a probe that found the write missing.
const SMALL_WRITE_BYTES: usize = 8 << 10;

pub(super) enum Outcome {
    Committed,
    /// The quorum has this other head, or none that can be read, so no copy can commit any more.
    Lost(Option<Head>),
    /// The store may have lost a write. Until there is another head, some key says so, and no copy can commit.
    /// Or its leader could not vouch for it. A copy may then still commit under one that can.
    Doubted,
}

/// One replacement of the head, from its first send to its outcome.
pub(super) struct HedgedWrite {
    pub next: Head,
    pub first_sent: Time,
    /// Why the store has turned it down although the head was right.
    pub obstacle: Option<Offline>,
    txn: Arc<Txn>,
    probe: Option<Arc<Txn>>,
    first_copy: CallId,
    /// The latest copy that was sent in order with the writes around it.
    copy_in_turn: CallId,
    last_copy: CallId,
    copies: BTreeSet<CallId>,
    probes: BTreeSet<CallId>,
    members: usize,
    resend: Duration,
    next_round: Time,
}

impl HedgedWrite {
    /// Sends `txn`, which replaces `previous` by `next`, to `member`.
    pub fn send(
        now: Time,
        (previous, next): (Option<&Head>, Head),
        txn: Txn,
        member: usize,
        config: &Config,
        outbox: &mut Outbox,
    ) -> Self {
        let probe = (txn.size_bytes() > SMALL_WRITE_BYTES && txn.is_fenced())
            .then(|| Arc::new(Txn::probe(previous)));
        let txn = Arc::new(txn);
        let first_copy = outbox.send(member, Request::Write(txn.clone()));
        Self {
            next,
            first_sent: now,
            obstacle: None,
            txn,
            probe,
            first_copy,
            copy_in_turn: first_copy,
            last_copy: first_copy,
            copies: [first_copy].into(),
            probes: BTreeSet::new(),
            members: config.members,
            resend: config.timings.resend,
            next_round: now + config.timings.resend,
        }
    }

    /// Holds the first round of copies back until `time`. A copy that reaches a slow disk during one
    /// sync starts another, and the next write then waits for both.
    pub fn not_before(mut self, time: Time) -> Self {
        self.next_round = self.next_round.max(time);
        self
    }

    /// The write before it has just committed, so the store works.
    pub fn wait_afresh(&mut self, now: Time) {
        self.next_round = self.next_round.max(now + self.resend);
    }

    pub fn send_in_turn(&mut self, member: usize, outbox: &mut Outbox) {
        self.send_copy(member, outbox);
        self.copy_in_turn = self.last_copy;
    }

    pub fn is_in_turn(&self, call: CallId) -> bool {
        call == self.copy_in_turn
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.copies.contains(&call) || self.probes.contains(&call)
    }

    pub fn size_bytes(&self) -> usize {
        self.txn.size_bytes()
    }

    /// Whether `call` was made before this write was first sent.
    pub fn follows(&self, call: CallId) -> bool {
        call < self.first_copy
    }

    pub fn advance(&mut self, now: Time, outbox: &mut Outbox) {
        if now < self.next_round {
            return;
        }
        self.next_round = now + self.resend;
        for member in 0..self.members {
            match &self.probe {
                Some(probe) => {
                    self.probes.insert(outbox.send(member, Request::Write(probe.clone())));
                }
                None => self.send_copy(member, outbox),
            }
        }
    }

    pub fn handle(
        &mut self,
        call: CallId,
        answer: &Answer,
        outbox: &mut Outbox,
    ) -> Option<Outcome> {
        let is_copy = self.copies.remove(&call);
        if !is_copy && !self.probes.remove(&call) {
            return None;
        }
        match answer {
            Answer::Committed if is_copy => return Some(Outcome::Committed),
            Answer::Committed if call > self.last_copy => self.send_copy(call.to, outbox),
            Answer::Refused { head } => {
                let head = head.as_deref().and_then(Head::parse);
                let is_ours = head.as_ref() == Some(&self.next);
                return Some(if is_ours { Outcome::Committed } else { Outcome::Lost(head) });
            }
            Answer::Full => self.obstacle = Some(Offline::StoreFull),
            Answer::Occupied(key) if key.starts_with(keys::DOUBT) || key == keys::REPORTS_DOUBT => {
                return Some(Outcome::Doubted);
            }
            Answer::Occupied(key) => self.obstacle = Some(Offline::head_is_behind(key)),
            // The first member is plainly down, so there is nothing to wait for.
            Answer::Failed if call == self.first_copy => self.next_round = self.first_sent,
            _ => {}
        }
        None
    }

    fn send_copy(&mut self, member: usize, outbox: &mut Outbox) {
        self.last_copy = outbox.send(member, Request::Write(self.txn.clone()));
        self.copies.insert(self.last_copy);
    }
}
