//! The chain sources. Each has a thread that polls it and sends it every broadcast, so one that
//! hangs delays no other.

mod rpc;
mod socket;

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bitcoin::{Network, Transaction};
use parking_lot::Mutex;
use picket_config::ChainEndpoint;
use picket_log::{Gate, GateState, Held, Subscription};
use picket_onchain::Feerates;
use tracing::{info, warn};

pub use self::rpc::{ChainInfo, Rpc};

/// This few blocks behind the best known header counts as near the tip.
pub(crate) const NEAR: u32 = 2;
const POLL_PERIOD: Duration = Duration::from_millis(100);
const FEE_PERIOD: Duration = Duration::from_secs(1);
/// A source whose newest block is older than this has probably lost the network.
const MAX_TIP_AGE: Duration = Duration::from_secs(3 * 3600);
/// Packages that may wait for one source. Whatever is dropped is sent again at the next block.
const MAX_QUEUED: usize = 10_000;

/// Whether this host has a chain source that answers and is up to date. It makes one read-only call
/// to each until one is, so a standby may use it. The error is the last source's.
pub fn probe(endpoints: &[ChainEndpoint], network: Network) -> Result<()> {
    let mut outcome = None.context("no `[[chain]]` is configured");
    for endpoint in endpoints {
        outcome = outcome.or_else(|_| {
            let info = Rpc::probe(endpoint.clone(), network)?;
            ensure!(is_synced(&info, network), "{} is behind the chain", endpoint.url);
            Ok(())
        });
    }
    outcome
}

/// Whether a source has no reason to think that it is cut off or still loading the chain.
fn is_synced(info: &ChainInfo, network: Network) -> bool {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let is_recent = now.saturating_sub(Duration::from_secs(info.time)) < MAX_TIP_AGE;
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
    queue: Mutex<VecDeque<Package>>,
}

impl Source {
    /// Starts the source's thread, which calls `changed` on a new tip and ends once this is dropped.
    pub fn start(
        endpoint: ChainEndpoint,
        network: Network,
        gate: Gate,
        changed: impl Fn() + Send + 'static,
    ) -> Source {
        let rpc = Rpc::gated(endpoint, gate.clone());
        let shared = Arc::new(Shared {
            last_good: Instant::now().into(),
            reading: Mutex::default(),
            queue: Mutex::default(),
        });
        let poller = Poller { rpc: rpc.clone(), network, gate, shared: shared.clone() };
        let thread = thread::Builder::new().name("chain-source".into());
        let thread = thread.spawn(move || poller.run(changed)).expect("a thread can be started");
        Source { rpc, shared, thread: thread.thread().clone() }
    }

    /// The latest answer, or none if the latest call failed.
    pub fn reading(&self) -> Option<Reading> {
        self.shared.reading.lock().clone()
    }

    pub fn last_good(&self) -> Instant {
        *self.shared.last_good.lock()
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

struct Poller {
    rpc: Rpc,
    network: Network,
    gate: Gate,
    shared: Arc<Shared>,
}

impl Poller {
    fn run(self, changed: impl Fn()) {
        let this = thread::current();
        let subscription = self.gate.subscribe(Arc::new(move || this.unpark()));
        let (mut fees, mut failing) = (None, false);
        while Arc::strong_count(&self.shared) > 1 {
            let next_poll = Instant::now() + POLL_PERIOD;
            if self.gate.state() == GateState::Open {
                let reading = self.read(&mut fees);
                match &reading {
                    Err(error) if !failing => warn!("a chain source is unreachable: {error:#}"),
                    Ok(_) if failing => info!(url = self.rpc.url(), "a chain source is back"),
                    _ => {}
                }
                failing = reading.is_err();
                self.publish(reading.ok(), &changed);
            }
            while let Some(left) = next_poll.checked_duration_since(Instant::now()) {
                if failing || !self.send_one(&subscription) {
                    thread::park_timeout(left);
                }
            }
        }
    }

    /// Broadcasts the oldest package if the gate lets it go. Returns whether bitcoind answered.
    fn send_one(&self, subscription: &Subscription) -> bool {
        let Some(held) = self.shared.queue.lock().pop_front() else { return false };
        let position = held.position();
        let package = match self.gate.release(held) {
            Ok(package) => package,
            Err(held) => {
                subscription.wake_at(position);
                self.shared.queue.lock().push_front(held);
                return false;
            }
        };
        match self.rpc.broadcast(&package) {
            Ok(()) => {}
            // Refusals are routine: it may be mined already, or have lost a race.
            Err(error) if error.is::<rpc::Refused>() => info!("a broadcast was refused: {error:#}"),
            // Parking cuts calls short, and the next block may be an hour away.
            Err(error) => {
                info!("a broadcast will be tried again: {error:#}");
                self.shared.queue.lock().push_back(Held::new(position, package.into_inner()));
                return false;
            }
        }
        true
    }

    fn publish(&self, reading: Option<Reading>, changed: impl Fn()) {
        let info = reading.as_ref().map(|reading| reading.info.clone());
        let previous = std::mem::replace(&mut *self.shared.reading.lock(), reading);
        if previous.map(|reading| reading.info) != info {
            changed();
        }
    }

    fn read(&self, fees: &mut Option<(Instant, Feerates)>) -> Result<Reading> {
        let at = Instant::now();
        let info = self.rpc.chain_info(self.network)?;
        let moved = self.shared.reading.lock().as_ref().is_none_or(|last| last.info != info);
        let feerates = match *fees {
            Some((read_at, feerates)) if !moved && at < read_at + FEE_PERIOD => feerates,
            _ => fees.insert((at, self.feerates()?)).1,
        };
        let is_synced = is_synced(&info, self.network);
        if is_synced {
            *self.shared.last_good.lock() = at;
        }
        Ok(Reading { at, info, feerates, is_synced })
    }

    fn feerates(&self) -> Result<Feerates> {
        let floor = self.rpc.relay_floor()?.max(Feerates::LEAST);
        let estimates = self.rpc.estimates(&[12, 2])?;
        let normal = estimates[0].unwrap_or(floor).max(floor);
        Ok(Feerates { floor, normal, urgent: estimates[1].unwrap_or(normal).max(normal) })
    }
}
