//! What keeps failing at one source. Each job has its own entry, so one that works hides no other.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tracing::{info, warn};

/// Failures this far apart, with no success between them, are more than a dropped connection.
const LASTING: Duration = Duration::from_secs(2);
/// A job that is still needed is tried again well within this time.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(180);

/// What a source is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Job {
    Tip,
    Blocks,
    /// Having the chain that most sources have.
    Agreement,
    /// Giving the blocks that it has beside that.
    Lead,
    Floor,
    Estimates,
    Mempool,
    Broadcasts,
    /// The [trial](super::trial) of this method.
    Trial(&'static str),
}

struct Fault {
    first: Instant,
    latest: Instant,
    text: String,
}

#[derive(Default)]
pub(crate) struct Faults(Mutex<BTreeMap<Job, Fault>>);

impl Fault {
    fn is_lasting(&self) -> bool {
        self.latest - self.first >= LASTING
    }

    fn is_current(&self, now: Instant) -> bool {
        now - self.latest < FORGOTTEN_AFTER
    }
}

impl Faults {
    pub fn note<T>(&self, job: Job, outcome: &Result<T>) {
        self.note_at(Instant::now(), job, outcome.as_ref().err().map(|it| format!("{it:#}")));
    }

    fn note_at(&self, now: Instant, job: Job, failure: Option<String>) {
        let mut faults = self.0.lock();
        let before = faults.remove(&job).filter(|fault| fault.is_current(now));
        let was_lasting = before.as_ref().is_some_and(Fault::is_lasting);
        match (failure, before) {
            (Some(text), before) => {
                let fault = Fault { first: before.map_or(now, |it| it.first), latest: now, text };
                if fault.is_lasting() && !was_lasting {
                    warn!("a chain source keeps failing: {}", fault.text);
                }
                faults.insert(job, fault);
            }
            (None, Some(fault)) if was_lasting => {
                info!("a chain source no longer fails: {}", fault.text);
            }
            (None, _) => {}
        }
    }

    /// Why the latest attempt at `job` failed.
    pub fn latest(&self, job: Job) -> Option<String> {
        self.read(job, |fault| fault.text.clone())
    }

    pub fn has_lasted(&self, job: Job, time: Duration) -> bool {
        self.read(job, |fault| fault.latest - fault.first) >= Some(time)
    }

    pub fn is_lasting(&self, job: Job) -> bool {
        self.has_lasted(job, LASTING)
    }

    fn read<T>(&self, job: Job, read: impl FnOnce(&Fault) -> T) -> Option<T> {
        self.0.lock().get(&job).filter(|fault| fault.is_current(Instant::now())).map(read)
    }

    /// The lasting ones, each once. Of a source that does not even give its tip, only that is said.
    pub fn lasting(&self, now: Instant) -> Vec<String> {
        let mut texts = Vec::new();
        for (job, fault) in &*self.0.lock() {
            if fault.is_lasting() && fault.is_current(now) && !texts.contains(&fault.text) {
                texts.push(fault.text.clone());
                if *job == Job::Tip {
                    break;
                }
            }
        }
        texts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is reported after each step, which has a second, a job and whether that failed.
    fn reports<const N: usize>(steps: [(u64, Job, bool); N]) -> [String; N] {
        let (faults, start) = (Faults::default(), Instant::now());
        steps.map(|(second, job, fails)| {
            let now = start + Duration::from_secs(second);
            faults.note_at(now, job, fails.then(|| format!("{job:?}")));
            faults.lasting(now).join(" ")
        })
    }

    #[test]
    fn only_a_fault_that_lasts_is_reported_and_only_its_own_job_or_disuse_ends_it() {
        let blocks = |second, fails| (second, Job::Blocks, fails);
        assert_eq!(reports([blocks(0, true), blocks(1, false), blocks(9, true)]), [""; 3]);
        let steps = [blocks(0, true), blocks(2, true), (3, Job::Tip, false), blocks(4, false)];
        assert_eq!(reports(steps), ["", "Blocks", "Blocks", ""]);
        assert_eq!(reports([steps[0], steps[1], (999, Job::Tip, false)]), ["", "Blocks", ""]);
    }

    #[test]
    fn a_source_that_is_down_has_one_fault() {
        let steps = [(0, Job::Floor), (0, Job::Tip), (2, Job::Floor), (2, Job::Tip)];
        assert_eq!(reports(steps.map(|(second, job)| (second, job, true)))[3], "Tip");
    }
}
