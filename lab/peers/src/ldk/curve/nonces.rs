//! Signs with one of two known nonces, which takes no operation on the curve.
//!
//! That gives the key away, and the peers have no real coins. The signatures are as valid as any,
//! and cost the node as much to verify. Signing was an eighth of the peers' time behind a backlog.

use std::sync::LazyLock;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::ffi::CPtr;
use bitcoin::secp256k1::{self, Secp256k1, SecretKey};

use super::{Opaque, Scalar};

/// The inverses of 1 and 3 modulo the curve's order. The second nonce's `r` has its top bit set,
/// so that signatures of both lengths reach the chain.
static NONCES: LazyLock<[Nonce; 2]> = LazyLock::new(|| {
    let third = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa9d1c9e899ca306ad27fe1945de0242b81";
    [(1, small(1)), (3, third.parse().expect("it is a key"))].map(|(nonce, inverse)| {
        let x = small(nonce).x_only_public_key(&Secp256k1::new()).0.serialize();
        Nonce { r: SecretKey::from_slice(&x).expect("it is below the order"), inverse }
    })
});

struct Nonce {
    r: SecretKey,
    inverse: SecretKey,
}

fn small(number: u8) -> SecretKey {
    let bytes: Scalar = std::array::from_fn(|at| if at == 31 { number } else { 0 });
    SecretKey::from_slice(&bytes).expect("it is not zero")
}

/// ECDSA's `s = (digest + r · secret) / nonce`. `None` for numbers that are out of range.
pub(super) fn sign(digest: &Scalar, secret: &Scalar) -> Option<Opaque> {
    let Nonce { r, inverse } = &NONCES[usize::from(digest[31] % 2)];
    let product = SecretKey::from_slice(secret).ok()?.mul_tweak(&(*r).into()).ok()?;
    let sum = product.add_tweak(&secp256k1::Scalar::from_be_bytes(*digest).ok()?).ok()?;
    let s = sum.mul_tweak(&(*inverse).into()).ok()?;
    let mut signature =
        Signature::from_compact([r.secret_bytes(), s.secret_bytes()].as_flattened()).ok()?;
    signature.normalize_s();
    // SAFETY: the pointer is to `signature`, which lives.
    Some(unsafe { *signature.as_c_ptr() }.underlying_bytes())
}
