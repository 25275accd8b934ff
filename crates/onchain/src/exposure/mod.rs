//! How much a channel may have pending, one way, that the node could not claim on chain.
//!
//! That is dust, an HTLC worth less than the fee of its claim, and one whose claim the wallet cannot
//! pay for. A close gives the first to miners, and a peer can take the others once they expire.
//! `journal/unclaimable-htlcs.md` has the reasons for the figures.

mod bands;
mod pool;

use std::ops::{Add, Sub};

use bitcoin::{Amount, Weight};
use picket_channel::{Limits, Msat, Terms};

pub use self::bands::Bands;
use self::pool::Pool;
pub use self::pool::Sums;
use crate::{Feerates, View, reserve};

/// An HTLC below the fee for this is not claimed: a transaction of its own with a coin and change
/// may cost three quarters of it.
pub(crate) const BREAK_EVEN: Weight = Weight::from_wu(1_480);
/// At the going rate, the capacity is divided by this.
const USUAL_DIVISOR: u64 = 400;

/// Pending HTLCs, as the whole node counts them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Burden {
    /// Their value.
    pub value: Amount,
    /// What enforcing them costs in a spike.
    pub fees: Amount,
    /// Those that are too small to claim.
    small: Sums,
    /// The part of that which is past their channels' shares.
    borrowed: Sums,
}

impl Burden {
    /// Of the HTLCs in one direction of a channel with this `capacity`.
    pub fn of(htlcs: &[Amount], capacity: Amount, rates: &Feerates) -> Burden {
        let (value, spike) = (htlcs.iter().copied().sum(), reserve::least_rate(rates));
        let fees: Amount = htlcs.iter().map(|amount| reserve::for_htlc(*amount, spike)).sum();
        let small = Sums::of(htlcs, rates.normal);
        let borrowed = small.beyond(Sums::share(capacity, rates.normal));
        Burden { value, fees: fees + reserve::for_close(value, spike), small, borrowed }
    }
}

impl Add for Burden {
    type Output = Burden;

    fn add(self, other: Burden) -> Burden {
        Burden {
            value: self.value + other.value,
            fees: self.fees + other.fees,
            small: self.small + other.small,
            borrowed: self.borrowed + other.borrowed,
        }
    }
}

impl Sub for Burden {
    type Output = Burden;

    fn sub(self, other: Burden) -> Burden {
        Burden {
            value: self.value - other.value,
            fees: self.fees - other.fees,
            small: self.small - other.small,
            borrowed: self.borrowed - other.borrowed,
        }
    }
}

/// What the whole node may have pending in one direction. Either limit suffices.
#[derive(Clone, Copy)]
pub struct Cover {
    /// This direction's half of the wallet. With one shared sum, incoming HTLCs could take all of
    /// it and wait for outgoing ones that find none.
    pub funds: Amount,
    /// Whatever the wallet holds.
    pub undefended: Amount,
}

impl Cover {
    /// As the wallet is now.
    pub fn new(limits: &Limits, chain: &View) -> Cover {
        Cover { funds: chain.wallet / 2, undefended: limits.undefended() }
    }

    /// Whether the node may have this burden.
    pub fn bears(&self, total: Burden) -> bool {
        total.fees <= self.funds || total.value <= self.undefended
    }
}

/// Why an HTLC has to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// The channel holds its fill of dust.
    Dust,
    /// It holds its fill of HTLCs that are too small to claim.
    Room,
    /// The node has no more room for those, or none to lend.
    Pool,
    /// The wallet could not pay to claim it.
    Funds,
}

/// What a channel's limits depend on.
#[derive(Clone, Copy, Default)]
pub struct Shape {
    capacity: Amount,
    dust_limit: Amount,
    most_dust: Msat,
}

impl Shape {
    /// Of a channel with these terms and this capacity.
    pub fn of(terms: &Terms, capacity: Amount, limits: &Limits) -> Self {
        let most_dust = limits.dust_htlcs_for(terms, capacity);
        Self { capacity, dust_limit: terms.dust_limit(), most_dust }
    }
}

/// What one channel holds in one direction, and may hold beside the node's other channels.
#[derive(Clone)]
pub struct Exposure {
    /// Its own limits.
    pub bands: Bands,
    shape: Shape,
    htlcs: Vec<Amount>,
    rates: Feerates,
    cover: Cover,
    /// A sum that the operator has set is each channel's own.
    is_pooled: bool,
}

