//! Three hosts, and what their members and the faults do to them.
//!
//! No state says that a link is cut, a process is frozen or a host is off. Any step may be put off
//! for ever and any question may go unanswered, which covers all three.

use super::raft::{ANOTHER, Applied, Content, Disk, Entry, FOUNDING, Id, Set};
use crate::custody::Trust;
use crate::wal::LogEnd;

pub const HOSTS: [usize; 3] = [0, 1, 2];
pub const PAIRS: [(usize, usize); 6] = [(0, 1), (0, 2), (1, 2), (1, 0), (2, 0), (2, 1)];

pub fn others(host: usize) -> [usize; 2] {
    [(host + 1) % 3, (host + 2) % 3]
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Process {
    #[default]
    Stopped,
    /// Its survey is over, and grows stale. It may do without a host, and be kept from it.
    Admitted {
        without: Option<u8>,
        quarantined: bool,
    },
    /// The cluster has been asked to add this member.
    Joining(Id),
    Follows,
    Leads,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    pub disk: Option<Disk>,
    /// The note on its disk that another host's member must be removed.
    pub eviction: Option<u8>,
    pub process: Process,
    pub trust: Trust,
    /// It tells the others to count its member as running.
    pub may_start: bool,
    /// etcd kept exiting, until its supervisor stood aside.
    pub failed: bool,
    /// The host that its quarantine keeps it from.
    pub shuns: Option<u8>,
    /// The term to which it has moved its partner on.
    pub raised_to: Option<u8>,
    /// The first term that could be won after a start without another member.
    pub first_term: Option<u8>,
}

impl Host {
    /// The disk, while etcd runs on it. etcd exits on applying its own removal.
    pub fn running(&self) -> Option<&Disk> {
        let runs = matches!(self.process, Process::Follows | Process::Leads);
        self.disk.as_ref().filter(|disk| runs && !disk.applied().removed.has(disk.id))
    }

    pub fn stop(&mut self, trust: Trust) {
        *self = Host { disk: self.disk.take(), eviction: self.eviction, trust, ..Host::default() };
    }

    pub fn hear_of(&mut self, term: u8) {
        if self.running().is_some_and(|disk| disk.term < term) {
            self.process = Process::Follows;
            self.disk.iter_mut().for_each(|disk| disk.learn_term(term));
        }
    }
}

/// A survey that has one of its two answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Heard {
    pub asker: usize,
    pub of: usize,
    pub then: Host,
}

/// How much of each thing a run may have, or has had. Restarts are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub writes: u8,
    pub blanks: u8,
    pub removals: u8,
    pub forgettings: u8,
    /// Attempts to start on the holder's word.
    pub words: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub hosts: [Host; 3],
    pub heard: Option<Box<Heard>>,
    /// The host whose disk forgot, until that has been set aside or has caught up.
    pub forgetful: Option<usize>,
    pub acknowledged: Set,
    /// Two members committed without an acknowledged write, or with different entries.
    pub lost_a_write: bool,
    pub spent: Budget,
}

impl Cluster {
    pub fn founded() -> Cluster {
        let (process, trust) = (Process::Follows, Trust::Vouched);
        let host = |id| Host { disk: Some(Disk::founded(id)), process, trust, ..Host::default() };
        Cluster { hosts: [3, 4, 5].map(host), ..Cluster::default() }
    }

