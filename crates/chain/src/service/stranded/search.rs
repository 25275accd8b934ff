//! Asks the sources about a payment's lost coin, if the log does not say where that came from.
//! A checkpoint of 0.5.0 does not.

use std::thread::{self, JoinHandle};

use bitcoin::Txid;
use picket_channel::Height;
use tracing::debug;

use crate::service::Running;
use crate::source::Displaced;

/// It may read many blocks, and claims must not wait for that.
pub(super) type Search = JoinHandle<Vec<(Txid, Displaced)>>;

impl Running {
    /// Starts one, unless the last has yet to be taken up by a block.
    pub(in crate::service) fn search_for_lost_coins(&mut self) {
        let (state, orphans) = (self.journal.state(), &mut self.stuck.orphans);
        let Some(tip) = state.tip().filter(|_| orphans.search.is_none()) else { return };
        let mut lost = Vec::new();
        for (_, payment) in state.live_attempts().filter(|(_, it)| it.bid.is_none()) {
            let made = Height(payment.tx().lock_time.to_consensus_u32());
            let gone = payment.inputs().filter(|coin| self.wallet.value_of(coin).is_none());
            lost.extend(gone.map(|coin| (coin.txid, made)));
        }
        lost.retain(|(txid, _)| !state.undone.contains_key(txid) && !orphans.follows(txid));
        if lost.is_empty() {
            return;
        }
        let sources = self.follower.answering();
        let find = move |(txid, made)| {
            let note = |why: &_| debug!(%txid, "a lost deposit was not found: {why:#}");
            let (inputs, fork) = sources
                .sources()
                .iter()
                .find_map(|rpc| rpc.stale(txid, made).inspect_err(note).ok())?;
            let displaced = sources.displaced(txid, inputs, fork, made, tip);
            Some((txid, displaced.inspect_err(note).ok()?))
        };
        orphans.search = Some(thread::spawn(|| lost.into_iter().filter_map(find).collect()));
    }
}
