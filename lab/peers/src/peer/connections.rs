//! Dialling, accepting, replacing and losing connections.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lightning::ln::msgs::{BaseMessageHandler, Init, Ping, RoutingMessageHandler};
use socket2::Socket;

use super::messages::{Revocation, Withheld};
use super::{Peer, Timer};
use crate::net::{self, Delay, Heard, Link, Session};
use crate::shared::{CROWDED, FULL};
use crate::timers::Lane;
use crate::witness::Numbering;
use crate::{ChannelIndex, ConnectionId, Disconnect, Event, Presence, SecondConnection, shard};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that still has channels to open redials at least this soon.
const SET_UP_REDIAL: Duration = Duration::from_millis(250);
/// A peer pings after this fraction of its silence timeout, and so notices a silence between 0.8
/// and 1 timeouts after it began.
const PINGS_PER_TIMEOUT: u32 = 5;
/// How often the socket of a vanished peer is offered up, in case the others need its room.
const ROOM_CHECK: Duration = Duration::from_secs(1);
/// After this long on one connection, a thread looks for payments to start.
const TURN: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Before the node's `init`.
    Opening,
    Current,
    /// The peer no longer uses it. What arrives is recorded.
    Left,
    /// Open only so that the node sees no close.
    Vanished,
}

pub(super) struct Connection {
    link: Link<Revocation>,
    /// None until TCP has connected.
    pub session: Option<Session>,
    state: State,
    pub host: IpAddr,
    dialed: bool,
    last_heard: Instant,
    /// The first ping since then.
    pinged: Option<Instant>,
    timer: Option<Instant>,
    pub numbering: HashMap<ChannelIndex, Numbering>,
    pub withheld: Withheld,
    /// Whether the session may have output, and the revocations in it.
    pub unsent: Option<Vec<Revocation>>,
}

impl Peer {
    fn delay(&self) -> Delay {
        let (round_trip, jitter) = (self.spec.round_trip, self.spec.jitter);
        match self.shared().options.network_delays {
            true => Delay { round_trip: Duration::ZERO, jitter, network: round_trip / 2 },
            false => Delay { round_trip, jitter, network: Duration::ZERO },
        }
    }

    pub(super) fn connection_id(&self, serial: u32) -> ConnectionId {
        ConnectionId((self.index.0 as u64) << 32 | u64::from(serial))
    }

    pub(super) fn current_mut(&mut self) -> Option<&mut Connection> {
        self.connections.get_mut(&self.current?)
    }

    fn serials(&self, wanted: impl Fn(&Connection) -> bool) -> Vec<u32> {
        self.connections.iter().filter(|(_, c)| wanted(c)).map(|(serial, _)| *serial).collect()
    }

    fn session(&self, dialed: bool) -> Session {
        let gossip = self.ldk.gossip.clone().map(|gossip| gossip as Arc<dyn RoutingMessageHandler>);
        let gossip = self.spec.routing.clone().map(|routing| routing as _).or(gossip);
        let mut features = self.ldk.manager.init_features();
        // It takes them, and ignores them.
        features.set_onion_messages_optional();
        if self.spec.claims_simple_close {
            features.set_simple_close_optional();
        }
        let init = (self.shared().options.network, features);
        Session::new(self.ldk.keys.clone(), init, gossip, dialed.then(|| self.node_id()))
    }

    /// The real connect stands for the SYN's arrival, half a round trip after the dial.
    pub(super) fn plan_dial(&mut self, wait: Duration) {
        self.dials_planned += 1;
        let at = Instant::now() + wait + self.delay().inbound();
        self.set_timer(at, Timer::Dial(self.dials_planned));
    }

    fn plan_redial(&mut self) {
        let wait = (self.spec.redial)(&mut self.rng);
        self.plan_dial(if self.is_setting_up() { wait.min(SET_UP_REDIAL) } else { wait });
    }

