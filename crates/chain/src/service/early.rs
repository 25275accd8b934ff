//! Fundings that an outside wallet has broadcast, and that confirmed before their channels were watched.
//!
//! The peer is asked to sign as soon as a block shows one, since it will not wait for long.
//! Once such a channel has its commitment, the blocks from the funding's on are read again, and the
//! funding is added to its block. If it has been spent since, or is the wallet's, those blocks have other
//! lines too. They are then undone and connected again.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use picket_channel::{ChannelKey, Height, ShortChannelId};
use picket_format::Level;
use picket_onchain::Finding;
use picket_onchain::deadlines::REORG;
use tracing::{info, warn};

use super::{Running, TICK};
use crate::Handle;
use crate::follower::Next;
use crate::outside::{Change, Handed};
use crate::state::{Record, spent_by};

const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(10);

/// How far the search for an early funding has come.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Search {
    /// It is at this position in its block, and unspent up to this one.
    Unspent(u32, (Height, BlockHash)),
    Spent,
    Over,
}

impl Handle {
    /// The examined block that holds `tx`, which pays channels, if one does.
    pub fn block_of(&self, tx: &Transaction) -> Result<Option<Height>> {
        let channels = self.with_state(|state| state.outside.paid_by(tx))?;
        let outputs: Vec<OutPoint> = channels.into_iter().map(|(_, at)| at).collect();
        let until = Instant::now() + CAUGHT_UP_WITHIN;
        while let Some((tip, depth)) = self.depth_of(&outputs, until)? {
            let recent = self.with_state(|state| state.recent_blocks());
            if let Some(at) = recent.iter().position(|(_, hash)| *hash == tip) {
                let before = at.checked_sub(depth as usize);
                let why = || format!("the transaction confirmed over {REORG} blocks ago");
                return Ok(Some(recent[before.with_context(why)?].0.plus(1)));
            }
            ensure!(Instant::now() < until, "the node is behind its chain source; try again");
            std::thread::sleep(TICK);
        }
        Ok(None)
    }

    /// Asks `until` the sources agree.
    fn depth_of(&self, outputs: &[OutPoint], until: Instant) -> Result<Option<(BlockHash, u32)>> {
        loop {
            let sources = self.answering()?;
            match sources.depth(outputs) {
                Err(_) if sources.is_complete() && Instant::now() < until => {
                    std::thread::sleep(TICK)
                }
                depth => return depth,
            }
        }
    }
}

impl Running {
    /// Takes each transaction in the tip that pays an offer as if it had been handed in.
    pub(super) fn take_up_unhanded(&mut self, block: &Block, height: Height) {
        let state = self.journal.state();
        let offers = state.outside.offers.values().map(|(it, _)| &it.output.script_pubkey);
        let offered = HashSet::<_>::from_iter(offers);
        let unhanded = block.txdata.iter().skip(1).filter(|tx| {
            tx.output.iter().any(|it| offered.contains(&it.script_pubkey))
                && state.outside.handed(&tx.compute_txid()).is_none()
        });
        // It is too late to refuse it for a wrong output.
        let paid = unhanded.map(|tx| (tx.clone(), state.outside.judge(tx).0));
        let paid = Vec::from_iter(paid.filter(|(_, channels)| !channels.is_empty()));
        drop(state);
        for (tx, channels) in paid {
            warn!(txid = %tx.compute_txid(), "a funding has confirmed before `picket fund`");
            let (since, ended) = (height, Some(height));
            let handed = Handed { tx, channels: channels.clone(), publishes: true, since, ended };
            self.journal.record(Record::Outside(Change::Handed(handed)));
            channels
                .into_iter()
                .for_each(|(key, at)| self.journal.node.report(key, Finding::Paid(at)));
        }
    }

    /// Notes the block of a transaction that was handed too late for the scan to do so.
    pub(super) fn note_mined(&mut self, tx: &Transaction, block: Height) {
        let known = self.journal.state().outside.handed(&tx.compute_txid()).cloned();
        let is_examined = self.tip().is_some_and(|tip| block <= tip.0);
        if let Some(handed) = known.filter(|it| it.ended.is_none() && is_examined) {
            let handed = Handed { ended: Some(block), ..handed };
            self.journal.record(Record::Outside(Change::Handed(handed)));
        }
    }

