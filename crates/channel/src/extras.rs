//! The tagged fields (TLVs) that follow an HTLC or its outcome.
//!
//! A channel logs them, so that it retransmits the same bytes. That takes format level 2, so below
//! it there are none.

use serde::{Deserialize, Serialize};

use crate::attribution::Attribution;
use crate::failure::MAX_RELAYED_LENGTH;
use crate::{Failure, Outcome, Point, tlv};

const PATH_KEY: u64 = 0;
pub(crate) const ATTRIBUTION: u64 = 1;
/// What the payee tells the payer with its preimage.
pub(crate) const FULFILLMENT_PAYLOAD: u64 = 3;

/// An update whose extras are logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Carrier {
    /// We fulfilled or failed an incoming HTLC. They are the next peer's, and are wrapped when sent.
    OurRemoval,
    /// We offered an outgoing HTLC.
    OurAdd,
    /// The peer fulfilled or failed it.
    PeerRemoval,
    /// The peer offered an incoming HTLC that has no outcome yet. They go on with it. From level 4.
    PeerAdd,
}

/// The tagged fields of one update, as the wire has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras(#[serde(with = "serde_bytes")] Box<[u8]>);

impl Extras {
    /// Those of `fields`, each a tag and its value, which must be in rising order of tag.
    pub fn new<'a>(fields: impl IntoIterator<Item = (u64, &'a [u8])>) -> Self {
        Self(tlv::write(fields).into())
    }

    /// Those of an HTLC that goes on in a blinded path.
    pub fn with_path_key(key: Point) -> Self {
        Self::new([(PATH_KEY, &key.0[..])])
    }

    /// These, and then `later` ones, which must have higher tags.
    pub fn and(&self, later: &Self) -> Self {
        Self([self.bytes(), later.bytes()].concat().into())
    }

    /// Whether they are those of an HTLC in a blinded path.
    pub fn has_path_key(&self) -> bool {
        self.get(PATH_KEY).is_some()
    }

    /// The fields to pass on from the `stream` that follows an `outcome`.
    pub(crate) fn kept(outcome: &Outcome, stream: &[u8]) -> Self {
        Self::new(tlv::fields(stream).filter(|(tag, value)| match (*tag, outcome) {
            (ATTRIBUTION, _) => value.len() == Attribution::LENGTH,
            (FULFILLMENT_PAYLOAD, Outcome::Fulfilled(_)) => value.len() <= MAX_RELAYED_LENGTH,
            _ => false,
        }))
    }

    /// How much of them and their `outcome` is of a length that later nodes chose.
    pub fn relayed_bytes(&self, outcome: &Outcome) -> usize {
        match outcome {
            Outcome::Failed(Failure::Downstream(packet)) => self.0.len() + packet.len(),
            _ => self.0.len(),
        }
    }

    pub(crate) fn get(&self, tag: u64) -> Option<&[u8]> {
        tlv::fields(&self.0).find_map(|(found, value)| (found == tag).then_some(value))
    }

    pub(crate) fn without(&self, tag: u64) -> Self {
        Self::new(tlv::fields(&self.0).filter(|(found, _)| *found != tag))
    }

    /// Whether there is no field.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What follows the update's fixed fields.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}
