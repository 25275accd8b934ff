//! Replacing the connections that began before the node offered its latest features, or while its
//! address was stuck.
//!
//! Only `init` tells a peer of them, and takeovers may keep a connection for ever.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use picket_channel::NodeId;

use super::Shard;

/// After a takeover, payments have the connections to themselves for this long.
const START_AFTER: Duration = Duration::from_secs(15);
/// A peer that is not back after this long no longer holds up the next.
const RETURN_WITHIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Renewals {
    pub(super) outdated: BTreeSet<NodeId>,
    /// The peer that was last hung up on, and when.
    last: Option<(NodeId, Duration)>,
}

impl Shard {
    /// The peers that have HTLCs, those with most first.
    pub fn busiest_peers(&self) -> Vec<NodeId> {
        let counted = self.peers.contacts.iter().map(|(peer, contact)| {
            let htlcs = contact.channels.values().map(|key| self.state.links[key].htlcs());
            (Reverse(htlcs.sum::<usize>()), *peer)
        });
        let sorted = BTreeSet::from_iter(counted.filter(|(Reverse(htlcs), _)| *htlcs > 0));
        sorted.into_iter().map(|(_, peer)| peer).collect()
    }

    /// `peer`'s connection should give way to a new one.
    pub fn handle_outdated(&mut self, peer: NodeId) {
        if self.session(peer).is_some() {
            self.peers.renewals.outdated.insert(peer);
        }
    }

    /// Hangs up on one outdated peer that is at rest, and so loses nothing, once the last is back.
    /// Those with HTLCs come last.
    pub(super) fn renew_a_connection(&mut self) {
        let (Renewals { outdated, last }, now) = (&self.peers.renewals, self.now.online);
        let is_awaited = |(peer, at)| self.session(peer).is_none() && now < at + RETURN_WITHIN;
        if now < START_AFTER || self.has_backlog() || last.is_some_and(is_awaited) {
            return;
        }
        let resting = || outdated.iter().copied().filter(|it| self.memo_if_at_rest(*it).is_some());
        let idle = resting().find(|peer| !self.has_htlcs_with(*peer));
        if let Some(peer) = idle.or_else(|| resting().next()) {
            tracing::debug!(%peer, "renewing a peer's connection");
            self.peers.renewals.last = Some((peer, now));
            self.reconnect(peer);
        }
    }
}
