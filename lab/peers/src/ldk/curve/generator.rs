//! Adds and multiplies points, with a newer libsecp256k1 than LDK's.
//!
//! The node does much the same. The peers share no code with it, so that a fault in either shows.

use std::array;
use std::sync::LazyLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use bitcoin::secp256k1::{PublicKey, SecretKey};
use secp256k1_sys as ffi;

use super::{Opaque, Scalar};

const DIGIT_BITS: usize = 11;
const DIGITS: usize = 256usize.div_ceil(DIGIT_BITS);

/// For each digit of a number, the multiples that its values from 1 up stand for. 3 MB.
static MULTIPLES: LazyLock<[Vec<Opaque>; DIGITS]> = LazyLock::new(|| {
    let (mut unit, one) = ([0; 64], array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
    // SAFETY: the context lives, and the key and the secret have the library's sizes.
    unsafe { ffi::secp256k1_ec_pubkey_create(context(), unit.as_mut_ptr().cast(), one.as_ptr()) };
    array::from_fn(|_| {
        let multiples = std::iter::successors(Some(unit), |last| sum(&[*last, unit]));
        let mut multiples: Vec<_> = multiples.take(1 << DIGIT_BITS).collect();
        unit = multiples.pop().expect("it is not empty");
        multiples
    })
});

/// The one context, which is never changed or freed.
fn context() -> *const ffi::Context {
    static CONTEXT: LazyLock<AtomicPtr<ffi::Context>> = LazyLock::new(|| {
        // SAFETY: the flag is the documented one.
        unsafe { ffi::secp256k1_context_create(ffi::SECP256K1_START_NONE) }.as_ptr().into()
    });
    CONTEXT.load(Relaxed)
}

/// Adds from one to `DIGITS` points. `None` if they cancel out.
pub(super) fn sum(points: &[Opaque]) -> Option<Opaque> {
    let pointers: [_; DIGITS] = array::from_fn(|at| points.as_ptr().wrapping_add(at).cast());
    let (pointers, mut sum) = (&pointers[..points.len()], [0; 64]);
    // SAFETY: the context lives, and each pointer is to a point of the library's size.
    let status = unsafe {
        let sum = sum.as_mut_ptr().cast();
        ffi::secp256k1_ec_pubkey_combine(context(), sum, pointers.as_ptr(), pointers.len())
    };
    (status == 1).then_some(sum)
}

/// `factor` times any point. `None` for a factor that is out of range.
pub(super) fn product(mut point: Opaque, factor: &Scalar) -> Option<Opaque> {
    // SAFETY: the context lives, and the point and the factor have the library's sizes.
    let status = unsafe {
        ffi::secp256k1_ec_pubkey_tweak_mul(context(), point.as_mut_ptr().cast(), factor.as_ptr())
    };
    (status == 1).then_some(point)
}

/// A tag, and then the two coordinates.
pub(super) fn uncompressed(point: &Opaque) -> [u8; 65] {
    // SAFETY: the library made this point.
    let key = unsafe { bitcoin::secp256k1::ffi::PublicKey::from_array_unchecked(*point) };
    PublicKey::from(key).serialize_uncompressed()
}

/// `factor` times the generator, as the sum of one known multiple for each digit.
pub(super) fn multiple(factor: &SecretKey) -> Option<Opaque> {
    let byte = |at: usize| 31usize.checked_sub(at).map_or(0, |at| usize::from(factor[at]));
    let terms = MULTIPLES.iter().enumerate().filter_map(|(place, multiples)| {
        let (at, shift) = (place * DIGIT_BITS / 8, place * DIGIT_BITS % 8);
        let bits = byte(at) | byte(at + 1) << 8 | byte(at + 2) << 16;
        Some(multiples[((bits >> shift) % (1 << DIGIT_BITS)).checked_sub(1)?])
    });
    // Copied first, so that the waits for memory overlap.
    let mut copies = Vec::with_capacity(DIGITS);
    copies.extend(terms);
    sum(&copies)
}
