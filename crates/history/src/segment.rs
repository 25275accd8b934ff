//! The segment format: a version byte, the hash of the previous segment, then entries.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entry::Entry;

/// Entries are sealed once they take this much.
pub(crate) const SEGMENT_BYTES: usize = 1 << 20;
const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 33;

/// The end of a chain of segments. It vouches for every byte of every segment up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    /// How many segments the chain has, which is also the number of the last.
    pub number: u64,
    /// SHA-256 of the last segment.
    pub hash: [u8; 32],
}

/// A sealed segment whose bytes match its tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    tip: Tip,
    bytes: Arc<serde_bytes::ByteBuf>,
}

impl Segment {
    pub(crate) fn seal(previous: Tip, entries: &[u8]) -> Self {
        Self::hashed(previous.number + 1, [&[FORMAT_VERSION][..], &previous.hash, entries].concat())
    }

    /// The segment that `tip` names, if `bytes` are that segment.
    pub(crate) fn verify(tip: Tip, bytes: Vec<u8>) -> Option<Self> {
        Some(Self::hashed(tip.number, bytes)).filter(|segment| segment.tip == tip)
    }

    /// `bytes` as a segment, if they can be read as one. Nothing says that they are the true one.
    pub(crate) fn well_formed(number: u64, bytes: Vec<u8>) -> Option<Self> {
        let mut rest = bytes.get(HEADER_BYTES..).filter(|rest| rest.len() >= SEGMENT_BYTES)?;
        while !rest.is_empty() {
            rest = postcard::take_from_bytes::<Entry>(rest).ok()?.1;
        }
        Some(Self::hashed(number, bytes))
    }

    pub(crate) fn hashed(number: u64, bytes: Vec<u8>) -> Self {
        Self { tip: Tip { number, hash: hash(&bytes) }, bytes: Arc::new(bytes.into()) }
    }

    pub(crate) fn tip(&self) -> Tip {
        self.tip
    }

    pub(crate) fn previous(&self) -> Tip {
        let hash = self.bytes[1..HEADER_BYTES].try_into().expect("the header holds a hash");
        Tip { number: self.tip.number - 1, hash }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn entries(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }
}

pub(crate) fn hash(bytes: &[u8]) -> [u8; 32] {
    let digest = ring::digest::digest(&ring::digest::SHA256, bytes);
    digest.as_ref().try_into().expect("SHA-256 has 32 bytes")
}
