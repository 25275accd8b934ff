//! The entries and the vote, in raft-engine.

use std::any::Any;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io};

use picket_consensus::{Damage, Entry, HardState, Image, LogId, Stored, Write};
use raft::prelude::Entry as StoredEntry;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize};
use serde::{Deserialize, Serialize};

use super::scan::{Cut, files_in};
use super::view::View;
use super::{Trouble, unless_missing};
use crate::sealed;

/// The extensions of raft-engine's files. It always has one of each.
pub(super) const KINDS: [&str; 2] = ["raftlog", "rewrite"];
const GROUP: u64 = 1;
pub(super) const STATE: &[u8] = b"state";
/// A new file holds up appends for three syncs. So one is begun after each image if a recent sync
/// took less than this. On a slower disk with ample room the files grow to their largest size.
pub(super) const QUICK_SYNC: Duration = Duration::from_millis(20);
const RECENT_APPENDS: u64 = 4;
const LARGEST_FILE: ReadableSize = ReadableSize::mb(512);
/// Room for the three such files that a slow disk can come to hold, and an image.
const AMPLE_BYTES: u64 = 4 * LARGEST_FILE.0;

/// It ends every append, so the newest file always has it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct State {
    pub hard: HardState,
    pub appends: u64,
}

struct Indexed;

impl MessageExt for Indexed {
    type Entry = StoredEntry;

    fn index(entry: &StoredEntry) -> u64 {
        entry.index
    }
}

pub(super) struct Log {
    folder: PathBuf,
    engine: Engine<View>,
    appends: AtomicU64,
    last_quick_append: AtomicU64,
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => Self::Io(error),
            Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_) => unreadable(&error),
            _ => Self::Io(io::Error::other(error.to_string())),
        }
    }
}

impl Log {
    /// Opens a log that is known to have `had` so many appends.
    pub fn open(folder: &Path, view: View, had: u64) -> Result<Self, Trouble> {
        let engine = open_engine(folder, view, had)?;
        let appends = state(&engine)?.appends;
        let folder = folder.to_owned();
        Ok(Self { folder, engine, appends: appends.into(), last_quick_append: appends.into() })
    }

    /// Has `read` look at the same files from an earlier `cut` on, while appends go on. raft-engine locks a folder, so
    /// the second engine gets one of empty files with the same names.
    pub fn read_from<T>(
        &self,
        cut: Option<Cut>,
        read: impl FnOnce(&Self) -> Result<T, Trouble>,
    ) -> Result<T, Trouble> {
        let (names, had) = (self.folder.with_extension("names"), self.appends());
        unless_missing(fs::remove_dir_all(&names))?;
        fs::create_dir(&names)?;
        for entry in fs::read_dir(&self.folder)? {
            fs::File::create(names.join(entry?.file_name()))?;
        }
        let view = View { cut, borrowed: Some(self.folder.clone()), ..View::default() };
        let found = read(&Self::open(&names, view, had)?)?;
        fs::remove_dir_all(&names)?;
        Ok(found)
    }

    /// The hard state, and the entries that follow the image.
    pub fn load(&self, image: Image) -> Result<Stored, Trouble> {
        self.load_span(image, self.span())
    }

    /// The same, but only up to the first entry that is damaged. It also says how.
    pub fn load_sound_part(&self, image: Image) -> Result<(Stored, Option<Trouble>), Trouble> {
        let (span, next) = (self.span(), image.at().index + 1);
        let mut indexes = span.into_iter().flat_map(|(first, last)| first.max(next)..=last);
        let (bad, damage) = indexes.find_map(|at| Some((at, self.fetch(at..=at).err()?))).unzip();
        let span = span.map(|(first, last)| (first, bad.map_or(last, |bad| bad - 1)));
        Ok((self.load_span(image, span.filter(|(first, last)| first <= last))?, damage))
    }

