//! On the active, gives out HTLC events once they have committed. On a standby, copies the failures
//! among them, so that a takeover keeps those.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use picket_api::books::Observed;
use picket_history::{Failed, FailureId};
use picket_router::HtlcStep;

use crate::active::Active;
use crate::instance::Instance;

const PUBLISH_EVERY: Duration = Duration::from_millis(50);
const COPY_EVERY: Duration = Duration::from_millis(500);
const FAILURES_PER_ANSWER: usize = 20_000;

pub fn keep(instance: &Arc<Instance>) {
    loop {
        if let Some(active) = instance.active.get() {
            publish(instance, active);
            sleep(PUBLISH_EVERY);
        } else if copy(instance) < FAILURES_PER_ANSWER {
            sleep(COPY_EVERY);
        }
    }
}

fn publish(instance: &Instance, active: &Active) {
    let (feed, log) = (&instance.feed, &active.journal.log);
    let committed = log.gate().committed();
    let turns: Vec<_> =
        feed.uncommitted.lock().extract_if(.., |(position, _)| *position <= committed).collect();
    let has_subscribers = feed.subscribers.receiver_count() > 0;
    let events = turns.into_iter().flat_map(|(_, events)| events);
    let events = events.filter(|it| has_subscribers || matches!(it.step, HtlcStep::Failed(..)));
    let events: Arc<[_]> = events.map(|it| Observed::new(it, &active.workers.directory)).collect();
    let mut failures = feed.failures.lock();
    events.iter().filter_map(Observed::failed).for_each(|it| failures.push(log.epoch().0, it));
    if !events.is_empty() {
        feed.subscribers.send(events).ok();
    }
}

/// Asks the holder of the lease for what is new, and says how much that was.
fn copy(instance: &Instance) -> usize {
    let holder = instance.member.status().head.map(|head| head.host);
    let others = instance.config.host.others().map(|host| host.to_string());
    let Some(other) = others.into_iter().position(|host| Some(host) == holder) else { return 0 };
    let (epoch, number) = instance.feed.failures.lock().last();
    let path = format!("/failures/{epoch}/{number}");
    let answer = instance.hosts.download(other, &path);
    let newer: Vec<(FailureId, Failed)> =
        answer.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
    let count = newer.len();
    instance.feed.failures.lock().extend(newer);
    count
}

/// The answer to a standby that has the failures up to `last`.
pub fn failures_after(instance: &Instance, last: FailureId) -> Vec<u8> {
    let failures = instance.feed.failures.lock();
    let newer: Vec<_> = failures.after(last).take(FAILURES_PER_ANSWER).collect();
    postcard::to_stdvec(&newer).expect("writing to memory succeeds")
}
