//! Looks in a source's mempool for whatever spends the outputs that we are claiming.
//!
//! That shows three things. A peer's commitment that keeps ours out can be raised in its place. A
//! peer's claim that keeps our timeout out shows the preimage, which settles the incoming HTLC. And
//! a transaction of ours that was evicted, or replaced by one that has since gone, is sent again.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use bitcoin::sighash::SighashCache;
use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use parking_lot::Mutex;
use picket_channel::{Height, Preimage};
use picket_onchain::{Bid, Input, is_rival, preimage_in};

use super::rpc::Refused;
use super::{Rpc, most_of};

/// Bounds on one look, so that its news is not old. The next goes on from there.
const MAX_OUTPUTS: usize = 5_000;
const MAX_FETCHES: usize = 50;

/// What the service and a source's thread share.
#[derive(Default)]
pub(crate) struct Lookout(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    outputs: Vec<OutPoint>,
    looks: usize,
    /// The outputs that have been asked about since they were first watched.
    asked: HashSet<OutPoint>,
    spenders: HashMap<OutPoint, Txid>,
    /// The outputs that a broadcast has spent since the latest look began, which may not show that.
    overtaken: HashSet<OutPoint>,
    transactions: HashMap<Txid, Arc<Transaction>>,
    news: News,
}

/// What has changed in the mempools.
#[derive(Default)]
pub(crate) struct News {
    /// Whether somebody else's transaction has come.
    pub has_rivals: bool,
    /// Whether a mempool has been asked about some output for the first time.
    pub has_first_answers: bool,
    /// What stood in those where a preimage goes. Nothing has been checked against a hash.
    pub preimages: Vec<Preimage>,
    /// The outputs whose spender has gone.
    pub vacated: HashSet<OutPoint>,
    /// The broadcasts that a source has [heard](super::ChainInfo::heard_at), and when.
    pub heard: Vec<(Txid, Height)>,
}

/// The spenders of the watched outputs, in the mempools of all sources.
#[derive(Default)]
pub(crate) struct Mempools {
    /// One for each mempool that holds one.
    spenders: HashMap<OutPoint, Vec<(Txid, Arc<Transaction>)>>,
    /// In how many mempools each output's spender, or that it has none, is known.
    known: HashMap<OutPoint, usize>,
    /// How many mempools there are.
    pub count: usize,
    /// How many there would be if every source answered.
    configured: usize,
    /// The last block that each of our bids could not have been in, if that is not its own height.
    pub dates: HashMap<Txid, Height>,
    /// A source decides how large a rival is, so each is hashed only once.
    hashed: RefCell<HashMap<Txid, SighashCache<Arc<Transaction>>>>,
}

impl Mempools {
    /// None yet, of so many that are `configured`.
    pub fn of(configured: usize) -> Mempools {
        Mempools { configured, ..Mempools::default() }
    }

    /// One mempool that holds `txs`.
    #[cfg(test)]
    pub fn holding(txs: impl IntoIterator<Item = Transaction>) -> Mempools {
        let mut mempools = Mempools { count: 1, ..Mempools::default() };
        for tx in txs {
            let spender = vec![(tx.compute_txid(), Arc::new(tx.clone()))];
            mempools
                .spenders
                .extend(tx.input.iter().map(|it| (it.previous_output, spender.clone())));
        }
        mempools
    }

    /// The `bid` of the attempt `txid`, which only blocks past its height have left out.
    pub fn dated(&self, txid: &Txid, bid: Bid) -> Bid {
        Bid { height: self.dates.get(txid).copied().unwrap_or(bid.height), ..bid }
    }

    pub fn spenders(
        &self,
        outpoint: &OutPoint,
    ) -> impl Iterator<Item = (Txid, &Transaction)> + use<'_> {
        self.spenders.get(outpoint).into_iter().flatten().map(|(txid, tx)| (*txid, &**tx))
    }

    /// Whether somebody else's transaction spends `input`. Its witness must prove that, unless most
    /// of the configured sources show it.
    pub fn have_rival(&self, input: &Input) -> bool {
        let spenders = self.spenders.get(&input.outpoint).into_iter().flatten();
        let rivals = Vec::from_iter(spenders.filter(|(_, tx)| input.is_rivalled_by(tx)));
        let is_common = rivals.len() >= most_of(self.configured);
        let hashed = &mut *self.hashed.borrow_mut();
        rivals.into_iter().any(|(txid, tx)| {
            let cache = hashed.entry(*txid).or_insert_with(|| SighashCache::new(tx.clone()));
            is_common || input.is_signed_away(tx, cache)
        })
    }

    /// Whether [`spenders`](Self::spenders) has heard from every mempool about `outpoint`.
    pub fn know(&self, outpoint: &OutPoint) -> bool {
        self.known.get(outpoint) == Some(&self.count)
    }

    /// Whether every mempool that shows a spend of some input of `package` shows another's.
    pub fn keep_out(&self, package: &[Transaction]) -> bool {
        let is_beaten = |tx| self.contest(tx) && !self.hold(tx);
        self.replace_parent(package) || package.last().is_some_and(is_beaten)
    }

    /// Whether `package` is a child whose parent another transaction keeps out.
    pub fn replace_parent(&self, package: &[Transaction]) -> bool {
        let [parent, _] = package else { return false };
        self.is_each_spend(parent).max() == Some(false)
    }

    /// Whether any mempool shows another's spend of an input of the claim `tx`. An earlier version
    /// of it is not that, although the log has forgotten it.
    pub fn contest(&self, tx: &Transaction) -> bool {
        tx.input.iter().any(|TxIn { previous_output: spent, witness, .. }| {
            self.spenders(spent).any(|(_, other)| is_rival(other, *spent, witness))
        })
    }

    /// Whether any mempool shows `tx`.
    pub fn hold(&self, tx: &Transaction) -> bool {
        self.is_each_spend(tx).any(|is_own| is_own)
    }

    /// For each spend of an input of `tx`, whether it is `tx`.
    fn is_each_spend(&self, tx: &Transaction) -> impl Iterator<Item = bool> {
        let own = tx.compute_txid();
        let spends = tx.input.iter().flat_map(|input| self.spenders(&input.previous_output));
        spends.map(move |(txid, _)| txid == own)
    }
}

