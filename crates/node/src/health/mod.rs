//! Whether this instance does its work, judged by progress, and whether another would do better.
//!
//! No judge here waits for the part that it judges, so one that has hung cannot hide it.

mod following;
mod succession;
mod vigil;
mod workers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_channel::Height;
use serde::{Deserialize, Serialize};

pub use self::following::Screen;
pub use self::vigil::keep as keep_vigil;
pub use self::workers::cpu_trial;
use crate::instance::Instance;
use crate::reach::Record;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A fault is shown once it has lasted this long, so that one dropped call alarms nobody.
const SHOWN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Health {
    pub reach: Mutex<Record>,
    /// Why this instance cannot do its work, and since when.
    trouble: Mutex<Option<(String, Instant)>>,
    /// What a standby's own chain source last said.
    source_height: Mutex<Option<Height>>,
    /// Until when the active, whichever host that is, may forward without news of the chain.
    fresh_until: Mutex<Option<Instant>>,
    others_heights: Mutex<[Option<Height>; 2]>,
}

/// What one host tells the others. Spans are counted back from the answer, or on from it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Condition {
    is_ready: bool,
    /// How long ago the first and the last began of its present run of good tests of reach.
    good_run: Option<(Duration, Duration)>,
    source_height: Option<Height>,
    /// Only from the active.
    fresh_for: Option<Duration>,
}

impl Health {
    pub fn trouble(&self) -> Option<String> {
        let lasting = self.trouble.lock().clone().filter(|(_, at)| at.elapsed() >= SHOWN_AFTER);
        lasting.map(|(text, _)| text)
    }

    fn set_trouble(&self, text: Option<String>) {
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

pub fn condition(instance: &Instance) -> Condition {
    let (health, is_active) = (&instance.health, instance.active.get().is_some());
    let left = |until: Instant| until.saturating_duration_since(Instant::now());
    Condition {
        is_ready: instance.member.report().ready,
        good_run: health.reach.lock().good_run(),
        source_height: health.source_height.lock().filter(|_| !is_active),
        fresh_for: is_active.then(|| health.fresh_until.lock().map(left).unwrap_or_default()),
    }
}

/// Keeps up with the other hosts' conditions.
pub fn start(instance: &Arc<Instance>) {
    for other in 0..2 {
        instance.runtime.spawn(listen(instance.clone(), other));
    }
}

async fn listen(instance: Arc<Instance>, other: usize) {
    loop {
        // Counting from before the question can only shorten the grace.
        let asked = Instant::now();
        let condition: Condition =
            instance.hosts.ask(other, "/condition").await.unwrap_or_default();
        instance.health.others_heights.lock()[other] = condition.source_height;
        if let Some(left) = condition.fresh_for.filter(|_| instance.active.get().is_none()) {
            *instance.health.fresh_until.lock() = asked.checked_add(left);
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
