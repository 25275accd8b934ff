//! The active's one count of what has left. The check and the count are one step under one lock, so no
//! two callers get the same room.

use std::collections::HashSet;
use std::sync::OnceLock;

use bitcoin::{Script, ScriptBuf};
use parking_lot::Mutex;
use picket_channel::{Height, Msat};

use crate::{Policy, Tally, WINDOW_BLOCKS};

/// All shards and the chain service share one. With no policy it refuses nothing, and logs nothing.
#[derive(Default)]
pub struct Guard {
    standing: Mutex<Standing>,
    /// Appends [`Guard::charged`] to the log.
    log: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct Standing {
    policy: Option<Policy>,
    charged: Tally,
    /// The wallet's scripts, which the chain service tells each successor's guard.
    wallet: Option<HashSet<ScriptBuf>>,
    /// The node's own payments, those pending and those paid. Their shard logs both, and tells each
    /// successor's guard.
    payments: Option<(Msat, Tally)>,
}

/// What was counted, by which it can be given back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Charge(Height, Msat);

/// Why nothing was done.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The coins would go elsewhere.
    #[error("the spending policy does not allow that address; see `picket spending`")]
    Address,
    /// What it costs, and what is left.
    #[error(
        "that takes {} sat, and the spending policy has {} sat left of its limit for \
         {WINDOW_BLOCKS} blocks; see `picket spending`",
        .0.0.div_ceil(1000),
        .1.floor().to_sat()
    )]
    Limit(Msat, Msat),
    /// It lasts for a moment after a takeover.
    #[error("the spending policy has yet to learn the node's payments and addresses; try again")]
    Uncounted,
}

impl Guard {
    /// Takes what the log has, and the way to add to it.
    pub fn take_over(&self, charged: Tally, log: impl Fn() + Send + Sync + 'static) {
        self.standing.lock().charged = charged;
        self.log.get_or_init(|| Box::new(log));
    }

    /// Takes the operator's choice.
    pub fn set_policy(&self, policy: Option<Policy>) {
        self.standing.lock().policy = policy;
    }

    /// Whether there is one.
    pub fn has_policy(&self) -> bool {
        self.standing.lock().policy.is_some()
    }

    /// All but the payments.
    pub fn charged(&self) -> Tally {
        self.standing.lock().charged.clone()
    }

    /// How much of the limit is taken.
    pub fn used(&self, tip: Height) -> Msat {
        self.standing.lock().used(tip)
    }

    /// Takes more of the wallet's scripts.
    pub fn note_wallet(&self, scripts: impl IntoIterator<Item = ScriptBuf>) {
        self.standing.lock().wallet.get_or_insert_default().extend(scripts);
    }

    /// Whether a withdrawal, a close or a splice may pay `script`. It may pay the wallet.
    pub fn check_payee(&self, script: &Script) -> Result<(), Refusal> {
        let standing = self.standing.lock();
        if standing.policy.as_ref().is_none_or(|it| it.allows(script)) {
            return Ok(());
        }
        let wallet = standing.wallet.as_ref().ok_or(Refusal::Uncounted)?;
        wallet.contains(script).then_some(()).ok_or(Refusal::Address)
    }

    /// Whether there is room now. It only serves to refuse early.
    pub fn check(&self, tip: Height, amount: Msat) -> Result<(), Refusal> {
        self.standing.lock().check(tip, amount)
    }

    /// Counts `amount` if there is room, and appends that to the log. Call it before the effect is
    /// logged: the log commits in order, so a successor that has the effect has the count.
    pub fn charge(&self, tip: Height, amount: Msat) -> Result<Charge, Refusal> {
        let mut standing = self.standing.lock();
        if standing.policy.is_none() || amount == Msat::ZERO {
            return Ok(Charge::default());
        }
        standing.check(tip, amount)?;
        standing.charged.add(tip, amount);
        drop(standing);
        self.log.get().inspect(|log| log());
        Ok(Charge(tip, amount))
    }

    /// Gives back all of a charge but what was `spent`. The rest must be sure never to leave.
    pub fn refund(&self, Charge(at, amount): Charge, spent: Msat) {
        if amount > spent {
            self.standing.lock().charged.take_back(at, amount - spent);
            self.log.get().inspect(|log| log());
        }
    }

    /// Counts an HTLC of our own as pending, if there is room.
    pub fn admit_payment(&self, tip: Height, amount: Msat) -> Result<(), Refusal> {
        let mut standing = self.standing.lock();
        standing.check(tip, amount)?;
        standing.payments.iter_mut().for_each(|(pending, _)| pending.accumulate(amount));
        Ok(())
    }

    /// Takes the payments as they have been appended to the log.
    pub fn note_payments(&self, pending: Msat, paid: Tally) {
        self.standing.lock().payments = Some((pending, paid));
    }
}

impl Standing {
    fn used(&self, tip: Height) -> Msat {
        let payments = self.payments.iter();
        let payments = payments.flat_map(|(pending, paid)| paid.counted(tip).chain([*pending]));
        let mut used = Msat::ZERO;
        self.charged.counted(tip).chain(payments).for_each(|part| used.accumulate(part));
        used
    }

    fn check(&self, tip: Height, amount: Msat) -> Result<(), Refusal> {
        let Some(policy) = &self.policy else { return Ok(()) };
        self.payments.as_ref().ok_or(Refusal::Uncounted)?;
        let left = Msat(policy.limit_sat.saturating_mul(1000)).saturating_sub(self.used(tip));
        if amount > left { Err(Refusal::Limit(amount, left)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guard(limit_sat: u64) -> Guard {
        let guard = Guard::default();
        guard.set_policy(Some(Policy::new(limit_sat)));
        assert_eq!(guard.check(Height(0), Msat(1)), Err(Refusal::Uncounted));
        guard.note_payments(Msat::ZERO, Tally::default());
        guard
    }

    #[test]
    fn a_charge_counts_for_144_blocks_and_again_after_a_reorganisation() {
        let guard = guard(10);
        guard.charge(Height(1_000), Msat(6_000)).unwrap();
        let last = guard.charge(Height(1_143), Msat(4_000)).unwrap();
        guard.charge(Height(1_143), Msat(1)).unwrap_err();
        guard.refund(last, Msat(3_000));
        guard.charge(Height(1_144), Msat(1)).unwrap();
        let used = [1_144, 1_143, 900, 1_288].map(|tip| guard.used(Height(tip)).0);
        assert_eq!(used, [3_001, 9_001, 9_001, 0]);
        guard.charge(Height(1_288), Msat(u64::MAX)).unwrap_err();
    }

    #[test]
    fn callers_that_race_get_the_limit_between_them() {
        let (guard, tip, sat) = (&guard(10_000), Height(7), Msat(1_000));
        let passed: usize = std::thread::scope(|scope| {
            let take = move |caller| match caller % 2 {
                0 => guard.charge(tip, sat).is_ok(),
                _ => guard.admit_payment(tip, sat).is_ok(),
            };
            let race = |caller| scope.spawn(move || (0..5_000).filter(|_| take(caller)).count());
            [0, 1, 2, 3, 4, 5].map(race).into_iter().map(|it| it.join().unwrap()).sum()
        });
        assert_eq!(passed, 10_000);
    }
}
