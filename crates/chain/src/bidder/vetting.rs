//! The one way into the log for a transaction of ours, and what the finished transaction must meet.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, ensure};
use bitcoin::policy::MAX_STANDARD_TX_WEIGHT;
use bitcoin::{Amount, OutPoint, Transaction, Txid};

use crate::State;
use crate::node::Journal;
use crate::state::{Attempt, Record};

/// What a new transaction may cost.
pub(crate) struct Allowance {
    pub fee: Amount,
    /// The payments that it may keep from confirming.
    pub evictions: BTreeSet<Txid>,
}

/// Without witnesses. One of 64 could pass for a node of a block's Merkle tree.
const LEAST_BYTES: usize = 65;

/// Fails if no bitcoind would relay `tx`. Releases up to 0.9.0 logged such payments.
pub(crate) fn check_size(tx: &Transaction) -> Result<()> {
    let is_light = tx.weight().to_wu() <= MAX_STANDARD_TX_WEIGHT.into();
    ensure!(is_light, "a transaction of {} vB is too large to relay", tx.vsize());
    ensure!(
        tx.base_size() >= LEAST_BYTES,
        "a transaction of {} bytes is too small to relay; pay an ordinary address",
        tx.base_size()
    );
    Ok(())
}

/// What our unconfirmed payments rest on. Each spends confirmed coins, but a reorganisation can put
/// the transactions that made those back in the mempool.
#[derive(Default)]
pub(crate) struct Lineage {
    /// The payments that need each output to stay spent as it is, by themselves or an ancestor.
    needs: HashMap<OutPoint, Vec<Txid>>,
    /// The payments and their ancestors.
    carriers: HashSet<Txid>,
    /// What the descendants of each attempt pay.
    fees_behind: HashMap<Txid, Amount>,
}

impl Lineage {
    pub fn of(state: &State) -> Lineage {
        let mut lineage = Lineage::default();
        for (&txid, attempt) in state.live_attempts() {
            let ancestors = ancestors(state, attempt);
            for ancestor in &ancestors {
                *lineage.fees_behind.entry(*ancestor).or_default() += attempt.fee;
            }
            for carrier in ancestors.into_iter().chain([txid]).filter(|_| attempt.bid.is_none()) {
                lineage.carriers.insert(carrier);
                for input in state.attempts[&carrier].inputs() {
                    lineage.needs.entry(input).or_default().push(txid);
                }
            }
        }
        lineage
    }

    /// Whether the attempt is a payment, or one descends from it.
    pub fn carries_payment(&self, txid: &Txid) -> bool {
        self.carriers.contains(txid)
    }

    pub fn fees_behind(&self, txid: &Txid) -> Amount {
        self.fees_behind.get(txid).copied().unwrap_or_default()
    }

    /// The payments that a new spend of `inputs` would keep from confirming.
    pub fn evicted_by(&self, inputs: impl IntoIterator<Item = OutPoint>) -> BTreeSet<Txid> {
        inputs.into_iter().filter_map(|input| self.needs.get(&input)).flatten().copied().collect()
    }

    /// Logs `attempt` in place of `replaces`, unless it would not relay or exceeds its `allowance`.
    pub fn log(
        &self,
        journal: &Journal,
        attempt: &Attempt,
        replaces: &BTreeSet<Txid>,
        allowance: &Allowance,
    ) -> Result<()> {
        let (tx, fee, limit) = (attempt.tx(), attempt.fee.to_sat(), allowance.fee.to_sat());
        check_size(tx)?;
        ensure!(fee <= limit, "a fee of {fee} sat is over the limit of {limit}");
        let evicted = &self.evicted_by(attempt.inputs()) - &allowance.evictions;
        ensure!(evicted.is_empty(), "it would cancel the payments {evicted:?}");
        let state = journal.state();
        let is_payment = |txid| state.attempts.get(txid).is_some_and(|it| it.bid.is_none());
        ensure!(!replaces.iter().any(is_payment), "a payment is never replaced");
        drop(state);
        let (attempt, replaces) = (attempt.clone(), replaces.iter().copied().collect());
        journal.record(Record::Attempted { attempt, replaces });
        Ok(())
    }

    /// Drops the attempts that a reorganisation has revived after a payment took their coins.
    pub fn drop_rivals(&self, journal: &Journal) {
        let state = journal.state();
        let others = state.live_attempts().filter(|(txid, _)| !self.carries_payment(txid));
        // Only a logged attempt can replace one, so the payment is logged again.
        let dropping = |(txid, rival): (&Txid, &Attempt)| {
            let attempt = state.attempts[self.evicted_by(rival.inputs()).first()?].clone();
            Some(Record::Attempted { attempt, replaces: vec![*txid] })
        };
        let records: Vec<_> = others.filter_map(dropping).collect();
        drop(state);
        records.into_iter().for_each(|record| journal.record(record));
    }
}

/// The live attempts whose outputs `attempt` spends, and so on.
fn ancestors(state: &State, attempt: &Attempt) -> HashSet<Txid> {
    let (mut found, mut next) = (HashSet::new(), vec![attempt]);
    while let Some(attempt) = next.pop() {
        for txid in attempt.inputs().map(|input| input.txid) {
            let parent = state.attempts.get(&txid).filter(|parent| parent.ended.is_none());
            next.extend(parent.filter(|_| found.insert(txid)));
        }
    }
    found
}
