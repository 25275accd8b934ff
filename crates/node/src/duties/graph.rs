//! Keeps the network's graph: the active syncs it, checks it and passes it on, and a standby copies its file.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use picket_chain::Quorum;
use picket_channel::{Height, NodeId, ShortChannelId};
use picket_config::Config;
use picket_graph::{Auditor, Chain, Edition, File, Order, Peers, Syncer, Tap};
use picket_router::{Link, PeerProfile, Shard};

use crate::active::Active;
use crate::background::give_way;
use crate::instance::Instance;

/// After a takeover, payments have the cores and the connections to themselves for this long.
const START_AFTER: Duration = Duration::from_secs(5);
const IDLE: Duration = Duration::from_millis(50);
/// A sweep is of 250 channels, so a close is seen within half an hour among 50,000.
const SWEEP_EVERY: Duration = Duration::from_secs(8);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const COPY_EVERY: Duration = Duration::from_secs(2);
const TRACE_EVERY: Duration = Duration::from_secs(5);
/// By then the sources have sent every announcement that the network has.
const SEEK_EVERY: Duration = Duration::from_secs(5 * 60);
/// The most of other nodes' gossip that all peers together are sent.
const RELAYED_BYTES_PER_S: f64 = 4e6;

pub fn file(config: &Config) -> File {
    File(config.node_dir().join("graph"))
}

/// Copies another host's file whenever that is newer, until this instance is active.
pub fn copy(instance: &Arc<Instance>) {
    give_way();
    let (file, hosts) = (file(&instance.config), &instance.hosts);
    let mut seen = 0;
    while instance.active.get().is_none() {
        for other in [0, 1] {
            let stamp = instance.runtime.block_on(hosts.ask(other, "/graph/stamp"));
            if let Some(stamp) = stamp.filter(|stamp| *stamp > file.stamp().max(seen))
                && let Some(bytes) = hosts.download(other, "/graph")
            {
                seen = stamp;
                if let Err(error) = file.adopt(&bytes) {
                    tracing::warn!(%error, "cannot copy another host's graph");
                }
            }
        }
        sleep(COPY_EVERY);
    }
}

/// The active's part.
pub fn sync(instance: &Arc<Instance>) {
    sleep(START_AFTER);
    give_way();
    instance.spawn("funding", audit);
    instance.spawn("addresses", trace_peers);
    let (orders, ordered) = channel();
    instance.spawn("gossip-pages", move |instance| fill_orders(instance, ordered));
    let connections = Connections(instance, orders);
    let (mut syncer, began) = (Syncer::new(instance.active.wait().network.clone()), Instant::now());
    loop {
        let unix_s = (picket_history::clock::unix_ms() / 1000) as u32;
        if !syncer.step(&connections, began.elapsed(), unix_s) {
            sleep(IDLE);
        }
        std::thread::yield_now();
    }
}

fn fill_orders(instance: &Instance, orders: Receiver<(NodeId, Order)>) {
    let Active { workers, network, .. } = instance.active.wait();
    for (peer, order) in orders {
        let page = network.page(&order);
        let bytes = size_of_val(&page.ids[..]) + page.messages.iter().map(Vec::len).sum::<usize>();
        let owner = workers.directory.shard_of_peer(&peer);
        workers.tell(owner, move |shard| shard.handle_page(peer, &order, page));
        sleep(Duration::from_secs_f64(bytes as f64 / RELAYED_BYTES_PER_S));
    }
}

/// Tells the shards where the graph has later news of a peer that they miss.
fn trace_peers(instance: &Arc<Instance>) {
    let Active { workers, network, .. } = instance.active.wait();
    let mut sought_at = Instant::now();
    loop {
        if sought_at.elapsed() >= SEEK_EVERY && network.is_synced() {
            sought_at = Instant::now();
            seek_unannounced(instance);
        }
        let missing = instance.runtime.block_on(workers.ask_each(|shard| shard.missing_peers()));
        for (peer, known_at) in missing.concat() {
            let found = network.read(|graph| graph.node(&peer)?.profile.clone());
            let Some(found) = found.filter(|it| it.timestamp > known_at) else { continue };
            let profile = PeerProfile::new(found.alias, found.addresses, found.timestamp);
            let owner = workers.directory.shard_of_peer(&peer);
            workers.tell(owner, move |shard| shard.handle_profile(peer, &profile));
        }
        sleep(TRACE_EVERY);
    }
}

