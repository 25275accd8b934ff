//! How much a peer may add to the log with input that changes no channel, and have it keep.
//!
//! Beyond it the session is offered to no successor for a while, which costs only that peer.

use std::time::Instant;

/// It fits a channel's every slot, offered at once.
const MOST_BYTES: usize = 1 << 20;
const BYTES_PER_SECOND: f64 = 16_384.0;
/// An update that is signed pays for its note, and for the frame that it came in.
const BYTES_PER_EFFECT: usize = 4 << 10;
/// What any record of a session takes, and what its keys and features add.
const PLACE_BYTES: usize = 40;
const SAVED_BYTES: usize = 300;

/// The log keeps so much of one session's output, and as much of its notes and half a frame.
const LEAST_ROOM_BYTES: usize = 16 << 10;
const MOST_ROOM_BYTES: usize = 2 << 20;

/// The room of one session, while the `others` have so much of what `all` may have. Half of that is
/// kept for sessions that need little.
pub fn room(all_bytes: usize, others_bytes: usize) -> usize {
    let share = (all_bytes / 2).saturating_sub(others_bytes) / 8;
    if others_bytes < all_bytes { share.clamp(LEAST_ROOM_BYTES, MOST_ROOM_BYTES) } else { 0 }
}

/// It is the peer's, and lasts through its connections.
pub struct Allowance {
    bytes: usize,
    earned_at: Instant,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { bytes: MOST_BYTES, earned_at: Instant::now() }
    }
}

impl Allowance {
    /// For the time since the last call, and for so many `effects` on channels.
    pub fn earn(&mut self, now: Instant, effects: usize) {
        let waited = now - std::mem::replace(&mut self.earned_at, now);
        let earned =
            (waited.as_secs_f64() * BYTES_PER_SECOND) as usize + effects * BYTES_PER_EFFECT;
        self.bytes = MOST_BYTES.min(self.bytes + earned);
    }

    /// For a record with so many `bytes` of the peer's making. `None` if too little is left.
    pub fn spend(&mut self, bytes: usize, has_saved: bool) -> Option<()> {
        let saved_bytes = if has_saved { SAVED_BYTES } else { 0 };
        self.bytes = self.bytes.checked_sub(bytes + PLACE_BYTES + saved_bytes)?;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_sessions_that_fill_their_room_keep_about_what_all_may() {
        for all_bytes in [1 << 20, 64 << 20] {
            let kept_bytes = (0..10_000).fold(0, |sum, _| sum + 2 * room(all_bytes, sum));
            assert!((all_bytes..=all_bytes + 2 * LEAST_ROOM_BYTES).contains(&kept_bytes));
        }
    }
}
