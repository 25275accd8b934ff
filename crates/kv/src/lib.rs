//! What clients ask of the store, and how they reach it.

mod client;
pub mod link;
mod machines;
mod members;
mod request;
mod roster;
mod status;
mod voters;

pub use client::{Ask, CLIENT_PROTOCOL, Client, Reply, Unanswered, Watch};
pub use machines::{Address, Endpoint, Machine, Whereabouts};
pub use members::{MemberId, Members, PerMember};
pub use request::{
    DOUBT_KEY, Freshness, GAP_KEY, Guard, Item, LARGEST_ANSWER_BYTES, LARGEST_TXN_BYTES, LEVEL_KEY,
    Pair, REPORTS_DOUBT_KEY, Request, Response, Revision, Txn,
};
pub use roster::{Change, ROSTER_KEY, Roster, Seat};
pub use status::{Phase, Status, Waiting};
pub use voters::{Generation, Size, Voters};
