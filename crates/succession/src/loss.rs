//! Packets that are lost between a host and the peers.
//!
//! TCP's retransmissions raise the suspicion within a round trip, but cannot say where the fault is. A
//! hearing can: all hosts knock at the same peers at once.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::timers::LOSS_RETURNS;

const OUTCOMES_KEPT: usize = 64;
/// Losing one in so many is a fault, and no longer the internet's ordinary loss.
const ONE_IN: usize = 10;

/// What became of the segments that left through one host for channel peers.
#[derive(Clone, Debug, Default)]
pub struct Flow {
    /// The latest first, each with its peer if it had to be sent again.
    outcomes: VecDeque<(Time, Option<SocketAddrV4>)>,
    /// When a peer last acknowledged something new, and when one did that was dialled.
    pub(crate) receipts: [Time; 2],
}

impl Flow {
    /// A peer has acknowledged something new. Its other packets prove nothing of the way out.
    pub fn handle_receipt(&mut self, now: Time, was_dialled: bool) {
        self.receipts[..=usize::from(was_dialled)].fill(now);
        self.note(now, None);
    }

    /// A segment for `peer` has been sent again.
    pub fn handle_loss(&mut self, now: Time, peer: SocketAddrV4) {
        self.note(now, Some(peer));
    }

    fn note(&mut self, now: Time, lost: Option<SocketAddrV4>) {
        self.outcomes.truncate(OUTCOMES_KEPT - 1);
        self.outcomes.push_front((now, lost));
    }

    /// Whether much is being lost, even without the peer that loses most.
    pub(crate) fn loses(&self, now: Time) -> bool {
        let recent = self.outcomes.iter().take_while(|(at, _)| now < *at + LOSS_RETURNS);
        let mut lost = Vec::from_iter(recent.clone().filter_map(|(_, peer)| *peer));
        lost.sort();
        let worst = lost.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0);
        ONE_IN * (lost.len() - worst) >= recent.count().max(1)
    }
}

/// How many of its two knocks each tested peer has answered to one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hearing(pub Vec<usize>);

impl Hearing {
    /// Whether this host lost next to none, and got more answers than the `accused` by more than any
    /// one peer could give. A peer that is away answers neither knock, and so shows no loss.
    pub(crate) fn tells_against(&self, accused: &Self) -> bool {
        let [ours, theirs] = [self, accused].map(|it| it.0.iter().sum::<usize>());
        let lost = self.0.iter().filter(|&&answers| answers == 1).count();
        2 * ONE_IN * lost <= ours && ours > theirs + 2.max(ours / ONE_IN)
    }
}
