//! Every curve operation that channels need, in one place.

mod library;
mod multiples;
mod tally;

use bitcoin::secp256k1::{PublicKey, SecretKey, ecdsa};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use self::library::Summand;
pub use self::multiples::prepare;
pub use self::tally::Operation;

/// An ECDSA signature in its 64-byte wire form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] [u8; 64]);

impl From<ecdsa::Signature> for Signature {
    fn from(signature: ecdsa::Signature) -> Signature {
        Signature(signature.serialize_compact())
    }
}

impl From<Signature> for ecdsa::Signature {
    fn from(signature: Signature) -> ecdsa::Signature {
        ecdsa::Signature::from_compact(&signature.0).expect("it was made from a parsed signature")
    }
}

/// A point that passes between hosts in the form whose parsing takes no square root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uncompressed(#[serde(with = "uncompressed")] pub PublicKey);

pub(crate) mod uncompressed {
    use serde::{Deserializer, Serializer, de};

    use super::PublicKey;

    pub fn serialize<S: Serializer>(key: &PublicKey, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&key.serialize_uncompressed())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<PublicKey, D::Error> {
        let bytes: [u8; 65] = serde_bytes::deserialize(from)?;
        PublicKey::from_slice(&bytes).map_err(de::Error::custom)
    }
}

/// Signs `digest` with an RFC 6979 nonce, so that signing again gives the same bytes.
pub fn sign(digest: [u8; 32], secret: &SecretKey) -> ecdsa::Signature {
    Operation::Sign.note();
    library::sign(digest, secret, None)
}

/// As [`sign`], with `entropy` mixed into the nonce, so that the bytes differ.
pub fn sign_afresh(digest: [u8; 32], secret: &SecretKey, entropy: &[u8; 32]) -> ecdsa::Signature {
    Operation::Sign.note();
    library::sign(digest, secret, Some(entropy))
}

/// Whether `signature` is `key`'s on `digest`, in the low-S form that Bitcoin relays.
pub fn verify(digest: [u8; 32], signature: &ecdsa::Signature, key: &PublicKey) -> bool {
    Operation::Verify.note();
    library::verify(digest, signature, key)
}

/// The public key of `secret`.
pub fn public_key(secret: &SecretKey) -> PublicKey {
    Operation::PublicKey.note();
    Summand::of_secret(secret).into()
}

/// `base`, if any, plus `factor` times the generator. Its timing gives `factor` away, so that must
/// be a number which the peer knows and which spends nothing.
pub(crate) fn tweak(base: Option<&PublicKey>, factor: &SecretKey) -> Option<PublicKey> {
    Operation::Tweak.note();
    multiples::add_to(base, factor)
}

pub(crate) fn multiply(point: &PublicKey, factor: [u8; 32]) -> Option<PublicKey> {
    Operation::Multiply.note();
    Summand::from(point).times(factor).map(PublicKey::from)
}

/// `None` if the two cancel out.
pub(crate) fn add(one: &PublicKey, other: &PublicKey) -> Option<PublicKey> {
    Summand::sum(&[&one.into(), &other.into()]).map(PublicKey::from)
}

pub(crate) fn shared_secret(point: &PublicKey, secret: &SecretKey) -> [u8; 32] {
    Operation::SharedSecret.note();
    library::shared_secret(point, secret)
}

/// A secret key from the output of a hash.
pub(crate) fn secret(hash: [u8; 32]) -> SecretKey {
    SecretKey::from_slice(&hash).expect("a hash is a valid key but for a chance of 2^-128")
}

pub(crate) fn hash_pair(first: &[u8], second: &[u8]) -> [u8; 32] {
    Sha256::new().chain_update(first).chain_update(second).finalize().into()
}
