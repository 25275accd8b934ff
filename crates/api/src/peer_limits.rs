//! The limits that the operator has put on peers' forwards, as the log keeps them.

use std::collections::BTreeMap;
use std::num::NonZero;

use anyhow::{Result, anyhow, ensure};
use hex::FromHex;
use picket_channel::Point;
use picket_router::{PeerLimits, PeerRules};
use serde::{Deserialize, Serialize};

use crate::input::parse_node_id;
use crate::proto::picket::{self as proto, PeerLimitList};

/// Stands for every peer, wherever that has no limit of its own.
const DEFAULT: &str = "default";
/// All are logged again with each change.
const MAX_PEERS: usize = 2_000;

/// By node id in hex.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ChosenLimits(BTreeMap<String, Chosen>);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Chosen {
    stopped: Option<bool>,
    max_pending: Option<u32>,
    max_per_minute: Option<u32>,
    max_share_percent: Option<u8>,
    needs_interceptor: Option<bool>,
}

impl Chosen {
    fn over(self, usual: PeerLimits) -> PeerLimits {
        PeerLimits {
            is_stopped: self.stopped.unwrap_or(usual.is_stopped),
            max_pending: self.max_pending.map_or(usual.max_pending, NonZero::new),
            max_per_minute: self.max_per_minute.map_or(usual.max_per_minute, NonZero::new),
            max_share_percent: self.max_share_percent.unwrap_or(usual.max_share_percent),
            needs_interceptor: self.needs_interceptor.unwrap_or(usual.needs_interceptor),
        }
    }
}

impl ChosenLimits {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The default's name and limits, and then each peer's.
    fn in_force(&self) -> (PeerLimits, impl Iterator<Item = (&str, PeerLimits)>) {
        let default = self.0.get(DEFAULT).copied().unwrap_or_default().over(PeerLimits::default());
        let peers = self.0.iter().filter(|(peer, _)| *peer != DEFAULT);
        (default, peers.map(move |(peer, chosen)| (&**peer, chosen.over(default))))
    }

    /// As the shards take them.
    pub fn rules(&self) -> PeerRules {
        let (default, peers) = self.in_force();
        let own = peers.filter_map(|(peer, it)| Some((Point(FromHex::from_hex(peer).ok()?), it)));
        PeerRules { default, own: own.collect() }
    }

    pub(crate) fn list(&self) -> PeerLimitList {
        let (default, peers) = self.in_force();
        let row = |(peer, limits): (&str, PeerLimits)| proto::PeerLimits {
            peer: peer.into(),
            stopped: Some(limits.is_stopped),
            max_pending: limits.max_pending.map(NonZero::get),
            max_per_minute: limits.max_per_minute.map(NonZero::get),
            max_share_percent: Some(limits.max_share_percent.into()),
            needs_interceptor: Some(limits.needs_interceptor),
            reset: false,
        };
        PeerLimitList { peers: [(DEFAULT, default)].into_iter().chain(peers).map(row).collect() }
    }

    pub(crate) fn change(&mut self, change: proto::PeerLimits) -> Result<()> {
        let peer = change.peer.to_ascii_lowercase();
        if peer != DEFAULT {
            parse_node_id(&peer).map_err(|it| anyhow!("{}, or `{DEFAULT}`", it.message()))?;
        }
        let share = change.max_share_percent;
        ensure!(share.is_none_or(|it| (1..=100).contains(&it)), "a share is from 1 to 100 percent");
        let old = self.0.remove(&peer).filter(|_| !change.reset).unwrap_or_default();
        let new = Chosen {
            stopped: change.stopped.or(old.stopped),
            max_pending: change.max_pending.or(old.max_pending),
            max_per_minute: change.max_per_minute.or(old.max_per_minute),
            max_share_percent: share.map(|it| it as u8).or(old.max_share_percent),
            needs_interceptor: change.needs_interceptor.or(old.needs_interceptor),
        };
        self.0.extend((new != Chosen::default()).then_some((peer, new)));
        ensure!(
            self.in_force().1.count() <= MAX_PEERS,
            "{MAX_PEERS} peers have limits of their own; reset some, or set `{DEFAULT}`"
        );
        Ok(())
    }
}
