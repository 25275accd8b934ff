//! `SubscribeChannelGraph`.

use std::collections::{BTreeMap, HashMap};

use picket_channel::{NodeId, ShortChannelId};
use picket_graph::Channel;
use tonic::Status;

use super::{Lnd, Watcher, channel_point};
use crate::lnd::graph::{Whole, as_any, funding_of, routing_policy};
use crate::proto::lnrpc::*;

/// Keeps a message far below the 4 MB that clients accept.
const PER_MESSAGE: usize = 500;

/// The announced channels, and when each node last announced itself.
#[derive(Default)]
pub struct Topology(Option<(BTreeMap<ShortChannelId, Channel>, HashMap<NodeId, u32>)>);

impl Watcher for Topology {
    type Event = GraphTopologyUpdate;

    async fn look(&mut self, lnd: &Lnd) -> Result<Vec<GraphTopologyUpdate>, Status> {
        let before = std::mem::take(self);
        let updates;
        (*self, updates) = lnd.with_graph(move |all| before.compare(&all)).await?;
        Ok(updates)
    }
}

impl Topology {
    fn compare(self, all: &Whole) -> (Self, Vec<GraphTopologyUpdate>) {
        let Whole { view, graph, .. } = all;
        let own = view.open_channels().filter(|it| it.terms.public);
        let own = own.filter_map(|it| Some((it.scid?, as_any(view, it))));
        let channels =
            BTreeMap::from_iter(graph.channels(..).map(|(id, it)| (id, it.clone())).chain(own));
        let mut nodes: HashMap<_, _> = graph
            .nodes()
            .filter_map(|(id, it)| Some((id, it.profile.as_ref()?.timestamp)))
            .collect();
        for (id, peer) in view.snapshot.peers.iter().filter(|(_, it)| it.announced_unix_s > 0) {
            let newest = nodes.entry(*id).or_default();
            *newest = peer.announced_unix_s.max(*newest);
        }
        let Some((old_channels, old_nodes)) = self.0 else {
            return (Self(Some((channels, nodes))), Vec::new());
        };

        let announced = nodes.iter().filter(|(id, unix_s)| old_nodes.get(id) < Some(unix_s));
        let announced = announced.filter_map(|(id, _)| all.vertex(id)).map(node_update);
        let changed = channels.iter().flat_map(|(scid, channel)| {
            let old = old_channels.get(scid).map_or([None; 2], |old| old.policies);
            (0..2)
                .filter(move |end| old[*end] != channel.policies[*end])
                .filter_map(|end| edge_update(*scid, channel, end))
        });
        let closed = old_channels.iter().filter(|(scid, _)| !channels.contains_key(scid));
        let closed = closed.map(|(scid, channel)| {
            let (funding, capacity) = funding_of(channel);
            let (chan_point, closed_height) =
                (Some(channel_point(funding)), view.snapshot.tip.height.0);
            ClosedChannelUpdate { chan_id: scid.0, capacity, closed_height, chan_point }
        });
        let updates = messages(announced, changed, closed);
        (Self(Some((channels, nodes))), updates)
    }
}

fn messages(
    mut announced: impl Iterator<Item = NodeUpdate>,
    mut changed: impl Iterator<Item = ChannelEdgeUpdate>,
    mut closed: impl Iterator<Item = ClosedChannelUpdate>,
) -> Vec<GraphTopologyUpdate> {
    let next = || GraphTopologyUpdate {
        node_updates: announced.by_ref().take(PER_MESSAGE).collect(),
        channel_updates: changed.by_ref().take(PER_MESSAGE).collect(),
        closed_chans: closed.by_ref().take(PER_MESSAGE).collect(),
    };
    std::iter::repeat_with(next).take_while(|it| *it != GraphTopologyUpdate::default()).collect()
}

fn node_update(node: LightningNode) -> NodeUpdate {
    NodeUpdate {
        addresses: node.addresses.iter().map(|address| address.addr.clone()).collect(),
        identity_key: node.pub_key,
        alias: node.alias,
        color: node.color,
        features: node.features,
        node_addresses: node.addresses,
    }
}

fn edge_update(scid: ShortChannelId, channel: &Channel, end: usize) -> Option<ChannelEdgeUpdate> {
    let (funding, capacity) = funding_of(channel);
    Some(ChannelEdgeUpdate {
        chan_id: scid.0,
        chan_point: Some(channel_point(funding)),
        capacity,
        routing_policy: Some(routing_policy(channel.policies[end]?)),
        advertising_node: channel.ends[end].to_string(),
        connecting_node: channel.ends[1 - end].to_string(),
    })
}
