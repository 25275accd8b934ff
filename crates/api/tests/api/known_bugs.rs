//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use picket_api::model::Stage;
use picket_api::proto::lnrpc::ForwardingHistoryResponse;
use picket_history::Forward;

use crate::fixture::*;

/// Some fields of `ForwardingHistoryRequest` as today's LND has it.
#[derive(prost::Message)]
struct FilteredRequest {
    #[prost(uint64, tag = "1")]
    start_time: u64,
    #[prost(uint64, repeated, tag = "6")]
    incoming_chan_ids: Vec<u64>,
}

#[test]
#[should_panic(expected = "known bug api 10")]
fn a_filter_of_the_forwarding_history_is_applied_or_refused() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    let forward = |[incoming_scid, outgoing_scid]: [u64; 2]| Forward {
        unix_ms: 5_000,
        incoming_scid,
        outgoing_scid,
        amount_msat: 1_000,
        fee_msat: 1,
    };
    cluster.world.lock().forwards = [[0, 1], [1, 0]].map(|ends| forward(ends.map(scid))).into();
    let count = |incoming_chan_ids| {
        let mut client = tonic::client::Grpc::new(cluster.connect(0, cluster.admin_token()));
        let request = tonic::Request::new(FilteredRequest { start_time: 1, incoming_chan_ids });
        let path = "/lnrpc.Lightning/ForwardingHistory".parse().unwrap();
        let answer = cluster.wait(async {
            client.ready().await.unwrap();
            client.unary(request, path, tonic_prost::ProstCodec::default()).await
        });
        answer.map(|it: ForwardingHistoryResponse| it.forwarding_events.len())
    };
    assert_eq!(count(Vec::new()).unwrap(), 2);
    let filtered = count(vec![scid(0)]);
    assert!(matches!(filtered, Ok(1) | Err(_)), "known bug api 10: {filtered:?}");
}
