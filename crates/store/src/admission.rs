//! When a stopped member may start. No I/O.
//!
//! A committed entry is on two disks. If at most one disk forgets, the most advanced of the three
//! logs has every committed entry, and wins any election that it takes part in. So the danger is
//! exactly one thing: a quorum of a forgetful disk and a lagging one. Each of the [`Grounds`]
//! rules that quorum out.

use picket_config::HostId;
use serde::{Deserialize, Serialize};

use crate::custody::{Sighting, Trust};
use crate::wal::{Changes, Log, LogEnd};

/// A member as its supervisor describes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub log: Option<Log>,
    /// A running member is always vouched for.
    pub trust: Trust,
    pub founding: Founding,
    /// etcd keeps dying soon after it starts.
    pub failing: bool,
}

/// How far a host is with founding a new cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Founding {
    /// It was not asked to, or the cluster is founded.
    #[default]
    No,
    /// `picket store init` was run.
    Asked,
    /// It has seen all three hosts asked, so no cluster exists that it could have forgotten.
    Agreed,
}

/// One of the other two hosts.
#[derive(Clone, Debug)]
pub struct Other {
    pub host: HostId,
    /// `None` if its supervisor does not answer.
    pub member: Option<Member>,
    /// The cluster as its etcd sees it, quorum or not. `None` if that does not answer.
    pub roster: Option<Vec<Seat>>,
    /// That lists two voters, and its log changes neither. The list alone may be from the past: an
    /// etcd that starts goes through the memberships in its log again.
    pub has_two_voters: bool,
    /// The disk that is being admitted knows of the removal that left those two.
    pub removal_is_known: bool,
}

impl Other {
    pub fn new(host: HostId, member: Option<Member>, roster: Option<Vec<Seat>>) -> Other {
        Other { host, member, roster, has_two_voters: false, removal_is_known: false }
    }

    pub fn lists_two_voters(&self) -> bool {
        self.roster.iter().flatten().filter(|seat| !seat.learner).count() == 2
    }

    /// Holds a list of two voters against that host's log, and the log that is being admitted.
    pub fn check_list(&mut self, theirs: &Changes, own: Option<&Changes>) {
        let is_past = self.roster.iter().flatten().any(|s| theirs.removed.contains(&s.member_id));
        self.has_two_voters = !theirs.adds_voter && !is_past;
        self.removal_is_known =
            self.has_two_voters && own.is_some_and(|own| own.commit >= theirs.removed_by);
    }

    fn seat_of(&self, log: Log) -> Option<&Seat> {
        self.roster.iter().flatten().find(|seat| seat.member_id == log.member_id)
    }

    fn counts_vote_of(&self, log: Log) -> bool {
        self.seat_of(log).is_some_and(|seat| !seat.learner)
    }

    /// Ranks a member by how likely it is to make a quorum with this one. Safety rests on none of it.
    fn use_for(&self, member: Member) -> (bool, bool) {
        let counts = |log| self.seat_of(log).map_or(!self.has_two_voters, |seat| !seat.learner);
        (member.log.is_some_and(counts), !member.failing)
    }
}

/// A place in etcd's membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// `None` for an address that is no longer configured.
    pub host: Option<HostId>,
    pub member_id: u64,
    pub learner: bool,
}

/// What a surviving holder's word is worth. See [`crate::testimony`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderWord {
    /// The hosts whose logs hold its last acknowledged head.
    pub head_on: [bool; 3],
    /// The hosts whose instances have run since its epoch and have seen no later one.
    pub witnesses: [bool; 3],
}

/// All that is known while the other two have no quorum.
#[derive(Clone, Debug)]
pub struct Standoff {
    pub host: HostId,
    pub own: Member,
    pub others: [Other; 2],
    pub holder: Option<HolderWord>,
    /// The term of a [`Step::RaiseTerm`] since the start was announced.
    pub raised_to: Option<u64>,
    /// The operator has overridden the wait.
    pub overridden: bool,
}

