//! BOLT 5 for anchor channels, with no I/O and no clock.

mod link;

pub use link::{CloseKind, Feerates, Finding, Progress, ToChain, View, Watch};
