//! What the wallet tells the operator of its addresses, its sweeps and the cost of a payment.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf};
use picket_channel::ChannelKey;
use picket_onchain::CloseKind;

use crate::State;
use crate::books::{outputs, total};

/// An address that has been given out or paid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnAddress {
    /// Its script.
    pub script: ScriptBuf,
    /// Whether it is for change, sweeps and closes, and not for deposits.
    pub is_change: bool,
    /// Its place among those.
    pub index: u32,
    /// Its confirmed coins.
    pub balance: Amount,
}

/// What a withdrawal would take, if it were made now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// Its rate.
    pub rate: FeeRate,
    /// Its fee.
    pub fee: Amount,
    /// The coins that it would spend.
    pub coins: Vec<OutPoint>,
}

/// An output of a closed channel that an unconfirmed transaction of ours spends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sweep {
    /// The output.
    pub outpoint: OutPoint,
    /// Its value.
    pub value: Amount,
    /// The highest rate that has been bid for it.
    pub rate: FeeRate,
}

impl State {
    /// The most that a version of the channel's unconfirmed close pays together with a child of ours.
    pub fn fee_of_raised_close(&self, key: ChannelKey) -> Option<Amount> {
        let close = self.closes.get(&key).filter(|close| close.confirmed.is_none())?;
        let children = self.live_attempts().filter(|(_, it)| it.key == Some(key));
        let fees = children.filter_map(|(_, child)| {
            let [parent, _] = &child.package[..] else { return None };
            let is_close = parent.input[0].previous_output == close.funding;
            let own = close.capacity.checked_sub(total(&parent.output)).filter(|_| is_close)?;
            Some(own + child.fee)
        });
        fees.max()
    }

    /// The sweeps that are out, in order of their outputs.
    pub fn sweeps(&self) -> Vec<Sweep> {
        let mut sweeps = BTreeMap::new();
        let mut claimable = HashMap::new();
        // What a close by agreement has paid is a coin like any other.
        let is_agreed = |key| {
            self.closes.get(key).is_some_and(|it| it.progress.kind == Some(CloseKind::Cooperative))
        };
        for (_, trail) in self.trails.iter().filter(|(key, _)| !is_agreed(key)) {
            let second = trail.second_stage().map(|(at, output, _)| (at, output));
            claimable.extend(trail.outputs().chain(second).map(|(at, it)| (at, it.value)));
        }
        for (_, attempt) in self.live_attempts() {
            let (Some(key), Some(bid)) = (attempt.key, attempt.bid) else { continue };
            let Some(close) = self.closes.get(&key) else { continue };
            let parent = &attempt.package[0];
            if parent.input.iter().any(|input| input.previous_output == close.funding) {
                claimable.extend(outputs(parent).map(|(at, it)| (at, it.value)));
            }
            for outpoint in attempt.inputs() {
                let Some(&value) = claimable.get(&outpoint) else { continue };
                let sweep =
                    sweeps.entry(outpoint).or_insert(Sweep { outpoint, value, rate: bid.rate });
                sweep.rate = sweep.rate.max(bid.rate);
            }
        }
        sweeps.into_values().collect()
    }
}
