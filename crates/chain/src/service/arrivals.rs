//! Funding outputs that confirmed before the node knew of them, since their channels are imported.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use bitcoin::{BlockHash, TxOut, Txid};
use picket_channel::{Channel, ChannelKey, Height};
use picket_onchain::ToChain;
use picket_onchain::deadlines::{FINAL, is_buried};

use super::Running;
use crate::state::Record;
use crate::{Handle, Quorum};

const OUTPUTS_AT_ONCE: usize = 500;

/// What the sources say of one channel's funding.
pub struct Found {
    /// The transaction at the place that the short id names.
    pub at_scid: Option<Txid>,
    /// The output, unless it is spent.
    pub unspent: Option<TxOut>,
}

impl Handle {
    /// Follows these channels from the tip on, and then looks up their fundings as of that tip or later.
    /// So no spend falls between the two. Until a shard owns a channel, only a cheat on it is answered.
    pub fn import(&self, channels: &[&Channel]) -> Result<Vec<Found>> {
        let tip = || self.with_state(|state| state.tip().filter(|_| state.books.is_open));
        let (height, _) = tip().context("the node has not reached the chain; check `[[chain]]`")?;
        let mut places = Vec::new();
        for channel in channels {
            let scid = channel.scid().filter(|it| is_buried(it.block(), FINAL, height));
            places.push((
                channel.key(),
                scid.with_context(|| {
                    let funding = channel.funding().outpoint;
                    format!("channel {funding} is not {FINAL} blocks deep at block {height}")
                })?,
            ));
        }
        // The service begins by forgetting the fundings that nobody has told it of.
        self.wait_for_review();
        self.journal.record(Record::Imported(places));
        channels.iter().copied().flat_map(ToChain::introduce_arrival).for_each(|it| self.send(it));
        self.wait_for_review();
        let tip = tip().expect("it had one");
        let sources = self.sources_at_tip();
        ensure!(sources.is_complete(), "too few chain sources are at the tip; check `[[chain]]`");
        look_up(&sources, channels, tip)
    }
}

impl Running {
    /// Unlists the closes of channels that are open, since a reorganisation has undone a cheat from
    /// before they went live. A channel that its shard has seen closed stays so.
    pub(super) fn drop_undone_cheats(&self) {
        let state = self.journal.state();
        let is_open = |key: &ChannelKey| state.closes.contains_key(key) && !self.closes.has(*key);
        let open = Vec::from_iter(state.displaced.keys().copied().filter(is_open));
        drop(state);
        if !open.is_empty() {
            self.journal.record(Record::Filed(open));
        }
    }

    /// Ends the close of a channel whose move is undone. What is unclaimed is LND's to claim.
    pub(super) fn give_back(&mut self, key: ChannelKey) {
        // A shard drops a closed channel only once it is resolved.
        let is_unresolved = self.journal.state().closes.get(&key).is_some_and(|it| !it.is_resolved);
        if is_unresolved {
            // The history must not have it as final: a reorganisation can undo it, and the channel move again.
            self.journal.record(Record::Filed(vec![key]));
        }
    }
}

fn look_up(source: &Quorum, channels: &[&Channel], tip: (Height, BlockHash)) -> Result<Vec<Found>> {
    // A block takes a twentieth of a second, and both ends have signed an announced channel's place.
    let unannounced = channels.iter().filter(|it| it.announcement().is_none());
    let mut blocks = HashMap::new();
    for height in BTreeSet::from_iter(unannounced.filter_map(|it| Some(it.scid()?.block()))) {
        blocks.extend(source.txids(height.0)?.map(|txids| (height, txids)));
    }
    let mut found = Vec::new();
    for some in channels.chunks(OUTPUTS_AT_ONCE) {
        let outputs =
            source.unspent(&Vec::from_iter(some.iter().map(|it| it.funding().outpoint)))?;
        found.extend(some.iter().zip(outputs).map(|(channel, unspent)| {
            let place = channel.scid().and_then(|it| Some((blocks.get(&it.block())?, it)));
            let at_scid = match place {
                Some((txids, scid)) => txids.get((scid.0 >> 16 & 0xff_ffff) as usize).copied(),
                None => Some(channel.funding().outpoint.txid),
            };
            Found { at_scid, unspent }
        }));
    }
    let is_on_our_chain = source.hashes([tip.0.0].into_iter())? == [tip.1];
    ensure!(is_on_our_chain, "the chain sources are on another branch of the chain; try again");
    Ok(found)
}
