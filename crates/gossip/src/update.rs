//! `channel_update`: the terms on which one end of a channel forwards over it.

use std::sync::Arc;

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{ChannelUpdate, DecodeError, UnsignedChannelUpdate};
use picket_channel::{Channel, Extras, Keys, Msat, NodeId, ShortChannelId, encode, read};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{RENEW_AFTER_S, signed};

const MUST_BE_ONE: u8 = 1;
const DONT_FORWARD: u8 = 2;
const SECOND_NODE: u8 = 1;
const DISABLED: u8 = 2;
/// The tag of LND's record.
const INBOUND_FEE: u64 = 55555;

/// A peer's update is stored whole so that it can be relayed, unknown fields and all.
const MAX_EXCESS_BYTES: usize = 256;
/// An update from further ahead would hold up all later ones.
const MAX_CLOCK_LEAD_S: u32 = 3600;

/// What a `channel_update` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The channel, or its alias.
    pub scid: ShortChannelId,
    /// Unix time in seconds. Only an update with a later one replaces this.
    pub timestamp: u32,
    /// Whether it may be passed on, or is only for the other end.
    pub public: bool,
    /// Whether payers should avoid the channel for now.
    pub disabled: bool,
    /// Blocks by which the incoming HTLC must outlast the outgoing one.
    pub expiry_delta: u16,
    /// The smallest forward.
    pub htlc_minimum: Msat,
    /// The largest forward.
    pub htlc_maximum: Msat,
    /// Charged on every forward.
    pub base_msat: u32,
    /// Charged in millionths of the amount.
    pub rate_ppm: u32,
    /// LND's base fee and rate for what comes in. A stored update of ours has its channel's.
    #[serde(skip)]
    pub inbound: (i32, i32),
}

impl Update {
    /// This update with the timestamp that makes it replace `last`, or `None` if `last` says the
    /// same and is recent. Its own timestamp is taken for the present time.
    pub fn succeeding(self, last: Option<&Update>) -> Option<Update> {
        let Some(last) = last else { return Some(self) };
        let is_same = Update { timestamp: last.timestamp, ..self } == *last;
        let is_recent = self.timestamp < last.timestamp.saturating_add(RENEW_AFTER_S);
        let timestamp = self.timestamp.max(last.timestamp.saturating_add(1));
        (!is_same || !is_recent).then_some(Update { timestamp, ..self })
    }

    /// The signed message, for our channel with `peer`.
    pub fn sign(&self, keys: &Keys, chain_hash: ChainHash, peer: NodeId) -> Vec<u8> {
        let contents = self.contents(keys, chain_hash, peer);
        encode(&ChannelUpdate { signature: signed::sign(&contents, &keys.node_secret()), contents })
    }

    pub(crate) fn contents(
        &self,
        keys: &Keys,
        chain_hash: ChainHash,
        peer: NodeId,
    ) -> UnsignedChannelUpdate {
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let fee = [self.inbound.0, self.inbound.1].map(i32::to_be_bytes).concat();
        // Also if it is zero, or LND goes on with the last one that it heard.
        let inbound = Some((INBOUND_FEE, &fee[..]));
        UnsignedChannelUpdate {
            chain_hash,
            short_channel_id: self.scid.0,
            timestamp: self.timestamp,
            message_flags: MUST_BE_ONE | flag(!self.public, DONT_FORWARD),
            channel_flags: flag(keys.node_id() > peer, SECOND_NODE) | flag(self.disabled, DISABLED),
            cltv_expiry_delta: self.expiry_delta,
            htlc_minimum_msat: self.htlc_minimum.0,
            htlc_maximum_msat: self.htlc_maximum.0,
            fee_base_msat: self.base_msat,
            fee_proportional_millionths: self.rate_ppm,
            excess_data: Extras::new(inbound).bytes().to_vec(),
        }
    }
}

impl From<&UnsignedChannelUpdate> for Update {
    fn from(contents: &UnsignedChannelUpdate) -> Self {
        Update {
            scid: ShortChannelId(contents.short_channel_id),
            timestamp: contents.timestamp,
            public: contents.message_flags & DONT_FORWARD == 0,
            disabled: contents.channel_flags & DISABLED != 0,
            expiry_delta: contents.cltv_expiry_delta,
            htlc_minimum: Msat(contents.htlc_minimum_msat),
            htlc_maximum: Msat(contents.htlc_maximum_msat),
            base_msat: contents.fee_base_msat,
            rate_ppm: contents.fee_proportional_millionths,
            inbound: inbound_fee(contents),
        }
    }
}

/// LND's base fee and rate for what comes in over the channel, or zeros.
pub fn inbound_fee(contents: &UnsignedChannelUpdate) -> (i32, i32) {
    read_records(&contents.excess_data).ok().flatten().unwrap_or_default()
}

/// Reads the TLV stream that follows a message's known fields, and gives any inbound fee in it.
pub(crate) fn read_records(mut records: &[u8]) -> Result<Option<(i32, i32)>, DecodeError> {
    let mut fee = None;
    #[expect(clippy::drop_non_drop, reason = "it is inside the macro")]
    {
        lightning::decode_tlv_stream!(&mut records, { (INBOUND_FEE, fee, option) });
    }
    Ok(fee)
}

/// A verified `channel_update` of a peer's, as it came. Its channel and the catalog share it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerUpdate(
    #[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")] Arc<[u8]>,
);

fn write_bytes<S: Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(bytes)
}

fn read_bytes<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<[u8]>, D::Error> {
    serde_bytes::deserialize::<Vec<u8>, D>(input).map(Arc::from)
}

impl PeerUpdate {
    /// `update`, if the peer of `channel` signed it for its own end, and it is newer than `last`.
    /// One for the network outranks any that is for us alone: Eclair sends both in one second.
    /// The caller has matched the channel to the update's id.
    pub fn verify(
        update: &ChannelUpdate,
        channel: &Channel,
        (keys, chain_hash): (&Keys, ChainHash),
        last: Option<&PeerUpdate>,
        unix_s: u32,
    ) -> Option<PeerUpdate> {
        let (contents, new) = (&update.contents, PeerUpdate(encode(update).into()));
        let announced = channel.scid().filter(|_| channel.terms().public);
        let rank = |of: Update| (of.public && Some(of.scid) == announced, of.timestamp);
        let is_valid = contents.chain_hash == chain_hash
            && (contents.channel_flags & SECOND_NODE != 0) == (channel.peer() > keys.node_id())
            && contents.excess_data.len() <= MAX_EXCESS_BYTES
            && contents.timestamp <= unix_s.saturating_add(MAX_CLOCK_LEAD_S)
            && last.is_none_or(|last| rank(new.update()) > rank(last.update()))
            && signed::verify(contents, &update.signature, &channel.peer());
        is_valid.then_some(new)
    }

    /// What it says.
    pub fn update(&self) -> Update {
        Update::from(&self.contents())
    }

    pub(crate) fn contents(&self) -> UnsignedChannelUpdate {
        read::<ChannelUpdate>(&self.0[2..]).expect("it parsed before").contents
    }

    pub(crate) fn message(&self) -> &[u8] {
        &self.0
    }
}