impl Exposure {
    /// For a channel with no HTLC.
    pub fn new(shape: Shape, limits: &Limits, chain: &View) -> Self {
        Self {
            bands: Bands::new(shape, limits, chain.feerates.normal),
            shape,
            htlcs: Vec::new(),
            rates: chain.feerates,
            cover: Cover::new(limits, chain),
            is_pooled: limits.max_unclaimable_sat.is_none(),
        }
    }

    /// Counts a pending HTLC.
    pub fn add(&mut self, amount: Msat) {
        self.bands.add(amount);
        self.htlcs.extend(self.output(amount));
    }

    fn output(&self, amount: Msat) -> Option<Amount> {
        Some(amount.floor()).filter(|value| *value >= self.shape.dust_limit)
    }

    /// This channel's part of the node's burden.
    pub fn burden(&self) -> Burden {
        Burden::of(&self.htlcs, self.shape.capacity, &self.rates)
    }

    /// The channel's.
    pub fn capacity(&self) -> Amount {
        self.shape.capacity
    }

    /// The HTLCs that make its burden.
    pub fn htlcs(&self) -> &[Amount] {
        &self.htlcs
    }

    /// Those, with one more of `amount` unless that is dust.
    pub fn htlcs_with(&self, amount: Msat) -> Vec<Amount> {
        self.htlcs.iter().copied().chain(self.output(amount)).collect()
    }

