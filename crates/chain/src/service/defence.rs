//! One source is enough to make the node defend itself, with blocks that the others lack.
//!
//! Such a block can show a preimage, and can close a channel with a transaction that has our
//! signature. It credits nothing, fails nothing upstream, and is never logged.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::{Amount, Block, BlockHash, OutPoint, Transaction, TxIn};
use picket_channel::commitment::has_signed;
use picket_channel::{ChannelKey, Closure, Height, Keys};
use picket_onchain::{Finding, Input, Trail, preimage_in};

use super::Running;
use crate::books::outputs;
use crate::closes::Review;
use crate::follower::{Lead, Sifted, Traces};
use crate::fundings::Fundings;
use crate::node::Journal;
use crate::plausible::is_plausible;
use crate::scan::Scanner;
use crate::source::Mempools;
use crate::state::Record;
use crate::wallet::Wallet;

/// The node's state and wallet as they would be after a [proven lead](crate::follower::Follower::proven_lead).
pub(super) struct Outlook {
    pub journal: Journal,
    pub wallet: Wallet,
}

#[derive(Default)]
pub(super) struct Defence {
    /// What the leads came to at the latest turn.
    seen: (Option<BlockHash>, Vec<BlockHash>),
}

impl Running {
    /// The block that deadlines go by: the agreed tip, or that of a proven lead.
    pub(super) fn front(&self) -> Option<(Height, BlockHash)> {
        let tip = self.tip()?;
        Some(self.follower.proven_lead(tip.0).map_or(tip, Lead::tip))
    }

    pub(super) fn read_leads(&mut self) {
        let recent = self.journal.state().recent.clone();
        let Running { fundings, scanner, wallet, keys, follower, .. } = self;
        let sieve = Sieve { fundings, scanner, wallet, keys };
        if !recent.is_empty() {
            follower.read_leads(&recent, &|at, block, set| sieve.sift(at, block, set));
        }
        let last_sifted = self.follower.leads().filter_map(|lead| lead.sifted.back());
        let seen =
            (self.front().map(|it| it.1), last_sifted.map(|it| it.block.block_hash()).collect());
        if self.defence.seen != seen {
            (self.defence.seen, self.reviewed) = (seen, None);
            // What was claimed when a false block showed the same close has reached no mempool.
            let sifted = self.follower.leads().flat_map(|lead| &lead.sifted);
            let closes = sifted.flat_map(|it| &it.closes).flat_map(|(_, tx)| outputs(tx));
            self.vacated.extend(closes.map(|(at, _)| at));
        }
    }

    /// None unless a proven lead holds anything of the node's.
    pub(super) fn outlook(&self, tip: Height) -> Option<Outlook> {
        let lead = self.follower.proven_lead(tip).filter(|lead| !lead.sifted.is_empty())?;
        let mut state = self.journal.state().clone();
        (lead.fork().0..tip.0).for_each(|_| state.change(Record::Disconnected));
        let (mut scanner, mut wallet) = (Scanner::new(&state), self.wallet.at(&state));
        for Sifted { height, block, .. } in &lead.sifted {
            if !is_plausible(block, *height, &state, &self.fundings, &wallet) {
                break;
            }
            let digest = scanner.scan(block, *height, &state, &self.fundings, &wallet);
            wallet.connect(digest.wallet.iter().map(|block| (*height, block)));
            state.change(Record::Connected(digest));
        }
        Some(Outlook { journal: self.journal.ahead(state), wallet })
    }

