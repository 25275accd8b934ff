//! The part that sessions have in each turn's record, from level 4.
//!
//! A turn [places](Endpoint::place) its messages, has the endpoint [advance](Endpoint::advance) its
//! streams, appends that with its own record, and then [releases](Endpoint::release) them.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bitcoin::secp256k1::PublicKey;
use picket_log::Position;

use super::Endpoint;
use crate::ConnId;
use crate::connection::{Allowance, Phase, Step, room};
use crate::floating::{Advances, Bequest, Floating, Phrasebook};

#[derive(Default)]
pub(super) struct Streams {
    /// Whether sessions may become streams. An inherited one is a stream in any case.
    is_on: bool,
    /// Those with something for the next record, or that may become streams.
    moved: HashSet<ConnId>,
    /// Those of the present turn.
    advanced: Vec<ConnId>,
    /// What the log keeps for them. Those that have ended count until the next sweep.
    logged_bytes: usize,
    /// Those whose packets may be missing the detour, or that are leaving it.
    astray: HashSet<ConnId>,
    was_astray: bool,
    pub allowances: HashMap<PublicKey, Allowance>,
    phrases: Phrasebook,
}

impl Streams {
    pub fn has_work(&self) -> bool {
        !self.moved.is_empty()
    }
}

impl Endpoint {
    /// Logs every turn of kept peers' sessions from now on, if they may be resumed, and says whether
    /// they are. It needs level 4.
    pub fn log_streams(&mut self) -> bool {
        self.streams.is_on = self.resuming.is_some();
        self.streams.is_on
    }

    /// Has the next turn look at `conn`, if it is a stream or could become one. Says whether it is
    /// of that kind, and so never rests.
    pub(super) fn may_advance(&mut self, conn: ConnId) -> bool {
        let connection = &self.connections[conn];
        let is_due = match connection.streaming() {
            Some(streaming) => streaming.has_news(),
            None if self.streams.is_on => connection.could_stream(),
            None => return false,
        };
        self.streams.moved.extend(is_due.then_some(conn));
        true
    }

    /// Has the present turn log `conn`, if it is a stream. Says whether it is.
    pub(super) fn must_advance(&mut self, conn: ConnId) -> bool {
        let is_stream = self.connections[conn].streaming().is_some();
        self.streams.moved.extend(is_stream.then_some(conn));
        is_stream
    }

    pub(super) fn review_stream(&mut self, conn: ConnId) {
        let connection = &mut self.connections[conn];
        self.streams.astray.extend(connection.look_for_detour().then_some(conn));
        if connection.streaming().is_some_and(|it| it.is_worth_review()) {
            self.must_advance(conn);
        }
    }

    /// Call it at each tick, since peers wait meanwhile.
    pub(super) fn review_astray(&mut self) {
        let is_astray = self.floating.as_ref().is_some_and(Floating::is_astray);
        if !std::mem::replace(&mut self.streams.was_astray, is_astray) && is_astray {
            self.streams.astray.extend(self.connections.keys());
        }
        for conn in std::mem::take(&mut self.streams.astray) {
            let Some(connection) = self.connections.get_mut(conn) else { continue };
            if connection.look_for_detour() {
                self.streams.astray.insert(conn);
                self.must_advance(conn);
            } else if connection.is_astray() {
                connection.hurry_own(&self.gate);
            }
        }
    }

    pub(super) fn measure_streams(&mut self) {
        let streams = self.connections.values().filter_map(|it| it.streaming());
        self.set_logged_bytes(streams.map(|it| it.logged_bytes()).sum());
    }

    /// Tells the other workers at once, since one turn of each can bring megabytes.
    fn set_logged_bytes(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.streams.logged_bytes, bytes);
        self.floating.iter().for_each(|it| it.count_stream_bytes(before, bytes));
    }

    /// Makes streams of the sessions that can be. Call it before a turn's messages are placed.
    pub fn begin_streams(&mut self) {
        self.streams.moved.retain(|&conn| {
            self.connections.get_mut(conn).is_some_and(|connection| {
                connection.streaming().is_some()
                    || connection.could_stream() && connection.begin_streaming().unwrap_or(false)
            })
        });
    }

    /// Takes a message of the present turn if it is for a stream, and says whether it was. Others
    /// are [sent](Self::send) once the turn's record has been appended.
    pub fn place(&mut self, conn: ConnId, message: &mut Vec<u8>) -> bool {
        let is_stream = self.connections.contains_key(conn) && self.must_advance(conn);
        if is_stream && self.connections[conn].phase == Phase::Live {
            self.connections[conn].push_message(std::mem::take(message));
        }
        is_stream
    }

    /// What the turn's record must hold for its streams. Call it when every event has been handled,
    /// and the turn's connections have been [stirred](Self::stir).
    ///
    /// `bequest` says what a successor must be told of a peer, if one could carry its session on.
    pub fn advance(&mut self, bequest: impl Fn(&PublicKey) -> Option<Bequest>) -> Advances {
        let (mut steps, mut has_output) = (Vec::new(), false);
        self.streams.phrases.begin_turn(self.floating.as_ref().map_or(0, Floating::checkpoints));
        for conn in Vec::from_iter(self.streams.moved.drain()) {
            let Some(connection) = self.connections.get_mut(conn) else { continue };
            let Some(before) = connection.streaming().map(|it| it.logged_bytes()) else { continue };
            let of_others =
                self.floating.as_ref().map_or(0, Floating::stream_bytes).saturating_sub(before);
            let room = room(self.shared.options.limits.stream_bytes, of_others);
            let peer = connection.peer.expect("a stream has a peer");
            let (allowances, unused) = (&mut self.streams.allowances, &mut Allowance::default());
            let allowance =
                if connection.kept { allowances.entry(peer).or_default() } else { unused };
            let advance = match connection.advance(
                bequest(&peer),
                (room, allowance),
                self.gate.committed(),
            ) {
                Ok(Step::Nothing) => None,
                Ok(Step::Withdraw) => Some(None),
                Ok(Step::Advance(mut advance)) => {
                    self.streams.phrases.shorten(&mut advance.output.1);
                    Some(Some(advance))
                }
                Err(why) => {
                    self.end(conn, why);
                    continue;
                }
            };
            let after = connection.streaming().map_or(0, |it| it.logged_bytes());
            has_output |= advance.is_some() && !connection.outbox.is_empty();
            steps.extend(connection.route.as_ref().map(|route| route.id()).zip(advance));
            self.streams.advanced.push(conn);
            self.set_logged_bytes((self.streams.logged_bytes + after).saturating_sub(before));
        }
        Advances::new(self.floating.as_ref(), (self.streams.phrases.end_turn(), steps), has_output)
    }

    /// For how long to send no more gossip, since the log takes new gossip only so fast.
    pub fn hush(&self) -> Duration {
        self.streams.phrases.hush()
    }

    /// The worker's latest record, which holds those advances, ends at `position`.
    pub fn release(&mut self, position: Position) {
        while let Some(conn) = self.streams.advanced.pop() {
            let connection = &mut self.connections[conn];
            connection.release(position);
            if !connection.outbox.is_empty() {
                self.plan_flush(conn);
            }
        }
    }
}
