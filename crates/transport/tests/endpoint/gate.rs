//! Nothing leaves but through an open gate.

use std::io::Write;
use std::net::TcpStream;

use picket_log::{Position, Time};
use picket_transport::Event;
use picket_transport::noise::{Initiator, KeyPair};

use crate::fixture::*;

#[test]
fn output_waits_for_its_commit_and_keeps_its_order() {
    let mut node = Node::start();
    let (mut peer, conn) = node.connect();
    for (position, last) in [(1, 1), (3, 2), (0, 3)] {
        node.send(&peer, conn, position, &[0x80, 1, last]);
    }
    expect_silence(&peer.stream);
    node.keeper.commit(Position(2));
    assert_eq!(peer.receive().unwrap()[2], 1);
    expect_silence(&peer.stream);
    node.keeper.commit(Position(3));
    assert_eq!([peer.receive().unwrap()[2], peer.receive().unwrap()[2]], [2, 3]);
}

#[test]
fn a_parked_node_sends_no_message_pong_handshake_or_dial() {
    let mut node = Node::start();
    let (mut peer, conn) = node.connect();
    node.keeper.park();

    node.send(&peer, conn, 0, &NOTE);
    peer.send(&[0, 18, 0, 0, 0, 0]).unwrap();
    let mut caller = TcpStream::connect(node.address).unwrap();
    caller.write_all(&Initiator::start(&node.id, KeyPair::random()).1).unwrap();
    let (listener, address) = listener();
    listener.set_nonblocking(true).unwrap();
    node.keep(KeyPair::random().public(), &[address]);
    expect_silence(&peer.stream);
    expect_silence(&caller);
    assert!(listener.accept().is_err());

    node.keeper.open_until(Time::NEVER);
    assert_eq!(peer.receive().unwrap(), NOTE);
    assert_eq!(peer.receive().unwrap(), [0, 19, 0, 0]);
    read_act::<50>(&mut caller);
    wait_until("the node dials", || listener.accept().is_ok());
}

#[test]
fn nothing_leaves_past_the_deadline_even_before_parking() {
    let mut node = Node::start();
    let (mut peer, conn) = node.connect();
    node.keeper.open_until(Time::now());
    node.send(&peer, conn, 0, &NOTE);
    expect_silence(&peer.stream);
    node.keeper.open_until(Time::NEVER);
    assert_eq!(peer.receive().unwrap(), NOTE);
}

#[test]
fn a_reset_by_parking_is_ours_and_one_by_the_peer_is_not() {
    let mut node = Node::start();
    let (peer, conn) = node.connect();
    socket2::SockRef::from(&peer.stream).set_linger(Some(Default::default())).unwrap();
    let id = peer.id;
    drop(peer);
    assert_eq!(node.next(), Event::Disconnected { conn, peer: id, by_us: false });

    let (peer, conn) = node.connect_kept();
    node.send_bulk(&peer, conn, 200);
    assert!(matches!(node.next(), Event::BackedUp { backed_up: true, .. }));
    node.keeper.park();
    let end = node.events.iter().find(|event| !matches!(event, Event::BackedUp { .. }));
    assert_eq!(end, Some(Event::Disconnected { conn, peer: peer.id, by_us: true }));
}

#[test]
fn offline_drops_the_listener_and_connections_until_the_gate_opens() {
    let mut node = Node::start();
    let (key, (listener, address)) = (KeyPair::random(), listener());
    node.keep(key.public(), &[address]);
    let peer = Peer::accept(&listener, &key).greet();
    let conn = node.expect_connected();

    node.keeper.go_offline();
    node.expect_disconnected(&peer, conn, true);
    expect_end(&peer.stream);
    // A reset would show only that one worker's listener has closed.
    let is_refusal = |error: std::io::Error| error.kind() == std::io::ErrorKind::ConnectionRefused;
    wait_until("dials are refused", || TcpStream::connect(node.address).is_err_and(is_refusal));

    node.keeper.open_until(Time::NEVER);
    let _redialled = Peer::accept(&listener, &key).greet();
    node.expect_connected();
    node.connect();
}
