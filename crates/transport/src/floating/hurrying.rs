//! The ICMP errors that have peers send again what they sent in the dark, at a rate that the tunnel can pass.
//!
//! Nothing says which idle peer has sent in vain, so each gets them. For 12,500 peers that is 40,000
//! packets, behind which the payments of the busy few must not wait. `journal/probing-peers.md` has the
//! measurements.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_log::{Gate, GateState};

use super::Shared;
use super::agenda::Pace;
use super::routes::Route;

const ERROR_EVERY: Duration = Duration::from_micros(15);
const TURN: Duration = Duration::from_millis(1);

/// A peer that may have backed off.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Errors {
    pub route: Route,
    /// Where its lost input would start.
    pub received: u32,
    pub count: u32,
    pub round_trip: Duration,
}

/// The farthest peers come first, since they need the longest to catch up.
type Queue = BTreeMap<(Reverse<Duration>, Route), Errors>;

/// It has a queue, and a thread, only while errors wait.
#[derive(Default)]
pub(super) struct Hurrying(Mutex<Option<Queue>>);

impl Hurrying {
    pub fn is_over(&self) -> bool {
        self.0.lock().is_none()
    }

    /// Says whether the queue is new.
    fn push(&self, errors: Errors) -> bool {
        let mut queue = self.0.lock();
        let is_new = queue.is_none();
        queue.get_or_insert_default().insert((Reverse(errors.round_trip), errors.route), errors);
        is_new
    }

    /// Those of the next peers, until they make so many `packets`. `None` once all have gone.
    fn take(&self, mut packets: usize) -> Option<Vec<Errors>> {
        let (mut queue, mut turn) = (self.0.lock(), Vec::new());
        queue.take_if(|it| it.is_empty());
        let queue = queue.as_mut()?;
        while packets > 0
            && let Some((_, errors)) = queue.pop_first()
        {
            packets = packets.saturating_sub(errors.count as usize);
            turn.push(errors);
        }
        Some(turn)
    }
}

impl Shared {
    /// Sends these `errors` in their turn.
    pub(super) fn hurry_idle(self: &Arc<Self>, errors: Errors, gate: &Gate) {
        if errors.count > 0 && self.hurrying.push(errors) {
            let (shared, gate) = (self.clone(), gate.clone());
            let thread = std::thread::Builder::new().name("hurrying".into());
            thread.spawn(move || shared.send_errors(&gate)).expect("the system can start a thread");
        }
    }

    fn send_errors(&self, gate: &Gate) {
        let mut pace = Pace::new(ERROR_EVERY);
        let mut share =
            || if gate.state() == GateState::Parked { 0 } else { pace.packets(Instant::now()) };
        while let Some(turn) = self.hurrying.take(share()) {
            for Errors { route, received, count, .. } in turn {
                if let Some(pass) = gate.enter() {
                    _ = self.packets.hurry(pass, route, received, count);
                }
            }
            // What waited in the dark goes first, and no queue builds up behind it.
            self.tunnelled.iter().for_each(|it| it.carrier.tunnel.flush());
            std::thread::sleep(TURN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is named by its round trip in milliseconds.
    fn errors(name: u16, count: u32) -> Errors {
        let remote = std::net::SocketAddrV4::new([192, 0, 2, 1].into(), name);
        let route = Route { inner: None, local_port: 9735, remote };
        Errors { route, received: 0, count, round_trip: Duration::from_millis(name.into()) }
    }

    #[test]
    fn the_farthest_peers_come_first_and_each_once() {
        let hurrying = Hurrying::default();
        let all = [(30, 3), (450, 1), (120, 2), (120, 2)];
        let is_new = all.map(|(name, count)| hurrying.push(errors(name, count)));
        assert_eq!(is_new, [true, false, false, false]);
        let turns = [3, 0, 3].map(|packets| hurrying.take(packets).unwrap());
        assert_eq!(turns, [vec![errors(450, 1), errors(120, 2)], vec![], vec![errors(30, 3)]]);
        assert!(!hurrying.is_over() && hurrying.take(3).is_none() && hurrying.is_over());
    }
}
