//! Whether peers are served at a routed or anycast address.
//!
//! A relay's answer or another host's knock does not show that. Sound connections with most of the
//! largest peers do. Without those, the active calls its peers both through the tunnel and from its
//! host's own address. What neither way reaches is no fault of the address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_entry::PathState;
use picket_log::Gate;
use picket_succession::timers::TEST_TAKES;
use picket_transport::floating::Floating;
use picket_transport::reach::Knocks;

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Longer than a takeover or a host's withdrawal leaves connections dark.
const DOUBTED_FOR: Duration = Duration::from_secs(1);
/// By then the judge has blamed one host, if it can.
const FAILURES: u32 = 2;

/// The weights of the peers that answered through the tunnel, and of those that answered only directly.
#[derive(Clone, Copy, Default)]
struct Answers {
    served: f32,
    shut_out: f32,
}

impl Answers {
    /// `None` if nobody answered at all.
    fn has_passed(self) -> Option<bool> {
        (self.served + self.shut_out > 0.0).then_some(self.served >= self.shut_out)
    }
}

/// Runs on a thread of its own. The tunnel `is_sound` while its connections show that.
pub(super) fn keep(instance: &Instance, is_sound: &Arc<AtomicBool>) {
    let active = instance.active.wait();
    let (Some(tunnel), Some(floating)) = (&instance.entry.tunnel, &active.floating) else { return };
    let (gate, mut sound_at) = (active.journal.log.gate(), Instant::now());
    let (mut failures, mut failed_at) = (0, None);
    while let [path] = tunnel.paths()[..] {
        let began = Instant::now();
        let has_passed = if is_sound.load(Relaxed) {
            sound_at = began;
            Some(true)
        } else if sound_at.elapsed() < DOUBTED_FOR {
            None
        } else {
            let peers = instance.health.targets.weighted().unwrap_or_default();
            call(floating, &gate, peers).has_passed()
        };
        // A move is known to pass nothing, and ends by itself.
        let had_its_chance =
            path.state == PathState::Carrying && tunnel.paths()[0].since == path.since;
        failures = if has_passed == Some(false) && had_its_chance { failures + 1 } else { 0 };
        if has_passed == Some(true)
            && let Some(since) = failed_at.take()
        {
            tracing::info!("peers are served at the node's address again");
            tunnel.note_trial(true);
            let outage = began - since + DOUBTED_FOR + TEST_TAKES * FAILURES;
            active
                .workers
                .visit_each(TEST_TAKES, move |_, endpoint| endpoint.hurry_stalled(outage));
        } else if failures >= FAILURES {
            failed_at.get_or_insert_with(|| {
                tracing::error!("peers answer this host, but not through the node's address");
                began
            });
            failures = 0;
            tunnel.note_trial(false);
        }
        let pace = if sound_at.elapsed() < DOUBTED_FOR { LOOK_EVERY } else { TEST_TAKES };
        sleep(pace.saturating_sub(began.elapsed()));
    }
}

fn call(floating: &Floating, gate: &Gate, mut peers: Vec<(SocketAddr, f32)>) -> Answers {
    peers.retain(|(address, _)| address.is_ipv4() || floating.carries_ipv6());
    let Ok(mut knocks) = Knocks::new(Some(gate)) else { return Answers::default() };
    for (address, _) in &peers {
        knocks.send_through_tunnel(floating, *address);
        knocks.send(*address);
    }
    let (until, mut answered) = (Instant::now() + TEST_TAKES, vec![[false; 2]; peers.len()]);
    let weigh = |answered: &[[bool; 2]], such: fn(&[bool; 2]) -> bool| -> f32 {
        peers.iter().zip(answered).filter(|(_, it)| such(it)).map(|((_, weight), _)| weight).sum()
    };
    while weigh(&answered, |it| it[0]) <= 0.5
        && let Some(index) = knocks.next_answer(until)
    {
        answered[index / 2][index % 2] = true;
    }
    Answers {
        served: weigh(&answered, |it| it[0]),
        shut_out: weigh(&answered, |it| *it == [false, true]),
    }
}
