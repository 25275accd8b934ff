//! What runs on top of the log: a node, and the peers that would notice its mistakes.

mod blinded;
mod counters;
mod own;
mod payment;
mod payments;
mod peer;
mod siblings;
mod splices;
mod streams;

pub use self::counters::Counters;
pub use self::payments::Payments;
use picket_log::{Checkpoint, Extent, Log};

use crate::audit::Audit;
use crate::links::{LinkId, Resumption};
use crate::process::Io;
use crate::schedule::Schedule;

pub const PEERS: usize = 3;

/// What one end of a connection sees.
pub enum Input {
    Connected,
    Message(Vec<u8>),
    Disconnected,
}

/// The value itself is the peers. An `Err` describes a broken promise.
pub trait App: Sized {
    /// What the log's records build.
    type State: Default;
    /// The active instance's memory.
    type Node;

    /// Batch sizes to choose from. The small ones split most records.
    const BATCH_BYTES: &[usize];
    /// The longest time between two pieces of work.
    const LOAD_GAP_MS: u64;

    fn new(schedule: &mut Schedule) -> Self;

    fn apply(state: &mut Self::State, record: &[u8]);

    fn apply_kept(state: &mut Self::State, record: &[u8]);

    /// Whether `state` lacks what a peer has proved.
    fn lacks(_state: &Self::State, _evidence: &[u8]) -> bool {
        true
    }

    /// Equal for equal states.
    fn summary(state: &Self::State) -> Vec<u8>;

    fn take_over(&self, state: Self::State, log: &Log, schedule: &mut Schedule) -> Self::Node;

    /// The connections that the node has taken over.
    fn inherited(_node: &mut Self::Node) -> Vec<(usize, Resumption)> {
        Vec::new()
    }

    fn node_handle(node: &mut Self::Node, peer: usize, link: LinkId, input: Input);

    /// Does some of the node's work, and says whether more is left.
    fn node_turn(node: &mut Self::Node, io: &mut Io<Self>) -> Result<bool, String>;

    fn begin_checkpoint(
        node: &mut Self::Node,
        extent: Extent,
        log: &Log,
        audit: &mut Audit<Self>,
    ) -> Checkpoint;

    /// Appends some images, and says whether the checkpoint is complete.
    fn continue_checkpoint(node: &mut Self::Node, io: &mut Io<Self>) -> bool;

    /// Has some peer start a piece of work, and returns it with what it sends.
    fn add_load(&mut self, schedule: &mut Schedule) -> (usize, Vec<Vec<u8>>);

    /// Returns the peer's replies.
    fn peer_handle(
        &mut self,
        peer: usize,
        input: Input,
        schedule: &mut Schedule,
    ) -> Result<Vec<Vec<u8>>, String>;

    /// Whether all work is done, and the peers agree with the committed state.
    fn check_finished(&self, committed: &Self::State) -> Result<(), String>;
}
