//! Whether the workers get their work done. Each is given an empty job ten times a second, and one
//! that is slow to reach it, while using little CPU time, is starved and not merely busy.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;

use crate::workers::Workers;

const WINDOW: Duration = Duration::from_secs(4);
/// A payment takes about six turns, so this is a second on each.
const LATE: Duration = Duration::from_millis(150);
/// So that one pause of the whole process is not taken for starvation.
const LONGEST_COUNTED: Duration = Duration::from_secs(1);
/// With this share of a core, a late worker has too much to do, and would have on any host.
const FAIR_SHARE: f64 = 0.25;
/// A turn is a bounded amount of work, which takes well under a second.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// Payments through its channels must go on within 10 s, on a successor if need be.
const HUNG_AFTER: Duration = Duration::from_secs(5);
const _: () = assert!(HUNG_AFTER.as_millis() < picket_succession::timers::PROMISED.as_millis());
const TRIAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
struct Timing {
    asked: Option<Instant>,
    answered: Option<Instant>,
    /// Since it was asked. It is counted in ticks, which leaves out a pause of the whole process.
    unanswered: Duration,
    /// The thread's CPU time at its latest answer, and at the last one before this window.
    cpu: Duration,
    cpu_before: Duration,
    answers: u32,
    waited: Duration,
}

pub struct Watch {
    timings: Arc<Mutex<Vec<Timing>>>,
    window_began: Instant,
    share: Option<f64>,
}

impl Watch {
    pub fn new(workers: &Workers) -> Self {
        let timings = Mutex::new(vec![Timing::default(); workers.shards().len()]).into();
        Self { timings, window_began: Instant::now(), share: None }
    }

    pub fn tick(&mut self, tick: Duration, workers: &Workers) {
        let mut timings = self.timings.lock();
        if self.window_began.elapsed() >= WINDOW {
            (self.share, self.window_began) = (starved_share(&timings), Instant::now());
            for timing in timings.iter_mut() {
                (timing.cpu_before, timing.answers, timing.waited) =
                    (timing.cpu, 0, Duration::ZERO);
            }
        }
        for (shard, timing) in timings.iter_mut().enumerate() {
            if timing.asked.is_some() {
                timing.unanswered += tick;
                continue;
            }
            (timing.asked, timing.unanswered) = (Some(Instant::now()), Duration::ZERO);
            let timings = self.timings.clone();
            workers.tell(shard, move |_| {
                let (cpu, timing) = (thread_cpu_time(), &mut timings.lock()[shard]);
                let waited = timing.asked.take().map_or(Duration::ZERO, |at| at.elapsed());
                timing.waited += waited.min(LONGEST_COUNTED);
                (timing.cpu, timing.answers) = (cpu, timing.answers + 1);
                timing.answered = Some(Instant::now());
            });
        }
    }

    /// The time since which every worker has finished a job.
    pub fn worked_at(&self) -> Option<Instant> {
        self.timings.lock().iter().map(|timing| timing.answered).min()?
    }

    /// For how long a worker has been stuck, if one is.
    pub fn stuck_for(&self) -> Option<Duration> {
        let longest = self.timings.lock().iter().map(|timing| timing.unanswered).max();
        longest.filter(|wait| *wait >= STUCK_AFTER)
    }

    /// Whether one has been stuck for so long that a standby should take over.
    pub fn is_hung(&self) -> bool {
        self.stuck_for().is_some_and(|wait| wait >= HUNG_AFTER)
    }

    /// If the workers were starved in the last window: the most that each had of a core.
    pub fn starved_share(&self) -> Option<f64> {
        self.share
    }
}

fn starved_share(timings: &[Timing]) -> Option<f64> {
    let is_late = |timing: &&Timing| timing.waited > LATE * timing.answers.max(1);
    let late: Vec<_> = timings.iter().filter(is_late).collect();
    let cpu: Duration = late.iter().map(|timing| timing.cpu - timing.cpu_before).sum();
    let share = cpu.div_duration_f64(late.iter().map(|timing| timing.waited).sum());
    (2 * late.len() >= timings.len() && share < FAIR_SHARE).then_some(share)
}

/// The share of a core that each of so many busy threads gets on this host now.
pub fn cpu_trial(threads: usize) -> f64 {
    let began = Instant::now();
    let spin = || {
        while began.elapsed() < TRIAL {}
        thread_cpu_time()
    };
    let cpu: Duration = thread::scope(|scope| {
        let spinners: Vec<_> = (0..threads).map(|_| scope.spawn(spin)).collect();
        spinners.into_iter().map(|spinner| spinner.join().expect("a panic ends the process")).sum()
    });
    cpu.div_duration_f64(began.elapsed()) / threads as f64
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker(answers: u32, waited_ms: u64, cpu_ms: u64) -> Timing {
        let (waited, cpu) = (Duration::from_millis(waited_ms), Duration::from_millis(cpu_ms));
        Timing { answers, waited, cpu, ..Timing::default() }
    }

    #[test]
    fn only_late_workers_with_little_cpu_time_are_starved() {
        let (idle, busy, starved) = (worker(40, 4, 2), worker(8, 4000, 3500), worker(8, 4000, 200));
        assert_eq!(starved_share(&[idle; 4]), None);
        assert_eq!(starved_share(&[busy; 4]), None);
        assert_eq!(starved_share(&[starved, idle, idle, idle]), None);
        assert_eq!(starved_share(&[starved, starved, starved, idle]), Some(0.05));
    }
}
