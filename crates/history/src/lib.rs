//! What grows for ever: the forwarding ledger, and what a penalty needs for revoked HTLC outputs.
//!
//! [`Entry`]s reach every host through the log and collect in [`History`]. About once a megabyte
//! they are sealed into a segment, which names the hash of the one before it. The [`Archive`] keeps
//! segments on a host's disk. Once the hosts hold a segment, the log keeps only the [`Tip`] of that
//! chain, so the store does not grow with the past.

mod archive;
mod entry;
mod own;
mod query;
mod segment;
mod state;

pub use archive::{Archive, Error, OtherHosts};
pub use entry::{Entry, Forward};
pub use own::{Own, OwnKind, OwnMark};
pub use segment::Tip;
pub use state::{Change, History, Saving};
