//! An imported channel is on probation until an HTLC has been paid over it in each direction.
//!
//! No signature covers its limits or the number of its next HTLC, so until then a broken rule may be
//! the import's fault, and closes nothing. An HTLC's deadline still does, and so can the operator.

use picket_channel::{ChannelKey, Closure, Message, NodeId, Violation, encode};

use super::Shard;
use crate::Link;

impl Link {
    /// Whether it is imported, and has yet to carry a payment each way.
    pub fn is_on_probation(&self) -> bool {
        let now = self.channel.counters();
        self.probation.is_some_and(|(received, sent)| received == now.received || sent == now.sent)
    }

    /// Whether the peer must name the channel first. It would close on hearing of an old state.
    pub(super) fn hears_peer_first(&self) -> bool {
        !self.certainty.is_sure() && self.is_on_probation() && self.channel.is_unnamed()
    }

    /// Whether it is as a channel is left whose peer has proved the imported state old. The proof is
    /// not logged. A channel moves in with no HTLC, so one either way shows that the peer has agreed.
    pub(crate) fn may_be_refuted(&self) -> bool {
        let now = self.channel.counters();
        self.channel.closure() == Some(&Closure::OnChain)
            && self.probation == Some((now.received, now.sent))
            && !self.has_htlcs()
    }
}

impl Shard {
    /// Leaves it to the peer to close a channel whose state it has proved old, as LND left it.
    pub(super) fn give_up_refuted(&mut self, key: ChannelKey) {
        tracing::error!(
            channel = %self.state.links[&key].channel.funding().outpoint,
            "LND had lost updates of this channel before it moved in, so its peer is asked to close it"
        );
        // Unlike a stop, this is never undone, and our commitment has no clearance after it.
        self.decide(key, |channel, _, effects| channel.closed_on_chain(effects));
        self.enforce(key);
        self.reconnect(self.state.links[&key].channel.peer());
    }

    /// LND closes on hearing of an old state, and not on an error. Core Lightning closes on an error,
    /// but only warns of an old state, and drops what follows. So each gets every other connection.
    pub(super) fn show_refuted_state(&mut self, peer: NodeId, key: ChannelKey) {
        if let Some(link) = self.state.link(key).filter(|link| link.may_be_refuted())
            && let Some(contact) = self.peers.contacts.get_mut(&peer)
            && !contact.shown_old.remove(&key)
        {
            contact.shown_old.insert(key);
            self.send_all(peer, vec![encode(&link.channel.reestablish())]);
        }
    }

    /// A peer that only warns of that old state needs the next connection.
    pub(super) fn retry_refuted(&mut self, peer: NodeId, key: ChannelKey) {
        if self.peers.contacts[&peer].shown_old.contains(&key) {
            self.reconnect(peer);
        }
    }

    /// Checks a message on such a channel. Says whether the channel may now take it.
    pub(super) fn hear_first(&self, key: ChannelKey, message: &Message) -> Result<bool, Violation> {
        let Some(link) = self.state.link(key).filter(|link| link.hears_peer_first()) else {
            return Ok(true);
        };
        match message {
            Message::Reestablish(theirs) => {
                link.channel.check_agreement(&self.settings.env(&self.chain), theirs).map(|()| true)
            }
            other => Ok(matches!(other, Message::Error(_))),
        }
    }
}
