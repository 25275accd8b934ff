//! The thread that renews the lease runs ahead of the host's other work. So does any thread that
//! it waits for: one that is starved of CPU could otherwise hold it up for a whole lease.

use std::cell::Cell;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;
use std::{io, ptr, thread};

use parking_lot::lock_api::{self, GuardNoSend};

thread_local! {
    static THREAD_ID: u32 = nix::unistd::gettid().as_raw() as u32;
    static IS_RAISED: Cell<bool> = const { Cell::new(false) };
}

/// Gives the calling thread the lowest real-time priority. Threads that it starts do not inherit it.
/// It must hold no [`Mutex`].
pub fn raise() -> io::Result<()> {
    let policy = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads the parameter, which outlives it.
    nix::errno::Errno::result(unsafe { libc::sched_setscheduler(0, policy, &lowest) })?;
    IS_RAISED.set(true);
    Ok(())
}

/// A lock whose owner has the priority of a [raised](raise) thread that waits for it. Use it for
/// whatever the lease's thread shares.
pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;

/// The lock of a [`Mutex`].
pub struct RawMutex {
    /// Ordinary threads queue here. The kernel hands a futex to a waiter that is still asleep, so
    /// on a busy host each of them would wait for the one before to get a core.
    turnstile: parking_lot::RawMutex,
    futex: Futex,
}

// SAFETY: only one thread owns the futex at a time, and its guard stays on that thread.
unsafe impl lock_api::RawMutex for RawMutex {
    const INIT: Self = Self { turnstile: parking_lot::RawMutex::INIT, futex: Futex::new() };
    type GuardMarker = GuardNoSend;

    fn lock(&self) {
        if !IS_RAISED.get() {
            self.turnstile.lock();
        }
        self.futex.lock();
    }

    fn try_lock(&self) -> bool {
        if IS_RAISED.get() {
            return self.futex.try_lock();
        }
        let has_passed = self.turnstile.try_lock();
        let is_locked = has_passed && self.futex.try_lock();
        if has_passed && !is_locked {
            // SAFETY: this thread has just locked it.
            unsafe { self.turnstile.unlock() };
        }
        is_locked
    }

    unsafe fn unlock(&self) {
        self.futex.unlock();
        if !IS_RAISED.get() {
            // SAFETY: the caller holds the lock, which it took through the turnstile.
            unsafe { self.turnstile.unlock() };
        }
    }
}

/// A futex with priority inheritance. It holds the id of the thread that owns it, or zero.
#[derive(Default)]
pub(crate) struct Futex(AtomicU32);

impl Futex {
    /// So many looks outlast most critical sections, and cost less than a sleep.
    const SPINS: u32 = 200;

    const fn new() -> Self {
        Self(AtomicU32::new(0))
    }

    pub fn try_lock(&self) -> bool {
        self.0.load(Relaxed) == 0
            && self.0.compare_exchange(0, THREAD_ID.with(|id| *id), Acquire, Relaxed).is_ok()
    }

    pub fn lock(&self) {
        for _ in 0..Self::SPINS {
            if self.try_lock() {
                return;
            }
            std::hint::spin_loop();
        }
        // A kernel that lacks the call leaves a plain lock.
        while !self.call(libc::FUTEX_LOCK_PI) && !self.try_lock() {
            thread::sleep(Duration::from_micros(50));
        }
    }

    /// Only the thread that locked it may call this.
    pub fn unlock(&self) {
        if self.0.compare_exchange(THREAD_ID.with(|id| *id), 0, Release, Relaxed).is_err() {
            assert!(self.call(libc::FUTEX_UNLOCK_PI), "the owner of a futex can unlock it");
        }
    }

    fn call(&self, operation: libc::c_int) -> bool {
        let (operation, forever) = (operation | libc::FUTEX_PRIVATE_FLAG, ptr::null::<()>());
        // SAFETY: the word outlives the call, and the kernel changes it only atomically.
        unsafe { libc::syscall(libc::SYS_futex, self.0.as_ptr(), operation, 0, forever) == 0 }
    }
}
