//! The gossip messages that the node acts on.

use lightning::ln::msgs;
use picket_channel::{DecodeError, read};

/// A BOLT 7 message.
#[derive(Clone, Debug)]
pub enum Message {
    /// `announcement_signatures`, for [`Announcement::verify`](crate::Announcement::verify).
    Signatures(msgs::AnnouncementSignatures),
    /// `node_announcement`, for [`PeerProfile::verify`](crate::PeerProfile::verify).
    Node(msgs::NodeAnnouncement),
    /// `channel_update`, for [`PeerUpdate::verify`](crate::PeerUpdate::verify).
    Update(msgs::ChannelUpdate),
    /// For [`Reader::request`](crate::Reader::request).
    Request(Request),
    /// A `channel_announcement`, or the answer to a query. The node has no use for either.
    Unused,
}

/// A peer's wish for gossip.
#[derive(Clone, Debug)]
pub enum Request {
    /// `gossip_timestamp_filter`.
    Filter(msgs::GossipTimestampFilter),
    /// `query_channel_range`.
    Range(msgs::QueryChannelRange),
    /// `query_short_channel_ids`.
    Channels(msgs::QueryShortChannelIds),
}

/// Parses the `body` of a message of type `kind`.
pub fn decode(kind: u16, body: &[u8]) -> Result<Message, DecodeError> {
    Ok(match kind {
        256 | 262 | 264 => Message::Unused,
        257 => Message::Node(read(body)?),
        258 => Message::Update(read(body)?),
        259 => Message::Signatures(read(body)?),
        261 => Message::Request(Request::Channels(read(body)?)),
        263 => Message::Request(Request::Range(read(body)?)),
        265 => Message::Request(Request::Filter(read(body)?)),
        _ => return Err(DecodeError::OtherType(kind)),
    })
}