/// Why a member was allowed to start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Grounds {
    /// No cluster exists yet.
    #[error("all three hosts were initialised")]
    Founding,
    /// The disk forgot nothing.
    #[error("its supervisor outlived it and found the disk unchanged")]
    Vouched,
    /// Neither of the others lags, so no election can lose an entry.
    #[error("the other two have committed without it, and nobody saw it further on")]
    OthersAgree,
    /// It has no vote until it has caught up.
    #[error("it joins as a learner")]
    Learner,
    /// It has every committed entry.
    #[error("it has the most advanced log")]
    MostAdvanced,
    /// The only member that it can form a quorum with has every committed entry.
    #[error("its only possible partner has the most advanced log")]
    SafePartner,
    /// Nothing acknowledged is missing.
    #[error("the surviving holder's last acknowledged head is in the remaining logs")]
    Holder,
    /// The operator accepted the risk.
    #[error("an operator overrode the wait")]
    Operator,
}

/// Why a member stays stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    /// A new cluster needs all three.
    #[error("founding the cluster: run `picket store init` and `picket store` on all three hosts")]
    ForFounders,
    /// An empty disk never votes.
    #[error(
        "the disk is empty and the other two members have no quorum to rejoin; bring them back \
         (for a new cluster, run `picket store init` on all three hosts)"
    )]
    EmptyDisk,
    /// That host may hold the only copy of a write.
    #[error(
        "nothing can vouch for this disk, and {0} may hold the only copy of a write; bring {0} \
         back, or see `picket store override --help` if it is lost for good"
    )]
    ForHost(HostId),
    /// It could help a lagging member to win.
    #[error("held back until the members with the more advanced logs commit")]
    HeldBack,
    /// The most advanced log need not be complete.
    #[error(
        "two disks have forgotten, so a write may be lost; restore one of them, or see \
         `picket store override --help`"
    )]
    TwoForgot,
}

/// What the supervisor does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Start etcd on the disk as it is.
    Start(Grounds),
    /// Start, and then remove this host's member: it may have applied an entry that the new quorum
    /// lacks, and Raft would never notice.
    StartWithout(HostId, Grounds),
    /// The same on the holder's word, but kept from that host's member until this one has caught up.
    Quarantine(HostId),
    /// Move this host's running member on to a term that no member has reached, and decide again.
    RaiseTerm(HostId, Log),
    /// Leave the cluster, and join it again as a learner.
    Replace,
    /// Tell the others that all three are ready to found.
    AgreeToFound,
    /// Stop vouching for a member that makes no quorum, so that the other two can go ahead.
    StandAside,
    Wait(Waiting),
}

impl Step {
    pub fn starts(self) -> bool {
        matches!(self, Step::Start(_) | Step::StartWithout(..) | Step::Quarantine(_))
    }
}

/// The other two have just committed a write without this member, and list these seats.
///
/// Both now hold every committed entry, so even an old disk could do no harm. One that is known to
/// be old is still replaced: the leader remembers what it acknowledged, and etcd would panic.
pub fn with_quorum(own: Member, seats: &[Seat], sightings: &[Sighting]) -> Step {
    let intact = own.log.is_some_and(|log| {
        own.trust != Trust::Forgot
            && seats.iter().any(|seat| seat.member_id == log.member_id)
            && sightings.iter().all(|seen| seen.member_id != log.member_id || seen.fits(log))
    });
    if intact { Step::Start(Grounds::OthersAgree) } else { Step::Replace }
}

/// The other two cannot commit.
pub fn without_quorum(facts: &Standoff) -> Step {
    let own = facts.own;
    if own.trust == Trust::Vouched && own.log.is_some() {
        let blocks = own.failing && facts.blocks_the_others() || facts.gives_way();
        return if blocks { Step::StandAside } else { Step::Start(Grounds::Vouched) };
    }
    if own.founding != Founding::No {
        return facts.found();
    }
    let waiting = match facts.compare_logs() {
        Ok(grounds) => return Step::Start(grounds),
        Err(waiting) => waiting,
    };
    match facts.absent() {
        Some(absent) if facts.holder_vouches(absent) => facts.on_holders_word(absent),
        Some(absent) if facts.overridden => Step::StartWithout(absent, Grounds::Operator),
        None if facts.overridden => Step::Start(Grounds::Operator),
        _ => Step::Wait(waiting),
    }
}

