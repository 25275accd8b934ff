//! What a member says of itself.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Revision;

/// One of the three members, numbered as its host is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct MemberId(u8);

impl MemberId {
    /// The membership, which never changes.
    pub const ALL: [Self; 3] = [Self(1), Self(2), Self(3)];

    /// Its place in [`Self::ALL`].
    pub fn index(self) -> usize {
        usize::from(self.0 - 1)
    }

    /// The other two, in order.
    pub fn others(self) -> [Self; 2] {
        [Self(if self.0 == 1 { 2 } else { 1 }), Self(if self.0 == 3 { 2 } else { 3 })]
    }

    /// The member that is neither this one nor `other`.
    pub fn third(self, other: Self) -> Self {
        assert_ne!(self, other);
        Self(6 - self.0 - other.0)
    }
}

impl TryFrom<u8> for MemberId {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        (1..=3).contains(&number).then_some(Self(number)).ok_or("members are numbered 1 to 3")
    }
}

impl From<MemberId> for u8 {
    fn from(id: MemberId) -> Self {
        id.0
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "host-{}", self.0)
    }
}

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
    /// Neither of the others answers.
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
    /// All three disks are empty.
    NotFounded,
    /// Two disks are known to have lost data, or no member that answers has a log as long as this
    /// one once had. Only accepting data loss can end this without the missing data.
    DataMissing,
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
    /// The member to which it has promised to ignore the third.
    pub pact_with: Option<MemberId>,
    /// The members that could restart on its word alone.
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
