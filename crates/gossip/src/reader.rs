//! What one connection has asked for, and how far its answers have got.
//!
//! A request costs a peer a few bytes and may cover every channel. So the answer is made a step at
//! a time, when the caller has room for it, and a new request replaces one of the same kind.

use std::collections::HashSet;
use std::ops::Range;

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{QueryChannelRange, ReplyChannelRange, ReplyShortChannelIdsEnd};
use picket_channel::{Height, Keys, NodeId, ShortChannelId, encode};

use crate::relay::News;
use crate::{Catalog, Edition, IDS_PER_REPLY, Order, Page, Request, Revision};

/// With their nodes, they come to about 32 KiB.
const CHANNELS_PER_ORDER: usize = 32;
/// A step passes over so many channels that a subscriber does not want.
const SKIPS_PER_STEP: usize = 32;
const NODE_ANNOUNCEMENT: [u8; 2] = 257_u16.to_be_bytes();
/// The first height that a short channel id cannot hold.
const BEYOND_ANY_BLOCK: u32 = 1 << 24;

/// One connection's requests for gossip.
#[derive(Debug, Default)]
pub struct Reader {
    subscription: Option<Subscription>,
    news: Option<News>,
    edition: Option<Edition>,
    range: Option<RangeQuery>,
    channels: Option<ChannelsQuery>,
}

#[derive(Debug)]
struct Subscription {
    timestamps: Range<u64>,
    seen: Revision,
    /// Updates that we make after this change go out whatever their timestamps. The first step sets it.
    news_after: Option<Revision>,
    /// The timestamp of the `node_announcement` that the peer was last sent.
    node: Option<u32>,
}

#[derive(Debug)]
struct RangeQuery {
    /// Narrowed, after each reply, to the blocks that are left.
    query: QueryChannelRange,
    /// Where the next reply starts.
    start: ShortChannelId,
    /// Other nodes' channels from there on, once they have come.
    others: Option<Vec<ShortChannelId>>,
}

#[derive(Debug)]
struct ChannelsQuery {
    chain_hash: ChainHash,
    unanswered: std::vec::IntoIter<u64>,
    found_any: bool,
    /// For the next order: channels that are not ours, and the peers of those that are.
    others: Vec<ShortChannelId>,
    peers: Vec<NodeId>,
    /// The first bytes of each `node_announcement` in the answer so far.
    nodes_told: HashSet<[u8; 8]>,
}

impl Reader {
    /// Notes a request. [`Reader::step`] answers it.
    pub fn request(&mut self, request: Request, chain_hash: ChainHash) {
        match request {
            Request::Filter(filter) if filter.chain_hash != chain_hash => {}
            Request::Filter(filter) => {
                let first = u64::from(filter.first_timestamp);
                self.subscribe(first..first + u64::from(filter.timestamp_range));
            }
            Request::Range(query) => {
                let start = ShortChannelId::new(Height(query.first_blocknum), 0, 0);
                self.range = Some(self.range_from(query, start));
            }
            Request::Channels(query) => {
                let ids =
                    if query.chain_hash == chain_hash { query.short_channel_ids } else { vec![] };
                let (chain_hash, unanswered) = (query.chain_hash, ids.into_iter());
                self.channels = Some(ChannelsQuery {
                    chain_hash,
                    unanswered,
                    found_any: false,
                    others: Vec::new(),
                    peers: Vec::new(),
                    nodes_told: HashSet::new(),
                });
            }
        }
    }

    /// Asks for the gossip with these timestamps, in place of any earlier wish.
    pub fn subscribe(&mut self, timestamps: Range<u64>) {
        self.subscribe_to_others(timestamps.clone());
        self.subscription = (!timestamps.is_empty()).then(|| Subscription {
            timestamps,
            seen: Revision::default(),
            news_after: None,
            node: None,
        });
    }

    /// The same for other nodes' gossip alone.
    pub fn subscribe_to_others(&mut self, timestamps: Range<u64>) {
        self.news = News::new(timestamps);
    }

