//! Shows a [`Sweeper`] and a [`Claimer`] the blocks of one chain, and broadcasts their transactions to
//! all sources.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, anyhow};
use bitcoin::{Amount, BlockHash, Network, OutPoint, Script, Transaction, Txid};
use picket_chain::{Headers, Quorum, Rpc};
use picket_channel::{ChannelKey, Height, Keys};
use picket_log::Gate;
use picket_onchain::deadlines::FUNDING;
use picket_onchain::{Feerates, Market};

use crate::ChannelList;
use crate::claimer::{Claimer, Claims};
use crate::old_data::OldData;
use crate::purse::Purse;
use crate::sending::Sending;
use crate::sweeper::Sweeper;

/// A thousand times all coins. False blocks that pay more would overflow the sums.
const MOST_FOUND_SAT: u64 = 1_000 * 21_000_000 * 100_000_000;

/// What is recovered, with what, and where to.
pub type Task<'a> = (&'a ChannelList, &'a Arc<OldData>, &'a Keys, &'a Script);

/// Where a recovery stands at a new tip.
pub struct Standing {
    pub tip: Height,
    /// The channels whose funding is in a mempool, and in no block yet.
    pub confirming: Vec<ChannelKey>,
    /// The channels that a peer may be able to close.
    pub closable: Vec<ChannelKey>,
    pub awaiting_lower_fees: Amount,
    pub claims: Claims,
    pub is_done: bool,
    /// Names a channel that was not found, and that is listed as newer than the tip.
    pub behind: Option<anyhow::Error>,
    /// The one source whose word all this is, if too few agree.
    pub alone: Option<String>,
}

pub struct Reader<'a> {
    task: Task<'a>,
    list: &'a ChannelList,
    gate: Gate,
    pub sweeper: Sweeper<'a>,
    claimer: Claimer<'a>,
    headers: Headers,
    /// The blocks that they were shown.
    read: Vec<(Height, BlockHash)>,
    /// What concerned them in those, so that a reorganisation costs no second reading.
    found: Vec<(Height, Transaction)>,
    /// What those pay.
    found_sat: u64,
    swept_at: Option<BlockHash>,
    /// The last block that the sources failed to give, and their tip then.
    stuck_at: Option<(Height, Height)>,
    /// For a chain that is not agreed: the height past which only real work ripens an output or raises a fee.
    vouched: Option<Height>,
    /// That limit lapses while no other source can speak against this chain.
    pub is_unopposed: bool,
    sending: Option<Sending>,
}

impl<'a> Reader<'a> {
    pub fn new(task: Task<'a>, purse: Purse, network: Network, gate: Gate) -> Self {
        Self::with(task, purse, Headers::new(network), gate)
    }

    fn with(task: Task<'a>, purse: Purse, headers: Headers, gate: Gate) -> Self {
        let (list, old, keys, to) = task;
        let (sweeper, claimer) =
            (Sweeper::new(list, keys, to), Claimer::new(list, old, keys, to, purse));
        let (read, found, found_sat, swept_at, stuck_at, vouched) = Default::default();
        Reader {
            task,
            list,
            gate,
            sweeper,
            claimer,
            headers,
            read,
            found,
            found_sat,
            swept_at,
            stuck_at,
            vouched,
            is_unopposed: false,
            sending: None,
        }
    }

    /// A copy, for one source's chain. If nothing has been read, the sources have `reached` that height.
    pub fn fork(&self, reached: Height) -> Self {
        let (purse, headers) = (self.claimer.purse.clone(), self.headers.clone());
        let mut fork = Reader {
            read: self.read.clone(),
            found: self.found.clone(),
            vouched: Some(self.read.last().map_or(reached, |(height, _)| *height)),
            ..Reader::with(self.task, purse, headers, self.gate.clone())
        };
        fork.rewind(self.read.len());
        fork
    }

    /// Whether that block has been read.
    pub fn has(&self, block: (Height, BlockHash)) -> bool {
        self.read.iter().rev().take_while(|it| it.0 >= block.0).any(|it| *it == block)
    }

    fn believed(&self, height: Height) -> Height {
        let is_proven = self.is_unopposed || self.headers.is_real_work();
        self.vouched.filter(|_| !is_proven).map_or(height, |it| it.min(height))
    }

    /// Goes back to where it stood after its first so many `blocks`.
    fn rewind(&mut self, blocks: usize) {
        let (list, _, keys, to) = self.task;
        self.read.truncate(blocks);
        self.found_sat = 0;
        (self.sweeper, self.swept_at) = (Sweeper::new(list, keys, to), None);
        self.claimer.forget_chain();
        let fork = self.read.last().map(|(height, _)| *height);
        let found = std::mem::take(&mut self.found).into_iter();
        found.filter(|it| Some(it.0) <= fork).for_each(|(height, tx)| self.connect(height, tx));
    }

