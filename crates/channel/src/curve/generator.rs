//! Signing, public keys and sums, from a newer libsecp256k1 than the one under `bitcoin`.
//!
//! The newer one does them a quarter faster or more, and together they are half of a commitment's
//! cost. Its Rust wrapper blinds the context afresh after every call, at more than the cost of the
//! call, so these functions go to the C library, blinded once.

use std::ptr::{self, NonNull};
use std::sync::LazyLock;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use ring::rand::{SystemRandom, generate};
use secp256k1_sys as ffi;

struct Context(NonNull<ffi::Context>);

// SAFETY: the context is never changed or freed once it is made, and the library allows any
// number of threads to use one through const pointers.
unsafe impl Sync for Context {}
// SAFETY: as above. It is plain memory, tied to no thread.
unsafe impl Send for Context {}

static CONTEXT: LazyLock<Context> = LazyLock::new(|| {
    let blinding: [u8; 32] =
        generate(&SystemRandom::new()).expect("the kernel has entropy").expose();
    // SAFETY: the flag is the documented one, nothing else has the context yet, and the seed has
    // the 32 bytes that are read.
    unsafe {
        let context = ffi::secp256k1_context_create(ffi::SECP256K1_START_NONE);
        assert_eq!(ffi::secp256k1_context_randomize(context, blinding.as_ptr()), 1);
        Context(context)
    }
});

pub(super) fn sign(digest: [u8; 32], secret: &SecretKey) -> Signature {
    let (context, mut compact) = (CONTEXT.0.as_ptr(), [0; 64]);
    // SAFETY: digest and secret have 32 bytes and the output 64, and the signature is read only
    // after the first call has written it.
    unsafe {
        let (mut signature, nonce) = (ffi::Signature::new(), ffi::secp256k1_nonce_function_rfc6979);
        let (digest, secret) = (digest.as_ptr(), secret.as_ref().as_ptr());
        let signed =
            ffi::secp256k1_ecdsa_sign(context, &mut signature, digest, secret, nonce, ptr::null());
        assert_eq!(signed, 1);
        ffi::secp256k1_ecdsa_signature_serialize_compact(context, compact.as_mut_ptr(), &signature);
    }
    Signature::from_compact(&compact).expect("the library's own signature parses")
}

pub(super) fn public_key(secret: &SecretKey) -> PublicKey {
    // SAFETY: the secret has 32 bytes, and the key is read only after the call has written it.
    unsafe {
        let (context, mut key) = (CONTEXT.0.as_ptr(), ffi::PublicKey::new());
        assert_eq!(ffi::secp256k1_ec_pubkey_create(context, &mut key, secret.as_ref().as_ptr()), 1);
        Summand(key).into()
    }
}

/// A point as this version of the library holds it. Points pass between the versions
/// uncompressed, so that parsing them takes no square root.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Summand(ffi::PublicKey);

impl Summand {
    /// `None` if the points cancel out.
    pub(super) fn sum(points: &[&Summand]) -> Option<Summand> {
        assert!(!points.is_empty());
        // SAFETY: a reference to a transparent wrapper is a pointer to a valid key, there are
        // as many as are said, and the sum is read only if the call has written it.
        unsafe {
            let (context, mut sum) = (CONTEXT.0.as_ptr(), ffi::PublicKey::new());
            let (first, count) = (points.as_ptr().cast(), points.len());
            (ffi::secp256k1_ec_pubkey_combine(context, &mut sum, first, count) == 1)
                .then_some(Summand(sum))
        }
    }
}

impl From<&PublicKey> for Summand {
    fn from(key: &PublicKey) -> Summand {
        let bytes = key.serialize_uncompressed();
        // SAFETY: the input has the length given, and the key is read only after the call has
        // written it.
        unsafe {
            let (context, mut key) = (CONTEXT.0.as_ptr(), ffi::PublicKey::new());
            let (first, length) = (bytes.as_ptr(), bytes.len());
            assert_eq!(ffi::secp256k1_ec_pubkey_parse(context, &mut key, first, length), 1);
            Summand(key)
        }
    }
}

impl From<Summand> for PublicKey {
    fn from(Summand(key): Summand) -> PublicKey {
        let (context, mut bytes) = (CONTEXT.0.as_ptr(), [0; 65]);
        let (mut length, form) = (bytes.len(), ffi::SECP256K1_SER_UNCOMPRESSED);
        let output = bytes.as_mut_ptr();
        // SAFETY: the key is one that the library wrote, and the output has `length` bytes.
        unsafe { ffi::secp256k1_ec_pubkey_serialize(context, output, &mut length, &key, form) };
        PublicKey::from_slice(&bytes).expect("the library's own key parses")
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::{Message, Secp256k1};

    use crate::curve::{hash_pair, secret};

    #[test]
    fn both_versions_of_the_library_give_the_same_bytes() {
        let older = Secp256k1::new();
        for index in 0..=255 {
            let (key, digest) = (secret(hash_pair(b"key", &[index])), [index; 32]);
            assert_eq!(super::public_key(&key), key.public_key(&older));
            assert_eq!(
                super::sign(digest, &key),
                older.sign_ecdsa(&Message::from_digest(digest), &key)
            );
        }
    }
}
