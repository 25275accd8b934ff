//! The active watches whether its connections with its largest peers get anywhere.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use picket_channel::NodeId;
use picket_succession::timers::RECOVERY;
use picket_succession::{Connection, Stalls, weights};
use picket_transport::{Progress, Stall};

use crate::entry::inner_addresses;
use crate::instance::Instance;
use crate::reach::TARGET_PEERS;
use crate::workers::Workers;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Choosing them goes through all channels, so a choice lasts so long for each peer, up to a limit.
const CHOSEN_PER_PEER: Duration = Duration::from_millis(2);
const LONGEST_CHOSEN: Duration = Duration::from_secs(5);
/// By then the large pings have shown whether a narrow connection is one of most.
const SHRUNK_AFTER: Duration = Duration::from_secs(4);
/// If so, other hosts' paths are tried first.
const MOST_SHRUNK_AFTER: Duration = Duration::from_secs(25);

/// A peer, and its capacity in satoshis. The largest sorts first.
type Peer = (Reverse<u64>, NodeId);

/// The largest connected peers of each entry, each with its capacity.
#[derive(Default)]
struct Chosen {
    peers: Vec<(u64, PublicKey)>,
    until: Option<Instant>,
}

/// Runs on a thread of its own.
pub(super) fn watch(instance: &Arc<Instance>) {
    let (workers, tunnel) = (&instance.active.wait().workers, instance.entry.tunnel.as_ref());
    let inner = inner_addresses(&instance.config);
    let (mut chosen, mut last_carrier) = (Chosen::default(), None);
    let mut mostly_narrow_at = None::<Instant>;
    let is_sound = Arc::new(AtomicBool::new(true));
    let shown = is_sound.clone();
    instance.spawn("address-trial", move |instance| super::address_trial::keep(instance, &shown));
    loop {
        sleep(LOOK_EVERY);
        let routed = tunnel.filter(|_| instance.config.routed_address().is_some());
        let carrier = routed.and_then(|it| it.view().carrying.iter().position(|&carries| carries));
        if std::mem::replace(&mut last_carrier, carrier) != carrier {
            workers.visit_each(ANSWER_WITHIN, |_, endpoint| endpoint.hurry_stalled(RECOVERY));
        }
        let connection = |(capacity_sat, progress): (u64, Progress)| {
            let path = inner.iter().position(|&it| Some(it) == progress.inner);
            Connection {
                capacity_sat,
                entry: if routed.is_some() {
                    path.and(carrier)
                } else if inner.len() > 1 {
                    path
                } else {
                    path.and(progress.ends).and_then(|(port, remote)| tunnel?.lane_of(port, remote))
                },
                is_narrow: progress.stall == Some(Stall::Narrow),
                is_dark: matches!(progress.stall, Some(Stall::Dark | Stall::DarkAndIdle)),
                has_address: progress.has_address,
                is_caller: progress.is_caller,
            }
        };
        if chosen.until < Some(Instant::now()) {
            chosen = choose(workers).unwrap_or(chosen);
        }
        let looked = look(workers, &chosen.peers);
        if tunnel.is_some()
            && inner.len() == 1
            && let Some(progress) = progress_of(workers, &chosen.peers)
        {
            is_sound.store(is_mostly_sound(&progress), Relaxed);
        }
        let connections = Vec::from_iter(looked.into_iter().flatten().map(connection));
        let stalls = Stalls::of(&connections);
        mostly_narrow_at = stalls.are_most_narrow().then(Instant::now).or(mostly_narrow_at);
        if !connections.is_empty() {
            let are_most = mostly_narrow_at.is_some_and(|at| at.elapsed() < SHRUNK_AFTER);
            let after = if are_most { MOST_SHRUNK_AFTER } else { SHRUNK_AFTER };
            workers.visit_each(ANSWER_WITHIN, move |_, endpoint| endpoint.shrink_narrow(after));
        }
        instance.health.judge.lock().connections = connections;
    }
}

