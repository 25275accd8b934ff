//! What a tower has seen of the chain: what has spent its channels' fundings, and what has spent that.

use std::collections::{BTreeMap, HashMap};

use bitcoin::hashes::Hash;
use bitcoin::{Block, BlockHash, OutPoint, TxIn, TxOut, Txid};
use picket_channel::commitment::{ANCHOR, funding_keys};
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
    /// The first of those that its sources had pruned. It is tried again at the next start.
    #[serde(skip)]
    pub skipped: Option<Height>,
    /// Unrevoked commitments too, as their secrets may yet come, and splices and agreed closes.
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

    /// What goes on the disk.
    pub fn stored(&self) -> Sightings {
        Sightings { again: self.again.into_iter().chain(self.skipped).min(), ..self.clone() }
    }

    /// Whether the channel has closed, and no reorganisation can leave anything of it to take.
    ///
    /// Anyone can mine a witness that shows our key, so only a spend of the first funding proves
    /// anything. If the tower came too late to see that, it keeps the channel.
    pub fn leaves_nothing(&self, ward: &Ward) -> bool {
        let Some((tip, _)) = self.tip().filter(|_| self.again.or(self.skipped).is_none()) else {
            return false;
        };
        let is_over = |trail: &Trail| {
            let is_gone = |at| trail.spends.get(&at).is_some_and(|it| it.height.plus(REORG) <= tip);
            let is_honest = ward.is_commitment(&trail.tx)
                && !ward.is_revoked(&trail.tx)
                && trail.height.plus(ward.peers_delay() + REORG) <= tip;
            let second = trail.second_stage().map(|(at, output, _)| (at, output));
            let mut scripted = trail.outputs().chain(second).filter(|(_, it)| may_hold_stake(it));
            is_honest || trail.height.plus(REORG) <= tip && scripted.all(|(at, _)| is_gone(at))
        };
        let first = ward.first_funding();
        let spends_first = |it: &Trail| it.tx.input.iter().any(|it| it.previous_output == first);
        self.trails_of(ward.key).any(spends_first) && self.trails_of(ward.key).all(is_over)
    }

    fn trails_of(&self, key: ChannelKey) -> impl Iterator<Item = &Trail> {
        let from = self.trails.range((key, Txid::all_zeros())..);
        from.take_while(move |((of, _), _)| *of == key).map(|(_, trail)| trail)
    }

    pub fn skip(&mut self, height: Height) {
        self.skipped = Some(self.skipped.map_or(height, |first| first.min(height)));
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
            let signed = tx.input.iter().flat_map(|input| {
                signers(input)
                    .flat_map(|key| wards_with(&key))
                    .map(|it| (input.previous_output, it))
            });
            for (spent, ward) in signed {
                let name = (ward.key, txid());
                let is_ours = tx.input.len() == 1 && ward.is_commitment(tx)
                    || spent == ward.first_funding()
                    || self.trails.contains_key(&(ward.key, spent.txid));
                if is_ours && !self.trails.contains_key(&name) {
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

/// The two keys of the funding that `input` spends, if it spends one.
fn signers(input: &TxIn) -> impl Iterator<Item = Point> {
    input.witness.witness_script().and_then(funding_keys).into_iter().flatten()
}

/// Whether it may be a new funding, a cheat's balance or an HTLC.
fn may_hold_stake(output: &TxOut) -> bool {
    output.script_pubkey.is_p2wsh() && output.value > ANCHOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skipped_block_is_read_again_after_a_restart() {
        let mut seen = Sightings::default();
        seen.push(Height(90), BlockHash::all_zeros());
        [70, 71].map(Height).into_iter().for_each(|it| seen.skip(it));
        assert_eq!(seen.next_again(), None);
        let stored = crate::protocol::encode(&seen.stored());
        let mut loaded: Sightings = postcard::from_bytes(&stored).unwrap();
        assert_eq!((loaded.skipped, loaded.next_again()), (None, Some(Height(70))));
    }
}
