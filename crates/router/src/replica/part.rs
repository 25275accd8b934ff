//! One shard's state on a standby, with what the shard would otherwise work out from every channel.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use picket_channel::{Channel, ChannelId, ChannelKey, NodeId};
use picket_onchain::Watch;

use crate::doubt::RecentCloses;
use crate::replays::{self, Onion};
use crate::{Directory, Item, Link, State};

#[derive(Default)]
pub(crate) struct Part {
    pub state: State,
    pub groups: BTreeMap<NodeId, Group>,
    /// The channels that a takeover must look at.
    pub busy: BTreeSet<ChannelKey>,
    /// Items to apply, each with its place among those of all parts.
    pub(super) queue: Vec<(usize, Item)>,
    /// The channels that have changed since they were indexed.
    pub(super) touched: BTreeSet<ChannelKey>,
    /// Those that were indexed, and are gone.
    pub(super) removed: Vec<Channel>,
}

/// One peer's channels.
#[derive(Default)]
pub(crate) struct Group {
    pub channels: BTreeMap<ChannelId, ChannelKey>,
    /// The most HTLCs that one of them has carried.
    pub carried: u64,
}

impl Link {
    fn is_busy(&self) -> bool {
        !self.channel.is_idle() || !self.outcomes.is_empty() || self.higher_burn().is_some()
    }
}

impl Part {
    pub fn busy_links(&self) -> impl Iterator<Item = &Link> + Clone {
        self.busy.iter().map(|key| &*self.state.links[key])
    }

    /// Returns the onions that came, each with the place of its item.
    pub(super) fn apply_queue(&mut self) -> Vec<(usize, Onion)> {
        let mut onions = Vec::new();
        let next = Vec::with_capacity(self.queue.len());
        for (order, item) in mem::replace(&mut self.queue, next) {
            self.touched.extend(item.channel());
            if let Item::Removed(key) = item {
                self.unindex(key);
            }
            self.state.apply_and_show(item, |channel, event| {
                onions.extend(replays::onions(channel, event).map(|onion| (order, onion)));
            });
        }
        onions
    }

    pub(super) fn doubt(&mut self, closes: &RecentCloses) {
        self.state.links.values_mut().for_each(|link| closes.put_in_doubt(link));
        self.state.own.put_in_doubt();
        self.touched.extend(self.state.links.keys());
    }

    fn unindex(&mut self, key: ChannelKey) -> Option<()> {
        let channel = &self.state.link(key)?.channel;
        let group = self.groups.get_mut(&channel.peer())?;
        group.channels.remove(&channel.id())?;
        if group.channels.is_empty() {
            self.groups.remove(&channel.peer());
        }
        self.removed.push(channel.clone());
        Some(())
    }

    /// Looks at the channels that were touched, and returns those that `directory` must list afresh.
    pub(super) fn index(&mut self, directory: &Directory) -> Vec<Watch> {
        let mut links = Vec::new();
        for key in mem::take(&mut self.touched) {
            self.busy.remove(&key);
            let Some(link) = self.state.link(key) else {
                directory.release(key);
                continue;
            };
            let (channel, counters) = (&link.channel, link.channel.counters());
            self.busy.extend(link.is_busy().then_some(key));
            let group = self.groups.entry(channel.peer()).or_default();
            group.channels.insert(channel.id(), key);
            group.carried = group.carried.max(counters.incoming_htlcs + counters.outgoing_htlcs);
            links.push(link);
        }
        directory.follow_doubts(
            links.iter().map(|it| (it.channel.key(), !it.certainty.is_sure())).collect(),
        );
        directory.retain_outdated(&mut links);
        links.into_iter().map(|link| Watch::lasting(&link.channel)).collect()
    }

    /// Gives `peer` and its channels, which must all be indexed, to `other`. Returns their keys.
    pub(super) fn give(&mut self, peer: NodeId, other: &mut Part) -> Vec<ChannelKey> {
        other.state.peers.extend(self.state.peers.remove_entry(&peer));
        let Some(group) = self.groups.remove(&peer) else { return Vec::new() };
        let keys = Vec::from_iter(group.channels.values().copied());
        other.groups.insert(peer, group);
        other.state.links.extend(keys.iter().filter_map(|it| self.state.links.remove_entry(it)));
        other.busy.extend(keys.iter().filter_map(|key| self.busy.take(key)));
        keys
    }
}
