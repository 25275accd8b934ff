//! raft-engine's files, with fewer operations of the disk: `journal/store-cold-start.md`.
//!
//! It is shown them from a [`Cut`] on, so that it does not read what lies before. It replays any run
//! of whole appends correctly, since it recovers its files in parallel. The files stay whole.
//!
//! On a slow disk, the room that it allocates is also filled with zeros. Syncing a block for the first
//! time costs the file system a commit of its journal, and this way one serves many appends.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

use super::log::QUICK_SYNC;
use super::scan::Cut;

/// Each file begins with this much, which is always shown.
const HEADER_BYTES: usize = 69;
/// Appends of this size leave too few others to gain from the zeros.
const LARGE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct View {
    pub cut: Option<Cut>,
    /// The engine will be closed before it begins another file. Cutting off the newest one's unused
    /// end is then not worth a sync, because the next start would do it again.
    pub is_brief: bool,
}

pub(super) struct File {
    whole: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    /// How much is left out after the header.
    hidden_bytes: usize,
    is_brief: bool,
    is_written: AtomicBool,
    is_slow: AtomicBool,
}

pub(super) struct Cursor {
    whole: <DefaultFileSystem as FileSystem>::Writer,
    file: Arc<File>,
    offset: usize,
    /// The end of the allocated room, until that is filled.
    unfilled_to: Option<usize>,
}

impl View {
    fn show(&self, whole: <DefaultFileSystem as FileSystem>::Handle, from: usize) -> File {
        let (whole, hidden_bytes) = (whole.into(), from.saturating_sub(HEADER_BYTES));
        let (is_brief, is_slow) = (self.is_brief, self.cut.is_some().into());
        File { whole, hidden_bytes, is_brief, is_written: false.into(), is_slow }
    }
}

impl FileSystem for View {
    type Handle = File;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        Ok(self.show(DefaultFileSystem.create(path)?, 0))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        let (path, whole) = (path.as_ref(), DefaultFileSystem.open(&path, permission)?);
        let from = match &self.cut {
            Some(cut) if path == cut.file => cut.offset as usize,
            Some(cut) if path < cut.file && path.extension() == cut.file.extension() => {
                whole.file_size()?
            }
            _ => 0,
        };
        Ok(self.show(whole, from))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Cursor> {
        self.new_writer(file)
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Cursor> {
        let whole = DefaultFileSystem.new_writer(file.whole.clone())?;
        Ok(Cursor { whole, file, offset: 0, unfilled_to: None })
    }
}

impl File {
    fn true_offset(&self, shown: usize) -> usize {
        if shown < HEADER_BYTES { shown } else { shown + self.hidden_bytes }
    }
}

impl Handle for File {
    /// Only a sound append after the cut proves that the cut is between two.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        match self.hidden_bytes > 0 && offset <= HEADER_BYTES {
            true => Err(io::Error::other("no append follows the cut")),
            false => self.whole.truncate(self.true_offset(offset)),
        }
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.whole.file_size()?.saturating_sub(self.hidden_bytes))
    }

    fn sync(&self) -> io::Result<()> {
        if self.is_written.swap(false, Relaxed) || !self.is_brief {
            let began = Instant::now();
            self.whole.sync()?;
            self.is_slow.store(began.elapsed() >= QUICK_SYNC, Relaxed);
        }
        Ok(())
    }
}

impl Cursor {
    /// Places the true file, and returns how many of `wanted` bytes lie there in one piece.
    fn place(&mut self, wanted: usize) -> io::Result<usize> {
        self.whole.seek(SeekFrom::Start(self.file.true_offset(self.offset) as u64))?;
        Ok(if self.offset < HEADER_BYTES { wanted.min(HEADER_BYTES - self.offset) } else { wanted })
    }
}

impl Read for Cursor {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.place(bytes.len())?;
        self.whole.read(&mut bytes[..length]).inspect(|read| self.offset += read)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.place(bytes.len())?;
        self.file.is_written.store(true, Relaxed);
        let written = self.whole.write(&bytes[..length])?;
        self.offset += written;
        let gains =
            self.file.is_slow.load(Relaxed) && self.offset > HEADER_BYTES && written < LARGE_BYTES;
        if let Some(end) = self.unfilled_to.take_if(|_| gains) {
            self.whole.write_all(&vec![0; end.saturating_sub(self.offset)])?;
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Start(offset) = to else { return Err(io::ErrorKind::Unsupported.into()) };
        self.offset = offset as usize;
        Ok(offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        (self.offset, self.unfilled_to) = (offset, None);
        self.whole.truncate(self.file.true_offset(offset))
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.whole.allocate(self.file.true_offset(offset), size)?;
        self.unfilled_to = Some(offset + size);
        Ok(())
    }
}
