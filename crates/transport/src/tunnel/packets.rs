//! The packets that pass: TCP segments, and the ICMP errors that quote them.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, Ipv4HeaderSlice, TcpHeaderSlice, icmpv4};

use super::waiting::Arrival;
use super::{COPY_MARK, MTU};

pub(super) const ICMP_HEADER_BYTES: usize = 8;

#[derive(Clone, Copy)]
pub(super) enum Way {
    Inbound,
    Outbound,
}

impl Way {
    /// An error travels against the packet that it quotes. And to the peer, the ways are reversed.
    pub fn reversed(self) -> Self {
        match self {
            Self::Inbound => Self::Outbound,
            Self::Outbound => Self::Inbound,
        }
    }

    /// Where the node's address is in the IP header, and its port in the TCP header.
    fn offsets(self) -> (usize, usize) {
        match self {
            Self::Inbound => (16, 2),
            Self::Outbound => (12, 0),
        }
    }
}

/// The protocol, and the length of the header, of a packet that is no fragment.
fn header(packet: &[u8]) -> Option<(IpNumber, usize)> {
    let ip = Ipv4HeaderSlice::from_slice(packet).ok().filter(|ip| !ip.is_fragmenting_payload())?;
    Some((ip.protocol(), ip.slice().len()))
}

fn address(packet: &[u8], way: Way) -> Option<Ipv4Addr> {
    Some(Ipv4Addr::from(*packet.get(way.offsets().0..)?.first_chunk::<4>()?))
}

pub(super) fn source(packet: &[u8]) -> Option<Ipv4Addr> {
    header(packet).and(address(packet, Way::Outbound))
}

pub(super) fn destination(packet: &[u8]) -> Option<Ipv4Addr> {
    address(packet, Way::Inbound)
}

/// The sender and the header of a TCP segment.
pub(super) fn segment(packet: &[u8]) -> Option<(Ipv4Addr, TcpHeaderSlice<'_>)> {
    let (IpNumber::TCP, length) = header(packet)? else { return None };
    address(packet, Way::Outbound).zip(TcpHeaderSlice::from_slice(&packet[length..]).ok())
}

/// Names a connection on one path: our port, and the peer's end.
pub(super) type Ends = (u16, SocketAddrV4);

/// The connection and the header of a TCP segment.
pub(super) fn ends(packet: &[u8], way: Way) -> Option<(Ends, TcpHeaderSlice<'_>)> {
    let (ours, theirs) = (end_of_segment(packet, way)?, end_of_segment(packet, way.reversed())?);
    Some(((ours.port(), theirs), segment(packet)?.1))
}

/// Names an inbound segment, if it has data.
pub(super) fn arrival(packet: &[u8]) -> Option<Arrival> {
    let ((sender, tcp), ours) = (segment(packet)?, end_of_segment(packet, Way::Inbound)?);
    let (theirs, sequence) = (SocketAddrV4::new(sender, tcp.source_port()), tcp.sequence_number());
    has_data(packet, &tcp).then_some(Arrival { ours, theirs, sequence })
}

/// Whether anything follows `tcp`, the header of this [`segment`].
pub(super) fn has_data(packet: &[u8], tcp: &TcpHeaderSlice) -> bool {
    data_bytes(packet, tcp) > 0
}

/// How much does.
pub(super) fn data_bytes(packet: &[u8], tcp: &TcpHeaderSlice) -> u32 {
    header(packet).map_or(0, |(_, length)| (packet.len() - length - tcp.slice().len()) as u32)
}

/// Compares sequence numbers or timestamps, which wrap round.
pub(crate) fn is_after(one: u32, other: u32) -> bool {
    one.wrapping_sub(other).cast_signed() > 0
}

/// Call it before [`translate`], which mends the checksum.
pub(super) fn mark_as_copy(packet: &mut [u8]) {
    const TIME_TO_LIVE: usize = 8;
    packet[TIME_TO_LIVE] = COPY_MARK;
}

/// Whether it is a segment that only acknowledges, as a keepalive and its answer do.
pub(super) fn is_bare_ack(packet: &[u8]) -> bool {
    segment(packet).is_some_and(|(_, tcp)| {
        tcp.ack() && !(tcp.syn() || tcp.fin() || tcp.rst() || has_data(packet, &tcp))
    })
}

fn end_of_segment(packet: &[u8], way: Way) -> Option<SocketAddrV4> {
    let (IpNumber::TCP, length) = header(packet)? else { return None };
    let port = u16::from_be_bytes(*packet.get(length + way.offsets().1..)?.first_chunk()?);
    Some(SocketAddrV4::new(address(packet, way)?, port))
}

/// The node's end of the packet's connection, if the packet is of a kind that passes.
pub(super) fn our_end(packet: &[u8], way: Way) -> Option<SocketAddrV4> {
    let (IpNumber::ICMP, length) = header(packet)? else { return end_of_segment(packet, way) };
    let (icmp, quoted) = packet[length..].split_at_checked(ICMP_HEADER_BYTES)?;
    let end = end_of_segment(quoted, way.reversed())?;
    (icmp[0] == icmpv4::TYPE_DEST_UNREACH && *end.ip() == address(packet, way)?).then_some(end)
}

/// Gives the node's end another address. The checksums are made anew, since the kernel leaves them
/// unfinished in a segment that it has merged.
pub(super) fn translate(packet: &mut [u8], way: Way, address: Ipv4Addr) -> Option<()> {
    our_end(packet, way)?;
    let (protocol, _) = header(packet)?;
    let (ip, body) = readdress(packet, way, address)?;
    if protocol == IpNumber::ICMP {
        readdress(&mut body[ICMP_HEADER_BYTES..], way.reversed(), address)?;
        return set_checksum(body, 2, &[]);
    }
    let pseudo = [&ip[12..20], &[0, protocol.0], &(body.len() as u16).to_be_bytes()].concat();
    set_checksum(body, 16, &pseudo)
}

