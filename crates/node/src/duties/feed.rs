//! On the active, gives out HTLC events once they have committed. In every role, copies the other
//! hosts' failures, so that those last for as long as one instance does.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_api::books::Observed;
use picket_history::{FailureId, Failures};
use picket_router::HtlcStep;
use tokio::sync::broadcast::Receiver;

use crate::active::Active;
use crate::feed::Readers;
use crate::instance::Instance;

const PUBLISH_EVERY: Duration = Duration::from_millis(50);
const COPY_EVERY: Duration = Duration::from_millis(500);
const FAILURES_PER_ANSWER: usize = 20_000;

pub fn keep(instance: &Arc<Instance>) {
    for other in [0, 1] {
        instance.spawn("failures", move |instance| copy(instance, other));
    }
    let active = instance.active.wait();
    loop {
        publish(instance, active);
        sleep(PUBLISH_EVERY);
    }
}

fn publish(instance: &Instance, active: &Active) {
    let (feed, log) = (&instance.feed, &active.journal.log);
    let committed = log.gate().committed();
    let turns: Vec<_> =
        feed.uncommitted.lock().extract_if(.., |(position, _)| *position <= committed).collect();
    let events = Vec::from_iter(turns.into_iter().flat_map(|(_, events)| events));
    let mut readers = feed.readers.lock();
    if instance.member.status().offline.is_some() {
        readers.prolong(Instant::now());
    }
    note(&mut readers, active);
    let is_read = readers.has_any() || readers.are_noted();
    let events = events.into_iter().filter(|it| is_read || matches!(it.step, HtlcStep::Failed(..)));
    let events: Arc<[_]> = events.map(|it| Observed::new(it, &active.workers.directory)).collect();
    let mut failures = feed.failures.lock();
    events.iter().filter_map(Observed::failed).for_each(|it| failures.push(log.epoch().0, it));
    if is_read && !events.is_empty() {
        readers.add(&events);
    }
}

/// Tells the log of the readers, and then the shards.
fn note(readers: &mut Readers, active: &Active) {
    let log = &active.journal.log;
    let level = (!log.is_pressed_for_room()).then(|| log.level().get());
    for note in readers.note(level, Instant::now()) {
        active.journal.append(&note.item());
    }
    active.workers.directory.logs_events.store(readers.are_noted(), SeqCst);
}

/// What a reader with this credential has missed, and the rounds from now on.
pub fn subscribe(instance: &Instance, credential: &str) -> Receiver<Arc<[Observed]>> {
    let (active, mut readers) = (instance.active.wait(), instance.feed.readers.lock());
    let observe = |event| Observed::new(event, &active.workers.directory);
    let rounds = readers.join(credential, observe, Instant::now());
    note(&mut readers, active);
    rounds
}

/// Keeps asking one of the other hosts for what follows the last that it gave.
fn copy(instance: &Instance, other: usize) {
    let mut last: FailureId = (0, 0);
    loop {
        let answer = instance.hosts.download(other, &format!("/failures/{}/{}", last.0, last.1));
        let newer = answer.and_then(|bytes| Failures::decode(&bytes)).unwrap_or_default();
        let is_all = newer.len() < FAILURES_PER_ANSWER;
        last = newer.last().map_or(last, |(id, _)| *id);
        instance.feed.failures.lock().extend(newer);
        if is_all {
            sleep(COPY_EVERY);
        }
    }
}

/// The answer to a host that has the failures up to `last`.
pub fn failures_after(instance: &Instance, last: FailureId) -> Vec<u8> {
    instance.feed.failures.lock().encode_after(last, FAILURES_PER_ANSWER)
}
