//! The gossip messages that the node acts on.

use lightning::ln::msgs;
use lightning::util::ser::{BigSize, LengthReadable, Readable};
use picket_channel::{DecodeError, read};

/// A BOLT 7 message.
#[derive(Clone, Debug)]
pub enum Message {
    /// `announcement_signatures`, for [`Announcement::verify`](crate::Announcement::verify).
    Signatures(msgs::AnnouncementSignatures),
    /// `channel_announcement`, for [`Announcement::verify_whole`](crate::Announcement::verify_whole).
    Channel(Box<msgs::ChannelAnnouncement>),
    /// `node_announcement`, for [`PeerProfile::verify`](crate::PeerProfile::verify).
    Node(msgs::NodeAnnouncement),
    /// `channel_update`, for [`PeerUpdate::verify`](crate::PeerUpdate::verify).
    Update(msgs::ChannelUpdate),
    /// For [`Reader::request`](crate::Reader::request).
    Request(Request),
    /// The answer to a query, or gossip with a value that LDK refuses.
    /// Only the graph has a use for it.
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
        256 => read(body).map(Box::new).map_or(Message::Unused, Message::Channel),
        262 | 264 => Message::Unused,
        257 => read_if_usable(body, Message::Node)?,
        258 => read_if_usable(body, Message::Update)?,
        259 => Message::Signatures(read(body)?),
        261 => Message::Request(Request::Channels(read(body)?)),
        263 => Message::Request(Request::Range(read(body)?)),
        265 => Message::Request(Request::Filter(read(body)?)),
        _ => return Err(DecodeError::OtherType(kind)),
    })
}

/// LDK refuses some gossip that BOLT 7 allows, such as an unusual host name. A peer repeats its
/// gossip on every connection, so hanging up on that would cut its channels off for good. BOLT 1
/// demands it only for a message that is cut short.
fn read_if_usable<T: LengthReadable>(
    mut body: &[u8],
    message: fn(T) -> Message,
) -> Result<Message, DecodeError> {
    match T::read_from_fixed_length_buffer(&mut body) {
        Ok(gossip) => Ok(message(gossip)),
        Err(error @ msgs::DecodeError::ShortRead) => Err(DecodeError::Malformed(error.to_string())),
        Err(_) => Ok(Message::Unused),
    }
}

/// The record `timestamps_tlv`, which is the first after a `reply_channel_range` if it is there at all.
pub fn listed_timestamps(records: &[u8]) -> Option<impl Iterator<Item = [u32; 2]>> {
    let mut rest = records.strip_prefix(&[1])?;
    let length = BigSize::read(&mut rest).ok()?.0;
    let uncompressed = rest.get(..length.try_into().ok()?)?.strip_prefix(&[0])?;
    let pairs = uncompressed.as_chunks::<4>().0.as_chunks::<2>().0;
    Some(pairs.iter().map(|pair| pair.map(u32::from_be_bytes)))
}
