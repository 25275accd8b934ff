//! Finds the chain that most sources agree on, and judges whether the node's view of it can be trusted.

mod dissent;
mod lead;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bitcoin::{Block, BlockHash, Network, OutPoint, Transaction, Txid};
use picket_channel::Height;
use picket_log::{Held, Position};
use picket_onchain::deadlines::{FINAL, REORG};

use self::dissent::Dissent;
pub(crate) use self::lead::{Sifted, Traces};
use crate::Pulse;
use crate::fetches::{Race, next_batch};
use crate::outlook::Front;
use crate::source::{
    Headers, Mempools, NEAR, News, Quorum, Reading, Recent, Source, agreed, hash_at, most_of,
    reached,
};

/// How long the view stays trusted after it was last known to be near the tip. It rides out a
/// dropped connection, and is a small part of one block, let alone of an expiry gap.
pub(crate) const GRACE: Duration = Duration::from_secs(10);
/// A view further behind than this gets no grace.
const FAR: u32 = 12;

/// The start of agreed blocks that the node lacks.
pub(crate) struct Branch {
    /// The last block that it shares with the node's: the tip, unless this is a reorganisation.
    pub fork: Height,
    /// Some of the blocks after that. The first is its child.
    pub blocks: Vec<Block>,
}

/// What follows the node's chain.
pub(crate) enum Next {
    Branch(Branch),
    /// There is more, and it is on its way.
    Awaited,
    Nothing,
}

pub(crate) struct Follower {
    sources: Arc<[Source]>,
    /// One for each source.
    dissents: Vec<Dissent>,
    headers: Headers,
    batch: u32,
    race: Option<Race>,
    fresh_until: Option<Instant>,
    /// The node's height, when its freshness was last judged.
    tip: u32,
}

fn is_settled(reading: &Reading) -> bool {
    reading.is_synced && reading.info.headers <= reading.info.blocks
}

impl Follower {
    pub fn new(sources: Arc<[Source]>, network: Network) -> Follower {
        let dissents = sources.iter().map(|_| Dissent::default()).collect();
        let headers = Headers::new(network);
        Follower { sources, dissents, headers, batch: 1, race: None, fresh_until: None, tip: 0 }
    }

    /// What each source says, if it answers.
    pub fn readings(&self) -> Vec<Option<Reading>> {
        Source::readings(&self.sources)
    }

    fn heard(&self) -> Vec<Reading> {
        self.readings().into_iter().flatten().collect()
    }

    fn most(&self) -> usize {
        most_of(self.sources.len())
    }

    /// The height that most sources have reached, or the least of those that answer.
    pub fn height(&self) -> Option<u32> {
        reached(self.sources.len(), self.heard().iter().map(|it| it.info.blocks))
    }

    /// The sources that answer.
    pub fn answering(&self) -> Quorum {
        self.those(|source| source.reading().is_some())
    }

    /// The sources that have none of the node's last blocks.
    pub fn strangers(&self) -> Quorum {
        self.those(Source::is_stranger)
    }

    fn those(&self, is_one: fn(&Source) -> bool) -> Quorum {
        let rpcs = self.sources.iter().filter(|it| is_one(it)).map(|it| it.rpc.clone());
        Quorum::new(rpcs.collect(), self.sources.len())
    }

    pub fn has_estimates(&self) -> bool {
        self.heard().iter().any(|reading| reading.has_estimates)
    }

    /// The blocks that a new node starts from. It has nothing in them, but needs their hashes to
    /// follow a reorganisation.
    pub fn first_blocks(&self, since: Option<Height>) -> Result<Option<Recent>> {
        let synced = self.heard().into_iter().filter(|it| it.is_synced).map(|it| it.info.blocks);
        let synced = Vec::from_iter(synced);
        // While one has yet to answer, another that lies would be the lower of two.
        let is_usual =
            |top: &u32| synced.iter().filter(|it| it.abs_diff(*top) <= FAR).count() >= self.most();
        let Some(top) = reached(self.sources.len(), synced.iter().copied()).filter(is_usual) else {
            return Ok(None);
        };
        let top = since.map_or(top, |since| since.0.min(top));
        let [first, last] = [REORG, FINAL].map(|depth| top.saturating_sub(depth));
        Ok(Some((first..).map(Height).zip(self.answering().hashes(first..=last)?).collect()))
    }

    /// Whether most sources' chains end with `tip`, and they know of no block to follow.
    pub fn ends_with(&self, tip: BlockHash) -> bool {
        let ends = |it: &&Reading| is_settled(it) && it.info.bestblockhash == tip;
        self.heard().iter().filter(ends).count() >= self.most()
    }

    /// The blocks from the first of `recent` on that most of the sources have.
    fn agreed_chain(&self, recent: &Recent, heard: &[Reading]) -> Vec<BlockHash> {
        let at = |height| {
            let hashes = heard.iter().filter_map(|it| hash_at(&it.chain, Height(height)));
            agreed(self.sources.len(), &Vec::from_iter(hashes)).copied()
        };
        (recent[0].0.0..).map_while(at).collect()
    }

