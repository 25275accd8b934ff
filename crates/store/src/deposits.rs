//! An arbiter keeps the history that a host lacks, encrypted, and outside the store's quota.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use picket_config::{Config, MemberConfig, MemberId, Service, kept_free_bytes};
use picket_history::deposit::Vault;
use picket_kv::Endpoint;
use picket_mesh::{Bytes, Client, Error, StatusCode};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::DiskSpace;

const PATH: &str = "/v2/deposits";
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const KEEP_WITHIN: Duration = Duration::from_secs(10);

type Shared = State<Arc<MemberConfig>>;

pub fn router(config: &MemberConfig) -> Router {
    let list = async |State(config): Shared| with_vault(config, |it, _| it.list()).await.map(Json);
    let remove = async |State(config): Shared, Path::<String>(name)| {
        with_vault(config, move |vault, _| vault.remove(&name)).await
    };
    let read = async |State(config): Shared, Path::<(String, _, _)>((name, start, end))| {
        with_vault(config, move |vault, _| vault.read(&name, start..end)).await
    };
    let put = async |State(config): Shared, Path::<(String, u64, u64)>(place), piece: Bytes| {
        let (name, size, offset) = place;
        with_vault(config, move |vault, config| {
            check_room(vault, config, size.saturating_sub(offset))?;
            vault.put(&name, size, offset, &piece)
        })
        .await
    };
    Router::new()
        .route(PATH, get(list))
        .route(&format!("{PATH}/remove/{{name}}"), post(remove))
        .route(&format!("{PATH}/read/{{name}}/{{start}}/{{end}}"), get(read))
        .route(&format!("{PATH}/put/{{name}}/{{size}}/{{offset}}"), post(put))
        .with_state(config.clone().into())
}

/// Deposits stop well before the disk counts as short, which would stop forwards.
fn check_room(vault: &Vault, config: &MemberConfig, bytes: u64) -> io::Result<()> {
    let DiskSpace { free_bytes, total_bytes } = DiskSpace::under(&vault.0)?;
    let kept_bytes = 3 * kept_free_bytes(total_bytes, config.store.quota_mb << 20);
    let is_roomy = free_bytes.saturating_sub(bytes) >= kept_bytes;
    is_roomy.then_some(()).ok_or_else(|| io::Error::other("its disk has no room for more history"))
}

async fn with_vault<T: Send + 'static>(
    config: Arc<MemberConfig>,
    work: impl FnOnce(&Vault, &MemberConfig) -> io::Result<T> + Send + 'static,
) -> Result<T, (StatusCode, String)> {
    // So that a hung disk keeps few threads.
    static TURNS: Semaphore = Semaphore::const_new(4);
    let (turn, vault) = (TURNS.acquire().await, Vault(config.store_dir().join("deposits")));
    let outcome = spawn_blocking(move || (work(&vault, &config), turn).0).await;
    outcome.unwrap_or_else(|panic| Err(panic.into())).map_err(|error| match error.kind() {
        ErrorKind::NotFound => (StatusCode::NOT_FOUND, error.to_string()),
        _ => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    })
}

/// One arbiter's [`Vault`], as a host calls it.
#[derive(Clone)]
pub struct Deposits {
    /// Whose it is.
    pub arbiter: MemberId,
    address: Endpoint,
    client: Client,
}

impl Deposits {
    /// It connects at the first call.
    pub fn new(config: &Config, client: Client, arbiter: MemberId) -> Self {
        Self { arbiter, address: config.member_address(arbiter, Service::StoreMesh), client }
    }

    /// As [`Vault::list`].
    pub async fn list(&self) -> Result<Vec<String>, Error> {
        self.client.get_json(self.address.clone(), PATH, ANSWER_WITHIN).await
    }

    /// As [`Vault::read`].
    pub async fn read(&self, name: &str, Range { start, end }: Range<u64>) -> Result<Bytes, Error> {
        let path = format!("{PATH}/read/{name}/{start}/{end}");
        self.client.get_unless_silent(self.address.clone(), &path, ANSWER_WITHIN).await
    }

    /// As [`Vault::put`]. It is refused if the rest of the file would leave the store too little room.
    pub async fn put(
        &self,
        name: &str,
        size: u64,
        offset: u64,
        piece: Vec<u8>,
    ) -> Result<(), Error> {
        let path = format!("{PATH}/put/{name}/{size}/{offset}");
        self.client.post(self.address.clone(), &path, piece, KEEP_WITHIN).await.map(drop)
    }

    /// As [`Vault::remove`].
    pub async fn remove(&self, name: &str) -> Result<(), Error> {
        let path = format!("{PATH}/remove/{name}");
        self.client.post(self.address.clone(), &path, "", ANSWER_WITHIN).await.map(drop)
    }
}
