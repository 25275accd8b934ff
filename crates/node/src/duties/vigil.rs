//! The active's watch over itself.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use picket_api::shared::Outage;
use picket_log::{GateState, Offline};

use super::succession::{self, Complaint};
use crate::health::{Following, Screen, Watch};
use crate::instance::Instance;

const TICK: Duration = Duration::from_millis(100);
/// A shorter wait for the store is not worth a line in `picket history`.
const SHORTEST_OUTAGE: Duration = Duration::from_secs(1);

pub fn keep(instance: &Arc<Instance>, screen: &Screen) {
    let (active, health) = (instance.active.wait(), &instance.health);
    let complaint = Arc::new(Mutex::new(None));
    let heard = complaint.clone();
    instance.spawn("succession", move |instance| succession::keep(instance, &heard));

    let mut following = Following::new(Instant::now(), *health.fresh_until.lock());
    let mut watch = Watch::new(&active.workers);
    let (gate, mut parking, mut was_troubled) = (active.journal.log.gate(), None, false);
    loop {
        sleep(TICK);
        let elsewhere = health.others_heights.lock().iter().copied().max().flatten();
        let verdict = following.judge(Instant::now(), &active.chain.pulse(), elsewhere);
        screen.overrule(verdict.overruled);
        *health.fresh_until.lock() = verdict.fresh_until;
        watch.tick(&active.workers);

        // A full store leaves the gate open, with nothing new to let through.
        let is_full = instance.member.status().offline == Some(Offline::StoreFull);
        if gate.state() != GateState::Open || is_full {
            let (_, was_full) = parking.get_or_insert((Instant::now(), false));
            *was_full |= is_full;
            following.excuse();
            health.set_trouble(None);
            *complaint.lock() = None;
            continue;
        } else if let Some((since, is_full)) = parking.take() {
            record_outage(instance, since.elapsed(), is_full);
        }

        let (stuck, starved) = (watch.stuck_for(), watch.starved_share());
        let flapping = health.reach.lock().flapping();
        let worst = (verdict.should_yield || stuck.is_some())
            .then_some(Complaint::Stalled)
            .or(flapping.map(|(first, last)| Complaint::Flapping(first, last)))
            .or(starved.map(Complaint::Starved));
        let stuck = stuck.map(|wait| format!("a worker has been stuck for {} s", wait.as_secs()));
        let flapping = flapping.map(|_| "it keeps losing its peers or its chain source".into());
        let starved = starved.map(|share| {
            format!("it is starved of CPU: its workers get {:.0}% of a core each", share * 100.0)
        });
        let cramped = active.journal.log.is_short_of_room();
        let cramped = cramped.then(|| "the store is nearly full, so new forwards fail".into());
        health.set_trouble(verdict.trouble.or(cramped).or(stuck).or(flapping).or(starved));
        *complaint.lock() = worst;

        let trouble = health.trouble();
        match (&trouble, std::mem::replace(&mut was_troubled, trouble.is_some())) {
            (Some(reason), false) => tracing::error!(reason, "the active is unhealthy"),
            (None, true) => tracing::info!("the active is healthy again"),
            _ => {}
        }
    }
}

fn record_outage(instance: &Instance, length: Duration, is_full: bool) {
    if length >= SHORTEST_OUTAGE {
        let active = instance.active.wait();
        let outage = Outage {
            epoch: active.journal.log.epoch().0,
            host: instance.config.host.to_string(),
            cause: if is_full { "store-full" } else { "no-quorum" }.into(),
            at_unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            outage_ms: length.as_millis() as u64,
        };
        instance.shared.note_outage(active, outage);
    }
}
