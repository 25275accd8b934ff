//! The node syncs a graph of the real network's size, and rebalances by its command line.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_channel::ShortChannelId;
use picket_peers::{ChannelSpec, PeerIndex, PeerSpec};
use serde_json::Value;

use super::guests::Guests;
use crate::Cluster;
use crate::gossip::{Listener, MadeUpNetwork};

pub(super) const NODES: usize = 15_000;
pub(super) const CHANNELS: usize = 50_000;
/// As large as any of a workload's, so that the node chooses these peers to sync from.
pub(super) const CAPACITY_SAT: u64 = 1_000_000_000;
const PAUSE: Duration = Duration::from_millis(250);

pub fn sync_and_rebalance(cluster: &Cluster, end: Instant) -> Result<String> {
    let (listeners, queries): (Vec<_>, Vec<_>) = (0..2).map(|_| Listener::new()).unzip();
    let peer = |it| PeerSpec { dialable: false, routing: Some(it as _), ..PeerSpec::default() };
    let swarm = &Guests::join_as(cluster, listeners.into_iter().map(peer).collect())?.swarm;
    let secrets = [0, 1].map(|peer| swarm.node_secret(PeerIndex(peer)));
    let network = &MadeUpNetwork::new(&secrets, NODES, CHANNELS, &cluster.chain)?;
    let channel = |peer| ChannelSpec {
        peer: PeerIndex(peer),
        capacity_sat: CAPACITY_SAT,
        push_msat: CAPACITY_SAT * 500,
        announced: true,
    };
    let picket = |line: &str| -> Result<Value> {
        let words = Vec::from_iter(line.split(' ').chain(["--json"]));
        let output = cluster.testbed.command(cluster.testbed.active(), &words).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(serde_json::from_slice::<Value>(&output.stdout)?[0].take())
    };
    let is_over = &AtomicBool::new(false);
    scope(|threads| {
        for (peer, queries) in queries.into_iter().enumerate() {
            threads.spawn(move || {
                while !is_over.load(Relaxed) {
                    let query = queries.recv_timeout(PAUSE).into_iter();
                    query.for_each(|query| network.answer(swarm, PeerIndex(peer), query));
                }
            });
        }
        let outcome = (|| {
            let opened = swarm.open_channels(&[0, 0, 1].map(channel), Duration::from_secs(60))?;
            let ids = [0, 1, 2].map(|index| ShortChannelId(opened[index].short_channel_id));
            rebalance_until(end, ids, &picket)
        })();
        is_over.store(true, Relaxed);
        outcome
    })
}

/// The first two channels are with one peer, which closes a real loop. A loop from it to the other
/// peer leads through made-up nodes, so each of its attempts takes a search, and fails.
fn rebalance_until(
    end: Instant,
    [first, second, third]: [ShortChannelId; 3],
    picket: &dyn Fn(&str) -> Result<Value>,
) -> Result<String> {
    let rebalance =
        |to| picket(&format!("rebalance 20000 --from {first} --to {to} --max-fee-ppm 5000"));
    let channels = || picket("graph")?["channels"].as_u64().context("`picket graph` has no count");
    let (began, own) = (Instant::now(), channels()?);
    let (mut growing_since, mut sync_took) = (None, None);
    let (mut moved, mut searched, mut refusal) = (0, 0, None);
    while Instant::now() < end {
        sleep(PAUSE);
        match rebalance(second) {
            Ok(_) => moved += 1,
            // The peer's fees may not be known yet.
            Err(error) if moved == 0 => refusal = Some(error),
            Err(error) => return Err(error.context("a rebalance failed")),
        }
        if sync_took.is_none() {
            let known = channels()?.saturating_sub(own);
            growing_since = growing_since.or((known > 0).then(Instant::now));
            sync_took = growing_since.filter(|_| known >= CHANNELS as u64).map(|it| it.elapsed());
        } else {
            let failure =
                rebalance(third).err().context("a loop through made-up nodes was paid")?;
            ensure!(failure.to_string().contains("no route"), "{failure}");
            searched += 1;
        }
    }
    let took = sync_took.with_context(|| format!("no whole graph in {:.0?}", began.elapsed()))?;
    ensure!(moved > 0, "no rebalance was paid: {refusal:?}");
    Ok(format!(
        "{NODES} nodes and {CHANNELS} channels synced in {took:.1?}; {moved} rebalances were paid, \
         and {searched} tried the graph until no route was left"
    ))
}
