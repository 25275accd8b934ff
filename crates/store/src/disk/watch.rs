//! Noticing that a disk has lost writes, while the member runs or while it was stopped.
//!
//! No write's safety rests on this, since every start is treated as one from an old disk. It keeps
//! the time for which a write has one copy too few short, and gives the damage a name.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use super::log::{Files, KINDS, Log, file_name};
use super::scan::files_in;
use super::{Folder, Trouble, unless_missing};
use crate::sealed;

/// What a path named, if anything. The file is held open, so that no other can get its number.
pub(super) struct Pinned {
    path: PathBuf,
    file: Option<(File, u64)>,
}

impl Pinned {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        let file = unless_missing(File::open(&path))?;
        let file = file.map(|file| file.metadata().map(|it| (file, it.ino()))).transpose()?;
        Ok(Self { path, file })
    }

    pub fn is_in_place(&self) -> io::Result<bool> {
        let now = unless_missing(fs::metadata(&self.path))?.map(|it| it.ino());
        Ok(now == self.file.as_ref().map(|(_, inode)| *inode))
    }
}

/// The log takes damage in its newest file for a torn write, and drops all after it. A count beside
/// it tells the two apart. The count is never synced, and may only be too low.
pub(super) struct Watch {
    count_path: PathBuf,
    count_file: File,
    count: u64,
    files: Files,
    newest: Pinned,
}

impl Watch {
    /// How many appends the log is known to have had.
    pub fn count(folder: &Folder) -> Result<u64, Trouble> {
        let count = unless_missing(File::open(folder.count()).and_then(sealed::read));
        match count.map_err(|error| Trouble::reading("raft/synced", error)) {
            Err(Trouble::Damaged(_)) => Ok(0),
            count => Ok(count?.unwrap_or(0)),
        }
    }

    /// The files that this log had deleted, and that a copy over an older folder has left beside it. It names
    /// none if there is also a later file than it knows, which may be of another history.
    pub fn deleted_files(folder: &Folder) -> Option<Vec<PathBuf>> {
        let (_, files): (u64, Files) = File::open(folder.count()).and_then(sealed::read).ok()?;
        let mut deleted = Vec::new();
        for (kind, (oldest, newest)) in KINDS.into_iter().zip(files) {
            let [oldest, newest] = [oldest, newest].map(|it| file_name(&folder.log(), it, kind));
            let found =
                files_in(&folder.log(), kind).ok().filter(|it| it.last() == Some(&newest))?;
            deleted.extend(found.into_iter().filter(|it| *it < oldest));
        }
        Some(deleted).filter(|it| !it.is_empty())
    }

    pub fn begin(folder: &Folder, log: &Log) -> Result<Self, Trouble> {
        let count_path = folder.count();
        let count_file =
            File::options().write(true).create(true).truncate(false).open(&count_path)?;
        let (count, files) = (log.appends(), log.files());
        count_file.write_all_at(&sealed::encode(&(count, files)), 0)?;
        Ok(Self { count_path, count_file, count, files, newest: Pinned::new(log.newest_file())? })
    }

    pub fn check(&mut self, log: &Log) -> Result<(), Trouble> {
        if self.newest.path != log.newest_file() {
            self.newest = Pinned::new(log.newest_file())?;
        }
        // A copy over the top of the files leaves their numbers, but not the count.
        let found = unless_missing(File::open(&self.count_path))?;
        let is_ours = found.and_then(|file| sealed::read(file).ok()) == Some(self.count);
        if !is_ours || self.newest.file.is_none() || !self.newest.is_in_place()? {
            return Err(Trouble::Swapped);
        }
        if (self.count, self.files) != (log.appends(), log.files()) {
            (self.count, self.files) = (log.appends(), log.files());
            self.count_file.write_all_at(&sealed::encode(&(self.count, self.files)), 0)?;
        }
        Ok(())
    }
}
