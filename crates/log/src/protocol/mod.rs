//! The log and the lease as state machines, with no sockets and no clock.
//!
//! A [`Standby`] becomes a [`Holder`]. Whoever drives one sends its [`Call`]s, hands it each
//! [`Answer`], and calls `advance` after every answer, after every wake-up and at least once a
//! [`TICK`]. The runtime's driver does that, and so does the simulation. Calls may be lost, delayed
//! and reordered.

mod batch_size;
mod batcher;
mod calls;
mod description;
mod fence;
mod health;
mod hedge;
mod holder;
mod lease;
mod marks;
mod others;
mod pipeline;
mod probes;
mod proof;
pub(crate) mod queue;
mod reader;
mod room;
mod series;
mod silence;
mod standby;
pub mod stop;
mod stream;
mod tail;
mod trim;
mod whole;

use std::time::Duration;

use picket_format::Level;

pub(crate) use self::calls::Outbox;
pub use self::calls::{Answer, Call, CallId, Pair, Request};
pub(crate) use self::description::Description;
pub use self::fence::Txn;
pub use self::holder::Holder;
pub use self::marks::{Mark, Remembered, continues};
use self::pipeline::DEPTH;
pub use self::proof::Proof;
pub use self::reader::Reader;
pub use self::room::Room;
pub use self::series::Extent;
pub use self::standby::Standby;
pub use self::tail::Observed;
pub(crate) use self::tail::Tail;
pub use self::whole::WholeLog;
use crate::{HolderId, Timings};

/// The longest that a driver may leave a machine without calling `advance`.
pub const TICK: Duration = Duration::from_millis(5);

/// The usual size of a full batch. Behind a backlog or on a slow store it grows.
pub const BATCH_BYTES: usize = 256 << 10;

/// The settings of one instance.
#[derive(Clone)]
pub struct Config {
    /// The cluster's name.
    pub cluster: String,
    /// The secret that seals batches.
    pub key: [u8; 32],
    /// This host's name.
    pub host: String,
    /// This process's id.
    pub holder: HolderId,
    /// How many members the store has. Member 0 is the nearest.
    pub members: usize,
    /// How many other hosts there are.
    pub other_hosts: usize,
    /// The lease's timings.
    pub timings: Timings,
    /// The usual size of a full batch.
    pub batch_bytes: usize,
    /// The format level at which an empty store's log begins.
    pub first_level: Level,
    /// The wall clock. It dates takeovers and decides nothing.
    pub unix_ms: fn() -> u64,
}
