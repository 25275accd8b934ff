//! The floating address, between hosts in network namespaces.

use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use picket_log::{Position, Time, Timings};
use picket_testbed::isolated;
use picket_transport::Event;
use picket_transport::floating::FloatingAddress;
use picket_transport::noise::{Initiator, KeyPair};
use rustix::time::{ClockId, clock_gettime};

use crate::fixture::*;
use crate::hosts::*;

/// A host that resumes no session.
fn start_host(number: u8, log: &MemoryLog) -> Node {
    Start { resumes: false, ..Start::of(number) }.on(log)
}

/// A network with one active host, whose every record commits at once.
pub fn first_host() -> (MemoryLog, Node) {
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

#[test]
fn an_address_or_a_device_that_is_removed_comes_back() {
    isolated(|| {
        let (_, node) = first_host();
        let (mut peer, conn) = node.connect();
        for removal in ["address flush dev", "link delete", "link delete"] {
            on_host(&node, move || {
                let device = ip("-brief link show type tun");
                ip(&format!("{removal} {}", device.split(' ').next().unwrap()));
            });
            wait_until("the address is back", || host_has(ADDRESS));
            peer.send(&NOTE).unwrap();
            node.expect_note(&peer, conn);
        }
    });
}

#[test]
fn the_address_follows_an_interface_that_changes_before_or_after_the_claim() {
    isolated(|| {
        make_network();
        let mut node = start_host(1, &MemoryLog::default());
        let outside = nix::unistd::gettid();
        for round in 0..2 {
            on_host(&node, move || ip(&format!("link set eth0 address 02:00:00:00:01:0{round}")));
            activate(&mut node);
            on_host(&node, move || {
                ip("link delete eth0");
                make_interface(1, outside);
            });
            ip("neighbour flush dev lan");
            plug_in(1);
            wait_until("the address answers", || host_has(ADDRESS));
        }
    });
}

#[test]
fn a_neighbour_that_missed_the_announcements_is_always_told_again() {
    isolated(|| {
        const ELSEWHERE: &str = "02:00:00:00:00:99";
        let _active = first_host();
        for _ in 0..7 {
            ip(&format!("neighbour replace {ADDRESS} lladdr {ELSEWHERE} nud stale dev lan"));
            let is_told = || !ip(&format!("neighbour show {ADDRESS}")).contains(ELSEWHERE);
            wait_until("the address is announced", is_told);
        }
    });
}

#[test]
fn sessions_return_to_a_host_whose_firewall_has_seen_them_before() {
    isolated(|| {
        // Gives the log that a successor finds.
        let end = |mut node: Node, log: MemoryLog, peer: &mut Peer| {
            for _ in 0..20 {
                peer.send(&[0x81; 60_000]).unwrap();
                let Event::Message { conn, .. } = node.next() else { panic!("nothing came") };
                node.send_bulk(peer, conn, 1);
                peer.receive().unwrap();
            }
            node.floating.as_ref().unwrap().leave();
            wait_until("the session rests", || log.replay().offered().count() == 1);
            node.keeper.park();
            wait_until("the address is gone", || !host_has(ADDRESS));
            log.so_far()
        };
        let begin = |mut node: Node| {
            node.keeper.commit(Position(u64::MAX - 1));
            activate(&mut node);
            node
        };
        make_network();
        let log = MemoryLog::default();
        let first = begin(Start::of(1).on(&log));
        on_host(&first, add_firewall);
        let (host, (mut peer, _)) = (namespace(&first), first.connect_kept());
        let log = end(first, log, &mut peer);

        let second = begin(Start::of(2).on(&log));
        assert!(matches!(second.next(), Event::Resumed { .. }));
        second.keep(peer.id, &[]);
        let log = end(second, log, &mut peer);

        let third = begin(Start { epoch: 3, ..Start::of(1) }.again(&log, &host));
        let Event::Resumed { conn, .. } = third.next() else { panic!("nothing was resumed") };
        peer.send(&NOTE).unwrap();
        third.expect_note(&peer, conn);
        assert_eq!(on_host(&third, dropped_by_firewall), 0);
    });
}

/// A frozen holder is past its deadline, and still has the address.
#[test]
fn a_host_answers_no_arp_request_past_its_holders_deadline() {
    isolated(|| {
        make_network();
        let mut node = start_host(1, &MemoryLog::default());
        on_host(&node, || {
            std::fs::write("/proc/sys/net/ipv4/conf/all/arp_ignore", "0").unwrap();
            picket_log::Filter::install(Some(ADDRESS)).unwrap();
        });
        activate(&mut node);
        node.keeper.open_until(Time::now());
        // What had passed the gate has arrived by then.
        std::thread::sleep(QUIET);
        ip("neighbour flush dev lan");
        assert!(!host_has(ADDRESS));
        assert!(!ip(&format!("neighbour show {ADDRESS}")).contains("lladdr"));
        activate(&mut node);
    });
}

/// The packet filter's timeouts count the kernel's ticks, as this clock does.
fn filter_time() -> Duration {
    clock_gettime(ClockId::MonotonicCoarse).try_into().unwrap()
}

/// A neighbour that has missed the takeover would have its connection to the successor reset.
#[test]
fn a_host_answers_nothing_at_the_floating_address_past_its_holders_deadline() {
    isolated(|| {
        make_network();
        let mut node = start_host(1, &MemoryLog::default());
        let filter = on_host(&node, || picket_log::Filter::install(Some(ADDRESS)).unwrap());
        filter.pass_until(Time::NEVER);
        activate(&mut node);

        // The address stays all through this, as a frozen holder's does for a second.
        filter.pass_until(Time::now() + Timings::SHORTEST_LEASE);
        let deadline = filter_time() + Timings::SHORTEST_LEASE;
        wait_until("the lease is over", || filter_time() >= deadline);
        loop {
            assert!(!host_has(ADDRESS), "it answers {:?} too late", filter_time() - deadline);
            if filter_time() >= deadline + Duration::from_secs(1) {
                break;
            }
        }
        wait_until("its own address answers", || host_has([192, 0, 2, 1].into()));
        assert!(on_host(&node, || ip("address")).contains(&ADDRESS.to_string()));

        let next = on_host(&node, || picket_log::Filter::install(Some(ADDRESS)).unwrap());
        next.pass_until(Time::NEVER);
        assert!((0..10).any(|_| host_has(ADDRESS)), "the next instance on this host is not heard");
    });
}