    /// Says which edition of other nodes' gossip can be ordered. Until then answers have none.
    pub fn set_edition(&mut self, edition: Option<Edition>) {
        self.edition = edition;
    }

    /// Has the updates that we make after `revision` sent, even if the peer has asked for nothing.
    pub fn follow(&mut self, revision: Revision) {
        self.subscription.get_or_insert(Subscription {
            timestamps: 0..0,
            seen: revision,
            news_after: Some(revision),
            node: None,
        });
    }

    /// The timestamps that the peer has asked for.
    pub fn filter(&self) -> Option<Range<u64>> {
        self.news.as_ref().map(|news| news.timestamps.clone())
    }

    /// Whether the peer has yet to be sent some of other nodes' gossip from before it subscribed.
    pub fn is_catching_up(&self) -> bool {
        self.news.as_ref().is_some_and(|news| !news.sent.is_whole)
    }

    /// Whether the peer waits for the end of an answer.
    pub fn has_query(&self) -> bool {
        self.range.is_some() || self.channels.is_some()
    }

    /// Whether that is of a query by short ids.
    pub fn has_channels_query(&self) -> bool {
        self.channels.is_some()
    }

    /// A query for the blocks that no reply has covered whole, if the peer waits for any.
    pub fn range_left(&self) -> Option<&QueryChannelRange> {
        self.range.as_ref().map(|range| &range.query)
    }

    /// Whether [`Reader::step`] has anything to do while the catalog is at `revision`.
    pub fn is_behind(&self, revision: Revision) -> bool {
        self.range.as_ref().is_some_and(|range| range.others.is_some())
            || self.channels.as_ref().is_some_and(|query| !query.awaits_page())
            || self.subscription.as_ref().is_some_and(|subscription| subscription.seen < revision)
    }

    /// Answers for one channel, or gives one reply. That may come to no message.
    pub fn step(&mut self, catalog: &Catalog, node: (&Keys, ChainHash)) -> Vec<Vec<u8>> {
        if let Some(range) = self.range.take_if(|range| range.others.is_some()) {
            let (reply, rest) = range.reply(catalog, node.1);
            self.range = rest.map(|(query, start)| self.range_from(query, start));
            return vec![encode(&reply)];
        }
        if let Some(query) = self.channels.as_mut().filter(|query| !query.awaits_page()) {
            if let Some(scid) = query.unanswered.next().map(ShortChannelId) {
                let Some(listing) = catalog.get(scid) else {
                    query.others.extend(self.edition.map(|_| scid));
                    return Vec::new();
                };
                query.found_any = true;
                query.peers.extend(self.edition.map(|_| listing.subject.peer));
                return listing.messages(node, |_| true, catalog.revision());
            }
            let ours = catalog.node().filter(|_| query.found_any).map(|(_, bytes)| bytes.to_vec());
            let chain_hash = query.chain_hash;
            let full_information =
                chain_hash == node.1 && self.edition.is_some_and(|it| it.is_whole);
            let end = ReplyShortChannelIdsEnd { chain_hash, full_information };
            self.channels = None;
            return ours.into_iter().chain([encode(&end)]).collect();
        }
        self.subscription.as_mut().map(|wanted| wanted.step(catalog, node)).unwrap_or_default()
    }

    /// What is needed next of other nodes' gossip.
    pub fn order(&self) -> Option<Order> {
        if let Some(range) = self.range.as_ref().filter(|range| range.others.is_none()) {
            return Some(Order::Ids(range.start));
        }
        if let Some(query) = self.channels.as_ref().filter(|query| query.awaits_page()) {
            return Some(Order::Channels(query.others.clone(), query.peers.clone()));
        }
        self.news.as_ref()?.order(self.edition?)
    }

