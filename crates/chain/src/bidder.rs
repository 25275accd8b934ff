//! Turns claims into signed transactions: sets their fees, finds them coins, and replaces them.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::transaction::{InputWeightPrediction, predict_weight};
use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid, Weight};
use picket_channel::{ChannelKey, Height};
use picket_onchain::{Bid, Claim, Feerates, Parent};

use crate::fundings::Fundings;
use crate::node::Journal;
use crate::state::{Attempt, Record};
use crate::wallet::{Coin, Wallet};

/// What Bitcoin Core asks of a replacement, on top of the fees of all that it evicts.
const INCREMENT: FeeRate = Feerates::LEAST;
/// One coin serves one claim a block. While the wallet has fewer than this, change is split.
const WANTED_COINS: usize = 16;
const SPLIT_INTO: u64 = 4;
const SMALLEST_SPLIT: Amount = Amount::from_sat(25_000);

/// What became of a claim.
pub(crate) enum Outcome {
    /// A new transaction is logged, and is to be broadcast.
    Raised(Txid),
    /// What is out already stands, its parent pays enough alone, or the claim is not worth a fee.
    Unchanged,
    /// The wallet has no coin for it.
    Starved,
}

/// One pass over all claims, which must come most urgent first.
pub(crate) struct Bidder<'a> {
    journal: &'a Journal,
    wallet: &'a Wallet,
    payout: ScriptBuf,
    height: Height,
    market: Feerates,
    /// Which live attempt spends each output.
    spenders: HashMap<OutPoint, Txid>,
    /// Attempts whose coins may not be taken: payments, and those of more urgent claims.
    protected: HashSet<Txid>,
}

impl<'a> Bidder<'a> {
    pub fn new(
        journal: &'a Journal,
        wallet: &'a mut Wallet,
        height: Height,
        market: Feerates,
    ) -> Self {
        let (mut spenders, mut protected) = (HashMap::new(), HashSet::new());
        for (txid, attempt) in journal.state().live_attempts() {
            spenders.extend(attempt.inputs().map(|outpoint| (outpoint, *txid)));
            protected.extend(attempt.bid.is_none().then_some(*txid));
        }
        let payout = wallet.payout_script();
        Bidder { journal, wallet, payout, height, market, spenders, protected }
    }

    /// Makes or raises `claim`. Its parent, if it has one, has been out alone `since` that tip.
    pub fn pursue(&mut self, key: ChannelKey, claim: &Claim, since: Height) -> Outcome {
        let spenders: Vec<_> =
            claim.inputs.iter().map(|input| self.spenders.get(&input.outpoint)).collect();
        let is_covered = spenders.iter().all(Option::is_some);
        let own: BTreeSet<Txid> = spenders.into_iter().flatten().copied().collect();
        let last = own.iter().filter_map(|txid| self.journal.state().attempts[txid].bid).max();
        self.protected.extend(&own);

        let parent_weight =
            claim.parent.as_ref().map_or(Weight::ZERO, |parent| billed(parent.tx.weight()));
        let bare = claim
            .parent
            .as_ref()
            .map(|parent| Bid { rate: parent.fee / parent_weight, height: since });
        let needs_coin = claim.parent.is_some() || !claim.outputs.is_empty();
        let weight = self.weight(claim, needs_coin.into(), 1) + parent_weight;
        let Some(bid) = claim.bid(weight, last.or(bare), self.height, &self.market) else {
            return Outcome::Unchanged;
        };
        let standing = if own.is_empty() { bare } else { last.filter(|_| is_covered) };
        if standing.is_some_and(|standing| bid.rate <= standing.rate) {
            return Outcome::Unchanged;
        }
        match self.build(key, claim, bid, &own) {
            Some((attempt, replaces)) => Outcome::Raised(self.record(attempt, replaces)),
            None => Outcome::Starved,
        }
    }

    /// Raises the unconfirmed payment that holds the most of the wallet as change, because `starved`
    /// has found no coin. Returns the child that does so, if a new one is to be broadcast.
    pub fn free_change(
        &mut self,
        key: ChannelKey,
        starved: &Claim,
        since: Height,
        fundings: &Fundings,
    ) -> Option<Txid> {
        let state = self.journal.state();
        let payments = state.live_attempts().map(|(_, attempt)| attempt);
        let payments = payments.filter(|attempt| attempt.bid.is_none() && attempt.is_due(fundings));
        let payment = payments.max_by_key(|payment| self.wallet.received(payment.tx()))?;
        let (vout, secret) = self.wallet.key_for(payment.tx())?;
        let parent = Parent { tx: payment.tx().clone(), fee: payment.fee };
        drop(state);
        let child = Claim::child_of(parent, vout, secret);
        let child = Claim {
            // The starved claim needs its own time after this one.
            deadline: Some(self.height),
            stake: child.stake.min(starved.stake),
            holds_up_a_forward: starved.holds_up_a_forward,
            ..child
        };
        match self.pursue(key, &child, since) {
            Outcome::Raised(txid) => Some(txid),
            Outcome::Unchanged | Outcome::Starved => None,
        }
    }

    /// The attempt `txid` for the anchor in `claim`, spending `anchor` instead. It takes the same
    /// coins, so only one of the two can confirm, and it needs no record of its own.
    pub fn redirect(&self, claim: &Claim, txid: Txid, anchor: OutPoint) -> Transaction {
        let tx = self.journal.state().attempts[&txid].tx().clone();
        let outpoints: Vec<_> = tx.input[1..].iter().map(|input| input.previous_output).collect();
        let coin = |outpoint: &OutPoint| {
            let mut coins = self.wallet.coins().iter();
            coins.find(|coin| coin.outpoint == *outpoint).expect("the attempt was just built")
        };
        let coins: Vec<_> = outpoints.iter().map(coin).collect();
        let mut claim = claim.clone();
        claim.inputs[0].outpoint = anchor;
        self.wallet.sign(claim.transaction(&outpoints, tx.output), &coins)
    }

