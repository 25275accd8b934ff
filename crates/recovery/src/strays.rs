//! Channels that a list has and a running node lacks, as after its store was put back.
//!
//! Most were never funded. Of the others, the node can sweep its balance once a close is in a block,
//! which takes no state and so cannot act on an old one.

use std::collections::BTreeMap;

use anyhow::{Error, Result, ensure};
use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, Script, Transaction};
use picket_chain::{LateClose, Quorum};
use picket_channel::{ChannelKey, Height, Keys, Msat, Side};
use picket_onchain::deadlines::{FINAL, FORGET, FUNDING, REORG, is_buried};

use crate::sweeper::Sweeper;
use crate::{Bookmarks, ChannelList, Listed};

/// Follows the chain for such channels.
pub struct Strays<'a> {
    list: &'a ChannelList,
    keys: &'a Keys,
    to: &'a Script,
    sweeper: Sweeper<'a>,
    first: Height,
    next: Height,
    /// The block before that. Until there is one, the fundings have not been looked up.
    last: Option<BlockHash>,
    /// What concerned the channels, so that a reorganisation need not go back to the first block.
    found: Vec<(Height, Transaction)>,
    /// For each funded one, whether it can hold anything of ours.
    matters: BTreeMap<ChannelKey, bool>,
}

/// What they hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// The channels that are funded, and that only their peers can close.
    pub open: usize,
    /// Our balances on closes.
    pub unswept: Amount,
}

impl<'a> Strays<'a> {
    /// For a node whose store was at `tip` when it began. It pays all `to` that script. It reads only
    /// recent blocks, so that no [older](Self::older) channel holds up a new one.
    pub fn new(list: &'a ChannelList, keys: &'a Keys, to: &'a Script, tip: Height) -> Self {
        let sinces = list.channels.values().map(|listed| listed.since);
        let oldest = sinces.filter(|since| tip < since.plus(FUNDING)).fold(tip, Ord::min);
        Self::from(list, keys, to, first_block(oldest))
    }

    fn from(list: &'a ChannelList, keys: &'a Keys, to: &'a Script, first: Height) -> Self {
        let sweeper = Sweeper::new(list, keys, to);
        let (last, found, matters) = Default::default();
        Strays { list, keys, to, sweeper, first, next: first, last, found, matters }
    }

    /// One that also reads the earlier blocks in which a channel may have closed, if there are any. It
    /// replaces this one once it has reached the tip.
    pub fn older(&self, marks: &Bookmarks) -> Option<Self> {
        let first = self.dated().map(|key| first_block(marks.of(self.list, key))).min()?;
        (first < self.first).then(|| Self::from(self.list, self.keys, self.to, first))
    }

    /// The channels whose entries say where they begin. The others' never got that far.
    fn dated(&self) -> impl Iterator<Item = ChannelKey> {
        self.list.channels.iter().filter(|(_, it)| it.since.0 > 0).map(|(key, _)| *key)
    }

    /// The block from which it reads every one.
    pub fn first(&self) -> Height {
        self.first
    }

    /// Notes which channels need none of the blocks that it has read.
    pub fn mark(&self, marks: &mut Bookmarks) {
        let (read, departed) = (Height(self.next.0 - 1), self.sweeper.departed());
        let is_swept = self.sweeper.sweepable() == Amount::ZERO;
        for key in self.dated() {
            let has_seen_all = self.first <= first_block(marks.of(self.list, key));
            let is_over = || is_swept && self.final_close(key, read).is_some();
            if has_seen_all && (!departed.contains(&key) || is_over()) {
                marks.raise(self.list, key, Height(self.next.0.saturating_sub(FORGET)));
            }
        }
    }

    /// Reads up to `tip`, which most sources must have. After an error it goes on where it stopped.
    pub fn advance(&mut self, source: &Quorum, tip: Height) -> Result<()> {
        self.read(source, tip, u32::MAX).map(drop)
    }

