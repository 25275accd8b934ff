//! Segments on this host's disk. Every read is verified, and a bad file is fetched again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::entry::{self, Entry};
use crate::own::{self, OwnMark};
use crate::segment::{Segment, Tip};
use crate::state::History;
use crate::{Action, Answer, Booking};

/// Where to get a segment that this host lacks.
pub trait OtherHosts: Send + Sync {
    /// Each reachable host's file for segment `number`, unverified, fetched as it is asked for.
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = Vec<u8>> + '_>;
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
    /// This host's disk failed.
    #[error("cannot write history to {path}: {source}; check that disk's space and permissions")]
    Disk {
        /// The archive's folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
}

/// What a query needs to know of a segment to pass over it.
#[derive(Clone)]
pub(crate) struct Summary {
    pub(crate) tip: Tip,
    pub(crate) forwards: u64,
    pub(crate) fees_msat: u64,
    pub(crate) unix_ms: RangeInclusive<u64>,
    pub(crate) own: Arc<[OwnMark]>,
    pub(crate) actions_unix_ms: RangeInclusive<u64>,
    /// Every question to the books needs all of these, and they are few beside the forwards.
    pub(crate) bookings: Arc<[Booking]>,
}

impl Summary {
    fn of(segment: &Segment) -> Self {
        let (mut forwards, mut fees_msat, mut bookings) = (0, 0, Vec::new());
        let (mut times, mut action_times) = ((u64::MAX, 0), (u64::MAX, 0));
        let widen =
            |span: &mut (u64, u64), unix_ms| *span = (span.0.min(unix_ms), span.1.max(unix_ms));
        for entry in entry::decode(segment.entries()) {
            match entry {
                Entry::Forward(forward) => {
                    (forwards, fees_msat) = (forwards + 1, fees_msat + forward.fee_msat);
                    widen(&mut times, forward.unix_ms);
                }
                Entry::Action(Action { unix_ms, .. }) | Entry::Answer(Answer { unix_ms, .. }) => {
                    widen(&mut action_times, unix_ms);
                }
                Entry::Booking(booking) => bookings.push(booking),
                _ => {}
            }
        }
        let (unix_ms, actions_unix_ms) = (times.0..=times.1, action_times.0..=action_times.1);
        let (tip, bookings) = (segment.tip(), bookings.into());
        let own = own::marks(segment.entries(), tip.number - 1).collect();
        Self { tip, own, forwards, fees_msat, unix_ms, actions_unix_ms, bookings }
    }
}

/// This host's copy of the sealed segments. Its methods block on the disk and on other hosts.
pub struct Archive {
    folder: PathBuf,
    others: Box<dyn OtherHosts>,
    /// Segments from the first on, each seen whole and synced on this disk since the process began.
    catalog: Mutex<Vec<Summary>>,
    held: Mutex<Tip>,
}

impl Archive {
    /// An archive in `folder`, which may be missing, old or damaged: nothing in it is trusted.
    pub fn new(folder: PathBuf, others: Box<dyn OtherHosts>) -> Self {
        Self { folder, others, catalog: Mutex::default(), held: Mutex::default() }
    }

    /// The chain that this host has verified and synced.
    pub fn held(&self) -> Tip {
        *self.held.lock()
    }

    /// The file of segment `number` as it is, for another host to verify.
    pub fn file(&self, number: u64) -> io::Result<Vec<u8>> {
        fs::read(self.path(number))
    }

    /// Makes this disk hold every segment of `history`.
    pub fn catch_up(&self, history: &History) -> Result<(), Error> {
        self.with_catalog(history, |_| ())
    }

    /// Reads every segment again and repairs those that have been damaged since.
    pub fn scrub(&self, history: &History) -> Result<(), Error> {
        let catalog = self.with_catalog(history, <[Summary]>::to_vec)?;
        catalog.iter().try_for_each(|summary| self.read(summary.tip, history).map(drop))
    }

    /// Shows `look` the summaries of all of `history`'s segments. A hash is known only from the
    /// segment after it, so new ones are verified from the tip back to one that is already known.
    pub(crate) fn with_catalog<T>(
        &self,
        history: &History,
        look: impl FnOnce(&[Summary]) -> T,
    ) -> Result<T, Error> {
        let mut catalog = self.catalog.lock();
        let mut newer = Vec::new();
        let (mut tip, mut rest) = (history.tip, Duration::ZERO);
        while tip.number > 0 && catalog.get(tip.number as usize - 1).is_none_or(|s| s.tip != tip) {
            sleep(rest);
            let (segment, began) = (self.read(tip, history)?, Instant::now());
            // A process that died before its sync may have left this file in the page cache.
            self.sync_file(tip.number).map_err(|source| self.disk_error(source))?;
            rest = rest_after(began.elapsed());
            newer.push(Summary::of(&segment));
            tip = segment.previous();
        }
        if !newer.is_empty() {
            self.sync_names().map_err(|source| self.disk_error(source))?;
            catalog.truncate(tip.number as usize);
            catalog.extend(newer.into_iter().rev());
            *self.held.lock() = history.tip;
        }
        Ok(look(&catalog[..history.tip.number as usize]))
    }

    pub(crate) fn read(&self, tip: Tip, history: &History) -> Result<Segment, Error> {
        let verify = |bytes| Segment::verify(tip, bytes);
        if let Some(segment) = self.file(tip.number).ok().and_then(verify) {
            return Ok(segment);
        }
        let segment = match history.unsaved.iter().find(|segment| segment.tip() == tip) {
            Some(segment) => segment.clone(),
            None => {
                tracing::warn!(
                    segment = tip.number,
                    "history segment missing or damaged; fetching"
                );
                let copy = self.others.copies(tip.number).find_map(verify);
                copy.ok_or(Error::Unavailable(tip.number))?
            }
        };
        self.write(&segment).map_err(|source| self.disk_error(source))?;
        Ok(segment)
    }

    fn write(&self, segment: &Segment) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.folder)?;
        file.write_all(segment.bytes())?;
        file.persist(self.path(segment.tip().number))?;
        self.sync_file(segment.tip().number)?;
        self.sync_names()
    }

    fn sync_file(&self, number: u64) -> io::Result<()> {
        File::open(self.path(number))?.sync_all()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:010}.segment"))
    }

    fn disk_error(&self, source: io::Error) -> Error {
        Error::Disk { path: self.folder.clone(), source }
    }
}

/// A start verifies every segment, and must leave a slow disk to the store's commits.
fn rest_after(sync: Duration) -> Duration {
    match sync < Duration::from_millis(20) {
        true => Duration::ZERO,
        false => (20 * sync).min(Duration::from_secs(2)),
    }
}
