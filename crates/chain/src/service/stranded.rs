//! Transactions of ours that cannot confirm as things stand.
//!
//! A payment is stranded if a reorganisation has taken away one of its coins, or if it is too large
//! to relay. It is valid if the coin comes back, or a miner is handed it, so it cannot just be
//! forgotten: a funding would then confirm with no channel. Spending another of its coins ends it for
//! certain, and frees the rest.

mod orphans;
mod search;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::{Amount, Block, OutPoint, Transaction, Txid};
use picket_channel::Height;
use tracing::{debug, error, warn};

use self::orphans::Orphans;
use super::Running;
use crate::State;
use crate::bidder::{Allowance, Lineage, Payment, check_size};
use crate::source::Mempools;
use crate::state::Attempt;

/// A day. A displaced deposit usually confirms again at once.
const CANCEL_AFTER_BLOCKS: u32 = 144;
/// Time for a source to be sent a transaction again, and to show it.
const SHOWN_WITHIN: Duration = Duration::from_secs(3);

/// How long each has been that way.
#[derive(Default)]
pub(super) struct Stuck {
    /// None until the first review.
    stranded: Option<HashMap<Txid, Height>>,
    /// For each that no mempool holds, the tip at which that began, and when the next came. They go
    /// by their first input, which a replacement keeps.
    missing: HashMap<OutPoint, (Height, Instant)>,
    /// The funding outputs whose closing transactions were out at the last review.
    pub closes: Vec<OutPoint>,
    pub orphans: Orphans,
}

impl Running {
    pub(super) fn stranded_payments(&self) -> HashSet<Txid> {
        let coins: HashSet<_> = self.wallet.coins().iter().map(|coin| coin.outpoint).collect();
        let state = self.journal.state();
        let payments = state.live_attempts().filter(|(_, attempt)| attempt.bid.is_none());
        let stranded = payments.filter(|(_, it)| {
            check_size(it.tx()).is_err() || it.inputs().any(|input| !coins.contains(&input))
        });
        stranded.map(|(txid, _)| *txid).collect()
    }

    /// Pays the wallet a coin of each that has waited long enough.
    pub(super) fn cancel_stranded_payments(&mut self, height: Height) {
        let (stranded, known) = (self.stranded_payments(), self.stuck.stranded.take());
        let mut since = HashMap::new();
        for &txid in &stranded {
            let state = self.journal.state();
            let payment = &state.attempts[&txid];
            let made = Height(payment.tx().lock_time.to_consensus_u32());
            let from = known.as_ref().map_or(made, |all| all.get(&txid).copied().unwrap_or(height));
            since.insert(txid, from);
            let is_live = |txid| state.attempts.get(&txid).is_some_and(|it| it.ended.is_none());
            let is_coming = payment.inputs().any(|input| is_live(input.txid));
            let is_due = check_size(payment.tx()).is_err()
                || from.plus(CANCEL_AFTER_BLOCKS) <= height && !is_coming;
            let (inputs, lineage) = (HashSet::from_iter(payment.inputs()), Lineage::of(&state));
            drop(state);
            let evictions = lineage.evicted_by(inputs.iter().copied());
            // Any other payment that needs these coins is a cancellation that is out already.
            if is_due && evictions.iter().all(|other| stranded.contains(other)) {
                match self.cancel(&inputs, &lineage, evictions, height) {
                    Ok(()) => warn!(%txid, "cancelling a payment that cannot confirm"),
                    Err(why) => debug!(%txid, "a stranded payment cannot be cancelled: {why}"),
                }
            }
        }
        self.stuck.stranded = Some(since);
    }

    fn cancel(
        &mut self,
        inputs: &HashSet<OutPoint>,
        lineage: &Lineage,
        evictions: BTreeSet<Txid>,
        tip: Height,
    ) -> Result<()> {
        let (attempt, fee) = self.cancellation(inputs, tip)?;
        lineage.log(&self.journal, &attempt, &BTreeSet::new(), &Allowance { fee, evictions })
    }

    fn cancellation(
        &mut self,
        inputs: &HashSet<OutPoint>,
        tip: Height,
    ) -> Result<(Attempt, Amount)> {
        let (rate, change) = (self.market.within_reason().normal, self.wallet.payout_script());
        let coins = self.wallet.coins().iter().filter(|coin| inputs.contains(&coin.outpoint));
        Payment { spends_all: false, raised_in: None, key: None, outputs: &[], rate, change, tip }
            .sign(coins.collect())
    }

    /// The attempts that end with `block` because they can neither confirm nor be cancelled.
    pub(super) fn orphaned_by(&mut self, block: &Block, height: Height) -> Vec<Txid> {
        let mut orphans = self.stuck.orphans.connect(&self.journal.state(), block, height);
        orphans.retain(|txid| {
            let attempt = self.journal.state().attempts[txid].clone();
            if attempt.bid.is_some() {
                return true;
            }
            let is_lost = self.cancellation(&attempt.inputs().collect(), height).is_err();
            if is_lost {
                error!(%txid, "a payment will never confirm: a reorganisation took away its coin");
            }
            is_lost
        });
        orphans
    }

    /// The first input of each transaction that we have out and that no mempool holds: attempts,
    /// fundings that were handed to us, and closes.
    fn missing(&self, state: &State, mempools: &Mempools) -> HashSet<OutPoint> {
        let due = state.live_attempts().map(|(_, it)| it).filter(|it| it.is_due(&self.fundings));
        let due = due.filter(|it| !self.spent.contains(&it.tx().compute_txid()));
        // A child's parent may have a rival that does as well, and a claim may have lost a race.
        let attempts = Vec::from_iter(due.filter(|it| {
            !mempools.hold(it.tx()) && (it.bid.is_none() || !mempools.keep_out(&it.package))
        }));
        let handed = self.due_handed(state).into_iter().map(|(_, it)| &it.tx);
        let txs = attempts.iter().map(|it| it.tx()).chain(handed.filter(|tx| !mempools.hold(tx)));
        let first = |tx: &Transaction| tx.input[0].previous_output;
        let with_child = HashSet::<_>::from_iter(attempts.iter().map(|it| first(&it.package[0])));
        let closes = self.stuck.closes.iter().copied().filter(|it| !with_child.contains(it));
        txs.map(first).chain(closes.filter(|it| mempools.spenders(it).next().is_none())).collect()
    }

    /// How many transactions no source has taken, although they were sent again at a new block.
    pub(super) fn count_refused(&mut self) -> u32 {
        let (mempools, state) = (self.follower.mempools(), self.journal.state());
        let before = std::mem::take(&mut self.stuck.missing);
        let Some((tip, _)) = state.tip().filter(|_| mempools.count > 0) else { return 0 };
        for first in self.missing(&state, &mempools) {
            let known = before.get(&first).copied().filter(|(since, _)| *since < tip);
            self.stuck.missing.insert(first, known.unwrap_or((tip, Instant::now())));
        }
        self.stuck.missing.values().filter(|(_, at)| at.elapsed() >= SHOWN_WITHIN).count() as u32
    }
}
