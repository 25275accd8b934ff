//! Who has the seat of `ChannelAcceptor`.

use std::time::Instant;

use futures_util::stream::pending;
use lightning::ln::msgs::OpenChannel;
use lightning::util::ser::LengthReadable;
use picket_channel::ChannelKey;
use picket_router::{Applicant, SCREENING_WITHIN};
use tonic::Code;

use crate::fixture::*;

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
