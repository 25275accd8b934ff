//! A member's disk.
//!
//! ```text
//! store/raft/image    all keys and values as of one entry, and whose they are
//! store/raft/log/     the entries since, and the vote
//! store/raft/log.names/  empty files, for a moment after a slow start
//! store/raft/synced   how many writes the log had a moment ago, and in which files
//! store/damaged/N/    each `raft/` that was set aside, with its `reason`
//! ```

mod findings;
mod folder;
mod format;
mod image;
mod loading;
mod log;
mod salvage;
mod scan;
#[cfg(test)]
mod tests;
mod threads;
mod unsynced;
mod view;
mod watch;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{fs, thread};

use parking_lot::Mutex;
use picket_consensus::{Damage, Entry, Image, LogId, Stored, Write, level_in};
use picket_format::{ClusterLevel, Level};

pub use self::folder::{Folder, check_cluster, found, init, is_founded, level_on_disk};
use self::image::Pace;
use self::loading::{Tail, Unread};
use self::log::{KINDS, Log};
pub use self::salvage::{Salvage, disks_set_aside, salvage};
pub use self::threads::Threads;
use self::view::View;
use self::watch::{Pinned, Watch};

/// A member neither starts nor saves an image unless it leaves this much free for the log.
const SPARE_BYTES: u64 = 16 << 20;

