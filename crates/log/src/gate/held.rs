//! Nothing derived from an update leaves before that update is committed.

use std::fmt;
use std::ops::Deref;

use picket_sabotage::sabotaged;

use super::{Gate, GateState};
use crate::Position;

/// Output that waits for a position of the log. Only [`Gate::release`] gives it back.
pub struct Held<T> {
    position: Position,
    output: T,
}

impl<T> Held<T> {
    /// Holds `output` until everything up to `position` is committed.
    ///
    /// Too early a position lets a signature out that a successor does not know, and the peer
    /// can then take the channel's funds. [`Log::tail`](crate::Log::tail) is always safe.
    pub fn new(position: Position, output: T) -> Self {
        Self { position, output }
    }

    /// The position that this output waits for.
    pub fn position(&self) -> Position {
        self.position
    }
}

impl<T: AsRef<[u8]>> Held<T> {
    /// The size of the output, for bounding queues.
    pub fn size_bytes(&self) -> usize {
        self.output.as_ref().len()
    }
}

impl<T> fmt::Debug for Held<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Held({})", self.position)
    }
}

/// Output whose update is committed. Each write of it to a socket still needs a
/// [`Pass`](super::Pass).
#[derive(Debug)]
pub struct Released<T>(T);

impl<T> Released<T> {
    /// The output.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Released<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl Gate {
    /// Gives the output back if its position is committed and the gate is open.
    pub fn release<T>(&self, held: Held<T>) -> Result<Released<T>, Held<T>> {
        let committed = held.position <= self.committed() || sabotaged("release_before_commit");
        if committed && self.state() == GateState::Open {
            Ok(Released(held.output))
        } else {
            Err(held)
        }
    }
}
