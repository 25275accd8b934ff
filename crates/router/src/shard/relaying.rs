//! Passing on other nodes' gossip, which another thread reads from the disk a page at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Sender;
use std::time::Duration;

use picket_channel::NodeId;
use picket_gossip::{Edition, MAX_RELAYED_BYTES, Order, Page};

use super::Shard;
use crate::lanes::Lanes;

/// A shard has one order out, and places the next no sooner than this after it.
const ORDER_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Relaying {
    latest: Option<(Edition, Sender<(NodeId, Order)>)>,
    /// The peers that need a page, each once.
    line: Lanes<NodeId>,
    in_line: BTreeSet<NodeId>,
    has_order_out: bool,
    next_order: Duration,
    /// What connected peers have announced of themselves, until it is collected.
    pub(super) introductions: BTreeMap<NodeId, Vec<u8>>,
}

impl Relaying {
    pub(super) fn edition(&self) -> Option<Edition> {
        self.latest.as_ref().map(|(edition, _)| *edition)
    }

    pub(super) fn order_due(&self) -> Option<Duration> {
        (!self.has_order_out && !self.line.is_empty()).then_some(self.next_order)
    }

    pub(super) fn postpone(&mut self, until: Duration) {
        self.next_order = self.next_order.max(until);
    }

    pub(super) fn note_introduction(&mut self, peer: NodeId, body: &[u8]) {
        if body.len() <= MAX_RELAYED_BYTES {
            self.introductions.insert(peer, body.to_vec());
        }
    }
}

impl Shard {
    /// Pages of `edition` can now be ordered. Answer each order with [`Shard::handle_page`].
    pub fn handle_edition(&mut self, edition: Edition, orders: Sender<(NodeId, Order)>) {
        self.relaying.latest = Some((edition, orders));
    }

    /// Takes the answer to an order for `peer`.
    pub fn handle_page(&mut self, peer: NodeId, order: &Order, page: Page) {
        self.relaying.has_order_out = false;
        if let Some(session) = self.session_mut(peer) {
            let messages = session.reader.handle_page(order, page);
            self.send_all(peer, messages);
            self.audience.waiting.insert(peer);
        }
    }

    /// The body of each `node_announcement` that a peer with an announced channel has sent of
    /// itself since the last call. They have not been verified.
    pub fn collect_introductions(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        let is_announced = |key| self.state.links[key].is_announced();
        let is_known = |peer: &NodeId, _: &mut _| {
            self.peers.contacts[peer].channels.values().any(is_announced)
        };
        self.relaying.introductions.extract_if(.., is_known).collect()
    }

    pub(super) fn line_up_for_page(&mut self, peer: NodeId) {
        if self.order_for(peer).is_some() && self.relaying.in_line.insert(peer) {
            let has_channel = self.has_real_channel(peer);
            self.relaying.line.lane(has_channel).push_back(peer);
        }
    }

    fn order_for(&self, peer: NodeId) -> Option<Order> {
        self.session(peer).filter(|_| self.is_reading(peer))?.reader.order()
    }

    pub(super) fn order_page(&mut self) {
        if self.relaying.order_due().is_none_or(|due| self.now.online < due) {
            return;
        }
        self.relaying.next_order = self.now.online + ORDER_EVERY;
        while let Some(peer) = self.relaying.line.pop() {
            self.relaying.in_line.remove(&peer);
            if let (Some(order), Some((_, orders))) = (self.order_for(peer), &self.relaying.latest)
            {
                self.relaying.has_order_out = orders.send((peer, order)).is_ok();
                return;
            }
        }
    }
}
