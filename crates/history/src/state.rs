//! The part of history that lives in the log: the tip, and what the hosts' disks do not hold yet.

use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::segment::{SEGMENT_BYTES, Segment, Tip};

/// A step of [`History`], as the log records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Remember this.
    Add(Entry),
    /// The hosts hold every segment up to this number, so the log need not.
    Saved(u64),
    /// A checkpoint.
    Image(History),
}

/// How far the log may forget segments, and on whose word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saving {
    /// Every host holds the segments up to this number.
    Everywhere(u64),
    /// Only a majority does, but the log cannot afford to wait for the rest.
    OnMajority(u64),
}

/// History as of one position in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub(crate) tip: Tip,
    pub(crate) unsaved: Vec<Segment>,
    #[serde(with = "serde_bytes")]
    pub(crate) open: Vec<u8>,
}

impl History {
    /// Applies `change`. Until the first image `history` is `None`, and changes are ignored: a
    /// trimmed log starts at some point before an image.
    pub fn apply(history: &mut Option<Self>, change: Change) {
        match (history, change) {
            (history, Change::Image(image)) => *history = Some(image),
            (None, _) => {}
            (Some(history), Change::Add(entry)) => history.add(&entry),
            (Some(history), Change::Saved(number)) => {
                history.unsaved.retain(|segment| segment.tip().number > number);
            }
        }
    }

    fn add(&mut self, entry: &Entry) {
        postcard::to_io(entry, &mut self.open).expect("writing to memory succeeds");
        if self.open.len() >= SEGMENT_BYTES {
            let segment = Segment::seal(self.tip, &self.open);
            self.open.clear();
            self.tip = segment.tip();
            self.unsaved.push(segment);
        }
    }

    /// The last sealed segment.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// How many sealed segments the log still carries.
    pub fn unsaved_segments(&self) -> usize {
        self.unsaved.len()
    }

    /// Whether that is one of them.
    pub fn carries(&self, tip: &Tip) -> bool {
        self.unsaved.iter().any(|segment| segment.tip() == *tip)
    }

    /// About the size of its image.
    pub fn image_bytes(&self) -> usize {
        self.unsaved.len() * SEGMENT_BYTES + self.open.len()
    }

    /// How many it no longer carries.
    pub fn saved_segments(&self) -> u64 {
        self.tip.number - self.unsaved.len() as u64
    }

    /// What the log may forget, given the tip that each host, this one too, says that it holds. A
    /// majority is enough only if the log carries over `most_unsaved` segments.
    pub fn saving(&self, held: &[Option<Tip>], most_unsaved: usize) -> Option<Saving> {
        let mut numbers: Vec<u64> =
            held.iter().flatten().filter(|tip| self.carries(tip)).map(|tip| tip.number).collect();
        numbers.sort_unstable_by(|a, b| b.cmp(a));
        if numbers.len() == held.len() {
            return numbers.last().copied().map(Saving::Everywhere);
        }
        let majority = numbers.get(held.len() / 2).copied();
        majority.filter(|_| self.unsaved.len() > most_unsaved).map(Saving::OnMajority)
    }
}
