//! Whether this instance does its work, judged by progress.
//!
//! No judge here waits for the part that it judges, so one that has hung cannot hide it.

mod disks;
mod following;
mod growth;
mod threads;
mod towers;
mod work;
mod workers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_channel::Height;
use picket_succession::Judge;

pub use self::disks::{Disks, Space};
pub use self::following::{Following, Grace, Screen};
pub use self::growth::Growth;
pub use self::threads::{Stillness, Threads};
use self::work::Work;
pub use self::workers::{Watch, cpu_trial};
use crate::reach::{Outages, Targets};

/// A standby tests its chain sources several times a second, and a call to one may take 5 s.
const PROBE_COUNTS_FOR: Duration = Duration::from_secs(6);
const _: () = assert!(PROBE_COUNTS_FOR.as_millis() > picket_chain::CALL_TIMEOUT.as_millis());
/// The active looks at itself ten times a second.
const VIGIL_COUNTS_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Health {
    pub judge: Mutex<Judge>,
    pub targets: Targets,
    pub outages: Mutex<Outages>,
    work: Mutex<Work>,
    /// What a standby's own chain source last said.
    pub source_height: Mutex<Option<Height>>,
    /// The calls that keep failing at its chain sources.
    pub source_faults: Mutex<Vec<String>>,
    /// Until when the active, whichever host that is, may forward without news of the chain.
    pub grace: Mutex<Option<Grace>>,
    pub others_heights: Mutex<[Option<Height>; 2]>,
    pub unwatched: Arc<Mutex<picket_api::Unwatched>>,
    pub recollection: Mutex<Option<picket_api::Recollection>>,
    /// When the history will have left its disk short of space.
    pub disk_full_in: Mutex<Option<Duration>>,
    /// Why each arbiter that lacks some of its deposits does. Only the active knows.
    pub undeposited: Mutex<Vec<String>>,
    /// What the channels hold that this host's list has and the store lacks. Only the active knows.
    pub strays: Mutex<picket_recovery::Held>,
    /// See `TakeoverCost::ended_after_ms`.
    pub inherited_ended_after_ms: Mutex<Vec<u64>>,
    pub towers: towers::Towers,
    pub threads: Threads,
    pub disks: Arc<Disks>,
}

impl Health {
    /// Why this instance cannot do its work, or is not known to.
    pub fn trouble(&self) -> Option<String> {
        self.work.lock().trouble(Instant::now())
    }

    /// The trouble, however new.
    pub fn latest_trouble(&self) -> Option<String> {
        self.work.lock().fault()
    }

    /// Takes in the active's look at itself.
    pub fn set_trouble(&self, text: Option<String>) {
        self.work.lock().observe(Instant::now(), VIGIL_COUNTS_FOR, text);
    }

    /// The active waits for the store, which says nothing about this host.
    pub fn excuse(&self) {
        self.work.lock().renew(Instant::now());
    }

    /// Takes in a standby's test of its chain sources.
    pub fn note_probe(&self, outcome: &anyhow::Result<Height>) {
        *self.source_height.lock() = outcome.as_ref().ok().copied();
        let fault = outcome.as_ref().err();
        let fault = fault.map(|error| format!("it could not follow the chain: {error:#}"));
        self.work.lock().observe(Instant::now(), PROBE_COUNTS_FOR, fault);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_whose_chain_source_has_never_answered_is_not_healthy() {
        let health = Health::default();
        health.note_probe(&Err(anyhow::anyhow!("connection refused")));
        assert!(health.trouble().is_some_and(|text| text.contains("connection refused")));
    }
}
