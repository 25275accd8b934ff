//! A hot channel rests between signatures, so that each covers more updates.
//!
//! A commitment costs both sides a signature for every pending HTLC, however few of them are new.
//! Without a rest, a hot channel signs as fast as the peer answers and takes a whole core at each
//! end, and the delay that this causes leaves still more HTLCs pending.
//!
//! So each channel has an allowance of HTLCs signed a second, and rests once it has used that up.
//! A resting channel also keeps its revocation back, which makes the peer gather its updates too.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use picket_channel::ChannelKey;

/// The allowance is one HTLC in this time, and this much of it may be used ahead.
const TIME_PER_HTLC: Duration = Duration::from_micros(2_500);
const CREDIT: Duration = Duration::from_millis(1_000);
const LONGEST_REST: Duration = Duration::from_millis(80);

#[derive(Default)]
pub(super) struct Pacing {
    /// When each channel that has signed lately will have its whole allowance again.
    repaid_at: HashMap<ChannelKey, Duration>,
    /// What each resting channel has kept back.
    resting: HashMap<ChannelKey, Vec<Vec<u8>>>,
    ends: BTreeSet<(Duration, ChannelKey)>,
}

impl Pacing {
    pub(super) fn signed(&mut self, key: ChannelKey, htlcs: usize, now: Duration) {
        let repaid_at = self.repaid_at.entry(key).or_default();
        let debt = repaid_at.saturating_sub(now) + TIME_PER_HTLC * htlcs as u32;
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

    pub(super) fn forget_idle(&mut self, now: Duration) {
        self.repaid_at.retain(|_, repaid_at| *repaid_at > now);
    }
}
