//! The image file: [`sealed`] values, which are the format, a [`Header`], and each record in key order.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Instant;

use picket_consensus::{Image, LogId};
use picket_format::Level;
use serde::{Deserialize, Serialize};

use super::log::QUICK_SYNC;
use super::{Folder, Trouble, format, rest_after, unless_missing};
use crate::sealed;

/// A sync of the log may have to wait for all that is on its way to the disk, so that stays small.
const STEP_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    Hurried,
    /// Nothing waits for it, so a slow disk is mostly left to the commits.
    Leisurely,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    owner: String,
    pub at: LogId,
    digest: u64,
    records: u64,
}

/// Writes and syncs the file, or leaves none.
pub(super) fn write(
    folder: &Folder,
    path: &Path,
    image: &Image,
    level: Level,
    pace: Pace,
) -> Result<(), Trouble> {
    let write = || {
        let mut out = BufWriter::with_capacity(STEP_BYTES, Paced(File::create(path)?, pace));
        let (owner, records) = (folder.owner.clone(), image.records().len() as u64);
        let header = Header { owner, at: image.at(), digest: image.digest(), records };
        out.write_all(&[sealed::encode(&format::of(level)), sealed::encode(&header)].concat())?;
        for record in image.records() {
            out.write_all(&sealed::encode(record?))?;
        }
        out.flush()?;
        Ok(out.get_ref().0.sync_data()?)
    };
    write().inspect_err(|_| _ = fs::remove_file(path))
}

/// A disk that has no image gives the empty one.
pub(super) fn load(folder: &Folder) -> Result<Image, Trouble> {
    let Some((_, header, file)) = open(folder)? else { return Ok(Image::default()) };
    let mut input = BufReader::with_capacity(STEP_BYTES, file);
    let records = (0..header.records).map(|_| sealed::read(&mut input).map_err(unreadable));
    let records: Vec<_> = records.collect::<Result<_, _>>()?;
    Ok(Image::assemble(header.at, header.digest, records)?)
}

/// Reads as far as the first record.
pub(super) fn open(folder: &Folder) -> Result<Option<(Level, Header, File)>, Trouble> {
    let Some(mut input) = unless_missing(File::open(folder.image())).map_err(unreadable)? else {
        return Ok(None);
    };
    let path = folder.store.display();
    let format: u32 = sealed::read(&mut input).map_err(unreadable)?;
    let Some(level) = format::level(format) else {
        return Err(Trouble::Foreign(format!(
            "{path} has format {format}, but this version of Picket reads up to format {}; \
             upgrade this host",
            format::of(Level::NEWEST)
        )));
    };
    let header: Header = sealed::read(&mut input).map_err(unreadable)?;
    if header.owner != folder.owner {
        return Err(Trouble::Foreign(format!(
            "{path} is another cluster's or host's store ({}), not this one's ({}); \
             correct `data_dir` or `cluster.arbiters`, or move that folder away",
            header.owner, folder.owner
        )));
    }
    Ok(Some((level, header, input)))
}

fn unreadable(error: io::Error) -> Trouble {
    Trouble::reading("raft/image", error)
}

/// Sends each write to the disk before it takes the next.
struct Paced(File, Pace);

impl Write for Paced {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (written, began) = (self.0.write(bytes)?, Instant::now());
        let how = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes no pointer, and the file is open.
        if unsafe { libc::sync_file_range(self.0.as_raw_fd(), 0, 0, how) } != 0 {
            return Err(io::Error::last_os_error());
        }
        if self.1 == Pace::Leisurely && began.elapsed() >= QUICK_SYNC {
            rest_after(began);
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
