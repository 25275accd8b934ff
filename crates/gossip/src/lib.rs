//! Announces a node and its own channels (BOLT 7), with no I/O and no clock.
//!
//! The node forwards payments and makes none, so it keeps no graph of the network. It keeps a
//! [`Catalog`] of its own announced channels, and one [`Reader`] for each connection works through
//! it at the caller's pace. Nothing is signed until somebody reads it, so a takeover pays for no
//! gossip.

mod announcement;
mod catalog;
mod message;
mod node;
mod reader;
mod signed;
mod update;

pub use announcement::{Announcement, is_announceable};
pub use catalog::{Catalog, Listing, Revision};
pub use message::{Message, Request, decode};
pub use node::{PeerProfile, Profile};
pub use reader::Reader;
pub use update::{PeerUpdate, Update};

/// Other nodes forget what is two weeks old, so ours is renewed after one.
const RENEW_AFTER_S: u32 = 7 * 24 * 3600;
