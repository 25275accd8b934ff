//! The hosts' free disk space. Anybody can make the history grow, by HTLCs that fail. If it took
//! the last of two disks, the store could commit nothing and the node could claim nothing.

use std::path::Path;

use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How much a host's disk has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    #[default]
    Ample,
    /// New forwards fail.
    Scarce,
    /// Peers are not read. The rest is for on-chain work.
    Spent,
}

impl Space {
    /// That of the file system which holds `folder`, for a store with this quota.
    pub fn measure(folder: &Path, quota_mb: u64) -> Space {
        statvfs(folder).map_or(Space::Ample, |space| {
            let bytes = |blocks: u64| blocks.saturating_mul(space.fragment_size());
            Space::of(bytes(space.blocks_available()), bytes(space.blocks()), quota_mb << 20)
        })
    }

    fn of(free_bytes: u64, total_bytes: u64, quota_bytes: u64) -> Space {
        let kept_bytes = picket_config::kept_free_bytes(total_bytes, quota_bytes);
        match free_bytes {
            _ if free_bytes < kept_bytes / 2 => Space::Spent,
            _ if free_bytes < kept_bytes => Space::Scarce,
            _ => Space::Ample,
        }
    }
}

/// What the two other hosts last said, and then this one's own.
#[derive(Default)]
pub struct Disks(Mutex<[Space; 3]>);

impl Disks {
    pub const OWN: usize = 2;

    pub fn set(&self, host: usize, space: Space) {
        self.0.lock()[host] = space;
    }

    pub fn get(&self, host: usize) -> Space {
        self.0.lock()[host]
    }

    /// What a quorum has. One full disk stops nothing.
    pub fn of_quorum(&self) -> Space {
        let mut all = *self.0.lock();
        all.sort();
        all[1]
    }

    pub fn short_hosts(&self) -> usize {
        self.0.lock().iter().filter(|space| **space != Space::Ample).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_second_disk_to_fill_decides() {
        let (disks, gb) = (Disks::default(), 1 << 30);
        let steps = [(0, 0), (1, 2 * gb), (1, gb), (2, gb - 1), (0, 9 * gb)].map(|(host, free)| {
            disks.set(host, Space::of(free, 100 * gb, 2 * gb));
            disks.of_quorum()
        });
        assert_eq!(steps, [Space::Ample, Space::Ample, Space::Scarce, Space::Spent, Space::Scarce]);
    }

    #[test]
    fn a_small_disk_keeps_a_twentieth_and_one_that_does_not_count_keeps_nothing() {
        assert_eq!(
            [50, 49].map(|free| Space::of(free, 1_000, 1 << 30)),
            [Space::Ample, Space::Scarce]
        );
        assert_eq!(Space::of(0, 0, 1 << 30), Space::Ample);
    }
}
