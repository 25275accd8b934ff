//! Changing a TCP header in place. [`translate`](packets::translate) then mends the checksums.

use std::ops::Range;

use etherparse::tcp_option::{KIND_NOOP, KIND_SELECTIVE_ACK, KIND_TIMESTAMP};
use etherparse::{Ipv4HeaderSlice, TcpHeaderSlice};

use super::holds::Key;
use super::packets::{self, Way, is_after};

// Offsets in the IP header, and in the TCP header.
const TOTAL_LENGTH: usize = 2;
const SEQUENCE: usize = 4;
const ACKNOWLEDGED: usize = 8;
const FLAGS: usize = 13;
const WINDOW: usize = 14;

const FIN: u8 = 0x01;
const SYN: u8 = 0x02;
const RST: u8 = 0x04;
const ACK: u8 = 0x10;

pub(super) struct Segment<'a> {
    packet: &'a mut [u8],
    /// Where these are in the packet.
    header: Range<usize>,
    timestamps: Option<usize>,
    sack: Option<Range<usize>>,
}

impl<'a> Segment<'a> {
    pub fn of(packet: &'a mut [u8], way: Way) -> Option<(Key, Self)> {
        let (inner, (ends, tcp)) =
            (*packets::our_end(packet, way)?.ip(), packets::ends(packet, way)?);
        let start = Ipv4HeaderSlice::from_slice(packet).ok()?.slice().len();
        let header = start..start + tcp.slice().len();
        let (timestamps, sack) =
            (find(&tcp, KIND_TIMESTAMP, header.end), find(&tcp, KIND_SELECTIVE_ACK, header.end));
        let timestamps = timestamps.map(|option| option.start + 2);
        Some(((inner, ends), Self { packet, header, timestamps, sack }))
    }

    fn number(&self, at: usize) -> u32 {
        u32::from_be_bytes(*self.packet[at..].first_chunk().expect("the header was parsed"))
    }

    fn set_number(&mut self, at: usize, number: u32) {
        self.packet[at..][..4].copy_from_slice(&number.to_be_bytes());
    }

    fn flags(&self) -> u8 {
        self.packet[self.header.start + FLAGS]
    }

    pub fn is_syn(&self) -> bool {
        self.flags() & SYN != 0
    }

    /// Whether it is from the middle or the orderly end of a connection.
    pub fn is_ordinary(&self) -> bool {
        self.flags() & (SYN | RST | ACK) == ACK
    }

    pub fn is_bare(&self) -> bool {
        self.length() == 0
    }

    pub fn has_sack(&self) -> bool {
        self.sack.is_some()
    }

    fn length(&self) -> u32 {
        (self.packet.len() - self.header.end) as u32 + u32::from(self.flags() & FIN != 0)
    }

    /// The sequence number that follows it.
    pub fn end(&self) -> u32 {
        self.number(self.header.start + SEQUENCE).wrapping_add(self.length())
    }

    pub fn acknowledged(&self) -> u32 {
        self.number(self.header.start + ACKNOWLEDGED)
    }

    /// Also adds `widening` to the window's field.
    pub fn set_acknowledged(&mut self, acknowledged: u32, widening: u32) {
        self.set_number(self.header.start + ACKNOWLEDGED, acknowledged);
        let field = &mut self.packet[self.header.start + WINDOW..][..2];
        let window = u32::from(u16::from_be_bytes([field[0], field[1]])).saturating_add(widening);
        field.copy_from_slice(&u16::try_from(window).unwrap_or(u16::MAX).to_be_bytes());
    }

    /// The sender's own, and its echo.
    pub fn timestamps(&self) -> Option<(u32, u32)> {
        self.timestamps.map(|at| (self.number(at), self.number(at + 4)))
    }

    pub fn set_timestamps(&mut self, own: u32, echo: u32) {
        if let Some(at) = self.timestamps {
            self.set_number(at, own);
            self.set_number(at + 4, echo);
        }
    }

    /// Blanks a SACK whose first block ends within the ACK (RFC 2883).
    pub fn drop_report_of_duplicate(&mut self) {
        let Some(option) = self.sack.clone() else { return };
        if !is_after(self.number(option.start + 6), self.acknowledged()) {
            self.packet[option].fill(KIND_NOOP);
            self.sack = None;
        }
    }

    /// The same ACK with no data, at this `sequence` number.
    pub fn bare_copy(&self, sequence: u32) -> Vec<u8> {
        let mut copy = self.packet[..self.header.end].to_vec();
        copy[TOTAL_LENGTH..][..2].copy_from_slice(&(self.header.end as u16).to_be_bytes());
        copy[self.header.start + SEQUENCE..][..4].copy_from_slice(&sequence.to_be_bytes());
        copy[self.header.start + FLAGS] = ACK;
        copy
    }
}

/// Where a well-formed option of this `kind` is, in a header that ends at `end`.
pub(super) fn find(tcp: &TcpHeaderSlice, kind: u8, end: usize) -> Option<Range<usize>> {
    let mut options = tcp.options_iterator();
    loop {
        let before = options.rest();
        options.next()?.ok()?;
        if before[0] == kind {
            return Some(end - before.len()..end - options.rest().len());
        }
    }
}
