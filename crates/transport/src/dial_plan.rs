//! Which peers are kept connected, and when each is dialled next.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::SocketAddress;

use crate::ConnId;

const FIRST_RETRY: Duration = Duration::from_millis(20);
const RETRY_GROWTH: f64 = 1.5;
const SLOWEST_RETRY: Duration = Duration::from_secs(30);
/// A peer that turns us away after the handshake still holds our predecessor's connection, and
/// will notice its silence within 150 s. It is asked this often for about that long.
const REFUSED_RETRY: Duration = Duration::from_millis(500);
const REFUSED_RETRIES: i32 = 400;
/// A connection that lasted this long was a success, whatever ended it.
const STABLE_AFTER: Duration = Duration::from_secs(5);

// After a takeover the first dials are paced, over all workers. Otherwise each step of the busiest
// peers' handshakes and first payments queues behind thousands of other handshakes.
/// These peers are dialled at once, and have the node to themselves for `HEAD_START`.
const HEAD_START_PEERS: usize = 192;
const HEAD_START: Duration = Duration::from_millis(100);
/// The rest follow this far apart, and all that are left after `LONGEST_SPREAD` go together.
const DIALS_APART: Duration = Duration::from_micros(80);
const LONGEST_SPREAD: Duration = Duration::from_millis(250);

/// How an attempt to be connected ended.
#[derive(Clone, Copy)]
pub enum Outcome {
    Unanswered,
    /// The peer proved who it is, and hung up.
    Refused,
    Lasted(Duration),
}

/// Earlier first, then in the order of scheduling.
type Slot = (Instant, u64);

pub struct DialPlan {
    peers: HashMap<PublicKey, Kept>,
    schedule: BTreeMap<Slot, PublicKey>,
    scheduled: u64,
    opened: Instant,
    /// Peers that had an address and no connection when they were first kept.
    first_dials: usize,
    workers: usize,
}

#[derive(Default)]
struct Kept {
    addresses: Vec<SocketAddress>,
    /// Counts unanswered dials, so that each goes to the next address.
    rotation: usize,
    /// The same among the addresses of a name, and how many that had.
    place_in_name: usize,
    found_for_name: usize,
    /// Whole rounds of its addresses that have failed, and connections that did not last.
    failures: i32,
    /// Counted apart, or one mishap after many would cost the longest wait.
    refusals: i32,
    /// Whether large packets have been lost on the way to or from it.
    is_narrow: bool,
    slot: Option<Slot>,
    dial: Option<ConnId>,
}

impl Kept {
    /// The first address is the last that worked.
    fn start_afresh(&mut self) {
        (self.rotation, self.place_in_name, self.found_for_name) = Default::default();
        (self.failures, self.refusals) = (0, 0);
    }

    fn next_address(&mut self) {
        self.place_in_name += 1;
        if self.place_in_name >= std::mem::take(&mut self.found_for_name) {
            (self.rotation, self.place_in_name) = (self.rotation + 1, 0);
        }
    }

    fn is_within_round(&self) -> bool {
        self.place_in_name > 0 || !self.rotation.is_multiple_of(self.addresses.len())
    }
}

impl DialPlan {
    /// The plan of one of `workers` endpoints, which opens `now`.
    pub fn new(now: Instant, workers: usize) -> Self {
        Self {
            peers: HashMap::new(),
            schedule: BTreeMap::new(),
            scheduled: 0,
            opened: now,
            first_dials: 0,
            workers,
        }
    }

    pub fn keeps(&self, peer: &PublicKey) -> bool {
        self.peers.contains_key(peer)
    }

    pub fn can_dial(&self, peer: &PublicKey) -> bool {
        self.peers.get(peer).is_some_and(|kept| !kept.addresses.is_empty())
    }

    /// Whether `peer` has several addresses, and has yet to fail at all of them.
    pub fn has_choice(&self, peer: &PublicKey) -> bool {
        self.peers.get(peer).is_some_and(|kept| {
            kept.rotation < kept.addresses.len()
                && kept.addresses.len().max(kept.found_for_name) > 1
        })
    }

    /// Has the dials of `peer` ask for small packets from now on.
    pub fn set_narrow(&mut self, peer: &PublicKey) {
        self.peers.get_mut(peer).into_iter().for_each(|kept| kept.is_narrow = true);
    }

    pub fn is_narrow(&self, peer: &PublicKey) -> bool {
        self.peers.get(peer).is_some_and(|kept| kept.is_narrow)
    }

