//! `channel_announcement`, and the `announcement_signatures` from which both ends build it.

use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::ecdsa::Signature;
use lightning::ln::msgs::{
    AnnouncementSignatures, ChannelAnnouncement, UnsignedChannelAnnouncement,
};
use lightning::routing::gossip::NodeId;
use lightning::types::features::ChannelFeatures;
use picket_channel::{
    AnnouncementProof, Channel, ChannelId, ChannelKey, Funding, Height, Keys, Point,
    ShortChannelId, encode,
};

use crate::signed;

const CONFIRMATIONS: u32 = 6;

/// Whether the channel is meant to be public, is open, and is buried deep enough at `tip`.
pub fn is_announceable(channel: &Channel, tip: Height) -> bool {
    let is_buried = channel.scid().is_some_and(|scid| scid.block().plus(CONFIRMATIONS - 1) <= tip);
    channel.terms().public && channel.is_ready() && !channel.is_closed() && is_buried
}

/// What both ends of a public channel sign.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcement {
    key: ChannelKey,
    contents: UnsignedChannelAnnouncement,
}

/// All that an [`Announcement`] takes from its channel, in half the room.
#[derive(Debug)]
pub(crate) struct Subject {
    pub key: ChannelKey,
    pub scid: ShortChannelId,
    pub peer: Point,
    local_key: Point,
    remote_key: Point,
}

impl Subject {
    pub fn of(channel: &Channel) -> Option<Subject> {
        let scid = channel.scid().filter(|_| channel.terms().public)?;
        let &Funding { local_key, remote_key, .. } = channel.funding();
        Some(Subject { key: channel.key(), scid, peer: channel.peer(), local_key, remote_key })
    }
}

impl Announcement {
    /// The announcement of a public channel whose funding has confirmed.
    pub fn of(channel: &Channel, keys: &Keys, chain_hash: ChainHash) -> Option<Announcement> {
        Some(Announcement::new(&Subject::of(channel)?, keys, chain_hash))
    }

    pub(crate) fn new(subject: &Subject, keys: &Keys, chain_hash: ChainHash) -> Announcement {
        let &Subject { key, scid, peer, local_key, remote_key } = subject;
        let (ours, theirs) = ((keys.node_id(), local_key), (peer, remote_key));
        let (first, second) = (ours.min(theirs), ours.max(theirs));
        let contents = UnsignedChannelAnnouncement {
            features: ChannelFeatures::empty(),
            chain_hash,
            short_channel_id: scid.0,
            node_id_1: name(first.0),
            node_id_2: name(second.0),
            bitcoin_key_1: name(first.1),
            bitcoin_key_2: name(second.1),
            excess_data: Vec::new(),
        };
        Announcement { key, contents }
    }

    /// The channel that it announces.
    pub fn scid(&self) -> ShortChannelId {
        ShortChannelId(self.contents.short_channel_id)
    }

    /// Our `announcement_signatures`.
    pub fn signatures(&self, keys: &Keys, channel_id: ChannelId) -> Vec<u8> {
        let (node_signature, bitcoin_signature) = self.sign(keys);
        encode(&AnnouncementSignatures {
            channel_id: channel_id.into(),
            short_channel_id: self.contents.short_channel_id,
            node_signature,
            bitcoin_signature,
        })
    }

    /// The signatures of `channel`'s peer, if they are valid for this announcement.
    pub fn verify(
        &self,
        channel: &Channel,
        theirs: &AnnouncementSignatures,
    ) -> Option<AnnouncementProof> {
        let funding_key = &channel.funding().remote_key;
        let is_valid = signed::verify(&self.contents, &theirs.node_signature, &channel.peer())
            && signed::verify(&self.contents, &theirs.bitcoin_signature, funding_key);
        is_valid.then(|| AnnouncementProof {
            node_signature: theirs.node_signature.into(),
            funding_signature: theirs.bitcoin_signature.into(),
        })
    }

    /// The same, from a whole announcement.
    pub fn verify_whole(
        &self,
        channel: &Channel,
        whole: &ChannelAnnouncement,
    ) -> Option<AnnouncementProof> {
        let (node_signature, bitcoin_signature) = match self.contents.node_id_1 {
            first if first == name(channel.peer()) => {
                (whole.node_signature_1, whole.bitcoin_signature_1)
            }
            _ => (whole.node_signature_2, whole.bitcoin_signature_2),
        };
        let (channel_id, short_channel_id) = (channel.id().into(), self.contents.short_channel_id);
        self.verify(
            channel,
            &AnnouncementSignatures {
                channel_id,
                short_channel_id,
                node_signature,
                bitcoin_signature,
            },
        )
    }

    /// The `channel_announcement` with all four signatures.
    pub(crate) fn complete(
        &self,
        keys: &Keys,
        ours: (Signature, Signature),
        proof: &AnnouncementProof,
    ) -> Vec<u8> {
        let mut ends = [ours, (proof.node_signature.into(), proof.funding_signature.into())];
        if self.contents.node_id_1 != name(keys.node_id()) {
            ends.reverse();
        }
        let [(node_signature_1, bitcoin_signature_1), (node_signature_2, bitcoin_signature_2)] =
            ends;
        encode(&ChannelAnnouncement {
            node_signature_1,
            node_signature_2,
            bitcoin_signature_1,
            bitcoin_signature_2,
            contents: self.contents.clone(),
        })
    }

    pub(crate) fn sign(&self, keys: &Keys) -> (Signature, Signature) {
        let sign = |secret| signed::sign(&self.contents, &secret);
        (sign(keys.node_secret()), sign(keys.channel(self.key).funding))
    }
}

pub(crate) fn name(key: Point) -> NodeId {
    NodeId::from_slice(&key.0).expect("a point has the length of a node id")
}
