//! A program on one of the hosts may call the node, as a proxy or an onion service there does.
//!
//! The active's kernel takes no packet from its own address through the tunnel. So such a caller has
//! an *alias*, which is the same on every host, like the inner addresses. Only the active knows its
//! host's further addresses, so a caller from one of those must connect again after a takeover.

use std::io;
use std::net::{IpAddr, Ipv4Addr};

use picket_entry::HOSTS;

use super::Access;
use super::packets::{self, Way};

/// Each host has so many aliases for its further addresses, and those of the first start here.
const FURTHER: usize = 40;
const FIRST_FURTHER: usize = 128;

#[derive(Clone, Copy)]
struct Alias {
    alias: Ipv4Addr,
    real: Ipv4Addr,
    /// The host, if no other relay can answer the caller.
    only_at: Option<usize>,
}

pub(super) struct Aliases {
    own: usize,
    /// All of this host's addresses.
    pub local: Vec<Ipv4Addr>,
    /// For those of them that have called, and have no alias that every host knows.
    further: Vec<Alias>,
}

fn alias(number: usize) -> Ipv4Addr {
    Ipv4Addr::new(169, 254, 97, number as u8)
}

pub(super) fn local_addresses() -> io::Result<Vec<Ipv4Addr>> {
    let interfaces = nix::ifaddrs::getifaddrs()?;
    Ok(interfaces.filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip())).collect())
}

impl Aliases {
    /// Those of an instance on host `own`.
    pub fn new(own: usize) -> Self {
        Self { own, local: Vec::new(), further: Vec::new() }
    }

    fn all(&self, access: &[Option<Access>; HOSTS]) -> impl Iterator<Item = Alias> {
        let of_host = |(host, access): (usize, &Option<Access>)| {
            let Access { relay, outer, .. } = access.as_ref()?;
            let IpAddr::V4(own) = relay.ip() else { return None };
            let known = [(11, own, Some(host)), (21, *outer, Some(host)), (31, own, None)];
            Some(known.map(|(first, real, only_at)| Alias {
                alias: alias(first + host),
                real,
                only_at,
            }))
        };
        access.iter().enumerate().filter_map(of_host).flatten().chain(self.further.iter().copied())
    }

    /// Gives the sender of a call's packet, which entered at `host`, its alias if it needs one.
    pub fn hide(
        &mut self,
        packet: &mut [u8],
        host: usize,
        access: &[Option<Access>; HOSTS],
    ) -> Option<()> {
        let sender = *packets::our_end(packet, Way::Inbound.reversed())?.ip();
        let is_its = |it: &Alias| it.real == sender && it.only_at.is_none_or(|at| at == host);
        let known = self.all(access).find(is_its);
        let alias = known.or_else(|| self.add(sender, host))?.alias;
        packets::translate(packet, Way::Inbound.reversed(), alias)
    }

    fn add(&mut self, real: Ipv4Addr, host: usize) -> Option<Alias> {
        let alias = alias(FIRST_FURTHER + self.own * FURTHER + self.further.len());
        let has_room = self.further.len() < FURTHER;
        let new = (has_room && self.local.contains(&real)).then_some(Alias {
            alias,
            real,
            only_at: Some(host),
        })?;
        self.further.push(new);
        Some(new)
    }

    /// A packet for an alias, with the real address, and the host through which it must leave, if any.
    pub fn reveal(
        &self,
        packet: &[u8],
        access: &[Option<Access>; HOSTS],
    ) -> Option<(Vec<u8>, Option<usize>)> {
        let to = packets::destination(packet).filter(Ipv4Addr::is_link_local)?;
        let (alias, mut packet) = (self.all(access).find(|it| it.alias == to)?, packet.to_vec());
        packets::translate(&mut packet, Way::Outbound.reversed(), alias.real)?;
        Some((packet, alias.only_at))
    }
}
