//! The health port of a host that cannot unseal its seed, and so has no instance.

use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use picket_config::{Config, HostId, Service};
use tokio::runtime::{Builder, Runtime};

use super::{METRICS_TYPE, metrics, port, typed};
use crate::instance::Instance;

const ROLE: &str = "sealed";
const REASON: &str = "this host cannot unseal its seed; its log says why";
const LIVE_PATH: &str = "/health/live";

/// Why `host` has no instance, if its health port says that it is sealed.
pub async fn sealed_reason(instance: &Instance, host: HostId, within: Duration) -> Option<String> {
    let address = instance.config.address(host, Service::Health);
    let answer = instance.mesh.get_plain(address, LIVE_PATH, within).await.ok()?;
    let answer: serde_json::Value = serde_json::from_slice(&answer).ok()?;
    (answer["role"] == ROLE).then(|| REASON.into())
}

/// Says `sealed` until it is dropped.
pub struct SealedHealth {
    _runtime: Runtime,
}

impl SealedHealth {
    /// Listens on this host's health port.
    pub fn serve(config: &Config) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let say = |code| {
            get(async move || (code, Json(serde_json::json!({ "role": ROLE, "reason": REASON }))))
        };
        let routes = Router::new()
            .route("/metrics", get(async || typed(METRICS_TYPE, metrics::render_sealed())))
            // A restart would not help.
            .route(LIVE_PATH, say(StatusCode::OK))
            .fallback(say(StatusCode::SERVICE_UNAVAILABLE));
        let entered = runtime.enter();
        runtime.spawn(picket_mesh::listener::serve(config.listen(Service::Health), port(routes))?);
        drop(entered);
        Ok(Self { _runtime: runtime })
    }
}