/// Whether most of the connections in the tunnel move, by weight. A few small ones do not speak for
/// large peers that are dialled from this host's own address.
fn is_mostly_sound(progress: &[(u64, Progress)]) -> bool {
    let weights = weights(&Vec::from_iter(progress.iter().map(|(sat, _)| *sat)));
    let is_sound =
        |it: &Progress| it.inner.is_some() && matches!(it.stall, None | Some(Stall::Narrow));
    progress
        .iter()
        .zip(weights)
        .filter(|((_, it), _)| is_sound(it))
        .map(|(_, weight)| weight)
        .sum::<f32>()
        > 0.5
}

fn progress_of(workers: &Workers, peers: &[(u64, PublicKey)]) -> Option<Vec<(u64, Progress)>> {
    let asked = peers.to_vec();
    let progress = workers.visit_each(ANSWER_WITHIN, move |_, endpoint| {
        Vec::from_iter(asked.iter().filter_map(|(sat, id)| Some((*sat, endpoint.progress(id)?))))
    });
    Some(progress?.concat())
}

/// The capacity and the progress of these `peers`. `None` while no connection is stalled.
fn look(workers: &Workers, peers: &[(u64, PublicKey)]) -> Option<Vec<(u64, Progress)>> {
    let found = workers.visit_each(ANSWER_WITHIN, |_, endpoint| {
        let stalls = [Stall::Narrow, Stall::Dark, Stall::DarkAndIdle];
        stalls.into_iter().find(|&stall| endpoint.has_stall(stall))
    })?;
    if found.iter().all(Option::is_none) {
        return None;
    }
    let (progress, probed) = (progress_of(workers, peers)?, peers.to_vec());
    // Among thousands of peers some small one is always dark, which is no reason to trouble the rest.
    // Nor is a lost keepalive: a successor resets a connection whose ping was lost.
    let may_be_narrow = |it: &Progress| matches!(it.stall, Some(Stall::Narrow | Stall::Dark));
    if found.contains(&Some(Stall::Narrow)) || progress.iter().any(|(_, it)| may_be_narrow(it)) {
        workers.visit_each(ANSWER_WITHIN, move |_, endpoint| {
            probed.iter().for_each(|(_, id)| endpoint.probe(id));
        });
    }
    Some(progress)
}

/// Also has the workers watch them, since an idle connection would show nothing until its next ping.
fn choose(workers: &Workers) -> Option<Chosen> {
    let shards = workers.visit_each(ANSWER_WITHIN, |shard, endpoint| {
        let weigh = |id: &_| (Reverse(shard.directory().capacity_with(id).to_sat()), *id);
        let peers = shard.state().peers().keys().map(weigh);
        let mut peers = Vec::from_iter(peers.filter(|(Reverse(sat), _)| *sat > 0));
        peers.sort();
        let with_entry = |peer: &Peer| Some((endpoint.entry_of(&peer.1.key())?, *peer));
        let connected = peers.iter().filter_map(with_entry);
        (peers.len(), Vec::from_iter(connected.take(picket_entry::HOSTS * TARGET_PEERS)))
    })?;
    let count: usize = shards.iter().map(|(count, _)| count).sum();
    let mut connected: Vec<(Option<Ipv4Addr>, Peer)> =
        shards.into_iter().flat_map(|(_, connected)| connected).collect();
    connected.sort();
    let by_entry = connected.chunk_by(|one, other| one.0 == other.0);
    let largest = by_entry.flat_map(|peers| peers.iter().take(TARGET_PEERS));
    let peers = Vec::from_iter(largest.map(|(_, (Reverse(sat), id))| (*sat, id.key())));
    let ids = Vec::from_iter(peers.iter().map(|(_, id)| *id));
    workers.visit_each(ANSWER_WITHIN, move |_, endpoint| endpoint.watch(&ids))?;
    let lasts = LONGEST_CHOSEN.min(CHOSEN_PER_PEER.mul_f64(count as f64));
    Some(Chosen { peers, until: Some(Instant::now() + lasts) })
}
