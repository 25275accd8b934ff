//! The network's channel graph: syncing it from peers, keeping it, passing it on, and finding routes.
//!
//! All of it can be recomputed, so none of it is in the log, and no forward waits for it. A
//! [`Syncer`] fetches and verifies gossip, an [`Auditor`] checks it against the chain, and a
//! [`File`] carries the result to the next active instance. The node's own channels are not in
//! the graph: a [`Query`] brings them, with their balances.

mod auditor;
mod file;
mod graph;
mod intake;
mod network;
mod policy;
mod relay;
mod scores;
mod search;
mod source;
mod spool;
mod syncer;

pub use auditor::{Auditor, Chain};
pub use file::File;
pub use graph::{Channel, Funding, Graph, Node, Profile};
pub use intake::feature_bits;
pub use network::Network;
pub use picket_gossip::{Edition, Order, Tap};
pub use policy::Policy;
pub use scores::{Mark, PairHistory};
pub use search::{Edge, Ending, Query, Route};
pub use syncer::{Peers, Syncer};