    /// Reads on after a funding that the scan has passed over. Gives blocks only if they are to be undone.
    pub(super) fn missed_blocks(&mut self) -> Result<Next> {
        let Some((key, block, handed)) = self.missed_funding() else { return Ok(Next::Nothing) };
        let (search, txid) = (self.sought.get(&key).copied(), handed.tx.compute_txid());
        let mut read = self.journal.state().recent.clone();
        let resumed = match search {
            Some(Search::Unspent(position, last)) if read.contains(&last) => Some((position, last)),
            _ => None,
        };
        let last = resumed.map_or(Height(block.0.saturating_sub(1)), |(_, (height, _))| height);
        let unread = read.split_off(read.partition_point(|(height, _)| *height <= last));
        if read.is_empty() || unread.is_empty() {
            resumed.inspect(|(position, _)| self.add_to_block(&handed, block, *position));
            self.sought.insert(key, Search::Over);
            return Ok(Next::Nothing);
        }
        let branch = match self.follower.next(&read)? {
            Next::Branch(branch) => branch,
            later => return Ok(later),
        };
        let find = || (0..).zip(&branch.blocks[0].txdata).find(|it| it.1.compute_txid() == txid);
        // It may have been a rival that ended the transaction.
        let Some(position) = resumed.map(|it| it.0).or_else(|| Some(find()?.0)) else {
            self.sought.insert(key, Search::Over);
            return Ok(Next::Nothing);
        };
        if resumed.is_none() && (search == Some(Search::Spent) || !self.may_add(&handed.tx, block))
        {
            info!(%txid, %block, "connecting the blocks again from an early funding's");
            self.sought.insert(key, Search::Over);
            return Ok(Next::Branch(branch));
        }
        let ours = branch.blocks.iter().zip(unread).take_while(|(it, at)| it.block_hash() == at.1);
        for (examined, at) in ours {
            let mut spent = examined.txdata.iter().flat_map(spent_by);
            if spent.any(|spent| handed.channels.iter().any(|(_, funding)| *funding == spent)) {
                self.sought.insert(key, Search::Spent);
                break;
            }
            self.sought.insert(key, Search::Unspent(position, at));
        }
        // The sources may be leaving the node's chain, and claims must not wait for that.
        Ok(if self.sought.get(&key).copied() == search { Next::Nothing } else { Next::Awaited })
    }

    /// A watched channel whose transaction has ended unseen, and the block in which that was. The
    /// transaction comes with only its unfunded channels.
    fn missed_funding(&self) -> Option<(ChannelKey, Height, Handed)> {
        let state = self.journal.state();
        state.outside.handed.values().find_map(|handed| {
            let block = handed.ended?;
            let unfunded =
                handed.channels.iter().copied().filter(|(key, _)| !state.is_funded(*key));
            let (key, _) = unfunded.clone().find(|(key, at)| {
                self.sought.get(key) != Some(&Search::Over)
                    && self.fundings.get(*key).is_some_and(|watch| watch.outpoint == *at)
            })?;
            Some((key, block, Handed { channels: unfunded.collect(), ..handed.clone() }))
        })
    }

    /// Whether `tx` only adds lines to its block, and a reorganisation would then reverse them.
    fn may_add(&self, tx: &Transaction, block: Height) -> bool {
        self.journal.allows(Level::FOUR)
            && !self.spends_wallet(tx)
            && self.journal.state().booked.contains_key(&block)
    }

    fn add_to_block(&mut self, handed: &Handed, block: Height, position: u32) {
        let txid = handed.tx.compute_txid();
        let watched = self.fundings.funded_by(&handed.tx, &txid);
        let watched = watched.filter(|it| handed.channels.contains(&(it.key, it.outpoint)));
        let place = |vout| ShortChannelId::new(block, position, vout as u16);
        self.book_funded(block, watched.map(|it| (it.key, place(it.outpoint.vout))).collect());
        self.reviewed = None;
    }
}
