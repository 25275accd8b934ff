//! `picket store`: one member of the store, as a process.
//!
//! The rules are in `picket-consensus`, which does no I/O. This crate gives a member a `parent`
//! that outlives it, a `disk`, and its connections.

mod command;
mod deposits;
mod descent;
mod disk;
mod log_access;
mod member;
mod memory;
mod mesh;
mod missing;
mod parent;
mod report;
mod roster;
mod sealed;
mod segments;
mod space;

pub use command::{Args, run};
pub use deposits::Deposits;
pub use disk::{
    Salvage, check_cluster, disks_set_aside, found, init, is_founded, level_on_disk, salvage,
};
pub use log_access::store_options;
pub use mesh::{
    Wish, ask_for_change, can_dial, clock_of, ensure_linked, hand_over_segment, report_at,
    report_of, reports, reports_without, space_of,
};
pub use picket_consensus::change::Refusal;
pub use picket_kv::Waiting;
pub use report::Report;
pub use roster::follow_roster;
pub use space::DiskSpace;
