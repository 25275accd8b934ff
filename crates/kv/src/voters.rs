//! Whose votes and acknowledgements count.

use serde::{Deserialize, Serialize};

use crate::{MemberId, Members, PerMember};

/// Tells the machines apart that have had one member's seat. Those of `picket init` have the default.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation(pub u32);

impl Generation {
    /// That of the seat's next machine.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// What a quorum is a majority of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Size {
    /// The hosts.
    Three,
    /// Both of the others, on the way from one to the other.
    Joint,
    /// The hosts and the arbiters.
    Five,
}

/// The part of a [`Roster`](crate::Roster) on which safety rests. A member goes by the last in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    /// How many rosters the log has had.
    pub version: u32,
    /// What a quorum is.
    pub size: Size,
    /// Each seat's machines before this one are retired.
    pub generations: PerMember<Generation>,
    /// The seats that are changing hands. A quorum is as large as ever, and must do without them.
    pub vacant: Members,
}

impl Voters {
    /// Those of a store that was founded on three or five, and has had no change.
    pub fn founding(members: Members) -> Self {
        let size = if members == Members::FIVE { Size::Five } else { Size::Three };
        Self { version: 0, size, generations: Default::default(), vacant: Members::default() }
    }

    /// The sets of which a quorum needs a majority.
    pub fn halves(&self) -> [Members; 2] {
        match self.size {
            Size::Three => [Members::THREE; 2],
            Size::Joint => [Members::THREE, Members::FIVE],
            Size::Five => [Members::FIVE; 2],
        }
    }

    /// All the seats in those.
    pub fn members(&self) -> Members {
        self.halves()[1]
    }

    /// Whether `set` has a majority of each half. It then also meets every majority of either.
    pub fn is_quorum(&self, set: Members) -> bool {
        self.halves().iter().all(|half| half.filter(|id| set.contains(id)).count() >= half.quorum())
    }

    /// Whether this machine has lost its seat.
    pub fn has_retired(&self, id: MemberId, generation: Generation) -> bool {
        generation < self.generations[id.index()]
    }
}