impl Lookout {
    /// Replaces the outputs that are watched.
    pub fn watch(&self, outputs: &HashSet<OutPoint>) {
        let seen = &mut *self.0.lock();
        seen.outputs = outputs.iter().copied().collect();
        seen.outputs.sort_unstable();
        seen.spenders.retain(|outpoint, _| outputs.contains(outpoint));
        seen.asked.retain(|outpoint| outputs.contains(outpoint));
        seen.forget_unused();
    }

    /// Adds what has changed since the last call to `all`.
    pub fn take_news(&self, all: &mut News) {
        let news = std::mem::take(&mut self.0.lock().news);
        all.has_rivals |= news.has_rivals;
        all.has_first_answers |= news.has_first_answers;
        all.preimages.extend(news.preimages);
        all.vacated.extend(news.vacated);
        all.heard.extend(news.heard);
    }

    pub fn add_to(&self, mempools: &mut Mempools) {
        let seen = self.0.lock();
        mempools.count += 1;
        for outpoint in &seen.asked {
            let spender = seen.spenders.get(outpoint);
            let is_read = spender.is_none_or(|txid| seen.transactions.contains_key(txid));
            *mempools.known.entry(*outpoint).or_default() += usize::from(is_read);
        }
        for (outpoint, txid) in &seen.spenders {
            let known = seen.transactions.get(txid).map(|tx| (*txid, tx.clone()));
            mempools.spenders.entry(*outpoint).or_default().extend(known);
        }
    }

    pub(super) fn note_heard(&self, txid: Txid, height: Height) {
        self.0.lock().news.heard.push((txid, height));
    }

    /// Notes that the source has taken `package`, so that it is missed even if no look sees it.
    pub(super) fn note_accepted(&self, package: &[Transaction]) {
        let seen = &mut *self.0.lock();
        for (txid, tx) in package.iter().map(|tx| (tx.compute_txid(), tx)) {
            let spent = tx.input.iter().map(|input| input.previous_output);
            let watched = spent.filter(|outpoint| seen.outputs.binary_search(outpoint).is_ok());
            seen.overtaken.extend(watched.clone());
            seen.spenders.extend(watched.map(|outpoint| (outpoint, txid)));
            seen.transactions.insert(txid, Arc::new(tx.clone()));
        }
    }

    /// Asks who spends the watched outputs, and reads the new ones.
    pub(super) fn look(&self, rpc: &Rpc) -> Result<()> {
        let outputs = self.0.lock().next_outputs();
        if outputs.is_empty() {
            return Ok(());
        }
        let spenders = rpc.spenders(&outputs)?;
        let unknown = self.0.lock().update(&outputs, spenders);
        // The set has another order in each look, so one that keeps failing hides no other.
        for txid in unknown.into_iter().take(MAX_FETCHES) {
            let tx = match rpc.unconfirmed(txid) {
                Err(gone) if gone.is::<Refused>() => continue,
                tx => tx?,
            };
            let mut seen = self.0.lock();
            seen.news.has_rivals = true;
            seen.news.preimages.extend(tx.input.iter().filter_map(preimage_in));
            seen.transactions.insert(txid, Arc::new(tx));
        }
        Ok(())
    }

    pub(super) fn has_news(&self) -> bool {
        let seen = self.0.lock();
        seen.news.has_rivals || !seen.news.vacated.is_empty()
    }
}

impl Seen {
    fn next_outputs(&mut self) -> Vec<OutPoint> {
        self.looks += 1;
        self.overtaken.clear();
        let mut parts = self.outputs.chunks(MAX_OUTPUTS);
        parts.nth(self.looks % parts.len().max(1)).unwrap_or_default().to_vec()
    }

    /// Takes the answer for `outputs`. Returns the spenders that have not been read.
    fn update(&mut self, outputs: &[OutPoint], mut now: HashMap<OutPoint, Txid>) -> HashSet<Txid> {
        now.retain(|outpoint, _| !self.overtaken.contains(outpoint));
        for outpoint in outputs.iter().filter(|outpoint| !self.overtaken.contains(outpoint)) {
            if self.spenders.remove(outpoint).is_some() && !now.contains_key(outpoint) {
                self.news.vacated.insert(*outpoint);
            }
        }
        outputs.iter().for_each(|it| self.news.has_first_answers |= self.asked.insert(*it));
        self.spenders.extend(&now);
        self.forget_unused();
        now.into_values().filter(|txid| !self.transactions.contains_key(txid)).collect()
    }

    fn forget_unused(&mut self) {
        let used: HashSet<_> = self.spenders.values().collect();
        self.transactions.retain(|txid, _| used.contains(txid));
    }
}
