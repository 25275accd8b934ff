//! One member: raft-rs, with the recovery rules in front of it.

mod changing;
mod doubting;
mod forks;
mod leading;
mod loading;
mod orders;
mod pace;
mod peers;
mod promising;
mod replication;
mod serving;
mod status;
mod syncing;

use picket_kv::{Generation, MemberId, Members, PerMember, Phase, Roster, Voters};
use raft::{INVALID_ID, RawNode, StateRole};

use self::leading::Leading;
use self::loading::Loading;
use self::orders::Leaving;
use self::syncing::Syncing;
use crate::clients::Clients;
use crate::comparison::Comparison;
use crate::disk::{member_id, raft_id};
use crate::doubt::{Doubts, Word};
use crate::election::Election;
use crate::frame::{Body, Sender};
use crate::lineage::Origin;
use crate::log::Log;
use crate::pact::Pacts;
use crate::recovery::{Recovery, Standing, spent_vote};
use crate::sessions::Sessions;
use crate::settings::{REPORT, SECOND, Ticks, ticks};
use crate::transfer::{Part, Receiving};
use crate::{CrashVector, Damage, Effect, Frame, Image, LogId, Memory, Settings, Stored};

/// One of the store's members.
pub struct Member {
    settings: Settings,
    node: RawNode<Log>,
    recovery: Recovery,
    pacts: Pacts,
    doubts: Doubts,
    /// Each member's latest.
    words: PerMember<Option<Word>>,
    generations: PerMember<Generation>,
    rosters: PerMember<Option<Voters>>,
    /// Likewise, and this process's own.
    vectors: PerMember<CrashVector>,
    /// The image's, with the entry that put it.
    roster: Option<(u64, Roster)>,
    /// Whether this leader has seen to it that the store says so.
    has_declared: bool,
    /// The last term that this process has led.
    recorded_term: u64,
    sessions: Sessions,
    election: Election,
    leading: Leading,
    loading: Loading,
    syncing: Syncing,
    receiving: Receiving,
    /// The first parts of an image, which wait until the disk has the last one.
    early_parts: Vec<(MemberId, Part)>,
    /// A leader's image, with its term, that waits until this member has read the state that it would replace.
    early_image: Option<(MemberId, u64, Image)>,
    clients: Clients,
    comparison: Comparison,
    contradicted_by: Option<MemberId>,
    /// Which members last reported other reigns than this one had.
    has_other_reigns: PerMember<bool>,
    leaving: Option<Leaving>,
    remembered: Option<Memory>,
    /// The most that another member had applied, one and two seconds ago.
    others_applied: [u64; 2],
    is_full: bool,
    damage: Option<Damage>,
    now: Ticks,
    effects: Vec<Effect>,
}

impl Member {
    /// Starts from a disk, all of which must have been synced, and from what the parent kept of the
    /// process before. A parent that has just started gives the default.
    pub fn new(settings: Settings, mut stored: Stored, memory: Memory) -> Result<Self, Damage> {
        let Settings { id, members, .. } = settings;
        assert!([Members::THREE, Members::FIVE].contains(&members));
        let is_founding = stored.is_founding();
        // Spent here, it costs no sync when the floor's term is the disk's.
        stored.hard.vote = spent_vote(id, stored.hard.vote);
        let loading = if stored.unread.is_some() { Loading::Reading } else { Loading::Done };
        let log = Log::new(stored, Voters::founding(members))?;
        let config = raft::Config {
            id: raft_id(id),
            applied: log.base().index,
            pre_vote: true,
            max_size_per_msg: settings.frame_bytes,
            max_inflight_msgs: 1_024,
            ..raft::Config::default()
        };
        let node = RawNode::new(&config, log, &silent()).expect("a valid configuration");
        let standing = standing_of(&node);
        let mut member = Self {
            node,
            recovery: Recovery::new(id, members, standing.last, memory),
            pacts: Pacts::new(memory),
            doubts: Doubts::default(),
            words: Default::default(),
            generations: Default::default(),
            rosters: Default::default(),
            vectors: Default::default(),
            roster: None,
            has_declared: false,
            recorded_term: 0,
            sessions: Sessions::new(settings.missing_ticks()),
            election: Election::new(settings.failover_ticks(), id.index() as Ticks),
            leading: Leading::default(),
            loading,
            syncing: Syncing::new(standing),
            receiving: Receiving::default(),
            early_parts: Vec::new(),
            early_image: None,
            clients: Clients::new(settings.incarnation),
            comparison: Comparison::default(),
            contradicted_by: None,
            has_other_reigns: Default::default(),
            leaving: None,
            remembered: None,
            others_applied: [0; 2],
            is_full: false,
            damage: None,
            now: 0,
            effects: Vec::new(),
            settings,
        };
        if is_founding {
            member.recovery.handle_founding();
        }
        if member.settings.generation != Generation::default() {
            member.name_process();
        }
        member.follow_image();
        member.follow_log();
        for ignored in member.ignored().iter().filter(|_| memory.is_pact_due) {
            member.sessions.inherit_silence(ignored, ticks(member.settings.pact_after));
        }
        member.comparison.note(&member.node.store().applied);
        member.apply_committed();
        member.adopt_floor();
        member.damage.take().map_or(Ok(member), Err)
    }

