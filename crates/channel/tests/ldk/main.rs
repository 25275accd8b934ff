//! Our channel against stock LDK nodes, in memory, one message at a time.
//!
//! A small hub forwards between two LDK nodes. One funded its channel and the hub funded the
//! other, so every test covers both roles.

mod backlogs;
mod bad_messages;
mod close_terms;
mod closing;
mod data_loss;
mod fee_rises;
mod hub;
mod imported;
mod network;
mod payments;
mod peer;
mod random;
mod splices;
mod takeovers;
