//! The items of a record as they are stored, at each format level.
//!
//! They are stored by position, one straight after another. Only a new last variant is safe.

mod link;
mod peer;

use std::borrow::Cow::{self, Borrowed};

use picket_channel::{ChannelKey, Event, HtlcId, Msat, NodeId, Source};
use picket_gossip::{PeerUpdate, Update};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

pub(crate) use self::link::write as write_link;
use self::link::{Link, LinkField};
use self::peer::{Peer, PeerField, Reach};
use crate::{Bounds, Item as Live, Policy, Replays};

/// Each variant means what [`crate::Item`]'s of that name does, unless it says otherwise.
#[derive(Serialize, Deserialize)]
enum Item<'a> {
    Channel(ChannelKey, Cow<'a, Event>),
    /// With [`Source::OWN`] for its channel, it is level 1's [`LinkField::DoubtedBelow`].
    Acknowledged(ChannelKey, Source),
    /// Level 1's image. Other items follow it with the rest.
    Link(Box<Link>),
    Policy(ChannelKey, Policy, u32),
    Swept(ChannelKey),
    Removed(ChannelKey),
    /// Only releases up to 0.3.0 logged the peer itself here.
    Peer(NodeId, Option<Peer>),
    History(Cow<'a, picket_history::Change>),
    Chain(Cow<'a, Bytes>),
    Endpoints(Cow<'a, Bytes>),
    Doubt,
    Vouched(ChannelKey),
    Update(ChannelKey, Update),
    PeerUpdate(ChannelKey, Cow<'a, PeerUpdate>),
    Barrier,
    Shared(Cow<'a, Bytes>),
    Burn(ChannelKey, Msat),
    Replays(Cow<'a, Replays>),
    /// Level 1's image of a peer.
    ReachedPeer(NodeId, Peer, Reach),
    Bounds(ChannelKey, Bounds),
    Own(Cow<'a, crate::own::Change>),
    // Level 2 begins here.
    LinkImage(Box<Link>, Vec<LinkField>),
    PeerImage(NodeId, Peer, Vec<PeerField>),
    InboundFee(ChannelKey, (i32, i32), u32),
    Move(Cow<'a, crate::moving::Step>),
    Outdated(Cow<'a, [ChannelKey]>),
    // Level 3 begins here.
    Asked(ChannelKey, HtlcId),
    // Level 4 begins here.
    Events(Cow<'a, Bytes>),
}

impl Item<'_> {
    fn write(&self, record: &mut Vec<u8>) {
        *record = postcard::to_extend(self, std::mem::take(record)).expect("memory has room");
    }
}

/// Adds `item` to `record`.
pub(crate) fn write(item: &Live, record: &mut Vec<u8>) {
    let stored = match item {
        Live::Link(link) => return write_link(link, link.policies.changed_unix_s, record),
        Live::Peer(id, Some(peer)) => peer::item(*id, peer),
        Live::Peer(id, None) => Item::Peer(*id, None),
        Live::Channel(key, event) => Item::Channel(*key, Borrowed(event)),
        Live::Acknowledged(key, source) => Item::Acknowledged(*key, *source),
        Live::Policy(key, policy, unix_s) => Item::Policy(*key, *policy, *unix_s),
        Live::Swept(key) => Item::Swept(*key),
        Live::Removed(key) => Item::Removed(*key),
        Live::History(change) => Item::History(Borrowed(change)),
        Live::Chain(bytes) => Item::Chain(Borrowed(Bytes::new(bytes))),
        Live::Endpoints(bytes) => Item::Endpoints(Borrowed(Bytes::new(bytes))),
        Live::Events(bytes) => Item::Events(Borrowed(Bytes::new(bytes))),
        Live::Doubt => Item::Doubt,
        Live::Vouched(key) => Item::Vouched(*key),
        Live::Update(key, update) => Item::Update(*key, *update),
        Live::PeerUpdate(key, update) => Item::PeerUpdate(*key, Borrowed(update)),
        Live::Barrier => Item::Barrier,
        Live::Shared(bytes) => Item::Shared(Borrowed(Bytes::new(bytes))),
        Live::Burn(key, burn) => Item::Burn(*key, *burn),
        Live::Replays(image) => Item::Replays(Borrowed(image)),
        Live::Bounds(key, bounds) => Item::Bounds(*key, *bounds),
        Live::InboundFee(key, fee, unix_s) => Item::InboundFee(*key, *fee, *unix_s),
        Live::Outdated(keys) => Item::Outdated(Borrowed(keys)),
        Live::Own(change) => Item::Own(Borrowed(change)),
        Live::Move(step) => Item::Move(Borrowed(step)),
        Live::Asked(key, htlc) => Item::Asked(*key, *htlc),
    };
    stored.write(record);
}

/// The items in `bytes`, whatever level they were written at.
pub(crate) fn read(mut bytes: &[u8]) -> postcard::Result<Vec<Live>> {
    let mut items = Vec::new();
    while !bytes.is_empty() {
        let stored;
        (stored, bytes) = postcard::take_from_bytes(bytes)?;
        let item = match stored {
            Item::Link(base) => Live::Link(link::restore(*base, Vec::new())),
            Item::LinkImage(base, fields) => Live::Link(link::restore(*base, fields)),
            Item::Acknowledged(Source::OWN, bound) => {
                link::restore_doubted_below(&mut items, bound);
                continue;
            }
            Item::Peer(id, base) => Live::Peer(id, base.map(Into::into)),
            Item::ReachedPeer(id, base, reach) => peer::restore(base, reach.fields()).item(id),
            Item::PeerImage(id, base, fields) => peer::restore(base, fields).item(id),
            Item::Channel(key, event) => Live::Channel(key, event.into_owned()),
            Item::Acknowledged(key, source) => Live::Acknowledged(key, source),
            Item::Policy(key, policy, unix_s) => Live::Policy(key, policy, unix_s),
            Item::Swept(key) => Live::Swept(key),
            Item::Removed(key) => Live::Removed(key),
            Item::History(change) => Live::History(change.into_owned()),
            Item::Chain(bytes) => Live::Chain(bytes.into_owned().into_vec()),
            Item::Endpoints(bytes) => Live::Endpoints(bytes.into_owned().into_vec()),
            Item::Events(bytes) => Live::Events(bytes.into_owned().into_vec()),
            Item::Doubt => Live::Doubt,
            Item::Vouched(key) => Live::Vouched(key),
            Item::Update(key, update) => Live::Update(key, update),
            Item::PeerUpdate(key, update) => Live::PeerUpdate(key, update.into_owned()),
            Item::Barrier => Live::Barrier,
            Item::Shared(bytes) => Live::Shared(bytes.into_owned().into_vec()),
            Item::Burn(key, burn) => Live::Burn(key, burn),
            Item::Replays(image) => Live::Replays(image.into_owned()),
            Item::Bounds(key, bounds) => Live::Bounds(key, bounds),
            Item::InboundFee(key, fee, unix_s) => Live::InboundFee(key, fee, unix_s),
            Item::Outdated(keys) => Live::Outdated(keys.into_owned()),
            Item::Own(change) => Live::Own(change.into_owned()),
            Item::Move(step) => Live::Move(step.into_owned()),
            Item::Asked(key, htlc) => Live::Asked(key, htlc),
        };
        items.push(item);
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    #[test]
    fn items_have_their_golden_bytes() {
        picket_golden::check::<super::Item>(include_str!("../../golden/items.txt"));
    }
}
