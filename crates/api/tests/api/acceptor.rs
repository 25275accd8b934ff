//! Who has the seat of `ChannelAcceptor`.

use std::time::{Duration, Instant};

use futures_util::stream::{StreamExt, pending};
use lightning::ln::msgs::OpenChannel;
use lightning::util::ser::LengthReadable;
use picket_api::proto::lnrpc::ChannelAcceptRequest;
use picket_channel::ChannelKey;
use picket_router::{Applicant, SCREENING_WITHIN};
use tokio::time::timeout;
use tonic::{Code, Streaming};

use crate::fixture::*;
use crate::relay::Relay;

#[test]
fn a_tool_that_leaves_a_question_unanswered_gives_way_to_another() {
    let cluster = Cluster::start(&[]);
    let connect = |host| cluster.wait(cluster.lnd(host).channel_acceptor(pending()));
    let mut silent = connect(0).unwrap();
    let began = Instant::now();
    offer_channel(&cluster);
    await_question(&cluster, &mut silent);
    while let Err(refusal) = connect(0) {
        assert_eq!(refusal.code(), Code::AlreadyExists);
        assert!(began.elapsed() < SCREENING_WITHIN * 4, "the silent tool keeps the seat");
    }
    assert!(began.elapsed() >= SCREENING_WITHIN, "the tool had time left to answer");
    assert_eq!(cluster.runtime.block_on(silent.message()).unwrap_err().code(), Code::Aborted);
}

#[test]
fn a_frozen_process_gives_way_before_any_channel_is_offered() {
    for (host, rivals_host) in [(0, 2), (1, 0)] {
        let cluster = Cluster::start(&[]);
        let (relay, mut lnd) = Relay::to(&cluster, host);
        let mut frozen = cluster.wait(lnd.channel_acceptor(pending())).unwrap();
        relay.pass_only(relay.received());
        take_seat(&cluster, rivals_host);
        assert_eq!(cluster.runtime.block_on(frozen.message()).unwrap_err().code(), Code::Aborted);
    }
}

#[test]
fn a_tool_that_runs_behind_a_standby_keeps_its_seat_until_it_leaves() {
    let cluster = Cluster::start(&[]);
    let (stays, leaves) = tokio::sync::oneshot::channel::<()>();
    let answers = pending().take_until(leaves);
    let mut seated = cluster.wait(cluster.lnd(1).channel_acceptor(answers)).unwrap();
    let refusal = cluster.wait(cluster.lnd(0).channel_acceptor(pending())).unwrap_err();
    assert_eq!(refusal.code(), Code::AlreadyExists);
    offer_channel(&cluster);
    await_question(&cluster, &mut seated);
    assert!(cluster.world.lock().is_screening);
    drop(stays);
    let left = Instant::now();
    while cluster.world.lock().is_screening {
        assert!(left.elapsed() < SCREENING_WITHIN, "the tool still has the seat");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn the_next_tool_is_asked_what_a_frozen_one_left_open() {
    let cluster = Cluster::start(&[]);
    let (relay, mut lnd) = Relay::to(&cluster, 0);
    let mut frozen = cluster.wait(lnd.channel_acceptor(pending())).unwrap();
    relay.pass_only(relay.received());
    offer_channel(&cluster);
    await_question(&cluster, &mut frozen);
    await_question(&cluster, &mut take_seat(&cluster, 0));
}

#[test]
fn a_tool_is_asked_about_every_offer_of_a_burst_and_so_is_the_next() {
    const BURST: usize = 500;
    let cluster = Cluster::start(&[]);
    let (stays, leaves) = tokio::sync::oneshot::channel::<()>();
    let answers = pending().take_until(leaves);
    (0..BURST).for_each(|_| offer_channel(&cluster));
    let mut first = cluster.wait(cluster.lnd(0).channel_acceptor(answers)).unwrap();
    (0..BURST).for_each(|_| await_question(&cluster, &mut first));
    drop(stays);
    let mut next = take_seat(&cluster, 0);
    (0..BURST).for_each(|_| await_question(&cluster, &mut next));
}

/// With the seat empty, every offer would be refused.
#[test]
fn a_rival_that_has_left_unseats_nobody() {
    let cluster = Cluster::start(&[]);
    let (relay, mut lnd) = Relay::to(&cluster, 0);
    let mut frozen = cluster.wait(lnd.channel_acceptor(pending())).unwrap();
    relay.pass_only(relay.received());
    let mut rival = cluster.lnd(0);
    cluster.runtime.block_on(async {
        // The tool's answer to a `PING` shows that the rival has arrived.
        let mut relay = relay;
        let pinged = relay.until_received(relay.received() + 1);
        tokio::select! {
            _ = rival.channel_acceptor(pending()) => panic!("the tool was never pinged"),
            () = pinged => {}
        }
        let end = timeout(Duration::from_secs(3), frozen.message()).await;
        assert!(end.is_err(), "{end:?}");
    });
}

fn offer_channel(cluster: &Cluster) {
    let offer = [&[0; 120][..], &node_id(1).0.repeat(6), &[0]].concat();
    let offer = OpenChannel::read_from_fixed_length_buffer(&mut &offer[..]).unwrap();
    cluster.world.lock().applicants.push(Applicant { peer: node_id(1), key: ChannelKey(1), offer });
}

fn await_question(cluster: &Cluster, tool: &mut Streaming<ChannelAcceptRequest>) {
    let question = async { timeout(SCREENING_WITHIN, tool.message()).await };
    let question = cluster.runtime.block_on(question).expect("a question").unwrap().unwrap();
    assert_eq!(question.node_pubkey, node_id(1).0);
}

fn take_seat(cluster: &Cluster, host: usize) -> Streaming<ChannelAcceptRequest> {
    let began = Instant::now();
    loop {
        match cluster.wait(cluster.lnd(host).channel_acceptor(pending())) {
            Ok(questions) => return questions,
            Err(refusal) => assert!(began.elapsed() < SCREENING_WITHIN * 2, "{refusal}"),
        }
    }
}
