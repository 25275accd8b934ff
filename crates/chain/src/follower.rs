//! Chooses among the chain sources, and judges whether the node's view of the chain can be trusted.

use std::cmp::Reverse;
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bitcoin::{Block, BlockHash, OutPoint, Transaction, Txid};
use picket_channel::Height;
use picket_log::{Held, Position};
use picket_onchain::deadlines::{FINAL, REORG};

use crate::Pulse;
use crate::fetches::Fetches;
use crate::source::{Mempools, NEAR, News, Reading, Source, another_chain};

/// How long the view stays trusted after it was last known to be near the tip. It rides out a
/// dropped connection, and is a small part of one block, let alone of an expiry gap.
pub(crate) const GRACE: Duration = Duration::from_secs(10);
/// For so long a source that is silent, as after its restart or a takeover, may still be on our branch.
const AWAITED: Duration = Duration::from_secs(60);
/// A view further behind than this gets no grace.
const FAR: u32 = 12;
/// Blocks are fetched in batches that double while they stay below these limits.
const MAX_BATCH: u32 = 128;
const BATCH_BYTES: usize = 500_000;

/// Consecutive blocks, the newest last.
type Recent = VecDeque<(Height, BlockHash)>;

/// The start of a chain that is better than the node's.
pub(crate) struct Branch {
    /// The last block that it shares with the node's: the tip, unless this is a reorganisation.
    pub fork: Height,
    /// Some of the blocks after that. The first is its child.
    pub blocks: Vec<Block>,
}

pub(crate) struct Follower {
    batch: u32,
    fetches: Fetches,
    sources: Arc<[Source]>,
    fresh_until: Option<Instant>,
    /// The node's height, when its freshness was last judged.
    tip: u32,
}

fn is_settled(reading: &Reading) -> bool {
    reading.is_synced && reading.info.headers <= reading.info.blocks
}

impl Follower {
    pub fn new(sources: Arc<[Source]>) -> Follower {
        Follower { batch: 1, fetches: Fetches::default(), sources, fresh_until: None, tip: 0 }
    }

    /// The sources that answer, the longest chain first, then in the configured order.
    fn ranked(&self) -> Vec<(&Source, Reading)> {
        let answering = self.sources.iter().filter_map(|source| Some((source, source.reading()?)));
        let mut ranked: Vec<_> = answering.collect();
        ranked.sort_by_key(|(_, reading)| Reverse(reading.info.blocks));
        ranked
    }

    pub fn best(&self) -> Option<Reading> {
        self.ranked().into_iter().next().map(|(_, reading)| reading)
    }

    /// What each source says, if it answers.
    pub fn readings(&self) -> Vec<Option<Reading>> {
        self.sources.iter().map(Source::reading).collect()
    }

    pub fn answering(&self) -> Vec<crate::Rpc> {
        self.ranked().iter().map(|(source, _)| source.rpc.clone()).collect()
    }

    pub fn has_estimates(&self) -> bool {
        self.ranked().iter().any(|(_, reading)| reading.has_estimates)
    }

    /// The blocks that a new node starts from. It has nothing in them, but needs their hashes to
    /// follow a reorganisation.
    pub fn first_blocks(&self, since: Option<Height>) -> Option<Recent> {
        self.ranked().iter().filter(|(_, reading)| reading.is_synced).find_map(|(source, it)| {
            let top = since.map_or(it.info.blocks, |since| since.0.min(it.info.blocks));
            let [first, last] = [REORG, FINAL].map(|depth| top.saturating_sub(depth));
            Some((first..).map(Height).zip(source.rpc.hashes(first..=last).ok()?).collect())
        })
    }

    /// Whether the sources have left `recent` for a branch that is no longer, as one with more work
    /// can be. One that never had our tip may only be behind, on a stale fork.
    pub fn is_abandoned(&self, recent: &Recent) -> bool {
        self.deserter(recent).is_some()
    }

    /// Whether the best source's chain ends with `tip`, and it knows of no block to follow.
    pub fn ends_with(&self, tip: BlockHash) -> bool {
        self.best().is_some_and(|best| is_settled(&best) && best.info.bestblockhash == tip)
    }

    fn deserter(&self, recent: &Recent) -> Option<(&Source, Reading)> {
        let (ranked, &(_, tip)) = (self.ranked(), recent.back()?);
        let (source, best) = ranked.first()?;
        if self
            .sources
            .iter()
            .any(|it| it.reading().is_none() && it.last_good().elapsed() < AWAITED)
        {
            return None;
        }
        let is_on = |hash, it: &Reading| it.info.bestblockhash == hash;
        let is_elsewhere = !ranked.iter().any(|(_, it)| is_on(tip, it))
            && !recent.iter().any(|(_, hash)| is_on(*hash, best));
        let has_left = |(source, it): &(&Source, _)| {
            is_settled(it) && source.rpc.is_stale(tip).unwrap_or(false)
        };
        (is_elsewhere && is_settled(best) && ranked.iter().any(has_left))
            .then(|| (*source, best.clone()))
    }

    /// What follows `recent`, from the best source that has it.
    pub fn next_branch(&mut self, recent: &Recent) -> Result<Branch> {
        let (Height(tip), _) = *recent.back().expect("the node has a tip");
        let mut outcome = None.context("no chain source answers");
        let mut fetches = std::mem::take(&mut self.fetches);
        let mut better = self.ranked();
        better.retain(|(_, it)| it.info.blocks > tip);
        if better.is_empty() {
            better.extend(self.deserter(recent));
        }
        better.sort_by_cached_key(|(source, _)| source.rpc.block_fault().is_some());
        for (source, reading) in better {
            let best = reading.info.blocks;
            outcome = outcome.or_else(|earlier| {
                let branch = self.branch_of(source, best, recent, &mut fetches)?;
                if branch.fork.0 < tip && self.leads_past(recent, best) {
                    Err(earlier)
                } else {
                    Ok(branch)
                }
            });
        }
        if outcome.is_err() {
            self.fetches = fetches;
        }
        let is_small =
            |it: &Branch| it.blocks.iter().map(Block::total_size).sum::<usize>() < BATCH_BYTES;
        self.batch =
            if outcome.as_ref().is_ok_and(is_small) { (self.batch * 2).min(MAX_BATCH) } else { 1 };
        outcome
    }

