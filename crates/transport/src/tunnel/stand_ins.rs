//! To the active's sockets, a peer over IPv6 has an IPv4 address in 0.0.0.0/8: its *stand-in*.
//!
//! So holding ACKs, restoring sockets and probing peers are the same for both families. The log has
//! each connection's real address, and a successor gives that the same stand-in.

use std::borrow::Cow;
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::OnceLock;

use picket_log::priority::Mutex;

use super::ipv6;
use super::packets::{self, Way};
use super::waiting::MOST_PACKETS;

/// Workers take this lock, and not the tunnel's.
#[derive(Default)]
pub(crate) struct StandIns {
    /// The node's IPv6 address, if it has one.
    pub(super) outer: OnceLock<Ipv6Addr>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    stand_ins: HashMap<Ipv6Addr, Ipv4Addr>,
    /// With how many logged connections each has.
    real: HashMap<Ipv4Addr, (Ipv6Addr, usize)>,
    /// How many have been made since those without a connection were forgotten.
    made: usize,
    /// One that was forgotten gets the same again, so a flood of calls ends no handshake.
    choice: RandomState,
}

/// No packet on a network has such an address.
pub(crate) fn is_stand_in(address: Ipv4Addr) -> bool {
    address.octets()[0] == 0
}

impl StandIns {
    /// Whether the node has an IPv6 address behind the tunnel.
    pub fn are_used(&self) -> bool {
        self.outer.get().is_some()
    }

    pub fn of(&self, real: Ipv6Addr) -> Ipv4Addr {
        let table = &mut *self.table.lock();
        if let Some(&known) = table.stand_ins.get(&real) {
            return known;
        }
        if table.made >= MOST_PACKETS {
            table.real.retain(|_, (_, connections)| *connections > 0);
            table.stand_ins.retain(|_, stand_in| table.real.contains_key(stand_in));
            table.made = 0;
        }
        let chosen = |attempt: u64| table.choice.hash_one((real, attempt)) as u32 >> 8;
        let is_free = |it: &Ipv4Addr| !it.is_unspecified() && !table.real.contains_key(it);
        let free = (0..).map(chosen).map(Ipv4Addr::from).find(is_free).expect("millions are free");
        table.stand_ins.insert(real, free);
        table.real.insert(free, (real, 0));
        table.made += 1;
        free
    }

    pub fn real(&self, stand_in: Ipv4Addr) -> Option<Ipv6Addr> {
        is_stand_in(stand_in).then(|| self.table.lock().real.get(&stand_in).map(|it| it.0))?
    }

    /// The two belong together until as many [releases](Self::release), whatever they were taken for before.
    pub fn pin(&self, stand_in: Ipv4Addr, real: Ipv6Addr) {
        let table = &mut *self.table.lock();
        if table.stand_ins.get(&real) != Some(&stand_in) {
            table.stand_ins.insert(real, stand_in).map(|other| table.real.remove(&other));
            table.real.insert(stand_in, (real, 0)).map(|(other, _)| table.stand_ins.remove(&other));
        }
        table.real.entry(stand_in).and_modify(|(_, connections)| *connections += 1);
    }

    pub fn release(&self, stand_in: Ipv4Addr) {
        let table = &mut *self.table.lock();
        table.real.entry(stand_in).and_modify(|(_, count)| *count = count.saturating_sub(1));
    }

    /// A peer's packet as IPv4. One that only claims a stand-in is refused.
    pub(super) fn hide<'a>(&self, packet: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        match ipv6::ends(packet, Way::Inbound) {
            Some(([_, peer], segment)) if self.are_used() => {
                ipv6::to_ipv4(segment, self.of(*peer.ip())).map(Cow::Owned)
            }
            _ => packets::source(packet).filter(|&it| !is_stand_in(it)).map(|_| packet.into()),
        }
    }

    /// One of ours, as its peer is to get it.
    pub(super) fn reveal<'a>(&self, packet: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        match packets::destination(packet)? {
            to if is_stand_in(to) => {
                ipv6::from_ipv4(packet, [*self.outer.get()?, self.real(to)?]).map(Cow::Owned)
            }
            _ => Some(packet.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(number: usize) -> Ipv6Addr {
        Ipv6Addr::from(0x2001_0db8 << 96 | number as u128)
    }

    #[test]
    fn a_flood_of_callers_takes_bounded_room_and_no_connections_stand_in() {
        let all = StandIns::default();
        let [kept, ended] = [0, 1].map(|number| all.of(peer(number)));
        [(kept, 0), (kept, 0), (ended, 1)].into_iter().for_each(|(it, of)| all.pin(it, peer(of)));
        [kept, ended].into_iter().for_each(|it| all.release(it));
        (2..3 * MOST_PACKETS).for_each(|number| assert!(is_stand_in(all.of(peer(number)))));
        assert!(all.real(kept) == Some(peer(0)) && all.real(ended) != Some(peer(1)));
        let table = all.table.lock();
        assert!(table.real.len().max(table.stand_ins.len()) <= MOST_PACKETS + 1);
    }

    #[test]
    fn the_logs_stand_in_replaces_those_of_packets_that_came_first() {
        let all = StandIns::default();
        let [early, logged] = [0, 1].map(|number| all.of(peer(number)));
        all.pin(logged, peer(0));
        assert_eq!(
            (all.of(peer(0)), all.real(logged), all.real(early)),
            (logged, Some(peer(0)), None)
        );
        assert_ne!(all.of(peer(1)), logged);
    }

    #[test]
    fn no_ipv4_packet_passes_for_one_of_an_ipv6_peer() {
        let passes = |from| {
            let (ip, mut packet) = (etherparse::PacketBuilder::ipv4(from, [9; 4], 64), Vec::new());
            ip.tcp(1, 2, 3, 4).write(&mut packet, &[]).unwrap();
            StandIns::default().hide(&packet).is_some()
        };
        assert_eq!([[0, 1, 2, 3], [192, 0, 2, 1]].map(passes), [false, true]);
    }
}
