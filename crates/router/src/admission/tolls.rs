//! No line for one outgoing channel may take the cover that all channels draw on.
//!
//! A forward holds incoming cover from its admission, also while it waits to be offered. So it is
//! admitted only while its outgoing line holds little of that. The others wait on their incoming
//! channels, where they hold none.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_channel::ChannelKey;
use picket_onchain::exposure::{Burden, Cover};

/// A line may hold as much as is left free, or this part of the whole, so that a hot channel still
/// gets its batches while the cover is used up.
const LEAST_SHARE_DIVISOR: u64 = 16;

/// A forward that has not been admitted: when it came, and by which channel.
pub(super) type Caller = (Duration, ChannelKey);

/// What each outgoing channel's line holds, and who waits to join it.
#[derive(Debug, Default)]
pub(super) struct Tolls(BTreeMap<ChannelKey, Toll>);

#[derive(Debug, Default)]
struct Toll {
    /// As the line's shard last counted it, with what has been admitted since.
    held: Burden,
    /// The oldest first, each with what it would add.
    callers: BTreeMap<Caller, Burden>,
    /// When the channel last offered a forward.
    moved_at: Duration,
}

fn has_room(held: Burden, total: Burden, cover: &Cover) -> bool {
    let (funds, undefended) = (cover.funds, cover.undefended);
    let least_share =
        Cover { funds: funds / LEAST_SHARE_DIVISOR, undefended: undefended / LEAST_SHARE_DIVISOR };
    least_share.bears(held) || cover.bears(total + held)
}

impl Tolls {
    /// When the line for `next` last moved, if it may take no more while the node has this `total`.
    pub fn bar(&self, next: ChannelKey, total: Burden, cover: &Cover) -> Option<Duration> {
        self.0.get(&next).filter(|it| !has_room(it.held, total, cover)).map(|it| it.moved_at)
    }

    /// Has the `caller` woken once that line has room for its `need`. With `None` it waits no longer.
    pub fn set_waiting(&mut self, next: ChannelKey, caller: Caller, need: Option<Burden>) {
        if let Some(Toll { callers, .. }) = self.0.get_mut(&next) {
            callers.remove(&caller);
            callers.extend(need.map(|need| (caller, need)));
        }
    }

    /// A forward is on its way to that line, and has `taken` so much.
    pub fn join(&mut self, next: ChannelKey, caller: Caller, taken: Burden) {
        let toll = self.0.entry(next).or_default();
        toll.held = toll.held + taken;
        toll.callers.remove(&caller);
    }

    /// The line's shard has counted it afresh.
    pub fn set(&mut self, next: ChannelKey, held: Burden, moved_at: Option<Duration>) {
        let toll = self.0.entry(next).or_default();
        (toll.held, toll.moved_at) = (held, moved_at.unwrap_or(toll.moved_at));
        if held == Burden::default() && toll.callers.is_empty() {
            self.0.remove(&next);
        }
    }

    pub fn lines(&self) -> Vec<ChannelKey> {
        self.0.keys().copied().collect()
    }

    /// The incoming channels of those for which there is room now.
    pub fn wake(&mut self, total: Burden, cover: &Cover) -> Vec<ChannelKey> {
        let mut woken = Vec::new();
        for Toll { held, callers, .. } in self.0.values_mut() {
            let mut added = Burden::default();
            while let Some(first) = callers.first_entry()
                && has_room(*held + added, total + added, cover)
            {
                let ((_, key), need) = first.remove_entry();
                added = added + need;
                woken.push(key);
            }
        }
        woken
    }
}
