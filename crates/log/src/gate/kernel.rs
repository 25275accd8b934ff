//! The kernel timer: a freeze between checking the lease and sending ends in death, not in a send.

use std::io;

use nix::sys::signal::{SigEvent, SigevNotify, Signal};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use parking_lot::Mutex;
use picket_sabotage::sabotaged;

use crate::Time;

/// What the gate needs of the operating system. A simulation supplies its own.
pub trait Kernel: Send + Sync {
    /// The time on the lease's clock.
    fn now(&self) -> Time;

    /// Has this process killed at `time`, in place of any earlier request.
    fn kill_at(&self, time: Time);
}

/// A POSIX timer that delivers `SIGKILL`. It needs no privilege and kills a stopped process too.
pub struct KernelTimer(Mutex<ProcessTimer>);

struct ProcessTimer(Timer);

// SAFETY: a timer id belongs to the process, and any thread may set or delete it.
unsafe impl Send for ProcessTimer {}

impl KernelTimer {
    /// A timer that is not yet armed.
    pub fn new() -> io::Result<Self> {
        let kill = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGKILL, si_value: 0 });
        Ok(Self(Mutex::new(ProcessTimer(Timer::new(ClockId::CLOCK_BOOTTIME, kill)?))))
    }
}

impl Kernel for KernelTimer {
    fn now(&self) -> Time {
        Time::now()
    }

    fn kill_at(&self, time: Time) {
        if sabotaged("no_kernel_timer") {
            return;
        }
        let expiration = Expiration::OneShot(time.since(Time::default()).into());
        let armed = self.0.lock().0.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME);
        armed.expect("a valid timer accepts any time");
    }
}

/// The real clock, and no killing.
pub(super) struct NoTimer;

impl Kernel for NoTimer {
    fn now(&self) -> Time {
        Time::now()
    }

    fn kill_at(&self, _: Time) {}
}
