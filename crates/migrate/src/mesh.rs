//! What the three hosts tell each other during a migration, over mutual TLS.
//!
//! They use the new store's two ports, which proves that no firewall is in its way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use picket_config::{Config, HostId, Service};
use picket_mesh::{Client, Error, StatusCode};
use serde::{Deserialize, Serialize};

use crate::choice::{Choice, Holding};
use crate::copy::Copy;

pub const PORTS: [Service; 2] = [Service::StoreClient, Service::StorePeer];
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);
const COPY_PATIENCE: Duration = Duration::from_secs(120);
/// A wish must be repeated within this, so that a command that was interrupted starts nothing later.
const WISH_LIFE: Duration = Duration::from_secs(1);

/// Who is waiting for the migration on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wish {
    /// Today's `picket store`, so this host's etcd is down.
    Store,
    /// `picket migrate`.
    Operator,
    /// `picket migrate --accept-data-loss`.
    AcceptsDataLoss,
}

/// How far a host has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Waiting,
    /// Nothing has changed yet. It has read its disk once, and has room for the new store.
    Rehearsed(Holding),
    /// No old release can start on its folder.
    Begun,
    NodeStopped,
    /// Its etcd is stopped, and this is what it left.
    Read(Holding),
    Founded(Choice),
    /// All three are founded on the same copy.
    Agreed,
}

impl Stage {
    pub fn has_begun(&self) -> bool {
        !matches!(self, Stage::Waiting | Stage::Rehearsed(_))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub stage: Stage,
    pub wish: Option<Wish>,
    /// What keeps it from going on.
    pub problem: Option<String>,
}

/// What a host shows the others.
#[derive(Default)]
pub struct Shown {
    pub stage: Stage,
    pub problem: Option<String>,
    pub copy: Option<Arc<Copy>>,
    wishes: BTreeMap<Wish, Instant>,
}

type Shared = State<Arc<Mutex<Shown>>>;

pub fn router(shown: Arc<Mutex<Shown>>) -> Router {
    Router::new()
        .route("/migration", get(status))
        .route("/migration/wish", post(wish))
        .route("/migration/copy/{digest}", get(copy))
        .with_state(shown)
}

async fn status(State(shown): Shared) -> Json<Status> {
    let Shown { stage, problem, wishes, .. } = &*shown.lock();
    let wish = wishes.iter().rfind(|(_, at)| at.elapsed() < WISH_LIFE).map(|(&wish, _)| wish);
    Json(Status { stage: stage.clone(), wish, problem: problem.clone() })
}

async fn wish(State(shown): Shared, Json(wish): Json<Wish>) -> Json<Status> {
    shown.lock().wishes.insert(wish, Instant::now());
    status(State(shown)).await
}

async fn copy(State(shown): Shared, Path(digest): Path<String>) -> Result<Vec<u8>, StatusCode> {
    let copy = shown.lock().copy.clone().filter(|copy| copy.digest == digest);
    let pairs = &copy.ok_or(StatusCode::NOT_FOUND)?.pairs;
    tokio::task::block_in_place(|| postcard::to_stdvec(pairs))
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

/// Calls the hosts.
pub struct Hosts<'a> {
    pub config: &'a Config,
    pub client: Client,
}

impl Hosts<'_> {
    /// In host order.
    pub async fn statuses(&self, port: Service) -> [Result<Status, Error>; 3] {
        let ask = |host| self.config.address(host, port);
        let [a, b, c] =
            HostId::ALL.map(|host| self.client.get_json(ask(host), "/migration", ANSWER_PATIENCE));
        tokio::join!(a, b, c).into()
    }

    /// Tells this host of a wish.
    pub async fn wish(&self, wish: Wish) -> Result<Status, Error> {
        let own = self.config.listen(PORTS[0]);
        self.client.post_json(own, "/migration/wish", &wish, ANSWER_PATIENCE).await
    }

    pub async fn copy(&self, host: HostId, digest: &str) -> Result<BTreeMap<String, Bytes>> {
        let (address, path) =
            (self.config.address(host, PORTS[0]), format!("/migration/copy/{digest}"));
        Ok(postcard::from_bytes(&self.client.get(address, &path, COPY_PATIENCE).await?)?)
    }

    /// Whether another host runs a new member with data, as it may only once all three were founded.
    pub async fn have_moved_on(&self) -> bool {
        let [a, b] = self.config.host.others().map(|host| {
            let report = picket_store::report_of(self.config, &self.client, host);
            tokio::time::timeout(ANSWER_PATIENCE, report)
        });
        let mut reports = <[_; 2]>::from(tokio::join!(a, b)).into_iter().flatten().flatten();
        reports.any(|it| it.is_healthy() || it.status.is_some_and(|it| it.size_bytes > 0))
    }
}
