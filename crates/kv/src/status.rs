//! What a member says of itself.

use serde::{Deserialize, Serialize};

use crate::{MemberId, Revision};

/// How far a member is from trusting its own disk. Every start passes through all three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It does not know what its disk may have forgotten, and takes no part in Raft.
    Asking,
    /// It knows how far its log must reach, and votes as if it did.
    Behind,
    /// Its disk has all that it ever acknowledged, so another disk may now forget.
    Whole,
}

/// Why a member cannot be part of a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    /// Too few of the others answer.
    Alone,
    /// It has restarted, one host is missing, and nothing vouches for its disk. An operator who
    /// knows that the disk was not restored can end this.
    Unvouched {
        /// The host whose answer it lacks.
        missing: MemberId,
    },
    /// It has promised a witness to ignore the only member that answers. An operator who knows that
    /// the witness is powered off can end this.
    Pact {
        /// The host that must let go.
        witness: MemberId,
    },
    /// All disks are empty.
    NotFounded,
    /// Most disks are known to have lost data, or no member that answers has a log as long as this
    /// one once had. Only accepting data loss can end this without the missing data.
    DataMissing,
    /// The logs that answer lack a change of members which is known to have committed. Only a newer disk ends this.
    RosterMissing,
}

/// A member's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Which member this is.
    pub id: MemberId,
    /// Its program's version.
    pub version: String,
    /// How far it has recovered.
    pub phase: Phase,
    /// Why it cannot be part of a quorum, if it cannot.
    pub waiting: Option<Waiting>,
    /// Its Raft term.
    pub term: u64,
    /// The leader, while it is heard from.
    pub leader: Option<MemberId>,
    /// The last entry that it has applied.
    pub revision: Revision,
    /// Whether it lacks what another member had applied two seconds ago.
    pub is_lagging: bool,
    /// The bytes of its keys and values.
    pub size_bytes: u64,
    /// The size at which it refuses writes, including the reserve.
    pub quota_bytes: u64,
    /// Whether the last write that would have made the store larger was refused for lack of room.
    pub is_full: bool,
    /// How long its disk now takes to sync, to the nearest 10 ms below.
    pub sync_ms: u64,
    /// The members that it hears from.
    pub hears: Vec<MemberId>,
    /// The first of the witnesses to which it has promised to ignore the rest.
    pub pact_with: Option<MemberId>,
    /// The members that could restart on its word, and that of any second witness.
    pub vouches_for: Vec<MemberId>,
    /// The members whose state differed from its own at the same revision.
    pub differs_from: Vec<MemberId>,
}

impl Status {
    /// Whether it is a full part of a working quorum.
    pub fn is_healthy(&self) -> bool {
        self.phase == Phase::Whole
            && self.leader.is_some()
            && !self.is_lagging
            && self.differs_from.is_empty()
    }
}
