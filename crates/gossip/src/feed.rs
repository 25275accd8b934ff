//! The queue that takes the network's gossip off the workers, to be verified elsewhere.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};

use picket_channel::NodeId;

/// What does not fit is dropped. Queries bring it again.
const MAX_BYTES: usize = 8 << 20;
const BYTES_PER_ENTRY: usize = 96;

/// What a peer that we sync the graph from has done.
#[derive(Debug)]
pub enum Heard {
    /// It has a connection on which it has not been asked for the graph.
    Connected,
    /// It sent a BOLT 7 message with this type and body.
    Message(u16, Vec<u8>),
}

/// The reading end. It never waits.
pub struct Feed {
    tap: Tap,
    receiver: Receiver<(NodeId, Heard)>,
}

/// A writing end. It never waits either.
#[derive(Clone, Debug)]
pub struct Tap {
    sender: Sender<(NodeId, Heard)>,
    bytes: Arc<AtomicUsize>,
}

impl Heard {
    fn bytes(&self) -> usize {
        BYTES_PER_ENTRY + if let Self::Message(_, body) = self { body.len() } else { 0 }
    }
}

impl Default for Feed {
    fn default() -> Self {
        let (sender, receiver) = channel();
        Self { tap: Tap { sender, bytes: Arc::default() }, receiver }
    }
}

impl Feed {
    /// A way to add to it.
    pub fn tap(&self) -> Tap {
        self.tap.clone()
    }
}

impl Iterator for Feed {
    type Item = (NodeId, Heard);

    fn next(&mut self) -> Option<Self::Item> {
        let (peer, heard) = self.receiver.try_recv().ok()?;
        self.tap.bytes.fetch_sub(heard.bytes(), Relaxed);
        Some((peer, heard))
    }
}

impl Tap {
    /// Adds to the queue, if it has room.
    pub fn push(&self, peer: NodeId, heard: Heard) {
        if self.bytes.load(Relaxed) < MAX_BYTES {
            self.bytes.fetch_add(heard.bytes(), Relaxed);
            _ = self.sender.send((peer, heard));
        }
    }
}
