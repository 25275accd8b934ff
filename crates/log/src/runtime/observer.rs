//! Reading the log from outside the cluster.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_kv::Client;
use tokio::sync::oneshot;

use super::client::{connect, read_head};
use super::driver::Driver;
use crate::protocol::{Outbox, Tail};
use crate::{Error, Head, Observed, StoreOptions, Takeover, Takeovers, Time};

/// A read-only tail of the log, on a thread of its own. It never writes, and it turns to another
/// member when its own stalls.
pub struct Observer {
    clients: Vec<Client>,
    runtime: tokio::runtime::Handle,
    takeovers: Arc<Mutex<Takeovers>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Observer {
    /// Runs `sink` for all that is and will be committed, with the time at which it was seen,
    /// until the observer is dropped. A log that cannot be read ends it: `sink` is dropped.
    pub fn start(
        store: &StoreOptions,
        sink: impl FnMut(Instant, Observed) + Send + 'static,
    ) -> Result<Self, Error> {
        let (runtime, clients) = connect(store)?;
        let tail = Tail::new(&store.cluster, &store.key, clients.len());
        let takeovers = Arc::default();
        let observe = observe(tail, clients.clone(), Arc::clone(&takeovers), sink);
        runtime.spawn(async {
            let Err(error) = observe.await;
            tracing::error!(%error, "cannot observe the log");
        });
        let (stop, stopped) = oneshot::channel();
        let handle = runtime.handle().clone();
        let thread = thread::Builder::new().name("log-observer".into());
        let thread = thread.spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Self { clients, runtime: handle, takeovers, running: Some((stop, thread)) })
    }

    /// The head by a linearizable read, from the first member that answers.
    pub fn read_head(&self, timeout: Duration) -> Result<Option<Head>, Error> {
        self.runtime.block_on(read_head(&self.clients, timeout))
    }

    /// The latest takeovers, oldest first.
    pub fn takeovers(&self) -> Vec<Takeover> {
        self.takeovers.lock().values().cloned().collect()
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}

async fn observe(
    mut tail: Tail,
    clients: Vec<Client>,
    takeovers: Arc<Mutex<Takeovers>>,
    mut sink: impl FnMut(Instant, Observed),
) -> Result<std::convert::Infallible, Error> {
    let (mut driver, mut outbox) = (Driver::new(clients, Vec::new())?, Outbox::default());
    loop {
        tail.advance(Time::now(), &mut outbox);
        while let Some(call) = outbox.pop() {
            driver.make(call);
        }
        let Some((call, answer)) = driver.next().await else { continue };
        let seen = Instant::now();
        tail.handle(Time::now(), call, answer, &mut outbox)?;
        takeovers.lock().clone_from(&tail.description.takeovers);
        tail.observed.drain(..).for_each(|observed| sink(seen, observed));
    }
}
