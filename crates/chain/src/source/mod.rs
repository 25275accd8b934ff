//! The chain sources. Each has threads that poll it and send it every broadcast, so neither a source
//! nor a call that hangs delays another.

mod faults;
mod hearing;
mod landmark;
mod lane;
mod mempool;
mod names;
mod poller;
mod proof;
mod queue;
mod quorum;
mod rates;
mod recency;
mod rpc;
mod scout;
mod sending;
mod socket;
mod stale;
mod trial;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::{Network, Txid};
use parking_lot::Mutex;
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_log::Gate;
use picket_onchain::Feerates;

pub(crate) use self::faults::Job;
pub use self::hearing::is_heard;
pub use self::landmark::Landmark;
pub(crate) use self::landmark::{Recent, hash_at};
use self::mempool::Lookout;
pub(crate) use self::mempool::{Mempools, News};
pub use self::names::{addresses, drop_twins};
use self::poller::Poller;
pub use self::proof::Headers;
use self::queue::{Package, Queue};
pub(crate) use self::quorum::most_of;
pub use self::quorum::{Quorum, agreed, reached};
use self::recency::Recency;
pub use self::rpc::{BLOCK_TIMEOUT, CALL_TIMEOUT, ChainInfo, Rpc};
pub use self::scout::{Scout, probe, probe_most};
pub(crate) use self::stale::Displaced;

/// This few blocks behind the best known header counts as near the tip.
pub(crate) const NEAR: u32 = 2;
/// How long the first source to answer a new instance waits for the others.
const FIRST_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

/// Whether a source has no reason to think that it is cut off or still loading the chain.
fn is_synced(info: &ChainInfo, network: Network, is_recent: bool) -> bool {
    // A private chain may stand still for days.
    (network == Network::Regtest || is_recent && !info.initialblockdownload) && info.is_level()
}

/// What a source said when it was last asked.
#[derive(Clone)]
pub(crate) struct Reading {
    pub at: Instant,
    pub info: ChainInfo,
    /// Its blocks from the node's oldest on. It may stop short of its tip, until the node comes nearer.
    pub chain: Arc<Recent>,
    pub feerates: Feerates,
    /// Whether the rates are more than the least that its mempool takes.
    pub has_estimates: bool,
    pub is_synced: bool,
}

pub(crate) struct Source {
    pub rpc: Rpc,
    started: Instant,
    shared: Arc<Shared>,
    changed: Arc<dyn Fn() + Send + Sync>,
}

