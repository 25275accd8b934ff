//! How much of the node's business is on connections that get nowhere.
//!
//! Stalls say that something is wrong, and not where. A standby may send peers nothing that would
//! show its path to be better, so the lease or the entry moves on trial, and ever more rarely.

use std::time::Duration;

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::decision::CONVINCING;
use crate::hold::{APART, doubled};
use crate::record::MOST_PEERS;

/// A smaller share of the peers moves nothing.
pub(crate) const SOME_PEERS: f32 = 0.1;
/// After a move, narrow connections may wait this long for their next retransmission.
const BACKOFF: Duration = Duration::from_secs(15);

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
fn share(connections: &[Connection], such: impl Fn(&Connection) -> bool) -> f32 {
    if connections.iter().filter(|it| such(it)).count() < 2 {
        return 0.0;
    }
    let capacities = Vec::from_iter(connections.iter().map(|it| it.capacity_sat));
    let sum = |shares: Vec<f32>| -> f32 {
        connections.iter().zip(shares).filter(|(it, _)| such(it)).map(|(_, share)| share).sum()
    };
    sum(weights(&capacities)).min(sum(shares_up_to(&capacities, u64::MAX)))
}

/// Which hosts packets should not enter at, because most connections there were stalled.
#[derive(Default)]
pub struct Entries {
    stalled_since: [Option<Time>; 3],
    avoided_until: [Option<Time>; 3],
    /// How often in a row each was avoided before.
    repeats: [usize; 3],
    /// How many have been avoided since most connections last moved.
    tried: usize,
}

/// What a host's tests of the last 15 s say of dark peers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    /// Nothing.
    Unknown,
    /// It has made them, and no peer has an IP address.
    NobodyToTry,
    /// Each has reached at least this share.
    Share(f32),
}

impl Entries {
    /// Takes in a look at the connections, and returns the hosts to avoid. It is never all three.
    ///
    /// Dark peers may be gone for every host. They count against one only while another `reaches`
    /// most of the peers in its tests, and most such peers are among them. With nobody to try, each
    /// other host gets one turn.
    pub fn judge(
        &mut self,
        now: Time,
        connections: &[Connection],
        reaches: [Reach; 3],
    ) -> [bool; 3] {
        let is_moving = connections.is_empty() && self.avoided(now).contains(&true);
        if !is_moving && Stalls::of(connections).any <= MOST_PEERS {
            self.tried = 0;
        }
        for (host, since) in self.stalled_since.iter_mut().enumerate() {
            let is_there = |it: &Connection| it.entry == Some(host);
            let there = Vec::from_iter(connections.iter().copied().filter(is_there));
            let dialable = Vec::from_iter(there.iter().copied().filter(|it| it.has_address));
            let counts_dark = (0..3).filter(|&other| other != host).any(|it| match reaches[it] {
                Reach::Unknown => false,
                Reach::NobodyToTry => self.tried < 2,
                Reach::Share(share) => share.min(Stalls::of(&dialable).any) > MOST_PEERS,
            });
            let is_stalled = |it: &Connection| it.is_narrow || it.is_dark && counts_dark;
            let is_at_fault = share(&there, is_stalled) > MOST_PEERS
                && share(connections, |it| is_stalled(it) && is_there(it)) > SOME_PEERS;
            *since = is_at_fault.then(|| since.unwrap_or(now));
        }
        let is_narrow = Stalls::of(connections).narrow > SOME_PEERS;
        for host in 0..3 {
            let avoided = self.avoided(now);
            let patience = if is_narrow && avoided.contains(&true) { BACKOFF } else { CONVINCING };
            let is_untried = |other: usize| !avoided[other] && self.stalled_since[other].is_none();
            let is_lasting = self.stalled_since[host].is_some_and(|since| now >= since + patience);
            if is_lasting && !avoided[host] && (0..3).any(is_untried) {
                let is_repeat = self.avoided_until[host].is_some_and(|until| now < until + APART);
                self.repeats[host] = if is_repeat { self.repeats[host] + 1 } else { 0 };
                self.avoided_until[host] = Some(now + doubled(self.repeats[host]));
                self.tried += 1;
            }
        }
        self.avoided(now)
    }

    fn avoided(&self, now: Time) -> [bool; 3] {
        self.avoided_until.map(|until| until > Some(now))
    }
}