    /// Adds to `review` what the leads call for, when deadlines go by `height`.
    pub(super) fn defend(
        &mut self,
        outlook: Option<&Outlook>,
        mempools: &Mempools,
        height: Height,
        review: &mut Review,
    ) {
        let sifted = || self.follower.leads().flat_map(|lead| &lead.sifted);
        let inputs = sifted().flat_map(|it| &it.block.txdata).flat_map(|tx| &tx.input);
        self.closes.learn_preimages(&Vec::from_iter(inputs.filter_map(preimage_in)));
        // Sources may show different closes of one channel.
        let closes = sifted().flat_map(|it| &it.closes).filter(|it| self.fundings.contains(it.0));
        let closes = BTreeMap::from_iter(closes.map(|(key, tx)| ((*key, tx.compute_txid()), tx)));

        let state = self.journal.state();
        let trails = match outlook {
            Some(outlook) => outlook.journal.state().trails.clone(),
            None if self.follower.proven_lead(state.tip().map_or(height, |it| it.0)).is_some() => {
                state.trails.clone()
            }
            None => BTreeMap::new(),
        };
        review.claims.retain(|it| it.key.is_none_or(|key| !trails.contains_key(&key)));
        let proven = HashSet::<_>::from_iter(trails.keys().copied());
        let mut trails = Vec::from_iter(trails);
        for (&(key, _), &tx) in closes.iter().filter(|(it, _)| !state.trails.contains_key(&it.0)) {
            if !self.closes.has(key) {
                self.journal.node.report(key, Finding::Spent);
            }
            if !proven.contains(&key) {
                trails.push((key, Trail::new(tx.clone(), height)));
            }
        }
        for (key, trail) in &trails {
            let (Some(enforcer), Some(close)) = (self.closes.enforcer(*key), state.closes.get(key))
            else {
                continue;
            };
            let _blamed = picket_suspects::blame(picket_suspects::Suspect::Close(key.0));
            let mut claims = enforcer.plan(trail, height, |it| review.spender(it, mempools)).claims;
            // A claim that later blocks leave out would be raised, though its close may be in none.
            let is_left_out = |input: &Input| {
                let attempt = review.claimed_by.get(&input.outpoint).map(|it| &state.attempts[it]);
                attempt.and_then(|it| it.bid).is_some_and(|bid| bid.height < height)
            };
            claims.retain(|it| proven.contains(key) || !it.inputs.iter().any(is_left_out));
            review.want(*key, claims, close.since);
        }
        let mut planned = HashMap::<_, Vec<_>>::new();
        for (key, trail) in trails.iter().map(|(key, trail)| (key, trail)).chain(&state.trails) {
            planned.entry(*key).or_default().push(&trail.tx);
        }
        for (key, txs) in planned {
            self.closes.enforcer(key).into_iter().for_each(|it| it.keep_to(&txs));
        }

        // A close that the chain has gone on without would leave the channel's HTLCs unenforced.
        let late = state.closes.iter().filter(|(key, close)| {
            close.since != height && !state.trails.contains_key(key) && !proven.contains(key)
        });
        for (&key, _) in late {
            let Some(enforcer) = self.closes.enforcer(key) else { continue };
            if enforcer.channel().closure() == Some(&Closure::OnChain)
                && state.displaced.get(&key).is_none_or(|tx| !enforcer.has_signed(tx))
                && closes
                    .iter()
                    .all(|(it, tx)| it.0 != key || enforcer.later_commitment(tx).is_none())
            {
                self.journal.node.report(key, Finding::Unspent);
            }
        }
    }
}

struct Sieve<'a> {
    fundings: &'a Fundings,
    scanner: &'a Scanner,
    wallet: &'a Wallet,
    keys: &'a Keys,
}

impl Sieve<'_> {
    fn sift(
        &self,
        height: Height,
        mut block: Block,
        Traces { followed, tried }: &mut Traces,
    ) -> Option<Sifted> {
        let (mut closes, mut splices) = (Vec::new(), Vec::new());
        block.txdata.retain(|tx| {
            let txid = tx.compute_txid();
            // What we sign spends one funding, and each check hashes the whole transaction.
            let mut spends = tx.input.iter().map(|it| it.previous_output);
            let funding = spends.find(|at| self.channels_at(*at).next().is_some());
            let mut matters = tx.is_coinbase()
                || self.wallet.is_touched_by(tx)
                || self.fundings.funded_by(tx, &txid).next().is_some();
            for (TxIn { previous_output: spent, .. }, index) in tx.input.iter().zip(0..) {
                let spliced =
                    |(key, _)| Some((key, self.fundings.splice(key, txid)?.funding.outpoint));
                let mut named = self.channels_at(*spent).filter(|_| funding == Some(*spent));
                if let Some(splice) = self.channels_at(*spent).find_map(spliced) {
                    splices.push(splice);
                    matters = true;
                } else if let Some((key, _)) = named.find(|&(key, capacity)| {
                    tried.insert((key, *spent)) && self.is_signed(tx, key, *spent, capacity)
                }) {
                    followed.extend((0..tx.output.len() as u32).map(|it| OutPoint::new(txid, it)));
                    closes.push((key, tx.clone()));
                    matters = true;
                } else if followed.remove(spent) || self.scanner.follows(spent) {
                    followed.insert(OutPoint::new(txid, index));
                    matters = true;
                }
            }
            matters
        });
        (block.txdata.len() > 1).then_some(Sifted { height, block, closes, splices })
    }

    fn channels_at(&self, at: OutPoint) -> impl Iterator<Item = (ChannelKey, Amount)> {
        self.scanner.spliced_at(&at).into_iter().chain(self.fundings.at(at))
    }

    fn is_signed(&self, tx: &Transaction, key: ChannelKey, at: OutPoint, capacity: Amount) -> bool {
        let ours = picket_channel::curve::public_key(&self.keys.channel(key).funding);
        has_signed(tx, at, capacity, &ours)
    }
}