    /// Tries each of the node's addresses that is not being tried already.
    pub(super) fn dial(&mut self) {
        if !self.online || self.current.is_some() {
            return;
        }
        if self.shared().has_more_sockets_than(FULL) {
            return self.plan_dial(Duration::from_millis(20));
        }
        let patience = CONNECT_TIMEOUT + self.delay().network * 2;
        for serial in self.serials(|c| c.session.is_none() && c.last_heard.elapsed() > patience) {
            self.discard(serial);
        }
        for address in self.shared().options.node_addresses.clone() {
            let trying =
                |c: &Connection| c.dialed && c.state == State::Opening && c.host == address.ip();
            if !self.connections.values().any(trying) {
                match net::dial(self.address, address) {
                    Ok(socket) => self.add(socket, address.ip(), None, Instant::now()),
                    Err(error) => tracing::debug!(%error, %address, "a peer could not dial"),
                }
            }
        }
        self.plan_redial();
    }

    pub fn accepted(&mut self, socket: Socket, host: IpAddr) {
        if self.online && self.spec.dialable {
            // The node's first bytes could have left only a round trip after its SYN.
            let delay = self.delay();
            let first_delivery = Instant::now() + delay.round_trip + delay.outbound(&mut self.rng);
            self.add(socket, host, Some(self.session(false)), first_delivery);
        }
    }

    fn add(
        &mut self,
        socket: Socket,
        host: IpAddr,
        session: Option<Session>,
        first_delivery: Instant,
    ) {
        self.connections_made += 1;
        let serial = self.connections_made;
        if let Err(error) = self.context.register(&socket, self.index, serial) {
            return tracing::warn!(%error, "a peer dropped a connection that it could not poll");
        }
        self.shared().open_sockets.fetch_add(1, Relaxed);
        let mut link = Link::new(socket, self.delay(), first_delivery);
        link.set_read_limit(self.read_limit);
        let now = Instant::now();
        let connection = Connection {
            link,
            dialed: session.is_none(),
            session,
            state: State::Opening,
            host,
            last_heard: now,
            pinged: None,
            timer: None,
            numbering: HashMap::new(),
            withheld: Withheld::default(),
            unsent: None,
        };
        self.connections.insert(serial, connection);
        self.set_timer(now + self.ping_interval().min(HANDSHAKE_TIMEOUT), Timer::Silence(serial));
    }

    pub fn socket_ready(&mut self, serial: u32) {
        while let Some(Ok((socket, host))) =
            self.listener.as_ref().filter(|_| serial == 0).map(shard::accept)
        {
            self.accepted(socket, host);
        }
        let Some(connection) = self.connections.get(&serial) else { return };
        let now = Instant::now();
        if connection.session.is_none() {
            if connection.link.socket.peer_addr().is_err() {
                return self.discard(serial);
            }
            let mut session = self.session(true);
            let due = now + self.delay().inbound() + self.delay().outbound(&mut self.rng);
            let connection = self.connections.get_mut(&serial).expect("found above");
            connection.link.send(due, session.take_output(), Vec::new());
            connection.session = Some(session);
        }
        self.connections.get_mut(&serial).expect("found above").link.read(now);
        self.serve(serial, now);
    }

    pub(super) fn link_due(&mut self, serial: u32) {
        let now = Instant::now();
        if let Some(connection) = self.connections.get_mut(&serial) {
            connection.timer.take_if(|at| *at <= now);
            self.serve(serial, now);
        }
    }

    /// Writes and delivers what is due. What a turn leaves over is due at once.
    fn serve(&mut self, serial: u32, now: Instant) {
        let written = self.connections.get_mut(&serial).map(|c| c.link.write(now));
        for (revocation, at) in written.unwrap_or_default() {
            self.revocation_written(revocation, at);
        }
        while let Some(chunk) =
            self.connections.get_mut(&serial).and_then(|c| c.link.next_chunk(now))
        {
            if chunk.bytes.is_empty() {
                if self.current == Some(serial) {
                    self.leave(Disconnect::ByNode);
                }
                return self.discard(serial);
            }
            self.receive(serial, &chunk.bytes, chunk.arrived);
            if now.elapsed() > TURN {
                return;
            }
        }
    }

