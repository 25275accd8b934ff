//! A member's report and an operator's orders, as JSON between the cluster's machines.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::future::join_all;
use parking_lot::Mutex;
use picket_config::{Config, MemberConfig, MemberId, Service};
use picket_consensus::Order;
use picket_kv::{Address, Change, Endpoint, Seat};
use picket_mesh::{Bytes, Client, Error};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::member::{Event, Events};
use crate::{DiskSpace, Refusal, Report, missing, segments};

const REPORT_PATH: &str = "/v2/report";
const ORDER_PATH: &str = "/v2/order";
const CHANGE_PATH: &str = "/v2/change";
const DIAL_PATH: &str = "/v2/dial";
const SPACE_PATH: &str = "/v2/space";
const CLOCK_PATH: &str = "/v2/clock";
const SEGMENT_PATH: &str = "/v2/segment";
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const DIAL_WITHIN: Duration = Duration::from_secs(2);
/// A segment takes three syncs.
const KEEP_WITHIN: Duration = Duration::from_secs(10);

/// An operator's request for a change of members.
#[derive(Serialize, Deserialize)]
pub struct Wish {
    /// The change.
    pub change: Change,
    /// Whether it only asks if the leader would take it.
    pub is_trial: bool,
}

#[derive(Clone)]
struct Shared {
    config: Arc<MemberConfig>,
    client: Arc<Client>,
    report: Arc<Mutex<Report>>,
    events: Events,
}

pub fn router(
    config: &MemberConfig,
    client: Client,
    report: Arc<Mutex<Report>>,
    events: Events,
) -> Router {
    let report_now = async |State(shared): State<Shared>| Json(shared.report.lock().clone());
    let reach = async |State(shared): State<Shared>, Json(host): Json<MemberId>| {
        Json(
            shared.config.members().contains(host)
                && missing::is_in_reach(&shared.config, host).await,
        )
    };
    Router::new()
        .route(REPORT_PATH, get(report_now))
        .route(SPACE_PATH, get(measure))
        .route(CLOCK_PATH, get(async || Json(picket_history::clock::own_unix_ms())))
        .route(SEGMENT_PATH, post(keep_segment))
        .route(ORDER_PATH, post(obey))
        .route(CHANGE_PATH, post(change))
        .route(DIAL_PATH, post(dial))
        .route(missing::REACH_PATH, post(reach))
        .with_state(Shared { config: config.clone().into(), client: client.into(), report, events })
        .merge(crate::deposits::router(config))
}

