//! The hosts tell each other how well they could serve.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_api::shared::Outage;
use picket_channel::Height;
use serde::{Deserialize, Serialize};

use crate::health::{Disks, Grace, Space};
use crate::instance::Instance;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// What one host tells the others. Spans are counted back from the answer, or on from it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Condition {
    source_height: Option<Height>,
    /// Only from the active.
    fresh_for: Option<Duration>,
    /// The height that this is for. Without it there is no grace.
    fresh_at: Option<Height>,
    /// `None` also stands for no answer.
    space: Option<Space>,
    outages: Vec<Outage>,
    /// Its floating address, or "none". 0.5.0 does not say.
    floating: Option<String>,
}

pub fn own(instance: &Instance) -> Condition {
    let (health, is_active) = (&instance.health, instance.active.get().is_some());
    let left = |it: Grace| it.until.saturating_duration_since(Instant::now());
    let grace = *health.grace.lock();
    Condition {
        source_height: health.source_height.lock().filter(|_| !is_active),
        fresh_for: is_active.then(|| grace.map(left).unwrap_or_default()),
        fresh_at: grace.map(|it| it.tip).filter(|_| is_active),
        space: Some(health.disks.get(Disks::OWN)),
        outages: instance.outages.all(),
        floating: Some(floating(instance)),
    }
}

fn floating(instance: &Instance) -> String {
    instance.config.cluster.floating_address.map_or("none".into(), |it| it.ip.to_string())
}

/// Keeps up with the other hosts' conditions.
pub fn start(instance: &Arc<Instance>) {
    for other in 0..2 {
        instance.runtime.spawn(listen(instance.clone(), other));
    }
}

async fn listen(instance: Arc<Instance>, other: usize) {
    let (host, mut is_elsewhere) = (instance.config.host.others()[other], false);
    loop {
        // Counting from before the question can only shorten the grace.
        let asked = Instant::now();
        let condition: Condition =
            instance.hosts.ask(other, "/condition").await.unwrap_or_default();
        instance.health.others_heights.lock()[other] = condition.source_height;
        instance.health.disks.note(other, condition.space);
        condition.outages.iter().for_each(|outage| instance.outages.note(outage.clone()));
        let was_elsewhere = is_elsewhere;
        is_elsewhere = condition.floating.map_or(was_elsewhere, |it| it != floating(&instance));
        if let Some(ours) = instance.active.get().and_then(|active| active.floating.as_ref()) {
            ours.note_standby(other, is_elsewhere);
        }
        if is_elsewhere && !was_elsewhere {
            tracing::warn!("{host} has another floating address, so a takeover resets all peers");
        }
        if let Some(left) = condition.fresh_for.filter(|_| instance.active.get().is_none()) {
            let grace = asked.checked_add(left).zip(condition.fresh_at);
            *instance.health.grace.lock() = grace.map(|(until, tip)| Grace { until, tip });
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
