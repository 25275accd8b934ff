//! Whether a thread runs at all, which tells a hung one from one with much to do.

use std::collections::HashMap;
use std::time::Duration;

use nix::libc;
use nix::time::ClockId;
use parking_lot::Mutex;

/// The clocks of threads' CPU time, by name.
#[derive(Default)]
pub struct Threads(Mutex<HashMap<String, ClockId>>);

impl Threads {
    pub fn add_this_one(&self) {
        let mut id = 0;
        // SAFETY: the thread is this one, so it lives, and `id` may be written.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut id) };
        assert_eq!(error, 0, "Linux has a clock for each thread");
        let name = std::thread::current().name().unwrap_or_default().into();
        self.0.lock().insert(name, ClockId::from_raw(id));
    }

    pub fn cpu_time(&self, name: &str) -> Option<Duration> {
        self.0.lock().get(name)?.now().ok().map(Duration::from)
    }
}

/// For how long a thread has not run.
#[derive(Default)]
pub struct Stillness {
    cpu: Option<Duration>,
    length: Duration,
}

impl Stillness {
    /// Adds `tick` if its CPU time is that of the last call. Counting ticks leaves out a pause
    /// of the whole process.
    pub fn tick(&mut self, tick: Duration, cpu: Option<Duration>) -> Duration {
        let is_still = std::mem::replace(&mut self.cpu, cpu) == cpu && cpu.is_some();
        self.length = if is_still { self.length + tick } else { Duration::ZERO };
        self.length
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::thread;

    use super::*;

    #[test]
    fn a_thread_that_waits_is_still_and_one_that_works_is_not() {
        let (threads, tick) = (&Threads::default(), Duration::from_secs(1));
        let (mut waiter, mut worker) = (Stillness::default(), Stillness::default());
        thread::scope(|scope| {
            let (_wake, woken) = channel::<()>();
            let wait = move || {
                threads.add_this_one();
                _ = woken.recv();
            };
            thread::Builder::new().name("waiter".into()).spawn_scoped(scope, wait).unwrap();
            threads.add_this_one();
            let own = thread::current();
            let is_still = |_| {
                thread::sleep(Duration::from_millis(1));
                let cpu = threads.cpu_time(own.name().unwrap_or_default());
                assert!(cpu.is_some() && worker.tick(tick, cpu).is_zero());
                waiter.tick(tick, threads.cpu_time("waiter")) >= 3 * tick
            };
            assert!((0..30_000).any(is_still));
        });
    }
}
