//! In lasting overload the node fails some new offers back, so that it stays close behind its input.
//!
//! A peer's offer cannot be declined, and leaving its signature unanswered would also stop the
//! payments that are ending on that channel. But an offer that is failed at once costs a fraction of
//! a forward, and its onion is not logged. A backlog after an outage is not overload, so the node
//! first takes in a whole allowance of offers. `journal/overload.md` has the measurements.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use picket_channel::ChannelKey;
use rand::Rng;

use super::Shard;
use super::line::BEHIND;

/// Above the rate that Picket is built for, which is therefore never refused.
const ALLOWANCE_PER_TICK: usize = 500;
/// The share that is forwarded falls from all, at [`BEHIND`], to the least, at this lag.
const FAR_BEHIND: Duration = Duration::from_millis(1_000);
const LEAST_SHARE: f64 = 0.1;
const REPORT_EVERY: Duration = Duration::from_secs(60);

/// How much of the node's allowance of offers has been used, by all shards.
#[derive(Debug, Default)]
pub(crate) struct Allowance(AtomicUsize);

impl Allowance {
    /// Takes so many `offers`, unless `whole` is used up.
    fn take(&self, offers: usize, whole: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |used| (used < whole).then(|| used + offers)).is_ok()
    }

    fn give_back(&self, offers: usize) {
        let _ = self.0.fetch_update(Relaxed, Relaxed, |used| Some(used.saturating_sub(offers)));
    }
}

impl Shard {
    /// In overload, how many onions the channel may hold once its waiting signature is taken in.
    pub(super) fn ration(&mut self, key: ChannelKey) -> Option<usize> {
        let (channel, now) = (self.channel(key)?, self.now.online);
        let (held, offers) = (channel.incoming().len(), channel.unsigned_offers());
        let (lag, whole) = (self.line.lag(now), self.settings.backlog.allowance);
        if offers == 0 || lag <= BEHIND || self.directory.allowance.take(offers, whole) {
            return None;
        }
        if now >= self.overload_reported_until {
            self.overload_reported_until = now + REPORT_EVERY;
            tracing::warn!(
                worker = self.id,
                ?lag,
                "payments arrive faster than the node forwards them, so some are failed back; \
                 it needs more cores or a faster store"
            );
        }
        let share = FAR_BEHIND.saturating_sub(lag).div_duration_f64(FAR_BEHIND - BEHIND);
        // Rounding at random treats a lone offer like one of many.
        Some(held + (offers as f64 * share.max(LEAST_SHARE) + self.rng.random::<f64>()) as usize)
    }

    /// Whether a forward may wait for room on a full channel. Behind a backlog the channel's HTLCs
    /// are about to end. At other times they may be held for hours, and in overload more keep coming.
    pub(super) fn waits_for_room(&self) -> bool {
        self.line.was_behind(self.now.online)
            && self.directory.allowance.0.load(Relaxed) < self.settings.backlog.allowance
    }

    pub(super) fn renew_allowance(&mut self) {
        self.directory.allowance.give_back(ALLOWANCE_PER_TICK.div_ceil(self.directory.shards()));
    }
}
