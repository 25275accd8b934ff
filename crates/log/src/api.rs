#![allow(unused_variables, dead_code)]
use crate::*;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// The highest point of the log that a host has seen committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The epoch.
    pub epoch: Epoch,
    /// Its holder.
    pub holder: HolderId,
    /// The last batch.
    pub sequence: Sequence,
}
impl std::fmt::Display for Mark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "batch {} of epoch {}", self.sequence, self.epoch)
    }
}
/// A stop that lasts until an operator clears it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    /// The holder that halted.
    pub by: HolderId,
    /// Why.
    pub reason: String,
}
/// The application's state, built from committed records.
pub trait Replica {
    /// Forgets everything. The records that follow begin at a checkpoint's mark.
    fn reset(&mut self);
    /// Applies the next committed record.
    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError>;
}
/// One process's place in the cluster.
pub struct Member;
impl Member {
    /// Checks the options and reads the mark file. It does not wait for the store.
    pub fn start(options: Options) -> Result<Self, Error> {
        todo!()
    }
    /// A view for other threads.
    pub fn handle(&self) -> Handle {
        todo!()
    }
    /// Blocks as a standby; returns with an epoch won and every committed record applied.
    /// Call it outside any Tokio runtime.
    pub fn follow(self, replica: &mut dyn Replica) -> Result<Log, Error> {
        todo!()
    }
}
/// A view of a member for other threads.
#[derive(Clone)]
pub struct Handle;
impl Handle {
    /// The member's view of the cluster.
    pub fn status(&self) -> Status {
        todo!()
    }
    /// The latest takeovers, oldest first.
    pub fn takeovers(&self) -> Vec<Takeover> {
        todo!()
    }
    /// What to answer to another host's [`OtherHost::report`].
    pub fn report(&self) -> Report {
        todo!()
    }
    /// Says whether this host reaches peers and chain (true at first). An ineligible standby
    /// lets an eligible one go first; an ineligible holder hands over to an eligible standby.
    pub fn set_eligible(&self, eligible: bool) {
        todo!()
    }
}
/// The mark at which a checkpoint began.
pub struct Checkpoint;
/// The holder's side of the log.
#[derive(Clone)]
pub struct Log;
impl Log {
    /// The epoch held.
    pub fn epoch(&self) -> Epoch {
        todo!()
    }
    /// False if no running instance saw the log being written, so that every disk may be old.
    pub fn memory_survived(&self) -> bool {
        todo!()
    }
    /// Adds one atomic record. Never blocks.
    pub fn append(&self, record: &[u8]) -> Position {
        todo!()
    }
    /// Commits now what was appended.
    pub fn hurry(&self) {
        todo!()
    }
    /// The position of the last append.
    pub fn tail(&self) -> Position {
        todo!()
    }
    /// Whether to stop taking in work. The gate's subscribers are woken when it ends.
    pub fn is_congested(&self) -> bool {
        todo!()
    }
    /// Whether the log has grown enough for a checkpoint.
    pub fn wants_checkpoint(&self) -> bool {
        todo!()
    }
    /// Marks the point from which a later load may start.
    pub fn begin_checkpoint(&self) -> Checkpoint {
        todo!()
    }
    /// Says that an image of everything was appended since the mark.
    pub fn finish_checkpoint(&self, checkpoint: Checkpoint, image_bytes: u64) {
        todo!()
    }
    /// The gate.
    pub fn gate(&self) -> Gate {
        todo!()
    }
    /// Parks, then releases the lease. Returns at once.
    pub fn hand_over(&self, cause: Cause, to: Option<&str>) {
        todo!()
    }
    /// Parks, and stops the cluster until an operator clears the halt.
    pub fn halt(&self, reason: &str) {
        todo!()
    }
    /// Blocks until the epoch is over. The process must then exit.
    pub fn wait_ended(&self) -> Ended {
        todo!()
    }
}
/// A parent's warm connection to the store. Use it outside any Tokio runtime.
pub struct Releaser;
impl Releaser {
    /// Starts connecting, and does not wait for the store.
    pub fn connect(store: &StoreOptions) -> Result<Self, Error> {
        todo!()
    }
    /// Releases the lease if `holder`, a child that was reaped, has it. Says whether it had.
    pub fn release_dead(&self, holder: HolderId) -> Result<bool, Error> {
        todo!()
    }
}
/// Clears every halt that the store records, and returns them.
pub fn clear_halts(store: &StoreOptions) -> Result<Vec<Halt>, Error> {
    todo!()
}
/// What an [`Observer`] sees, in the log's order.
#[derive(Clone, Debug)]
pub enum Observed {
    /// Forget all records: those that follow begin at a checkpoint's mark.
    Reset,
    /// A committed record.
    Record {
        /// The epoch that wrote it.
        epoch: Epoch,
        /// The batch that completed it.
        sequence: Sequence,
        /// Its bytes.
        bytes: Vec<u8>,
    },
    /// A committed head, after the records that it covers.
    Head(Head),
}
/// A read-only tail of the log, on a thread of its own.
pub struct Observer;
impl Observer {
    /// Runs `sink` for all that is and will be committed, with the time at which it was seen,
    /// until the observer is dropped.
    pub fn start(
        store: &StoreOptions,
        sink: impl FnMut(Instant, Observed) + Send + 'static,
    ) -> Result<Self, Error> {
        todo!()
    }
    /// The head by a linearizable read, from the first member that answers.
    pub fn read_head(&self, timeout: Duration) -> Result<Option<Head>, Error> {
        todo!()
    }
    /// The takeovers seen, oldest first.
    pub fn takeovers(&self) -> Vec<Takeover> {
        todo!()
    }
}
