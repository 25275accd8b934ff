//! Each instance tests twice a second what it reaches: the peers, the chain and the other hosts.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use picket_chain::Scout;
use picket_channel::Height;
use picket_log::{Counters, Gate, GateState, Time};
use picket_succession::timers::{TEST_EVERY, TEST_TAKES};
use picket_succession::{Stalls, Test};
use picket_transport::reach::{HEAD_START, Knocks, any_answers};

use super::{sources, succession};
use crate::instance::Instance;
use crate::reach::{LANES, Uplink, sample};

/// How often each lane makes a test.
const ROUND: Duration = TEST_EVERY.saturating_mul(LANES);

pub fn start(instance: &Arc<Instance>) {
    succession::start(instance);
    let (origin, config) = (Instant::now(), &instance.config);
    let network = config.network.bitcoin();
    let scout =
        Arc::new(Scout::new(&config.chain, network, instance.health.targets.landmark.clone()));
    for lane in 0..LANES {
        let (scout, origin) = (scout.clone(), origin + TEST_EVERY * lane);
        instance.spawn("reach", move |instance| keep(instance, &scout, lane, origin));
    }
    instance.spawn("sources", move |instance| sources::watch(instance, &scout));
}

fn keep(instance: &Instance, scout: &Scout, lane: u32, origin: Instant) {
    let (mut counted, mut commit_ms) = (Counters::default(), 0);
    for round in 0.. {
        let due = origin + ROUND * round;
        if due.elapsed() > TEST_EVERY / 2 {
            continue;
        }
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let (began, active) = (Time::now(), instance.active.get());
        let parkings = instance.member.status().counters.parkings;
        let gate = active.map(|active| active.journal.log.gate());
        let is_open = || gate.as_ref().is_none_or(|gate| gate.state() == GateState::Open);
        let was_open = is_open();
        let peers = peers(instance);
        let tried = peers.as_deref().unwrap_or_default();
        let turn = (round * LANES + lane) as usize;
        let (share, (has_source, height)) = thread::scope(|scope| {
            let chain = scope.spawn(|| test_chain(instance, scout, gate.as_ref()));
            let share =
                (!tried.is_empty()).then(|| test_peers(instance, tried, gate.as_ref(), turn));
            (share, chain.join().expect("a panic ends the process"))
        });

        let counters = instance.member.status().counters;
        let took_us = counters.commit_time_us - counted.commit_time_us;
        let commit_us = took_us.checked_div(counters.commits - counted.commits);
        (counted, commit_ms) = (counters, commit_us.map_or(commit_ms, |us| (us / 1_000) as u32));
        // Parking resets the test's own sockets. And a host that has not loaded its peers has not
        // shown that it reaches them.
        let is_void = !was_open || !is_open() || counters.parkings != parkings;
        if is_void || peers.is_none() && has_source {
            continue;
        }
        let is_tunnel_blocked = super::entry::is_tunnel_blocked(instance);
        let (mut judge, now) = (instance.health.judge.lock(), Time::now());
        let test = Test {
            peers: share,
            heaviest_peer: tried.iter().map(|(_, weight)| *weight).fold(0.0, f32::max),
            has_heard: active.is_some_and(|active| active.workers.last_heard() >= began),
            has_source,
            height: height.map(|height| height.0),
            round_trip_ms: judge.round_trip_ms(now),
            commit_ms,
            stalls: Stalls::of(&judge.connections),
            is_tunnel_blocked,
        };
        judge.handle_test(now, began, test);
    }
}

fn peers(instance: &Instance) -> Option<Vec<(SocketAddr, f32)>> {
    let targets = &instance.health.targets;
    if let Some(active) = instance.active.get().filter(|_| targets.are_due()) {
        let (targets, workers) = (targets.clone(), active.workers.clone());
        // A worker that is slow or stuck must not hold up the test.
        let samples = async move {
            workers.ask_each(|shard| sample(shard.state().peers(), shard.directory())).await
        };
        instance.runtime.spawn(async move {
            if let Ok(samples) = tokio::time::timeout(ROUND, samples).await {
                targets.replace(&samples);
            }
        });
    }
    targets.weighted()
}

/// The active's address among peers, if that floats. It comes a moment after the gate has opened.
/// Behind the tunnel, where packets enter says nothing of this host.
fn floating_address(instance: &Instance) -> Option<IpAddr> {
    let floating = instance.active.get()?.floating.as_ref().filter(|it| !it.is_tunnelled())?;
    let began = Instant::now();
    while !floating.is_claimed() && began.elapsed() < HEAD_START {
        thread::sleep(Duration::from_millis(5));
    }
    Some(floating.address().into())
}

/// The share of `peers` that answers. Usually only one is tried, so they take turns.
fn test_peers(
    instance: &Instance,
    peers: &[(SocketAddr, f32)],
    gate: Option<&Gate>,
    turn: usize,
) -> f32 {
    let note = |uplinks| {
        instance.health.judge.lock().peer_answered = Time::now();
        let outage = instance.health.outages.lock().note_answer(uplinks);
        if let Some((active, outage)) = instance.active.get().zip(outage) {
            tracing::info!("peers answer again; reviving their connections");
            active.workers.announce_uplink(outage);
        }
    };
    let Ok(knocks) = Knocks::new(gate) else { return 0.0 };
    let mut knocks = knocks.coming_from(floating_address(instance));
    let mut peers = peers.to_vec();
    let first = turn % peers.len();
    peers.rotate_left(first);
    let mut working = Vec::new();
    let mut answers = |wave: &[(SocketAddr, f32)], wait: Duration| {
        wave.iter().for_each(|(address, _)| knocks.send(*address));
        let until = Instant::now() + wait;
        let answers = std::iter::from_fn(|| knocks.next_answer(until)).inspect(|&index| {
            let uplinks = Uplink::shown_by(peers[index].0, &peers);
            working.extend(uplinks);
            note(uplinks);
        });
        answers.fold(0.0, |share, index| share + peers[index].1)
    };
    let mut share = answers(&peers[..1], HEAD_START);
    let presumed = instance.health.judge.lock().presumed_share(Time::now());
    if let Some(presumed) = presumed.filter(|_| share > 0.0) {
        return presumed;
    }
    share += answers(&peers[1..], TEST_TAKES - HEAD_START);
    instance.health.outages.lock().note_test(&working);
    share
}

/// Whether this host's bitcoind is of use, which a connection alone does not show, and the height.
/// A standby knows at the first failure, and the active allows it some seconds.
fn test_chain(instance: &Instance, scout: &Scout, gate: Option<&Gate>) -> (bool, Option<Height>) {
    let config = &instance.config;
    let addresses = picket_chain::addresses(&config.chain, HEAD_START);
    let accepts = any_answers(&addresses, gate, TEST_TAKES).unwrap_or(false);
    if let Some(active) = instance.active.get() {
        return (accepts && active.chain.has_good_source(), active.chain.pulse().tip);
    }
    let outcome = match accepts {
        true => scout.probe(),
        false => Err(anyhow!("no `[[chain]]` accepts a connection")),
    };
    if instance.active.get().is_none() {
        instance.health.note_probe(&outcome);
    }
    (outcome.is_ok(), outcome.ok())
}
