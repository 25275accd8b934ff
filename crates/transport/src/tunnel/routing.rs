//! The devices into which the kernel routes all that is sent from an inner address, or by a detour.

use std::io;
use std::net::Ipv4Addr;

use libc::{NLM_F_ACK, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};

use super::MTU;
use crate::netlink::{Netlink, attribute};
use crate::tun::Tun;

/// The numbers of our routing tables.
const TUNNEL_TABLE: u32 = 9_735;
const DETOUR_TABLE: u32 = 9_736;
/// Ahead of the rules that VPNs add, which would take every packet.
const RULE_PRIORITY: u32 = 97;
/// Room for a packet to every peer at once.
const QUEUED_PACKETS: u32 = 32_000;
// From <linux/fib_rules.h>.
const FRA_SRC: u16 = 2;
const FRA_PRIORITY: u16 = 6;
const FRA_FWMARK: u16 = 10;
const FRA_TABLE: u16 = 15;
const FR_ACT_TO_TBL: u8 = 1;

pub(super) fn bring_up(kernel: &Netlink, device: u32, attributes: &[u8]) -> io::Result<()> {
    // A `struct ifinfomsg`.
    let up = libc::IFF_UP as u32;
    let head = [0, device, up, up].map(u32::to_ne_bytes).concat();
    kernel.ask(libc::RTM_SETLINK, NLM_F_ACK, &[&head, attributes].concat()).map(drop)
}

fn number(kind: u16, value: u32) -> Vec<u8> {
    attribute(kind, &value.to_ne_bytes())
}

pub(super) fn open_device(prefix: &str) -> io::Result<Tun> {
    let device = Tun::create(prefix)?;
    let link = [number(libc::IFLA_MTU, MTU as u32), number(libc::IFLA_TXQLEN, QUEUED_PACKETS)];
    bring_up(&Netlink::open(libc::NETLINK_ROUTE)?, device.index, &link.concat())?;
    Ok(device)
}

/// The route goes with the device of this `index`. The rules stay, and then match nothing.
pub(super) fn add_routes(index: u32, mut inner: impl Iterator<Item = Ipv4Addr>) -> io::Result<()> {
    let table = Table::leading_to(index, TUNNEL_TABLE)?;
    inner.try_for_each(|address| table.add_rule(address, &[]))
}

/// Has the host drop the packets from `address` that have the `mark`, whenever they have no detour. It
/// would otherwise send them with ACKs that nothing holds.
pub(super) fn add_dead_end(address: Ipv4Addr, mark: u32) -> io::Result<()> {
    let table = Table(Netlink::open(libc::NETLINK_ROUTE)?, DETOUR_TABLE);
    table.add_route(
        (libc::RT_SCOPE_UNIVERSE, libc::RTN_BLACKHOLE),
        &number(libc::RTA_PRIORITY, 1),
    )?;
    table.add_rule(address, &number(FRA_FWMARK, mark))
}

/// Leads those packets into the device of this `index`, for as long as that lasts.
pub(super) fn add_detour(index: u32) -> io::Result<()> {
    Table::leading_to(index, DETOUR_TABLE).map(drop)
}

struct Table(Netlink, u32);

impl Table {
    fn leading_to(device: u32, id: u32) -> io::Result<Self> {
        let table = Self(Netlink::open(libc::NETLINK_ROUTE)?, id);
        bring_up(&table.0, device, &[])?;
        table
            .add_route((libc::RT_SCOPE_LINK, libc::RTN_UNICAST), &number(libc::RTA_OIF, device))?;
        Ok(table)
    }

    /// For every destination.
    fn add_route(&self, (scope, kind): (u8, u8), more: &[u8]) -> io::Result<()> {
        // A `struct rtmsg`.
        let head = [libc::AF_INET as u8, 0, 0, 0, 0, libc::RTPROT_STATIC, scope, kind, 0, 0, 0, 0];
        let route = [&head, &number(libc::RTA_TABLE, self.1)[..], more].concat();
        self.0.ask(libc::RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK, &route).map(drop)
    }

    fn add_rule(&self, from: Ipv4Addr, more: &[u8]) -> io::Result<()> {
        let rule = [
            // A `struct fib_rule_hdr`.
            &[libc::AF_INET as u8, 0, 32, 0, 0, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0],
            &attribute(FRA_SRC, &from.octets())[..],
            &number(FRA_PRIORITY, RULE_PRIORITY),
            &number(FRA_TABLE, self.1),
            more,
        ];
        match self.0.ask(libc::RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL | NLM_F_ACK, &rule.concat()) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(()),
        }
    }
}
