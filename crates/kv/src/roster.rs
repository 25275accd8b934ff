//! The cluster's machines, as the store keeps them once they have changed. These are stored formats.

use serde::{Deserialize, Serialize};

use crate::{Generation, Machine, MemberId, Members, Size, Voters};

/// Holds the [`Roster`], in postcard, from the first change on. Only a leader writes it.
pub const ROSTER_KEY: &str = "picket/roster";

/// One machine in a member's seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Where it is.
    pub machine: Machine,
    /// Which of the seat's machines it is.
    pub generation: Generation,
}

/// Who the members are, and how far a change of them has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The machines that may connect, in order. Arbiters are among them while they join and leave.
    pub seats: Vec<Seat>,
    /// Who counts now.
    pub voters: Voters,
    /// Who is to count. Any leader takes the next step there.
    pub goal: Voters,
}

/// What an operator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Goes from three members to five.
    AddArbiters([Seat; 2]),
    /// Goes back to three, also from an addition that is unfinished.
    RemoveArbiters,
    /// Gives a seat to a new machine, which starts as an empty disk would.
    Replace(Seat),
}

impl Change {
    /// The machines that it brings in.
    pub fn newcomers(&self) -> &[Seat] {
        match self {
            Self::AddArbiters(seats) => seats,
            Self::RemoveArbiters => &[],
            Self::Replace(seat) => std::slice::from_ref(seat),
        }
    }
}

impl Roster {
    /// That of a cluster which has had no change.
    pub fn founding(machines: impl IntoIterator<Item = Machine>) -> Self {
        let seat = |machine| Seat { machine, generation: Generation::default() };
        let seats = Vec::from_iter(machines.into_iter().map(seat));
        let voters = Voters::founding(seats.iter().map(|it| it.machine.id).collect());
        Self { seats, voters, goal: voters }
    }

    /// Who has a seat.
    pub fn members(&self) -> Members {
        self.seats.iter().map(|it| it.machine.id).collect()
    }

    /// The machine that has `id`'s.
    pub fn seat(&self, id: MemberId) -> Option<&Seat> {
        self.seats.iter().find(|it| it.machine.id == id)
    }

    /// `machine` as the next to have its seat.
    pub fn successor(&self, machine: Machine) -> Seat {
        Seat { generation: self.goal.generations[machine.id.index()].next(), machine }
    }

    /// The change that is under way, for an operator.
    pub fn unfinished(&self) -> Option<String> {
        Some(match (self.voters.vacant.iter().next(), self.goal.size) {
            _ if self.is_settled() => return None,
            (Some(id), _) => format!("{id} is being replaced, which needs a quorum of the others"),
            (_, Size::Five) => "the arbiters are being added, which needs all five members up; \
                `picket members remove-arbiters` undoes it"
                .into(),
            _ => "the arbiters are being removed, which needs two hosts and a third member".into(),
        })
    }

    /// Whether changes could have led from `earlier` to this one.
    pub fn follows(&self, earlier: &Self) -> bool {
        let is_possible = |Seat { machine, generation }: &Seat| {
            let is_same =
                |it: &Seat| (it.generation, &it.machine.address) == (*generation, &machine.address);
            *generation > earlier.goal.generations[machine.id.index()]
                || earlier.seat(machine.id).is_some_and(is_same)
        };
        self.voters.version > earlier.voters.version && self.seats.iter().all(is_possible)
    }

    /// Whether the two are copies of one roster, of which either may be damaged. No two steps have the same
    /// version, and none returns to an earlier one, since each new goal raises a generation.
    pub fn is_same_step(&self, other: &Self) -> bool {
        let version = other.voters.version;
        self.voters.version == version
            || Self { voters: Voters { version, ..self.voters }, ..self.clone() } == *other
    }

    /// Puts a machine in its seat, in place of any other.
    pub fn place(&mut self, seat: &Seat) {
        self.goal.generations[seat.machine.id.index()] = seat.generation;
        self.seats.retain(|it| it.machine.id != seat.machine.id);
        self.seats.push(seat.clone());
        self.seats.sort_by_key(|it| it.machine.id);
    }

    /// Whether no change is under way.
    pub fn is_settled(&self) -> bool {
        Voters { version: self.goal.version, ..self.voters } == self.goal
    }
}
