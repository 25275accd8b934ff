//! A routed address that the network rewrites to its holder's own, and back, as an AWS Elastic IP.
//!
//! It keeps no state, so a connection survives a move. A user namespace refuses such rules in nftables.

use std::net::Ipv4Addr;
use std::sync::Arc;

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, Ipv4HeaderSlice};
use parking_lot::Mutex;

use crate::address::ROUTED_ADDRESS;

// Where the IP header has them.
const SOURCE: usize = 12;
const DESTINATION: usize = 16;

/// Has the own address of the host that the routed one leads to.
#[derive(Clone, Default)]
pub(super) struct Translation(Arc<Mutex<Option<Ipv4Addr>>>);

impl Translation {
    pub(super) fn lead_to(&self, holder: Ipv4Addr) {
        *self.0.lock() = Some(holder);
    }

    pub(super) fn leaving(&self, packet: &mut [u8]) {
        let holder = *self.0.lock();
        holder.and_then(|holder| rewrite(packet, SOURCE, [holder, ROUTED_ADDRESS]));
    }

    pub(super) fn arriving(&self, packet: &mut [u8]) {
        let holder = *self.0.lock();
        holder.and_then(|holder| rewrite(packet, DESTINATION, [ROUTED_ADDRESS, holder]));
    }
}

fn rewrite(packet: &mut [u8], at: usize, [old, new]: [Ipv4Addr; 2]) -> Option<()> {
    let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
    let (protocol, length) = (header.protocol(), header.slice().len());
    let (ip, body) = packet.split_at_mut(length);
    Some(&mut ip[at..at + 4]).filter(|it| **it == old.octets())?.copy_from_slice(&new.octets());
    sum_into(ip, 10, &[])?;
    match protocol {
        IpNumber::TCP => {
            let length = (body.len() as u16).to_be_bytes();
            sum_into(body, 16, &[&ip[SOURCE..SOURCE + 8], &[0, protocol.0], &length].concat())
        }
        IpNumber::ICMP => {
            // An error quotes a packet that went the other way.
            rewrite(body.get_mut(8..)?, SOURCE + DESTINATION - at, [old, new]);
            sum_into(body, 2, &[])
        }
        _ => None,
    }
}

fn sum_into(bytes: &mut [u8], at: usize, also: &[u8]) -> Option<()> {
    let (before, rest) = bytes.split_at_mut_checked(at)?;
    let (field, after) = rest.split_first_chunk_mut()?;
    let sum = Sum16BitWords::new().add_slice(also).add_slice(before).add_slice(after);
    *field = sum.ones_complement().to_ne_bytes();
    Some(())
}
