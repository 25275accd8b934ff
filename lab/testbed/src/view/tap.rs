//! The TCP packets that reach the lab, with the kernel's time of arrival.
//!
//! The kernel copies them into a shared ring, so capture costs the sender no wake-up.

use std::io;
use std::mem::offset_of;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroUsize;
use std::os::fd::AsRawFd;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use etherparse::icmpv4::{TYPE_TIMESTAMP_REPLY, TimestampMessage};
use etherparse::{Icmpv4Slice, Icmpv4Type, IpNumber, Ipv4HeaderSlice, TcpHeaderSlice};
use libc::{
    BPF_ABS, BPF_B, BPF_H, BPF_IND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX, BPF_MSH, BPF_RET, BPF_W,
    c_int, c_void,
};
use nix::errno::Errno;
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use crate::bpf::{jump, statement};
use crate::patience::wait_until;

/// The kernel hands a block over when it is full, or after this long.
const BLOCK_MS: u32 = 8;
const BLOCK_BYTES: usize = 65_536;
/// Eight seconds of packets at 400 payments a second, and over two at 5,000.
const BLOCKS: usize = 1024;
const RING_BYTES: usize = BLOCKS * BLOCK_BYTES;
/// What fits a block beside the kernel's headers.
const PACKET_BYTES: u32 = 65_280;

/// Keeps [`Answer`]s, and TCP packets but for those from these devices or ports, and those to these addresses.
fn filter(from_devices: &[u32], from_ports: &[u16], to_addresses: &[Ipv4Addr]) -> Vec<SockFilter> {
    let discard = statement(BPF_RET, 0);
    let discard_if = |value: u32| [jump(BPF_JMP | BPF_JEQ, value, 0, 1), discard];
    let mut program = vec![
        statement(BPF_LD | BPF_B | BPF_ABS, 9),
        jump(BPF_JMP | BPF_JEQ, libc::IPPROTO_ICMP as u32, 0, 5),
        statement(BPF_LDX | BPF_B | BPF_MSH, 0),
        statement(BPF_LD | BPF_B | BPF_IND, 0),
        jump(BPF_JMP | BPF_JEQ, TYPE_TIMESTAMP_REPLY.into(), 0, 1),
        statement(BPF_RET, PACKET_BYTES),
        discard,
        jump(BPF_JMP | BPF_JEQ, libc::IPPROTO_TCP as u32, 1, 0),
        discard,
        statement(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_IFINDEX) as u32),
    ];
    program.extend(from_devices.iter().flat_map(|&index| discard_if(index)));
    program.push(statement(BPF_LD | BPF_W | BPF_ABS, 16));
    program.extend(to_addresses.iter().flat_map(|&address| discard_if(address.into())));
    program.push(statement(BPF_LDX | BPF_B | BPF_MSH, 0)); // X is the length of the IP header.
    program.push(statement(BPF_LD | BPF_H | BPF_IND, 0));
    program.extend(from_ports.iter().flat_map(|&port| discard_if(port.into())));
    program.push(statement(BPF_RET, PACKET_BYTES));
    program.iter().map(|op| SockFilter::new(op.code, op.jt, op.jf, op.k)).collect()
}

pub(super) struct Captured<'a> {
    pub(super) at: Instant,
    /// A tunnel has none.
    pub(super) source_mac: Option<[u8; 6]>,
    pub(super) time_to_live: u8,
    pub(super) source: SocketAddrV4,
    pub(super) destination: SocketAddrV4,
    pub(super) tcp: TcpHeaderSlice<'a>,
    pub(super) data_bytes: u32,
    /// The data, less what of a very large packet did not fit.
    pub(super) data: &'a [u8],
}

/// A machine's answer to a request for its time.
pub(super) struct Answer {
    pub(super) at: Instant,
    pub(super) source: Ipv4Addr,
    pub(super) message: TimestampMessage,
}

