//! Raises fees for the operator.

use std::collections::HashSet;

use anyhow::{Context, Result};
use bitcoin::{BlockHash, FeeRate, Txid};

use super::Running;
use crate::Hurried;
use crate::bidder::{Bidder, Wanted};
use crate::closes::Review;

/// What the last review would let the operator raise, and at which tip.
pub(super) type Raisable = Option<(BlockHash, Vec<Wanted>)>;

impl Running {
    /// A claim on a close that only some sources have is left to the node.
    pub(super) fn note_raisable(&mut self, tip: BlockHash, review: &mut Review) {
        let (state, claims) = (self.journal.state(), std::mem::take(&mut review.claims));
        let is_agreed = |it: &Wanted| {
            let has_trail = it.key.is_some_and(|key| state.trails.contains_key(&key));
            has_trail != it.claim.parent.is_some()
        };
        let mut claims = Vec::from_iter(claims.into_iter().filter(is_agreed));
        let has_child = HashSet::<_>::from_iter(claims.iter().map(|it| it.key));
        claims.extend(review.patient.drain(..).filter(|it| !has_child.contains(&it.key)));
        self.raisable = Some((tip, claims));
    }

    /// Returns the transaction that pays.
    pub(super) fn bump(&mut self, hurried: Hurried, rate: FeeRate) -> Result<Txid> {
        let rate = self.checked_rate(Some(rate))?;
        let (tip, front) =
            self.tip().zip(self.front()).context("the node has not reached the chain yet")?;
        let (spare, leased, mempools) = (self.spare(), self.leased(), self.follower.mempools());
        let is_payment = (self.journal.state().live_attempts())
            .any(|(txid, attempt)| *txid == hurried.txid && attempt.bid.is_none());
        let mut bidder =
            Bidder::new(&self.journal, &mut self.wallet, leased, &mempools, front, self.market);
        if is_payment {
            return bidder.bump(hurried.txid, rate, spare, &self.fundings, &self.guard);
        }
        let (_, claims) = (self.raisable.clone().filter(|(at, _)| front.is(tip) && *at == tip.1))
            .context(
            "the node is taking in a block, or its sources disagree on one; try again",
        )?;
        let claims = claims.into_iter().filter(|it| it.key.is_some_and(|key| self.closes.has(key)));
        let raised = bidder.hurry(hurried, claims.collect(), rate, spare, &self.guard);
        self.unsent.extend(bidder.raised());
        raised
    }
}
