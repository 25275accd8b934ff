//! When the next write goes, and what it carries: `journal/overlapping-writes.md`.

use std::time::Duration;

use super::{Doubt, Holder};
use crate::protocol::batcher::Sealed;
use crate::protocol::health::SLOW_COMMIT;
use crate::protocol::hedge::HedgedWrite;
use crate::protocol::queue::Queue;
use crate::protocol::{DEPTH, Room, TICK, Txn};
use crate::{GateState, Head, Offline, Time, keys};

/// How long records that nobody hurries wait for company.
const LINGER: Duration = Duration::from_millis(15);
/// How often a batch is offered again to a store that had no room for it.
const FULL_RETRY: Duration = Duration::from_millis(500);
/// Writes that overlap are at least this far apart, since each costs every member and standby some work.
const SHORTEST_GAP: Duration = Duration::from_millis(1);
/// A commit that is quicker is nearly all sync, and a second write would only wait for a second sync.
const NEAR_COMMIT: Duration = Duration::from_millis(3);

impl Holder {
    /// A batch that finds no room must not cost the lease. A tick passes first, so that the renewal's
    /// head differs from the last one.
    pub(super) fn make_way_for_renewal(&mut self, now: Time) {
        let is_stuck = |write: &HedgedWrite| {
            write.next.sequence > self.head().sequence
                && write.obstacle == Some(Offline::StoreFull)
                && now.since(write.first_sent) >= TICK
        };
        if self.pipeline.oldest().is_some_and(is_stuck) {
            self.retry_at = Some(now + FULL_RETRY);
            self.displaced = std::mem::take(&mut self.pipeline);
            self.note_fullness();
            self.batcher.trim_afresh();
            self.write(now, None);
        }
    }

    /// From when another write may be sent, unless it must wait for a commit.
    fn free_from(&self, now: Time) -> Option<Time> {
        let Some(oldest) = self.pipeline.oldest() else { return Some(now) };
        let is_slow = self.lease.is_store_slow();
        let is_ordinary = self.doubt.is_none() && self.leaving.is_none() && self.retry_at.is_none();
        // A slow store is taken for a slow disk, which gains no more than a near one.
        let is_distant = self.lease.commit_time() >= NEAR_COMMIT && !is_slow;
        let is_flowing = is_distant && now.since(oldest.first_sent) < SLOW_COMMIT;
        // The lease that covers it must not wait for all that were sent with a short one.
        let has_turned_slow = is_slow && !self.was_slow;
        // More bytes would queue up on a thin link, ahead of the lease's renewals.
        let fits = |queue: &Queue| {
            let later = queue.waiting_bytes().saturating_sub(self.batch_size.limit_bytes(is_slow));
            queue.unstored_bytes() as usize - later <= self.batch_size.window_bytes(is_slow)
        };
        let may_overlap = self.pipeline.len() < DEPTH
            && is_ordinary
            && (is_flowing || has_turned_slow)
            && self.log.with_queue(|it| !it.is_at_barrier() && fits(it));
        // Spread evenly, so that one burst does not take the whole depth.
        let gap = self.lease.commit_time().min(SLOW_COMMIT) * 5 / 4 / DEPTH as u32;
        may_overlap.then(|| self.last_sent + gap.max(SHORTEST_GAP))
    }

    /// Tells the application whether to wake this holder for a record that is in a hurry.
    fn check_blocked(&mut self, now: Time) -> bool {
        let free_from = self.free_from(now);
        self.next_due = free_from.filter(|it| now < *it);
        let is_blocked = free_from.is_none_or(|it| now < it);
        self.log.with_queue(|queue| queue.is_blocked = is_blocked);
        is_blocked
    }