    /// The same for at most so many `blocks`. Returns whether it has reached the tip.
    pub fn read(&mut self, source: &Quorum, tip: Height, blocks: u32) -> Result<bool> {
        let hash_at = |height: u32| Ok::<_, Error>(source.hashes(height..height + 1)?[0]);
        if self.last.is_some() && self.last != Some(hash_at(tip.0.min(self.next.0 - 1))?) {
            self.rewind();
        }
        if self.last.is_none() {
            self.sweeper.look_up_unmined(source)?;
        }
        for _ in 0..blocks {
            let Height(height) = self.next;
            if height > tip.0 {
                break;
            }
            let (hash, read) = match source.block(height) {
                Err(_) if source.txids(height)?.is_none() => {
                    let pruned = last_pruned(source, height, tip.0)?;
                    tracing::warn!(
                        "blocks {height} to {pruned} are pruned, so a close there of a channel that \
                         the store lacks is not swept"
                    );
                    let hash = hash_at(pruned)?;
                    self.first = Height(pruned + 1);
                    (hash, pruned)
                }
                block => (self.connect(Height(height), block?)?, height),
            };
            (self.next, self.last) = (Height(read + 1), Some(hash));
        }
        if self.next <= tip {
            return Ok(false);
        }
        for key in self.sweeper.open_channels() {
            let Listed { since, terms, funding, .. } = &*self.list.channels[&key];
            let starts_empty =
                terms.funder == Side::Remote && terms.pushed == Msat::ZERO && !terms.is_zero_conf();
            if starts_empty
                && !self.matters.contains_key(&key)
                && let Some((_, depth)) = source.depth(&[funding.outpoint])?
            {
                // One that confirmed after it was given up has never been used.
                let is_late = since.0 > 0 && since.plus(FUNDING).plus(depth) <= tip.plus(1);
                self.matters.insert(key, !is_late);
            }
        }
        Ok(true)
    }

    fn open(&self) -> impl Iterator<Item = ChannelKey> {
        self.sweeper.open_channels().filter(|key| self.matters.get(key) != Some(&false))
    }

    pub(crate) fn connect(&mut self, height: Height, block: Block) -> Result<BlockHash> {
        let (hash, parent) = (block.block_hash(), block.header.prev_blockhash);
        ensure!(self.last.is_none_or(|last| last == parent), "the chain has reorganised");
        let found = block.txdata.into_iter().filter(|tx| self.sweeper.connect(height, tx));
        self.found.extend(found.map(|tx| (height, tx)));
        Ok(hash)
    }

    fn rewind(&mut self) {
        self.next = self.first.max(Height(self.next.0.saturating_sub(REORG)));
        (self.sweeper, self.last) = (Sweeper::new(self.list, self.keys, self.to), None);
        self.found.retain(|(height, tx)| *height < self.next && self.sweeper.connect(*height, tx));
    }

    /// What the blocks that were read show.
    pub fn held(&self) -> Held {
        Held { open: self.open().count(), unswept: self.sweeper.sweepable() }
    }

    /// The transactions that the block after `tip` may hold.
    pub fn sweeps(&self, tip: Height, rate: FeeRate) -> Vec<Transaction> {
        self.sweeper.sweeps(tip, rate)
    }

    /// The channel's close, once it is swept and as deep at `tip` as those that the node lists as closed.
    pub fn final_close(&self, key: ChannelKey, tip: Height) -> Option<LateClose> {
        let (tx, ours) = self.sweeper.swept_close(key)?;
        let mined = |txid| self.found.iter().find(|(_, tx)| tx.compute_txid() == txid);
        let spends = |tx: &Transaction, at| tx.input.iter().any(|it| it.previous_output == at);
        let spender = |at: OutPoint| self.found.iter().find(|(_, tx)| spends(tx, at));
        let (height, funding) = (mined(tx.compute_txid())?.0, tx.input.first()?.previous_output);
        let funded = mined(funding.txid).and_then(|(_, it)| it.output.get(funding.vout as usize));
        let ours = BTreeMap::from_iter(ours.iter().map(|input| (input.outpoint, input)));
        let (mut last, mut swept) = (height, Amount::ZERO);
        for (input, (at, by)) in ours.into_values().flat_map(|it| Some((it, spender(it.outpoint)?)))
        {
            last = last.max(*at);
            swept += if input.is_rivalled_by(by) { Amount::ZERO } else { input.value };
        }
        let close =
            LateClose { tx: tx.clone(), height, capacity: funded.map(|it| it.value), swept };
        is_buried(last, FORGET, tip).then_some(close)
    }

    /// The funding output and the peer of each channel that is [open](Held::open).
    pub fn names(&self) -> Vec<String> {
        let listed = self.open().map(|key| &self.list.channels[&key]);
        listed.map(|it| format!("{} with {}", it.funding.outpoint, it.peer)).collect()
    }
}

/// A reorganisation may have moved a funding a little below where it was seen.
fn first_block(since: Height) -> Height {
    Height(since.0.saturating_sub(FINAL).max(1))
}

/// The end of the run of pruned blocks that begins at `pruned`.
fn last_pruned(source: &Quorum, mut pruned: u32, tip: u32) -> Result<u32> {
    let mut kept = tip + 1;
    while pruned + 1 < kept {
        let middle = pruned.midpoint(kept);
        *if source.txids(middle)?.is_none() { &mut pruned } else { &mut kept } = middle;
    }
    Ok(pruned)
}
