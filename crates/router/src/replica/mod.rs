//! A standby's state: already split by shard and indexed, so that a takeover visits no idle channel.

mod dealing;
mod part;

use std::collections::BTreeMap;

use picket_channel::{ChannelKey, Event, NodeId};
use picket_onchain::Watch;
use rayon::prelude::*;

pub(crate) use self::part::Part;
use crate::doubt::RecentCloses;
use crate::own::{self, Book};
use crate::{Directory, Item, Link, Peer, Record, ShardId, State};

/// Less work than this is not worth waking other threads for.
const SIDE_BY_SIDE_FROM: usize = 1_024;

/// All peers and channels, as of the last record applied.
pub struct Replica {
    pub(crate) parts: Vec<Part>,
    pub(crate) directory: Directory,
    closes: RecentCloses,
    /// The channels that have come or gone since the hubs were dealt.
    undealt: usize,
    /// The hubs that have yet to go to the shards that they were dealt.
    moves: Vec<(NodeId, ShardId)>,
}

impl Replica {
    /// An empty state for this many shards.
    pub fn new(shards: usize) -> Self {
        let parts = (0..shards).map(|_| Part::default()).collect();
        let (closes, undealt, moves) = Default::default();
        Self { parts, directory: Directory::new(shards), closes, undealt, moves }
    }

    /// As [`State::apply`].
    pub fn apply(&mut self, item: Item) {
        self.apply_many(|many| many.apply(item));
    }

    /// Applies all that `feed` gives. The shards take their parts side by side.
    pub fn apply_many<T>(&mut self, feed: impl FnOnce(&mut Many) -> T) -> T {
        let mut many = Many { replica: self, queued: 0 };
        let result = feed(&mut many);
        many.flush();
        result
    }

    /// As [`State::doubt`].
    pub fn doubt(&mut self) -> Record {
        let mut record = Record::default();
        for item in self.closes.doubt(self.links()) {
            record.push(&item);
            self.apply(item);
        }
        record
    }

    /// Brings the indexes up to date, at a cost that follows the changes since the last call. `watch` is
    /// told of each channel whose funding is new or has changed, or with `None` that it is gone.
    pub fn prepare(&mut self, mut watch: impl FnMut(ChannelKey, Option<Watch>) + Send) {
        for part in &mut self.parts {
            for channel in part.removed.drain(..) {
                self.directory.forget(&channel);
                watch(channel.key(), None);
                self.undealt += 1;
            }
        }
        let (directory, known) = (&self.directory, self.directory.channels());
        let work = self.parts.iter().map(|part| part.touched.len()).sum();
        let news = each(&mut self.parts, work, |part| part.index(directory));
        let keys = Vec::from_iter(news.iter().map(|it| Vec::from_iter(it.iter().map(|it| it.key))));
        let list = || {
            for (part, keys) in self.parts.iter().zip(keys) {
                keys.iter().for_each(|key| directory.insert(&part.state.links[key].channel));
            }
        };
        let tell = || news.into_iter().flatten().for_each(|it| watch(it.key, Some(it)));
        ((), ()) =
            if work < SIDE_BY_SIDE_FROM { (list(), tell()) } else { rayon::join(list, tell) };
        self.undealt += directory.channels() - known;
        self.deal_hubs();
    }

    /// Its directory, as of the last [`prepare`](Self::prepare).
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// One channel.
    pub fn link(&self, key: ChannelKey) -> Option<&Link> {
        self.parts[self.directory.shard_of_channel(key)?].state.link(key)
    }

    /// Every channel, in no order.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.states().flat_map(State::links)
    }

    /// Every peer with a channel, in no order.
    pub fn peers(&self) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.states().map(State::peers).flat_map(BTreeMap::iter)
    }

    /// The node's own invoices and payments.
    pub fn own(&self) -> &Book {
        &self.parts[own::HOME].state.own
    }

    /// As [`State::lacks`].
    pub fn lacks(&self, evidence: &[u8]) -> bool {
        self.states().any(|state| state.lacks(evidence))
    }

    fn states(&self) -> impl Iterator<Item = &State> {
        self.parts.iter().map(|part| &part.state)
    }
}

/// Items on their way into a [`Replica`].
pub struct Many<'a> {
    replica: &'a mut Replica,
    queued: usize,
}

impl Many<'_> {
    /// As [`State::begin_batch`].
    pub fn begin_batch(&mut self) {
        self.replica.closes.begin_batch();
    }

    /// As [`State::apply_kept`].
    pub fn apply_kept(&mut self, item: Item) {
        item.if_kept(|item| self.apply(item));
    }

    /// As [`State::apply`].
    pub fn apply(&mut self, item: Item) {
        // These bear on more than one shard, and so on all that came before.
        if matches!(item, Item::Channel(_, Event::Closed(_)) | Item::Replays(_) | Item::Doubt) {
            self.flush();
        }
        let Replica { parts, directory, closes, .. } = &mut *self.replica;
        let shard = match item {
            Item::Replays(image) => return directory.replays.get_mut().merge(image),
            Item::Doubt => return parts.iter_mut().for_each(|part| part.doubt(closes)),
            Item::Link(ref link) => {
                let shard = directory.shard_of_peer(&link.channel.peer());
                directory.reserve(link.channel.key(), shard);
                Some(shard)
            }
            Item::Peer(ref id, _) => Some(directory.shard_of_peer(id)),
            ref item => item.channel().map_or(Some(own::HOME), |it| directory.shard_of_channel(it)),
        };
        if let Item::Channel(key, Event::Closed(closure)) = &item {
            closes.note(*key, closure, shard.and_then(|shard| parts[shard].state.link(*key)));
        }
        if let Some(shard) = shard {
            parts[shard].queue.push((self.queued, item));
            self.queued += 1;
        }
    }

    fn flush(&mut self) {
        let work = std::mem::take(&mut self.queued);
        let mut onions = each(&mut self.replica.parts, work, Part::apply_queue).concat();
        // Of two HTLCs with one onion, the later is the replay.
        onions.sort_by_key(|(order, _)| *order);
        let replays = self.replica.directory.replays.get_mut();
        onions.into_iter().for_each(|(_, (onion, source))| replays.insert(onion, source));
    }
}

/// Runs `job` on each part, side by side if there is enough `work`.
fn each<T: Send>(parts: &mut [Part], work: usize, job: impl Fn(&mut Part) -> T + Sync) -> Vec<T> {
    match work {
        ..SIDE_BY_SIDE_FROM => parts.iter_mut().map(job).collect(),
        _ => parts.par_iter_mut().map(&job).collect(),
    }
}
