//! One source is enough to make the node defend itself, with blocks that the others lack.
//!
//! Such a block can show a preimage, and can close a channel with a commitment that has our
//! signature. It credits nothing, fails nothing upstream, and is never logged.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use bitcoin::{Amount, Block, BlockHash, OutPoint, Transaction, TxIn};
use picket_channel::commitment::{has_signed, is_commitment};
use picket_channel::{ChannelKey, Height, Keys};
use picket_onchain::{Finding, preimage_in};

use super::Running;
use crate::books::outputs;
use crate::closes::Review;
use crate::follower::{Follower, Sifted, Traces};
use crate::fundings::Fundings;
use crate::outlook::{Agreed, Front, Outlook};
use crate::plausible::is_plausible;
use crate::scan::Scanner;
use crate::state::Record;
use crate::wallet::Wallet;

/// How long a source can make a successor wait by naming blocks, which may be false.
const FIRST_LEAD_WITHIN: Duration = Duration::from_secs(30);

pub(super) struct Defence {
    /// What the leads came to at the latest turn.
    seen: (Option<BlockHash>, Vec<BlockHash>),
    /// Until the first review.
    began: Option<Instant>,
}

impl Defence {
    pub fn new() -> Defence {
        Defence { seen: Default::default(), began: Some(Instant::now()) }
    }

    /// Whether a successor has yet to read what its predecessor may have acted on. It would replace
    /// transactions that have confirmed.
    pub fn awaits_lead(&mut self, follower: &Follower, tip: Agreed) -> bool {
        self.began
            .take_if(|at| at.elapsed() >= FIRST_LEAD_WITHIN || !follower.has_unread_lead(tip));
        self.began.is_some()
    }
}

impl Running {
    pub(super) fn front(&self) -> Option<Front> {
        let tip @ Agreed(height, hash) = self.tip()?;
        let (height, hash) = self.follower.proven_lead(tip).map_or((height, hash), |it| it.tip());
        Some(Front(height, hash))
    }

    pub(super) fn read_leads(&mut self) {
        let recent = self.journal.state().recent.clone();
        let Running { fundings, scanner, wallet, keys, follower, journal, .. } = self;
        let sift = |height, block, traces: &mut Traces| {
            let foreign = journal.state().foreign_coins();
            Sieve { fundings, scanner, wallet, keys, foreign }.sift(height, block, traces)
        };
        if !recent.is_empty() {
            follower.read_leads(&recent, &sift);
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

    /// It costs nothing unless a proven lead holds or undoes anything.
    pub(super) fn outlook(&self) -> Option<Outlook> {
        let tip @ Agreed(height, hash) = self.tip()?;
        let lead = self.follower.proven_lead(tip);
        let front = lead.map(|it| it.tip()).map_or(Front(height, hash), |it| Front(it.0, it.1));
        let Some(lead) = lead.filter(|it| !it.sifted.is_empty() || it.fork() < height) else {
            return Some(Outlook { front, journal: self.journal.clone(), wallet: None });
        };
        let mut state = self.journal.state().clone();
        // Undoing a close drops its claims, which may be the very ones that were made on this lead.
        let txs =
            lead.sifted.iter().flat_map(|it| &it.block.txdata).filter(|_| lead.fork() < height);
        let mined = HashSet::<_>::from_iter(txs.map(Transaction::compute_txid));
        let kept =
            state.live_attempts().filter(|it| it.1.inputs().any(|it| mined.contains(&it.txid)));
        let kept = Vec::from_iter(kept.map(|(txid, attempt)| (*txid, attempt.clone())));
        (lead.fork().0..height.0).for_each(|_| state.change(Record::Disconnected));
        state.attempts.extend(kept);
        let (mut scanner, mut wallet) = (Scanner::new(&state), self.wallet.at(&state));
        for Sifted { height, block, .. } in &lead.sifted {
            if !is_plausible(block, *height, &state, &self.fundings, &wallet) {
                break;
            }
            let digest = scanner.scan(block, *height, &state, &self.fundings, &wallet);
            wallet.connect(digest.wallet.iter().map(|block| (*height, block)));
            state.change(Record::Connected(digest));
        }
        Some(Outlook { front, journal: self.journal.ahead(state), wallet: Some(wallet) })
    }

    /// Takes up the preimages and the commitments of every lead, proven or not.
    pub(super) fn heed_leads(&mut self, review: &mut Review) {
        let sifted = || self.follower.leads().flat_map(|lead| &lead.sifted);
        let inputs = sifted().flat_map(|it| &it.block.txdata).flat_map(|tx| &tx.input);
        self.closes.learn_preimages(&Vec::from_iter(inputs.filter_map(preimage_in)));
        let state = self.journal.state();
        let is_news = |key| self.fundings.contains(key) && !state.trails.contains_key(&key);
        for (key, tx) in sifted().flat_map(|it| &it.closes).filter(|it| is_news(it.0)) {
            if !self.closes.has(*key) {
                self.journal.node.report(*key, Finding::Spent);
            }
            review.glimpsed.entry(*key).or_default().insert(tx.compute_txid(), tx.clone());
        }
    }
}

struct Sieve<'a> {
    fundings: &'a Fundings,
    scanner: &'a Scanner,
    wallet: &'a Wallet,
    keys: &'a Keys,
    foreign: HashSet<OutPoint>,
}

impl Sieve<'_> {
    fn sift(
        &self,
        height: Height,
        mut block: Block,
        Traces { followed, spent: gone, tried }: &mut Traces,
    ) -> Option<Sifted> {
        let mut closes = Vec::new();
        block.txdata.retain(|tx| {
            let txid = tx.compute_txid();
            // What we sign spends one funding, and each check hashes the whole transaction.
            let mut spends = tx.input.iter().map(|it| it.previous_output);
            let funding = spends.find(|at| self.channels_at(*at).next().is_some());
            let mut matters = tx.is_coinbase()
                || self.wallet.is_touched_by(tx)
                || self.fundings.funded_by(tx, &txid).next().is_some();
            for (TxIn { previous_output: spent, .. }, index) in tx.input.iter().zip(0..) {
                let is_splice = |(key, _)| self.fundings.splice(key, txid).is_some();
                let mut named = self.channels_at(*spent).filter(|_| funding == Some(*spent));
                matters |= self.foreign.contains(spent);
                if self.channels_at(*spent).any(is_splice) {
                    matters = true;
                } else if let Some((key, _)) = named.find(|&(key, capacity)| {
                    tried.insert((key, *spent)) && self.is_signed(tx, key, *spent, capacity)
                }) {
                    followed.extend((0..tx.output.len() as u32).map(|it| OutPoint::new(txid, it)));
                    // Anybody can copy an old splice, or one that was replaced.
                    closes.extend(is_commitment(tx).then(|| (key, tx.clone())));
                    matters = true;
                } else if followed.remove(spent) || self.scanner.follows(spent) {
                    gone.insert(*spent);
                    followed.insert(OutPoint::new(txid, index));
                    matters = true;
                }
            }
            matters
        });
        (block.txdata.len() > 1).then_some(Sifted { height, block, closes })
    }

    fn channels_at(&self, at: OutPoint) -> impl Iterator<Item = (ChannelKey, Amount)> {
        self.scanner.spliced_at(&at).into_iter().chain(self.fundings.at(at))
    }

    fn is_signed(&self, tx: &Transaction, key: ChannelKey, at: OutPoint, capacity: Amount) -> bool {
        let ours = picket_channel::curve::public_key(&self.keys.channel(key).funding);
        has_signed(tx, at, capacity, &ours)
    }
}
