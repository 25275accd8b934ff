//! Proof from a peer or from the chain that a channel has come further than this state knows.

use picket_channel::{ChannelKey, CommitmentNumber};

use crate::State;

/// Why a shard's state cannot be the latest that was ever committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stale {
    /// The channel.
    pub channel: ChannelKey,
    /// A commitment of ours that it has had.
    pub reached: CommitmentNumber,
    /// For the operator.
    pub reason: String,
}

impl Stale {
    /// What to hold against another state, with [`State::lacks`]. It is kept in the mark file.
    pub fn evidence(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.channel, self.reached)).expect("numbers serialize")
    }
}

impl State {
    /// Whether this state is behind [`Stale::evidence`] too. A channel is forgotten only once the chain
    /// has settled it.
    pub fn lacks(&self, evidence: &[u8]) -> bool {
        postcard::from_bytes::<(ChannelKey, CommitmentNumber)>(evidence).map_or(
            true,
            |(key, reached)| {
                self.link(key).is_some_and(|link| link.channel.local_number() < reached)
            },
        )
    }
}
