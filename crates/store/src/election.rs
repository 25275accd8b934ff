//! Which member should lead etcd, and which should stand when the leader is gone. No I/O.
//!
//! etcd's own timeout cannot tell a dead leader from one that is waiting for its disk. Set short,
//! it also lets no election finish once a vote takes longer than that to sync. So it is set long, and
//! the supervisors, who can tell the two apart, call the election. Raft is safe whoever stands, and when.

use std::collections::VecDeque;
use std::time::Duration;

use picket_config::HostId;
use serde::{Deserialize, Deserializer};

use crate::wal::Log;

/// A sync this slow is worth an election to avoid.
const SLOW_SYNC: Duration = Duration::from_millis(100);

/// A member's Raft state, as etcd publishes it. An id of 0 is nobody.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct RaftState {
    #[serde(deserialize_with = "hex_id")]
    pub id: u64,
    pub term: u64,
    #[serde(deserialize_with = "hex_id")]
    vote: u64,
    #[serde(deserialize_with = "hex_id")]
    lead: u64,
    commit: u64,
    applied: u64,
    #[serde(rename = "raftState")]
    role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
enum Role {
    #[serde(rename = "StateFollower")]
    Follower,
    #[serde(rename = "StateCandidate")]
    Candidate,
    #[serde(rename = "StatePreCandidate")]
    PreCandidate,
    #[serde(other)]
    Other,
}

impl RaftState {
    /// Whether it is fit to stand, and has stepped down or given up on hearing from another.
    pub fn is_idle(self) -> bool {
        let stepped_down = self.role == Role::Follower && self.vote == self.id && self.lead == 0;
        (stepped_down || self.role == Role::PreCandidate) && self.applied >= self.commit
    }
}

pub fn hex_id<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
    u64::from_str_radix(&String::deserialize(input)?, 16).map_err(serde::de::Error::custom)
}

/// Which of the two members that have lost `leader` should stand now, if either. One that is
/// starting has no state to show.
pub fn candidate(leader: u64, members: [Option<RaftState>; 2]) -> Option<(usize, RaftState)> {
    // A member with entries left to apply could be counting votes by an old membership.
    let may_stand = |m: RaftState| m.role == Role::Follower && m.applied >= m.commit;
    let known = || (0..2).filter_map(|index| Some((index, members[index]?)));
    let (index, furthest) = known().rev().max_by_key(|&(_, m)| (m.commit, may_stand(m)))?;
    let has_begun = known().any(|(_, other)| other.term > furthest.term);
    if furthest.lead == leader && may_stand(furthest) && !has_begun {
        return Some((index, furthest));
    }
    // A member that has refused its vote has the longer log, so only it can win.
    known().find(|&(index, voter)| {
        members[1 - index].is_some_and(|asker| {
            let refused = voter.term == asker.term && voter.vote == 0 && voter.lead == 0;
            asker.role == Role::Candidate && may_stand(voter) && refused
        })
    })
}

/// A candidate that needs the vote of a member that is starting, and the term in which to ask again.
/// Its request may have gone into the connection to that member's last process.
pub fn second_try(members: [Option<RaftState>; 2]) -> Option<(usize, RaftState)> {
    let index = 1 - members.iter().position(Option::is_none)?;
    let asker = members[index].filter(|asker| asker.role == Role::Candidate)?;
    Some((index, RaftState { term: asker.term + 1, ..asker }))
}

/// A running voter of a cluster with no leader.
#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub host: HostId,
    pub log: Log,
    pub readiness: Readiness,
}

/// How soon a voter could stand, from last to first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    /// It has yet to notice that its leader is gone.
    Following,
    Starting,
    Leaderless,
}

/// Which of them is sure to win, if they are a quorum, and a term that none of them has reached.
pub fn reviver(voters: &[Voter]) -> Option<(Voter, u64)> {
    let first = voters.iter().max_by_key(|v| (v.log.end, v.readiness, v.host))?;
    let term = voters.iter().map(|voter| voter.log.term).max()?;
    // A `second_try` of another may be under way. In the same term, the two would split the vote.
    (voters.len() >= 2).then_some((*first, term + 2))
}

/// How long the leader may leave a probe unanswered. On starved hosts every answer is late, and
/// elections would follow one another.
pub struct Patience {
    least: Duration,
    answer_times: VecDeque<Duration>,
}

impl Patience {
    const ANSWERS_REMEMBERED: usize = 200;

    pub fn new(least: Duration) -> Self {
        Self { least, answer_times: VecDeque::from([Duration::ZERO; Self::ANSWERS_REMEMBERED]) }
    }

    pub fn answered_in(&mut self, time: Duration) {
        self.answer_times.pop_front();
        self.answer_times.push_back(time);
    }

    pub fn get(&self) -> Duration {
        // One late answer is a stall that is over. Only a second one shows a slow host.
        let mut times = Vec::from(self.answer_times.clone());
        let (_, second_slowest, _) = times.select_nth_unstable(Self::ANSWERS_REMEMBERED - 2);
        self.least.max(3 * *second_slowest)
    }
}

/// A healthy member, as a possible leader.
#[derive(Clone, Copy, Debug)]
pub struct Contender {
    /// How long its latest sync took, or has taken so far.
    pub sync: Duration,
    /// How long it took at worst, lately.
    pub worst_sync: Duration,
    /// Whether its host has been running the active instance for a while.
    pub beside_active: bool,
}

