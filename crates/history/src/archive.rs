//! Finds segments: in the log, on this host's disk, or on another's. Every read is verified, and none
//! writes, or waits for a write.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use crate::caller::Interest;
use crate::disk::{Disk, aside_name};
use crate::entry;
use crate::keeping::Kept;
use crate::loss;
use crate::manifest::Listing;
use crate::others::OtherHosts;
use crate::paid::PaidHashes;
use crate::segment::{Segment, Tip};
use crate::shelf::Shelf;
use crate::state::History;
use crate::summary::Summary;

/// Why history could not be read or kept. Trying again later may work.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No good copy is in reach.
    #[error(
        "history segment {0} is missing or damaged here and on every host in reach; \
         see `picket status`, and bring back a host that has it"
    )]
    Unavailable(u64),
    /// Every host has answered, and none has a good copy.
    #[error(
        "history segment {0} is missing or damaged on all three hosts; \
         put a copy of its file in `node/history` on any of them, or see \
         `picket write-off-history --help`"
    )]
    Lost(u64),
    /// A block of a run cannot be had.
    #[error(transparent)]
    Gap(crate::run::Gap),
    /// No hash vouches for a segment, and the hosts' files contradict each other.
    #[error(
        "the hosts' copies of history segment {0} differ, and the segment that could tell which is \
         sound is lost; move the damaged ones out of `node/history`, and try again"
    )]
    Disputed(u64),
    /// A payment failed, and a later one for its hash would have left no trace.
    #[error(
        "a payment for this hash failed, but a later one may have succeeded, in history that is \
         written off; ask the payee whether it was paid"
    )]
    OutcomeWrittenOff,
    /// The hash is known to be paid, and all else about it is lost.
    #[error("this hash was paid, and the rest of its record is in history that is written off")]
    PaidWrittenOff,
    /// A query needs forwards that have left for the operator's files.
    #[error(
        "some of these forwards are archived, in `node/archive/{}`; \
         read that file, or ask for a later period",
        .0.archive_name()
    )]
    Archived(crate::run::Label),
    /// The query's [`Caller`](crate::Caller) has gone.
    #[error("the query was stopped, because its caller has gone")]
    Abandoned,
    /// This host has a file that it cannot read, and no other in reach has a good copy.
    #[error("cannot read {path}: {source}; it must belong to the user that runs `picket node`")]
    Unreadable {
        /// The segment's file.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
    /// This host's disk failed.
    #[error("cannot write history to {path}: {source}; check that disk's space and permissions")]
    Disk {
        /// The archive's folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
}

pub(crate) type Step = Result<(Arc<Summary>, Option<Found>), Error>;

/// How long to wait for another host's copy.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    /// A query or a penalty is held up meanwhile.
    Briefly,
    /// Nothing is, and the link may be slow.
    Patiently,
}

/// A segment that has just been read.
pub(crate) struct Found {
    pub(crate) segment: Segment,
    pub(crate) is_on_disk: bool,
}

/// This host's copy of the sealed segments. Its methods block on the disk and on other hosts.
pub struct Archive {
    pub(crate) disk: Arc<Disk>,
    pub(crate) kept: Mutex<Kept>,
    pub(crate) others: Arc<dyn OtherHosts>,
    shelf: Shelf,
    /// Of each unfolded segment that has been read since the process began, by number.
    pub(crate) summaries: Mutex<HashMap<u64, Arc<Summary>>>,
    /// The manifest that was last asked for.
    pub(crate) listing: Mutex<Arc<Listing>>,
    /// Whether this disk had all that both other hosts keep for penalties, when it last asked them.
    pub(crate) has_gathered: AtomicBool,
    /// What stands in for each run of hashes that is written off, by its root.
    pub(crate) paid: Mutex<HashMap<[u8; 32], PaidHashes>>,
}

