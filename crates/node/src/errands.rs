//! The standbys' idle cores do a busy active's curve work, but for its signing.
//!
//! A standby needs no state for it, and no payment fails for one that is slow or gone.
//! `journal/errands.md` has the measurements.

use std::sync::{Arc, Weak};
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::post;
use picket_channel::{Answer, Errand, Keys, Question};
use picket_mesh::{Bytes, StatusCode};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::hosts::Hosts;

/// An errand's encoding may change, so only hosts of one release help each other.
const PATH: &str = concat!("/errands/", env!("CARGO_PKG_VERSION"));
const MOST_WAITING: usize = 8_192;
/// About 8 ms of one core.
const COST_PER_REQUEST: usize = 240;
const FEWEST_REQUESTS: usize = 4;
/// Each request costs the active as much as verifying several signatures.
const GATHER: Duration = Duration::from_millis(2);
/// An answer that comes this soon is worth waiting for, and so are others for a while.
const PROMPT: Duration = Duration::from_millis(30);
const PROMPT_FOR: Duration = Duration::from_millis(30);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Where the active's workers leave errands for the other hosts.
#[derive(Clone)]
pub struct Errands {
    sender: mpsc::Sender<(Instant, Weak<Errand>)>,
    queue: Arc<Queue>,
}

struct Queue {
    waiting: Mutex<mpsc::Receiver<(Instant, Weak<Errand>)>>,
    prompt_until: parking_lot::Mutex<Instant>,
}

impl Errands {
    /// Keeps each of the other hosts busy on all but one of so many `cores`, which is for its store
    /// member. A small host gets more requests than it has cores, since each is on its way for part of the time.
    pub fn start(hosts: &Hosts, cores: usize, runtime: &Handle) -> Self {
        let (sender, receiver) = mpsc::channel(MOST_WAITING);
        let queue =
            Arc::new(Queue { waiting: receiver.into(), prompt_until: Instant::now().into() });
        for other in (0..cores.saturating_sub(1).max(FEWEST_REQUESTS)).flat_map(|_| [0, 1]) {
            runtime.spawn(keep_asking(hosts.clone(), other, queue.clone()));
        }
        Self { sender, queue }
    }

    /// Has these answered, if there is time.
    pub fn offer(&self, errands: Vec<Weak<Errand>>) {
        let now = Instant::now();
        errands.into_iter().for_each(|errand| _ = self.sender.try_send((now, errand)));
    }

    /// Whether a standby is near, and keeps up.
    pub fn are_prompt(&self) -> bool {
        Instant::now() < *self.queue.prompt_until.lock()
    }
}

async fn keep_asking(hosts: Hosts, other: usize, queue: Arc<Queue>) {
    while let Some((since, batch)) = queue.gather().await {
        if batch.is_empty() {
            continue;
        }
        let questions = Vec::from_iter(batch.iter().map(|each| &each.question));
        let request = postcard::to_stdvec(&questions).expect("writing to memory succeeds");
        let response = hosts.post(other, PATH, request).await;
        match response.and_then(|bytes| postcard::from_bytes::<Vec<Answer>>(&bytes).ok()) {
            Some(answers) if answers.len() == batch.len() => {
                batch.iter().zip(answers).for_each(|(errand, answer)| errand.answer(answer));
                if since.elapsed() < PROMPT {
                    *queue.prompt_until.lock() = Instant::now() + PROMPT_FOR;
                }
            }
            _ => sleep(REST_AFTER_FAILURE).await,
        }
    }
}

impl Queue {
    /// One request's worth of those that are still wanted, and when the first was left. `None` once
    /// the workers are gone.
    async fn gather(&self) -> Option<(Instant, Vec<Arc<Errand>>)> {
        let mut waiting = self.waiting.lock().await;
        let first @ (since, _) = waiting.recv().await?;
        if since.elapsed() < GATHER && waiting.len() < COST_PER_REQUEST / 8 {
            sleep(GATHER).await;
        }
        let all = std::iter::once(first).chain(std::iter::from_fn(|| waiting.try_recv().ok()));
        let (mut batch, mut cost) = (Vec::new(), 0);
        for each in all.filter_map(|(_, each)| each.upgrade()) {
            cost += each.question.cost();
            batch.push(each);
            if cost >= COST_PER_REQUEST {
                break;
            }
        }
        Some((since, batch))
    }
}

/// What this host answers when the active asks.
pub fn routes(keys: Keys) -> Router {
    // More threads than cores would only take time from this host's copy of the state.
    let cores = Arc::new(Semaphore::new(available_parallelism().map_or(1, usize::from)));
    let answer = async move |request: Bytes| {
        let questions: Vec<Question> =
            postcard::from_bytes(&request).map_err(|_| StatusCode::BAD_REQUEST)?;
        let work = move || Vec::from_iter(questions.iter().map(|each| each.work_out(&keys)));
        let _core = cores.acquire().await;
        let answers = spawn_blocking(work).await.expect("curve work does not panic");
        Ok::<_, StatusCode>(postcard::to_stdvec(&answers).expect("writing to memory succeeds"))
    };
    Router::new().route(PATH, post(answer))
}
