//! How fast onion messages are read. The worker drops most of a flood, but reading one takes time,
//! and each read of a resting session is logged. So TCP holds a flood back.

/// What each connection may send between two sweeps: more than the worker passes on.
const OWN_BYTES: usize = 64 << 10;
/// What a worker's kept peers share beyond that. An honest peer may pass another's flood on, and
/// its HTLCs should not wait behind it.
const SHARED_BYTES: usize = 2 << 20;
/// A shorter message counts as this long.
const LEAST_BYTES: usize = 1 << 10;
const ONION_MESSAGE: [u8; 2] = 513_u16.to_be_bytes();

/// The onion messages that have been read since the last sweep.
#[derive(Default)]
pub struct Flood {
    bytes: usize,
}

impl Flood {
    /// Counts `message` against a connection, or against what it may share with others.
    pub fn count(&mut self, message: &[u8], shared: Option<&mut Flood>) {
        if message.starts_with(&ONION_MESSAGE) {
            let bytes = message.len().max(LEAST_BYTES);
            let shared =
                shared.filter(|it| self.bytes + bytes > OWN_BYTES && it.bytes < SHARED_BYTES);
            shared.unwrap_or(self).bytes += bytes;
        }
    }

    /// Whether the connection is not to be read until the next sweep.
    pub fn is_over_limit(&self) -> bool {
        self.bytes > OWN_BYTES
    }
}
