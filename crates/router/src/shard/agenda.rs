//! Channels that each wait for a time.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use picket_channel::ChannelKey;

/// Holds each channel once, the earliest first.
#[derive(Default)]
pub(super) struct Agenda {
    times: HashMap<ChannelKey, Duration>,
    order: BTreeSet<(Duration, ChannelKey)>,
}

impl Agenda {
    /// Adds `key`, or brings it forward.
    pub(super) fn insert(&mut self, key: ChannelKey, at: Duration) {
        if self.times.get(&key).is_none_or(|known| at < *known) {
            self.remove(key);
            self.times.insert(key, at);
            self.order.insert((at, key));
        }
    }

    pub(super) fn remove(&mut self, key: ChannelKey) {
        if let Some(at) = self.times.remove(&key) {
            self.order.remove(&(at, key));
        }
    }

    pub(super) fn contains(&self, key: ChannelKey) -> bool {
        self.times.contains_key(&key)
    }

    pub(super) fn len(&self) -> usize {
        self.times.len()
    }

    pub(super) fn first(&self) -> Option<(Duration, ChannelKey)> {
        self.order.first().copied()
    }

    pub(super) fn last(&self) -> Option<(Duration, ChannelKey)> {
        self.order.last().copied()
    }

    pub(super) fn earliest(&self) -> Option<Duration> {
        self.first().map(|(at, _)| at)
    }

    /// Takes the first channel, unless its time is after `limit`.
    pub(super) fn pop(&mut self, limit: Duration) -> Option<ChannelKey> {
        let &(_, key) = self.order.first().filter(|(at, _)| *at <= limit)?;
        self.remove(key);
        Some(key)
    }
}
