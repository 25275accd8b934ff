//! Brings a workload's population to the state in which the load starts.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use picket_peers::{ChannelReport, ChannelSpec, PeerIndex, PeerSpec, Presence};
use picket_testbed::{Entry, Layout, PEER_ADDRESSES};
use rand::seq::IndexedRandom;

use super::duration;
use crate::load::population::{Peer, Population};
use crate::record::Record;
use crate::workload::SecondConnection;
use crate::{Cluster, Node, Seconds, Setup, Workload, machine};

/// A peer that vanished no longer before the load than this still has its silent connection.
const SILENCE_OUTLIVES: Seconds = 30.0;

/// By peer, whether it starts offline and need not stay for the rest of the set-up.
pub fn early_leavers(record: &Record) -> Vec<bool> {
    let leaves = |peer: &Peer| {
        let absence = peer.absences.first().filter(|absence| absence.from <= 0.0);
        absence.is_some_and(|absence| !absence.silent || absence.from < -SILENCE_OUTLIVES)
    };
    let mut leavers: Vec<bool> = record.population.peers.iter().map(leaves).collect();
    for rehearsal in &record.samples {
        leavers[record.population.channels[rehearsal.channel].peer] = false;
    }
    leavers
}

/// Refuses a run for which this machine has too few open files or addresses.
pub fn check_fit(record: &Record) -> Result<()> {
    let peers = &record.population.peers;
    ensure!(
        record.workload.part.is_none() || peers.len() >= 2,
        "this part has fewer than two peers; use fewer parts"
    );
    ensure!(
        peers.len() <= PEER_ADDRESSES,
        "the workload has {} peers, and the lab's network has addresses for {PEER_ADDRESSES}",
        peers.len()
    );
    let absences = peers.iter().flat_map(|peer| &peer.absences);
    let mut changes: Vec<(Seconds, isize)> =
        absences.flat_map(|absence| [(absence.from.max(0.0), -1), (absence.until, 1)]).collect();
    changes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut online = peers.len();
    let mut most = early_leavers(record).iter().filter(|leaves| !**leaves).count();
    for (at, change) in changes.into_iter().filter(|(at, _)| at.is_finite()) {
        online = online.saturating_add_signed(change);
        most = most.max(if at > 0.0 { online } else { 0 });
    }
    let open_files = machine::open_files()?;
    // The proxy has two sockets for each connection.
    let sockets_each = if record.workload.hosts.entry == Some(Entry::Proxy) { 3 } else { 1 };
    let room = picket_peers::most_connected(open_files) / sockets_each;
    ensure!(
        most <= room,
        "the workload has {most} peers online at once, and this machine's limit of {open_files} \
         open files carries {room}; raise the limit, or use --scale"
    );
    Ok(())
}

pub fn describe(record: &Record, node: Node) -> Setup {
    let Record { workload, population, .. } = record;
    let channels = population.channels.iter().map(|channel| ChannelSpec {
        peer: PeerIndex(channel.peer),
        capacity_sat: channel.capacity.sat(),
        push_msat: channel.pushed.0,
        announced: population.peers[channel.peer].dialable,
    });
    let peers = population.peers.iter().enumerate().zip(loads(workload, population));
    let peers = peers.zip(early_leavers(record)).map(|(((index, peer), load), leaves)| PeerSpec {
        load,
        leaves_after_opening: leaves,
        ..spec(workload, index, peer)
    });
    let flaws = |peer: &Peer| (workload.peers[peer.class].loss_share, peer.ignores_icmp);
    // Attached hosts have a floating address if their own files say so.
    let entry = workload.hosts.entry.filter(|it| *it != Entry::Segment || node.attach.is_none());
    let layout = Layout { entry, ..workload.hosts };
    Setup {
        // The way to other machines is not the lab's to change.
        delays_packets: workload.delays_packets() && node.attach.is_none(),
        flaws: population.peers.iter().map(flaws).collect(),
        node,
        peers: peers.collect(),
        channels: channels.collect(),
        layout,
        age: workload.age,
        default_limits: workload.default_limits,
        faults: workload.faults.clone(),
        seed: workload.seed.0 as u64 ^ crate::Part::salt(workload.part),
        ..Setup::default()
    }
}

/// Each peer's share of the payments' two ends, plus its share of the channels, which are set up,
/// reestablished and sampled whatever their traffic.
fn loads(workload: &Workload, population: &Population) -> Vec<f64> {
    let mut loads = vec![0.0; population.peers.len()];
    for channel in &population.channels {
        let class = &workload.peers[population.peers[channel.peer].class];
        let traffic = (class.send_weight + class.receive_weight) / class.channels as f64;
        loads[channel.peer] += traffic + 1.0 / population.channels.len() as f64;
    }
    loads
}

fn spec(workload: &Workload, index: usize, peer: &Peer) -> PeerSpec {
    let class = &workload.peers[peer.class];
    let redials = peer.redials.clone();
    PeerSpec {
        alias: format!("{}-{index}", class.class),
        round_trip: duration(class.rtt_ms / 1e3),
        jitter: duration(class.jitter_ms / 1e3),
        dialable: peer.dialable,
        redial: Arc::new(move |rng| duration(*redials.choose(rng).expect("redials were drawn"))),
        silence_timeout: duration(class.silence_timeout_s),
        second_connection: match class.second_connection {
            SecondConnection::Replace => picket_peers::SecondConnection::Replace,
            SecondConnection::Refuse => picket_peers::SecondConnection::Refuse,
            SecondConnection::RefuseIfItDialed => picket_peers::SecondConnection::RefuseIfItDialed,
        },
        max_htlcs: class.max_htlcs,
        keeps_revoked_states: workload.cheats.iter().any(|cheats| cheats.class == class.class),
        ..PeerSpec::default()
    }
}

/// Waits until the channels of the peers that stay are live, and slows the slow peers.
pub fn take_places(cluster: &Cluster, record: &Record) -> Result<()> {
    let Record { workload, population, .. } = record;
    let deadline = Instant::now() + Duration::from_secs(60);
    let leavers = early_leavers(record);
    let is_in_place = |it: &ChannelReport| it.live || leavers[population.channels[it.index.0].peer];
    while !cluster.swarm.channels().iter().all(is_in_place) {
        ensure!(Instant::now() < deadline, "some channels were not live a minute after opening");
        sleep(Duration::from_millis(100));
    }
    for (index, peer) in population.peers.iter().enumerate() {
        if let Some(slow) = workload.peers[peer.class].slow_read.as_ref().filter(|_| peer.slow) {
            cluster.swarm.set_read_limit(PeerIndex(index), Some(slow.bytes_per_s as u64));
        }
    }
    Ok(())
}

pub fn departure(silent: bool) -> Presence {
    if silent { Presence::Vanished } else { Presence::Offline }
}
