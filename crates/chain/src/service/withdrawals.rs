//! Withdrawals, and the most that the wallet can spare for one or for a channel.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, ScriptBuf, Transaction, TxIn, TxOut, Txid};
use picket_onchain::reserve::{self, MOST_COINS_TO_RAISE};
use picket_onchain::{Input, Outlay};

use super::Running;
use super::cover::Planned;
use crate::Handle;
use crate::bidder::Payment;

/// Whom a withdrawal pays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payees {
    /// Each of these. The fee comes on top.
    Each(Vec<TxOut>),
    /// This script gets all that the coins bring, but for what the reserve needs.
    Most(ScriptBuf),
}

/// A transaction that spends `coins`, and pays nobody.
fn spending(coins: &[&Input]) -> Transaction {
    let (version, lock_time) =
        (bitcoin::transaction::Version::TWO, bitcoin::absolute::LockTime::ZERO);
    let input = coins.iter().map(|it| TxIn { previous_output: it.outpoint, ..TxIn::default() });
    Transaction { version, lock_time, input: input.collect(), output: Vec::new() }
}

impl Handle {
    /// Pays out of the wallet. The payment is broadcast once the log commits it, by this instance or
    /// a successor.
    pub fn pay_out(&self, payees: Payees, outlay: Outlay) -> Result<Txid> {
        self.await_first_reading();
        self.on_service(move |service| {
            service.reviewed = None;
            let paid = service.pay_out(payees, outlay);
            service.unsent.extend(paid.as_ref().ok());
            service.refresh_balance();
            paid
        })
    }

    /// The largest channel that the wallet can fund, and the coins and the rate that do so.
    pub fn largest_channel(&self, outlay: Outlay) -> Result<(Amount, Outlay)> {
        self.await_first_reading();
        self.on_service(move |service| service.most(ScriptBuf::new().to_p2wsh(), outlay, 1))
    }
}

impl Running {
    fn pay_out(&mut self, payees: Payees, outlay: Outlay) -> Result<Txid> {
        let (outputs, outlay) = match payees {
            Payees::Each(outputs) => (outputs, outlay),
            Payees::Most(script_pubkey) => {
                let (value, outlay) = self.most(script_pubkey.clone(), outlay, 0)?;
                (vec![TxOut { value, script_pubkey }], outlay)
            }
        };
        Ok(self.pay(None, &outputs, &outlay)?[0].txid)
    }

    /// The most that can go to `script_pubkey` and leave the reserve of a node with `more` channels,
    /// and the outlay that pays just that.
    fn most(
        &mut self,
        script_pubkey: ScriptBuf,
        outlay: Outlay,
        more: usize,
    ) -> Result<(Amount, Outlay)> {
        let (rate, rates) = (self.checked_rate(outlay.feerate)?, self.market.rates);
        let least = script_pubkey.minimal_non_dust();
        let outputs = [TxOut { value: Amount::ZERO, script_pubkey }];
        let raised_in = outlay.is_zero_conf.then_some(rates);
        let payment = Payment { raised_in, ..self.payment(None, &outputs, rate)? };
        let mut coins = self.coins_for(&outlay)?;
        if outlay.coins.is_empty() {
            coins.retain(|coin| reserve::once_spent(coin.value, rate) > Amount::ZERO);
        }
        let tx = spending(&coins);
        let of_all = Some(Planned { tx: &tx, paid: &[], channels: more });
        let (reserve, beside) = (self.reserve_after(of_all), self.cover(of_all));
        let lacking = reserve.checked_sub(beside).unwrap_or_default();

        // What the reserve lacks stays in the smallest coins, or in change that is cheap to raise.
        coins.sort_by_key(|coin| Reverse(coin.value));
        let lacking_after = |spent: usize| {
            let kept = reserve::funds(coins[spent..].iter().map(|it| it.value), &rates);
            lacking.checked_sub(kept).filter(|left| *left > Amount::ZERO)
        };
        let few = coins.len().min(MOST_COINS_TO_RAISE);
        let allowed = if outlay.is_zero_conf { few } else { coins.len() };
        let without_change = (1..=allowed).rev().find(|spent| lacking_after(*spent).is_none());
        let choices = match outlay.coins.is_empty() {
            true => Vec::from_iter(without_change.into_iter().chain([few])),
            false => vec![coins.len()],
        };
        let mut best = (Amount::ZERO, 0);
        for spent in choices {
            let change = lacking_after(spent).map(|left| {
                let cost = payment.cost_of_raising(spent, &rates).with_context(|| {
                    format!(
                        "the wallet must keep {} sat to pay for claims, and no claim can use the \
                         change of more than {MOST_COINS_TO_RAISE} coins; choose fewer",
                        reserve.to_sat()
                    )
                });
                cost.map(|cost| reserve::coin_worth(left + cost, &rates))
            });
            best = best.max((payment.yield_of(&coins[..spent], change.transpose()?)?, spent));
        }
        let (most, count) = best;
        ensure!(
            most >= least,
            "nothing is left of the free, confirmed coins after the fee and the reserve of {} sat",
            reserve.to_sat()
        );
        let coins = coins[..count].iter().map(|coin| coin.outpoint).collect();
        Ok((most, Outlay { feerate: Some(rate), coins, ..outlay }))
    }
}
