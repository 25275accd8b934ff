//! IPv6 packets, and the same as IPv4 packets, which is how the active's kernel has them.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV6};

use etherparse::tcp_option::KIND_MAXIMUM_SEGMENT_SIZE;
use etherparse::{
    IpNumber, Ipv4Header, Ipv4HeaderSlice, Ipv6Header, Ipv6HeaderSlice, TcpHeaderSlice, icmpv4,
    icmpv6,
};

use super::packets::{self, ICMP_HEADER_BYTES, Way};
use super::{MTU, segment};
use crate::backoff::TIME_TO_LIVE;

/// Every IPv6 path passes packets of the tunnel's size, so none has to be found out.
const ROOM: usize = MTU - Ipv6Header::LEN;
const LARGEST_MSS: u16 = (ROOM - etherparse::TcpHeader::MIN_LEN) as u16;

/// Its header, and what follows that.
pub(super) fn parse(packet: &[u8]) -> Option<(Ipv6HeaderSlice<'_>, &[u8])> {
    Some((Ipv6HeaderSlice::from_slice(packet).ok()?, &packet[Ipv6Header::LEN..]))
}

/// The node's end and the peer's, and the TCP segment.
pub(super) fn ends(packet: &[u8], way: Way) -> Option<([SocketAddrV6; 2], &[u8])> {
    let (ip, body) = parse(packet)?;
    let tcp =
        TcpHeaderSlice::from_slice(body).ok().filter(|_| ip.next_header() == IpNumber::TCP)?;
    let from = SocketAddrV6::new(ip.source_addr(), tcp.source_port(), 0, 0);
    let to = SocketAddrV6::new(ip.destination_addr(), tcp.destination_port(), 0, 0);
    Some((if let Way::Inbound = way { [to, from] } else { [from, to] }, body))
}

/// The node's end of a segment that it sends, or of one that it reports as undelivered.
pub(super) fn sender(packet: &[u8]) -> Option<SocketAddrV6> {
    let (ip, body) = parse(packet)?;
    let ([ours, _], _) = match (ip.next_header(), body.split_at_checked(ICMP_HEADER_BYTES)?) {
        (IpNumber::IPV6_ICMP, ([icmpv6::TYPE_DST_UNREACH, ..], quoted)) => {
            ends(quoted, Way::Inbound)?
        }
        _ => ends(packet, Way::Outbound)?,
    };
    (*ours.ip() == ip.source_addr()).then_some(ours)
}

fn wrap(body: &[u8], next_header: IpNumber, [from, to]: [Ipv6Addr; 2], hop_limit: u8) -> Vec<u8> {
    let (source, destination, payload_length) = (from.octets(), to.octets(), body.len() as u16);
    let ip = Ipv6Header {
        source,
        destination,
        payload_length,
        next_header,
        hop_limit,
        ..Ipv6Header::default()
    };
    [&ip.to_bytes(), body].concat()
}

/// A raw socket gives a `segment` without its IP header. This gives `take` packets that fit the tunnel.
pub(super) fn split(
    segment: &[u8],
    ends: [Ipv6Addr; 2],
    mut take: impl FnMut(&[u8]),
) -> Option<()> {
    packets::split_segment(segment, ROOM, |it| take(&wrap(it, IpNumber::TCP, ends, TIME_TO_LIVE)))
}

/// A peer's `segment`, as if `from` there. [`packets::translate`] gives it a destination and checksums.
pub(super) fn to_ipv4(segment: &[u8], from: Ipv4Addr) -> Option<Vec<u8>> {
    let length = segment.len().try_into().ok()?;
    let ip = Ipv4Header::new(length, TIME_TO_LIVE, IpNumber::TCP, from.octets(), [0; 4]).ok()?;
    let mut packet = [&ip.to_bytes(), segment].concat();
    limit_segments(&mut packet[ip.header_len()..])?;
    Some(packet)
}

/// One of the node's IPv4 packets, between these `ends`. Of its errors, only those that undo a backoff have a like.
pub(super) fn from_ipv4(packet: &[u8], ends @ [from, to]: [Ipv6Addr; 2]) -> Option<Vec<u8>> {
    let ip = Ipv4HeaderSlice::from_slice(packet).ok()?;
    let mut body = packet[ip.slice().len()..].to_vec();
    let (protocol, checksum_at) = match (ip.protocol(), body.split_at_checked(ICMP_HEADER_BYTES)?) {
        (IpNumber::TCP, _) => limit_segments(&mut body).map(|()| (IpNumber::TCP, 16))?,
        (
            IpNumber::ICMP,
            ([icmpv4::TYPE_DEST_UNREACH, icmpv4::CODE_DST_UNREACH_HOST, ..], quoted),
        ) => {
            let error =
                [icmpv6::TYPE_DST_UNREACH, icmpv6::CODE_DST_UNREACH_NO_ROUTE, 0, 0, 0, 0, 0, 0];
            body = [&error[..], &from_ipv4(quoted, [to, from])?].concat();
            (IpNumber::IPV6_ICMP, 2)
        }
        _ => return None,
    };
    let rest = [(body.len() as u32).to_be_bytes(), [0, 0, 0, protocol.0]].concat();
    packets::set_checksum(
        &mut body,
        checksum_at,
        &[&from.octets()[..], &to.octets(), &rest].concat(),
    )?;
    (body.len() <= ROOM).then(|| wrap(&body, protocol, ends, ip.ttl()))
}

