//! What the operator changes in a running shard.

use std::sync::Arc;

use picket_channel::ChannelKey;

use super::Shard;
use crate::Settings;

impl Shard {
    /// Changes the settings. Channels announce a new default policy over the next few ticks.
    pub fn reconfigure(&mut self, change: impl FnOnce(&mut Settings)) {
        change(Arc::make_mut(&mut self.settings));
    }

    /// Gives up on a channel that [`Shard::open`] began, unless it is funded already.
    pub fn cancel_open(&mut self, key: ChannelKey) {
        if self.channel(key).is_none() && self.open_outcome(key).is_none() {
            self.end_proposal(key, "the operator gave up on the channel");
        }
    }
}
