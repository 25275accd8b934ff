//! Reading from peers, one bounded turn at a time.

use std::time::Duration;

use super::{Endpoint, Handler};
use crate::connection::{self, Connection, Ended, Input, Phase};
use crate::control::{self, Disposal};
use crate::turns::{Class, worked};
use crate::{ConnId, Event, Limits};

/// The most that one connection reads before the next has its turn.
const TURN_BYTES: usize = 16 << 10;
/// A kept peer's offers of HTLCs do not count, up to this many reads. An offer is large and cheap,
/// and a hub with a backlog on many channels would otherwise need dozens of turns.
const MOST_READS: usize = 16;
const UPDATE_ADD_HTLC: [u8; 2] = 128_u16.to_be_bytes();
/// `commitment_signed` and `revoke_and_ack`, which are what a `channel_reestablish` counts.
const ADVANCE_A_CHANNEL: [[u8; 2]; 2] = [132_u16.to_be_bytes(), 133_u16.to_be_bytes()];
/// A `ping` of 40 bytes can ask for 65,531. This much is answered between two sweeps.
const PONG_BYTES_PER_SWEEP: usize = 256 << 10;

impl Endpoint {
    pub(super) fn queue_turn(&mut self, conn: ConnId) {
        let connection = &mut self.connections[conn];
        if connection.input == Input::Queued {
            return;
        }
        connection.input = Input::Queued;
        let class = match connection.phase {
            Phase::Opening if connection.kept => Class::Opening,
            _ if connection.kept => Class::Kept,
            Phase::Opening if !connection.is_authenticated() => Class::Caller,
            _ => Class::Stranger,
        };
        self.turns.join(class, conn);
    }

    pub(super) fn serve_turns(&mut self, polls: usize, handler: &mut Handler) {
        let mut buffer = [0; TURN_BYTES];
        for (class, share) in self.turns.shares(polls).into_iter().filter(|(_, it)| *it > 0) {
            let (began, mut taken) = (worked(), Duration::ZERO);
            for _ in 0..share {
                let conn = self.turns.next(class).expect("a share is of those that wait");
                self.serve_turn(conn, began + taken + class.turn_time(), &mut buffer, handler);
                taken = worked() - began;
                if taken >= class.line_time() {
                    break;
                }
            }
            self.turns.end_line(class, taken);
        }
    }

    fn serve_turn(
        &mut self,
        conn: ConnId,
        until: Duration,
        buffer: &mut [u8],
        handler: &mut Handler,
    ) {
        let Some(connection) = self.connections.get_mut(conn) else { return };
        connection.input = Input::Drained;
        let served = if connection.is_authenticated() {
            self.read_messages(conn, until, buffer, handler)
        } else {
            self.shake_hands(conn)
        };
        if let Err(why) = served {
            self.end(conn, why);
        }
        self.deliver(handler);
    }

    fn shake_hands(&mut self, conn: ConnId) -> Result<(), Ended> {
        let connection = &mut self.connections[conn];
        // A stopgap is not logged, since no successor has its address.
        let floating = self.floating.as_ref().filter(|_| !connection.withholds_init);
        connection.advance_handshake(&self.shared, floating)?;
        if connection.is_authenticated() && connection.inbound {
            self.route_caller(conn);
            return Ok(());
        }
        let is_authenticated = connection.is_authenticated();
        if is_authenticated || connection.vitals.hung_up {
            self.queue_turn(conn);
        }
        if is_authenticated {
            self.note_greeted(conn);
        }
        self.plan_flush(conn);
        Ok(())
    }

