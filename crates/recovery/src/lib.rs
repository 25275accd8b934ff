//! Gets the money out of a node whose state is lost.
//!
//! An old copy of the state is worse than none: it holds revoked commitments. What is safe to keep
//! is what never changes about a channel. Each host's [`Keeper`] writes that to a file. With
//! that list and the seed, `picket recover` asks every peer to close, and sweeps our balances. It
//! knows no commitment, so it cannot broadcast a revoked one.

mod asker;
mod command;
mod guard;
mod keeper;
mod list;
mod scan;
mod sweeper;
#[cfg(test)]
mod tests;

pub use command::{Args, run};
pub use keeper::Keeper;
pub use list::{ChannelList, Damaged, FILE_NAME, Listed};
