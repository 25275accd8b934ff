//! Reading a TCP connection's state from the kernel, and giving it to another (`TCP_REPAIR`).

use std::io::{self, Write};
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use libc::c_int;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, Socket};

use crate::socket::{Offsets, set_send_room, unread_bytes};
use crate::tcp_options::{get, set};
use crate::tunnel::MTU;

// From <linux/tcp.h>.
const REPAIR_ON: c_int = 1;
const REPAIR_OFF_WITHOUT_PROBE: c_int = -1;
const NO_QUEUE: c_int = 0;
const RECEIVE_QUEUE: c_int = 1;
const SEND_QUEUE: c_int = 2;
const HAS_TIMESTAMPS: u8 = 1;
const HAS_SACK: u8 = 2;
const HAS_WINDOW_SCALE: u8 = 4;
// The kinds of TCP's options.
const MSS: u32 = 2;
const WINDOW_SCALE: u32 = 3;
const SACK_PERMITTED: u32 = 4;
const TIMESTAMPS: u32 = 8;

/// The most that `TCP_MAXSEG` accepts.
const LARGEST_MSS: u16 = 32_767;
/// No window is logged. These serve until the first segment each way.
const SEND_WINDOW_BYTES: u32 = 14_600;
const RECEIVE_WINDOW_BYTES: u32 = 65_535;
/// A new socket takes this much output. For more it gets a buffer of a fixed size, at least the second.
const USUAL_QUEUE_BYTES: usize = 8 << 10;
const QUEUE_ROOM_BYTES: usize = 1 << 20;

/// What the two kernels agreed on, and how far apart they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Negotiated {
    mss: u16,
    /// As `tcpi_options`.
    options: u8,
    /// The peer's in the low four bits, and ours in the high.
    window_scales: u8,
    round_trip_ms: u16,
}

/// The upper half of a connection's TCP timestamp, so that one step is 65.5 s.
///
/// A peer drops segments whose timestamp is behind the last that it saw (RFC 7323). Hosts' clocks
/// play no part: a session is logged at least once a minute, and its successor leaps well past that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock(u16);

/// A connection's TCP timestamp at a known moment.
#[derive(Clone, Copy)]
pub(crate) struct Timestamps(u32, Instant);

impl Clock {
    /// About 17 minutes on.
    pub fn for_successor(self) -> Self {
        Self(self.0.wrapping_add(16))
    }

    /// About 52 minutes on. The peer may acknowledge a stream's logged output with the echo of a
    /// predecessor's timestamp, and Linux takes one of up to 36 minutes for a round trip.
    pub fn for_successor_of_stream(self) -> Self {
        Self(self.0.wrapping_add(48))
    }
}

impl Timestamps {
    /// Up to four minutes after `clock`, so that two successors of one log can tell their echoes apart.
    pub fn starting_at(clock: Clock) -> Self {
        let extra_ms = 2 * rand::random_range(0..1 << 17);
        Self((u32::from(clock.0) << 16).wrapping_add(extra_ms), Instant::now())
    }

    /// Whether this instance may have sent `timestamp`. Zero stands for none.
    pub fn includes(self, timestamp: u32) -> bool {
        /// The kernel's clock may tick a little sooner.
        const SLACK_MS: u32 = 50;
        timestamp != 0
            && timestamp.wrapping_sub(self.0) <= self.now().wrapping_sub(self.0) + SLACK_MS
    }

    pub fn now(self) -> u32 {
        self.0.wrapping_add(self.1.elapsed().as_millis() as u32)
    }

    pub fn clock(self) -> Clock {
        Clock((self.now() >> 16) as u16)
    }
}

impl Negotiated {
    pub fn has_timestamps(self) -> bool {
        self.options & HAS_TIMESTAMPS != 0
    }

    pub fn our_window_scale(self) -> u8 {
        if self.options & HAS_WINDOW_SCALE != 0 { self.window_scales >> 4 } else { 0 }
    }

    /// How much data fits one of our segments behind the tunnel.
    pub fn segment_bytes(self) -> usize {
        const HEADER_BYTES: usize = 40;
        const TIMESTAMP_BYTES: usize = 12;
        /// The least that Linux accepts.
        const LEAST_MSS: usize = 48;
        usize::from(self.mss).clamp(LEAST_MSS, MTU - HEADER_BYTES) - TIMESTAMP_BYTES
    }

    pub fn round_trip(self) -> Duration {
        Duration::from_millis(self.round_trip_ms.into())
    }

    /// False if the connection has something that [`restore`] cannot give it again, such as
    /// timestamps in microseconds. ECN may lapse: its marks are then merely not echoed.
    pub fn can_be_restored(self) -> bool {
        const MICROSECONDS: u8 = 64;
        self.options & MICROSECONDS == 0
    }
}

