//! The threads that move packets. They run ahead of the host's other work.
//!
//! A wake-up costs more than a packet does. While packets are few, one thread wakes for each, so that
//! none waits. While they are many, each direction has a thread, which rests between its turns and so
//! finds a batch. `journal/packet-path.md` has the figures.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};

/// Of one kind, before the other kinds have their turn.
pub(super) const PACKETS_PER_TURN: usize = 64;
const LONGEST_WAIT: Duration = Duration::from_millis(10);
const REST: Duration = Duration::from_micros(500);
/// So many packets into the tunnel within [`COUNTED_FOR`] are many: twice those of 400 payments a second.
const MANY: usize = 250;
const COUNTED_FOR: Duration = Duration::from_millis(25);
/// The thread that renews the lease has the same priority, and may be waiting for this core.
const YIELD_EVERY: Duration = Duration::from_millis(1);

/// Which of the sources that were [waited for](wait_for_any) may have something to read.
pub(super) type Ready = [bool; 4];
pub(super) const ALL_READY: Ready = [true; 4];

/// What a turn has done, and left to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    pub packets: usize,
    pub has_more: bool,
    /// Whether ACKs wait in an [outbox](super::outbox).
    pub keeps_acks: bool,
}

/// One end of the tunnel. Its two directions may run at once, and each keeps its packets in order.
pub(super) trait End: Send + Sync + 'static {
    /// Returns once there may be work, or after `patience`.
    fn wait(&self, patience: Duration) -> Ready;
    /// Passes on what has come through the tunnel.
    fn unpack(&self, ready: Ready) -> Turn;
    /// Sends what is to go through it.
    fn pack(&self, ready: Ready) -> Turn;
}

pub(super) fn wait_for_any<'a>(
    sources: impl IntoIterator<Item = BorrowedFd<'a>>,
    patience: Duration,
) -> Ready {
    let sources = sources.into_iter().map(|source| PollFd::new(source, PollFlags::POLLIN));
    let mut sources = Vec::from_iter(sources);
    _ = poll(&mut sources, patience.as_millis() as u8);
    std::array::from_fn(|at| sources.get(at).is_some_and(|it| it.any() != Some(false)))
}

/// Runs an [`End`] until it is dropped.
pub(super) struct Pump {
    flags: Arc<Flags>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Flags {
    is_stopped: AtomicBool,
    is_busy: AtomicBool,
}

impl Pump {
    pub fn start(name: &str, end: Arc<impl End>) -> io::Result<Self> {
        let mut pump = Self { flags: Arc::default(), threads: Vec::new() };
        let (flags, helped) = (pump.flags.clone(), end.clone());
        let helper =
            pump.spawn(format!("{name}-2"), move || match flags.is_busy.load(Relaxed) {
                true => rest_after(helped.unpack(ALL_READY)),
                false => thread::park(),
            })?;
        let (flags, mut load) = (pump.flags.clone(), Load::new(Instant::now()));
        pump.spawn(name.into(), move || {
            let turn = if load.is_busy {
                let turn = end.pack(ALL_READY);
                rest_after(turn);
                turn
            } else {
                let ready = end.wait(load.patience);
                let (first, second) = (end.unpack(ready), end.pack(ready));
                Turn { has_more: first.has_more || second.has_more, ..second }
            };
            load.handle_turn(turn, Instant::now());
            if flags.is_busy.swap(load.is_busy, Relaxed) != load.is_busy {
                helper.unpark();
            }
        })?;
        Ok(pump)
    }

    fn spawn(
        &mut self,
        name: String,
        mut turn: impl FnMut() + Send + 'static,
    ) -> io::Result<Thread> {
        let flags = self.flags.clone();
        let thread = thread::Builder::new().name(name).spawn(move || {
            let (is_raised, mut yielded) = (picket_log::priority::raise().is_ok(), Instant::now());
            while !flags.is_stopped.load(Relaxed) {
                turn();
                if is_raised && yielded.elapsed() >= YIELD_EVERY {
                    thread::yield_now();
                    yielded = Instant::now();
                }
            }
        })?;
        let handle = thread.thread().clone();
        self.threads.push(thread);
        Ok(handle)
    }
}

impl Drop for Pump {
    fn drop(&mut self) {
        self.flags.is_stopped.store(true, Relaxed);
        self.threads.iter().for_each(|it| it.thread().unpark());
        self.threads.drain(..).for_each(|it| _ = it.join());
    }
}

fn rest_after(turn: Turn) {
    if !turn.has_more {
        thread::sleep(REST);
    }
}

/// Whether packets are many, and how long the next wait may be if they are not.
struct Load {
    is_busy: bool,
    patience: Duration,
    packets: usize,
    since: Instant,
}

impl Load {
    fn new(now: Instant) -> Self {
        Self { is_busy: false, patience: Duration::ZERO, packets: 0, since: now }
    }

    fn handle_turn(&mut self, turn: Turn, now: Instant) {
        self.packets += turn.packets;
        self.is_busy |= self.packets >= MANY;
        if now >= self.since + COUNTED_FOR {
            (self.is_busy, self.packets, self.since) = (self.packets >= MANY, 0, now);
        }
        self.patience = match turn {
            Turn { has_more: true, .. } => Duration::ZERO,
            Turn { keeps_acks: true, .. } => super::outbox::ACKS_WAIT,
            _ => LONGEST_WAIT,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_met_at_once_and_no_packet_of_a_calm_load_waits() {
        let start = Instant::now();
        let mut load = Load::new(start);
        let mut is_busy_after = |ms, packets| {
            let now = start + Duration::from_millis(ms);
            load.handle_turn(Turn { packets, ..Turn::default() }, now);
            load.is_busy
        };
        assert!((0..=100).all(|ms| !is_busy_after(ms, 6)));
        assert!(is_busy_after(101, 300) && is_busy_after(125, 0) && is_busy_after(149, 0));
        assert!(!is_busy_after(150, 0));
    }
}
