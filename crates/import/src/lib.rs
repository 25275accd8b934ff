//! Reads the export of an LND node, and trusts nothing in it. Its format is `proto/export.proto`.
//!
//! The proofs show that each channel once had the exported state, and that Picket would build the
//! same transactions as LND. **An old export passes them all.** Only the mark in LND's database shows
//! that a state is the latest.

mod census;
mod destination;
mod fields;
#[cfg(feature = "fixture")]
pub mod fixture;
mod frames;
mod past;
mod problem;
mod proofs;
mod read;
mod receipt;
mod state;

/// The messages of the format.
#[expect(missing_docs, clippy::large_enum_variant, reason = "generated")]
pub mod proto {
    include!(concat!(env!("OUT_DIR"), "/picket.export.rs"));
}

pub use census::Census;
pub use destination::Destination;
pub use past::{Paid, Past, Revoked};
pub use problem::{Problem, Problems};
pub use proofs::{ProvedChannel, prove_funding};
pub use proto::{Header, Kind};
pub use read::{Export, read_keys};
pub use receipt::read_receipt;
pub use state::Proved;
