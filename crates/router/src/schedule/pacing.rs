//! A hot channel rests between signatures, so that each covers more updates.
//!
//! A commitment costs both sides a signature for every pending HTLC, however few of them are new.
//! Without a rest, a hot channel signs as fast as the peer answers and takes a whole core at each
//! end, and the delay that this causes leaves still more HTLCs pending.
//!
//! So each channel has an allowance of signing a second, and rests once it has used that up. A rest
//! begins in silence: the channel keeps its revocation back, which makes the peer gather its
//! updates too. After that, urgent updates end the rest early.
//!
//! Rests make each HTLC stay longer. A channel that is *cramped*, short of slots or of room, would
//! carry less for it, so it rests only as far as held HTLCs make its commitments dear.

use std::collections::HashMap;
use std::time::Duration;

use picket_channel::ChannelKey;

use super::agenda::Agenda;

/// What a commitment takes from the allowance: so much for each HTLC, or on a busy shard so much
/// for itself. A shard with time to spare answers at once instead.
const TIME_PER_HTLC: Duration = Duration::from_micros(1_500);
const MOST_TIME_FOR_HTLCS: Duration = Duration::from_millis(100);
const TIME_PER_COMMITMENT_IF_BUSY: Duration = Duration::from_millis(400);
/// A shard begins to be busy here, at about a fifth of a core, and is wholly so at twice this.
const BUSY_UPDATES_PER_TICK: usize = 500;
/// A commitment counts for no more, so that one flooded channel does not make the others rest.
const MOST_UPDATES_COUNTED: usize = 8;
/// A cramped channel pays only for the HTLCs beyond so many for each update: those that are held.
const HTLCS_FREE_PER_UPDATE: usize = 4;
/// How much of its allowance a channel may use ahead.
const CREDIT: Duration = Duration::from_millis(400);
const LONGEST_SILENCE: Duration = Duration::from_millis(150);
/// Waking for each message costs a busy shard more than this wait is worth, beside its rests.
const SHORTEST_TURN_IF_BUSY: Duration = Duration::from_millis(5);

/// A commitment that a channel has signed.
#[derive(Clone, Copy)]
pub(crate) struct Signed {
    /// How many of its updates are new.
    pub updates: usize,
    pub htlcs: usize,
    pub is_cramped: bool,
}

#[derive(Default)]
pub(super) struct Pacing {
    /// When each channel that has signed lately will have its whole allowance again.
    repaid_at: HashMap<ChannelKey, Duration>,
    resting: Agenda,
    silent: Agenda,
    /// What each silent channel has kept back.
    kept: HashMap<ChannelKey, Vec<Vec<u8>>>,
    updates_this_tick: usize,
    time_per_commitment: Duration,
}

impl Pacing {
    pub(super) fn signed(&mut self, key: ChannelKey, signed: Signed, now: Duration) {
        let Signed { updates, htlcs, is_cramped } = signed;
        self.updates_this_tick += updates.min(MOST_UPDATES_COUNTED);
        let (htlcs, for_itself) = match is_cramped {
            true => (htlcs.saturating_sub(updates * HTLCS_FREE_PER_UPDATE), Duration::ZERO),
            false => (htlcs, self.time_per_commitment),
        };
        let for_htlcs = MOST_TIME_FOR_HTLCS.min(TIME_PER_HTLC * htlcs as u32);
        let repaid_at = self.repaid_at.entry(key).or_default();
        let debt = repaid_at.saturating_sub(now).min(CREDIT) + for_htlcs.max(for_itself);
        *repaid_at = now + debt;
        self.resting.remove(key);
        let rest = debt.saturating_sub(CREDIT);
        if !rest.is_zero() {
            self.resting.insert(key, now + rest);
            self.silent.insert(key, now + rest.min(LONGEST_SILENCE));
        }
    }

    pub(super) fn may_sign(&self, key: ChannelKey, is_urgent: bool) -> bool {
        !self.silent.contains(key) && (is_urgent || !self.resting.contains(key))
    }

    pub(super) fn is_busy(&self) -> bool {
        self.time_per_commitment >= TIME_PER_COMMITMENT_IF_BUSY / 2
    }

    pub(super) fn shortest_turn(&self) -> Duration {
        if self.is_busy() { SHORTEST_TURN_IF_BUSY } else { Duration::ZERO }
    }

    /// Takes `messages` if the channel is silent.
    pub(super) fn keep_back(&mut self, key: ChannelKey, messages: &mut Vec<Vec<u8>>) {
        if self.silent.contains(key) {
            self.kept.entry(key).or_default().append(messages);
        }
    }

