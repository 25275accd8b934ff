//! What a shard is told about the node, the chain and the time.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use picket_channel::{Env, Feerate, Keys, Limits, Unfit};
use picket_format::ClusterLevel;
use picket_gossip::Profile;
use picket_onchain::View;
use serde::{Deserialize, Serialize};

use crate::{Ceiling, PeerRules, Policy};

/// What the operator has chosen.
#[derive(Clone)]
pub struct Settings {
    /// The node's keys.
    pub keys: Keys,
    /// The terms for its channels.
    pub limits: Limits,
    /// The limits on the forwards that each peer sends.
    pub peer_rules: Arc<PeerRules>,
    /// Whether it has room for another channel's funds.
    pub ceiling: Arc<Ceiling>,
    /// The spending policy, and what has left under it.
    pub guard: Arc<picket_spending::Guard>,
    /// The chain that it is on.
    pub chain_hash: ChainHash,
    /// What the node announces about itself.
    pub profile: Profile,
    /// The policy of channels that have none of their own.
    pub policy: Policy,
    /// The default policies before the latest changes, each with the Unix time of its end.
    pub former_policies: Vec<(Policy, u32)>,
    /// The furthest ahead, in blocks, that a forwarded HTLC may expire.
    pub max_expiry: u16,
    /// Whether it takes payments that have no invoice.
    pub accepts_keysend: bool,
    /// The longest that a payment waits for its outgoing channel.
    pub reconnect_wait: Duration,
    /// The tools that the last active required. So does this one.
    pub tools_at_takeover: Tools,
    /// Whether peers call through a TCP proxy.
    pub is_behind_proxy: bool,
    /// When channels wait in line.
    pub backlog: Backlog,
    /// The size of the channels and their HTLCs at which the node begins to refuse more.
    pub state_bytes: usize,
    /// What may be logged, and so what a successor can be relied on to recover from.
    pub level: ClusterLevel,
}

/// An operator's tool whose word the node can require.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tool {
    /// It rules on forwards.
    Interceptor,
    /// It decides on offered channels.
    Acceptor,
}

/// Which of them have come, and have not been released.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tools {
    /// One that rules on forwards.
    pub interceptor: bool,
    /// One that decides on offered channels.
    pub acceptor: bool,
    /// Whether there may have been others.
    #[serde(skip)]
    pub are_unknown: bool,
}

impl Tools {
    /// Those to wait for, if these are what a log of that `level` says. Only level 4 can say that
    /// there were none.
    pub fn as_noted_at(self, level: picket_format::Level) -> Tools {
        Tools { are_unknown: level < picket_format::Level::FOUR, ..self }
    }
}

/// When channels begin to wait in line for their signatures, and how fast the line moves.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The pending HTLCs, over all shards, that make a backlog.
    pub from_htlcs: usize,
    /// How many HTLCs a turn then signs or checks before the sockets are read again. At least 1.
    pub htlcs_per_turn: usize,
    /// How many offers the node takes in while it is behind, before it fails any back.
    pub allowance: usize,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { from_htlcs: 6_000, htlcs_per_turn: 128, allowance: 40_000 }
    }
}

/// How the store is keeping up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Store {
    /// Commits take so long that they gather updates by themselves.
    pub is_slow: bool,
    /// So much waits to be written that no more work should be taken in.
    pub is_congested: bool,
    /// It is nearly full. New forwards fail back, so that the rest is left for settling and claiming.
    pub is_short_of_room: bool,
    /// By how much the state may grow, if that is known.
    pub spare_bytes: Option<usize>,
}

impl Settings {
    pub(crate) fn announcer(&self) -> (&Keys, ChainHash) {
        (&self.keys, self.chain_hash)
    }

    pub(crate) fn env<'a>(&'a self, chain: &'a View) -> Env<'a> {
        let [least_feerate, feerate] = chain.for_channels();
        Env {
            keys: &self.keys,
            limits: &self.limits,
            chain_hash: self.chain_hash,
            height: chain.height,
            feerate,
            least_feerate,
            peak_feerate: Feerate::FLOOR,
            max_onions: usize::MAX,
            consent: &|_, _| Err(Unfit("no shard has been asked".into())),
            close_script: &chain.close_script,
            level: self.level.get(),
            unix_ms: 0,
            may_pay: &|_| false,
            channel_with: &|_| None,
        }
    }
}

/// The time. None of it bears on the safety of funds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// For how long this instance's gate has been open. Waits do not run while the node is parked.
    pub online: Duration,
    /// For how long it has not. With `online`, that is all the time that has passed.
    pub parked: Duration,
    /// The [clock's](picket_history::clock::Reading) best guess, for dates.
    pub unix_ms: u64,
    /// The time that has surely passed, for cancellations and gossip's timestamps.
    pub passed_unix_ms: u64,
}

impl Now {
    pub(crate) fn unix_s(self) -> u32 {
        u32::try_from(self.unix_ms / 1000).unwrap_or(u32::MAX)
    }
}
