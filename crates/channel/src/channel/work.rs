//! What a channel's next check and next signature would do, for whoever decides when to make them.

use super::Channel;
use crate::CommitmentNumber;
use crate::htlc::{IncomingStage as In, OutgoingStage as Out};

/// How many HTLCs wait at each step on their way to the payee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// All that a commitment covers. Each costs a signature, unless it is dust.
    pub htlcs: usize,
    /// The peer's offers that wait for us to check its signature.
    pub offered: usize,
    /// Those that wait for our signature.
    pub received: usize,
    /// Our offers that wait for us to check the peer's signature.
    pub acknowledged: usize,
    /// Those that wait for the peer's answer, which it cannot sign until we have revoked.
    pub unanswered: usize,
}

/// What the peer must send next for a channel to move on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owed {
    /// The answer to our signature on its commitment of this number.
    Revocation(CommitmentNumber),
    /// A signature on the commitment after this one of ours, for updates that it has acknowledged.
    Signature(CommitmentNumber),
    /// The answer to our `shutdown`.
    Shutdown,
    /// The answer to our `closing_complete`.
    ClosingSig,
}

impl Channel {
    /// What the peer owes. A signature comes first, as each revocation only lets us offer more.
    pub fn owed_by_peer(&self) -> Option<Owed> {
        let is_idle = self.incoming.is_empty() && self.outgoing.is_empty();
        if self.is_closed() {
            None
        } else if self.outgoing.iter().any(|htlc| htlc.stage == Out::Acked)
            || self.incoming.iter().any(|htlc| htlc.stage == In::RemovalAcked)
        {
            Some(Owed::Signature(self.local.number))
        } else if self.awaits_revocation() {
            Some(Owed::Revocation(self.remote_number()))
        } else if self.session.closing.awaited.is_some() {
            Some(Owed::ClosingSig)
        } else {
            let is_unanswered = self.shutdown.is_some() && self.peer_shutdown.is_none();
            (is_idle && is_unanswered).then_some(Owed::Shutdown)
        }
    }

    /// What waits for a signature of either side.
    pub fn work(&self) -> Work {
        let outgoing = |stage| self.outgoing.iter().filter(|htlc| htlc.stage == stage).count();
        Work {
            htlcs: self.incoming.len() + self.outgoing.len(),
            offered: self.session.adds.len(),
            received: self.incoming.iter().filter(|htlc| htlc.stage == In::Received).count(),
            acknowledged: outgoing(Out::Acked),
            unanswered: outgoing(Out::LockedIn) - self.session.removals.len(),
        }
    }
}
