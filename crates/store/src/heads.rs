//! Whether applying a Raft log would bring the store to a given head. No I/O.
//!
//! That a log names the head proves nothing. A leader that is cut off still logs the writes that
//! it is sent, and each names the head that it expects, however much the log lacks before it.

use std::collections::{HashMap, HashSet};

use picket_log::keys;
use prost::Message;

/// A Raft entry that bears on the head.
pub enum Logged {
    /// A fenced write. The head that it expects was committed before it was sent.
    Write {
        expected: Vec<u8>,
        /// `None` if it leaves the head as it is.
        next: Option<Vec<u8>>,
    },
    /// While any member's alarm is raised, etcd refuses every write.
    Alarm { member_id: u64, raised: bool },
}

/// The part of etcd's `InternalRaftRequest` that these fill in.
#[derive(Message)]
struct Request {
    #[prost(message, tag = "6")]
    txn: Option<Txn>,
    #[prost(message, tag = "10")]
    alarm: Option<Alarm>,
}

#[derive(Message)]
struct Alarm {
    #[prost(int32, tag = "1")]
    action: i32,
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

const RAISE: i32 = 1;
const CLEAR: i32 = 2;

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Operation>,
}

#[derive(Message)]
struct Compare {
    #[prost(bytes, tag = "7")]
    value: Vec<u8>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes, tag = "2")]
    value: Vec<u8>,
}

impl Logged {
    /// What a Raft entry's data holds, if it is one of these.
    pub fn decode(data: &[u8]) -> Option<Logged> {
        let Request { txn, alarm } = Request::decode(data).ok()?;
        if let Some(Alarm { action: action @ (RAISE | CLEAR), member_id }) = alarm {
            return Some(Logged::Alarm { member_id, raised: action == RAISE });
        }
        let Txn { mut compare, success } = txn?;
        let head = success.into_iter().filter_map(|op| op.put).find(|put| put.key == keys::HEAD);
        Some(Logged::Write { expected: compare.pop()?.value, next: head.map(|put| put.value) })
    }
}

/// Whether a log reaches `head`, which was acknowledged, given its last committed writes and those
/// that follow.
pub fn reaches(committed: &[Logged], uncommitted: &[Logged], head: &[u8]) -> bool {
    // Each head that the log reaches, and whether a write has replaced it.
    let mut replaced = HashMap::<&[u8], bool>::new();
    let mut alarms = HashSet::new();
    for (place, logged) in committed.iter().chain(uncommitted).enumerate() {
        let (expected, next) = match logged {
            Logged::Write { expected, next } => {
                (expected, next.as_ref().filter(|_| alarms.is_empty()))
            }
            Logged::Alarm { member_id, raised } => {
                if *raised {
                    alarms.insert(member_id)
                } else {
                    alarms.remove(member_id)
                };
                continue;
            }
        };
        if place < committed.len() {
            replaced.entry(expected).or_default();
        }
        if let (Some(was_replaced @ false), Some(next)) = (replaced.get_mut(&expected[..]), next) {
            *was_replaced = true;
            replaced.entry(next).or_default();
        }
    }
    replaced.contains_key(head)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In each list, `ab` replaces the head `a` by `b`, and `a` alone is a probe. `!` raises an
    /// alarm, `?` lists the alarms and `.` clears it.
    fn reaches(committed: &[&str], uncommitted: &[&str], head: &str) -> bool {
        let write = |text: &&str| match "?!.".find(text) {
            Some(action) => Logged::decode(&[0x52, 4, 0x08, action as u8, 0x10, 7]),
            None => Some(Logged::Write {
                expected: text[..1].into(),
                next: (text.len() > 1).then(|| text[1..].into()),
            }),
        };
        let [committed, uncommitted] =
            [committed, uncommitted].map(|texts| Vec::from_iter(texts.iter().filter_map(write)));
        super::reaches(&committed, &uncommitted, head.as_bytes())
    }

    #[test]
    fn an_unbroken_run_of_swaps_reaches_the_head() {
        assert!(reaches(&["ab"], &["bc", "ab", "c", "cd", "de"], "d"));
        assert!(reaches(&["ax", "d"], &[], "d"), "a committed write follows what it expects");
    }

    #[test]
    fn a_write_that_would_be_refused_reaches_nothing() {
        assert!(!reaches(&["ab"], &["d", "de"], "d"), "it only names the head");
        assert!(!reaches(&["ab"], &["cd"], "d"), "the write before it is missing");
        assert!(!reaches(&["ab"], &["bx", "bc"], "c"), "another write got there first");
    }

    #[test]
    fn a_full_store_swaps_nothing() {
        assert!(!reaches(&["ab", "!", "?", "bc"], &[], "c"));
        assert!(reaches(&["ab", "!", "bx"], &[".", "bc"], "c"));
    }
}
