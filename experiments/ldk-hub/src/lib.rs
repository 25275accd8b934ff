//! The design that Picket turned down, built to be measured beside it: LDK's `ChannelManager` as
//! the routing node, on the same fenced log and the same transport.
//!
//! A manager that is one forward behind its monitors force-closes channels, so each *turn* saves
//! the manager and that turn's monitor updates as one record, and its messages wait for the commit.
//!
//! The hub only opens channels and forwards. It enforces nothing on chain, and must hold no money.

mod delta;
mod hub;
mod keys;
mod ldk;
mod network;
mod record;
mod saver;
mod standby;

pub use hub::{Hub, Settings};
pub use saver::Journal;
pub use standby::Standby;
