//! Packets that are lost between a host and the peers.
//!
//! TCP's retransmissions raise the suspicion within a round trip, but cannot say where the fault is. A
//! hearing can: all hosts knock at the same peers at once.

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::HOSTS;
use crate::timers::{LOSS_RETURNS, NEAR};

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

/// What one host has found by knocking.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hearing {
    /// How long the answers took to two knocks at each peer. Each host chooses the peers by its own
    /// copy of the state, so the lists can differ for a second.
    pub peers: BTreeMap<SocketAddr, Vec<Duration>>,
    /// How many of its [knocks](Self::AT_A_HOST) each other host has answered. Behind relays it makes none.
    pub hosts: [usize; HOSTS],
}

impl Hearing {
    /// Where a fifth of the packets is lost each way, one hearing in a hundred misses under two.
    pub const AT_A_HOST: usize = 16;

    /// Whether `host` loses some of its packets, and not all. Towards the other hosts that counts if the
    /// link between those two loses none.
    pub(crate) fn shows_loss_at(found: &[Option<Self>; HOSTS], host: usize) -> bool {
        let Some(accused) = &found[host] else { return false };
        let [next, last] = [1, 2].map(|step| (host + step) % HOSTS);
        let is_lossy = |to: usize| (1..Self::AT_A_HOST - 1).contains(&accused.hosts[to]);
        let is_clean =
            |(from, to): (usize, usize)| Some(found[from].as_ref()?.hosts[to] == Self::AT_A_HOST);
        let third = Vec::from_iter([(next, last), (last, next)].into_iter().filter_map(is_clean));
        is_lossy(next) && is_lossy(last) && !third.is_empty() && !third.contains(&false)
            || accused.lost() > 2 && Self::blames(found, host)
    }

    /// Whether another host got more answers than `host`, by more than any one peer could give. It must
    /// have lost none, unless no third host shows loss either: with shared loss, one is lucky now and then.
    pub(crate) fn blames(found: &[Option<Self>; HOSTS], host: usize) -> bool {
        let Some(accused) = &found[host] else { return false };
        let mut others = (0..HOSTS).filter(|&it| it != host).filter_map(|it| found[it].as_ref());
        let are_clean = others.clone().all(|it| 2 * ONE_IN * it.lost() <= it.answers());
        others.any(|it| (are_clean || it.lost() == 0) && it.outdoes(accused))
    }

    /// It counts the peers that both tried, but for those so far away that a miss may be no loss.
    fn outdoes(&self, other: &Self) -> bool {
        let near = self.peers.iter().filter(|(_, took)| took.iter().all(|it| *it <= NEAR));
        let both = near.filter_map(|(peer, took)| Some((took.len(), other.peers.get(peer)?.len())));
        let (ours, theirs) = both.fold((0, 0), |sum, each| (sum.0 + each.0, sum.1 + each.1));
        ours > theirs + 2.max(ours / ONE_IN)
    }

    fn answers(&self) -> usize {
        self.peers.values().map(Vec::len).sum()
    }

    /// A peer that is away answers neither knock, and so shows no loss.
    fn lost(&self) -> usize {
        self.peers.values().filter(|took| took.len() == 1).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twelve peers answer at once. The four from `first` on do so after `took`, if at all.
    fn hearing(first: u8, took: Option<Duration>) -> Option<Hearing> {
        let near = (0..12).map(|peer| (peer, Some(Duration::ZERO)));
        let peers = near.chain((first..first + 4).map(|peer| (peer, took)));
        let answers = |took: Option<_>| took.map_or(Vec::new(), |took| vec![took; 2]);
        Some(Hearing {
            hosts: [0; HOSTS],
            peers: peers.map(|(it, took)| (([192, 0, 2, it], 1).into(), answers(took))).collect(),
        })
    }

    #[test]
    fn a_host_is_blamed_only_for_near_peers_that_another_has_tried_too() {
        let is_blamed = |witness| Hearing::blames(&[hearing(20, None), witness, None], 0);
        assert!(is_blamed(hearing(20, Some(NEAR))));
        assert!(!is_blamed(hearing(30, Some(NEAR))));
        assert!(!is_blamed(hearing(20, Some(crate::timers::HEARING))));
    }
}
