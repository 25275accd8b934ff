//! A simulated Bitcoin chain.
//!
//! The node reaches it through bitcoind's JSON-RPC, and cannot tell it from a regtest node. The lab
//! reaches it through [`Client`], which can also mine, reorganise, move fees and read the record of
//! who sent what. Scripts are checked by Bitcoin Core's consensus library.

mod chain;
mod client;
mod consensus;
pub mod faucet;
mod ledger;
mod mempool;
mod protocol;
mod rpc;
mod server;

pub use client::Client;
pub use consensus::Rejection;
pub use ledger::{commit_to_witnesses, seal};
pub use protocol::{
    Broadcast, Failure, Fees, Found, Method, Policy, Quote, Request, Room, Sender, Service, Tip,
    Traffic, Update,
};
pub use server::{Args, CREDENTIALS, Server, rpc_url, serve};
