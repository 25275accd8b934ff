//! Which of the sources' fee figures are believed.
//!
//! A fee needs a reason: most sources say that it takes so much, or a deadline is near. A source
//! can be misconfigured or fed a false market, and a fee that is paid cannot be taken back.

use bitcoin::FeeRate;

use crate::Feerates;

/// The most that is paid on one source's word alone. The wallet's reserve is sized for it.
pub(crate) const ON_ONE_WORD: FeeRate = FeeRate::from_sat_per_kwu(200 * 250);
/// Below this, honest estimates can differ manyfold.
const NOISE: FeeRate = FeeRate::from_sat_per_kwu(10 * 250);

/// How far an honest estimate may be above a block's mean rate.
pub const HEADROOM: u64 = 4;

/// What one source says.
#[derive(Clone, Copy, Debug)]
pub struct Quote {
    /// Its rates.
    pub rates: Feerates,
    /// Whether it has estimates. If not, each rate is an old one, or the least that its mempool takes.
    pub has_estimates: bool,
}

/// What the sources say together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Market {
    /// The highest rates that most of those with estimates vouch for.
    pub rates: Feerates,
    /// Whether that is more than one source.
    pub is_corroborated: bool,
    /// The most that any asks for the next blocks.
    pub highest: FeeRate,
    /// Whether they are so many that the others outvote that one.
    pub has_majority: bool,
    /// What a claim tries first, if the only estimate is far above what blocks have paid.
    pub trial: Option<FeeRate>,
}

impl Market {
    /// None without a quote.
    pub fn of(quotes: &[Quote]) -> Option<Market> {
        let highest = quotes.iter().map(|it| it.rates.urgent).max()?;
        // bitcoind raises an estimate to its minimum, so one that is no higher says no more.
        let is_informed = |it: &&Quote| it.rates.urgent > it.rates.floor;
        let is_any_current = quotes.iter().filter(is_informed).map(|it| it.has_estimates).max();
        let voters = quotes.iter().filter(|it| match is_any_current {
            Some(true) => it.has_estimates,
            Some(false) => it.has_estimates || is_informed(it),
            None => true,
        });
        let voters = Vec::from_iter(voters.map(|it| it.rates));
        let median = |rate: fn(&Feerates) -> FeeRate| {
            *Vec::from_iter(voters.iter().map(rate)).select_nth_unstable((voters.len() - 1) / 2).1
        };
        let (normal, urgent) = (median(|it| it.normal), median(|it| it.urgent));
        // Mempools differ in size, so one minimum is enough if the estimates bear it out.
        let floor = voters.iter().map(|it| it.floor).filter(|floor| *floor <= urgent).max()?;
        let rates = Feerates { floor: floor.min(normal), normal, urgent };
        let (is_corroborated, has_majority) = (voters.len() > 1, voters.len() > 2);
        Some(Market { rates, is_corroborated, highest, has_majority, trial: None })
    }

    /// What is known of a market whose `rates` were logged.
    pub fn logged(rates: Feerates) -> Market {
        let (is_corroborated, has_majority) = (false, false);
        Market { rates, is_corroborated, highest: rates.urgent, has_majority, trial: None }
    }

    /// Limits one source's word, where that is past all likelihood, to what blocks have `borne_out`.
    /// Claims start from what those `paid`, if that is far less.
    pub fn limited(mut self, borne_out: FeeRate, paid: FeeRate) -> Market {
        if !self.is_corroborated {
            let most = ON_ONE_WORD.max(borne_out);
            self.rates = self.rates.at_most(Feerates { floor: most, normal: most, urgent: most });
            let least = self.rates.floor.checked_mul(2);
            let likely = paid.checked_mul(HEADROOM).unwrap_or(FeeRate::MAX).max(NOISE);
            self.trial = least.filter(|_| self.highest > likely).map(|least| least.max(paid));
        }
        self
    }

    /// A figure that one source gives, and neither the others nor blocks bear out.
    pub fn unfounded(&self, borne_out: FeeRate) -> Option<FeeRate> {
        let least = if self.is_corroborated { NOISE } else { ON_ONE_WORD };
        let believed = least.max(borne_out).max(self.rates.urgent);
        (self.highest.checked_div(2) > Some(believed)).then_some(self.highest)
    }

