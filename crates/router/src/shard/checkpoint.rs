//! A checkpoint is an image of each peer and channel, logged a few at a time between payments.

use picket_channel::{ChannelKey, NodeId};

use super::Shard;
use crate::Item;

/// What the running checkpoint has yet to log. Anything newer is logged whole when it appears.
#[derive(Default)]
pub(super) struct Checkpoint {
    peers: Vec<NodeId>,
    links: Vec<ChannelKey>,
}

impl Shard {
    /// Starts a checkpoint. The log's mark must have been set before this.
    pub fn begin_checkpoint(&mut self) {
        self.checkpoint = Checkpoint {
            peers: self.state.peers.keys().copied().collect(),
            links: self.state.links.keys().copied().collect(),
        };
    }

    /// Adds about `budget_bytes` of images to this turn, and says how many bytes that was. Zero
    /// means that the checkpoint is complete.
    pub fn continue_checkpoint(&mut self, budget_bytes: usize) -> usize {
        let start = self.record.bytes().len();
        while self.record.bytes().len() - start < budget_bytes {
            let image = if let Some(id) = self.checkpoint.peers.pop() {
                self.state.peers.get(&id).map(|peer| Item::Peer(id, Some(peer.clone())))
            } else if let Some(key) = self.checkpoint.links.pop() {
                self.state.links.get(&key).cloned().map(Item::Link)
            } else {
                break;
            };
            image.iter().for_each(|image| self.record.push(image));
        }
        self.record.bytes().len() - start
    }
}
