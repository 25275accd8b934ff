//! This node, its peers, and the network's graph.

use std::collections::{BTreeSet, HashMap};

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use picket_channel::{Msat, NodeId, PeerAddress, ShortChannelId};
use picket_config::Config;
use picket_graph::{Funding, Graph, Policy, Profile, feature_bits};
use tonic::Status;

use super::features::described;
use super::{sat, signed, whole_sat};
use crate::input::parse_node_id;
use crate::model::{self, Stage, View};
use crate::proto::lnrpc::*;

// Clients compare an error's text with these, to tell a missing entry from a failure.
const NO_SUCH_CHANNEL: &str = "edge not found";
const NO_SUCH_NODE: &str = "unable to find node";

pub fn info(
    view: &View,
    config: &Config,
    level: picket_format::Level,
    synced_to_graph: bool,
) -> GetInfoResponse {
    let model::Snapshot { node_id, tip, channels, peers, .. } = &view.snapshot;
    let count = |stage| channels.iter().filter(|channel| channel.stage == stage).count() as u32;
    let uri = |address| format!("{node_id}@{address}");
    GetInfoResponse {
        identity_pubkey: node_id.to_string(),
        alias: config.node.alias.clone(),
        num_pending_channels: view.opening_channels().count() as u32,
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
        color: color(picket_router::COLOR),
        synced_to_graph,
        features: described(feature_bits(picket_router::features(level).le_flags())),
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
            features: described(feature_bits(&peer.features)),
        })
    };
    ListPeersResponse { peers: view.snapshot.peers.iter().filter_map(connected).collect() }
}

/// The node's own channels come from `view`, and all others from `graph`.
pub struct Whole<'a> {
    pub view: &'a View,
    pub graph: &'a Graph,
    pub config: &'a Config,
    pub level: picket_format::Level,
}

impl Whole<'_> {
    pub fn channel(&self, request: &ChanInfoRequest) -> Result<ChannelEdge, Status> {
        let Self { view, graph, .. } = self;
        let (own, other) = match request.chan_point.parse() {
            Ok(funding) => {
                let is_it = |it: &Funding| matches!(it, Funding::Unspent(at, _) if *at == funding);
                (view.with_funding(funding), graph.channels(..).find(|(_, it)| is_it(&it.funding)))
            }
            Err(_) => {
                let scid = ShortChannelId(request.chan_id);
                (view.with_scid(scid.0), graph.channel(scid).map(|channel| (scid, channel)))
            }
        };
        let own = own.filter(|channel| channel.is_open()).map(|channel| own_edge(view, channel));
        own.or(other.map(edge)).ok_or_else(|| Status::not_found(NO_SUCH_CHANNEL))
    }

    pub fn node(&self, request: &NodeInfoRequest) -> Result<NodeInfo, Status> {
        let (Self { view, graph, .. }, id) = (self, parse_node_id(&request.pub_key)?);
        let node = self.vertex(&id).ok_or_else(|| Status::not_found(NO_SUCH_NODE))?;
        let own: Vec<_> = match id == view.snapshot.node_id {
            true => view.open_channels().collect(),
            false => view.with_peer(&id).filter(|channel| channel.is_open()).collect(),
        };
        let others = || graph.channels_of(&id);
        let capacities = own.iter().map(|channel| channel.funding.capacity);
        let capacities = capacities.chain(others().filter_map(|(_, channel)| channel.capacity()));
        let public = own.iter().filter(|it| it.terms.public).map(|it| own_edge(view, it));
        let edges = public.chain(others().map(edge));
        Ok(NodeInfo {
            node: Some(node),
            num_channels: (own.len() + others().count()) as u32,
            total_capacity: capacities.map(sat).sum(),
            channels: if request.include_channels { edges.collect() } else { Vec::new() },
        })
    }

    pub fn describe(&self, request: &ChannelGraphRequest) -> ChannelGraph {
        let Self { view, graph, .. } = self;
        let own = view.open_channels().filter(|it| it.terms.public || request.include_unannounced);
        let others = graph.channels(..).take_while(|_| !request.own_only);
        let peers = view.open_channels().map(|channel| channel.peer);
        let strangers = graph.nodes().take_while(|_| !request.own_only).map(|(id, _)| id);
        let nodes: BTreeSet<_> = peers.chain([view.snapshot.node_id]).chain(strangers).collect();
        ChannelGraph {
            nodes: nodes.iter().filter_map(|id| self.vertex(id)).collect(),
            edges: own.map(|channel| own_edge(view, channel)).chain(others.map(edge)).collect(),
        }
    }

    /// Of the announced channels. One of unknown capacity is left out of the sizes.
    pub fn summary(&self) -> NetworkInfo {
        let own = self.view.open_channels().filter(|channel| channel.terms.public);
        let own = own.map(|it| ([self.view.snapshot.node_id, it.peer], Some(it.funding.capacity)));
        let others = self.graph.channels(..).map(|(_, it)| (it.ends, it.capacity()));
        let (mut degrees, mut sizes, mut count) = (HashMap::<_, u32>::new(), Vec::new(), 0);
        degrees.insert(self.view.snapshot.node_id, 0);
        for (ends, capacity) in own.chain(others) {
            ends.into_iter().for_each(|id| *degrees.entry(id).or_default() += 1);
            sizes.extend(capacity.map(sat));
            count += 1;
        }
        sizes.sort_unstable();
        let (total, size) = (sizes.iter().sum(), |it: Option<&i64>| it.copied().unwrap_or(0));
        NetworkInfo {
            avg_out_degree: 2.0 * f64::from(count) / degrees.len() as f64,
            max_out_degree: degrees.values().copied().max().unwrap_or_default(),
            num_nodes: degrees.len() as u32,
            num_channels: count,
            total_network_capacity: total,
            avg_channel_size: total as f64 / sizes.len().max(1) as f64,
            min_channel_size: size(sizes.first()),
            max_channel_size: size(sizes.last()),
            median_channel_size_sat: size(sizes.get(sizes.len() / 2)),
        }
    }

    pub fn vertex(&self, id: &NodeId) -> Option<LightningNode> {
        let blank = |alias: &str, addresses, timestamp| Profile {
            timestamp,
            alias: alias.to_owned(),
            color: [0; 3],
            addresses,
            features: Vec::new(),
        };
        let (peer, node) = (self.view.snapshot.peers.get(id), self.graph.node(id));
        let announced = node.and_then(|node| node.profile.as_deref()).cloned();
        let profile = match (peer, announced) {
            _ if *id == self.view.snapshot.node_id => Profile {
                color: picket_router::COLOR,
                features: feature_bits(picket_router::features(self.level).le_flags()).collect(),
                ..blank(&self.config.node.alias, self.config.peer_addresses(), 0)
            },
            (_, Some(it)) if peer.is_none_or(|peer| peer.announced_unix_s <= it.timestamp) => it,
            (Some(peer), older) => {
                let newer = blank(&peer.alias, peer.addresses.clone(), peer.announced_unix_s);
                let Profile { color, features, .. } = older.unwrap_or_else(|| newer.clone());
                Profile { color, features, ..newer }
            }
            (None, _) => node.map(|_| blank("", Vec::new(), 0))?,
        };
        // A peer that has announced nothing to the graph has still said what it offers.
        let offered = peer.filter(|_| profile.features.is_empty()).map(|it| &it.features[..]);
        let features =
            profile.features.into_iter().chain(feature_bits(offered.unwrap_or_default()));
        let address =
            |address: PeerAddress| NodeAddress { network: "tcp".into(), addr: address.to_string() };
        Some(LightningNode {
            last_update: profile.timestamp,
            pub_key: id.to_string(),
            alias: profile.alias,
            addresses: profile.addresses.into_iter().map(address).collect(),
            color: color(profile.color),
            features: described(features),
        })
    }
}

