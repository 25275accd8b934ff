//! Gossip is signed over the double SHA-256 of all that follows the signatures.

use bitcoin::hashes::{Hash, sha256d};
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdsa::Signature;
use lightning::util::ser::Writeable;
use picket_channel::{Point, curve};

fn digest(contents: &impl Writeable) -> [u8; 32] {
    sha256d::Hash::hash(&contents.encode()).to_byte_array()
}

pub fn sign(contents: &impl Writeable, secret: &SecretKey) -> Signature {
    curve::sign(digest(contents), secret)
}

/// Whether `signer` made `signature` for a message with these `contents`.
pub fn verify(contents: &impl Writeable, signature: &Signature, signer: &Point) -> bool {
    signer.parse().is_some_and(|key| curve::verify(digest(contents), signature, &key))
}