impl Archive {
    /// An archive in `folder`, which may be missing, old or damaged: nothing in it is trusted.
    pub fn new(folder: PathBuf, others: Box<dyn OtherHosts>) -> Self {
        let (disk, others) = (Arc::new(Disk::new(folder)), Arc::<dyn OtherHosts>::from(others));
        Self {
            shelf: Shelf::new(disk.clone(), others.clone()),
            disk,
            kept: Mutex::default(),
            others,
            summaries: Mutex::default(),
            listing: Mutex::default(),
            has_gathered: false.into(),
            paid: Mutex::default(),
        }
    }

    /// The files of the runs.
    pub fn shelf(&self) -> &Shelf {
        &self.shelf
    }

    /// The hash that the log last vouched for on this host, for that segment.
    pub fn recorded_hash(&self, number: u64) -> Option<[u8; 32]> {
        self.disk.read_hash(number).ok()
    }

    /// Reads each segment that this process has yet to read, so that later queries need not.
    pub fn summarize(&self, history: &History) -> Result<(), Error> {
        self.catalog(history).map(drop)
    }

    /// The summaries of all of `history`'s unfolded segments, oldest first.
    pub(crate) fn catalog(&self, history: &History) -> Result<Vec<Arc<Summary>>, Error> {
        self.catalog_since(history, 0)
    }

