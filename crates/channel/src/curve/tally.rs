//! Counts curve operations, and times them alone: the floor under the node's CPU time.

use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::curve;

static COUNTS: [AtomicU64; Operation::ALL.len()] = [const { AtomicU64::new(0) }; _];

/// The curve operations that multiply a point. Adding two points and parsing one are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Making an ECDSA signature.
    Sign,
    /// Checking one.
    Verify,
    /// Multiplying the generator by a secret.
    PublicKey,
    /// Multiplying it by a public number, and adding a point.
    Tweak,
    /// Multiplying another point by a public number.
    Multiply,
    /// Multiplying another point by a secret, for an onion.
    SharedSecret,
}

impl Operation {
    /// Every kind.
    pub const ALL: [Operation; 6] = [
        Self::Sign,
        Self::Verify,
        Self::PublicKey,
        Self::Tweak,
        Self::Multiply,
        Self::SharedSecret,
    ];

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Sign => "sign",
            Self::Verify => "verify",
            Self::PublicKey => "public_key",
            Self::Tweak => "tweak",
            Self::Multiply => "multiply",
            Self::SharedSecret => "shared_secret",
        }
    }

    /// How many this process has done.
    pub fn count(self) -> u64 {
        COUNTS[self as usize].load(Relaxed)
    }

    pub(super) fn note(self) {
        COUNTS[self as usize].fetch_add(1, Relaxed);
    }

    /// Returns a function that does this operation once and nothing else, on the next of a set of
    /// prepared inputs, for the caller to time by its own clock.
    pub fn sample(self) -> impl FnMut() {
        curve::prepare();
        let input = |index| {
            let digest = curve::hash_pair(b"digest", &[index]);
            let secret = curve::secret(curve::hash_pair(b"secret", &[index]));
            (digest, secret, curve::public_key(&secret), curve::sign(digest, &secret))
        };
        let mut inputs = (0..64).map(input).collect::<Vec<_>>().into_iter().cycle();
        move || {
            let (digest, secret, key, signature) = inputs.next().expect("a cycle has no end");
            match self {
                Self::Sign => _ = black_box(curve::sign(digest, &secret)),
                Self::Verify => assert!(curve::verify(digest, &signature, &key)),
                Self::PublicKey => _ = black_box(curve::public_key(&secret)),
                Self::Tweak => _ = black_box(curve::tweak(Some(&key), &secret)),
                Self::Multiply => _ = black_box(curve::multiply(&key, digest)),
                Self::SharedSecret => _ = black_box(curve::shared_secret(&key, &secret)),
            }
        }
    }
}
