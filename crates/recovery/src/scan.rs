//! Shows a [`Sweeper`] and a [`Claimer`] the blocks of the best chain source, and broadcasts their
//! transactions to all.

use std::cmp::Reverse;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, anyhow, bail};
use bitcoin::{Amount, BlockHash, Network, Script, Transaction};
use picket_chain::{Landmark, Rpc};
use picket_channel::{ChannelKey, Height, Keys};
use picket_config::ChainEndpoint;
use picket_log::{Gate, Held, Position};
use picket_onchain::deadlines::FUNDING;
use picket_onchain::{Feerates, Market};

use crate::ChannelList;
use crate::claimer::{Claimer, Claims};
use crate::old_data::OldData;
use crate::purse::Purse;
use crate::sweeper::Sweeper;

const HASHES_AT_ONCE: usize = 100;

/// Where a recovery stands at a new tip.
pub struct Standing {
    /// The channels whose funding is in a mempool, and in no block yet.
    pub confirming: Vec<ChannelKey>,
    /// The channels that a peer may be able to close.
    pub closable: Vec<ChannelKey>,
    pub awaiting_lower_fees: Amount,
    pub claims: Claims,
    pub is_done: bool,
    /// Names a channel that was not found, and that is listed as newer than the tip.
    pub behind: Option<anyhow::Error>,
}

pub struct Scan<'a> {
    list: &'a ChannelList,
    keys: &'a Keys,
    to: &'a Script,
    network: Network,
    gate: Gate,
    /// Those that are not known to be on another chain.
    sources: Vec<(ChainEndpoint, Rpc)>,
    pub sweeper: Sweeper<'a>,
    claimer: Claimer<'a>,
    /// The blocks that they were shown.
    read: Vec<(Height, BlockHash)>,
    /// What concerned them in those, so that a reorganisation costs no second reading.
    found: Vec<(Height, Transaction)>,
    swept_at: Option<BlockHash>,
    /// The last block that a source failed to give, and its tip then.
    stuck_at: Option<(Height, Height)>,
}

impl<'a> Scan<'a> {
    /// Fails unless a source has the oldest block that is needed.
    pub fn new(
        (list, old, keys, to): (&'a ChannelList, &'a Arc<OldData>, &'a Keys, &'a Script),
        purse: Purse,
        endpoints: &[ChainEndpoint],
        network: Network,
        gate: Gate,
    ) -> Result<Self> {
        let source = |at: &ChainEndpoint| (at.clone(), Rpc::gated(at.clone(), gate.clone()));
        let (sources, sweeper) =
            (endpoints.iter().map(source).collect(), Sweeper::new(list, keys, to));
        let (claimer, (read, found, swept_at, stuck_at)) =
            (Claimer::new(list, old, keys, to, purse), Default::default());
        let mut scan = Scan {
            list,
            keys,
            to,
            network,
            gate,
            sources,
            sweeper,
            claimer,
            read,
            found,
            swept_at,
            stuck_at,
        };
        let ranked = scan.ranked()?;
        let unspent = |coins: &[_]| {
            ranked.iter().find_map(|(rpc, _)| rpc.unspent(coins).ok()).unwrap_or_default()
        };
        scan.claimer.purse.inherit(old.wallet_transactions(), unspent);
        let Height(first) = scan.sweeper.first_height(ranked.first().map_or(Height(0), |it| it.1));
        let mut outcome = None.context("no `[[chain]]` is configured");
        for (rpc, _) in ranked {
            outcome = outcome.or_else(|_| rpc.blocks(first..=first));
        }
        outcome.with_context(|| {
            format!("no `[[chain]]` has block {first}; use a bitcoind that has not pruned it")
        })?;
        Ok(scan)
    }

    /// Why each call fails that does, at any source.
    pub fn try_calls(&self) -> Vec<String> {
        self.sources.iter().flat_map(|(_, rpc)| rpc.try_calls(self.network)).collect()
    }