    fn weight(&self, claim: &Claim, coins: usize, change_outputs: usize) -> Weight {
        let coins = std::iter::repeat_n(InputWeightPrediction::P2WPKH_MAX, coins);
        let change = std::iter::repeat_n(self.payout.len(), change_outputs);
        let weight = predict_weight(
            claim.inputs.iter().map(|input| input.weight()).chain(coins),
            claim.outputs.iter().map(|output| output.script_pubkey.len()).chain(change),
        );
        billed(weight)
    }

    /// The coins that a claim may use, best first: its own, free ones, then a less urgent claim's.
    fn candidates(&self, claim: &Claim, own: &BTreeSet<Txid>) -> impl Iterator<Item = &Coin> {
        // A replacement may not add an unconfirmed input (BIP 125, rule 2), so the first child of a
        // commitment that is in the mempool can evict nothing. Trying would strand both claims.
        let is_in_mempool = |parent: &Parent| {
            Feerates::padded(parent.fee / billed(parent.tx.weight())) >= self.market.floor
        };
        let may_evict = !own.is_empty() || !claim.parent.as_ref().is_some_and(is_in_mempool);
        let rank = move |coin: &Coin| match self.spenders.get(&coin.outpoint) {
            Some(txid) if own.contains(txid) => Some(0),
            None => Some(1),
            Some(txid) => (may_evict && !self.protected.contains(txid)).then_some(2),
        };
        (0..3).flat_map(move |wanted| {
            self.wallet.coins().iter().filter(move |coin| rank(coin) == Some(wanted))
        })
    }

    /// Adds coins until the fee is covered. Returns the attempt and those that it replaces.
    fn build(
        &self,
        key: ChannelKey,
        claim: &Claim,
        bid: Bid,
        own: &BTreeSet<Txid>,
    ) -> Option<(Attempt, BTreeSet<Txid>)> {
        let paid_out: Amount = claim.outputs.iter().map(|output| output.value).sum();
        let mut spare = claim.inputs.iter().map(|input| input.value).sum::<Amount>() - paid_out;
        let (mut coins, mut replaces, mut candidates) =
            (Vec::new(), own.clone(), self.candidates(claim, own));
        let (pieces, piece) = loop {
            let is_scarce = !coins.is_empty() && self.wallet.coins().len() < WANTED_COINS;
            let pieces =
                if is_scarce && spare >= SMALLEST_SPLIT * SPLIT_INTO { SPLIT_INTO } else { 1 };
            let fee = self.fee(
                claim,
                bid.rate,
                self.weight(claim, coins.len(), pieces as usize),
                &replaces,
            );
            let piece = spare.checked_sub(fee).unwrap_or_default() / pieces;
            if piece >= self.payout.minimal_non_dust() {
                break (pieces, piece);
            }
            let coin: &Coin = candidates.next()?;
            replaces.extend(self.spenders.get(&coin.outpoint));
            spare += coin.txout.value;
            coins.push(coin);
        };
        let change =
            vec![TxOut { value: piece, script_pubkey: self.payout.clone() }; pieces as usize];
        let outpoints: Vec<_> = coins.iter().map(|coin| coin.outpoint).collect();
        let tx = self.wallet.sign(claim.transaction(&outpoints, change), &coins);
        let package = claim.parent.iter().map(|parent| parent.tx.clone()).chain([tx]).collect();
        Some((
            Attempt {
                key: Some(key),
                package,
                fee: spare - piece * pieces,
                bid: Some(bid),
                ended: None,
            },
            replaces,
        ))
    }

    /// The least that brings a transaction of `weight`, with its parent, to `rate`, and lets it
    /// replace `rivals`: it must pay for them all and for its own relay, at a higher rate than each.
    fn fee(&self, claim: &Claim, rate: FeeRate, weight: Weight, rivals: &BTreeSet<Txid>) -> Amount {
        let mut fee = rate * weight;
        if let Some(parent) = &claim.parent {
            let short =
                (rate * billed(parent.tx.weight())).checked_sub(parent.fee).unwrap_or_default();
            fee += short;
        }
        let state = self.journal.state();
        let rivals = rivals.iter().map(|txid| &state.attempts[txid]);
        let relay = INCREMENT * weight;
        let outbid = rivals.clone().map(|rival| rival.fee / rival.tx().weight() * weight + relay);
        outbid.fold(fee.max(rivals.map(|rival| rival.fee).sum::<Amount>() + relay), Amount::max)
    }

    fn record(&mut self, attempt: Attempt, replaces: BTreeSet<Txid>) -> Txid {
        let txid = attempt.tx().compute_txid();
        for replaced in &replaces {
            for outpoint in self.journal.state().attempts[replaced].inputs() {
                self.spenders.remove(&outpoint);
            }
        }
        self.spenders.extend(attempt.inputs().map(|outpoint| (outpoint, txid)));
        self.protected.insert(txid);
        self.journal
            .record(Record::Attempted { attempt, replaces: replaces.into_iter().collect() });
        txid
    }
}

/// Bitcoin Core judges a fee against whole virtual bytes.
fn billed(weight: Weight) -> Weight {
    Weight::from_vb_unchecked(weight.to_vbytes_ceil())
}
