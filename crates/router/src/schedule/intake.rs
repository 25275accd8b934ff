//! In lasting overload the node fails some new offers back, so that it stays close behind its input.
//!
//! A peer's offer cannot be declined, and leaving its signature unanswered would also stop the
//! payments that are ending on that channel. But an offer that is failed at once costs a fraction of
//! a forward, and its onion is not logged. A backlog after an outage is not overload, so the node
//! first takes in a whole allowance of offers. `journal/overload.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;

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

/// One shard's use of the allowance.
pub(super) struct Intake {
    used: Arc<Allowance>,
    whole: usize,
    shards: usize,
    /// Until when overload is not reported again.
    reported_until: Duration,
}

impl Intake {
    pub(super) fn new(used: Arc<Allowance>, whole: usize, shards: usize) -> Self {
        Self { used, whole, shards, reported_until: Duration::ZERO }
    }

    /// In overload, how many of so many new `offers` may be forwarded, with the line at this `lag`.
    pub(super) fn ration(
        &mut self,
        offers: usize,
        lag: Duration,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        if offers == 0 || lag <= BEHIND || self.used.take(offers, self.whole) {
            return None;
        }
        if now >= self.reported_until {
            self.reported_until = now + REPORT_EVERY;
            tracing::warn!(
                ?lag,
                "payments arrive faster than the node forwards them, so some are failed back; \
                 it needs more cores or a faster store"
            );
        }
        let share = FAR_BEHIND.saturating_sub(lag).div_duration_f64(FAR_BEHIND - BEHIND);
        // Rounding at random treats a lone offer like one of many.
        Some((offers as f64 * share.max(LEAST_SHARE) + rng.random::<f64>()) as usize)
    }

    /// A takeover renews nothing, or in overload the successor would take as many again.
    pub(super) fn inherit(&mut self, offers: usize) {
        self.used.take(offers, self.whole);
    }

    pub(super) fn is_spent(&self) -> bool {
        self.used.0.load(Relaxed) >= self.whole
    }

    pub(super) fn tick(&mut self) {
        self.used.give_back(ALLOWANCE_PER_TICK.div_ceil(self.shards));
    }
}
