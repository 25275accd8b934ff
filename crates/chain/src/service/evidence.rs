//! What the latest blocks have paid in fees, which no source's settings can change.

use std::collections::VecDeque;

use bitcoin::constants::SUBSIDY_HALVING_INTERVAL;
use bitcoin::{Amount, Block, FeeRate, Network};
use picket_channel::Height;

use crate::books::total;

/// An empty block proves nothing, so the dearest of this many counts.
const BLOCKS: usize = 6;
/// How far an honest estimate may be above a block's mean rate.
const HEADROOM: u64 = 4;
const FIRST_SUBSIDY: Amount = Amount::from_int_btc(50);
const REGTEST_HALVING_INTERVAL: u32 = 150;

pub(super) struct Evidence {
    halving_interval: u32,
    /// The highest estimate that each block bears out, oldest first.
    rates: VecDeque<FeeRate>,
}

impl Evidence {
    /// The `logged` estimate stands for the blocks that a predecessor saw.
    pub fn new(network: Network, logged: FeeRate) -> Evidence {
        let halving_interval = match network {
            Network::Regtest => REGTEST_HALVING_INTERVAL,
            _ => SUBSIDY_HALVING_INTERVAL,
        };
        Evidence { halving_interval, rates: [logged].into() }
    }

    pub fn note(&mut self, block: &Block, height: Height) {
        let subsidy_sat = FIRST_SUBSIDY.to_sat().unbounded_shr(height.0 / self.halving_interval);
        let reward = block.coinbase().map_or(Amount::ZERO, |coinbase| total(&coinbase.output));
        let fees_sat = reward.to_sat().saturating_sub(subsidy_sat);
        if self.rates.len() == BLOCKS {
            self.rates.pop_front();
        }
        let sat_per_kwu = fees_sat.saturating_mul(1_000 * HEADROOM) / block.weight().to_wu();
        self.rates.push_back(FeeRate::from_sat_per_kwu(sat_per_kwu));
    }

    /// The highest estimate that is borne out.
    pub fn rate(&self) -> FeeRate {
        self.rates.iter().copied().max().expect("it is never empty")
    }

    /// The mean rate of the dearest block.
    pub fn paid(&self) -> FeeRate {
        FeeRate::from_sat_per_kwu(self.rate().to_sat_per_kwu() / HEADROOM)
    }
}
