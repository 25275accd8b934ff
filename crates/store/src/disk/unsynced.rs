//! Only what this process wrote and synced is durable.
//!
//! When a sync fails, Linux keeps the pages in its cache, marks them clean, and reports the error
//! once. A later sync succeeds and writes nothing. So every start writes again whatever an earlier
//! process may not have synced: each append but the last was followed by a sync that succeeded.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use super::log::KINDS;
use super::scan::{appends_in, files_in};

/// No smaller than the largest page of the cache, of which no part can be dropped.
const STEP_BYTES: u64 = 2 << 20;

/// Returns the files that it wrote. These very handles must be synced: another might miss an error.
pub(super) fn write_again(log: &Path) -> io::Result<Vec<File>> {
    let mut written = Vec::new();
    for extension in KINDS {
        if let Some(newest) = files_in(log, extension)?.pop() {
            let file = File::options().read(true).write(true).open(newest)?;
            write_last_append(&file)?;
            written.push(file);
        }
    }
    Ok(written)
}

fn write_last_append(file: &File) -> io::Result<()> {
    posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    let (mut unread, mut ends, mut is_unused) = (file.metadata()?.len(), 0, true);
    while unread > 0 && ends < 2 {
        let from = (unread - 1) / STEP_BYTES * STEP_BYTES;
        // A page that failed can also hold a false idea of its blocks, so it is better read afresh.
        // This is only advice, which the kernel ignores for a page that is in use.
        posix_fadvise(file, from as _, STEP_BYTES as _, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        let mut bytes = vec![0; (unread - from) as usize];
        file.read_exact_at(&mut bytes, from)?;
        let found: Vec<_> = appends_in(&bytes).map(|(end, _)| end.min(bytes.len())).collect();
        let start = found.iter().rev().nth(1 - ends).copied().unwrap_or(0);
        let used = bytes.iter().rposition(|byte| *byte != 0).map(|last| last + 1);
        let end = if is_unused { used.max(found.last().copied()) } else { Some(bytes.len()) };
        if let Some(end) = end {
            file.write_all_at(&bytes[start..end], from + start as u64)?;
        }
        (unread, ends, is_unused) = (from, ends + found.len(), end.is_none());
    }
    Ok(())
}
