//! LND's calls about other nodes' channels, and routes through them.

use std::collections::HashMap;

use bitcoin::Amount;
use picket_api::model::Stage;
use picket_api::proto::lnrpc::*;
use picket_channel::{Msat, ShortChannelId};
use picket_graph::{Funding, Policy};
use tonic::Code;

use crate::fixture::*;

/// We have the channels 0 and 2, with the nodes 1 and 3. Node 9 joins those by the channels 10 and 11.
fn cluster() -> Cluster {
    let cluster = Cluster::start(&[Stage::Active; 3]);
    let network = cluster.world.lock().network.clone().unwrap();
    for (index, peer) in [(10, 1), (11, 3)] {
        let mut ends = [peer, 9].map(node_id);
        ends.sort();
        let max_htlc = Msat(2_000_000_000);
        let policy =
            Policy { timestamp: 9, expiry_delta: 40, base_msat: 7, max_htlc, ..Policy::default() };
        let funding = Funding::Unspent(funding(index), Amount::from_sat(2_000_000));
        let channel =
            picket_graph::Channel { ends, policies: [Some(policy); 2], funding, heard_at: 0 };
        network.write(|graph| graph.insert(ShortChannelId(scid(index)), channel));
    }
    cluster
}

#[test]
fn the_graph_has_our_channels_and_the_others() {
    let cluster = cluster();
    let graph =
        cluster.wait(cluster.lnd(1).describe_graph(ChannelGraphRequest::default())).unwrap();
    let ids = Vec::from_iter(graph.edges.iter().map(|edge| edge.channel_id));
    assert_eq!((graph.nodes.len(), ids), (5, [0, 2, 10, 11].map(scid).into()));

    let chan_point = funding(11).to_string();
    for request in [
        ChanInfoRequest { chan_id: scid(11), ..Default::default() },
        ChanInfoRequest { chan_point: chan_point.clone(), ..Default::default() },
    ] {
        let edge = cluster.wait(cluster.lnd(0).get_chan_info(request)).unwrap();
        assert_eq!((&edge, &edge.chan_point), (&graph.edges[3], &chan_point));
    }
    let node = |number| {
        let request = NodeInfoRequest {
            pub_key: node_id(number).to_string(),
            include_channels: true,
            ..Default::default()
        };
        let node = cluster.wait(cluster.lnd(0).get_node_info(request)).map_err(|it| it.code())?;
        Ok((node.channels.len(), node.total_capacity))
    };
    assert_eq!([1, 9, 8].map(node), [Ok((2, 3_000_000)), Ok((2, 4_000_000)), Err(Code::NotFound)]);
    assert_eq!(cluster.json("graph")[0]["capacity_sat"], 6_000_000);
    assert_eq!(cluster.json("fees").as_array().unwrap().len(), 3);
}

#[test]
fn a_route_is_in_lnds_form_and_within_our_channels_means() {
    let cluster = cluster();
    let round = |amt| QueryRoutesRequest {
        pub_key: node_id(0).to_string(),
        amt,
        outgoing_chan_id: scid(0),
        last_hop_pubkey: node_id(3).0.into(),
        dest_custom_records: HashMap::from([(70_000, vec![1])]),
        ..Default::default()
    };
    let query = |request| cluster.wait(cluster.lnd(2).query_routes(request));
    let route = query(round(100_000)).unwrap().routes.remove(0);
    let hop = |hop: &Hop| (hop.chan_id, hop.chan_capacity, hop.fee_msat, hop.expiry);
    let expected = [
        (scid(0), 1_000_000, 7, 700),
        (scid(10), 2_000_000, 7, 660),
        (scid(11), 2_000_000, 78_700, 580),
        (scid(2), 1_000_000, 0, 580),
    ];
    assert_eq!(Vec::from_iter(route.hops.iter().map(hop)), expected);
    assert_eq!((route.total_amt_msat, route.total_time_lock), (100_078_714, 740));
    assert_eq!(route.hops[3].custom_records.len(), 1);

    let limit = |msat| Some(FeeLimit { limit: Some(fee_limit::Limit::FixedMsat(msat)) });
    let channel_id = scid(10);
    let edge = EdgeLocator { channel_id, direction_reverse: node_id(1) > node_id(9) };
    // The peer has 389,999.5 sat, and must keep 20,000.
    assert!(query(round(369_999)).is_ok());
    for request in [
        round(370_000),
        QueryRoutesRequest { fee_limit: limit(78_713), ..round(100_000) },
        QueryRoutesRequest { cltv_limit: 239, ..round(100_000) },
        QueryRoutesRequest { ignored_edges: vec![edge], ..round(100_000) },
        QueryRoutesRequest { ignored_nodes: vec![node_id(9).0.into()], ..round(100_000) },
    ] {
        assert_eq!(query(request).unwrap_err().message(), "unable to find a path to destination");
    }
    for request in [
        round(0),
        round(-1),
        QueryRoutesRequest { final_cltv_delta: -1, ..round(1) },
        QueryRoutesRequest { last_hop_pubkey: vec![2], ..round(1) },
    ] {
        assert_eq!(query(request).unwrap_err().code(), Code::InvalidArgument);
    }
}

#[test]
fn after_a_takeover_a_query_waits_for_the_peer_that_it_needs() {
    let cluster = Cluster::start(&[Stage::Inactive]);
    let query = |node| {
        let pub_key = node_id(node).to_string();
        let request = QueryRoutesRequest { pub_key, amt: 1000, ..Default::default() };
        cluster.wait(cluster.lnd(0).query_routes(request)).is_ok()
    };
    assert!(!query(8));
    std::thread::scope(|threads| {
        let found = threads.spawn(|| query(1));
        std::thread::sleep(std::time::Duration::from_millis(300));
        cluster.world.lock().stages = vec![Stage::Active];
        assert!(found.join().unwrap());
    });
}

#[test]
fn a_hint_leads_to_a_node_that_the_graph_lacks() {
    let cluster = cluster();
    let node_id = |number| node_id(number).to_string();
    let hint = HopHint { node_id: node_id(9), chan_id: 5, fee_base_msat: 3, ..Default::default() };
    let request = QueryRoutesRequest {
        pub_key: node_id(8),
        amt: 1_000,
        route_hints: vec![RouteHint { hop_hints: vec![hint] }],
        ..Default::default()
    };
    let route = cluster.wait(cluster.lnd(0).query_routes(request)).unwrap().routes.remove(0);
    assert_eq!((route.hops[2].chan_id, route.total_fees_msat), (5, 7 + 3));
}
