//! Slow, flooding and idle connections hurt nobody else.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use picket_transport::noise::KeyPair;
use picket_transport::{Event, Limits};
use socket2::{Domain, Socket, Type};

use crate::fixture::*;

fn connect_from(source: SocketAddr, node: &Node) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&source.into()).unwrap();
    socket.connect(&node.address.into()).unwrap();
    socket.into()
}

#[test]
fn a_slow_reader_is_reported_and_not_read_from_until_it_catches_up() {
    let node = Node::with(1, Limits { peer_queue_bytes: 1 << 20, ..Limits::default() });
    let (mut slow, conn) = node.connect_kept();
    let (mut other, other_conn) = node.connect_kept();
    node.send_bulk(&slow, conn, 200);
    assert_eq!(node.next(), Event::BackedUp { conn, peer: slow.id, backed_up: true });

    slow.send(&NOTE).unwrap();
    other.send(&NOTE).unwrap();
    node.expect_note(&other, other_conn);
    node.send(&other, other_conn, 0, &NOTE);
    assert_eq!(other.receive().unwrap(), NOTE);
    node.expect_nothing();

    (0..200).for_each(|_| assert_eq!(slow.receive().unwrap().len(), 60_000));
    let events = [node.next(), node.next()];
    assert!(events.contains(&Event::BackedUp { conn, peer: slow.id, backed_up: false }));
    assert!(events.contains(&Event::Message { conn, peer: slow.id, bytes: NOTE.to_vec() }));
}

/// How many of 48 copies of `message` from one peer are delivered before a later one from another.
fn delivered_ahead_of_a_quiet_peer(message: &[u8]) -> usize {
    let node = Node::with(1, Limits::default());
    let (mut flooder, _) = node.connect_kept();
    let (mut quiet, _) = node.connect_kept();
    node.post(&quiet.id, Box::new(|_, read| *read = false));
    node.on(&quiet.id, |_| ());
    (0..48).for_each(|_| flooder.send(message).unwrap());
    quiet.send(&NOTE).unwrap();
    node.expect_nothing();
    node.post(&quiet.id, Box::new(|_, read| *read = true));
    let is_quiets = |event| matches!(event, Event::Message { peer, .. } if peer == quiet.id);
    node.events.iter().position(is_quiets).unwrap()
}

#[test]
fn a_quiet_peer_waits_for_one_turn_of_a_flooding_one() {
    assert!(delivered_ahead_of_a_quiet_peer(&[0x81; 1024]) <= 16);
}

#[test]
fn a_turn_ends_by_its_time_however_few_its_bytes() {
    assert!(delivered_ahead_of_a_quiet_peer(&COSTLY) <= 1);
}

/// Each sends costly messages right behind its `init`, and all of them get through in the end.
#[test]
fn a_crowd_of_callers_holds_a_kept_peer_up_for_one_strangers_turn() {
    let node = Node::with(1, Limits::default());
    let (mut quiet, _) = node.connect_kept();
    let mut callers = Vec::from_iter((0..8).map(|_| Peer::dial(&node, &KeyPair::random())));
    callers.iter_mut().for_each(|it| drop(it.receive().unwrap()));
    for caller in &mut callers {
        let frames = [&EMPTY_INIT[..], &COSTLY, &COSTLY, &COSTLY].map(|it| caller.frame(it));
        caller.stream.write_all(&frames.concat()).unwrap();
    }
    let is_costly = |it: &Event| matches!(it, Event::Message { bytes, .. } if *bytes == COSTLY);
    while !is_costly(&node.next()) {}
    node.post(&quiet.id, Box::new(|_, read| *read = false));
    node.on(&quiet.id, |_| ());
    let mut handled = 1 + node.events.try_iter().filter(is_costly).count();
    quiet.send(&NOTE).unwrap();
    node.post(&quiet.id, Box::new(|_, read| *read = true));
    let is_quiets = |it: &Event| matches!(it, Event::Message { peer, .. } if *peer == quiet.id);
    handled += node.events.iter().take_while(|it| !is_quiets(it)).filter(is_costly).count();
    assert!(handled < 12, "{handled} of 24 came first");
    (handled..24).for_each(|_| while !is_costly(&node.next()) {});
}

#[test]
fn offers_of_htlcs_do_not_use_up_a_turn() {
    assert!(delivered_ahead_of_a_quiet_peer(&[0, 128].repeat(512)) > 16);
}

#[test]
fn asking_for_a_flood_of_pongs_ends_the_connection() {
    let node = Node::start();
    let (mut peer, conn) = node.connect_kept();
    let pings: Vec<u8> = (0..100).flat_map(|_| peer.frame(&[0, 18, 0xff, 0, 0, 0])).collect();
    peer.stream.write_all(&pings).unwrap();
    node.expect_disconnected(&peer, conn, true);
}

