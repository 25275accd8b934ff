//! Lets any number of callers share one question to another process.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const APART: Duration = Duration::from_millis(25);

/// The latest answer, and when it was asked for.
pub struct Pooled<T>(Arc<Mutex<Option<(T, Instant)>>>);

impl<T> Default for Pooled<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + 'static> Pooled<T> {
    /// An answer that was asked for at most `age` before this call. Questions go one at a time, and
    /// each is finished even if its caller hangs up, which keeps its connections open.
    pub async fn get(&self, age: Duration, ask: impl Future<Output = T> + Send + 'static) -> T {
        let came = Instant::now();
        let mut slot = self.0.clone().lock_owned().await;
        match &*slot {
            Some((answer, asked)) if *asked + age >= came => return answer.clone(),
            Some((_, asked)) => sleep_until(*asked + APART).await,
            None => {}
        }
        let asking = tokio::spawn(async move {
            let asked = Instant::now();
            slot.insert((ask.await, asked)).0.clone()
        });
        match asking.await {
            Ok(answer) => answer,
            // The runtime is shutting down, and ends this task too.
            Err(_) => std::future::pending().await,
        }
    }
}
