//! Proof from outside that this instance's state is old stops it at once, and halts the cluster only
//! if it holds against the latest committed state.
//!
//! The holder may merely have been superseded. If its halt commits, it was not. Otherwise its host
//! keeps the proof to itself, and the next process there compares it with the log.

use serde::{Deserialize, Serialize};

use crate::Halt;

/// A proof that has not been held against the latest state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The halt that follows if it holds.
    pub halt: Halt,
    /// What the latest state must have, in the application's own terms.
    pub evidence: Vec<u8>,
}