    fn receive(&mut self, serial: u32, bytes: &[u8], arrived: Instant) {
        let Some(connection) = self.connections.get_mut(&serial) else { return };
        let Some(session) = &mut connection.session else { return };
        let heard = session.receive(bytes);
        (connection.last_heard, connection.pinged) = (Instant::now(), None);
        connection.unsent.get_or_insert_default();
        if !heard.iter().any(|heard| matches!(heard, Heard::Message(_))) {
            self.record(serial, None, arrived);
        }
        for heard in heard {
            let opening = self.connections[&serial].state == State::Opening;
            match heard {
                Heard::Authenticated(key) if key != self.node_id() => self.hang_up(serial),
                Heard::Authenticated(_) | Heard::Init(_) if opening && self.refuses() => {
                    self.observe(Event::Refused { host: self.connections[&serial].host });
                    self.hang_up(serial);
                }
                Heard::Init(init) if opening => self.adopt(serial, &init),
                Heard::Authenticated(_) | Heard::Init(_) => {}
                Heard::Message(message) => self.heard(serial, message, arrived),
                Heard::Garbled => self.channels.values_mut().for_each(|it| it.was_garbled = true),
                Heard::Broken => self.hang_up(serial),
            }
        }
    }

    fn refuses(&self) -> bool {
        self.current.is_some_and(|current| match self.spec.second_connection {
            SecondConnection::Replace => false,
            SecondConnection::Refuse => true,
            SecondConnection::RefuseIfItDialed => self.connections[&current].dialed,
        })
    }

    fn adopt(&mut self, serial: u32, init: &Init) {
        let Connection { host, dialed, .. } = self.connections[&serial];
        if let Some(old) = self.leave(Disconnect::Replaced) {
            // A close tells one instance which of its two connections lives. Another host gets
            // none, so that a superseded instance is not warned off sending.
            if self.shared().has_more_sockets_than(CROWDED) {
                self.discard(old);
            } else if self.connections[&old].host == host {
                self.hang_up(old);
            }
        }
        self.connections.get_mut(&serial).expect("it is being read").state = State::Current;
        self.current = Some(serial);
        for other in
            self.serials(|c| c.state == State::Vanished || c.state == State::Opening && c.dialed)
        {
            self.discard(other);
        }
        self.observe(Event::Connected { connection: self.connection_id(serial), host, dialed });

        let node_id = self.node_id();
        if self.stir().manager.peer_connected(node_id, init, !dialed).is_err() {
            return self.hang_up(serial);
        }
        self.open_next();
        // Its `channel_reestablish` must be out before any more is read, to number what follows.
        self.catch_up();
    }

    /// Stops using the current connection, and returns it.
    fn leave(&mut self, cause: Disconnect) -> Option<u32> {
        self.flush();
        let serial = self.current.take()?;
        self.connections.get_mut(&serial).expect("the current one exists").state = State::Left;
        self.observe(Event::Disconnected { connection: self.connection_id(serial), cause });
        // What LDK has queued for this connection must be seen as offered before it is dropped.
        for output in self.ldk.manager.get_and_clear_pending_msg_events() {
            self.say(output.into());
        }
        let node_id = self.node_id();
        self.stir().manager.peer_disconnected(node_id);
        self.channels.values_mut().for_each(|channel| channel.disconnected());
        self.plan_redial();
        Some(serial)
    }

    /// Closes the peer's side of a connection, after what it has already sent.
    pub(super) fn hang_up(&mut self, serial: u32) {
        if self.current == Some(serial) {
            self.leave(Disconnect::ByPeer);
        }
        let due = Instant::now() + self.delay().outbound(&mut self.rng);
        if let Some(connection) = self.connections.get_mut(&serial) {
            connection.state = State::Left;
            connection.link.close(due);
        }
    }

    /// Closes a socket that is not the current one, and records what was still on its way.
    fn discard(&mut self, serial: u32) {
        let Some(connection) = self.connections.get_mut(&serial) else { return };
        connection.state = State::Left;
        for chunk in connection.link.drain().into_iter().filter(|chunk| !chunk.bytes.is_empty()) {
            self.receive(serial, &chunk.bytes, chunk.arrived);
        }
        self.connections.remove(&serial);
        self.shared().open_sockets.fetch_sub(1, Relaxed);
    }

