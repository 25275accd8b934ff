//! The device into which the kernel routes all that is sent from an inner address.

use std::io;
use std::net::Ipv4Addr;

use libc::{NLM_F_ACK, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};

use super::MTU;
use crate::netlink::{Netlink, attribute};
use crate::tun::Tun;

/// The number of our routing table.
const TABLE: u32 = 9_735;
/// Ahead of the rules that VPNs add, which would take every packet.
const RULE_PRIORITY: u32 = 97;
/// Room for a packet to every peer at once.
const QUEUED_PACKETS: u32 = 32_000;
// From <linux/fib_rules.h>.
const FRA_SRC: u16 = 2;
const FRA_PRIORITY: u16 = 6;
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

pub(super) fn open_device() -> io::Result<Tun> {
    let device = Tun::create("picket-tun")?;
    let link = [number(libc::IFLA_MTU, MTU as u32), number(libc::IFLA_TXQLEN, QUEUED_PACKETS)];
    bring_up(&Netlink::open(libc::NETLINK_ROUTE)?, device.index, &link.concat())?;
    Ok(device)
}

/// The route goes with the device of this `index`. The rules stay, and then match nothing.
pub(super) fn add_routes(index: u32, inner: impl Iterator<Item = Ipv4Addr>) -> io::Result<()> {
    let kernel = Netlink::open(libc::NETLINK_ROUTE)?;
    bring_up(&kernel, index, &[])?;
    let ask = |kind, flags, parts: &[Vec<u8>]| kernel.ask(kind, flags | NLM_F_ACK, &parts.concat());
    // The first part of each is a `struct rtmsg` or a `struct fib_rule_hdr`.
    let family = libc::AF_INET as u8;
    let (origin, scope) = (libc::RTPROT_STATIC, libc::RT_SCOPE_LINK);
    let route = [
        vec![family, 0, 0, 0, 0, origin, scope, libc::RTN_UNICAST, 0, 0, 0, 0],
        number(libc::RTA_TABLE, TABLE),
        number(libc::RTA_OIF, index),
    ];
    ask(libc::RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, &route)?;
    for address in inner {
        let rule = [
            vec![family, 0, 32, 0, 0, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0],
            attribute(FRA_SRC, &address.octets()),
            number(FRA_PRIORITY, RULE_PRIORITY),
            number(FRA_TABLE, TABLE),
        ];
        match ask(libc::RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL, &rule) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    Ok(())
}
