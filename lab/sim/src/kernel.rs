//! A host's clock, and the timer that kills its process.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use picket_log::{Kernel, Time};
use picket_sabotage::sabotaged;

/// A clock with its own origin and rate.
#[derive(Clone, Copy)]
pub struct Clock {
    pub origin: Duration,
    pub rate: f64,
}

impl Clock {
    pub fn read(&self, true_time: Duration) -> Time {
        Time::default() + self.origin + true_time.mul_f64(self.rate)
    }
}

#[derive(Clone)]
pub struct FakeKernel {
    now_ns: Arc<AtomicU64>,
    kill_at_ns: Arc<AtomicU64>,
}

impl FakeKernel {
    pub fn new() -> Self {
        Self { now_ns: Arc::default(), kill_at_ns: Arc::new(AtomicU64::new(Time::NEVER.ns)) }
    }

    pub fn set_time(&self, now: Time) {
        self.now_ns.store(now.ns, Relaxed);
    }

    pub fn has_killed(&self) -> bool {
        self.now_ns.load(Relaxed) >= self.kill_at_ns.load(Relaxed) && !sabotaged("no_kernel_timer")
    }
}

impl Kernel for FakeKernel {
    fn now(&self) -> Time {
        Time { ns: self.now_ns.load(Relaxed) }
    }

    fn kill_at(&self, time: Time) {
        self.kill_at_ns.store(time.ns, Relaxed);
    }
}
