//! The names of nodes, channels and payments.

use std::fmt;

use bitcoin::OutPoint;
use bitcoin::hashes::{Hash, ripemd160, sha256};
use bitcoin::hex::DisplayHex;
use bitcoin::secp256k1::PublicKey;
use serde::{Deserialize, Serialize};

macro_rules! bytes {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "serde_bytes")] pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}", self.0[..].as_hex())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

bytes!(
    /// A compressed public key. Stored keys stay in this form because parsing one takes a square
    /// root, which would dominate the time to load a channel.
    Point, 33
);
bytes!(
    /// A channel's name on the wire.
    ChannelId, 32
);
bytes!(
    /// The hash that locks an HTLC.
    PaymentHash, 32
);
bytes!(
    /// The secret that unlocks an HTLC.
    Preimage, 32
);

/// A node's public key.
pub type NodeId = Point;

/// The node's own compact name for a channel, and the index from which its keys derive.
///
/// Draw it at random. Two channels with one key share their revocation secrets, and a counter
/// would start again if the node were ever restored from its seed alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChannelKey(#[serde(with = "postcard::fixint::le")] pub u64);

/// Counts the HTLCs that one side of a channel has offered, from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HtlcId(pub u64);

/// Where a channel's funding output is in the chain, or an alias in the same form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShortChannelId(pub u64);

impl Point {
    /// The key, if these bytes are a point on the curve.
    pub fn parse(&self) -> Option<PublicKey> {
        PublicKey::from_slice(&self.0).ok()
    }

    /// The key of a point that was checked when it arrived, as all those in a channel were.
    pub fn key(&self) -> PublicKey {
        self.parse().expect("a stored point was checked when it arrived")
    }
}

impl From<PublicKey> for Point {
    fn from(key: PublicKey) -> Point {
        Point(key.serialize())
    }
}

impl ChannelId {
    /// In an `error` or `warning`, stands for every channel with the sender.
    pub const ALL: ChannelId = ChannelId([0; 32]);

    /// The id of the channel funded by `outpoint`.
    pub fn of_funding(outpoint: OutPoint) -> ChannelId {
        let mut id = outpoint.txid.to_byte_array();
        id[30] ^= (outpoint.vout >> 8) as u8;
        id[31] ^= outpoint.vout as u8;
        ChannelId(id)
    }
}

impl From<lightning::ln::types::ChannelId> for ChannelId {
    fn from(id: lightning::ln::types::ChannelId) -> ChannelId {
        ChannelId(id.0)
    }
}

impl From<ChannelId> for lightning::ln::types::ChannelId {
    fn from(id: ChannelId) -> Self {
        Self(id.0)
    }
}

impl PaymentHash {
    /// The shorter form that HTLC scripts hold.
    pub fn hash160(&self) -> [u8; 20] {
        ripemd160::Hash::hash(&self.0).to_byte_array()
    }
}

impl Preimage {
    /// The hash that this preimage unlocks.
    pub fn hash(&self) -> PaymentHash {
        PaymentHash(sha256::Hash::hash(&self.0).to_byte_array())
    }
}

impl ShortChannelId {
    pub(crate) fn read(bytes: &[u8]) -> Option<Self> {
        Some(Self(u64::from_be_bytes(bytes.try_into().ok()?)))
    }

    /// The id of output `output` of transaction number `transaction` in block `block`.
    pub const fn new(block: crate::Height, transaction: u32, output: u16) -> ShortChannelId {
        ShortChannelId((block.0 as u64) << 40 | (transaction as u64) << 16 | output as u64)
    }

    /// Whether it is in the range of our aliases, and so no place in the chain.
    pub const fn is_alias(self) -> bool {
        self.0 >= crate::keys::FIRST_ALIAS
    }

    /// Whether it is an alias as LND gives them, counting up from the start of that range.
    pub const fn is_counted_alias(self) -> bool {
        self.0 >> 40 == crate::keys::FIRST_ALIAS >> 40
    }

    /// Whether the funding transaction is the first of its block.
    pub const fn is_coinbase(self) -> bool {
        self.0 >> 16 & 0xff_ffff == 0
    }

    /// The block that holds the funding transaction.
    pub const fn block(self) -> crate::Height {
        crate::Height((self.0 >> 40) as u32)
    }
}

impl fmt::Display for ShortChannelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}x{}x{}", self.block(), self.0 >> 16 & 0xff_ffff, self.0 & 0xffff)
    }
}
