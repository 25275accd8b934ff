//! What we bring to a splice, and the fee that each side owes for its part.

use std::collections::BTreeSet;

use bitcoin::amount::serde::as_sat;
use bitcoin::{Amount, OutPoint, Script, SignedAmount, Transaction, TxOut};
use serde::{Deserialize, Serialize};

use super::{Unfit, demand};
use crate::Feerate;
use crate::channel::is_close_script;

/// The version, the lock time, the two counts, and the marks of segwit.
const COMMON_WEIGHT: u64 = 10 * 4 + 2;
/// An outpoint, an empty script and a sequence number.
const INPUT_WEIGHT: u64 = 41 * 4;
const FUNDING_OUTPUT_WEIGHT: u64 = 43 * 4;
/// With signatures of the largest size it is 222. Core Lightning counts one more, and refuses less.
pub(super) const FUNDING_WITNESS_WEIGHT: u64 = 224;
const P2WPKH_WITNESS_WEIGHT: u64 = 109;
const P2TR_WITNESS_WEIGHT: u64 = 67;
/// Half of what BOLT 2 allows a transaction, so that the peer has room too.
const MOST_PARTS: usize = 125;
/// What `tx_add_input` has room for.
const MOST_PARENT_BYTES: usize = 65_000;
/// Of all coins together. Each version of a splice is logged and kept with them.
const MOST_SHOWN_BYTES: usize = 200_000;
const MOST_DATA_BYTES: usize = 83;

/// A confirmed P2WPKH or P2TR output of our wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coin {
    /// The transaction that holds it, which the peer must be shown.
    pub parent: Transaction,
    /// Its index there.
    pub vout: u32,
}

/// A splice that we want. Our balance gains what the coins have beyond the outputs and the
/// [fee](SpliceOrder::fee), or loses what they lack.
#[derive(Clone, Debug)]
pub struct SpliceOrder {
    /// The rate that the transaction pays.
    pub feerate: Feerate,
    /// What it spends beside the funding.
    pub coins: Vec<Coin>,
    /// What it pays beside the new funding: the wallet's change, or what is taken out.
    pub outputs: Vec<TxOut>,
}

/// Our part of a splice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    /// What our balance gains, or loses.
    #[serde(with = "as_sat")]
    pub change: SignedAmount,
    /// Our inputs.
    pub coins: Vec<Coin>,
    /// Our outputs.
    pub outputs: Vec<TxOut>,
}

impl Coin {
    /// Its name on the chain.
    pub fn outpoint(&self) -> OutPoint {
        OutPoint::new(self.parent.compute_txid(), self.vout)
    }

    /// Whether a message has room for this `parent`.
    pub fn can_show(parent: &Transaction) -> bool {
        parent.base_size() <= MOST_PARENT_BYTES
    }

    /// `None` if its parent has no such output.
    pub fn output(&self) -> Option<&TxOut> {
        self.parent.output.get(self.vout as usize)
    }
}

impl SpliceOrder {
    /// What we pay for it. That depends on the scripts and on no amount.
    pub fn fee(&self) -> Amount {
        let weight = weight(true, self.coins.iter().flat_map(Coin::output), &self.outputs);
        Amount::from_sat((u64::from(self.feerate.0) * weight).div_ceil(1000))
    }

    pub(crate) fn contribution(mut self, dust_limit: Amount) -> Result<Contribution, Unfit> {
        demand!(
            self.coins.len().max(self.outputs.len()) <= MOST_PARTS,
            "a splice takes at most {MOST_PARTS} coins, and as many outputs"
        );
        let (mut seen, mut change) = (BTreeSet::new(), -signed(self.fee())?);
        for coin in &mut self.coins {
            // They are no part of its id.
            coin.parent.input.iter_mut().for_each(|input| input.witness.clear());
            let outpoint = coin.outpoint();
            let is_signable = |it: &&TxOut| witness_weight(&it.script_pubkey).is_some();
            let Some(output) = coin.output().filter(is_signable) else {
                return Err(Unfit(format!("{outpoint} is no P2WPKH or P2TR output")));
            };
            demand!(seen.insert(outpoint), "{outpoint} is given twice");
            demand!(
                Coin::can_show(&coin.parent),
                "the transaction of {outpoint} is too large to show to the peer"
            );
            change += signed(output.value)?;
        }
        demand!(
            self.coins.iter().map(|it| it.parent.base_size()).sum::<usize>() <= MOST_SHOWN_BYTES,
            "the coins' transactions have over {MOST_SHOWN_BYTES} bytes; first pay the amount to \
             the wallet's own address, which makes one coin of it"
        );
        for output in &self.outputs {
            check_output(output)?;
            demand!(output.value >= dust_limit, "an output is under {} sat", dust_limit.to_sat());
            change -= signed(output.value)?;
        }
        Ok(Contribution { change, coins: self.coins, outputs: self.outputs })
    }
}

/// An amount that can exist. Thousands of those add up without overflow.
pub(super) fn signed(amount: Amount) -> Result<SignedAmount, Unfit> {
    demand!(amount <= Amount::MAX_MONEY, "an amount is more than all coins");
    Ok(SignedAmount::from_sat(amount.to_sat() as i64))
}

/// Refuses an output that would keep the transaction out of mempools.
pub(super) fn check_output(TxOut { value, script_pubkey: script }: &TxOut) -> Result<(), Unfit> {
    let is_data = script.is_op_return()
        && script.len() <= MOST_DATA_BYTES
        && Script::from_bytes(&script.as_bytes()[1..]).is_push_only();
    demand!(!is_data || *value == Amount::ZERO, "an output burns money");
    demand!(
        is_close_script(script) || script.is_p2pkh() || script.is_p2sh() || is_data,
        "an output's script is not standard"
    );
    demand!(*value >= script.minimal_non_dust(), "an output is dust");
    signed(*value).map(drop)
}

fn witness_weight(spent: &Script) -> Option<u64> {
    (spent.is_p2wpkh().then_some(P2WPKH_WITNESS_WEIGHT))
        .or(spent.is_p2tr().then_some(P2TR_WITNESS_WEIGHT))
}

/// The weight that one side pays for. A witness whose size is not known counts for nothing.
pub(super) fn weight<'a>(
    is_initiator: bool,
    spent: impl IntoIterator<Item = &'a TxOut>,
    outputs: impl IntoIterator<Item = &'a TxOut>,
) -> u64 {
    let shared = COMMON_WEIGHT + INPUT_WEIGHT + FUNDING_WITNESS_WEIGHT + FUNDING_OUTPUT_WEIGHT;
    let input = |it: &TxOut| INPUT_WEIGHT + witness_weight(&it.script_pubkey).unwrap_or(0);
    let outputs = outputs.into_iter().map(|it| it.weight().to_wu());
    spent.into_iter().map(input).chain(outputs).chain(is_initiator.then_some(shared)).sum()
}
