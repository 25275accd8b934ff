//! A peer keeps enough in its channel to cover the most that it could burn.
//!
//! A penalty takes every output of a revoked commitment, but not its fee or its dust. A peer that
//! once held a commitment with a large fee could pay its whole balance away and then broadcast that
//! one, at our cost. So the node forwards nothing that would leave the peer less than that.

use picket_channel::{ChannelKey, Limits, Msat};

use super::Shard;
use crate::{Item, Link};

impl Link {
    /// Whether a penalty would leave us no more short than dust may, with every pending HTLC paid.
    pub(super) fn is_covered(&self, limits: &Limits) -> bool {
        let excess = self.burn.saturating_sub(limits.dust_for(self.channel.terms().capacity));
        excess == Msat::ZERO || excess <= self.channel.remote_stake()
    }
}

impl Shard {
    /// Takes note of the peer's latest commitment, in the record that logs our signature on it.
    pub(super) fn note_burn(&mut self, key: ChannelKey) {
        let link = &self.state.links[&key];
        let burn = link.channel.remote_burn();
        // The peer's reserve covers a usual one, and rounding up saves a record for each small rise.
        if burn > link.burn.max(link.channel.terms().remote.reserve.into()) {
            self.change(Item::Burn(key, burn + Msat(burn.0 / 32)));
        }
    }
}
