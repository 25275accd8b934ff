//! What one thread remembers, so that it does not multiply again.
//!
//! LDK derives the keys of each commitment that it signs twice, and its own public keys again for
//! every signature. And of the two points that make a revocation key, one is the peer's own.

use bitcoin::secp256k1::{self, SecretKey};

use super::recent::Recent;
use super::{Opaque, Scalar, generator};

/// A payment adds about 20 results on each of its two peers' threads.
const RESULTS: usize = 1_024;
/// A commitment adds one secret, which is wanted when its channel is next used.
const SECRETS: usize = 8_192;

pub(super) struct Shortcuts {
    keys: Recent<Scalar, Opaque>,
    /// By factor: a point, and its multiple.
    products: Recent<Scalar, (Opaque, Opaque)>,
    /// By the second point, which is the one that LDK varies: the first, and their sum.
    sums: Recent<Opaque, (Opaque, Opaque)>,
    secrets: Recent<Opaque, SecretKey>,
}

impl Shortcuts {
    pub fn new() -> Self {
        Self {
            keys: Recent::new(RESULTS),
            products: Recent::new(RESULTS),
            sums: Recent::new(RESULTS),
            secrets: Recent::new(SECRETS),
        }
    }

    pub fn public_key(&mut self, secret: &Scalar) -> Option<Opaque> {
        let key = self.keys.get(secret);
        let key = key.or_else(|| generator::multiple(&SecretKey::from_slice(secret).ok()?))?;
        self.keys.insert(*secret, key);
        Some(key)
    }

    pub fn learn(&mut self, secret: &Scalar) -> Option<()> {
        let key = self.public_key(secret)?;
        self.secrets.insert(key, SecretKey::from_slice(secret).ok()?);
        Some(())
    }

    /// A multiple of a point with a known secret is one of the generator.
    pub fn multiply(&mut self, point: &Opaque, factor: &Scalar) -> Option<Opaque> {
        let product = match (self.products.get(factor), self.secrets.get(point)) {
            (Some((known, product)), _) if known == *point => product,
            (_, Some(secret)) => {
                let factor = secp256k1::Scalar::from_be_bytes(*factor).ok()?;
                generator::multiple(&secret.mul_tweak(&factor).ok()?)?
            }
            _ => generator::product(*point, factor)?,
        };
        self.products.insert(*factor, (*point, product));
        Some(product)
    }

    pub fn sum(&mut self, first: &Opaque, second: &Opaque) -> Option<Opaque> {
        let known = self.sums.get(second).filter(|(known, _)| known == first);
        let sum = known.map(|(_, sum)| sum).or_else(|| generator::sum(&[*first, *second]))?;
        self.sums.insert(*second, (*first, sum));
        Some(sum)
    }

    #[cfg(test)]
    pub fn have_multiplied(&self) -> bool {
        !self.keys.is_empty() && !self.products.is_empty() && !self.sums.is_empty()
    }
}
