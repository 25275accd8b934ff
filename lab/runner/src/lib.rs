//! Runs a Picket cluster under load and faults, and judges what its peers and chain saw.
//!
//! A [`Workload`] is drawn into peers and payments (`load`), played against a [`Cluster`] ([`run`]),
//! written down (`record`), checked (`judge`) and summed up in a [`Report`]. Tests that script
//! their own few payments use a [`Scenario`].

mod age;
pub mod api;
pub mod bench;
mod cluster;
mod counters;
mod demo;
pub mod gossip;
mod judge;
mod load;
mod machine;
mod record;
mod report;
mod run;
mod scenario;
mod sharing;
mod tower;
mod units;
mod workload;

pub use age::{Age, Past, archive as lone_archive};
pub use cluster::{Cluster, Node, Setup, executable};
pub use demo::demo;
pub use judge::Verdict;
pub use load::part::Part;
pub use machine::affordable_scale;
pub use report::Report;
pub use run::{Options, run, run_beside};
pub use scenario::Scenario;
pub use units::{Msat, Seconds};
pub use workload::{Measure, Workload};

/// The time between two blocks of the simulated chain.
const BLOCK_INTERVAL: Seconds = 0.5;
pub use tower::Tower;
