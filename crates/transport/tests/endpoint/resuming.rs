//! Sessions that go from host to host. A peer of the fixture panics at a frame with a wrong nonce.

use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use lightning::types::features::InitFeatures;
use lightning::util::ser::Writeable;
use picket_log::Position;
use picket_testbed::isolated;
use picket_transport::floating::Inherited;
use picket_transport::noise::KeyPair;
use picket_transport::{ConnId, Event, Progress, Stall};

use crate::fixture::*;
use crate::hosts::*;

const PING: [u8; 6] = [0, 18, 0, 1, 0, 0];
const PONG: [u8; 5] = [0, 19, 0, 1, 0];

/// An active node whose every record commits at once.
fn lead(start: Start, log: &MemoryLog) -> Node {
    let mut node = start.on(log);
    node.keeper.commit(Position(u64::MAX - 1));
    activate(&mut node);
    node
}

/// A first host with one peer at rest.
fn resting() -> (MemoryLog, Node, Peer, ConnId) {
    resting_after(Node::connect_kept)
}

fn resting_after(connect: fn(&Node) -> (Peer, ConnId)) -> (MemoryLog, Node, Peer, ConnId) {
    make_network();
    let log = MemoryLog::default();
    let node = lead(Start::of(1), &log);
    let (peer, conn) = connect(&node);
    wait_for_rest(&node, &log, &peer);
    (log, node, peer, conn)
}

fn wait_for_rest(node: &Node, log: &MemoryLog, peer: &Peer) {
    node.on(&peer.id, |_| ());
    wait_until("the session rests", || log.replay().offered().count() == 1);
}

fn expect_resumed(node: &Node, peer: &Peer) -> ConnId {
    match node.next() {
        Event::Resumed { conn, peer: id, memo, .. } if id == peer.id && memo == id.serialize() => {
            conn
        }
        other => panic!("expected a resumed session, got {other:?}"),
    }
}

fn talk(node: &Node, peer: &mut Peer, conn: ConnId) {
    peer.send(&NOTE).unwrap();
    node.expect_note(peer, conn);
    node.send(peer, conn, 0, &NOTE);
    assert_eq!(peer.receive().unwrap(), NOTE);
}

