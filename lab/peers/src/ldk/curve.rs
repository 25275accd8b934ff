//! Makes the curve operations under LDK cheaper, with the same results.
//!
//! LDK derives the keys of each commitment that it signs twice, and its own public keys again for
//! every signature. It takes no curve from its host, so the linker puts these functions between it
//! and libsecp256k1 (see `link.rs`). They remember recent results, and multiply the generator with
//! a newer version of the library. Verifying a signature does not pass through here.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::ptr::NonNull;

use secp256k1_sys as newer;

/// The library's own form of a point or a signature, which is the same in both versions.
type Opaque = [u8; 64];
type Scalar = [u8; 32];

/// Results kept of each kind. A payment adds about 20 to each of its two peers' threads.
const SLOTS: usize = 1_024;

thread_local! {
    static SHORTCUTS: RefCell<Option<Shortcuts>> = const { RefCell::new(None) };
}

/// Takes the shortcuts on the calling thread. Others, which may be timing the library, do not.
pub(crate) fn take_shortcuts() {
    // SAFETY: the flag is the documented one.
    let context = unsafe { newer::secp256k1_context_create(newer::SECP256K1_START_NONE) };
    SHORTCUTS.set(Some(Shortcuts { context, keys: Recent::new(), products: Recent::new() }));
}

struct Shortcuts {
    context: NonNull<newer::Context>,
    keys: Recent<()>,
    products: Recent<Opaque>,
}

impl Drop for Shortcuts {
    fn drop(&mut self) {
        // SAFETY: the context was made for this value alone.
        unsafe { newer::secp256k1_context_destroy(self.context) };
    }
}

/// Recent multiples of a `Base`. A new one takes the slot of an old one.
struct Recent<Base>(Vec<Option<((Scalar, Base), Opaque)>>);

impl<Base: Copy + Eq> Recent<Base> {
    fn new() -> Self {
        Self(vec![None; SLOTS])
    }

    /// Sets `result`, by `multiply` if it is not known. Returns 1 for success, as the library does.
    fn multiple(
        &mut self,
        input: (Scalar, Base),
        result: &mut Opaque,
        multiply: impl FnOnce(&mut Opaque) -> c_int,
    ) -> c_int {
        let [.., high, low] = input.0;
        let slot = &mut self.0[usize::from(u16::from_be_bytes([high, low])) % SLOTS];
        if let Some((_, known)) = slot.filter(|(known_input, _)| *known_input == input) {
            *result = known;
            return 1;
        }
        let status = multiply(result);
        *slot = (status == 1).then_some((input, *result));
        status
    }
}

unsafe extern "C" {
    #[link_name = "__real_rustsecp256k1_v0_10_0_ec_pubkey_create"]
    fn plain_public_key(context: *const c_void, key: &mut Opaque, secret: &Scalar) -> c_int;

    #[link_name = "__real_rustsecp256k1_v0_10_0_ec_pubkey_tweak_mul"]
    fn plain_multiply(context: *const c_void, point: &mut Opaque, factor: &Scalar) -> c_int;

    #[link_name = "__real_rustsecp256k1_v0_10_0_ecdsa_sign"]
    fn plain_sign(
        context: *const c_void,
        signature: &mut Opaque,
        digest: &Scalar,
        secret: &Scalar,
        nonce: newer::NonceFn,
        nonce_data: *const c_void,
    ) -> c_int;
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ec_pubkey_create")]
unsafe extern "C" fn public_key(
    context: *const c_void,
    key: &mut Opaque,
    secret: &Scalar,
) -> c_int {
    SHORTCUTS.with_borrow_mut(|shortcuts| match shortcuts {
        // SAFETY: the context lives, and the key and the secret have the library's sizes.
        Some(Shortcuts { context, keys, .. }) => keys.multiple((*secret, ()), key, |key| unsafe {
            let key = key.as_mut_ptr().cast();
            newer::secp256k1_ec_pubkey_create(context.as_ptr(), key, secret.as_ptr())
        }),
        // SAFETY: these are the arguments that the caller meant for this function.
        None => unsafe { plain_public_key(context, key, secret) },
    })
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ec_pubkey_tweak_mul")]
unsafe extern "C" fn multiply(
    context: *const c_void,
    point: &mut Opaque,
    factor: &Scalar,
) -> c_int {
    // SAFETY: these are the arguments that the caller meant for this function.
    let plain = |point: &mut Opaque| unsafe { plain_multiply(context, point, factor) };
    SHORTCUTS.with_borrow_mut(|shortcuts| match shortcuts {
        Some(shortcuts) => shortcuts.products.multiple((*factor, *point), point, plain),
        None => plain(point),
    })
}

#[unsafe(export_name = "__wrap_rustsecp256k1_v0_10_0_ecdsa_sign")]
unsafe extern "C" fn sign(
    context: *const c_void,
    signature: &mut Opaque,
    digest: &Scalar,
    secret: &Scalar,
    nonce: newer::NonceFn,
    data: *const c_void,
) -> c_int {
    SHORTCUTS.with_borrow(|shortcuts| match shortcuts {
        // SAFETY: the context lives, and both versions take the other arguments alike.
        Some(Shortcuts { context, .. }) => unsafe {
            let (context, signature) = (context.as_ptr(), signature.as_mut_ptr().cast());
            let (digest, secret) = (digest.as_ptr(), secret.as_ptr());
            newer::secp256k1_ecdsa_sign(context, signature, digest, secret, nonce, data)
        },
        // SAFETY: these are the arguments that the caller meant for this function.
        None => unsafe { plain_sign(context, signature, digest, secret, nonce, data) },
    })
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::{Message, Scalar, Secp256k1, SecretKey};

    use super::*;

    #[test]
    fn the_shortcuts_are_linked_in_and_change_no_result() {
        let curve = Secp256k1::new();
        // Each comes twice in a row, and several share a slot or a factor.
        let secrets: Vec<[u8; 32]> = (0..SLOTS).flat_map(|_| [rand::random(); 2]).collect();
        let results = || {
            let results = secrets.iter().map(|bytes| {
                let secret = SecretKey::from_slice(bytes).unwrap();
                let (key, digest) = (secret.public_key(&curve), Message::from_digest([7; 32]));
                let factors = [*bytes, [7; 32], [0; 32]].map(|f| Scalar::from_be_bytes(f).unwrap());
                let products = factors.map(|factor| key.mul_tweak(&curve, &factor));
                let with_data = curve.sign_ecdsa_with_noncedata(&digest, &secret, bytes);
                (key, products, curve.sign_ecdsa(&digest, &secret), with_data)
            });
            results.collect::<Vec<_>>()
        };
        let plain = results();
        take_shortcuts();
        assert!(results() == plain);

        let Shortcuts { keys, products, .. } = &SHORTCUTS.take().unwrap();
        assert!(keys.0.iter().any(Option::is_some) && products.0.iter().any(Option::is_some));
    }
}
