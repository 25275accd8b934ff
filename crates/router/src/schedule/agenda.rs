//! Channels, or their jobs, that each wait for a time.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::time::Duration;

use picket_channel::ChannelKey;

/// Holds each key once, the earliest first.
pub(super) struct Agenda<K = ChannelKey> {
    times: HashMap<K, Duration>,
    order: BTreeSet<(Duration, K)>,
}

impl<K> Default for Agenda<K> {
    fn default() -> Self {
        Self { times: HashMap::new(), order: BTreeSet::new() }
    }
}

impl<K: Copy + Ord + Hash> Agenda<K> {
    /// Adds `key`, or brings it forward.
    pub(super) fn insert(&mut self, key: K, at: Duration) {
        if self.times.get(&key).is_none_or(|known| at < *known) {
            self.remove(key);
            self.times.insert(key, at);
            self.order.insert((at, key));
        }
    }

    pub(super) fn remove(&mut self, key: K) {
        if let Some(at) = self.times.remove(&key) {
            self.order.remove(&(at, key));
        }
    }

    pub(super) fn contains(&self, key: K) -> bool {
        self.times.contains_key(&key)
    }

    pub(super) fn len(&self) -> usize {
        self.times.len()
    }

    pub(super) fn first(&self) -> Option<K> {
        self.order.first().map(|(_, key)| *key)
    }

    pub(super) fn earliest(&self) -> Option<Duration> {
        self.order.first().map(|(at, _)| *at)
    }

    /// Takes the first key, unless its time is after `limit`.
    pub(super) fn pop(&mut self, limit: Duration) -> Option<K> {
        let &(_, key) = self.order.first().filter(|(at, _)| *at <= limit)?;
        self.remove(key);
        Some(key)
    }
}
