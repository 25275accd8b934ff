//! What the node passes on for no fee: the network's gossip, and onion messages.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use bitcoin::secp256k1::{PublicKey, Secp256k1};
use lightning::blinded_path::EmptyNodeIdLookUp;
use lightning::onion_message::async_payments::{AsyncPaymentsMessage, ReleaseHeldHtlc};
use lightning::onion_message::messenger::{Destination, OnionMessagePath, create_onion_message};
use lightning::sign::KeysManager;
use picket_peers::{ChannelSpec, Message, PeerIndex, PeerSpec};

use super::graph::{CAPACITY_SAT, CHANNELS, NODES};
use super::guests::Guests;
use crate::Cluster;
use crate::gossip::{Listener, MadeUpNetwork, filter, raw};

const NEWS_EVERY: Duration = Duration::from_millis(100);
const FLOODERS: usize = 100;
const FLOODERS_WITH_CHANNELS: usize = 8;
/// Half of them come from the flooders with channels.
const ONION_MESSAGES_PER_MS: usize = 10;
const FLOODED_PEERS: usize = 60;

/// One new peer is the node's source, and another counts what a subscriber to everything is sent.
/// A tenth of the workload's subscribers want everything too.
pub fn relay_gossip(cluster: &Cluster, end: Instant) -> Result<String> {
    let ((asked, queries), (counter, _)) = (Listener::new(), Listener::new());
    let peer = |it| PeerSpec { dialable: false, routing: Some(it as _), ..PeerSpec::default() };
    let guests = Guests::join_as(cluster, vec![peer(asked), peer(counter.clone())])?;
    let (swarm, source) = (&guests.swarm, PeerIndex(0));
    let network =
        MadeUpNetwork::new(&[swarm.node_secret(source)], NODES, CHANNELS, &cluster.chain)?;
    let channel =
        ChannelSpec { peer: source, capacity_sat: CAPACITY_SAT, push_msat: 0, announced: true };
    swarm.open_channels(&[channel], Duration::from_secs(60))?;
    guests.open([1])?;
    swarm.send(PeerIndex(1), filter(0));

    let peers = BTreeSet::from_iter(cluster.channels.iter().map(|channel| channel.peer));
    let (subscribers, unix_s) = (peers.iter().step_by(10), UNIX_EPOCH.elapsed()?.as_secs() as u32);
    for (number, peer) in subscribers.clone().enumerate() {
        cluster.swarm.send(*peer, filter(if number % 10 == 9 { 0 } else { unix_s }));
    }
    let mut due = Instant::now();
    while due < end {
        match queries.recv_timeout(due - Instant::now()) {
            Ok(query) => network.answer(swarm, source, query),
            Err(_) => {
                swarm.send(source, network.news(&mut rand::rng())?);
                due += NEWS_EVERY;
            }
        }
    }
    let (subscribers, updates) = (subscribers.len(), counter.updates());
    ensure!(updates > 2 * cluster.channels.len(), "a subscriber got only {updates} updates");
    Ok(format!(
        "{subscribers} peers subscribed, and one that wanted all was sent {updates} updates"
    ))
}

pub fn flood_onion_messages(cluster: &Cluster, end: Instant) -> Result<String> {
    let guests = Guests::join(cluster, FLOODERS)?;
    guests.open(0..FLOODERS_WITH_CHANNELS)?;
    let peers = BTreeSet::from_iter(cluster.channels.iter().map(|channel| channel.peer));
    let to = |peer| onion_message(cluster.testbed.node_id(), cluster.swarm.identity(peer).0);
    let messages = peers.into_iter().take(FLOODED_PEERS).map(to).collect::<Result<Vec<_>>>()?;
    let (mut due, mut sent) = (Instant::now(), 0);
    while due < end {
        for number in sent..sent + ONION_MESSAGES_PER_MS {
            let flooder = number / 2 % [FLOODERS, FLOODERS_WITH_CHANNELS][number % 2];
            let message = &messages[rand::random_range(0..messages.len())];
            guests.swarm.send(PeerIndex(flooder), message.clone());
        }
        (due, sent) = (due + Duration::from_millis(1), sent + ONION_MESSAGES_PER_MS);
        sleep(due - Instant::now());
    }
    Ok(format!("{sent} onion messages offered, {} disconnections", guests.disconnections()))
}

fn onion_message(node: PublicKey, to: PublicKey) -> Result<Message> {
    let keys = &KeysManager::new(&[9; 32], 0, 0, true);
    let path = OnionMessagePath {
        intermediate_nodes: vec![node],
        destination: Destination::Node(to),
        first_node_addresses: Vec::new(),
    };
    let contents = AsyncPaymentsMessage::ReleaseHeldHtlc(ReleaseHeldHtlc {});
    let (lookup, curve) = (&EmptyNodeIdLookUp {}, Secp256k1::new());
    let made = create_onion_message(&keys, &keys, &lookup, &curve, path, contents, None);
    Ok(raw(made.map_err(|error| anyhow!("cannot make an onion message: {error:?}"))?.1))
}
