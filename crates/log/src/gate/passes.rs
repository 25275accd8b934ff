//! The senders that parking must wait for.

use std::marker::PhantomData;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::priority::Futex;

/// More than the threads that send. One that finds no seat is still waited for.
const SEATS: usize = 256;

pub(super) struct Passes {
    count: AtomicUsize,
    /// Each sender holds one, through which parking lends it its priority. A send wakes other
    /// threads, so a busy host takes the core from a sender just when it has a pass.
    seats: [Futex; SEATS],
}

/// Permission for one non-blocking `send` or `connect`.
#[must_use = "the pass must be held across the send"]
pub struct Pass<'a> {
    passes: &'a Passes,
    seat: Option<&'a Futex>,
    stays_on_its_thread: PhantomData<*const ()>,
}

impl Passes {
    pub fn new() -> Self {
        Self { count: AtomicUsize::new(0), seats: std::array::from_fn(|_| Futex::default()) }
    }

    pub fn issue(&self) -> Pass<'_> {
        let seat = self.seats.iter().find(|seat| seat.try_lock());
        self.count.fetch_add(1, SeqCst);
        Pass { passes: self, seat, stays_on_its_thread: PhantomData }
    }

    pub fn wait_for_all(&self) {
        while self.count.load(SeqCst) != 0 {
            for seat in &self.seats {
                seat.lock();
                seat.unlock();
            }
            // A sender that was preempted needs this core more than a spinning loop does.
            std::thread::sleep(Duration::from_micros(50));
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        self.passes.count.fetch_sub(1, SeqCst);
        self.seat.inspect(|seat| seat.unlock());
    }
}
