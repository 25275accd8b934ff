//! An active that cannot reach peers or the chain, while a standby can, hands over. When no host
//! can, leadership stays put.
//!
//! Each instance tests its own reach and tells the log, which compares the hosts. A standby gives
//! up its claim at the first failure and renews it slowly, and the active does the opposite. So an
//! outage that all hosts share never shows a ready standby beside an unfit active.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use parking_lot::Mutex;
use picket_channel::NodeId;
use picket_log::{Gate, GateState};
use picket_router::State;
use picket_transport::reach::any_answers;

use crate::instance::Instance;

/// How often each lane makes a test.
const ROUND: Duration = Duration::from_secs(1);
/// It ends before TCP would send its first packet again, and before the next round.
const ANSWER_WITHIN: Duration = Duration::from_millis(950);
/// Tests overlap, so that an uplink which comes and goes is seen in its first few seconds.
const LANES: u32 = 2;
/// Tests in a row that make an active unfit, or a standby fit again.
const CONVINCING_TESTS: u32 = 3 * LANES;
/// So many failures among so many tests, and not all in a row, are an uplink that flaps.
const FLAPPING: (usize, usize) = (4, 10);
/// After so many tests in a row that no peer answered, connections are deep in TCP's backoff.
const OUTAGE_TESTS: u32 = 2 * LANES;
/// Every host tries the same peers, so that their verdicts differ only if their networks do.
const TARGET_PEERS: usize = 16;

type Sample = Vec<(NodeId, SocketAddr)>;

/// The peers to try. A standby's replica keeps them up to date, and the active asks its workers.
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
    let dialable = present.filter_map(|(id, peer)| Some((*id, *peer.ip_addresses().first()?)));
    dialable.take(TARGET_PEERS).collect()
}

/// The latest tests.
#[derive(Default)]
pub struct Record {
    /// When each began and whether it passed, in that order.
    tests: VecDeque<(Instant, bool)>,
    /// When the present run of good tests began.
    good_since: Option<Instant>,
    is_unfit: bool,
    contrary_tests: u32,
    tests_without_peers: u32,
    peer_answered: Option<Instant>,
}

impl Record {
    /// How long ago the first and the last began of the present run of good tests.
    pub fn good_run(&self) -> Option<(Duration, Duration)> {
        Some((self.good_since?.elapsed(), self.tests.back()?.0.elapsed()))
    }

    /// When the first and the last of the failures began, if the uplink flaps.
    pub fn flapping(&self) -> Option<(Instant, Instant)> {
        let failed: Vec<_> = (0..self.tests.len()).filter(|&index| !self.tests[index].1).collect();
        let (first, last) = (*failed.first()?, *failed.last()?);
        let is_broken_up = last - first >= failed.len();
        (failed.len() >= FLAPPING.0 && is_broken_up)
            .then(|| (self.tests[first].0, self.tests[last].0))
    }

    /// Whether a peer answered within so short a time.
    pub fn peer_answered_within(&self, time: Duration) -> bool {
        self.peer_answered.is_some_and(|at| at.elapsed() <= time)
    }

    /// Returns whether the host is fit, if this test changes that.
    fn add(&mut self, began: Instant, passed: bool, is_active: bool) -> Option<bool> {
        // A test that passes ends sooner than one that fails.
        let place = self.tests.partition_point(|(other, _)| *other < began);
        self.tests.insert(place, (began, passed));
        self.tests.drain(..self.tests.len().saturating_sub(FLAPPING.1));
        self.good_since = passed.then(|| self.good_since.unwrap_or(began));

        self.contrary_tests = if passed == self.is_unfit { self.contrary_tests + 1 } else { 0 };
        let needed = if is_active != self.is_unfit { CONVINCING_TESTS } else { 1 };
        (self.contrary_tests >= needed).then(|| {
            (self.is_unfit, self.contrary_tests) = (!passed, 0);
            passed
        })
    }

    /// Returns whether this ends an outage. `None` is a test with no peer to try.
    fn note_peers(&mut self, answered: Option<bool>) -> bool {
        self.peer_answered = (answered == Some(true)).then(Instant::now).or(self.peer_answered);
        self.tests_without_peers += u32::from(answered == Some(false));
        answered == Some(true) && std::mem::take(&mut self.tests_without_peers) >= OUTAGE_TESTS
    }
}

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
        if expects_peers || instance.health.reach.lock().tests_without_peers < OUTAGE_TESTS {
            peers = present;
        }
        let turn = (round * LANES + lane) as usize;
        let (answered, chain) = test(instance, &peers, gate.as_ref(), turn);

        // Parking resets the test's own sockets.
        let was_open = gate.as_ref().is_none_or(|gate| gate.state() == GateState::Open)
            && instance.member.status().counters.parkings == parkings;
        let mut record = instance.health.reach.lock();
        let peers = answered == Some(true) || !expects_peers;
        if !was_open {
            record.contrary_tests = 0;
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
            let mut peers = samples.concat();
            peers.sort();
            peers.truncate(TARGET_PEERS);
            *targets.0.lock() = peers;
        }
    }
    targets.0.lock().iter().map(|(_, address)| *address).collect()
}

/// Whether one of `peers` answers, if there are any, and whether the chain does.
fn test(
    instance: &Instance,
    peers: &[SocketAddr],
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
            accepts && crate::chain::has_good_source(instance)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn flaps(tests: &str) -> bool {
        let (mut record, origin) = (Record::default(), Instant::now());
        for (index, test) in (0..).zip(tests.chars()) {
            record.add(origin + ROUND * index / LANES, test == '.', true);
        }
        record.flapping().is_some()
    }

    #[test]
    fn only_failures_that_keep_coming_back_are_flapping() {
        assert!(flaps("....xx..xx"));
        assert!(!flaps("..xxxxx..."));
        assert!(!flaps("..x....x.."));
        assert!(!flaps("xx..xx......"));
    }
}
