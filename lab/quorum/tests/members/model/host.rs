//! One member of a small Raft, behind the production [`Recovery`] and [`Pacts`].

use std::collections::BTreeMap;

use picket_consensus::change;
use picket_consensus::doubt::{Doubts, Word};
use picket_consensus::pact::Pacts;
use picket_consensus::recovery::{Recovery, Reply, Standing, spent_vote};
use picket_consensus::{CrashVector, LogId, Memory};
use picket_kv::{Generation, MemberId, Members, PerMember, Phase, Voters};

use super::plan::Plan;

/// The model counts terms from the first election. In production, the founding has term 1.
fn true_term(term: u8) -> u64 {
    u64::from(term) + 1
}

/// The term of each entry. That names it, since no term may be led twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    terms: [u8; 12],
    /// A bit for each entry that is a notice of doubt.
    notices: u16,
    /// Likewise for each step of a change of members, and for those towards the plan's second goal.
    steps: u16,
    second_steps: u16,
    pub len: u8,
}

impl Log {
    fn terms(&self) -> &[u8] {
        &self.terms[..self.len.into()]
    }

    pub fn term(&self) -> u8 {
        self.terms().last().copied().unwrap_or(0)
    }

    pub fn id(&self) -> LogId {
        LogId {
            term: if self.len == 0 { 0 } else { true_term(self.term()) },
            index: self.len.into(),
        }
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.terms[len.into()..].fill(0);
        let [notices, steps, second_steps] =
            [self.notices, self.steps, self.second_steps].map(|bits| bits & ((1 << len) - 1));
        Self { len, notices, steps, second_steps, ..self }
    }

    pub fn and(mut self, term: u8) -> Self {
        self.terms[usize::from(self.len)] = term;
        Self { len: self.len + 1, ..self }
    }

    pub fn and_notice(self, term: u8) -> Self {
        Self { notices: self.notices | 1 << self.len, ..self.and(term) }
    }

    pub fn and_step(self, term: u8, is_second: bool) -> Self {
        let second_steps = self.second_steps | u16::from(is_second) << self.len;
        Self { steps: self.steps | 1 << self.len, second_steps, ..self.and(term) }
    }

    /// The length of the log with each step, and whether that is towards the second goal.
    pub fn steps(self) -> impl Iterator<Item = (u8, bool)> {
        let places = (0..self.len).filter(move |place| self.steps >> place & 1 == 1);
        places.map(move |place| (place + 1, self.second_steps >> place & 1 == 1))
    }

    /// Whether it has a notice that `other` lacks.
    pub fn has_notice_beyond(&self, other: Self) -> bool {
        self.notices >> self.shared_with(other).len != 0
    }

    pub fn starts_with(&self, other: Self) -> bool {
        self.terms().starts_with(other.terms())
    }

    fn shared_with(self, other: Self) -> Self {
        let shared = self.terms().iter().zip(other.terms()).take_while(|(a, b)| a == b);
        self.prefix(shared.count() as u8)
    }
}

/// What Raft keeps on a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: u8,
    pub vote: Option<MemberId>,
    pub log: Log,
}

