//! What grows for ever: the forwarding ledger, the books, what operators did, and what a penalty
//! needs for revoked HTLC outputs.
//!
//! [`Entry`]s reach every host through the log and collect in [`History`]. About once a megabyte
//! they are sealed into a segment, which names the hash of the one before it. The [`Archive`] keeps
//! segments on a host's disk. Once the hosts hold a segment, the log keeps only what vouches for it,
//! so the store does not grow with the past.
//!
//! From format level 2, every eight segments are [folded](Archive::fold) into one sorted [`run`] for
//! each of the [`tables`]. A query reads the [runs](Folded), and then the segments that came after.

mod action;
mod adoption;
mod archive;
mod archiving;
mod booking;
mod books;
mod bulk;
mod caller;
pub mod clock;
pub mod deposit;
mod disk;
mod entry;
mod failures;
mod fold;
mod foreign;
mod hashes;
mod holding;
mod keeping;
mod loss;
mod manifest;
mod others;
mod own;
mod paid;
mod parcel;
mod query;
mod refold;
mod relisting;
pub mod run;
mod salvage;
mod sealed;
mod segment;
mod shelf;
mod state;
mod stored;
mod summary;
mod sweep;
pub mod tables;

pub use action::{Action, Answer};
pub use adoption::{FoldReport, Progress};
pub use archive::{Archive, Error};
pub use booking::{Block, Booking, Incoming, Kind, Line, Transaction};
pub use books::Books;
pub use caller::{Caller, Interest};
pub use entry::{Entry, Forward};
pub use failures::{FAILURES_KEPT, Failed, FailureId, Failures, Limit, Reason};
pub use fold::{ERA_SEGMENTS, FOLD_SEGMENTS, Step};
pub use holding::Holding;
pub use loss::{Loss, WriteOff};
pub use manifest::{Folded, Part, Standing};
pub use others::{OtherHosts, Reply, Source};
pub use own::{Own, OwnKind, OwnPage};
pub use parcel::keep_parcel;
pub use query::Selection;
pub use salvage::Unlisted;
pub use segment::Tip;
pub use shelf::{Draft, MOST_READ_BYTES, Shelf, Stock};
pub use state::{Adopted, Change, Folding, History, Saving};
pub use sweep::Grace;
