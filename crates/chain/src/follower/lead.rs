//! One source's blocks that most sources do not have. They are read for the node's defence alone, and
//! nothing of them is logged.

use std::collections::{HashSet, VecDeque};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use picket_channel::{ChannelKey, Height};

use crate::fetches::{next_batch, start};
use crate::source::{Headers, Job, Reading, Recent, Rpc, Source, hash_at};
use crate::state::spent_by;

/// A source can invent any number of blocks, and fill them with payments to the wallet.
const MAX_BLOCKS: usize = 20_000;
const MAX_KEPT_BYTES: usize = 32 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What concerns the node in one block of a lead.
pub(crate) struct Sifted {
    pub height: Height,
    /// With only its coinbase and those transactions.
    pub block: Block,
    /// The commitments that have our signature.
    pub closes: Vec<(ChannelKey, Transaction)>,
}

/// What a lead's blocks have shown so far.
#[derive(Default)]
pub(crate) struct Traces {
    /// The outputs of its closes.
    pub followed: HashSet<OutPoint>,
    /// Those of them that it has spent.
    pub spent: HashSet<OutPoint>,
    /// The fundings whose spends were checked. A valid chain has one for each, and a check is dear.
    pub tried: HashSet<(ChannelKey, OutPoint)>,
}

/// Picks that out of a block.
pub(crate) type Sieve<'a> = &'a dyn Fn(Height, Block, &mut Traces) -> Option<Sifted>;

pub(crate) struct Lead {
    /// The first is the last block that it shares with the node's chain.
    chain: Recent,
    pub sifted: VecDeque<Sifted>,
    traces: Traces,
    kept_bytes: usize,
    headers: Headers,
    batch: u32,
    fetch: Option<Receiver<Result<Vec<Block>>>>,
    rests_until: Instant,
}

impl Lead {
    /// An empty one, from where the source's chain leaves `recent`.
    pub fn new(recent: &Recent, reading: &Reading, headers: &Headers) -> Option<Lead> {
        let shared = recent.iter().take_while(|it| hash_at(&reading.chain, it.0) == Some(it.1));
        Some(Lead {
            chain: [*shared.last()?].into(),
            sifted: VecDeque::new(),
            traces: Traces::default(),
            kept_bytes: 0,
            headers: headers.clone(),
            batch: 1,
            fetch: None,
            rests_until: Instant::now(),
        })
    }

    /// The last block that it shares with the node's chain.
    pub fn fork(&self) -> Height {
        self.chain[0].0
    }

    pub fn tip(&self) -> (Height, BlockHash) {
        self.chain[self.chain.len() - 1]
    }

    pub fn is_real_work(&self) -> bool {
        self.headers.is_real_work()
    }

    /// Whether that source has other blocks in its place.
    pub fn differs_from(&self, Reading { chain, info, .. }: &Reading) -> bool {
        let last = chain.back().copied().into_iter();
        let theirs = last.chain([(Height(info.blocks), info.bestblockhash)]);
        let mut theirs = theirs.chain(hash_at(chain, self.tip().0).map(|it| (self.tip().0, it)));
        theirs.any(|(height, hash)| hash_at(&self.chain, height).is_some_and(|it| it != hash))
    }

    /// Drops the blocks that the node has since followed. Returns whether it still joins `recent`.
    pub fn trim(&mut self, recent: &Recent) -> bool {
        let is_followed = |(height, hash): &(_, _)| hash_at(recent, *height) == Some(*hash);
        while self.chain.get(1).is_some_and(is_followed) {
            self.chain.pop_front();
        }
        let fork = self.fork();
        while let Some(old) = self.sifted.pop_front_if(|it| it.height <= fork) {
            self.kept_bytes -= old.block.total_size();
        }
        is_followed(&self.chain[0])
    }

    /// Takes in what has come and asks for more, without waiting. Returns whether the source's chain
    /// still leaves the node's where this does.
    pub fn advance(&mut self, source: &Source, reading: &Reading, sieve: Sieve) -> bool {
        let rpc = &source.rpc;
        if let Some(outcome) = self.fetch.as_ref().and_then(|it| it.try_recv().ok()) {
            self.fetch = None;
            let is_left = |blocks: &Vec<Block>| {
                let (tip, first) = (self.tip().1, blocks[0].header);
                first.prev_blockhash != tip && first.block_hash() != tip
            };
            if outcome.as_ref().is_ok_and(is_left) {
                return self.take_back();
            }
            let outcome = outcome.and_then(|blocks| self.extend(rpc, blocks, sieve));
            rpc.note(Job::Lead, &outcome);
            if outcome.is_err() {
                (self.batch, self.rests_until) = (1, Instant::now() + RETRY_AFTER);
            }
        }
        while self.differs_from(reading) {
            if !self.take_back() {
                return false;
            }
        }
        let (Height(tip), hash) = self.tip();
        if reading.info.blocks > tip && self.fetch.is_none() && self.rests_until <= Instant::now() {
            let heights = tip + 1..=reading.info.blocks.min(tip + self.batch);
            let (parent, (sender, outcome)) = (self.headers.needed_for(hash), mpsc::channel());
            let fetch = move |rpc: &Rpc| {
                rpc.blocks_of(&Vec::from_iter(parent.into_iter().chain(rpc.hashes(heights)?)))
            };
            let wake = source.waker();
            let done = move |_: &Rpc, blocks| sender.send(blocks).into_iter().for_each(|()| wake());
            self.fetch = start(rpc, fetch, done).ok().and(Some(outcome));
        }
        true
    }

    /// Drops its last block, if it has any. What that has left in `traces` still counts as kept.
    fn take_back(&mut self) -> bool {
        if self.chain.len() == 1 {
            return false;
        }
        self.chain.pop_back();
        self.fetch = None;
        let (tip, _) = self.tip();
        if let Some(Sifted { block, .. }) = self.sifted.pop_back_if(|it| it.height > tip) {
            let spent = HashSet::<_>::from_iter(block.txdata.iter().flat_map(spent_by));
            self.traces.tried.retain(|(_, funding)| !spent.contains(funding));
            let followed = spent.into_iter().filter(|it| self.traces.spent.remove(it));
            self.traces.followed.extend(followed);
        }
        true
    }

    fn extend(&mut self, rpc: &Rpc, blocks: Vec<Block>, sieve: Sieve) -> Result<()> {
        let _blamed = picket_suspects::blame(rpc.suspect());
        ensure!(
            self.chain.len() < MAX_BLOCKS && self.kept_bytes < MAX_KEPT_BYTES,
            "{} is too far from the other chain sources to be read any further",
            rpc.url()
        );
        self.batch = next_batch(self.batch, &blocks);
        let blocks = self.headers.admit(self.tip(), blocks);
        for block in
            blocks.map_err(|why| why.context(format!("{} sent a false block", rpc.url())))?
        {
            let height = self.tip().0.plus(1);
            self.chain.push_back((height, block.block_hash()));
            if let Some(sifted) = sieve(height, block, &mut self.traces) {
                self.kept_bytes += sifted.block.total_size();
                self.sifted.push_back(sifted);
            }
        }
        Ok(())
    }
}
