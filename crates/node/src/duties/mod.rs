//! An instance's background threads. Each reads the [`Instance`](crate::instance::Instance), whose
//! parts know nothing of them.

mod address_trial;
pub mod answers;
pub mod archiving;
pub mod backup;
pub mod catching_up;
pub mod checkpoints;
pub mod clocks;
pub mod conditions;
mod deposits;
pub mod disks;
pub mod entry;
pub mod feed;
pub mod folding;
pub mod funds;
pub mod graph;
pub mod history;
pub mod last_known;
pub mod moving;
pub mod outages;
pub mod reach;
pub mod risks;
mod saving;
pub mod shared;
mod shelving;
mod sources;
mod stalls;
pub mod strays;
mod succession;
pub mod takeover_cost;
pub mod towers;
mod trials;
pub mod vigil;
