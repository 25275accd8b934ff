//! What a supervisor does, as in `supervisor/` and `seat.rs`. Every verdict is `admission`'s own.

use picket_config::HostId;

use super::Flaw;
use super::cluster::{Cluster, HOSTS, Host, Process, others};
use super::raft::{Applied, Content, Disk, Id};
use crate::admission::{self, Grounds, HolderWord, Member, Other, Standoff, Step, Waiting};
use crate::custody::Trust;

/// The supervisors, as built or with a flaw.
#[derive(Clone, Copy, Default)]
pub struct Supervisors {
    pub flaw: Option<Flaw>,
    /// The holder of the lease survives everything, and all three instances witness its epoch.
    pub holder: bool,
    /// Each answer to a survey, each announcement and each start comes at a moment of its own.
    pub slow: bool,
}

/// How much of a host answers a survey.
#[derive(Clone, Copy)]
struct Answer {
    supervisor: bool,
    /// etcd lists the members as of this index. One that is starting goes through its past.
    list_at: Option<u8>,
}

impl Answer {
    fn full(host: &Host) -> Answer {
        Answer { supervisor: true, list_at: host.running().map(|disk| disk.commit) }
    }

    fn all(host: &Host) -> impl Iterator<Item = Answer> {
        let lists = host.running().into_iter().flat_map(|disk| {
            let changes = (2..=disk.commit).filter(|&at| disk.last_change(at.into()) == at);
            changes.map(|at| (true, Some(at))).chain([(false, Some(disk.commit))])
        });
        let answers = lists.chain([(true, None), (false, None)]);
        answers.map(|(supervisor, list_at)| Answer { supervisor, list_at })
    }
}

impl Supervisors {
    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Every verdict that a survey could lead to, if it finds no quorum.
    pub fn verdicts(self, cluster: &Cluster, host: usize) -> Vec<Step> {
        let [a, b] = others(host).map(|other| {
            let answers = Answer::all(cluster.as_heard(host, other));
            Vec::from_iter(answers.map(|answer| self.ask(cluster, host, other, answer)))
        });
        let mut facts = self.informed(cluster, host);
        let (word, mut steps) = (facts.holder, Vec::new());
        for a in a {
            facts.others[0] = a;
            for b in &b {
                facts.others[1].clone_from(b);
                // A silent supervisor says nothing of the head.
                facts.holder = word.map(|mut word| {
                    for other in &facts.others {
                        word.head_on[other.host.index()] &= other.member.is_some();
                    }
                    word
                });
                let step = self.judge(&facts);
                if !steps.contains(&step) {
                    steps.push(step);
                }
            }
        }
        steps
    }

    /// The verdict if everything that runs answers.
    pub fn verdict(self, cluster: &Cluster, host: usize) -> Step {
        self.judge(&self.informed(cluster, host))
    }

    fn informed(self, cluster: &Cluster, host: usize) -> Standoff {
        let has_head = |host: &Host| {
            let holds = |disk: &Disk| disk.writes().includes(cluster.acknowledged);
            self.has(Flaw::HeadUnchecked) || host.disk.as_ref().is_some_and(holds)
        };
        let word =
            || HolderWord { head_on: cluster.hosts.each_ref().map(has_head), witnesses: [true; 3] };
        let ask =
            |other| self.ask(cluster, host, other, Answer::full(cluster.as_heard(host, other)));
        let own = &cluster.hosts[host];
        let raised_to = if self.has(Flaw::TermNotRaised) { Some(0) } else { own.raised_to };
        Standoff {
            host: HostId::ALL[host],
            own: cluster.member(own),
            others: others(host).map(ask),
            holder: self.holder.then(word),
            raised_to: raised_to.map(u64::from),
            overridden: false,
        }
    }

