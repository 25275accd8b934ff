//! What all shards draw on: the wallet's cover, with those who wait for it, and the pool of room for
//! small HTLCs.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use bitcoin::Amount;
use picket_channel::{ChannelKey, Direction, Msat};
use picket_onchain::Feerates;
use picket_onchain::exposure::{Burden, Cover, Sums};

use super::tolls::Tolls;

/// Both directions. Each has a cover and a pool of its own.
#[derive(Debug, Default)]
pub(crate) struct Burdens {
    lanes: [Lane; 2],
    pub(super) tolls: Tolls,
    /// Of the channels that have confirmed and not closed. Anybody can claim to have funded one.
    capacities: HashMap<ChannelKey, Amount>,
    /// What those bring to each pool.
    pub(super) shares: Sums,
    /// The dust that a channel could not offer now, for those that are that full.
    excluded_dust: HashMap<ChannelKey, Range<Msat>>,
}

#[derive(Debug, Default)]
pub(super) struct Lane {
    pub rates: Feerates,
    /// The capacity and HTLCs are kept, so that all channels are weighed at a new rate at once.
    channels: HashMap<ChannelKey, (Amount, Vec<Amount>, Burden)>,
    pub total: Burden,
    /// The channels with an HTLC that waits for cover, the oldest first, and what it would add.
    line: BTreeMap<(Duration, ChannelKey), Burden>,
    places: HashMap<ChannelKey, Duration>,
    woken: HashSet<ChannelKey>,
    /// Whether some in the line may fit now.
    may_move: bool,
    /// When one last had its turn.
    pub moved_at: Duration,
}

impl Burdens {
    pub(super) fn lane(&mut self, direction: Direction) -> &mut Lane {
        &mut self.lanes[direction as usize]
    }

    /// Gives the pools a channel's share, or takes it back. Returns its capacity before.
    pub(crate) fn set_capacity(
        &mut self,
        key: ChannelKey,
        capacity: Option<Amount>,
    ) -> Option<Amount> {
        let going = self.lanes[0].rates.normal;
        let share =
            |capacity: Option<_>| capacity.map(|it| Sums::share(it, going)).unwrap_or_default();
        let before = self.capacities.remove(&key);
        self.shares = self.shares - share(before) + share(capacity);
        self.capacities.extend(capacity.map(|it| (key, it)));
        before
    }

    pub(super) fn set_excluded_dust(&mut self, key: ChannelKey, amounts: Range<Msat>) {
        self.excluded_dust.remove(&key);
        self.excluded_dust.extend((!amounts.is_empty()).then_some((key, amounts)));
    }

    pub(super) fn excludes_dust(&self, key: ChannelKey, amount: Msat) -> bool {
        self.excluded_dust.get(&key).is_some_and(|amounts| amounts.contains(&amount))
    }

    pub(super) fn set_rates(&mut self, rates: Feerates) {
        if self.lanes[0].rates == rates {
            return;
        }
        let shares = self.capacities.values().map(|it| Sums::share(*it, rates.normal));
        self.shares = shares.fold(Sums::default(), |sum, share| sum + share);
        for lane in &mut self.lanes {
            (lane.rates, lane.total) = (rates, Burden::default());
            for (key, (capacity, htlcs, _)) in std::mem::take(&mut lane.channels) {
                lane.set(key, capacity, &htlcs);
            }
        }
    }
}

impl Lane {
    pub fn without(&self, key: ChannelKey) -> Burden {
        self.total - self.channels.get(&key).map(|(.., own)| *own).unwrap_or_default()
    }

    /// What the total would gain if the channel held `htlcs`, which must be no fewer than it does.
    pub fn would_add(&self, key: ChannelKey, capacity: Amount, htlcs: &[Amount]) -> Burden {
        self.without(key) + Burden::of(htlcs, capacity, &self.rates) - self.total
    }

    pub fn set(&mut self, key: ChannelKey, capacity: Amount, htlcs: &[Amount]) {
        let (own, before) = (Burden::of(htlcs, capacity, &self.rates), self.total);
        self.total = self.without(key) + own;
        if htlcs.is_empty() {
            self.channels.remove(&key);
        } else {
            self.channels.insert(key, (capacity, htlcs.to_vec(), own));
        }
        self.may_move |= self.total.fees < before.fees || self.total.value < before.value;
    }

    /// Puts the channel in line for an HTLC that came at a time and would add so much, or takes it out.
    pub fn line_up(&mut self, key: ChannelKey, waiting: Option<(Duration, Burden)>) {
        self.woken.remove(&key);
        self.places.remove(&key).map(|since| self.line.remove(&(since, key)));
        if let Some((since, need)) = waiting {
            self.places.insert(key, since);
            self.line.insert((since, key), need);
        }
    }

    /// Takes those out of the line for which there is room now, the oldest first. One that does not
    /// fit holds up no other: what it waits for may be held for days.
    pub fn wake(&mut self, cover: &Cover, is_forced: bool) -> Vec<ChannelKey> {
        let (mut total, mut woken) = (self.total, Vec::new());
        if std::mem::take(&mut self.may_move) || is_forced {
            for (&(_, key), &need) in &self.line {
                if cover.bears(total + need) {
                    total = total + need;
                    woken.push(key);
                }
            }
        }
        woken.iter().for_each(|key| self.line_up(*key, None));
        self.woken.extend(&woken);
        woken
    }

    /// Notes that the channel has taken cover `now`.
    pub fn note_admitted(&mut self, key: ChannelKey, now: Duration) {
        if self.woken.remove(&key) {
            self.moved_at = self.moved_at.max(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::FeeRate;

    use super::*;

    #[test]
    fn cover_that_one_channel_has_taken_goes_to_the_oldest_that_waits() {
        let htlc = [Amount::from_sat(200_000)];
        let mut lane = Lane::default();
        let need = lane.would_add(ChannelKey(1), Amount::ONE_BTC, &htlc);
        let cover = Cover { funds: need.fees, undefended: Amount::ZERO };
        lane.set(ChannelKey(1), Amount::ONE_BTC, &htlc);
        for (key, since_s) in [(2, 9), (3, 5)] {
            lane.line_up(ChannelKey(key), Some((Duration::from_secs(since_s), need)));
        }
        assert_eq!(lane.wake(&cover, true), []);
        lane.set(ChannelKey(1), Amount::ONE_BTC, &[]);
        assert_eq!(lane.wake(&cover, false), [ChannelKey(3)]);
    }

    #[test]
    fn shares_follow_the_going_rate_and_the_channels_that_are_open() {
        let (mut burdens, normal) = (Burdens::default(), FeeRate::from_sat_per_kwu(50_000));
        let small = Amount::from_sat(1_000_000);
        for (key, capacity) in [(1, small), (2, Amount::ONE_BTC), (1, small)] {
            burdens.set_capacity(ChannelKey(key), Some(capacity));
        }
        burdens.set_rates(Feerates { normal, ..Feerates::default() });
        burdens.set_capacity(ChannelKey(2), None);
        assert_eq!(burdens.shares, Sums::share(small, normal));
    }
}
