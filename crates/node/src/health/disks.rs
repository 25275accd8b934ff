//! The hosts' free disk space. Anybody can make the history grow, by HTLCs that fail. If it took
//! the last of two disks, the store could commit nothing and the node could claim nothing.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_config::Config;
use picket_store::DiskSpace;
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
    /// That of the fullest file system that this host writes to. Each folder may have its own.
    pub fn measure(config: &Config) -> Option<Space> {
        let folders = [config.store_dir(), config.node_dir(), config.node_dir().join("history")];
        let each = folders.iter().filter_map(|folder| DiskSpace::under(folder).ok());
        each.map(|disk| Space::of(disk, config.store.quota_mb << 20)).max()
    }

    pub fn of(DiskSpace { free_bytes, total_bytes }: DiskSpace, quota_bytes: u64) -> Space {
        let kept_bytes = picket_config::kept_free_bytes(total_bytes, quota_bytes);
        match free_bytes {
            _ if free_bytes < kept_bytes / 2 => Space::Spent,
            _ if free_bytes < kept_bytes => Space::Scarce,
            _ => Space::Ample,
        }
    }

    /// What it means for the node if a quorum has only this.
    pub fn trouble(self) -> Option<String> {
        let effect = match self {
            Space::Ample => return None,
            Space::Scarce => "new forwards fail",
            Space::Spent => "it reads no peer",
        };
        Some(format!("too few working machines have enough disk space, so {effect}"))
    }
}

#[derive(Clone, Copy, Default)]
struct Disk {
    /// As last measured. A host's silence changes nothing.
    space: Space,
    heard: Option<Instant>,
    /// Whether its store member has lately been no part of the quorum.
    is_away: bool,
}

/// The two other hosts' disks, then this one's own, and then any arbiters'.
pub struct Disks(Mutex<Vec<Disk>>);

impl Default for Disks {
    fn default() -> Self {
        Self(Mutex::new(vec![Disk::default(); 3]))
    }
}

impl Disks {
    pub const OWN: usize = 2;

    /// Adds an arbiter's, and returns its index.
    pub fn add(&self) -> usize {
        let mut all = self.0.lock();
        all.push(Disk::default());
        all.len() - 1
    }

    pub fn remove_arbiters(&self) {
        self.0.lock().truncate(Self::OWN + 1);
    }

    /// Takes in a measurement, if there was one.
    pub fn note(&self, host: usize, space: Option<Space>) {
        if let Some(space) = space {
            let disk = &mut self.0.lock()[host];
            (disk.space, disk.heard) = (space, Some(Instant::now()));
        }
    }

    /// That of the latest measurement.
    pub fn age(&self, host: usize) -> Option<Duration> {
        self.0.lock()[host].heard.map(|at| at.elapsed())
    }

    pub fn set_away(&self, host: usize, is_away: bool) {
        self.0.lock()[host].is_away = is_away;
    }

    pub fn get(&self, host: usize) -> Space {
        self.0.lock()[host].space
    }

    /// What a quorum has. A minority of full disks stops nothing, unless other members are away.
    pub fn of_quorum(&self) -> Space {
        let mut all = self.0.lock().clone();
        let minority = all.len() / 2;
        // With more away there is no quorum, or this host has a false picture.
        let has_quorum = all.iter().filter(|disk| disk.is_away).count() <= minority;
        all.sort_by_key(|disk| (has_quorum && disk.is_away, disk.space));
        all[minority].space
    }

    /// What is wrong with this host's own, or not yet known to be right.
    pub fn own_remark(&self) -> Option<String> {
        match self.0.lock()[Self::OWN] {
            Disk { heard: None, .. } => Some("it has yet to measure its disk".into()),
            Disk { space: Space::Ample, .. } => None,
            _ => Some("it is short of disk space: see \"A full store\" in the runbooks".into()),
        }
    }

    pub fn short_hosts(&self) -> usize {
        self.0.lock().iter().filter(|disk| disk.space != Space::Ample).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn space(free_bytes: u64, total_bytes: u64, quota_bytes: u64) -> Space {
        Space::of(DiskSpace { free_bytes, total_bytes }, quota_bytes)
    }

    #[test]
    fn two_short_disks_are_still_short_when_one_of_their_hosts_falls_silent() {
        let disks = Disks::default();
        (0..2).for_each(|other| disks.note(other, Some(Space::Scarce)));
        disks.note(1, None);
        assert_eq!(disks.of_quorum(), Space::Scarce);
    }

    #[test]
    fn a_host_knows_its_disk_to_be_ample_only_once_it_has_measured_it() {
        let disks = Disks::default();
        let has_remark = [None, Some(Space::Ample), Some(Space::Scarce)].map(|space| {
            disks.note(Disks::OWN, space);
            disks.own_remark().is_some()
        });
        assert_eq!(has_remark, [true, false, true]);
    }

    #[test]
    fn with_one_member_away_the_fuller_of_the_other_two_disks_decides() {
        let of_quorum = |away: &[usize]| {
            let disks = Disks::default();
            disks.note(0, Some(Space::Spent));
            away.iter().for_each(|host| disks.set_away(*host, true));
            disks.of_quorum()
        };
        assert_eq!(of_quorum(&[1]), Space::Spent);
        assert_eq!([&[][..], &[0], &[1, 2]].map(of_quorum), [Space::Ample; 3]);
    }

    #[test]
    fn with_arbiters_and_two_hosts_away_each_disk_that_is_left_decides() {
        let disks = Disks::default();
        let arbiters = [disks.add(), disks.add()];
        [Disks::OWN, arbiters[1]].into_iter().for_each(|it| disks.note(it, Some(Space::Spent)));
        assert_eq!(disks.of_quorum(), Space::Ample);
        disks.note(Disks::OWN, Some(Space::Ample));
        (0..2).for_each(|other| disks.set_away(other, true));
        assert_eq!(disks.of_quorum(), Space::Spent);
    }

    #[test]
    fn the_second_disk_to_fill_decides() {
        let (disks, gb) = (Disks::default(), 1 << 30);
        let steps = [(0, 0), (1, 2 * gb), (1, gb), (2, gb - 1), (0, 9 * gb)].map(|(host, free)| {
            disks.note(host, Some(space(free, 100 * gb, 2 * gb)));
            disks.of_quorum()
        });
        assert_eq!(steps, [Space::Ample, Space::Ample, Space::Scarce, Space::Spent, Space::Scarce]);
    }

    /// 0.4.0 forwards on such disks, and nothing keeps an upgraded instance from starting on one.
    #[test]
    #[should_panic(expected = "known bug ops 14")]
    fn disks_that_were_enough_for_0_4_0_still_let_the_node_forward() {
        let disks = Disks::default();
        (0..3).for_each(|host| disks.note(host, Some(space(600 << 20, 40 << 30, 2 << 30))));
        assert_eq!(disks.of_quorum().trouble(), None, "known bug ops 14");
    }

    #[test]
    fn a_small_disk_keeps_a_twentieth_and_one_that_does_not_count_keeps_nothing() {
        assert_eq!([50, 49].map(|free| space(free, 1_000, 1 << 30)), [Space::Ample, Space::Scarce]);
        assert_eq!(space(0, 0, 1 << 30), Space::Ample);
    }
}
