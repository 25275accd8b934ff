//! Finds segments: in the log, on this host's disk, or on another's. Every read is verified, and none
//! writes, or waits for a write.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::Disk;
use crate::keeping::Kept;
use crate::segment::{Segment, Tip};
use crate::state::History;
use crate::summary::Summary;

/// Where to get a segment that this host lacks.
pub trait OtherHosts: Send + Sync {
    /// Each host's file for segment `number`, unverified, fetched as it is asked for. The error is
    /// [`ErrorKind::NotFound`] only if that host has said that it has none.
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_>;
}

/// Why history could not be read or kept. Trying again later may work.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No good copy is in reach.
    #[error(
        "history segment {0} is missing or damaged here and on every host in reach; \
         bring back a host that has it"
    )]
    Unavailable(u64),
    /// Every host has answered, and none has a good copy.
    #[error(
        "history segment {0} is missing or damaged on all three hosts; \
         put a copy of its file in `node/history` on any of them"
    )]
    Lost(u64),
    /// This host's disk failed.
    #[error("cannot write history to {path}: {source}; check that disk's space and permissions")]
    Disk {
        /// The archive's folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
}

/// A segment that has just been read.
pub(crate) struct Found {
    pub(crate) segment: Segment,
    pub(crate) is_on_disk: bool,
}

/// This host's copy of the sealed segments. Its methods block on the disk and on other hosts.
pub struct Archive {
    pub(crate) disk: Disk,
    pub(crate) kept: Mutex<Kept>,
    others: Box<dyn OtherHosts>,
    /// Of each segment that has been read since the process began, by number.
    summaries: Mutex<HashMap<u64, Arc<Summary>>>,
}

impl Archive {
    /// An archive in `folder`, which may be missing, old or damaged: nothing in it is trusted.
    pub fn new(folder: PathBuf, others: Box<dyn OtherHosts>) -> Self {
        Self {
            disk: Disk::new(folder),
            kept: Mutex::default(),
            others,
            summaries: Mutex::default(),
        }
    }

    /// The file of segment `number` as it is, for another host to verify.
    pub fn file(&self, number: u64) -> io::Result<Vec<u8>> {
        self.disk.read(number)
    }

    /// The summaries of all of `history`'s segments, oldest first.
    pub(crate) fn catalog(&self, history: &History) -> Result<Vec<Arc<Summary>>, Error> {
        self.catalog_since(history, 0)
    }

    /// The same, but it may stop at a gap, if something after the gap is from before `unix_ms`.
    pub(crate) fn catalog_since(
        &self,
        history: &History,
        unix_ms: u64,
    ) -> Result<Vec<Arc<Summary>>, Error> {
        let (catalog, gap) = self.catalog_after_gap(history);
        let is_older = |it: &Arc<Summary>| {
            *it.unix_ms.start() < unix_ms || *it.actions_unix_ms.start() < unix_ms
        };
        gap.filter(|_| !catalog.iter().any(is_older)).map_or(Ok(catalog), Err)
    }

    /// The summaries of the segments after the newest that cannot be had, and why it cannot.
    pub(crate) fn catalog_after_gap(
        &self,
        history: &History,
    ) -> (Vec<Arc<Summary>>, Option<Error>) {
        let mut catalog = Vec::new();
        let gap = self.walk(history).try_for_each(|step| step.map(|(it, _)| catalog.push(it)));
        catalog.reverse();
        (catalog, gap.err())
    }

    /// Each segment's summary, newest first, with the segment if it had to be read. A hash is known
    /// only from the segment after it, so **nothing vouches for what comes after an error**.
    pub(crate) fn walk(
        &self,
        history: &History,
    ) -> impl Iterator<Item = Result<(Arc<Summary>, Option<Found>), Error>> {
        let mut next = Some(history.tip);
        (1..=history.tip.number).rev().map(move |number| {
            let (tip, known) = (next.take(), self.summaries.lock().get(&number).cloned());
            let step = match known.filter(|known| tip.is_none_or(|tip| tip == known.tip)) {
                Some(known) => (known, None),
                None => {
                    let found = self.find(number, tip, history)?;
                    let summary = Arc::new(Summary::of(&found.segment));
                    self.summaries.lock().insert(number, summary.clone());
                    (summary, Some(found))
                }
            };
            next = Some(step.0.previous);
            Ok(step)
        })
    }

    pub(crate) fn read(&self, tip: Tip, history: &History) -> Result<Segment, Error> {
        Ok(self.find(tip.number, Some(tip), history)?.segment)
    }

    /// The segment that `tip` names, or without one, any file of that number that is well formed.
    pub(crate) fn find(
        &self,
        number: u64,
        tip: Option<Tip>,
        history: &History,
    ) -> Result<Found, Error> {
        if let Some(segment) = history.unsaved.iter().find(|it| Some(it.tip()) == tip) {
            return Ok(Found { segment: segment.clone(), is_on_disk: false });
        }
        let mut have_all_answered = true;
        let mut take = |copy: io::Result<Vec<u8>>| {
            let bytes = copy.map_err(|why| have_all_answered &= why.kind() == ErrorKind::NotFound);
            match tip {
                Some(tip) => Segment::verify(tip, bytes.ok()?),
                None => Segment::well_formed(number, bytes.ok()?),
            }
        };
        if let Some(segment) = take(self.disk.read(number)) {
            return Ok(Found { segment, is_on_disk: true });
        }
        match self.others.copies(number).find_map(take) {
            Some(segment) => Ok(Found { segment, is_on_disk: false }),
            None if have_all_answered => Err(Error::Lost(number)),
            None => Err(Error::Unavailable(number)),
        }
    }
}
