//! New connections: accepting, and passing a caller to the worker that owns it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use mio::Interest;
use picket_log::GateState;

use super::{Endpoint, LISTENER, token_of};
use crate::ConnId;
use crate::connection::{Connection, Ended, Input, Output, Phase};
use crate::floating::Floating;
use crate::socket::{self, GatedSocket};

const ACCEPTS_PER_POLL: usize = 16;
/// A caller has this long to say who it is before another may take its place.
const CALLER_GRACE: Duration = Duration::from_millis(500);
/// How long callers are left in the kernel's backlog when there is no room for them.
const ACCEPT_PAUSE: Duration = Duration::from_millis(5);
/// Calls that a peer makes together may be accepted this long after the first has gone live.
const TWINS_APART: Duration = Duration::from_millis(500);

impl Endpoint {
    pub(super) fn listen(&mut self) -> io::Result<()> {
        let own = self.shared.options.listen;
        let listen = |inner: Option<Ipv4Addr>| {
            let mut listener = socket::listen(inner.map_or(own, |ip| (ip, own.port()).into()))?;
            self.poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
            io::Result::Ok((listener, inner))
        };
        self.listeners = match self.floating.as_ref().map_or(&[][..], Floating::inner_addresses) {
            [] => vec![listen(None)?],
            inner => inner.iter().map(|ip| listen(Some(*ip))).collect::<Result<_, _>>()?,
        };
        // Behind a translated address, the relay takes the calls to this host's own.
        if self.stopgaps.is_some() && !self.floating.as_ref().is_some_and(Floating::is_translated) {
            self.listeners.push(listen(None)?);
        }
        Ok(())
    }

