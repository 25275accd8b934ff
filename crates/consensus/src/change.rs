//! The members change in steps, and every quorum of one step meets every quorum of the next.
//!
//! A member goes by the last [`Voters`] in its log, committed or not. Arbiters come and go by joint
//! consensus. A seat changes hands in two steps: it falls vacant, and then it is the new machine's. That one
//! recovers as an empty disk does. It may connect once the first step has committed, and is led once the second has.
//! So the old machine's answers give a [floor](crate::recovery) until the second is in a log, and a step that
//! never commits leaves nobody waiting for a machine that may not connect.

use picket_kv::{Change, Generation, MemberId, Members, ROSTER_KEY, Roster, Size, Voters};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use crate::{Damage, Image};

/// What a leader knows of its log.
#[derive(Clone, Copy, Debug)]
pub struct Lead {
    /// Whether its last roster has committed.
    pub is_committed: bool,
    /// Whether an entry of its own term has. Until then, another log may end in a rival step and win.
    pub has_own_commit: bool,
    /// Who has acknowledged that roster.
    pub holders: Members,
}

impl Lead {
    /// Whether another roster may follow.
    pub fn may_step(&self) -> bool {
        (self.is_committed || sabotaged("step_before_commit"))
            && (self.has_own_commit || sabotaged("step_before_own_commit"))
    }
}

/// Why a change was not begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The only one that passes by itself in a moment.
    #[error("the store has no steady leader")]
    NoLeader,
    /// The store's level is too low.
    #[error("changes of members need format level 2; run `picket upgrade stopped`")]
    Level,
    /// A seat is changing hands, or arbiters are leaving.
    #[error("another change of members is under way; `picket members` shows it")]
    Busy,
    /// It does not follow from the present roster.
    #[error("the members have changed meanwhile; `picket members` shows them")]
    Outdated,
    /// This member is needed.
    #[error(
        "it would risk the quorum, since {0} is away, stalled, behind or cut off from another; see `picket store status`"
    )]
    Needs(MemberId),
}

/// Whether a leader or a candidate with these voters hears this machine.
pub fn is_seated(voters: &Voters, id: MemberId, generation: Generation) -> bool {
    (!voters.vacant.contains(id) || sabotaged("vacant_seat_counts"))
        && (!voters.has_retired(id, generation) || sabotaged("retired_machine_counts"))
}

/// Whether a member whose log has these last and last committed voters may ask this machine for a vote or send it
/// entries. Until a quorum's logs retire the old machine, nothing may rest on the new one.
pub fn is_led([last, committed]: [Voters; 2], id: MemberId, generation: Generation) -> bool {
    is_seated(&last, id, generation)
        && (generation <= committed.generations[id.index()] || sabotaged("led_before_commit"))
}

/// Whether this machine can be part of a quorum, and so may stand.
pub fn counts(voters: &Voters, id: MemberId, generation: Generation) -> bool {
    voters.members().contains(id) && is_seated(voters, id, generation)
}

/// The step that a leader can now take from `now` towards `goal`.
pub fn next(now: Voters, goal: Voters, lead: Lead) -> Option<Voters> {
    let is_new = |id: MemberId| goal.has_retired(id, now.generations[id.index()]);
    let replaced = goal.members().filter(is_new);
    let is_held_by = |all: Members| all.iter().all(|id| lead.holders.contains(id));
    let vacant = replaced.filter(|id| now.members().contains(id));
    let next = match (now.size, goal.size) {
        _ if !lead.may_step() => return None,
        _ if vacant.count() > 0 && now.vacant != vacant => Voters { vacant, ..now },
        _ if replaced.count() > 0 => {
            Voters { generations: goal.generations, vacant: Members::default(), ..now }
        }
        (Size::Three, Size::Five) if !is_held_by(Members::FIVE) => return None,
        (Size::Five, Size::Three) if sabotaged("no_joint_roster") => goal,
        (Size::Three, Size::Five) | (Size::Five, Size::Three) => {
            Voters { size: Size::Joint, ..now }
        }
        // Two hosts may be put back from here on, and the third must then tell them that there are five.
        (Size::Joint, Size::Five)
            if !is_held_by(Members::THREE) && !sabotaged("five_before_hosts_know") =>
        {
            return None;
        }
        _ => goal,
    };
    let is_step = Voters { version: now.version, ..next } != now;
    is_step.then_some(Voters { version: now.version + 1, ..next })
}

/// `roster` with the goal of `change`, if the members that are `fit` can do without the rest meanwhile.
pub(crate) fn aim(mut roster: Roster, change: &Change, fit: Members) -> Result<Roster, Refusal> {
    let Roster { voters, goal, .. } = roster;
    let is_leaving = goal.size == Size::Three && roster.members() == Members::FIVE;
    if voters.vacant.count() > 0 || is_leaving {
        return Err(Refusal::Busy);
    }
    let (follows, needed) = match change {
        Change::AddArbiters(seats) => {
            roster.goal.size = Size::Five;
            let are_arbiters = seats.each_ref().map(|it| it.machine.id) == MemberId::ARBITERS;
            (goal.size == Size::Three && are_arbiters, Members::THREE)
        }
        Change::RemoveArbiters => {
            roster.goal.size = Size::Three;
            for id in MemberId::ARBITERS {
                roster.goal.generations[id.index()] = goal.generations[id.index()].next();
            }
            // Until there are five, a quorum needs two hosts anyway.
            (goal.size == Size::Five, Members::THREE.filter(|_| voters.size == Size::Five))
        }
        Change::Replace(seat) => {
            let id = seat.machine.id;
            let is_short = !voters.is_quorum(fit.without(id));
            (goal.members().contains(id), voters.members().without(id).filter(|_| is_short))
        }
    };
    if !follows || change.newcomers().iter().any(|it| *it != roster.successor(it.machine.clone())) {
        return Err(Refusal::Outdated);
    }
    if let Some(unfit) = needed.iter().find(|id| !fit.contains(*id)) {
        return Err(Refusal::Needs(unfit));
    }
    change.newcomers().iter().for_each(|seat| roster.place(seat));
    Ok(roster)
}

/// The roster in `image`, if the members have ever changed.
pub fn roster_in(image: &Image) -> Result<Option<Roster>, Damage> {
    let key = ROSTER_KEY.to_owned()..format!("{ROSTER_KEY}\0");
    let Some((_, value)) = image.pairs(&key).next().transpose()? else { return Ok(None) };
    postcard::from_bytes(value).map(Some).map_err(|_| Damage::Record(ROSTER_KEY.into()))
}

#[cfg(test)]
mod tests {
    use picket_kv::Machine;

    use super::*;

    #[test]
    fn a_roster_has_its_golden_bytes() {
        let (id, address) = (MemberId::ALL[1], "b.example".parse().unwrap());
        let mut roster = Roster::founding([Machine { id, address, zone: Some("z".into()) }]);
        (roster.seats[0].generation, roster.voters.version) = (Generation(7), 9);
        let bytes = b"\x01\x02\x09b.example\x01\x01z\x07\x09\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
        assert_eq!(*crate::command::encode(&roster), *bytes);
    }
}