/// With not one byte before it.
fn expect_reset(peer: &Peer) {
    assert_eq!(peer.stream.peek(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

fn expect_counted(node: &Node, resumed: u64, reset: u64) {
    let counted = || node.floating.as_ref().unwrap().inherited();
    wait_until("the sessions are counted", || counted() == Inherited { resumed, reset });
}

#[test]
fn a_callers_session_goes_on_from_host_to_host_through_changes_of_key() {
    pass_round_the_hosts(Node::connect_kept);
}

#[test]
fn so_does_one_that_the_node_dialled() {
    pass_round_the_hosts(|node| {
        let (key, listener) = (KeyPair::random(), TcpListener::bind((PEERS_ADDRESS, 0)).unwrap());
        node.keep(key.public(), &[listener.local_addr().unwrap()]);
        (Peer::accept(&listener, &key).greet(), node.expect_connected())
    });
}

fn pass_round_the_hosts(connect: fn(&Node) -> (Peer, ConnId)) {
    isolated(|| {
        make_network();
        let mut log = MemoryLog::default();
        let mut node = lead(Start::of(1), &log);
        let (mut peer, mut conn) = connect(&node);
        // Keys change after 500 messages, and `init` was the first.
        for (number, messages) in [(2, 499), (3, 0), (4, 700)] {
            (0..messages).for_each(|_| talk(&node, &mut peer, conn));
            wait_for_rest(&node, &log, &peer);
            unplug(number - 1);
            log = log.so_far();
            node = lead(Start::of(number), &log);
            conn = expect_resumed(&node, &peer);
            expect_counted(&node, 1, 0);
        }
        talk(&node, &mut peer, conn);
        node.send_bulk(&peer, conn, 20);
        (0..20).for_each(|_| assert_eq!(peer.receive().unwrap().len(), 60_000));
        assert_eq!(dropped_by_firewall(), 0);
    });
}

/// A window that the successor scaled all the same would let 64 bytes through at a time.
#[test]
fn a_peer_whose_tcp_has_no_options_can_still_send_much() {
    isolated(|| {
        for option in ["window_scaling", "sack", "timestamps"] {
            std::fs::write(format!("/proc/sys/net/ipv4/tcp_{option}"), "0").unwrap();
        }
        let (log, _first, mut peer, _) = resting();
        unplug(1);
        let second = lead(Start::of(2), &log.so_far());
        let conn = expect_resumed(&second, &peer);
        talk(&second, &mut peer, conn);
        let bytes = [&NOTE[..], &[0; 30_000]].concat();
        peer.send(&bytes).unwrap();
        assert!(second.next() == Event::Message { conn, peer: peer.id, bytes });
    });
}

#[test]
fn what_the_peer_sent_during_the_outage_arrives() {
    isolated(|| {
        let (log, _first, mut peer, _) = resting();
        unplug(1);
        peer.send(&NOTE).unwrap();
        let second = lead(Start::of(2), &log.so_far());
        let conn = expect_resumed(&second, &peer);
        second.expect_note(&peer, conn);
        talk(&second, &mut peer, conn);
        expect_counted(&second, 1, 0);
    });
}

/// By now the peer waits over 3 s between retransmissions, and has just made one.
#[test]
fn a_peer_that_has_backed_off_is_hurried() {
    isolated(|| {
        let (log, _first, mut peer, _) = resting();
        let mut second = Start::of(2).on(&log.so_far());
        second.keeper.commit(Position(u64::MAX - 1));
        let conn = expect_resumed(&second, &peer);
        drop_silently(1);
        peer.send(&NOTE).unwrap();
        std::thread::sleep(Duration::from_millis(3_700));
        unplug(1);
        let started = Instant::now();
        activate(&mut second);
        second.expect_note(&peer, conn);
        assert!(started.elapsed() < Duration::from_secs(2), "{:?}", started.elapsed());
    });
}

#[test]
fn neither_a_message_nor_a_pong_leaves_until_the_end_of_the_rest_is_committed() {
    isolated(|| {
        make_network();
        let log = MemoryLog::default();
        let mut node = Start::of(1).on(&log);
        // The takeover, and the connection's route.
        node.keeper.commit(Position(2));
        activate(&mut node);
        let (mut peer, conn) = node.connect_kept();
        for answer in [&NOTE[..], &PONG] {
            wait_for_rest(&node, &log, &peer);
            node.keeper.commit(log.tail());
            if answer == PONG {
                peer.send(&PING).unwrap()
            } else {
                node.send(&peer, conn, 0, &NOTE)
            }
            expect_silence(&peer.stream);
            assert_eq!(log.replay().offered().count(), 0);
            node.keeper.commit(log.tail());
            assert_eq!(peer.receive().unwrap(), answer);
        }
    });
}

#[test]
fn the_rest_of_a_peer_that_cannot_be_dialled_waits_for_no_other_record() {
    isolated(|| {
        let (log, node, mut peer, _) = resting();
        peer.send(&PING).unwrap();
        assert_eq!(peer.receive().unwrap(), PONG);
        wait_for_rest(&node, &log, &peer);
        wait_until("the rest is hurried", || log.hurried() == log.tail());
    });
}

#[test]
fn an_old_log_that_is_wrongly_trusted_sends_nothing() {
    isolated(|| {
        let (log, first, mut peer, conn) = resting();
        let old = log.so_far();
        talk(&first, &mut peer, conn);
        unplug(1);
        let mut second = Start::of(2).on(&old);
        second.keeper.commit(Position(u64::MAX - 1));
        let conn = expect_resumed(&second, &peer);
        second.send(&peer, conn, 0, b"another message under the same nonce");
        activate(&mut second);
        expect_reset(&peer);
        second.expect_disconnected(&peer, conn, true);
        expect_counted(&second, 0, 1);
    });
}

#[test]
fn a_peer_that_missed_output_is_reset() {
    isolated(|| {
        let (log, first, peer, conn) = resting();
        unplug(1);
        let before = log.tail();
        first.send(&peer, conn, 0, &NOTE);
        wait_until("it is sent", || log.tail() > before);
        wait_for_rest(&first, &log, &peer);
        let second = lead(Start::of(2), &log.so_far());
        expect_reset(&peer);
        expect_counted(&second, 0, 1);
    });
}

/// The first host has acknowledged a message that the log lacks, and is then lost.
fn with_input_swallowed() -> (MemoryLog, Node, Peer) {
    let (log, first, mut peer, conn) = resting();
    let committed = log.so_far();
    peer.send(&NOTE).unwrap();
    first.expect_note(&peer, conn);
    std::thread::sleep(QUIET);
    unplug(1);
    (committed, first, peer)
}

#[test]
fn a_peer_whose_input_was_acknowledged_and_never_logged_is_reset() {
    isolated(|| {
        let (committed, _first, mut peer) = with_input_swallowed();
        let second = lead(Start::of(2), &committed);
        let conn = expect_resumed(&second, &peer);
        peer.send(&NOTE).unwrap();
        wait_until("it is not to be passed on", || committed.replay().offered().count() == 0);
        second.expect_nothing();
        second.expect_disconnected(&peer, conn, true);
        expect_reset(&peer);
        expect_counted(&second, 0, 1);
    });
}

fn progress(node: &Node, peer: &Peer) -> Option<Progress> {
    let ((give, take), id) = (crossbeam_channel::bounded(1), peer.id);
    node.on(&peer.id, move |endpoint| give.send(endpoint.progress(&id)).unwrap());
    take.recv().unwrap()
}

#[test]
fn the_gap_that_such_input_leaves_is_not_blamed_on_the_path() {
    isolated(|| {
        let (committed, _first, mut peer) = with_input_swallowed();
        let second = lead(Start::of(2), &committed);
        expect_resumed(&second, &peer);
        peer.send(&NOTE).unwrap();
        wait_until("it is given up", || {
            let progress = progress(&second, &peer);
            assert_ne!(progress.and_then(|it| it.stall), Some(Stall::Narrow));
            progress.is_none()
        });
        expect_counted(&second, 0, 1);
    });
}

#[test]
fn a_gap_at_the_same_place_is_once_the_session_has_been_found_whole() {
    isolated(|| {
        let (log, _first, mut peer, _) = resting();
        unplug(1);
        let second = lead(Start::of(2), &log.so_far());
        expect_resumed(&second, &peer);
        expect_counted(&second, 1, 0);
        ip("link set lan gso_max_segs 1");
        on_host(&second, || drop_on_loopback("ip length > 1000"));
        peer.send(&[0x81; 1_500]).unwrap();
        let stall = || progress(&second, &peer).unwrap().stall;
        wait_until("the stall is seen", || stall() == Some(Stall::Narrow));
    });
}

#[test]
fn after_a_stall_a_peer_that_cannot_be_dialled_still_gets_time_to_retransmit() {
    isolated(|| {
        let (log, _first, mut peer, _) = resting();
        unplug(1);
        peer.send(&NOTE).unwrap();
        let second = lead(Start { follows_stall: true, ..Start::of(2) }, &log.so_far());
        let conn = expect_resumed(&second, &peer);
        second.expect_note(&peer, conn);
        talk(&second, &mut peer, conn);
        expect_counted(&second, 1, 0);
    });
}

#[test]
fn a_peer_that_cannot_be_dialled_is_waited_for_while_it_is_out_of_reach() {
    isolated(|| {
        let (log, _first, mut peer, _) = resting();
        unplug(1);
        drop_on_loopback("tcp sport 9735");
        let second = lead(Start::of(2), &log.so_far());
        let conn = expect_resumed(&second, &peer);
        std::thread::sleep(Duration::from_secs(7));
        crate::filter::nft("delete table ip narrow");
        talk(&second, &mut peer, conn);
        expect_counted(&second, 1, 0);
    });
}

#[test]
fn after_a_stall_a_peer_whose_input_was_swallowed_is_soon_told_to_call_again() {
    isolated(|| {
        let (committed, _first, peer) = with_input_swallowed();
        let second = lead(Start { follows_stall: true, ..Start::of(2) }, &committed);
        let (conn, started) = (expect_resumed(&second, &peer), Instant::now());
        second.expect_disconnected(&peer, conn, true);
        assert!(started.elapsed() < Duration::from_secs(4), "{:?}", started.elapsed());
        expect_reset(&peer);
    });
}

#[test]
fn a_store_in_doubt_resumes_nothing() {
    resumes_nothing(|start| start.is_in_doubt = true);
}

#[test]
fn nothing_is_resumed_across_an_epoch_that_kept_no_list() {
    resumes_nothing(|start| start.epoch += 1);
}

#[test]
fn a_successor_with_more_features_resumes_a_session_and_says_that_it_is_outdated() {
    isolated(|| {
        let (mut log, mut _last, mut peer, _) = resting_after(connect_with_one_feature);
        for number in [2, 3] {
            unplug(number - 1);
            log = log.so_far();
            let node = lead(Start { features: one_feature(), ..Start::of(number) }, &log);
            let conn = expect_resumed(&node, &peer);
            assert_eq!(node.next(), Event::Outdated { peer: peer.id });
            talk(&node, &mut peer, conn);
            wait_for_rest(&node, &log, &peer);
            _last = node;
        }
    });
}

#[test]
fn a_successor_resumes_no_session_that_was_offered_a_feature_which_it_lacks() {
    isolated(|| {
        make_network();
        let log = MemoryLog::default();
        let first = lead(Start::of(1), &log);
        first.on(&first.id, |endpoint| endpoint.offer(one_feature()));
        let (peer, _) = first.connect_kept();
        wait_for_rest(&first, &log, &peer);
        first.expect_nothing();
        expect_nothing_resumed(Start::of(2), &log, &peer);
    });
}

#[test]
fn a_new_feature_outdates_the_connection_of_a_peer_that_has_it() {
    let node = Node::start();
    let (peer, _) = connect_with_one_feature(&node);
    node.on(&peer.id, |endpoint| endpoint.offer(one_feature()));
    assert_eq!(node.next(), Event::Outdated { peer: peer.id });
}

#[test]
fn a_peer_that_lacks_a_new_feature_keeps_its_connection() {
    let node = Node::start();
    let (peer, _) = node.connect_kept();
    node.on(&peer.id, |endpoint| endpoint.offer(one_feature()));
    node.expect_nothing();
}

fn connect_with_one_feature(node: &Node) -> (Peer, ConnId) {
    let key = KeyPair::random();
    node.keep(key.public(), &[]);
    let mut peer = Peer::dial(node, &key);
    peer.receive().unwrap();
    peer.send(&[&EMPTY_INIT[..4], &one_feature().encode()].concat()).unwrap();
    (peer, node.expect_connected())
}

fn one_feature() -> InitFeatures {
    let mut features = InitFeatures::empty();
    features.set_shutdown_any_segwit_optional();
    features
}

#[test]
fn a_host_with_the_setting_off_resumes_nothing() {
    resumes_nothing(|start| start.resumes = false);
}

fn resumes_nothing(change: fn(&mut Start)) {
    isolated(|| {
        let (log, _first, peer, _) = resting();
        let mut start = Start::of(2);
        change(&mut start);
        expect_nothing_resumed(start, &log, &peer);
    });
}

fn expect_nothing_resumed(start: Start, log: &MemoryLog, peer: &Peer) {
    unplug(1);
    let log = log.so_far();
    let second = lead(start, &log);
    assert_eq!(log.replay().offered().count(), 0);
    expect_reset(peer);
    second.expect_nothing();
    expect_counted(&second, 0, 1);
}

#[test]
fn a_session_does_not_rest_in_the_middle_of_a_frame_or_once_it_has_ended() {
    isolated(|| {
        let (log, node, mut peer, conn) = resting();
        let frame = peer.frame(&NOTE);
        let (last, others) = frame.split_last().unwrap();
        for byte in others {
            peer.stream.write_all(&[*byte]).unwrap();
            wait_until("it is stirred", || log.replay().offered().count() == 0);
            std::thread::sleep(QUIET / 20);
            assert_eq!(log.replay().offered().count(), 0);
        }
        peer.stream.write_all(&[*last]).unwrap();
        node.expect_note(&peer, conn);
        wait_for_rest(&node, &log, &peer);
        node.on(&peer.id, move |endpoint| endpoint.close(conn));
        assert_eq!(log.replay().offered().count(), 0);
    });
}

#[test]
fn a_handover_passes_on_input_that_was_acknowledged_and_not_read() {
    isolated(|| {
        let (log, first, mut peer, _) = resting();
        first.post(&peer.id, Box::new(|_, read| *read = false));
        first.on(&peer.id, |_| ());
        let frames = [peer.frame(&NOTE), peer.frame(&NOTE)].concat();
        let (before, after) = frames.split_at(frames.len() - 5);
        peer.stream.write_all(before).unwrap();
        std::thread::sleep(QUIET);
        first.floating.as_ref().unwrap().leave();
        assert!(!host_has(ADDRESS));
        let log = log.so_far();
        drop(first);
        peer.stream.write_all(after).unwrap();

        let second = lead(Start::of(2), &log);
        let conn = expect_resumed(&second, &peer);
        (0..2).for_each(|_| second.expect_note(&peer, conn));
        talk(&second, &mut peer, conn);
        expect_counted(&second, 1, 0);
    });
}

#[test]
fn a_log_trimmed_to_a_checkpoint_resumes_every_session() {
    isolated(|| {
        make_network();
        let log = MemoryLog::default();
        let first = lead(Start::of(1), &log);
        let mut peers: Vec<_> = (0..150).map(|_| first.connect_kept()).collect();
        let mark = log.tail();
        let (peer, conn) = &mut peers[0];
        talk(&first, peer, *conn);
        first.floating.as_ref().unwrap().append_image(|| ());
        talk(&first, peer, *conn);
        wait_until("all rest", || log.replay().offered().count() == 150);
        unplug(1);
        let second = lead(Start::of(2), &log.between(mark, log.tail()));
        expect_counted(&second, 150, 0);
        for (peer, _) in &mut peers {
            peer.send(&PING).unwrap();
            assert_eq!(peer.receive().unwrap(), PONG);
        }
    });
}
