//! `picket tower`: one process, with its own bitcoind and disk, that punishes a cheat while every host is off.
//!
//! A host [tells](Link) it each channel's [`Ward`](picket_onchain::Ward), and then the peer's new
//! secrets. Nothing waits for it. What it is told can only add to what it knows, so an old host, or an old
//! disk of its own, does no harm.

mod disk;
mod link;
mod memory;
mod protocol;
mod service;
mod sightings;
mod sources;
mod watcher;

pub use link::{Held, Link, landmark};
pub use protocol::{News, Report};
pub use service::Tower;
