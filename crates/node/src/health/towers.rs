//! How far behind each tower is. Only the active knows.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_api::proto::picket::Tower;
use picket_config::tower::Enrolment;
use picket_tower::Report;

/// A tower may be restarted, or take in a new block, with no alert.
const LATE_AFTER: Duration = Duration::from_secs(10);
const LATE_BLOCKS: u64 = 3;
const MAX_FAULT_CHARS: usize = 300;

/// By the fingerprints of their certificates.
#[derive(Default)]
pub struct Towers(Mutex<HashMap<String, Progress>>);

#[derive(Clone)]
struct Progress {
    began: Instant,
    /// When its disk last had all that the node knew.
    as_of: Option<Instant>,
    report: Report,
    failure: Option<String>,
}

impl Progress {
    fn new() -> Progress {
        Progress { began: Instant::now(), as_of: None, report: Report::default(), failure: None }
    }
}

impl Towers {
    fn change<T>(&self, tower: &Enrolment, change: impl FnOnce(&mut Progress) -> T) -> T {
        change(self.0.lock().entry(tower.fingerprint()).or_insert_with(Progress::new))
    }

    pub fn begin(&self, tower: &Enrolment) {
        self.change(tower, |it| *it = Progress::new());
    }

    pub fn end(&self, tower: &Enrolment) {
        self.0.lock().remove(&tower.fingerprint());
    }

    pub fn note_answer(&self, tower: &Enrolment, as_of: Option<Instant>, report: Report) {
        self.change(tower, |it| (it.as_of, it.report, it.failure) = (as_of, report, None));
    }

    /// Returns whether that is news.
    pub fn note_failure(&self, tower: &Enrolment, failure: String) -> bool {
        self.change(tower, |it| it.failure.replace(failure.clone()) != Some(failure))
    }

    pub fn standing(&self, tower: &Enrolment, tip: u64) -> Tower {
        let Progress { began, as_of, report, failure } = self.change(tower, |it| it.clone());
        let lag = as_of.unwrap_or(began).elapsed();
        let blocks_behind = report.height.map(|it| tip.saturating_sub(it.0.into()));
        let fault = failure.or(report.fault.clone()).unwrap_or_default();
        Tower {
            name: tower.endpoint().to_string(),
            lag_ms: lag.as_millis() as u64,
            has_caught_up: as_of.is_some(),
            blocks_behind,
            is_behind: lag > LATE_AFTER
                || report.fault.is_some()
                || blocks_behind.is_some_and(|it| it >= LATE_BLOCKS),
            fault: fault.chars().take(MAX_FAULT_CHARS).collect(),
        }
    }
}
