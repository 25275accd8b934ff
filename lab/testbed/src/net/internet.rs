//! What lies between the hosts and the peers: a stateful firewall, and each peer's path.
//!
//! Each packet between a peer and a host, or the proxy, waits for half the peer's round trip, or is
//! lost. The capture and the partitions are at the switch, on the hosts' side of that.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use etherparse::{IpNumber, Ipv4HeaderSlice};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::delay::Device;
use super::translation::Translation;
use crate::address::{BALANCER_ADDRESS, BRIDGE, PEER_RANGE, ROUTED_ADDRESS, peer_address};
use crate::patience::Ticker;
use crate::tool;

pub(super) const DEVICE: &str = "internet";

/// What lies between one peer and the hosts.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerPath {
    /// A packet takes half of it.
    pub round_trip: Duration,
    /// The share of packets that is lost each way, once [`crate::Testbed::set_paths_lossy`] says so.
    pub loss_share: f64,
    /// Whether it drops all ICMP, as some firewalls do.
    pub drops_icmp: bool,
}

/// Drops what reaches a peer and fits no connection that it has, as home routers and clouds do.
pub(crate) fn raise_firewall() -> Result<()> {
    tool::nft(&format!(
        "table ip firewall {{ chain input {{ type filter hook input priority 0
             ip daddr {PEER_RANGE} ct state invalid drop
         }}
         }}\n"
    ))
    .map(drop)
}

/// Delays packets until the ticker is dropped. `paths` is by peer.
pub(super) fn delay_packets(
    paths: &[PeerPath],
    seed: u64,
    is_lossy: Arc<AtomicBool>,
    translation: Option<Translation>,
) -> Result<Ticker> {
    let device = divert_packets(translation.is_some())?;
    let translation = translation.unwrap_or_default();
    let lane = || {
        let translation = translation.clone();
        device.lane_through(move |packet| translation.arriving(packet))
    };
    // With one delay and one direction in each lane, packets are due in the order that they came.
    let mut lanes = HashMap::new();
    let mut by_address = HashMap::new();
    for (peer, path) in paths.iter().enumerate() {
        let both = lanes.entry(path.round_trip).or_insert_with(|| [lane(), lane()]);
        by_address.insert(peer_address(peer).ip(), (*path, both.clone()));
    }
    let (undelayed, mut random) = (lane(), ChaCha8Rng::seed_from_u64(seed));
    device.read(move |ends, packet| {
        let path = |way: usize| by_address.get(&IpAddr::V4(ends[way])).map(|it| (it.0, &it.1[way]));
        let (path, lane) = path(0).or_else(|| path(1)).unwrap_or((PeerPath::default(), &undelayed));
        let is_icmp =
            || Ipv4HeaderSlice::from_slice(packet).is_ok_and(|it| it.protocol() == IpNumber::ICMP);
        if path.drops_icmp && is_icmp()
            || is_lossy.load(Ordering::Relaxed) && random.random_bool(path.loss_share)
        {
            return;
        }
        let mut packet = packet.to_vec();
        translation.leaving(&mut packet);
        lane.send((Instant::now() + path.round_trip / 2, packet)).ok();
    })
}

/// The peers' addresses are the lab's own, so this takes some persuasion.
fn divert_packets(translates: bool) -> Result<Device> {
    // A packet that has been matched to its socket is not forwarded.
    super::set("ip_early_demux", 0)?;
    super::set("conf/all/accept_local", 1)?;
    let mut selectors = vec![
        format!("iif {BRIDGE} to {PEER_RANGE}"),
        format!("iif lo from {PEER_RANGE}"),
        format!("iif lo from {BALANCER_ADDRESS} to {PEER_RANGE}"),
    ];
    selectors.extend(translates.then(|| format!("iif {BRIDGE} to {ROUTED_ADDRESS}")));
    let device = Device::divert(DEVICE, 100, &selectors)?;
    tool::ip("rule add pref 20 lookup local\nrule delete pref 0\n")?;
    // The firewall sees each packet once, on the peers' side of the delay.
    tool::nft(&format!(
        "table ip internet {{ chain prerouting {{ type filter hook prerouting priority raw
             iifname \"{BRIDGE}\" ip daddr {PEER_RANGE} notrack
             iifname \"{DEVICE}\" ip saddr {PEER_RANGE} notrack
         }}
         chain output {{ type filter hook output priority raw
             ip saddr {BALANCER_ADDRESS} ip daddr {PEER_RANGE} notrack
         }}
         }}\n"
    ))?;
    Ok(device)
}
