//! The arithmetic, from a newer libsecp256k1 than the one under `bitcoin`.
//!
//! The newer one signs and makes public keys a quarter faster or more, and the rest a little. Its
//! Rust wrapper blinds the context afresh after every use of a secret, at more than the cost of the
//! use, so these functions go to the C library, blinded once.

use std::ffi::{c_int, c_uint, c_void};
use std::ptr::{self, NonNull};
use std::sync::LazyLock;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::{PublicKey, Scalar, SecretKey};
use rfc6979::HmacDrbg;
use ring::rand::{SystemRandom, generate};
use secp256k1_sys as ffi;
use sha2::Sha256;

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

pub(super) fn sign(digest: [u8; 32], secret: &SecretKey, entropy: Option<&[u8; 32]>) -> Signature {
    let (context, mut compact) = (CONTEXT.0.as_ptr(), [0; 64]);
    let entropy = entropy.map_or(ptr::null(), |bytes| bytes.as_ptr().cast());
    // RFC 6979 reduces a digest that is past the curve's order, which is left to the library's own function.
    let nonce: ffi::NonceFn = Scalar::from_be_bytes(digest).is_ok().then_some(rfc6979_nonce);
    // SAFETY: digest, secret and any entropy have 32 bytes and the output 64, and the signature is
    // read only after the first call has written it.
    unsafe {
        let mut signature = ffi::Signature::new();
        let (digest, secret) = (digest.as_ptr(), secret.as_ref().as_ptr());
        let signed =
            ffi::secp256k1_ecdsa_sign(context, &mut signature, digest, secret, nonce, entropy);
        assert_eq!(signed, 1);
        ffi::secp256k1_ecdsa_signature_serialize_compact(context, compact.as_mut_ptr(), &signature);
    }
    Signature::from_compact(&compact).expect("the library's own signature parses")
}

/// The same bytes as the library's own function gives, whose portable SHA-256 is a fifth of a signature.
///
/// # Safety
/// `nonce`, `digest`, `secret` and any `entropy` must each point to 32 bytes.
unsafe extern "C" fn rfc6979_nonce(
    nonce: *mut u8,
    digest: *const u8,
    secret: *const u8,
    _algorithm: *const u8,
    entropy: *mut c_void,
    attempt: c_uint,
) -> c_int {
    type Bytes = [u8; 32];
    // SAFETY: the caller vouches for their lengths, and bytes need no alignment.
    let (digest, secret, entropy) = unsafe {
        (&*digest.cast::<Bytes>(), &*secret.cast::<Bytes>(), entropy.cast::<Bytes>().as_ref())
    };
    let mut generator = HmacDrbg::<Sha256>::new(secret, digest, entropy.map_or(&[], |it| it));
    let mut drawn = Bytes::default();
    (0..=attempt).for_each(|_| generator.fill_bytes(&mut drawn));
    // SAFETY: as above.
    unsafe { nonce.cast::<Bytes>().write(drawn) };
    1
}

pub(super) fn verify(digest: [u8; 32], signature: &Signature, key: &PublicKey) -> bool {
    let (context, compact, Summand(key)) =
        (CONTEXT.0.as_ptr(), signature.serialize_compact(), key.into());
    // SAFETY: the digest has 32 bytes and the compact form 64, the key is one that the library
    // wrote, and the signature is read only if the first call has written it.
    unsafe {
        let mut signature = ffi::Signature::new();
        ffi::secp256k1_ecdsa_signature_parse_compact(context, &mut signature, compact.as_ptr()) == 1
            && ffi::secp256k1_ecdsa_verify(context, &signature, digest.as_ptr(), &key) == 1
    }
}

pub(super) fn shared_secret(point: &PublicKey, secret: &SecretKey) -> [u8; 32] {
    let (context, Summand(point), mut shared) = (CONTEXT.0.as_ptr(), point.into(), [0; 32]);
    let (output, secret) = (shared.as_mut_ptr(), secret.as_ref().as_ptr());
    // SAFETY: the point is one that the library wrote, and the secret has 32 bytes. So has the
    // output, which is what the default hash, SHA-256, writes.
    let done =
        unsafe { ffi::secp256k1_ecdh(context, output, &point, secret, None, ptr::null_mut()) };
    assert_eq!(done, 1);
    shared
}

