//! The few peers that the graph is synced from. Their gossip is only copied here.

use bitcoin::Amount;
use picket_channel::NodeId;
use picket_gossip::{Heard, Tap};

use super::Shard;

impl Shard {
    /// The peers that could be asked for the graph, with their largest public channel's capacity.
    pub fn gossip_candidates(&self) -> Vec<(NodeId, Amount)> {
        let candidates = self.peers.contacts.iter().filter_map(|(peer, contact)| {
            let channels = contact.channels.values().filter_map(|key| self.channel(*key));
            let public = channels.filter(|it| it.terms().public && it.is_live());
            Some((*peer, public.map(|channel| channel.funding().capacity).max()?))
        });
        candidates.collect()
    }

    /// Starts or stops copying `peer`'s gossip to a tap.
    pub fn tap_gossip(&mut self, peer: NodeId, tap: Option<Tap>) {
        self.audience.sources.remove(&peer);
        self.audience.sources.extend(tap.map(|tap| (peer, tap)));
        if self.session(peer).is_some() {
            self.tell_tap(peer, || Heard::Connected);
        }
    }

    /// Sends `peer` a request for gossip, if it is connected.
    pub fn ask_for_gossip(&mut self, peer: NodeId, message: Vec<u8>) {
        self.send_all(peer, [message]);
    }

    /// Ends `peer`'s connection, if it can be dialled again and has no payment in flight.
    pub fn reconnect_if_idle(&mut self, peer: NodeId) -> bool {
        let is_idle = self.memo_if_at_rest(peer).is_some()
            && !self.has_htlcs_with(peer)
            && self.state.peers.get(&peer).is_some_and(|known| !known.addresses().is_empty());
        if is_idle {
            tracing::info!(%peer, "reconnecting to a peer, to be sent its graph");
            self.reconnect(peer);
        }
        is_idle
    }

    /// Returns whether `peer` is tapped.
    pub(super) fn tell_tap(&self, peer: NodeId, heard: impl FnOnce() -> Heard) -> bool {
        self.audience.sources.get(&peer).map(|tap| tap.push(peer, heard())).is_some()
    }
}