impl Member {
    /// An empty disk sorts below every log.
    fn end(&self) -> Option<LogEnd> {
        self.log.map(|log| log.end)
    }

    /// Whether this disk lacks nothing that it could have promised the other. Between logs that end
    /// alike, that is a vote: the other could still take the lead with it, beside a second leader.
    fn keeps_up_with(&self, other: &Member) -> bool {
        let is_owed_vote = self.log.zip(other.log).is_some_and(|(own, theirs)| {
            theirs.vote == theirs.member_id && (own.term, own.vote != 0) < (theirs.term, true)
        });
        self.end() > other.end() || self.end() == other.end() && !is_owed_vote
    }

    fn forgot(&self) -> bool {
        self.trust == Trust::Forgot || self.log.is_none()
    }

    fn needs_admission(&self) -> bool {
        self.trust != Trust::Vouched || self.log.is_none()
    }
}

impl Standoff {
    fn found(&self) -> Step {
        let others = self.others.each_ref().map(|other| other.member);
        let asked = |member: Member| member.founding != Founding::No;
        let agreed = |member: Member| member.founding == Founding::Agreed || member.log.is_some();
        match self.own.founding {
            Founding::Asked if others.iter().all(|m| m.is_some_and(asked)) => Step::AgreeToFound,
            Founding::Agreed if others.iter().all(|m| m.is_some_and(agreed)) => {
                Step::Start(Grounds::Founding)
            }
            _ => Step::Wait(Waiting::ForFounders),
        }
    }

    fn compare_logs(&self) -> Result<Grounds, Waiting> {
        let own = self.own;
        own.log.ok_or(Waiting::EmptyDisk)?;
        let [a, b] = &self.others;
        if self.is_only_partner(a, b) || self.is_only_partner(b, a) {
            return Ok(Grounds::SafePartner);
        }
        let [a, b] = [a, b].map(|o| o.member.ok_or(Waiting::ForHost(o.host)));
        let others = [a?, b?];
        if own.forgot() && others.iter().any(Member::forgot) {
            return Err(Waiting::TwoForgot);
        }
        if others.iter().all(|other| own.keeps_up_with(other)) && !self.gives_way() {
            return Ok(Grounds::MostAdvanced);
        }
        // Either of the other two may join the most advanced, so long as one of them stays stopped.
        let goes_first = self.rivals().any(|(partner, rival, rival_host)| {
            let rank = |member: Member, host| (partner.use_for(member), member.end(), host);
            rival.needs_admission() && rank(own, self.host) > rank(rival, rival_host)
        });
        if goes_first { Ok(Grounds::SafePartner) } else { Err(Waiting::HeldBack) }
    }

    /// Each other host that has the most advanced log, with the third member and its host.
    fn rivals(&self) -> impl Iterator<Item = (&Other, Member, HostId)> {
        let [a, b] = &self.others;
        [(a, b), (b, a)].into_iter().filter_map(|(partner, third)| {
            let (most, rival) = (partner.member?.end(), third.member?);
            (most >= rival.end() && most >= self.own.end()).then_some((partner, rival, third.host))
        })
    }

    /// Whether this member, if it ran, would hold back one that is of more use to the most advanced:
    /// it is a learner, has been removed, or keeps dying.
    pub fn gives_way(&self) -> bool {
        self.rivals().any(|(partner, rival, _)| {
            let waits = rival.log.is_some() && rival.needs_admission();
            waits && partner.use_for(rival) > partner.use_for(self.own)
        })
    }

