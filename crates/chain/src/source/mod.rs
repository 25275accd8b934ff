//! The chain sources. Each has a thread that polls it and sends it every broadcast, so one that
//! hangs delays no other.

mod landmark;
mod mempool;
mod poller;
mod rpc;
mod socket;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bitcoin::{Network, Transaction};
use parking_lot::Mutex;
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_log::{Gate, Held};
use picket_onchain::Feerates;

pub use self::landmark::Landmark;
pub(crate) use self::landmark::another_chain;
use self::mempool::Lookout;
pub(crate) use self::mempool::{Mempools, News};
use self::poller::Poller;
pub use self::rpc::{ChainInfo, Rpc};

/// This few blocks behind the best known header counts as near the tip.
pub(crate) const NEAR: u32 = 2;
/// A source whose newest block is older than this has probably lost the network.
const MAX_TIP_AGE: Duration = Duration::from_secs(3 * 3600);
/// Whoever surrounds a source can keep its tip young by mining a block now and then, but not six
/// in this time without a fifth of all mining power. The network fails to once in 40 million tries.
const MAX_MEDIAN_AGE: Duration = Duration::from_secs(5 * 3600);
/// Packages that may wait for one source. Whatever is dropped is sent again at the next block.
const MAX_QUEUED: usize = 50_000;

/// The height of a chain source that answers, is up to date and has the `landmark`. It makes only
/// read-only calls, to each until one does, so a standby may use it. The error is the last source's.
pub fn probe(endpoints: &[ChainEndpoint], network: Network, landmark: &Landmark) -> Result<Height> {
    let mut outcome = None.context("no `[[chain]]` is configured");
    for endpoint in endpoints {
        outcome = outcome.or_else(|_| {
            let rpc = Rpc::ungated(endpoint.clone());
            let info = rpc.chain_info(network)?;
            ensure!(is_synced(&info, network), "{} is behind the chain", endpoint.url);
            landmark.check(&rpc, &info)?;
            Ok(Height(info.blocks))
        });
    }
    outcome
}

/// Whether a source has no reason to think that it is cut off or still loading the chain.
fn is_synced(info: &ChainInfo, network: Network) -> bool {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let age = |time| now.saturating_sub(Duration::from_secs(time));
    let is_recent = age(info.time) < MAX_TIP_AGE
        && info.mediantime.is_none_or(|median| age(median) < MAX_MEDIAN_AGE);
    // A private chain may stand still for days.
    (network == Network::Regtest || is_recent && !info.initialblockdownload)
        && info.headers.saturating_sub(info.blocks) <= NEAR
}

/// What a source said when it was last asked.
#[derive(Clone)]
pub(crate) struct Reading {
    pub at: Instant,
    pub info: ChainInfo,
    pub feerates: Feerates,
    /// Whether the rates are more than the least that its mempool takes.
    pub has_estimates: bool,
    pub is_synced: bool,
}

type Package = Held<Vec<Transaction>>;

pub(crate) struct Source {
    pub rpc: Rpc,
    shared: Arc<Shared>,
    thread: Thread,
}

struct Shared {
    /// When it was last found in sync, or else when polling began.
    last_good: Mutex<Instant>,
    reading: Mutex<Option<Reading>>,
    /// Why the latest call failed.
    error: Mutex<Option<String>>,
    queue: Mutex<VecDeque<Package>>,
    mempool: Lookout,
    is_dropped: AtomicBool,
}

impl Source {
    /// Starts the source's threads, which call `changed` on a new tip and end once this is dropped.
    pub fn start(
        endpoint: ChainEndpoint,
        network: Network,
        landmark: Landmark,
        gate: Gate,
        changed: impl Fn() + Clone + Send + 'static,
    ) -> Source {
        let rpc = Rpc::gated(endpoint, gate.clone());
        let shared = Arc::new(Shared {
            last_good: Instant::now().into(),
            reading: Mutex::default(),
            error: Mutex::default(),
            queue: Mutex::default(),
            mempool: Lookout::default(),
            is_dropped: AtomicBool::new(false),
        });
        let poller = Poller { rpc: rpc.clone(), network, landmark, gate, shared: shared.clone() };
        let (deputy, also_changed) = (poller.clone(), changed.clone());
        let thread = thread::Builder::new().name("chain-tip".into());
        thread.spawn(move || deputy.stand_in(also_changed)).expect("a thread can be started");
        let thread = thread::Builder::new().name("chain-source".into());
        let thread = thread.spawn(move || poller.run(changed)).expect("a thread can be started");
        Source { rpc, shared, thread: thread.thread().clone() }
    }

    /// The latest answer, or none if the latest call failed or it lacks the landmark.
    pub fn reading(&self) -> Option<Reading> {
        self.shared.reading.lock().clone()
    }

    /// Why it is of no use now, if that is known.
    pub fn fault(&self) -> Option<String> {
        let behind = self.reading().filter(|reading| !reading.is_synced);
        let behind = behind.map(|_| format!("{} is behind the chain", self.rpc.url()));
        behind.or_else(|| self.shared.error.lock().clone())
    }

    pub fn last_good(&self) -> Instant {
        *self.shared.last_good.lock()
    }

    pub fn mempool(&self) -> &Lookout {
        &self.shared.mempool
    }

    pub fn broadcast(&self, package: Package) {
        let mut queue = self.shared.queue.lock();
        if queue.len() >= MAX_QUEUED {
            queue.pop_front();
        }
        queue.push_back(package);
        self.thread.unpark();
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.shared.is_dropped.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_whose_blocks_come_late_or_too_seldom_is_not_trusted() {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let verdicts = [(10, 60), (170, 290), (190, 240), (10, 310)].map(|(tip, median)| {
            let info = serde_json::json!({
                "chain": "main", "blocks": 9, "headers": 9, "bestblockhash": "00".repeat(32),
                "initialblockdownload": false,
                "time": now - 60 * tip, "mediantime": now - 60 * median,
            });
            is_synced(&serde_json::from_value(info).unwrap(), Network::Bitcoin)
        });
        assert_eq!(verdicts, [true, true, false, false]);
    }
}