async fn measure(State(shared): State<Shared>) -> Result<Json<DiskSpace>, StatusCode> {
    // So that a hung disk keeps only one thread.
    static TURN: Semaphore = Semaphore::const_new(1);
    let turn = TURN.acquire().await;
    let measured = spawn_blocking(move || (DiskSpace::under(&shared.config.store_dir()), turn).0);
    measured.await.ok().and_then(Result::ok).map(Json).ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

async fn keep_segment(
    State(shared): State<Shared>,
    parcel: Bytes,
) -> Result<(), (StatusCode, String)> {
    // Likewise.
    static TURN: Semaphore = Semaphore::const_new(1);
    let refuse = |why: &dyn ToString| (StatusCode::SERVICE_UNAVAILABLE, why.to_string());
    let turn = TURN.try_acquire().map_err(|_| refuse(&"another segment is being written"))?;
    let kept = spawn_blocking(move || (segments::keep(&shared.config, &parcel), turn).0).await;
    kept.map_err(|error| refuse(&error))?.map_err(|error| refuse(&error))
}

async fn obey(
    State(Shared { config, client, report, events }): State<Shared>,
    Json(order): Json<Order>,
) -> Result<Json<()>, (StatusCode, String)> {
    let refuse = |refusal: &str| (StatusCode::CONFLICT, refusal.to_owned());
    // An order must not lie in wait for a state that its giver has not seen.
    let status =
        || report.lock().status.clone().ok_or(refuse("this member has not loaded its disk"));
    let before = status()?;
    missing::check_is_off(&config, &client, &before).await.map_err(|refusal| refuse(&refusal))?;
    let now = status()?;
    if (now.hears, now.waiting) != (before.hears, before.waiting) {
        return Err(refuse("this member's state changed meanwhile"));
    }
    let (answer, answered) = oneshot::channel();
    _ = events.send(Event::Order(order, answer)).await;
    answered.await.unwrap_or(Err("this member is stopping")).map(Json).map_err(refuse)
}

async fn change(State(shared): State<Shared>, Json(wish): Json<Wish>) -> Json<Result<(), Refusal>> {
    // No machine would take such a roster.
    if shared.config.machines.with(wish.change.newcomers()).is_err() {
        return Json(Err(Refusal::Outdated));
    }
    let (answer, answered) = oneshot::channel();
    // Like an order, it must not wait for a member that has not started.
    if shared.report.lock().is_leader() {
        _ = shared.events.send(Event::Change(wish, answer)).await;
    } else {
        drop(answer);
    }
    Json(answered.await.unwrap_or(Err(Refusal::NoLeader)))
}

async fn dial(State(shared): State<Shared>, Json(address): Json<Address>) -> Json<bool> {
    let port = Endpoint { address, port: shared.config.ports.of(Service::StorePeer) };
    Json(matches!(timeout(DIAL_WITHIN, TcpStream::connect(port.to_string())).await, Ok(Ok(_))))
}

/// Asks the machine at `from` whether it can connect to the members' port at `to`. Neither needs a seat.
pub async fn can_dial(
    config: &MemberConfig,
    client: &Client,
    from: &Address,
    to: &Address,
) -> Result<bool, Error> {
    let port = Endpoint { address: from.clone(), port: config.ports.of(Service::StoreMesh) };
    client.post_json(port, DIAL_PATH, to, ANSWER_WITHIN).await
}

/// Asks the member that leads for a change of members.
pub async fn ask_for_change(
    config: &MemberConfig,
    client: &Client,
    leader: MemberId,
    wish: &Wish,
) -> Result<Result<(), Refusal>, Error> {
    client
        .post_json(config.address(leader, Service::StoreMesh), CHANGE_PATH, wish, ANSWER_WITHIN)
        .await
}

/// Asks the machine at `address` about its member, whether or not it has a seat.
pub async fn report_at(
    config: &MemberConfig,
    client: &Client,
    address: &Address,
) -> Result<Report, Error> {
    let port = Endpoint { address: address.clone(), port: config.ports.of(Service::StoreMesh) };
    client.get_json(port, REPORT_PATH, ANSWER_WITHIN).await
}

/// Asks all members at once, and again if they know a later roster. The answers are in their order.
pub async fn reports(
    config: &MemberConfig,
    client: &Client,
) -> Vec<(MemberId, Result<Report, Error>)> {
    reports_without(config, client, None).await
}

/// The same, but for one machine.
pub async fn reports_without(
    config: &MemberConfig,
    client: &Client,
    skipped: Option<&Seat>,
) -> Vec<(MemberId, Result<Report, Error>)> {
    let ask = |id| async move { (id, ask_report(config, client, id).await) };
    loop {
        let asked = config.machines.roster();
        let ids = asked.seats.iter().filter(|it| Some(*it) != skipped).map(|it| it.machine.id);
        let mut reports = join_all(Vec::from_iter(ids.map(ask))).await;
        for (_, report) in &reports {
            report.iter().flat_map(|it| &it.roster).for_each(|it| config.machines.learn(it));
        }
        if config.machines.roster() == asked {
            Report::note_cuts(reports.iter_mut().flat_map(|(_, report)| report));
            return reports;
        }
    }
}

/// Fails if these reports show a dead link between two healthy members.
pub fn ensure_linked(reports: &[(MemberId, Result<Report, Error>)]) -> anyhow::Result<()> {
    for (id, report) in reports {
        if let Some(other) = report.iter().flat_map(|it| it.cut_from.iter()).next() {
            anyhow::bail!(
                "{id} does not hear {other}, so the store survives fewer failures; mend the link between them"
            );
        }
    }
    Ok(())
}

/// Asks one member about itself.
pub async fn report_of(
    config: &Config,
    client: &Client,
    member: impl Into<MemberId>,
) -> Result<Report, Error> {
    ask_report(&config.member(), client, member.into()).await
}

pub async fn ask_report(
    config: &MemberConfig,
    client: &Client,
    id: MemberId,
) -> Result<Report, Error> {
    client.get_json(config.address(id, Service::StoreMesh), REPORT_PATH, ANSWER_WITHIN).await
}

/// Asks one member about the disk under its store.
pub async fn space_of(
    config: &Config,
    client: &Client,
    member: impl Into<MemberId>,
) -> Result<DiskSpace, Error> {
    client
        .get_json(config.member_address(member, Service::StoreMesh), SPACE_PATH, ANSWER_WITHIN)
        .await
}

/// Asks one member what its wall clock says.
pub async fn clock_of(
    config: &Config,
    client: &Client,
    member: impl Into<MemberId>,
) -> Result<u64, Error> {
    client
        .get_json(config.member_address(member, Service::StoreMesh), CLOCK_PATH, ANSWER_WITHIN)
        .await
}

/// Has one member sync a packed segment of history to its instance's folder.
pub async fn hand_over_segment(
    config: &Config,
    client: &Client,
    member: impl Into<MemberId>,
    parcel: Vec<u8>,
) -> Result<(), Error> {
    let address = config.member_address(member, Service::StoreMesh);
    client.post(address, SEGMENT_PATH, parcel, KEEP_WITHIN).await.map(drop)
}

/// Gives this machine's member an order.
pub async fn order(config: &MemberConfig, client: &Client, order: Order) -> Result<(), Error> {
    client
        .post_json(config.address(config.id, Service::StoreMesh), ORDER_PATH, &order, ANSWER_WITHIN)
        .await
}