    /// Whether `peer` is kept, and no dial of it is planned or under way.
    pub fn is_idle(&self, peer: &PublicKey) -> bool {
        self.peers.get(peer).is_some_and(|kept| kept.slot.is_none() && kept.dial.is_none())
    }

    /// Returns whether anything changed.
    pub fn keep(&mut self, peer: PublicKey, addresses: Vec<SocketAddress>) -> bool {
        if self.peers.get(&peer).is_some_and(|kept| kept.addresses == addresses) {
            return false;
        }
        let kept = self.peers.entry(peer).or_default();
        kept.addresses = addresses;
        kept.start_afresh();
        true
    }

    /// Returns whether the peer was kept.
    pub fn forget(&mut self, peer: &PublicKey) -> bool {
        self.cancel(peer);
        self.peers.remove(peer).is_some()
    }

    /// Plans the dial of a peer that was just kept.
    pub fn dial_first(&mut self, peer: PublicKey, now: Instant) {
        self.first_dials += usize::from(self.can_dial(&peer));
        let rank = self.first_dials * self.workers;
        let wait = rank.checked_sub(HEAD_START_PEERS + 1).map_or(Duration::ZERO, |behind| {
            HEAD_START + DIALS_APART.mul_f64(behind as f64).min(LONGEST_SPREAD)
        });
        self.dial_at(peer, now.max(self.opened + wait));
    }

    /// Plans a dial, unless one is under way or the peer has no address.
    pub fn dial_at(&mut self, peer: PublicKey, when: Instant) {
        self.cancel(&peer);
        let Some(kept) = self.peers.get_mut(&peer) else { return };
        if kept.dial.is_none() && !kept.addresses.is_empty() {
            self.scheduled += 1;
            kept.slot = Some((when, self.scheduled));
            self.schedule.insert((when, self.scheduled), peer);
        }
    }

    pub fn cancel(&mut self, peer: &PublicKey) {
        if let Some(slot) = self.peers.get_mut(peer).and_then(|kept| kept.slot.take()) {
            self.schedule.remove(&slot);
        }
    }

    pub fn retry(&mut self, peer: PublicKey, outcome: Outcome, now: Instant) {
        let Some(kept) = self.peers.get_mut(&peer) else { return };
        match outcome {
            Outcome::Unanswered => {
                kept.next_address();
                // The wait is between rounds, so that a peer which returns is found at its first address.
                if kept.is_within_round() {
                    return self.dial_at(peer, now);
                }
            }
            Outcome::Lasted(time) if time >= STABLE_AFTER => kept.start_afresh(),
            Outcome::Refused | Outcome::Lasted(_) => {}
        }
        let (count, ceiling) = match outcome {
            Outcome::Refused if kept.refusals < REFUSED_RETRIES => {
                (&mut kept.refusals, REFUSED_RETRY)
            }
            Outcome::Refused => (&mut kept.refusals, SLOWEST_RETRY),
            _ => (&mut kept.failures, SLOWEST_RETRY),
        };
        let wait_s = FIRST_RETRY.as_secs_f64() * RETRY_GROWTH.powi(*count);
        *count = count.saturating_add(1);
        // The jitter also parts two nodes that keep dialling each other at the same moment.
        let wait_s = wait_s.min(ceiling.as_secs_f64()) * rand::random_range(0.5..1.0);
        self.dial_at(peer, now + Duration::from_secs_f64(wait_s));
    }

