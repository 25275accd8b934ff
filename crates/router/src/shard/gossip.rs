//! BOLT 7: what peers announce to the node, and what it announces to them.

use std::net::SocketAddr;

use lightning::ln::msgs::{NodeAnnouncement, SocketAddress};
use picket_channel::{ChannelKey, DecodeError, NodeId};

use super::Shard;
use crate::Peer;

const MAX_ADDRESSES: usize = 4;

impl Shard {
    /// Takes a message that is not BOLT 2's. Gives `OtherType` back if it is not BOLT 7's either.
    pub(super) fn handle_gossip(
        &mut self,
        peer: NodeId,
        kind: u16,
        body: &[u8],
    ) -> Result<(), DecodeError> {
        match kind {
            257 => self.learn_announcement(peer, &picket_channel::read(body)?),
            256..=265 => {}
            _ => return Err(DecodeError::OtherType(kind)),
        }
        Ok(())
    }

    fn learn_announcement(&mut self, peer: NodeId, announcement: &NodeAnnouncement) {
        let contents = &announcement.contents;
        // The connection has authenticated the peer, and only its word about itself is used.
        if *contents.node_id.as_array() != peer.0 {
            return;
        }
        let learn = |known: &mut Peer| {
            if contents.timestamp > known.announced_at {
                known.announced_at = contents.timestamp;
                known.alias = contents.alias.to_string();
                let addresses = contents.addresses.iter().filter_map(dialable);
                known.addresses = addresses.take(MAX_ADDRESSES).collect();
            }
        };
        self.update_peer(peer, learn);
        learn(&mut self.session_mut(peer).expect("the peer is connected").introduction);
        self.keep_connected(peer);
    }

    /// Both sides have sent `channel_ready`.
    pub(super) fn channel_ready(&mut self, _key: ChannelKey) {}

    /// The peer has agreed on the channel's state on a new connection.
    pub(super) fn channel_reestablished(&mut self, _key: ChannelKey) {}

    /// The operator has changed the channel's policy.
    pub(super) fn policy_changed(&mut self, _key: ChannelKey) {}
}

fn dialable(address: &SocketAddress) -> Option<SocketAddr> {
    match *address {
        SocketAddress::TcpIpV4 { addr, port } => Some((addr, port).into()),
        SocketAddress::TcpIpV6 { addr, port } => Some((addr, port).into()),
        _ => None,
    }
}
