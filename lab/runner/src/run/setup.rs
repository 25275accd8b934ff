//! Brings a workload's population to the state in which the load starts.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use picket_peers::{ChannelSpec, PeerIndex, PeerSpec, Presence};
use rand::seq::IndexedRandom;

use super::duration;
use crate::load::population::{Peer, Population};
use crate::record::Record;
use crate::workload::SecondConnection;
use crate::{Cluster, Node, Setup, Workload};

pub fn describe(workload: &Workload, population: &Population, node: Node) -> Setup {
    let channels = population.channels.iter().map(|channel| ChannelSpec {
        peer: PeerIndex(channel.peer),
        capacity_sat: channel.capacity.sat(),
        push_msat: channel.pushed.0,
        announced: population.peers[channel.peer].dialable,
    });
    let peers = population.peers.iter().enumerate().zip(loads(workload, population));
    Setup {
        // The way to other machines is not the lab's to change.
        delays_packets: workload.measures_outage() && node.attach.is_none(),
        node,
        peers: peers.map(|((i, p), load)| PeerSpec { load, ..spec(workload, i, p) }).collect(),
        channels: channels.collect(),
        floating_address: workload.floating_address,
        faults: workload.faults.clone(),
        seed: workload.seed.0 as u64,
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
        keeps_revoked_states: workload.cheats.iter().any(|cheats| cheats.class == class.class),
        ..PeerSpec::default()
    }
}

/// Waits until every channel is live, and slows the slow peers.
pub fn take_places(cluster: &Cluster, record: &Record) -> Result<()> {
    let Record { workload, population, .. } = record;
    let deadline = Instant::now() + Duration::from_secs(60);
    while !cluster.swarm.channels().iter().all(|channel| channel.live) {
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
