//! What the shards tell the chain service when it counts what the node owns.

use std::collections::HashMap;

use bitcoin::SignedAmount;
use picket_channel::{ChannelKey, Msat, Source};

/// All channels at one position in the log.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// Each one's present [worth](picket_channel::Channel::worth), and its first.
    pub channels: Vec<(ChannelKey, Msat, Msat)>,
    /// What [splices](picket_channel::Channel::spliced) have added to that, where they have.
    pub spliced: HashMap<ChannelKey, SignedAmount>,
    /// Forwards that we have paid for, and have yet to collect.
    pub to_collect: Msat,
    /// Forwards whose incoming HTLC has ended, and whose outgoing one has not.
    pub to_pay: Vec<(Source, Msat)>,
}

impl Holdings {
    /// What forwards that are half done add to the channels' worth. Nothing has been collected for
    /// one that `is_stranded`.
    pub fn in_transit_msat(&self, is_stranded: impl Fn(Source) -> bool) -> i64 {
        let owed = self.to_pay.iter().filter(|(source, _)| !is_stranded(*source));
        self.to_collect.0 as i64 - owed.map(|(_, amount)| amount.0 as i64).sum::<i64>()
    }
}
