//! The fee rate to offer for a claim.
//!
//! An estimate can be wrong for longer than a deadline allows. So a claim with a deadline starts at
//! the estimate, and for each block that leaves it out, rises by the factor that would bring it to
//! half its stake at the deadline. It overpays by one such step at most.

use bitcoin::{FeeRate, Weight};
use picket_channel::Height;
use serde::{Deserialize, Serialize};

use crate::{Claim, Feerates};

/// With fewer blocks than this left, the estimate for the next blocks applies.
const URGENT_WITHIN: u32 = 24;
/// Keeps one missed block, after a late start, from costing half the stake.
const MAX_STEP: f64 = 2.0;

/// A fee rate, and the tip at which it was offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bid {
    /// The rate, of the claim together with its parent.
    pub rate: FeeRate,
    /// The tip.
    pub height: Height,
}

impl Claim {
    /// What to offer at `height` for this claim, which weighs `weight` with its parent, and for
    /// which `last` did not suffice. None if no rate that would relay is worth paying.
    pub fn bid(
        &self,
        weight: Weight,
        last: Option<Bid>,
        height: Height,
        market: &Feerates,
    ) -> Option<Bid> {
        let mut ceiling = self.stake / 2 / weight;
        if self.holds_up_a_forward {
            ceiling = ceiling.max(scale(market.urgent, 2.0));
        }
        let left = self.deadline.map(|deadline| deadline.0.saturating_sub(height.0));
        let is_urgent = left.is_some_and(|left| left < URGENT_WITHIN);
        let estimate = if is_urgent { market.urgent } else { market.normal };
        let raised = match (last, left) {
            (Some(last), Some(left)) if last.height < height => {
                let gap =
                    ceiling.to_sat_per_kwu() as f64 / last.rate.to_sat_per_kwu().max(1) as f64;
                scale(last.rate, gap.powf(1.0 / f64::from(left.max(1))).min(MAX_STEP))
            }
            _ => last.map_or(FeeRate::ZERO, |last| last.rate),
        };
        let rate = estimate.max(raised).min(ceiling);
        (rate >= market.floor).then_some(Bid { rate, height })
    }
}

fn scale(rate: FeeRate, factor: f64) -> FeeRate {
    FeeRate::from_sat_per_kwu((rate.to_sat_per_kwu() as f64 * factor).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;
    use bitcoin::absolute::LockTime;

    use super::*;

    const WEIGHT: Weight = Weight::from_wu(1_000);

    fn claim(stake_sat: u64, deadline: Option<u32>) -> Claim {
        Claim {
            inputs: Vec::new(),
            outputs: Vec::new(),
            lock_time: LockTime::ZERO,
            deadline: deadline.map(Height),
            stake: Amount::from_sat(stake_sat),
            holds_up_a_forward: false,
            parent: None,
        }
    }

    /// The rates offered, in sat/kw, if no block up to `blocks` takes the claim.
    fn rates(claim: &Claim, blocks: u32) -> Vec<u64> {
        let next = |last: &mut Option<Bid>, height| {
            *last = claim.bid(WEIGHT, *last, Height(height), &Feerates::default());
            last.map(|bid| bid.rate.to_sat_per_kwu())
        };
        (0..=blocks).scan(None, next).collect()
    }

    #[test]
    fn a_bid_climbs_from_the_estimate_to_half_the_stake_at_the_deadline() {
        let rates = rates(&claim(1_000_000, Some(40)), 45);
        assert_eq!(rates[0], 253);
        assert!(rates.windows(2).all(|pair| pair[0] <= pair[1] && pair[1] < pair[0] * 5 / 4));
        assert_eq!(rates[39..], [500_000; 7]);
    }

    #[test]
    fn a_late_claim_at_most_doubles_its_bid_each_block() {
        assert_eq!(rates(&claim(1_000_000, Some(0)), 3), [253, 506, 1_012, 2_024]);
    }

    #[test]
    fn a_claim_without_a_deadline_stays_at_the_estimate() {
        assert_eq!(rates(&claim(1_000_000, None), 50), [253; 51]);
    }

    #[test]
    fn a_claim_worth_less_than_its_fee_is_made_only_to_release_a_forward() {
        let tiny = claim(400, Some(10));
        assert!(rates(&tiny, 3).is_empty());
        assert_eq!(rates(&Claim { holds_up_a_forward: true, ..tiny }, 0), [253]);
    }
}
