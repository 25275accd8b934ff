//! The floating address, between hosts in network namespaces.

use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use bitcoin::secp256k1::SecretKey;
use nix::sched::{CloneFlags, unshare};
use parking_lot::Mutex;
use picket_log::{Gate, Position, Time};
use picket_testbed::isolated;
use picket_transport::floating::{FloatingAddress, RouteLog, Routes};
use picket_transport::noise::{Initiator, KeyPair};
use picket_transport::{Limits, Options};

use crate::fixture::*;

const ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 100);
const PEERS_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 254);

#[derive(Clone, Default)]
struct MemoryLog(Arc<Mutex<Vec<Vec<u8>>>>);

impl RouteLog for MemoryLog {
    fn append(&self, record: &[u8]) -> Position {
        let mut records = self.0.lock();
        records.push(record.to_vec());
        Position(records.len() as u64)
    }

    fn hurry(&self) {}
}

impl MemoryLog {
    fn replay(&self) -> Routes {
        let mut routes = Routes::default();
        self.0.lock().iter().for_each(|record| routes.apply(record).unwrap());
        routes
    }
}

fn ip(arguments: &str) {
    assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success());
}

fn make_network() {
    ip("link add lan type bridge");
    ip(&format!("address add {PEERS_ADDRESS}/24 dev lan"));
    ip("link set lan up");
}

/// Starts a node whose threads are in a namespace of their own, plugged in as `port<number>`.
fn start_host(number: u8, log: &MemoryLog) -> Node {
    let outside = nix::unistd::gettid();
    let start = || {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        ip(&format!("link add eth0 type veth peer name port{number} netns {outside}"));
        ip(&format!("address add 192.0.2.{number}/24 dev eth0"));
        ip("link set eth0 up");
        ip("link set lo up");
        let (gate, mut keeper) = Gate::detached();
        keeper.park();
        let floating = FloatingAddress::prepare(ADDRESS).unwrap();
        let floating = floating.claim(gate, log.replay(), log.clone()).unwrap();
        let options = Options {
            node_secret: SecretKey::from_slice(&[7; 32]).unwrap(),
            listen: (ADDRESS, 9735).into(),
            ..options(2, Limits::default())
        };
        Node::open(options, 2, keeper, Some(floating))
    };
    let node = std::thread::scope(|scope| scope.spawn(start).join().unwrap());
    ip(&format!("link set port{number} master lan up"));
    wait_until("the host is reachable", || host_has(Ipv4Addr::new(192, 0, 2, number)));
    node
}

/// A host refuses a connection to a closed port of its own addresses, and ignores any other.
fn host_has(address: Ipv4Addr) -> bool {
    let error = TcpStream::connect_timeout(&(address, 1).into(), QUIET).unwrap_err();
    error.kind() == std::io::ErrorKind::ConnectionRefused
}

fn activate(node: &mut Node) {
    node.keeper.open_until(Time::NEVER);
    wait_until("the address is claimed", || host_has(ADDRESS));
}

#[test]
fn a_successor_resets_the_connections_of_a_silent_host() {
    isolated(|| {
        make_network();
        let log = MemoryLog::default();
        let mut first = start_host(1, &log);
        first.keeper.commit(Position(u64::MAX - 1));
        activate(&mut first);
        let callers = std::env::var("PEERS").map_or(100, |count| count.parse().unwrap());
        let mut peers: Vec<_> = (0..callers).map(|_| first.connect_kept().0).collect();
        let (key, listener) = (KeyPair::random(), TcpListener::bind((PEERS_ADDRESS, 0)).unwrap());
        first.keep(key.public(), &[listener.local_addr().unwrap()]);
        peers.push(Peer::accept(&listener, &key).greet());
        assert_eq!(peers[callers].stream.peer_addr().unwrap().ip(), ADDRESS);

        ip("link set port1 nomaster");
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
        node.keeper.commit(Position(1));
        read_act::<50>(&mut caller);

        let (key, listener) = (KeyPair::random(), TcpListener::bind((PEERS_ADDRESS, 0)).unwrap());
        node.keep(key.public(), &[listener.local_addr().unwrap()]);
        let answering = std::thread::spawn(move || Peer::accept(&listener, &key));
        wait_until("the route is appended", || log.replay().len() == 2);
        std::thread::sleep(QUIET);
        assert!(!answering.is_finished());
        node.keeper.commit(Position(2));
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
fn an_address_on_no_subnet_is_refused_at_start() {
    isolated(|| {
        let error = FloatingAddress::prepare(Ipv4Addr::new(198, 51, 100, 1)).err().unwrap();
        assert!(error.to_string().contains("198.51.100.1: no network interface"), "{error}");
    });
}
