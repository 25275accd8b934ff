//! Witnesses may answer for the missing members.
//!
//! A whole member promises its *witnesses*, with which it makes a bare quorum, to ignore the rest
//! until one of them lets go. All that it helps to commit from then on is in a witness's log too. So once
//! their logs have also reached the standing that the member had when they took the promise, the member
//! can restart from any disk and take its floor from the witnesses alone.
//!
//! The new process inherits a promise to one witness. One to two witnesses serves only the next process
//! that they meet, since a process that hears three others of four cannot tell which promise still binds it.
//!
//! That is the log of the witness's *process*: a leader commits without its own disk. So the next
//! process of the witness takes the promise afresh, at the standing that the member has by then.
//!
//! A goodbye is the same promise, made at a shutdown. A member has one pact at a time, and all
//! of this lives in memory only.

use picket_kv::{Generation, MemberId, Members, PerMember, Phase, Size, Voters};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use crate::recovery::{Recovery, Standing};
use crate::{LogId, Memory};

/// A promise to ignore all members but some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pact {
    /// Those, of which one must let go.
    pub witnesses: Members,
}

impl Pact {
    /// The pact with these.
    pub fn with(witnesses: impl IntoIterator<Item = MemberId>) -> Self {
        Self { witnesses: witnesses.into_iter().collect() }
    }

    /// Whether it makes a bare quorum of these. Only then does each later process that takes a floor hear a witness.
    pub fn fits(self, voters: &Voters) -> bool {
        voters.size != Size::Joint && self.witnesses.count() == voters.members().minority()
    }

    /// Whether it binds a process that learns of it from a witness.
    pub(crate) fn is_inherited(self) -> bool {
        self.witnesses.count() == 1
    }
}

/// A promise that a witness holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Held {
    /// Its maker's standing when this process took it.
    pub standing: Standing,
    /// To whom it was made.
    pub pact: Pact,
}

/// What one member tells another of the pacts between them. It can be repeated at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pledge {
    promise: Promise,
    /// How often the sender's process has asked a witness to let go.
    releases: u32,
    /// The receiver's last `releases` in this session.
    releases_seen: u32,
    /// Whether the sender would now answer for the receiver alone.
    vouches: bool,
}

impl Pledge {
    /// Whether it makes or repeats a promise.
    pub fn promises(&self) -> bool {
        matches!(self.promise, Promise::Made(_) | Promise::MadeJointly(..))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Promise {
    /// The sender cannot yet tell what it promised before, or what it has helped to commit.
    Unknown,
    None,
    /// With the sender's present standing.
    Made(Standing),
    /// The same, to more witnesses than the receiver.
    MadeJointly(Standing, Pact),
}

/// The pact that one process is bound by, and those that it witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pacts {
    own: Option<Pact>,
    is_releasing: bool,
    vouched_by: Members,
    releases: u32,
    held: PerMember<Option<Held>>,
    /// Those whose promise was made by an earlier process than the last one met.
    succeeded: Members,
    releases_seen: PerMember<u32>,
    /// The latest machine of each seat that it has met.
    pub(crate) machines: PerMember<Generation>,
}

impl Pacts {
    /// Begins bound by the pact that the parent remembers.
    pub fn new(memory: Memory) -> Self {
        Self { own: memory.pact(), machines: memory.machines, ..Self::default() }
    }

    /// The pact that binds this member.
    pub fn own(&self) -> Option<Pact> {
        self.own
    }

    /// Whether each witness has said that it would answer for this member.
    pub fn is_vouched(&self) -> bool {
        self.own.is_some_and(|pact| pact.witnesses == self.vouched_by)
    }

    /// Whether no Raft message may go to `peer`, or be taken from it.
    pub fn ignores(&self, peer: MemberId) -> bool {
        self.own.is_some_and(|pact| !pact.witnesses.contains(peer)) && !sabotaged("no_ignoring")
    }

    /// The promise that this member holds from `peer`.
    pub fn held(&self, peer: MemberId) -> Option<Held> {
        self.held[peer.index()]
    }

    /// That promise, if a log that ends at `last` has all that `peer` had when it was taken.
    pub fn vouches(&self, peer: MemberId, last: LogId) -> Option<Held> {
        self.held(peer).filter(|held| last >= held.standing.last)
    }

    /// Makes a pact, if this member is whole and has none.
    pub fn promise(&mut self, pact: Pact, phase: Phase) {
        if phase == Phase::Whole {
            self.own.get_or_insert(pact);
        }
    }

    /// Asks the witnesses to let go. The member stays bound until one has.
    pub fn release(&mut self) {
        if self.own.is_some() && !self.is_releasing {
            (self.is_releasing, self.vouched_by) = (true, Members::default());
            self.releases += 1;
        }
        if sabotaged("no_letting_go") {
            self.abandon();
        }
    }

