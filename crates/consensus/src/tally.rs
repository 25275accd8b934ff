//! A process whose memory has gone back, with its virtual machine's, learns so from the others.
//!
//! It would vote as if it had promised nothing since. But it also counts fewer frames as sent than the others have
//! received. So each connection begins with both counts, and a process that finds its own too low must end as in
//! a power loss. No other process ever does, since nothing is received that was not sent.

use std::collections::VecDeque;

use picket_kv::{MemberId, PerMember};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

/// Of so many of each member's processes, since a snapshot can be from before some restarts.
const KEPT: usize = 64;

/// How many frames one process has sent to one member, at least.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Count {
    incarnation: u64,
    frames: u64,
}

/// What each side says before a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counts {
    sent: Count,
    received: Vec<Count>,
}

/// The other side has received frames that this process has no memory of sending.
#[derive(Debug, thiserror::Error)]
#[error("this machine's memory has gone back, as to a snapshot")]
pub struct Reverted;

/// The frames that one process has sent and received.
pub struct Tally {
    incarnation: u64,
    sent: PerMember<u64>,
    received: PerMember<VecDeque<Count>>,
}

impl Tally {
    /// For the process with this [incarnation](crate::Settings::incarnation).
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, sent: Default::default(), received: Default::default() }
    }

    /// What to tell `peer` on a new connection.
    pub fn counts(&self, peer: MemberId) -> Counts {
        let sent = Count { incarnation: self.incarnation, frames: self.sent[peer.index()] };
        Counts { sent, received: self.received[peer.index()].clone().into() }
    }

    /// Takes what `peer` says on a new connection. Returns the count from which that connection's frames go on.
    pub fn compare(&self, peer: MemberId, theirs: &Counts) -> Result<Count, Reverted> {
        let sent = self.sent[peer.index()];
        let is_ahead = |it: &Count| it.incarnation == self.incarnation && it.frames > sent;
        match theirs.received.iter().any(is_ahead) && !sabotaged("no_tally") {
            true => Err(Reverted),
            false => Ok(theirs.sent),
        }
    }

    /// Comes before a frame leaves for `peer`.
    pub fn note_sent(&mut self, peer: MemberId) {
        self.sent[peer.index()] += 1;
    }

    /// A frame has come on the connection that has this `count`.
    pub fn note_received(&mut self, peer: MemberId, count: &mut Count) {
        count.frames += 1;
        let all = &mut self.received[peer.index()];
        if let Some(known) = all.iter_mut().find(|it| it.incarnation == count.incarnation) {
            known.frames = known.frames.max(count.frames);
        } else {
            all.truncate(KEPT - 1);
            all.push_front(*count);
        }
    }
}
