//! The chain sources. Each has a thread that polls it and sends it every broadcast, so one that
//! hangs delays no other.

mod landmark;
mod mempool;
mod names;
mod poller;
mod queue;
mod recency;
mod rpc;
mod socket;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Network, Txid};
use parking_lot::Mutex;
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_log::Gate;
use picket_onchain::Feerates;

pub use self::landmark::Landmark;
pub(crate) use self::landmark::another_chain;
use self::mempool::Lookout;
pub(crate) use self::mempool::{Mempools, News};
pub use self::names::addresses;
use self::poller::Poller;
use self::queue::{Package, Queue};
use self::recency::Recency;
pub use self::rpc::{ChainInfo, Rpc};

/// This few blocks behind the best known header counts as near the tip.
pub(crate) const NEAR: u32 = 2;
/// How long a probe waits for sources that are listed before one that has passed.
const EARLIER_SOURCES_WITHIN: Duration = Duration::from_millis(250);

/// The height of the first chain source that answers, is up to date and has the `landmark`. It makes
/// only read-only calls, so a standby may use it, and to all at once, so a dead one costs little
/// time. The error is the last source's.
pub fn probe(endpoints: &[ChainEndpoint], network: Network, landmark: &Landmark) -> Result<Height> {
    let (sender, answers) = mpsc::channel();
    for (index, endpoint) in endpoints.iter().cloned().enumerate() {
        let (sender, landmark) = (sender.clone(), landmark.clone());
        let ask = move || sender.send((index, probe_one(endpoint, network, &landmark)));
        thread::Builder::new().name("chain-probe".into()).spawn(ask)?;
    }
    drop(sender);
    let (mut outcomes, mut until) = (BTreeMap::new(), None::<Instant>);
    while let Some((index, outcome)) = match until {
        None => answers.recv().ok(),
        Some(until) => answers.recv_timeout(until.saturating_duration_since(Instant::now())).ok(),
    } {
        until = until.or(outcome.is_ok().then(|| Instant::now() + EARLIER_SOURCES_WITHIN));
        outcomes.insert(index, outcome);
        if (0..).map_while(|index| outcomes.get(&index)).any(Result::is_ok) {
            break;
        }
    }
    outcomes.into_values().reduce(Result::or).context("no `[[chain]]` is configured")?
}

fn probe_one(endpoint: ChainEndpoint, network: Network, landmark: &Landmark) -> Result<Height> {
    let rpc = Rpc::ungated(endpoint);
    let info = rpc.chain_info(network)?;
    let is_recent = Recency::default().is_recent(&info);
    ensure!(is_synced(&info, network, true), "{} is behind the chain", rpc.url());
    ensure!(
        is_synced(&info, network, is_recent),
        "{} is behind the chain, or this host's clock is ahead",
        rpc.url()
    );
    landmark.check(&rpc, &info)?;
    Ok(Height(info.blocks))
}

/// Whether a source has no reason to think that it is cut off or still loading the chain.
fn is_synced(info: &ChainInfo, network: Network, is_recent: bool) -> bool {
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

pub(crate) struct Source {
    pub rpc: Rpc,
    shared: Arc<Shared>,
    thread: Thread,
}

struct Shared {
    /// When it was last found in sync, or else when polling began.
    last_good: Mutex<Instant>,
    reading: Mutex<Option<Reading>>,
    recency: Mutex<Recency>,
    /// Why the latest call failed.
    error: Mutex<Option<String>>,
    queue: Mutex<Queue>,
    /// The lowest height at which it has refused a broadcast, until [`Source::take_recovery`].
    refused_at: Mutex<Option<u32>>,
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
            recency: Mutex::default(),
            error: Mutex::default(),
            queue: Mutex::default(),
            refused_at: Mutex::default(),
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

    /// Whether it refused a broadcast while it was below `tip`, and has now got there. It says so once.
    pub fn take_recovery(&self, Height(tip): Height) -> bool {
        let is_at_tip = self.reading().is_some_and(|reading| reading.info.blocks >= tip);
        let mut refused_at = self.shared.refused_at.lock();
        refused_at.take_if(|at| is_at_tip || *at >= tip).is_some_and(|at| at < tip)
    }

    /// Queues `package`, which ends in the transaction `txid`.
    pub fn broadcast(&self, txid: Txid, package: Package) {
        self.shared.queue.lock().push(txid, package);
        self.thread.unpark();
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.shared.is_dropped.store(true, Relaxed);
    }
}