/// Has the receiver of a handshake's `segment` leave room for the longer header.
fn limit_segments(segment: &mut [u8]) -> Option<()> {
    let tcp = TcpHeaderSlice::from_slice(segment).ok()?;
    if tcp.syn()
        && let Some(option) = segment::find(&tcp, KIND_MAXIMUM_SEGMENT_SIZE, tcp.slice().len())
    {
        let mss = segment[option].last_chunk_mut()?;
        *mss = u16::from_be_bytes(*mss).min(LARGEST_MSS).to_be_bytes();
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use etherparse::TcpOptionElement::MaximumSegmentSize;
    use etherparse::icmpv6::DestUnreachableCode::NoRoute;
    use etherparse::{Icmpv6Type, IpHeaders, PacketBuilder, PacketBuilderStep};

    use super::*;
    use crate::backoff::{WINDOW, too_large, unreachable};

    const NODE: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 7);
    const PEER: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 9, 0, 0, 0, 0, 1);
    const INNER: Ipv4Addr = Ipv4Addr::new(169, 254, 97, 100);
    const STAND_IN: Ipv4Addr = Ipv4Addr::new(0, 1, 2, 3);

    fn over_ipv6(from: Ipv6Addr, to: Ipv6Addr) -> PacketBuilderStep<IpHeaders> {
        PacketBuilder::ipv6(from.octets(), to.octets(), TIME_TO_LIVE)
    }

    fn call(ip: PacketBuilderStep<IpHeaders>, mss: u16) -> Vec<u8> {
        let (tcp, mut packet) = (ip.tcp(1, 2, 3, 4).syn(), Vec::new());
        tcp.options(&[MaximumSegmentSize(mss)]).unwrap().write(&mut packet, b"odd").unwrap();
        packet
    }

    #[test]
    fn a_handshake_has_each_end_send_what_fits_the_narrowest_path() {
        let ipv4 =
            |from: Ipv4Addr, to: Ipv4Addr| PacketBuilder::ipv4(from.octets(), to.octets(), 64);
        for (offered, passed) in [(1_440, 1_220), (536, 536)] {
            let ours = from_ipv4(&call(ipv4(INNER, STAND_IN), offered), [NODE, PEER]);
            assert_eq!(ours, Some(call(over_ipv6(NODE, PEER), passed)));
            let theirs = call(over_ipv6(PEER, NODE), offered);
            let mut theirs = to_ipv4(ends(&theirs, Way::Inbound).unwrap().1, STAND_IN).unwrap();
            packets::translate(&mut theirs, Way::Inbound, INNER).unwrap();
            assert_eq!(theirs, call(ipv4(STAND_IN, INNER), passed));
        }
    }

    #[test]
    fn the_error_that_undoes_a_backoff_quotes_the_peers_own_packet() {
        let (ours, theirs) = (SocketAddrV4::new(INNER, 9735), SocketAddrV4::new(STAND_IN, 2));
        let (mut quoted, mut expected) = (Vec::new(), Vec::new());
        over_ipv6(PEER, NODE).tcp(2, 9735, 77, WINDOW).write(&mut quoted, &[]).unwrap();
        let error = over_ipv6(NODE, PEER).icmpv6(Icmpv6Type::DestinationUnreachable(NoRoute));
        error.write(&mut expected, &quoted).unwrap();
        assert_eq!(sender(&expected), Some(SocketAddrV6::new(NODE, 9735, 0, 0)));
        assert_eq!(
            from_ipv4(&unreachable(ours, theirs, 77).unwrap(), [NODE, PEER]),
            Some(expected)
        );
        assert_eq!(from_ipv4(&too_large(ours, theirs, 77).unwrap(), [NODE, PEER]), None);
    }

    #[test]
    fn a_damaged_segment_is_refused_or_still_fits() {
        let whole =
            [&call(over_ipv6(PEER, NODE), 1_440)[Ipv6Header::LEN..], &[0xf5; 1_300]].concat();
        for (at, value) in (0..24).flat_map(|at| (0..=255).map(move |value| (at, value))) {
            let mut segment = whole.clone();
            segment[at] = value;
            for length in [at + 1, 24, segment.len()] {
                split(&segment[..length], [PEER, NODE], |packet| {
                    let segment = ends(packet, Way::Inbound).unwrap().1;
                    assert!(packet.len() <= MTU && to_ipv4(segment, STAND_IN).is_some());
                });
            }
        }
    }
}
