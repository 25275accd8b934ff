//! Takes gossip into the graph, and keeps it to pass it on. Signatures are checked last, and with no
//! lock held. They are checked against LDK's encoding, so that is what is kept.

use std::collections::HashSet;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::chan_utils::make_funding_redeemscript;
use lightning::ln::msgs::{ChannelAnnouncement, ChannelUpdate, NodeAnnouncement};
use lightning::routing::gossip;
use picket_channel::{NodeId, PeerAddress, Point, ShortChannelId, encode};
use picket_gossip::{Relayable, verify};

use crate::graph::STALE_AFTER_S;
use crate::{Channel, Funding, Network, Policy, Profile};

/// An update from further in the future would block its successors for that long.
const MAX_CLOCK_LEAD_S: u32 = 24 * 3600;
const DONT_FORWARD: u8 = 2;
const MAX_ADDRESSES: usize = 5;
const MAX_FEATURES: usize = 64;

/// A message's signature is wrong. No honest peer relays such a message.
pub(crate) struct Forged;

impl Network {
    pub(crate) fn learn_channel(
        &self,
        announcement: &ChannelAnnouncement,
        source: NodeId,
        unix_s: u32,
    ) -> Result<(), Forged> {
        let contents = &announcement.contents;
        let scid = ShortChannelId(contents.short_channel_id);
        let ends = [contents.node_id_1, contents.node_id_2].map(point);
        let keys = [contents.bitcoin_key_1, contents.bitcoin_key_2].map(point);
        let is_wanted = contents.chain_hash == self.chain_hash
            && ends[0] < ends[1]
            && !ends.contains(&self.node_id)
            && !contents.features.requires_unknown_bits();
        let is_new = self.read(|graph| graph.has_room() && graph.lacks(scid));
        // A predecessor's graph comes without its messages.
        let is_missing = self.relay.lock().channel_times(scid).is_none()
            && self.read(|graph| graph.channel(scid).is_some_and(|known| known.ends == ends));
        if !(is_wanted && (is_new || is_missing)) {
            return Ok(());
        }
        let signatures = [
            (announcement.node_signature_1, ends[0]),
            (announcement.node_signature_2, ends[1]),
            (announcement.bitcoin_signature_1, keys[0]),
            (announcement.bitcoin_signature_2, keys[1]),
        ];
        if !signatures.iter().all(|(signature, signer)| verify(contents, signature, signer)) {
            return Err(Forged);
        }
        let [first, second]: [PublicKey; 2] = keys.map(|key| key.key());
        let funding = Funding::Claimed(make_funding_redeemscript(&first, &second).wscript_hash());
        let channel = Channel { ends, policies: [None; 2], funding, heard_at: unix_s };
        if is_new {
            self.write(|graph| graph.claim(scid, channel, source));
        }
        let message = contents.is_fit_to_relay().then(|| encode(announcement));
        self.relay.lock().keep_channel(scid, message.as_deref());
        Ok(())
    }

    pub(crate) fn learn_update(
        &self,
        update: &ChannelUpdate,
        may_pass_on: bool,
        unix_s: u32,
    ) -> Result<(), Forged> {
        let contents = &update.contents;
        let (scid, end) =
            (ShortChannelId(contents.short_channel_id), usize::from(contents.channel_flags & 1));
        let recent = unix_s.saturating_sub(STALE_AFTER_S)..unix_s.saturating_add(MAX_CLOCK_LEAD_S);
        let known = self.read(|graph| {
            graph
                .all_channels()
                .get(&scid)
                .map(|channel| (channel.ends[end], channel.policies[end]))
        });
        let is_wanted =
            contents.chain_hash == self.chain_hash && recent.contains(&contents.timestamp);
        let Some((signer, old)) = known.filter(|_| is_wanted) else { return Ok(()) };
        let is_new = old.is_none_or(|old| old.timestamp < contents.timestamp);
        let is_missing = may_pass_on
            && contents.message_flags & DONT_FORWARD == 0
            && contents.is_fit_to_relay()
            && self.relay.lock().channel_times(scid).is_some_and(|it| it[end] < contents.timestamp);
        if (is_new || is_missing) && !verify(contents, &update.signature, &signer) {
            return Err(Forged);
        }
        if is_new {
            self.write(|graph| graph.set_policy(scid, end, Policy::of(contents)));
        }
        if is_missing {
            self.relay.lock().keep_update((scid, end), contents.timestamp, &encode(update));
        }
        Ok(())
    }

    pub(crate) fn learn_node(
        &self,
        announcement: &NodeAnnouncement,
        neighbours: &HashSet<NodeId>,
    ) -> Result<(), Forged> {
        let (contents, id) = (&announcement.contents, point(announcement.contents.node_id));
        let known = self.read(|graph| {
            graph.all_nodes().get(&id).map(|node| node.profile.as_ref().map(|old| old.timestamp))
        });
        let is_new = known.is_some_and(|old| old < Some(contents.timestamp));
        let is_missing = (known.is_some() || neighbours.contains(&id))
            && contents.is_fit_to_relay()
            && self.relay.lock().node_time(&id) < Some(contents.timestamp);
        if (is_new || is_missing) && !verify(contents, &announcement.signature, &id) {
            return Err(Forged);
        }
        if is_missing {
            self.relay.lock().keep_node(id, contents.timestamp, &encode(announcement));
        }
        if !is_new {
            return Ok(());
        }
        // BOLT 7 allows one name, and names are the only long addresses.
        let mut has_name = false;
        let addresses = contents.addresses.iter().cloned().filter_map(PeerAddress::new);
        let addresses =
            addresses.filter(|it| !it.is_name() || !std::mem::replace(&mut has_name, true));
        let profile = Profile {
            timestamp: contents.timestamp,
            alias: contents.alias.to_string(),
            color: contents.rgb,
            addresses: addresses.take(MAX_ADDRESSES).collect(),
            features: feature_bits(contents.features.le_flags()).take(MAX_FEATURES).collect(),
        };
        self.write(|graph| graph.set_profile(&id, profile));
        Ok(())
    }
}

/// The numbers of the bits that are set in little-endian `flags`.
pub fn feature_bits(flags: &[u8]) -> impl Iterator<Item = u16> {
    let bits = (0..=u16::MAX).take(8 * flags.len());
    bits.filter(|bit| flags[usize::from(bit / 8)] >> (bit % 8) & 1 == 1)
}

fn point(id: gossip::NodeId) -> NodeId {
    Point(*id.as_array())
}
