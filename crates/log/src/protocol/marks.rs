//! A store that has lost what any host saw committed is refused.
//!
//! One holder writes one straight history, so an epoch, its holder and a sequence name a point of
//! the log. The takeover records say where each epoch ended.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Description, Proof};
use crate::{Epoch, Halt, Head, HolderId, Sequence};

/// The highest point of the log that a host has seen committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The epoch.
    pub epoch: Epoch,
    /// Its holder.
    pub holder: HolderId,
    /// The last batch.
    pub sequence: Sequence,
}

impl From<&Head> for Mark {
    fn from(head: &Head) -> Self {
        Self { epoch: head.epoch, holder: head.holder, sequence: head.sequence }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} of epoch {}", self.sequence, self.epoch)
    }
}

/// What a host keeps on its own disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    /// Its high-water mark.
    pub mark: Option<Mark>,
    /// A mark that was read with no checksum, until the store is seen to have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked_mark: Option<Mark>,
    /// A halt that it has not seen cleared.
    pub halt: Option<Halt>,
    /// A proof that stopped its last holder. No other host is told of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Proof>,
}

/// Whether the log in a store with the keys `later` has all of that in one with the keys `earlier`, if
/// their heads and takeovers can tell. Each must give at least the keys that [describe](crate::keys::description) it.
pub fn continues(later: &[(&str, &[u8])], earlier: &[(&str, &[u8])]) -> Option<bool> {
    let describe = |pairs: &[(&str, &[u8])]| {
        let mut description = Description::default();
        pairs.iter().try_for_each(|(key, value)| description.note(key, value)).ok()?;
        Some(description)
    };
    let (later, earlier) = (describe(later)?, describe(earlier)?);
    let Some(head) = &earlier.head else { return Some(true) };
    match earlier.standing_halts().all(|halt| later.records_halt(halt.by)) {
        true => later.passes_through(head.into()),
        false => Some(false),
    }
}

impl Description {
    /// Whether the log as described passes through `mark`, or may do.
    pub(super) fn contains(&self, mark: Mark) -> bool {
        self.passes_through(mark) != Some(false)
    }

    fn passes_through(&self, mark: Mark) -> Option<bool> {
        let Some(head) = &self.head else { return Some(false) };
        if mark.epoch >= head.epoch {
            let is_same_epoch = (mark.epoch, mark.holder) == (head.epoch, head.holder);
            return Some(is_same_epoch && mark.sequence <= head.sequence);
        }
        let next = Epoch(mark.epoch.0 + 1);
        match (self.takeovers.get(&mark.epoch), self.takeovers.get(&next)) {
            (Some(began), Some(ended)) => {
                Some(began.holder == mark.holder && mark.sequence <= ended.after)
            }
            // The mark is older than the oldest takeover that the store keeps.
            _ => (mark.sequence > head.sequence).then_some(false),
        }
    }
}
