//! A checkpoint is an image of each peer and channel, logged a few at a time between payments.
//! A partial one leaves out the channels that have not [changed](crate::changes).

use picket_channel::{ChannelKey, NodeId, PaymentHash};

use super::Shard;
use crate::Item;
use crate::own::{Change, Counters};

/// What the running checkpoint has yet to log. Anything newer is logged whole when it appears.
#[derive(Default)]
pub(super) struct Checkpoint {
    peers: Vec<NodeId>,
    links: Vec<ChannelKey>,
    own: Vec<PaymentHash>,
    counters: bool,
    /// The next row of the replay table.
    replays: Option<u32>,
}

impl Shard {
    /// Starts a checkpoint. The log's mark must have been set before this.
    pub fn begin_checkpoint(&mut self) {
        let (own, outdated) =
            (&self.state.own, self.directory.changes[self.id].lock().outdated.take());
        self.checkpoint = Checkpoint {
            own: own.invoices.keys().chain(own.payments.keys()).copied().collect(),
            counters: own.counters != Counters::default(),
            peers: self.state.peers.keys().copied().collect(),
            links: outdated
                .map_or_else(|| self.state.links.keys().copied().collect(), Vec::from_iter),
            // They come last, because a channel's events before its image leave no mark.
            replays: (self.id + 1 == self.directory.shards()).then_some(0),
        };
    }

    /// Adds about `budget_bytes` of images to this turn, and says how many bytes that was. Zero
    /// means that the checkpoint is complete.
    pub fn continue_checkpoint(&mut self, budget_bytes: usize) -> usize {
        let start = self.turn.record.bytes().len();
        while self.turn.record.bytes().len() - start < budget_bytes {
            if let Some(id) = self.checkpoint.peers.pop() {
                let Some(peer) = self.state.peers.get(&id) else { continue };
                self.turn.record.push(&peer.clone().item(id));
            } else if let Some(key) = self.checkpoint.links.pop() {
                let Some(link) = self.state.links.get(&key) else { continue };
                self.turn.record.push_link(link, self.now.unix_s());
            } else if let Some(hash) = self.checkpoint.own.pop() {
                self.state.own.image(hash).for_each(|part| self.turn.record.push(&Item::Own(part)));
            } else if std::mem::take(&mut self.checkpoint.counters) {
                let own = &self.state.own;
                self.turn.record.push(&Item::Own(Change::Counters(own.counters)));
                if own.spent != Default::default() {
                    self.turn.record.push(&Item::Own(Change::Spent(own.spent.clone())));
                }
                if own.doubted().next().is_some() {
                    self.turn.record.push(&Item::Own(Change::DoubtedUpTo(own.doubted_up_to)));
                }
            } else if let Some(row) = self.checkpoint.replays.take()
                && let Some((image, next)) = self.directory.replays.lock().image(row)
            {
                self.turn.record.push(&Item::Replays(image));
                self.checkpoint.replays = Some(next);
            } else {
                break;
            }
        }
        self.turn.record.bytes().len() - start
    }
}