    fn connect(&mut self, height: Height, tx: Transaction) {
        let believed = self.believed(height);
        if self.found_sat < MOST_FOUND_SAT
            && self.sweeper.connect(believed, &tx) | self.claimer.connect(believed, &tx)
        {
            self.found_sat += tx.output.iter().map(|it| it.value.to_sat()).sum::<u64>();
            self.found.push((height, tx));
        }
    }

    /// Reads the chain of `sources` up to `tip`, or `until` then, and hands `all` what can be swept.
    /// `None` if it has not come to a new tip.
    pub fn follow(
        &mut self,
        sources: &Quorum,
        tip: Height,
        until: Option<Instant>,
        all: &[Rpc],
    ) -> Result<Option<Standing>> {
        let next =
            self.read.last().map_or(self.sweeper.first_height(tip).0, |(height, _)| height.0 + 1);
        let is_in_time = |_: &_| until.is_none_or(|until| Instant::now() < until);
        for height in (next..=tip.0).map(Height).take_while(is_in_time) {
            let block = match self.read.last() {
                Some(parent) => sources.block_after(*parent, &mut self.headers),
                None => sources.block(height.0).map(Some),
            };
            // A block that cannot be had does not hold up what was found before it.
            if block.is_err() && self.stuck_at < Some((height, tip)) {
                self.stuck_at = Some((height, tip));
                // Sources that differ on it vouch for no later height.
                let is_agreed = sources.hashes(tip.0..tip.0 + 1).is_ok();
                self.collect(if is_agreed { tip } else { Height(height.0 - 1) }, all);
            }
            let Some(block) = block? else {
                tracing::warn!("the chain has reorganised");
                self.rewind(sources.shared_blocks(&self.read)?);
                return Ok(None);
            };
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
                young.iter().filter(|key| all.iter().any(|rpc| self.is_in_mempool(**key, rpc))),
            );
            self.sweeper.look_up_unmined(sources)?;
        }
        self.swept_at = Some(hash);
        let unsure =
            self.sweeper.mismatched_channels().chain(self.sweeper.unsure_channels()).chain(young);
        let mut unmined = self.sweeper.unmined_channels().map(|key| &self.list.channels[&key]);
        let behind = unmined.find(|listed| listed.since > tip).map(|listed| {
            let (funding, since) = (listed.funding.outpoint, listed.since);
            anyhow!(
                "`[[chain]]` is behind the chain, or the `since` of {funding}, {since}, is damaged"
            )
        });
        Ok(Some(Standing {
            tip,
            behind,
            alone: None,
            is_done: self.sweeper.is_done(tip) && confirming.is_empty() && claims.is_done,
            claims,
            closable: self.sweeper.open_channels().chain(unsure).collect(),
            confirming,
            awaiting_lower_fees: self.sweeper.awaiting_lower_fees(tip, rate),
        }))
    }

    /// Broadcasts all that the block after `tip` may hold. Returns the rates for sweeps.
    fn collect(&mut self, tip: Height, all: &[Rpc]) -> Feerates {
        let tip = self.believed(tip);
        let quotes = Vec::from_iter(all.iter().filter_map(Rpc::quote));
        let market = Market::of(&quotes).unwrap_or(Market::logged(Feerates::default()));
        let rates = market.within_reason();
        let heard = self.sending.take().into_iter().flat_map(Sending::heard);
        heard.for_each(|txid| self.claimer.note_heard(txid));
        let mut txs = self.claimer.claims(tip, &market, |outputs| usual_spenders(all, outputs));
        txs.extend(self.sweeper.sweeps(tip, rates.normal));
        self.sending = Some(Sending::start(txs, all, &self.gate));
        rates
    }

    fn is_in_mempool(&self, key: ChannelKey, rpc: &Rpc) -> bool {
        let funding = self.list.channels[&key].funding.outpoint;
        rpc.unconfirmed(funding.txid).is_ok_and(|tx| {
            let output = tx.output.get(funding.vout as usize);
            self.list.versions(key).any(|it| output == Some(&it.funding.output()))
        })
    }
}

/// The spenders of `outputs` that most of the mempools which answer show. One source could otherwise
/// have every coin pass for taken.
fn usual_spenders(all: &[Rpc], outputs: &[OutPoint]) -> HashMap<OutPoint, Txid> {
    let answers = Vec::from_iter(all.iter().flat_map(|rpc| rpc.spenders(outputs)));
    let usual = |output: &OutPoint| {
        let spenders = Vec::from_iter(answers.iter().filter_map(|it| it.get(output)));
        Some((*output, **picket_chain::agreed(answers.len(), &spenders)?))
    };
    outputs.iter().filter_map(usual).collect()
}
