//! What has left, by block.

use std::collections::BTreeMap;

use picket_channel::{Height, Msat};
use serde::{Deserialize, Serialize};

/// The limit holds for any so many blocks in a row.
pub const WINDOW_BLOCKS: u32 = 144;

/// By the tip at the time. It is stored as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally(BTreeMap<Height, Msat>);

impl Tally {
    /// Whether nothing was ever added.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Counts `amount`, and forgets what no reorganisation would bring back into the window.
    pub fn add(&mut self, tip: Height, amount: Msat) {
        self.0.retain(|at, _| at.plus(2 * WINDOW_BLOCKS) > tip);
        self.0.entry(tip).or_default().accumulate(amount);
    }

    pub(crate) fn take_back(&mut self, at: Height, amount: Msat) {
        self.0.entry(at).and_modify(|sum| *sum = sum.saturating_sub(amount));
    }

    /// What counts at `tip`. That includes what left at a greater height, before a reorganisation.
    pub(crate) fn counted(&self, tip: Height) -> impl Iterator<Item = Msat> {
        self.0.iter().filter(move |(at, _)| at.plus(WINDOW_BLOCKS) > tip).map(|(_, sum)| *sum)
    }
}
