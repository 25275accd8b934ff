//! Who has the seat of `ChannelAcceptor`.

use std::time::Instant;

use futures_util::stream::pending;
use lightning::ln::msgs::OpenChannel;
use lightning::util::ser::LengthReadable;
use picket_channel::ChannelKey;
use picket_router::{Applicant, SCREENING_WITHIN};
use tonic::Code;

use crate::fixture::*;
use crate::relay::Relay;

#[test]
fn a_tool_that_leaves_a_question_unanswered_gives_way_to_another() {
    let cluster = Cluster::start(&[]);
    let connect = |host| cluster.wait(cluster.lnd(host).channel_acceptor(pending()));
    let mut silent = connect(0).unwrap();
    let offer = [&[0; 120][..], &node_id(1).0.repeat(6), &[0]].concat();
    let offer = OpenChannel::read_from_fixed_length_buffer(&mut &offer[..]).unwrap();
    let began = Instant::now();
    cluster.world.lock().applicants.push(Applicant { peer: node_id(1), key: ChannelKey(1), offer });
    cluster.runtime.block_on(silent.message()).unwrap().unwrap();
    while let Err(refusal) = connect(0) {
        assert_eq!(refusal.code(), Code::AlreadyExists);
        assert!(began.elapsed() < SCREENING_WITHIN * 4, "the silent tool keeps the seat");
    }
    assert!(began.elapsed() >= SCREENING_WITHIN, "the tool had time left to answer");
    assert_eq!(cluster.runtime.block_on(silent.message()).unwrap_err().code(), Code::Aborted);
}

#[test]
fn a_frozen_process_gives_way_before_any_channel_is_offered() {
    let cluster = Cluster::start(&[]);
    let (relay, mut lnd) = Relay::to(&cluster, 0);
    let mut frozen = cluster.wait(lnd.channel_acceptor(pending())).unwrap();
    relay.pass_only(relay.received());
    let began = Instant::now();
    while let Err(refusal) = cluster.wait(cluster.lnd(2).channel_acceptor(pending())) {
        assert!(began.elapsed() < SCREENING_WITHIN * 2, "{refusal}");
    }
    assert_eq!(cluster.runtime.block_on(frozen.message()).unwrap_err().code(), Code::Aborted);
}
