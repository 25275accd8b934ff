//! After an outage of our own uplink. Both ends of a busy connection have doubled their waits
//! between retransmissions, so it would stay dead for about as long again as the outage lasted.

use std::time::{Duration, Instant};

use super::Endpoint;
use crate::connection::{Ended, Phase};
use crate::control;

/// After so many doublings, a retransmission is further off than a new connection.
const DEEP_BACKOFF: u8 = 3;
/// What a peer has to answer in, beyond two round trips. The sweep adds up to a second.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

impl Endpoint {
    /// Says that peers can be reached again. Quiet connections that still work are kept, because a
    /// peer that we cannot dial may be slow to return.
    pub fn uplink_returned(&mut self) {
        let silence = self.shared.options.limits.silence;
        for conn in self.connections.keys().collect::<Vec<_>>() {
            let connection = &mut self.connections[conn];
            if !self.passages.of(connection.socket.inner()).is_open() {
                continue;
            }
            let timers = connection.socket.timers().ok();
            match timers.filter(|(_, backoff)| *backoff < DEEP_BACKOFF) {
                // The peer's backoff cannot be seen from here, but it holds up the pong.
                Some((round_trip, _)) if connection.phase == Phase::Live => {
                    let patience = ANSWER_WITHIN + 2 * round_trip;
                    connection.vitals.silent_for = (2 * silence).saturating_sub(patience);
                    connection.vitals.pinged = true;
                    connection.push_control(control::ping());
                    self.plan_flush(conn);
                }
                Some(_) if !connection.is_connecting() => {}
                _ => self.end(conn, Ended::ByUs),
            }
        }
        self.plan.start_afresh(Instant::now());
    }
}
