//! The tower's process: it serves the hosts, and watches the chain whether or not any calls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::routing::{get, post};
use parking_lot::Mutex;
use picket_config::Network;
use picket_config::tower::TowerConfig;
use picket_mesh::{Bytes, StatusCode};
use tokio::runtime::{Builder, Runtime};
use tracing::{debug, error, info};

use crate::memory::Memory;
use crate::protocol::{INVENTORY_PATH, Inventory, Landmark, ROUND_PATH, Report, Round, encode};
use crate::watcher::{ASTRAY, Watcher};

const POLL_EVERY: Duration = Duration::from_millis(250);
/// Longer than any call to bitcoind may take.
const STUCK_AFTER: Duration = Duration::from_secs(180);
const _: () = assert!(STUCK_AFTER.as_millis() > picket_chain::BLOCK_TIMEOUT.as_millis());
const EXPOSED: &str = "its secret is not sealed; remove it, erase its disk, and add it again";
/// A secret that may have waited longer than this is worth a line in the log.
const LATE: Duration = Duration::from_secs(1);

/// A tower that serves the hosts until it is dropped.
pub struct Tower {
    _runtime: Runtime,
    watcher: Watcher,
    shared: Arc<Shared>,
    /// It runs all the same, since a tower that is off punishes nothing.
    is_exposed: bool,
}

struct Shared {
    life: u64,
    pay_to: String,
    memory: Arc<Mutex<Memory>>,
    report: Mutex<(Instant, Report)>,
    landmark: Mutex<Option<Landmark>>,
    /// When the active last had nothing that the disk lacks.
    as_of: Mutex<Option<Instant>>,
}

type Answer = Result<Vec<u8>, (StatusCode, String)>;

impl Tower {
    /// Loads its disk, and listens.
    pub fn start(config: &TowerConfig) -> Result<Tower> {
        let folder = config.await_folder();
        config.ensure_alone()?;
        let ((tls, key), pay_to) = (config.unseal()?, config.pay_to().to_string());
        let is_exposed = key.is_none() && config.network == Network::Mainnet;
        let memory = Memory::open(&folder, &pay_to, key)?;
        info!(channels = memory.channels(), pay_to, "the tower has loaded its disk");
        let memory = Arc::new(Mutex::new(memory));
        let watcher = Watcher::new(config, memory.clone());
        let report = Mutex::new((Instant::now(), Report::default()));
        let (life, landmark, as_of) = (rand::random(), None.into(), None.into());
        let shared = Arc::new(Shared { life, pay_to, memory, report, landmark, as_of });

        // Each call waits for the one disk, so more threads would only wait too.
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let routes =
            Router::new().route(INVENTORY_PATH, get(inventory)).route(ROUND_PATH, post(round));
        let serving = {
            let _context = runtime.enter();
            picket_mesh::serve_to(config.listen, tls, routes.with_state(shared.clone()))
        };
        runtime.spawn(serving.with_context(|| format!("cannot listen at {}", config.listen))?);
        Ok(Tower { _runtime: runtime, watcher, shared, is_exposed })
    }

    /// Reads the blocks that it lacks, and broadcasts the penalties that are then due.
    pub fn catch_up(&mut self) -> Report {
        loop {
            let landmark = *self.shared.landmark.lock();
            let (mut report, has_more) = self.watcher.turn(landmark);
            report.fault = report.fault.or(self.is_exposed.then(|| EXPOSED.into()));
            let last = std::mem::replace(
                &mut *self.shared.report.lock(),
                (Instant::now(), report.clone()),
            );
            match &report.fault {
                fault if *fault == last.1.fault => {}
                Some(fault) => error!("the tower is at fault, and may miss a cheat: {fault}"),
                None => info!("the tower is sound again"),
            }
            if !has_more {
                return report;
            }
        }
    }

    /// Does so for ever.
    pub fn run(mut self) -> ! {
        loop {
            self.catch_up();
            std::thread::sleep(POLL_EVERY);
        }
    }
}

async fn inventory(State(shared): State<Arc<Shared>>) -> Answer {
    let mut memory = shared.memory.lock();
    memory.learn(Vec::new()).map_err(unwritten)?;
    let (life, pay_to) = (shared.life, shared.pay_to.clone());
    Ok(encode(&Inventory { life, pay_to, channels: memory.inventory() }))
}

async fn round(State(shared): State<Arc<Shared>>, body: Bytes) -> Answer {
    let came = Instant::now();
    let (Round { life, news, age }, rest) =
        postcard::take_from_bytes(&body).map_err(|it| (StatusCode::BAD_REQUEST, it.to_string()))?;
    if life != shared.life {
        return Err((StatusCode::CONFLICT, "the tower has restarted".into()));
    }
    if let Ok(Some(landmark)) = postcard::from_bytes(rest) {
        *shared.landmark.lock() = Some(landmark);
    }
    let (changes, mut memory) = (news.len(), shared.memory.lock());
    memory.learn(news).map_err(unwritten)?;
    let height = memory.seen().height();
    drop(memory);

    let as_of = age.and_then(|age| came.checked_sub(age));
    let before = as_of.and_then(|it| shared.as_of.lock().replace(it));
    match before.filter(|_| changes > 0).map(|it| it.elapsed()) {
        Some(lag) if lag > LATE => {
            info!(changes, lag_ms = lag.as_millis(), "the tower has caught up")
        }
        Some(lag) => debug!(changes, lag_ms = lag.as_millis(), "the tower has caught up"),
        None => {}
    }
    let (at, report) = shared.report.lock().clone();
    let stuck = (at.elapsed() > STUCK_AFTER).then(|| "it has stopped reading the chain".to_owned());
    // On another branch, its height says nothing.
    let height = height.filter(|_| report.fault.as_deref() != Some(ASTRAY));
    Ok(encode(&Report { height, fault: stuck.or(report.fault) }))
}

fn unwritten(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::INSUFFICIENT_STORAGE, format!("{error:#}"))
}
