//! The [holds](super::holds) as the workers and the tunnel's thread share them.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::eventfd::{EfdFlags, EventFd};
use picket_log::priority::Mutex;
use picket_log::{Gate, Position, Subscription, Time};

use super::holds::{Holds, Input, Key, Start};

/// So often the ACKs go whose answers are late. Linux delays its own for twice as long.
const IMPATIENT_EVERY: Duration = Duration::from_millis(20);

/// Workers take this lock, and not the tunnel's.
pub(super) struct Holding {
    holds: Mutex<Holds>,
    gate: Gate,
    subscription: Subscription,
    /// Rung by a commit for which an ACK waits.
    bell: Arc<EventFd>,
    patient_until: Mutex<Time>,
}

/// A connection's ACKs are held for as long as this lasts, and until its last record has committed.
pub struct Hold {
    holding: Arc<Holding>,
    name: (Key, u64),
    position: Position,
}

impl Holding {
    pub fn new(gate: Gate) -> io::Result<Arc<Self>> {
        let flags = EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC;
        let bell = Arc::new(EventFd::from_flags(flags)?);
        let rung = bell.clone();
        let subscription = gate.subscribe(Arc::new(move || _ = rung.write(1)));
        let (holds, patient_until) = Default::default();
        Ok(Arc::new(Self { holds, gate, subscription, bell, patient_until }))
    }

    pub fn hold(self: &Arc<Self>, ours: SocketAddrV4, theirs: SocketAddrV4, start: Start) -> Hold {
        let key = (*ours.ip(), (ours.port(), theirs));
        let name = (key, self.holds.lock().begin(key, start));
        Hold { holding: self.clone(), name, position: Position::default() }
    }

    /// How many connections it holds.
    pub fn count(&self) -> usize {
        self.holds.lock().count()
    }

    /// Readable when there may be [ACKs to send](Self::poll_acks).
    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    /// As [`Holds::handle_output`].
    pub fn handle_output(&self, packet: &mut [u8]) -> bool {
        let (leaves, next) = self.holds.lock().handle_output(packet, self.gate.committed());
        self.ring_at(next);
        leaves
    }

    /// As [`Holds::poll_acks`].
    pub fn poll_acks(&self, now: Time) -> Vec<Vec<u8>> {
        let mut patient_until = self.patient_until.lock();
        let is_patient = now < *patient_until;
        if self.bell.read().is_err() && is_patient {
            return Vec::new();
        }
        if !is_patient {
            *patient_until = now + IMPATIENT_EVERY;
        }
        let (acks, next) = self.holds.lock().poll_acks(self.gate.committed(), is_patient);
        self.ring_at(next);
        acks
    }

    fn ring_at(&self, position: Option<Position>) {
        position.into_iter().for_each(|position| self.subscription.wake_at(position));
    }
}

impl Hold {
    /// How many of the connection's packets have come to be held.
    pub fn packets(&self) -> u64 {
        self.holding.holds.lock().packets(self.name)
    }

    /// Once `position` has committed, the input before `received` may be acknowledged. If it
    /// `is_answered` then, that needs no packet of its own.
    pub fn allow(&mut self, position: Position, received: u32, is_answered: bool) {
        self.position = position;
        let input = Input { received, is_answered };
        let Holding { holds, gate, .. } = &*self.holding;
        let next = holds.lock().allow(self.name, (position, input), gate.committed());
        self.holding.ring_at(next);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let next = self.holding.holds.lock().end(self.name, self.position);
        self.holding.ring_at(next);
    }
}
