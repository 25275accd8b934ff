//! The floating address, between hosts in network namespaces.

use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::Instant;

use picket_log::{Position, Time};
use picket_testbed::isolated;
use picket_transport::Event;
use picket_transport::floating::FloatingAddress;
use picket_transport::noise::{Initiator, KeyPair};

use crate::fixture::*;
use crate::hosts::*;

/// A host that resumes no session.
fn start_host(number: u8, log: &MemoryLog) -> Node {
    Start { resumes: false, ..Start::of(number) }.on(log)
}

/// A network with one active host, whose every record commits at once.
fn first_host() -> (MemoryLog, Node) {
    make_network();
    let log = MemoryLog::default();
    let mut first = start_host(1, &log);
    first.keeper.commit(Position(u64::MAX - 1));
    activate(&mut first);
    (log, first)
}

#[test]
fn a_successor_resets_the_connections_of_a_silent_host() {
    isolated(|| {
        let (log, first) = first_host();
        let callers = std::env::var("PEERS").map_or(100, |count| count.parse().unwrap());
        let mut peers: Vec<_> = (0..callers).map(|_| first.connect_kept().0).collect();
        let (key, listener) = (KeyPair::random(), TcpListener::bind((PEERS_ADDRESS, 0)).unwrap());
        first.keep(key.public(), &[listener.local_addr().unwrap()]);
        peers.push(Peer::accept(&listener, &key).greet());
        assert_eq!(peers[callers].stream.peer_addr().unwrap().ip(), ADDRESS);

        unplug(1);
        let mut second = start_host(2, &log);
        second.keeper.commit(Position(u64::MAX - 1));
        expect_silence(&peers[0].stream);
        let started = Instant::now();
        second.keeper.open_until(Time::NEVER);
        peers.iter().for_each(|peer| expect_end(&peer.stream));
        println!("{} connections were reset in {:?}", peers.len(), started.elapsed());
        second.connect();
    });
}

/// The streams have moved on by many windows since the connection was first logged.
#[test]
fn the_reset_passes_a_stateful_firewall() {
    isolated(|| {
        let (log, first) = first_host();
        let mut peers: Vec<_> = (0..20).map(|_| first.connect_kept()).collect();
        for (peer, conn) in &mut peers {
            first.send_bulk(peer, *conn, 20);
            (0..20).for_each(|_| drop(peer.receive().unwrap()));
            (0..20).for_each(|_| peer.send(&[0x81; 60_000]).unwrap());
            let events = std::iter::repeat_with(|| first.next());
            events.filter(|event| matches!(event, Event::Message { .. })).nth(19);
        }

        unplug(1);
        let mut second = start_host(2, &log);
        activate(&mut second);
        peers.iter().for_each(|(peer, _)| expect_end(&peer.stream));
        assert_eq!(dropped_by_firewall(), 0);
    });
}

#[test]
fn a_handshake_completes_only_once_its_route_is_committed() {
    isolated(|| {
        make_network();
        let log = MemoryLog::default();
        let mut node = start_host(1, &log);
        activate(&mut node);

        let mut caller = TcpStream::connect(node.address).unwrap();
        caller.write_all(&Initiator::start(&node.id, KeyPair::random()).1).unwrap();
        wait_until("the route is appended", || log.replay().len() == 1);
        expect_silence(&caller);
        node.keeper.commit(log.tail());
        read_act::<50>(&mut caller);

        let (key, listener) = (KeyPair::random(), TcpListener::bind((PEERS_ADDRESS, 0)).unwrap());
        node.keep(key.public(), &[listener.local_addr().unwrap()]);
        let answering = std::thread::spawn(move || Peer::accept(&listener, &key));
        wait_until("the route is appended", || log.replay().len() == 2);
        std::thread::sleep(QUIET);
        assert!(!answering.is_finished());
        node.keeper.commit(log.tail());
        let _answered = answering.join().unwrap();

        drop(caller);
        wait_until("the closed route is forgotten", || log.replay().len() == 1);
    });
}

#[test]
fn the_address_lasts_no_longer_than_the_open_gate() {
    isolated(|| {
        make_network();
        let mut node = start_host(1, &MemoryLog::default());
        node.keeper.commit(Position(u64::MAX - 1));
        assert!(!host_has(ADDRESS));
        activate(&mut node);
        let (mut peer, conn) = node.connect();
        peer.send(&NOTE).unwrap();
        node.expect_note(&peer, conn);

        node.keeper.park();
        wait_until("the address is gone", || !host_has(ADDRESS));
        activate(&mut node);
        peer.send(&NOTE).unwrap();
        node.expect_note(&peer, conn);
    });
}

#[test]
fn the_active_answers_arp_where_the_kernel_does_not_and_only_while_it_has_the_address() {
    isolated(|| {
        make_network();
        let mut node = start_host(1, &MemoryLog::default());
        activate(&mut node);
        // Announcements could answer a few of these, but not all.
        for _ in 0..20 {
            ip("neighbour flush dev lan");
            TcpStream::connect_timeout(&node.address, PATIENCE / 4).unwrap();
        }
        node.keeper.park();
        wait_until("the address is gone", || !host_has(ADDRESS));
        ip("neighbour flush dev lan");
        assert!(!host_has(ADDRESS));
        assert!(!ip(&format!("neighbour show {ADDRESS}")).contains("lladdr"));
    });
}

#[test]
fn an_address_on_no_subnet_is_refused_at_start() {
    isolated(|| {
        let error = FloatingAddress::prepare(Ipv4Addr::new(198, 51, 100, 1), true).err().unwrap();
        assert!(error.to_string().contains("198.51.100.1: no network interface"), "{error}");
    });
}
