//! The latest failed forwards. Anybody can make them for free, so they are kept in memory only.

mod limit;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

pub use self::limit::Limit;

/// How many are kept. They take 32 MB.
pub const FAILURES_KEPT: usize = 500_000;

/// Why a forward failed. Hosts exchange these by position: add variants only at the end.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::VariantArray,
)]
pub enum Reason {
    /// A later node failed it. Only the payer can read why.
    Downstream,
    /// It was offered, and its outgoing channel closed without its being paid.
    OnChain,
    /// The outgoing channel lacks the balance.
    NoBalance,
    /// The outgoing channel has as many HTLCs as it takes.
    NoSlot,
    /// The next peer takes no more value in flight.
    InFlightLimit,
    /// A close would put too much at risk, as dust or in HTLCs that could not be claimed.
    Exposure,
    /// It is smaller than the channel's smallest forward.
    BelowMinimum,
    /// It is larger than the channel's largest.
    AboveMaximum,
    /// It does not pay the channel's fee.
    FeeTooLow,
    /// Its expiries are too close together, too soon or too far off.
    BadExpiry,
    /// The next peer did not come back in time.
    PeerOffline,
    /// The outgoing channel is disabled or shutting down.
    Disabled,
    /// One of its channels is closed.
    Closed,
    /// The node has no such outgoing channel.
    UnknownChannel,
    /// The node was too busy, short of room or behind the chain.
    Overload,
    /// Its onion cannot be read, or has been forwarded before.
    BadOnion,
    /// The incoming channel is past a limit on dust or on pending HTLCs, or its peer past one of the operator's.
    IncomingLimit,
}

impl Reason {
    /// Whether this node refused the forward, rather than offered it on.
    pub fn is_ours(self) -> bool {
        !matches!(self, Self::Downstream | Self::OnChain)
    }
}

/// One failed forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failed {
    /// When its incoming HTLC was failed.
    pub unix_ms: u64,
    /// Short channel id of the incoming channel.
    pub incoming_scid: u64,
    /// That of the outgoing channel, or 0 if the onion did not say.
    pub outgoing_scid: u64,
    /// What was to leave, or what came in if the onion did not say.
    pub amount_msat: u64,
    /// The fee that it offered.
    pub fee_msat: u64,
    /// Why.
    pub reason: Reason,
    /// The limit that refused it, if one did.
    #[serde(skip)]
    pub limit: Option<Limit>,
}

/// Names a failure: the epoch that saw it, and its number there.
pub type FailureId = (u64, u64);

/// The latest failures, oldest first.
#[derive(Default)]
pub struct Failures(VecDeque<(FailureId, Failed)>);

impl Failures {
    fn last(&self) -> FailureId {
        self.0.back().map_or((0, 0), |(id, _)| *id)
    }

    /// Adds a failure that the holder of `epoch` has just seen.
    pub fn push(&mut self, epoch: u64, failed: Failed) {
        let earlier = self.0.range(..self.0.partition_point(|((other, _), _)| *other <= epoch));
        let last = earlier.map(|(id, _)| *id).next_back().filter(|(other, _)| *other == epoch);
        let number = last.map_or(0, |(_, number)| number);
        self.extend([((epoch, number + 1), failed)]);
    }

    /// Adds those of another host's that are missing here, however old.
    pub fn extend(&mut self, failures: impl IntoIterator<Item = (FailureId, Failed)>) {
        let mut older = Vec::new();
        for (id, failed) in failures {
            if id > self.last() {
                if self.0.len() == FAILURES_KEPT {
                    self.0.pop_front();
                } else if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(self.0.len().clamp(1, FAILURES_KEPT - self.0.len()));
                }
                self.0.push_back((id, failed));
            } else if self.0.binary_search_by_key(&id, |(other, _)| *other).is_err() {
                older.push((id, failed));
            }
        }
        let Some(oldest) = older.iter().map(|(id, _)| *id).min() else { return };
        older.extend(self.0.drain(self.0.partition_point(|(id, _)| *id < oldest)..));
        older.sort_by_key(|(id, _)| *id);
        older.dedup_by_key(|(id, _)| *id);
        self.extend(older);
    }

    /// At most `count` of those after `id`, for another host: the failures, and then their limits.
    pub fn encode_after(&self, id: FailureId, count: usize) -> Vec<u8> {
        let newer = Vec::from_iter(self.after(id).take(count));
        let limits = Vec::from_iter(newer.iter().map(|(_, failed)| failed.limit));
        postcard::to_stdvec(&(newer, limits)).expect("writing to memory succeeds")
    }

    /// Reads that. Limits that this release cannot read are left out.
    pub fn decode(bytes: &[u8]) -> Option<Vec<(FailureId, Failed)>> {
        let (mut failures, rest) = postcard::take_from_bytes::<Vec<(_, Failed)>>(bytes).ok()?;
        let limits: Vec<_> = postcard::from_bytes(rest).unwrap_or_default();
        failures.iter_mut().zip(limits).for_each(|((_, failed), limit)| failed.limit = limit);
        Some(failures)
    }

    /// Those that are newer than `id`.
    pub fn after(&self, id: FailureId) -> impl DoubleEndedIterator<Item = &(FailureId, Failed)> {
        self.0.range(self.0.partition_point(|(other, _)| *other <= id)..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failed(unix_ms: u64) -> Failed {
        let (incoming_scid, outgoing_scid, amount_msat, fee_msat) = (1, 2, 3, 4);
        let reason = Reason::NoBalance;
        Failed {
            unix_ms,
            incoming_scid,
            outgoing_scid,
            amount_msat,
            fee_msat,
            reason,
            limit: Some(Limit::Balance),
        }
    }

    fn times(failures: &Failures) -> Vec<u64> {
        failures.after((0, 0)).map(|(_, failed)| failed.unix_ms).collect()
    }

    #[test]
    fn another_host_is_told_the_limit() {
        let mut failures = Failures::default();
        (0..3).for_each(|time| failures.push(1, failed(time)));
        let told = Failures::decode(&failures.encode_after((1, 1), 1));
        assert_eq!(told.unwrap(), [((1, 2), failed(1))]);
    }

    #[test]
    fn only_the_latest_are_kept() {
        let mut failures = Failures::default();
        (0..FAILURES_KEPT as u64 + 10).for_each(|time| failures.push(1, failed(time)));
        assert_eq!(times(&failures), Vec::from_iter(10..FAILURES_KEPT as u64 + 10));
        assert!(failures.0.capacity() * size_of::<(FailureId, Failed)>() <= 32_000_000);
    }

    #[test]
    fn a_successor_that_began_with_none_takes_the_older_ones_of_a_standby() {
        let [mut standby, mut successor]: [Failures; 2] = Default::default();
        (0..3).for_each(|time| standby.push(1, failed(time)));
        successor.push(2, failed(3));
        for skipped in [1, 0, 0] {
            successor.extend(standby.after((0, 0)).skip(skipped).copied());
        }
        successor.push(2, failed(4));
        assert_eq!(times(&successor), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_standby_that_knew_more_than_the_successor_still_gets_all_of_the_successors() {
        let [mut first, mut second, mut third]: [Failures; 3] = Default::default();
        (0..3).for_each(|time| first.push(1, failed(time)));
        second.extend(first.after((0, 0)).take(1).copied());
        third.extend(first.after((0, 0)).copied());
        second.push(2, failed(3));
        for _ in 0..2 {
            third.extend(second.after((0, 0)).copied());
        }
        assert_eq!(times(&third), [0, 1, 2, 3]);
    }
}
