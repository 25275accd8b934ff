//! Connections on which TCP gets nowhere. Only the two kernels and the path have a part in that, so
//! neither a slow peer nor a busy worker looks like it.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use picket_log::Gate;

use super::Endpoint;
use crate::connection::{Connection, Ended, Phase};
use crate::control;
use crate::socket::{Offsets, unread_bytes};

/// One timeout is an ordinary loss.
const STALLED_TIMEOUTS: u8 = 2;
/// The same, and the last may still be on its way.
const STALLED_KEEPALIVES: u8 = 3;
/// By then a near peer has sent a missing packet again.
const STALLED_GAP: Duration = Duration::from_millis(400);
/// Peers may hang up on a node that pings much more often.
const PROBES_APART: Duration = Duration::from_secs(10);

/// How a connection gets nowhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// Nothing is acknowledged.
    Dark,
    /// It has nothing to send, and its [keepalives](Endpoint::watch) get no answer.
    DarkAndIdle,
    /// In one direction the small end of a message has arrived, and its start keeps being lost.
    Narrow,
}

/// What a connection shows of its path.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// Its address behind the tunnel.
    pub inner: Option<Ipv4Addr>,
    /// Our port there, and the other end.
    pub ends: Option<(u16, SocketAddrV4)>,
    /// `None` if it moves, or is idle.
    pub stall: Option<Stall>,
    /// Whether its peer can be dialled.
    pub has_address: bool,
    /// Whether the peer made the connection.
    pub is_caller: bool,
}

impl Endpoint {
    /// Whether the connection of any kept peer was so at the last look, about a second ago.
    pub fn has_stall(&self, stall: Stall) -> bool {
        self.connections.values().any(|connection| connection.vitals.stall == Some(stall))
    }

    /// Keeps the connections of these `peers`, and no others, from being idle. TCP's keepalives show
    /// whether a path works and, unlike pings, leave a session at rest.
    pub fn watch(&mut self, peers: &[PublicKey]) {
        let live = peers.iter().filter_map(|peer| self.live.get(peer).copied());
        let before = std::mem::replace(&mut self.watched, live.collect());
        for &conn in before.symmetric_difference(&self.watched) {
            if let Some(connection) = self.connections.get(conn) {
                _ = connection.socket.keep_alive(self.watched.contains(&conn));
            }
        }
    }

    /// The address behind the tunnel, if any, of a connection that is worth [watching](Self::watch).
    pub fn entry_of(&self, peer: &PublicKey) -> Option<Option<Ipv4Addr>> {
        let connection = &self.connections[*self.live.get(peer)?];
        (!connection.is_proxied()).then(|| connection.socket.inner())
    }

    /// `None` without a connection, through a proxy of ours, and while its entry passes no packets.
    pub fn progress(&mut self, peer: &PublicKey) -> Option<Progress> {
        let connection = &mut self.connections[*self.live.get(peer)?];
        connection.look_for_stall();
        let is_inherited = connection.vitals.gap.is_some() && connection.may_have_lost_input();
        let (inner, stall) =
            (connection.socket.inner(), connection.vitals.stall.filter(|_| !is_inherited));
        (self.passages.of(inner).is_open() && !connection.is_proxied()).then_some(Progress {
            inner,
            ends: connection.route.as_ref().map(|it| it.ends()),
            stall,
            has_address: self.plan.can_dial(peer),
            is_caller: connection.inbound,
        })
    }

    /// An idle connection is never narrow, so now and then this gives it a large ping and pong to carry.
    pub fn probe(&mut self, peer: &PublicKey) {
        let Some(&conn) = self.live.get(peer) else { return };
        let connection = &mut self.connections[conn];
        let vitals = &mut connection.vitals;
        if vitals.stall.is_none() && vitals.probed.is_none_or(|at| at.elapsed() >= PROBES_APART) {
            vitals.probed = Some(Instant::now());
            connection.push_message(control::large_ping());
            self.plan_flush(conn);
        }
    }

    /// Packets take a new way, after up to so long. Has both ends of stalled connections send again.
    pub fn hurry_stalled(&self, stalled_for: Duration) {
        for connection in self.connections.values().filter(|it| it.vitals.stall.is_some()) {
            connection.hurry_peer(stalled_for, &self.gate);
            connection.hurry_own(&self.gate);
        }
    }

    /// Has both ends of each connection that has been narrow for `so_long` send small packets. ICMP
    /// keeps the connection. Where that is not to be had or did not last, a new dial agrees on them.
    pub fn shrink_narrow(&mut self, so_long: Duration) {
        let mut to_redial = Vec::new();
        for (conn, connection) in &mut self.connections {
            if connection.vitals.narrow_since.take_if(|it| it.elapsed() >= so_long).is_none() {
                continue;
            }
            let address = connection.address;
            tracing::warn!(%address, "large packets are lost on the way to or from a peer");
            let may_shrink = connection.route.is_some() && !connection.vitals.is_shrunk;
            let is_direct = !connection.is_small && !connection.is_proxied();
            match connection.peer.filter(|it| !may_shrink && is_direct && self.plan.can_dial(it)) {
                Some(peer) => to_redial.push((conn, peer)),
                None => _ = connection.shrink(&self.gate),
            }
        }
        for (conn, peer) in to_redial {
            self.plan.set_narrow(&peer);
            self.end(conn, Ended::Narrow);
        }
    }
}

impl Connection {
    pub(super) fn look_for_stall(&mut self) {
        let is_watched = self.kept && self.phase == Phase::Live;
        self.vitals.stall = if is_watched { self.find_stall() } else { None };
        let since = || self.vitals.narrow_since.unwrap_or_else(Instant::now);
        self.vitals.narrow_since = (self.vitals.stall == Some(Stall::Narrow)).then(since);
    }

    fn shrink(&mut self, gate: &Gate) -> Option<()> {
        let sent = self.socket.first_unacknowledged().ok()?;
        let unread = unread_bytes(self.socket.descriptor()).ok()?;
        let received = self.socket.offsets().received.wrapping_add(unread);
        self.route.as_ref()?.shrink(gate.enter()?, Offsets { sent, received });
        self.vitals.is_shrunk = true;
        Some(())
    }

    fn find_stall(&mut self) -> Option<Stall> {
        if self.has_lasting_gap() {
            return Some(Stall::Narrow);
        }
        let (timeouts, has_later_arrived, keepalives) = self.socket.timeouts().ok()?;
        let stall = if has_later_arrived { Stall::Narrow } else { Stall::Dark };
        if timeouts >= STALLED_TIMEOUTS {
            return Some(stall);
        }
        (keepalives >= STALLED_KEEPALIVES).then_some(Stall::DarkAndIdle)
    }

    fn has_lasting_gap(&mut self) -> bool {
        let at = self.socket.offsets().received;
        let earlier = self.vitals.gap.take().filter(|(place, _)| *place == at);
        if self.socket.has_gap().unwrap_or(false) {
            self.vitals.gap = earlier.or_else(|| Some((at, Instant::now())));
        }
        self.vitals.gap.is_some_and(|(_, since)| since.elapsed() >= STALLED_GAP)
    }
}
