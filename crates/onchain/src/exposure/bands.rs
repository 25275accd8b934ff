//! One channel's own limits on dust and on HTLCs that are too small to claim.

use std::ops::Range;

use bitcoin::{Amount, FeeRate};
use picket_channel::{Limits, Msat};

use super::pool::{Class, WITH_A_LOAN};
use super::{Lack, Shape};

/// The HTLCs of these `sizes` may add up to `budget`.
#[derive(Clone)]
struct Band {
    sizes: Range<Amount>,
    budget: Msat,
    held: Msat,
    /// Past the budget, those up to each size may add up to so many of that size.
    places: u64,
    lack: Lack,
}

impl Band {
    /// Whether `amount` fits beside the `pending` HTLCs of all bands, which are in rising order.
    ///
    /// A fee rate takes all HTLCs up to some size, so each size from this one up is a case of its own.
    fn fits(&self, amount: Msat, pending: &[Msat]) -> bool {
        let (smaller, larger) = pending.split_at(pending.partition_point(|it| *it <= amount));
        let is_ours = |it: &&Msat| self.sizes.contains(&it.floor());
        let is_within_places = || {
            let mut lost: Msat = smaller.iter().filter(is_ours).copied().sum();
            std::iter::once(&amount).chain(larger).take_while(is_ours).all(|size| {
                lost += *size;
                lost <= self.budget || lost.0 <= size.0.saturating_mul(self.places)
            })
        };
        self.held + amount <= self.budget || self.places > 0 && is_within_places()
    }
}

/// One channel's own limits in one direction, and what it holds under each.
#[derive(Clone)]
pub struct Bands {
    all: [Band; 5],
    /// In rising order.
    pending: Vec<Msat>,
}

impl Bands {
    /// For a channel with no HTLC, at the `going` fee rate.
    ///
    /// Each direction has half of the bound on dust. With one shared sum, dust that has come in could
    /// take all of it, here or at a neighbour, and wait for dust that finds no room to go out.
    /// An HTLC of over half goes only alone.
    pub fn new(shape: Shape, limits: &Limits, going: FeeRate) -> Self {
        let Shape { capacity, dust_limit, most_dust } = shape;
        let band =
            |sizes, budget, places, lack| Band { sizes, budget, held: Msat::ZERO, places, lack };
        let [usual, spike, worst] = Class::all(going).map(|class| {
            let (budget, places) = match limits.max_unclaimable_sat {
                Some(sat) => (Amount::from_sat(sat), 0),
                None => (class.share(capacity), WITH_A_LOAN),
            };
            band(dust_limit..class.threshold, budget.into(), places, Lack::Room)
        });
        let dust = band(Amount::ZERO..dust_limit, most_dust, 0, Lack::Dust);
        let half = Band { budget: Msat(dust.budget.0 / 2), places: 1, ..dust.clone() };
        Self { all: [dust, half, usual, spike, worst], pending: Vec::new() }
    }

    /// So many `percent` of each limit, with nothing held. One HTLC always fits.
    pub fn part(&self, percent: u8) -> Self {
        let part = |whole: u64| (u128::from(whole) * u128::from(percent) / 100) as u64;
        let all = self.all.clone().map(|band| Band {
            budget: Msat(part(band.budget.0)),
            places: part(band.places).max(1),
            held: Msat::ZERO,
            ..band
        });
        Self { all, pending: Vec::new() }
    }

    /// Counts a pending HTLC.
    pub fn add(&mut self, amount: Msat) {
        for band in self.all.iter_mut().filter(|band| band.sizes.contains(&amount.floor())) {
            band.held += amount;
        }
        self.pending.insert(self.pending.partition_point(|it| *it <= amount), amount);
    }

    /// Counts the `opposite` HTLCs' dust towards the whole bound. That matters only if it is past its
    /// half, as one large HTLC is, or dust from before the bound was lowered.
    pub fn add_opposite(&mut self, opposite: impl IntoIterator<Item = Msat>) {
        let [dust, ..] = &mut self.all;
        dust.held += opposite.into_iter().filter(|it| dust.sizes.contains(&it.floor())).sum();
    }

