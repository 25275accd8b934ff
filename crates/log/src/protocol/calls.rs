//! What the state machines ask of the store and of other hosts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use picket_kv::{Freshness, Response, Revision};

use super::Txn;
use crate::{Report, keys};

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
    /// A write through the quorum. Answered by `Committed`, `Refused`, `Occupied` or `Full`.
    Write(Arc<Txn>),
    /// The member's own copy of a range of keys, however stale. Answered by `Read`.
    Read(Range<String>),
    /// Every put to [`keys::watched`](crate::keys::watched) after a revision, in place of any
    /// earlier watch. Answered by many `Changed`.
    Watch {
        /// The revision of the read that it continues.
        after_revision: u64,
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
    /// The head was the one expected, but this key, which the head does not cover, exists. This copy
    /// changed nothing.
    Occupied(String),
    /// The store lacks space for this copy of the write.
    Full,
    /// Keys and values, in key order.
    Read {
        /// The member's revision.
        revision: u64,
        /// What the range held, or the beginning of a long one.
        pairs: Vec<Pair>,
    },
    /// Puts, in the order of their commits.
    Changed(Vec<Pair>),
    /// Another host's report.
    Report(Report),
    /// An error or a timeout. A write may be committed, now or at any later time.
    Failed,
}

impl Request {
    /// What to ask of a store member, or `None` for a request to another host.
    pub fn for_store(&self) -> Option<picket_kv::Request> {
        Some(match self {
            Self::Write(txn) => picket_kv::Request::Write(txn.for_store()),
            Self::Read(range) => picket_kv::Request::Read(range.clone(), Freshness::Local),
            &Self::Watch { after_revision } => picket_kv::Request::Watch {
                range: keys::watched(),
                after: Revision(after_revision),
            },
            Self::Report => return None,
        })
    }
}

impl From<Response> for Answer {
    fn from(response: Response) -> Self {
        match response {
            Response::Committed => Self::Committed,
            Response::Refused { found } => Self::Refused { head: found.map(Vec::from) },
            Response::Occupied { key } => Self::Occupied(key),
            Response::Full => Self::Full,
            Response::Read { revision, items, .. } => {
                let pairs = items.into_iter().map(|item| (item.key, item.value.into())).collect();
                Self::Read { revision: revision.0, pairs }
            }
            Response::Changed(pairs) => {
                Self::Changed(pairs.into_iter().map(|(key, value)| (key, value.into())).collect())
            }
            Response::TooLarge | Response::Status(_) | Response::Failed => Self::Failed,
        }
    }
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
