//! A start does not wait for a slow disk to be read. The member votes from the end of its log, and
//! is given the rest later: `journal/store-cold-start.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use picket_consensus::{Entry, Image, LogId, Stored};

use super::log::Log;
use super::scan::Scan;
use super::view::View;
use super::{Disk, Folder, Trouble, image, rest_after};

/// How many cuts back the end of the log is taken to begin, in turn. Each is a megabyte or more.
const TAILS: [usize; 3] = [3, 8, 32];
/// The entries of an append can run this many cuts ahead of what it says is committed.
const SLACK_CUTS: usize = 4;

/// What is still to be read, which ends with the entry `through`.
pub struct Unread {
    scan: Scan,
    pub(super) image: LogId,
    through: LogId,
}

pub(super) struct Tail {
    pub log: Log,
    pub stored: Stored,
    pub unread: Unread,
}

/// Opens the end of the log, unless the whole disk can be read within `patience`, or has to be.
pub(super) fn open_tail(
    folder: &Folder,
    patience: Duration,
    had: u64,
) -> Result<Option<Tail>, Trouble> {
    let deadline = Instant::now() + patience;
    let Some((_, header, _)) = image::open(folder)? else { return Ok(None) };
    let mut scan = Scan::new(folder).map_err(unreadable)?;
    while Instant::now() < deadline {
        if !(scan.read_log().map_err(unreadable)? || scan.read_image().map_err(unreadable)?) {
            return Ok(None);
        }
    }
    for cuts in TAILS {
        while scan.cuts.len() < cuts && scan.read_log().map_err(unreadable)? {}
        let cut = scan.cuts.get(cuts - 1).cloned();
        let is_whole = cut.is_none();
        // Whatever is wrong shows again when more is read.
        let view = View { cut, ..View::default() };
        if let Ok(log) = Log::open(&folder.log(), view, had)
            && let Ok(Some(stored)) = log.load_tail(header.at)
        {
            let through = stored.unread.expect("it is a tail");
            let unread = Unread { scan, image: header.at, through };
            return Ok(Some(Tail { log, stored, unread }));
        }
        if is_whole {
            break;
        }
    }
    Ok(None)
}

impl Disk {
    /// The image and the entries after it that the start left out. No image may be saved before this.
    pub(super) fn load_rest(&self, unread: Unread) -> Result<(Image, Vec<Entry>), Trouble> {
        let Unread { mut scan, image, through } = unread;
        let cut_before_image = |scan: &Scan| {
            scan.cuts.iter().filter(|cut| cut.commit < image.index).nth(SLACK_CUTS).cloned()
        };
        while cut_before_image(&scan).is_none() && self.paced(|| scan.read_log())? {}
        while self.paced(|| scan.read_image())? {}

        // A leader's image may have replaced ours meanwhile.
        let _saved = self.saved.lock();
        let image = image::load(&self.folder)?;
        let load = |log: &Log| log.load_between(image.at(), through);
        let load_if_in_view = |log: &Log| log.follows(image.at()).then(|| load(log)).transpose();
        let entries = match self.log.read_from(cut_before_image(&scan), load_if_in_view)? {
            Some(entries) => entries,
            None => self.log.read_from(None, load)?,
        };
        Ok((image, entries))
    }

    /// Leaves the disk to the commits, unless they are waiting for what it holds.
    fn paced(&self, read: impl FnOnce() -> std::io::Result<bool>) -> Result<bool, Trouble> {
        let began = Instant::now();
        let has_read = read().map_err(unreadable)?;
        if !self.is_awaited.load(Relaxed) {
            rest_after(began);
        }
        Ok(has_read)
    }
}

fn unreadable(error: std::io::Error) -> Trouble {
    Trouble::reading("raft", error)
}
