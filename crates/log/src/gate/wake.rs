//! Waking senders when their output may leave.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use super::{Callback, Gate};
use crate::Position;

const NOT_WAITING: u64 = u64::MAX;

pub(super) struct Subscriber {
    wake: Callback,
    waits_for: AtomicU64,
}

impl Subscriber {
    fn wake_if_reached(&self, committed: Position) {
        let reached = |position| (position <= committed.0).then_some(NOT_WAITING);
        if self.waits_for.fetch_update(SeqCst, SeqCst, reached).is_ok() {
            (self.wake)();
        }
    }
}

/// Keeps a callback subscribed to the gate.
pub struct Subscription {
    gate: Gate,
    subscriber: Arc<Subscriber>,
}

impl Subscription {
    /// Asks for one wake-up when `position` is committed, at once if it already is. Of several
    /// requests the earliest position counts, and its wake-up ends them all.
    pub fn wake_at(&self, position: Position) {
        self.subscriber.waits_for.fetch_min(position.0, SeqCst);
        self.subscriber.wake_if_reached(self.gate.committed());
    }
}

impl Gate {
    /// Runs `wake` on each change of the gate's state, when the log stops being congested, and
    /// as [`Subscription::wake_at`] asks.
    pub fn subscribe(&self, wake: Callback) -> Subscription {
        let subscriber = Arc::new(Subscriber { wake, waits_for: AtomicU64::new(NOT_WAITING) });
        let mut subscribers = self.0.subscribers.lock();
        subscribers.retain(|other| other.strong_count() > 0);
        subscribers.push(Arc::downgrade(&subscriber));
        Subscription { gate: self.clone(), subscriber }
    }

    pub(super) fn wake_committed(&self) {
        let committed = self.committed();
        self.subscribers().iter().for_each(|subscriber| subscriber.wake_if_reached(committed));
    }

    pub(super) fn wake_all(&self) {
        self.subscribers().iter().for_each(|subscriber| (subscriber.wake)());
    }

    /// A copy, so that callbacks run with no lock held.
    fn subscribers(&self) -> Vec<Arc<Subscriber>> {
        self.0.subscribers.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
