//! What happens without traffic: following the gate, timeouts and pings.

use std::time::{Duration, Instant};

use picket_log::GateState;

use super::Endpoint;
use crate::connection::{Ended, Input, Phase};
use crate::floating::Floating;
use crate::floods::Flood;
use crate::{ConnId, control};

/// Each connection is looked at once in this many ticks, so that pings do not leave in a burst.
const TICKS_PER_SWEEP: u32 = 10;
/// The waits for a peer in the longest opening: the connection, its act, and its `init`.
const HANDSHAKE_STEPS: u32 = 3;
/// Tor may take this many times as long to build its circuit.
const PROXY_PATIENCE: u32 = 12;
/// While a peer has other addresses to try, one gets only the time for a second SYN and its answer.
const HASTY_CONNECT: Duration = Duration::from_millis(1_500);
const LONGEST_TICK: Duration = Duration::from_millis(100);

pub(super) struct Sweep {
    pub due: Instant,
    /// What kept peers have sent beyond their own limits.
    pub flood: Flood,
    remaining: Vec<ConnId>,
    ticks_left: u32,
    is_short_of_sockets: bool,
}

impl Sweep {
    pub fn new() -> Self {
        Self {
            due: Instant::now(),
            flood: Flood::default(),
            remaining: Vec::new(),
            ticks_left: 0,
            is_short_of_sockets: false,
        }
    }
}

impl Endpoint {
    pub(super) fn follow_gate(&mut self) {
        let outlasts = self.floating.as_ref().is_some_and(Floating::may_end_with_us);
        if std::mem::replace(&mut self.outlasts_address, outlasts) != outlasts {
            for conn in Vec::from_iter(self.connections.keys()) {
                self.connections[conn].socket.outlast_address(outlasts);
                // No reset leaves by the detour once the process has ended.
                self.must_advance(conn);
            }
        }
        let has_address = self.floating.as_ref().is_none_or(Floating::is_claimed);
        let state = match self.gate.state() {
            GateState::Open if !has_address => GateState::Parked,
            state => state,
        };
        if state == self.state {
            return;
        }
        if std::mem::replace(&mut self.state, state) == GateState::Open {
            self.shut_at = Some(Instant::now());
        } else if state == GateState::Open
            && let Some(shut_at) = self.shut_at.take()
        {
            self.hurry_after_parking(shut_at.elapsed());
        }
        if state == GateState::Offline {
            self.go_offline();
        } else if state == GateState::Open && self.listeners.is_empty() {
            self.plan.start_afresh(Instant::now());
            self.listen_again();
        }
    }

    fn go_offline(&mut self) {
        (self.listeners, self.accept_at) = (Vec::new(), None);
        for conn in self.connections.keys().collect::<Vec<_>>() {
            self.end(conn, Ended::ByUs);
        }
        self.deferred.clear();
        self.held.clear();
        self.to_flush.clear();
        self.adopt_arrivals();
    }

    pub(super) fn listen_again(&mut self) {
        if let Err(error) = self.listen() {
            tracing::error!(%error, "peers cannot dial this node; trying again");
        }
    }

    /// Silence is counted in sweeps during which we were listening, not on the clock, so that a
    /// parked, congested or frozen node does not blame its peers.
    pub(super) fn sweep(&mut self, read: bool) {
        let now = Instant::now();
        if now < self.sweep.due {
            return;
        }
        let limits = &self.shared.options.limits;
        let tick = LONGEST_TICK.min(limits.silence.min(limits.handshake_timeout) / 40);
        self.sweep.due = now + tick;
        if self.state == GateState::Offline {
            self.adopt_arrivals();
        }
        if !(read && self.is_open()) {
            return;
        }

        self.review_astray();
        if self.sweep.ticks_left == 0 {
            self.begin_sweep();
        }
        let share = self.sweep.remaining.len().div_ceil(self.sweep.ticks_left as usize);
        self.sweep.ticks_left -= 1;
        for conn in self.sweep.remaining.split_off(self.sweep.remaining.len() - share) {
            self.read_after_flood(conn);
            if let Err(why) = self.check_vitals(conn, tick * TICKS_PER_SWEEP) {
                self.end(conn, why);
            }
        }
    }

    fn begin_sweep(&mut self) {
        if self.listeners.is_empty() {
            self.listen_again();
        }
        while self.strangers.len() > self.stranger_room()
            && let Some(surplus) = self.strangers.surplus()
        {
            self.end(surplus.conn, Ended::Crowded);
        }
        self.count_entered();
        self.measure_streams();
        self.sweep.remaining = self.connections.keys().collect();
        self.sweep.flood = Flood::default();
        self.sweep.ticks_left = TICKS_PER_SWEEP;
        self.sweep.is_short_of_sockets = self.shared.is_short_of_sockets();
    }

    fn read_after_flood(&mut self, conn: ConnId) {
        if let Some(connection) = self.connections.get_mut(conn)
            && std::mem::take(&mut connection.vitals.flood).is_over_limit()
        {
            self.queue_turn(conn);
        }
    }

    fn check_vitals(&mut self, conn: ConnId, elapsed: Duration) -> Result<(), Ended> {
        let Some(connection) = self.connections.get_mut(conn) else { return Ok(()) };
        if !self.passages.of(connection.socket.inner()).is_open() && !connection.is_connecting() {
            return Ok(());
        }
        let limits = &self.shared.options.limits;
        connection.look_for_stall();
        let is_proxied = connection.is_proxied();
        let has_choice = || connection.peer.is_some_and(|peer| self.plan.has_choice(&peer));
        if connection.is_connecting()
            && connection.since.elapsed() > HASTY_CONNECT
            && has_choice()
            && !connection.socket.is_connected()
        {
            return Err(Ended::Silent);
        }
        let vitals = &mut connection.vitals;
        vitals.pong_bytes = 0;
        if connection.phase != Phase::Live {
            // A far peer needs several round trips, so it has more time while it keeps answering.
            vitals.silent_for += elapsed;
            let step = limits.handshake_timeout * if is_proxied { PROXY_PATIENCE } else { 1 };
            let age = connection.since.elapsed();
            let is_answering = connection.phase == Phase::Opening && vitals.silent_for < step;
            let overdue = age > if is_answering { HANDSHAKE_STEPS * step } else { step };
            return if overdue { Err(Ended::Silent) } else { Ok(()) };
        }
        if connection.input != Input::Queued {
            vitals.silent_for += elapsed;
        }
        // Dead connections must not keep callers waiting, so a peer is asked sooner, with less time.
        if vitals.silent_for > limits.silence / 3 && self.sweep.is_short_of_sockets {
            vitals.silent_for = vitals.silent_for.max(2 * limits.silence - limits.silence / 6);
        }
        if vitals.silent_for > 2 * limits.silence {
            return Err(Ended::Silent);
        }
        if vitals.silent_for > limits.silence && !vitals.pinged {
            vitals.pinged = true;
            connection.push_message(control::ping());
            self.plan_flush(conn);
        }
        self.may_rest(conn);
        self.review_stream(conn);
        Ok(())
    }
}
