//! Sees each closed channel through, from its closing transaction to the last sweep.

mod case;

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use bitcoin::{OutPoint, Transaction};
use picket_channel::{Channel, ChannelKey, Height, Keys, Preimage};
use picket_onchain::{Enforcer, Finding};
use tracing::error;

use self::case::Case;
use crate::bidder::Wanted;
use crate::fundings::Fundings;
use crate::node::{Breaches, Journal, Retired};
use crate::source::Mempools;
use crate::wallet::Wallet;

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
    pub claims: Vec<Wanted>,
    /// The outputs whose unconfirmed spenders matter.
    pub watched: HashSet<OutPoint>,
    /// The outputs that have lost their unconfirmed spender since the last review.
    pub vacated: HashSet<OutPoint>,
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
                drop(self.cases.insert(key, Case::new(Enforcer::new(channel, self.keys.clone()))))
            }
        }
    }

    pub fn enforcer(&mut self, key: ChannelKey) -> Option<&mut Enforcer> {
        self.cases.get_mut(&key).map(|case| &mut case.enforcer)
    }

    pub fn forget(&mut self, key: ChannelKey) {
        self.cases.remove(&key);
    }

    pub fn review(
        &mut self,
        fundings: &Fundings,
        wallet: &Wallet,
        mempools: &Mempools,
        height: Height,
        review: &mut Review,
    ) {
        for &key in self.journal.state().trails.keys() {
            if !self.cases.contains_key(&key) && self.awaited.insert(key) {
                self.journal.node.report(key, Finding::Spent);
            }
        }
        for (&key, case) in &mut self.cases {
            let is_abandoned = fundings.is_abandoned(key, height);
            let claims = case.review(&self.journal, is_abandoned, wallet, mempools, height, review);
            let since = self.journal.state().closes[&key].since;
            for claim in claims {
                if claim.deadline.is_some() {
                    review.watched.extend(claim.inputs.iter().map(|input| input.outpoint));
                }
                review.claims.push(Wanted { key: Some(key), claim, since });
            }
        }
    }

    /// Settles the outgoing HTLCs that these unlock, whoever ends up with their outputs.
    pub fn learn_preimages(&mut self, preimages: &[Preimage]) {
        if preimages.is_empty() {
            return;
        }
        let by_hash: HashMap<_, _> = preimages.iter().map(|each| (each.hash(), *each)).collect();
        self.cases.values_mut().for_each(|case| case.learn_preimages(&self.journal, &by_hash));
    }

    /// The revoked commitments whose HTLCs must be looked up, unless a lookup is under way.
    pub fn ask_history(&mut self) -> Option<Breaches> {
        let breach =
            |(key, case): (&ChannelKey, &Case)| Some((*key, case.enforcer.needs_history()?));
        let breaches: Breaches = self.cases.iter().filter_map(breach).collect();
        (!breaches.is_empty() && !std::mem::replace(&mut self.is_asking, true)).then_some(breaches)
    }

    /// Takes the answer to [`Closes::ask_history`]. Returns whether there is more to claim.
    pub fn learn_history(&mut self, breaches: Breaches, answer: Result<Retired>) -> bool {
        self.is_asking = false;
        let complain =
            |cause| error!("cannot punish the HTLC outputs of revoked commitments yet: {cause:#}");
        let Ok(mut found) = answer.map_err(complain) else { return false };
        for (key, number) in breaches {
            if let Some(case) = self.cases.get_mut(&key) {
                case.enforcer.learn_history(number, found.remove(&key).unwrap_or_default());
            }
        }
        true
    }
}
