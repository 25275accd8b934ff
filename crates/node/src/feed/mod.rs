//! What became of HTLCs, on its way from the workers to operators.

mod readers;

use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::Mutex;
use picket_history::Failures;
use picket_log::Position;
use picket_router::{Directory, HtlcEvent, Untold};

pub use self::readers::Readers;

#[derive(Default)]
pub struct Feed {
    /// Each turn's events, with the record that they follow from. Workers stop reading from their
    /// peers while the log does not commit, which bounds this.
    pub uncommitted: Mutex<Vec<(Position, Vec<HtlcEvent>)>>,
    pub failures: Mutex<Failures>,
    /// Held while a round goes out or a reader joins, so that each reader gets each event once.
    pub readers: Mutex<Readers>,
}

impl Feed {
    /// Goes on from the events that the predecessor's readers were not handed.
    pub fn take_over(&self, untold: Untold, directory: &Directory) {
        let readers = Readers::inherit(untold, Instant::now());
        directory.logs_events.store(readers.are_noted(), SeqCst);
        *self.readers.lock() = readers;
    }
}
