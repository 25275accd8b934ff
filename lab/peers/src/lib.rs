//! A swarm of stock LDK nodes on real sockets that pay through the node and audit it.
//!
//! Each peer is LDK's `ChannelManager` and `ChainMonitor`, and each of its connections has LDK's
//! `PeerManager`, so the peers share none of the node's protocol code. The lab owns only what a
//! host would: sockets, delays, timers, and the choice between two connections.
//!
//! Start with [`Swarm`]. It reports what happens as [`Observation`]s, and judges the node's
//! signatures and broadcasts in an [`Audit`]. Tests bend a peer with a [`Script`].

mod chain;
mod error;
mod ldk;
mod message;
mod net;
mod observation;
mod offers;
mod opening;
mod peer;
mod placement;
mod report;
mod script;
mod shard;
mod shared;
mod spec;
mod swarm;
mod timers;
mod witness;

pub use error::Error;
pub use ldk::{NoRouter, ldk_config, take_events, unix_time};
pub use message::{Message, Outgoing};
pub use observation::*;
pub use picket_paths::Place;
pub use report::*;
pub use script::{Direction, Script, Verdict};
pub use shared::most_connected;
pub use spec::*;
pub use swarm::Swarm;

/// Blocks that either side waits for its own coins after a force close.
pub const CONTEST_DELAY: u16 = 144;

/// Pending payments that a channel allows in each direction.
pub const MAX_HTLCS: u16 = 483;
