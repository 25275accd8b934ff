//! The entries and the vote, in raft-engine.

use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io};

use picket_consensus::{Damage, Entry, HardState, LogId, Write};
use raft::prelude::Entry as StoredEntry;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize};
use serde::{Deserialize, Serialize};

use super::Trouble;
use crate::sealed;

const GROUP: u64 = 1;
const STATE: &[u8] = b"state";
/// A new file holds up appends for three syncs. So one is begun after each image if a recent sync
/// took less than this. On a slower disk the files grow to their largest size.
const QUICK_SYNC: Duration = Duration::from_millis(20);
const RECENT_APPENDS: u64 = 4;
const LARGEST_FILE: ReadableSize = ReadableSize::mb(512);

/// It goes with every append, so the newest file always has it.
#[derive(Default, Serialize, Deserialize)]
struct State {
    hard: HardState,
    appends: u64,
}

struct Indexed;

impl MessageExt for Indexed {
    type Entry = StoredEntry;

    fn index(entry: &StoredEntry) -> u64 {
        entry.index
    }
}

pub(super) struct Log {
    engine: Engine,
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
    /// Cuts the newest file off at its first bad checksum, as a write that was torn requires.
    pub fn open(folder: &Path) -> Result<Self, Trouble> {
        // A full disk can leave the next file made but not begun, and it must not pass for the newest.
        for file in fs::read_dir(folder)? {
            let path = file?.path();
            if path.extension().is_some_and(|it| it == "raftlog") && path.metadata()?.len() == 0 {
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
        let engine = catch_unwind(|| Engine::open(config))
            .map_err(|_| Trouble::Damaged("raft/log has a gap".into()))?
            .map_err(|error| match error {
                Error::Io(error) => Trouble::reading("raft/log", error),
                error => error.into(),
            })?;
        let appends = state(&engine)?.appends;
        Ok(Self { engine, appends: appends.into(), last_quick_append: appends.into() })
    }

    /// The hard state, and the entries that follow the image.
    pub fn load(&self, image: LogId) -> Result<(HardState, Vec<Entry>), Trouble> {
        let hard = state(&self.engine)?.hard;
        let Some((first, last)) = self.engine.first_index(GROUP).zip(self.engine.last_index(GROUP))
        else {
            return Ok((hard, Vec::new()));
        };
        if first > image.index + 1 {
            return Err(Damage::Entry(image.index + 1).into());
        }
        let (from, mut stored) = (first.max(image.index).min(last), Vec::new());
        match self.engine.fetch_entries_to::<Indexed>(GROUP, from, last + 1, None, &mut stored) {
            Ok(_) => {}
            Err(Error::Io(error)) => return Err(Trouble::reading("raft/log", error)),
            Err(error) => return Err(unreadable(&error)),
        }
        let mut entries = stored.iter().map(Entry::from).peekable();
        if first <= image.index && entries.next_if(|entry| entry.id == image).is_none() {
            // The last process saved a leader's image, and ended before it dropped this log.
            let mut batch = LogBatch::default();
            batch.add_command(GROUP, Command::Clean);
            self.commit(batch, hard)?;
            return Ok((hard, Vec::new()));
        }
        Ok((hard, entries.collect()))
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
        self.engine.write(&mut batch, true)?;
        self.appends.store(appends, Relaxed);
        if began.elapsed() < QUICK_SYNC {
            self.last_quick_append.store(appends, Relaxed);
        }
        Ok(())
    }

    /// Frees the entries before the image's last, which stays to show that the rest follow from it.
    pub fn trim(&self, image: LogId) -> Result<(), Trouble> {
        let mut batch = LogBatch::default();
        batch.add_command(GROUP, Command::Compact { index: image.index });
        self.engine.write(&mut batch, false)?;
        let (oldest, newest) = self.engine.file_span(LogQueue::Append);
        let is_quick = self.last_quick_append.load(Relaxed) + RECENT_APPENDS > self.appends();
        if is_quick || newest - oldest >= 2 {
            self.engine.purge_manager().must_purge_all_stale();
        }
        Ok(())
    }

    /// How many appends this log has ever synced.
    pub fn appends(&self) -> u64 {
        self.appends.load(Relaxed)
    }

    pub fn newest_file(&self) -> PathBuf {
        let (_, newest) = self.engine.file_span(LogQueue::Append);
        Path::new(self.engine.path()).join(format!("{newest:016}.raftlog"))
    }
}

fn unreadable(error: &Error) -> Trouble {
    Trouble::Damaged(format!("raft/log is unreadable: {error}"))
}

fn state(engine: &Engine) -> Result<State, Trouble> {
    let Some(bytes) = engine.get(GROUP, STATE) else { return Ok(State::default()) };
    sealed::read(&bytes[..]).map_err(|error| Trouble::reading("raft/log", error))
}
