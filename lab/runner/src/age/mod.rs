//! The history with which a cluster starts. The node's own code seals and folds it.

mod life;

use std::io;
use std::path::Path;

use anyhow::{Result, ensure};
use picket_format::Level;
use picket_history::{Archive, Change, ERA_SEGMENTS, Entry, FOLD_SEGMENTS, History, OtherHosts};
use picket_router::{Item, Record};
use picket_testbed::Heritage;
use serde::Deserialize;

pub(crate) use self::life::{Life, Rank};

/// With room for a merge.
const BYTES_PER_ATTEMPT: u64 = 90;
const BYTES_PER_CLOSE: u64 = 400;
const ALMOST_A_SEGMENT_BYTES: usize = (1 << 20) - 2_000;

/// A workload's `[age]`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Age {
    /// At 400 a second, up to the start, on channels other than the run's.
    pub attempts: u64,
    /// They closed evenly over that time.
    pub closed_channels: u64,
}

/// A history on the lab's disk, for one cluster.
#[derive(Clone)]
pub struct Past {
    /// As the log has it.
    pub history: History,
    /// As the hosts get it.
    pub heritage: Heritage,
    pub(crate) end_unix_ms: u64,
    is_folded: bool,
}

struct Alone;

impl OtherHosts for Alone {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::empty())
    }
}

/// Reads and writes `folder`, and asks nobody.
pub fn archive(folder: &Path) -> Archive {
    Archive::new(folder.into(), Box::new(Alone))
}

impl Age {
    /// Writes it to a new `folder`, on the disk that the hosts will use.
    pub fn build(self, folder: &Path) -> Result<Past> {
        let past = self.begin(folder, true)?;
        let mut life = Life::new(self, past.end_unix_ms);
        past.live(|_| life.next())
    }

    /// The same, lengthened so that twenty more forwards seal the last segment of a fold. Unless it
    /// `is_folded`, it is as level 1 left it.
    pub fn build_to_a_fold(self, folder: &Path, is_folded: bool) -> Result<Past> {
        ensure!(is_folded || self.closed_channels == 0, "level 1 files no closes");
        let past = self.begin(folder, is_folded)?;
        let mut life = Life::new(self, past.end_unix_ms);
        let more = Life::new(Self { attempts: 1_000_000, closed_channels: 0 }, past.end_unix_ms);
        let mut failures = more.filter(|entry| !matches!(entry, Entry::Forward(_)));
        past.live(|history| {
            let open_bytes = history.image_bytes() - (history.unsaved_segments() << 20);
            let is_enough = (history.tip().number + 1) % FOLD_SEGMENTS == 0
                && open_bytes >= ALMOST_A_SEGMENT_BYTES;
            life.next().or_else(|| failures.next().filter(|_| !is_enough))
        })
    }

    /// A past of just these entries.
    pub fn of(mut entries: impl Iterator<Item = Entry>, folder: &Path) -> Result<Past> {
        Self::default().begin(folder, true)?.live(|_| entries.next())
    }

    fn begin(self, folder: &Path, is_folded: bool) -> Result<Past> {
        ensure!(!folder.exists(), "{} is in the way of [age]; remove it", folder.display());
        std::fs::create_dir_all(folder)?;
        let bytes = self.attempts * BYTES_PER_ATTEMPT + self.closed_channels * BYTES_PER_CLOSE;
        let free_bytes = picket_store::DiskSpace::under(folder)?.free_bytes;
        ensure!(
            bytes <= free_bytes,
            "[age] takes about {} MB, and as much again for each host that is wiped; {} has {} MB",
            bytes >> 20,
            folder.display(),
            free_bytes >> 20
        );
        let heritage = Heritage { folder: folder.into(), record: Vec::new(), level: Level::NEWEST };
        let end_unix_ms = picket_history::clock::own_unix_ms();
        Ok(Past { history: History::default(), heritage, end_unix_ms, is_folded })
    }
}

impl Past {
    /// Adds entries until there are no more.
    fn live(mut self, mut next: impl FnMut(&History) -> Option<Entry>) -> Result<Self> {
        let archive = archive(&self.heritage.folder);
        if self.is_folded {
            self.history = archive.fold_in_bulk(ERA_SEGMENTS, next)?;
            self.apply(Change::Based(self.history.folded()));
        } else {
            while let Some(entry) = next(&self.history) {
                self.apply(Change::Add(entry));
            }
        }
        archive.save(&self.history)?;
        self.apply(Change::Saved(self.history.tip().number));
        self.heritage.record = Record::of(&Item::History(self.history.image())).bytes().into();
        Ok(self)
    }

    fn apply(&mut self, change: Change) {
        let mut history = Some(std::mem::take(&mut self.history));
        History::apply(&mut history, change);
        self.history = history.unwrap_or_default();
    }
}
