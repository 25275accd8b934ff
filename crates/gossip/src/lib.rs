//! Announces a node and its channels, and answers requests for gossip (BOLT 7), with no I/O and no clock.
//!
//! The node keeps a [`Catalog`] of its own announced channels, and one [`Reader`] for each
//! connection works through it at the caller's pace. Nothing is signed until somebody reads it, so
//! a takeover pays for no gossip. A [`Feed`] takes other nodes' gossip to the graph, and a reader
//! gets it back by an [`Order`].

mod announcement;
mod catalog;
mod feed;
mod fitness;
mod message;
mod node;
mod reader;
mod relay;
mod signed;
mod update;

pub use announcement::{Announcement, is_announceable};
pub use catalog::{Catalog, Listing, Revision};
pub use feed::{Feed, Heard, Tap};
pub use fitness::Relayable;
pub use message::{Message, Request, decode, listed_timestamps};
pub use node::{COLOR, PeerProfile, Profile};
pub use reader::Reader;
pub use relay::{Cursor, Edition, IDS_PER_REPLY, MAX_RELAYED_BYTES, Order, Page};
pub use signed::verify;
pub use update::{PeerUpdate, Update, inbound_fee};

/// Other nodes forget what is two weeks old, so ours is renewed after one.
const RENEW_AFTER_S: u32 = 7 * 24 * 3600;

/// Whether a timestamp of ours is so far ahead of `unix_s` that nobody holds it, and a lower one
/// may follow it.
pub fn is_out_of_reach(timestamp: u32, unix_s: u32) -> bool {
    /// No implementation takes gossip from further ahead.
    const LONGEST_LEAD_S: u32 = 14 * 24 * 3600;
    timestamp.saturating_sub(unix_s) > LONGEST_LEAD_S
}
