//! Dialling: order, retries, collisions and scale.

use std::io::ErrorKind;
use std::net::{Shutdown, SocketAddr};
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use picket_log::{Gate, Time};
use picket_transport::noise::KeyPair;
use picket_transport::{Event, Limits, Options};

use crate::fixture::*;

const COMMITMENT_SIGNED: [u8; 2] = [0, 132];
const REVOKE_AND_ACK: [u8; 2] = [0, 133];

#[test]
fn a_peer_that_refuses_is_asked_again_until_it_accepts() {
    let node = Node::start();
    let (key, (listener, address)) = (KeyPair::random(), listener());
    node.keep(key.public(), &[address]);
    // With ordinary backoff, the waits between these attempts would add up to over a minute.
    let started = Instant::now();
    (0..20).for_each(|_| drop(Peer::accept(&listener, &key)));
    let _peer = Peer::accept(&listener, &key).greet();
    node.expect_connected();
    assert!(started.elapsed() < PATIENCE);
}

#[test]
fn addresses_are_tried_in_turn() {
    let node = Node::start();
    let (key, (listener, address)) = (KeyPair::random(), listener());
    node.keep(key.public(), &[(loopback(), 1).into(), address]);
    let peer = Peer::accept(&listener, &key).greet();
    assert_eq!(peer.stream.peer_addr().unwrap().ip(), node.address.ip());
    assert!(matches!(node.next(), Event::Connected { inbound: false, .. }));
}

