//! What this instance answers when the other hosts ask.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Json, Router};
use picket_config::Service;
use picket_mesh::StatusCode;
use tokio_util::io::ReaderStream;

use super::{conditions, graph, succession, trials};
use crate::instance::Instance;
use crate::{errands, health};

/// Starts answering the other hosts.
pub fn serve(instance: &Arc<Instance>) -> Result<()> {
    type Shared = State<Arc<Instance>>;
    let routes = Router::new()
        .route("/report", get(async |State(node): Shared| Json(succession::report(&node))))
        .route("/seen", get(async |State(node): Shared| Json(succession::seen(&node))))
        .route("/condition", get(async |State(node): Shared| Json(conditions::own(&node))))
        .route(
            "/cpu-trial",
            get(async |State(node): Shared| {
                Json(tokio::task::block_in_place(|| health::cpu_trial(node.config.node.workers())))
            }),
        )
        .route(
            "/failures/{epoch}/{number}",
            get(async |State(node): Shared, Path(last)| {
                tokio::task::block_in_place(|| super::feed::failures_after(&node, last))
            }),
        )
        .route("/ballast", get(async || &trials::BALLAST[..]))
        .route("/hearing", get(async |State(node): Shared| Json(trials::hear(node).await)))
        .route(
            "/link-trial",
            get(async |State(node): Shared| Json(trials::time_ballast(&node).await)),
        )
        .route("/network", get(async |State(node): Shared| Json(node.config.network.name())))
        .route(crate::importing::KEYS_PATH, get(async |State(node): Shared| Json(node.moving.keys)))
        .route(super::risks::PATH, get(async |State(node): Shared| Json(super::risks::own(&node))))
        .route(
            super::shared::CHOICES_PATH,
            get(async |State(node): Shared| Json(super::shared::loaded_choices(&node))),
        )
        .route("/files", get(async |State(node): Shared| Json(node.shared.from_files.clone())))
        .route(
            "/graph/stamp",
            get(async |State(node): Shared| {
                Json(tokio::task::block_in_place(|| graph::file(&node.config).stamp()))
            }),
        )
        .route(
            "/graph",
            get(async |State(node): Shared| {
                let file = tokio::fs::File::open(graph::file(&node.config).0).await;
                let file =
                    file.map(|it| Body::from_stream(ReaderStream::with_capacity(it, 1 << 16)));
                file.map_err(|error| (StatusCode::NOT_FOUND, error.to_string()))
            }),
        )
        .route("/clock", get(async || Json(picket_history::clock::own_unix_ms())))
        .route("/history", get(async |State(node): Shared| Json(node.history.archive.held())))
        .route(
            "/history/{number}",
            get(async |State(node): Shared, Path(number)| {
                history_file(move || node.history.archive.file(number)).await
            }),
        )
        .route(
            "/runs/{name}/{start}/{end}",
            get(async |State(node): Shared, Path::<(String, _, _)>((name, start, end))| {
                history_file(move || node.history.archive.shelf().serve(&name, start..end)).await
            }),
        )
        .route(
            "/runs/flawed",
            get(async |State(node): Shared| Json(node.history.archive.shelf().flawed())),
        )
        .route(
            "/unlisted/{first}/{last}",
            get(async |State(node): Shared, Path((first, last))| {
                let list = || node.history.archive.unlisted(&node.history.snapshot(), first, last);
                Json(tokio::task::block_in_place(list))
            }),
        )
        .route(
            "/foreign/{name}",
            get(async |State(node): Shared, Path::<String>(name)| {
                history_file(move || node.history.archive.foreign_segment(&name)).await
            }),
        )
        .route(
            "/history/{number}/hash",
            get(async |State(node): Shared, Path(number)| {
                Json(tokio::task::block_in_place(|| node.history.archive.recorded_hash(number)))
            }),
        )
        .merge(super::archiving::routes())
        .merge(super::folding::routes())
        .with_state(instance.clone())
        .merge(errands::routes(instance.config.keys()?))
        .merge(instance.api.mesh_routes());
    let config = &instance.config;
    let _context = instance.runtime.enter();
    tokio::spawn(picket_mesh::serve(config.listen(Service::NodeMesh), &config.tls()?, routes)?);
    Ok(())
}

async fn history_file(
    read: impl FnOnce() -> io::Result<Vec<u8>> + Send + 'static,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let file = tokio::task::spawn_blocking(read).await.unwrap_or_else(|error| Err(error.into()));
    file.map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => (StatusCode::NOT_FOUND, error.to_string()),
        _ => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    })
}
