//! A hot channel rests between signatures, so that each covers more updates.
//!
//! A commitment costs both sides a signature for every pending HTLC, however few of them are new.
//! Without a rest, a hot channel signs as fast as the peer answers and takes a whole core at each
//! end, and the delay that this causes leaves still more HTLCs pending.
//!
//! So each channel has an allowance of signing a second, and rests once it has used that up.
//! A resting channel also keeps its revocation back, which makes the peer gather its updates too.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use picket_channel::ChannelKey;

/// What a commitment takes from the allowance: so much for each HTLC, and on a busy shard so much
/// for itself. A shard with time to spare answers at once instead.
const TIME_PER_HTLC: Duration = Duration::from_micros(1_500);
const TIME_PER_COMMITMENT_IF_BUSY: Duration = Duration::from_millis(100);
/// About a fifth of a core.
const BUSY_COMMITMENTS_PER_TICK: usize = 400;
/// How much of its allowance a channel may use ahead.
const CREDIT: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Pacing {
    /// When each channel that has signed lately will have its whole allowance again.
    repaid_at: HashMap<ChannelKey, Duration>,
    /// What each resting channel has kept back.
    resting: HashMap<ChannelKey, Vec<Vec<u8>>>,
    ends: BTreeSet<(Duration, ChannelKey)>,
    commitments_this_tick: usize,
    time_per_commitment: Duration,
}

impl Pacing {
    pub(super) fn signed(&mut self, key: ChannelKey, htlcs: usize, now: Duration) {
        let repaid_at = self.repaid_at.entry(key).or_default();
        let cost = self.time_per_commitment + TIME_PER_HTLC * htlcs as u32;
        let debt = repaid_at.saturating_sub(now) + cost;
        self.commitments_this_tick += 1;
        let rest = debt.saturating_sub(CREDIT).min(LONGEST_REST);
        *repaid_at = now + debt.min(CREDIT + rest);
        if !rest.is_zero() {
            self.resting.insert(key, Vec::new());
            self.ends.insert((now + rest, key));
        }
    }

    pub(super) fn is_resting(&self, key: ChannelKey) -> bool {
        self.resting.contains_key(&key)
    }

    /// Takes `messages` if the channel is resting.
    pub(super) fn keep_back(&mut self, key: ChannelKey, messages: &mut Vec<Vec<u8>>) {
        if let Some(kept) = self.resting.get_mut(&key) {
            kept.append(messages);
        }
    }

    /// What was kept back belonged to the connection.
    pub(super) fn disconnected(&mut self, key: ChannelKey) {
        if let Some(kept) = self.resting.get_mut(&key) {
            kept.clear();
        }
    }

    pub(super) fn next_end(&self) -> Option<Duration> {
        self.ends.first().map(|(end, _)| *end)
    }

    /// A channel whose rest is over, and what it kept back.
    pub(super) fn pop_rested(&mut self, now: Duration) -> Option<(ChannelKey, Vec<Vec<u8>>)> {
        self.next_end().filter(|end| *end <= now)?;
        let (_, key) = self.ends.pop_first()?;
        self.resting.remove_entry(&key)
    }

    pub(super) fn tick(&mut self, now: Duration) {
        let is_busy = std::mem::take(&mut self.commitments_this_tick) >= BUSY_COMMITMENTS_PER_TICK;
        self.time_per_commitment = TIME_PER_COMMITMENT_IF_BUSY * u32::from(is_busy);
        self.repaid_at.retain(|_, repaid_at| *repaid_at > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: ChannelKey = ChannelKey(0);

    /// How often `HOT` signs in ten seconds if it wants to every 5 ms, beside `others` a second.
    fn signatures(htlcs: usize, others: u64) -> usize {
        let (mut pacing, mut count) = (Pacing::default(), 0);
        for step in 0..2_000 {
            let now = Duration::from_millis(5 * step);
            if step % 200 == 0 {
                (1..=others).for_each(|key| pacing.signed(ChannelKey(key), 1, now));
                pacing.tick(now);
            }
            while pacing.pop_rested(now).is_some() {}
            if !pacing.is_resting(HOT) {
                pacing.signed(HOT, htlcs, now);
                count += 1;
            }
        }
        count
    }

    #[test]
    fn a_small_commitment_rests_only_on_a_busy_shard() {
        assert_eq!(signatures(2, 10), 2_000);
        assert!((100..110).contains(&signatures(2, 500)));
    }

    #[test]
    fn a_full_channel_still_signs_ten_times_a_second() {
        assert_eq!(signatures(966, 0), 100);
    }

    #[test]
    fn what_is_kept_back_leaves_in_order_or_dies_with_its_connection() {
        let mut pacing = Pacing::default();
        pacing.signed(HOT, 966, Duration::ZERO);
        pacing.keep_back(HOT, &mut vec![vec![1]]);
        pacing.disconnected(HOT);
        pacing.keep_back(HOT, &mut vec![vec![2]]);
        pacing.keep_back(HOT, &mut vec![vec![3]]);
        assert_eq!(pacing.pop_rested(LONGEST_REST), Some((HOT, vec![vec![2], vec![3]])));
    }
}
