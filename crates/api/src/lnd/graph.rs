//! This node, its peers, and the graph of its own channels.

use std::collections::BTreeSet;

use picket_channel::{Msat, NodeId, PeerAddress};
use picket_config::Config;
use tonic::Status;

use super::{sat, signed, whole_sat};
use crate::input::parse_node_id;
use crate::model::{self, Stage, View};
use crate::proto::lnrpc::*;

// Clients compare an error's text with these, to tell a missing entry from a failure.
const NO_SUCH_CHANNEL: &str = "edge not found";
const NO_SUCH_NODE: &str = "unable to find node";

/// Colours are not kept, and clients insist on one.
const COLOR: &str = "#000000";

pub fn info(view: &View, config: &Config) -> GetInfoResponse {
    let model::Snapshot { node_id, tip, channels, peers } = &view.snapshot;
    let count = |stage| channels.iter().filter(|channel| channel.stage == stage).count() as u32;
    let uri = |address| format!("{node_id}@{address}");
    GetInfoResponse {
        identity_pubkey: node_id.to_string(),
        alias: config.node.alias.clone(),
        num_pending_channels: count(Stage::Opening),
        num_active_channels: count(Stage::Active),
        num_inactive_channels: view.open_channels().count() as u32 - count(Stage::Active),
        num_peers: peers.values().filter(|peer| peer.connection.is_some()).count() as u32,
        block_height: tip.height.0,
        block_hash: tip.hash.to_string(),
        best_header_timestamp: tip.unix_s.into(),
        synced_to_chain: tip.healthy,
        uris: config.peer_addresses().into_iter().map(uri).collect(),
        version: super::version::text(),
        chains: vec![Chain { chain: "bitcoin".into(), network: config.network.name().into() }],
        color: COLOR.to_owned(),
    }
}

pub fn peers(view: &View) -> ListPeersResponse {
    let connected = |(id, peer): (&NodeId, &model::Peer)| {
        let (address, inbound) = peer.connection?;
        let total =
            |of: fn(&model::Channel) -> Msat| view.with_peer(id).map(of).map(whole_sat).sum();
        Some(Peer {
            pub_key: id.to_string(),
            address: address.to_string(),
            sat_sent: total(|channel| channel.counters.sent),
            sat_recv: total(|channel| channel.counters.received),
            inbound,
        })
    };
    ListPeersResponse { peers: view.snapshot.peers.iter().filter_map(connected).collect() }
}

pub fn channel(view: &View, request: &ChanInfoRequest) -> Result<ChannelEdge, Status> {
    let channel = match request.chan_point.parse() {
        Ok(funding) => view.with_funding(funding),
        Err(_) => view.with_scid(request.chan_id),
    };
    let open = channel.filter(|channel| channel.is_open());
    open.map(|channel| edge(view, channel)).ok_or_else(|| Status::not_found(NO_SUCH_CHANNEL))
}

pub fn node(view: &View, request: &NodeInfoRequest, config: &Config) -> Result<NodeInfo, Status> {
    let id = parse_node_id(&request.pub_key)?;
    let node = vertex(view, &id, config).ok_or_else(|| Status::not_found(NO_SUCH_NODE))?;
    let channels: Vec<_> = match id == view.snapshot.node_id {
        true => view.open_channels().collect(),
        false => view.with_peer(&id).filter(|channel| channel.is_open()).collect(),
    };
    let listed = channels.iter().filter(|channel| request.include_channels && channel.terms.public);
    Ok(NodeInfo {
        node: Some(node),
        num_channels: channels.len() as u32,
        total_capacity: channels.iter().map(|channel| sat(channel.terms.capacity)).sum(),
        channels: listed.map(|channel| edge(view, channel)).collect(),
    })
}

pub fn whole(view: &View, request: &ChannelGraphRequest, config: &Config) -> ChannelGraph {
    let is_listed = |channel: &&model::Channel| channel.terms.public || request.include_unannounced;
    let peers = view.open_channels().map(|channel| channel.peer);
    let nodes: BTreeSet<_> = peers.chain([view.snapshot.node_id]).collect();
    ChannelGraph {
        nodes: nodes.iter().filter_map(|id| vertex(view, id, config)).collect(),
        edges: view.open_channels().filter(is_listed).map(|channel| edge(view, channel)).collect(),
    }
}

fn vertex(view: &View, id: &NodeId, config: &Config) -> Option<LightningNode> {
    let (alias, addresses, last_update) = if *id == view.snapshot.node_id {
        (config.node.alias.clone(), config.peer_addresses(), 0)
    } else {
        let peer = view.snapshot.peers.get(id)?;
        (peer.alias.clone(), peer.addresses.clone(), peer.announced_unix_s)
    };
    let address =
        |address: PeerAddress| NodeAddress { network: "tcp".into(), addr: address.to_string() };
    Some(LightningNode {
        last_update,
        pub_key: id.to_string(),
        alias,
        addresses: addresses.into_iter().map(address).collect(),
        color: COLOR.to_owned(),
    })
}

fn edge(view: &View, channel: &model::Channel) -> ChannelEdge {
    let mut ends =
        [(view.snapshot.node_id, Some(channel.policy)), (channel.peer, channel.peer_policy)];
    ends.sort_by_key(|(id, _)| id.0);
    let updates = ends.iter().filter_map(|(_, policy)| Some(policy.as_ref()?.updated_unix_s));
    ChannelEdge {
        channel_id: channel.id(),
        chan_point: channel.terms.funding.to_string(),
        last_update: updates.max().unwrap_or_default(),
        node1_pub: ends[0].0.to_string(),
        node2_pub: ends[1].0.to_string(),
        capacity: sat(channel.terms.capacity),
        node1_policy: ends[0].1.map(routing_policy),
        node2_policy: ends[1].1.map(routing_policy),
    }
}

fn routing_policy(policy: model::Policy) -> RoutingPolicy {
    RoutingPolicy {
        time_lock_delta: policy.fees.expiry_delta.into(),
        min_htlc: signed(policy.min_htlc.0),
        fee_base_msat: policy.fees.base_msat.into(),
        fee_rate_milli_msat: policy.fees.rate_ppm.into(),
        disabled: policy.disabled,
        max_htlc_msat: policy.max_htlc.0,
        // Clients refuse a policy with no time.
        last_update: policy.updated_unix_s.max(1),
    }
}
