//! Makes the curve operations under LDK cheaper. Points come out the same, and signatures as valid.
//!
//! LDK takes no curve from its host, so the linker puts five functions between it and
//! libsecp256k1 (see `link.rs`). Verifying a signature does not pass through them. They guard no
//! secret against timing, as the peers have no real coins.

mod generator;
mod nonces;
mod recent;
mod shortcuts;

use std::cell::RefCell;
use std::ffi::{c_int, c_void};

use bitcoin::secp256k1::ffi::EcdhHashFn;
use secp256k1_sys::NonceFn;

use self::shortcuts::Shortcuts;

/// The library's own form of a point or a signature, which is the same in both versions.
type Opaque = [u8; 64];
type Scalar = [u8; 32];

thread_local! {
    static SHORTCUTS: RefCell<Option<Shortcuts>> = const { RefCell::new(None) };
}

/// Takes the shortcuts on the calling thread. Others, which may be timing the library, do not.
pub(crate) fn take_shortcuts() {
    SHORTCUTS.set(Some(Shortcuts::new()));
}

/// Says that this thread will multiply the public key of `secret`.
pub(super) fn expect_multiples_of(secret: &Scalar) {
    try_shortcut(|shortcuts| shortcuts.learn(secret));
}

fn try_shortcut<T>(shortcut: impl FnOnce(&mut Shortcuts) -> Option<T>) -> Option<T> {
    SHORTCUTS.with_borrow_mut(|shortcuts| shortcut(shortcuts.as_mut()?))
}

/// Hands a shortcut's result over. Without one, the library does the work or names the error.
fn answer(
    result: Option<Opaque>,
    output: &mut Opaque,
    plain: impl FnOnce(&mut Opaque) -> c_int,
) -> c_int {
    let Some(result) = result else { return plain(output) };
    *output = result;
    1
}