    /// The sources that are up to date, each with its tip, the highest first. One that is lower than
    /// a listed height counts only if all are, since that height may be damaged.
    fn ranked(&self) -> Result<Vec<(Rpc, Height)>> {
        let newest = self.list.channels.values().map(|listed| listed.since).max();
        let (mut ranked, mut outcome) = (Vec::new(), Ok(()));
        for (endpoint, rpc) in &self.sources {
            let endpoint = std::slice::from_ref(endpoint);
            match picket_chain::probe(endpoint, self.network, &Landmark::default()) {
                Ok(tip) => ranked.push((rpc.clone(), tip)),
                Err(error) => outcome = Err(error),
            }
        }
        if ranked.is_empty() {
            outcome?;
        }
        if ranked.iter().any(|(_, tip)| Some(*tip) >= newest) {
            ranked.retain(|(_, tip)| Some(*tip) >= newest);
        }
        ranked.sort_by_key(|(_, tip)| Reverse(*tip));
        Ok(ranked)
    }

    /// Reads up to the tip and broadcasts what can be swept there. `None` if there is no new tip.
    /// It fails only if no source is on the channels' chain.
    pub fn advance(&mut self) -> Result<Option<Standing>> {
        let warn = |error: &anyhow::Error| tracing::warn!("{error:#}");
        let ranked = self.ranked().inspect_err(warn).unwrap_or_default();
        for (rpc, tip) in &ranked {
            let Ok(standing) = self.follow(rpc, *tip, &ranked).inspect_err(warn) else { continue };
            let is_stranger = |it: &Standing| {
                (it.is_done || it.behind.is_some()) && !self.sweeper.has_found_any()
            };
            if !standing.as_ref().is_some_and(is_stranger) {
                return Ok(standing);
            } else if let Some(behind) = standing.and_then(|it| it.behind) {
                return Err(behind);
            }
            tracing::warn!("no listed channel was funded on the chain of {}", rpc.url());
            self.sources.retain(|(_, other)| other.url() != rpc.url());
            self.rewind(0);
        }
        if self.sources.is_empty() {
            bail!(
                "no listed channel was ever funded, so nothing was swept; check that `[[chain]]` \
                 names the chain that the channels are on"
            );
        }
        Ok(None)
    }

    /// Goes back to where it stood after its first so many `blocks`.
    fn rewind(&mut self, blocks: usize) {
        self.read.truncate(blocks);
        (self.sweeper, self.swept_at) = (Sweeper::new(self.list, self.keys, self.to), None);
        self.claimer.forget_chain();
        let fork = self.read.last().map(|(height, _)| *height);
        let found = std::mem::take(&mut self.found).into_iter();
        found.filter(|it| Some(it.0) <= fork).for_each(|(height, tx)| self.connect(height, tx));
    }

    fn connect(&mut self, height: Height, tx: Transaction) {
        if self.sweeper.connect(height, &tx) | self.claimer.connect(height, &tx) {
            self.found.push((height, tx));
        }
    }

    /// How many of the blocks that were read are on that source's chain.
    fn shared_blocks(&self, rpc: &Rpc) -> Result<usize> {
        for (number, read) in self.read.chunks(HASHES_AT_ONCE).enumerate().rev() {
            let theirs = rpc.hashes(read.iter().map(|(height, _)| height.0))?;
            if let Some(last) = read.iter().zip(theirs).rposition(|(ours, hash)| ours.1 == hash) {
                return Ok(number * HASHES_AT_ONCE + last + 1);
            }
        }
        Ok(0)
    }

