//! The health port: endpoints for load balancers, metrics, and the status page.
//!
//! It asks for no token, so it shows no balance, peer or payment, and changes nothing. The API's port
//! serves the page too, over TLS, and there it takes a credential and shows those.

mod metrics;
mod money;
mod sealed;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use picket_config::Service;
use picket_mesh::listener::{Door, Port};

pub use self::sealed::{SealedHealth, sealed_reason};
use crate::dispatch::Dispatcher;
use crate::instance::{Instance, role_name};
use crate::verdict::HealthVerdict;

type Shared = State<Arc<Instance>>;

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn port(router: Router) -> Port {
    Port { tls: None, router, welcomes: Arc::new(|_| Some(0)), door: Door::default() }
}

/// The page's files. It links to the private page at `private_port`, or with none is that page.
fn page(private_port: Option<u16>) -> Router<Arc<Instance>> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    let file = |kind, text: Bytes| get(async move || typed(kind, text));
    let port = private_port.map(|port| port.to_string()).unwrap_or_default();
    let document = include_str!("page.html").replace("PRIVATE_PORT", &port);
    Router::new()
        .route("/", file("text/html; charset=utf-8", document.into()))
        .route("/page.css", file("text/css", include_str!("page.css").into()))
        .route("/page.js", file(SCRIPT, include_str!("page.js").into()))
        .route("/credential.js", file(SCRIPT, include_str!("credential.js").into()))
        .route("/elements.js", file(SCRIPT, include_str!("elements.js").into()))
        .route("/overview.js", file(SCRIPT, include_str!("overview.js").into()))
}

/// The page for the API's port. Callers may reach that who cannot reach the health port, so there
/// even the hosts' status needs a credential.
pub fn private_page(instance: Arc<Instance>, dispatcher: Arc<Dispatcher>) -> Router {
    let for_money = dispatcher.clone();
    let money = move |State(instance): Shared, parts: Parts| async move {
        let text = money::scrape(instance, &for_money, parts).await;
        text.map_or_else(crate::rest::refusal, |text| typed(METRICS_TYPE, text))
    };
    let status = move |State(instance): Shared, mut parts: Parts| async move {
        match dispatcher.admit("/picket.Operator/Status", &mut parts).await {
            Ok(_) => Json(instance.public_cluster().await).into_response(),
            Err(status) => crate::rest::refusal(status),
        }
    };
    page(None).route("/status.json", get(status)).route("/metrics", get(money)).with_state(instance)
}

pub fn routes(instance: Arc<Instance>) -> Router {
    let check = |passes: fn(&HealthVerdict) -> bool| {
        get(async move |State(instance): Shared| {
            let verdict = instance.verdict();
            health(&verdict, passes(&verdict), None)
        })
    };
    page(Some(instance.config.listen(Service::Api).port()))
        .route(
            "/status.json",
            get(async |State(instance): Shared| Json(instance.public_cluster().await)),
        )
        .route("/metrics", get(scrape))
        .route("/health/live", check(|_| true))
        .route("/health/ready", check(HealthVerdict::is_ready))
        .route("/health/active", check(HealthVerdict::may_send))
        .route("/health/standby", get(standby))
        .with_state(instance)
}

/// The runbooks wait for this before they take another host away.
async fn standby(State(instance): Shared) -> Response {
    let member = instance.own_store().await;
    let verdict = instance.verdict();
    let shortfall = verdict.shortfall(member.as_ref());
    let passes = verdict.is_standing_by() && verdict.is_ready() && shortfall.is_none();
    health(&verdict, passes, shortfall)
}

fn health(verdict: &HealthVerdict, passes: bool, remark: Option<String>) -> Response {
    let code = if passes { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let reason = verdict.reason().or_else(|| verdict.health.history.remarks().next()).or(remark);
    (code, Json(serde_json::json!({ "role": role_name(verdict.status.role), "reason": reason })))
        .into_response()
}

async fn scrape(State(instance): Shared) -> Response {
    let verdict = instance.verdict();
    let ((activity, _), store, others_voting, arbiters) = tokio::join!(
        instance.activity(&verdict),
        instance.own_store(),
        instance.others_voting(),
        instance.arbiters()
    );
    let outages = instance.member.outages();
    let takeover = instance.member.takeovers().pop().map(|it| metrics::with_outage(it, &outages));
    let text = metrics::render(
        &verdict,
        store.as_ref(),
        others_voting,
        &arbiters,
        takeover.as_ref(),
        activity.as_ref(),
    );
    typed(METRICS_TYPE, text)
}

fn typed(kind: &'static str, body: impl IntoResponse) -> Response {
    let headers = [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; form-action 'none'"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, body).into_response()
}
