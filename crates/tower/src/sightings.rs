//! What a tower has seen of the chain: the commitments that have closed its channels, and their spends.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{Block, BlockHash, OutPoint, Transaction, Txid};
use picket_channel::commitment::funding_keys;
use picket_channel::{ChannelKey, Height, Point};
use picket_onchain::deadlines::REORG;
use picket_onchain::{Bid, Spend, Trail, Ward};
use serde::{Deserialize, Serialize};

/// No channel lets a cheat wait longer for its coins, so older blocks hold nothing to win.
const LONGEST_DELAY: u32 = u16::MAX as u32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sightings {
    /// The last blocks that it has read, the newest last.
    pub recent: Vec<(Height, BlockHash)>,
    /// The next of the blocks that it reads again, for channels that it was told of late.
    pub again: Option<Height>,
    /// Unrevoked ones too, as their secrets may yet come.
    pub trails: BTreeMap<(ChannelKey, Txid), Trail>,
    /// The latest offer for each output.
    pub bids: BTreeMap<OutPoint, Bid>,
}

impl Sightings {
    pub fn tip(&self) -> Option<(Height, BlockHash)> {
        self.recent.last().copied()
    }

    /// The block up to which it has looked for all its channels.
    pub fn height(&self) -> Option<Height> {
        let (tip, _) = self.tip()?;
        Some(self.again.map_or(tip, |next| tip.min(Height(next.0.saturating_sub(1)))))
    }

    /// Has the blocks from `since` on read again.
    pub fn look_back_to(&mut self, since: Height) {
        self.again = Some(self.again.map_or(since, |next| next.min(since)));
    }

    /// The next block to read again, if any is.
    pub fn next_again(&mut self) -> Option<Height> {
        let (tip, _) = self.tip()?;
        let oldest = Height(tip.0.saturating_sub(LONGEST_DELAY));
        self.again = self.again.filter(|next| *next <= tip).map(|next| next.max(oldest));
        self.again
    }

    /// Keeps only its first so many `blocks`, of which there is at least one.
    pub fn rewind(&mut self, blocks: usize) {
        self.recent.truncate(blocks);
        let (fork, _) = self.tip().expect("one is kept");
        self.trails.retain(|_, trail| trail.height <= fork);
        self.trails.values_mut().for_each(|it| it.spends.retain(|_, spend| spend.height <= fork));
    }

    pub fn push(&mut self, height: Height, hash: BlockHash) {
        self.recent.push((height, hash));
        self.recent.drain(..self.recent.len().saturating_sub(REORG as usize + 1));
    }

    /// Takes in a block, perhaps again. A commitment is known by our key in the script that it shows, so
    /// whichever funding it spends, even one from a splice that the tower never heard of.
    pub fn scan<'a>(
        &mut self,
        height: Height,
        block: &Block,
        wards_with: impl Fn(&Point) -> Vec<&'a Ward>,
    ) {
        let mut followed = HashMap::<OutPoint, Vec<_>>::new();
        let follow = |followed: &mut HashMap<_, Vec<_>>, name, trail: &Trail| {
            let second = trail.second_stage().map(|(at, ..)| at);
            for output in trail.outputs().map(|(at, _)| at).chain(second) {
                followed.entry(output).or_default().push(name);
            }
        };
        self.trails.iter().for_each(|(name, trail)| follow(&mut followed, *name, trail));
        for tx in &block.txdata {
            let mut txid = None;
            let mut txid = || *txid.get_or_insert_with(|| tx.compute_txid());
            for ward in signers(tx).flat_map(|key| wards_with(&key)) {
                let name = (ward.key, txid());
                if ward.is_commitment(tx) && !self.trails.contains_key(&name) {
                    let trail = self.trails.entry(name).or_insert(Trail::new(tx.clone(), height));
                    follow(&mut followed, name, trail);
                }
            }
            for (index, input) in tx.input.iter().enumerate() {
                let spent = input.previous_output;
                for name in followed.remove(&spent).unwrap_or_default() {
                    let spend = Spend::new(tx, txid(), index, height, false);
                    if let Some((second, _)) =
                        spend.paired.as_ref().filter(|_| spent.txid == name.1)
                    {
                        followed.entry(*second).or_default().push(name);
                    }
                    self.trails.get_mut(&name).expect("it is followed").spends.insert(spent, spend);
                }
            }
        }
    }
}

/// The two keys of the funding that `tx` spends, if it spends only one.
fn signers(tx: &Transaction) -> impl Iterator<Item = Point> {
    let only = tx.input.first().filter(|_| tx.input.len() == 1);
    only.and_then(|input| funding_keys(input.witness.witness_script()?)).into_iter().flatten()
}
