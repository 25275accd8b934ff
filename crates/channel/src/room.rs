//! What a channel can still offer.

use crate::{Msat, Refusal};

/// Our balance and the peer's limits, less what is pending.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub(crate) least: Msat,
    /// The most that may be in flight.
    pub(crate) most: Msat,
    pub(crate) slots: usize,
    pub(crate) balance: Msat,
    pub(crate) in_flight: Msat,
}

impl Room {
    /// Whether an HTLC fits now.
    pub fn check(&self, amount: Msat) -> Result<(), Refusal> {
        if amount < self.least {
            Err(Refusal::BelowMinimum)
        } else if self.slots == 0 {
            Err(Refusal::NoSlot)
        } else if amount > self.balance {
            Err(Refusal::Balance)
        } else if self.in_flight + amount > self.most {
            Err(Refusal::InFlight)
        } else {
            Ok(())
        }
    }

    /// Whether it fits once the pending ones have ended, even if all are paid.
    pub fn could_hold(&self, amount: Msat) -> bool {
        (self.least..=self.most.min(self.balance)).contains(&amount)
    }

    /// Counts an HTLC that is to be offered.
    pub fn take(&mut self, amount: Msat) {
        self.slots = self.slots.saturating_sub(1);
        self.in_flight += amount.min(self.balance);
        self.balance = self.balance.saturating_sub(amount);
    }
}
