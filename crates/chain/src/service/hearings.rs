//! Since when each of our bids has been [heard](crate::is_heard). It is not logged.

use std::collections::{HashMap, HashSet};

use bitcoin::Txid;
use picket_channel::Height;

use crate::State;
use crate::outlook::Front;
use crate::source::NEAR;

const NEVER: Height = Height(u32::MAX);

pub(super) struct Hearings {
    /// The earliest of all sources, so that none can hold a bid back.
    since: HashMap<Txid, Height>,
    /// A predecessor's. Once a level source has heard them, these count from when they were made, which costs one step at most.
    inherited: HashSet<Txid>,
}

impl Hearings {
    pub fn new(state: &State) -> Hearings {
        Hearings { since: HashMap::new(), inherited: state.attempts.keys().copied().collect() }
    }

    /// Returns whether that shows a bid to have been left out.
    pub fn note(&mut self, heard: Vec<(Txid, Height)>, state: &State, front: Front) -> bool {
        let mut is_left_out = false;
        for (txid, at) in heard {
            let bid = state.attempts.get(&txid).and_then(|it| it.bid);
            // A source that lacks the latest blocks may reach no miner.
            let Some(made) = bid.map(|it| it.height).filter(|it| *it <= at.plus(NEAR)) else {
                continue;
            };
            let is_level = at <= front.0;
            let at = if is_level && self.inherited.contains(&txid) { made } else { at.max(made) };
            let since = self.since.entry(txid).or_insert(NEVER);
            is_left_out |= at < front.0 && front.0 <= *since;
            *since = at.min(*since);
        }
        is_left_out
    }

    /// For [`Mempools::dates`](crate::source::Mempools::dates).
    pub fn dates(&mut self, state: &State) -> HashMap<Txid, Height> {
        self.since.retain(|txid, _| state.attempts.contains_key(txid));
        self.inherited.retain(|txid| state.attempts.contains_key(txid));
        let date = |txid: &Txid| (*txid, self.since.get(txid).copied().unwrap_or(NEVER));
        state.live_attempts().map(|(txid, _)| date(txid)).collect()
    }
}