fn color(rgb: [u8; 3]) -> String {
    format!("#{}", hex::encode(rgb))
}

fn own_edge(view: &View, channel: &model::Channel) -> ChannelEdge {
    edge((ShortChannelId(channel.id()), &as_any(view, channel)))
}

/// One of our channels, in the form of other nodes'.
pub fn as_any(view: &View, channel: &model::Channel) -> picket_graph::Channel {
    let mut ends =
        [(view.snapshot.node_id, Some(channel.policy)), (channel.peer, channel.peer_policy)];
    ends.sort_by_key(|(id, _)| id.0);
    picket_graph::Channel {
        ends: ends.map(|(id, _)| id),
        policies: ends.map(|(_, it)| it.map(policy)),
        funding: Funding::Unspent(channel.funding.outpoint, channel.funding.capacity),
        heard_at: 0,
    }
}

/// Zeros are what LND says of a channel that it has not looked up.
pub fn funding_of(channel: &picket_graph::Channel) -> (OutPoint, i64) {
    match channel.funding {
        Funding::Unspent(funding, capacity) => (funding, sat(capacity)),
        Funding::Claimed(_) | Funding::Unknown => (OutPoint::new(Txid::all_zeros(), 0), 0),
    }
}

fn edge((scid, channel): (ShortChannelId, &picket_graph::Channel)) -> ChannelEdge {
    let (funding, capacity) = funding_of(channel);
    let updates = channel.policies.iter().flatten().map(|policy| policy.timestamp);
    ChannelEdge {
        channel_id: scid.0,
        chan_point: funding.to_string(),
        last_update: updates.max().unwrap_or_default(),
        node1_pub: channel.ends[0].to_string(),
        node2_pub: channel.ends[1].to_string(),
        capacity,
        node1_policy: channel.policies[0].map(routing_policy),
        node2_policy: channel.policies[1].map(routing_policy),
    }
}

pub fn policy(policy: model::Policy) -> Policy {
    Policy {
        timestamp: policy.updated_unix_s,
        disabled: policy.disabled,
        expiry_delta: policy.fees.expiry_delta,
        min_htlc: policy.min_htlc,
        max_htlc: policy.max_htlc,
        base_msat: policy.fees.base_msat,
        rate_ppm: policy.fees.rate_ppm,
        inbound: policy.inbound,
    }
}

pub fn routing_policy(policy: Policy) -> RoutingPolicy {
    RoutingPolicy {
        time_lock_delta: policy.expiry_delta.into(),
        min_htlc: signed(policy.min_htlc.0),
        fee_base_msat: policy.base_msat.into(),
        fee_rate_milli_msat: policy.rate_ppm.into(),
        disabled: policy.disabled,
        max_htlc_msat: policy.max_htlc.0,
        // Clients refuse a policy with no time.
        last_update: policy.timestamp.max(1),
        inbound_fee_base_msat: policy.inbound.0,
        inbound_fee_rate_milli_msat: policy.inbound.1,
    }
}
