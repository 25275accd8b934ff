//! A member's report and an operator's orders, as JSON between the cluster's hosts.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use picket_config::{Config, HostId, Service};
use picket_consensus::Order;
use picket_mesh::{Client, Error};
use tokio::sync::oneshot;

use crate::Report;
use crate::member::{Event, Events};

/// The supervisors of 0.3.0 answer under `/v1` on the same port.
const REPORT_PATH: &str = "/v2/report";
const ORDER_PATH: &str = "/v2/order";
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

type Shared = State<(Arc<Mutex<Report>>, Events)>;

pub fn router(report: Arc<Mutex<Report>>, events: Events) -> Router {
    Router::new()
        .route(REPORT_PATH, get(async |State((report, _)): Shared| Json(report.lock().clone())))
        .route(ORDER_PATH, post(obey))
        .with_state((report, events))
}

async fn obey(
    State((report, events)): Shared,
    Json(order): Json<Order>,
) -> Result<Json<()>, (StatusCode, &'static str)> {
    // An order must not lie in wait for a state that its giver has not seen.
    if report.lock().status.is_none() {
        return Err((StatusCode::CONFLICT, "this member has not loaded its disk"));
    }
    let (answer, answered) = oneshot::channel();
    _ = events.send(Event::Order(order, answer)).await;
    let outcome = answered.await.unwrap_or(Err("this member is stopping"));
    outcome.map(Json).map_err(|refusal| (StatusCode::CONFLICT, refusal))
}

/// Asks the three members at once. The answers are in host order.
pub async fn reports(config: &Config, client: &Client) -> [Result<Report, Error>; 3] {
    let [a, b, c] = HostId::ALL.map(|host| report_of(config, client, host));
    tokio::join!(a, b, c).into()
}

/// Asks one host's member about itself.
pub async fn report_of(config: &Config, client: &Client, host: HostId) -> Result<Report, Error> {
    client.get_json(config.address(host, Service::StoreMesh), REPORT_PATH, ANSWER_WITHIN).await
}

/// Gives this host's member an order.
pub async fn order(config: &Config, client: &Client, order: Order) -> Result<(), Error> {
    client.post_json(config.listen(Service::StoreMesh), ORDER_PATH, &order, ANSWER_WITHIN).await
}
