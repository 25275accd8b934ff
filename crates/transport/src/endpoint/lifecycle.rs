//! When a connection becomes a peer's one connection, and when it stops being that.

use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use lightning::types::features::InitFeatures;

use super::Endpoint;
use crate::connection::{Ended, Phase};
use crate::dial_plan::Outcome;
use crate::{ConnId, Event};

/// A stranger has this long to open a channel before another from as busy a source displaces it.
const STRANGER_GRACE: Duration = Duration::from_secs(10);

impl Endpoint {
    /// The peer's `init` has arrived. The newest connection wins: the peer has just shown that it
    /// accepts this one, and an older one may be a leftover that it has forgotten.
    pub(super) fn go_live(&mut self, conn: ConnId, features: InitFeatures) -> Result<(), Ended> {
        let connection = &self.connections[conn];
        let (address, inbound) = (connection.address, connection.inbound);
        let peer = connection.peer.expect("init follows the handshake");
        let kept = self.plan.keeps(&peer);
        if let Some(&older) = self.live.get(&peer) {
            self.end(older, Ended::Replaced);
        } else if !kept {
            self.make_room_for_stranger(address.ip())?;
        }

        self.forget_greeted(conn);
        let connection = &mut self.connections[conn];
        self.callers.remove(connection.since, conn);
        (connection.phase, connection.since) = (Phase::Live, Instant::now());
        connection.set_kept(kept);
        connection.features = features.clone();
        if !kept {
            self.strangers.add(connection.since, conn, address.ip());
        }
        if inbound {
            self.withdraw_dial(&peer);
        } else {
            self.plan.set_dial(&peer, None);
        }
        self.plan.cancel(&peer);
        self.live.insert(peer, conn);
        let dialled = self.connections[conn].dialled.clone();
        self.events.push(Event::Connected { conn, peer, features, address, inbound, dialled });
        self.report_if_outdated(conn);
        Ok(())
    }

    /// Adds to the features that new connections are offered. Call it on every endpoint, and the
    /// first time before [`resume`](Self::resume).
    pub fn offer(&mut self, features: InitFeatures) {
        self.shared.offer.write().add(features);
        for conn in Vec::from_iter(self.live.values().copied()) {
            self.report_if_outdated(conn);
        }
    }

    /// What this node offered on a connection, unless that has ended.
    pub fn offered_on(&self, conn: ConnId) -> Option<InitFeatures> {
        crate::control::features_of(&self.connections.get(conn)?.our_init)
    }

    pub(super) fn report_if_outdated(&mut self, conn: ConnId) {
        let connection = &self.connections[conn];
        let offer = self.shared.offer.read();
        if connection.our_init != offer.init
            && offer.has_news(&connection.our_init, &connection.features)
        {
            self.events.extend(connection.peer.map(|peer| Event::Outdated { peer }));
        }
    }

    /// Call it before our `init` can leave. Until the peer has that, it sends nothing about a channel.
    pub(super) fn note_greeted(&mut self, conn: ConnId) {
        let peer = self.connections[conn].peer.expect("init follows the handshake");
        self.greeted.entry(peer).or_default().push(conn);
    }

    fn forget_greeted(&mut self, conn: ConnId) {
        let Some(peer) = self.connections[conn].peer else { return };
        if let Entry::Occupied(mut greeted) = self.greeted.entry(peer) {
            greeted.get_mut().retain(|it| *it != conn);
            if greeted.get().is_empty() {
                greeted.remove();
            }
        }
    }

    /// The peer has advanced a channel on its live connection. A `channel_reestablish` that is still
    /// on its way on another would now pass for lost data, and close that channel.
    ///
    /// Doing this as soon as one goes live would often lose both when the two ends dial at once.
    pub(super) fn end_greeted(&mut self, peer: &PublicKey) {
        for conn in self.greeted.remove(peer).unwrap_or_default() {
            self.end(conn, Ended::Replaced);
        }
    }

    fn make_room_for_stranger(&mut self, address: IpAddr) -> Result<(), Ended> {
        if self.strangers.len() < self.stranger_room() {
            return Ok(());
        }
        let surplus = self.strangers.surplus().ok_or(Ended::Crowded)?;
        let is_fairer = self.strangers.count_from(address) + 1 < surplus.from_source;
        if !is_fairer && surplus.arrived.elapsed() < STRANGER_GRACE {
            return Err(Ended::Crowded);
        }
        self.end(surplus.conn, Ended::Crowded);
        Ok(())
    }

    /// Strangers get the sockets that kept peers and callers cannot need, and at least a sixteenth:
    /// a node may have more kept peers than sockets, most of them offline.
    pub(super) fn stranger_room(&self) -> usize {
        let shared = &self.shared;
        let claimed = shared.kept_peers.load(Relaxed) + self.caller_room() * shared.workers.len();
        let spare = shared.sockets.saturating_sub(claimed).max(shared.sockets / 16);
        let for_all = spare.min(shared.options.limits.strangers);
        for_all.div_ceil(shared.workers.len())
    }

    /// Resets the connection at once.
    pub(super) fn end(&mut self, conn: ConnId, why: Ended) {
        self.retire(conn, &why);
        self.forget_greeted(conn);
        let connection = self.connections.remove(conn).expect("it was just retired");
        self.count_sockets();
        self.callers.remove(connection.since, conn);
        if let Some(route) = connection.route
            && why.is_peers_doing()
            && !connection.socket.was_reset_by_gate()
        {
            route.closed_by_peer();
        }
    }

    /// Tells the worker that the connection is over and plans the next dial. The socket stays.
    pub(super) fn retire(&mut self, conn: ConnId, why: &Ended) {
        let now = Instant::now();
        let connection = &mut self.connections[conn];
        let Some(peer) = connection.peer else { return };
        let outcome = match connection.phase {
            Phase::Closing => return,
            Phase::Opening if connection.inbound => return,
            Phase::Opening => {
                tracing::debug!(%peer, address = %connection.address, %why, "dial failed");
                self.plan.set_dial(&peer, None);
                let refused = connection.is_authenticated() && !why.by_us();
                if refused { Outcome::Refused } else { Outcome::Unanswered }
            }
            Phase::Live => {
                tracing::debug!(%peer, %why, "disconnected");
                // Ahead of whatever the worker logs once it has heard.
                connection.stir();
                self.live.remove(&peer);
                self.strangers.remove(connection.since, conn);
                let by_us = why.by_us() || connection.socket.was_reset_by_gate();
                self.events.push(Event::Disconnected { conn, peer, by_us });
                let lasted = now - connection.since;
                (connection.phase, connection.since) = (Phase::Closing, now);
                // Until its output has left, it counts against the same limit as a caller.
                self.callers.add(now, conn, connection.address.ip());
                Outcome::Lasted(lasted)
            }
        };
        if !self.is_served(&peer) {
            self.plan.retry(peer, outcome, now);
        }
    }
}
