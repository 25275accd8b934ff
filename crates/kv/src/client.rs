//! Many requests at a time to one member, over one connection that is kept up.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::link::{self, Protocol, Reader, Writer};
use crate::{
    Endpoint, LARGEST_ANSWER_BYTES, LARGEST_TXN_BYTES, Pair, Request, Response, Revision,
    Whereabouts,
};

/// What a member's client port speaks: [`Ask`] one way, and [`Reply`] the other.
pub const CLIENT_PROTOCOL: Protocol = Protocol {
    name: *b"pkt-kv ",
    version: 1,
    // An answer may pass its limit by one item, and each item's encoding adds a little.
    largest_frame_bytes: 2 * (LARGEST_ANSWER_BYTES + LARGEST_TXN_BYTES),
};

/// So many requests may wait to be sent, and so many more for their answers.
const MOST_REQUESTS: usize = 1_024;
const QUEUED_CHANGES: usize = 16;
const FLUSH_FROM_BYTES: usize = 64 << 10;
/// The pause before connecting again if a request waits,
const RETRY_AFTER: Duration = Duration::from_millis(10);
/// and if none does.
const IDLE_RETRY_AFTER: Duration = Duration::from_millis(250);

/// A client's frame.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ask {
    /// What its replies must carry.
    pub id: u64,
    /// What it asks.
    pub request: Request,
}

/// A member's frame. Replies may come in any order, but those of one watch keep theirs.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// The id of the [`Ask`].
    pub id: u64,
    /// What came of it.
    pub response: Response,
}

/// A request got no response. A write may still be committed, now or later.
#[derive(Clone, Debug, thiserror::Error)]
#[error("no answer from {member}: {problem}")]
pub struct Unanswered {
    member: Endpoint,
    problem: String,
}

/// A connection to one member. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Client {
    member: Whereabouts,
    jobs: mpsc::Sender<Job>,
    next_id: Arc<AtomicU64>,
}

/// The puts to a range of keys. While it is not read, the connection's other answers wait too.
pub struct Watch {
    client: Client,
    id: u64,
    responses: mpsc::Receiver<Result<Response, String>>,
}

type Caller = mpsc::Sender<Result<Response, String>>;

enum Job {
    Ask(Ask, Caller),
    EndWatch(u64),
}

impl Client {
    /// Starts connecting, on the current Tokio runtime, and connects again after each failure.
    pub fn new(member: impl Into<Whereabouts>, tls: Arc<ClientConfig>) -> Self {
        let (jobs, queue) = mpsc::channel(MOST_REQUESTS);
        let member = member.into();
        tokio::spawn(keep_connected(member.clone(), tls, queue));
        Self { member, jobs, next_id: Arc::default() }
    }

    /// Queues `request` now, so that requests are sent in the order of these calls.
    ///
    /// The future fails as soon as the connection does. A member that is frozen or has no quorum may
    /// never answer, so give it a time limit. A request whose future is dropped may not be sent.
    pub fn call(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Response, Unanswered>> + Send + use<> {
        let (member, (_, mut responses)) = (self.member.clone(), self.queue(request, 1));
        async move {
            let response = responses.recv().await;
            let response = response.unwrap_or_else(|| Err("too many requests are waiting".into()));
            response.map_err(|problem| Unanswered { member: member.now(), problem })
        }
    }

    /// Watches `range` from a revision on, in place of this connection's earlier watch.
    pub fn watch(&self, range: Range<String>, after: Revision) -> Watch {
        let (id, responses) = self.queue(Request::Watch { range, after }, QUEUED_CHANGES);
        Watch { client: self.clone(), id, responses }
    }

    fn queue(
        &self,
        request: Request,
        capacity: usize,
    ) -> (u64, mpsc::Receiver<Result<Response, String>>) {
        let id = self.next_id.fetch_add(1, Relaxed);
        let (caller, responses) = mpsc::channel(capacity);
        // A full queue drops `caller`, which ends `responses`.
        _ = self.jobs.try_send(Job::Ask(Ask { id, request }, caller));
        (id, responses)
    }
}

impl Watch {
    /// The next puts, or `None` once the watch has ended. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<Pair>> {
        let Ok(Response::Changed(pairs)) = self.responses.recv().await? else { return None };
        Some(pairs)
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        _ = self.client.jobs.try_send(Job::EndWatch(self.id));
    }
}

