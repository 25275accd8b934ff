//! Independent random streams from a workload's one seed.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// A workload's seed.
#[derive(Clone, Copy, Debug, serde::Deserialize)]
pub struct Seed(pub i64);

/// What a stream is for. Separate streams keep one draw from shifting all later ones.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Population,
    Churn,
    Arrivals,
    Rankings,
    Payment,
    SampledChannels,
    Sample,
    Cheats,
    Routing,
    Icmp,
}

impl Seed {
    /// The `index`th stream for `purpose`.
    pub(crate) fn rng(self, purpose: Purpose, index: usize) -> ChaCha8Rng {
        let mut key = [purpose as u8; 32];
        key[..8].copy_from_slice(&self.0.to_le_bytes());
        let mut rng = ChaCha8Rng::from_seed(key);
        rng.set_stream(index as u64);
        rng
    }
}
