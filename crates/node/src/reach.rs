//! An active that cannot reach peers or the chain, while a standby can, hands over. When no host
//! can, leadership stays put.
//!
//! Each instance tests its own reach and tells the log, which compares the hosts. A standby gives
//! up its claim at the first failure and renews it slowly, and the active does the opposite. So an
//! outage that all hosts share never shows a ready standby beside an unfit active.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_channel::NodeId;
use picket_log::{Gate, GateState};
use picket_router::State;
use picket_transport::reach::any_answers;

use crate::instance::Instance;

const ROUND: Duration = Duration::from_secs(1);
/// Rounds in a row that make an active unfit, or a standby fit again.
const CONVINCING_ROUNDS: u32 = 3;
/// Every host tries the same peers, so that their verdicts differ only if their networks do.
const TARGET_PEERS: usize = 16;

type Sample = Vec<(NodeId, SocketAddr)>;

/// The peers that a standby tries, which its replica keeps up to date.
#[derive(Clone, Default)]
pub struct Targets(Arc<Mutex<Sample>>);

impl Targets {
    /// Call it after a change to `peer`.
    pub fn update(&self, state: &State, peer: NodeId) {
        let mut targets = self.0.lock();
        if targets.get(TARGET_PEERS - 1).is_none_or(|(last, _)| peer <= *last) {
            *targets = sample(state);
        }
    }
}

/// The first peers by node id that can be dialled and were not last seen to be away.
fn sample(state: &State) -> Sample {
    let present = state.peers().iter().filter(|(_, peer)| !peer.absent);
    let dialable = present.filter_map(|(id, peer)| Some((*id, *peer.addresses.first()?)));
    dialable.take(TARGET_PEERS).collect()
}

pub fn keep(instance: &Instance, targets: &Targets) {
    let (mut is_fit, mut contrary_rounds) = (true, 0);
    for round in 0.. {
        let started = Instant::now();
        let parkings = instance.member.status().counters.parkings;
        let gate = instance.active.get().map(|active| active.journal.log.gate());
        let (peers, chain) = test(instance, targets, gate.as_ref(), round);
        // Parking resets the test's own sockets.
        let was_open = gate.as_ref().is_none_or(|gate| gate.state() == GateState::Open)
            && instance.member.status().counters.parkings == parkings;

        contrary_rounds =
            if was_open && (peers && chain) != is_fit { contrary_rounds + 1 } else { 0 };
        let needed = if gate.is_some() == is_fit { CONVINCING_ROUNDS } else { 1 };
        if contrary_rounds >= needed {
            (is_fit, contrary_rounds) = (!is_fit, 0);
            tracing::warn!(peers, chain, "what this host reaches has changed");
            instance.member.set_eligible(is_fit);
        }
        thread::sleep(ROUND.saturating_sub(started.elapsed()));
    }
}

/// Whether peers, and the chain, answer. With no peer to try there is nothing to miss.
fn test(instance: &Instance, targets: &Targets, gate: Option<&Gate>, round: usize) -> (bool, bool) {
    let mut peers = match instance.active.get() {
        Some(active) => instance
            .runtime
            .block_on(active.workers.ask_each(|shard| sample(shard.state())))
            .concat(),
        None => targets.0.lock().clone(),
    };
    peers.sort();
    let mut peers: Vec<_> = peers.iter().take(TARGET_PEERS).map(|(_, address)| *address).collect();
    // Usually only the first is tried, so the peers take turns.
    let first = round.checked_rem(peers.len()).unwrap_or(0);
    peers.rotate_left(first);

    let answers = |addresses: &[SocketAddr]| any_answers(addresses, gate, ROUND).unwrap_or(false);
    thread::scope(|scope| {
        let chain = scope.spawn(|| {
            let resolved =
                instance.config.chain.iter().map(|chain| chain.url.socket_addrs(|| None));
            answers(&resolved.flatten().flatten().collect::<Vec<_>>())
                && crate::chain::has_good_source(instance)
        });
        (peers.is_empty() || answers(&peers), chain.join().expect("a panic ends the process"))
    })
}
