//! Changes of members. No machine is ever refused a connection here, so the members' rules stand alone.

use std::net::Ipv4Addr;
use std::time::Duration;

use picket_consensus::change::Refusal;
use picket_consensus::{Call, ClientId};
use picket_kv::{
    Address, Change, LEVEL_KEY, Machine, MemberId, Members, Request, Roster, Seat, Size, Txn,
};
use rand::Rng;

use crate::host::Host;
use crate::{Event, Quorum};

fn machine(id: MemberId) -> Machine {
    Machine { id, address: Address::Ip(Ipv4Addr::LOCALHOST.into()), zone: None }
}

pub(crate) fn founding(members: Members) -> Roster {
    Roster::founding(members.iter().map(machine))
}

impl Quorum {
    /// The last roster that any member has applied.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The next machine for a seat.
    pub fn successor(&self, id: MemberId) -> Seat {
        self.roster.successor(machine(id))
    }

    /// Sends the write that raises the store to level 2.
    pub fn raise_level(&mut self) {
        let call = Call { client: ClientId(0), number: 0 };
        let txn = Txn { puts: vec![(LEVEL_KEY.into(), "2".into())], ..Txn::default() };
        self.request_at(self.now, MemberId::ALL[0], call, Request::Write(txn));
    }

    /// Asks each member for a change, until one takes it or refuses it as the leader.
    pub fn change(&mut self, change: &Change) -> Result<(), Refusal> {
        for id in self.members().iter() {
            let Some(process) = &mut self.hosts[id.index()].process else { continue };
            let outcome = process.member.handle_change(&self.roster, change);
            self.carry_out(id);
            if outcome != Err(Refusal::NoLeader) {
                return outcome;
            }
        }
        Err(Refusal::NoLeader)
    }

    /// Has a seat's retired machine run on in place of its successor, with its memory and its disk.
    pub fn bring_back(&mut self, id: MemberId, length: Duration) {
        if self.hosts[id.index()].generation == self.newest(id).generation && self.swap(id) {
            self.mark("retired machines that came back");
            self.at(self.now + length, Event::Reseat(id));
        }
    }

    pub(crate) fn bring_back_any(&mut self, longest: Duration) {
        let (id, length) = (self.pick(self.members()), self.draw(longest));
        self.bring_back(id, length);
    }

    pub(crate) fn reseat(&mut self, id: MemberId) {
        if self.is_retired(id) {
            self.swap(id);
        }
    }

    /// Whether the machine that runs in this seat has been replaced.
    pub(crate) fn is_retired(&self, id: MemberId) -> bool {
        self.hosts[id.index()].generation < self.newest(id).generation
    }

    /// Puts a stopped machine's settings back to before any change, as a restore of all its disks does.
    pub fn forget_roster(&mut self, id: MemberId) {
        self.hosts[id.index()].known_roster = 0;
    }

    /// Whether this machine alone knows that a former roster is over, of whose disks a quorum has forgotten, and
    /// no quorum is empty.
    /// No store withstands the loss of that knowledge: see `they_also_wait_until_then`.
    pub(crate) fn is_last_to_know(&self, id: MemberId) -> bool {
        self.former.iter().any(|voters| {
            let machine = |seat: MemberId| {
                let both = [Some(&self.hosts[seat.index()]), self.aside[seat.index()].as_ref()];
                both.into_iter()
                    .flatten()
                    .find(|it| it.generation == voters.generations[seat.index()])
            };
            let such = |test: &dyn Fn(&Host) -> bool| {
                voters.members().filter(|seat| machine(seat).is_some_and(test))
            };
            self.hosts[id.index()].generation == voters.generations[id.index()]
                && voters.members().contains(id)
                && such(&|it| it.known_roster <= voters.version) == voters.members().without(id)
                && voters.is_quorum(such(&|it| it.has_forgotten))
                && !voters.is_quorum(such(&|it| it.disk.load().image.at().index == 0))
        })
    }

    fn swap(&mut self, id: MemberId) -> bool {
        let Some(other) = &mut self.aside[id.index()] else { return false };
        tracing::info!(now = ?self.now, %id, ?other.generation, "takes the seat");
        std::mem::swap(&mut self.hosts[id.index()], other);
        self.at(self.hosts[id.index()].down_until, Event::Start(id));
        true
    }

    pub(crate) fn newest(&self, id: MemberId) -> &Host {
        let seated = &self.hosts[id.index()];
        self.aside[id.index()]
            .as_ref()
            .filter(|it| it.generation > seated.generation)
            .unwrap_or(seated)
    }

    /// Starts the machines that `id` is the first to find in its roster.
    pub(crate) fn follow_roster(&mut self, id: MemberId) {
        let applied = self.hosts[id.index()].process.as_ref().and_then(|it| it.member.roster());
        let is_later = |it: &&Roster| it.voters.version > self.roster.voters.version;
        let Some(roster) = applied.filter(is_later).cloned() else { return };
        tracing::info!(now = ?self.now, %id, ?roster.voters, "applies a roster");
        for Seat { machine: Machine { id, .. }, generation } in roster.seats.iter().cloned() {
            if generation > self.newest(id).generation {
                self.reseat(id);
                let has_forgotten = roster.voters.members().contains(id);
                let mut host = Host { generation, has_forgotten, ..Host::default() };
                host.disk.wipe();
                self.aside[id.index()] = Some(host);
                let seated = self.now + self.draw(crate::ms(100));
                self.at(seated, Event::Reseat(id));
            }
        }
        if roster.is_settled() {
            self.mark("changes of members");
        }
        self.wanted.take_if(|_| roster.goal != self.roster.goal);
        self.former.push(std::mem::replace(&mut self.roster, roster).voters);
    }

    /// The seats whose disks have forgotten. One that is to change hands counts from the first request.
    pub(crate) fn forgetful(&self) -> Members {
        let is_due = |id| matches!(&self.wanted, Some(Change::Replace(it)) if it.machine.id == id);
        self.members().filter(|id| self.newest(id).has_forgotten || is_due(id))
    }

    /// How many of those the store withstands.
    pub(crate) fn may_forget(&self) -> usize {
        let stays_five = [self.roster.voters.size, self.roster.goal.size] == [Size::Five; 2]
            && self.wanted != Some(Change::RemoveArbiters);
        1 + usize::from(stays_five)
    }

    /// Asks for a random change, or for the last one again. Returns whether a leader took it.
    pub(crate) fn ask_for_change(&mut self) -> bool {
        if self.wanted.is_none() {
            let id = self.pick(self.roster.goal.members());
            self.wanted = Some(match self.roster.goal.size {
                _ if self.rng.random() => Change::Replace(self.successor(id)),
                Size::Three => Change::AddArbiters(MemberId::ARBITERS.map(|id| self.successor(id))),
                _ => Change::RemoveArbiters,
            });
            if self.forgetful().count() > self.may_forget() {
                self.wanted = None;
            }
        }
        self.wanted.clone().is_some_and(|change| self.change(&change).is_ok())
    }
}
