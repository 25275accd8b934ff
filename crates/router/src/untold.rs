//! The HTLC events that no reader has been handed yet, as the log tells a successor of them.
//!
//! They are logged only while the node has a reader, from level 4, each in the record that it follows from.

use std::collections::HashSet;

use bitcoin::hashes::siphash24;
use serde::{Deserialize, Serialize};

use crate::{HtlcEvent, Item};

/// What an [`Item::Events`] says. Stored by variant position: add new variants only at the end.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventNote {
    /// The node has a reader, which has been handed the events with these [marks](HtlcEvent::mark).
    Read(Vec<u64>),
    /// It has none.
    Unread,
    /// One more event.
    Happened(HtlcEvent),
}

impl EventNote {
    /// The item that logs it.
    pub fn item(&self) -> Item {
        Item::Events(postcard::to_stdvec(self).expect("it is plain data"))
    }
}

impl HtlcEvent {
    /// Tells it from any other.
    pub fn mark(&self) -> u64 {
        let bytes = postcard::to_stdvec(self).expect("it is plain data");
        siphash24::Hash::hash_to_u64_with_keys(0, 0, &bytes)
    }
}

/// Oldest first, or `None` if the node has no reader.
#[derive(Default)]
pub struct Untold(pub Option<Vec<HtlcEvent>>);

impl Untold {
    /// Applies an [`Item::Events`]. No money rests on it, so a note that names a later release's reason
    /// is passed over.
    pub fn apply(&mut self, note: &[u8]) {
        match postcard::from_bytes(note) {
            Ok(EventNote::Read(marks)) => {
                let marks = HashSet::<_>::from_iter(marks);
                self.0.get_or_insert_default().retain(|event| !marks.contains(&event.mark()));
            }
            Ok(EventNote::Unread) => self.0 = None,
            Ok(EventNote::Happened(event)) => self.0.iter_mut().for_each(|all| all.push(event)),
            Err(_) => {}
        }
    }
}
