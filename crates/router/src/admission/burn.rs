//! A peer keeps enough in its channel to cover the most that it could burn.
//!
//! A penalty takes every output of a revoked commitment, but not its fee or its dust. A peer that
//! once held a commitment with a large fee could pay its whole balance away and then broadcast that
//! one, at our cost. So the node forwards nothing that would leave the peer less than that.

use picket_channel::{Limits, Msat};

use crate::Link;

impl Link {
    /// Whether a penalty would leave us no more short than dust may, with every pending HTLC paid.
    pub(super) fn covers_burn(&self, limits: &Limits) -> bool {
        let excess = self.burn.saturating_sub(limits.dust_for(self.channel.least_capacity()));
        excess == Msat::ZERO || excess <= self.channel.remote_stake()
    }

    /// What to log as the channel's burn, if the peer's latest commitment has raised that.
    pub(crate) fn higher_burn(&self) -> Option<Msat> {
        let burn = self.channel.remote_burn();
        // The peer's reserve covers a usual one, and rounding up saves a record for each small rise.
        (burn > self.burn.max(self.channel.enforced_reserve().into()))
            .then(|| burn + Msat(burn.0 / 32))
    }
}
