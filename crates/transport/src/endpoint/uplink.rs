//! After an outage of our own uplink. Both ends of a busy connection have doubled their waits
//! between retransmissions, so it would stay dead for about as long again as the outage lasted.

use std::time::{Duration, Instant};

use super::Endpoint;
use crate::connection::{Ended, Phase};
use crate::control;
use crate::floating::Floating;

/// After so many doublings, a retransmission is further off than a new connection.
const DEEP_BACKOFF: u8 = 3;
/// What a peer has to answer in, beyond two round trips. The sweep adds up to a second.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// After an outage of up to this long, a retransmission comes sooner than many peers call again.
const BRIEF: Duration = Duration::from_secs(8);

impl Endpoint {
    /// A floating address leaves its host for that time, where the tunnel would keep the packets.
    pub(super) fn hurry_after_parking(&mut self, parked_for: Duration) {
        for connection in self.connections.values_mut().filter(|it| it.socket.inner().is_none()) {
            connection.vitals.look = None;
            connection.hurry_peer(parked_for, &self.gate);
            connection.hurry_own(&self.gate);
        }
    }

    /// Says that peers can be reached again, after an `outage`. Both ends of each connection are made
    /// to send at once, and it is kept if it then works: a peer that we cannot dial may be slow to return.
    pub fn uplink_returned(&mut self, outage: Duration) {
        let silence = self.shared.options.limits.silence;
        for conn in self.connections.keys().collect::<Vec<_>>() {
            let connection = &mut self.connections[conn];
            if !self.passages.of(connection.socket.inner()).is_open() {
                continue;
            }
            let can_redial = connection.peer.is_some_and(|peer| self.plan.can_dial(&peer));
            let is_waited_for = !can_redial && outage <= BRIEF;
            connection.hurry_peer(outage, &self.gate);
            let may_last = connection.hurry_own(&self.gate).is_some() || is_waited_for;
            let timers = connection.socket.timers().ok();
            match timers.filter(|(_, backoff)| may_last || *backoff < DEEP_BACKOFF) {
                // It can send no ping yet, and its trial has limits of its own.
                _ if connection.streaming().is_some_and(|it| it.is_on_trial()) => {}
                // The peer's backoff cannot be seen from here, but it holds up the pong.
                Some((round_trip, _)) if connection.phase == Phase::Live => {
                    // A restored socket has yet to measure it.
                    let logged = connection.route.as_ref().map(|it| it.tcp().round_trip());
                    let round_trip = round_trip.max(logged.unwrap_or_default());
                    let extra = if is_waited_for { outage } else { Duration::ZERO };
                    let patience = ANSWER_WITHIN + 2 * round_trip + extra;
                    connection.vitals.silent_for = (2 * silence).saturating_sub(patience);
                    connection.vitals.pinged = true;
                    connection.push_message(control::ping());
                    self.plan_flush(conn);
                }
                Some(_) if !connection.is_connecting() => {}
                _ => self.end(conn, Ended::ByUs),
            }
        }
        self.floating.iter().for_each(Floating::repeat_resets);
        self.plan.start_afresh(Instant::now());
    }
}
