//! A program on one of the hosts may call the node, as a proxy or an onion service there does.
//!
//! The active's kernel takes no packet from its own address through the tunnel. So such a caller has
//! an *alias*, which is the same on every host, like the inner addresses.

use std::net::{IpAddr, Ipv4Addr};

use picket_entry::HOSTS;

use super::Access;
use super::packets::{self, Way};

struct Alias {
    alias: Ipv4Addr,
    real: Ipv4Addr,
    /// The host, if it calls its own relay. No other relay can answer that.
    only_at: Option<usize>,
}

fn aliases(access: &[Option<Access>; HOSTS]) -> impl Iterator<Item = Alias> {
    let of_host = |(host, access): (usize, &Option<Access>)| {
        let Access { relay, outer, .. } = access.as_ref()?;
        let IpAddr::V4(own) = relay.ip() else { return None };
        let alias = |(first, real, only_at): (u8, _, _)| Alias {
            alias: Ipv4Addr::new(169, 254, 97, first + host as u8),
            real,
            only_at,
        };
        Some([(11, own, Some(host)), (21, *outer, Some(host)), (31, own, None)].map(alias))
    };
    access.iter().enumerate().filter_map(of_host).flatten()
}

/// Gives the sender of a call's packet, which entered at `host`, its alias if it has one.
pub(super) fn hide(packet: &mut [u8], host: usize, access: &[Option<Access>; HOSTS]) -> Option<()> {
    let sender = *packets::our_end(packet, Way::Inbound.reversed())?.ip();
    let is_its = |it: &Alias| it.real == sender && it.only_at.is_none_or(|at| at == host);
    packets::translate(packet, Way::Inbound.reversed(), aliases(access).find(is_its)?.alias)
}

/// A packet for an alias, with the real address, and the host through which it must leave, if any.
pub(super) fn reveal(
    packet: &[u8],
    access: &[Option<Access>; HOSTS],
) -> Option<(Vec<u8>, Option<usize>)> {
    let to = packets::destination(packet).filter(Ipv4Addr::is_link_local)?;
    let (alias, mut packet) = (aliases(access).find(|it| it.alias == to)?, packet.to_vec());
    packets::translate(&mut packet, Way::Outbound.reversed(), alias.real)?;
    Some((packet, alias.only_at))
}