    fn load_span(&self, image: Image, span: Option<(u64, u64)>) -> Result<Stored, Trouble> {
        let (hard, at) = (state(&self.engine)?.hard, image.at());
        let mut stored = Stored { hard, image, ..Stored::default() };
        let Some((first, last)) = span else { return Ok(stored) };
        if first > at.index + 1 {
            return Err(Damage::Entry(at.index + 1).into());
        }
        let mut entries = self.fetch(first.max(at.index).min(last)..=last)?.into_iter().peekable();
        if first <= at.index && entries.next_if(|entry| entry.id == at).is_none() {
            // The last process saved a leader's image, and ended before it dropped this log.
            let mut batch = LogBatch::default();
            batch.add_command(GROUP, Command::Clean);
            self.commit(batch, hard)?;
        } else {
            stored.entries = entries.collect();
        }
        Ok(stored)
    }

    /// The hard state and the entries that are in view, if a write among them is committed. A log that is
    /// committed as far as the image is one that leads to it.
    pub fn load_tail(&self, image: LogId) -> Result<Option<Stored>, Trouble> {
        let hard = state(&self.engine)?.hard;
        let span = self.span().map(|(first, last)| (first.max(image.index), last));
        let Some((from, last)) = span.filter(|(from, last)| *from <= hard.commit.min(*last)) else {
            return Ok(None);
        };
        Ok(Stored::tail(hard, self.fetch(from..=last)?))
    }

    /// Whether all entries after `image` are in view.
    pub fn follows(&self, image: LogId) -> bool {
        self.span().is_none_or(|(first, _)| first <= image.index + 1)
    }

    /// The committed entries after `image`, as far as `through`.
    pub fn load_between(&self, image: LogId, through: LogId) -> Result<Vec<Entry>, Trouble> {
        match image.index < through.index {
            true => self.fetch(image.index + 1..=through.index),
            false => Ok(Vec::new()),
        }
    }

    fn span(&self) -> Option<(u64, u64)> {
        self.engine.first_index(GROUP).zip(self.engine.last_index(GROUP))
    }

    fn fetch(&self, indexes: RangeInclusive<u64>) -> Result<Vec<Entry>, Trouble> {
        let (from, to, mut stored) = (*indexes.start(), indexes.end() + 1, Vec::new());
        match self.engine.fetch_entries_to::<Indexed>(GROUP, from, to, None, &mut stored) {
            Ok(_) => Ok(stored.iter().map(Entry::from).collect()),
            Err(Error::Io(error)) => Err(Trouble::reading("raft/log", error)),
            Err(error) => Err(unreadable(&error)),
        }
    }

    /// Appends and syncs. Any image that the writes bring must have been saved.
    pub fn append(&self, writes: &[Write]) -> Result<(), Trouble> {
        let (mut batch, mut hard) = (LogBatch::default(), None);
        for write in writes {
            if write.image.is_some() {
                batch = LogBatch::default();
                batch.add_command(GROUP, Command::Clean);
            }
            let entries: Vec<_> = write.entries.iter().cloned().map(StoredEntry::from).collect();
            batch.add_entries::<Indexed>(GROUP, &entries)?;
            hard = Some(write.hard);
        }
        self.commit(batch, hard.expect("there is a write"))
    }

    fn commit(&self, mut batch: LogBatch, hard: HardState) -> Result<(), Trouble> {
        let (began, appends) = (Instant::now(), self.appends() + 1);
        batch.put(GROUP, STATE.to_vec(), sealed::encode(&State { hard, appends }))?;
        let engine = &self.engine;
        engine.write(&mut batch, true)?;
        self.appends.store(appends, Relaxed);
        if began.elapsed() < QUICK_SYNC {
            self.last_quick_append.store(appends, Relaxed);
        }
        Ok(())
    }

    /// Frees the entries before the image's last, which stays to show that the rest follow from it.
    pub fn trim(&self, image: LogId, free_bytes: u64) -> Result<(), Trouble> {
        // raft-engine takes the files that are out of view for empty ones.
        if !self.follows(image) {
            return Ok(());
        }
        let mut batch = LogBatch::default();
        batch.add_command(GROUP, Command::Compact { index: image.index });
        let engine = &self.engine;
        engine.write(&mut batch, false)?;
        let (oldest, newest) = engine.file_span(LogQueue::Append);
        let is_quick = self.last_quick_append.load(Relaxed) + RECENT_APPENDS > self.appends();
        if is_quick || newest - oldest >= 2 || free_bytes < AMPLE_BYTES {
            engine.purge_manager().must_purge_all_stale();
        }
        Ok(())
    }