    /// A [`TICK`](crate::TICK) has passed.
    pub fn handle_tick(&mut self) {
        self.now = self.now.wrapping_add(1);
        self.sessions.tick();
        self.clients.tick();
        self.syncing.tick();
        self.tick_loading();
        self.count_early_votes();
        self.tick_leadership();
        self.tick_leaving();
        self.tend_pact();
        if self.now.is_multiple_of(REPORT) {
            self.ask();
            self.report();
            self.ask_leader_for_reads();
        }
        if self.now.is_multiple_of(SECOND) {
            let applied = self.reports().map(|(_, report)| report.sample.index).max();
            self.others_applied = [applied.unwrap_or(0), self.others_applied[0]];
        }
    }

    /// What the process must now do, in order.
    pub fn poll(&mut self) -> Vec<Effect> {
        if self.damage.is_none() {
            self.tend_doubt();
            self.tend_roster();
            self.send_writes();
            self.advance();
            self.release_synced();
        }
        let mut effects = std::mem::take(&mut self.effects);
        effects.append(&mut self.clients.responses);
        if let Some(damage) = &self.damage {
            return vec![Effect::Damaged(damage.clone())];
        }
        let mut memory = self.recovery.memory(self.syncing.durable, &self.pacts);
        let silence = self.ignored().iter().map(|id| self.sessions.missing(id)).min().flatten();
        memory.is_pact_due = silence >= Some(ticks(self.settings.pact_after));
        if self.remembered.replace(memory) != Some(memory) {
            effects.insert(0, Effect::Remember(memory));
        }
        effects
    }

    /// The state as far as it has been applied.
    pub fn image(&self) -> &Image {
        &self.node.store().applied
    }

    fn id(&self) -> MemberId {
        self.settings.id
    }

    fn voters(&self) -> Voters {
        self.recovery.voters()
    }

    fn members(&self) -> Members {
        self.recovery.latest_voters().members()
    }

    /// All with whom it may have a session, also arbiters that do not vote.
    fn peers(&self) -> Members {
        Members::FIVE.without(self.id())
    }

    fn others(&self) -> Members {
        self.recovery.others()
    }

    fn phase(&self) -> Phase {
        self.recovery.phase()
    }

    fn standing(&self) -> Standing {
        standing_of(&self.node)
    }

    fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// An earlier process may have voted in any term up to the floor's.
    fn adopt_floor(&mut self) {
        let Some(term) = self.recovery.term_to_adopt() else { return };
        let raft = &mut self.node.raft;
        if term > raft.term {
            raft.become_follower(term, INVALID_ID);
        }
        raft.vote = spent_vote(self.settings.id, member_id(raft.vote)).map_or(INVALID_ID, raft_id);
    }

    fn send(&mut self, to: MemberId, body: Body) {
        self.send_with(to, body, None);
    }

    fn send_with(&mut self, to: MemberId, body: Body, origin: Option<Origin>) {
        if self.sessions.is_greeted(to) {
            self.effects.push(Effect::Send(to, Frame(body, self.sender_for(to), origin)));
        }
    }

    fn sender_for(&self, peer: MemberId) -> Sender {
        let word = self.doubts.word(peer, &self.recovery, &self.pacts, self.standing().last);
        let vector = self.vectors[self.id().index()];
        match self.is_named() {
            true => Sender::Named(word, vector, self.settings.generation, self.voters()),
            false => Sender::OfThree(word),
        }
    }

    fn is_named(&self) -> bool {
        self.vectors[self.id().index()].of(self.id()).is_some()
    }

    /// Returns what a sound state gave, or marks the member as damaged.
    fn sound<T>(&mut self, result: Result<T, Damage>) -> Option<T> {
        result.map_err(|damage| self.damage.get_or_insert(damage)).ok()
    }
}

fn silent() -> slog::Logger {
    slog::Logger::root(slog::Discard, slog::o!())
}

fn standing_of(node: &RawNode<Log>) -> Standing {
    let log = &node.raft.raft_log;
    Standing {
        term: node.raft.term,
        last: LogId { term: log.last_term(), index: log.last_index() },
    }
}
