//! The TCP packets that reach the lab, with the kernel's time of arrival.
//!
//! The kernel copies their first bytes into a shared ring, so capture costs the sender no wake-up.

use std::io;
use std::net::SocketAddrV4;
use std::num::NonZeroUsize;
use std::os::fd::AsRawFd;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use etherparse::{Ipv4HeaderSlice, TcpHeaderSlice};
use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_IND, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_JSET,
    BPF_LD, BPF_LDX, BPF_LEN, BPF_MISC, BPF_MSH, BPF_RET, BPF_RSH, BPF_TAX, BPF_X, c_int, c_void,
};
use nix::errno::Errno;
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use crate::bpf::{jump, statement};

const FRAME_BYTES: usize = 1024;
/// Over half a second of packets at 5,000 payments a second.
const FRAMES: usize = 65_536;
const BLOCK_BYTES: usize = 65_536;
const RING_BYTES: usize = FRAMES * FRAME_BYTES;

/// Keeps TCP packets that have the SYN flag or data.
const FILTER: [libc::sock_filter; 14] = [
    statement(BPF_LD | BPF_B | BPF_ABS, 9),
    jump(BPF_JMP | BPF_JEQ, libc::IPPROTO_TCP as u32, 0, 11),
    statement(BPF_LDX | BPF_B | BPF_MSH, 0), // X is the length of the IP header.
    statement(BPF_LD | BPF_B | BPF_IND, 13),
    jump(BPF_JMP | BPF_JSET, 0x02, 7, 0),
    statement(BPF_LD | BPF_B | BPF_IND, 12),
    statement(BPF_ALU | BPF_RSH, 2),
    statement(BPF_ALU | BPF_AND, 0x3c),
    statement(BPF_ALU | BPF_ADD | BPF_X, 0),
    statement(BPF_MISC | BPF_TAX, 0), // X is the length of both headers.
    statement(BPF_LD | BPF_LEN, 0),
    jump(BPF_JMP | BPF_JGT | BPF_X, 0, 0, 1),
    statement(BPF_RET, FRAME_BYTES as u32),
    statement(BPF_RET, 0),
];

pub(super) struct Captured<'a> {
    pub(super) at: Instant,
    pub(super) source_mac: [u8; 6],
    pub(super) time_to_live: u8,
    pub(super) source: SocketAddrV4,
    pub(super) destination: SocketAddrV4,
    pub(super) tcp: TcpHeaderSlice<'a>,
    pub(super) data_bytes: u32,
    /// The start of the data.
    pub(super) data: &'a [u8],
}

pub(super) struct Tap {
    socket: Socket,
    ring: NonNull<c_void>,
    next_frame: usize,
}

// SAFETY: the mapping belongs to the tap alone, and is not tied to a thread.
unsafe impl Send for Tap {}

impl Tap {
    pub(super) fn open() -> Result<Self> {
        let ip = Protocol::from(c_int::from((libc::ETH_P_IP as u16).to_be()));
        let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(ip))
            .context("cannot capture packets, which needs CAP_NET_RAW")?;
        socket.attach_filter(&FILTER.map(|op| SockFilter::new(op.code, op.jt, op.jf, op.k)))?;
        let layout = libc::tpacket_req {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: (RING_BYTES / BLOCK_BYTES) as u32,
            tp_frame_size: FRAME_BYTES as u32,
            tp_frame_nr: FRAMES as u32,
        };
        set_option(&socket, libc::PACKET_VERSION, libc::tpacket_versions::TPACKET_V2 as c_int)?;
        set_option(&socket, libc::PACKET_RX_RING, layout)?;
        let length = NonZeroUsize::new(RING_BYTES).expect("the ring has frames");
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: this maps the ring just made, at an address of the kernel's choice.
        let ring = unsafe { mmap(None, length, access, MapFlags::MAP_SHARED, &socket, 0) }?;
        let tap = Self { socket, ring, next_frame: 0 };
        // The capture starts here. Until the ring was ready, the kernel counted packets as dropped.
        tap.dropped()?;
        Ok(tap)
    }

    /// Hands over each packet captured since the last call. Returns how many the ring had no room
    /// for.
    pub(super) fn drain(&mut self, mut take: impl FnMut(Captured)) -> io::Result<u32> {
        let clocks = read_both_clocks();
        loop {
            // SAFETY: the frame is inside the ring, and starts with an aligned status word.
            let (frame, status) = unsafe {
                let frame = self.ring.as_ptr().byte_add(self.next_frame * FRAME_BYTES);
                (frame, AtomicU32::from_ptr(frame.cast()))
            };
            if status.load(Ordering::Acquire) & libc::TP_STATUS_USER == 0 {
                return self.dropped();
            }
            // SAFETY: the kernel leaves the frame alone until its status is reset. It holds a
            // header, then the sender's address, and the captured bytes where the header says.
            let (header, link, bytes) = unsafe {
                let header = &*frame.cast::<libc::tpacket2_hdr>();
                let link = &*frame.byte_add(size_of_val(header)).cast::<libc::sockaddr_ll>();
                let start = frame.byte_add(header.tp_net.into()).cast();
                (header, link, std::slice::from_raw_parts(start, header.tp_snaplen as usize))
            };
            if let Some(packet) = parse(header, link, bytes, clocks) {
                take(packet);
            }
            status.store(libc::TP_STATUS_KERNEL, Ordering::Release);
            self.next_frame = (self.next_frame + 1) % FRAMES;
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

fn parse<'a>(
    header: &libc::tpacket2_hdr,
    link: &libc::sockaddr_ll,
    bytes: &'a [u8],
    (now, wall_now): (Instant, SystemTime),
) -> Option<Captured<'a>> {
    // What comes out of the delaying device was captured on its way in.
    if link.sll_hatype == libc::ARPHRD_NONE {
        return None;
    }
    let ip = Ipv4HeaderSlice::from_slice(bytes).ok()?;
    let tcp = TcpHeaderSlice::from_slice(&bytes[ip.slice().len()..]).ok()?;
    let headers = ip.slice().len() + tcp.slice().len();
    let stamp = UNIX_EPOCH + Duration::new(header.tp_sec.into(), header.tp_nsec);
    Some(Captured {
        at: wall_now
            .duration_since(stamp)
            .map_or_else(|ahead| now + ahead.duration(), |ago| now - ago),
        source_mac: *link.sll_addr.first_chunk()?,
        time_to_live: ip.ttl(),
        source: SocketAddrV4::new(ip.source_addr(), tcp.source_port()),
        destination: SocketAddrV4::new(ip.destination_addr(), tcp.destination_port()),
        tcp,
        data_bytes: header.tp_len - headers as u32,
        data: &bytes[headers..],
    })
}
