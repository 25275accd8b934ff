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

use anyhow::anyhow;
use picket_chain::Landmark;
use picket_log::{Gate, GateState};
use picket_transport::reach::any_answers;

use crate::instance::Instance;
use crate::reach::{LANES, Targets, sample};

/// How often each lane makes a test.
const ROUND: Duration = Duration::from_secs(1);
/// It ends before TCP would send its first packet again, and before the next round.
const ANSWER_WITHIN: Duration = Duration::from_millis(950);

pub fn start(instance: &Arc<Instance>, targets: Targets) {
    let origin = Instant::now();
    for lane in 0..LANES {
        let (targets, origin) = (targets.clone(), origin + ROUND * lane / LANES);
        instance.spawn("reach", move |instance| keep(instance, &targets, lane, origin));
    }
}

fn keep(instance: &Instance, targets: &Targets, lane: u32, origin: Instant) {
    let mut peers = Vec::new();
    for round in 0.. {
        let due = origin + ROUND * round;
        if due.elapsed() > ROUND / LANES / 2 {
            continue;
        }
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let (began, active) = (Instant::now(), instance.active.get());
        let parkings = instance.member.status().counters.parkings;
        let gate = active.map(|active| active.journal.log.gate());
        let present = present_peers(instance, targets);
        // In a long outage every peer comes to count as away. Those last tried still show its end.
        let expects_peers = !present.is_empty();
        if expects_peers || !instance.health.reach.lock().is_in_outage() {
            peers = present;
        }
        let turn = (round * LANES + lane) as usize;
        let (answered, chain) = test(instance, &peers, &targets.landmark, gate.as_ref(), turn);

        // Parking resets the test's own sockets.
        let was_open = gate.as_ref().is_none_or(|gate| gate.state() == GateState::Open)
            && instance.member.status().counters.parkings == parkings;
        let mut record = instance.health.reach.lock();
        let peers = answered == Some(true) || !expects_peers;
        if !was_open {
            record.skip();
        } else if let Some(is_fit) = record.add(began, peers && chain, active.is_some()) {
            tracing::warn!(peers, chain, "what this host reaches has changed");
            instance.member.set_eligible(is_fit);
        }
    }
}

fn present_peers(instance: &Instance, targets: &Targets) -> Vec<SocketAddr> {
    if let Some(active) = instance.active.get() {
        let samples = active.workers.ask_each(|shard| sample(shard.state()));
        // A worker that is slow or stuck must not hold up the test.
        let in_time = async { tokio::time::timeout(ROUND / 20, samples).await };
        if let Ok(samples) = instance.runtime.block_on(in_time) {
            targets.replace(&samples);
        }
    }
    targets.addresses()
}

/// Whether one of `peers` answers, if there are any, and whether the chain does.
fn test(
    instance: &Instance,
    peers: &[SocketAddr],
    landmark: &Landmark,
    gate: Option<&Gate>,
    turn: usize,
) -> (Option<bool>, bool) {
    // Usually only the first is tried, so the peers take turns.
    let mut peers = peers.to_vec();
    let first = turn.checked_rem(peers.len()).unwrap_or(0);
    peers.rotate_left(first);

    let answers =
        |addresses: &[SocketAddr]| any_answers(addresses, gate, ANSWER_WITHIN).unwrap_or(false);
    thread::scope(|scope| {
        let chain = scope.spawn(|| {
            let resolved =
                instance.config.chain.iter().map(|chain| chain.url.socket_addrs(|| None));
            let accepts = answers(&resolved.flatten().flatten().collect::<Vec<_>>());
            if !accepts && gate.is_none() {
                instance.health.note_probe(&Err(anyhow!("no `[[chain]]` accepts a connection")));
            }
            accepts && has_good_source(instance, landmark)
        });
        let answered = (!peers.is_empty()).then(|| answers(&peers));
        let has_returned = instance.health.reach.lock().note_peers(answered);
        if let Some(active) = instance.active.get().filter(|_| has_returned) {
            tracing::info!("peers answer again; reviving their connections");
            active.workers.announce_uplink();
        }
        (answered, chain.join().expect("a panic ends the process"))
    })
}

/// Whether this host's bitcoind is of use, which a connection alone does not show. A standby
/// knows at the first failure, and the active allows it some seconds.
fn has_good_source(instance: &Instance, landmark: &Landmark) -> bool {
    if let Some(active) = instance.active.get() {
        return active.chain.has_good_source();
    }
    let config = &instance.config;
    let network = config.network.name().parse().expect("the names agree");
    let outcome = picket_chain::probe(&config.chain, network, landmark);
    if instance.active.get().is_none() {
        instance.health.note_probe(&outcome);
    }
    outcome.is_ok()
}
