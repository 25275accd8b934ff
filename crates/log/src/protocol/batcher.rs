//! Turning the queue into batches, and deleting those that a checkpoint has made needless.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::Pair;
use super::queue::{LogSize, Piece};
use crate::format::batch::{Cipher, Finished, Header, Link};
use crate::{Head, Position, Sequence, keys};

/// Each write deletes a few old batches, so that no single write stalls the store.
const TRIM_STEP: u64 = 64;

/// A batch, and what a head that covers it must say.
#[derive(Clone)]
pub(super) struct Sealed {
    pub sequence: Sequence,
    pub start: Sequence,
    pub hash: Link,
    /// Where it ends in the queue's stream.
    pub position: Position,
    value: Arc<Vec<u8>>,
}

impl Sealed {
    pub fn size_bytes(&self) -> usize {
        self.value.len()
    }

    pub fn pair(&self) -> Pair {
        (keys::batch(self.sequence), self.value.to_vec())
    }
}

pub(super) struct Batcher {
    cipher: Cipher,
    /// For each unfinished checkpoint's mark, its batch and `stored_bytes` before that batch.
    anchors: BTreeMap<Position, (Sequence, u64)>,
    /// The bytes of all batches since the start that this holder found.
    stored_bytes: u64,
    /// `stored_bytes` before the current start.
    trimmed_bytes: u64,
    image_bytes: u64,
    /// No batch before this is left. Zero until the first write has swept up after earlier holders.
    trimmed_to: Sequence,
}

impl Batcher {
    pub fn new(key: &[u8; 32], size: LogSize) -> Self {
        Self {
            cipher: Cipher::new(key),
            anchors: BTreeMap::new(),
            stored_bytes: size.since_start_bytes,
            trimmed_bytes: 0,
            image_bytes: size.image_bytes,
            trimmed_to: Sequence(0),
        }
    }

    pub fn size(&self) -> LogSize {
        let since_start_bytes = self.stored_bytes - self.trimmed_bytes;
        LogSize { since_start_bytes, image_bytes: self.image_bytes }
    }

    /// Seals `piece` as the batch after `head`.
    pub fn seal(&mut self, piece: &Piece, mut head: Head) -> Sealed {
        head.sequence.0 += 1;
        if piece.begins_checkpoint {
            self.anchors.insert(piece.from, (head.sequence, self.stored_bytes));
        }
        let finishes = piece.finishes.and_then(|finish| {
            self.anchors = self.anchors.split_off(&finish.mark);
            (head.start, self.trimmed_bytes) = self.anchors.remove(&finish.mark)?;
            self.image_bytes = finish.image_bytes;
            Some(Finished { start: head.start, image_bytes: finish.image_bytes })
        });
        let anchor = piece.begins_checkpoint.then_some(head.hash);
        let header = Header { epoch: head.epoch, holder: head.holder, anchor, finishes };
        let (value, hash) = self.cipher.seal(head.sequence, head.hash, header, &piece.bytes);
        self.stored_bytes += value.len() as u64;
        let Head { sequence, start, .. } = head;
        Sealed { sequence, start, hash, position: piece.to, value: Arc::new(value) }
    }

    /// Has the next write delete all that is needless, since an earlier one may not commit.
    pub fn trim_afresh(&mut self) {
        self.trimmed_to = Sequence(0);
    }

    /// The next keys to delete, given the start in the committed head.
    pub fn trim(&mut self, start: Sequence) -> Option<Range<String>> {
        let from = self.trimmed_to;
        self.trimmed_to = if from.0 == 0 { start } else { start.min(Sequence(from.0 + TRIM_STEP)) };
        (from < self.trimmed_to).then(|| keys::batch(from)..keys::batch(self.trimmed_to))
    }
}
