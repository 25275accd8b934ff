//! Flushing the connections whose output the gate has released.

use std::cmp::Reverse;
use std::time::Duration;

use picket_log::{Held, Position};

use super::Endpoint;
use super::reading::is_over_limit;
use crate::connection::{Ended, Input, Output, Phase};
use crate::outbox::Flushed;
use crate::{ConnId, Event};

/// A peer is backed up when the kernel is full and this much more waits behind it.
const BACKED_UP_BYTES: usize = 64 << 10;

impl Endpoint {
    pub(super) fn plan_flush(&mut self, conn: ConnId) {
        self.may_advance(conn);
        let connection = &mut self.connections[conn];
        match connection.output {
            Output::Idle => {
                connection.output = Output::Due;
                self.to_flush.push(conn);
            }
            Output::Due => {}
            Output::Blocked => self.report_backlog(conn),
        }
    }

    pub(super) fn flush(&mut self) {
        if !self.is_open() {
            return;
        }
        while let Some(&Reverse((position, conn))) = self.held.peek()
            && self.gate.release(Held::new(position, ())).is_ok()
        {
            self.held.pop();
            self.to_flush.push(conn);
        }
        let mut due = std::mem::take(&mut self.to_flush);
        for conn in due.drain(..) {
            if let Err(why) = self.flush_one(conn) {
                self.end(conn, why);
            }
        }
        self.to_flush = due;
        if let Some(&Reverse((position, _))) = self.held.peek() {
            self.subscription.wake_at(position);
        }
    }

    fn flush_one(&mut self, conn: ConnId) -> Result<(), Ended> {
        let Some(connection) = self.connections.get_mut(conn) else { return Ok(()) };
        let before = connection.outbox.bytes();
        let mut flushed = connection.flush(&self.gate)?;
        if connection.backed_up && connection.outbox.bytes() < before {
            // Our ping may be far back in the queue, but the peer is visibly reading.
            connection.vitals.silent_for = Duration::ZERO;
        }
        if connection.phase == Phase::Closing && matches!(flushed, Flushed::Empty) {
            // Dropping the socket now would discard what the kernel has not sent yet.
            match self.gate.enter() {
                Some(pass) => connection.socket.finish_writing(pass)?,
                None => flushed = Flushed::Held(Position::default()),
            }
        }
        match flushed {
            Flushed::Empty => connection.output = Output::Idle,
            Flushed::Held(position) => self.held.push(Reverse((position, conn))),
            Flushed::Blocked => connection.output = Output::Blocked,
        }
        if connection.input == Input::Paused
            && !is_over_limit(connection, &self.shared.options.limits)
        {
            self.queue_turn(conn);
        }
        self.may_rest(conn);
        self.report_backlog(conn);
        Ok(())
    }

    fn report_backlog(&mut self, conn: ConnId) {
        let connection = &mut self.connections[conn];
        let backed_up = connection.output == Output::Blocked
            && (connection.backed_up || connection.outbox.bytes() > BACKED_UP_BYTES);
        if backed_up != connection.backed_up
            && let (Phase::Live, Some(peer)) = (connection.phase, connection.peer)
        {
            connection.backed_up = backed_up;
            self.events.push(Event::BackedUp { conn, peer, backed_up });
        }
    }
}
