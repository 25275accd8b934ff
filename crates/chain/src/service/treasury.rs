//! Payments out of the wallet, and its balance.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, TxOut};
use picket_channel::ChannelKey;
use picket_onchain::{Input, Outlay};
use tracing::error;

use super::Running;
use super::awaited::Awaited;
use super::cover::Planned;
use crate::bidder::{Allowance, Lineage, Payment};
use crate::labels::Subject;
use crate::outlook::Agreed;
use crate::state::{Attempt, Record};
use crate::{Balance, Estimate};

/// How often the shards are asked about their HTLCs.
const SIZING_PERIOD: Duration = Duration::from_secs(1);
/// Above this a rate is taken for a mistake, as by Bitcoin Core.
const MAX_RATE: FeeRate = FeeRate::from_sat_per_kwu(10_000 * 250);

/// A rate that the operator gave, if it is no mistake and a mempool with this `floor` takes it.
pub fn check_rate(rate: FeeRate, floor: FeeRate) -> Result<FeeRate> {
    let floor_sat_vb = floor.to_sat_per_vb_floor();
    ensure!(
        rate.to_sat_per_vb_ceil() >= floor_sat_vb,
        "the mempool takes nothing below {floor_sat_vb} sat/vB"
    );
    ensure!(
        rate <= MAX_RATE,
        "a fee rate may be {} sat/vB at most",
        MAX_RATE.to_sat_per_vb_floor()
    );
    Ok(rate.max(floor))
}

/// What a payment of `outputs` sends, if there can be one.
fn worth(outputs: &[TxOut]) -> Result<Amount> {
    ensure!(!outputs.is_empty(), "there is nothing to pay");
    let sum = outputs.iter().try_fold(Amount::ZERO, |sum, it| sum.checked_add(it.value));
    sum.filter(|sum| *sum <= Amount::MAX_MONEY).context("that is more than all bitcoin")
}

impl Running {
    /// `rate`, or the estimate, if a mempool would take it.
    pub(super) fn checked_rate(&self, rate: Option<FeeRate>) -> Result<FeeRate> {
        self.ensure_whole_chain()?;
        let rate = rate.unwrap_or(self.market.within_reason().normal);
        check_rate(rate, self.market.rates.floor)
    }

    /// Signs and logs a payment of `outputs`: the funding of the channel or batch `key`, or a
    /// withdrawal. Returns where each one is.
    pub(super) fn pay(
        &mut self,
        key: Option<ChannelKey>,
        outputs: &[TxOut],
        outlay: &Outlay,
    ) -> Result<Vec<OutPoint>> {
        if key.is_none() {
            self.check_payees(outputs)?;
        }
        let (attempt, fee) = self.sign_payment(key, outputs, outlay)?;
        let charge = self.charge(self.counted_fee(&attempt))?;
        self.batches.charges.extend(key.map(|key| (key, charge)));
        let tx = attempt.tx();
        let txid = tx.compute_txid();
        let vout = |output| tx.output.iter().position(|paid| paid == output).expect("it is paid");
        let outpoints = outputs.iter().map(|it| OutPoint::new(txid, vout(it) as u32)).collect();
        let lineage = Lineage::of(&self.journal.state());
        let allowance = Allowance { fee, evictions: BTreeSet::new() };
        self.journal.label(Subject::Transaction(txid), &outlay.label);
        lineage.log(&self.journal, &attempt, &BTreeSet::new(), &allowance)?;
        Ok(outpoints)
    }

    /// Signs such a payment, if it leaves the reserve. Also returns the most that it should pay.
    pub(super) fn sign_payment(
        &mut self,
        key: Option<ChannelKey>,
        outputs: &[TxOut],
        outlay: &Outlay,
    ) -> Result<(Attempt, Amount)> {
        let rate = self.checked_rate(outlay.feerate)?;
        let value = worth(outputs)?;
        let (balance, sat) = (self.balance(0), value.to_sat());
        ensure!(
            value <= balance.confirmed,
            "{sat} sat is more than the wallet's {} sat in free, confirmed coins",
            (balance.confirmed - self.leased_value()).to_sat()
        );

        let spends_all = !outlay.coins.is_empty();
        let raised_in = outlay.is_zero_conf.then_some(self.market.rates);
        let payment = Payment { spends_all, raised_in, ..self.payment(key, outputs, rate)? };
        let (attempt, fee) = payment.sign(self.coins_for(outlay)?)?;
        let channels = key.map_or(0, |_| outputs.len());
        self.check_reserve_after(Some(Planned { tx: attempt.tx(), paid: outputs, channels }))?;
        Ok((attempt, fee))
    }

