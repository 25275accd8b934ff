//! Splices: with LDK as the peer, and between two of our own channels for what LDK cannot do.

mod pair;
mod quiescence;
mod random;
mod refusals;
mod replacements;
pub mod wallet;
mod with_ldk;

const STFU: u16 = 2;
const ADD_INPUT: u16 = 66;
const ADD_OUTPUT: u16 = 67;
const COMPLETE: u16 = 70;
const SIGNATURES: u16 = 71;
const INIT_RBF: u16 = 72;
const ABORT: u16 = 74;
const LOCKED: u16 = 77;
const INIT: u16 = 80;
const START_BATCH: u16 = 127;
