//! What a supervisor says about its member.

use std::fmt;
use std::time::Duration;

use picket_config::HostId;
use serde::{Deserialize, Serialize};

use crate::custody::Sighting;
use crate::{Grounds, Waiting};

/// One host's store member, as its supervisor sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// What the member is doing.
    pub phase: Phase,
    /// Why it was last allowed to start.
    pub grounds: Option<Grounds>,
    /// etcd's last answer, while it answers.
    pub vitals: Option<Vitals>,
    /// etcd's process id, while it runs.
    pub pid: Option<u32>,
    /// etcd's version.
    pub version: String,
    /// How long its disk's latest sync took, or has taken so far.
    pub sync: Duration,
    /// Whether it has gone for seconds without applying what its leader had committed.
    pub is_behind: bool,
    /// The slowest of the last few seconds' syncs.
    pub(crate) worst_sync: Duration,
    /// Whether this host has been running the active instance for a while.
    pub(crate) beside_active: bool,
    /// The host of etcd's leader, if that has stopped answering this one.
    pub(crate) silent_leader: Option<HostId>,
    /// How far each host's member was seen to get, in host order.
    pub(crate) sightings: [Option<Sighting>; 3],
}

impl Report {
    /// Whether the member votes, keeps up with a leader, and is not busy with upkeep.
    pub fn is_healthy(&self) -> bool {
        self.phase == Phase::Voting
            && !self.is_behind
            && self.vitals.is_some_and(|vitals| vitals.has_leader())
    }
}

/// What a member is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Stopped, and about to be looked at.
    #[default]
    Stopped,
    /// Stopped, because starting is not known to be safe.
    Waiting(Waiting),
    /// Stopped, because of this error.
    Failed(String),
    /// Running and silent. After a start, etcd answers only once it has been part of a quorum.
    Silent,
    /// Catching up, with no vote.
    Learning,
    /// A full member.
    Voting,
    /// Rewriting its database, and applying nothing meanwhile.
    Defragmenting,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Phase::Stopped => f.write_str("stopped"),
            Phase::Waiting(reason) => write!(f, "waiting: {reason}"),
            Phase::Failed(error) => write!(f, "failed: {error}"),
            Phase::Silent => {
                f.write_str("running, but not answering: it is stalled or needs a quorum")
            }
            Phase::Learning => f.write_str("catching up, with no vote"),
            Phase::Voting => f.write_str("voting"),
            Phase::Defragmenting => f.write_str("defragmenting"),
        }
    }
}

/// A running member's own account of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// etcd's id for the member. A replacement gets a new one.
    pub member_id: u64,
    /// Whether it has no vote yet.
    pub is_learner: bool,
    /// etcd's id for the cluster.
    pub cluster_id: u64,
    /// The member that it takes for the leader, or 0.
    pub leader_id: u64,
    /// Whether it is that leader.
    pub is_leader: bool,
    /// The last Raft index that it knows to be committed.
    pub committed: u64,
    /// The last Raft index that it has applied.
    pub applied: u64,
    /// The size of its database file.
    pub size_bytes: u64,
    /// How much of that is in use.
    pub used_bytes: u64,
    /// The size at which it raises the alarm.
    pub quota_bytes: u64,
    /// Whether the cluster refuses writes for lack of space.
    pub is_full: bool,
}

impl Vitals {
    /// Whether it knows a leader.
    pub fn has_leader(&self) -> bool {
        self.leader_id != 0
    }

    pub(crate) fn sighting(&self) -> Sighting {
        Sighting { member_id: self.member_id, index: self.committed }
    }
}
