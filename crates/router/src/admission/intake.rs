//! In lasting overload the node fails some new offers back, so that it stays close behind its input.
//!
//! A peer's offer cannot be declined, and leaving its signature unanswered would also stop the
//! payments that are ending on that channel. But an offer that is failed at once costs a fraction of
//! a forward, and its onion is not logged. Neither a backlog after an outage nor a burst is overload, so
//! the node first takes in a whole allowance of offers. `journal/overload.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use picket_channel::{Channel, Failure, FailureCode, Route};
use rand::Rng;

use super::window;
use crate::schedule::BEHIND;

/// Above the rate that Picket is built for, which is therefore never refused.
const ALLOWANCE_PER_TICK: usize = 500;
/// So many forwards over all shards that have waited [`LONG`] for room also put the node behind.
const MANY_WAITING: usize = 1_000;
pub(super) const LONG: Duration = Duration::from_secs(1);
/// Offers that are being failed back on so many channels of one shard show a predecessor's overload.
const SHEDDING_CHANNELS: usize = 8;
/// A node that falls behind this soon after an outage is taken to have a backlog.
const BACKLOG_WITHIN: Duration = Duration::from_secs(10);
/// A successor refuses nothing for so long. Each channel's first payment would otherwise need a second
/// try, and the 10 s leave no time for one.
const GRACE: Duration = Duration::from_secs(6);
const REPORT_EVERY: Duration = Duration::from_secs(60);

/// The node's allowance of offers, which all shards use.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    used: usize,
    /// From when all is used, until a tenth has come back.
    is_spent: bool,
    /// Whether no outage explains what is used.
    is_burst: bool,
}

/// One shard's use of the allowance.
pub(crate) struct Intake {
    allowance: Arc<Mutex<Allowance>>,
    whole: usize,
    shards: usize,
    /// Whether many of its forwards had waited long at the last tick.
    is_choked: bool,
    /// Until when overload is not reported again.
    reported_until: Duration,
}

impl Intake {
    pub(super) fn new(allowance: Arc<Mutex<Allowance>>, whole: usize, shards: usize) -> Self {
        Self { allowance, whole, shards, is_choked: false, reported_until: Duration::ZERO }
    }

    /// In overload, how many of the channel's new offers may be forwarded, with the line at this `lag`.
    /// All channels get the same window, so those that send the most are the first to lose any.
    pub fn ration(
        &mut self,
        channel: &Channel,
        lag: Duration,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let offers = channel.work().offered;
        let is_past_allowance =
            offers > 0 && (lag > BEHIND || self.is_choked) && !self.take(offers);
        // A node that only lacks room has time for each offer, and fails those that find none.
        if !is_past_allowance || lag <= BEHIND || now < GRACE {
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
        let window = window::size(lag) + rng.random::<f64>();
        let pending = channel.incoming().filter(|it| it.route().and_then(Route::refusal).is_some());
        Some((window as usize).saturating_sub(pending.count()))
    }

    /// Takes so many `offers`, unless the allowance is used up.
    fn take(&self, offers: usize) -> bool {
        let mut allowance = self.allowance.lock();
        let has_room = allowance.used < self.whole;
        allowance.used += if has_room { offers } else { 0 };
        allowance.is_spent |= allowance.used >= self.whole;
        has_room
    }

    /// A takeover renews nothing, or in overload the successor would take as many again.
    pub fn inherit<'a>(&self, channels: impl Iterator<Item = &'a Channel>, has_backlog: bool) {
        let shed = Route::Reject(Failure::Local(FailureCode::TemporaryChannelFailure));
        let (mut offers, mut shedding) = (0, 0);
        for channel in channels {
            offers += channel.incoming().len();
            shedding += usize::from(channel.incoming().any(|it| it.route() == Some(&shed)));
        }
        self.inherit_offers(offers, has_backlog && shedding >= SHEDDING_CHANNELS);
    }

    /// Pending offers alone are no overload, since the predecessor may have been keeping up with them.
    fn inherit_offers(&self, offers: usize, was_shedding: bool) {
        let mut allowance = self.allowance.lock();
        allowance.used = match was_shedding || allowance.is_spent {
            true => self.whole,
            false => self.recovered().min(allowance.used + offers),
        };
        allowance.is_spent = allowance.used == self.whole;
    }

    /// Overload ends when no more than this is used.
    fn recovered(&self) -> usize {
        self.whole / 10 * 9
    }

    pub fn follows_outage(&self) -> bool {
        !self.allowance.lock().is_burst
    }

    pub fn is_overloaded(&self) -> bool {
        self.allowance.lock().is_spent
    }

    /// A second has passed. So many forwards have waited [`LONG`] for room.
    pub(super) fn tick(&mut self, waiting: usize) {
        self.is_choked = waiting >= MANY_WAITING.div_ceil(self.shards);
        let mut allowance = self.allowance.lock();
        allowance.used = allowance.used.saturating_sub(ALLOWANCE_PER_TICK.div_ceil(self.shards));
        allowance.is_spent &= allowance.used > self.recovered();
    }

    /// The shard's last outage ended so long `ago`.
    pub fn follow_outages(&self, ago: Duration) {
        let mut allowance = self.allowance.lock();
        if ago < BACKLOG_WITHIN {
            allowance.is_burst &= allowance.is_spent;
        } else {
            allowance.is_burst |= allowance.used == 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offers_until_overload(intake: &Intake) -> usize {
        std::iter::from_fn(|| (!intake.is_overloaded()).then(|| intake.take(1))).count()
    }

    #[test]
    fn a_burst_gets_the_whole_allowance_but_only_one_after_an_outage_is_a_backlog() {
        for (began_after_s, is_backlog) in [(9, true), (10, false)] {
            let intake = Intake::new(Arc::default(), 40_000, 1);
            intake.follow_outages(Duration::from_secs(began_after_s));
            intake.take(1);
            intake.follow_outages(Duration::from_secs(60));
            assert_eq!(intake.follows_outage(), is_backlog);
            assert_eq!(1 + offers_until_overload(&intake), 40_000);
        }
    }

    #[test]
    fn a_takeover_begins_no_overload_and_ends_none() {
        let left = |shards: [(usize, bool); 2]| {
            let intake = Intake::new(Arc::default(), 40_000, 2);
            shards.into_iter().for_each(|(offers, sheds)| intake.inherit_offers(offers, sheds));
            offers_until_overload(&intake)
        };
        assert_eq!(left([(5_000, false); 2]), 30_000);
        assert_eq!(left([(25_000, false); 2]), 4_000);
        assert_eq!(left([(5_000, true), (5_000, false)]), 0);
    }

    #[test]
    fn overload_outlasts_a_quiet_second() {
        let mut intake = Intake::new(Arc::default(), 40_000, 1);
        offers_until_overload(&intake);
        assert_eq!(
            std::iter::from_fn(|| intake.is_overloaded().then(|| intake.tick(0))).count(),
            8
        );
    }
}
