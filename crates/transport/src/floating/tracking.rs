//! What this host's own firewall remembers of the address.
//!
//! No reset passes when an instance ends, so the kernel tracks its connections for five days more.
//! When they come back to this host, their sequence numbers have moved on, and a stateful firewall
//! drops them as invalid. A connection that it does not know it picks up in mid-stream.

use std::net::{IpAddr, Ipv4Addr};
use std::{fs, io};

use crate::netlink::{Netlink, attribute, attributes, octets};

// From <linux/netfilter/nfnetlink_conntrack.h>.
const GET: u16 = 1 << 8 | 1;
const DELETE: u16 = 1 << 8 | 2;
const ORIGINAL_TUPLE: u16 = 1;
const ZONE: u16 = 18;
const TUPLE_ADDRESSES: u16 = 1;
const TUPLE_PORTS: u16 = 2;

/// A `struct nfgenmsg`.
fn head(address: IpAddr) -> [u8; 4] {
    [if address.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 } as u8, 0, 0, 0]
}

/// Deletes the tracked connections from and to `address`. Call it before any new one is made.
pub(super) fn forget(address: Ipv4Addr) -> io::Result<()> {
    forget_ports(address.into(), &[])
}

/// The same for those at one of these `ports`, if any are given.
pub(crate) fn forget_ports(address: IpAddr, ports: &[u16]) -> io::Result<()> {
    let tracked = fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_count");
    if !tracked.is_ok_and(|count| count.trim() != "0") {
        return Ok(());
    }
    let (kernel, head) = (Netlink::open(libc::NETLINK_NETFILTER)?, head(address));
    for entry in kernel.ask(GET, libc::NLM_F_DUMP, &head)? {
        let Some(request) = request_to_delete(&entry[head.len()..], address, ports) else {
            continue;
        };
        match kernel.ask(DELETE, libc::NLM_F_ACK, &request) {
            // It has just expired.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            outcome => drop(outcome?),
        }
    }
    Ok(())
}

/// `None` for another address's entry.
fn request_to_delete(entry: &[u8], address: IpAddr, ports: &[u16]) -> Option<Vec<u8>> {
    let find = |within, wanted| attributes(within).find(|(kind, _)| *kind == wanted).map(|it| it.1);
    let tuple = find(entry, ORIGINAL_TUPLE)?;
    attributes(find(tuple, TUPLE_ADDRESSES)?).find(|(_, end)| *end == octets(address))?;
    if !ports.is_empty() {
        let is_listed = |end: &[u8]| ports.iter().any(|port| end == port.to_be_bytes());
        attributes(find(tuple, TUPLE_PORTS)?).find(|(_, end)| is_listed(end))?;
    }
    let tuple = attribute(ORIGINAL_TUPLE | libc::NLA_F_NESTED as u16, tuple);
    let zone = find(entry, ZONE).map(|zone| attribute(ZONE, zone));
    Some([head(address).to_vec(), tuple, zone.unwrap_or_default()].concat())
}
