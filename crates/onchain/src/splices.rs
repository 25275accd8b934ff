//! What a shard tells the chain service of a channel's splices.

use picket_channel::{Channel, Contribution, Splice};

/// The transactions that have replaced a channel's funding, or may.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Splices {
    /// The one that made the funding in force.
    pub last: Option<Splice>,
    /// Those that spend the funding in force, oldest first.
    pub candidates: Vec<Splice>,
    /// Our part of one that is being negotiated.
    pub ordered: Option<Contribution>,
    /// Whether the newest candidate waits for a look at its coins, and the wallet's signatures.
    pub awaits_wallet: bool,
}

impl Splices {
    /// `None` for a channel that has only ever had one funding.
    pub fn of(channel: &Channel) -> Option<Splices> {
        // A closed channel signs nothing more, so their coins are free.
        let is_open = !channel.is_closed();
        let candidates = channel.candidates().iter().filter(|it| is_open || it.may_confirm());
        let splices = Splices {
            last: channel.last_splice().cloned(),
            candidates: candidates.cloned().collect(),
            ordered: channel.ordered_splice().filter(|_| is_open).cloned(),
            awaits_wallet: channel.awaits_witnesses().is_some(),
        };
        (splices.all().next().is_some() || splices.ordered.is_some()).then_some(splices)
    }

    /// The last, and then the candidates.
    pub fn all(&self) -> impl Iterator<Item = &Splice> {
        self.last.iter().chain(&self.candidates)
    }
}