unsafe extern "C" {
    #[link_name = "__real_rustsecp256k1_v0_10_0_ec_pubkey_create"]
    fn plain_public_key(context: *const c_void, key: &mut Opaque, secret: &Scalar) -> c_int;

    #[link_name = "__real_rustsecp256k1_v0_10_0_ec_pubkey_tweak_mul"]
    fn plain_multiply(context: *const c_void, point: &mut Opaque, factor: &Scalar) -> c_int;

    #[link_name = "__real_rustsecp256k1_v0_10_0_ec_pubkey_combine"]
    fn plain_sum(
        context: *const c_void,
        sum: &mut Opaque,
        points: *const &Opaque,
        count: usize,
    ) -> c_int;

    #[link_name = "__real_rustsecp256k1_v0_10_0_ecdh"]
    fn plain_shared_secret(
        context: *const c_void,
        output: *mut u8,
        point: &Opaque,
        secret: &Scalar,
        hash: EcdhHashFn,
        data: *mut c_void,
    ) -> c_int;

    #[link_name = "__real_rustsecp256k1_v0_10_0_ecdsa_sign"]
    fn plain_sign(
        context: *const c_void,
        signature: &mut Opaque,
        digest: &Scalar,
        secret: &Scalar,
        nonce: NonceFn,
        nonce_data: *const c_void,
    ) -> c_int;
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ec_pubkey_create")]
unsafe extern "C" fn public_key(
    context: *const c_void,
    key: &mut Opaque,
    secret: &Scalar,
) -> c_int {
    let result = try_shortcut(|shortcuts| shortcuts.public_key(secret));
    // SAFETY: these are the arguments that the caller meant for this function.
    answer(result, key, |key| unsafe { plain_public_key(context, key, secret) })
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ec_pubkey_tweak_mul")]
unsafe extern "C" fn multiply(
    context: *const c_void,
    point: &mut Opaque,
    factor: &Scalar,
) -> c_int {
    let result = try_shortcut(|shortcuts| shortcuts.multiply(point, factor));
    // SAFETY: these are the arguments that the caller meant for this function.
    answer(result, point, |point| unsafe { plain_multiply(context, point, factor) })
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ec_pubkey_combine")]
unsafe extern "C" fn sum(
    context: *const c_void,
    sum: &mut Opaque,
    points: *const &Opaque,
    count: usize,
) -> c_int {
    // SAFETY: the caller passes that many points.
    let result = match unsafe { std::slice::from_raw_parts(points, count) } {
        &[first, second] => try_shortcut(|shortcuts| shortcuts.sum(first, second)),
        _ => None,
    };
    // SAFETY: these are the arguments that the caller meant for this function.
    answer(result, sum, |sum| unsafe { plain_sum(context, sum, points, count) })
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ecdh")]
unsafe extern "C" fn shared_secret(
    context: *const c_void,
    output: *mut u8,
    point: &Opaque,
    secret: &Scalar,
    hash: EcdhHashFn,
    data: *mut c_void,
) -> c_int {
    match try_shortcut(|shortcuts| shortcuts.multiply(point, secret)).zip(hash) {
        Some((product, hash)) => {
            let bytes = generator::uncompressed(&product);
            // SAFETY: the caller's function takes the two coordinates, and its own output and data.
            unsafe { hash(output, bytes[1..].as_ptr(), bytes[33..].as_ptr(), data) }
        }
        // SAFETY: these are the arguments that the caller meant for this function.
        None => unsafe { plain_shared_secret(context, output, point, secret, hash, data) },
    }
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ecdsa_sign")]
unsafe extern "C" fn sign(
    context: *const c_void,
    signature: &mut Opaque,
    digest: &Scalar,
    secret: &Scalar,
    nonce: NonceFn,
    data: *const c_void,
) -> c_int {
    // A caller that gives data for the nonce wants a signature unlike its last.
    let result = try_shortcut(|_| data.is_null().then(|| nonces::sign(digest, secret))?);
    // SAFETY: these are the arguments that the caller meant for this function.
    answer(result, signature, |out| unsafe {
        plain_sign(context, out, digest, secret, nonce, data)
    })
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::ecdh::SharedSecret;
    use bitcoin::secp256k1::{Message, Scalar, Secp256k1, SecretKey};

    use super::*;

    #[test]
    fn the_shortcuts_are_linked_in_and_give_the_same_points_and_valid_signatures() {
        let curve = Secp256k1::new();
        let one = std::array::from_fn(|at| u8::from(at == 31));
        let minus_one = SecretKey::from_slice(&one).unwrap().negate().secret_bytes();
        let secrets = (0..1_000).map(|_| rand::random()).chain([one, minus_one]);
        // Each comes twice in a row, and many share a slot.
        let secrets: Vec<[u8; 32]> = secrets.flat_map(|secret| [secret; 2]).collect();
        let results = || {
            let results = secrets.iter().map(|bytes| {
                if bytes[0] % 2 == 0 {
                    expect_multiples_of(bytes);
                }
                let secret = SecretKey::from_slice(bytes).unwrap();
                let (key, digest) = (secret.public_key(&curve), Message::from_digest([7; 32]));
                let factors = [*bytes, [7; 32], [0; 32]].map(|f| Scalar::from_be_bytes(f).unwrap());
                let products = factors.map(|factor| key.mul_tweak(&curve, &factor));
                let with_data = curve.sign_ecdsa_with_noncedata(&digest, &secret, bytes);
                let digest = Message::from_digest(*bytes);
                let signature = curve.sign_ecdsa(&digest, &secret);
                assert_eq!(curve.verify_ecdsa(&digest, &signature, &key), Ok(()));
                let other = SecretKey::from_slice(&[7; 32]).unwrap();
                let shared = [secret, other].map(|it| SharedSecret::new(&key, &it).secret_bytes());
                let sums =
                    [key, key.negate(&curve), other.public_key(&curve)].map(|it| it.combine(&key));
                (key, products, with_data, shared, sums)
            });
            results.collect::<Vec<_>>()
        };
        let plain = results();
        take_shortcuts();
        assert!(results() == plain);
        assert!(SHORTCUTS.take().unwrap().have_multiplied());
    }
}
