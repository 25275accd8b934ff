//! When a member stands for election. None of this bears on safety.
//!
//! Raft has one timeout. A short one finds a dead leader quickly but lets no election finish on
//! slow disks, where each vote needs a sync. So the library's own timer is never run.

use picket_kv::{MemberId, PerMember};

use crate::settings::{HEARTBEAT, SECOND, Ticks};

const MOST_SLACK: Ticks = 2 * SECOND;
/// Nothing commits while a leader's frame is on its way. One that takes longer calls for another leader,
const LONGEST_FRAME: Ticks = 2 * SECOND;
/// but only so often, since that one's links may be no better, and the write must then begin again.
const GIVING_UP_APART: Ticks = 600 * SECOND;

/// What the member has been waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Awaited {
    Heartbeat,
    /// Answers to its pre-vote, which need no disk.
    PreVotes,
    /// The end of an election that it stands or has voted in.
    Outcome,
}

/// How long disks take to sync.
#[derive(Clone, Copy)]
pub(crate) struct Syncs {
    pub own: Ticks,
    /// What the quickest of the others that are heard from take to make a quorum with this one.
    pub other: Ticks,
}

pub(crate) struct Election {
    failover: Ticks,
    /// Keeps two members from standing at once.
    stagger: Ticks,
    awaited: Awaited,
    waited: Ticks,
    /// For each member, the term in which this one has stood back for it since a leader was last heard.
    backed: PerMember<u64>,
    /// Added to the wait for answers, which may have far to come. It grows with each election that runs out
    /// of time, and wears off under a leader that has committed.
    pub slack: Ticks,
    /// Since when each member's present frame has been coming in.
    trickles_since: PerMember<Option<Ticks>>,
    /// When this member last gave up on a leader for that.
    gave_up_at: Option<Ticks>,
}

impl Election {
    pub fn new(failover: Ticks, stagger: Ticks) -> Self {
        Self {
            failover,
            stagger,
            awaited: Awaited::PreVotes,
            waited: HEARTBEAT,
            backed: Default::default(),
            slack: 0,
            trickles_since: Default::default(),
            gave_up_at: None,
        }
    }

    pub fn wait_for(&mut self, awaited: Awaited) {
        (self.awaited, self.waited) = (awaited, 0);
        if awaited == Awaited::Heartbeat {
            self.backed = Default::default();
        }
    }

    /// Returns whether to stand back for a pre-vote. A candidate that cannot win asks for ever, so each gets
    /// one turn in a term.
    pub fn back(&mut self, candidate: MemberId, term: u64) -> bool {
        std::mem::replace(&mut self.backed[candidate.index()], term) != term
    }

    pub fn has_backed(&self, candidate: MemberId) -> bool {
        self.backed[candidate.index()] > 0
    }

    /// The leader's connection has closed, so its silence need not be waited out.
    pub fn lose_leader(&mut self) {
        if self.awaited == Awaited::Heartbeat {
            self.waited = self.waited.max(self.failover);
        }
    }

    /// More of a frame of the `leader`'s has come. Returns whether that has ceased to count as a heartbeat.
    pub fn gives_up_on(&mut self, leader: MemberId, now: Ticks) -> bool {
        let since = *self.trickles_since[leader.index()].get_or_insert(now);
        self.gave_up_at.take_if(|at| now.wrapping_sub(*at) > GIVING_UP_APART);
        now.wrapping_sub(since) >= LONGEST_FRAME
            && now.wrapping_sub(*self.gave_up_at.get_or_insert(now)) < SECOND + self.failover
    }

    pub fn note_whole_frame(&mut self, peer: MemberId) {
        self.trickles_since[peer.index()] = None;
    }

    pub fn hears_leader(&self) -> bool {
        self.awaited == Awaited::Heartbeat && self.waited < self.failover
    }

    /// Whether to refuse a pre-vote. Two followers miss the same heartbeat at slightly different times.
    pub fn trusts_leader(&self) -> bool {
        self.awaited == Awaited::Heartbeat && self.waited + HEARTBEAT < self.failover
    }

    /// Whether an election has most of its time left.
    pub fn is_young(&self) -> bool {
        self.waited < self.failover / 2
    }

    pub fn lengthen(&mut self) {
        self.slack = (2 * self.slack + self.failover).min(MOST_SLACK);
    }

    /// Lets a tick pass, and returns whether it is time to stand.
    pub fn tick(&mut self, syncs: Syncs) -> bool {
        self.waited = self.waited.saturating_add(1);
        let patience = match self.awaited {
            // A member with a slower disk lets the other go first.
            Awaited::Heartbeat => {
                self.failover + syncs.own.saturating_sub(syncs.other).min(self.failover)
            }
            Awaited::PreVotes => (self.failover / 3).max(HEARTBEAT),
            Awaited::Outcome => self.patience(syncs).saturating_add(self.slack),
        };
        self.waited >= patience.saturating_add(self.stagger)
    }

    /// How long an election may take. Each of its two syncs may wait for one under way.
    pub fn patience(&self, syncs: Syncs) -> Ticks {
        self.failover.saturating_add(syncs.own.max(syncs.other).saturating_mul(4))
    }
}