fn seek_unannounced(instance: &Instance) {
    let Active { workers, network, .. } = instance.active.wait();
    let announced = |shard: &mut Shard| {
        let links = shard.state().links().filter(|link| link.is_announced());
        BTreeSet::from_iter(links.map(|link| link.channel.peer()))
    };
    let peers = instance.runtime.block_on(workers.ask_each(announced)).into_iter().flatten();
    for peer in peers.filter(|peer| !network.can_announce(peer)) {
        workers.tell(workers.directory.shard_of_peer(&peer), move |shard| shard.seek_profile(peer));
    }
}

fn audit(instance: &Arc<Instance>) {
    let active = instance.active.wait();
    let (mut auditor, mut swept) = (Auditor::default(), Instant::now());
    loop {
        // One that is behind would refute every newer channel.
        let tip = active.chain.with_state(|state| state.tip()).map(|(height, _)| height);
        let sources = Sources(active.chain.sources_at_tip(), tip.unwrap_or_default());
        let outcome = if !sources.0.is_complete() {
            Ok(false)
        } else if swept.elapsed() >= SWEEP_EVERY {
            let outcome = auditor.sweep(&active.network, &sources);
            swept = Instant::now();
            outcome.map(|()| true)
        } else {
            auditor.check_new(&active.network, &sources)
        };
        match outcome {
            Ok(true) => {}
            Ok(false) => sleep(4 * IDLE),
            // The chain service reports a call that keeps failing.
            Err(error) => {
                let error = format!("{error:#}");
                tracing::debug!(error, "cannot check the graph against the chain");
                sleep(RETRY_AFTER);
            }
        }
    }
}

struct Connections<'a>(&'a Instance, Sender<(NodeId, Order)>);

impl Connections<'_> {
    fn on_owner<T: Send + 'static>(
        &self,
        peer: NodeId,
        job: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> T {
        let workers = &self.0.active.wait().workers;
        self.0.runtime.block_on(workers.ask(workers.directory.shard_of_peer(&peer), job))
    }
}

impl Peers for Connections<'_> {
    fn candidates(&self) -> Vec<(NodeId, Amount)> {
        let asked = self.0.active.wait().workers.ask_each(|shard| shard.gossip_candidates());
        self.0.runtime.block_on(asked).concat()
    }

    fn listen(&self, peer: NodeId, tap: Option<Tap>) {
        self.on_owner(peer, move |shard| shard.tap_gossip(peer, tap));
    }

    fn send(&self, peer: NodeId, message: Vec<u8>) {
        self.on_owner(peer, move |shard| shard.ask_for_gossip(peer, message));
    }

    fn reconnect(&self, peer: NodeId) -> bool {
        self.on_owner(peer, move |shard| shard.reconnect_if_idle(peer))
    }

    fn own_channels(&self) -> HashMap<ShortChannelId, Option<NodeId>> {
        let ids = |shard: &mut Shard| {
            let entry = |it: &Link| {
                Some((it.channel.scid()?, it.is_announced().then(|| it.channel.peer())))
            };
            Vec::from_iter(shard.state().links().filter_map(entry))
        };
        let asked = self.0.active.wait().workers.ask_each(ids);
        self.0.runtime.block_on(asked).into_iter().flatten().collect()
    }

    fn introductions(&self) -> Vec<(NodeId, Vec<u8>)> {
        let asked = self.0.active.wait().workers.ask_each(Shard::collect_introductions);
        self.0.runtime.block_on(asked).concat()
    }

    fn publish(&self, edition: Edition) {
        let workers = &self.0.active.wait().workers;
        for (shard, orders) in workers.shards().zip(std::iter::repeat(self.1.clone())) {
            workers.tell(shard, move |shard| shard.handle_edition(edition, orders));
        }
    }
}

/// What most sources say, and the node's tip, which they all have.
struct Sources(Quorum, Height);

impl Chain for Sources {
    fn height(&self) -> Result<Height> {
        Ok(self.1)
    }

    fn txids(&self, block: Height) -> Result<Option<Vec<Txid>>> {
        self.0.txids(block.0)
    }

    fn unspent(&self, outputs: &[OutPoint]) -> Result<Vec<Option<TxOut>>> {
        self.0.unspent(outputs)
    }
}
