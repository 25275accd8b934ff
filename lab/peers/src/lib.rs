//! A swarm of stock LDK nodes on real sockets that pay through the node and audit it.

mod error;
mod observation;
mod report;
mod spec;
mod swarm;

pub use error::Error;
pub use observation::*;
pub use report::*;
pub use spec::*;
pub use swarm::Swarm;

/// Blocks that either side waits for its own coins after a force close.
pub const CONTEST_DELAY: u16 = 144;
