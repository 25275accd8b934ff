//! What became of HTLCs, on its way from the workers to operators.

mod readers;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::Mutex;
use picket_api::books::Observed;
use picket_history::Failures;
use picket_log::Position;
use picket_router::{Directory, HtlcEvent, Untold};
use tokio::sync::broadcast;

pub use self::readers::Readers;

/// How many rounds of events a subscriber may fall behind by.
const BACKLOG_ROUNDS: usize = 256;

pub struct Feed {
    /// Each turn's events, with the record that they follow from. Workers stop reading from their
    /// peers while the log does not commit, which bounds this.
    pub uncommitted: Mutex<Vec<(Position, Vec<HtlcEvent>)>>,
    pub failures: Mutex<Failures>,
    pub subscribers: broadcast::Sender<Arc<[Observed]>>,
    /// Held while a round goes out or a reader joins, so that each reader gets each event once.
    pub readers: Mutex<Readers>,
}

impl Default for Feed {
    fn default() -> Self {
        let subscribers = broadcast::Sender::new(BACKLOG_ROUNDS);
        let (uncommitted, failures, readers) = Default::default();
        Self { uncommitted, failures, subscribers, readers }
    }
}

impl Feed {
    /// Goes on from the events that the predecessor's readers were not handed.
    pub fn take_over(&self, untold: Untold, directory: &Directory) {
        let readers = Readers::inherit(untold, Instant::now());
        directory.logs_events.store(readers.are_noted(), SeqCst);
        *self.readers.lock() = readers;
    }
}