async fn keep_connected(
    member: Whereabouts,
    tls: Arc<ClientConfig>,
    mut queue: mpsc::Receiver<Job>,
) {
    let mut first = None;
    loop {
        let callers = Mutex::default();
        let conversation = async {
            let called = member.now();
            let (reader, writer) =
                link::connect(called.clone(), tls.clone(), CLIENT_PROTOCOL).await?;
            tokio::select! {
                sent = send(writer, &mut first, &mut queue, &callers) => sent,
                Err(error) = receive(reader, &callers) => Err(error),
                () = moved(&member, &called) => Err(io::Error::other("the member has moved")),
            }
        };
        let Err(error) = conversation.await else { return };
        let unsent = first.take().into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok()));
        let unsent = unsent.filter_map(|job| match job {
            Job::Ask(_, caller) => Some(caller),
            Job::EndWatch(_) => None,
        });
        for caller in callers.into_inner().into_values().chain(unsent) {
            _ = caller.try_send(Err(error.to_string()));
        }
        sleep(RETRY_AFTER).await;
        match timeout(IDLE_RETRY_AFTER, queue.recv()).await {
            Ok(None) => return,
            job => first = job.ok().flatten(),
        }
    }
}

/// The kernel of a frozen machine would keep its connection up after it has been replaced.
async fn moved(member: &Whereabouts, called: &Endpoint) {
    while member.now() == *called {
        sleep(IDLE_RETRY_AFTER).await;
    }
}

/// Returns when the last client is gone.
async fn send(
    mut writer: Writer,
    first: &mut Option<Job>,
    queue: &mut mpsc::Receiver<Job>,
    callers: &Mutex<HashMap<u64, Caller>>,
) -> io::Result<()> {
    let mut watch = None;
    loop {
        let job = match first.take() {
            None => queue.recv().await,
            first => first,
        };
        match job {
            None => return Ok(()),
            Some(Job::Ask(ask, caller)) => {
                let mut callers = callers.lock();
                if callers.len() >= MOST_REQUESTS {
                    callers.retain(|_, caller| !caller.is_closed());
                }
                if matches!(&ask.request, Request::Write(txn) if txn.size_bytes() > LARGEST_TXN_BYTES)
                {
                    _ = caller.try_send(Ok(Response::TooLarge));
                } else if callers.len() < MOST_REQUESTS && !caller.is_closed() {
                    if matches!(ask.request, Request::Watch { .. }) {
                        watch.replace(ask.id).map(|earlier| callers.remove(&earlier));
                    }
                    callers.insert(ask.id, caller);
                    writer.feed(&ask)?;
                }
            }
            Some(Job::EndWatch(id)) => {
                if watch.take_if(|watch| *watch == id).is_some() {
                    callers.lock().remove(&id);
                    writer.feed(&Ask { id, request: Request::Unwatch })?;
                }
            }
        }
        if queue.is_empty() || writer.fed_bytes() >= FLUSH_FROM_BYTES {
            writer.flush().await?;
        }
    }
}

async fn receive(
    mut reader: Reader,
    callers: &Mutex<HashMap<u64, Caller>>,
) -> io::Result<Infallible> {
    loop {
        let Reply { id, response } = reader.receive().await?;
        let caller = match response {
            Response::Changed(_) => callers.lock().get(&id).cloned(),
            _ => callers.lock().remove(&id),
        };
        if let Some(caller) = caller {
            _ = caller.send(Ok(response)).await;
        }
    }
}
