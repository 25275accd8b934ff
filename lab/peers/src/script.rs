//! A test's say over each message between one peer and the node.

use crate::Message;

/// Which way a message is going.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// LDK has made it, and it has not been sent.
    ToNode,
    /// It has been recorded, and LDK has not seen it.
    FromNode,
}

/// What becomes of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It goes on, with any changes that the script made.
    Pass,
    /// It is lost, and the connection stays.
    Drop,
    /// It waits, with all that follow in its direction, for [`crate::Swarm::resume`]. What waits
    /// is lost with the connection.
    Withhold,
    /// It is lost, and the peer closes the connection after what has passed.
    HangUp,
}

/// Runs on the peer's thread, so it must not wait for the swarm.
pub type Script = Box<dyn FnMut(Direction, &mut Message) -> Verdict + Send>;
