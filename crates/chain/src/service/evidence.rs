//! What the latest blocks have paid in fees, which no source's settings can change.

use std::collections::VecDeque;

use bitcoin::constants::SUBSIDY_HALVING_INTERVAL;
use bitcoin::{Amount, Block, FeeRate, Network};
use picket_channel::Height;
use picket_onchain::HEADROOM;

use crate::books::total;

/// An empty block proves nothing, so the dearest of this many counts.
const BLOCKS: usize = 6;
const FIRST_SUBSIDY: Amount = Amount::from_int_btc(50);
const REGTEST_HALVING_INTERVAL: u32 = 150;

pub(super) struct Evidence {
    halving_interval: u32,
    /// Stands for the blocks that a predecessor saw, until there are enough others.
    logged: FeeRate,
    /// The highest estimate that each block bears out, oldest first.
    rates: VecDeque<FeeRate>,
}

impl Evidence {
    pub fn new(network: Network, logged: FeeRate) -> Evidence {
        let halving_interval = match network {
            Network::Regtest => REGTEST_HALVING_INTERVAL,
            _ => SUBSIDY_HALVING_INTERVAL,
        };
        Evidence { halving_interval, logged, rates: VecDeque::new() }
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
        let earlier = (self.rates.len() < BLOCKS).then_some(self.logged);
        self.rates.iter().copied().chain(earlier).max().expect("there is one or the other")
    }

    /// The mean rate of the dearest block. What was logged may be one source's word, so it counts
    /// only until a block has been seen.
    pub fn paid(&self) -> FeeRate {
        let borne_out = self.rates.iter().copied().max().unwrap_or(self.logged);
        FeeRate::from_sat_per_kwu(borne_out.to_sat_per_kwu().div_ceil(HEADROOM))
    }
}
