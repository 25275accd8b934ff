//! BOLT 7: what peers announce to the node, and what it announces to them.

use std::net::SocketAddr;

use bitcoin::hashes::{Hash, sha256d};
use lightning::ln::msgs::{ChannelUpdate, NodeAnnouncement, SocketAddress, UnsignedChannelUpdate};
use lightning::util::ser::Writeable;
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
    pub(super) fn channel_ready(&mut self, key: ChannelKey) {
        self.send_policy(key);
    }

    /// The peer has agreed on the channel's state on a new connection.
    pub(super) fn channel_reestablished(&mut self, _key: ChannelKey) {}

    /// The operator has changed the channel's policy.
    pub(super) fn policy_changed(&mut self, key: ChannelKey) {
        self.send_policy(key);
    }

    /// Tells a channel's peer what a forward over it costs.
    fn send_policy(&mut self, key: ChannelKey) {
        let Some(link) = self.state.link(key) else { return };
        let (channel, keys) = (&link.channel, &self.settings.keys);
        let Some(scid) = channel.scid() else { return };
        let policy = link.policies.current.unwrap_or(self.settings.policy);
        let terms = channel.terms();
        let contents = UnsignedChannelUpdate {
            chain_hash: self.settings.chain_hash,
            short_channel_id: scid.0,
            timestamp: self.now.unix_s().max(link.policies.changed_unix_s),
            message_flags: 1,
            channel_flags: (keys.node_id().0 > channel.peer().0).into(),
            cltv_expiry_delta: policy.expiry_delta,
            htlc_minimum_msat: terms.remote.htlc_minimum.0,
            htlc_maximum_msat: terms.remote.max_in_flight.min(terms.capacity.into()).0,
            fee_base_msat: policy.base_msat,
            fee_proportional_millionths: policy.rate_ppm,
            excess_data: Vec::new(),
        };
        let digest = sha256d::Hash::hash(&contents.encode()).to_byte_array();
        let signature = picket_channel::curve::sign(digest, &keys.node_secret());
        let update = picket_channel::encode(&ChannelUpdate { signature, contents });
        self.send_all(channel.peer(), [update]);
    }
}

fn dialable(address: &SocketAddress) -> Option<SocketAddr> {
    match *address {
        SocketAddress::TcpIpV4 { addr, port } => Some((addr, port).into()),
        SocketAddress::TcpIpV6 { addr, port } => Some((addr, port).into()),
        _ => None,
    }
}
