//! Follows the Bitcoin chain, keeps the wallet, and gets claims confirmed.
//!
//! [`State`] is what the log holds, and every instance keeps a copy. The active also runs the
//! [`Service`], on a thread of its own. It reads blocks from bitcoind, logs the little in each that
//! concerns the node, and then works out afresh what the shards should know and what to broadcast.
//! Every byte that it sends passes the gate, and a broadcast also waits for the log to commit.

mod bidder;
mod books;
mod closes;
mod fetches;
mod filing;
mod fixed_id;
mod follower;
mod fundings;
mod labels;
mod listing;
mod node;
mod notes;
mod outlook;
mod outside;
mod plausible;
mod pulse;
mod retired;
mod scan;
mod service;
mod source;
mod splices;
mod state;
mod stored;
mod trusted;
mod wallet;

pub use bidder::Hurried;
pub use books::{Coin, Purse, Worth, missed_deposit};
pub use filing::final_closes;
pub use fixed_id::transaction_of;
pub use fundings::Watchlist;
pub use listing::{Estimate, OwnAddress, Sweep};
pub use node::{Breaches, Handle, Needs, Node, PartlyRetired, Retired};
pub use notes::LateClose;
pub use outside::{Handed, Offer, Outside, Ticket};
pub use pulse::Pulse;
pub use retired::retired_htlcs;
pub use service::{Found, Funds, Lease, Options, Payees, Resize, Service, check_rate};
pub use source::{
    BLOCK_TIMEOUT, CALL_TIMEOUT, ChainInfo, Headers, Landmark, Quorum, Rpc, Scout, addresses,
    agreed, drop_twins, is_heard, probe, probe_most, reached,
};
pub use state::{Balance, Close, State};
pub use wallet::{Addresses, descriptors, first_keys};
