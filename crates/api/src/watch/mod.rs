//! The health port: endpoints for load balancers, metrics, and the status page.
//!
//! It asks for no token, so it shows no balance, peer or payment, and changes nothing.

mod metrics;

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use picket_log::{Role, Status};

use crate::instance::{Instance, reason, role_name};

type Shared = State<Arc<Instance>>;

pub fn routes(instance: Arc<Instance>) -> Router {
    let file = |kind, text: &'static str| get(async move || typed(kind, text));
    let check = |passes: fn(&Instance, &Status) -> bool| {
        get(async move |State(instance): Shared| health(&instance, passes))
    };
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", file("text/css", include_str!("page.css")))
        .route("/page.js", file("text/javascript; charset=utf-8", include_str!("page.js")))
        .route(
            "/status.json",
            get(async |State(instance): Shared| Json(instance.public_cluster().await)),
        )
        .route("/metrics", get(scrape))
        .route("/health/live", check(|_, _| true))
        .route("/health/ready", check(is_ready))
        .route("/health/active", check(Instance::is_serving))
        .route("/health/standby", check(|instance, s| is_standing_by(s) && is_ready(instance, s)))
        .with_state(instance)
}

fn is_ready(instance: &Instance, status: &Status) -> bool {
    let health = instance.member.health();
    (instance.is_serving(status) || is_standing_by(status))
        && health.trouble.is_none()
        && health.history.is_complete()
}

fn is_standing_by(status: &Status) -> bool {
    status.role == Role::Standby && status.quorum && status.offline.is_none()
}

fn health(instance: &Instance, passes: fn(&Instance, &Status) -> bool) -> Response {
    let status = instance.member.status();
    let code =
        if passes(instance, &status) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let health = instance.member.health();
    let reason = reason(&status, &health).or_else(|| health.history.remarks().next());
    (code, Json(serde_json::json!({ "role": role_name(status.role), "reason": reason })))
        .into_response()
}

async fn scrape(State(instance): Shared) -> Response {
    let status = instance.member.status();
    let (activity, store) = tokio::join!(instance.activity(&status), instance.own_store());
    let text = metrics::render(
        &status,
        &instance.member.health(),
        store.as_ref(),
        instance.member.takeovers().last(),
        activity.as_ref(),
    );
    typed("application/openmetrics-text; version=1.0.0; charset=utf-8", text)
}

fn typed(kind: &'static str, body: impl IntoResponse) -> Response {
    let headers = [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, body).into_response()
}