    fn ask(self, cluster: &Cluster, host: usize, index: usize, answer: Answer) -> Other {
        let (own, theirs) = (&cluster.hosts[host], cluster.as_heard(host, index));
        let mut member = cluster.member(theirs);
        if theirs.may_start && !self.has(Flaw::StartUnannounced) {
            member.trust = Trust::Vouched;
        }
        if let Some(log) = member.log.as_mut().filter(|_| self.has(Flaw::VotesIgnored)) {
            (log.term, log.vote) = (0, 0);
        }
        let list = theirs.disk.as_ref().zip(answer.list_at);
        let roster = list.map(|(disk, at)| Applied::of(&disk.entries[..at.into()]).roster());
        let mut other = Other::new(HostId::ALL[index], answer.supervisor.then_some(member), roster);
        if let Some((disk, _)) = list.filter(|_| answer.supervisor && other.lists_two_voters()) {
            other.check_list(&disk.changes(), own.disk.as_ref().map(Disk::changes).as_ref());
            other.has_two_voters |= self.has(Flaw::ListUnchecked);
            other.removal_is_known |= self.has(Flaw::RemovalTakenAsKnown);
        }
        other
    }

    fn judge(self, facts: &Standoff) -> Step {
        match (admission::without_quorum(facts), self.flaw) {
            (Step::Wait(Waiting::HeldBack), Some(Flaw::NobodyHeldBack))
            | (Step::Wait(Waiting::ForHost(_)), Some(Flaw::NoWaitForHost))
            | (Step::Wait(Waiting::EmptyDisk), Some(Flaw::EmptyDiskVotes))
            | (Step::StandAside, Some(Flaw::NobodyGivesWay)) => Step::Start(Grounds::Operator),
            (Step::Quarantine(absent), Some(Flaw::NoQuarantine)) => {
                Step::StartWithout(absent, Grounds::Holder)
            }
            (step, _) => step,
        }
    }

    /// Acts on a verdict.
    pub fn obey(self, cluster: &Cluster, host: usize, step: Step) -> Option<Cluster> {
        let mut next = cluster.clone();
        next.heard.take_if(|heard| heard.asker == host);
        let own = &mut next.hosts[host];
        let without = match step {
            Step::StartWithout(absent, _) | Step::Quarantine(absent) => Some(absent.index() as u8),
            _ => None,
        };
        let on_word = without.is_some() || matches!(step, Step::RaiseTerm(..));
        next.spent.words += u8::from(on_word && !own.may_start);
        match step {
            Step::StandAside => {
                own.stop(Trust::Unvouched);
                own.failed = cluster.member(&cluster.hosts[host]).failing;
            }
            _ if own.process != Process::Stopped => return None,
            Step::Wait(_) => (own.may_start, own.raised_to) = (false, None),
            Step::RaiseTerm(partner, _) => {
                let term = own.raised_to.unwrap_or(cluster.latest_term() + 1);
                (own.may_start, own.raised_to) = (true, Some(term));
                next.hosts[partner.index()].hear_of(term);
            }
            Step::Replace | Step::AgreeToFound => unreachable!("{step:?} with no quorum"),
            _ if self.slow && !own.may_start => own.may_start = true,
            _ => {
                let quarantined = matches!(step, Step::Quarantine(_));
                own.process = Process::Admitted { without, quarantined };
                if !self.slow {
                    return self.launch(&next, host);
                }
            }
        }
        (next != *cluster).then_some(next)
    }

    /// The next step of a supervisor whose member is stopped or removed, if the other two commit.
    /// Nobody has sighted the member, so only its own supervisor can know that its disk is old.
    pub fn beside_quorum(self, cluster: &Cluster, host: usize) -> Option<Cluster> {
        let claimant = || others(host).into_iter().find_map(|other| cluster.leader(other));
        let leader =
            if self.has(Flaw::QuorumUnproven) { claimant() } else { cluster.quorum_without(host) }?;
        let (own, applied) = (&cluster.hosts[host], leader.applied());
        match own.process {
            Process::Stopped => {}
            Process::Joining(id) if !applied.lists(id) => {}
            Process::Follows | Process::Leads if !applied.lists(own.disk.as_ref()?.id) => {}
            _ => return None,
        }
        let step = admission::with_quorum(cluster.member(own), &applied.roster(), &[]);
        if step != Step::Replace {
            return self.obey(cluster, host, step);
        }
        let mut next = cluster.clone();
        next.heard.take_if(|heard| heard.asker == host);
        let own = &mut next.hosts[host];
        own.stop(Trust::Forgot);
        if let Some(id) = applied.seats[host] {
            return next.append(leader.host(), Content::Remove(id));
        }
        next.forgetful.take_if(|forgetful| *forgetful == host);
        if own.disk.take().is_some() {
            own.eviction = None;
            return Some(next);
        }
        let id = (host as Id + 3..).step_by(3).find(|&id| !applied.removed.has(id))?;
        own.process = Process::Joining(id);
        next.append(leader.host(), Content::AddLearner(id))
    }