    /// What a withdrawal of `outputs` would spend and pay. Nothing is signed.
    pub(crate) fn estimate(
        &mut self,
        outputs: &[TxOut],
        rate: Option<FeeRate>,
    ) -> Result<Estimate> {
        let rate = self.checked_rate(rate)?;
        worth(outputs)?;
        let (coins, _, fee) = self.payment(None, outputs, rate)?.plan(self.free_coins())?;
        Ok(Estimate { rate, fee, coins: coins.iter().map(|coin| coin.outpoint).collect() })
    }

    pub(super) fn payment<'a>(
        &mut self,
        key: Option<ChannelKey>,
        outputs: &'a [TxOut],
        rate: FeeRate,
    ) -> Result<Payment<'a>> {
        let Agreed(tip, _) = self.tip().context("the node has not reached the chain yet")?;
        for output in outputs.iter().filter(|_| key.is_none()) {
            self.journal.state().outside.check_payee(&output.script_pubkey)?;
        }
        let change = self.wallet.payout_script();
        Ok(Payment { key, outputs, rate, spends_all: false, raised_in: None, change, tip })
    }

    fn free_coins(&self) -> Vec<&Input> {
        let taken = self.taken();
        self.wallet.coins().iter().filter(|coin| !taken.contains(&coin.outpoint)).collect()
    }

    /// The chosen coins, or else all that are free.
    pub(super) fn coins_for(&self, outlay: &Outlay) -> Result<Vec<&Input>> {
        let mut coins = self.free_coins();
        coins.retain(|it| outlay.coins.is_empty() || outlay.coins.contains(&it.outpoint));
        let found = HashSet::<_>::from_iter(coins.iter().map(|it| it.outpoint));
        if let Some(other) = outlay.coins.iter().find(|it| !found.contains(it)) {
            bail!("{other} is not a free, confirmed coin of the wallet's; see `picket coins`");
        }
        Ok(coins)
    }

    /// The coins that no new payment may spend.
    pub(super) fn taken(&self) -> HashSet<OutPoint> {
        &self.reserved() | &self.leased()
    }

    pub(super) fn size_reserve(&mut self) {
        if self.sized_at.is_none_or(|at| at.elapsed() >= SIZING_PERIOD) {
            self.sized_at = Some(Instant::now());
            // A lease may have lapsed.
            self.note_leases();
            let (reserve, refused) = (self.reserve(0), self.count_refused());
            let needs = &mut *self.needs.lock();
            (needs.reserve, needs.funds, needs.refused) = (Some(reserve), self.funds, refused);
        }
    }

    pub(super) fn record_balance(&mut self, starved_claims: u32) {
        let (balance, funds) = (self.balance(starved_claims), self.cover(None));
        let before = self.journal.state().balance;
        (self.funds, self.needs.lock().funds) = (funds, funds);
        self.note_leases();
        if balance.starved_claims > before.starved_claims {
            error!(
                claims = starved_claims,
                "claims wait for a coin to pay their fees; deposit to the wallet"
            );
        }
        if balance != before {
            self.journal.record(Record::Balance(balance));
        }
    }

    pub(super) fn reserved(&self) -> HashSet<OutPoint> {
        self.journal.state().live_attempts().flat_map(|(_, attempt)| attempt.inputs()).collect()
    }

    fn balance(&self, starved_claims: u32) -> Balance {
        let (reserved, mut balance) =
            (self.reserved(), Balance { starved_claims, ..Balance::default() });
        for coin in self.wallet.coins() {
            let is_reserved = reserved.contains(&coin.outpoint);
            *if is_reserved { &mut balance.reserved } else { &mut balance.confirmed } += coin.value;
        }
        let (stranded, state) = (self.stranded_payments(), self.journal.state());
        let mempools = self.follower.mempools();
        for Awaited { attempt, put_in, unspent, .. } in self.awaited_attempts(&state, &stranded) {
            // Its coins come back once the rival confirms.
            let is_beaten = mempools.replace_parent(&attempt.package);
            balance.unconfirmed += if is_beaten { put_in } else { unspent }.into_iter().sum();
        }
        balance
    }
}
