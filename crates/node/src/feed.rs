//! What became of HTLCs, on its way from the workers to operators.

use std::sync::Arc;

use parking_lot::Mutex;
use picket_api::books::Observed;
use picket_history::Failures;
use picket_log::Position;
use picket_router::HtlcEvent;
use tokio::sync::broadcast;

/// How many rounds of events a subscriber may fall behind by.
const BACKLOG_ROUNDS: usize = 256;

pub struct Feed {
    /// Each turn's events, with the record that they follow from. Workers stop reading from their
    /// peers while the log does not commit, which bounds this.
    pub uncommitted: Mutex<Vec<(Position, Vec<HtlcEvent>)>>,
    pub failures: Mutex<Failures>,
    pub subscribers: broadcast::Sender<Arc<[Observed]>>,
}

impl Default for Feed {
    fn default() -> Self {
        let subscribers = broadcast::Sender::new(BACKLOG_ROUNDS);
        Self { uncommitted: Mutex::default(), failures: Mutex::default(), subscribers }
    }
}