/// Returns the IP header, and what follows it.
fn readdress(packet: &mut [u8], way: Way, address: Ipv4Addr) -> Option<(&[u8], &mut [u8])> {
    let (ip, body) = packet.split_at_mut(header(packet)?.1);
    ip[way.offsets().0..][..4].copy_from_slice(&address.octets());
    set_checksum(ip, 10, &[])?;
    Some((ip, body))
}

pub(super) fn set_checksum(bytes: &mut [u8], at: usize, pseudo_header: &[u8]) -> Option<()> {
    bytes.get_mut(at..at + 2)?.fill(0);
    let sum = Sum16BitWords::new().add_slice(pseudo_header).add_slice(bytes).ones_complement();
    bytes[at..at + 2].copy_from_slice(&sum.to_ne_bytes());
    Some(())
}

/// Gives `take` the packet, in pieces that fit the tunnel if the kernel has merged it from several.
pub(super) fn split(packet: &[u8], mut take: impl FnMut(&[u8])) -> Option<()> {
    if packet.len() <= MTU {
        take(packet);
        return Some(());
    }
    let (IpNumber::TCP, length) = header(packet)? else { return None };
    let mut ip = Ipv4HeaderSlice::from_slice(packet).ok()?.to_header();
    split_segment(&packet[length..], MTU - length, |segment| {
        ip.total_len = (length + segment.len()) as u16;
        take(&[&ip.to_bytes(), segment].concat());
    })
}

/// The same for a `segment` without its IP header, in pieces of at most `room` bytes.
pub(super) fn split_segment(
    segment: &[u8],
    room: usize,
    mut take: impl FnMut(&[u8]),
) -> Option<()> {
    let mut tcp = TcpHeaderSlice::from_slice(segment).ok()?.to_header();
    if segment.len() <= room {
        take(segment);
        return Some(());
    }
    let (header, has_fin) = (tcp.header_len(), tcp.fin);
    let mut pieces = segment[header..].chunks(room - header).peekable();
    while let Some(data) = pieces.next() {
        tcp.fin = has_fin && pieces.peek().is_none();
        take(&[&tcp.to_bytes(), data].concat());
        let used = data.len() as u32 + u32::from(std::mem::take(&mut tcp.syn));
        tcp.sequence_number = tcp.sequence_number.wrapping_add(used);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use etherparse::{Icmpv4Type, PacketBuilder};

    use super::*;

    const PEER: [u8; 4] = [203, 0, 113, 9];
    const OUTER: [u8; 4] = [192, 0, 2, 1];
    const INNER: [u8; 4] = [169, 254, 97, 1];

    fn segment(from: [u8; 4], to: [u8; 4], sequence: u32, data: &[u8], fin: bool) -> Vec<u8> {
        let (mut packet, tcp) =
            (Vec::new(), PacketBuilder::ipv4(from, to, 9).tcp(1, 2, sequence, 3));
        if fin { tcp.fin() } else { tcp }.write(&mut packet, data).unwrap();
        packet
    }

    /// A router's answer to a segment from `ours`.
    fn too_big(ours: [u8; 4]) -> Vec<u8> {
        let kind = icmpv4::DestUnreachableHeader::FragmentationNeeded { next_hop_mtu: 900 };
        let ip = PacketBuilder::ipv4([198, 51, 100, 1], ours, 9);
        let (mut packet, quoted) = (Vec::new(), segment(ours, PEER, 0, &[], false));
        ip.icmpv4(Icmpv4Type::DestinationUnreachable(kind))
            .write(&mut packet, &quoted[..28])
            .unwrap();
        packet
    }

    #[test]
    fn a_merged_segment_becomes_the_segments_that_were_sent_to_the_inner_address() {
        let data: Vec<u8> = (0..1_501).map(|at| at as u8).collect();
        let mut pieces = Vec::new();
        split(&segment(PEER, OUTER, u32::MAX, &data, true), |piece| pieces.push(piece.to_vec()));
        pieces.iter_mut().for_each(|it| translate(it, Way::Inbound, INNER.into()).unwrap());
        let first = segment(PEER, INNER, u32::MAX, &data[..1_240], false);
        assert_eq!(pieces, [first, segment(PEER, INNER, 1_239, &data[1_240..], true)]);
    }

    #[test]
    fn an_error_is_translated_with_the_packet_that_it_quotes() {
        let mut error = too_big(OUTER);
        assert_eq!(our_end(&error, Way::Inbound), Some(SocketAddrV4::new(OUTER.into(), 1)));
        translate(&mut error, Way::Inbound, INNER.into()).unwrap();
        assert_eq!(error, too_big(INNER));
    }

    #[test]
    fn a_damaged_packet_is_refused_or_still_fits() {
        for whole in [too_big(OUTER), segment(PEER, OUTER, 0, &[0xf5; 1_300], true)] {
            for (at, value) in (0..56).flat_map(|at| (0..=255).map(move |value| (at, value))) {
                let mut packet = whole.clone();
                packet[at] = value;
                split(&packet, |piece| assert!(piece.len() <= MTU));
                for length in [at + 1, packet.len()] {
                    let packet = &mut packet.clone()[..length];
                    if translate(packet, Way::Inbound, INNER.into()).is_some() {
                        assert_eq!(our_end(packet, Way::Inbound).unwrap().ip().octets(), INNER);
                    }
                }
            }
        }
    }
}