    /// The same, but it may stop at a gap, if the first forward or action after the gap is from
    /// before `unix_ms`. A later one proves nothing: it may be that of a host with a slow clock.
    pub(crate) fn catalog_since(
        &self,
        history: &History,
        unix_ms: u64,
    ) -> Result<Vec<Arc<Summary>>, Error> {
        let (catalog, gap) = self.catalog_after_gap(history);
        let Some(gap) = gap else { return Ok(catalog) };
        let first = catalog.iter().find_map(|summary| summary.first_unix_ms);
        let first = first.or_else(|| entry::first_unix_ms(&history.open));
        if first.is_some_and(|first| first < unix_ms) { Ok(catalog) } else { Err(gap) }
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

    /// Each unfolded segment's summary, newest first, with the segment if it had to be read. For one from
    /// level 1 the log vouches only through the next, so **what comes after an error may be unverified**.
    pub(crate) fn walk(&self, history: &History) -> impl Iterator<Item = Step> {
        self.steps(history, Wait::Briefly).filter_map(|(_, step)| step)
    }

    /// The same with each segment's number, and with no step for one that is written off.
    pub(crate) fn steps(
        &self,
        history: &History,
        wait: Wait,
    ) -> impl Iterator<Item = (u64, Option<Step>)> {
        self.steps_by(history, wait, |_| Ok(None))
    }

    /// The same, where `below_gap` may name a segment for which no other vouches, and no record.
    pub(crate) fn steps_trusting(
        &self,
        history: &History,
        below_gap: impl Fn(u64) -> Result<Option<Tip>, Error>,
    ) -> impl Iterator<Item = (u64, Option<Step>)> {
        self.steps_by(history, Wait::Briefly, below_gap)
    }

    fn steps_by(
        &self,
        history: &History,
        wait: Wait,
        below_gap: impl Fn(u64) -> Result<Option<Tip>, Error>,
    ) -> impl Iterator<Item = (u64, Option<Step>)> {
        let (mut next, mut losses) =
            (Some(history.tip), Vec::from_iter(loss::losses(&history.open)));
        (history.folded() + 1..=history.tip.number).rev().map(move |number| {
            if let Some(loss) = losses.iter().find(|loss| loss.segment == number) {
                next = loss.previous.map(|hash| Tip { number: number - 1, hash });
                return (number, None);
            }
            let logged = history.sealed(number).map(|sealed| Tip { number, hash: sealed.hash });
            let tip = logged.or(next.take()).or_else(|| self.recorded(number));
            let tip = tip.map_or_else(|| below_gap(number), |tip| Ok(Some(tip)));
            let step = tip.and_then(|tip| self.step(number, tip, history, wait));
            if let Ok((summary, _)) = &step {
                next = Some(summary.previous);
                losses.extend(&summary.losses);
            }
            (number, Some(step))
        })
    }

    fn step(&self, number: u64, tip: Option<Tip>, history: &History, wait: Wait) -> Step {
        let known = self.summaries.lock().get(&number).cloned();
        if let Some(known) = known.filter(|known| tip.is_none_or(|tip| tip == known.tip)) {
            return Ok((known, None));
        }
        let found = self.find(number, tip, history, wait)?;
        let summary = Arc::new(Summary::of(&found.segment));
        self.summaries.lock().insert(number, summary.clone());
        Ok((summary, Some(found)))
    }

    pub(crate) fn read(&self, tip: Tip, history: &History) -> Result<Segment, Error> {
        Ok(self.find(tip.number, Some(tip), history, Wait::Briefly)?.segment)
    }

    /// The segment that two hosts have recorded under that number, or else the only one that has.
    fn recorded(&self, number: u64) -> Option<Tip> {
        let mut all = self.others.recorded_hashes(number);
        all.extend(self.recorded_hash(number));
        let is_most = |hash: &&_| 2 * all.iter().filter(|it| it == hash).count() > all.len();
        all.iter().find(is_most).map(|&hash| Tip { number, hash })
    }

    /// The well formed file of that number that two hosts have, or else the only one that there is.
    pub(crate) fn agreed(&self, number: u64) -> Result<Tip, Error> {
        let (mut seen, mut have_all_answered) = (Vec::new(), true);
        for copy in std::iter::once(self.disk.read(number)).chain(self.others.copies(number)) {
            match copy.map(|bytes| Segment::well_formed(number, bytes).map(|it| it.tip())) {
                Ok(Some(tip)) if seen.contains(&tip) => return Ok(tip),
                Ok(tip) => seen.extend(tip),
                Err(why) => have_all_answered &= why.kind() == ErrorKind::NotFound,
            }
        }
        match seen[..] {
            _ if !have_all_answered => Err(Error::Unavailable(number)),
            [] => Err(Error::Lost(number)),
            [only] => Ok(only),
            _ => Err(Error::Disputed(number)),
        }
    }

    /// The segment that `tip` names, or without one, any file of that number that is well formed.
    pub(crate) fn find(
        &self,
        number: u64,
        tip: Option<Tip>,
        history: &History,
        wait: Wait,
    ) -> Result<Found, Error> {
        if Interest::current().has_ended() {
            return Err(Error::Abandoned);
        }
        if let Some(segment) = history.unsaved.iter().find(|it| Some(it.tip()) == tip) {
            return Ok(Found { segment: segment.clone(), is_on_disk: false });
        }
        let take = |bytes: Vec<u8>| match tip {
            Some(tip) => Segment::verify(tip, bytes),
            None => Segment::well_formed(number, bytes),
        };
        let error = match self.disk.read(number).map(take) {
            Ok(Some(segment)) => return Ok(Found { segment, is_on_disk: true }),
            own => own.err(),
        };
        self.suspect(number, error.as_ref());
        let unreadable = error.filter(|why| why.kind() != ErrorKind::NotFound);
        let mut have_all_answered = true;
        let fetched = |copy: io::Result<Vec<u8>>| {
            take(copy.map_err(|why| have_all_answered &= why.kind() == ErrorKind::NotFound).ok()?)
        };
        let aside = tip.and_then(|tip| take(self.disk.read_aside(&aside_name(tip)).ok()?));
        let copies = || match wait {
            Wait::Briefly => self.others.copies(number),
            Wait::Patiently => self.others.copies_patiently(number),
        };
        match (aside.or_else(|| copies().find_map(fetched)), unreadable) {
            (Some(segment), _) => Ok(Found { segment, is_on_disk: false }),
            (None, Some(source)) if source.kind() != ErrorKind::TimedOut => {
                Err(Error::Unreadable { path: self.disk.path(number), source })
            }
            (None, None) if have_all_answered => Err(Error::Lost(number)),
            (None, _) => Err(Error::Unavailable(number)),
        }
    }
}
