//! One worker's connections, and the loop that drives them.

mod dialling;
mod entries;
mod lifecycle;
mod opening;
mod reading;
mod resting;
mod resuming;
mod spreading;
mod stalls;
mod stopgaps;
mod streams;
mod upkeep;
mod uplink;
mod writing;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use crossbeam_channel::{Receiver, Sender, unbounded};
use lightning::ln::msgs::SocketAddress;
use mio::net::TcpListener;
use mio::{Events, Poll, Token, Waker};
use picket_log::{Gate, GateState, Held, Position, Subscription};
use slotmap::{Key, KeyData, SlotMap};

pub use self::stalls::{Progress, Stall};
use crate::connection::{Connection, Ended, Input, Output, Phase};
use crate::crowd::Crowd;
use crate::dial_plan::DialPlan;
use crate::floating::{Floating, Passages};
use crate::names::Lookup;
use crate::prepared::Shared;
use crate::turns::Turns;
use crate::{ConnId, Event, Prepared};

// No connection has these tokens: the upper half of a `ConnId` is an odd version number.
pub(crate) const WAKER: Token = Token(0);
const LISTENER: Token = Token(1);

const READINESS_PER_POLL: usize = 1024;
/// A worker that stays away from its sockets for several of these has missed polls, and handshakes
/// make up for them. They would otherwise crawl whenever the connected peers have a backlog.
const USUAL_TURN: Duration = Duration::from_millis(3);
const MOST_POLLS_MISSED: f64 = 32.0;

/// Takes each event as it comes.
type Handler<'a> = dyn FnMut(&mut Endpoint, Event) + 'a;

/// The connections of the peers that one worker owns.
pub struct Endpoint {
    index: usize,
    shared: Arc<Shared>,
    gate: Gate,
    subscription: Subscription,
    floating: Option<Floating>,
    resuming: Option<resuming::Resuming>,
    streams: streams::Streams,
    state: GateState,
    /// When that was last open, unless it is.
    shut_at: Option<Instant>,
    passages: Passages,
    passages_seen: u64,
    stopgaps: Option<stopgaps::Stopgaps>,

    poll: Poll,
    readiness: Option<Events>,
    /// Each with its inner address, if it is behind the tunnel. There are none while offline.
    listeners: Vec<(TcpListener, Option<Ipv4Addr>)>,
    /// When to try `accept` next, if callers may be waiting.
    accept_at: Option<Instant>,
    arrivals: Receiver<Box<Connection>>,
    deferred: spreading::Deferred,

    connections: SlotMap<ConnId, Connection>,
    live: HashMap<PublicKey, ConnId>,
    /// Connections on which the peer may have our `init`, and whose own has not come.
    greeted: HashMap<PublicKey, Vec<ConnId>>,
    /// Those that send keepalives.
    watched: HashSet<ConnId>,
    callers: Crowd,
    strangers: Crowd,
    plan: DialPlan,
    /// Names that have been looked up, at most one for each kept peer.
    lookups: (Sender<Lookup>, Receiver<Lookup>),
    turns: Turns,
    to_flush: Vec<ConnId>,
    held: BinaryHeap<Reverse<(Position, ConnId)>>,
    sweep: upkeep::Sweep,
    /// Whether the sockets' resets leave even when the floating address has gone.
    outlasts_address: bool,
    events: Vec<Event>,
    /// When the last poll returned, and how long the worker took over its events.
    returned: Instant,
    handling: Duration,
    /// How many polls the present one stands for.
    polls: usize,
}

