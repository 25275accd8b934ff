//! What is on this disk, whatever the log says.

use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::time::Duration;

use super::{Shelf, read_range};
use crate::run::{Run, TableId};

/// No root of a manifest or of penalty data is as long.
pub(crate) const TAIL_BYTES: u64 = 64 << 10;

impl Shelf {
    /// Every run of a table that says what it is, oldest first.
    pub(crate) fn runs_of(&self, table: TableId) -> io::Result<Vec<Run>> {
        let prefix = format!("{table}-");
        let run = |file: DirEntry| {
            let name = file.file_name().into_string().ok().filter(|it| it.starts_with(&prefix))?;
            let read = move || {
                let bytes = file.metadata()?.len();
                let tail = read_range(&file.path(), bytes.saturating_sub(TAIL_BYTES)..bytes)?;
                Ok(Run::from_tail(bytes, &tail))
            };
            self.disk.reading(read).ok()?.filter(|run| run.file_name() == name)
        };
        let mut all = Vec::from_iter(self.files()?.into_iter().filter_map(run));
        all.sort_by_key(|run| run.label);
        Ok(all)
    }

    /// The size of all its files.
    pub(crate) fn bytes(&self) -> io::Result<u64> {
        let files = self.files()?;
        self.disk.writing(|| files.iter().map(|file| Ok(file.metadata()?.len())).sum())
    }

    /// How long that run has been here.
    pub(crate) fn age(&self, run: &Run) -> io::Result<Duration> {
        self.disk
            .writing(|| Ok(fs::metadata(self.path(run))?.modified()?.elapsed().unwrap_or_default()))
    }

    /// Whether its file is here, and no read of it has failed.
    pub(crate) fn seems_sound(&self, run: &Run) -> bool {
        !self.disk.is_hung() && !self.is_flawed(run) && self.holds(run)
    }

    fn files(&self) -> io::Result<Vec<DirEntry>> {
        let folder = self.folder();
        match self.disk.reading(move || fs::read_dir(folder)?.collect::<io::Result<_>>()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            files => files,
        }
    }
}
