//! Which incoming HTLCs were in flight at the takeover, so that its cost to them can be shown.

use std::collections::BTreeMap;

use picket_channel::{ChannelKey, HtlcId, Source};

use super::Shard;

/// The last such HTLC of each channel. A channel's later ones have higher ids.
#[derive(Default)]
pub(super) struct Inherited(BTreeMap<ChannelKey, HtlcId>);

impl Shard {
    pub(crate) fn note_inherited(&mut self, busy: &[ChannelKey]) {
        let last = |&key: &ChannelKey| {
            let channel = self.channel(key).filter(|it| !it.is_closed())?;
            Some((key, channel.incoming().map(|htlc| htlc.id).max()?))
        };
        self.inherited = Inherited(busy.iter().filter_map(last).collect());
        self.stats.inherited = self.inherited_left();
    }

    pub(super) fn is_inherited(&self, source: Source) -> bool {
        self.inherited.0.get(&source.channel).is_some_and(|last| source.htlc <= *last)
    }

    /// How many of the incoming HTLCs that were in flight at the takeover still are.
    pub fn inherited_left(&self) -> u64 {
        let left = |(key, last): (&ChannelKey, &HtlcId)| {
            Some(self.channel(*key)?.incoming().filter(|htlc| htlc.id <= *last).count() as u64)
        };
        self.inherited.0.iter().filter_map(left).sum()
    }
}
