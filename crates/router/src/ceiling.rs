//! The ceiling on the node's funds. Only what would add a channel asks it. Forwards, claims, closes and
//! withdrawals never do.

use std::ops::Add;

use bitcoin::Amount;
use parking_lot::Mutex;
use picket_channel::Msat;

/// The ceiling, and the funds as they were last counted. All shards share one.
#[derive(Debug, Default)]
pub struct Ceiling(Mutex<Standing>);

#[derive(Debug, Default)]
struct Standing {
    most: Option<Amount>,
    lacks_copy: bool,
    risks: Vec<String>,
    counted: Option<Funds>,
    /// What has been admitted since the count under way began, which may miss it.
    admitted: Msat,
}

/// What the node has, or some part of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Funds {
    /// The wallet, our balances with the HTLCs that we have offered, and what closes still owe us.
    pub owned: Msat,
    /// What peers push to us in channels that have not confirmed. Anybody can promise that for nothing,
    /// so it stands only in the way of further gifts.
    pub expected: Msat,
}

/// Why the node takes no more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoom {
    /// The operator has not shown that the keys would outlive the hosts.
    #[error("no copy of the node's present keys has been checked; see `picket seed check --help`")]
    NoCopy,
    /// A machine is set up in a way that mainnet refuses.
    #[error("the node takes no channel, since {0}")]
    Risk(String),
    /// The first count takes a second.
    #[error("the node's funds have not been counted yet; try again")]
    Uncounted,
    /// They would be past the ceiling.
    #[error(
        "the node's funds would be {} sat, which is past its ceiling of {} sat; withdraw some, or \
         raise `funds.ceiling_sat` with `picket settings set`",
        .0.0.div_ceil(1000),
        .1.to_sat()
    )]
    Past(Msat, Amount),
}

impl Add for Funds {
    type Output = Funds;
    fn add(mut self, other: Funds) -> Funds {
        self.owned.accumulate(other.owned);
        self.expected.accumulate(other.expected);
        self
    }
}

impl Ceiling {
    /// Takes the operator's choices.
    pub fn set(&self, most: Option<Amount>, lacks_copy: bool) {
        let mut standing = self.0.lock();
        (standing.most, standing.lacks_copy) = (most, lacks_copy);
    }

    /// Takes what to do about each risk that the machines run, and that nobody has waived.
    pub fn set_risks(&self, risks: Vec<String>) {
        self.0.lock().risks = risks;
    }

    /// Replaces the funds with what `count` finds, if there is a ceiling. One thread calls it.
    pub fn recount(&self, count: impl FnOnce() -> Funds) {
        let mut standing = self.0.lock();
        standing.admitted = Msat::ZERO;
        let most = standing.most;
        let found = most.map(|_| parking_lot::MutexGuard::unlocked(&mut standing, count));
        let missed = Funds { expected: standing.admitted, ..Funds::default() };
        standing.counted = found.map(|found| found + missed);
    }

    /// Whether the node may take channels that bring it so much more.
    pub fn check(&self, more: Msat) -> Result<(), NoRoom> {
        self.0.lock().check(more)
    }

    /// The same for one that is then under way, and takes up that room.
    pub fn admit(&self, more: Msat) -> Result<(), NoRoom> {
        let mut standing = self.0.lock();
        standing.check(more)?;
        standing.take_room(more);
        Ok(())
    }

    /// The same for a peer's offer. Offers are free, so what the node owns is rounded up first, or
    /// thirty of them would show it to the satoshi.
    pub fn admit_offer(&self, push: Msat) -> Result<(), NoRoom> {
        let mut standing = self.0.lock();
        let mut rounded = push;
        rounded.accumulate(standing.rounding().filter(|_| push > Msat::ZERO).unwrap_or_default());
        standing.check(rounded)?;
        standing.take_room(push);
        Ok(())
    }
}

impl Standing {
    fn take_room(&mut self, more: Msat) {
        self.admitted.accumulate(more);
        self.counted.iter_mut().for_each(|funds| funds.expected.accumulate(more));
    }

    /// What is owned lacks so much to the next step: a power of ten, and at most 1% of the ceiling.
    fn rounding(&self) -> Option<Msat> {
        let step = 10_u64.pow((Msat::from(self.most?).0 / 100).checked_ilog10()?);
        Some(Msat((step - self.counted?.owned.0 % step) % step))
    }

    fn check(&self, more: Msat) -> Result<(), NoRoom> {
        if self.lacks_copy {
            return Err(NoRoom::NoCopy);
        }
        if let Some(risk) = self.risks.first() {
            return Err(NoRoom::Risk(risk.clone()));
        }
        let Some(most) = self.most else { return Ok(()) };
        let Funds { owned: mut total, expected } = self.counted.ok_or(NoRoom::Uncounted)?;
        if more > Msat::ZERO {
            total.accumulate(expected);
            total.accumulate(more);
        }
        if total > most.into() { Err(NoRoom::Past(total, most)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_admitted_during_a_count_keeps_its_room_until_the_next() {
        let (ceiling, nothing) = (Ceiling::default(), Funds::default);
        ceiling.set(Some(Amount::from_sat(10)), false);
        ceiling.recount(nothing);
        ceiling.recount(|| ceiling.admit(Msat(6_000)).map(|()| nothing()).unwrap());
        assert_eq!([4_000, 4_001].map(|it| ceiling.check(Msat(it)).is_ok()), [true, false]);
        ceiling.recount(nothing);
        assert_eq!(ceiling.check(Msat(10_000)), Ok(()));
    }
}
