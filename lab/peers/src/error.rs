//! What can go wrong in the swarm itself.

use crate::ChannelIndex;

/// A request that the swarm could not carry out.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A socket or thread could not be made.
    #[error("cannot start the peers: {0}; check their addresses and the limit on open files")]
    Io(#[from] std::io::Error),
    /// The simulated chain refused or did not answer.
    #[error("the simulated chain failed the peers: {0}")]
    Chain(String),
    /// A peer could not do as asked on a channel.
    #[error("channel {}: {reason}", channel.0)]
    Channel {
        /// The channel.
        channel: ChannelIndex,
        /// Why not.
        reason: String,
    },
    /// The node did not do its part in time.
    #[error("timed out: {0}; see the node's log")]
    Timeout(String),
}