pub(super) struct Tap {
    /// Those that [`drain`](Self::drain) has come across.
    pub(super) answers: Vec<Answer>,
    socket: Socket,
    ring: NonNull<c_void>,
    next_block: usize,
}

// SAFETY: the mapping belongs to the tap alone, and is not tied to a thread.
unsafe impl Send for Tap {}

impl Tap {
    /// Leaves out the packets from these devices or ports, and those to these addresses.
    pub(super) fn open(
        from_devices: &[u32],
        from_ports: &[u16],
        to_addresses: &[Ipv4Addr],
    ) -> Result<Self> {
        let ip = Protocol::from(c_int::from((libc::ETH_P_IP as u16).to_be()));
        let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(ip))
            .context("cannot capture packets, which needs CAP_NET_RAW")?;
        socket.attach_filter(&filter(from_devices, from_ports, to_addresses))?;
        let layout = libc::tpacket_req3 {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: BLOCKS as u32,
            tp_frame_size: BLOCK_BYTES as u32,
            tp_frame_nr: BLOCKS as u32,
            tp_retire_blk_tov: BLOCK_MS,
            tp_sizeof_priv: 0,
            tp_feature_req_word: 0,
        };
        set_option(&socket, libc::PACKET_VERSION, libc::tpacket_versions::TPACKET_V3 as c_int)?;
        set_option(&socket, libc::PACKET_RX_RING, layout)?;
        let length = NonZeroUsize::new(RING_BYTES).expect("the ring has blocks");
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: this maps the ring just made, at an address of the kernel's choice.
        let ring = unsafe { mmap(None, length, access, MapFlags::MAP_SHARED, &socket, 0) }?;
        let tap = Self { answers: Vec::new(), socket, ring, next_block: 0 };
        // The capture starts here. Until the ring was ready, the kernel counted packets as dropped.
        tap.dropped()?;
        Ok(tap)
    }

    /// Hands over each packet that the kernel has passed on since the last call. Returns how many
    /// the ring had no room for.
    pub(super) fn drain(&mut self, mut take: impl FnMut(Captured)) -> io::Result<u32> {
        let (clocks, mut answers) = (read_both_clocks(), Vec::new());
        while self.is_ours(self.next_block) {
            let (block, [status, packets, first]) = self.block(self.next_block);
            let mut offset = first.load(Ordering::Relaxed);
            for _ in 0..packets.swap(0, Ordering::Relaxed) {
                // SAFETY: the kernel leaves the block alone until its status is reset. Each packet
                // has a header, then the sender's address, and its bytes where the header says.
                let (header, link, bytes) = unsafe {
                    let frame = block.byte_add(offset as usize);
                    let header = &*frame.cast::<libc::tpacket3_hdr>();
                    let link = &*frame.byte_add(size_of_val(header)).cast::<libc::sockaddr_ll>();
                    let start = frame.byte_add(header.tp_net.into()).cast();
                    (header, link, std::slice::from_raw_parts(start, header.tp_snaplen as usize))
                };
                let at = arrival(header, clocks);
                answers.extend(parse_answer(bytes, at));
                parse(header, link, bytes, at).map(&mut take);
                offset += header.tp_next_offset;
            }
            status.store(libc::TP_STATUS_KERNEL, Ordering::Release);
            self.next_block = (self.next_block + 1) % BLOCKS;
        }
        self.answers.append(&mut answers);
        self.dropped()
    }

    /// Waits until the next [`drain`](Self::drain) will have every packet captured so far.
    pub(super) fn settle(&self) {
        let mut blocks = (self.next_block..self.next_block + BLOCKS).map(|index| index % BLOCKS);
        let Some(open) = blocks.find(|&index| !self.is_ours(index)) else { return };
        let (_, [_, packets, _]) = self.block(open);
        wait_until(Duration::MAX, || packets.load(Ordering::Acquire) == 0 || self.is_ours(open));
    }

    fn is_ours(&self, index: usize) -> bool {
        let (_, [status, ..]) = self.block(index);
        status.load(Ordering::Acquire) & libc::TP_STATUS_USER != 0
    }

    /// A block, with its status, its number of packets, and the offset of the first.
    fn block(&self, index: usize) -> (*mut c_void, &[AtomicU32; 3]) {
        // SAFETY: the block is inside the ring, and its header starts with those aligned words.
        unsafe {
            let block = self.ring.as_ptr().byte_add(index * BLOCK_BYTES);
            (block, &*block.byte_add(offset_of!(libc::tpacket_block_desc, hdr)).cast())
        }
    }

    fn dropped(&self) -> io::Result<u32> {
        let mut counts = libc::tpacket_stats { tp_packets: 0, tp_drops: 0 };
        let mut length = size_of_val(&counts) as libc::socklen_t;
        let (fd, option) = (self.socket.as_raw_fd(), libc::PACKET_STATISTICS);
        // SAFETY: the kernel writes at most `length` bytes to `counts`.
        Errno::result(unsafe {
            libc::getsockopt(fd, libc::SOL_PACKET, option, (&raw mut counts).cast(), &mut length)
        })?;
        Ok(counts.tp_drops)
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        // SAFETY: no reference into the ring outlives `drain`.
        unsafe { munmap(self.ring, RING_BYTES) }.ok();
    }
}

