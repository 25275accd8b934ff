//! Exports as they should be, and damaged in every way.

mod envelope;

use bitcoin::constants::ChainHash;
use picket_import::Destination;

const SEED: [u8; 32] = [7; 32];

fn destination() -> Destination {
    Destination::new(&[1; 32], "cluster", ChainHash::REGTEST)
}