    pub fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.hosts.iter().flat_map(|host| &host.disk)
    }

    pub fn running(&self) -> impl Iterator<Item = &Disk> {
        self.hosts.iter().filter_map(Host::running)
    }

    pub fn latest_term(&self) -> u8 {
        let raised = self.hosts.iter().filter_map(|host| host.raised_to);
        self.disks().map(|disk| disk.term).chain(raised).max().unwrap_or(0)
    }

    fn disk(&mut self, host: usize) -> &mut Disk {
        self.hosts[host].disk.as_mut().expect("it has a member")
    }

    /// The two members' disks, if both run and each takes the other's messages.
    fn link(&self, a: usize, b: usize) -> Option<[&Disk; 2]> {
        let disks = [self.hosts[a].running()?, self.hosts[b].running()?];
        let refuses = |own: &Disk, other: &Disk| {
            self.hosts[own.host()].shuns == Some(other.id % 3)
                || own.applied().removed.has(other.id)
        };
        (!refuses(disks[0], disks[1]) && !refuses(disks[1], disks[0])).then_some(disks)
    }

    pub fn elect(&self, candidate: usize, voter: usize) -> Option<Cluster> {
        let [own, theirs] = self.link(candidate, voter)?;
        (own.has_quorum_with(theirs) && own.end() >= theirs.end()).then_some(())?;
        let term = (own.term + 1).max(theirs.term + u8::from(theirs.vote != 0));
        let mut next = self.clone();
        let parts = [(candidate, Process::Leads, own.id), (voter, Process::Follows, ANOTHER)];
        for (host, process, vote) in parts {
            next.hosts[host].process = process;
            (next.disk(host).term, next.disk(host).vote) = (term, vote);
        }
        next.spent.elections += 1;
        Some(next)
    }

    pub fn leader(&self, host: usize) -> Option<&Disk> {
        (self.hosts[host].process == Process::Leads).then(|| self.hosts[host].running())?
    }

    pub fn append(&self, leader: usize, content: Content) -> Option<Cluster> {
        let term = self.leader(leader)?.term;
        let mut next = self.clone();
        next.disk(leader).entries.try_push(Entry { term, content }).ok()?;
        match content {
            Content::Blank => next.spent.blanks += 1,
            Content::Write(_) => next.spent.writes += 1,
            Content::Remove(_) => next.spent.removals += 1,
            Content::AddLearner(_) | Content::AddVoter(_) => {}
        }
        Some(next)
    }

    pub fn replicate(&self, leader: usize, follower: usize) -> Option<Cluster> {
        let (own, [_, theirs]) = (self.leader(leader)?, self.link(leader, follower)?);
        own.applied().lists(theirs.id).then_some(())?;
        let mut next = self.clone();
        let agreed = next.disk(follower).follow(own)?;
        next.hosts[follower].process = Process::Follows;
        if own.has_quorum_with(theirs) && own.entries[agreed - 1].term == own.term {
            next.disk(leader).learn_commit(agreed);
            next.lost_a_write |= !own.writes().includes(self.acknowledged)
                || next.disk(follower).entries[..agreed] != own.entries[..agreed];
            next.acknowledged.add(Applied::of(&own.entries[..agreed]).writes);
            for caught_up in [leader, follower].into_iter().filter(|_| agreed == own.entries.len())
            {
                next.hosts[caught_up].shuns = None;
                next.forgetful.take_if(|forgetful| *forgetful == caught_up);
            }
        }
        (next != *self).then_some(next)
    }

    /// The leader's disk, if it has just committed all of its log with this follower.
    pub fn quorum(&self, leader: usize, follower: usize) -> Option<&Disk> {
        let (own, [_, theirs]) = (self.leader(leader)?, self.link(leader, follower)?);
        let in_step = own.term == theirs.term && own.entries == theirs.entries;
        let commits = own.end().term == u64::from(own.term) && own.has_quorum_with(theirs);
        let applied = |disk: &Disk| disk.commit == disk.last_change(disk.entries.len());
        (in_step && commits && applied(own) && applied(theirs)).then_some(own)
    }

    pub fn quorum_without(&self, host: usize) -> Option<&Disk> {
        let [a, b] = others(host);
        self.quorum(a, b).or_else(|| self.quorum(b, a))
    }

    fn restarted(&self, host: usize, trust: Trust) -> Cluster {
        let mut next = self.clone();
        next.hosts[host].stop(trust);
        next.heard.take_if(|heard| heard.asker == host);
        next
    }

    /// The host restarts. It may lose its commit index, which etcd syncs with the next entry or term.
    pub fn restarts(&self, host: usize) -> impl Iterator<Item = Cluster> {
        let plain = self.restarted(host, Trust::Unvouched);
        let unsynced = |disk: &&Disk| {
            let LogEnd { term, index } = disk.end();
            index > FOUNDING as u64 && (term, index) == (disk.term.into(), disk.commit.into())
        };
        let cut = self.hosts[host].running().filter(unsynced).map(|disk| {
            let mut cut = plain.clone();
            cut.disk(host).commit = disk.last_change(disk.entries.len() - 1);
            cut
        });
        cut.into_iter().chain([plain])
    }

    /// The disk is wiped or goes back to an earlier copy, with or without its supervisor noticing.
    pub fn forgettings(&self, host: usize) -> impl Iterator<Item = Cluster> {
        let disks = self.hosts[host].disk.iter();
        let copies =
            disks.flat_map(|disk| disk.earlier_copies().into_iter().map(Some).chain([None]));
        copies.flat_map(move |copy| {
            [Trust::Unvouched, Trust::Forgot].map(|trust| {
                let mut next = self.restarted(host, trust);
                (next.hosts[host].disk, next.hosts[host].eviction) = (copy.clone(), None);
                next.forgetful = Some(host);
                next.spent.forgettings += 1;
                next
            })
        })
    }
}
