//! The second check, as a packet leaves its device. After the first, the kernel may keep it for
//! seconds while it asks for the next hop's hardware address.
//!
//! A table of this family shares no set with the others, so it has renewals of its own. It judges only
//! the tags that they have named, and so does nothing to a release that sends none.

use std::io;
use std::net::Ipv4Addr;

use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

use super::rules::{for_each_timeout, is_tagged, renew};

/// Where this table's renewals go. The first byte of one is 1 while the gate is parked, and an empty
/// one revokes its tag.
pub(super) const RENEWALS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// Far longer than a kernel asks for a neighbour.
const KNOWN_FOR: &str = "10m";

#[derive(PartialEq)]
pub(super) struct Device {
    index: usize,
    name: String,
}

impl Device {
    /// Some kernels bind a chain to the device and others to its name, so either's change makes a new one.
    fn chain(&self) -> String {
        format!("out{}_{}", self.index, hex::encode(&self.name))
    }
}

/// Those that have neighbours to ask for.
pub(super) fn devices() -> io::Result<Vec<Device>> {
    let without = InterfaceFlags::IFF_NOARP | InterfaceFlags::IFF_LOOPBACK;
    let with = getifaddrs()?.filter(|it| !it.flags.intersects(without));
    let devices = with.filter_map(|it| {
        Some(Device { index: it.address?.as_link_addr()?.ifindex(), name: it.interface_name })
    });
    Ok(devices.collect())
}

/// The rules for these `devices`. They remove the chains of any others from the table as it is `listed`.
pub(super) fn rules(devices: &[Device], listed: &str) -> io::Result<String> {
    let mut rules = common_rules();
    let chains = listed.split_whitespace().filter(|word| word.starts_with("out"));
    for gone in chains.filter(|&chain| devices.iter().all(|it| it.chain() != chain)) {
        rules += &format!("delete chain netdev picket {gone}\n");
    }
    for device @ Device { name, .. } in devices {
        if name.contains(['"', '*', '\\']) {
            return Err(io::Error::other(format!("`nft` cannot name the device {name:?}")));
        }
        rules += &hook(&device.chain(), name, "meta priority @known jump gate");
    }
    Ok(rules)
}

fn hook(chain: &str, device: &str, rule: &str) -> String {
    format!(
        "add chain netdev picket {chain} {{ type filter hook egress device \"{device}\" priority 0; }}
flush chain netdev picket {chain}
add rule netdev picket {chain} {rule}
"
    )
}

fn common_rules() -> String {
    let sets = ["known", "alive", "parked"].map(|set| {
        format!("add set netdev picket {set} {{ typeof meta priority; size 4096; flags dynamic, timeout; }}\n")
    });
    let renewals = for_each_timeout(|length, ms| {
        let alive = renew("alive", "meta priority", ms);
        format!("add rule netdev picket renew udp length {length} {alive} return\n")
    });
    let is_renewal = format!("{} ip daddr {RENEWALS} meta l4proto udp", is_tagged());
    let note = |set| format!("update @{set} {{ meta priority timeout {KNOWN_FOR} }}");
    format!(
        "add table netdev picket
{sets}add chain netdev picket gate
add chain netdev picket name
add chain netdev picket renew
flush chain netdev picket gate
flush chain netdev picket name
flush chain netdev picket renew
add rule netdev picket gate meta priority != @alive drop
add rule netdev picket gate meta priority != @parked accept
{bare_acks}add rule netdev picket gate drop
{renewals}add rule netdev picket renew delete @alive {{ meta priority }}
add rule netdev picket name @th,64,8 1 {parked}
add rule netdev picket name jump renew
add rule netdev picket name @th,64,8 0 delete @parked {{ meta priority }}
add rule netdev picket name {known}
add rule netdev picket name drop
{loopback}",
        sets = sets.concat(),
        bare_acks = accept_bare_acks(),
        parked = note("parked"),
        known = note("known"),
        loopback = hook("loopback", "lo", &format!("{is_renewal} jump name")),
    )
}

/// A parked instance's kernel goes on acknowledging, so that its peers do not back off.
fn accept_bare_acks() -> String {
    let rules = |words: usize| {
        [("ip", 20), ("ip6", 0)].map(|(family, header_bytes)| {
            let is_empty = format!("{family} length {} tcp doff {words}", header_bytes + 4 * words);
            format!("add rule netdev picket gate {is_empty} tcp flags & syn == 0 accept\n")
        })
    };
    (5..=15).flat_map(rules).collect()
}
