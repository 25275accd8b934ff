//! One witness may answer for a missing host.
//!
//! A whole member promises one *witness* to ignore the third member until the witness lets go. All
//! that it helps to commit from then on is in the witness's log too. So once that log has also
//! reached the standing that the member had when the witness took the promise, the member can
//! restart from any disk and take its floor from the witness alone. The new process inherits the
//! promise.
//!
//! That is the log of the witness's *process*: a leader commits without its own disk. So the next
//! process of the witness takes the promise afresh, at the standing that the member has by then.
//!
//! A goodbye is the same promise, made at a shutdown. A member has one witness at a time, and all
//! of this lives in memory only.

use picket_kv::{MemberId, Phase};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use crate::LogId;
use crate::recovery::Standing;

/// A promise to ignore one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pact {
    /// The member that must let go.
    pub witness: MemberId,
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
        matches!(self.promise, Promise::Made(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Promise {
    /// The sender cannot yet tell what it promised before, or what it has helped to commit.
    Unknown,
    None,
    /// With the sender's present standing.
    Made(Standing),
}

/// The pact that one process is bound by, and those that it witnesses.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pacts {
    id: MemberId,
    own: Option<Pact>,
    is_releasing: bool,
    is_vouched: bool,
    releases: u32,
    held: [Option<Standing>; 3],
    releases_seen: [u32; 3],
}

impl Pacts {
    /// Begins bound by the pact that the parent remembers.
    pub fn new(id: MemberId, own: Option<Pact>) -> Self {
        Self {
            id,
            own,
            is_releasing: false,
            is_vouched: false,
            releases: 0,
            held: [None; 3],
            releases_seen: [0; 3],
        }
    }

    /// The pact that binds this member.
    pub fn own(&self) -> Option<Pact> {
        self.own
    }

    /// Whether the witness has said that it would answer for this member alone.
    pub fn is_vouched(&self) -> bool {
        self.is_vouched
    }

    /// Whether no Raft message may go to `peer`, or be taken from it.
    pub fn ignores(&self, peer: MemberId) -> bool {
        self.own.is_some_and(|pact| pact.witness != peer) && !sabotaged("no_ignoring")
    }

    /// The promise that this member holds from `peer`.
    pub fn held(&self, peer: MemberId) -> Option<Standing> {
        self.held[peer.index()]
    }

    /// That promise, if a log that ends at `last` has all that `peer` had when it was taken.
    pub fn vouches(&self, peer: MemberId, last: LogId) -> Option<Standing> {
        self.held(peer).filter(|promise| last >= promise.last)
    }

    /// Makes a pact, if this member is whole and has none.
    pub fn promise(&mut self, witness: MemberId, phase: Phase) {
        if phase == Phase::Whole {
            self.own.get_or_insert(Pact { witness });
        }
    }

    /// Asks the witness to let go. The member stays bound until it has.
    pub fn release(&mut self) {
        if self.own.is_some() && !self.is_releasing {
            (self.is_releasing, self.is_vouched) = (true, false);
            self.releases += 1;
        }
        if sabotaged("no_letting_go") {
            self.abandon();
        }
    }

    /// Ends the pact, which is safe only if the witness no longer holds it.
    pub fn abandon(&mut self) {
        (self.own, self.is_releasing, self.is_vouched) = (None, false, false);
    }

    /// A starting member learns from `peer`'s answer what an earlier process promised it.
    pub fn inherit(&mut self, peer: MemberId, phase: Phase, promise: Option<Standing>) {
        if phase == Phase::Asking && self.own.is_none() && !sabotaged("no_inherited_pact") {
            self.own = promise.map(|_| Pact { witness: peer });
        }
    }

    /// A new session with `peer` has begun, which may be with a new process.
    pub fn handle_session(&mut self, peer: MemberId) {
        self.releases_seen[peer.index()] = 0;
        self.is_vouched &= self.own.is_some_and(|pact| pact.witness != peer);
    }

    /// What a member in this phase and with this standing tells `peer`.
    pub fn pledge(&self, peer: MemberId, phase: Phase, standing: Standing) -> Pledge {
        let may_promise = phase == Phase::Whole || sabotaged("pact_before_whole");
        let promise = match self.own {
            _ if phase == Phase::Asking => Promise::Unknown,
            Some(pact) if pact.witness == peer && !self.is_releasing => {
                if may_promise {
                    Promise::Made(standing)
                } else {
                    Promise::Unknown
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

    /// Takes what `peer` tells this member, which need not be whole: it vouches only for its own log.
    pub fn handle_pledge(&mut self, peer: MemberId, pledge: Pledge) {
        match pledge.promise {
            Promise::Unknown => {}
            Promise::Made(standing) => _ = self.held[peer.index()].get_or_insert(standing),
            Promise::None => self.held[peer.index()] = None,
        }
        if pledge.promise != Promise::Unknown {
            self.releases_seen[peer.index()] = pledge.releases;
        }
        match self.own.filter(|pact| pact.witness == peer) {
            Some(_) if self.is_releasing && pledge.releases_seen == self.releases => self.abandon(),
            Some(_) => self.is_vouched = !self.is_releasing && pledge.vouches,
            None => {}
        }
    }

    /// The member that this one ignores.
    pub fn ignored(&self) -> Option<MemberId> {
        self.own.map(|pact| self.id.third(pact.witness))
    }
}
