//! The HTLC events that some reader has yet to be handed, as the log tells a successor of them.
//!
//! They are logged only while the node has a reader, from level 4, each in the record that it follows from.

use std::collections::{BTreeMap, HashSet};

use bitcoin::hashes::siphash24;
use serde::{Deserialize, Serialize};

use crate::{HtlcEvent, Item};

/// What an [`Item::Events`] says. Stored by variant position: add new variants only at the end.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventNote {
    /// The node has readers, which have all been handed the events with these [marks](HtlcEvent::mark).
    Read(Vec<u64>),
    /// It has none.
    Unread,
    /// One more event.
    Happened(HtlcEvent),
    /// The readers, each with the marks of further events that it alone has been handed. From level 5.
    Readers(Vec<(ReaderId, Vec<u64>)>),
}

/// One reader of HTLC events, through its calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReaderId {
    /// A hash of the name of its token or macaroon.
    pub credential: u64,
    /// Tells it from others with that.
    pub number: u32,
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

/// What the log says of them.
#[derive(Default)]
pub struct Untold {
    /// Oldest first, or `None` if the node has no reader.
    pub events: Option<Vec<HtlcEvent>>,
    /// The marks of those that each reader has.
    pub readers: BTreeMap<ReaderId, HashSet<u64>>,
}

impl Untold {
    /// Applies an [`Item::Events`]. No money rests on it, so a note that names a later release's reason
    /// is passed over.
    pub fn apply(&mut self, note: &[u8]) {
        match postcard::from_bytes(note) {
            Ok(EventNote::Read(marks)) => {
                for has in self.readers.values_mut() {
                    marks.iter().for_each(|mark| _ = has.remove(mark));
                }
                let marks = HashSet::<_>::from_iter(marks);
                self.events.get_or_insert_default().retain(|event| !marks.contains(&event.mark()));
            }
            Ok(EventNote::Unread) => *self = Self::default(),
            Ok(EventNote::Happened(event)) => {
                self.events.iter_mut().for_each(|all| all.push(event))
            }
            Ok(EventNote::Readers(readers)) => {
                let mut before = std::mem::take(&mut self.readers);
                for (id, marks) in readers {
                    let has =
                        self.readers.entry(id).or_insert(before.remove(&id).unwrap_or_default());
                    has.extend(marks);
                }
            }
            Err(_) => {}
        }
    }
}
