//! Threads for queries of the history, which may take minutes.

use std::sync::Arc;

use picket_history::Caller;
use tokio::sync::Semaphore;

use crate::Failure;

/// Runs a few queries at a time. The others wait in order, and hold no thread.
pub struct QueryLane(Arc<Semaphore>);

impl QueryLane {
    /// One with that many threads.
    pub fn new(threads: usize) -> Self {
        Self(Arc::new(Semaphore::new(threads)))
    }

    /// Runs `query`, which must change nothing. It stops at its next segment if this future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        query: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let place = self.0.clone().acquire_owned().await.expect("a lane is never closed");
        let caller = Caller::default();
        let interest = caller.interest();
        let work = picket_suspects::on_behalf(move || (interest.serve(query), place).0);
        let answer = tokio::task::spawn_blocking(work).await;
        answer.unwrap_or(Err(Failure::Uncommitted))
    }
}
