//! Fundings that an outside wallet has broadcast, and that confirmed before their channels were watched.
//!
//! The peer is asked to sign as soon as a block shows one, since it will not wait for long.
//! Once such a channel has its commitment, the chain is read again from the funding's block. That
//! logs and books it like any other, and finds a close that has come since.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use picket_channel::Height;
use picket_onchain::Finding;
use picket_onchain::deadlines::REORG;
use tracing::{info, warn};

use super::{Running, TICK};
use crate::Handle;
use crate::follower::{Branch, Next};
use crate::outside::{Change, Handed};
use crate::state::Record;

const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(10);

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
        let is_examined = self.tip().is_some_and(|(tip, _)| block <= tip);
        if let Some(handed) = known.filter(|it| it.ended.is_none() && is_examined) {
            let handed = Handed { ended: Some(block), ..handed };
            self.journal.record(Record::Outside(Change::Handed(handed)));
        }
    }

    /// The start of the blocks to read again, if one holds a funding that the scan has passed over.
    pub(super) fn missed_blocks(&mut self) -> Result<Next> {
        let state = self.journal.state();
        let mut ended = state.outside.handed.values().filter_map(|it| Some((it.ended?, it)));
        let missed = ended.find_map(|(block, handed)| {
            let channel = handed.channels.iter().find(|(key, at)| {
                !state.is_funded(*key)
                    && !self.sought.contains(key)
                    && self.fundings.get(*key).is_some_and(|watch| watch.outpoint == *at)
            });
            Some((block, *channel?))
        });
        let Some((block, (key, at))) = missed else { return Ok(Next::Nothing) };
        let mut before = state.recent.clone();
        drop(state);
        before.retain(|(height, _)| *height < block);
        let branch = match (!before.is_empty()).then(|| self.follower.next(&before)).transpose()? {
            Some(Next::Branch(branch)) => Some(branch),
            Some(later) => return Ok(later),
            None => None,
        };
        self.sought.insert(key);
        // It may have been a rival that ended the transaction.
        let has_it =
            |it: &Branch| it.blocks[0].txdata.iter().any(|tx| tx.compute_txid() == at.txid);
        let note =
            |_: &_| info!(funding = %at, %block, "reading again from an early funding's block");
        Ok(branch.filter(has_it).inspect(note).map_or(Next::Nothing, Next::Branch))
    }
}
