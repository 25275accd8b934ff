//! Three hosts, their sessions, and what each step does to them.

use picket_consensus::doubt::{Doubts, Word};
use picket_consensus::pact::{Pacts, Pledge};
use picket_consensus::recovery::{Answer, Question};
use picket_consensus::{LogId, Memory};
use picket_kv::{MemberId, Phase};

use super::host::{Disk, Host, Log, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Stand(MemberId),
    Write(MemberId),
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
    /// A pact or a goodbye, with this witness.
    Promise(MemberId, MemberId),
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
}

impl Message {
    /// Within one process the term only rises, and a whole member stays whole.
    fn can_matter(&self, receiver: &Host) -> bool {
        match self.body {
            Body::RequestVote(term, _) | Body::Append(term, _) => term >= receiver.now.term,
            Body::Vote(term) => (term, Role::Candidate) == (receiver.now.term, receiver.role),
            Body::Ack(term, _) => term == receiver.now.term,
            Body::Tell(_) => receiver.phase() != Phase::Whole,
            Body::Ask(_) | Body::Pledge(_) => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    hosts: [Host; 3],
    /// Indexed by the member that is not part of the session.
    is_connected: [bool; 3],
    /// What a dead process sent stays here until the next session.
    pub delayed: Vec<Message>,
    pub backup: Option<(MemberId, Disk)>,
    committed: Log,
    has_forked: bool,
    /// Whether a leader has committed over a lost write, with no notice of doubt after the loss.
    pub hides_a_loss: bool,
    /// Whether members follow the rules for doubt. Its notices multiply the states.
    minds_doubt: bool,
    /// The log that was committed before the last fork, until a notice has committed after it.
    lost: Option<Log>,
    /// A bit for each term.
    led: u16,
    has_led_twice: bool,
}

pub fn pairs() -> impl Iterator<Item = (MemberId, MemberId)> {
    MemberId::ALL.into_iter().flat_map(|id| id.others().map(|peer| (id, peer)))
}

impl Cluster {
    /// All three are whole and have one entry, and the first leads.
    pub fn new(minds_doubt: bool) -> Self {
        let disk = Disk { term: 1, vote: Some(MemberId::ALL[0]), log: Log::default().and(1) };
        let mut hosts = MemberId::ALL.map(|id| Host::start(id, disk, Memory::default(), false));
        for host in &mut hosts {
            host.trust_disk();
            host.check_disk();
            host.recovery.set_sure(minds_doubt);
        }
        hosts[0].role = Role::Leader([0; 3]);
        Self {
            hosts,
            is_connected: [true; 3],
            delayed: Vec::new(),
            backup: None,
            committed: disk.log,
            has_forked: false,
            hides_a_loss: false,
            minds_doubt,
            lost: None,
            led: 1 << 1,
            has_led_twice: false,
        }
    }

    pub fn host(&self, id: MemberId) -> &Host {
        &self.hosts[id.index()]
    }

    pub fn is_connected(&self, a: MemberId, b: MemberId) -> bool {
        self.is_connected[a.third(b).index()]
    }

    /// Whether nothing has left or reached this host since it lost power.
    pub fn is_off(&self, id: MemberId) -> bool {
        let host = self.host(id);
        *host == Host::start(id, host.disk, Memory::default(), host.has_forgotten)
            && id.others().iter().all(|peer| !self.is_connected(id, *peer))
    }

    /// Whether a write is lost, or one more election would lose it.
    pub fn loses_a_write(&self) -> bool {
        let lacks_it = |host: &Host| {
            matches!(host.role, Role::Leader(_))
                && host.now.term >= self.committed.term()
                && !host.now.log.starts_with(self.committed)
        };
        self.has_forked
            || self.hosts.iter().any(lacks_it)
            || self.quorums().any(|(candidate, _)| !candidate.now.log.starts_with(self.committed))
    }

    /// Whether a term has had two leaders, or one more election would give it a second.
    pub fn leads_twice(&self) -> bool {
        let term = self.led.ilog2() as u8;
        let is_open = |(candidate, voter): (&Host, &Host)| {
            let is_free = voter.now.vote.is_none_or(|vote| vote == candidate.id);
            candidate.now.term < term && (voter.now.term, !is_free) <= (term, false)
        };
        self.has_led_twice || self.quorums().any(is_open)
    }

    /// Each member that may stand, with each that would vote for its log once any pact has ended.
    fn quorums(&self) -> impl Iterator<Item = (&Host, &Host)> {
        pairs().map(|(a, b)| (self.host(a), self.host(b))).filter(|(candidate, voter)| {
            let last = candidate.now.log.id();
            candidate.may_stand() && voter.recovery.admits(last) && last >= voter.now.log.id()
        })
    }

    pub fn take(&mut self, action: Action) {
        match action {
            Action::Stand(id) => self.change(id, |host| host.stand(host.now.term + 1)),
            Action::Write(id) => self.change(id, |it| it.now.log = it.now.log.and(it.now.term)),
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
            Action::Promise(id, witness) => {
                self.change(id, |host| host.pacts.promise(witness, host.phase()));
            }
            Action::Release(id) => self.change(id, |host| host.pacts.release()),
            Action::DiskNotRestored(id) => self.change(id, Host::trust_disk),
            Action::WitnessIsOff(id) => self.change(id, |host| host.pacts.abandon()),
        }
        let hosts = &self.hosts;
        self.delayed.retain(|message| message.can_matter(&hosts[message.to.index()]));
    }

    /// The whole machine resumes as it was in `earlier`, with its memory, and its sessions end.
    pub fn revert(&mut self, id: MemberId, earlier: &Self) {
        self.hosts[id.index()] = earlier.host(id).clone();
        self.end_sessions(id);
    }

    /// Drops the counts that ended pacts leave behind, for a run in which no more are made.
    pub fn forget_ended_pacts(&mut self) {
        let is_over = |(id, peer): (MemberId, MemberId)| {
            self.host(id).pacts.own().is_none() && self.host(id).pacts.held(peer).is_none()
        };
        if self.delayed.is_empty() && pairs().all(is_over) {
            self.hosts.iter_mut().for_each(|host| host.pacts = Pacts::new(host.id, None));
        }
    }

    /// With no more faults and no operator: do all three become whole, and commit another write?
    pub fn settles(mut self) -> bool {
        let everyone = |cluster: &mut Self, request| {
            pairs().for_each(|(from, to)| cluster.send(from, to, request, Timing::Prompt));
        };
        pairs().filter(|(a, b)| a < b).for_each(|(a, b)| self.connect(a, b));
        everyone(&mut self, Request::Ask);
        if self.hosts.iter().any(|host| host.pacts.own().is_some()) {
            self.hosts.iter_mut().for_each(|host| host.pacts.release());
            (0..2).for_each(|_| everyone(&mut self, Request::Pledge));
        }
        let able = self.hosts.iter().filter(|host| host.may_stand());
        let Some(id) = able.max_by_key(|host| host.now.log.id()).map(|host| host.id) else {
            return false;
        };
        self.change(id, |host| host.stand(15));
        for request in [Request::Vote, Request::Append(self.host(id).now.log.len + 1)] {
            id.others().into_iter().for_each(|peer| self.send(id, peer, request, Timing::Prompt));
        }
        self.take(Action::Sync(id));
        self.committed.term() == 15 && self.hosts.iter().all(|host| host.phase() == Phase::Whole)
    }

    /// Changes a host, and draws what follows for its phase and for the commits.
    fn change(&mut self, id: MemberId, change: impl FnOnce(&mut Host)) {
        let covers = MemberId::ALL.map(|peer| peer != id && self.is_connected(id, peer));
        let host = &mut self.hosts[id.index()];
        change(host);
        host.check_disk();
        if self.minds_doubt {
            host.tend_doubt(covers);
        } else {
            host.doubts = Doubts::default();
        }
        let Role::Leader(acked) = &mut host.role else { return };
        let mut counts = *acked;
        counts[id.index()] = host.disk.log.len;
        counts.sort();
        let log = host.now.log.prefix(counts[1]);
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
    }

    fn restart(&mut self, id: MemberId, disk: Option<Disk>, memory: Memory) {
        self.change(id, |host| {
            let has_forgotten = host.has_forgotten || disk.is_some();
            *host = Host::start(id, disk.unwrap_or(host.disk), memory, has_forgotten);
        });
        self.end_sessions(id);
    }

    fn end_sessions(&mut self, id: MemberId) {
        id.others().into_iter().for_each(|peer| self.is_connected[peer.index()] = false);
        self.delayed.retain(|message| message.to != id);
    }

    fn connect(&mut self, a: MemberId, b: MemberId) {
        self.is_connected[a.third(b).index()] = true;
        for (id, peer) in [(a, b), (b, a)] {
            self.delayed.retain(|message| (message.from, message.to) != (id, peer));
            let host = &mut self.hosts[id.index()];
            if let Role::Leader(acked) = &mut host.role {
                acked[peer.index()] = 0;
            }
            host.pacts.handle_session(peer);
            host.doubts.handle_session(peer);
            if host.phase() != Phase::Whole {
                host.recovery.handle_greeting(peer);
            }
        }
    }

    fn send(&mut self, from: MemberId, to: MemberId, request: Request, timing: Timing) {
        let host = self.host(from);
        let Disk { term, log, .. } = host.now;
        let body = match (request, host.role, host.recovery.question()) {
            (Request::Ask, _, Some(question)) => Body::Ask(question),
            (Request::Pledge, ..) => {
                Body::Pledge(host.pacts.pledge(to, host.phase(), host.standing()))
            }
            _ if !host.works_with(to) => return,
            (Request::Vote, Role::Candidate, _) => Body::RequestVote(term, log.id()),
            (Request::Append(len), Role::Leader(_), _) => Body::Append(term, log.prefix(len)),
            _ => return,
        };
        self.post(Message { from, to, body, word: host.word(to) }, timing);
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

    fn deliver(&mut self, Message { from, to, body, word }: Message, timing: Timing) {
        let (mut reply, mut elected) = (None, 0);
        self.change(to, |host| match body {
            Body::Ask(question) => {
                let answer = host.recovery.answer(question, host.standing(), host.pacts.held(from));
                reply = Some(Body::Tell(answer));
            }
            Body::Tell(answer) => host.handle_answer(from, answer, word),
            Body::Pledge(pledge) => {
                host.pacts.handle_pledge(from, pledge);
                if pledge.promises() {
                    host.doubts.handle_promise(from, word);
                }
            }
            _ if !host.works_with(from) => {}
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
            Body::Vote(term) if (term, host.role) == (host.now.term, Role::Candidate) => {
                host.doubts.handle_supporter(from, word, &mut host.recovery);
                (host.disk, host.role, elected) = (host.now, Role::Leader([0; 3]), 1 << term);
                host.now.log = host.now.log.and(term);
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
            Body::Ack(term, len) if term == host.now.term => {
                if let Role::Leader(acked) = &mut host.role {
                    host.doubts.handle_supporter(from, word, &mut host.recovery);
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
        self.post(Message { from: to, to: from, body, word: self.host(to).word(from) }, timing);
    }
}
