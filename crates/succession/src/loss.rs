//! Packets that are lost between a host and the peers.
//!
//! TCP's retransmissions raise the suspicion within a round trip, but cannot say where the fault is. A
//! hearing can: all hosts knock at the same peers at once.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::HOSTS;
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
    /// Whether another host got more answers than `host`, by more than any one peer could give. It must
    /// have lost none, unless no third host shows loss either: with shared loss, one is lucky now and then.
    pub(crate) fn blames(found: &[Option<Self>; HOSTS], host: usize) -> bool {
        let Some(accused) = &found[host] else { return false };
        let mut others = (0..HOSTS).filter(|&it| it != host).filter_map(|it| found[it].as_ref());
        let are_clean = others.clone().all(|it| 2 * ONE_IN * it.lost() <= it.answers());
        others.any(|it| {
            (are_clean || it.lost() == 0)
                && it.answers() > accused.answers() + 2.max(it.answers() / ONE_IN)
        })
    }

    fn answers(&self) -> usize {
        self.0.iter().sum()
    }

    /// A peer that is away answers neither knock, and so shows no loss.
    fn lost(&self) -> usize {
        self.0.iter().filter(|&&answers| answers == 1).count()
    }
}