#[test]
fn strangers_cannot_crowd_out_a_kept_peer_or_another_source() {
    let node = Node::with(1, Limits { strangers: 3, ..Limits::default() });
    let source = SocketAddr::from((loopback(), 0));
    let call = |source| Peer::initiate(connect_from(source, &node), node.id, &KeyPair::random());
    let crowd: Vec<_> = (0..3).map(|_| (call(source).greet(), node.expect_connected())).collect();

    expect_end(&call(source).greet().stream);
    let _kept = node.connect_kept();
    let _elsewhere = call((loopback(), 0).into()).greet();
    node.expect_disconnected(&crowd[0].0, crowd[0].1, true);
    node.expect_connected();

    node.keep(crowd[1].0.id, &[]);
    let _in_the_freed_place = call(source).greet();
    node.expect_connected();
}

#[test]
fn callers_that_say_nothing_give_way() {
    let limits = Limits { handshakes: 8, handshake_timeout: PATIENCE, ..Limits::default() };
    let node = Node::with(1, limits);
    let source = SocketAddr::from((loopback(), 0));
    let idle: Vec<_> = (0..20).map(|_| connect_from(source, &node)).collect();
    node.connect_kept();
    idle[..13].iter().for_each(expect_end);
    expect_silence(&idle[19]);
}

#[test]
fn a_peer_that_keeps_answering_has_longer_to_open() {
    // The fixture makes that 2 s.
    let limits = Limits { handshake_timeout: Duration::from_millis(500), ..Limits::default() };
    let node = Node::with(1, limits);
    let mut peer = Peer::dial(&node, &KeyPair::random());
    let init = peer.frame(&EMPTY_INIT);
    for byte in &init {
        std::thread::sleep(Duration::from_secs(3) / init.len() as u32);
        peer.stream.write_all(&[*byte]).unwrap();
    }
    node.expect_connected();
}

#[test]
fn an_unfinished_handshake_times_out() {
    let limits = Limits { handshake_timeout: Duration::from_millis(50), ..Limits::default() };
    let node = Node::with(1, limits);
    let mut caller = TcpStream::connect(node.address).unwrap();
    _ = caller.write_all(&[0; 49]);
    expect_end(&caller);
}

/// A node whose open files, beyond its reserve, are all taken by kept peers.
fn full_node(limits: Limits) -> (Node, Vec<Peer>) {
    const RESERVED: u64 = 512;
    const ROOM: u64 = 32;
    let (usual, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, RESERVED + ROOM, most).unwrap();
    let node = Node::with(2, limits);
    setrlimit(Resource::RLIMIT_NOFILE, usual, most).unwrap();
    let peers = (0..ROOM).map(|_| node.connect_kept().0).collect();
    (node, peers)
}

#[test]
fn a_full_node_is_quick_to_drop_a_peer_that_answers_no_ping() {
    picket_testbed::isolated(|| {
        // Twice this is longer than the fixture waits.
        let silence = Duration::from_secs(12);
        let (node, mut peers) = full_node(Limits { silence, ..Limits::default() });
        assert!(matches!(node.next(), Event::Disconnected { .. }));
        assert_eq!(peers.iter_mut().find_map(|peer| peer.receive().ok()).unwrap()[..2], [0, 18]);
    });
}

#[test]
fn kept_peers_leave_the_node_its_reserve_of_open_files() {
    picket_testbed::isolated(|| {
        let (node, mut peers) = full_node(Limits::default());
        let (key, (listener, address)) = (KeyPair::random(), listener());
        listener.set_nonblocking(true).unwrap();
        node.keep(key.public(), &[address]);
        let mut caller = TcpStream::connect(node.address).unwrap();
        let (_, act_one) = picket_transport::noise::Initiator::start(&node.id, KeyPair::random());
        caller.write_all(&act_one).unwrap();
        expect_silence(&caller);
        assert!(listener.accept().is_err());

        peers.truncate(peers.len() - 2);
        read_act::<50>(&mut caller);
        wait_until("the peer is dialled", || listener.accept().is_ok());
    });
}

#[test]
fn a_flood_of_onion_messages_is_read_a_share_at_a_time_and_to_its_end() {
    let node = Node::with(1, Limits::default());
    // A little over two sweeps' worth for each.
    for (is_kept, count) in [(false, 140), (true, 3_200)] {
        let (mut peer, conn) = if is_kept { node.connect_kept() } else { node.connect() };
        let message = [&513_u16.to_be_bytes()[..], &[0; 1401]].concat();
        let flood = Vec::from_iter((0..count).flat_map(|_| peer.frame(&message)));
        let began = std::time::Instant::now();
        peer.stream.write_all(&flood).unwrap();
        peer.send(&NOTE).unwrap();
        (0..count).for_each(|_| assert!(matches!(node.next(), Event::Message { .. })));
        node.expect_note(&peer, conn);
        assert!(began.elapsed() > Duration::from_millis(800), "kept: {is_kept}");
        drop(peer);
        node.next();
    }
}
