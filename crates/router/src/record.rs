//! A log record: a format version, then items that take effect together.

use picket_channel::{ChannelKey, CommitmentNumber, Event, HtlcId, Msat, NodeId, Source};
use picket_gossip::{PeerUpdate, Update};

use crate::{Bounds, InboundFee, Link, Peer, Policy, Replays, stored};

const FORMAT_VERSION: u8 = 1;
/// Most records without an onion fit in this.
const USUAL_BYTES: usize = 512;

/// One change to the node's state. The module `stored` has its form in the log.
#[derive(Clone, Debug)]
pub enum Item {
    /// A step of a channel's protocol.
    Channel(ChannelKey, Event),
    /// The incoming side has logged the outcome that this outgoing channel kept for it.
    Acknowledged(ChannelKey, Source),
    /// A new channel, or a checkpoint of one.
    Link(Box<Link>),
    /// The operator gave a channel its own policy at this Unix time in seconds.
    Policy(ChannelKey, Policy, u32),
    /// The chain has nothing left to decide about this closed channel.
    Swept(ChannelKey),
    /// The channel is forgotten.
    Removed(ChannelKey),
    /// All that is known of a peer, or `None` once it has no channel.
    Peer(NodeId, Option<Peer>),
    /// For the history.
    History(picket_history::Change),
    /// For the chain service.
    Chain(Vec<u8>),
    /// For the floating address.
    Endpoints(Vec<u8>),
    /// No instance's memory survived, so every channel's state may be old.
    Doubt,
    /// The peer, or the operator, has vouched for this channel's state.
    Vouched(ChannelKey),
    /// We announced these terms for the channel.
    Update(ChannelKey, Update),
    /// The channel's peer announced its own.
    PeerUpdate(ChannelKey, PeerUpdate),
    /// Changes nothing. It makes a shard's output wait for what other shards logged before it.
    Barrier,
    /// An image of what all hosts share: settings, tokens and past outages.
    Shared(Vec<u8>),
    /// No commitment of the channel's peer, revoked or not, gives miners more than this.
    Burn(ChannelKey, Msat),
    /// Part of a checkpoint: onions that were forwarded.
    Replays(Replays),
    /// The operator changed what a channel may forward.
    Bounds(ChannelKey, Bounds),
    /// For the node's own invoices and payments.
    Own(crate::own::Change),
    /// The operator gave a channel an inbound fee at this Unix time in seconds. From level 2.
    InboundFee(ChannelKey, InboundFee, u32),
    /// For a move from LND. From level 2.
    Move(crate::moving::Step),
    /// Begins a partial checkpoint: the images of these channels in those before it no longer hold. From level 2.
    Outdated(Vec<ChannelKey>),
    /// An interceptor was asked about this incoming HTLC, which so keeps its room. From level 3.
    Asked(ChannelKey, HtlcId),
    /// For the readers of HTLC events: an [`EventNote`](crate::EventNote). From level 4.
    Events(Vec<u8>),
}

impl Item {
    /// Has `apply` do what counts of it in a checkpoint that a later one keeps. A channel that changed after
    /// its image is outdated by the next checkpoint, and all else is imaged in the last.
    pub(crate) fn if_kept(self, mut apply: impl FnMut(Self)) {
        match self {
            Self::Link(_) => apply(self),
            Self::Outdated(keys) => keys.into_iter().map(Self::Removed).for_each(apply),
            _ => {}
        }
    }

    /// The one channel that it changes, if any.
    pub(crate) fn channel(&self) -> Option<ChannelKey> {
        match self {
            Self::Link(link) => Some(link.channel.key()),
            Self::Channel(key, _)
            | Self::Acknowledged(key, _)
            | Self::Policy(key, ..)
            | Self::Swept(key)
            | Self::Removed(key)
            | Self::Vouched(key)
            | Self::Update(key, _)
            | Self::PeerUpdate(key, _)
            | Self::Burn(key, _)
            | Self::Bounds(key, _)
            | Self::Asked(key, _)
            | Self::InboundFee(key, ..) => Some(*key),
            // It changes all, but only ahead of its epoch's first checkpoint, which is whole.
            Self::Doubt => None,
            // A partial checkpoint loses the change of an item that is wrongly listed here.
            Self::Peer(..)
            | Self::History(_)
            | Self::Chain(_)
            | Self::Endpoints(_)
            | Self::Events(_)
            | Self::Barrier
            | Self::Shared(_)
            | Self::Replays(_)
            | Self::Own(_)
            | Self::Move(_)
            | Self::Outdated(_) => None,
        }
    }
}

/// Why a committed record cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// A later release wrote it.
    #[error("a record has format {0}, and this release reads {FORMAT_VERSION}; upgrade this host")]
    Version(u8),
    /// Its items do not parse.
    #[error("a record does not parse ({0}); if a newer release wrote it, upgrade this host")]
    Malformed(#[from] postcard::Error),
}

/// A record being written.
#[derive(Debug, Default)]
pub struct Record {
    bytes: Vec<u8>,
    changed: Vec<ChannelKey>,
    /// Whether it closes a channel.
    pub(crate) closes: bool,
    /// The commitments that peers revoke in it.
    pub(crate) revoked: Vec<(ChannelKey, CommitmentNumber)>,
}

impl Record {
    /// A record of one item.
    pub fn of(item: &Item) -> Self {
        let mut record = Self::default();
        record.push(item);
        record
    }

    /// Makes this a record to log even if it gets no item.
    pub(crate) fn begin(&mut self) {
        if self.bytes.is_empty() {
            self.bytes.reserve(USUAL_BYTES);
            self.bytes.push(FORMAT_VERSION);
        }
    }

    /// Adds `item`.
    pub fn push(&mut self, item: &Item) {
        self.begin();
        self.changed.extend(item.channel().filter(|key| self.changed.last() != Some(key)));
        self.closes |= matches!(item, Item::Channel(_, Event::Closed(_)));
        if let Item::Channel(key, Event::PeerRevoked { number, .. }) = item {
            self.revoked.push((*key, *number));
        }
        stored::write(item, &mut self.bytes);
    }

    /// Adds a checkpoint's [`Item::Link`], without the old policies that are no longer honoured at `unix_s`.
    pub fn push_link(&mut self, link: &Link, unix_s: u32) {
        self.begin();
        stored::write_link(link, unix_s, &mut self.bytes);
    }

    /// What goes into the log. Empty if there is nothing to log.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The channels that its items change, some more than once.
    pub(crate) fn changed(&self) -> &[ChannelKey] {
        &self.changed
    }

    /// Returns the record so far, and begins the next.
    pub(crate) fn take(&mut self) -> Self {
        std::mem::take(self)
    }

    /// The items of a record from the log.
    pub fn decode(bytes: &[u8]) -> Result<Vec<Item>, RecordError> {
        match bytes {
            [] => Ok(Vec::new()),
            [FORMAT_VERSION, items @ ..] => Ok(stored::read(items)?),
            [version, ..] => Err(RecordError::Version(*version)),
        }
    }
}