    pub(super) fn kept(&self, key: ChannelKey) -> &[Vec<u8>] {
        self.kept.get(&key).map_or(&[], |kept| kept)
    }

    /// What was kept back belonged to the connection.
    pub(super) fn disconnected(&mut self, key: ChannelKey) {
        self.kept.remove(&key);
    }

    pub(super) fn next_end(&self) -> Option<Duration> {
        self.silent.earliest().into_iter().chain(self.resting.earliest()).min()
    }

    /// A channel whose silence or rest is over, and what it kept back.
    pub(super) fn pop_rested(&mut self, now: Duration) -> Option<(ChannelKey, Vec<Vec<u8>>)> {
        let key = self.silent.pop(now).or_else(|| self.resting.pop(now))?;
        Some((key, self.kept.remove(&key).unwrap_or_default()))
    }

    pub(super) fn tick(&mut self, now: Duration) {
        let updates = std::mem::take(&mut self.updates_this_tick);
        let busyness = updates as f64 / BUSY_UPDATES_PER_TICK as f64 - 1.0;
        self.time_per_commitment = TIME_PER_COMMITMENT_IF_BUSY.mul_f64(busyness.clamp(0.0, 1.0));
        self.repaid_at.retain(|_, repaid_at| *repaid_at > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: ChannelKey = ChannelKey(0);

    fn roomy(updates: usize, htlcs: usize) -> Signed {
        Signed { updates, htlcs, is_cramped: false }
    }

    /// How often `HOT` signs in ten seconds if it wants to every 5 ms, while the shard's other
    /// channels sign so many commitments a second, of so many updates each.
    fn signatures(htlcs: usize, is_urgent: bool, (others, updates): (u64, usize)) -> usize {
        let (mut pacing, mut count) = (Pacing::default(), 0);
        for step in 0..2_000 {
            let now = Duration::from_millis(5 * step);
            if step % 200 == 0 {
                (1..=others).for_each(|key| pacing.signed(ChannelKey(key), roomy(updates, 1), now));
                pacing.tick(now);
            }
            while pacing.pop_rested(now).is_some() {}
            if pacing.may_sign(HOT, is_urgent) {
                pacing.signed(HOT, roomy(1, htlcs), now);
                count += 1;
            }
        }
        count
    }

    #[test]
    fn a_small_commitment_rests_only_on_a_busy_shard_and_less_if_it_is_urgent() {
        assert_eq!(signatures(2, false, (10, 1)), 2_000);
        assert_eq!(signatures(2, false, (1_000, 1)), 26);
        assert_eq!(signatures(2, true, (1_000, 1)), 68);
    }

    #[test]
    fn input_gathers_only_while_the_shard_is_busy() {
        let mut pacing = Pacing::default();
        for (commitments, shortest_turn) in
            [(500, Duration::ZERO), (1_000, SHORTEST_TURN_IF_BUSY), (0, Duration::ZERO)]
        {
            (0..commitments)
                .for_each(|key| pacing.signed(ChannelKey(key), roomy(1, 1), Duration::ZERO));
            pacing.tick(Duration::ZERO);
            assert_eq!(pacing.shortest_turn(), shortest_turn);
        }
    }

    #[test]
    fn a_flooded_channel_does_not_make_another_rest() {
        assert_eq!(signatures(2, false, (10, 483)), 2_000);
    }

    #[test]
    fn a_full_channel_still_signs_ten_times_a_second() {
        assert_eq!(signatures(966, false, (0, 0)), 104);
    }

    #[test]
    fn a_cramped_channel_rests_only_for_htlcs_that_are_held() {
        for (updates, is_cramped, rests) in
            [(121, true, false), (1, true, true), (121, false, true)]
        {
            let mut pacing =
                Pacing { time_per_commitment: TIME_PER_COMMITMENT_IF_BUSY, ..Pacing::default() };
            let signed = Signed { updates, htlcs: 483, is_cramped };
            (0..10).for_each(|_| pacing.signed(HOT, signed, Duration::ZERO));
            assert_eq!(pacing.may_sign(HOT, false), !rests);
        }
    }

    #[test]
    fn what_is_kept_back_leaves_in_order_or_dies_with_its_connection() {
        let mut pacing = Pacing::default();
        while pacing.may_sign(HOT, true) {
            pacing.signed(HOT, roomy(1, 966), Duration::ZERO);
        }
        pacing.keep_back(HOT, &mut vec![vec![1]]);
        pacing.disconnected(HOT);
        pacing.keep_back(HOT, &mut vec![vec![2]]);
        pacing.keep_back(HOT, &mut vec![vec![3]]);
        assert_eq!(pacing.pop_rested(LONGEST_SILENCE), Some((HOT, vec![vec![2], vec![3]])));
    }
}