impl Endpoint {
    pub(crate) fn open(
        prepared: Prepared,
        gate: Gate,
        floating: Option<Floating>,
    ) -> io::Result<Self> {
        let waker = prepared.waker();
        if let Some(floating) = &floating {
            floating.wake_when_claimed(waker.clone());
        }
        let Prepared { index, poll, arrivals, shared } = prepared;
        let mut endpoint = Self {
            index,
            plan: DialPlan::new(Instant::now(), shared.workers.len()),
            lookups: unbounded(),
            shared,
            subscription: gate.subscribe(Arc::new(move || drop(waker.wake()))),
            gate,
            resuming: floating.as_ref().and_then(resuming::Resuming::of),
            floating,
            streams: Default::default(),
            state: GateState::Parked,
            shut_at: None,
            passages: Passages::default(),
            passages_seen: 0,
            stopgaps: None,
            poll,
            readiness: None,
            listeners: Vec::new(),
            accept_at: None,
            arrivals,
            deferred: Default::default(),
            connections: SlotMap::with_key(),
            live: HashMap::new(),
            greeted: HashMap::new(),
            watched: HashSet::new(),
            callers: Crowd::default(),
            strangers: Crowd::default(),
            turns: Turns::new(),
            to_flush: Vec::new(),
            held: BinaryHeap::new(),
            sweep: upkeep::Sweep::new(),
            outlasts_address: false,
            events: Vec::new(),
            returned: Instant::now(),
            handling: Duration::ZERO,
            polls: 1,
        };
        endpoint.listen()?;
        Ok(endpoint)
    }

    /// Makes the current or next [`poll`](Self::poll) return at once, from any thread.
    pub fn waker(&self) -> Arc<Waker> {
        self.shared.workers[self.index].waker.clone()
    }

    /// [Waits](Self::wait), [serves](Self::serve), and appends what happened to `events`.
    pub fn poll(&mut self, timeout: Duration, read: bool, events: &mut Vec<Event>) {
        self.wait(timeout, read);
        self.serve(read, |_, event| events.push(event));
    }

    /// Writes what the gate has released, and waits up to `timeout` for something to
    /// [serve](Self::serve). It may return early with nothing.
    pub fn wait(&mut self, timeout: Duration, read: bool) {
        let away = self.returned.elapsed() + std::mem::take(&mut self.handling);
        self.polls = away.div_duration_f64(USUAL_TURN).clamp(1.0, MOST_POLLS_MISSED) as usize;
        self.follow_gate();
        self.flush();
        self.await_readiness(timeout.min(self.idle_time(read)));
        self.follow_gate();
        self.follow_entries();
        self.heed_verdicts();
        self.flush();
    }

    /// Has `handler` take each event. The time that it spends counts against the event's peer.
    ///
    /// One call does a bounded amount of work, shared fairly among peers. With `read` false it
    /// reads, accepts and dials nothing, so that TCP holds the peers back.
    pub fn serve(&mut self, read: bool, mut handler: impl FnMut(&mut Self, Event)) {
        self.deliver(&mut handler);
        if read {
            self.adopt_arrivals();
            self.serve_turns(self.polls, &mut handler);
            if self.is_open() {
                self.accept(self.polls);
                self.dial(self.polls);
            }
        }
        self.sweep(read);
        self.flush();
        self.deliver(&mut handler);
        self.returned = Instant::now();
    }

    fn deliver(&mut self, handler: &mut Handler) {
        while !self.events.is_empty() {
            let began = Instant::now();
            std::mem::take(&mut self.events).into_iter().for_each(|event| handler(self, event));
            self.handling += began.elapsed();
        }
    }

    /// Dials `peer` now and whenever it is not connected, trying `addresses` in turn. Peers are
    /// first dialled in the order of these calls, and the earliest get a head start. With no
    /// address the peer must call us.
    ///
    /// A kept peer is exempt from the limits on strangers. Calling again replaces the addresses.
    pub fn keep_connected(&mut self, peer: PublicKey, addresses: Vec<impl Into<SocketAddress>>) {
        let addresses =
            addresses.into_iter().map(Into::into).filter(|it| self.can_dial(it)).collect();
        if !self.plan.keeps(&peer) {
            self.shared.kept_peers.fetch_add(1, Relaxed);
        }
        if !self.plan.keep(peer, addresses) {
            return;
        }
        match self.live.get(&peer) {
            Some(&conn) => {
                let connection = &mut self.connections[conn];
                connection.set_kept(true);
                self.strangers.remove(connection.since, conn);
            }
            None => self.plan.dial_first(peer, Instant::now()),
        }
    }