    /// Whether `recent` is the start of a chain of more than so many `blocks`, at a source that gives
    /// blocks, however slowly.
    fn leads_past(&self, recent: &Recent, blocks: u32) -> bool {
        let (Height(tip), hash) = recent[recent.len() - 1];
        self.ranked().iter().any(|(Source { rpc, .. }, reading)| {
            reading.info.blocks > blocks
                && rpc.lasting_block_fault().is_none()
                && rpc.hashes([tip, blocks + 1].into_iter()).is_ok_and(|theirs| theirs[0] == hash)
        })
    }

    /// A source may have changed chains since it was last polled, so nothing is taken on trust.
    fn branch_of(
        &self,
        Source { rpc, .. }: &Source,
        best: u32,
        recent: &Recent,
        fetches: &mut Fetches,
    ) -> Result<Branch> {
        let _blamed = picket_suspects::blame(rpc.suspect());
        let mut after = |(fork, hash): (Height, BlockHash)| -> Result<Option<Branch>> {
            if fork.0 >= best {
                return Ok(None);
            }
            let blocks = fetches.blocks(rpc, fork.0 + 1..=best.min(fork.0 + self.batch))?;
            Ok((blocks[0].header.prev_blockhash == hash).then_some(Branch { fork, blocks }))
        };
        let (oldest, tip) = (recent[0], recent[recent.len() - 1]);
        if let Some(branch) = after(tip)? {
            return Ok(branch);
        }
        let theirs = rpc.hashes(oldest.0.0..=tip.0.0.min(best).max(oldest.0.0))?;
        let shared = recent.iter().zip(theirs).rfind(|((_, ours), theirs)| ours == theirs);
        let (fork, _) = shared.with_context(|| another_chain(rpc))?;
        after(*fork)?.with_context(|| format!("the chain of {} changed as it was read", rpc.url()))
    }

    /// Whether a view at `tip` may be relied on for new forwards.
    pub fn is_fresh(&mut self, tip: Height) -> bool {
        self.tip = tip.0;
        let readings: Vec<_> = self.sources.iter().filter_map(Source::reading).collect();
        let known = readings.iter().map(|reading| reading.info.headers).fold(tip.0, u32::max);
        let is_near = |height: u32| known - height.min(known) <= NEAR;
        let witnesses =
            readings.iter().filter(|reading| reading.is_synced && is_near(reading.info.blocks));
        if is_near(tip.0) {
            self.fresh_until =
                witnesses.map(|reading| reading.at + GRACE).max().max(self.fresh_until);
        } else if known - tip.0 > FAR {
            self.fresh_until = None;
        }
        self.fresh_until.is_some_and(|until| Instant::now() < until)
    }

    /// Whether the tip has never been [fresh](Self::is_fresh), or has since been seen far behind.
    pub fn may_lag_far(&self) -> bool {
        self.fresh_until.is_none()
    }

    /// How a turn has ended that reached `tip`, perhaps with an `error`.
    pub fn pulse(&self, tip: Option<Height>, error: Option<String>) -> Pulse {
        let faults: Option<Vec<_>> = self.sources.iter().map(Source::fault).collect();
        Pulse {
            at: Instant::now(),
            tip,
            fresh_until: self.fresh_until,
            has_source: self.best().is_some(),
            obstacle: error.or(faults.map(|faults| faults.join("; "))),
        }
    }

    /// Has every source look in its mempool for spends of `outputs`.
    pub fn watch_mempools(&self, outputs: &HashSet<OutPoint>) {
        self.sources.iter().for_each(|source| source.mempool().watch(outputs));
    }

    /// What has changed among those spends since the last call.
    pub fn take_news(&self) -> News {
        let mut news = News::default();
        self.sources.iter().for_each(|source| source.mempool().take_news(&mut news));
        news
    }

    /// Those spends, as the sources that answer last showed them. One that has fallen behind the others
    /// may keep what the network has dropped.
    pub fn mempools(&self) -> Mempools {
        let (mut mempools, ranked) = (Mempools::default(), self.ranked());
        let best = ranked.first().map_or(0, |(_, it)| it.info.blocks.min(self.tip));
        let current = ranked.iter().filter(|(_, it)| it.info.blocks + NEAR >= best);
        current.for_each(|(source, _)| source.mempool().add_to(&mut mempools));
        mempools
    }

    /// Whether a source that refused a broadcast while it was behind has just reached `tip`.
    pub fn take_recoveries(&self, tip: Height) -> bool {
        self.sources.iter().filter(|source| source.take_recovery(tip)).count() > 0
    }

    /// Takes back the packages that end in `txids` and still wait for a source.
    pub fn retract(&self, txids: &HashSet<Txid>) {
        self.sources.iter().for_each(|source| source.retract(txids));
    }

    /// Sends `package` to every source, once the log has committed up to `position`.
    pub fn broadcast(&self, package: &[Transaction], position: Position) {
        let txid = package.last().expect("a package is never empty").compute_txid();
        for source in &*self.sources {
            source.broadcast(txid, Held::new(position, package.to_vec()));
        }
    }
}
