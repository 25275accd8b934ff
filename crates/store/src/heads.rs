//! Whether applying a Raft log would bring the store to a given head. No I/O.
//!
//! That a log names the head proves nothing. A leader that is cut off still logs the writes that
//! it is sent, and each names the head that it expects, however much the log lacks before it.

use std::collections::HashMap;

use picket_log::keys;
use prost::Message;

/// A fenced write. The head that it expects was committed before it was sent.
pub struct Write {
    expected: Vec<u8>,
    /// `None` if it leaves the head as it is.
    next: Option<Vec<u8>>,
}

/// The part of etcd's `InternalRaftRequest` that a fenced write fills in.
#[derive(Message)]
struct Request {
    #[prost(message, tag = "6")]
    txn: Option<Txn>,
}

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

impl Write {
    /// The fenced write in a Raft entry's data, if that is what it holds.
    pub fn decode(data: &[u8]) -> Option<Write> {
        let Txn { mut compare, success } = Request::decode(data).ok()?.txn?;
        let head = success.into_iter().filter_map(|op| op.put).find(|put| put.key == keys::HEAD);
        Some(Write { expected: compare.pop()?.value, next: head.map(|put| put.value) })
    }
}

/// Whether a log reaches `head`, which was acknowledged, given its last committed writes and those
/// that follow.
pub fn reaches(committed: &[Write], uncommitted: &[Write], head: &[u8]) -> bool {
    // Each head that the log reaches, and whether a write has replaced it.
    let mut replaced = HashMap::<&[u8], bool>::new();
    for (place, Write { expected, next }) in committed.iter().chain(uncommitted).enumerate() {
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

    /// In each list, `ab` replaces the head `a` by `b`, and `a` alone is a probe.
    fn reaches(committed: &[&str], uncommitted: &[&str], head: &str) -> bool {
        let write = |text: &&str| Write {
            expected: text[..1].into(),
            next: (text.len() > 1).then(|| text[1..].into()),
        };
        let [committed, uncommitted] =
            [committed, uncommitted].map(|texts| Vec::from_iter(texts.iter().map(write)));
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
}