    pub(super) fn write_if_due(&mut self, now: Time) {
        if self.check_blocked(now) {
            return;
        }
        match self.doubt {
            Some(Doubt::Noticed(_) | Doubt::Asking(_)) => return,
            // What was decided on a state that may be old must not commit with the halt.
            _ if self.wanted_halt().is_some() => return self.write(now, None),
            Some(Doubt::Stands) => return self.write(now, None),
            Some(Doubt::Dispelled) | None => {}
        }
        let idle = now.since(self.last_sent);
        let must_write = idle >= self.config.timings.renew || self.leaving.is_some();
        let is_slow = self.lease.is_store_slow();
        let limit_bytes = self.batch_size.limit_bytes(is_slow);
        let is_full = self.log.with_queue(|queue| {
            (queue.is_store_slow, queue.batch_bytes) = (is_slow, Some(limit_bytes));
            queue.waiting_bytes() >= self.batch_size.full_bytes(is_slow)
        });
        // On a slow store, answers to what was just released would miss this write by a moment, and
        // wait for two. A quarter of a commit, and more after a large batch, lets them join it.
        if now < self.lease.unhurried_until(self.last_sent) && !is_full && self.leaving.is_none() {
            return;
        }
        let unsent = self.sealed.iter().find(|it| it.sequence > self.tip().sequence).cloned();
        if let Some(retry_at) = self.retry_at {
            if must_write {
                // A parked holder has no time to lose: the standbys' probes have room.
                let is_due = now >= retry_at && self.lease.state() == GateState::Open;
                self.write(now, unsent.filter(|_| is_due));
            }
            return;
        } else if unsent.is_some() {
            return self.write(now, unsent);
        }
        let was_congested = self.log.is_congested();
        let piece = self.log.with_queue(|queue| {
            let is_due = must_write || idle >= LINGER || queue.hurried || is_full;
            (is_due && queue.has_work()).then(|| queue.take(limit_bytes))
        });
        if piece.is_none() && !must_write {
            return;
        }
        let tip = self.tip().clone();
        let batch = piece.map(|piece| self.batcher.seal(&piece, tip));
        self.sealed.extend(batch.clone());
        self.write(now, batch);
        if was_congested && !self.log.is_congested() {
            self.lease.keeper.wake_all();
        }
    }

    /// The head once all writes in flight have committed.
    fn tip(&self) -> &Head {
        self.pipeline.tip().unwrap_or(self.head())
    }

    pub(super) fn write(&mut self, now: Time, batch: Option<Sealed>) {
        self.lease.batch_bytes = batch.as_ref().map_or(0, Sealed::size_bytes);
        let term = self.lease.next_term(now, self.pipeline.last_term());
        let tip = self.tip().clone();
        let mut next = Head {
            level: self.log.with_queue(|queue| queue.wanted_level).max(tip.level),
            lease_ms: term.length_ms,
            renewed_ms: now.since(self.began).as_millis() as u64,
            released: self.leaving.as_ref().map(|(leave, _)| leave.release.clone()),
            ..tip.clone()
        };
        if let Some(batch) = &batch {
            (next.sequence, next.start, next.hash) = (batch.sequence, batch.start, batch.hash);
        }
        let halt = self.wanted_halt().map(|halt| halt.to_pair(false));
        let puts = batch.iter().map(Sealed::pair).chain(halt).collect();
        let mut txn = Txn::swap(Some(&tip), &next, puts);
        match self.doubt {
            None => {
                txn.forbid_doubt();
                let trimmed = self.batcher.trim(self.head().start);
                txn.delete = trimmed.or_else(|| Some(keys::only(keys::GAP)));
            }
            Some(Doubt::Dispelled) => txn.dispel_doubt(self.doubt_round),
            Some(Doubt::Noticed(_) | Doubt::Asking(_) | Doubt::Stands) => {}
        }
        let (room, vital_to) = self.log.with_queue(|queue| {
            queue.size = self.batcher.size();
            (queue.room, queue.vital_to)
        });
        let bytes = (self.pipeline.size_bytes() + txn.size_bytes()) as u64;
        let is_vital = self.log.gate().committed() < vital_to;
        let fits = |room: Room| room.fits(bytes) || is_vital && room.fits_vital(bytes);
        txn.may_use_reserve = batch.is_none() || room.is_some_and(fits);
        let heads = (Some(&tip), next);
        let write = HedgedWrite::send(now, heads, txn, self.member, &self.config, &mut self.outbox)
            .not_before(self.lease.uncopied_until(now));
        self.pipeline.push(write, term);
        (self.last_sent, self.was_slow) = (now, self.lease.is_store_slow());
        self.check_blocked(now);
    }
}
