//! The chain's part of the books.
//!
//! A block's lines are logged with the block, and undone with it. A closed channel's are worked out
//! afresh at each review, and what differs from those that were booked is booked.

mod classify;
pub(crate) mod pruning;
mod standing;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid};
use picket_channel::{ChannelKey, Height, Msat};
use picket_history::clock::unix_ms;
use picket_history::{Booking, Kind, Line};
use serde::{Deserialize, Serialize};

pub(crate) use self::classify::{Classifier, forgotten_sweeps, swept};

/// What the log holds about the books, beside their lines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Books {
    /// Whether the opening balance is booked. Nothing else is until then.
    pub is_open: bool,
    /// What has been booked for each closed channel.
    pub settled: BTreeMap<ChannelKey, BTreeMap<Kind, i64>>,
    /// The last address for deposits, and for change, that a pruned transaction may have paid.
    pub used: [Option<u32>; 2],
}

/// Stored by variant position: add variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// At level 1, it follows a checkpoint of the rest of the state.
    Image(Books),
    Opened,
    Settled(ChannelKey, BTreeMap<Kind, i64>),
}

impl Books {
    pub fn change(&mut self, step: Step) {
        match step {
            Step::Image(image) => *self = image,
            Step::Opened => self.is_open = true,
            Step::Settled(key, items) => drop(self.settled.insert(key, items)),
        }
    }
}

/// What the node owns, counted without the books.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Worth {
    /// In confirmed coins.
    pub wallet_msat: i64,
    /// In channels whose funding output is confirmed and unspent.
    pub channels_msat: i64,
    /// In outputs of closed channels.
    pub unswept_msat: i64,
}

impl Worth {
    /// The sum of the three.
    pub fn total_msat(&self) -> i64 {
        self.wallet_msat + self.channels_msat + self.unswept_msat
    }
}

/// The line for deposits of `amount_msat` that an operator has found missing from the books, which
/// are `short_msat` below what the node owns. Naming the amount keeps any other fault in sight.
pub fn missed_deposit(amount_msat: u64, short_msat: i64) -> Result<Booking> {
    ensure!(short_msat > 0, "the books are not short of what the node owns");
    ensure!(
        short_msat.unsigned_abs() == amount_msat,
        "the books are short of {short_msat} msat, not {amount_msat}"
    );
    let line = Line::new(unix_ms(), Kind::Deposit, short_msat);
    Ok(Booking::Line(Line { note: "booked by the operator".into(), ..line }))
}

/// An output that pays the wallet.
#[derive(Clone, Debug)]
pub struct Coin {
    /// Where it is.
    pub outpoint: OutPoint,
    /// Its value and script.
    pub output: TxOut,
    /// Its block, unless it is unconfirmed change.
    pub height: Option<Height>,
    /// Whether an unconfirmed transaction of ours spends it.
    pub is_reserved: bool,
}

/// The wallet's present, as against its history.
#[derive(Clone, Debug)]
pub struct Purse {
    /// The tip.
    pub height: Height,
    /// Its coins.
    pub coins: Vec<Coin>,
    /// Our transactions that have been broadcast, and are not confirmed.
    pub unconfirmed: Vec<picket_history::Transaction>,
    /// The labels that those have.
    pub labels: BTreeMap<Txid, String>,
    /// Our outputs of unconfirmed cooperative closes that a child of ours spends.
    pub raised_closes: Amount,
}

impl Purse {
    /// The outputs of closed channels that unconfirmed sweeps and children bring to the wallet,
    /// before fees.
    pub fn sweeping(&self) -> Amount {
        let sweeps = self.unconfirmed.iter().filter(|tx| tx.kind == Kind::Sweep);
        let sat = sweeps.map(|tx| tx.fee_sat.unwrap_or(0).saturating_add_signed(tx.amount_sat));
        Amount::from_sat(sat.sum()) + self.raised_closes
    }
}

pub(crate) fn msat(amount: impl Into<Msat>) -> i64 {
    amount.into().0 as i64
}

/// A transaction's or a block's hash as people write it.
pub(crate) fn written(hash: impl Hash<Bytes = [u8; 32]>) -> [u8; 32] {
    let mut bytes = hash.to_byte_array();
    bytes.reverse();
    bytes
}

pub(crate) fn outputs(tx: &Transaction) -> impl Iterator<Item = (OutPoint, &TxOut)> {
    let txid = tx.compute_txid();
    (0..).map(move |vout| OutPoint::new(txid, vout)).zip(&tx.output)
}

pub(crate) fn total<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> Amount {
    outputs.into_iter().map(|output| output.value).sum()
}
