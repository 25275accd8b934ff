//! Copies channels and peers out of the shards, a few at a time.

use std::collections::BTreeMap;

use bitcoin::Txid;
use picket_api::model::{Channel, Htlc, Peer, Policy, Progress, Snapshot, Splices, Stage, Tip};
use picket_channel::{ChannelKey, Closure, Direction, NodeId, Side};
use picket_onchain::PendingHtlc;
use picket_router::{Link, Shard};

use super::CHANNELS_PER_TURN;
use crate::active::Active;
use crate::duties::funds::awaited_funding;

/// A peer may send 64 KiB of feature bits. None past these has a meaning.
const FEATURE_BYTES: usize = 256;

pub async fn take(Active { workers, chain, .. }: &Active) -> Snapshot {
    // The last snapshot and the answers made from it are tens of megabytes, which the allocator
    // would keep for seconds: see `journal/network-graph.md`.
    // SAFETY: it has no precondition.
    unsafe { libmimalloc_sys::mi_collect(true) };
    let tip_time = chain.with_state(|chain| chain.tip_time());
    let mut snapshot = workers.ask(0, move |shard| begin(shard, tip_time)).await;
    // Before the channels, so that one that is signed in between is not missed.
    snapshot.unsigned = workers.ask_each(|shard| Vec::from_iter(shard.unsigned())).await.concat();
    let counts = workers.ask_each(|shard| shard.state().links().len()).await;
    snapshot.channels.reserve(counts.iter().sum());
    for shard in workers.shards() {
        let mut after = None;
        loop {
            let page = workers.ask(shard, move |shard| page(shard, after)).await;
            let is_last = page.len() < CHANNELS_PER_TURN;
            for (channel, peer) in page {
                after = Some(channel.key);
                snapshot.peers.insert(channel.peer, peer);
                snapshot.channels.push(channel);
            }
            if is_last {
                break;
            }
        }
        let connected = workers.ask(shard, |shard| {
            let flags = |id| {
                shard
                    .peer_features(id)
                    .map(|it| it.le_flags().iter().take(FEATURE_BYTES).copied().collect())
            };
            Vec::from_iter(shard.connected_peers().map(|peer| (peer, flags(peer.0))))
        });
        for ((id, address, inbound), features) in connected.await {
            let peer = snapshot.peers.entry(id).or_default();
            (peer.connection, peer.features) =
                (Some((address, inbound)), features.unwrap_or_default());
        }
    }
    let spoilt = chain.needs().spoilt_splices;
    chain.with_state(|chain| {
        for channel in &mut snapshot.channels {
            channel.is_given_up = awaited_funding(&channel.terms, &channel.funding, channel.scid)
                .is_some_and(|txid| chain.lacks_funding(channel.key, txid));
            channel.memo = chain.memo(channel.key).unwrap_or_default().to_owned();
            if let Some(splices) = &mut channel.splices {
                (splices.mined, splices.gained_on_chain) = chain.spliced(channel.key);
                splices.versions.iter_mut().for_each(|it| it.is_spoilt = spoilt.contains(&it.txid));
            }
        }
    });
    snapshot
}

/// The workers only copy the channels. Their commitments are built on the caller's thread.
pub async fn htlc_outputs(
    Active { workers, chain, .. }: &Active,
    channels: Vec<ChannelKey>,
) -> BTreeMap<ChannelKey, Vec<PendingHtlc>> {
    let keys = workers.ask(0, |shard| shard.settings().keys.clone()).await;
    let copy = move |shard: &mut Shard| {
        let links = channels.iter().filter_map(|key| shard.state().link(*key));
        Vec::from_iter(links.map(|link| link.channel.clone()))
    };
    let list = |channel: picket_channel::Channel| {
        let trail = chain.with_state(|chain| chain.trail(channel.key()).cloned())?;
        Some((channel.key(), PendingHtlc::list(&channel, &keys, &trail)))
    };
    workers.ask_each(copy).await.into_iter().flatten().filter_map(list).collect()
}

/// The worker only copies a channel that was closed by force. Its commitment is built here.
pub async fn progress(Active { workers, chain, .. }: &Active, key: ChannelKey) -> Option<Progress> {
    let read = move |shard: &mut Shard| {
        let link = shard.state().link(key)?;
        let channel = &link.channel;
        let is_forced = channel.closure() == Some(&Closure::Forced) && !link.is_close_withheld();
        let forced = is_forced.then(|| (channel.clone(), shard.settings().keys.clone()));
        let htlcs = channel.incoming().count() + channel.outgoing().count();
        let agreed = agreed_close(channel).filter(|_| !channel.is_close_underpaid());
        Some((stage(shard, link), htlcs, agreed, forced))
    };
    let owner = workers.directory.shard_of_channel(key)?;
    let (stage, htlcs, agreed, forced) = workers.ask(owner, read).await?;
    let forced = forced.and_then(|(channel, keys)| channel.local_commitment(&keys));
    let closing = agreed.or(forced.map(|it| it.signed.compute_txid()));
    let confirmed = chain.with_state(|chain| Some(chain.trail(key)?.txid));
    Some(Progress { stage, htlcs, closing, confirmed })
}