    /// How many appends this log has ever synced.
    pub fn appends(&self) -> u64 {
        self.appends.load(Relaxed)
    }

    pub fn newest_file(&self) -> PathBuf {
        let (_, newest) = self.engine.file_span(LogQueue::Append);
        file_name(&self.folder, newest, KINDS[0])
    }

    pub fn files(&self) -> Files {
        [LogQueue::Append, LogQueue::Rewrite].map(|queue| self.engine.file_span(queue))
    }
}

/// The numbers of the oldest and the newest file, of each of the [`KINDS`].
pub(super) type Files = [(u64, u64); 2];

pub(super) fn file_name(log: &Path, number: u64, kind: &str) -> PathBuf {
    log.join(format!("{number:016}.{kind}"))
}

/// Cuts a torn write off the newest file. A log that is damaged or out of reach is left as it is.
fn open_engine(folder: &Path, view: View, had: u64) -> Result<Engine<View>, Trouble> {
    let out_of_reach = |error| Trouble::reading("raft/log", error);
    let is_own = view.borrowed.is_none();
    // A full disk can leave the next file made but not begun, and it must not pass for the newest.
    for path in files_in(folder, "raftlog").map_err(out_of_reach)? {
        if is_own && path.metadata().map_err(out_of_reach)?.len() == 0 {
            fs::remove_file(path)?;
        }
    }
    let config = Config {
        dir: folder.to_str().ok_or(io::Error::other("its name is not UTF-8"))?.to_owned(),
        // The node's batches are encrypted.
        batch_compression_threshold: ReadableSize(0),
        target_file_size: LARGEST_FILE,
        enable_log_recycle: false,
        ..Config::default()
    };
    let findings = view.findings.clone();
    let opened =
        catch_unwind(AssertUnwindSafe(|| Engine::open_with_file_system(config, view.into())));
    findings.check_reads().map_err(out_of_reach)?;
    let engine =
        opened.map_err(|panic| trouble_of_panic(&*panic))?.map_err(|error| match error {
            Error::Io(error) => out_of_reach(error),
            error => error.into(),
        })?;
    // What lies beyond a borrowed log's end was appended while it was read.
    let had = if is_own { had.max(findings.appends_synced().map_err(out_of_reach)?) } else { had };
    if let lost @ 1.. = had.saturating_sub(state(&engine)?.appends) {
        return Err(Trouble::Damaged(format!("raft/log has lost its last {lost} writes")));
    }
    if is_own {
        findings.cut_off_ends()?;
    }
    Ok(engine)
}

/// raft-engine panics at a gap in the entries, but also when it cannot make a thread or sync a file.
pub(super) fn trouble_of_panic(panic: &(dyn Any + Send)) -> Trouble {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no cause is given");
    match ["has a hole", "overwrite compacted"].iter().any(|gap| text.contains(gap)) {
        true => Trouble::Damaged("raft/log has a gap".into()),
        false => Trouble::Io(io::Error::other(format!("raft/log cannot be opened: {text}"))),
    }
}

fn unreadable(error: &Error) -> Trouble {
    Trouble::Damaged(format!("raft/log is unreadable: {error}"))
}

fn state(engine: &Engine<View>) -> Result<State, Trouble> {
    let Some(bytes) = engine.get(GROUP, STATE) else { return Ok(State::default()) };
    sealed::read(&bytes[..]).map_err(|error| Trouble::reading("raft/log", error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_disk_keeps_dead_log_only_while_it_has_ample_room() {
        for (free_bytes, files) in [(u64::MAX, (1, 1)), (1 << 30, (4, 5))] {
            let root = tempfile::tempdir().unwrap();
            let log = Log::open(root.path(), View::default(), 0).unwrap();
            for index in 1..=4 {
                let id = LogId { term: 1, index };
                let entries = vec![Entry { id, data: "entry".into() }];
                let (number, hard) = Default::default();
                let write = Write { number, image: None, entries, hard };
                (0..RECENT_APPENDS).for_each(|_| log.append(std::slice::from_ref(&write)).unwrap());
                log.last_quick_append.store(0, Relaxed);
                log.trim(id, free_bytes).unwrap();
            }
            assert_eq!(log.engine.file_span(LogQueue::Append), files);
        }
    }
}