fn set_option<T>(socket: &Socket, option: c_int, value: T) -> Result<()> {
    let (fd, length) = (socket.as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes from `value`.
    let result = unsafe {
        libc::setsockopt(fd, libc::SOL_PACKET, option, (&raw const value).cast(), length)
    };
    Errno::result(result).map(drop).context("cannot set up the capture ring")
}

/// Packets are stamped with the wall clock, and the lab counts on the monotonic one.
fn read_both_clocks() -> (Instant, SystemTime) {
    loop {
        let clocks = (Instant::now(), SystemTime::now());
        if clocks.0.elapsed() < Duration::from_micros(20) {
            return clocks;
        }
    }
}

fn arrival(header: &libc::tpacket3_hdr, (now, wall_now): (Instant, SystemTime)) -> Instant {
    let stamp = UNIX_EPOCH + Duration::new(header.tp_sec.into(), header.tp_nsec);
    wall_now.duration_since(stamp).map_or_else(|ahead| now + ahead.duration(), |ago| now - ago)
}

fn parse_answer(bytes: &[u8], at: Instant) -> Option<Answer> {
    let ip =
        Ipv4HeaderSlice::from_slice(bytes).ok().filter(|ip| ip.protocol() == IpNumber::ICMP)?;
    let icmp = Icmpv4Slice::from_slice(bytes.get(ip.slice().len()..ip.total_len().into())?).ok()?;
    let Icmpv4Type::TimestampReply(message) = icmp.icmp_type() else { return None };
    Some(Answer { at, source: ip.source_addr(), message })
}

fn parse<'a>(
    header: &libc::tpacket3_hdr,
    link: &libc::sockaddr_ll,
    bytes: &'a [u8],
    at: Instant,
) -> Option<Captured<'a>> {
    let ip = Ipv4HeaderSlice::from_slice(bytes).ok().filter(|ip| ip.protocol() == IpNumber::TCP)?;
    let tcp = TcpHeaderSlice::from_slice(&bytes[ip.slice().len()..]).ok()?;
    let headers = ip.slice().len() + tcp.slice().len();
    Some(Captured {
        at,
        source_mac: link.sll_addr.first_chunk().copied().filter(|_| link.sll_halen == 6),
        time_to_live: ip.ttl(),
        source: SocketAddrV4::new(ip.source_addr(), tcp.source_port()),
        destination: SocketAddrV4::new(ip.destination_addr(), tcp.destination_port()),
        tcp,
        data_bytes: header.tp_len - headers as u32,
        data: &bytes[headers..],
    })
}