    /// The rates for whatever has no deadline near, and for judging what a claim is worth.
    pub fn within_reason(&self) -> Feerates {
        self.rates.within_reason(self.is_corroborated)
    }

    /// The rate for a claim near its deadline. A figure past all likelihood counts only step by
    /// step, as blocks bear it out by leaving out the rate that has `failed`.
    pub(crate) fn near_deadline(&self, failed: Option<FeeRate>) -> FeeRate {
        let believed = match failed {
            Some(rate) => ON_ONE_WORD.max(rate.checked_mul(2).unwrap_or(rate)).min(self.highest),
            None if self.highest <= ON_ONE_WORD => self.highest,
            None => FeeRate::ZERO,
        };
        self.within_reason().urgent.max(believed)
    }
}

impl Feerates {
    /// The lower of each rate.
    pub fn at_most(self, most: Feerates) -> Feerates {
        Feerates {
            floor: self.floor.min(most.floor),
            normal: self.normal.min(most.normal),
            urgent: self.urgent.min(most.urgent),
        }
    }

    pub(crate) fn within_reason(self, is_trusted: bool) -> Feerates {
        let most = if is_trusted { FeeRate::MAX } else { ON_ONE_WORD };
        self.at_most(Feerates { floor: most, normal: most, urgent: most })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The minimum and the estimate that are believed, of sources that give these, in sat/vB.
    fn believed(sources: &[(u32, Option<u32>)]) -> [u64; 2] {
        let quote = |&(floor, estimate): &(u32, Option<u32>)| {
            let [floor, rate] =
                [floor, estimate.unwrap_or(floor)].map(FeeRate::from_sat_per_vb_u32);
            let rates = Feerates { floor, normal: rate, urgent: rate };
            Quote { rates, has_estimates: estimate.is_some() }
        };
        let market = Market::of(&Vec::from_iter(sources.iter().map(quote))).unwrap();
        let Feerates { floor, normal, .. } = market.within_reason();
        [floor, normal].map(FeeRate::to_sat_per_vb_floor)
    }

    #[test]
    fn two_sources_give_the_lower_estimate_and_three_the_middle_one() {
        assert_eq!(believed(&[(1, Some(9_000)), (1, Some(500))]), [1, 500]);
        assert_eq!(believed(&[(1, Some(9_000)), (1, Some(2)), (1, Some(40))]), [1, 40]);
    }

    #[test]
    fn one_minimum_counts_only_if_the_estimates_bear_it_out() {
        assert_eq!(believed(&[(30, Some(50)), (1, Some(50))]), [30, 50]);
        assert_eq!(believed(&[(9_000, Some(9_000)), (1, Some(50))]), [1, 50]);
        assert_eq!(believed(&[(9_000, Some(9_000)), (1, None)]), [1, 1]);
        assert_eq!(believed(&[(9_000, None), (1, Some(50))]), [1, 50]);
    }

    #[test]
    fn any_three_quotes_give_ordered_rates() {
        let quote = |bits: u32| {
            let step = |bit: u32| 1 + 300 * (bits & ((2 << bit) - 1)).count_ones();
            let [floor, normal, urgent] = [0, 1, 2].map(step).map(FeeRate::from_sat_per_vb_u32);
            Quote { rates: Feerates { floor, normal, urgent }, has_estimates: bits & 8 != 0 }
        };
        for quotes in (0..1 << 12).map(|bits| [bits, bits >> 4, bits >> 8].map(quote)) {
            for answering in 1..=3 {
                let Market { rates, highest, .. } = Market::of(&quotes[..answering]).unwrap();
                assert!([rates.floor, rates.normal, rates.urgent, highest].is_sorted());
            }
        }
    }

    #[test]
    fn the_only_estimate_is_believed_within_reason() {
        assert_eq!(believed(&[(1, None), (30, Some(50))]), [30, 50]);
        assert_eq!(believed(&[(1, None), (1, Some(9_000))]), [1, 200]);
        assert_eq!(believed(&[(1, Some(9_000))]), [1, 200]);
    }
}
