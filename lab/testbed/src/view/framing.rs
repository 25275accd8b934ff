//! What the log puts into the store around its records.

use picket_log::{Head, keys};

/// A batch's header and tag, but for the few that begin or end a checkpoint.
const SEAL_BYTES: usize = 28;

/// What the write that leaves `head` in the store puts there, but for its records.
pub(super) fn of_batch(head: &Head) -> u64 {
    let keys = keys::HEAD.len() + keys::batch(head.sequence).len();
    (keys + head.to_string().len() + SEAL_BYTES) as u64
}

/// A record's length, at seven bits a byte.
pub(super) fn of_record(record: &[u8]) -> u64 {
    u64::from(record.len().max(1).ilog2() / 7 + 1)
}
