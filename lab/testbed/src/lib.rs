//! Three Picket hosts in network namespaces, their faults, and the lab's own view of the store.
//!
//! A program calls [`enter`] (a test calls [`isolated`]), starts the chain at [`CHAIN_ADDRESS`],
//! and then [`Testbed::start`]. The hosts run the shipped `picket` with the shipped defaults.

mod address;
mod fault;
mod findings;
mod options;
mod sandbox;
mod testbed;
mod tool;

pub use address::{CHAIN_ADDRESS, FLOATING_ADDRESS, Host, LAB_ADDRESS, PEER_PORT, peer_address};
pub use fault::{Action, Direction, Fault, Side, Struck, Target};
pub use findings::{
    Audit, CommittedChannel, Content, EpochSeen, Outage, SentMessage, Tally, Usage,
};
pub use options::{Attach, Options};
pub use sandbox::{enter, isolated};
pub use testbed::Testbed;