    /// Takes the answer to `order`, unless a request has overtaken it, and gives what is to be sent.
    pub fn handle_page(&mut self, order: &Order, mut page: Page) -> Vec<Vec<u8>> {
        if self.order().as_ref() != Some(order) {
            return Vec::new();
        }
        match (order, &mut self.range, &mut self.channels, &mut self.news) {
            (Order::Ids(_), Some(range), ..) => range.others = Some(page.ids),
            (Order::Channels(..), _, Some(query), _) => {
                (query.others, query.peers) = Default::default();
                page.messages.retain(|message| query.is_untold(message));
            }
            (Order::News { .. }, .., Some(news)) => news.advance(&page),
            _ => unreachable!("an order is for a request of its kind"),
        }
        page.messages
    }

    fn range_from(&self, query: QueryChannelRange, start: ShortChannelId) -> RangeQuery {
        RangeQuery { query, start, others: self.edition.is_none().then(Vec::new) }
    }
}

impl ChannelsQuery {
    fn awaits_page(&self) -> bool {
        let gathered = self.others.len() + self.peers.len();
        gathered >= CHANNELS_PER_ORDER || gathered > 0 && self.unanswered.len() == 0
    }

    fn is_untold(&mut self, message: &[u8]) -> bool {
        let signature = message.strip_prefix(&NODE_ANNOUNCEMENT).and_then(<[u8]>::first_chunk);
        signature.is_none_or(|signature| self.nodes_told.insert(*signature))
    }
}

impl Subscription {
    fn step(&mut self, catalog: &Catalog, node: (&Keys, ChainHash)) -> Vec<Vec<u8>> {
        let news_after = *self.news_after.get_or_insert(catalog.revision());
        for _ in 0..SKIPS_PER_STEP {
            let Some((revision, listing)) = catalog.changed_after(self.seen) else {
                self.seen = catalog.revision();
                // Only a renewal: the first one followed the first channel.
                return self
                    .node
                    .and_then(|_| self.node_announcement(catalog))
                    .into_iter()
                    .collect();
            };
            self.seen = revision;
            let mut messages =
                listing.messages(node, |time| self.timestamps.contains(&time.into()), news_after);
            if !messages.is_empty() {
                messages.extend(self.node_announcement(catalog));
                return messages;
            }
        }
        Vec::new()
    }

    fn node_announcement(&mut self, catalog: &Catalog) -> Option<Vec<u8>> {
        let (timestamp, announcement) = catalog.node()?;
        (self.node.replace(timestamp) != Some(timestamp)).then(|| announcement.to_vec())
    }
}

impl RangeQuery {
    /// The next reply, and the query that is left after it, with where that starts.
    fn reply(
        self,
        catalog: &Catalog,
        chain_hash: ChainHash,
    ) -> (ReplyChannelRange, Option<(QueryChannelRange, ShortChannelId)>) {
        let query = self.query;
        let (first, end) = (query.first_blocknum, query.end_blocknum());
        let mut all = self.others.unwrap_or_default();
        all.extend(catalog.ids(self.start..).take(IDS_PER_REPLY + 1));
        all.sort();
        all.dedup();
        let is_ours = query.chain_hash == chain_hash && first < BEYOND_ANY_BLOCK;
        let mut ids = all.into_iter().take_while(|scid| is_ours && scid.block().0 < end);
        let short_channel_ids: Vec<_> = ids.by_ref().take(IDS_PER_REPLY).map(|id| id.0).collect();
        let next = ids.next();
        // A block may be split between two replies, and then both cover it.
        let last = short_channel_ids.last().map(|&id| ShortChannelId(id).block().0);
        let (covered, resume) = match next.zip(last) {
            Some((next, last)) => (next.block().0.max(last + 1), next.block().0),
            None => (end, end),
        };
        let reply = ReplyChannelRange {
            chain_hash: query.chain_hash,
            first_blocknum: first,
            number_of_blocks: covered - first,
            sync_complete: next.is_none(),
            short_channel_ids,
        };
        let query =
            QueryChannelRange { first_blocknum: resume, number_of_blocks: end - resume, ..query };
        (reply, next.map(|next| (query, next)))
    }
}
