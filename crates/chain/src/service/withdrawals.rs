//! Withdrawals, and the most that the wallet can spare for one or for a channel.

use anyhow::{Result, ensure};
use bitcoin::{Amount, ScriptBuf, TxOut, Txid};
use picket_onchain::{Outlay, reserve};

use super::Running;
use super::treasury::{Need, spending};
use crate::Handle;

/// Whom a withdrawal pays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payees {
    /// Each of these. The fee comes on top.
    Each(Vec<TxOut>),
    /// This script gets all that the coins bring, but for what the reserve needs.
    Most(ScriptBuf),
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
        mut outlay: Outlay,
        more: usize,
    ) -> Result<(Amount, Outlay)> {
        let rate = self.checked_rate(outlay.feerate)?;
        let least = script_pubkey.minimal_non_dust();
        let outputs = [TxOut { value: Amount::ZERO, script_pubkey }];
        let payment = self.payment(None, &outputs, rate)?;
        let mut coins = self.coins_for(&outlay)?;
        if outlay.coins.is_empty() {
            coins.retain(|coin| reserve::once_spent(coin.value, rate) > Amount::ZERO);
            outlay.coins.extend(coins.iter().map(|coin| coin.outpoint));
        }
        let Need { shortfall, reserve, .. } =
            self.need_after(&spending(outlay.coins.clone()), &[], more);
        let kept = shortfall + reserve::for_raising(coins.len(), rate, &self.market.rates);
        let change = (shortfall > Amount::ZERO)
            .then(|| reserve::coin_worth(kept, &self.market.rates).max(payment.dust()));
        let most = payment.yield_of(&coins, change.is_some())?;
        let most = most.checked_sub(change.unwrap_or_default()).unwrap_or_default();
        ensure!(
            most >= least,
            "nothing is left of the free, confirmed coins after the fee and the reserve of {} sat",
            reserve.to_sat()
        );
        Ok((most, Outlay { feerate: Some(rate), ..outlay }))
    }
}
