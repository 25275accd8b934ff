//! One closed channel: what to broadcast and claim for it, and what to tell its shard and the log.

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, Transaction};
use picket_channel::{Closure, Height, HtlcId, Outcome, PaymentHash, Preimage};
use picket_onchain::deadlines::COOPERATIVE;
use picket_onchain::{Claim, CloseKind, Enforcer, Finding, Parent, Plan, Progress, Trail};
use tracing::{error, info};

use super::Review;
use crate::Close;
use crate::node::Journal;
use crate::state::Record;
use crate::wallet::Wallet;

/// A closed channel, and what this instance has said and sent about it.
pub(super) struct Case {
    pub enforcer: Enforcer,
    reported: HashSet<HtlcId>,
    is_reported_resolved: bool,
    /// The tip at which its closing transaction was last broadcast.
    sent_at: Option<Height>,
}

impl Case {
    pub fn new(enforcer: Enforcer) -> Case {
        Case { enforcer, reported: HashSet::new(), is_reported_resolved: false, sent_at: None }
    }

    pub fn learn_preimages(&mut self, journal: &Journal, known: &HashMap<PaymentHash, Preimage>) {
        let channel = self.enforcer.channel();
        for htlc in channel.outgoing().filter(|htlc| !htlc.is_resolved()) {
            if let Some(&preimage) = known.get(&htlc.hash)
                && self.reported.insert(htlc.id)
            {
                let finding = Finding::HtlcResolved(htlc.id, Outcome::Fulfilled(preimage));
                journal.node.report(channel.key(), finding);
            }
        }
    }

    pub fn review(
        &mut self,
        journal: &Journal,
        is_abandoned: bool,
        wallet: &Wallet,
        height: Height,
        review: &mut Review,
    ) -> Vec<Claim> {
        let key = self.enforcer.channel().key();
        let state = journal.state();
        let (trail, before) = (state.trails.get(&key), state.closes.get(&key).cloned());
        let since = before.as_ref().map_or(height, |close| close.since);
        let mut plan = match trail {
            Some(trail) => self.enforcer.plan(trail, height),
            None if is_abandoned => self.enforcer.abandon(),
            None => {
                let (displaced, is_slow) =
                    (state.displaced.get(&key), since.plus(COOPERATIVE) <= height);
                let (tx, child) = self.closing_transaction(displaced, wallet, is_slow);
                let is_funded = state.fundings.contains_key(&key);
                if is_funded && self.sent_at.replace(height) != Some(height) {
                    review.broadcasts.extend(tx.map(|tx| vec![tx]));
                }
                let limbo = self.enforcer.channel().balances().local.floor();
                let (claims, outcomes) = (Vec::from_iter(child.filter(|_| is_funded)), Vec::new());
                Plan {
                    claims,
                    outcomes,
                    progress: Progress { limbo, ..Progress::default() },
                    is_resolved: false,
                }
            }
        };
        plan.progress.recovered += trail.map_or(Amount::ZERO, |trail| wallet.received(&trail.tx));
        let close = self.summary(trail, &plan, since);
        drop(state);

        if before.as_ref() != Some(&close) {
            if before.is_none_or(|before| before.progress.kind != close.progress.kind) {
                announce(&close);
            }
            journal.record(Record::Progressed(key, close));
        }
        for (id, outcome) in plan.outcomes.into_iter().filter(|(id, _)| self.reported.insert(*id)) {
            journal.node.report(key, Finding::HtlcResolved(id, outcome));
        }
        if plan.is_resolved && !std::mem::replace(&mut self.is_reported_resolved, true) {
            journal.node.report(key, Finding::Resolved);
        }
        plan.claims
    }

    /// What should spend the funding output, and the claim that can raise its fee.
    fn closing_transaction(
        &mut self,
        displaced: Option<&Transaction>,
        wallet: &Wallet,
        is_slow: bool,
    ) -> (Option<Transaction>, Option<Claim>) {
        match self.enforcer.channel().closure() {
            Some(Closure::Forced) => {
                let (commitment, anchor) = self.enforcer.force_close();
                (Some(commitment.tx), anchor)
            }
            Some(Closure::Cooperative(tx)) => {
                let capacity = self.enforcer.channel().terms().capacity;
                let child = is_slow.then(|| wallet.key_for(tx)).flatten().map(|(vout, key)| {
                    Claim::child_of(Parent::closing(tx.clone(), capacity), vout, key)
                });
                (Some(tx.clone()), child)
            }
            // Our commitment goes out only on a shard's decision, which knows if it is safe.
            Some(Closure::OnChain) | None => (displaced.cloned(), None),
        }
    }

    fn summary(&self, trail: Option<&Trail>, plan: &Plan, since: Height) -> Close {
        let (channel, terms) = (self.enforcer.channel(), self.enforcer.channel().terms());
        Close {
            peer: channel.peer(),
            funding: terms.funding,
            scid: channel.scid(),
            capacity: terms.capacity,
            funder: terms.funder,
            balance: channel.balances().local.floor(),
            since,
            confirmed: trail.map(|trail| (trail.txid, trail.height)),
            progress: plan.progress.clone(),
            is_resolved: plan.is_resolved,
        }
    }
}

fn announce(Close { funding, peer, progress, .. }: &Close) {
    match progress.kind {
        None => info!(%funding, %peer, "a channel is closing"),
        Some(CloseKind::Breach) => {
            error!(%funding, %peer, "the peer broadcast a revoked commitment")
        }
        Some(CloseKind::Unknown) => {
            error!(%funding, %peer, "a commitment that the log has no record of closed a channel");
        }
        Some(kind) => info!(%funding, %peer, ?kind, "a channel closed"),
    }
}
