//! The fee rate to offer for a claim.
//!
//! An estimate can be wrong for longer than a deadline allows. So a claim with a deadline starts at
//! the estimate, and for each block that leaves it out, rises by the factor that would bring it to
//! half its stake at the deadline. It overpays by one such step at most. A block leaves out only a bid
//! that it could have had, so callers date each by when a chain source heard it.

use bitcoin::transaction::predict_weight;
use bitcoin::{Amount, FeeRate, Script, Transaction, TxOut, Weight};
use picket_channel::Height;
use serde::{Deserialize, Serialize};

use crate::deadlines::CONFIRM;
use crate::{Claim, Input, Market};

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

/// What it is worth paying to have `locked` now, when waiting for lower fees loses nothing.
pub fn price_of_patience(locked: Amount) -> Amount {
    (locked / 2).min((locked / 100).max(Amount::from_sat(50_000)))
}

impl Claim {
    /// Whether its deadline is so near that no block can be spared.
    pub fn is_pressing(&self, height: Height) -> bool {
        self.deadline.is_some_and(|by| by <= height.plus(CONFIRM / 2))
    }

    /// What it is worth paying to be out now, and not a block later. That is all of its stake in the
    /// last block, and a sixteenth as much for each block to spare.
    pub fn price_of_haste(&self, height: Height) -> Amount {
        let Some(by) = self.deadline.filter(|_| self.is_pressing(height)) else {
            return Amount::ZERO;
        };
        self.stake / 16u64.pow(by.0.saturating_sub(height.0 + 1))
    }

    /// What the market asks of it, after a block has left out the rate that has `failed`.
    fn estimate(&self, height: Height, failed: Option<FeeRate>, market: &Market) -> FeeRate {
        let most = market.trial.filter(|_| failed.is_none()).unwrap_or(FeeRate::MAX);
        match self.deadline {
            // There is no time to learn which source is right.
            _ if self.is_pressing(height) => market.near_deadline(failed.or(Some(FeeRate::ZERO))),
            Some(by) if by < height.plus(URGENT_WITHIN) => match market.has_majority {
                true => market.rates.urgent,
                false => market.near_deadline(failed).min(most),
            },
            _ => market.within_reason().normal.min(most),
        }
    }

    /// The highest rate that this claim, which weighs `weight` with its parent, will offer.
    pub fn ceiling(&self, weight: Weight, height: Height, market: &Market) -> FeeRate {
        let most = self.estimate(height, Some(market.highest), market);
        (self.stake / 2 / weight).max(most.min(self.budget / weight))
    }

    /// What to offer at `height` for this claim, which weighs `weight` with its parent, and for
    /// which `last` did not suffice. None if no rate that would relay is worth paying. If
    /// others wait behind an urgent claim, it rises as if its time were up.
    pub fn bid(
        &self,
        weight: Weight,
        last: Option<Bid>,
        height: Height,
        is_awaited: bool,
        market: &Market,
    ) -> Option<Bid> {
        let failed = last.filter(|last| last.height < height).map(|last| last.rate);
        let (ceiling, estimate) =
            (self.ceiling(weight, height, market), self.estimate(height, failed, market));
        let left = self.deadline.map(|deadline| deadline.0.saturating_sub(height.0));
        let left = left.map(|left| if is_awaited && left < URGENT_WITHIN { 0 } else { left });
        let raised = match (last, left) {
            (Some(last), Some(left)) if last.height < height => {
                let gap =
                    ceiling.to_sat_per_kwu() as f64 / last.rate.to_sat_per_kwu().max(1) as f64;
                scale(last.rate, gap.powf(1.0 / f64::from(left.max(1))).min(MAX_STEP))
            }
            _ => last.map_or(FeeRate::ZERO, |last| last.rate),
        };
        let rate = estimate.max(raised).min(ceiling);
        // A bid that was never made could not be left out, and so would never rise.
        let floor = self.deadline.map_or(market.rates, |_| market.within_reason()).floor;
        (rate >= floor).then_some(Bid { rate, height })
    }

    /// A claim with a deadline that pays its own fee, signed to pay all the rest `to` one script.
    pub fn pay_to(
        &self,
        to: &Script,
        last: Option<Bid>,
        height: Height,
        market: &Market,
    ) -> Option<(Transaction, Bid)> {
        let weight = predict_weight(self.inputs.iter().map(Input::weight), [to.len()]);
        let bid = self.bid(weight, last, height, false, market)?;
        let value = self.stake.checked_sub(bid.rate.fee_vb(weight.to_vbytes_ceil())?)?;
        let output = TxOut { value, script_pubkey: to.to_owned() };
        (value >= to.minimal_non_dust()).then(|| (self.transaction(&[], vec![output]), bid))
    }
}

fn scale(rate: FeeRate, factor: f64) -> FeeRate {
    FeeRate::from_sat_per_kwu((rate.to_sat_per_kwu() as f64 * factor).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEIGHT: Weight = Weight::from_wu(1_000);

    fn claim(stake_sat: u64, deadline: Option<u32>) -> Claim {
        let stake = Amount::from_sat(stake_sat);
        match deadline {
            Some(by) => Claim::sweep(Vec::new(), Amount::ZERO).due_by(Height(by), stake),
            None => Claim::sweep(Vec::new(), stake / 2),
        }
    }

    /// The rates offered, in sat/kw, if no block up to `blocks` takes the claim.
    fn rates(claim: &Claim, blocks: u32) -> Vec<u64> {
        let next = |last: &mut Option<Bid>, height| {
            *last = claim.bid(
                WEIGHT,
                *last,
                Height(height),
                false,
                &Market::logged(Default::default()),
            );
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
    fn one_source_of_three_sets_a_rate_only_in_the_last_blocks() {
        let quote = |sat_vb| {
            let rate = FeeRate::from_sat_per_vb_u32(sat_vb);
            let rates = crate::Feerates { normal: rate, urgent: rate, ..Default::default() };
            crate::Quote { rates, has_estimates: true }
        };
        let market = Market::of(&[2, 190, 2].map(quote)).unwrap();
        let first_bid =
            |by| claim(1_000_000, Some(by)).bid(WEIGHT, None, Height(0), false, &market);
        let rates = [8, 5, 4].map(|by| first_bid(by).unwrap().rate.to_sat_per_vb_floor());
        assert_eq!(rates, [2, 2, 190]);
    }

    #[test]
    fn a_claim_without_a_deadline_stays_at_the_estimate() {
        assert_eq!(rates(&claim(1_000_000, None), 50), [253; 51]);
    }

    #[test]
    fn a_claim_follows_the_estimate_past_half_its_stake_but_never_pays_all_of_it() {
        assert_eq!(rates(&claim(400, Some(10)), 3), [253; 4]);
        assert!(rates(&claim(300, Some(10)), 3).is_empty());
    }
}
