//! Remembers recently parsed points.
//!
//! Each commitment needs three of the peer's keys, and parsing one takes a square root. Keeping
//! them parsed in every channel would cost memory for the idle ones, and time at every load.

use std::cell::RefCell;

use bitcoin::secp256k1::PublicKey;

use crate::Point;

/// About 400 KB for each thread that works on channels.
const SLOTS: usize = 4096;

thread_local! {
    static RECENT: RefCell<Vec<Option<(Point, PublicKey)>>> = RefCell::new(vec![None; SLOTS]);
}

/// The key of one of a channel's basepoints.
pub(crate) fn basepoint(point: &Point) -> PublicKey {
    let slot = usize::from(u16::from_le_bytes([point.0[1], point.0[2]])) % SLOTS;
    RECENT.with_borrow_mut(|recent| match recent[slot] {
        Some((known, key)) if known == *point => key,
        _ => recent[slot].insert((*point, point.key())).1,
    })
}
