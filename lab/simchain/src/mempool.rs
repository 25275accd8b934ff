//! Unconfirmed transactions: who may join, who is replaced, and who is mined first.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use bitcoin::policy::MAX_STANDARD_TX_WEIGHT;
use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid, Weight};

use crate::{Rejection, faucet};

/// Both count the transaction itself.
const MAX_ANCESTORS: usize = 25;
const MAX_DESCENDANTS: usize = 25;
const MAX_CARVE_OUT: Weight = Weight::from_wu(40_000);
const INCREMENTAL_RELAY_FEE: FeeRate = FeeRate::BROADCAST_MIN;
/// A block, less its header and coinbase.
const BLOCK_ROOM: Weight = Weight::from_wu(3_996_000);

/// A transaction that has passed the consensus checks.
#[derive(Clone)]
pub(crate) struct Entry {
    pub txid: Txid,
    pub tx: Transaction,
    pub fee: Amount,
}

#[derive(Default)]
pub(crate) struct Mempool {
    /// Each with its place in the order of arrival, in which parents precede children.
    entries: HashMap<Txid, (u64, Entry)>,
    spenders: HashMap<OutPoint, Txid>,
    arrivals: u64,
}

fn total<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> (Amount, Weight) {
    entries.into_iter().fold((Amount::ZERO, Weight::ZERO), |(fee, weight), entry| {
        (fee + entry.fee, weight + Weight::from_vb_unchecked(entry.tx.vsize() as u64))
    })
}

/// What `entries` pay together. The faucet's transactions outbid all others.
fn rate<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> FeeRate {
    let (fee, weight) = total(entries.into_iter().filter(|entry| !faucet::is_faucet(&entry.tx)));
    if weight == Weight::ZERO { FeeRate::MAX } else { fee / weight }
}

impl Mempool {
    pub fn get(&self, txid: &Txid) -> Option<&Entry> {
        self.entries.get(txid).map(|(_, entry)| entry)
    }

    pub fn spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// Every entry, parents first.
    pub fn in_order(&self) -> Vec<&Entry> {
        self.sorted(self.entries.keys().copied())
    }

    fn sorted(&self, txids: impl IntoIterator<Item = Txid>) -> Vec<&Entry> {
        let mut entries: Vec<_> = txids.into_iter().map(|txid| &self.entries[&txid]).collect();
        entries.sort_unstable_by_key(|(arrival, _)| arrival);
        entries.into_iter().map(|(_, entry)| entry).collect()
    }

    /// `start` and all that `next` leads to from there, within the mempool.
    fn closure(&self, mut start: Vec<Txid>, next: impl Fn(&Entry) -> Vec<Txid>) -> HashSet<Txid> {
        let mut found = HashSet::new();
        while let Some(txid) = start.pop() {
            if let Some(entry) = self.get(&txid).filter(|_| found.insert(txid)) {
                start.extend(next(entry));
            }
        }
        found
    }

    fn with_ancestors(&self, txids: Vec<Txid>) -> HashSet<Txid> {
        self.closure(txids, |entry| spends(entry).map(|outpoint| outpoint.txid).collect())
    }

    fn with_descendants(&self, txids: Vec<Txid>) -> HashSet<Txid> {
        self.closure(txids, |entry| {
            let outputs = (0..entry.tx.output.len() as u32).map(|n| OutPoint::new(entry.txid, n));
            outputs.filter_map(|outpoint| self.spender(&outpoint)).collect()
        })
    }

    fn conflicts(&self, package: &[Entry]) -> Vec<Txid> {
        package.iter().flat_map(spends).filter_map(|outpoint| self.spender(&outpoint)).collect()
    }