    /// During a replacement there are two voters, and whatever commits is on both their disks.
    fn is_only_partner(&self, partner: &Other, third: &Other) -> bool {
        let (Some(member), Some(own)) = (partner.member, self.own.log) else { return false };
        let is_one_of_two = |other: &Other| other.has_two_voters && other.counts_vote_of(own);
        // The partner's disk may predate a promotion. That took both voters, so this one has it.
        let no_promotion = match third.member {
            Some(m) => m.end().min(self.own.end()) <= member.end() || is_one_of_two(third),
            None => partner.roster.iter().flatten().all(|seat| seat.host != Some(third.host)),
        };
        // This disk may predate the removal, and make a quorum with the member that was removed.
        let removed_is_gone =
            third.member.is_some_and(|m| m.log.is_none_or(|log| partner.seat_of(log).is_some()));
        let no_old_quorum =
            removed_is_gone || partner.removal_is_known || self.own.end() >= member.end();
        // A learner lists two voters until it hears of its promotion, which can commit without it.
        let no_lagging_pair = member.log.is_some_and(|log| partner.counts_vote_of(log))
            || third.member.is_some_and(|voter| voter.end() <= self.own.end().max(member.end()));
        is_one_of_two(partner) && no_promotion && no_old_quorum && no_lagging_pair
    }

    /// Whether this member has the least log, and another is held back because of it.
    fn blocks_the_others(&self) -> bool {
        let [Some(a), Some(b)] = self.others.each_ref().map(|other| other.member) else {
            return false;
        };
        self.own.end() < a.end().min(b.end()) && [a, b].iter().any(|m| m.trust != Trust::Vouched)
    }

    /// The one other host whose member can take no part, if there is exactly one.
    fn absent(&self) -> Option<HostId> {
        let present = |other: &Other| {
            let waits = |m: Member| m.log.is_some() && m.trust != Trust::Vouched && !m.failing;
            other.roster.is_some() || other.member.is_some_and(waits)
        };
        match self.others.each_ref().map(present) {
            [false, true] => Some(self.others[0].host),
            [true, false] => Some(self.others[1].host),
            _ => None,
        }
    }

    /// The holder's word covers its own epoch. A later one could have been committed by this member
    /// and the absent one alone, so an instance on one of those two hosts must have seen none. For a
    /// disk that is known to have forgotten, all three instances must say so.
    fn holder_vouches(&self, absent: HostId) -> bool {
        let (Some(word), Some(_)) = (self.holder, self.own.log) else { return false };
        let no_later_epoch = match self.own.trust {
            Trust::Forgot => word.witnesses == [true; 3],
            _ => word.witnesses[self.host.index()] || word.witnesses[absent.index()],
        };
        // The more advanced log wins the election, and overwrites what the other has not committed.
        let partner = self.partner(absent);
        let (own_end, partner_end) = (self.own.end(), partner.member.and_then(|m| m.end()));
        let head_survives = word.head_on[self.host.index()] && own_end >= partner_end
            || word.head_on[partner.host.index()] && partner_end >= own_end;
        // The lesser log starts second, since it must catch up from a running partner.
        let in_turn = own_end >= partner_end || partner.roster.is_some();
        let third = self.others[usize::from(self.others[0].host != absent)].member;
        let lags = |host: HostId| !word.head_on[host.index()];
        let both_lag = lags(self.host) && lags(absent) && third.is_some_and(|m| m.log.is_some());
        no_later_epoch && head_survives && in_turn && !both_lag
    }

    /// The holder knows of writes, and of nothing else that a disk can forget. The absent member may
    /// have won a term with a forgotten vote, and its entries would overwrite those of an earlier
    /// term. So the second of the two to start first moves the other on to a later one.
    fn on_holders_word(&self, absent: HostId) -> Step {
        let partner = self.partner(absent);
        let Some((member, log)) = partner.member.and_then(|m| Some((m, m.log?))) else {
            return Step::Wait(Waiting::ForHost(partner.host));
        };
        if !member.needs_admission() && self.raised_to.is_none_or(|term| log.term < term) {
            Step::RaiseTerm(partner.host, log)
        } else if self.own.end() < member.end() {
            // With the absent member, this one could overwrite what it committed with its partner.
            Step::Quarantine(absent)
        } else {
            Step::StartWithout(absent, Grounds::Holder)
        }
    }

    fn partner(&self, absent: HostId) -> &Other {
        &self.others[usize::from(self.others[0].host == absent)]
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
