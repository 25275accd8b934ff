//! Connections to Lightning peers: BOLT 8 encryption and BOLT 1 set-up over non-blocking sockets.
//!
//! Each worker thread drives one [`Endpoint`], which holds the connections of the peers that the
//! worker owns. Every byte and every dial leaves through the [`picket_log::Gate`].
//!
//! A standby calls [`endpoints`] ahead of time, so that a takeover only has to
//! [open](Prepared::open) them and name the peers to [keep](Endpoint::keep_connected).

mod backoff;
mod connection;
mod control;
mod crowd;
mod deathwatch;
mod dial_plan;
mod endpoint;
mod event;
pub mod floating;
mod floods;
mod names;
mod netlink;
pub mod noise;
mod options;
mod outbox;
mod prepared;
pub mod reach;
mod remains;
mod sender;
mod socket;
mod socks;
mod tcp_options;
mod tun;
pub mod tunnel;
mod turns;
mod visitor;

pub use deathwatch::Deathwatch;
pub use endpoint::{Endpoint, Progress, Stall};
pub use event::{ConnId, Event};
pub use mio::Waker;
pub use options::{Limits, Options, ShardOf};
pub use prepared::{Prepared, endpoints};
pub use socket::try_port;
pub use visitor::Visitor;