    fn follow(
        &mut self,
        rpc: &Rpc,
        tip: Height,
        all: &[(Rpc, Height)],
    ) -> Result<Option<Standing>> {
        let next =
            self.read.last().map_or(self.sweeper.first_height(tip).0, |(height, _)| height.0 + 1);
        for height in (next..=tip.0).map(Height) {
            let blocks = rpc.blocks(height.0..=height.0);
            // A block that cannot be had does not hold up what was found before it.
            if blocks.is_err() && self.stuck_at < Some((height, tip)) {
                self.stuck_at = Some((height, tip));
                self.collect(tip, all);
            }
            let block = blocks?.remove(0);
            if self.read.last().is_some_and(|(_, last)| *last != block.header.prev_blockhash) {
                tracing::warn!("the chain has reorganised");
                self.rewind(self.shared_blocks(rpc)?);
                return Ok(None);
            }
            self.read.push((height, block.block_hash()));
            block.txdata.into_iter().for_each(|tx| self.connect(height, tx));
        }
        if self.claimer.learn_history() {
            self.swept_at = None;
        }
        let is_new = |last: &(Height, BlockHash)| last.0 == tip && self.swept_at != Some(last.1);
        let Some((_, hash)) = self.read.last().copied().filter(is_new) else { return Ok(None) };

        let rate = self.collect(tip, all).normal;
        let claims = self.claimer.progress(tip);
        let is_young = |key: &ChannelKey| tip < self.list.channels[key].since.plus(FUNDING);
        let young = Vec::from_iter(self.sweeper.unmined_channels().filter(is_young));
        let mut confirming = Vec::new();
        if self.sweeper.is_done(tip) {
            // In this order, so that one which confirms meanwhile is found.
            confirming.extend(
                young
                    .iter()
                    .filter(|key| all.iter().any(|(rpc, _)| self.is_in_mempool(**key, rpc))),
            );
            self.sweeper.look_up_unmined(rpc)?;
        }
        self.swept_at = Some(hash);
        let unsure = self.sweeper.mismatched_channels().chain(young);
        let mut unmined = self.sweeper.unmined_channels().map(|key| &self.list.channels[&key]);
        let behind = unmined.find(|listed| listed.since > tip).map(|listed| {
            let (url, funding, since) = (rpc.url(), listed.terms.funding, listed.since);
            anyhow!("{url} is behind the chain, or the `since` of {funding}, {since}, is damaged")
        });
        Ok(Some(Standing {
            behind,
            is_done: self.sweeper.is_done(tip) && confirming.is_empty() && claims.is_done,
            claims,
            closable: self.sweeper.open_channels().chain(unsure).collect(),
            confirming,
            awaiting_lower_fees: self.sweeper.awaiting_lower_fees(tip, rate),
        }))
    }

    /// Broadcasts all that the block after `tip` may hold. Returns the rates for sweeps.
    fn collect(&mut self, tip: Height, all: &[(Rpc, Height)]) -> Feerates {
        let quotes = Vec::from_iter(all.iter().filter_map(|(rpc, _)| rpc.quote()));
        let market = Market::of(&quotes).unwrap_or(Market::logged(Feerates::default()));
        let rates = market.within_reason();
        let spenders = |outputs: &[_]| {
            all.iter().rev().flat_map(|(rpc, _)| rpc.spenders(outputs)).flatten().collect()
        };
        let mut txs = self.claimer.claims(tip, &market, spenders);
        txs.extend(self.sweeper.sweeps(tip, rates.normal));
        let release = |tx: Transaction| self.gate.release(Held::new(Position::default(), vec![tx]));
        let released = txs.into_iter().map(|tx| release(tx).expect("a detached gate is open"));
        let released = Vec::from_iter(released);
        let send = |rpc: &Rpc| {
            // A refusal is routine while an earlier spend of the same outputs is in the mempool.
            for error in released.iter().filter_map(|tx| rpc.broadcast(tx).err()) {
                tracing::info!("a transaction was refused, and will be tried again: {error:#}");
            }
        };
        thread::scope(|scope| all.iter().for_each(|(rpc, _)| _ = scope.spawn(|| send(rpc))));
        rates
    }

    fn is_in_mempool(&self, key: ChannelKey, rpc: &Rpc) -> bool {
        let funding = self.list.channels[&key].terms.funding;
        rpc.unconfirmed(funding.txid).is_ok_and(|tx| {
            let output = tx.output.get(funding.vout as usize);
            self.list.versions(key).any(|it| output == Some(&it.terms.funding_output()))
        })
    }
}