/// Which follower the leader should make way for, if any.
///
/// A write waits for the leader's disk, and takes one round trip more through a follower. But with
/// two slow disks every quorum has one, and an election would only add its own slow syncs.
pub fn better_leader(leader: Contender, followers: &[Contender]) -> Option<usize> {
    if followers.len() < 2 || followers.iter().any(|follower| follower.worst_sync > SLOW_SYNC / 2) {
        return None;
    }
    let beside_active = followers.iter().position(|follower| follower.beside_active);
    if leader.sync > SLOW_SYNC {
        return beside_active.or(Some(0));
    }
    beside_active.filter(|_| !leader.beside_active)
}

#[cfg(test)]
mod tests {
    use super::Readiness::*;
    use super::*;
    use crate::wal::LogEnd;

    const LEADER: u64 = 9;

    fn follower(commit: u64) -> RaftState {
        let (id, role) = (1, Role::Follower);
        RaftState { id, term: 4, vote: LEADER, lead: LEADER, commit, applied: commit, role }
    }

    fn candidate(leader: u64, members: [impl Into<Option<RaftState>>; 2]) -> Option<usize> {
        super::candidate(leader, members.map(Into::into)).map(|(index, _)| index)
    }

    #[test]
    fn the_follower_that_is_further_on_stands() {
        assert_eq!(candidate(LEADER, [follower(7), follower(8)]), Some(1));
        assert_eq!(candidate(LEADER, [follower(8), follower(8)]), Some(0));
        assert_eq!(candidate(LEADER, [follower(7), RaftState { applied: 7, ..follower(8) }]), None);
        assert_eq!(candidate(LEADER + 1, [follower(8), follower(8)]), None);
    }

    #[test]
    fn a_member_that_is_catching_up_does_not_hold_the_other_back() {
        let cut_off = RaftState { term: 3, lead: 0, role: Role::Other, ..follower(2) };
        let applying = RaftState { applied: 2, ..follower(8) };
        for behind in [None, Some(cut_off), Some(applying)] {
            assert_eq!(candidate(LEADER, [behind, Some(follower(8))]), Some(1));
        }
    }

    #[test]
    fn the_most_advanced_of_a_quorum_revives_it_in_a_term_that_is_new_to_all() {
        let voter = |host: usize, index, term, readiness| {
            let log = Log { end: LogEnd { term: 2, index }, term, ..Log::default() };
            Voter { host: HostId::ALL[host], log, readiness }
        };
        let reviver = |voters: &[Voter]| reviver(voters).map(|(v, term)| (v.host.index(), term));
        assert_eq!(reviver(&[voter(0, 9, 2, Starting)]), None);
        assert_eq!(reviver(&[voter(0, 9, 2, Starting), voter(1, 9, 2, Following)]), Some((0, 4)));
        assert_eq!(reviver(&[voter(0, 9, 2, Starting), voter(1, 8, 5, Leaderless)]), Some((0, 7)));
        assert_eq!(reviver(&[voter(0, 9, 2, Leaderless), voter(1, 9, 2, Starting)]), Some((0, 4)));
        assert_eq!(reviver(&[voter(0, 9, 2, Starting), voter(1, 9, 2, Starting)]), Some((1, 4)));
    }

    #[test]
    fn patience_grows_with_the_second_late_answer_and_shrinks_again() {
        let ms = Duration::from_millis;
        let mut patience = Patience::new(ms(100));
        patience.answered_in(ms(400));
        assert_eq!(patience.get(), ms(100));
        patience.answered_in(ms(80));
        assert_eq!(patience.get(), ms(240));
        (0..Patience::ANSWERS_REMEMBERED).for_each(|_| patience.answered_in(ms(1)));
        assert_eq!(patience.get(), ms(100));
    }

    #[test]
    fn the_other_stands_only_after_refusing_its_vote() {
        let asker = RaftState { term: 5, vote: 1, lead: 0, role: Role::Candidate, ..follower(8) };
        let voter = |vote| RaftState { term: 5, vote, lead: 0, ..follower(8) };
        assert_eq!(candidate(LEADER, [asker, follower(8)]), None, "it has not been asked yet");
        assert_eq!(candidate(LEADER, [asker, voter(1)]), None, "its vote is still syncing");
        assert_eq!(candidate(LEADER, [asker, voter(0)]), Some(1));
    }

    #[test]
    fn the_lead_leaves_a_slow_disk_and_follows_the_active() {
        let disk = |ms| {
            let sync = Duration::from_millis(ms);
            Contender { sync, worst_sync: sync, beside_active: false }
        };
        let active = |ms| Contender { beside_active: true, ..disk(ms) };
        assert_eq!(better_leader(active(400), &[disk(1), disk(1)]), Some(0));
        assert_eq!(better_leader(disk(300), &[disk(300), active(1)]), None);
        assert_eq!(better_leader(disk(1), &[disk(1), active(1)]), Some(1));
        assert_eq!(better_leader(disk(1), &[disk(1), active(400)]), None);
        assert_eq!(better_leader(active(1), &[disk(1), disk(1)]), None);
    }
}