    /// Whether one more HTLC fits.
    pub fn check(&self, amount: Msat) -> Result<(), Lack> {
        let full = self.of(amount).find(|it| !it.fits(amount, &self.pending));
        full.map_or(Ok(()), |it| Err(it.lack))
    }

    /// Whether it would fit only on loan from the pool.
    pub fn needs_loan(&self, amount: Msat) -> bool {
        self.of(amount).any(|it| it.lack == Lack::Room && it.held + amount > it.budget)
    }

    /// Whether it is dust that would take this direction past half of its room, beside other dust.
    pub fn crowds_dust(&self, amount: Msat) -> bool {
        let [_, Band { sizes, held, budget, .. }, ..] = &self.all;
        sizes.contains(&amount.floor()) && *held > Msat::ZERO && (*held + amount).0 > budget.0 / 2
    }

    /// The amounts of dust for which there is no room.
    pub fn excluded_dust(&self) -> Range<Msat> {
        let [dust, half, ..] = &self.all;
        let bounds = std::iter::once(dust).chain((half.held > Msat::ZERO).then_some(half));
        let room = bounds.map(|band| band.budget.saturating_sub(band.held)).min();
        room.unwrap_or_default() + Msat(1)..dust.sizes.end.into()
    }

    /// Whether it would fit once all others had ended.
    pub fn could_hold(&self, amount: Msat) -> bool {
        self.of(amount).all(|band| amount <= band.budget || band.places > 0)
    }

    fn of(&self, amount: Msat) -> impl Iterator<Item = &Band> {
        self.all.iter().filter(move |band| band.sizes.contains(&amount.floor()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bands(capacity_sat: u64, sat_vb: u64) -> Bands {
        let [capacity, dust_limit] = [capacity_sat, 546].map(Amount::from_sat);
        let shape = Shape { capacity, dust_limit, most_dust: Msat::ZERO };
        Bands::new(shape, &Limits::default(), FeeRate::from_sat_per_kwu(sat_vb * 250))
    }

    /// Those of the amounts that fit, taken in turn.
    fn fill(mut bands: Bands, sats: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut take = |amount| bands.check(amount).map(|()| bands.add(amount)).is_ok();
        sats.filter(|sat| take(Msat(sat * 1000))).collect()
    }

    #[test]
    fn a_loan_takes_far_more_than_thirty_htlcs_of_mixed_sizes() {
        let mixed = [1_000, 2_000, 4_000, 8_000, 16_000, 32_000].into_iter().cycle().take(90);
        assert_eq!(fill(bands(25_000_000, 1), mixed).len(), 90);
    }

    #[test]
    fn no_fee_rate_takes_more_than_the_share_or_than_it_would_from_thirty_slots() {
        // Evenly over a range of powers of two, and in no order.
        let spread = |at: u64, from: f64, to: f64| {
            (from + (to - from) * (at as f64 * std::f64::consts::E).fract()).exp2() as u64
        };
        for round in 0..300 {
            let (capacity, going) = (spread(round, 19.0, 28.0), 1 + round / 4);
            let mut offers = Vec::from_iter((round..round + 1_000).map(|at| spread(at, 9.1, 18.0)));
            match round % 3 {
                0 => offers.sort(),
                1 => offers.sort_by_key(|sat| std::cmp::Reverse(*sat)),
                _ => {}
            }
            let held = fill(bands(capacity, going), offers.into_iter());
            for sat_vb in 1..=400 {
                let classes = [(going, 400), (100, 100), (400, 25)];
                let (top, divisor) = classes.into_iter().find(|(top, _)| sat_vb <= *top).unwrap();
                let share = (capacity / divisor).max(2 * 370 * top);
                let lost: u64 = held.iter().filter(|sat| **sat < 370 * sat_vb).sum();
                assert!(lost <= share.max(30 * 370 * sat_vb), "round {round}, {sat_vb} sat/vB");
            }
        }
    }
}
