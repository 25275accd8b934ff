//! The health port of a host that cannot unseal its seed, and so has no instance.

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use picket_config::{Config, Service};
use tokio::runtime::{Builder, Runtime};

use super::{METRICS_TYPE, metrics, port, typed};

/// Says `sealed` until it is dropped.
pub struct SealedHealth {
    _runtime: Runtime,
}

impl SealedHealth {
    /// Listens on this host's health port.
    pub fn serve(config: &Config) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let reason = "this host cannot unseal its seed; its log says why";
        let say = |code| {
            get(async move || {
                (code, Json(serde_json::json!({ "role": "sealed", "reason": reason })))
            })
        };
        let routes = Router::new()
            .route("/metrics", get(async || typed(METRICS_TYPE, metrics::render_sealed())))
            // A restart would not help.
            .route("/health/live", say(StatusCode::OK))
            .fallback(say(StatusCode::SERVICE_UNAVAILABLE));
        let entered = runtime.enter();
        runtime.spawn(picket_mesh::listener::serve(config.listen(Service::Health), port(routes))?);
        drop(entered);
        Ok(Self { _runtime: runtime })
    }
}