    /// Whether one more HTLC may be added, while the node's `other` channels have their burden, and
    /// all that are open bring these `shares`. Its sender may use up so many `percent` of all loans.
    pub fn check(
        &self,
        amount: Msat,
        other: Burden,
        shares: Sums,
        percent: u8,
    ) -> Result<(), Lack> {
        self.bands.check(amount)?;
        let Some(output) = self.output(amount) else { return Ok(()) };
        let own = Burden::of(&self.htlcs_with(amount), self.shape.capacity, &self.rates);
        let total @ Burden { small: held, borrowed, .. } = own + other;
        let pool = Pool { shares, held, borrowed, percent };
        if self.is_pooled && !pool.bears(output, own.borrowed, self.rates.normal) {
            return Err(Lack::Pool);
        }
        // The channel's own allowance keeps one that ties up the wallet from stopping all others.
        let is_allowed =
            own.value <= self.shape.capacity / USUAL_DIVISOR || self.cover.bears(total);
        is_allowed.then_some(()).ok_or(Lack::Funds)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::FeeRate;
    use bitcoin::hashes::Hash;

    use super::*;

    fn exposure(capacity_sat: u64, sat_vb: u64, wallet: Amount) -> Exposure {
        let rate = FeeRate::from_sat_per_kwu(sat_vb * 250);
        let chain = View {
            height: picket_channel::Height(0),
            hash: Hash::all_zeros(),
            feerates: Feerates { normal: rate, urgent: rate, ..Feerates::default() },
            close_script: Default::default(),
            wallet,
            is_corroborated: true,
            may_lag_far: false,
            has_estimates: true,
            is_fresh: true,
        };
        let [capacity, dust_limit] = [capacity_sat, 546].map(Amount::from_sat);
        Exposure::new(
            Shape { capacity, dust_limit, most_dust: Msat(1_000_000) },
            &Limits::default(),
            &chain,
        )
    }

    /// The value of as many HTLCs of `sat` as fit.
    fn fill(mut exposure: Exposure, sat: u64, other: Burden) -> u64 {
        for _ in 0..483 {
            if exposure
                .check(
                    Msat(sat * 1000),
                    other,
                    Sums::share(Amount::from_int_btc(900), FeeRate::ZERO),
                    100,
                )
                .is_ok()
            {
                exposure.add(Msat(sat * 1000));
            }
        }
        exposure.burden().value.to_sat()
    }

    #[test]
    fn small_htlcs_fill_thirty_slots_worth_or_with_the_pool_lent_out_their_channels_share() {
        let lent_out = Sums::share(Amount::from_int_btc(60), FeeRate::ZERO);
        let lent_out = Burden { small: lent_out, borrowed: lent_out, ..Burden::default() };
        for (capacity, sat_vb, sat, expected) in [
            (25_000_000, 20, 7_000, [210_000, 56_000]),
            (25_000_000, 1, 7_000, [245_000; 2]),
            (25_000_000, 1, 100_000, [3_000_000, 1_000_000]),
            (25_000_000, 1, 148_000, [483 * 148_000; 2]),
            (500_000_000, 1, 30_000, [4_980_000; 2]),
            (500_000, 20, 7_399, [221_970, 14_798]),
        ] {
            let exposure = exposure(capacity, sat_vb, Amount::ONE_BTC);
            let filled = [Burden::default(), lent_out].map(|it| fill(exposure.clone(), sat, it));
            assert_eq!(filled, expected);
        }
    }

    #[test]
    fn past_the_highest_spike_the_going_rate_decides_what_is_small() {
        let lent_out = Sums::share(Amount::from_int_btc(90), FeeRate::ZERO);
        let lent_out = Burden { small: lent_out, borrowed: lent_out, ..Burden::default() };
        let filled = |other| fill(exposure(500_000, 1_000, Amount::ONE_BTC), 200_000, other);
        assert_eq!([Burden::default(), lent_out].map(filled), [30 * 200_000, 600_000]);
    }

    /// Every peer of a node with 4,000 channels and 900 BTC holds all that it can.
    #[test]
    fn loans_never_take_a_large_node_past_the_sum_of_its_channels_shares() {
        let capacities = (0..4_000).map(|at| [1, 2, 5, 10, 20, 97][at % 6] * 1_000_000);
        let going = FeeRate::from_sat_per_kwu(250);
        let share = |sum, sat| sum + Sums::share(Amount::from_sat(sat), going);
        let shares = capacities.clone().fold(Sums::default(), share);
        for (threshold, divisor) in [(37_000, 100), (148_000, 25)] {
            let (mut other, amount) = (Burden::default(), Msat((threshold - 1) * 1000));
            let mut bound = 0;
            for (at, capacity) in capacities.clone().enumerate() {
                let mut channel = exposure(capacity, 1, Amount::from_int_btc(100));
                while channel.check(amount, other, shares, 100).is_ok() {
                    channel.add(amount);
                }
                let held = channel.burden().value.to_sat();
                let own = (capacity / divisor).max(2 * threshold);
                assert!(held <= own.max(30 * threshold));
                assert!(held + threshold > own || at > 3_700, "channel {at} lost its share");
                (other, bound) = (other + channel.burden(), bound + own);
            }
            assert!((bound * 9 / 10..=bound).contains(&other.value.to_sat()), "{other:?}");
        }
    }

    #[test]
    fn dust_of_over_half_the_bound_goes_alone_and_within_the_whole() {
        let empty = exposure(500_000, 1, Amount::ZERO).bands;
        let (mut same_way, mut other_way) = (empty.clone(), empty.clone());
        same_way.add(Msat(1));
        other_way.add_opposite([Msat(480_001)]);
        let verdicts = [empty, same_way, other_way].map(|bands| bands.check(Msat(520_000)));
        assert_eq!(verdicts, [Ok(()), Err(Lack::Dust), Err(Lack::Dust)]);
    }

    #[test]
    fn the_least_reserve_pays_for_one_forward_of_any_size() {
        let reserve = reserve::least(2, reserve::rate(&Feerates::default()));
        let exposure = exposure(100_000_000, 1, reserve);
        assert_eq!(fill(exposure, 40_000_000, Burden::default()), 40_000_000);
    }

    #[test]
    fn what_is_named_for_a_peak_covers_it_however_it_is_spread_and_no_more() {
        for (forwards, channels) in [(12, 1), (12, 4), (12, 12)] {
            let wallet =
                reserve::for_peak(forwards, channels, reserve::least_rate(&Feerates::default()));
            let mut all = vec![exposure(100_000_000, 1, wallet); channels as usize];
            let (amount, mut admitted) = (Msat(2_000_000_000), 0);
            for at in (0..channels as usize).cycle().take(20) {
                let total = all.iter().fold(Burden::default(), |sum, it| sum + it.burden());
                if all[at].check(amount, total - all[at].burden(), Sums::default(), 100).is_ok() {
                    all[at].add(amount);
                    admitted += 1;
                }
            }
            assert_eq!(admitted, forwards);
        }
    }

    #[test]
    fn an_empty_wallet_leaves_the_node_one_allowance_and_each_channel_a_small_one() {
        let exposure = exposure(100_000_000, 1, Amount::ZERO);
        assert_eq!(fill(exposure.clone(), 200_000, Burden::default()), 1_000_000);
        let other = Burden { value: Amount::ONE_BTC, fees: Amount::ONE_BTC, ..Burden::default() };
        assert_eq!(fill(exposure, 200_000, other), 200_000);
    }
}
