//! Earlier states of a data directory, each taken in an instant while its processes run on.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{self, File, Metadata, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::preimage::Preimage;

/// How often a snapshot is taken while the time of the faults is not yet known.
const SNAPSHOT_EVERY: Duration = Duration::from_millis(500);

struct Snapshot {
    at: Instant,
    /// Parents come before their children.
    entries: Vec<(PathBuf, Metadata)>,
    /// By inode, the changes up to the next snapshot.
    preimages: HashMap<u64, Preimage>,
}

pub(super) struct Past {
    directory: PathBuf,
    /// Holds a hard link to each file of each snapshot, so that deleting it loses nothing.
    links: PathBuf,
    /// When each `old_disk` fault strikes after the start of the load, and the age that it needs.
    wanted: Vec<(Duration, Duration)>,
    load_start: Option<Instant>,
    snapshots: Vec<Snapshot>,
}

impl Past {
    pub(super) fn new(directory: &Path, wanted: Vec<(Duration, Duration)>) -> io::Result<Self> {
        let links = directory.with_extension("past");
        fs::create_dir_all(&links)?;
        let directory = directory.to_owned();
        Ok(Self { directory, links, wanted, load_start: None, snapshots: Vec::new() })
    }

    pub(super) fn begin_load(&mut self, start: Instant) {
        self.load_start = Some(start);
    }

    /// Call this before `bytes` of a file are overwritten or cut off.
    pub(super) fn preserve(
        &mut self,
        inode: u64,
        file: &File,
        bytes: Range<u64>,
    ) -> io::Result<()> {
        let Some(latest) = self.snapshots.last_mut() else { return Ok(()) };
        match latest.preimages.entry(inode) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Preimage::of(file)?),
        }
        .preserve(file, bytes)
    }

    /// Takes a snapshot if a fault may need one of about now, and drops those that none needs.
    pub(super) fn remember_if_due(&mut self) -> io::Result<()> {
        let now = Instant::now();
        let Some(longest) = self.wanted.iter().map(|&(_, age)| age).max() else { return Ok(()) };
        let last = self.snapshots.last().map(|snapshot| snapshot.at);
        let is_due = match (self.load_start, last) {
            (_, None) => true,
            (None, Some(last)) => now - last >= SNAPSHOT_EVERY,
            (Some(start), Some(last)) => self.wanted.iter().any(|&(at, age)| {
                // The next call may come too late, so one is taken a round ahead.
                let needed = (start + at).checked_sub(age + crate::hosts::TEND_EVERY);
                needed.is_some_and(|needed| last < needed && needed <= now)
            }),
        };
        if is_due {
            self.take_snapshot(now)?;
        }
        // A fault strikes, and rolls the disk back, a little after its time.
        let horizon = longest + Duration::from_secs(5);
        while self.snapshots.get(1).is_some_and(|next| now - next.at > horizon) {
            self.snapshots.remove(0);
        }
        Ok(())
    }

    fn take_snapshot(&mut self, at: Instant) -> io::Result<()> {
        let mut entries = Vec::new();
        for entry in walkdir::WalkDir::new(&self.directory).min_depth(1) {
            let entry = entry?;
            let metadata = entry.metadata()?;
            let link = self.links.join(metadata.ino().to_string());
            if metadata.is_file() && !link.exists() {
                fs::hard_link(entry.path(), link)?;
            }
            entries.push((entry.into_path(), metadata));
        }
        self.snapshots.push(Snapshot { at, entries, preimages: HashMap::new() });
        Ok(())
    }

    /// Refills the emptied `folder` from the snapshot nearest to `age` before `fault`, and returns
    /// that snapshot's time.
    pub(super) fn restore(
        &self,
        folder: &Path,
        fault: Instant,
        age: Duration,
    ) -> io::Result<Instant> {
        // A snapshot from after the fault would roll nothing back.
        let before = self.snapshots.partition_point(|snapshot| snapshot.at <= fault);
        let error = |snapshot: &Snapshot| (fault - snapshot.at).abs_diff(age);
        let index = (0..before).min_by_key(|&index| error(&self.snapshots[index]));
        let since = &self.snapshots[index.unwrap_or(0)..];
        let snapshot = since.first().ok_or(io::Error::other("no old_disk fault was announced"))?;
        for (path, metadata) in snapshot.entries.iter().filter(|(path, _)| path.starts_with(folder))
        {
            if metadata.is_dir() {
                fs::create_dir_all(path)?;
                fs::set_permissions(path, metadata.permissions())?;
                continue;
            }
            fs::copy(self.links.join(metadata.ino().to_string()), path)?;
            let copy = OpenOptions::new().write(true).open(path)?;
            for later in since.iter().rev() {
                later.preimages.get(&metadata.ino()).map_or(Ok(()), |old| old.restore(&copy))?;
            }
            copy.set_modified(metadata.modified()?)?;
        }
        Ok(snapshot.at)
    }
}
