//! The hosts tell each other how well they could serve.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_channel::Height;
use serde::{Deserialize, Serialize};

use crate::health::{Disks, Space};
use crate::instance::Instance;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// What one host tells the others. Spans are counted back from the answer, or on from it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Condition {
    pub is_ready: bool,
    /// How long ago the first and the last began of its present run of good tests of reach.
    pub good_run: Option<(Duration, Duration)>,
    source_height: Option<Height>,
    /// Only from the active.
    fresh_for: Option<Duration>,
    space: Space,
}

pub fn own(instance: &Instance) -> Condition {
    let (health, is_active) = (&instance.health, instance.active.get().is_some());
    let left = |until: Instant| until.saturating_duration_since(Instant::now());
    Condition {
        is_ready: instance.member.report().ready,
        good_run: health.reach.lock().good_run(),
        source_height: health.source_height.lock().filter(|_| !is_active),
        fresh_for: is_active.then(|| health.fresh_until.lock().map(left).unwrap_or_default()),
        space: health.disks.get(Disks::OWN),
    }
}

/// Keeps up with the other hosts' conditions.
pub fn start(instance: &Arc<Instance>) {
    instance.spawn("disk", |instance| {
        loop {
            let space = Space::measure(&instance.config.data_dir, instance.config.store.quota_mb);
            instance.health.disks.set(Disks::OWN, space);
            std::thread::sleep(ASK_EVERY);
        }
    });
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
        instance.health.disks.set(other, condition.space);
        if let Some(left) = condition.fresh_for.filter(|_| instance.active.get().is_none()) {
            *instance.health.fresh_until.lock() = asked.checked_add(left);
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The default stands for a host that does not answer.
    #[test]
    #[should_panic(expected = "known bug store 11")]
    fn two_short_disks_are_still_short_when_one_of_their_hosts_falls_silent() {
        let disks = Disks::default();
        (0..2).for_each(|other| disks.set(other, Space::Scarce));
        assert_eq!(disks.of_quorum(), Space::Scarce);
        disks.set(1, Condition::default().space);
        assert_ne!(disks.of_quorum(), Space::Ample, "known bug store 11");
    }
}