#[test]
fn a_forgotten_peer_is_not_dialled_again() {
    let node = Node::start();
    let (key, (listener, address)) = (KeyPair::random(), listener());
    let id = key.public();
    node.keep(id, &[address]);
    let peer = Peer::accept(&listener, &key).greet();
    node.expect_connected();
    node.on(&id, move |endpoint| endpoint.forget(&id));
    drop(peer);
    assert!(matches!(node.next(), Event::Disconnected { .. }));
    node.expect_nothing();
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

#[test]
fn peers_are_dialled_in_order_and_mute_ones_hold_nobody_up() {
    let mut node = Node::with(1, Limits { handshake_timeout: PATIENCE, ..Limits::default() });
    let (_mute, mute_address) = listener();
    let (listener, address) = listener();
    let keys: Vec<_> = (0..20).map(|_| KeyPair::random()).collect();
    node.keeper.park();
    (0..200).for_each(|_| node.keep(KeyPair::random().public(), &[mute_address]));
    keys.iter().for_each(|key| node.keep(key.public(), &[address]));
    node.keeper.open_until(Time::NEVER);
    // Answering under the wrong key fails, so this also checks the order.
    let _peers: Vec<_> = keys
        .iter()
        .map(|key| (Peer::accept(&listener, key).greet(), node.expect_connected()))
        .collect();
}

#[test]
fn a_dial_under_way_is_withdrawn_when_the_peers_own_call_succeeds() {
    let node = Node::start();
    let (key, (listener, address)) = (KeyPair::random(), listener());
    node.keep(key.public(), &[address]);
    let (first_dial, _) = listener.accept().unwrap();
    let caller = Peer::dial(&node, &key);
    expect_end(&first_dial);
    // The caller is slow to send `init`, so the node has dialled again by then.
    let (second_dial, _) = listener.accept().unwrap();
    let _caller = caller.greet();
    node.expect_connected();
    second_dial.set_read_timeout(Some(PATIENCE / 2)).unwrap();
    let ended = std::io::copy(&mut &second_dial, &mut std::io::sink()).unwrap_err();
    assert_eq!(ended.kind(), ErrorKind::ConnectionReset);
    node.expect_nothing();
}

/// What follows the late `init` is a `channel_reestablish` that would pass for lost data.
#[test]
fn a_late_init_revives_no_connection_that_is_older_than_a_channels_state() {
    let cases = [COMMITMENT_SIGNED, REVOKE_AND_ACK].map(|kind| [(kind, true), (kind, false)]);
    for (kind, was_dialled) in cases.concat() {
        for hangs_up in [false, true] {
            let (node, key) = (Node::start(), KeyPair::random());
            let mut abandoned = shake_hands(&node, &key, was_dialled);
            let (mut peer, conn) = node.connect_as(&key);
            peer.send(&kind).unwrap();
            assert_eq!(node.next(), Event::Message { conn, peer: peer.id, bytes: kind.to_vec() });
            if hangs_up {
                peer.stream.shutdown(Shutdown::Both).unwrap();
                node.expect_disconnected(&peer, conn, false);
            }
            _ = abandoned.send(&EMPTY_INIT);
            node.expect_nothing();
            expect_end(&abandoned.stream);
        }
    }
}

/// When both ends dial at once, the peer may well have chosen the slower one.
#[test]
fn a_late_init_still_wins_while_nothing_has_been_signed() {
    let (node, key) = (Node::start(), KeyPair::random());
    let mut slower = shake_hands(&node, &key, true);
    let (mut peer, conn) = node.connect_as(&key);
    peer.send(&NOTE).unwrap();
    node.expect_note(&peer, conn);
    slower.send(&EMPTY_INIT).unwrap();
    node.expect_disconnected(&peer, conn, false);
    let conn = node.expect_connected();
    slower.send(&COMMITMENT_SIGNED).unwrap();
    slower.send(&NOTE).unwrap();
    node.next();
    node.expect_note(&slower, conn);
}

/// LND and LDK refuse the successor for as long as they hold that connection.
#[test]
#[should_panic(expected = "known bug edge 12")]
fn a_successor_at_another_address_ends_the_connections_of_a_silent_host() {
    let (first, second) = (options(1, Limits::default()), options(1, Limits::default()));
    let second = Options { node_secret: first.node_secret, ..second };
    let [mut silent, successor] =
        [first, second].map(|options| Node::open(options, 1, Gate::detached().1, None));
    let (key, (listener, address)) = (KeyPair::random(), listener());
    let (old, _) = silent.connect_as(&key);
    silent.keeper.park();
    successor.keep(key.public(), &[address]);
    drop(Peer::accept(&listener, &key));
    old.stream.set_read_timeout(Some(QUIET)).unwrap();
    let is_held = old.stream.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    assert!(!is_held, "known bug edge 12");
}

/// A connection on which only the node has sent `init`.
fn shake_hands(node: &Node, key: &KeyPair, is_dialled: bool) -> Peer {
    let mut peer = if is_dialled {
        let (listener, address) = listener();
        node.keep(key.public(), &[address]);
        Peer::accept(&listener, key)
    } else {
        Peer::dial(node, key)
    };
    peer.receive().unwrap();
    peer
}

#[test]
fn two_nodes_that_dial_each_other_settle_on_one_connection() {
    for _ in 0..10 {
        let mut nodes = [Node::start(), Node::start()];
        nodes.iter_mut().for_each(|node| node.keeper.park());
        nodes[0].keep(nodes[1].id, &[nodes[1].address]);
        nodes[1].keep(nodes[0].id, &[nodes[0].address]);
        nodes.iter_mut().for_each(|node| node.keeper.open_until(Time::NEVER));

        let mut connected = [false; 2];
        wait_until("both are connected and quiet", || {
            std::thread::sleep(QUIET);
            let mut quiet = true;
            for (node, connected) in nodes.iter().zip(&mut connected) {
                for event in node.events.try_iter() {
                    assert_eq!(matches!(event, Event::Connected { .. }), !*connected, "{event:?}");
                    (*connected, quiet) = (!*connected, false);
                }
            }
            quiet && connected == [true; 2]
        });
    }
}

/// Prints how long a fresh node takes to connect `PEERS` peers, and the memory that they take.
/// `MUTE` more peers are listed first and never answer.
#[test]
#[ignore = "a measurement"]
fn reconnect_time() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (count, workers) = (setting("PEERS", 3260), setting("WORKERS", 8));
    let peers = answering_peers(count);
    let node = Node::open(options(workers, Limits::default()), workers, Gate::detached().1, None);
    std::thread::sleep(Duration::from_millis(setting("STANDBY_MS", 1500) as u64));

    let resident = resident_kb();
    let (_mute, mute_address) = listener();
    let mute = (0..setting("MUTE", 0)).map(|_| (KeyPair::random().public(), mute_address));
    let listed: Vec<_> = mute.chain(peers).collect();
    let started = Instant::now();
    for (peer, address) in listed {
        node.post(&peer, Box::new(move |endpoint, _| endpoint.keep_connected(peer, vec![address])));
    }
    let times: Vec<_> =
        (0..count).map(|_| (node.expect_connected(), started.elapsed()).1).collect();
    let [first, median, last] = [0, count / 2, count - 1].map(|index| times[index]);
    let bytes_each = (resident_kb() - resident) * 1024 / count;
    println!("first {first:?}, half {median:?}, all {last:?}; {bytes_each} bytes a peer");
}

fn resident_kb() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Peers that answer one dial each, and keep only the socket.
fn answering_peers(count: usize) -> Vec<(PublicKey, SocketAddr)> {
    let (work, queue) = crossbeam_channel::unbounded();
    let peer = |_| {
        let key = KeyPair::random();
        let (listener, address) = listener();
        let id = key.public();
        work.send((listener, key)).unwrap();
        (id, address)
    };
    let peers = (0..count).map(peer).collect();
    for _ in 0..64 {
        let queue = queue.clone();
        std::thread::spawn(move || {
            for (listener, key) in queue {
                std::mem::forget(Peer::accept(&listener, &key).greet());
            }
        });
    }
    peers
}
