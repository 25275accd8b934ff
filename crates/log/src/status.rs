//! What a member says about itself.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Halt, Head, Mark};

/// What a member is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reading the log from its start.
    #[default]
    Loading,
    /// Applying the holder's records as they commit.
    Standby,
    /// Holding the lease, with the gate open.
    Active,
    /// Holding the epoch, with the gate shut.
    Parked,
    /// No longer holding the epoch. The process is about to exit.
    Ended,
}

/// Why a member refuses work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Offline {
    /// No write commits.
    #[error("this host reaches no quorum of the store; `picket store status` says why")]
    NoQuorum,
    /// The store refuses writes for lack of space.
    #[error("the store is full; work resumes when it has room")]
    StoreFull,
    /// The store has lost or replaced writes that some host saw committed.
    #[error(
        "the store is behind or forked: it lacks {0}, which was committed; it may have been \
         restored from an old copy, so bring back the newest store disks"
    )]
    StoreBehind(Mark),
    /// One host's mark, which had no checksum, is not in the store, and too few others speak.
    #[error(
        "the store lacks {0}, which one host's mark file names; that file has no checksum, so it \
         may be damaged, or the store may be an old copy; start the other hosts, or run `picket \
         clear-halt` if you know that the store is current"
    )]
    MarkInDoubt(Mark),
    /// The log in the store fails verification.
    #[error("the log in the store is damaged: {0}; replace the damaged store member")]
    Damaged(String),
    /// A holder halted the cluster.
    #[error("the cluster is halted until an operator clears the halt: {0}")]
    Halted(String),
    /// An operator stopped the cluster.
    #[error(
        "the cluster is stopped, and does not watch the chain until you run `picket start \
         --receipt FILE`"
    )]
    Stopped,
}

impl Offline {
    /// The store holds `key`, which was committed after its head.
    pub(crate) fn head_is_behind(key: &str) -> Self {
        Self::Damaged(format!("it holds {key}, which is newer than its head"))
    }
}

/// Why a holder stopped. Its memory holds uncommitted state, so the process must exit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ended {
    /// Another instance won a later epoch.
    #[error("superseded by epoch {0}")]
    Superseded(Epoch),
    /// The holder gave the lease up.
    #[error("handed over")]
    HandedOver,
    /// The holder halted the cluster.
    #[error("halted: {0}")]
    Halted(String),
    /// The store no longer has what this holder committed.
    #[error("the store has lost committed writes; it may have been restored from an old copy")]
    Forked,
}

/// A member's view of the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// What this member is doing.
    pub role: Role,
    /// The newest head seen: the epoch, the holder's host and the lease's length.
    pub head: Option<Head>,
    /// Batches that are committed and not yet applied here.
    pub lag_batches: u64,
    /// Whether a write, this member's or the holder's, was lately seen to commit.
    pub quorum: bool,
    /// Whether a standby misses the holder's renewals.
    #[serde(skip)]
    pub misses_holder: bool,
    /// Whether it has also found the store working, with no renewal.
    #[serde(skip)]
    pub has_probed: bool,
    /// Why this member refuses work, if it does.
    pub offline: Option<Offline>,
    /// The highest point of the log that this host has seen.
    pub mark: Option<Mark>,
    /// The last word of [`Handle::set_eligible`](crate::Handle::set_eligible).
    pub eligible: bool,
    /// What this process has done as the holder.
    pub counters: Counters,
}

impl Status {
    /// Whether this is a standby that could take over now.
    pub fn is_hot(&self) -> bool {
        self.role == Role::Standby && self.quorum && self.offline.is_none()
    }
}

/// Totals since this process won its epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Committed transactions, renewals included.
    pub commits: u64,
    /// Their summed time from first send to answer.
    pub commit_time_us: u64,
    /// The bytes of their keys and values.
    pub written_bytes: u64,
    /// How often the gate shut for want of a renewal.
    pub parkings: u64,
}

/// What one host tells another that may take over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The host's name.
    pub host: String,
    /// The highest point of the log that the host has seen.
    pub mark: Option<Mark>,
    /// A mark that the host read with no checksum, and has not yet seen in the store.
    #[serde(default)]
    pub unchecked_mark: Option<Mark>,
    /// A halt that the host knows and has not seen cleared.
    pub halt: Option<Halt>,
    /// Whether it is a hot, eligible standby.
    pub ready: bool,
    /// Whether its process has watched batches commit, so that its mark is more than a disk's word.
    pub witness: bool,
    /// Whether it is a witness of one write only. That may have been under way since before the store
    /// lost others, and before this process began.
    #[serde(default)]
    pub saw_one_write: bool,
    /// How many it has seen after the second. As many may have been under way together with the first.
    #[serde(default)]
    pub later_writes: usize,
}
