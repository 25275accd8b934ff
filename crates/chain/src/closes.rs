//! Sees each closed channel through, from its closing transaction to the last sweep.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use bitcoin::{Amount, Transaction};
use picket_channel::{Channel, ChannelKey, Closure, Height, HtlcId, Keys};
use picket_onchain::{Claim, CloseKind, Enforcer, Feerates, Finding, Plan, Progress, Trail};
use tracing::{error, info};

use crate::Close;
use crate::bidder::{Bidder, Outcome};
use crate::fundings::Fundings;
use crate::node::{Journal, Retired};
use crate::state::Record;
use crate::wallet::Wallet;

/// A closed channel, and what this instance has said and sent about it.
struct Case {
    enforcer: Enforcer,
    reported: HashSet<HtlcId>,
    is_reported_resolved: bool,
    /// The tip at which its closing transaction was last broadcast.
    sent_at: Option<Height>,
}

pub(crate) struct Closes {
    journal: Journal,
    keys: Keys,
    cases: BTreeMap<ChannelKey, Case>,
    /// Channels whose shard has been told of a spend and has not answered yet.
    awaited: HashSet<ChannelKey>,
    is_asking: bool,
}

/// What one review wants done.
#[derive(Default)]
pub(crate) struct Review {
    pub broadcasts: Vec<Vec<Transaction>>,
    pub starved_claims: u32,
}

impl Closes {
    pub fn new(journal: Journal, keys: Keys) -> Closes {
        Closes { journal, keys, cases: BTreeMap::new(), awaited: HashSet::new(), is_asking: false }
    }

    pub fn enforce(&mut self, channel: Channel) {
        let key = channel.key();
        self.awaited.remove(&key);
        match self.cases.get_mut(&key) {
            Some(case) => case.enforcer.update(channel),
            None => {
                let enforcer = Enforcer::new(channel, self.keys.clone());
                let reported = HashSet::new();
                let case = Case { enforcer, reported, is_reported_resolved: false, sent_at: None };
                self.cases.insert(key, case);
            }
        }
    }

    pub fn forget(&mut self, key: ChannelKey) {
        self.cases.remove(&key);
    }

    pub fn review(
        &mut self,
        fundings: &Fundings,
        wallet: &mut Wallet,
        height: Height,
        market: Feerates,
    ) -> Review {
        for &key in self.journal.state().trails.keys() {
            if !self.cases.contains_key(&key) && self.awaited.insert(key) {
                self.journal.node.report(key, Finding::Spent);
            }
        }
        let (mut review, mut claims) = (Review::default(), Vec::new());
        for (&key, case) in &mut self.cases {
            let own = case.review(
                &self.journal,
                fundings.is_abandoned(key, height),
                wallet,
                height,
                &mut review,
            );
            claims.extend(own.into_iter().map(|claim| (key, claim)));
        }

        claims.sort_by_key(|(_, claim)| claim.deadline.unwrap_or(Height(u32::MAX)));
        let mut bidder = Bidder::new(&self.journal, wallet, height, market);
        for (key, claim) in claims {
            let since = self.journal.state().closes[&key].since;
            match bidder.pursue(key, &claim, since) {
                Outcome::Raised(txid) => {
                    review.broadcasts.push(self.journal.state().attempts[&txid].package.clone())
                }
                Outcome::Starved => review.starved_claims += 1,
                Outcome::Unchanged => {}
            }
        }
        review
    }

    /// The revoked commitments whose HTLCs must be looked up, unless a lookup is under way.
    pub fn ask_history(&mut self) -> Option<Vec<ChannelKey>> {
        let waiting = self.cases.iter().filter(|(_, case)| case.enforcer.needs_history());
        let keys: Vec<_> = waiting.map(|(key, _)| *key).collect();
        (!keys.is_empty() && !std::mem::replace(&mut self.is_asking, true)).then_some(keys)
    }

    /// Takes the answer to [`Closes::ask_history`]. Returns whether there is more to claim.
    pub fn learn_history(&mut self, keys: &[ChannelKey], answer: Result<Retired>) -> bool {
        self.is_asking = false;
        let complain =
            |cause| error!("cannot punish the HTLC outputs of revoked commitments yet: {cause:#}");
        let Ok(mut found) = answer.map_err(complain) else { return false };
        for key in keys {
            if let Some(case) = self.cases.get_mut(key) {
                case.enforcer.learn_history(found.remove(key).unwrap_or_default());
            }
        }
        true
    }
}

impl Case {
    fn review(
        &mut self,
        journal: &Journal,
        is_abandoned: bool,
        wallet: &Wallet,
        height: Height,
        review: &mut Review,
    ) -> Vec<Claim> {
        let key = self.enforcer.channel().key();
        let state = journal.state();
        let trail = state.trails.get(&key);
        let mut plan = match trail {
            Some(trail) => self.enforcer.plan(trail, height),
            None if is_abandoned => self.enforcer.abandon(),
            None => {
                let (tx, anchor) = self.closing_transaction(state.displaced.get(&key));
                let is_funded = state.fundings.contains_key(&key);
                if is_funded && self.sent_at.replace(height) != Some(height) {
                    review.broadcasts.extend(tx.map(|tx| vec![tx]));
                }
                let limbo = self.enforcer.channel().balances().local.floor();
                let (claims, outcomes) = (Vec::from_iter(anchor.filter(|_| is_funded)), Vec::new());
                Plan {
                    claims,
                    outcomes,
                    progress: Progress { limbo, ..Progress::default() },
                    is_resolved: false,
                }
            }
        };
        plan.progress.recovered += trail.map_or(Amount::ZERO, |trail| wallet.received(&trail.tx));
        let before = state.closes.get(&key).cloned();
        let close = self.summary(trail, &plan, before.as_ref().map_or(height, |close| close.since));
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
    ) -> (Option<Transaction>, Option<Claim>) {
        match self.enforcer.channel().closure() {
            Some(Closure::Forced) => {
                let (commitment, anchor) = self.enforcer.force_close();
                (Some(commitment.tx), anchor)
            }
            Some(Closure::Cooperative(tx)) => (Some(tx.clone()), None),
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
