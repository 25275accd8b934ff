//! Finds each channel's close in the blocks, and builds the transactions that take our balances.
//! No I/O. All of it follows from the list and the chain, so a recovery can be stopped and rerun.

use std::collections::{BTreeMap, HashMap};

use bitcoin::transaction::predict_weight;
use bitcoin::{Amount, Block, FeeRate, OutPoint, Script, Transaction, TxOut};
use picket_channel::{ChannelKey, Height, Keys};
use picket_onchain::{Claim, Input};

use crate::ChannelList;

/// Keeps a sweep far below the standard size.
const INPUTS_PER_SWEEP: usize = 200;

/// The recovery ends once its last transaction is this deep.
const FINAL_DEPTH: u32 = 6;

pub struct Sweeper<'a> {
    list: &'a ChannelList,
    keys: &'a Keys,
    /// Channels whose funding output no block has spent.
    open: HashMap<OutPoint, ChannelKey>,
    /// Our unspent balances, each with the height of its commitment.
    balances: BTreeMap<OutPoint, (Input, Height)>,
    to: &'a Script,
    swept: Amount,
    elsewhere: Amount,
    last_change: Height,
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub open_channels: usize,
    pub unswept: Amount,
    /// What the address has received, after fees.
    pub swept: Amount,
    /// Balances that went to another address: the node's own wallet, or that of an earlier run.
    pub elsewhere: Amount,
}

impl<'a> Sweeper<'a> {
    pub fn new(list: &'a ChannelList, keys: &'a Keys, to: &'a Script) -> Self {
        let open = list.channels.iter().map(|(key, listed)| (listed.terms.funding, *key)).collect();
        let (swept, elsewhere, last_change) = (Amount::ZERO, Amount::ZERO, Height(0));
        Sweeper { list, keys, open, balances: BTreeMap::new(), to, swept, elsewhere, last_change }
    }

    /// The first block to show it. A reorganisation may have moved a funding a little lower.
    pub fn first_height(&self) -> Height {
        let oldest = self.list.channels.values().map(|listed| listed.since.0).min().unwrap_or(0);
        Height(oldest.saturating_sub(FINAL_DEPTH).max(1))
    }

    pub fn connect(&mut self, height: Height, block: &Block) {
        for tx in &block.txdata {
            let mut taken = Amount::ZERO;
            for spent in tx.input.iter().map(|input| input.previous_output) {
                if let Some(key) = self.open.remove(&spent) {
                    let (terms, secrets) =
                        (&self.list.channels[&key].terms, self.keys.channel(key));
                    let balance = Input::remote_balance(terms, &secrets, tx)
                        .or_else(|| Input::local_balance(terms, &secrets, tx));
                    self.balances.extend(balance.map(|input| (input.outpoint, (input, height))));
                    self.last_change = height;
                } else if let Some((input, _)) = self.balances.remove(&spent) {
                    taken += input.value;
                    self.last_change = height;
                }
            }
            match tx.output.iter().find(|output| *output.script_pubkey == *self.to) {
                Some(output) => self.swept += output.value.min(taken),
                None => self.elsewhere += taken,
            }
        }
    }

    /// Transactions that sweep every balance that the next block may spend and that is worth its fee.
    pub fn sweeps(&self, tip: Height, rate: FeeRate) -> Vec<Transaction> {
        let to = self.to;
        let ripe = self.balances.values().filter(|(input, at)| at.0 + input.delay() <= tip.0 + 1);
        let inputs: Vec<Input> = ripe
            .map(|(input, _)| input.clone())
            .filter(|input| payout(std::slice::from_ref(input), rate, to).is_some())
            .collect();
        let sweep = |inputs: &[Input]| {
            let value = payout(inputs, rate, to)?;
            let claim = Claim::sweep(inputs.to_vec(), value);
            Some(claim.transaction(&[], vec![TxOut { value, script_pubkey: to.to_owned() }]))
        };
        inputs.chunks(INPUTS_PER_SWEEP).filter_map(sweep).collect()
    }

    /// Whether every channel is closed, and nothing that is worth sweeping is left.
    pub fn is_done(&self, tip: Height, rate: FeeRate) -> bool {
        let worthless =
            |input: &Input| payout(std::slice::from_ref(input), rate, self.to).is_none();
        self.open.is_empty()
            && self.balances.values().all(|(input, _)| worthless(input))
            && tip.0 + 1 >= self.last_change.0 + FINAL_DEPTH
    }

    pub fn open_channels(&self) -> impl Iterator<Item = ChannelKey> {
        self.open.values().copied()
    }

    pub fn progress(&self) -> Progress {
        let unswept = self.balances.values().map(|(input, _)| input.value).sum();
        Progress {
            open_channels: self.open.len(),
            unswept,
            swept: self.swept,
            elsewhere: self.elsewhere,
        }
    }
}

/// What is left of `inputs` after the fee, unless that is dust.
fn payout(inputs: &[Input], rate: FeeRate, to: &Script) -> Option<Amount> {
    let weight = predict_weight(inputs.iter().map(Input::weight), [to.len()]);
    let total: Amount = inputs.iter().map(|input| input.value).sum();
    let fee = rate.fee_vb(weight.to_vbytes_ceil())?;
    total.checked_sub(fee).filter(|&value| value >= to.minimal_non_dust())
}
