//! Behind a backlog, the standbys' idle cores verify the peers' signatures that wait in line.
//!
//! Verifying is about half of a backlog's cost. A standby needs no state for it, and no payment
//! waits for one that is slow or gone. `journal/backlog-order.md` has the measurements.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use picket_channel::{Claim, Keys};
use picket_mesh::{Bytes, StatusCode};
use picket_router::Verification;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::hosts::Hosts;

/// A claim's encoding may change, so only hosts of one release help each other.
const PATH: &str = concat!("/verify/", env!("CARGO_PKG_VERSION"));
const MOST_WAITING: usize = 8_192;
/// About 15 ms of one core.
const SIGNATURES_PER_REQUEST: usize = 300;
/// Each request costs the active as much as verifying several signatures.
const GATHER: Duration = Duration::from_millis(4);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);

type Waiting = Mutex<mpsc::Receiver<Weak<Verification>>>;

/// Where the active's workers leave signatures for the other hosts.
#[derive(Clone)]
pub struct Verifiers(mpsc::Sender<Weak<Verification>>);

impl Verifiers {
    /// Keeps each of the other hosts busy on all but one of so many `cores`. That is for its store member.
    pub fn start(hosts: &Hosts, cores: usize, runtime: &Handle) -> Self {
        let (sender, receiver) = mpsc::channel(MOST_WAITING);
        let waiting = Arc::new(Mutex::new(receiver));
        for other in (0..cores.saturating_sub(1).max(1)).flat_map(|_| [0, 1]) {
            runtime.spawn(keep_asking(hosts.clone(), other, waiting.clone()));
        }
        Self(sender)
    }

    /// Has `verification` confirmed, if there is time and its claim is true.
    pub fn offer(&self, verification: Weak<Verification>) {
        let _ = self.0.try_send(verification);
    }
}

async fn keep_asking(hosts: Hosts, other: usize, waiting: Arc<Waiting>) {
    while let Some(batch) = gather(&waiting).await {
        if batch.is_empty() {
            continue;
        }
        let claims = Vec::from_iter(batch.iter().map(|each| each.claim()));
        let request = postcard::to_stdvec(&claims).expect("writing to memory succeeds");
        let answer = hosts.post(other, PATH, request).await;
        match answer.and_then(|bytes| postcard::from_bytes::<Vec<bool>>(&bytes).ok()) {
            Some(verdicts) if verdicts.len() == batch.len() => {
                let confirmed = batch.iter().zip(verdicts).filter(|(_, is_true)| *is_true);
                confirmed.for_each(|(each, _)| each.confirm());
            }
            _ => sleep(REST_AFTER_FAILURE).await,
        }
    }
}

/// One request's worth of those that still wait in line. `None` once the workers are gone.
async fn gather(waiting: &Waiting) -> Option<Vec<Arc<Verification>>> {
    let mut waiting = waiting.lock().await;
    let first = waiting.recv().await?;
    if waiting.len() < SIGNATURES_PER_REQUEST / 8 {
        sleep(GATHER).await;
    }
    let all = std::iter::once(first).chain(std::iter::from_fn(|| waiting.try_recv().ok()));
    let (mut batch, mut signatures) = (Vec::new(), 0);
    for each in all.filter_map(|each| each.upgrade()) {
        signatures += each.claim().signatures();
        batch.push(each);
        if signatures >= SIGNATURES_PER_REQUEST {
            break;
        }
    }
    Some(batch)
}

/// What this host answers when the active asks.
pub fn routes(keys: Keys) -> Router {
    let verify = async move |request: Bytes| {
        let claims: Vec<Claim> =
            postcard::from_bytes(&request).map_err(|_| StatusCode::BAD_REQUEST)?;
        let verify = move || Vec::from_iter(claims.iter().map(|claim| claim.is_true(&keys)));
        let verdicts = spawn_blocking(verify).await.expect("verifying does not panic");
        Ok::<_, StatusCode>(postcard::to_stdvec(&verdicts).expect("writing to memory succeeds"))
    };
    Router::new().route(PATH, post(verify))
}