struct Shared {
    /// When it was last found in sync, or else when polling began.
    last_good: Mutex<Instant>,
    /// Whether it was not in sync when it last answered.
    was_behind: AtomicBool,
    reading: Mutex<Option<Reading>>,
    queue: Mutex<Queue>,
    /// Rung when a package may be ready to leave.
    bell: SyncSender<()>,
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
        changed: impl Fn() + Send + Sync + 'static,
    ) -> Source {
        let rpc = Rpc::gated(endpoint, gate.clone());
        let (bell, rings) = mpsc::sync_channel(1);
        let shared = Arc::new(Shared {
            last_good: Instant::now().into(),
            was_behind: AtomicBool::new(false),
            reading: Mutex::default(),
            queue: Mutex::default(),
            bell,
            refused_at: Mutex::default(),
            mempool: Lookout::default(),
            is_dropped: AtomicBool::new(false),
        });
        let poller = Poller { rpc, network, landmark, gate, shared, changed: Arc::new(changed) };
        let Poller { rpc, shared, changed, .. } = poller.clone();
        let source = Source { rpc, started: Instant::now(), shared, changed };
        let thread = thread::Builder::new().name("chain-source".into());
        thread.spawn(move || poller.run(rings)).expect("a thread can be started");
        source
    }

    /// The latest answer, or none if the latest call failed or it lacks the landmark.
    pub fn reading(&self) -> Option<Reading> {
        self.shared.reading.lock().clone()
    }

    /// That of each of `sources`. At first there are none until most have answered, so that the
    /// quickest does not speak for all.
    pub fn readings(sources: &[Source]) -> Vec<Option<Reading>> {
        let readings = Vec::from_iter(sources.iter().map(Source::reading));
        let is_awaited = |(source, reading): (&Source, &Option<_>)| {
            reading.is_none()
                && source.started.elapsed() < FIRST_ANSWERS_WITHIN
                && !source.fails_at(Job::Tip)
        };
        let is_early = readings.iter().flatten().count() < most_of(sources.len())
            && sources.iter().zip(&readings).any(is_awaited);
        if is_early { vec![None; sources.len()] } else { readings }
    }

    /// Why it is of no use now, if that is known.
    pub fn fault(&self) -> Option<String> {
        let behind = self.reading().filter(|reading| !reading.is_synced);
        let behind = behind.map(|_| format!("{} is behind the chain", self.rpc.url()));
        behind.or_else(|| self.rpc.faults.latest(Job::Tip))
    }

    /// Whether its latest try at `job` has failed.
    pub fn fails_at(&self, job: Job) -> bool {
        self.rpc.faults.latest(job).is_some()
    }

    /// Tells the service that it has news.
    pub fn waker(&self) -> Arc<dyn Fn() + Send + Sync> {
        self.changed.clone()
    }

    /// Whether it has another block in place of the landmark.
    pub fn is_stranger(&self) -> bool {
        self.rpc.faults.latest(Job::Tip) == Some(landmark::another_chain(&self.rpc))
    }

    pub fn was_behind(&self) -> bool {
        self.shared.was_behind.load(Relaxed)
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

    pub fn retract(&self, txids: &HashSet<Txid>) {
        self.shared.queue.lock().retract(txids);
    }

    /// Queues `package`, which ends in the transaction `txid`.
    pub fn broadcast(&self, txid: Txid, package: Package) {
        self.shared.queue.lock().push(txid, package);
        self.shared.bell.try_send(()).ok();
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
    use crate::follower::Follower;
    use crate::outlook::Front;

    fn front() -> Front {
        Front(Height(9), bitcoin::hashes::Hash::all_zeros())
    }

    /// It is at block 9, is never called, and its reading does not age.
    fn claiming(headers: u32) -> Source {
        at(9, headers)
    }

    fn at(blocks: u32, headers: u32) -> Source {
        let info = serde_json::json!({
            "chain": "main", "blocks": blocks, "headers": headers, "bestblockhash": "00".repeat(32),
            "initialblockdownload": false, "time": 0, "mediantime": 0,
        });
        let info = serde_json::from_value(info).unwrap();
        let at = Instant::now() + Duration::from_secs(3600);
        let (is_synced, feerates) = (is_synced(&info, Network::Bitcoin, true), Feerates::default());
        let shared = Shared {
            last_good: at.into(),
            was_behind: false.into(),
            reading: Some(Reading {
                at,
                info,
                chain: Arc::default(),
                feerates,
                has_estimates: true,
                is_synced,
            })
            .into(),
            queue: Mutex::default(),
            bell: mpsc::sync_channel(1).0,
            refused_at: Mutex::default(),
            mempool: Lookout::default(),
            is_dropped: false.into(),
        };
        let url = "http://127.0.0.1:1".parse().unwrap();
        let rpc = Rpc::ungated(ChainEndpoint { url, credentials_file: None, ca_file: None });
        Source { rpc, started: Instant::now(), shared: shared.into(), changed: Arc::new(|| ()) }
    }

    #[test]
    fn the_mempool_of_a_source_that_is_behind_counts_only_if_all_are() {
        let tx = picket_simchain::faucet::transaction(Vec::new());
        let is_held = |heights: [u32; 2]| {
            let sources = heights.map(|height| at(height, height));
            sources[0].mempool().watch(&[tx.input[0].previous_output].into());
            sources[0].mempool().note_accepted(std::slice::from_ref(&tx));
            let mut follower = Follower::new(sources.into(), Network::Bitcoin);
            follower.is_fresh(front());
            follower.mempools().hold(&tx)
        };
        assert_eq!([[6, 9], [7, 9], [5, 6], [9, 100]].map(is_held), [false, true, true, true]);
    }

    #[test]
    fn false_headers_stop_forwards_only_if_too_few_sources_outvote_them() {
        let is_fresh = |headers: &[u32]| {
            let sources = headers.iter().copied().map(claiming).collect();
            Follower::new(sources, Network::Bitcoin).is_fresh(front())
        };
        assert!(is_fresh(&[9, 9, 9]) && is_fresh(&[100, 9, 9]));
        assert!(!is_fresh(&[100, 100, 9]) && !is_fresh(&[100, 9]));
    }
}
