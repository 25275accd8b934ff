//! What each limit has cost.

use std::time::Duration;

use picket_channel::Msat;

use super::REPORTED_FOR;

/// The forwards that one limit has refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// How many.
    pub forwards: u64,
    /// The fees that they offered, which are whatever their payers wrote.
    pub fees: Msat,
    /// When the last was, in time online.
    last_at: Duration,
}

/// The forwards that went on after one limit had held them up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delays {
    /// How many.
    pub forwards: u64,
    /// Their time in that limit's line, in all.
    pub waited: Duration,
}

impl Delays {
    /// Adds `more` to these.
    pub fn add(&mut self, more: Self) {
        self.forwards += more.forwards;
        self.waited += more.waited;
    }
}

impl Losses {
    pub(crate) fn one(fee: Msat, now: Duration) -> Self {
        Self { forwards: 1, fees: fee, last_at: now }
    }

    /// Adds `more` to these.
    pub fn add(&mut self, more: Self) {
        self.forwards += more.forwards;
        self.fees = Msat(self.fees.0.saturating_add(more.fees.0));
        self.last_at = self.last_at.max(more.last_at);
    }

    pub(crate) fn are_recent(&self, now: Duration) -> bool {
        now < self.last_at + REPORTED_FOR
    }
}
