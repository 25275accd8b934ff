//! The kernel timer: a freeze between checking the lease and sending ends in death, not in a send.

use std::io;
use std::os::fd::BorrowedFd;

use nix::sys::signal::{SigEvent, SigevNotify, Signal};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use parking_lot::Mutex;
use picket_sabotage::sabotaged;

use super::Filter;
use crate::Time;

/// What the gate needs of the operating system. A simulation supplies its own.
pub trait Kernel: Send + Sync {
    /// The time on the lease's clock.
    fn now(&self) -> Time;

    /// Has this process killed at `time`, in place of any earlier request.
    fn kill_at(&self, time: Time);

    /// Has `socket` fall silent at that time too, however long the process takes to die.
    fn enlist(&self, _socket: BorrowedFd<'_>) -> io::Result<()> {
        Ok(())
    }

    /// From the next [`kill_at`](Self::kill_at) on, the host drops the bytes that it still holds
    /// while `is_parked`.
    fn set_parked(&self, _is_parked: bool) {}
}

/// A POSIX timer that delivers `SIGKILL`. It needs no privilege and kills a stopped process too.
pub struct KernelTimer {
    timer: Mutex<ProcessTimer>,
    filter: Option<Filter>,
}

struct ProcessTimer(Timer);

// SAFETY: a timer id belongs to the process, and any thread may set or delete it.
unsafe impl Send for ProcessTimer {}

impl KernelTimer {
    /// A timer that is not yet armed.
    pub fn new() -> io::Result<Self> {
        let kill = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGKILL, si_value: 0 });
        let timer = Mutex::new(ProcessTimer(Timer::new(ClockId::CLOCK_BOOTTIME, kill)?));
        Ok(Self { timer, filter: None })
    }

    /// Has it shut `filter` as it kills.
    pub fn with(self, filter: Option<Filter>) -> Self {
        Self { filter: filter.filter(|_| !sabotaged("no_kernel_timer")), ..self }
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
        let armed = self.timer.lock().0.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME);
        armed.expect("a valid timer accepts any time");
        self.filter.iter().for_each(|filter| filter.pass_until(time));
    }

    fn enlist(&self, socket: BorrowedFd<'_>) -> io::Result<()> {
        self.filter.iter().try_for_each(|filter| filter.enlist(socket))
    }

    fn set_parked(&self, is_parked: bool) {
        self.filter.iter().for_each(|filter| filter.set_parked(is_parked));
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