    /// After an outage of our own, past failures say nothing about the peers.
    pub fn start_afresh(&mut self, now: Instant) {
        self.peers.values_mut().for_each(Kept::start_afresh);
        for peer in self.schedule.values().copied().collect::<Vec<_>>() {
            self.dial_at(peer, now);
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.schedule.first_key_value().map(|((when, _), _)| *when)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<(PublicKey, SocketAddress)> {
        let peer = self.schedule.first_entry().filter(|first| first.key().0 <= now)?.remove();
        let kept = self.peers.get_mut(&peer).expect("only kept peers are scheduled");
        kept.slot = None;
        Some((peer, kept.addresses[kept.rotation % kept.addresses.len()].clone()))
    }

    /// Which of the addresses that were `found` for a name of `peer` has its turn. IPv4 goes first.
    pub fn choose(&mut self, peer: &PublicKey, mut found: Vec<SocketAddr>) -> Option<SocketAddr> {
        let kept = self.peers.get_mut(peer)?;
        kept.found_for_name = found.len();
        found.sort();
        found.get(kept.place_in_name).copied()
    }

    /// The dial to `peer` that has not yet reached the peer's `init`.
    pub fn dial_of(&self, peer: &PublicKey) -> Option<ConnId> {
        self.peers.get(peer)?.dial
    }

    pub fn set_dial(&mut self, peer: &PublicKey, dial: Option<ConnId>) {
        if let Some(kept) = self.peers.get_mut(peer) {
            kept.dial = dial;
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::{Secp256k1, SecretKey};

    use super::*;

    fn keeping(addresses: &[&str]) -> (DialPlan, PublicKey, Instant) {
        let peer = SecretKey::from_slice(&[1; 32]).unwrap().public_key(&Secp256k1::signing_only());
        let mut plan = DialPlan::new(Instant::now(), 1);
        plan.keep(peer, addresses.iter().map(|it| it.parse().unwrap()).collect());
        (plan, peer, Instant::now())
    }

    #[test]
    fn a_names_addresses_are_tried_in_turn() {
        let (mut plan, peer, now) = keeping(&["peer.example:9735", "other.example:9735"]);
        let [six, four] = ["[2001:db8::1]:9735", "192.0.2.1:9735"].map(|it| it.parse().unwrap());
        for expected in [four, six].repeat(20) {
            assert_eq!(plan.choose(&peer, vec![six, four]), Some(expected));
            plan.retry(peer, Outcome::Unanswered, now);
        }
    }

    #[test]
    fn the_first_address_is_tried_first_again_after_a_connection_or_our_own_outage() {
        let (mut plan, peer, now) = keeping(&["192.0.2.1:9735", "192.0.2.2:9735"]);
        for was_connected in [true, false] {
            plan.retry(peer, Outcome::Unanswered, now);
            match was_connected {
                true => plan.retry(peer, Outcome::Lasted(STABLE_AFTER), now),
                false => plan.start_afresh(now),
            }
            assert_eq!(plan.take_due(now + SLOWEST_RETRY).unwrap().1.to_string(), "192.0.2.1:9735");
        }
    }

    #[test]
    fn one_mishap_after_many_refusals_costs_no_long_wait() {
        for mishap in [Outcome::Unanswered, Outcome::Lasted(Duration::ZERO)] {
            let (mut plan, peer, now) = keeping(&["192.0.2.1:9735"]);
            (0..40).for_each(|_| plan.retry(peer, Outcome::Refused, now));
            plan.retry(peer, mishap, now);
            assert!(plan.next_due().unwrap() <= now + FIRST_RETRY);
        }
    }

    #[test]
    fn a_peer_with_both_families_comes_back_over_ipv4() {
        for away_s in 1..100 {
            let (mut plan, peer, now) = keeping(&["192.0.2.1:9735", "[2001:db8::1]:9735"]);
            plan.dial_at(peer, now);
            let mut dialled = Vec::new();
            while let Some(due) = plan.next_due() {
                dialled.push(plan.take_due(due).unwrap().1);
                if due < now + Duration::from_secs(away_s) {
                    plan.retry(peer, Outcome::Unanswered, due);
                }
            }
            use SocketAddress::{TcpIpV4, TcpIpV6};
            assert!(matches!(dialled[..], [.., TcpIpV6 { .. }, TcpIpV4 { .. }]), "{away_s} s");
        }
    }

    #[test]
    fn more_addresses_do_not_make_a_peer_wait_longer() {
        let (mut plan, peer, now) = keeping(&["192.0.2.1:9735"; 5]);
        let back = now + Duration::from_secs(10);
        plan.dial_at(peer, now);
        while let Some(due) = plan.next_due().filter(|due| *due < back) {
            plan.take_due(due).unwrap();
            plan.retry(peer, Outcome::Unanswered, due);
        }
        // No wait is longer than all before it together, but for the first few.
        assert!(plan.next_due().unwrap() <= back + Duration::from_millis(10_020));
        assert!((13..=16).contains(&(plan.peers[&peer].rotation / 5)));
    }

    #[test]
    fn the_first_peers_get_a_head_start_and_the_last_wait_a_bounded_time() {
        let (opened, curve) = (Instant::now(), Secp256k1::signing_only());
        let mut plan = DialPlan::new(opened, 16);
        for number in 1..=1_000_u16 {
            let secret = SecretKey::from_slice(&number.to_be_bytes().repeat(16)).unwrap();
            plan.keep(secret.public_key(&curve), vec!["192.0.2.1:9735".parse().unwrap()]);
            plan.dial_first(secret.public_key(&curve), opened);
        }
        let due_by_ms = [0, 99, 225, 350].map(|ms| {
            std::iter::from_fn(|| plan.take_due(opened + Duration::from_millis(ms))).count()
        });
        assert_eq!(due_by_ms, [12, 0, 97, 891]);
    }
}