/// Why a disk cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    /// It must be set aside.
    #[error("{0}")]
    Damaged(String),
    /// The device or the file system reports an error, which may pass.
    #[error("the disk reports an error for {0}: {1}")]
    Unreadable(&'static str, io::Error),
    /// It must be left alone.
    #[error("{0}")]
    Foreign(String),
    #[error("the disk is full; free at least {} MB under `data_dir`", .0.div_ceil(1 << 20))]
    Full(u64),
    #[error("the store's files were removed or replaced under the running member")]
    Swapped,
    #[error("an image has appeared on the empty disk, so the member starts again")]
    Filled,
    #[error("cannot use the store's folder under `data_dir`: {0}")]
    Io(#[from] io::Error),
}

impl From<Damage> for Trouble {
    fn from(damage: Damage) -> Self {
        Self::Damaged(damage.to_string())
    }
}

impl Trouble {
    /// Tells a file that is damaged from one that is out of reach for now.
    fn reading(what: &'static str, error: io::Error) -> Self {
        match (error.kind(), error.raw_os_error()) {
            (ErrorKind::InvalidData | ErrorKind::UnexpectedEof, _) => {
                Self::Damaged(format!("{what} is unreadable: {error}"))
            }
            (_, Some(libc::EIO | libc::EBADMSG)) => Self::Unreadable(what, error),
            _ => Self::Io(error),
        }
    }
}

pub struct Disk {
    folder: Folder,
    log: Log,
    /// Held while an image is saved and the log is trimmed to it. Appending does not take it.
    saved: Mutex<Saved>,
    /// The level of what the member stores. It must be raised before a write that needs it.
    pub level: ClusterLevel,
    /// The level that the image file names.
    stamped: ClusterLevel,
    /// Held while that file is stamped or renamed over.
    stamping: Mutex<()>,
    watch: Mutex<Watch>,
    unread: Option<Unread>,
    /// Whether the store waits for what is unread.
    is_awaited: Arc<AtomicBool>,
}

struct Saved {
    at: LogId,
    file: Pinned,
}

impl Disk {
    /// Opens the disk, or makes an empty one. All that it returns has been synced. If the disk takes
    /// longer than `patience` to read, that may be only the end of the log.
    pub fn open(folder: Folder, patience: Duration) -> Result<(Self, Stored), Trouble> {
        let deleted = Watch::deleted_files(&folder);
        let open = || Self::open_as_it_is(folder.clone(), patience);
        match (open(), deleted) {
            (Err(Trouble::Damaged(_)), Some(deleted)) => {
                // A disk that is damaged all the same is kept whole.
                let hidden =
                    |file: &Path| folder.raft().join(file.file_name().expect("it is a file"));
                let hide =
                    |file: &PathBuf| unless_missing(fs::rename(file, hidden(file))).map(drop);
                deleted.iter().try_for_each(hide)?;
                let opened = open();
                for file in &deleted {
                    unless_missing(match opened {
                        Ok(_) => fs::remove_file(hidden(file)),
                        Err(_) => fs::rename(hidden(file), file),
                    })?;
                }
                opened
            }
            (opened, _) => opened,
        }
    }

    fn open_as_it_is(folder: Folder, patience: Duration) -> Result<(Self, Stored), Trouble> {
        fs::create_dir_all(folder.log())?;
        unless_missing(fs::remove_file(folder.draft()))?;
        folder.check_room(0)?;
        let file = Pinned::new(folder.image())?;
        let had = Watch::count(&folder)?;
        let written = unsynced::write_again(&folder.log())
            .map_err(|error| Trouble::reading("raft/log", error))?;
        let (tail, log) = thread::scope(|scope| {
            let syncing =
                (written.len() == KINDS.len()).then(|| scope.spawn(|| folder.sync(&written)));
            let opened = match loading::open_tail(&folder, patience, had)? {
                Some(Tail { log, stored, unread }) => (Some((stored, unread)), log),
                None => (None, Log::open(&folder.log(), View::default(), had)?),
            };
            match syncing {
                Some(it) => it.join().map_err(|_| io::Error::other("no thread is left"))??,
                // raft-engine has only now made its files.
                None => folder.sync(&unsynced::write_again(&folder.log())?)?,
            }
            Ok::<_, Trouble>(opened)
        })?;
        let watch = Mutex::new(Watch::begin(&folder, &log)?);
        let (stored, unread) = match tail {
            Some((stored, unread)) => (stored, Some(unread)),
            None => (log.load(image::load(&folder)?)?, None),
        };
        let at = unread.as_ref().map_or(stored.image.at(), |unread| unread.image);
        let (saved, is_awaited) = (Mutex::new(Saved { at, file }), Arc::default());
        let stamped = image::open(&folder)?.map(|(level, ..)| level).unwrap_or_default();
        let level = stamped.into();
        raise_level(&level, Some(&stored.image), &stored.entries);
        let (stamped, stamping) = (stamped.into(), Mutex::default());
        Ok((
            Self { folder, log, saved, level, stamped, stamping, watch, unread, is_awaited },
            stored,
        ))
    }

    /// Makes the writes durable, with one sync unless they bring an image.
    fn write(&self, writes: &[Write]) -> Result<(), Trouble> {
        let Some(image) = writes.iter().rev().find_map(|write| write.image.as_ref()) else {
            self.stamp()?;
            return self.log.append(writes);
        };
        let mut saved = self.saved.lock();
        self.replace_image(&mut saved, image, Pace::Hurried)?;
        self.log.append(writes)
    }

    /// Shuts older programs out before the log gets anything that they would take for damage.
    fn stamp(&self) -> io::Result<()> {
        let level = self.level.get();
        if !self.stamped.allows(level) {
            let _stamping = self.stamping.lock();
            // An empty disk gets its level with its first image.
            if unless_missing(format::stamp(&self.folder.image(), level))?.is_some() {
                self.stamped.raise_to(level);
            }
        }
        Ok(())
    }

    /// Saves the member's own image, and frees the log before it.
    fn save(&self, image: &Image) -> Result<(), Trouble> {
        let mut saved = self.saved.lock();
        if image.at() > saved.at {
            self.replace_image(&mut saved, image, Pace::Leisurely)?;
            self.log.trim(image.at(), self.folder.free_bytes()?.unwrap_or(0))?;
        }
        Ok(())
    }

    fn replace_image(&self, saved: &mut Saved, image: &Image, pace: Pace) -> Result<(), Trouble> {
        self.folder.check_room(image.size_bytes())?;
        let level = self.level.get();
        image::write(&self.folder, &self.folder.draft(), image, level, pace)?;
        let _stamping = self.stamping.lock();
        if self.stamped.get() > level {
            format::stamp(&self.folder.draft(), self.stamped.get())?;
        }
        fs::rename(self.folder.draft(), self.folder.image())?;
        folder::sync(&self.folder.raft())?;
        self.stamped.raise_to(level);
        *saved = Saved { at: image.at(), file: Pinned::new(self.folder.image())? };
        Ok(())
    }

    /// Fails if the files that the member writes are no longer the ones that a restart would read.
    fn check(&self) -> Result<(), Trouble> {
        let Some(saved) = self.saved.try_lock() else { return Ok(()) };
        match saved.file.is_in_place()? {
            true => self.watch.lock().check(&self.log),
            false if saved.at == LogId::default() => Err(Trouble::Filled),
            false => Err(Trouble::Swapped),
        }
    }
}

/// Raises `level` to that of an image and of entries, which are not read once it is the newest.
pub fn raise_level(level: &ClusterLevel, image: Option<&Image>, entries: &[Entry]) {
    if !level.allows(Level::NEWEST) {
        level.raise_to(level_in(image, entries));
    }
}

/// Has work that no commit waits for take a fifth of the disk's time.
fn rest_after(step_began: Instant) {
    thread::sleep((4 * step_began.elapsed()).min(Duration::from_millis(500)));
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
