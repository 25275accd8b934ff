//! How much of the node's business is on connections that get nowhere.
//!
//! Stalls say that something is wrong, and not where. A standby may send peers nothing that would
//! show its path to be better, so the lease or the entry moves on trial, and ever more rarely.

use serde::{Deserialize, Serialize};

/// A smaller share of the peers moves nothing.
pub(crate) const SOME_PEERS: f32 = 0.1;
/// A larger share is most. While that answered the last test, one peer stands for all.
pub(crate) const MOST_PEERS: f32 = 0.5;

/// The connection of one of the largest peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Connection {
    /// Of the peer's confirmed channels.
    pub capacity_sat: u64,
    /// The host whose relay carries it.
    pub entry: Option<usize>,
    /// It passes small packets, and no large one.
    pub is_narrow: bool,
    /// It passes nothing.
    pub is_dark: bool,
    /// Its peer can be dialled, and so is of the kind that hosts test their reach on.
    pub has_address: bool,
    /// Its peer called, perhaps through a proxy, which needs no way to the internet.
    pub is_caller: bool,
}

/// Shares of the largest connected peers. One peer alone has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    /// Those whose connections are narrow.
    pub narrow: f32,
    /// Those whose connections are narrow or dark.
    pub any: f32,
}

impl Stalls {
    /// Weighs these connections.
    pub fn of(connections: &[Connection]) -> Self {
        Self {
            narrow: share(connections, |it| it.is_narrow),
            any: share(connections, |it| it.is_narrow || it.is_dark),
        }
    }

    /// Whether that is so many that the lease or the entry moves.
    pub fn are_most_narrow(&self) -> bool {
        self.narrow > MOST_PEERS
    }
}

/// Each one's share of these capacities. The largest weighs no more than the next.
pub fn weights(capacities_sat: &[u64]) -> Vec<f32> {
    let mut sorted = capacities_sat.to_vec();
    sorted.sort();
    shares_up_to(capacities_sat, sorted.into_iter().nth_back(1).unwrap_or(0))
}

fn shares_up_to(capacities_sat: &[u64], most_sat: u64) -> Vec<f32> {
    let capped = capacities_sat.iter().map(|&sat| sat.min(most_sat).max(1) as f32);
    let total: f32 = capped.clone().sum();
    capped.map(|weight| weight / total).collect()
}

/// By weight, so that one huge peer is not most, or by capacity if that is less, so that small ones are not.
pub(crate) fn share(connections: &[Connection], such: impl Fn(&Connection) -> bool) -> f32 {
    if connections.iter().filter(|it| such(it)).count() < 2 {
        return 0.0;
    }
    let capacities = Vec::from_iter(connections.iter().map(|it| it.capacity_sat));
    let sum = |shares: Vec<f32>| -> f32 {
        connections.iter().zip(shares).filter(|(it, _)| such(it)).map(|(_, share)| share).sum()
    };
    sum(weights(&capacities)).min(sum(shares_up_to(&capacities, u64::MAX)))
}
