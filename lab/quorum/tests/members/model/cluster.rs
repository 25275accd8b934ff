//! The members, their sessions, and what each step does to them.

use std::sync::Arc;

use picket_consensus::change::{self, Lead};
use picket_consensus::doubt::{Doubts, Word};
use picket_consensus::pact::{Pact, Pacts, Pledge};
use picket_consensus::recovery::{Answer, Question, Reply};
use picket_consensus::{CrashVector, LogId, Memory};
use picket_kv::{Generation, MemberId, Members, PerMember, Phase, Voters};

use super::host::{Disk, Host, Log, Role};
use super::plan::Plan;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Stand(MemberId),
    Write(MemberId),
    /// The next step of a change of members, towards the plan's first goal or else its second.
    Step(MemberId, bool),
    /// Every step that can be taken and then a write, each of which reaches only these. It is for openings.
    Hurry(MemberId, Members),
    /// The seat's other machine runs: at first a new one, and then the old one with its memory.
    Swap(MemberId),
    /// It learns of the committed roster, from its own file or from another machine.
    Hear(MemberId),
    Sync(MemberId),
    Send(MemberId, MemberId, Request, Timing),
    /// The oldest delayed message from the first to the second arrives.
    Arrive(MemberId, MemberId, Timing),
    /// A session begins, and replaces any other.
    Connect(MemberId, MemberId),
    /// The process starts again from this disk, or else its own, and its parent lives.
    Crash(MemberId, Option<Disk>),
    PowerLoss(MemberId, Option<Disk>),
    BackUp(MemberId),
    /// Its processes work on the end of their log, and are not whole, until it finishes reading.
    ReadSlowly(MemberId),
    FinishReading(MemberId),
    /// A connection that the first member made before any restart is only now accepted by the second.
    GreetLate(MemberId, MemberId),
    /// A pact or a goodbye.
    Promise(MemberId, Pact),
    Release(MemberId),
    DiskNotRestored(MemberId),
    WitnessIsOff(MemberId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Vote,
    /// So many entries of the leader's log.
    Append(u8),
    Ask,
    Pledge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// The request and its reply are one step.
    Prompt,
    LateRequest,
    LateReply,
    /// The request is taken, but not synced and so not answered.
    Unsynced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Body {
    RequestVote(u8, LogId),
    Vote(u8),
    Append(u8, Log),
    Ack(u8, u8),
    Ask(Question),
    Tell(Answer),
    Pledge(Pledge),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    pub from: MemberId,
    pub to: MemberId,
    body: Body,
    word: Word,
    vector: CrashVector,
    generation: Generation,
    /// Only an answer's, a candidate's and a leader's matter.
    voters: Option<Voters>,
}

impl Message {
    /// Within one process the term only rises, and a whole member stays whole.
    fn can_matter(&self, receiver: &Host) -> bool {
        match self.body {
            Body::RequestVote(term, _) | Body::Append(term, _) => term >= receiver.now.term,
            Body::Vote(term) => {
                term == receiver.now.term && matches!(receiver.role, Role::Candidate(_))
            }
            Body::Ack(term, _) => term == receiver.now.term,
            Body::Tell(_) => receiver.phase() != Phase::Whole,
            Body::Ask(_) | Body::Pledge(_) => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub plan: Plan,
    pub members: Members,
    /// It stands still until the next swap.
    pub aside: Option<Arc<Host>>,
    /// States share those that a step has not changed.
    pub hosts: Vec<Arc<Host>>,
    /// With whom each has a session.
    sessions: PerMember<Members>,
    /// What a dead process sent stays here until the next session.
    pub delayed: Vec<Message>,
    pub backup: Option<(MemberId, Disk)>,
    /// Those that read slowly.
    pub reading: Members,
    pub committed: Log,
    pub has_forked: bool,
    /// Whether a leader has committed over a lost write, with no notice of doubt after the loss.
    pub hides_a_loss: bool,
    /// Whether members follow the rules for doubt. Its notices multiply the states.
    minds_doubt: bool,
    /// The log that was committed before the last fork, until a notice has committed after it.
    lost: Option<Log>,
    /// A bit for each term.
    pub led: u16,
    pub has_led_twice: bool,
    /// Whether three of five have ever been less than whole at once.
    pub has_had_three_down: bool,
}

/// Names the first process of each member, unless there are never any but three founders.
fn first_vector(plan: Plan) -> CrashVector {
    let mut vector = CrashVector::default();
    for id in plan.seats().iter().filter(|_| plan != Members::THREE.into()) {
        vector.meet(id, Some(0), false);
    }
    vector
}

fn newcomer(id: MemberId, plan: Plan) -> Host {
    let has_forgotten = plan.0.contains(id);
    let mut host =
        Host::start((id, Generation(1)), plan, Disk::default(), Memory::default(), has_forgotten);
    host.vector.meet(id, Some(100), false);
    host
}

impl Cluster {
    /// All are whole and have one entry, and the first leads.
    pub fn new(plan: impl Into<Plan>, minds_doubt: bool) -> Self {
        let plan = plan.into();
        let members = plan.seats();
        let disk = Disk { term: 1, vote: Some(MemberId::ALL[0]), log: Log::default().and(1) };
        let start = |id| Host::start((id, Generation(0)), plan, disk, Memory::default(), false);
        let mut hosts = Vec::from_iter(plan.0.iter().map(start));
        for host in &mut hosts {
            host.trust_disk();
            host.check_disk(true);
            host.recovery.set_sure(minds_doubt);
            host.vector = first_vector(plan);
        }
        hosts.extend(members.filter(|id| !plan.0.contains(id)).iter().map(|id| newcomer(id, plan)));
        hosts[0].role = Role::Leader(PerMember::default());
        Self {
            plan,
            members,
            aside: None,
            hosts: hosts.into_iter().map(Arc::new).collect(),
            sessions: std::array::from_fn(|index| plan.0.filter(|_| index < plan.0.count())),
            has_had_three_down: false,
            delayed: Vec::new(),
            backup: None,
            reading: Members::default(),
            committed: disk.log,
            has_forked: false,
            hides_a_loss: false,
            minds_doubt,
            lost: None,
            led: 1 << 1,
            has_led_twice: false,
        }
    }

    pub fn pairs(&self) -> impl Iterator<Item = (MemberId, MemberId)> + Clone + use<> {
        let members = self.members;
        members.iter().flat_map(move |id| members.without(id).iter().map(move |peer| (id, peer)))
    }

    fn host_mut(&mut self, id: MemberId) -> &mut Host {
        Arc::make_mut(&mut self.hosts[id.index()])
    }

    pub fn recovering(&self) -> Members {
        self.members.filter(|id| self.host(id).phase() != Phase::Whole)
    }

    pub fn host(&self, id: MemberId) -> &Host {
        &self.hosts[id.index()]
    }

    /// Who counts by the committed log.
    pub fn voters(&self) -> Voters {
        self.plan.voters(self.committed)
    }

    /// Whether a seat's disk has forgotten. One that is changing hands will have.
    pub fn has_forgotten(&self, id: MemberId) -> bool {
        let newest = self.aside.as_deref().filter(|it| it.id == id && it.generation.0 > 0);
        let is_due = |it: &Arc<Host>| {
            it.plan
                .voters(it.now.log.prefix(it.now.log.steps().next().map_or(0, |it| it.0)))
                .vacant
                .contains(id)
        };
        newest.unwrap_or(self.host(id)).has_forgotten
            || self.aside.is_none() && self.hosts.iter().any(is_due)
    }

    /// The seat whose new machine may connect, if the old one runs instead.
    pub fn awaited(&self) -> Option<MemberId> {
        let (voters, goal) = (self.voters(), self.plan.goal(false));
        let is_old = |id: &MemberId| goal.has_retired(*id, self.host(*id).generation);
        goal.members().iter().find(is_old).filter(|_| voters.version > 0)
    }

    /// Whether a leader can take a step. It knows of each commit, and of all that may have acknowledged.
    pub fn may_step(&self, id: MemberId, is_second: bool) -> bool {
        let (host, log) = (self.host(id), self.host(id).now.log);
        let (len, was_second) = log.steps().last().unwrap_or_default();
        let holds = |it: &Host| it.disk.log.starts_with(log.prefix(len)) || it.has_forgotten;
        let lead = Lead {
            is_committed: self.committed.starts_with(log.prefix(len)),
            has_own_commit: self.committed.term() == host.now.term,
            holders: self.members.filter(|it| holds(self.host(it))),
        };
        let next = change::next(host.voters(), self.plan.goal(is_second), lead);
        // An operator's request is refused unless the rest are whole.
        let is_spared = |it: Voters| {
            len > 0
                || self.members.iter().all(|id| it.vacant.contains(id) || !self.has_forgotten(id))
        };
        is_second >= was_second
            && self.plan.1.len() > usize::from(is_second)
            && next.is_some_and(|it| change::counts(&it, id, host.generation) && is_spared(it))
    }

    pub fn is_connected(&self, a: MemberId, b: MemberId) -> bool {
        self.sessions[a.index()].contains(b)
    }

    /// Whether nothing has left or reached this host since it lost power.
    pub fn is_off(&self, id: MemberId) -> bool {
        let host = self.host(id);
        let mut fresh = Host::start(
            (id, host.generation),
            self.plan,
            host.disk,
            Memory::default(),
            host.has_forgotten,
        );
        fresh.vector = host.vector;
        *host == fresh && self.sessions[id.index()].without(id).count() == 0
    }

    pub fn take(&mut self, action: Action) {
        match action {
            Action::Stand(id) => self.change(id, |host| host.stand(host.now.term + 1)),
            Action::Write(id) => self.change(id, |it| it.now.log = it.now.log.and(it.now.term)),
            Action::Step(id, is_second) => {
                self.change(id, |it| it.now.log = it.now.log.and_step(it.now.term, is_second));
            }
            Action::Hurry(id, followers) => {
                let may_step = self.may_step(id, false);
                self.take(if may_step { Action::Step(id, false) } else { Action::Write(id) });
                self.take(Action::Sync(id));
                let append = Request::Append(self.host(id).now.log.len);
                followers.iter().for_each(|to| self.send(id, to, append, Timing::Prompt));
                if may_step {
                    self.take(action);
                }
            }
            Action::Swap(id) => {
                let other = self.aside.take().unwrap_or_else(|| newcomer(id, self.plan).into());
                self.aside = Some(std::mem::replace(&mut self.hosts[id.index()], other));
                self.end_sessions(id);
            }
            Action::Hear(id) => {
                let version = self.voters().version;
                self.change(id, |host| host.handle_roster(version));
            }
            Action::Sync(id) => self.change(id, |host| host.disk = host.now),
            Action::Send(from, to, request, timing) => self.send(from, to, request, timing),
            Action::Arrive(from, to, timing) => {
                if let Some(place) = self.oldest(from, to) {
                    let message = self.delayed.remove(place);
                    self.deliver(message, timing);
                }
            }
            Action::Connect(a, b) => self.connect(a, b),
            Action::Crash(id, disk) => self.restart(id, disk, self.host(id).memory()),
            Action::PowerLoss(id, disk) => self.restart(id, disk, Memory::default()),
            Action::BackUp(id) => self.backup = Some((id, self.host(id).disk)),
            Action::ReadSlowly(id) => self.reading = self.reading.with(id),
            Action::FinishReading(id) => {
                self.reading = self.reading.without(id);
                self.change(id, |_| {});
            }
            Action::GreetLate(from, to) => {
                self.begin_session(to, from);
                self.end_session(from, to);
                let vector = first_vector(self.plan);
                self.host_mut(to).hear(from, vector, true);
            }
            Action::Promise(id, pact) => {
                self.change(id, |host| host.pacts.promise(pact, host.phase()));
            }
            Action::Release(id) => self.change(id, |host| host.pacts.release()),
            Action::DiskNotRestored(id) => self.change(id, Host::trust_disk),
            Action::WitnessIsOff(id) => self.change(id, |host| host.pacts.abandon()),
        }
        self.has_had_three_down |= self.members == Members::FIVE && self.recovering().count() >= 3;
        let hosts = &self.hosts;
        self.delayed.retain(|message| message.can_matter(&hosts[message.to.index()]));
    }

    /// The whole machine resumes as it was in `earlier`, with its memory, and its sessions end.
    pub fn revert(&mut self, id: MemberId, earlier: &Self) {
        self.hosts[id.index()] = earlier.hosts[id.index()].clone();
        self.end_sessions(id);
    }

    /// Drops the counts that ended pacts leave behind, for a run in which no more are made.
    pub fn forget_ended_pacts(&mut self) {
        let is_over = |(id, peer): (MemberId, MemberId)| {
            self.host(id).pacts.own().is_none() && self.host(id).pacts.held(peer).is_none()
        };
        if self.plan.1.is_empty() && self.delayed.is_empty() && self.pairs().all(is_over) {
            let stale = self.hosts.iter_mut().filter(|host| host.pacts != Pacts::default());
            stale.for_each(|host| Arc::make_mut(host).pacts = Pacts::default());
        }
    }

    /// Changes a host, and draws what follows for its phase and for the commits.
    pub fn change(&mut self, id: MemberId, change: impl FnOnce(&mut Host)) {
        let covers = self.sessions[id.index()].without(id);
        let host = Arc::make_mut(&mut self.hosts[id.index()]);
        change(host);
        host.check_disk(!self.reading.contains(id));
        if self.minds_doubt {
            host.tend_doubt(covers);
        } else {
            host.doubts = Doubts::default();
        }
        let voters = host.voters();
        let Role::Leader(acked) = &mut host.role else { return host.forget_vectors() };
        let mut counts = *acked;
        counts[id.index()] = host.disk.log.len;
        let is_held =
            |len: &u8| voters.is_quorum(Members::FIVE.filter(|it| counts[it.index()] >= *len));
        let log = host.now.log.prefix(counts.into_iter().filter(is_held).max().unwrap_or(0));
        if log.term() == host.now.term && !self.committed.starts_with(log) {
            if !log.starts_with(self.committed) {
                (self.has_forked, self.lost) = (true, Some(self.committed));
            }
            self.hides_a_loss |= self.lost.is_some_and(|it| !host.now.log.has_notice_beyond(it));
            self.lost.take_if(|lost| log.has_notice_beyond(*lost));
            self.committed = log;
            host.doubts.handle_commit(log.len.into(), &mut host.recovery);
        }
        for len in
            acked.iter_mut().filter(|it| self.committed.starts_with(host.now.log.prefix(**it)))
        {
            *len = 0;
        }
        host.forget_vectors();
    }

    fn restart(&mut self, id: MemberId, disk: Option<Disk>, memory: Memory) {
        let (plan, incarnation) = (self.plan, self.host(id).vector.of(id));
        self.change(id, |host| {
            let has_forgotten = host.has_forgotten || disk.is_some();
            *host = Host::start(
                (id, host.generation),
                plan,
                disk.unwrap_or(host.disk),
                memory,
                has_forgotten,
            );
            host.vector.meet(id, incarnation.map(|last| last + 1), false);
        });
        self.end_sessions(id);
    }

    fn end_sessions(&mut self, id: MemberId) {
        self.members.without(id).iter().for_each(|peer| self.end_session(id, peer));
        self.delayed.retain(|message| message.to != id);
    }

    fn end_session(&mut self, a: MemberId, b: MemberId) {
        for (id, peer) in [(a, b), (b, a)] {
            self.sessions[id.index()] = self.sessions[id.index()].without(peer);
        }
    }

    fn begin_session(&mut self, id: MemberId, peer: MemberId) {
        self.sessions[id.index()] = self.sessions[id.index()].with(peer);
        self.delayed
            .retain(|message| ![(id, peer), (peer, id)].contains(&(message.from, message.to)));
        let host = Arc::make_mut(&mut self.hosts[id.index()]);
        match &mut host.role {
            Role::Leader(acked) => acked[peer.index()] = 0,
            Role::Candidate(voters) => *voters = voters.without(peer),
            Role::Follower => {}
        }
        host.forget_vectors();
        host.pacts.handle_session(peer);
        host.doubts.handle_session(peer);
        if host.phase() != Phase::Whole {
            host.recovery.handle_greeting(peer);
        }
    }

    /// Each greets the other, and reports.
    pub fn connect(&mut self, a: MemberId, b: MemberId) {
        for (id, peer) in [(a, b), (b, a)] {
            self.begin_session(id, peer);
            let vector = self.host(peer).vector;
            self.host_mut(id).hear(peer, vector, false);
        }
    }

    pub fn send(&mut self, from: MemberId, to: MemberId, request: Request, timing: Timing) {
        let host = self.host(from);
        let Disk { term, log, .. } = host.now;
        let body = match (request, host.role, host.recovery.question()) {
            (Request::Ask, _, Some(question)) => Body::Ask(question),
            (Request::Pledge, ..) => {
                Body::Pledge(host.pacts.pledge(to, &host.recovery, host.standing()))
            }
            _ if !host.works_with(to)
                || !change::is_led(
                    [host.voters(), self.voters()],
                    to,
                    self.host(to).generation,
                ) =>
            {
                return;
            }
            (Request::Vote, Role::Candidate(_), _) => Body::RequestVote(term, log.id()),
            (Request::Append(len), Role::Leader(_), _) => Body::Append(term, log.prefix(len)),
            _ => return,
        };
        self.post(self.message(from, to, body), timing);
    }

    fn message(&self, from: MemberId, to: MemberId, body: Body) -> Message {
        let host @ &Host { vector, generation, .. } = self.host(from);
        let voters = matches!(body, Body::Tell(_) | Body::RequestVote(..) | Body::Append(..))
            .then(|| host.voters());
        Message { from, to, body, word: host.word(to), vector, generation, voters }
    }

    fn oldest(&self, from: MemberId, to: MemberId) -> Option<usize> {
        self.delayed.iter().position(|message| (message.from, message.to) == (from, to))
    }

    /// A message never overtakes another of its session.
    fn post(&mut self, message: Message, timing: Timing) {
        if !self.is_connected(message.from, message.to) {
            return;
        }
        if timing == Timing::LateRequest || self.oldest(message.from, message.to).is_some() {
            self.delayed.push(message);
            self.delayed.sort_by_key(|message| (message.from, message.to));
        } else {
            self.deliver(message, timing);
        }
    }

    fn deliver(&mut self, message: Message, timing: Timing) {
        let Message { from, to, body, word, vector, generation, voters } = message;
        let (mut reply, mut elected) = (None, 0);
        if !self.host_mut(to).pacts.meet_machine(from, generation) {
            return;
        }
        self.host_mut(to).hear(from, vector, false);
        self.change(to, |host| match body {
            Body::Ask(question) => {
                let answer = host.recovery.answer(question, host.standing(), host.pacts.held(from));
                reply = Some(Body::Tell(answer));
            }
            Body::Tell(answer) => {
                let voters = voters.expect("an answer has them");
                host.handle_answer(Reply { from, answer, word, vector, generation, voters });
            }
            Body::Pledge(pledge) => {
                host.pacts.handle_pledge(to, from, pledge);
                if pledge.promises() {
                    host.doubts.handle_promise(from, word);
                }
            }
            _ if !host.works_with(from) => {}
            _ if voters.is_some_and(|it| !host.recovery.may_follow(&it)) => {}
            Body::Vote(_) | Body::Ack(..) if !host.seats(from, generation) => {}
            Body::RequestVote(term, last)
                if term >= host.now.term && host.recovery.admits(last) =>
            {
                host.raise_term(term);
                if last >= host.now.log.id() && host.now.vote.is_none_or(|vote| vote == from) {
                    host.now.vote = Some(from);
                    reply = Some(Body::Vote(term));
                }
            }
            // A candidate counts no vote before it has synced its own.
            Body::Vote(term)
                if term == host.now.term && matches!(host.role, Role::Candidate(_)) =>
            {
                host.weigh(from, word, vector);
                let electorate = host.voters();
                let Role::Candidate(voters) = &mut host.role else { return };
                (host.disk, *voters) = (host.now, voters.with(from));
                if electorate.is_quorum(voters.with(to)) {
                    (host.role, elected) = (Role::Leader(PerMember::default()), 1 << term);
                    host.now.log = host.now.log.and(term);
                }
            }
            Body::Append(term, log) if term >= host.now.term => {
                host.raise_term(term);
                host.role = Role::Follower;
                Doubts::handle_leader(word, &mut host.recovery);
                if !host.now.log.starts_with(log) {
                    host.now.log = log;
                }
                reply = Some(Body::Ack(term, log.len));
            }
            Body::Ack(term, len)
                if term == host.now.term && matches!(host.role, Role::Leader(_)) =>
            {
                host.weigh(from, word, vector);
                if let Role::Leader(acked) = &mut host.role {
                    acked[from.index()] = len.max(acked[from.index()]);
                }
            }
            _ => {}
        });
        self.has_led_twice |= self.led & elected != 0;
        self.led |= elected;
        let Some(body) = reply.filter(|_| timing != Timing::Unsynced) else { return };
        if !matches!(body, Body::Tell(_)) {
            self.take(Action::Sync(to));
        }
        let timing = if timing == Timing::LateReply { Timing::LateRequest } else { Timing::Prompt };
        self.post(self.message(to, from, body), timing);
    }
}
