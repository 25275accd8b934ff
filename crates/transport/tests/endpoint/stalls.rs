//! Paths that drop large packets, and what must not be taken for one.

use std::time::Duration;

use picket_testbed::isolated;
use picket_transport::noise::KeyPair;
use picket_transport::{Event, Stall};

use crate::fixture::*;
use crate::floating::first_host;
use crate::hosts::{drop_on_loopback, ip, limit_packet_size, on_host};

fn probe(node: &Node, peer: &Peer) -> Option<Stall> {
    let ((give, take), id) = (crossbeam_channel::bounded(1), peer.id);
    node.on(&peer.id, move |endpoint| {
        endpoint.probe(&id);
        give.send(endpoint.progress(&id).unwrap().stall).unwrap();
    });
    take.recv().unwrap()
}

fn assert_found(lost: &str, stall: Stall) {
    limit_packet_size();
    let node = Node::start();
    let (mut peer, _) = node.connect_kept();
    drop_on_loopback(lost);
    peer.send(&[&[0, 19, 5, 220][..], &[0; 1_500]].concat()).unwrap();
    wait_until("the stall is seen", || probe(&node, &peer).is_some());
    assert_eq!(probe(&node, &peer), Some(stall));
}

#[test]
fn a_path_that_drops_our_large_packets_is_narrow() {
    isolated(|| assert_found("tcp sport 9735 ip length > 1400", Stall::Narrow));
}

#[test]
fn a_path_that_drops_the_peers_large_packets_is_narrow() {
    isolated(|| assert_found("tcp dport 9735 ip length > 1400", Stall::Narrow));
}

#[test]
fn a_path_that_drops_everything_is_dark() {
    isolated(|| assert_found("ip protocol tcp", Stall::Dark));
}

#[test]
fn so_is_one_with_nothing_to_send_if_it_is_watched() {
    isolated(|| {
        let node = Node::start();
        let (peer, _) = node.connect_kept();
        let stall = || {
            let ((give, take), id) = (crossbeam_channel::bounded(1), peer.id);
            node.on(&peer.id, move |endpoint| {
                endpoint.watch(&[id]);
                give.send(endpoint.progress(&id).unwrap().stall).unwrap();
            });
            take.recv().unwrap()
        };
        assert_eq!(stall(), None);
        drop_on_loopback("ip protocol tcp");
        wait_until("the stall is seen", || stall() == Some(Stall::DarkAndIdle));
        crate::filter::nft("delete table ip narrow");
        wait_until("its end is seen", || stall().is_none());
        expect_silence(&peer.stream);
    });
}

#[test]
fn a_narrow_connection_passes_large_messages_both_ways_once_it_has_shrunk() {
    isolated(|| {
        let (_, node) = first_host();
        let (mut peer, conn) = node.connect_kept();
        let narrow = |device| {
            ip(&format!("link set {device} gso_max_segs 1"));
            drop_on_loopback("ip length > 1000");
        };
        narrow("lan");
        on_host(&node, move || narrow("eth0"));
        let large = vec![0x81; 1_500];
        peer.send(&large).unwrap();
        node.send(&peer, conn, 0, &large);
        wait_until("the peer's message arrives", || {
            node.on(&peer.id, |endpoint| endpoint.shrink_narrow(Duration::ZERO));
            matches!(node.events.try_recv(), Ok(Event::Message { .. }))
        });
        assert_eq!(peer.receive().unwrap(), large);
    });
}

/// With no floating address there is no ICMP, as over IPv6.
#[test]
fn one_that_cannot_shrink_is_dialled_again_with_small_packets() {
    isolated(|| {
        limit_packet_size();
        let (node, key, (listener, address)) = (Node::start(), KeyPair::random(), listener());
        node.keep(key.public(), &[address]);
        let (mut peer, _) = (Peer::accept(&listener, &key).greet(), node.expect_connected());
        drop_on_loopback("ip length > 1000");
        let large = vec![0x81; 1_500];
        peer.send(&large).unwrap();
        wait_until("it is given up", || {
            node.on(&peer.id, |endpoint| endpoint.shrink_narrow(Duration::ZERO));
            matches!(node.events.try_recv(), Ok(Event::Disconnected { .. }))
        });
        let (mut peer, conn) = (Peer::accept(&listener, &key).greet(), node.expect_connected());
        peer.send(&large).unwrap();
        assert!(matches!(node.next(), Event::Message { bytes, .. } if bytes == large));
        node.send(&peer, conn, 0, &large);
        assert_eq!(peer.receive().unwrap(), large);
    });
}

#[test]
fn known_bug_a_caller_that_can_be_neither_shrunk_nor_dialled_stays_narrow() {
    isolated(|| {
        limit_packet_size();
        let node = Node::start();
        let (mut peer, _) = node.connect_kept();
        drop_on_loopback("ip length > 1000");
        peer.send(&vec![0x81; 1_500]).unwrap();
        wait_until("the stall is seen", || probe(&node, &peer).is_some());
        node.on(&peer.id, |endpoint| endpoint.shrink_narrow(Duration::ZERO));
        let heard = node.events.recv_timeout(10 * QUIET);
        assert!(heard.is_err(), "known bug large-packets-lost no longer shows");
    });
}

#[test]
fn a_connection_that_neither_end_reads_is_not_stalled() {
    let node = Node::start();
    let (mut peer, conn) = node.connect_kept();
    node.post(&peer.id, Box::new(|_, read| *read = false));
    node.send_bulk(&peer, conn, 100);
    peer.send(&NOTE).unwrap();
    for _ in 0..15 {
        assert_eq!(probe(&node, &peer), None);
        std::thread::sleep(QUIET);
    }
}
