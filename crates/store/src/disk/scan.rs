//! Reading a disk into the page cache, the end of the log first, in steps that can be paced.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use memchr::memmem;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use super::log::{STATE, State};
use super::{Folder, unless_missing};
use crate::sealed;

/// One operation of most disks.
const STEP_BYTES: u64 = 1 << 20;
/// raft-engine's own, which ends each append.
const CHECKSUM_BYTES: usize = 4;

/// A place in the log's files where an append seems to end.
#[derive(Clone, Debug)]
pub(super) struct Cut {
    pub file: PathBuf,
    pub offset: u64,
    /// What was committed when that append was made.
    pub commit: u64,
}

pub(super) struct Scan {
    /// The log's files, oldest first, each with how much of its beginning is unread.
    log: Vec<(PathBuf, File, u64)>,
    image: Option<(File, u64)>,
    /// One for each step that held any, from the end of the log backwards.
    pub cuts: Vec<Cut>,
    buffer: Vec<u8>,
}

impl Scan {
    pub fn new(folder: &Folder) -> io::Result<Self> {
        let mut log = Vec::new();
        for path in files_in(&folder.log(), "raftlog")? {
            let (file, length) = open(&path)?;
            log.push((path, file, length));
        }
        let image = unless_missing(open(&folder.image()))?;
        Ok(Self { log, image, cuts: Vec::new(), buffer: Vec::new() })
    }

    /// Reads more of the log, and returns whether there was any.
    pub fn read_log(&mut self) -> io::Result<bool> {
        while self.log.pop_if(|(.., unread)| *unread == 0).is_some() {}
        let Some((path, file, unread)) = self.log.last_mut() else { return Ok(false) };
        read_back(file, unread, &mut self.buffer)?;
        let found = appends_in(&self.buffer).next();
        self.cuts.extend(found.map(|(end, State { hard, .. })| Cut {
            file: path.clone(),
            offset: *unread + end as u64,
            commit: hard.commit,
        }));
        Ok(true)
    }

    /// Likewise of the image.
    pub fn read_image(&mut self) -> io::Result<bool> {
        let Some((file, unread @ 1..)) = &mut self.image else { return Ok(false) };
        read_back(file, unread, &mut self.buffer).map(|()| true)
    }
}

/// The log's files of one kind, oldest first.
pub(super) fn files_in(log: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(log)?.map(|entry| Ok(entry?.path()));
    let mut paths: Vec<_> = paths.collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths.sort();
    Ok(paths)
}

/// Where each append seems to end, and its state.
pub(super) fn appends_in(bytes: &[u8]) -> impl Iterator<Item = (usize, State)> {
    memmem::find_iter(bytes, STATE).filter_map(|key| end_of_append(bytes, key))
}

/// The state of the last append that seems to end after `offset`.
pub(super) fn last_append_after(file: &File, offset: u64) -> io::Result<Option<State>> {
    let (mut unread, mut buffer) = (file.metadata()?.len(), Vec::new());
    while unread > offset {
        read_back(file, &mut unread, &mut buffer)?;
        if let Some((end, state)) = appends_in(&buffer).last() {
            return Ok((unread + end as u64 > offset).then_some(state));
        }
    }
    Ok(None)
}

/// With no read-ahead, nothing is left for the disk to do between two steps.
fn open(path: &Path) -> io::Result<(File, u64)> {
    let file = File::open(path)?;
    posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    let length = file.metadata()?.len();
    Ok((file, length))
}

/// The file may have lost its unused end since it was opened.
fn read_back(file: &File, unread: &mut u64, buffer: &mut Vec<u8>) -> io::Result<()> {
    let from = (*unread - 1) / STEP_BYTES * STEP_BYTES;
    buffer.resize((*unread - from) as usize, 0);
    let read = file.read_at(buffer, from)?;
    buffer.truncate(read);
    *unread = from;
    Ok(())
}

/// An append's last item is the key, a byte of length, and the state.
fn end_of_append(bytes: &[u8], key: usize) -> Option<(usize, State)> {
    let (length, rest) = bytes[key + STATE.len()..].split_first()?;
    let state = sealed::read(rest.get(..usize::from(*length))?).ok()?;
    Some((bytes.len() - rest.len() + usize::from(*length) + CHECKSUM_BYTES, state))
}
