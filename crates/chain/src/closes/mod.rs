//! Sees each closed channel through, from its closing transaction to the last sweep.

mod case;

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use bitcoin::{OutPoint, Transaction};
use picket_channel::{Channel, ChannelKey, Height, Keys, Preimage};
use picket_onchain::{Enforcer, Feerates, Finding};
use tracing::error;

use self::case::Case;
use crate::bidder::{Bidder, Outcome};
use crate::fundings::Fundings;
use crate::node::{Breaches, Journal, Retired};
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
    pub starved_claims: u32,
    /// The expired HTLC outputs that we are trying to take back, the most urgent first.
    pub contested: Vec<OutPoint>,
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
        let package = |txid| self.journal.state().attempts[&txid].package.clone();
        for (key, claim) in claims {
            if claim.is_timeout() {
                review.contested.extend(claim.inputs.iter().map(|input| input.outpoint));
            }
            let since = self.journal.state().closes[&key].since;
            match bidder.pursue(key, &claim, since) {
                Outcome::Raised(txid) => {
                    review.broadcasts.push(package(txid));
                    // Ours may be kept out by the peer's commitment, which no package can replace
                    // once it has two descendants. Raising that one serves the deadline as well.
                    if claim.parent.is_some() && claim.deadline.is_some() && since < height {
                        let anchors = self.cases[&key].enforcer.anchors_on_peers_commitments();
                        let child = |anchor| vec![bidder.redirect(&claim, txid, anchor)];
                        review.broadcasts.extend(anchors.into_iter().map(child));
                    }
                }
                Outcome::Starved => {
                    if review.starved_claims == 0
                        && claim.deadline.is_some()
                        && let Some(txid) = bidder.free_change(key, &claim, since, fundings)
                    {
                        review.broadcasts.push(package(txid));
                    }
                    review.starved_claims += 1;
                }
                Outcome::Unchanged => {}
            }
        }
        review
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
