//! Payments out of the wallet, and its balance.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, TxOut};
use picket_channel::ChannelKey;

use super::Running;
use crate::Balance;
use crate::state::{Attempt, Record};

/// While there are channels, a payment leaves at least this in the wallet, to pay for claims.
const FEE_RESERVE: Amount = Amount::from_sat(50_000);
/// Above this a rate is taken for a mistake, as by Bitcoin Core.
const MAX_RATE: FeeRate = FeeRate::from_sat_per_kwu(10_000 * 250);

impl Running {
    /// Signs and logs a payment of `output`: the funding of the channel `key`, or a withdrawal.
    pub(super) fn pay(
        &mut self,
        key: Option<ChannelKey>,
        output: TxOut,
        rate: Option<FeeRate>,
    ) -> Result<OutPoint> {
        ensure!(self.follower.best().is_some(), "no chain source answers; check `[[chain]]`");
        let (rate, floor) = (rate.unwrap_or(self.market.normal), self.market.floor);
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
        let (balance, sat) = (self.balance(0), output.value.to_sat());
        ensure!(
            output.value <= balance.confirmed,
            "{sat} sat is more than the wallet's {} sat in free, confirmed coins",
            balance.confirmed.to_sat()
        );

        let reserved = self.reserved().into_iter().collect();
        let (tx, fee) = self.wallet.pay(output.clone(), rate.max(floor), reserved)?;
        let has_channels = key.is_some() || !self.fundings.is_empty();
        ensure!(
            !has_channels
                || balance.confirmed + balance.unconfirmed >= output.value + fee + FEE_RESERVE,
            "the wallet must keep {} sat to pay for claims; deposit more, or spend less than {sat} sat",
            FEE_RESERVE.to_sat()
        );
        let vout = tx.output.iter().position(|paid| *paid == output).expect("the wallet paid it");
        let outpoint = OutPoint::new(tx.compute_txid(), vout as u32);
        let attempt = Attempt { key, package: vec![tx], fee, bid: None, ended: None };
        self.journal.record(Record::Attempted { attempt, replaces: Vec::new() });
        Ok(outpoint)
    }

    fn reserved(&self) -> HashSet<OutPoint> {
        self.journal.state().live_attempts().flat_map(|(_, attempt)| attempt.inputs()).collect()
    }

    pub(super) fn balance(&self, starved_claims: u32) -> Balance {
        let (reserved, mut balance) =
            (self.reserved(), Balance { starved_claims, ..Balance::default() });
        for coin in self.wallet.coins() {
            let is_reserved = reserved.contains(&coin.outpoint);
            *if is_reserved { &mut balance.reserved } else { &mut balance.confirmed } +=
                coin.txout.value;
        }
        let state = self.journal.state();
        // A child that raises a payment takes the place of that payment's change.
        let raised: HashSet<_> = reserved.iter().map(|outpoint| outpoint.txid).collect();
        let last = state.live_attempts().filter(|(txid, _)| !raised.contains(*txid));
        balance.unconfirmed = last.map(|(_, attempt)| self.wallet.received(attempt.tx())).sum();
        balance
    }
}
