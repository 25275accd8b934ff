//! `picket limits` and `HtlcInterceptor`.

use std::sync::Arc;

use futures_util::stream::unfold;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::proto::routerrpc::{
    CircuitKey, ForwardHtlcInterceptResponse as Answer, ResolveHoldForwardAction as Action,
};
use picket_channel::*;
use picket_router::{Intercepted, Ruling};
use serde_json::json;
use tonic::Code;

use crate::fixture::{Cluster, eventually, node_id};

#[test]
fn a_peers_own_limits_go_over_the_default_until_they_are_reset() {
    let (cluster, peer) = (Cluster::start(&[]), node_id(1));
    cluster.json(&format!("limits {peer} --stop --max-per-minute 0"));
    let rows = cluster.json("limits default --max-pending 5 --max-per-minute 9");
    let pick =
        |row: usize| json!(["stopped", "max_pending", "max_per_minute"].map(|it| &rows[row][it]));
    assert_eq!([0, 1].map(pick), [json!([false, 5, 9]), json!([true, 5, null])]);
    assert!(cluster.world.lock().choices.peer_limits.rules().own[&peer].is_stopped);
    for bad in ["nobody --stop", "default --max-share-percent 0", "default --max-share-percent 300"]
    {
        assert!(cluster.picket(&format!("limits {bad}")).is_err());
    }
    cluster.json(&format!("limits {peer} --reset"));
    assert_eq!(cluster.json("limits"), json!([rows[0]]));
}

#[test]
fn a_tool_behind_a_standby_gets_committed_questions_and_a_bad_answer_ends_its_stream() {
    let cluster = Cluster::start(&[]);
    let (answers, queue) = tokio::sync::mpsc::unbounded_channel();
    let stream = unfold(queue, async |mut queue| Some((queue.recv().await?, queue)));
    let router = |host| RouterClient::new(cluster.connect(host, cluster.admin_token()));
    let mut questions = cluster.wait(router(1).htlc_interceptor(stream)).unwrap();
    let rival = cluster.wait(router(0).htlc_interceptor(futures_util::stream::pending()));
    assert_eq!(rival.unwrap_err().code(), Code::AlreadyExists);

    intercept(&cluster);
    let question = cluster.runtime.block_on(questions.message()).unwrap().unwrap();
    assert_eq!(
        (question.outgoing_requested_chan_id, cluster.world.lock().count("commit_turns")),
        (6, 1)
    );
    for action in [Action::Fail, Action::Settle] {
        let incoming_circuit_key = question.incoming_circuit_key;
        answers
            .send(Answer { incoming_circuit_key, action: action.into(), ..Answer::default() })
            .unwrap();
    }
    assert_eq!(
        cluster.runtime.block_on(questions.message()).unwrap_err().code(),
        Code::InvalidArgument
    );
    let world = cluster.world.lock();
    assert_eq!(world.rulings, [(5, 7, Ruling::Fail(FailureCode::TemporaryChannelFailure.into()))]);
    assert!(world.interceptor.is_none());
}

fn intercept(cluster: &Cluster) {
    let tool = cluster.world.lock().interceptor.clone().unwrap();
    tool(Intercepted {
        source: Source { channel: ChannelKey(1), htlc: HtlcId(7) },
        scids: [5, 6].map(ShortChannelId),
        hash: PaymentHash([3; 32]),
        legs: Default::default(),
        onion: Arc::new(Onion([0; Onion::LENGTH])),
        fails_at: Height(900),
    });
}

#[test]
fn a_revoked_tool_that_does_not_read_rules_no_more_and_loses_its_seat() {
    let cluster = Cluster::start(&[]);
    let revoked = cluster.world.lock().choices.clone();
    let file = crate::macaroons::named(&cluster, "tool offchain:write").unwrap();
    let (answers, queue) = tokio::sync::mpsc::unbounded_channel();
    let stream = unfold(queue, async |mut queue| Some((queue.recv().await?, queue)));
    let mut tool = RouterClient::new(cluster.connect_deaf(0, file));
    let _unread = cluster.wait(tool.htlc_interceptor(stream)).unwrap();
    (0..100).for_each(|_| intercept(&cluster));
    let incoming_circuit_key = Some(CircuitKey { chan_id: 5, htlc_id: 7 });
    let fail = Answer { incoming_circuit_key, action: Action::Fail.into(), ..Answer::default() };
    answers.send(fail.clone()).unwrap();
    eventually(|| cluster.world.lock().rulings.len() == 1);

    cluster.world.lock().choices = revoked;
    answers.send(fail).unwrap();
    eventually(|| cluster.world.lock().interceptor.is_none());
    assert_eq!(cluster.world.lock().rulings.len(), 1);
}
