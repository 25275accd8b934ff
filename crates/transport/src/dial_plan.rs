//! Which peers are kept connected, and when each is dialled next.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;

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

#[derive(Default)]
pub struct DialPlan {
    peers: HashMap<PublicKey, Kept>,
    schedule: BTreeMap<Slot, PublicKey>,
    scheduled: u64,
}

#[derive(Default)]
struct Kept {
    addresses: Vec<SocketAddr>,
    /// Counts unanswered dials, so that each goes to the next address.
    rotation: usize,
    failures: i32,
    slot: Option<Slot>,
    dial: Option<ConnId>,
}

impl DialPlan {
    pub fn keeps(&self, peer: &PublicKey) -> bool {
        self.peers.contains_key(peer)
    }

    /// Returns whether anything changed.
    pub fn keep(&mut self, peer: PublicKey, addresses: Vec<SocketAddr>) -> bool {
        if self.peers.get(&peer).is_some_and(|kept| kept.addresses == addresses) {
            return false;
        }
        let kept = self.peers.entry(peer).or_default();
        (kept.addresses, kept.rotation, kept.failures) = (addresses, 0, 0);
        true
    }

    /// Returns whether the peer was kept.
    pub fn forget(&mut self, peer: &PublicKey) -> bool {
        self.cancel(peer);
        self.peers.remove(peer).is_some()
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
        let mut ceiling = SLOWEST_RETRY;
        match outcome {
            Outcome::Unanswered => kept.rotation += 1,
            Outcome::Refused if kept.failures < REFUSED_RETRIES => ceiling = REFUSED_RETRY,
            Outcome::Lasted(time) if time >= STABLE_AFTER => kept.failures = 0,
            Outcome::Refused | Outcome::Lasted(_) => {}
        }
        let wait_s = FIRST_RETRY.as_secs_f64() * RETRY_GROWTH.powi(kept.failures);
        kept.failures = kept.failures.saturating_add(1);
        // The jitter also parts two nodes that keep dialling each other at the same moment.
        let wait_s = wait_s.min(ceiling.as_secs_f64()) * rand::random_range(0.5..1.0);
        self.dial_at(peer, now + Duration::from_secs_f64(wait_s));
    }

    /// After an outage of our own, past failures say nothing about the peers.
    pub fn start_afresh(&mut self, now: Instant) {
        self.peers.values_mut().for_each(|kept| kept.failures = 0);
        for peer in self.schedule.values().copied().collect::<Vec<_>>() {
            self.dial_at(peer, now);
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.schedule.first_key_value().map(|((when, _), _)| *when)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<(PublicKey, SocketAddr)> {
        let peer = self.schedule.first_entry().filter(|first| first.key().0 <= now)?.remove();
        let kept = self.peers.get_mut(&peer).expect("only kept peers are scheduled");
        kept.slot = None;
        Some((peer, kept.addresses[kept.rotation % kept.addresses.len()]))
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
