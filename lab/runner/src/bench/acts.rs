//! Things that go on beside a workload's load. The run's figures stay those of its own payments.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, ScriptBuf, TxOut, WPubkeyHash};
use picket_peers::{MAX_HTLCS, Message, PeerIndex};
use picket_simchain::{Service, faucet};

use super::guests::Guests;
use crate::{Cluster, Options, Report, Verdict, Workload, run_beside};

/// More than one core can verify.
const ANNOUNCEMENTS_PER_MS: u32 = 40;
const MANY_CHANNELS: usize = 1_000;
/// Further behind than twelve, the node stops forwarding on purpose.
const BLOCKS: usize = 10;
/// About a megabyte.
const FULL_BLOCK: usize = 8_000;
const TIP_POLL_PERIOD: Duration = Duration::from_millis(10);

/// Something to do to the node while it carries a workload.
#[derive(Clone, Copy, Debug, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Act {
    /// A new peer probes through one pair of channels: one at a time, then with every slot taken
    PaymentFlood,
    /// A new peer sends 40,000 announcements a second, each with a signature to check
    GossipFlood,
    /// One new peer opens a channel, and then 1,000 do at once
    Openings,
    /// Ten empty blocks come at once, and then ten full ones
    Blocks,
    /// New peers tell of 15,000 nodes and 50,000 channels, and rebalances run meanwhile
    Graph,
    /// The node syncs such a graph, with ten updates a second, and a tenth of the peers subscribe
    GossipRelay,
    /// 100 new peers, 8 with a channel, send 10,000 onion messages a second to the first 60 peers
    OnionFlood,
    /// A tower starts empty, and then follows the node
    Tower,
}

impl Act {
    /// As [`crate::run`]. The last note says what came of the act, and a run without it is invalid.
    pub fn run(self, workload: &Workload, options: &Options) -> Report {
        let mut outcome = None;
        let mut report = run_beside(workload, options, |cluster, start| {
            let end = start + Duration::from_secs_f64(workload.duration_s);
            outcome = Some(match self {
                Self::PaymentFlood => flood_payments(cluster, end),
                Self::GossipFlood => flood_gossip(cluster, end),
                Self::Openings => open_channels(cluster),
                Self::Blocks => mine_blocks(cluster),
                Self::GossipRelay => super::relaying::relay_gossip(cluster, end),
                Self::OnionFlood => super::relaying::flood_onion_messages(cluster, end),
                Self::Tower => follow_with_tower(cluster, end),
                Self::Graph => super::graph::sync_and_rebalance(cluster, end),
            });
        });
        match outcome {
            Some(Ok(note)) => report.notes.push(note),
            Some(Err(error)) => {
                report.reasons.push(format!("{self} did not take effect: {error:#}"));
                if report.verdict == Verdict::Passed {
                    report.verdict = Verdict::Invalid;
                }
            }
            None => {}
        }
        report
    }
}

fn flood_payments(cluster: &Cluster, end: Instant) -> Result<String> {
    let mut guests = Guests::join(cluster, 2)?;
    guests.open([0, 1])?;
    let single = guests.probe(1, Instant::now() + Duration::from_secs(2))?;
    let flood = guests.probe(MAX_HTLCS, end)?;
    Ok(format!("{single:.0} probes a second one at a time, {flood:.0} with {MAX_HTLCS} in flight"))
}

fn flood_gossip(cluster: &Cluster, end: Instant) -> Result<String> {
    const NODE_ANNOUNCEMENT: u16 = 257;
    let (guests, flooder) = (Guests::join(cluster, 1)?, PeerIndex(0));
    guests.open([0])?;
    // It is the peer's own and newer than any, so only checking its signature shows it to be wrong.
    let (signature, features, timestamp, rest) = ([7; 64], [0; 2], [0xff; 4], [0; 3 + 32 + 2]);
    let node_id = guests.swarm.identity(flooder).0.serialize();
    let body = [&signature[..], &features, &timestamp, &node_id, &rest].concat();
    let (mut due, mut sent) = (Instant::now(), 0);
    while due < end {
        for _ in 0..ANNOUNCEMENTS_PER_MS {
            guests.swarm.send(flooder, Message::Raw(NODE_ANNOUNCEMENT, body.clone()));
        }
        (due, sent) = (due + Duration::from_millis(1), sent + ANNOUNCEMENTS_PER_MS);
        sleep(due - Instant::now());
    }
    Ok(format!("{sent} announcements offered, {} disconnections", guests.disconnections()))
}

fn follow_with_tower(cluster: &Cluster, end: Instant) -> Result<String> {
    let mut tower = crate::Tower::add(cluster, picket_testbed::TOWER_PORTS[0])?;
    tower.restart()?;
    let mut most_bytes = 0;
    while Instant::now() < end {
        sleep(Duration::from_millis(100));
        most_bytes = most_bytes.max(tower.disk_bytes().unwrap_or(0));
    }
    let mut lags = tower.lags()?;
    lags.sort_unstable_by(|a, b| b.cmp(a));
    let (usual, worst) =
        (lags.get(lags.len() / 2).context("it was told nothing")?, lags.iter().take(5));
    Ok(format!(
        "in {} writes, the tower was usually {usual:?} behind at most, and at worst {:?}; its \
         disk held up to {most_bytes} bytes",
        lags.len(),
        Vec::from_iter(worst)
    ))
}

fn open_channels(cluster: &Cluster) -> Result<String> {
    let guests = Guests::join(cluster, 1 + MANY_CHANNELS)?;
    let (one, many) = (guests.open([0])?, guests.open(1..=MANY_CHANNELS)?);
    Ok(format!(
        "with confirmations, one channel took {one:.2?} and {MANY_CHANNELS} took {many:.2?}"
    ))
}

fn mine_blocks(cluster: &Cluster) -> Result<String> {
    cluster.chain.set_mining(false)?;
    let (empty, full) = (catch_up(cluster, 0)?, catch_up(cluster, FULL_BLOCK)?);
    cluster.chain.set_mining(true)?;
    Ok(format!(
        "the node took in {BLOCKS} empty blocks in {empty:.2?}, \
         and {BLOCKS} of {FULL_BLOCK} transactions in {full:.2?}"
    ))
}

/// Shows the node many blocks at once, because asking for its height is slower than one block.
fn catch_up(cluster: &Cluster, transactions: usize) -> Result<Duration> {
    let output = || TxOut {
        value: Amount::from_sat(10_000),
        script_pubkey: ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(rand::random())),
    };
    let chain = &cluster.chain;
    chain.set_service(0, Service::StuckAt(chain.tip()?.height))?;
    for _ in 0..BLOCKS {
        let txs = (0..transactions).map(|_| faucet::transaction(vec![output(), output()]));
        chain.mine_with(txs.collect())?;
    }
    let (height, began) = (chain.tip()?.height, Instant::now());
    chain.set_service(0, Service::Normal)?;
    let name = ["picket_block_height".into()];
    while cluster.metrics(&name).context("the node did not give its height")?[0] < height.into() {
        ensure!(began.elapsed() < Duration::from_secs(30), "the node did not reach block {height}");
        sleep(TIP_POLL_PERIOD);
    }
    Ok(began.elapsed())
}
