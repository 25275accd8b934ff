//! Builds a funding or a withdrawal, from as few coins as will do.

use std::cmp::Reverse;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::absolute::LockTime;
use bitcoin::transaction::{InputWeightPrediction, predict_weight};
use bitcoin::{Amount, FeeRate, ScriptBuf, TxOut, Weight};
use picket_channel::{ChannelKey, Height};
use picket_onchain::reserve::{self, MOST_COINS_TO_RAISE};
use picket_onchain::{Claim, Feerates, Input};
use rand::seq::SliceRandom;

use super::billed;
use crate::state::Attempt;

/// The standard limit, less room for a child.
const MAX_WEIGHT: Weight = Weight::from_wu(360_000);
/// Enough for a child to pay all that it may for a small payment.
const AMPLE_CHANGE: Amount = Amount::from_sat(100_000);

/// A payment that has no coins yet.
pub(crate) struct Payment<'a> {
    /// The channel or batch that it funds.
    pub key: Option<ChannelKey>,
    pub outputs: &'a [TxOut],
    pub rate: FeeRate,
    /// Whether the operator has chosen its coins, so that it spends all that it is given.
    pub spends_all: bool,
    /// The market in whose spike its change must be able to raise it, if HTLCs will wait for it.
    pub raised_in: Option<Feerates>,
    pub change: ScriptBuf,
    /// Its lock time, which later tells how long it has waited.
    pub tip: Height,
}

impl Payment<'_> {
    /// Those of `coins` that it would spend, its change, and its fee.
    pub fn plan<'a>(
        &self,
        coins: Vec<&'a Input>,
    ) -> Result<(Vec<&'a Input>, Option<Amount>, Amount)> {
        for output in self.outputs {
            let least = output.script_pubkey.minimal_non_dust();
            ensure!(
                output.value >= least,
                "that address takes no less than {} sat",
                least.to_sat()
            );
        }
        let coins = if self.spends_all { self.check_chosen(coins)? } else { self.select(coins)? };
        let spare = coins.iter().map(|coin| coin.value).sum::<Amount>() - self.value();
        let fee = self.rate * self.weight(coins.len(), true);
        let change = spare.checked_sub(fee).filter(|change| *change >= self.dust());
        Ok((coins, change, spare - change.unwrap_or_default()))
    }

    /// Signs it with some of `coins`. Also returns the most that it should pay.
    pub fn sign(&self, coins: Vec<&Input>) -> Result<(Attempt, Amount)> {
        let (coins, change, paid) = self.plan(coins)?;
        let fee = self.rate * self.weight(coins.len(), true);
        let mut outputs = self.outputs.to_vec();
        outputs.extend(change.map(|value| TxOut { value, script_pubkey: self.change.clone() }));
        outputs.shuffle(&mut rand::rng());
        let lock_time = LockTime::from_consensus(self.tip.0);
        let tx = Claim { lock_time, ..Claim::sweep(Vec::new(), fee) }.transaction(&coins, outputs);
        Ok((
            Attempt { key: self.key, package: vec![tx], fee: paid, bid: None, ended: None },
            fee + self.dust(),
        ))
    }

    /// What `coins` bring after the fee, if they are all spent and leave at least this `change`.
    pub fn yield_of(&self, coins: &[&Input], change: Option<Amount>) -> Result<Amount> {
        let change = change.max(self.needed_change(coins.len())?).map(|it| it.max(self.dust()));
        let weight = self.weight(coins.len(), change.is_some());
        ensure!(
            weight <= MAX_WEIGHT,
            "{} coins are too many for a transaction to be relayed; choose fewer, or give an amount",
            coins.len()
        );
        let total: Amount = coins.iter().map(|coin| coin.value).sum();
        Ok(total.checked_sub(self.rate * weight + change.unwrap_or_default()).unwrap_or_default())
    }

    /// What [raising](reserve::for_raising) it would cost, with so many coins and with change.
    pub fn cost_of_raising(&self, coins: usize, market: &Feerates) -> Option<Amount> {
        let fee = self.rate * self.weight(coins, true);
        reserve::for_raising_shape(coins, self.scripts(true), fee, market)
    }

    /// The change that it cannot do without.
    fn needed_change(&self, coins: usize) -> Result<Option<Amount>> {
        let Some(market) = &self.raised_in else { return Ok(None) };
        let cost = self.cost_of_raising(coins, market).with_context(|| {
            format!(
                "a zero-conf funding must stay cheap to raise, so it takes {MOST_COINS_TO_RAISE} \
                 coins at most; open a smaller channel, or merge coins first"
            )
        })?;
        Ok(Some(cost + self.dust()))
    }

    fn check_chosen<'a>(&self, coins: Vec<&'a Input>) -> Result<Vec<&'a Input>> {
        let most = self.yield_of(&coins, None)?;
        let costs = self.costs();
        ensure!(
            self.value() <= most,
            "after {costs} the chosen coins come to {} sat",
            most.to_sat()
        );
        Ok(coins)
    }

    /// The smallest coin that leaves ample change, so that larger ones stay free, or else the largest.
    fn select<'a>(&self, mut coins: Vec<&'a Input>) -> Result<Vec<&'a Input>> {
        coins.retain(|coin| reserve::once_spent(coin.value, self.rate) > Amount::ZERO);
        coins.sort_unstable_by_key(|coin| (Reverse(coin.value), coin.outpoint));
        let change = self.needed_change(1)?.unwrap_or_default().max(AMPLE_CHANGE);
        let ample = self.value() + self.rate * self.weight(1, true) + change;
        if let Some(coin) = coins.iter().rfind(|coin| coin.value >= ample) {
            return Ok(vec![coin]);
        }
        let (mut total, mut most) = (Amount::ZERO, Amount::ZERO);
        for (count, coin) in (1..).zip(&coins) {
            ensure!(
                self.weight(count, true) <= MAX_WEIGHT,
                "that takes too many coins for a transaction to be relayed; one can carry {} sat at most",
                most.to_sat()
            );
            total += coin.value;
            // Only the wallet's last coin must go without change, which a child needs.
            let has_change = count < coins.len() || self.outputs.is_empty();
            let kept = has_change.then(|| self.dust()).max(self.needed_change(count)?);
            let cost = self.rate * self.weight(count, kept.is_some()) + kept.unwrap_or_default();
            most = total.checked_sub(cost).unwrap_or_default();
            if total >= cost + self.value() {
                return Ok(coins[..count].to_vec());
            }
        }
        let costs = self.costs();
        bail!("the wallet cannot pay: after {costs} its free coins come to {} sat", most.to_sat())
    }

    fn costs(&self) -> &str {
        self.raised_in.map_or("fees", |_| "fees and the change that can raise a zero-conf funding")
    }

    fn value(&self) -> Amount {
        self.outputs.iter().map(|output| output.value).sum()
    }

    /// The least change.
    fn dust(&self) -> Amount {
        self.change.minimal_non_dust()
    }

    fn scripts(&self, has_change: bool) -> impl Iterator<Item = usize> {
        let scripts = self.outputs.iter().map(|output| output.script_pubkey.len());
        scripts.chain(has_change.then(|| self.change.len()))
    }

    fn weight(&self, coins: usize, has_change: bool) -> Weight {
        let coins = std::iter::repeat_n(InputWeightPrediction::P2WPKH_MAX, coins);
        billed(predict_weight(coins, self.scripts(has_change)))
    }
}