    /// What has not been handled when the worker has [`worked`] `until` then stays in the kernel. So a
    /// turn's record never covers input without its effects.
    fn read_messages(
        &mut self,
        conn: ConnId,
        until: Duration,
        buffer: &mut [u8],
        handler: &mut Handler,
    ) -> Result<(), Ended> {
        let is_left_unread = self.is_left_unread(conn);
        let connection = &mut self.connections[conn];
        let is_flooded = is_over_limit(connection, &self.shared.options.limits)
            || connection.vitals.flood.is_over_limit();
        if is_left_unread || is_flooded && !connection.vitals.hung_up {
            connection.input = Input::Paused;
            return Ok(());
        }
        let mut counted_bytes = 0;
        for _ in 0..if connection.kept { MOST_READS } else { 1 } {
            let connection = &mut self.connections[conn];
            let mut input = connection::peek_some(&connection.socket, buffer)?;
            if input.is_empty() {
                return Ok(());
            }
            (connection.vitals.silent_for, connection.vitals.pinged) = (Duration::ZERO, false);
            let (length, mut has_time) = (input.len(), true);
            let has_more = length == TURN_BYTES || connection.vitals.hung_up;
            let offered_bytes = self.take_in(conn, &mut input, |this| {
                this.deliver(handler);
                has_time = worked() < until;
                has_time
            })?;
            let taken = length - input.len();
            self.connections[conn].consume(&mut buffer[..taken])?;
            counted_bytes = (counted_bytes + taken).saturating_sub(offered_bytes);
            if !has_more && taken == length {
                return Ok(());
            }
            if !has_time || counted_bytes >= TURN_BYTES || self.connections[conn].vitals.hung_up {
                break;
            }
        }
        self.queue_turn(conn);
        Ok(())
    }

    /// Decrypts `input`, and asks after each message whether to `go_on`. Returns the size of the offers
    /// of HTLCs that it completed.
    pub(super) fn take_in(
        &mut self,
        conn: ConnId,
        input: &mut &[u8],
        mut go_on: impl FnMut(&mut Self) -> bool,
    ) -> Result<usize, Ended> {
        let mut offered_bytes = 0;
        if !self.must_advance(conn) {
            self.connections[conn].stir();
        }
        while let Some(message) = self.connections[conn].decrypt(input)? {
            if message.starts_with(&UPDATE_ADD_HTLC) {
                offered_bytes += message.len();
            }
            self.receive(conn, message)?;
            if !go_on(self) {
                break;
            }
        }
        self.may_rest(conn);
        Ok(offered_bytes)
    }

    fn receive(&mut self, conn: ConnId, bytes: Vec<u8>) -> Result<(), Ended> {
        let connection = &mut self.connections[conn];
        match connection.phase {
            Phase::Opening => {
                let features = control::accept_init(&bytes, &self.shared.offer.read())?;
                if connection.withholds_init {
                    self.await_refusal(conn, features);
                    return Ok(());
                }
                return self.go_live(conn, features);
            }
            Phase::Closing => return Ok(()),
            Phase::Live => {}
        }
        match control::dispose(&bytes)? {
            Disposal::Deliver => {
                let peer = connection.peer.expect("a live connection has a peer");
                let shared = connection.kept.then_some(&mut self.sweep.flood);
                connection.vitals.flood.count(&bytes, shared);
                if ADVANCE_A_CHANNEL.iter().any(|kind| bytes.starts_with(kind)) {
                    self.end_greeted(&peer);
                }
                self.events.push(Event::Message { conn, peer, bytes });
            }
            Disposal::Answer(pong) => {
                connection.vitals.pong_bytes += pong.len();
                if connection.vitals.pong_bytes > PONG_BYTES_PER_SWEEP {
                    return Err(Ended::Violation("it asked for too many pongs"));
                }
                connection.push_message(pong);
                self.plan_flush(conn);
            }
            Disposal::Ignore => {}
        }
        Ok(())
    }
}

/// Answers are what fills a queue, so a peer with a full one is not asked for more questions.
pub(super) fn is_over_limit(connection: &Connection, limits: &Limits) -> bool {
    let limit = if connection.kept { limits.peer_queue_bytes } else { limits.stranger_queue_bytes };
    connection.outbox.bytes() > limit
}