/// A point as this version of the library holds it. Points pass between the versions
/// uncompressed, so that parsing them takes no square root.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Summand(ffi::PublicKey);

impl Summand {
    /// The public key of `secret`.
    pub(super) fn of_secret(secret: &SecretKey) -> Summand {
        // SAFETY: the secret has 32 bytes, and the key is read only after the call has written it.
        unsafe {
            let (context, mut key) = (CONTEXT.0.as_ptr(), ffi::PublicKey::new());
            assert_eq!(
                ffi::secp256k1_ec_pubkey_create(context, &mut key, secret.as_ref().as_ptr()),
                1
            );
            Summand(key)
        }
    }

    /// `None` if `factor` is zero, or not below the curve's order. Its timing gives `factor` away.
    pub(super) fn times(mut self, factor: [u8; 32]) -> Option<Summand> {
        let context = CONTEXT.0.as_ptr();
        // SAFETY: the key is one that the library wrote, and the factor has 32 bytes.
        let done =
            unsafe { ffi::secp256k1_ec_pubkey_tweak_mul(context, &mut self.0, factor.as_ptr()) };
        (done == 1).then_some(self)
    }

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
    use bitcoin::secp256k1::{Message, Secp256k1, ecdh};

    use super::*;
    use crate::curve::{hash_pair, secret};

    fn key(purpose: &[u8], index: u8) -> SecretKey {
        secret(hash_pair(purpose, &[index]))
    }

    #[test]
    fn both_versions_of_the_library_give_the_same_bytes() {
        let older = Secp256k1::new();
        for index in 0..=255 {
            let (key, other, digest) = (key(b"key", index), key(b"other", index), [index; 32]);
            let point = other.public_key(&older);
            assert_eq!(PublicKey::from(Summand::of_secret(&key)), key.public_key(&older));
            assert_eq!(
                sign(digest, &key, None),
                older.sign_ecdsa(&Message::from_digest(digest), &key)
            );
            assert_eq!(
                sign(digest, &key, Some(other.as_ref())),
                older.sign_ecdsa_with_noncedata(
                    &Message::from_digest(digest),
                    &key,
                    other.as_ref()
                )
            );
            assert_eq!(
                shared_secret(&point, &key),
                ecdh::SharedSecret::new(&point, &key).secret_bytes()
            );
            // The first digest is zero and the last is past the curve's order, so both are refused.
            let product = Scalar::from_be_bytes(digest).ok().map(|by| point.mul_tweak(&older, &by));
            assert_eq!(
                Summand::from(&point).times(digest).map(PublicKey::from),
                product.and_then(Result::ok)
            );
        }
    }

    #[test]
    fn only_the_keys_own_low_signature_on_that_digest_verifies() {
        let older = Secp256k1::new();
        for index in 0..=255 {
            let (signer, digest) = (key(b"key", index), hash_pair(b"digest", &[index]));
            let [point, other] = [signer, key(b"other", index)].map(|key| key.public_key(&older));
            let signature = older.sign_ecdsa(&Message::from_digest(digest), &signer);
            assert!(verify(digest, &signature, &point));
            assert!(!verify(digest, &signature, &other));
            assert!(!verify(digest, &signature, &point.negate(&older)));
            assert!(!verify(hash_pair(b"other", &[index]), &signature, &point));

            let compact = signature.serialize_compact();
            let (mut high, mut flipped) = (compact, compact);
            high[32..]
                .copy_from_slice(SecretKey::from_slice(&compact[32..]).unwrap().negate().as_ref());
            flipped[usize::from(index) / 4] ^= 1 << (index % 4);
            for wrong in [high, flipped, [0; 64]] {
                assert!(!verify(digest, &Signature::from_compact(&wrong).unwrap(), &point));
            }
        }
    }
}
