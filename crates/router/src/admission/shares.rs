//! No one peer's forwards may fill a channel.
//!
//! A jammer takes every slot within a second, long before any of its HTLCs is late. So the rest is
//! kept from every peer, whatever its past. Those of an honest one wait until its own have ended.

use std::collections::HashMap;
use std::sync::Arc;

use picket_channel::{Channel, ChannelKey, Msat, NodeId};
use picket_onchain::exposure::Bands;

use super::PeerRules;
use crate::Directory;

/// What each peer holds of one outgoing channel, for one try of its line.
pub(super) struct Shares {
    directory: Arc<Directory>,
    rules: Arc<PeerRules>,
    whole: Share,
    /// The pending HTLCs, by the peer that sent them.
    pending: Vec<(NodeId, Msat)>,
    /// What is left to each peer that has asked.
    left: HashMap<NodeId, Share>,
}

struct Share {
    percent: u8,
    slots: usize,
    bands: Bands,
}

impl Share {
    fn take(&mut self, amount: Msat) {
        self.slots = self.slots.saturating_sub(1);
        self.bands.add(amount);
    }
}

impl Shares {
    pub fn new(
        channel: &Channel,
        bands: &Bands,
        directory: Arc<Directory>,
        rules: Arc<PeerRules>,
    ) -> Self {
        let held = channel.outgoing().filter(|it| !it.is_resolved());
        let pending = directory.by_peer(held.map(|it| (it.source.channel, it.amount)));
        let whole = Share { percent: 100, slots: channel.slots(), bands: bands.clone() };
        Self { directory, rules, whole, pending, left: HashMap::new() }
    }

    /// Whether a forward from the channel `source` is within its peer's share.
    pub fn allow(&mut self, source: ChannelKey, amount: Msat) -> bool {
        self.of(source).is_none_or(|it| it.slots > 0 && it.bands.check(amount).is_ok())
    }

    /// How many percent of the pool's loans such a forward may use up. The rest is for peers that
    /// hold little of the channel, since what is kept for them there can be had only on loan.
    pub fn of_loans(&mut self, source: ChannelKey, amount: Msat) -> u8 {
        let has_much = |it: &&mut Share| it.bands.needs_loan(amount);
        self.of(source).filter(has_much).map_or(100, |it| it.percent)
    }

    pub fn has_slot(&mut self, source: ChannelKey) -> bool {
        self.of(source).is_none_or(|it| it.slots > 0)
    }

    pub fn take(&mut self, source: ChannelKey, amount: Msat) {
        self.of(source).into_iter().for_each(|share| share.take(amount));
    }

    /// `None` for the node itself, and for a peer that may take all.
    fn of(&mut self, source: ChannelKey) -> Option<&mut Share> {
        let peer = self.directory.peer_of(source)?;
        let percent = Some(self.rules.of(peer).max_share_percent).filter(|it| *it < 100)?;
        Some(self.left.entry(peer).or_insert_with(|| {
            let slots = (self.whole.slots * usize::from(percent) / 100).max(1);
            let slots = if slots < self.whole.slots { slots } else { usize::MAX };
            let mut share = Share { percent, slots, bands: self.whole.bands.part(percent) };
            let own = self.pending.iter().filter(|(sender, _)| *sender == peer);
            own.for_each(|(_, amount)| share.take(*amount));
            share
        }))
    }
}
