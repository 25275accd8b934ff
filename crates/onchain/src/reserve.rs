//! What the wallet must hold so that every channel with an HTLC can close at once in a fee spike.

use bitcoin::{Amount, FeeRate, Transaction, Weight};
use picket_channel::{Channel, HtlcId};

use crate::Feerates;

/// Allows for a spike to 100 sat/vB and for a bid that overshoots it by one doubling.
const SPIKE: FeeRate = FeeRate::from_sat_per_kwu(200 * 250);
/// The child that pays for a commitment.
pub(crate) const CHILD: Weight = Weight::from_wu(720);
/// A commitment without HTLCs, and that child.
const CLOSE: Weight = Weight::from_wu(1_124 + CHILD.to_wu());
/// An HTLC's output, and an HTLC transaction of its own with a coin and change.
const HTLC: Weight = Weight::from_wu(172 + 706 + 400);
/// One of the wallet's coins, as an input.
const COIN: Weight = Weight::from_wu(272);
/// The part of that which signing adds.
const WITNESS: Weight = Weight::from_wu(108);
/// The room to overshoot pays for raising a payment of this many coins.
const RAISED_WITHIN_RESERVE: usize = 4;
/// HTLCs come and go faster than an operator can deposit, so one channel in this many counts as busy.
const BUSY_ONE_IN: usize = 8;

/// The fee rate to be ready for.
pub fn rate(market: &Feerates) -> FeeRate {
    SPIKE.max(FeeRate::from_sat_per_kwu(2 * market.urgent.to_sat_per_kwu()))
}

/// The same without room to overshoot. Forwards are limited once the wallet cannot pay even this.
pub fn least_rate(market: &Feerates) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate(market).to_sat_per_kwu() / 2)
}

/// What a coin of `value` brings to a transaction that pays `rate`.
pub fn once_spent(value: Amount, rate: FeeRate) -> Amount {
    value.checked_sub(rate * COIN).unwrap_or_default()
}

/// What `coins` count for, in the reserve and as cover for forwards. Each claim's cost takes in one
/// coin, so one that can pay for a claim alone counts in full, and any other once spent. Anybody can
/// send the wallet coins that could pay for nothing.
pub fn funds(coins: impl IntoIterator<Item = Amount>, market: &Feerates) -> Amount {
    let rate = least_rate(market);
    let worth = |value| if value >= rate * HTLC { value } else { once_spent(value, rate) };
    coins.into_iter().map(worth).sum()
}

/// A coin that counts for at least `amount`.
pub fn coin_worth(amount: Amount, market: &Feerates) -> Amount {
    if funds([amount], market) < amount { amount + discount(market) } else { amount }
}

/// What change must hold beside the reserve, to raise its own payment of so many `coins` from the `paid`
/// rate in a spike. No claim can use it before that confirms.
pub fn for_raising(coins: usize, paid: FeeRate, market: &Feerates) -> Amount {
    let weight = COIN * coins.saturating_sub(RAISED_WITHIN_RESERVE) as u64;
    (rate(market) * weight).checked_sub(paid * weight).unwrap_or_default()
}

/// The rate of a payment from the wallet's coins with this `fee`, whether or not it is signed yet.
pub fn rate_paid(tx: &Transaction, fee: Amount) -> FeeRate {
    let unsigned = tx.input.iter().filter(|input| input.witness.is_empty()).count();
    fee / (tx.weight() + WITNESS * unsigned as u64)
}

/// The most that a coin counts for less than its value.
pub fn discount(market: &Feerates) -> Amount {
    least_rate(market) * COIN
}

pub(crate) fn for_htlc(amount: Amount, rate: FeeRate) -> Amount {
    amount.min(rate * HTLC)
}

/// For a commitment with HTLCs of this `value`.
pub(crate) fn for_close(value: Amount, rate: FeeRate) -> Amount {
    value.min(rate * CLOSE)
}

/// The fees of enforcing the pending HTLCs of `channel` at `rate`, but for those that are `claimed`,
/// in order of id. No claim pays more than it is worth, so small HTLCs cannot inflate this.
pub fn for_channel(channel: &Channel, claimed: &[HtlcId], rate: FeeRate) -> Amount {
    let outgoing = channel.outgoing().filter(|htlc| !htlc.is_resolved()).map(|htlc| htlc.amount);
    let incoming = channel.incoming().filter(|htlc| match htlc.preimage() {
        Some(_) => claimed.binary_search(&htlc.id).is_err(),
        None => !htlc.is_settled(),
    });
    let amounts = outgoing.chain(incoming.map(|htlc| htlc.amount));
    let (mut value, mut fees) = (Amount::ZERO, Amount::ZERO);
    for amount in amounts.map(|amount| amount.floor()) {
        value += amount;
        fees += for_htlc(amount, rate);
    }
    fees + for_close(value, rate)
}

/// The least reserve of a node with this many channels.
pub fn least(channels: usize, rate: FeeRate) -> Amount {
    rate * (CLOSE + HTLC) * channels.div_ceil(BUSY_ONE_IN) as u64
}

/// The fees of enforcing so many pending `forwards` at `rate`, however large they are and however
/// they are spread over the node's `channels`. Each has an HTLC on two of them.
pub fn for_peak(forwards: u32, channels: u32, rate: FeeRate) -> Amount {
    (rate * HTLC * forwards.into() + rate * CLOSE * forwards.min(channels).into()) * 2
}
