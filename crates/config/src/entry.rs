//! `[entry]`: how peers' packets reach the hosts of a routed network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Config, HostId};

/// What the peers know the node by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Layout {
    /// One address, which the network sends to one host at a time
    Routed,
    /// One address, which all hosts announce at once
    Anycast,
    /// The address of a TCP proxy in front of the hosts
    Proxy,
    /// The hosts' own addresses
    Own,
}

/// `[entry]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// What the peers know the node by.
    pub layout: Layout,
    /// The routed or anycast address, or the proxy's.
    pub address: Option<Ipv4Addr>,
    /// An IPv6 address that goes wherever the routed or anycast address does.
    pub address_v6: Option<Ipv6Addr>,
    /// Whether the network rewrites the routed address to the own address of the host that has it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub translated: bool,
    /// A program and its arguments, which has the network send the routed address to this host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub move_command: Vec<String>,
}

/// The flags of `picket init` that make the table.
#[derive(Clone, Default, clap::Args)]
pub struct EntryArgs {
    /// In a cloud or another routed network, in place of a floating address: what peers dial
    #[arg(long, value_name = "LAYOUT")]
    pub entry: Option<Layout>,
    /// The routed or anycast address, or the proxy's
    #[arg(long, value_name = "IP", requires = "entry")]
    pub entry_address: Option<Ipv4Addr>,
    /// An IPv6 address that goes wherever the routed or anycast address does
    #[arg(long, value_name = "IP", requires = "entry")]
    pub entry_address_v6: Option<Ipv6Addr>,
    /// The network rewrites the routed address to a host's own, as with an AWS Elastic IP
    #[arg(long, requires = "entry")]
    pub translated: bool,
    /// A program that moves the routed address to the host that runs it
    #[arg(long, value_name = "PROGRAM", requires = "entry")]
    pub move_command: Option<String>,
}

impl EntryArgs {
    /// The table as TOML, or nothing.
    pub(crate) fn render(&self) -> String {
        let Some(layout) = self.entry else { return String::new() };
        let (address, address_v6, translated) =
            (self.entry_address, self.entry_address_v6, self.translated);
        let move_command = Vec::from_iter(self.move_command.clone());
        let table =
            toml::to_string(&Entry { layout, address, address_v6, translated, move_command });
        format!(
            "# How peers' packets reach the hosts. Only move_command may differ between the files.\n\
             [entry]\n{}\n",
            table.expect("TOML has these types")
        )
    }
}

impl Config {
    /// The address that the network sends to one host at a time, if the layout has one.
    pub fn routed_address(&self) -> Option<Ipv4Addr> {
        self.entry.as_ref().filter(|entry| entry.layout == Layout::Routed)?.address
    }

    /// The address that the network spreads over the hosts, if the layout has one.
    pub fn anycast_address(&self) -> Option<Ipv4Addr> {
        self.entry.as_ref().filter(|entry| entry.layout == Layout::Anycast)?.address
    }

    /// Either of those two. Its connections outlast the host at which they enter.
    pub fn shared_address(&self) -> Option<Ipv4Addr> {
        self.routed_address().or(self.anycast_address())
    }

    /// The IPv6 address that goes with it.
    pub fn shared_address_v6(&self) -> Option<Ipv6Addr> {
        self.entry.as_ref()?.address_v6
    }

    /// Whether peers call through a TCP proxy.
    pub fn is_behind_proxy(&self) -> bool {
        self.entry.as_ref().is_some_and(|entry| entry.layout == Layout::Proxy)
    }

    /// The destination of peers' packets as they arrive at `host`, if there is an `[entry]`. Only a host itself knows
    /// whether its `bind` makes that another.
    pub fn arrival_address(&self, host: HostId) -> Option<Ipv4Addr> {
        let (entry, IpAddr::V4(own)) = (self.entry.as_ref()?, self.ip(host)) else { return None };
        Some(self.shared_address().filter(|_| !entry.translated).unwrap_or(own))
    }
}

pub(crate) fn check(config: &Config) -> Result<()> {
    let Some(entry) = &config.entry else { return Ok(()) };
    ensure!(
        config.cluster.floating_address.is_none(),
        "`[entry]` takes the place of the floating address; set `cluster.floating_address = \"none\"`"
    );
    let hosts = HostId::ALL.map(|host| config.announced_ip(host));
    ensure!(
        hosts.iter().all(|ip| ip.is_ipv4() && !ip.is_loopback()),
        "`[entry]` needs IPv4 addresses in `cluster.hosts`, and none on the loopback"
    );
    match (entry.layout, entry.address) {
        (Layout::Own, address) => ensure!(
            address.is_none(),
            "the layout \"own\" has no `entry.address`; `node.announce` takes public addresses"
        ),
        (layout, None) => ensure!(
            layout == Layout::Proxy && config.node.announce.is_some(),
            "`entry.address` (--entry-address) is missing; give the address that peers dial"
        ),
        (_, Some(ip)) => ensure!(
            !(hosts.contains(&ip.into())
                || ip.is_unspecified()
                || ip.is_loopback()
                || ip.is_multicast()
                || ip.is_broadcast()),
            "`entry.address` is {ip}; it must be one that peers can dial, and no host's own"
        ),
    }
    if let Some(ip) = entry.address_v6 {
        ensure!(
            config.shared_address().is_some() && !entry.translated,
            "`entry.address_v6` is for the layouts \"routed\" and \"anycast\" only, without `entry.translated`"
        );
        ensure!(
            !(ip.to_ipv4().is_some() || ip.is_multicast() || ip.is_unicast_link_local()),
            "`entry.address_v6` is {ip}; it must be one that peers can dial"
        );
    }
    ensure!(
        entry.layout == Layout::Routed || !entry.translated && entry.move_command.is_empty(),
        "`entry.translated` and `entry.move_command` are for the layout \"routed\" only"
    );
    ensure!(
        entry.move_command.first().is_none_or(|program| program.starts_with('/')),
        "`entry.move_command` must begin with a program's full path"
    );
    let dials = config.ports.dials();
    ensure!(
        *dials.start() >= 1024 && *dials.end() < u16::MAX,
        "`ports.first_dial` must be from 1024 to 65519"
    );
    for (key, port) in config.ports.by_key(true) {
        ensure!(
            !dials.contains(&port),
            "`ports.{key}` is {port}, which is among the 16 ports from `ports.first_dial`"
        );
    }
    Ok(())
}
