//! Amounts, heights, fee rates and commitment numbers, as distinct types.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use bitcoin::{Amount, SignedAmount};
use serde::{Deserialize, Serialize};

macro_rules! unit {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

unit!(
    /// An amount in thousandths of a satoshi. Whole satoshis are [`bitcoin::Amount`].
    Msat(u64), "{} msat"
);
unit!(
    /// A block height.
    Height(u32), "{}"
);
unit!(
    /// A fee rate in satoshis per 1,000 weight units.
    Feerate(u32), "{} sat/kw"
);
unit!(
    /// Counts one side's commitment transactions, from 0 for the one signed at funding.
    CommitmentNumber(u64), "{}"
);

impl Msat {
    /// Nothing.
    pub const ZERO: Msat = Msat(0);

    /// The whole satoshis in this amount.
    pub const fn floor(self) -> Amount {
        Amount::from_sat(self.0 / 1000)
    }

    /// Adds to a running total, which a peer could otherwise overflow by paying back and forth.
    pub const fn accumulate(&mut self, amount: Msat) {
        self.0 = self.0.saturating_add(amount.0);
    }

    /// This amount after a splice has added `change`, or zero if that takes more than there is.
    pub(crate) fn changed(self, change: SignedAmount) -> Msat {
        Msat(self.0.saturating_add_signed(change.to_sat().saturating_mul(1000)))
    }

    /// The difference, or zero if `other` is larger.
    pub const fn saturating_sub(self, other: Msat) -> Msat {
        Msat(self.0.saturating_sub(other.0))
    }
}

impl From<Amount> for Msat {
    fn from(amount: Amount) -> Msat {
        Msat(amount.to_sat() * 1000)
    }
}

impl Add for Msat {
    type Output = Msat;
    fn add(self, other: Msat) -> Msat {
        Msat(self.0 + other.0)
    }
}

impl Sub for Msat {
    type Output = Msat;
    fn sub(self, other: Msat) -> Msat {
        Msat(self.0 - other.0)
    }
}

impl AddAssign for Msat {
    fn add_assign(&mut self, other: Msat) {
        self.0 += other.0;
    }
}

impl SubAssign for Msat {
    fn sub_assign(&mut self, other: Msat) {
        self.0 -= other.0;
    }
}

impl Sum for Msat {
    fn sum<I: Iterator<Item = Msat>>(amounts: I) -> Msat {
        amounts.fold(Msat::ZERO, Add::add)
    }
}

impl Height {
    /// The height `blocks` later.
    pub const fn plus(self, blocks: u32) -> Height {
        Height(self.0.saturating_add(blocks))
    }
}

impl Feerate {
    /// The lowest rate that Bitcoin Core relays by default, after rounding.
    pub const FLOOR: Feerate = Feerate(253);

    /// The fee for `weight` weight units, rounded down as in BOLT 3.
    pub const fn fee(self, weight: u64) -> Amount {
        Amount::from_sat(self.0 as u64 * weight / 1000)
    }
}

impl CommitmentNumber {
    /// The last number that the 48 bits in a commitment transaction can hold.
    pub const MAX: CommitmentNumber = CommitmentNumber((1 << 48) - 1);

    /// The following commitment's number.
    pub const fn next(self) -> CommitmentNumber {
        CommitmentNumber(self.0 + 1)
    }

    /// BOLT 3's index of this commitment's secret, which counts down.
    pub const fn secret_index(self) -> u64 {
        Self::MAX.0 - self.0
    }
}
