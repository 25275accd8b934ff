//! The units of a run.

use derive_more::{Add, AddAssign, Sub, SubAssign};

/// A time in seconds. A moment counts from the start of the load, so set-up is below zero.
pub type Seconds = f64;

/// An amount in thousandths of a satoshi.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Add, AddAssign, Sub, SubAssign,
)]
pub struct Msat(pub u64);

impl Msat {
    /// A whole number of satoshis.
    pub const fn from_sat(sat: u64) -> Self {
        Self(sat * 1_000)
    }

    pub(crate) fn sat(self) -> u64 {
        self.0 / 1_000
    }

    pub(crate) fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

/// A stretch of time, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub(crate) struct Span {
    pub from: Seconds,
    pub until: Seconds,
}

impl Span {
    pub fn new(from: Seconds, until: Seconds) -> Self {
        Self { from, until }
    }

    pub fn length(self) -> Seconds {
        self.until - self.from
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.from <= other.until && other.from <= self.until
    }

    /// The length of the overlap.
    pub fn shared_with(self, other: Self) -> Seconds {
        (self.until.min(other.until) - self.from.max(other.from)).max(0.0)
    }

    /// What is left before `other` and after it.
    pub fn without(self, other: Self) -> impl Iterator<Item = Self> {
        let before = Self::new(self.from, self.until.min(other.from));
        let after = Self::new(self.from.max(other.until), self.until);
        [before, after].into_iter().filter(|part| part.length() > 0.0)
    }

    pub fn contains(self, moment: Seconds) -> bool {
        self.from <= moment && moment <= self.until
    }
}
