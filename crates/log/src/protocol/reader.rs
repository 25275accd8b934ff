//! Verifying batches in order, and cutting them back into records.

use std::collections::{BTreeMap, VecDeque};

use super::Observed;
use super::queue::{LogSize, split_record};
use crate::format::batch::{Cipher, Link};
use crate::{Epoch, Head, Sequence};

const FIRST: Sequence = Sequence(1);

/// Reads the log from one start.
pub struct Reader {
    /// The batch to read next.
    pub next: Sequence,
    cipher: Cipher,
    /// `None` before the first batch of a checkpoint, which brings its own.
    link: Option<Link>,
    epoch: Epoch,
    /// The beginning of a record whose end is in a later batch.
    partial: Vec<u8>,
    /// The start that the batches themselves name, which nobody can forge.
    start: Sequence,
    image_bytes: u64,
    read_bytes: u64,
    /// `read_bytes` before each batch that begins a checkpoint.
    anchors: BTreeMap<Sequence, u64>,
}

impl Reader {
    /// A reader for the batch `start`, which is the first or begins a checkpoint.
    pub fn new(key: &[u8; 32], start: Sequence) -> Self {
        Self {
            next: start,
            cipher: Cipher::new(key),
            link: (start == FIRST).then(Link::default),
            epoch: Epoch::default(),
            partial: Vec::new(),
            start: FIRST,
            image_bytes: 0,
            read_bytes: 0,
            anchors: BTreeMap::new(),
        }
    }

    /// Reads the next batch, and adds the records that it completes to `out`.
    pub fn read(&mut self, value: &[u8], out: &mut VecDeque<Observed>) -> Result<(), String> {
        let sequence = self.next;
        let opened = self.cipher.open(sequence, self.link, value);
        let batch = opened.ok_or_else(|| format!("batch {sequence} fails verification"))?;
        if batch.header.anchor.is_some() {
            self.anchors.insert(sequence, self.read_bytes);
        }
        if let Some(finished) = batch.header.finishes {
            (self.start, self.image_bytes) = (finished.start, finished.image_bytes);
            self.anchors = self.anchors.split_off(&finished.start);
        }
        if batch.header.epoch != self.epoch {
            // The last holder's final record was torn, so nothing that follows from it ever left.
            self.partial.clear();
        }
        (self.epoch, self.link) = (batch.header.epoch, Some(batch.link));
        self.next.0 += 1;
        self.read_bytes += value.len() as u64;

        self.partial.extend_from_slice(&batch.payload);
        let mut rest = &self.partial[..];
        while let Some((record, after)) = split_record(rest) {
            out.push_back(Observed::Record { epoch: self.epoch, sequence, bytes: record.to_vec() });
            rest = after;
        }
        self.partial.drain(..self.partial.len() - rest.len());
        Ok(())
    }

    /// Whether what was read is exactly the log that `head` commits to.
    pub fn ends_at(&self, head: &Head) -> bool {
        (self.next.0 - 1, self.link, self.start) == (head.sequence.0, Some(head.hash), head.start)
    }

    pub(super) fn size(&self) -> LogSize {
        let before_start = self.anchors.get(&self.start).copied().unwrap_or(0);
        LogSize { since_start_bytes: self.read_bytes - before_start, image_bytes: self.image_bytes }
    }
}
