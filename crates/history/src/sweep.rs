//! Deletes the files that runs have replaced.
//!
//! A file goes only once this disk holds the whole of a committed manifest that provably has its rows.
//! That the log does not name a file is no reason: the log may be an old one.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use crate::archive::{Archive, Error};
use crate::manifest::{Folded, Manifest, Standing};
use crate::run::{Label, Run, TableId};
use crate::segment::{SEGMENT_BYTES, Segment};
use crate::state::History;

/// How long replaced files stay, for queries that are under way and for a store that is put back.
#[derive(Clone, Copy, Debug)]
pub struct Grace {
    /// The oldest go after this long.
    pub time: Duration,
    /// Or once all together take more than this.
    pub bytes: u64,
}

impl Grace {
    /// A day at 400 payments a second replaces about 7 GB.
    pub const USUAL: Self = Self { time: Duration::from_secs(24 * 60 * 60), bytes: 8 << 30 };
    /// They go at once.
    pub const NONE: Self = Self { time: Duration::ZERO, bytes: 0 };
}

impl Folded<'_> {
    /// Whether it has every row of that manifest.
    pub(crate) fn covers(&self, manifest: &Run) -> bool {
        Manifest::tip_of(manifest).is_some_and(|tip| self.includes(tip).unwrap_or(false))
    }

    /// Whether the HTLCs of any of these segments are written off, so that older files may have the last copy.
    pub(crate) fn has_lost_htlcs(&self, first: u64, last: u64) -> bool {
        self.lost_htlcs().any(|label| label.overlaps(first, last))
    }

    /// The runs of HTLCs that are written off.
    pub(crate) fn lost_htlcs(&self) -> impl Iterator<Item = Label> {
        let parts = self.parts(TableId::Penalty).iter();
        parts.filter(|it| it.standing == Standing::WrittenOff).map(|it| it.run.label)
    }

    fn roots(&self) -> impl Iterator<Item = [u8; 32]> {
        self.all_parts().iter().map(|part| part.run.root.hash)
    }
}

impl Archive {
    /// Whether this disk has every file of `folded`, by name and size.
    pub fn holds_whole(&self, folded: &Folded) -> bool {
        folded.runs().all(|run| self.shelf().seems_sound(run))
    }

    /// The manifests on this disk that may have rows that the log's lacks, as when the store has been put
    /// back. They overlap it, and each other. Only a penalty may use them.
    pub fn strays(&self, history: &History) -> Vec<Folded<'_>> {
        let mut files = self.shelf().runs_of(TableId::Manifest).unwrap_or_default();
        if let Ok(logged) = self.folded(history) {
            files.retain(|file| !logged.covers(file));
        }
        let mut strays = Vec::new();
        while let Some(newest) = files.pop() {
            let Ok(stray) = Folded::unlogged(&newest, self.shelf()) else { continue };
            if !files.is_empty() && self.holds_whole(&stray) {
                files.retain(|file| !stray.covers(file));
            }
            strays.push(stray);
        }
        strays
    }

    /// The manifests on this disk that `history`'s has replaced, oldest first.
    pub(crate) fn replaced_manifests(&self, history: &History) -> Result<Vec<Run>, Error> {
        let logged = self.folded(history)?;
        let mut files =
            self.shelf().runs_of(TableId::Manifest).map_err(|source| self.failed(source))?;
        files.retain(|file| Some(file) != history.manifest() && logged.covers(file));
        Ok(files)
    }

    /// Deletes what the manifest of `history` has replaced. **`history` must be committed.**
    pub fn sweep(&self, history: &History, grace: Grace) -> Result<(), Error> {
        let logged = self.folded(history)?;
        let Some(manifest) = logged.runs().next().filter(|_| self.holds_whole(&logged)) else {
            return Ok(());
        };
        let mut line = self.replaced_manifests(history)?;
        line.push(manifest.clone());
        let mut needed = HashSet::from_iter(logged.roots());
        self.strays(history).iter().for_each(|stray| needed.extend(stray.roots()));
        self.sweep_line(&logged, &line, &needed, grace).map_err(|source| self.failed(source))?;
        history.manifest().filter(|it| *it == manifest).map_or(Ok(()), |it| self.keep_spare(it))
    }

    /// Each of `line` replaced the one before it, and its own segments.
    fn sweep_line(
        &self,
        logged: &Folded,
        line: &[Run],
        needed: &HashSet<[u8; 32]>,
        grace: Grace,
    ) -> io::Result<()> {
        let shelf = self.shelf();
        let mut segments = self.disk.numbers()?;
        segments.retain(|&it| it <= logged.last_segment() && !logged.has_lost_htlcs(it, it));
        let all_bytes = shelf.bytes()? + (segments.len() * SEGMENT_BYTES) as u64;
        let mut spare_bytes = all_bytes.saturating_sub(logged.runs().map(Run::bytes).sum());
        let archived = logged.all_parts().iter().filter(|it| it.standing == Standing::Archived);
        for (run, time) in shelf.time_as_archived(archived.map(|part| &part.run)) {
            if spare_bytes > grace.bytes || time >= grace.time {
                let bytes = if shelf.holds(run) { run.bytes() } else { 0 };
                shelf.remove(run)?;
                spare_bytes = spare_bytes.saturating_sub(bytes);
            }
        }
        let mut previous: Option<Folded> = None;
        for file in line {
            if spare_bytes <= grace.bytes && shelf.age(file)? < grace.time {
                break;
            }
            let Ok(next) = Folded::unlogged(file, shelf) else { continue };
            for number in segments.extract_if(.., |number| *number <= file.label.last) {
                self.sweep_segment(logged, number)?;
                spare_bytes = spare_bytes.saturating_sub(SEGMENT_BYTES as u64);
            }
            let stays = HashSet::<_>::from_iter(next.roots());
            // The manifest goes last, so that a crash leaves no run that nothing lists.
            for run in Vec::from_iter(previous.iter().flat_map(Folded::runs)).into_iter().rev() {
                let (root, label) = (&run.root.hash, run.label);
                let is_salvage = label.table == TableId::Penalty
                    && logged.has_lost_htlcs(label.first, label.last);
                if !stays.contains(root) && !needed.contains(root) && !is_salvage {
                    shelf.remove(run)?;
                    spare_bytes = spare_bytes.saturating_sub(run.bytes());
                }
            }
            previous = Some(next);
        }
        Ok(())
    }

    /// A file that differs from the segment that was folded stays, since it may be another history's.
    /// So does a copy of one that is written off.
    fn sweep_segment(&self, logged: &Folded, number: u64) -> io::Result<()> {
        let tip = self.disk.read(number).map(|bytes| Segment::hashed(number, bytes).tip());
        match tip.is_ok_and(|tip| logged.includes(tip).unwrap_or(false)) {
            true => self.disk.remove(number),
            false => Ok(()),
        }
    }
}
