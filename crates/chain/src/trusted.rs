//! The coins of peers' zero-conf fundings, by which a block shows that one has been taken back.
//! Logging them takes level 3.

use std::collections::HashSet;

use bitcoin::{OutPoint, Txid};
use picket_channel::{ChannelKey, Height};
use picket_onchain::deadlines::{FUNDING, REORG, is_buried};
use serde::{Deserialize, Serialize};

use crate::State;
use crate::state::spent_by;

/// A funding that a mempool has shown. It is stored as it is, and cannot change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trusted {
    pub txid: Txid,
    pub coins: Vec<OutPoint>,
    /// The block that confirmed it or a rival.
    pub ended: Option<Height>,
}

impl State {
    /// Whether the node would see a rival of the channel's zero-conf funding confirm.
    pub fn knows_coins_of(&self, key: ChannelKey) -> bool {
        self.trusted.contains_key(&key)
    }

    /// The coins of the unconfirmed fundings that the wallet does not pay for.
    pub(crate) fn foreign_coins(&self) -> HashSet<OutPoint> {
        let trusted = self.trusted.values().filter(|it| it.ended.is_none());
        let handed = self.outside.live().flat_map(|(_, it)| spent_by(&it.tx));
        trusted.flat_map(|it| it.coins.iter().copied()).chain(handed).collect()
    }

    /// How many zero-conf fundings have been taken back in the last two days.
    pub fn taken_back(&self) -> usize {
        self.trusted.keys().filter(|key| self.is_lately_beaten(**key)).count()
    }

    pub(crate) fn is_lately_beaten(&self, key: ChannelKey) -> bool {
        self.is_beaten(key, 1) && !self.is_beaten(key, REORG)
    }

    /// Whether a rival of the channel's funding has `depth` confirmations.
    pub(crate) fn is_beaten(&self, key: ChannelKey, depth: u32) -> bool {
        let ended = self.trusted.get(&key).and_then(|it| it.ended).zip(self.tip());
        !self.is_funded(key) && ended.is_some_and(|(at, (tip, _))| is_buried(at, depth, tip))
    }

    /// Whether the channel can be dropped. That frees its part of the bound on zero-conf channels,
    /// so it waits until the operator has long had the time to stop trusting its peer.
    pub(crate) fn is_void(&self, key: ChannelKey) -> bool {
        self.is_beaten(key, FUNDING)
    }

    pub(crate) fn end_trusted(&mut self, height: Height, ended: &[Txid]) {
        for trusted in self.trusted.values_mut().filter(|it| ended.contains(&it.txid)) {
            trusted.ended.get_or_insert(height);
        }
        self.trusted.retain(|key, _| {
            self.fundings.get(key).is_none_or(|at| !is_buried(at.block(), REORG + 1, height))
        });
    }
}