    pub(super) fn accept(&mut self, polls: usize) {
        let now = Instant::now();
        if self.accept_at.is_none_or(|due| due > now) {
            return;
        }
        for _ in 0..ACCEPTS_PER_POLL * polls {
            match self.accept_one(now) {
                Ok(true) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.accept_at = None;
                    return;
                }
                Ok(false) | Err(_) => {
                    self.accept_at = Some(now + ACCEPT_PAUSE);
                    return;
                }
            }
        }
    }

    /// Returns false if there is no room.
    fn accept_one(&mut self, now: Instant) -> io::Result<bool> {
        let mut displaced = None;
        if self.callers.len() >= self.caller_room() {
            displaced = self.callers.surplus().filter(|first| now >= first.arrived + CALLER_GRACE);
            if displaced.is_none() {
                return Ok(false);
            }
        } else if !self.shared.has_spare_socket() {
            return Ok(false);
        }
        let (socket, address) = self.next_caller()?;
        if let Some(displaced) = displaced {
            self.end(displaced.conn, Ended::Crowded);
        }
        let address = self.floating.as_ref().map_or(address, |it| it.real_address(address));
        let mut call = Connection::new(socket, address, None);
        call.withholds_init = self.is_stopgap(&call);
        self.insert(call);
        Ok(true)
    }

    /// The listeners take turns.
    fn next_caller(&mut self) -> io::Result<(GatedSocket, SocketAddr)> {
        for _ in 0..self.listeners.len() {
            self.listeners.rotate_left(1);
            let (listener, inner) = &self.listeners[0];
            match GatedSocket::accept(listener, *inner, &self.gate) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
        }
        Err(io::ErrorKind::WouldBlock.into())
    }

    pub(super) fn count_sockets(&self) {
        self.shared.workers[self.index]
            .sockets
            .store(self.connections.len() + self.deferred.len(), Relaxed);
    }

    pub(super) fn caller_room(&self) -> usize {
        let for_all = self.shared.options.limits.handshakes.min(self.shared.sockets / 8);
        for_all.div_ceil(self.shared.workers.len())
    }

    /// Moves a caller that has just said who it is to the worker that owns that peer.
    pub(super) fn route_caller(&mut self, conn: ConnId) {
        let peer = self.connections[conn].peer.expect("the caller is authenticated");
        let owner = (self.shared.options.shard_of)(&peer);
        if owner == self.index {
            return self.recognise_caller(conn);
        }
        let Some(connection) = self.detach(conn) else { return };
        let owner = &self.shared.workers[owner];
        if owner.arrivals.try_send(connection.into()).is_ok() {
            drop(owner.waker.wake());
        }
    }

    /// Takes a caller out, to be [inserted](Self::insert) elsewhere or later.
    pub(super) fn detach(&mut self, conn: ConnId) -> Option<Connection> {
        let mut connection = self.connections.remove(conn).expect("it was just read");
        self.count_sockets();
        self.callers.remove(connection.since, conn);
        (connection.input, connection.output) = (Input::Drained, Output::Idle);
        connection.socket.unwatch(self.poll.registry()).is_ok().then_some(connection)
    }

    pub(super) fn adopt_arrivals(&mut self) {
        self.greet_deferred();
        while let Ok(connection) = self.arrivals.try_recv().map(|boxed| *boxed) {
            // Our own view of the gate may be older than the call.
            if self.gate.state() == GateState::Offline {
                continue;
            }
            // Other workers keep accepting when this one is full, so it needs a limit of its own.
            if self.callers.len() >= 2 * self.caller_room()
                && let Some(surplus) = self.callers.surplus()
            {
                self.end(surplus.conn, Ended::Crowded);
            }
            if let Some(conn) = self.insert(connection) {
                self.recognise_caller(conn);
            }
        }
    }

    fn recognise_caller(&mut self, conn: ConnId) {
        let connection = &mut self.connections[conn];
        let peer = connection.peer.expect("the caller is authenticated");
        connection.kept = self.plan.keeps(&peer);
        if self.has_twin(conn, &peer) || !self.defer(conn) {
            self.greet_caller(conn);
        }
    }

    pub(super) fn greet_caller(&mut self, conn: ConnId) {
        let peer = self.connections[conn].peer.expect("the caller is authenticated");
        if self.has_twin(conn, &peer) {
            return self.end(conn, Ended::Replaced);
        }
        self.note_entered(conn);
        self.note_greeted(conn);
        self.withdraw_dial(&peer);
        self.send_withheld_init(conn);
        self.plan_flush(conn);
        self.queue_turn(conn);
    }

    /// Whether the peer called at another entry at the same time, and has been sent our `init` there.
    /// It may keep the first connection that gets one where we would keep the last, and lose both.
    fn has_twin(&self, conn: ConnId, peer: &PublicKey) -> bool {
        let call = &self.connections[conn];
        let others = self.greeted.get(peer).into_iter().flatten().chain(self.live.get(peer));
        others.map(|other| &self.connections[*other]).any(|other| {
            other.inbound
                && other.socket.inner() != call.socket.inner()
                && self.passages.of(other.socket.inner()).is_open()
                && (other.phase == Phase::Opening || other.since + TWINS_APART > call.since)
        })
    }

    /// The peer has called us. If our own dial went on to act three, a peer that keeps the newer
    /// connection would drop that call.
    pub(super) fn withdraw_dial(&mut self, peer: &PublicKey) {
        if let Some(dial) = self.plan.dial_of(peer)
            && !self.connections[dial].is_authenticated()
        {
            self.end(dial, Ended::Replaced);
        }
    }

    pub(super) fn insert(&mut self, connection: Connection) -> Option<ConnId> {
        if self.outlasts_address {
            connection.socket.outlast_address(true);
        }
        let conn = self.connections.insert(connection);
        self.count_sockets();
        let connection = &mut self.connections[conn];
        if connection.inbound && connection.phase == Phase::Opening {
            self.callers.add(connection.since, conn, connection.address.ip());
        }
        if let Err(error) = connection.socket.watch(self.poll.registry(), token_of(conn)) {
            self.end(conn, error.into());
            return None;
        }
        Some(conn)
    }
}
