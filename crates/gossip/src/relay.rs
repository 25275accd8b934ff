//! How a connection gets other nodes' gossip. That is on disk, so a worker orders it a page at a
//! time from another thread, which remembers nothing about the connection.

use std::ops::Range;

use picket_channel::{NodeId, ShortChannelId};

/// Longer gossip is not passed on.
pub const MAX_RELAYED_BYTES: usize = 2 << 10;
/// As many as fit in a `reply_channel_range`, with room to spare.
pub const IDS_PER_REPLY: usize = 8_000;

/// New gossip is released in batches, since each sending ends a session's rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Edition {
    /// Counts from 1 after each takeover.
    pub number: u32,
    /// Whether the node has fetched all that one of its sources has.
    pub is_whole: bool,
}

/// A place in the gossip: the channels in order of id, and then the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cursor {
    /// At this channel.
    Channel(ShortChannelId),
    /// At this node.
    Node(NodeId),
}

impl Cursor {
    /// Before all of it.
    pub const START: Self = Self::Channel(ShortChannelId(0));
}

/// What a connection needs next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// The ids of channels from this one on: one more than [`IDS_PER_REPLY`], if there are so many.
    Ids(ShortChannelId),
    /// All about these channels and their nodes, and about these nodes besides.
    Channels(Vec<ShortChannelId>, Vec<NodeId>),
    /// What has come out since an edition.
    News {
        /// That edition's number.
        after: u32,
        /// The timestamps that the peer wants.
        timestamps: Range<u64>,
        /// Where to begin.
        from: Cursor,
    },
}

/// The answer to an [`Order`].
#[derive(Debug, Default)]
pub struct Page {
    /// The latest edition when it was made.
    pub edition: Edition,
    /// For [`Order::Ids`].
    pub ids: Vec<ShortChannelId>,
    /// For the others, each with its type.
    pub messages: Vec<Vec<u8>>,
    /// Where the news go on, if they do.
    pub next: Option<Cursor>,
}

/// How far a subscriber has got.
#[derive(Debug)]
pub(crate) struct News {
    pub timestamps: Range<u64>,
    /// The peer has been sent all up to this.
    pub sent: Edition,
    /// What it is being sent, and where that goes on.
    pass: Option<(Edition, Cursor)>,
}

impl News {
    pub fn new(timestamps: Range<u64>) -> Option<Self> {
        (!timestamps.is_empty()).then(|| Self { timestamps, sent: Edition::default(), pass: None })
    }

    pub fn order(&self, latest: Edition) -> Option<Order> {
        let (after, from) = (self.sent.number, self.pass.map_or(Cursor::START, |(_, at)| at));
        (after < latest.number).then(|| Order::News {
            after,
            timestamps: self.timestamps.clone(),
            from,
        })
    }

    pub fn advance(&mut self, page: &Page) {
        let edition = self.pass.map_or(page.edition, |(edition, _)| edition);
        self.pass = page.next.map(|next| (edition, next));
        if self.pass.is_none() {
            self.sent = edition;
        }
    }
}
