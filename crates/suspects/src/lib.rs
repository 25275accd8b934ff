//! Notes whose input a crash came from, and sets aside whoever causes two.
//!
//! Every host runs the same code, so an input that crashes one instance crashes its successors too.
//! A panic still ends the process, since it leaves memory half changed. The host's next process then
//! does without that input for a while, as if its sender were absent.

mod blame;
mod notes;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

pub use blame::{Blamed, blame, contain, current, is_contained, on_behalf};
pub use notes::{Notes, alerts, is_set_aside, note_crash};

/// A sender of input that the node can do without for a while.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Suspect {
    /// The peer with this node id, which has a channel.
    Peer([u8; 33]),
    /// All other peers together, since a new id costs nothing.
    Strangers,
    /// The chain source with this URL.
    Source(Arc<str>),
    /// The closed channel with this key, whose transactions its peer chooses.
    Close(u64),
    /// The API's method with this path.
    Call(Arc<str>),
}

impl Suspect {
    /// All but strangers can bear on a deadline, and so are tried again about once a block.
    fn longest_rest(name: &str) -> Duration {
        Duration::from_mins(if name == Self::Strangers.to_string() { 256 } else { 16 })
    }
}

/// This is also its name in the notes.
impl fmt::Display for Suspect {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Peer(id) => write!(f, "the peer {}", hex::encode(id)),
            Self::Strangers => write!(f, "every peer without a channel"),
            Self::Source(url) => write!(f, "the chain source {}", url.escape_debug()),
            Self::Close(key) => write!(f, "the closed channel number {key}"),
            Self::Call(path) => write!(f, "the call {}", path.escape_debug()),
        }
    }
}
