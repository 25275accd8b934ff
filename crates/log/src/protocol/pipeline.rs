//! Several writes are in flight, and each expects the head of the one before.
//!
//! So they commit in order or not at all, and one commit proves all before it. Sent to one member, they
//! also arrive in order. One that overtakes another is refused, and is sent again.
//!
//! Every write in flight can commit ahead of the store's notice of doubt. Only one that was sent after
//! a commit surely meets a notice that was due by then. [`InFlight::behind`] and the queue's barriers say which those are.

use std::collections::VecDeque;

use picket_sabotage::sabotaged;

use super::hedge::{HedgedWrite, Outcome};
use super::lease::Term;
use super::{Answer, CallId, Outbox};
use crate::{Head, Time};

/// The most writes that a holder has in flight.
pub(super) const DEPTH: usize = 32;

pub(super) struct InFlight {
    pub write: HedgedWrite,
    pub term: Term,
    /// How many were in flight when it was first sent.
    pub behind: usize,
    /// What those held.
    pub ahead_bytes: usize,
    /// The latest call when the write before it was seen to commit. Copies up to there may have come too early.
    early_to: Option<CallId>,
    /// Whether it must be sent again once it is the oldest.
    is_astray: bool,
}

/// The writes in flight, oldest first. Only the oldest is hedged.
#[derive(Default)]
pub(super) struct Pipeline(VecDeque<InFlight>);

/// What an answer has shown.
pub(super) enum Progress {
    /// These have committed, and have left the pipeline.
    Committed(Vec<InFlight>),
    Lost(Option<Head>),
    Doubted,
}

impl Pipeline {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn oldest(&self) -> Option<&HedgedWrite> {
        self.0.front().map(|it| &it.write)
    }

    /// The head that the next write must expect.
    pub fn tip(&self) -> Option<&Head> {
        self.0.back().map(|it| &it.write.next)
    }

    pub fn last_term(&self) -> Option<Term> {
        self.0.back().map(|it| it.term)
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|it| it.write.size_bytes()).sum()
    }

    pub fn push(&mut self, write: HedgedWrite, term: Term) {
        let early_to = self.0.is_empty().then(CallId::default);
        let (behind, ahead_bytes) = (self.len(), self.size_bytes());
        self.0.push_back(InFlight { write, term, behind, ahead_bytes, early_to, is_astray: false });
    }

    pub fn advance(&mut self, now: Time, member: usize, outbox: &mut Outbox) {
        let Some(oldest) = self.0.front_mut() else { return };
        if oldest.early_to.is_none() {
            oldest.early_to = Some(outbox.latest());
            oldest.write.wait_afresh(now);
        }
        if !oldest.is_astray {
            return oldest.write.advance(now, outbox);
        }
        for each in &mut self.0 {
            each.is_astray = false;
            each.write.send_in_turn(member, outbox);
        }
    }

    /// `member` is where writes go. It changes if a copy to another has done better.
    pub fn handle(
        &mut self,
        call: CallId,
        answer: &Answer,
        member: &mut usize,
        outbox: &mut Outbox,
    ) -> Option<Progress> {
        let each = self.0.iter_mut().find(|it| it.write.awaits(call))?;
        let is_early = each.early_to.is_none_or(|it| call <= it) && !sabotaged("no_write_is_early");
        let (is_in_turn, epoch) = (each.write.is_in_turn(call), each.write.next.epoch);
        let outcome = each.write.handle(call, answer, outbox);
        each.is_astray |= is_early && is_in_turn;
        let head = match outcome? {
            Outcome::Committed => Some(each.write.next.clone()),
            Outcome::Lost(head) => head,
            Outcome::Doubted => return (!is_early).then_some(Progress::Doubted),
        };
        if let Some(committed) = self.commit_to(head.as_ref(), !is_in_turn) {
            *member = if is_in_turn { *member } else { call.to };
            return Some(Progress::Committed(committed));
        }
        let is_superseded = head.as_ref().is_some_and(|head| head.epoch > epoch);
        (!is_early || is_superseded).then_some(Progress::Lost(head))
    }

    /// Takes out the writes up to the one that put `head`, if any did. If the usual way has failed,
    /// the rest are probably lost there too.
    pub fn commit_to(&mut self, head: Option<&Head>, has_failed: bool) -> Option<Vec<InFlight>> {
        let last = self.0.iter().position(|it| Some(&it.write.next) == head)?;
        let committed = self.0.drain(..=last).collect();
        self.0.front_mut().into_iter().for_each(|it| it.is_astray |= has_failed);
        Some(committed)
    }
}
