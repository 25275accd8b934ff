//! Undoing a peer's TCP backoff with ICMP errors (RFC 6069).

use std::io;
use std::net::SocketAddrV4;
use std::time::Duration;

use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{Icmpv4Type, PacketBuilder};

pub const TIME_TO_LIVE: u8 = 64;
/// A firewall takes this, scaled, as our window.
pub const WINDOW: u16 = 512;
/// What Linux adds to a round trip before it first retransmits, at least.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// Linux's wait stops growing at two minutes.
const MOST_DOUBLINGS: u32 = 9;

/// How often a peer that is `round_trip` away may have doubled its wait to retransmit.
pub fn doublings(dark_for: Duration, round_trip: Duration) -> u32 {
    let timeouts = dark_for.div_duration_f64(LEAST_TIMEOUT + round_trip) as u32;
    timeouts.saturating_add(1).ilog2().min(MOST_DOUBLINGS)
}

/// The ICMP error that reports the peer's segment at `sequence` as undelivered.
pub fn unreachable(ours: SocketAddrV4, theirs: SocketAddrV4, sequence: u32) -> io::Result<Vec<u8>> {
    error(DestUnreachableHeader::Host, (ours, theirs), sequence)
}

/// The one that has the peer send it again in packets of the least size that every path must pass.
pub fn too_large(ours: SocketAddrV4, theirs: SocketAddrV4, sequence: u32) -> io::Result<Vec<u8>> {
    let kind = DestUnreachableHeader::FragmentationNeeded { next_hop_mtu: 576 };
    error(kind, (ours, theirs), sequence)
}

fn error(
    kind: DestUnreachableHeader,
    (ours, theirs): (SocketAddrV4, SocketAddrV4),
    sequence: u32,
) -> io::Result<Vec<u8>> {
    let (mut undelivered, mut report) = (Vec::new(), Vec::new());
    PacketBuilder::ipv4(theirs.ip().octets(), ours.ip().octets(), TIME_TO_LIVE)
        .tcp(theirs.port(), ours.port(), sequence, WINDOW)
        .write(&mut undelivered, &[])
        .map_err(io::Error::other)?;
    PacketBuilder::ipv4(ours.ip().octets(), theirs.ip().octets(), TIME_TO_LIVE)
        .icmpv4(Icmpv4Type::DestinationUnreachable(kind))
        .write(&mut report, &undelivered)
        .map_err(io::Error::other)?;
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_near_peer_has_backed_off_more_often_than_a_far_one() {
        let ms = Duration::from_millis;
        let by_distance = |dark| [30, 120, 450].map(|away| doublings(ms(dark), ms(away)));
        let expected = [[0, 0, 0], [2, 2, 1], [5, 4, 3], [9, 9, 9]];
        assert_eq!([200, 1_250, 8_250, u64::MAX].map(by_distance), expected);
    }
}