    fn ping_interval(&self) -> Duration {
        self.spec.silence_timeout / PINGS_PER_TIMEOUT
    }

    fn ping(&mut self) {
        if !self.holds_pings {
            self.transmit(Ping { ponglen: 0, byteslen: 0 }.into());
        }
    }

    pub fn hold_pings(&mut self, holds: bool) {
        self.holds_pings = holds;
        self.ping();
    }

    /// A thread that is late must not take its own delay for the node's silence. So it first reads
    /// what has come, and gives a late ping as long as one on time.
    pub(super) fn check_silence(&mut self, serial: u32) {
        if self.connections.get(&serial).is_some_and(|it| it.session.is_some()) {
            self.socket_ready(serial);
        }
        let Some(&Connection { state, last_heard, pinged, .. }) = self.connections.get(&serial)
        else {
            return;
        };
        let timeout = match state {
            State::Vanished if self.shared().has_more_sockets_than(CROWDED) => {
                return self.discard(serial);
            }
            State::Vanished => {
                return self.set_timer(Instant::now() + ROOM_CHECK, Timer::Silence(serial));
            }
            State::Opening => HANDSHAKE_TIMEOUT,
            State::Current | State::Left => self.spec.silence_timeout,
        };
        let now = Instant::now();
        let due = last_heard + self.ping_interval();
        let ping_delay = pinged.unwrap_or(now).saturating_duration_since(due);
        let deadline = last_heard + timeout + ping_delay * u32::from(state == State::Current);
        if now >= deadline {
            if state == State::Current {
                self.leave(Disconnect::Silence);
            }
            return self.discard(serial);
        }
        let mut next = due;
        if now >= next {
            next = now + self.ping_interval();
            if state == State::Current {
                self.current_mut().map(|it| it.pinged.get_or_insert(now));
                self.ping();
            }
        }
        self.set_timer(next.min(deadline), Timer::Silence(serial));
    }

    /// Puts each session's output on its link, and sets the links' timers.
    pub(super) fn flush(&mut self) {
        let delay = self.delay();
        for (&serial, connection) in &mut self.connections {
            if let (Some(marks), Some(session)) =
                (connection.unsent.take(), &mut connection.session)
            {
                let bytes = session.take_output();
                if matches!(connection.state, State::Opening | State::Current) {
                    connection.link.send(
                        Instant::now() + delay.outbound(&mut self.rng),
                        bytes,
                        marks,
                    );
                }
            }
            if let Some(due) = connection.link.next_due()
                && connection.timer.is_none_or(|set| due < set)
            {
                connection.timer = Some(due);
                let carries_payments = connection.state == State::Current
                    && self.channels.values().any(|channel| channel.is_live);
                let lane = if carries_payments { Lane::Ordinary } else { Lane::Connecting };
                self.context.set_timer(due, self.index, Timer::Link(serial, lane));
            }
        }
    }

    pub fn set_presence(&mut self, presence: Presence) {
        self.online = presence == Presence::Online && !self.has_cheated;
        if self.online {
            return self.plan_dial(Duration::ZERO);
        }
        for serial in self.serials(|connection| connection.state == State::Opening) {
            self.discard(serial);
        }
        let Some(serial) = self.leave(Disconnect::Departure) else { return };
        if presence != Presence::Vanished {
            return self.hang_up(serial);
        }
        let connection = self.connections.get_mut(&serial).expect("it was current");
        connection.state = State::Vanished;
        for chunk in connection.link.vanish().into_iter().filter(|chunk| !chunk.bytes.is_empty()) {
            self.receive(serial, &chunk.bytes, chunk.arrived);
        }
    }

    pub fn disconnect(&mut self) {
        if let Some(serial) = self.current {
            self.hang_up(serial);
        }
    }

    pub fn set_read_limit(&mut self, bytes_per_s: Option<u64>) {
        self.read_limit = bytes_per_s;
        self.connections.values_mut().for_each(|c| c.link.set_read_limit(bytes_per_s));
    }
}
