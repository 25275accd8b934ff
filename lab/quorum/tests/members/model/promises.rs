//! What must hold in every state.

use picket_kv::{Members, Phase};

use super::cluster::{Action, Cluster, Request, Timing};
use super::host::{Host, Role};

impl Cluster {
    /// Whether a write is lost, or one more election would lose it.
    pub fn loses_a_write(&self) -> bool {
        let lacks_it = |host: &&Host| !host.now.log.starts_with(self.committed);
        let leads = |host: &Host| {
            matches!(host.role, Role::Leader(_)) && host.now.term >= self.committed.term()
        };
        self.has_forked
            || self
                .hosts
                .iter()
                .map(|host| &**host)
                .filter(lacks_it)
                .any(|it| leads(it) || self.could_win(it, |_| true))
    }

    /// Whether a term has had two leaders, or one more election would give it a second.
    pub fn leads_twice(&self) -> bool {
        let term = self.led.ilog2() as u8;
        let could_lead_it = |candidate: &Host| {
            let is_open = |voter: &Host| {
                let is_free = voter.now.vote.is_none_or(|vote| vote == candidate.id);
                (voter.now.term, !is_free) <= (term, false)
            };
            candidate.now.term < term && self.could_win(candidate, is_open)
        };
        self.has_led_twice || self.hosts.iter().any(|host| could_lead_it(host))
    }

    /// Whether it may stand, and enough `willing` members would vote for its log once any pact has ended.
    fn could_win(&self, candidate: &Host, willing: impl Fn(&Host) -> bool) -> bool {
        let last = candidate.now.log.id();
        let others = self.hosts.iter().filter(|it| it.id != candidate.id && willing(it));
        let voters = others.filter(|it| it.recovery.admits(last) && last >= it.now.log.id());
        let voters = voters.filter(|it| it.recovery.may_follow(&candidate.voters()));
        let voters = voters.filter(|it| candidate.seats(it.id, it.generation)).map(|it| it.id);
        candidate.may_stand()
            && candidate.voters().is_quorum(voters.chain([candidate.id]).collect())
    }

    /// Whether one of five takes part without being sure, although no more than two were ever down.
    pub fn doubts_needlessly(&self) -> bool {
        let is_unsure = |host: &Host| host.phase() != Phase::Asking && !host.recovery.is_sure();
        !self.has_had_three_down && self.hosts.iter().any(|host| is_unsure(host))
    }

    /// Whether five also [settle](Self::settles) if the most advanced go for good, as many as leave
    /// only two down or recovering. A member with a pact may be waiting for just those.
    pub fn settles_short_handed(&self) -> bool {
        if self.has_had_three_down || self.hosts.iter().any(|host| host.pacts.own().is_some()) {
            return true;
        }
        let mut whole = Vec::from_iter(self.hosts.iter().filter(|it| it.phase() == Phase::Whole));
        whole.sort_by_key(|host| (host.now.log.id(), host.role != Role::Follower));
        self.settles(whole[..3].iter().fold(self.recovering(), |all, host| all.with(host.id)))
    }

    /// Whether the machines of the committed roster [settle](Self::settles) by themselves.
    pub fn settles_after_change(&self) -> bool {
        let mut cluster = self.clone();
        self.awaited().into_iter().for_each(|id| cluster.take(Action::Swap(id)));
        let is_retired = |id| self.voters().has_retired(id, cluster.host(id).generation);
        cluster.settles(self.members.filter(|id| !is_retired(id)))
    }

    /// With no more faults and no operator: do all that are `present` become whole, and commit another write?
    pub fn settles(&self, present: Members) -> bool {
        let mut cluster = self.clone();
        self.reading.iter().for_each(|id| cluster.take(Action::FinishReading(id)));
        let pairs = self.pairs().filter(|(a, b)| present.contains(*a) && present.contains(*b));
        let everyone = |cluster: &mut Self, request| {
            pairs.clone().for_each(|(from, to)| cluster.send(from, to, request, Timing::Prompt));
        };
        pairs.clone().filter(|(a, b)| a < b).for_each(|(a, b)| cluster.connect(a, b));
        everyone(&mut cluster, Request::Ask);
        if cluster.hosts.iter().any(|host| host.pacts.own().is_some()) {
            self.members.iter().for_each(|id| cluster.take(Action::Release(id)));
            (0..2).for_each(|_| everyone(&mut cluster, Request::Pledge));
        }
        let able = present.iter().filter(|id| cluster.host(*id).may_stand());
        let Some(id) = able.max_by_key(|id| cluster.host(*id).now.log.id()) else { return false };
        cluster.change(id, |host| host.stand(15));
        let others = present.without(id).iter();
        others.clone().for_each(|peer| cluster.send(id, peer, Request::Vote, Timing::Prompt));
        let append = Request::Append(cluster.host(id).now.log.len);
        others.for_each(|peer| cluster.send(id, peer, append, Timing::Prompt));
        cluster.take(Action::Sync(id));
        // A seat that was vacant is led only now.
        self.voters()
            .vacant
            .without(id)
            .iter()
            .for_each(|peer| cluster.send(id, peer, append, Timing::Prompt));
        cluster.committed.term() == 15
            && cluster.recovering().iter().all(|it| {
                !present.contains(it) || !cluster.host(id).seats(it, cluster.host(it).generation)
            })
    }
}
