//! The key agreement, key derivation and cipher that BOLT 8 is built from.

use std::sync::LazyLock;

use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::{PublicKey, Secp256k1, SecretKey, SignOnly};
use ring::{aead, hkdf};

use super::Error;

pub(super) const TAG_BYTES: usize = 16;

pub(super) type Key = [u8; 32];

static CURVE: LazyLock<Secp256k1<SignOnly>> = LazyLock::new(Secp256k1::signing_only);

/// A secret key with its public key, which is worth computing ahead of a handshake.
#[derive(Clone)]
pub struct KeyPair {
    secret: SecretKey,
    public: PublicKey,
}

impl KeyPair {
    /// Computes the public key of `secret`.
    pub fn new(secret: SecretKey) -> Self {
        Self { secret, public: secret.public_key(&CURVE) }
    }

    /// A fresh key from the thread's cryptographic generator.
    pub fn random() -> Self {
        loop {
            if let Ok(secret) = SecretKey::from_slice(&rand::random::<Key>()) {
                return Self::new(secret);
            }
        }
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub(super) fn agree(&self, remote: &PublicKey) -> Key {
        SharedSecret::new(remote, &self.secret).secret_bytes()
    }
}

/// Mixes `input` into the chaining key and returns the next cipher key.
pub(super) fn ratchet(chaining_key: &mut Key, input: &[u8]) -> Key {
    struct TwoKeys;
    impl hkdf::KeyType for TwoKeys {
        fn len(&self) -> usize {
            2 * size_of::<Key>()
        }
    }

    let mut keys = [Key::default(); 2];
    hkdf::Salt::new(hkdf::HKDF_SHA256, chaining_key)
        .extract(input)
        .expand(&[], TwoKeys)
        .and_then(|output| output.fill(keys.as_flattened_mut()))
        .expect("64 bytes are within HKDF's limit");
    *chaining_key = keys[0];
    keys[1]
}

/// Encrypts `sealed` in place, but for its last [`TAG_BYTES`], which receive the tag.
pub(super) fn seal(key: &Key, counter: u64, associated: &[u8], sealed: &mut [u8]) {
    let (text, tag) = sealed.split_at_mut(sealed.len() - TAG_BYTES);
    let computed = cipher(key)
        .seal_in_place_separate_tag(nonce(counter), aead::Aad::from(associated), text)
        .expect("a frame is within ChaCha20's limit");
    tag.copy_from_slice(computed.as_ref());
}

/// The inverse of [`seal`]. Returns the part of `sealed` that now holds the plaintext.
pub(super) fn open<'a>(
    key: &Key,
    counter: u64,
    associated: &[u8],
    sealed: &'a mut [u8],
) -> Result<&'a mut [u8], Error> {
    cipher(key)
        .open_in_place(nonce(counter), aead::Aad::from(associated), sealed)
        .map_err(|_| Error::Authentication)
}

// Built for each use: ChaCha20 has no key schedule, and ring's key object is 17 times the key.
fn cipher(key: &Key) -> aead::LessSafeKey {
    let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, key).expect("the key has 32 bytes");
    aead::LessSafeKey::new(key)
}

fn nonce(counter: u64) -> aead::Nonce {
    let mut nonce = [0; aead::NONCE_LEN];
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    aead::Nonce::assume_unique_for_key(nonce)
}
