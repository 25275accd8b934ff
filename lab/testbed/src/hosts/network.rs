//! Each host's network namespace, and silent drops at the switch between them.

use std::fmt::Write;
use std::fs::File;
use std::thread;

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, setns, unshare};
use nix::unistd::gettid;
use picket_config::{MemberConfig, Service as Listener};

use crate::address::{
    BRIDGE, LAB_ADDRESS, LAB_MAC, SUBNET_PREFIX, host_address, host_mac, host_ttl,
};
use crate::tool::nft;
use crate::{Direction, Layout, MemberId, Service, Side, Struck, tool};

/// A packet that is at risk draws one of so many lots.
const LOTS: u32 = 1_000_000_000;

/// A host's network stack, plugged into the switch at the port that bears the host's name.
pub(crate) struct Stack(File);

impl Stack {
    /// Neighbours are fixed, so that a silent host never turns into a "no route" error.
    pub(crate) fn plug_in(host: impl Into<MemberId>, layout: &Layout) -> Result<Self> {
        let host = host.into();
        let (address, mac, lab) = (host_address(host), mac(host), gettid());
        let prefix = if layout.has_zones() { 32 } else { SUBNET_PREFIX };
        let mut commands = format!(
            "link set lo up
             link add eth0 address {mac} type veth peer name {host} netns {lab}
             address add {address}/{prefix} dev eth0
             link set eth0 up
             route add default via {LAB_ADDRESS} dev eth0 onlink
             neighbour replace {LAB_ADDRESS} lladdr {LAB_MAC} dev eth0\n"
        );
        for other in layout.members().without(host).iter() {
            let (address, mac) = (host_address(other), self::mac(other));
            writeln!(commands, "neighbour replace {address} lladdr {mac} dev eth0")?;
            if layout.has_slow_links() {
                writeln!(commands, "route add {address} via {LAB_ADDRESS} dev eth0 onlink")?;
            }
        }
        let namespace = on_own_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)?;
            tool::ip(&commands)?;
            crate::net::set("ip_default_ttl", host_ttl(host))?;
            anyhow::Ok(File::open("/proc/thread-self/ns/net")?)
        })?;
        tool::ip(&format!(
            "link set {host} master {BRIDGE} up
             neighbour replace {address} lladdr {mac} dev {BRIDGE}\n"
        ))?;
        Ok(Self(namespace))
    }

    /// Cuts a host's stack off for good, with every socket that outlived its process.
    pub(super) fn unplug(host: MemberId) -> Result<()> {
        tool::ip(&format!("link delete {host}\n"))
    }

    /// Runs `work` on this stack. Sockets and processes that it makes stay there.
    pub(crate) fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_own_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }
}

fn mac(host: MemberId) -> String {
    host_mac(host).map(|byte| format!("{byte:02x}")).join(":")
}

pub(crate) fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|p| std::panic::resume_unwind(p)))
}

/// Starts dropping the packets that these faults cut, all in one step.
pub(super) fn cut<'a>(
    faults: impl Iterator<Item = &'a Struck>,
    config: &MemberConfig,
) -> Result<()> {
    let tables: String = faults.filter_map(|struck| table(struck, config)).collect();
    if !tables.is_empty() {
        nft(&tables)?;
    }
    Ok(())
}

/// Stops dropping a fault's packets, and returns how many were dropped.
pub(super) fn heal(struck: &Struck) -> Result<u64> {
    let listed = nft(&format!("list counter bridge fault{} dropped\n", struck.id));
    nft(&format!("delete table bridge fault{}\n", struck.id))?;
    let listed = listed?;
    let count = listed.split_whitespace().skip_while(|word| *word != "packets").nth(1);
    Ok(count.context("nft listed no counter")?.parse()?)
}

/// The names of a packet's fields, as seen from the target's host.
struct Way {
    direction: Direction,
    hook: &'static str,
    switch_port: &'static str,
    remote: &'static str,
    local_port: &'static str,
    remote_port: &'static str,
}

const WAYS: [Way; 2] = [
    Way {
        direction: Direction::Outbound,
        hook: "prerouting",
        switch_port: "iifname",
        remote: "ip daddr",
        local_port: "tcp sport",
        remote_port: "tcp dport",
    },
    Way {
        direction: Direction::Inbound,
        hook: "postrouting",
        switch_port: "oifname",
        remote: "ip saddr",
        local_port: "tcp dport",
        remote_port: "tcp sport",
    },
];

fn table(struck: &Struck, config: &MemberConfig) -> Option<String> {
    let (side, direction, share) = struck.fault.loss()?;
    let chains = WAYS.iter().filter(|way| direction.includes(way.direction)).map(|way| {
        let rules = |&host| rules(way, host, struck, (side, share), config);
        let rules: String = struck.machines.iter().map(rules).collect();
        format!("chain {0} {{ type filter hook {0} priority 0\n{rules}}}\n", way.hook)
    });
    let chains: String = chains.collect();
    Some(format!("table bridge fault{} {{\ncounter dropped {{}}\n{chains}}}\n", struck.id))
}

/// The two services on a host are told apart by port.
fn rules(
    way: &Way,
    host: MemberId,
    struck: &Struck,
    (side, share): (Side, f64),
    config: &MemberConfig,
) -> String {
    let Way { switch_port, remote, local_port, remote_port, .. } = way;
    let set = |listeners: &[Listener]| {
        let ports: Vec<_> =
            listeners.iter().map(|&kind| config.ports.of(kind).to_string()).collect();
        format!("{{ {} }}", ports.join(", "))
    };
    let watched = set(&[Listener::StoreClient, Listener::Api, Listener::Health]);
    let store_serves = set(&[Listener::StoreClient, Listener::StorePeer, Listener::StoreMesh]);
    let store_calls = set(&[Listener::StorePeer, Listener::StoreMesh]);
    let services = struck.fault.services();
    let owners = match services {
        [Service::Node] => {
            let tunnel = "ip protocol udp".to_owned();
            vec![format!("{local_port} != {store_serves} {remote_port} != {store_calls}"), tunnel]
        }
        [Service::Store] => {
            vec![format!("{local_port} {store_serves}"), format!("{remote_port} {store_calls}")]
        }
        _ => vec![String::new()],
    };
    let others = config.members().without(host).iter().map(|it| host_address(it).to_string());
    let others = Vec::from_iter(others).join(", ");
    let far_end = match side {
        Side::Cluster => format!("{remote} {{ {others} }}"),
        Side::Peers => format!("{remote} != {{ {others} }}"),
        Side::All => "ether type ip".to_owned(),
    };
    let at_host = format!("{switch_port} \"{host}\"");
    let mut rules = format!("{at_host} {remote} {LAB_ADDRESS} {local_port} {watched} accept\n");
    let losing = Some((share * f64::from(LOTS)) as u32).filter(|losing| *losing < LOTS);
    let by_chance = losing.map(|it| format!("numgen random mod {LOTS} < {it}")).unwrap_or_default();
    for owner in owners {
        rules += &format!("{at_host} {far_end} {owner} {by_chance} counter name dropped drop\n");
    }
    // Only the floating address is found by ARP.
    if side.includes(Side::Peers) && services.contains(&Service::Node) {
        rules += &format!("{at_host} ether type arp {by_chance} drop\n");
    }
    rules
}
