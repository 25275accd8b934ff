//! Moving in from LND, of which `lab/sim/tests/moving_model.rs` is the model.
//!
//! Until a move is live its channels are only [`Arrival`]s, which no shard owns. So nothing can be
//! signed, announced or broadcast for them, but the penalty for a cheat that has confirmed.

mod adoption;
mod past;
mod phases;
mod stored;

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use bitcoin::hashes::{Hash, sha256};
use picket_channel::{ChannelKey, CommitmentNumber, Msat};
use picket_history::Entry;

pub use self::past::{Paid, PaidHashes, Past, Revoked};
pub use self::phases::{Mark, Refusal};
pub use self::stored::{Arrival, Attempt, Cursor, Payments, Phase, Progress, Step};

/// Why the node does nothing in its own name yet.
pub const NOT_LIVE: &str = "the node is still moving in; see `picket import status`";

/// What the log says of a move.
#[derive(Debug, Default)]
pub struct Move {
    progress: Progress,
    arrivals: BTreeMap<ChannelKey, Arrival>,
    cursors: BTreeMap<ChannelKey, Cursor>,
    payments: Payments,
    refuted: BTreeMap<OutPoint, CommitmentNumber>,
    least_payouts: BTreeMap<ChannelKey, Msat>,
    was_never_live: bool,
}

/// What to log in one record.
#[derive(Debug, Default)]
pub struct Decision {
    /// For [`Move::apply`].
    pub steps: Vec<Step>,
    /// For the history.
    pub entries: Vec<Entry>,
}

impl Move {
    /// Applies an [`Item::Doubt`](crate::Item::Doubt): a lost state may have gone live.
    pub fn put_in_doubt(&mut self) {
        self.was_never_live = false;
    }

    /// Applies one step.
    pub fn apply(&mut self, step: Step) {
        match step {
            Step::Progress(progress @ Progress { phase: Phase::Live, .. }) => {
                *self = Self { progress, payments: self.payments, ..Self::default() };
            }
            Step::Progress(progress) => {
                self.progress = progress;
                self.arrivals.retain(|_, _| progress.phase != Phase::Awaiting);
            }
            Step::Stage(arrival) => drop(self.arrivals.insert(arrival.channel.key(), *arrival)),
            Step::Revoked(key, cursor) => drop(self.cursors.insert(key, cursor)),
            Step::Paid(payments) => self.payments = payments,
            Step::Refuted(channel, number) => drop(self.refuted.insert(channel, number)),
            Step::NeverLive => self.was_never_live = true,
            Step::Payout(key, payout) => {
                let least = self.least_payouts.entry(key).or_insert(payout);
                *least = payout.min(*least);
            }
        }
    }

    /// The steps from which a load can start, to be logged in one record.
    pub fn image(&self) -> impl Iterator<Item = Step> {
        let cursors = self.cursors.iter().map(|(key, cursor)| Step::Revoked(*key, *cursor));
        [Step::Progress(self.progress), Step::Paid(self.payments)]
            .into_iter()
            .chain(self.arrivals.values().map(|it| Step::Stage(it.clone().into())))
            .chain(cursors)
            .chain(self.refuted.iter().map(|(channel, number)| Step::Refuted(*channel, *number)))
            .chain(self.least_payouts.iter().map(|(key, least)| Step::Payout(*key, *least)))
            .chain(self.was_never_live.then_some(Step::NeverLive))
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// The channels, in the order of their keys. While awaiting, some may be missing.
    pub fn arrivals(&self) -> impl ExactSizeIterator<Item = &Arrival> {
        self.arrivals.values()
    }

    /// How much the history has of each channel.
    pub fn cursors(&self) -> impl Iterator<Item = Cursor> {
        self.cursors.values().copied()
    }

    /// A channel whose peer has proved a state to be old, in any attempt.
    pub fn refuted(&self) -> Option<OutPoint> {
        self.refuted.keys().next().copied()
    }

    /// Which of LND's payments the history has.
    pub fn payments(&self) -> Payments {
        self.payments
    }
}

/// Stands for these arrivals, in any order.
pub fn fingerprint<'a>(arrivals: impl IntoIterator<Item = &'a Arrival>) -> [u8; 32] {
    let sorted = BTreeMap::from_iter(arrivals.into_iter().map(|it| (it.channel.key(), it)));
    sha256::Hash::hash(&postcard::to_stdvec(&sorted).expect("memory has room")).to_byte_array()
}
