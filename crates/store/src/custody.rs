//! What a supervisor knows about its member's disk from having watched it. No I/O.
//!
//! This is memory only. A note on the disk would be rolled back with the disk.

use serde::{Deserialize, Serialize};

use crate::wal::Log;

/// Whether a disk remembers all that its member promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    /// It was admitted, and has been watched ever since.
    Vouched,
    /// Nobody was watching.
    #[default]
    Unvouched,
    /// It was seen to lose something.
    Forgot,
}

/// How far a member was seen to get. Its disk must reach as far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// etcd's id for the member.
    pub member_id: u64,
    /// The last Raft index that it knew to be committed.
    pub index: u64,
}

impl Sighting {
    pub(crate) fn fits(self, log: Log) -> bool {
        log.member_id == self.member_id && log.end.index >= self.index
    }
}

#[derive(Debug, Default)]
pub struct Custody {
    trust: Trust,
    /// The disk as it was last read while etcd was not running.
    log: Option<Log>,
    /// The last two sightings of the running member. etcd reports an index an instant before it
    /// writes it, so only the older one binds the disk.
    sightings: [Option<Sighting>; 2],
}

impl Custody {
    pub fn trust(&self) -> Trust {
        self.trust
    }

    /// etcd is starting on this disk.
    pub fn admitted(&mut self, log: Option<Log>) {
        *self = Custody { trust: Trust::Vouched, log, sightings: [None; 2] };
    }

    pub fn sighted(&mut self, sighting: Sighting) {
        self.sightings = [self.sightings[1], Some(sighting)];
    }

    /// etcd has exited, and this is the disk an instant later. It may only have moved forward.
    pub fn exited(&mut self, log: Option<Log>) {
        let advanced = |before: Log| {
            log.is_some_and(|now| {
                now.member_id == before.member_id
                    && now.term >= before.term
                    && now.end >= before.end
            })
        };
        let reached = |sighting: Sighting| log.is_some_and(|now| sighting.fits(now));
        if !self.log.is_none_or(advanced) || !self.sightings[0].is_none_or(reached) {
            self.trust = Trust::Forgot;
        }
        self.log = log;
    }

    /// This is the disk while etcd is stopped. Nothing should have changed it.
    pub fn inspected(&mut self, log: Option<Log>) {
        if self.trust == Trust::Vouched && log != self.log {
            self.trust = Trust::Forgot;
        }
    }

    /// Stops vouching, so that the disk is admitted like any other.
    pub fn withdraw(&mut self) {
        if self.trust == Trust::Vouched {
            self.trust = Trust::Unvouched;
        }
    }

    /// The disk is known to be old or damaged.
    pub fn condemn(&mut self) {
        self.trust = Trust::Forgot;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wal::LogEnd;

    fn log(index: u64) -> Option<Log> {
        Some(Log { member_id: 1, end: LogEnd { term: 2, index }, term: 2, vote: 1 })
    }

    /// A member started at index 10, and seen at 50 and then 60.
    fn watched() -> Custody {
        let mut custody = Custody::default();
        custody.admitted(log(10));
        for index in [50, 60] {
            custody.sighted(Sighting { member_id: 1, index });
        }
        custody
    }

    fn trust_after(at_exit: Option<Log>, at_restart: Option<Log>) -> Trust {
        let mut custody = watched();
        custody.exited(at_exit);
        custody.inspected(at_restart);
        custody.trust()
    }

    #[test]
    fn a_new_supervisor_vouches_for_nothing() {
        let mut custody = Custody::default();
        custody.inspected(log(10));
        assert_eq!(custody.trust(), Trust::Unvouched);
    }

    #[test]
    fn an_unchanged_disk_is_vouched_for() {
        assert_eq!(trust_after(log(59), log(59)), Trust::Vouched);
    }

    #[test]
    fn a_swap_while_the_member_is_down_is_noticed() {
        assert_eq!(trust_after(log(70), log(69)), Trust::Forgot);
        assert_eq!(trust_after(log(70), None), Trust::Forgot);
        let other_vote = log(70).map(|log| Log { vote: 0, ..log });
        assert_eq!(trust_after(log(70), other_vote), Trust::Forgot);
    }

    #[test]
    fn a_swap_under_the_running_member_is_noticed() {
        assert_eq!(trust_after(log(49), log(49)), Trust::Forgot);
        assert_eq!(trust_after(None, None), Trust::Forgot);
    }

    #[test]
    fn a_swap_between_the_check_and_the_start_is_noticed() {
        let mut custody = Custody::default();
        custody.admitted(log(70));
        custody.exited(log(69));
        assert_eq!(custody.trust(), Trust::Forgot);
    }
}