    /// Stops dialling `peer`. If it is connected it stays, as a stranger.
    pub fn forget(&mut self, peer: &PublicKey) {
        if let Some(dial) = self.plan.dial_of(peer) {
            self.end(dial, Ended::ByUs);
        }
        if !self.plan.forget(peer) {
            return;
        }
        self.shared.kept_peers.fetch_sub(1, Relaxed);
        self.streams.allowances.remove(peer);
        if let Some(&conn) = self.live.get(peer) {
            let connection = &mut self.connections[conn];
            connection.set_kept(false);
            self.strangers.add(connection.since, conn, connection.address.ip());
        }
    }

    /// Queues a message, with its two-byte type, behind the connection's earlier ones. It leaves
    /// once the gate releases it, or dies with the connection.
    pub fn send(&mut self, conn: ConnId, message: Held<Vec<u8>>) {
        if let Some(connection) = self.connections.get_mut(conn)
            && connection.phase == Phase::Live
        {
            assert!(
                connection.streaming().is_none(),
                "a stream's messages are in their turn's record"
            );
            connection.outbox.push_message(message);
            self.plan_flush(conn);
        }
    }

    /// Ends the connection once its queued output has left. Nothing more is delivered from it, and
    /// the next poll reports [`Event::Disconnected`].
    pub fn close(&mut self, conn: ConnId) {
        if self.connections.get(conn).is_some_and(|connection| connection.phase == Phase::Live) {
            self.retire(conn, &Ended::ByUs);
            self.plan_flush(conn);
        }
    }

    fn is_open(&self) -> bool {
        self.state == GateState::Open
    }

    /// How long the endpoint has nothing to do of its own accord.
    fn idle_time(&self, read: bool) -> Duration {
        let can_read = read && !self.arrivals.is_empty();
        let can_rest = self.resuming.as_ref().is_some_and(resuming::Resuming::has_work);
        if can_read || can_rest || self.streams.has_work() || !self.events.is_empty() {
            return Duration::ZERO;
        }
        let opening = [self.accept_at, self.plan.next_due()].into_iter().flatten();
        let next = opening.filter(|_| read && self.is_open()).fold(self.sweep.due, Instant::min);
        let now = Instant::now();
        let turn = self.turns.next_due(now).filter(|_| read);
        turn.map_or(next, |turn| turn.min(next)).saturating_duration_since(now)
    }

    fn await_readiness(&mut self, timeout: Duration) {
        let mut readiness =
            self.readiness.take().unwrap_or_else(|| Events::with_capacity(READINESS_PER_POLL));
        if let Err(error) = self.poll.poll(&mut readiness, Some(timeout)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "epoll failed: {error}");
        }
        for ready in &readiness {
            match ready.token() {
                WAKER => {}
                LISTENER => self.accept_at = self.accept_at.or_else(|| Some(Instant::now())),
                Token(key) => self.note_ready(KeyData::from_ffi(key as u64).into(), ready),
            }
        }
        self.readiness = Some(readiness);
    }

    fn note_ready(&mut self, conn: ConnId, ready: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(conn) else { return };
        let hung_up = ready.is_read_closed() || ready.is_error();
        connection.vitals.hung_up |= hung_up;
        let has_input = ready.is_readable() || hung_up || connection.is_connecting();
        let is_drained = connection.input == Input::Drained;
        if ready.is_writable() && connection.output == Output::Blocked {
            connection.output = Output::Idle;
            self.plan_flush(conn);
        }
        if has_input && is_drained {
            self.queue_turn(conn);
        }
    }
}

fn token_of(conn: ConnId) -> Token {
    Token(conn.data().as_ffi() as usize)
}
