//! Other nodes' gossip as they signed it, and which of it may be passed on.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::PathBuf;

use picket_channel::{NodeId, Point, ShortChannelId};
use picket_gossip::{Cursor, Edition, IDS_PER_REPLY, Order, Page};

use crate::spool::{Slot, Spool};
use crate::{Graph, Network};

/// A page of news ends at this size. A minute's news usually fit in one.
const PAGE_BYTES: usize = 48 << 10;

pub(crate) struct Relay {
    spool: Spool,
    channels: BTreeMap<ShortChannelId, Signed>,
    nodes: BTreeMap<NodeId, Entry>,
    edition: Edition,
}

/// A channel's messages.
struct Signed {
    announcement: Entry,
    updates: [Option<Entry>; 2],
}

#[derive(Clone, Copy)]
struct Entry {
    slot: Slot,
    timestamp: u32,
    /// The number of the edition in which it came out, and until then 0.
    edition: u32,
}

impl Signed {
    fn slots(&self) -> impl Iterator<Item = Slot> + use<> {
        [self.announcement].into_iter().chain(self.updates.into_iter().flatten()).map(|it| it.slot)
    }

    /// An announcement has no timestamp, and goes with its first updates.
    fn news(&self, after: u32, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Slot> {
        let is_new = self.announcement.edition > after;
        let updates = self.updates.iter().flatten();
        let mut updates =
            updates.filter(|it| (is_new || it.edition > after) && is_wanted(it)).peekable();
        let announcement = (is_new && updates.peek().is_some()).then_some(&self.announcement);
        announcement.into_iter().chain(updates).map(|entry| entry.slot).collect()
    }
}

impl Relay {
    pub fn new(folder: PathBuf) -> Self {
        let (channels, nodes, edition) = Default::default();
        Self { spool: Spool::new(folder), channels, nodes, edition }
    }

    pub fn channels(&self) -> usize {
        self.channels.len()
    }

    /// The timestamps of a channel's updates, with 0 for none, if its announcement is here.
    pub fn channel_times(&self, scid: ShortChannelId) -> Option<[u32; 2]> {
        Some(self.channels.get(&scid)?.updates.map(|it| it.map_or(0, |it| it.timestamp)))
    }

    pub fn node_time(&self, id: &NodeId) -> Option<u32> {
        self.nodes.get(id).map(|entry| entry.timestamp)
    }

    /// Takes the place of all that is here under this id, which was of a false channel.
    pub fn keep_channel(&mut self, scid: ShortChannelId, message: Option<&[u8]>) {
        let old = self.channels.remove(&scid);
        old.iter().flat_map(Signed::slots).for_each(|slot| self.spool.release(slot));
        if let Some(slot) = message.and_then(|it| self.spool.put(it)) {
            let announcement = Entry { slot, timestamp: 0, edition: 0 };
            self.channels.insert(scid, Signed { announcement, updates: [None; 2] });
        }
    }

    pub fn keep_update(
        &mut self,
        (scid, end): (ShortChannelId, usize),
        timestamp: u32,
        message: &[u8],
    ) {
        if let Some(channel) = self.channels.get_mut(&scid)
            && let Some(slot) = self.spool.put(message)
            && let Some(old) = channel.updates[end].replace(Entry { slot, timestamp, edition: 0 })
        {
            self.spool.release(old.slot);
        }
    }

    pub fn keep_node(&mut self, id: NodeId, timestamp: u32, message: &[u8]) {
        if let Some(slot) = self.spool.put(message)
            && let Some(old) = self.nodes.insert(id, Entry { slot, timestamp, edition: 0 })
        {
            self.spool.release(old.slot);
        }
    }

    /// Drops what the graph has dropped, and releases what is new. Gives the edition, if it differs
    /// from the last. The node's `neighbours` are known by its own channels, which the graph lacks.
    pub fn publish(
        &mut self,
        graph: &Graph,
        neighbours: &HashSet<NodeId>,
        is_synced: bool,
    ) -> Option<Edition> {
        self.prune(graph, neighbours);
        let (number, is_whole) = (self.edition.number + 1, self.edition.is_whole || is_synced);
        let mut differs = is_whole != self.edition.is_whole;
        let mut release = |entry: &mut Entry| {
            if entry.edition == 0 {
                (entry.edition, differs) = (number, true);
            }
        };
        for (scid, channel) in &mut self.channels {
            if channel.updates.iter().any(Option::is_some) && graph.is_unspent(*scid) {
                release(&mut channel.announcement);
                channel.updates.iter_mut().flatten().for_each(&mut release);
            }
        }
        let is_out =
            |(scid, _)| self.channels.get(&scid).is_some_and(|it| it.announcement.edition > 0);
        for (id, entry) in self.nodes.iter_mut().filter(|(_, entry)| entry.edition == 0) {
            if neighbours.contains(id) || graph.channels_of(id).any(is_out) {
                release(entry);
            }
        }
        differs.then_some(Edition { number, is_whole }).inspect(|next| self.edition = *next)
    }

