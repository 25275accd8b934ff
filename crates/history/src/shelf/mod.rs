//! The files of the runs on this host's disk, which may be missing, old or damaged.

mod contents;
mod copying;
mod mending;
mod reading;
mod stock;
mod window;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use tempfile::NamedTempFile;

pub(crate) use self::contents::TAIL_BYTES;
use self::reading::ReadAhead;
use self::stock::Findings;
pub use self::stock::Stock;
use crate::disk::{self, Disk};
use crate::run::{Blocks, Cause, Pointer, Run, Verified};
use crate::{Error, OtherHosts};

const RUNS: &str = "runs";
const DRAFTS: &str = "drafts";
/// More unsynced bytes would hold up the syncs of the store's member on the same disk.
const SYNC_EVERY_BYTES: u64 = 8 << 20;
/// The most that one read gives another machine. No block or segment is as long.
pub const MOST_READ_BYTES: u64 = 16 << 20;

/// This host's runs. As [`Blocks`] it reads its disk, and then asks the other machines.
pub struct Shelf {
    disk: Arc<Disk>,
    others: Arc<dyn OtherHosts>,
    read_ahead: ReadAhead,
    findings: Mutex<Findings>,
    old_drafts: Once,
}

/// A run's file while it is written. Unless it is [kept](Shelf::keep), it is deleted.
pub struct Draft {
    disk: Arc<Disk>,
    file: NamedTempFile,
    unsynced_bytes: u64,
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.disk.writing(|| {
            if self.unsynced_bytes >= SYNC_EVERY_BYTES {
                self.file.as_file().sync_data()?;
                self.unsynced_bytes = 0;
            }
            self.file.write(bytes).inspect(|written| self.unsynced_bytes += *written as u64)
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Run {
    /// What its file is called, on every machine.
    pub fn file_name(&self) -> String {
        let (label, hash) = (self.label, disk::label(&self.root.hash));
        format!("{}-{:010}-{:010}-{hash}.run", label.table, label.first, label.last)
    }
}

impl Shelf {
    pub(crate) fn new(disk: Arc<Disk>, others: Arc<dyn OtherHosts>) -> Self {
        let (read_ahead, findings) = Default::default();
        Self { disk, others, read_ahead, findings, old_drafts: Once::new() }
    }

    /// Where the runs' files are.
    pub fn folder(&self) -> PathBuf {
        self.disk.folder.join(RUNS)
    }

    /// Where that run's file is, if this host has it.
    pub fn path(&self, run: &Run) -> PathBuf {
        self.folder().join(run.file_name())
    }

    /// Begins a file.
    pub fn draft(&self) -> io::Result<Draft> {
        let folder = self.disk.folder.join(DRAFTS);
        self.disk.writing(|| {
            self.old_drafts.call_once(|| _ = fs::remove_dir_all(&folder));
            fs::create_dir_all(&folder)?;
            let file = NamedTempFile::new_in(&folder)?;
            Ok(Draft { disk: self.disk.clone(), file, unsynced_bytes: 0 })
        })
    }

    /// Syncs `draft`, reads all of it back, and only then gives it the name of `run`.
    pub fn keep(&self, Draft { file, .. }: Draft, run: &Run) -> io::Result<()> {
        self.disk.writing(|| file.as_file().sync_all())?;
        let blocks = file.as_file();
        if run.pointers(blocks).try_for_each(|block| blocks.get(run, &block?).map(drop)).is_err() {
            return Err(io::Error::other("a file does not read back as it was written"));
        }
        self.put_in_place(file.path(), run)?;
        self.findings.lock().made(run);
        Ok(())
    }

    /// Whether a file of its name and size is here. Only a read tells whether that is sound.
    pub fn holds(&self, run: &Run) -> bool {
        self.writing(|| fs::metadata(self.path(run))).is_ok_and(|file| file.len() == run.bytes())
    }

    /// Deletes its file, if that is here.
    pub fn remove(&self, run: &Run) -> io::Result<()> {
        self.disk.writing(|| match fs::remove_file(self.path(run)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })
    }

    /// Those bytes of a file, or as many as it has, unverified.
    pub fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let path = file_in(&self.folder(), name)?;
        self.disk.reading(move || read_range(&path, bytes))
    }

    /// The same for another machine, which has its own deadline. A hung disk may keep this thread.
    pub fn serve(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.disk.reading_here(|| read_range(&file_in(&self.folder(), name)?, bytes))
    }

    fn put_in_place(&self, synced: &Path, run: &Run) -> io::Result<()> {
        self.disk.writing(|| {
            fs::create_dir_all(self.folder())?;
            fs::rename(synced, self.path(run))?;
            self.folder().ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())
        })
    }

    fn writing<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> Result<T, Error> {
        self.disk.writing(operation).map_err(|source| self.failed(source))
    }

    fn failed(&self, source: io::Error) -> Error {
        Error::Disk { path: self.disk.folder.clone(), source }
    }
}

/// One run's file, with no other copy to turn to.
impl Blocks for File {
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error> {
        let mut bytes = vec![0; block.length as usize];
        let read = std::os::unix::fs::FileExt::read_exact_at(self, &mut bytes, block.offset);
        read.ok().and_then(|()| block.verify(bytes)).ok_or_else(|| run.gap(Cause::Unavailable))
    }
}

/// The file that another machine names. No name leads out of `folder`.
pub(crate) fn file_in(folder: &Path, name: &str) -> io::Result<PathBuf> {
    let is_plain = Path::new(name).file_name().is_some_and(|last| last == name);
    let refusal = || io::Error::new(ErrorKind::InvalidInput, "that is not the name of a file");
    is_plain.then(|| folder.join(name)).ok_or_else(refusal)
}

pub(crate) fn read_range(path: &Path, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let length = bytes.end.saturating_sub(bytes.start).min(MOST_READ_BYTES);
    let (mut file, mut read) = (File::open(path)?, Vec::with_capacity(length as usize));
    file.seek(SeekFrom::Start(bytes.start))?;
    file.take(length).read_to_end(&mut read)?;
    Ok(read)
}
