//! While the node's one address passes no packets, peers are met at this host's own: a *stopgap*.
//!
//! A slow move looks the same at first, and would keep every connection. So only a few peers are sought
//! early, and none loses its old connection until it has accepted the new one. A stopgap is outside the
//! tunnel, and ends at a takeover, so it is renewed once the address is back.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use lightning::types::features::InitFeatures;
use picket_log::{Held, Time};

use super::Endpoint;
use crate::connection::{Connection, Ended, Phase};
use crate::floating::Floating;
use crate::{ConnId, Event};

/// After so long in the dark, the peers with most payments are sought, and those with no connection.
const BUSIEST_AFTER: Duration = Duration::from_secs(3);
/// A slow move thus ends one connection in so many, or this many if that is more.
const ONE_IN: usize = 100;
const AT_LEAST: usize = 16;
/// Then all are, before any payment has waited for ten seconds.
const ALL_AFTER: Duration = Duration::from_secs(9);
const _: () = assert!(ALL_AFTER.as_millis() < picket_succession::timers::PROMISED.as_millis());
const CHOOSE_EVERY: Duration = Duration::from_millis(500);
/// A peer that refuses a second connection may send its `init` just before it hangs up.
const REFUSED_WITHIN: Duration = Duration::from_millis(250);

/// There only while the address is stuck.
pub(super) struct Stopgaps {
    /// The peers that are dialled although they have a connection in the tunnel.
    sought: HashSet<PublicKey>,
    choose_at: Instant,
    /// Dials whose peers have sent `init`, each with the time at which that counts as acceptance.
    answered: VecDeque<(Instant, ConnId, InitFeatures)>,
}

impl Endpoint {
    /// Takes stopgaps if the address is stuck, and ends them when it is back. Call it each turn.
    ///
    /// `waited_for` lists the peers that have payments under way, those with most first.
    pub fn follow_address(&mut self, waited_for: impl FnOnce() -> Vec<PublicKey>) {
        let (now, dark_for) = (Instant::now(), self.passages.all_dark_for(Time::now()));
        let Some(dark_for) = dark_for.filter(|&it| it >= BUSIEST_AFTER) else {
            return self.end_stopgaps();
        };
        if !self.is_open() {
            return;
        }
        if self.stopgaps.is_none() {
            self.begin_stopgaps(now);
        }
        let stopgaps = self.stopgaps.as_mut().expect("they have begun");
        let due = stopgaps.answered.iter().take_while(|(at, ..)| *at <= now).count();
        let accepted = Vec::from_iter(stopgaps.answered.drain(..due));
        if now >= stopgaps.choose_at {
            stopgaps.choose_at = now + CHOOSE_EVERY;
            if dark_for >= ALL_AFTER {
                self.seek(Vec::from_iter(self.live.keys().copied()), usize::MAX);
            } else {
                let least = AT_LEAST.div_ceil(self.shared.workers.len());
                self.seek(waited_for(), least.max(self.live.len() / ONE_IN));
            }
        }
        for (_, conn, features) in accepted {
            if self.connections.contains_key(conn) {
                self.send_withheld_init(conn);
                _ = self.go_live(conn, features).map_err(|why| self.end(conn, why));
            }
        }
    }

    fn begin_stopgaps(&mut self, now: Instant) {
        if self.index == 0 {
            tracing::error!(
                "the node's address is stuck, so peers are dialled from this host's own"
            );
        }
        let (sought, answered) = Default::default();
        self.stopgaps = Some(Stopgaps { sought, choose_at: now, answered });
        self.end_all(|_, it| it.phase == Phase::Opening && it.socket.inner().is_some());
        self.plan.start_afresh(now);
        self.listen_again();
    }

    /// Adds `peers` to those that are sought, until they number `most`.
    fn seek(&mut self, peers: Vec<PublicKey>, most: usize) {
        for peer in peers {
            let can_gain = self.plan.can_dial(&peer) && self.in_tunnel(&peer).is_some();
            let sought = &mut self.stopgaps.as_mut().expect("they have begun").sought;
            if can_gain && sought.len() < most && sought.insert(peer) {
                self.plan.dial_at(peer, Instant::now());
            }
        }
    }

    fn end_stopgaps(&mut self) {
        if self.stopgaps.take().is_none() {
            return;
        }
        self.listeners.retain(|(_, inner)| inner.is_some());
        self.end_all(|this, it| it.phase == Phase::Opening && this.is_stopgap(it));
        for (&peer, &conn) in &self.live {
            self.plan.cancel(&peer);
            if self.is_stopgap(&self.connections[conn]) {
                self.events.push(Event::Outdated { peer });
            }
        }
        self.plan.start_afresh(Instant::now());
    }

    fn end_all(&mut self, such: impl Fn(&Self, &Connection) -> bool) {
        let all = self.connections.iter().filter(|(_, it)| such(self, it)).map(|(conn, _)| conn);
        Vec::from_iter(all).into_iter().for_each(|conn| self.end(conn, Ended::EntryLost));
    }

    fn in_tunnel(&self, peer: &PublicKey) -> Option<ConnId> {
        self.live.get(peer).copied().filter(|&conn| self.connections[conn].socket.inner().is_some())
    }

    pub(super) fn is_stopgap(&self, connection: &Connection) -> bool {
        self.floating.as_ref().is_some_and(Floating::is_tunnelled)
            && connection.socket.inner().is_none()
            && (connection.address.is_ipv4()
                || self.floating.as_ref().is_some_and(Floating::carries_ipv6))
            && !connection.is_proxied()
    }

    /// Whether `peer` has a connection, and needs no other.
    pub(super) fn is_served(&self, peer: &PublicKey) -> bool {
        let is_sought = self.stopgaps.as_ref().is_some_and(|it| it.sought.contains(peer));
        self.live.contains_key(peer) && !(is_sought && self.in_tunnel(peer).is_some())
    }

    /// The peer's `init` has come on a dial that withholds ours.
    pub(super) fn await_refusal(&mut self, conn: ConnId, features: InitFeatures) {
        let answered = &mut self.stopgaps.as_mut().expect("such a dial ends with them").answered;
        if answered.iter().all(|(_, other, _)| *other != conn) {
            answered.push_back((Instant::now() + REFUSED_WITHIN, conn, features));
        }
    }

    /// Ends the peer's connection in the tunnel, and lets our `init` go once that has committed. The peer
    /// then forgets what was unsigned, so no successor may carry the old session on.
    pub(super) fn send_withheld_init(&mut self, conn: ConnId) {
        if !std::mem::take(&mut self.connections[conn].withholds_init) {
            return;
        }
        if let Some(old) = self.connections[conn].peer.and_then(|peer| self.in_tunnel(&peer)) {
            self.end(old, Ended::EntryLost);
        }
        let ended = self.floating.as_ref().expect("it is round the tunnel").mark_log();
        let connection = &mut self.connections[conn];
        connection.outbox.push_message(Held::new(ended, connection.our_init.clone()));
        self.plan_flush(conn);
    }
}
