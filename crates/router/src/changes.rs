//! The channels that have changed since the last checkpoint's mark, so that the next can leave out the rest.
//!
//! A channel that was missed here would be loaded from an old image. So the list is made from the items
//! that a shard logs, and under a lock that holds from before the record's place in the log is chosen.

use std::collections::BTreeSet;
use std::mem;

use picket_channel::ChannelKey;
use picket_sabotage::sabotaged;

use crate::admission::CHANNEL_BYTES;
use crate::{Directory, Item, Record, ShardId};

/// One shard's.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    since_mark: BTreeSet<ChannelKey>,
    /// Those from before the mark, if its checkpoint is partial and the shard has yet to begin it.
    pub(crate) outdated: Option<BTreeSet<ChannelKey>>,
}

impl Directory {
    /// Has `append` log a shard's `record`.
    pub(crate) fn log_changes(&self, shard: ShardId, record: &Record, append: impl FnOnce()) {
        let mut changes = self.changes[shard].lock();
        changes.since_mark.extend(record.changed().iter().skip(sabotaged("change_missed").into()));
        append();
    }

    /// Has `mark` begin a whole checkpoint in the log.
    pub fn mark_whole<T>(&self, mark: impl FnOnce() -> T) -> T {
        let mut all = Vec::from_iter(self.changes.iter().map(|changes| changes.lock()));
        all.iter_mut().for_each(|changes| **changes = Changes::default());
        mark()
    }

    /// Has `mark` begin a partial one, with the record that it is given. Each shard must have
    /// completed the checkpoint before.
    pub fn mark_partial<T>(&self, mark: impl FnOnce(&[u8]) -> T) -> T {
        let mut all = Vec::from_iter(self.changes.iter().map(|changes| changes.lock()));
        let mut record = Record::default();
        record.push(&Item::Outdated(all.iter().flat_map(|it| &it.since_mark).copied().collect()));
        all.iter_mut().for_each(|it| it.outdated = Some(mem::take(&mut it.since_mark)));
        mark(record.bytes())
    }

    /// About the size of the images that a partial checkpoint would leave out.
    pub fn unchanged_bytes(&self) -> usize {
        let changed: usize = self.changes.iter().map(|it| it.lock().since_mark.len()).sum();
        self.channels().saturating_sub(changed) * CHANNEL_BYTES
    }
}
