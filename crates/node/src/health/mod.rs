//! Whether this instance does its work, judged by progress.
//!
//! No judge here waits for the part that it judges, so one that has hung cannot hide it.

mod disks;
mod following;
mod workers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_channel::Height;

pub use self::disks::{Disks, Space};
pub use self::following::{Following, Screen};
pub use self::workers::{Watch, cpu_trial};
use crate::reach::Record;

/// A fault is shown once it has lasted this long, so that one dropped call alarms nobody.
const SHOWN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Health {
    pub reach: Mutex<Record>,
    /// Why this instance cannot do its work, and since when.
    trouble: Mutex<Option<(String, Instant)>>,
    /// What a standby's own chain source last said.
    pub source_height: Mutex<Option<Height>>,
    /// Until when the active, whichever host that is, may forward without news of the chain.
    pub fresh_until: Mutex<Option<Instant>>,
    pub others_heights: Mutex<[Option<Height>; 2]>,
    pub disks: Arc<Disks>,
}

impl Health {
    pub fn trouble(&self) -> Option<String> {
        let lasting = self.trouble.lock().clone().filter(|(_, at)| at.elapsed() >= SHOWN_AFTER);
        lasting.map(|(text, _)| text)
    }

    /// The trouble, however new.
    pub fn latest_trouble(&self) -> Option<String> {
        self.trouble.lock().clone().map(|(text, _)| text)
    }

    pub fn set_trouble(&self, text: Option<String>) {
        let mut trouble = self.trouble.lock();
        let since = trouble.take().map_or_else(Instant::now, |(_, since)| since);
        *trouble = text.map(|text| (text, since));
    }

    /// Takes in a standby's test of its chain sources.
    pub fn note_probe(&self, outcome: &anyhow::Result<Height>) {
        *self.source_height.lock() = outcome.as_ref().ok().copied();
        let error = outcome.as_ref().err();
        self.set_trouble(error.map(|error| format!("it could not follow the chain: {error:#}")));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known bug books 4")]
    fn a_standby_whose_chain_source_has_never_answered_is_not_healthy() {
        let health = Health::default();
        health.note_probe(&Err(anyhow::anyhow!("connection refused")));
        assert!(health.trouble().is_some(), "known bug books 4");
    }
}