    /// Starts etcd, however long ago that was decided.
    pub fn launch(self, cluster: &Cluster, host: usize) -> Option<Cluster> {
        let (id, without, quarantined) = match cluster.hosts[host].process {
            Process::Admitted { without, quarantined } => (host as Id + 3, without, quarantined),
            Process::Joining(id) if cluster.running().any(|disk| disk.applied().lists(id)) => {
                (id, None, false)
            }
            _ => return None,
        };
        let mut next = cluster.clone();
        let own = &mut next.hosts[host];
        let end = own.disk.get_or_insert(Disk::empty(id)).end();
        let last_term = own.raised_to.unwrap_or(end.term as u8);
        own.stop(Trust::Vouched);
        own.process = Process::Follows;
        own.eviction = without.or(own.eviction);
        own.shuns = without.filter(|_| quarantined);
        own.first_term = without.map(|_| last_term + 1);
        Some(next)
    }

    /// A learner gets its vote. Its supervisor first lets it catch up, which safety does not need.
    pub fn promote(self, cluster: &Cluster, host: usize) -> Option<Cluster> {
        let (id, leader) = (cluster.hosts[host].running()?.id, cluster.quorum_without(host)?);
        let applied = leader.applied();
        (applied.lists(id) && !applied.voters.has(id)).then_some(())?;
        cluster.append(leader.host(), Content::AddVoter(id))
    }

    /// Removes the member that an admission did without.
    pub fn evict(self, cluster: &Cluster, host: usize) -> Option<Cluster> {
        let own = &cluster.hosts[host];
        let absent = usize::from(own.eviction.filter(|_| own.running().is_some())?);
        let leader = HOSTS.into_iter().find_map(|idle| cluster.quorum_without(idle))?;
        let applied = leader.applied();
        let won_first_election = leader.host() == absent && Some(leader.term) <= own.first_term;
        let Some(id) = applied.seats[absent].filter(|_| !won_first_election) else {
            let mut next = cluster.clone();
            (next.hosts[host].eviction, next.hosts[host].first_term) = (None, None);
            return Some(next);
        };
        let keeps_up = |host: usize| {
            cluster.hosts[host].running().is_some_and(|disk| disk.end() >= leader.end())
        };
        let can_go_on =
            others(absent).into_iter().all(|host| applied.votes(host) && keeps_up(host));
        (!applied.votes(absent) || can_go_on).then_some(())?;
        cluster.append(leader.host(), Content::Remove(id))
    }
}

impl Cluster {
    /// A member that another knows to be removed is told so, and exits each time that it starts.
    fn member(&self, host: &Host) -> Member {
        let is_refused =
            |own: &Disk| self.running().chain([own]).any(|disk| disk.applied().removed.has(own.id));
        let exits = host.trust == Trust::Vouched && host.disk.as_ref().is_some_and(is_refused);
        let log = host.disk.as_ref().map(Disk::log);
        Member { log, trust: host.trust, failing: host.failed || exits, ..Member::default() }
    }

    /// Another host as `asker`'s survey finds it.
    fn as_heard(&self, asker: usize, other: usize) -> &Host {
        let heard = self.heard.as_ref().filter(|heard| (heard.asker, heard.of) == (asker, other));
        heard.map_or(&self.hosts[other], |heard| &heard.then)
    }
}
