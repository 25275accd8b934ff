//! The coins of the node's wallet, which pay for the HTLC transactions of our own commitments.
//!
//! The peer's signature fixes what such a transaction pays out, so it cannot pay its own fee.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use bitcoin::secp256k1::{PublicKey, SecretKey};
use bitcoin::transaction::predict_weight;
use bitcoin::{
    Amount, CompressedPublicKey, Network, OutPoint, ScriptBuf, Transaction, TxOut, Weight,
};
use picket_channel::curve;
use picket_onchain::{Bid, Claim, Input};

/// Change is split into no smaller coins.
const LEAST_PART: Amount = Amount::from_sat(25_000);
const MOST_PARTS: usize = 8;
/// Anybody can send the wallet coins that are not worth their weight.
const MOST_COINS: usize = 20;
/// The node may have given out this many more addresses since its newest copy was made.
const LATER_ADDRESSES: u32 = 10_000;

/// How many addresses for deposits are searched, if the copies know of so many that were `given_out`.
pub fn range(given_out: u32) -> u32 {
    given_out.saturating_add(LATER_ADDRESSES)
}

#[derive(Clone)]
pub struct Purse {
    keys: HashMap<ScriptBuf, (SecretKey, PublicKey)>,
    /// Where change and deposits go.
    pub script: ScriptBuf,
    coins: BTreeMap<OutPoint, Input>,
    /// Those that it has before any block is read.
    inherited: BTreeMap<OutPoint, Input>,
}

impl Purse {
    /// The wallet of this seed.
    pub fn of(seed: &[u8; 32], network: Network, given_out: u32) -> Purse {
        Purse::new(&picket_chain::first_keys(seed, network, range(given_out)))
    }

    /// Watches the addresses of these keys. The first takes the change.
    pub fn new(keys: &[SecretKey]) -> Purse {
        let entry = |key: &SecretKey| {
            let public = curve::public_key(key);
            (ScriptBuf::new_p2wpkh(&CompressedPublicKey(public).wpubkey_hash()), (*key, public))
        };
        let script = entry(&keys[0]).0;
        Purse {
            keys: keys.iter().map(entry).collect(),
            script,
            coins: BTreeMap::new(),
            inherited: BTreeMap::new(),
        }
    }

    /// Begins with the coins of these old transactions that are still `unspent`.
    pub fn inherit<'a>(
        &mut self,
        txs: impl Iterator<Item = &'a Transaction>,
        unspent: impl Fn(&[OutPoint]) -> Vec<Option<TxOut>>,
    ) {
        txs.for_each(|tx| _ = self.connect(tx));
        for batch in Vec::from_iter(self.coins.keys().copied()).chunks(250) {
            let left = batch.iter().zip(unspent(batch)).filter(|(_, output)| output.is_some());
            self.inherited.extend(left.map(|(at, _)| (*at, self.coins[at].clone())));
        }
        self.forget_chain();
    }

    pub fn forget_chain(&mut self) {
        self.coins = self.inherited.clone();
    }

    /// Takes in a confirmed transaction. Returns whether it concerns the wallet.
    pub fn connect(&mut self, tx: &Transaction) -> bool {
        let spent = tx.input.iter().filter_map(|it| self.coins.remove(&it.previous_output));
        let mut matters = spent.count() > 0;
        for (vout, output) in (0..).zip(&tx.output) {
            if let Some(&(key, public)) = self.keys.get(&output.script_pubkey) {
                let at = OutPoint::new(tx.compute_txid(), vout);
                self.coins.insert(at, Input::coin(at, output.value, key, public));
                matters = true;
            }
        }
        matters
    }

    /// The largest first.
    pub fn coins(&self) -> Vec<&Input> {
        let mut coins = Vec::from_iter(self.coins.values());
        coins.sort_by_key(|coin| Reverse(coin.value));
        coins
    }

    /// The claim's transaction, with as few of the first `coins` as pay the `bid` for its weight. If
    /// none do, it offers what they have. The change makes a coin for each claim that is `waiting`.
    pub fn fund(
        &self,
        claim: &Claim,
        coins: &[&Input],
        waiting: usize,
        bid: impl Fn(Weight) -> Option<Bid>,
    ) -> Option<(Transaction, Bid)> {
        let quote = |count: usize| {
            let total: Amount = coins[..count].iter().map(|coin| coin.value).sum();
            let affordable = (total.to_sat() / LEAST_PART.to_sat()) as usize;
            let parts = affordable.min(1 + waiting).clamp(1, MOST_PARTS);
            let inputs = claim.inputs.iter().chain(coins[..count].iter().copied());
            let outputs = claim.outputs.iter().map(|output| output.script_pubkey.len());
            let outputs = outputs.chain(std::iter::repeat_n(self.script.len(), parts));
            let weight = predict_weight(inputs.map(Input::weight), outputs);
            let wanted = bid(weight)?;
            let most = total.checked_sub(self.script.minimal_non_dust() * parts as u64)?;
            let due = wanted.rate.fee_vb(weight.to_vbytes_ceil())?;
            let bid = Bid { rate: wanted.rate.min(most / weight), ..wanted };
            let value = (total - due.min(most)) / parts as u64;
            let change = vec![TxOut { value, script_pubkey: self.script.clone() }; parts];
            Some((due <= most, bid, count, change))
        };
        let quotes = (1..=coins.len().min(MOST_COINS)).filter_map(quote);
        let enough = quotes.clone().find(|(is_enough, ..)| *is_enough);
        let (_, bid, count, change) = enough.or_else(|| quotes.max_by_key(|(_, bid, ..)| *bid))?;
        Some((claim.transaction(&coins[..count], change), bid))
    }
}
