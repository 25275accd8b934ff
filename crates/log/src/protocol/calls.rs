//! What the state machines ask of the store and of other hosts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::Txn;
use crate::Report;

/// A key and its value.
pub type Pair = (String, Vec<u8>);

/// Names a call. Later calls have higher ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId {
    serial: u64,
    /// The index of the store member, or for [`Request::Report`] of the other host.
    pub to: usize,
}

/// A request on its way out.
#[derive(Clone, Debug)]
pub struct Call {
    /// What its answers must carry.
    pub id: CallId,
    /// What to do.
    pub request: Request,
}

/// What a call asks for.
#[derive(Clone, Debug)]
pub enum Request {
    /// A write through the quorum. Answered by `Committed`, `Refused` or `Full`.
    Write(Arc<Txn>),
    /// The member's own copy of a range of keys, however stale. Answered by `Read`.
    Read(Range<String>),
    /// Every put to [`keys::watched`](crate::keys::watched) after a revision, in place of any
    /// earlier watch. Answered by many `Changed`.
    Watch {
        /// The revision of the read that it continues.
        after_revision: i64,
    },
    /// Another host's report. Answered by `Report`, or within a second by `Failed`.
    Report,
}

/// What came of a call.
#[derive(Clone, Debug)]
pub enum Answer {
    /// The head was the one expected, and the write is committed.
    Committed,
    /// The head was another, and this copy of the write changed nothing.
    Refused {
        /// The head that the quorum has.
        head: Option<Vec<u8>>,
    },
    /// The store lacks space. The write may still have been committed.
    Full,
    /// Keys and values, in key order.
    Read {
        /// The member's revision.
        revision: i64,
        /// What the range held.
        pairs: Vec<Pair>,
    },
    /// Puts, in the order of their commits.
    Changed(Vec<Pair>),
    /// Another host's report.
    Report(Report),
    /// An error or a timeout. A write may be committed, now or at any later time.
    Failed,
}

/// Calls that the driver has not yet taken.
#[derive(Default)]
pub(crate) struct Outbox {
    latest: CallId,
    calls: VecDeque<Call>,
}

impl Outbox {
    pub fn send(&mut self, to: usize, request: Request) -> CallId {
        self.latest = CallId { serial: self.latest.serial + 1, to };
        self.calls.push_back(Call { id: self.latest, request });
        self.latest
    }

    /// Every call made from now on has a higher id than this.
    pub fn latest(&self) -> CallId {
        self.latest
    }

    pub fn pop(&mut self) -> Option<Call> {
        self.calls.pop_front()
    }
}
