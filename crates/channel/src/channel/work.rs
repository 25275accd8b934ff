//! What a channel's next check and next signature would do, for whoever decides when to make them.

use super::Channel;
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

impl Channel {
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
