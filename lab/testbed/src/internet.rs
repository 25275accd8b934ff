//! What lies between the hosts and the peers: a stateful firewall, and round trips on packets.
//!
//! Few kernels have netem. So routing rules lead each packet between a host and a peer into a TUN
//! device, and it is written back once half the peer's round trip has passed. The capture and the
//! partitions are at the switch, on the hosts' side of the delay.

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etherparse::Ipv4HeaderSlice;
use nix::poll::{PollFd, PollFlags, poll};

use crate::address::{BRIDGE, PEER_RANGE, peer_address};
use crate::patience::Ticker;
use crate::tool;

nix::ioctl_readwrite_bad!(create_tun, libc::TUNSETIFF, libc::ifreq);

const DEVICE: &str = "internet";
const MTU: usize = 1_500;
/// Room for the burst of a takeover, while the reader waits for a core.
const QUEUED_PACKETS: usize = 32_000;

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

/// A packet, and when it is due.
type Delayed = (Instant, Vec<u8>);

/// Delays packets until the ticker is dropped. `round_trips` is by peer.
pub(crate) fn delay_packets(round_trips: &[Duration]) -> Result<Ticker> {
    let device = Arc::new(open_device().context("cannot delay packets; is /dev/net/tun usable?")?);
    divert_packets()?;
    // With one delay and one direction in each lane, packets are due in the order that they came.
    let mut lanes = HashMap::new();
    let mut paths = HashMap::new();
    for (peer, round_trip) in round_trips.iter().enumerate() {
        let both = lanes.entry(round_trip).or_insert_with(|| [lane(&device), lane(&device)]);
        paths.insert(peer_address(peer).ip(), (*round_trip / 2, both.clone()));
    }
    let forward = move || {
        poll(&mut [PollFd::new(device.as_fd(), PollFlags::POLLIN)], 100u8).ok();
        let mut buffer = [0; MTU];
        while let Ok(length) = (&*device).read(&mut buffer) {
            let Ok(header) = Ipv4HeaderSlice::from_slice(&buffer[..length]) else { continue };
            let ends: [Ipv4Addr; 2] = [header.source_addr(), header.destination_addr()];
            for (direction, end) in ends.into_iter().enumerate() {
                if let Some((delay, lanes)) = paths.get(&IpAddr::V4(end)) {
                    lanes[direction].send((Instant::now() + *delay, buffer[..length].into())).ok();
                }
            }
        }
    };
    Ok(Ticker::start("internet", Duration::ZERO, forward)?)
}

/// A thread that writes each packet back when it is due, until its senders are gone.
fn lane(device: &Arc<File>) -> Sender<Delayed> {
    let (device, (sender, packets)) = (device.clone(), mpsc::channel::<Delayed>());
    thread::spawn(move || {
        for (due, packet) in packets {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            (&*device).write_all(&packet).ok();
        }
    });
    sender
}

fn open_device() -> Result<File> {
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeroes is a valid request.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(DEVICE.bytes()).for_each(|(slot, byte)| *slot = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: the call reads and writes one `ifreq`.
    unsafe { create_tun(file.as_raw_fd(), &mut request) }?;
    Ok(file)
}

/// The peers' addresses are the lab's own, so this takes some persuasion. All of it holds only in
/// the lab's network namespace.
fn divert_packets() -> Result<()> {
    for (setting, value) in [
        ("ip_forward", "1"),
        // A packet that has been matched to its socket is not forwarded.
        ("ip_early_demux", "0"),
        ("conf/all/accept_local", "1"),
        ("conf/all/rp_filter", "0"),
        (&format!("conf/{DEVICE}/rp_filter"), "0"),
        (&format!("conf/{BRIDGE}/rp_filter"), "0"),
    ] {
        fs::write(format!("/proc/sys/net/ipv4/{setting}"), value)
            .with_context(|| format!("cannot set {setting} in the lab's network"))?;
    }
    tool::ip(&format!(
        "link set {DEVICE} mtu {MTU} txqueuelen {QUEUED_PACKETS} up
         route add default dev {DEVICE} table 100
         rule add pref 10 iif {BRIDGE} to {PEER_RANGE} lookup 100
         rule add pref 11 iif lo from {PEER_RANGE} lookup 100
         rule add pref 20 lookup local
         rule delete pref 0\n"
    ))?;
    // The firewall sees each packet once, on the peers' side of the delay.
    tool::nft(&format!(
        "table ip internet {{ chain prerouting {{ type filter hook prerouting priority raw
             iifname \"{BRIDGE}\" ip daddr {PEER_RANGE} notrack
             iifname \"{DEVICE}\" ip saddr {PEER_RANGE} notrack
         }}
         }}\n"
    ))
    .map(drop)
}
