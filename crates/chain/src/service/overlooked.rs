//! Peers' fundings that are in blocks which the scan has passed over, as 0.8.0 did with every coinbase.
//!
//! Each instance asks once whether those that it has inherited as missing are unspent outputs.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bitcoin::BlockHash;
use picket_channel::{Height, ShortChannelId};
use picket_onchain::Watch;
use tracing::{debug, warn};

use super::Running;
use crate::Quorum;
use crate::node::Command;
use crate::outlook::Agreed;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Overlooked {
    /// Those that the sources have yet to answer for.
    pub missing: Vec<Watch>,
    asked: Option<(Instant, JoinHandle<()>)>,
}

impl Running {
    pub(super) fn look_for_overlooked(&mut self) {
        let Overlooked { missing, asked } = &self.overlooked;
        let is_due = |(at, thread): &(Instant, JoinHandle<()>)| {
            at.elapsed() >= ASK_AGAIN_AFTER && thread.is_finished()
        };
        let Some(tip) = self.tip().filter(|_| !missing.is_empty()) else { return };
        if !asked.as_ref().is_none_or(is_due) || !self.follower.ends_with(tip.1) {
            return;
        }
        let (sources, commands) = (self.follower.answering(), self.commands.clone());
        let missing = missing.clone();
        let ask = move || match places(&sources, missing, (tip.0, tip.1)) {
            Ok(found) => {
                _ = commands.send(Command::Job(Box::new(move |it| it.take_up(found, tip))))
            }
            Err(why) => debug!("the missing fundings could not be looked up: {why:#}"),
        };
        self.overlooked.asked = Some((Instant::now(), std::thread::spawn(ask)));
    }

    /// Takes up the fundings that were `found` unspent at `tip`. A later block may have spent one.
    fn take_up(&mut self, mut found: Vec<(Watch, ShortChannelId)>, tip: Agreed) {
        let state = self.journal.state();
        found.retain(|(it, _)| self.fundings.contains(it.key) && !state.is_funded(it.key));
        drop(state);
        if !found.is_empty() && self.tip() != Some(tip) {
            self.overlooked.asked = None;
            return;
        }
        self.overlooked.missing.clear();
        for (watch, place) in found {
            warn!(funding = %watch.outpoint, "a funding had confirmed unseen, at {place}");
            self.book_funded(place.block(), vec![(watch.key, place)]);
            self.reviewed = None;
        }
    }
}

fn places(
    sources: &Quorum,
    missing: Vec<Watch>,
    tip: (Height, BlockHash),
) -> Result<Vec<(Watch, ShortChannelId)>> {
    let outputs = sources.unspent(&Vec::from_iter(missing.iter().map(|it| it.outpoint)))?;
    let unspent = missing.into_iter().zip(outputs);
    let place = |(watch, _): (Watch, _)| {
        let depth = sources.depth(&[watch.outpoint])?.filter(|(at, _)| *at == tip.1);
        let (_, depth) = depth.context("the sources have another tip")?;
        let block = (tip.0.0 + 1).saturating_sub(depth);
        let txids = sources.txids(block)?.context("no source has its block")?;
        let position = txids.iter().position(|txid| *txid == watch.outpoint.txid);
        let position = position.context("its block lacks it")? as u32;
        let place = ShortChannelId::new(Height(block), position, watch.outpoint.vout as u16);
        Ok((watch, place))
    };
    unspent.filter(|(watch, output)| output.as_ref() == Some(&watch.output)).map(place).collect()
}
