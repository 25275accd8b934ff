//! raft-engine's files, with fewer operations of the disk: `journal/store-cold-start.md`.
//!
//! It is shown them from a [`Cut`] on, so that it does not read what lies before. It replays any run
//! of whole appends correctly, since it recovers its files in parallel. The files stay whole.
//!
//! On a slow disk, the room that it allocates is also filled with zeros. Syncing a block for the first
//! time costs the file system a commit of its journal, and this way one serves many appends.

use std::fs;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, fallocate};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::findings::Findings;
use super::log::QUICK_SYNC;
use super::scan::{Cut, last_append_after};

/// Each file begins with this much, which is always shown.
const HEADER_BYTES: usize = 69;
/// Appends of this size leave too few others to gain from the zeros.
const LARGE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct View {
    pub cut: Option<Cut>,
    /// Another engine's folder, whose files are shown in place of this one's, and only read.
    pub borrowed: Option<PathBuf>,
    pub findings: Arc<Findings>,
}

pub(super) struct File {
    whole: fs::File,
    path: PathBuf,
    /// How much is left out after the header.
    hidden_bytes: usize,
    is_newest: bool,
    is_borrowed: bool,
    is_slow: AtomicBool,
    findings: Arc<Findings>,
}

pub(super) struct Cursor {
    file: Arc<File>,
    offset: usize,
    /// The end of the allocated room, until that is filled.
    unfilled_to: Option<usize>,
}

impl View {
    fn show(&self, whole: fs::File, path: &Path, from: u64, is_newest: bool) -> File {
        File {
            whole,
            path: path.to_owned(),
            hidden_bytes: (from as usize).saturating_sub(HEADER_BYTES),
            is_newest,
            is_borrowed: self.borrowed.is_some(),
            is_slow: self.cut.is_some().into(),
            findings: self.findings.clone(),
        }
    }
}

impl FileSystem for View {
    type Handle = File;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        let path = path.as_ref();
        // An earlier try may have made the file and its header, but no more.
        let mut options = fs::File::options();
        let whole = options.read(true).write(true).create(true).truncate(false).open(path)?;
        match whole.metadata()?.len() > HEADER_BYTES as u64 {
            true => Err(ErrorKind::AlreadyExists.into()),
            false => Ok(self.show(whole, path, 0, true)),
        }
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        let (path, is_newest) = (path.as_ref(), permission == Permission::ReadWrite);
        let borrowed = self.borrowed.as_ref().zip(path.file_name()).map(|(it, name)| it.join(name));
        let (path, writes) = (borrowed.as_deref().unwrap_or(path), is_newest && borrowed.is_none());
        let whole = fs::File::options().read(true).write(writes).open(path)?;
        let from = match &self.cut {
            Some(cut) if path == cut.file => cut.offset,
            Some(cut) if path < cut.file && path.extension() == cut.file.extension() => {
                whole.metadata()?.len()
            }
            _ => 0,
        };
        Ok(self.show(whole, path, from, is_newest))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Cursor> {
        self.new_writer(file)
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0, unfilled_to: None })
    }
}

impl File {
    fn true_offset(&self, shown: usize) -> u64 {
        (if shown < HEADER_BYTES { shown } else { shown + self.hidden_bytes }) as u64
    }
}

impl Handle for File {
    /// Only a replay calls this, for what it takes to be a torn write.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let damaged = |what| Err(io::Error::new(ErrorKind::InvalidData, what));
        if self.hidden_bytes > 0 && offset == HEADER_BYTES {
            // Only a sound append after the cut proves that the cut is between two.
            Err(io::Error::other("no append follows the cut"))
        } else if !self.is_newest {
            damaged("the last append of an older file does not match its checksum")
        } else if offset >= HEADER_BYTES {
            self.findings.note_end(&self.path, self.true_offset(offset));
            Ok(())
        } else if last_append_after(&self.whole, 0)?.is_some() {
            damaged("a file with appends has lost its header")
        } else {
            self.whole.set_len(0)
        }
    }

    fn file_size(&self) -> io::Result<usize> {
        let size = match self.findings.end_of(&self.path) {
            Some(end) => end,
            None => self.findings.note_read(self.whole.metadata())?.len(),
        };
        Ok((size as usize).saturating_sub(self.hidden_bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.findings.check_syncs()?;
        if !self.is_borrowed {
            let began = Instant::now();
            self.findings.note_sync(self.whole.sync_data())?;
            self.is_slow.store(began.elapsed() >= QUICK_SYNC, Relaxed);
        }
        Ok(())
    }
}

impl Cursor {
    /// The place in the true file, and how many of `wanted` bytes lie there in one piece.
    fn place(&self, wanted: usize) -> (u64, usize) {
        let room = if self.offset < HEADER_BYTES { HEADER_BYTES - self.offset } else { wanted };
        (self.file.true_offset(self.offset), wanted.min(room))
    }
}

impl Read for Cursor {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (place, length) = self.place(bytes.len());
        let read = self.file.whole.read_at(&mut bytes[..length], place);
        self.file.findings.note_read(read).inspect(|read| self.offset += read)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.findings.check_syncs()?;
        let (place, length) = self.place(bytes.len());
        self.file.whole.write_all_at(&bytes[..length], place)?;
        self.offset += length;
        let gains =
            self.file.is_slow.load(Relaxed) && self.offset > HEADER_BYTES && length < LARGE_BYTES;
        if let Some(end) = self.unfilled_to.take_if(|_| gains) {
            let zeros = vec![0; end.saturating_sub(self.offset)];
            self.file.whole.write_all_at(&zeros, place + length as u64)?;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Start(offset) = to else { return Err(ErrorKind::Unsupported.into()) };
        self.offset = offset as usize;
        Ok(offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        (self.offset, self.unfilled_to) = (offset, None);
        self.file.whole.set_len(self.file.true_offset(offset))
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.findings.check_syncs()?;
        let place = self.file.true_offset(offset);
        match fallocate(&self.file.whole, FallocateFlags::empty(), place as _, size as _) {
            Ok(()) | Err(Errno::EOPNOTSUPP) => self.unfilled_to = Some(offset + size),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}
