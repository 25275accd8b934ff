//! Multiplies the generator by a number that is no secret, in half the time.
//!
//! The library's own multiplication reads its whole table for every step, so that its timing says
//! nothing about the number. Most of a commitment's numbers are hashes of public points, and for
//! those it is enough to look one multiple up for each byte and have the library add them.

use std::sync::LazyLock;

use arrayvec::ArrayVec;
use bitcoin::secp256k1::{PublicKey, SecretKey};

use super::library::Summand;

/// For each byte of a number, what its values from 1 up stand for. 522 KB, made in about 20 ms.
static MULTIPLES: LazyLock<Vec<Vec<Summand>>> = LazyLock::new(|| {
    let row = |place| {
        let unit = super::secret(std::array::from_fn(|at| u8::from(at == place)));
        let unit = Summand::of_secret(&unit);
        let next = |last: &Summand| Summand::sum(&[last, &unit]);
        std::iter::successors(Some(unit), next).take(255).collect()
    };
    (0..32).map(row).collect()
});

/// Does now what the first commitment would otherwise wait for.
pub fn prepare() {
    LazyLock::force(&MULTIPLES);
}

/// `base`, if any, plus `factor` times the generator. `None` if the two cancel out.
pub(super) fn add_to(base: Option<&PublicKey>, factor: &SecretKey) -> Option<PublicKey> {
    // Copied first, so that the processor fetches them from memory side by side.
    let mut summands = ArrayVec::<Summand, 33>::from_iter(base.map(Summand::from));
    for (byte, row) in factor.secret_bytes().into_iter().zip(&*MULTIPLES) {
        summands.extend(usize::from(byte).checked_sub(1).map(|index| row[index]));
    }
    Summand::sum(&summands.iter().collect::<ArrayVec<_, 33>>()).map(PublicKey::from)
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::Secp256k1;

    use super::*;
    use crate::curve::{hash_pair, secret};

    #[test]
    fn every_multiple_is_the_librarys_own() {
        let context = Secp256k1::new();
        for (place, byte) in (0..32).flat_map(|place| (1..=255).map(move |byte| (place, byte))) {
            let factor = secret(std::array::from_fn(|at| if at == place { byte } else { 0 }));
            assert_eq!(add_to(None, &factor), Some(factor.public_key(&context)));
        }
    }

    #[test]
    fn sums_are_the_librarys_own_even_where_points_coincide_or_cancel() {
        let context = Secp256k1::new();
        let one = secret(std::array::from_fn(|at| u8::from(at == 31)));
        let hashes = (0..100).map(|index| secret(hash_pair(b"factor", &[index])));
        for factor in hashes.chain([one, one.negate()]) {
            let unrelated = secret(hash_pair(b"base", factor.as_ref()));
            let first_byte = secret(std::array::from_fn(|at| factor[0].max(1) * u8::from(at == 0)));
            for base in [unrelated, factor, factor.negate(), first_byte, first_byte.negate()] {
                let base = base.public_key(&context);
                let expected = base.add_exp_tweak(&context, &factor.into()).ok();
                assert_eq!(add_to(Some(&base), &factor), expected);
            }
        }
    }
}