impl Disk {
    /// What `picket store init` writes.
    pub fn founded() -> Self {
        Self { log: Log::default().and(0), ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    /// With the others that have voted for it.
    Candidate(Members),
    /// With how many entries each member has acknowledged.
    Leader(PerMember<u8>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    pub id: MemberId,
    pub generation: Generation,
    pub plan: Plan,
    /// What the disk will hold after the next sync.
    pub now: Disk,
    pub disk: Disk,
    pub role: Role,
    pub recovery: Recovery,
    pub pacts: Pacts,
    pub doubts: Doubts,
    pub vector: CrashVector,
    /// The latest vector of each member whose vote or acknowledgement it counts. No other matters.
    supporters: BTreeMap<MemberId, CrashVector>,
    /// Whether its disk has forgotten something, and the member has not been whole since.
    pub has_forgotten: bool,
}

impl Host {
    pub fn start(
        (id, generation): (MemberId, Generation),
        plan: Plan,
        disk: Disk,
        memory: Memory,
        has_forgotten: bool,
    ) -> Self {
        let is_founding = disk == Disk::founded();
        let disk = Disk { vote: spent_vote(id, disk.vote), ..disk };
        let recovery = Recovery::new(id, plan.0, disk.log.id(), memory);
        let (role, pacts) = (Role::Follower, Pacts::new(memory));
        let (doubts, vector, supporters) = Default::default();
        let mut host = Self {
            id,
            generation,
            plan,
            now: disk,
            disk,
            role,
            recovery,
            pacts,
            doubts,
            vector,
            supporters,
            has_forgotten,
        };
        if is_founding {
            host.recovery.handle_founding();
        }
        host.adopt_floor();
        host.follow_log();
        host
    }

    fn follow_log(&mut self) {
        let voters = self.voters();
        self.recovery.handle_log(self.now.log.id(), voters);
        self.pacts.keep_fitting(&voters);
        if self.plan != Members::THREE.into() {
            self.recovery.handle_naming();
        }
    }

    pub fn voters(&self) -> Voters {
        self.plan.voters(self.now.log)
    }

    pub fn seats(&self, peer: MemberId, generation: Generation) -> bool {
        change::is_seated(&self.voters(), peer, generation)
    }

    pub fn phase(&self) -> Phase {
        self.recovery.phase()
    }

    pub fn standing(&self) -> Standing {
        Standing { term: true_term(self.now.term), last: self.now.log.id() }
    }

    /// What its parent holds.
    pub fn memory(&self) -> Memory {
        self.recovery.memory(self.durable(), &self.pacts)
    }

    pub fn may_stand(&self) -> bool {
        self.recovery.admits(self.now.log.id())
            && self.recovery.may_lead()
            && change::counts(&self.voters(), self.id, self.generation)
    }

    pub fn handle_roster(&mut self, version: u32) {
        self.recovery.handle_roster(version);
        if !self.recovery.may_lead() {
            self.role = Role::Follower;
        }
    }

    pub fn works_with(&self, peer: MemberId) -> bool {
        self.phase() != Phase::Asking && !self.pacts.ignores(peer)
    }

    pub fn raise_term(&mut self, term: u8) {
        if term > self.now.term {
            (self.now.term, self.now.vote, self.role) = (term, None, Role::Follower);
        }
    }

    pub fn stand(&mut self, term: u8) {
        (self.now.term, self.now.vote, self.role) =
            (term, Some(self.id), Role::Candidate(Members::default()));
    }

    pub fn trust_disk(&mut self) {
        self.recovery.assume(self.standing());
        self.adopt_floor();
    }

    pub fn word(&self, peer: MemberId) -> Word {
        self.doubts.word(peer, &self.recovery, &self.pacts, self.now.log.id())
    }

    /// Follows every step. `covers` names the members that it has a session with.
    pub fn tend_doubt(&mut self, covers: Members) {
        if !matches!(self.role, Role::Leader(_)) {
            self.doubts.handle_not_leading(matches!(self.role, Role::Candidate(_)));
        } else if self.doubts.is_notice_due(&self.recovery) {
            self.now.log = self.now.log.and_notice(self.now.term);
            self.doubts.handle_notice(self.now.log.len.into(), covers);
        }
    }

    /// Comes with every frame.
    pub fn hear(&mut self, peer: MemberId, vector: CrashVector, is_greeting: bool) {
        self.supporters.entry(peer).and_modify(|known| *known = vector);
        if self.vector.meet(peer, vector.of(peer), is_greeting) {
            self.pacts.handle_successor(peer);
        }
    }

    /// Comes before a vote or an acknowledgement is counted.
    pub fn weigh(&mut self, peer: MemberId, word: Word, vector: CrashVector) {
        self.doubts.handle_supporter(peer, word, &mut self.recovery);
        self.supporters.insert(peer, vector);
        if !self.voters().members().contains(peer) {
            return;
        }
        for (id, theirs) in &self.supporters {
            let voids = |is_vote| CrashVector::voids((peer, &vector), (*id, theirs), is_vote);
            match &mut self.role {
                Role::Candidate(voters) if voids(true) => *voters = voters.without(*id),
                Role::Leader(acked) if voids(false) => acked[id.index()] = 0,
                _ => {}
            }
        }
    }

    /// Follows every step.
    pub fn forget_vectors(&mut self) {
        self.supporters.retain(|id, _| match self.role {
            Role::Follower => false,
            Role::Candidate(voters) => voters.contains(*id),
            Role::Leader(acked) => acked[id.index()] > 0,
        });
    }

    pub fn handle_answer(&mut self, reply: Reply) {
        let phase = self.phase();
        self.pacts.inherit(phase, reply.answer.promise(reply.from));
        self.recovery.handle_answer(reply, self.pacts.own());
        if phase == Phase::Asking {
            self.adopt_floor();
        }
    }

    /// Follows every step. A whole member's answers and floor no longer matter, so they are dropped.
    pub fn check_disk(&mut self, is_read: bool) {
        let (before, durable) = (self.phase(), self.durable());
        if is_read {
            self.recovery.handle_durable(durable);
        }
        if before != Phase::Whole && self.phase() == Phase::Whole {
            let term = self.recovery.term_to_adopt().filter(|term| *term > durable.term);
            let is_sure = self.recovery.is_sure();
            self.recovery = Recovery::new(self.id, self.plan.0, durable.last, Memory::default());
            self.recovery.assume(Standing { term: term.unwrap_or(0), ..Standing::default() });
            self.recovery.handle_durable(durable);
            self.recovery.set_sure(is_sure);
            self.has_forgotten = false;
        }
        self.follow_log();
    }

    fn durable(&self) -> Standing {
        Standing {
            term: true_term(self.disk.term),
            last: self.disk.log.shared_with(self.now.log).id(),
        }
    }

    fn adopt_floor(&mut self) {
        if let Some(term) = self.recovery.term_to_adopt() {
            self.raise_term(term.saturating_sub(1) as u8);
            self.now.vote = spent_vote(self.id, self.now.vote);
        }
    }
}