pub fn agreed_close(channel: &picket_channel::Channel) -> Option<Txid> {
    match channel.closure() {
        Some(Closure::Cooperative(tx)) => Some(tx.compute_txid()),
        _ => None,
    }
}

fn begin(shard: &Shard, unix_s: u32) -> Snapshot {
    let chain = shard.chain();
    Snapshot {
        node_id: shard.settings().keys.node_id(),
        tip: Tip { height: chain.height, hash: chain.hash, unix_s, healthy: chain.is_fresh },
        channels: Vec::new(),
        unsigned: Vec::new(),
        peers: Default::default(),
        is_reconnecting: shard.is_reconnecting(),
    }
}

fn page(shard: &Shard, after: Option<ChannelKey>) -> Vec<(Channel, Peer)> {
    let links = shard.state().links_after(after).take(CHANNELS_PER_TURN);
    links.map(|link| (channel(shard, link), peer(shard, link.channel.peer()))).collect()
}

fn peer(shard: &Shard, id: NodeId) -> Peer {
    let known = shard.state().peers().get(&id).cloned().unwrap_or_default();
    Peer {
        addresses: known.addresses(),
        alias: known.alias,
        announced_unix_s: known.announced_at,
        connection: None,
        features: Vec::new(),
        is_absent: known.absent,
    }
}

fn channel(shard: &Shard, link: &Link) -> Channel {
    let channel = &link.channel;
    let htlc = |direction, id, amount, hash, expiry| Htlc { direction, id, amount, hash, expiry };
    let incoming =
        channel.incoming().map(|h| htlc(Direction::Incoming, h.id, h.amount, h.hash, h.expiry));
    let outgoing =
        channel.outgoing().map(|h| htlc(Direction::Outgoing, h.id, h.amount, h.hash, h.expiry));
    let (policy, peer_policy) = policies(shard, link);
    let mut terms = channel.shared_terms();
    if channel.last_splice().is_some() {
        let own = std::sync::Arc::make_mut(&mut terms);
        [own.local.reserve, own.remote.reserve] =
            [Side::Local, Side::Remote].map(|it| channel.reserve(it));
    }
    let close_address = terms.local.upfront_script.as_ref().and_then(|script| {
        let network = bitcoin::Network::from_chain_hash(shard.settings().chain_hash)?;
        Some(bitcoin::Address::from_script(script, network).ok()?.to_string())
    });
    Channel {
        key: channel.key(),
        peer: channel.peer(),
        terms,
        splices: Splices::of(channel),
        funding: *channel.funding(),
        scid: channel.scid(),
        alias: channel.alias(),
        peer_alias: channel.peer_alias(),
        stage: stage(shard, link),
        is_given_up: false,
        is_forced: channel.closure() == Some(&Closure::Forced),
        is_close_withheld: link.is_close_withheld(),
        is_announced: link.is_announced(),
        is_imported: shard.settings().keys.is_imported(channel.key()),
        close_address,
        memo: String::new(),
        agreed_close: agreed_close(channel),
        uptime: shard.uptime(channel),
        balances: channel.balances(),
        counters: channel.counters(),
        updates: channel.local_number().0,
        htlcs: incoming.chain(outgoing).collect(),
        policy,
        peer_policy,
        bounds: link.bounds(),
    }
}

pub fn stage(shard: &Shard, link: &Link) -> Stage {
    match &link.channel {
        channel if channel.is_closed() => Stage::Closed,
        channel if link.is_in_doubt() && channel.usable_id().is_some() => Stage::InDoubt,
        channel if !channel.is_ready() => Stage::Opening,
        channel if channel.is_shutting_down() => Stage::ShuttingDown,
        channel if shard.is_unfunded(channel.key()) => Stage::Inactive,
        channel if channel.is_live() && !shard.is_stalled(channel) => Stage::Active,
        _ => Stage::Inactive,
    }
}

/// Ours and the peer's.
pub fn policies(shard: &Shard, link: &Link) -> (Policy, Option<Policy>) {
    let (min_htlc, max_htlc) = link.bounds().range(link.channel.terms(), link.channel.funding());
    let ours = Policy {
        fees: link.policy().unwrap_or(shard.settings().policy),
        min_htlc,
        max_htlc,
        disabled: link.update().is_some_and(|ours| ours.disabled),
        inbound: link.inbound_fee(),
        updated_unix_s: link.update().map_or(0, |ours| ours.timestamp),
    };
    let theirs = link.peer_update().map(|theirs| Policy {
        fees: picket_router::Policy {
            base_msat: theirs.base_msat,
            rate_ppm: theirs.rate_ppm,
            expiry_delta: theirs.expiry_delta,
        },
        min_htlc: theirs.htlc_minimum,
        max_htlc: theirs.htlc_maximum,
        disabled: theirs.disabled,
        inbound: theirs.inbound,
        updated_unix_s: theirs.timestamp,
    });
    (ours, theirs)
}
