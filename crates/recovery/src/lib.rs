//! Gets the money out of a node whose state is lost.
//!
//! Each host's [`ListKeeper`] writes to a file what never changes about a channel. With that list and the
//! seed, `picket recover` asks every peer to close, and sweeps our balances.
//!
//! An old copy of the state holds revoked commitments of ours, so no node may start from it. A
//! recovery uses one only to spend the outputs of a commitment that is in a block.

mod asker;
mod bookmarks;
mod case;
mod claimer;
mod command;
mod deposits;
mod guard;
mod keeper;
mod list;
mod old_data;
mod purse;
mod reader;
mod rows;
mod scan;
mod sending;
mod splices;
mod strays;
mod sweeper;
#[cfg(test)]
mod tests;

pub use bookmarks::Bookmarks;
pub use command::{Args, run};
pub use keeper::ListKeeper;
pub use list::{ChannelList, Damaged, FILE_NAME, Listed};
pub use strays::{Held, Strays};
