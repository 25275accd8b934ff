//! Spreading callers over the entries, so that a lost host ends only its share.
//!
//! A peer that calls all hosts at once keeps the first call that is greeted. That would mostly be
//! at the active's host, which needs no hop. So a call at a crowded entry lets its twins go first.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use picket_entry::HOSTS;
use picket_log::GateState;

use super::Endpoint;
use crate::ConnId;
use crate::connection::Connection;
use crate::floating::Floating;

/// A caller that has no twin is greeted this much later, or up to a sweep's tick more.
const TWINS_HEAD_START: Duration = Duration::from_millis(100);
/// An entry is crowded with so many more than another, and a twentieth more again.
const SLACK: usize = 3;

/// The calls that wait for their twins, each until when.
pub(super) type Deferred = VecDeque<(Instant, Connection)>;

impl Endpoint {
    fn entry_number(&self, connection: &Connection) -> Option<usize> {
        let inner = self.floating.as_ref().map_or(&[][..], Floating::inner_addresses);
        inner.iter().position(|&it| Some(it) == connection.socket.inner())
    }

    /// Counts a call that is being greeted.
    pub(super) fn note_entered(&self, conn: ConnId) {
        if let Some(entry) = self.entry_number(&self.connections[conn]) {
            self.shared.workers[self.index].entered[entry].fetch_add(1, Relaxed);
        }
    }

    /// Corrects the counts for dials, and for connections that have ended.
    pub(super) fn count_entered(&self) {
        let mut counts = [0; HOSTS];
        let known = self.connections.values().filter(|it| it.is_authenticated());
        known.filter_map(|it| self.entry_number(it)).for_each(|entry| counts[entry] += 1);
        let shown = &self.shared.workers[self.index].entered;
        shown.iter().zip(counts).for_each(|(shown, count)| shown.store(count, Relaxed));
    }

    fn is_at_crowded_entry(&self, call: &Connection) -> Option<bool> {
        let count = |entry: usize| -> usize {
            self.shared.workers.iter().map(|it| it.entered[entry].load(Relaxed)).sum()
        };
        let inner = self.floating.as_ref()?.inner_addresses().iter().enumerate();
        let open = inner.filter(|(_, inner)| self.passages.of(Some(**inner)).is_open());
        let least = open.map(|(entry, _)| count(entry)).min()?;
        Some(count(self.entry_number(call)?) > least + least / 20 + SLACK)
    }

    /// Sets a call aside if its entry is crowded, and says whether it did. A stranger's too, since
    /// it may open a channel.
    pub(super) fn defer(&mut self, conn: ConnId) -> bool {
        let call = &self.connections[conn];
        let waits = self.deferred.len() < self.caller_room()
            && self.is_at_crowded_entry(call) == Some(true);
        if waits && let Some(call) = self.detach(conn) {
            self.deferred.push_back((Instant::now() + TWINS_HEAD_START, call));
        }
        waits
    }

    pub(super) fn greet_deferred(&mut self) {
        let now = Instant::now();
        while let Some((_, call)) = self.deferred.pop_front_if(|(until, _)| *until <= now) {
            if self.gate.state() != GateState::Offline
                && let Some(conn) = self.insert(call)
            {
                self.greet_caller(conn);
            }
        }
    }
}
