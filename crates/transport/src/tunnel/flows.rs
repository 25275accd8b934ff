//! At which host each channel peer's packets enter, where the address is at all of them.
//!
//! A connection's output waits in that host's *lane*. When the host is lost, the lane's packets leave
//! by another at once, but the answers are lost until the network has noticed. The first connection
//! that turns up elsewhere shows that it has. The rest are then spared their doubled timeouts.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use picket_entry::HOSTS;
use picket_log::Time;

use super::packets::{self, Ends, Way};
use super::waiting::MOST_PACKETS;
use crate::backoff::{doublings, unreachable};

/// A connection that leaves a host where others entered more lately has only been hashed anew.
const LEFT_AFTER: Duration = Duration::from_millis(100);
/// The largest peers answer keepalives more often, so a host where none enters may have no route.
const UNUSED_AFTER: Duration = Duration::from_secs(2);
/// A lane at whose host nothing enters keeps its output for no longer.
const KEPT_FOR: Duration = Duration::from_secs(3);

struct Flow {
    host: usize,
    /// Our last ACK, and so the start of what the peer may be sending in vain.
    acknowledged: Option<u32>,
}

pub(super) struct Flows {
    own: usize,
    inner: Ipv4Addr,
    flows: HashMap<Ends, Flow>,
    /// When a channel peer's packet last entered at each host.
    entered: [Time; HOSTS],
}

impl Flows {
    /// Those of an instance on host `own`, whose sockets have the address `inner`.
    pub fn new(own: usize, inner: Ipv4Addr) -> Self {
        Self { own, inner, flows: HashMap::new(), entered: Default::default() }
    }

    pub fn lane(&self, ends: Ends) -> usize {
        self.entered_at(ends).unwrap_or_else(|| self.usual_lane())
    }

    pub fn entered_at(&self, ends: Ends) -> Option<usize> {
        self.flows.get(&ends).map(|flow| flow.host)
    }

    /// That of handshakes, of strangers, and of peers that have not been heard. A router may take
    /// the address as a source only from the hosts to which it leads.
    fn usual_lane(&self) -> usize {
        let latest = (0..HOSTS).max_by_key(|&host| self.entered[host]).unwrap_or(self.own);
        if self.entered[latest] < self.entered[self.own] + UNUSED_AFTER { self.own } else { latest }
    }

    /// A channel peer's packet has entered at `host`. Returns the host that the network has left, if
    /// this shows one.
    pub fn handle_input(&mut self, ends: Ends, host: usize, now: Time) -> Option<usize> {
        if self.flows.len() >= MOST_PACKETS {
            self.flows.clear();
        }
        self.entered[host] = now;
        let flow = self.flows.entry(ends).or_insert(Flow { host, acknowledged: None });
        Some(std::mem::replace(&mut flow.host, host))
            .filter(|&before| now >= self.entered[before] + LEFT_AFTER)
    }

    /// Returns the packet's lane.
    pub fn handle_output(&mut self, packet: &[u8]) -> usize {
        let Some((ends, tcp)) = packets::ends(packet, Way::Outbound) else { return self.own };
        let lane = self.lane(ends);
        if tcp.syn() || tcp.rst() {
            self.flows.remove(&ends);
        } else if let Some(flow) = self.flows.get_mut(&ends) {
            flow.acknowledged = Some(tcp.acknowledgment_number());
        }
        lane
    }

    /// Forgets the connections that entered at `host`, and gives the errors that undo their backoff.
    pub fn leave(&mut self, host: usize, now: Time) -> Vec<Vec<u8>> {
        let times = doublings(now.since(self.entered[host]), Duration::ZERO) as usize;
        let error = |((port, theirs), flow): (Ends, Flow)| {
            unreachable(SocketAddrV4::new(self.inner, port), theirs, flow.acknowledged?).ok()
        };
        let errors = self.flows.extract_if(|_, flow| flow.host == host).filter_map(error);
        errors.flat_map(|error| vec![error; times]).collect()
    }

    /// Until when the output of `lane` got out and could be answered, if its exit `worked` until then.
    pub fn answerable_until(&self, lane: usize, worked: Time, now: Time) -> Time {
        worked.min(self.entered[lane]).max(now - KEPT_FOR)
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader};

    use super::*;

    const INNER: Ipv4Addr = Ipv4Addr::new(169, 254, 97, 100);

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(10_000 + ms)
    }

    fn ends(peer: u8) -> Ends {
        (9735, SocketAddrV4::new([192, 0, 2, peer].into(), 40_000))
    }

    fn to(peer: u8) -> PacketBuilderStep<TcpHeader> {
        PacketBuilder::ipv4(INNER.octets(), [192, 0, 2, peer], 64).tcp(9735, 40_000, 1, 512)
    }

    fn lane_of(flows: &mut Flows, segment: PacketBuilderStep<TcpHeader>) -> usize {
        let mut packet = Vec::new();
        segment.write(&mut packet, &[]).unwrap();
        flows.handle_output(&packet)
    }

    #[test]
    fn output_follows_its_connections_input_until_that_connection_ends() {
        let mut flows = Flows::new(0, INNER);
        flows.handle_input(ends(3), 0, at(0));
        for host in [2, 1] {
            assert_eq!(flows.handle_input(ends(1), host, at(0)), None);
            assert_eq!([1, 2].map(|peer| lane_of(&mut flows, to(peer).ack(7))), [host, 0]);
        }
        assert_eq!([to(1).rst(), to(1).ack(7)].map(|it| lane_of(&mut flows, it)), [1, 0]);
    }

    #[test]
    fn a_handshake_avoids_the_own_host_once_packets_enter_only_elsewhere() {
        let mut flows = Flows::new(0, INNER);
        for (peer, host, ms, lane) in
            [(1, 0, 0, 0), (2, 1, 1_000, 0), (2, 1, 2_000, 1), (1, 0, 2_500, 0)]
        {
            flows.handle_input(ends(peer), host, at(ms));
            assert_eq!(lane_of(&mut flows, to(9).syn()), lane);
        }
    }

    #[test]
    fn the_first_connection_to_leave_a_silent_host_hurries_the_others_there_once() {
        let mut flows = Flows::new(0, INNER);
        for (peer, host) in [(1, 2), (2, 2), (3, 1)] {
            flows.handle_input(ends(peer), host, at(0));
            lane_of(&mut flows, to(peer).ack(peer.into()));
        }
        assert_eq!(flows.answerable_until(2, at(600), at(700)), at(0));
        assert_eq!(flows.handle_input(ends(1), 0, at(700)), Some(2));
        let error = unreachable(SocketAddrV4::new(INNER, 9735), ends(2).1, 2).unwrap();
        assert_eq!(flows.leave(2, at(700)), [error.clone(), error]);
        assert_eq!(flows.handle_input(ends(2), 1, at(750)), None);
        assert_eq!(flows.answerable_until(2, at(9_000), at(9_000)), at(6_000));
    }
}