    /// Admits all of `package` or none, judged by what it pays as a whole. A small transaction that
    /// was `sent_alone` and has one ancestor may pass that one's limit of descendants by one.
    pub fn admit(
        &mut self,
        package: Vec<Entry>,
        floor: FeeRate,
        sent_alone: bool,
    ) -> Result<(), Rejection> {
        package.iter().try_for_each(|entry| check_standard(&entry.tx))?;
        if rate(&package) < floor {
            return Err(Rejection::BelowFloor);
        }
        let parents = package.iter().flat_map(spends).map(|outpoint| outpoint.txid).collect();
        let ancestors = self.with_ancestors(parents);
        if ancestors.len() + package.len() > MAX_ANCESTORS {
            return Err(Rejection::ChainTooLong);
        }
        let conflicts = self.conflicts(&package);
        let replaced = self.with_descendants(conflicts.clone());
        let mut limited = self.sorted(ancestors.iter().copied());
        limited.retain(|entry| !faucet::is_faucet(&entry.tx));
        let is_carved_out = sent_alone && limited.len() == 1 && total(&package).1 <= MAX_CARVE_OUT;
        let is_full = |entry: &&Entry| {
            let kept = self.with_descendants(vec![entry.txid]).difference(&replaced).count();
            kept + package.len() > MAX_DESCENDANTS + usize::from(is_carved_out)
        };
        if limited.iter().any(is_full) {
            return Err(Rejection::ChainTooLong);
        }
        if !conflicts.is_empty() {
            if !replaced.is_disjoint(&ancestors) {
                return Err(Rejection::SpendsConflict);
            }
            // A package replaces a parent and one child at most, whatever it pays.
            let is_too_large = |txid: &Txid| self.with_descendants(vec![*txid]).len() > 2;
            if package.len() > 1 && conflicts.iter().any(is_too_large) {
                return Err(Rejection::ChainTooLong);
            }
            let (fee, weight) = total(&package);
            let pays_for_relay =
                fee >= total(self.sorted(replaced)).0 + INCREMENTAL_RELAY_FEE * weight;
            let outbids = conflicts.iter().all(|txid| rate(&package) > rate(self.get(txid)));
            if !(pays_for_relay && outbids) {
                return Err(Rejection::InsufficientFee);
            }
        }
        package.into_iter().for_each(|entry| self.insert(entry));
        Ok(())
    }

    /// Adds `entry` whatever it pays, in place of all that conflicts with it.
    pub fn insert(&mut self, entry: Entry) {
        self.evict_conflicts(&entry);
        self.spenders.extend(spends(&entry).map(|outpoint| (outpoint, entry.txid)));
        self.arrivals += 1;
        self.entries.insert(entry.txid, (self.arrivals, entry));
    }

    /// Forgets a mined transaction and all that conflicts with it.
    pub fn confirm(&mut self, entry: &Entry) {
        self.remove(&entry.txid);
        self.evict_conflicts(entry);
    }

    fn evict_conflicts(&mut self, entry: &Entry) {
        for txid in self.with_descendants(self.conflicts(std::slice::from_ref(entry))) {
            self.remove(&txid);
        }
    }

    fn remove(&mut self, txid: &Txid) {
        if let Some((_, entry)) = self.entries.remove(txid) {
            for outpoint in spends(&entry) {
                self.spenders.remove(&outpoint);
            }
        }
    }

    /// The next block: the best-paying transactions, each counted with its ancestors.
    pub fn select(&self, floor: FeeRate) -> Vec<Entry> {
        let family = |entry: &Entry| self.sorted(self.with_ancestors(vec![entry.txid]));
        let mut families: Vec<_> = self.in_order().into_iter().map(family).collect();
        families.sort_by_cached_key(|family| Reverse(rate(family.iter().copied())));
        let (mut chosen, mut block, mut room) = (HashSet::new(), Vec::new(), BLOCK_ROOM);
        for mut family in families {
            family.retain(|entry| !chosen.contains(&entry.txid));
            let weight = total(family.iter().copied()).1;
            if weight <= room && rate(family.iter().copied()) >= floor {
                room -= weight;
                chosen.extend(family.iter().map(|entry| entry.txid));
                block.extend(family.into_iter().cloned());
            }
        }
        block
    }
}

fn spends(entry: &Entry) -> impl Iterator<Item = OutPoint> {
    entry.tx.input.iter().map(|input| input.previous_output)
}

fn check_standard(tx: &Transaction) -> Result<(), Rejection> {
    if faucet::is_faucet(tx) {
        Ok(())
    } else if tx.weight().to_wu() > MAX_STANDARD_TX_WEIGHT.into() {
        Err(Rejection::TooLarge)
    } else if tx.output.iter().any(|output| output.value < output.script_pubkey.minimal_non_dust())
    {
        Err(Rejection::Dust)
    } else {
        Ok(())
    }
}
