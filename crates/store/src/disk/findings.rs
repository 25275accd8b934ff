//! What raft-engine met in its files, which it would otherwise act on or forget.
//!
//! It takes anything that it cannot read in its newest file for a torn write, and cuts the file off
//! there. That may as well be a read error, or damage with sound appends behind it. So the cut is
//! only noted, and made once the log is known to have lost nothing by it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

use super::scan::last_append_after;

#[derive(Default)]
pub(super) struct Findings {
    failed_read: Mutex<Option<io::Error>>,
    has_failed_sync: AtomicBool,
    /// Where each file that seems torn is to end.
    ends: Mutex<BTreeMap<PathBuf, u64>>,
}

impl Findings {
    pub fn note_read<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            if error.kind() != io::ErrorKind::Interrupted {
                let copy = error.raw_os_error().map(io::Error::from_raw_os_error);
                *self.failed_read.lock() = Some(copy.unwrap_or(error.kind().into()));
            }
        })
    }

    /// After a read that failed, nothing that raft-engine concluded counts.
    pub fn check_reads(&self) -> io::Result<()> {
        self.failed_read.lock().take().map_or(Ok(()), Err)
    }

    pub fn note_sync(&self, outcome: io::Result<()>) -> io::Result<()> {
        outcome.inspect_err(|_| self.has_failed_sync.store(true, SeqCst))
    }

    /// Two threads sync the log, and the kernel reports a failure to only one of them.
    pub fn check_syncs(&self) -> io::Result<()> {
        match self.has_failed_sync.load(SeqCst) {
            true => Err(io::Error::other("an earlier sync of raft/log failed")),
            false => Ok(()),
        }
    }

    pub fn note_end(&self, file: &Path, end: u64) {
        self.ends.lock().insert(file.to_owned(), end);
    }

    pub fn end_of(&self, file: &Path) -> Option<u64> {
        self.ends.lock().get(file).copied()
    }

    /// How many appends were synced, by what lies beyond the ends: all before the last that is there.
    pub fn appends_synced(&self) -> io::Result<u64> {
        self.ends.lock().iter().try_fold(0, |most, (path, end)| {
            let last = last_append_after(&File::open(path)?, *end)?;
            Ok(last.map_or(0, |state| state.appends.saturating_sub(1)).max(most))
        })
    }

    /// The next append's sync makes it durable.
    pub fn cut_off_ends(&self) -> io::Result<()> {
        let mut ends = std::mem::take(&mut *self.ends.lock()).into_iter();
        ends.try_for_each(|(path, end)| File::options().write(true).open(path)?.set_len(end))
    }
}