    /// Ends the pact, which is safe only if a witness no longer holds it.
    pub fn abandon(&mut self) {
        (self.own, self.is_releasing, self.vouched_by) = (None, false, Members::default());
    }

    /// A starting member learns from an answer what an earlier process promised.
    pub fn inherit(&mut self, phase: Phase, promise: Option<Held>) {
        if phase == Phase::Asking && self.own.is_none() && !sabotaged("no_inherited_pact") {
            self.own = promise.map(|held| held.pact).filter(|pact| pact.is_inherited());
        }
    }

    /// A new session with `peer` has begun, which may be with a new process.
    pub fn handle_session(&mut self, peer: MemberId) {
        self.releases_seen[peer.index()] = 0;
        self.vouched_by = self.vouched_by.without(peer);
    }

    /// Comes before each frame, and returns whether it counts. Two machines of one seat can run at once,
    /// so the old one's promise must not serve the new one, nor may it let go of a promise to the new one.
    pub fn meet_machine(&mut self, peer: MemberId, generation: Generation) -> bool {
        let met = self.machines[peer.index()];
        if generation > met && !sabotaged("promise_passes_to_new_machine") {
            self.set_held(peer, None);
        }
        self.machines[peer.index()] = met.max(generation);
        generation >= met || sabotaged("old_machine_lets_go")
    }

    /// This member has [met](crate::CrashVector::meet) a new process of `peer`.
    pub fn handle_successor(&mut self, peer: MemberId) {
        if self.succeeded.contains(peer) && !sabotaged("promise_serves_twice") {
            self.set_held(peer, None);
        } else if self.held(peer).is_some_and(|held| !held.pact.is_inherited()) {
            self.succeeded = self.succeeded.with(peer);
        }
    }

    /// Comes after each pledge and each change of the log, which now ends with `voters`.
    pub fn keep_fitting(&mut self, voters: &Voters) {
        let is_unfit = |id| self.held(id).is_some_and(|held| !held.pact.fits(voters));
        for peer in Members::FIVE.filter(is_unfit).iter().filter(|_| !sabotaged("unfit_pact")) {
            self.set_held(peer, None);
        }
    }

    /// What a member with this standing tells `peer`. A promise must cover all that its maker ever helped
    /// to commit. It rests on the witness's log, so the maker need not have read or synced its own.
    pub fn pledge(&self, peer: MemberId, recovery: &Recovery, standing: Standing) -> Pledge {
        let may_promise = recovery.admits(standing.last) || sabotaged("pact_before_floor");
        let promise = match self.own {
            _ if recovery.phase() == Phase::Asking => Promise::Unknown,
            Some(pact) if pact.witnesses.contains(peer) && !self.is_releasing => {
                match pact.witnesses.count() {
                    _ if !may_promise => Promise::Unknown,
                    1 => Promise::Made(standing),
                    _ => Promise::MadeJointly(standing, pact),
                }
            }
            _ => Promise::None,
        };
        Pledge {
            promise,
            releases: self.releases,
            releases_seen: self.releases_seen[peer.index()],
            vouches: self.vouches(peer, standing.last).is_some(),
        }
    }

    /// Takes what `peer` tells this member, `id`, which need not be whole: it vouches only for its own log.
    pub fn handle_pledge(&mut self, id: MemberId, peer: MemberId, pledge: Pledge) {
        match pledge.promise {
            Promise::Unknown => {}
            Promise::Made(standing) => self.hold(peer, Held { standing, pact: Pact::with([id]) }),
            Promise::MadeJointly(standing, pact) => self.hold(peer, Held { standing, pact }),
            Promise::None => self.set_held(peer, None),
        }
        if pledge.promise != Promise::Unknown {
            self.releases_seen[peer.index()] = pledge.releases;
        }
        match self.own.filter(|pact| pact.witnesses.contains(peer)) {
            Some(_) if self.is_releasing && pledge.releases_seen == self.releases => self.abandon(),
            Some(_) if !self.is_releasing && pledge.vouches => {
                self.vouched_by = self.vouched_by.with(peer)
            }
            Some(_) => self.vouched_by = self.vouched_by.without(peer),
            None => {}
        }
    }

    /// A promise that is only repeated keeps its first standing.
    fn hold(&mut self, peer: MemberId, promise: Held) {
        let is_repeated = self.held(peer).is_some_and(|held| held.pact == promise.pact)
            && (!self.succeeded.contains(peer) || sabotaged("successor_repeats_promise"));
        self.set_held(peer, if is_repeated { self.held(peer) } else { Some(promise) });
    }

    fn set_held(&mut self, peer: MemberId, held: Option<Held>) {
        (self.held[peer.index()], self.succeeded) = (held, self.succeeded.without(peer));
    }
}