/// Gives the sequence numbers of the next byte that the program will write, and of the next that
/// it will read. Call it before the first write: a socket in repair mode sends nothing.
pub(crate) fn capture(socket: BorrowedFd) -> io::Result<(Offsets, Negotiated, Timestamps)> {
    set(socket, libc::TCP_REPAIR, &REPAIR_ON)?;
    let offsets = read_offsets(socket);
    // Only in repair mode is this the peer's own limit.
    let mss = get::<c_int>(socket, libc::TCP_MAXSEG);
    leave_repair_mode(socket)?;
    let info: libc::tcp_info = get(socket, libc::TCP_INFO)?;
    let negotiated = Negotiated {
        mss: mss? as u16,
        options: info.tcpi_options,
        window_scales: info.tcpi_snd_rcv_wscale,
        round_trip_ms: u16::try_from(info.tcpi_rtt / 1_000).unwrap_or(u16::MAX),
    };
    Ok((offsets?, negotiated, Timestamps(get(socket, libc::TCP_TIMESTAMP)?, Instant::now())))
}

fn read_offsets(socket: BorrowedFd) -> io::Result<Offsets> {
    set(socket, libc::TCP_REPAIR_QUEUE, &SEND_QUEUE)?;
    let sent = get(socket, libc::TCP_QUEUE_SEQ)?;
    set(socket, libc::TCP_REPAIR_QUEUE, &RECEIVE_QUEUE)?;
    loop {
        let (next, unread): (u32, _) = (get(socket, libc::TCP_QUEUE_SEQ)?, unread_bytes(socket)?);
        // More may arrive while we look.
        if next == get::<u32>(socket, libc::TCP_QUEUE_SEQ)? {
            return Ok(Offsets { sent, received: next.wrapping_sub(unread) });
        }
    }
}

/// Makes a new `socket` our end of a connection. It sends nothing, and `local` need not be on this
/// host yet. The kernel takes the `unacknowledged` bytes, which end at the `offsets`, as sent.
pub(crate) fn restore(
    socket: &Socket,
    (local, remote): (SocketAddrV4, SocketAddrV4),
    (offsets, unacknowledged): (Offsets, &[u8]),
    (tcp, timestamps): (Negotiated, Timestamps),
) -> io::Result<()> {
    let fd = socket.as_fd();
    set(fd, libc::TCP_REPAIR, &REPAIR_ON)?;
    let first = offsets.sent.wrapping_sub(unacknowledged.len() as u32);
    for (queue, sequence) in [(SEND_QUEUE, first), (RECEIVE_QUEUE, offsets.received)] {
        set(fd, libc::TCP_REPAIR_QUEUE, &queue)?;
        set(fd, libc::TCP_QUEUE_SEQ, &sequence)?;
    }
    // The repair option alone would leave segments at 536 bytes.
    socket.set_tcp_mss(tcp.mss.min(LARGEST_MSS).into())?;
    socket.set_ip_transparent_v4(true)?;
    socket.bind(&local.into())?;
    socket.connect(&remote.into())?;
    // A transparent socket would go on sending after the address has gone.
    socket.set_ip_transparent_v4(false)?;

    let scales = u32::from(tcp.window_scales & 15) | u32::from(tcp.window_scales >> 4) << 16;
    // Connecting has chosen a scale of its own, so a peer that scales nothing needs the zeros set.
    let always = [[WINDOW_SCALE, scales], [MSS, tcp.mss.into()]];
    let optional = [(HAS_SACK, [SACK_PERMITTED, 0]), (HAS_TIMESTAMPS, [TIMESTAMPS, 0])];
    let agreed = optional.into_iter().filter(|(flag, _)| tcp.options & flag != 0);
    let options: Vec<_> = agreed.map(|(_, option)| option).chain(always).collect();
    set(fd, libc::TCP_REPAIR_OPTIONS, &options[..])?;
    // The low bit would select a clock in microseconds.
    set(fd, libc::TCP_TIMESTAMP, &(timestamps.now() & !1))?;
    let next = offsets.received;
    // As `struct tcp_repair_window`.
    let window =
        [next.wrapping_sub(1), SEND_WINDOW_BYTES, SEND_WINDOW_BYTES, RECEIVE_WINDOW_BYTES, next];
    set(fd, libc::TCP_REPAIR_WINDOW, &window)?;
    if unacknowledged.len() > USUAL_QUEUE_BYTES {
        set_send_room(socket, QUEUE_ROOM_BYTES.max(2 * unacknowledged.len()))?;
    }
    set(fd, libc::TCP_REPAIR_QUEUE, &SEND_QUEUE)?;
    Write::write_all(&mut &*socket, unacknowledged)?;
    leave_repair_mode(fd)
}

fn leave_repair_mode(socket: BorrowedFd) -> io::Result<()> {
    set(socket, libc::TCP_REPAIR_QUEUE, &NO_QUEUE)?;
    set(socket, libc::TCP_REPAIR, &REPAIR_OFF_WITHOUT_PROBE)?;
    // Leaving clears this, and a listener could then not bind the port.
    SockRef::from(&socket).set_reuse_address(true)
}
