//! Asks peers to close the listed channels, for as long as the process runs.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bitcoin::Network;
use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::ChannelReestablish;
use picket_channel::{ChannelId, Keys, encode, error};
use picket_log::{Gate, Held, Position};
use picket_transport::{Endpoint, Event, Limits, Options};

use crate::ChannelList;

/// Dials every listed peer, and accepts those that dial `listen`.
pub fn start(
    list: &ChannelList,
    keys: &Keys,
    network: Network,
    listen: SocketAddr,
    gate: Gate,
) -> Result<()> {
    let options = Options {
        node_secret: keys.node_secret(),
        listen,
        features: picket_router::features(),
        chain_hash: ChainHash::using_genesis_block_const(network),
        limits: Limits::default(),
        shard_of: Arc::new(|_| 0),
    };
    let prepared = picket_transport::endpoints(options, 1)?.remove(0);
    let mut endpoint =
        prepared.open(gate, None).with_context(|| format!("cannot listen on {listen}"))?;
    let mut requests: HashMap<PublicKey, Vec<Vec<u8>>> = HashMap::new();
    for listed in list.channels.values() {
        let id = ChannelId::of_funding(listed.terms.funding);
        requests.entry(listed.peer.key()).or_default().extend(request(id, keys));
    }
    for &peer in requests.keys() {
        endpoint
            .keep_connected(peer, list.addresses.get(&peer.into()).cloned().unwrap_or_default());
    }
    thread::Builder::new().name("peers".into()).spawn(move || serve(endpoint, &requests))?;
    Ok(())
}

/// BOLT 1 has a peer fail a channel on `error`, and BOLT 2 on a next commitment number of zero.
/// Implementations differ in which they act on, so both are sent.
fn request(id: ChannelId, keys: &Keys) -> [Vec<u8>; 2] {
    let reestablish = ChannelReestablish {
        channel_id: id.into(),
        next_local_commitment_number: 0,
        next_remote_commitment_number: 0,
        your_last_per_commitment_secret: [0; 32],
        my_current_per_commitment_point: keys.node_id().key(),
        next_funding: None,
        my_current_funding_locked: None,
    };
    [encode(&reestablish), error(id, "this node has lost its state; please close the channel")]
}

fn serve(mut endpoint: Endpoint, requests: &HashMap<PublicKey, Vec<Vec<u8>>>) -> ! {
    let mut events = Vec::new();
    loop {
        endpoint.poll(Duration::from_secs(1), true, &mut events);
        for event in events.drain(..) {
            let Event::Connected { conn, peer, .. } = event else { continue };
            let Some(messages) = requests.get(&peer) else {
                tracing::warn!(%peer, "a peer that is not listed connected; is there a newer list?");
                continue;
            };
            for message in messages {
                endpoint.send(conn, Held::new(Position::default(), message.clone()));
            }
        }
    }
}
