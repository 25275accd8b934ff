//! Verifying batches in order, and cutting them back into records.

use std::collections::{BTreeMap, VecDeque};

use super::Observed;
use super::queue::{LogSize, split_record};
use crate::format::batch::{Cipher, Link, Span};
use crate::{Epoch, Head, Sequence};

const FIRST: Sequence = Sequence(1);

/// Reads the log from one start.
pub struct Reader {
    /// The batch to read next.
    pub next: Sequence,
    /// The last batch that ended a record.
    pub recorded: Sequence,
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
    /// For each batch that begins a checkpoint, `read_bytes` before it and the checkpoints that it keeps.
    anchors: BTreeMap<Sequence, (u64, Vec<Span>)>,
    stage: Stage,
}

enum Stage {
    /// The start will say which checkpoints it keeps. Those of an earlier start were read up to `reached`.
    Opening {
        reached: Option<(Sequence, Option<Link>)>,
    },
    /// What is left of them comes before `start`.
    Kept {
        left: VecDeque<Span>,
        start: Sequence,
    },
    /// The start's first record is yet to come, and says what is out of date in them.
    Joining,
    Following,
}

/// The log as a new holder finds it.
pub(super) struct Found {
    pub size: LogSize,
    pub start: Sequence,
    pub kept: Vec<Span>,
}

impl Reader {
    /// A reader for the batch `start`, which is the first or begins a checkpoint.
    pub fn new(key: &[u8; 32], start: Sequence) -> Self {
        Self {
            next: start,
            recorded: Sequence(0),
            cipher: Cipher::new(key),
            link: (start == FIRST).then(Link::default),
            epoch: Epoch::default(),
            partial: Vec::new(),
            start: FIRST,
            image_bytes: 0,
            read_bytes: 0,
            anchors: BTreeMap::new(),
            stage: Stage::Opening { reached: None },
        }
    }

    /// Reads the next batch, and adds the records that it completes to `out`.
    pub fn read(&mut self, value: &[u8], out: &mut VecDeque<Observed>) -> Result<(), String> {
        let sequence = self.next;
        let opened = self.cipher.open(sequence, self.link, value);
        let batch = opened.ok_or_else(|| format!("batch {sequence} fails verification"))?;
        let kept = batch.header.anchor.kept();
        if let Stage::Opening { reached } = self.stage
            && self.turn_to(kept.unwrap_or_default(), reached, out)
        {
            return Ok(());
        }
        if let Some(kept) = kept {
            self.anchors.insert(sequence, (self.read_bytes, kept.to_vec()));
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
            let bytes = record.to_vec();
            out.push_back(match self.stage {
                Stage::Following => Observed::Record { epoch: self.epoch, sequence, bytes },
                _ => Observed::Kept(bytes),
            });
            if let Stage::Joining = self.stage {
                self.stage = Stage::Following;
            }
            (rest, self.recorded) = (after, sequence);
        }
        self.partial.drain(..self.partial.len() - rest.len());
        self.skip_gap_after(sequence)
    }

    /// Goes to the first batch of those `kept` that is unread, and says whether there is one.
    fn turn_to(
        &mut self,
        kept: &[Span],
        reached: Option<(Sequence, Option<Link>)>,
        out: &mut VecDeque<Observed>,
    ) -> bool {
        let resumed = reached.filter(|(at, _)| kept.iter().any(|it| it.batches().contains(at)));
        if resumed != reached {
            out.push_back(Observed::Reset);
            self.partial.clear();
        }
        let Some((next, link)) = resumed.or(kept.first().map(|span| (span.first, None))) else {
            self.stage = Stage::Following;
            return false;
        };
        let left = kept.iter().filter(|span| span.last >= next).copied().collect();
        self.stage = Stage::Kept { left, start: self.next };
        (self.next, self.link) = (next, link);
        true
    }

    fn skip_gap_after(&mut self, sequence: Sequence) -> Result<(), String> {
        let Stage::Kept { left, start } = &mut self.stage else { return Ok(()) };
        let Some(ended) = left.pop_front_if(|span| span.last == sequence) else { return Ok(()) };
        if self.link.take() != Some(ended.link) {
            return Err(format!("batch {sequence} is not the one that was kept"));
        }
        self.partial.clear();
        self.next = left.front().map_or(*start, |span| span.first);
        if left.is_empty() {
            self.stage = Stage::Joining;
        }
        Ok(())
    }

    /// Whether it can go on, now that the log starts at `start`. What it has read of kept checkpoints
    /// still counts if that one keeps them too, so a slow load need not outrun the checkpoints.
    pub(super) fn can_go_on(&mut self, start: Sequence) -> bool {
        let reached = match self.stage {
            Stage::Kept { start: known, .. } if known >= start => return true,
            _ if self.next >= start => return true,
            Stage::Following => return false,
            Stage::Opening { reached } => reached,
            Stage::Kept { .. } | Stage::Joining => Some((self.next, self.link)),
        };
        (self.stage, self.next, self.link) = (Stage::Opening { reached }, start, None);
        true
    }

    /// Whether what was read is exactly the log that `head` commits to.
    pub fn ends_at(&self, head: &Head) -> bool {
        (self.next.0 - 1, self.link, self.start) == (head.sequence.0, Some(head.hash), head.start)
    }

    pub(super) fn found(&self) -> Found {
        let (before_start, kept) = self.anchors.get(&self.start).cloned().unwrap_or_default();
        let kept_bytes: u64 = kept.iter().map(|span| span.bytes).sum();
        let since_start_bytes = kept_bytes + self.read_bytes - before_start;
        let size = LogSize { since_start_bytes, image_bytes: self.image_bytes };
        Found { size, start: self.start, kept }
    }
}
