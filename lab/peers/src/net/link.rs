//! A socket behind a simulated stretch of network. Bytes wait out their delay here, in order.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::Shutdown;
use std::time::{Duration, Instant};

use socket2::Socket;

use super::socket;

/// How often a slow reader reads.
const SLOW_READ_PERIOD: Duration = Duration::from_millis(50);
/// A peer handles a chunk in one go, while its thread starts no payment.
const CHUNK_BYTES: usize = 4 << 10;

#[derive(Clone, Copy)]
pub(crate) struct Delay {
    /// The part of the round trip that is added here.
    pub round_trip: Duration,
    pub jitter: Duration,
    /// What the network itself takes each way, beyond the socket.
    pub network: Duration,
}

impl Delay {
    pub fn inbound(&self) -> Duration {
        self.round_trip / 2
    }

    /// One direction carries all the jitter, so that a round trip's extra is uniform.
    pub fn outbound(&self, rng: &mut impl rand::Rng) -> Duration {
        self.round_trip / 2 + self.jitter.mul_f64(rng.random())
    }
}

/// Bytes from the node. None means that the connection ended.
pub(crate) struct Chunk {
    due: Instant,
    pub arrived: Instant,
    pub bytes: Vec<u8>,
}

struct Parcel<Mark> {
    due: Instant,
    /// None means that the peer closes its side.
    bytes: Vec<u8>,
    marks: Vec<Mark>,
}

/// A `Mark` travels with outgoing bytes, and comes back when they are written.
pub(crate) struct Link<Mark> {
    pub socket: Socket,
    delay: Delay,
    /// No byte reaches the peer before this, which accounts for TCP's own handshake.
    first_delivery: Instant,
    inbound: VecDeque<Chunk>,
    outbound: VecDeque<Parcel<Mark>>,
    ended: bool,
    blocked: bool,
    read_limit: Option<u64>,
    next_read: Option<Instant>,
}

impl<Mark> Link<Mark> {
    pub fn new(socket: Socket, delay: Delay, first_delivery: Instant) -> Self {
        Self {
            socket,
            delay,
            first_delivery,
            inbound: VecDeque::new(),
            outbound: VecDeque::new(),
            ended: false,
            blocked: false,
            read_limit: None,
            next_read: None,
        }
    }

    pub fn set_read_limit(&mut self, bytes_per_s: Option<u64>) {
        if bytes_per_s.is_some() != self.read_limit.is_some() {
            // With a large buffer the kernel would do the reading, and nothing would back up.
            let _ = self.socket.set_recv_buffer_size(if bytes_per_s.is_some() {
                4 << 10
            } else {
                1 << 20
            });
        }
        self.read_limit = bytes_per_s;
        self.next_read = Some(Instant::now());
    }

    /// Takes what the socket has, as far as the read limit allows.
    pub fn read(&mut self, now: Instant) {
        if self.next_read.is_some_and(|next| now < next) {
            return;
        }
        self.next_read = None;
        let quota =
            self.read_limit.map(|rate| (rate as f64 * SLOW_READ_PERIOD.as_secs_f64()).ceil());
        while !self.ended {
            let (bytes, arrived) = match socket::receive(
                &self.socket,
                quota.map_or(usize::MAX, |quota| quota.max(1.0) as usize),
            ) {
                Ok(read) => read,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => (Vec::new(), now),
            };
            self.ended = bytes.is_empty();
            let pause = self.read_limit.map(|rate| bytes.len() as f64 / rate.max(1) as f64);
            let due = (arrived + self.delay.inbound()).max(self.first_delivery);
            let arrived = arrived - self.delay.network;
            let pieces = bytes.chunks(CHUNK_BYTES).chain(self.ended.then_some(&[][..]));
            self.inbound.extend(pieces.map(|piece| Chunk { due, arrived, bytes: piece.to_vec() }));
            if let Some(seconds) = pause {
                self.next_read = Some(now + Duration::from_secs_f64(seconds));
                return;
            }
        }
    }

    /// The next chunk whose delay is over.
    pub fn next_chunk(&mut self, now: Instant) -> Option<Chunk> {
        if self.next_read.is_some() {
            self.read(now);
        }
        self.inbound.pop_front_if(|chunk| chunk.due <= now)
    }

    /// Everything that has reached the socket, due or not.
    pub fn drain(&mut self) -> VecDeque<Chunk> {
        (self.read_limit, self.next_read) = (None, None);
        self.read(Instant::now());
        std::mem::take(&mut self.inbound)
    }

    pub fn send(&mut self, due: Instant, bytes: Vec<u8>, marks: Vec<Mark>) {
        if !bytes.is_empty() {
            self.outbound.push_back(Parcel { due, bytes, marks });
        }
    }

    /// Sends a close after what is queued. Reading goes on.
    pub fn close(&mut self, due: Instant) {
        self.outbound.push_back(Parcel { due, bytes: Vec::new(), marks: Vec::new() });
    }

    /// Loses what is on the way in both directions, and all that the node sends from now on.
    pub fn vanish(&mut self) -> VecDeque<Chunk> {
        if let Err(error) = socket::deafen(&self.socket) {
            tracing::warn!(%error, "a vanished peer's kernel still acknowledges");
        }
        self.outbound.clear();
        let chunks = self.drain();
        self.ended = true;
        chunks
    }

    /// Writes what is due, and returns the marks of what went, each with the time just before.
    pub fn write(&mut self, now: Instant) -> Vec<(Mark, Instant)> {
        let mut written = Vec::new();
        self.blocked = false;
        while let Some(mut parcel) = self.outbound.pop_front_if(|parcel| parcel.due <= now) {
            if parcel.bytes.is_empty() {
                let _ = self.socket.shutdown(Shutdown::Write);
                continue;
            }
            let at = Instant::now() + self.delay.network;
            let length = match self.socket.send_with_flags(&parcel.bytes, libc::MSG_NOSIGNAL) {
                Ok(length) => length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                // The reading side finds the connection ended.
                Err(_) => continue,
            };
            if length < parcel.bytes.len() {
                parcel.bytes.drain(..length);
                self.outbound.push_front(parcel);
                self.blocked = true;
                break;
            }
            written.extend(parcel.marks.into_iter().map(|mark| (mark, at)));
        }
        written
    }

    /// When there is next something to do, short of the socket becoming ready.
    pub fn next_due(&self) -> Option<Instant> {
        let inbound = self.inbound.front().map(|chunk| chunk.due);
        let outbound = self.outbound.front().filter(|_| !self.blocked).map(|parcel| parcel.due);
        [inbound, outbound, self.next_read].into_iter().flatten().min()
    }
}