    /// Whether the sources have left `recent` for a branch that is no longer, as one with more work
    /// can be. A lone one that never had our tip may only be behind, on a stale fork.
    fn have_left(&self, (_, tip): (Height, BlockHash), heard: &[Reading]) -> bool {
        heard.iter().filter(|it| is_settled(it)).count() >= self.most()
            && match &self.sources[..] {
                [lone] => lone.rpc.is_stale(tip).unwrap_or(false),
                _ => true,
            }
    }

    /// What most sources have in place of the end of `recent`, or after it.
    pub fn next(&mut self, recent: &Recent) -> Result<Next> {
        let (heard, tip) = (self.heard(), recent[recent.len() - 1]);
        let agreed = self.agreed_chain(recent, &heard);
        let shared = recent.iter().zip(&agreed).take_while(|(ours, it)| ours.1 == **it).count();
        if shared == agreed.len() {
            // Their hashes come in parts.
            let has_more =
                |it: &&Reading| it.info.blocks > tip.0.0 && it.chain.back() == Some(&tip);
            let is_due = heard.iter().filter(has_more).count() >= self.most();
            return Ok(if is_due { Next::Awaited } else { Next::Nothing });
        }
        if agreed.len() <= recent.len() && !self.have_left(tip, &heard) {
            return Ok(Next::Nothing);
        }
        let fork = shared.checked_sub(1).context("the sources have none of the node's blocks")?;
        let wanted = agreed[shared..].iter().copied().take(self.batch as usize);
        let parent = self.headers.needed_for(recent[fork].1);
        let hashes = Vec::from_iter(parent.into_iter().chain(wanted));
        let first = (recent[fork].0.plus(1), agreed[shared]);
        let has_it = |it: Reading| hash_at(&it.chain, first.0) == Some(first.1);
        let sources = self.sources.iter().enumerate();
        let sources = sources.filter(|(_, it)| it.reading().is_some_and(has_it));

        self.race.take_if(|race| race.first != hashes[0]);
        let race = self.race.get_or_insert_with(|| Race::new(hashes[0]));
        let batch = std::mem::replace(&mut self.batch, 1);
        let Some(blocks) = race.run(sources.map(|(at, it)| (at, &it.rpc)).collect(), &hashes)?
        else {
            return Ok(Next::Awaited);
        };
        (self.race, self.batch) = (None, next_batch(batch, &blocks));
        let blocks = self.headers.admit(recent[fork], blocks).context("a chain source is false")?;
        Ok(match blocks.is_empty() {
            true => Next::Awaited,
            false => Next::Branch(Branch { fork: recent[fork].0, blocks }),
        })
    }

    /// Whether a view at `tip` may be relied on for new forwards. A source that names a later block
    /// speaks against that, unless most sources outvote it.
    pub fn is_fresh(&mut self, Front(tip, _): Front) -> bool {
        // The grace was for a lead that no longer counts.
        if std::mem::replace(&mut self.tip, tip.0) > tip.0 + FAR {
            self.fresh_until = None;
        }
        let mut heard = self.heard();
        let is_level = |it: &Reading| it.is_synced && it.info.headers.abs_diff(tip.0) <= NEAR;
        if heard.iter().filter(|it| is_level(it)).count() >= self.most() {
            heard.retain(is_level);
        }
        let known = heard.iter().map(|reading| reading.info.headers).fold(tip.0, u32::max);
        let is_near = |height: u32| known - height.min(known) <= NEAR;
        let witnesses =
            heard.iter().filter(|reading| reading.is_synced && is_near(reading.info.blocks));
        let borne_out = reached(self.sources.len(), heard.iter().map(|it| it.info.headers));
        if is_near(tip.0) {
            self.fresh_until =
                witnesses.map(|reading| reading.at + GRACE).max().max(self.fresh_until);
        } else if borne_out.is_some_and(|known| known > tip.0 + FAR) {
            self.fresh_until = None;
        }
        self.fresh_until.is_some_and(|until| Instant::now() < until)
    }

    /// Whether a source knows of hardly any block past the `Front`, and has nearly all before it.
    pub fn is_level(&self, Front(tip, _): Front) -> bool {
        self.heard().iter().any(|it| it.info.is_level() && it.info.headers.abs_diff(tip.0) <= NEAR)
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
            has_source: self.height().is_some(),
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
        let mut mempools = Mempools::of(self.sources.len());
        let answering = self.sources.iter().zip(self.readings());
        let heights = Vec::from_iter(answering.filter_map(|(it, at)| Some((it, at?.info.blocks))));
        let best = heights.iter().map(|it| it.1).max().unwrap_or(0).min(self.tip);
        let current = heights.iter().filter(|(_, height)| height + NEAR >= best);
        current.for_each(|(source, _)| source.mempool().add_to(&mut mempools));
        mempools
    }

    /// Whether a source that refused a broadcast while it was behind has just reached `tip`.
    pub fn take_recoveries(&self, Front(tip, _): Front) -> bool {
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
