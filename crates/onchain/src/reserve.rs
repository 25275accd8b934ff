//! What the wallet must hold so that every channel with an HTLC can close at once in a fee spike.

use std::iter::repeat_n;

use bitcoin::transaction::{InputWeightPrediction, predict_weight};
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
/// The child that spends a payment's change to raise it.
pub const RAISING_CHILD: Weight = Weight::from_wu(440);
/// A payment of more coins costs more to raise than many an HTLC is worth, so no claim counts on its change.
pub const MOST_COINS_TO_RAISE: usize = 16;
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

/// What it costs to raise `payment` in a spike, if so much is `paid` already. No claim can use its change
/// before that. `None` if it is too large to be worth it.
pub fn for_raising(payment: &Transaction, paid: Amount, market: &Feerates) -> Option<Amount> {
    let scripts = payment.output.iter().map(|output| output.script_pubkey.len());
    for_raising_shape(payment.input.len(), scripts, paid, market)
}

/// The same for a payment of so many `coins` to `scripts` of these lengths.
pub fn for_raising_shape(
    coins: usize,
    scripts: impl IntoIterator<Item = usize>,
    paid: Amount,
    market: &Feerates,
) -> Option<Amount> {
    let weight = predict_weight(repeat_n(InputWeightPrediction::P2WPKH_MAX, coins), scripts);
    let cost = (rate(market) * (weight + RAISING_CHILD)).checked_sub(paid).unwrap_or_default();
    (coins <= MOST_COINS_TO_RAISE).then_some(cost)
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