    fn prune(&mut self, graph: &Graph, neighbours: &HashSet<NodeId>) {
        let mut gone = Vec::new();
        self.channels.retain(|scid, signed| {
            let Some(channel) = graph.all_channels().get(scid) else {
                gone.extend(signed.slots());
                return false;
            };
            for (update, policy) in signed.updates.iter_mut().zip(&channel.policies) {
                gone.extend(update.take_if(|_| policy.is_none()).map(|entry| entry.slot));
            }
            true
        });
        let is_unknown = |id: &NodeId, _: &mut Entry| {
            !graph.all_nodes().contains_key(id) && !neighbours.contains(id)
        };
        gone.extend(self.nodes.extract_if(.., is_unknown).map(|(_, entry)| entry.slot));
        gone.into_iter().for_each(|slot| self.spool.release(slot));
    }

    /// The page without its messages, and where those are.
    fn plan(&self, order: &Order, graph: &Graph) -> (Page, Vec<Slot>) {
        let (mut page, mut slots) = (Page { edition: self.edition, ..Page::default() }, Vec::new());
        let is_out = |(scid, channel): &(&ShortChannelId, &Signed)| {
            channel.announcement.edition > 0 && graph.is_unspent(**scid)
        };
        match order {
            Order::Ids(start) => {
                let ids = self.channels.range(start..).filter(is_out).map(|(scid, _)| *scid);
                page.ids = ids.take(IDS_PER_REPLY + 1).collect();
            }
            Order::Channels(ids, nodes) => {
                let mut nodes = BTreeSet::from_iter(nodes.iter().copied());
                let channels = ids.iter().filter_map(|scid| self.channels.get_key_value(scid));
                for (scid, channel) in channels.filter(is_out) {
                    slots.extend(channel.slots());
                    nodes.extend(graph.all_channels()[scid].ends);
                }
                slots.extend(nodes.iter().filter_map(|id| Some(self.nodes.get(id)?.slot)));
            }
            Order::News { after, timestamps, from } => {
                let is_wanted = |entry: &Entry| timestamps.contains(&entry.timestamp.into());
                let (mut news, mut bytes) = (self.news(graph, (*after, *from), &is_wanted), 0);
                while bytes < PAGE_BYTES
                    && let Some((_, more)) = news.next()
                {
                    bytes += more.iter().map(|slot| usize::from(slot.length)).sum::<usize>();
                    slots.extend(more);
                }
                page.next = news.next().map(|(cursor, _)| cursor);
            }
        }
        (page, slots)
    }

    fn news(
        &self,
        graph: &Graph,
        (after, from): (u32, Cursor),
        is_wanted: &impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = (Cursor, Vec<Slot>)> {
        let (channels, first_node) = match from {
            Cursor::Channel(scid) => (self.channels.range(scid..), Point([0; 33])),
            Cursor::Node(id) => (Default::default(), id),
        };
        let channels = channels.filter_map(move |(scid, channel)| {
            let slots = channel.news(after, is_wanted);
            (!slots.is_empty() && graph.is_unspent(*scid))
                .then_some((Cursor::Channel(*scid), slots))
        });
        let nodes = self
            .nodes
            .range(first_node..)
            .filter(move |(_, it)| it.edition > after && is_wanted(it));
        channels.chain(nodes.map(|(id, entry)| (Cursor::Node(*id), vec![entry.slot])))
    }
}

impl Network {
    /// Reads what a connection has ordered from the disk.
    pub fn page(&self, order: &Order) -> Page {
        let relay = self.relay.lock();
        let (page, slots) = self.read(|graph| relay.plan(order, graph));
        Page { messages: slots.into_iter().filter_map(|it| relay.spool.get(it)).collect(), ..page }
    }
}
