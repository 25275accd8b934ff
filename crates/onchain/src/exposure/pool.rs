//! The room for small HTLCs that a node's channels lend each other.
//!
//! Each channel brings a share, by its size. Few are busy at once, so one may hold more than its
//! share, while the node as a whole stays within the sum of all. `journal/admission.md` has the reasons.

use std::array::from_fn;
use std::ops::{Add, Sub};

use bitcoin::{Amount, FeeRate};

use super::{BREAK_EVEN, USUAL_DIVISOR};

/// An HTLC can be held for two weeks, into a spike. Each rate, with its divisor.
const SPIKES: [(FeeRate, u64); 2] =
    [(FeeRate::from_sat_per_kwu(100 * 250), 100), (FeeRate::from_sat_per_kwu(400 * 250), 25)];
/// However small the channel, its share is so many of the largest such HTLCs. Taking them costs the
/// peer a channel's opening and close, which is most of their value.
const LEAST_SHARE: u64 = 2;
/// By borrowing it may risk, at each fee rate, what so many slots would. Eclair and Core Lightning
/// have them. One sum for a class would let in more of the smaller ones, which a lesser spike takes.
pub(super) const WITH_A_LOAN: u64 = 30;
/// This part of all shares is lent, so that borrowers leave the others theirs.
const LENT_DIVISOR: u64 = 16;

/// The HTLCs that are too small to claim at one fee rate.
#[derive(Clone, Copy)]
pub(super) struct Class {
    pub threshold: Amount,
    divisor: u64,
}

impl Class {
    /// At the `going` rate, and in each spike.
    pub fn all(going: FeeRate) -> [Class; 3] {
        [(going, USUAL_DIVISOR), SPIKES[0], SPIKES[1]]
            .map(|(rate, divisor)| Class { threshold: rate * BREAK_EVEN, divisor })
    }

    pub fn share(self, capacity: Amount) -> Amount {
        (capacity / self.divisor).max(self.threshold * LEAST_SHARE)
    }
}

/// A sum for each class of small HTLCs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sums([Amount; 3]);

impl Sums {
    /// What a channel brings to the pool.
    pub fn share(capacity: Amount, going: FeeRate) -> Sums {
        Sums(Class::all(going).map(|class| class.share(capacity)))
    }

    pub(super) fn of(htlcs: &[Amount], going: FeeRate) -> Sums {
        let sum = |class: Class| htlcs.iter().copied().filter(|it| *it < class.threshold).sum();
        Sums(Class::all(going).map(sum))
    }

    pub(super) fn beyond(self, other: Sums) -> Sums {
        Sums(from_fn(|at| self.0[at].checked_sub(other.0[at]).unwrap_or_default()))
    }
}

impl Add for Sums {
    type Output = Sums;

    fn add(self, other: Sums) -> Sums {
        Sums(from_fn(|at| self.0[at] + other.0[at]))
    }
}

impl Sub for Sums {
    type Output = Sums;

    fn sub(self, other: Sums) -> Sums {
        Sums(from_fn(|at| self.0[at] - other.0[at]))
    }
}

/// One direction of the whole node, as it would be with one more HTLC.
pub(super) struct Pool {
    /// Of the channels that are open.
    pub shares: Sums,
    pub held: Sums,
    pub borrowed: Sums,
    /// The part of what is lent that the HTLC's sender may use up.
    pub percent: u8,
}

impl Pool {
    /// Whether that HTLC may be of `amount`, and leave its channel with this `loan`.
    pub fn bears(&self, amount: Amount, loan: Sums, going: FeeRate) -> bool {
        let mut classes = Class::all(going).into_iter().enumerate();
        classes.all(|(at, Class { threshold, .. })| {
            // Even the smallest node can lend to two channels at once.
            let lent = (self.shares.0[at] / LENT_DIVISOR).max(threshold * WITH_A_LOAN * 2);
            // A rise of the rate can make any sum small. What no loan allowed costs no other its share.
            let unlent = self.borrowed.0[at].checked_sub(lent).unwrap_or_default();
            amount >= threshold
                || self.held.0[at] - unlent <= self.shares.0[at].max(lent * 2)
                    && (loan.0[at] == Amount::ZERO
                        || self.borrowed.0[at] <= lent * self.percent.into() / 100)
        })
    }
}
