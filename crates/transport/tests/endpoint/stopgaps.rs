//! The node's address passes nothing, so peers are met at the active's own.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::thread::sleep;

use picket_testbed::isolated;
use picket_transport::noise::KeyPair;
use picket_transport::{ConnId, Event};

use crate::fixture::*;
use crate::hosts::*;
use crate::streams::Cluster;

const OWN: (Ipv4Addr, u16) = (Ipv4Addr::new(192, 0, 2, 1), 9735);

/// With one peer that has a stream, a payment under way and an address.
struct Stuck {
    cluster: Cluster,
    key: KeyPair,
    old: (Peer, ConnId),
    listener: TcpListener,
    _other: Peer,
}

impl Stuck {
    fn start() -> Self {
        let ((mut cluster, first, _), key) = (Cluster::start(true), KeyPair::random());
        let listener = TcpListener::bind((PEERS_ADDRESS, 0)).unwrap();
        cluster.node.keep(key.public(), &[]);
        let call = TcpStream::connect(cluster.node.address).unwrap();
        let old = std::thread::scope(|scope| {
            let (node, key) = (cluster.node.id, &key);
            let called = scope.spawn(move || Peer::initiate(call, node, key).greet());
            wait_until("the call is answered", || {
                cluster.commit(&first);
                called.is_finished()
            });
            (called.join().unwrap(), cluster.node.expect_connected())
        });
        cluster.node.keep(key.public(), &[listener.local_addr().unwrap()]);
        wait_until("it is offered", || cluster.commit(&old.0).replay().offered().count() == 2);
        let stuck = Self { cluster, key, old, listener, _other: first };
        assert!(!stuck.turn());
        unplug(ADDRESS.octets()[3]);
        wait_until("the node listens at its own address", || stuck.turn());
        stuck
    }

    /// Gives the peer's worker a turn, and says whether the node takes calls at its own address.
    fn turn(&self) -> bool {
        let peer = self.key.public();
        self.cluster.node.on(&peer, move |endpoint| endpoint.follow_address(|| vec![peer]));
        TcpStream::connect(OWN).is_ok()
    }

    fn next(&self) -> Event {
        wait_until("something happens", || {
            self.turn();
            !self.cluster.node.events.is_empty()
        });
        self.cluster.node.next()
    }

    fn answer_dial(&self) -> Peer {
        let mut peer = Peer::accept(&self.listener, &self.key);
        assert_eq!(peer.stream.peer_addr().unwrap().ip(), OWN.0);
        peer.send(&EMPTY_INIT).unwrap();
        peer
    }

    fn expect_init_after_commit(&mut self, peer: &mut Peer) {
        expect_silence(&peer.stream);
        assert_eq!(self.cluster.commit(peer).replay().offered().count(), 1);
        assert_eq!(peer.receive().unwrap()[..2], EMPTY_INIT[..2]);
    }
}

#[test]
fn a_dial_gets_init_once_the_old_sessions_end_has_committed_and_is_renewed_when_the_address_is_back()
 {
    isolated(|| {
        let mut stuck = Stuck::start();
        let (mut new, peer) = (stuck.answer_dial(), stuck.key.public());
        assert_eq!(stuck.next(), Event::Disconnected { conn: stuck.old.1, peer, by_us: true });
        let conn = stuck.cluster.node.expect_connected();
        stuck.expect_init_after_commit(&mut new);
        stuck.cluster.talk(&mut new, conn);

        plug_in(ADDRESS.octets()[3]);
        assert_eq!(stuck.next(), Event::Outdated { peer });
        expect_end(&stuck.old.0.stream);
        assert!(!stuck.turn());
        stuck.cluster.talk(&mut new, conn);
    });
}

#[test]
fn so_does_a_call_to_the_hosts_own_address() {
    isolated(|| {
        let mut stuck = Stuck::start();
        let call = TcpStream::connect(OWN).unwrap();
        let mut new = Peer::initiate(call, stuck.cluster.node.id, &stuck.key);
        stuck.cluster.node.expect_disconnected(&new, stuck.old.1, true);
        stuck.expect_init_after_commit(&mut new);
        new.send(&EMPTY_INIT).unwrap();
        stuck.cluster.node.expect_connected();
    });
}

#[test]
fn a_peer_that_refuses_a_second_connection_keeps_its_first() {
    isolated(|| {
        let mut stuck = Stuck::start();
        for _ in 0..2 {
            drop(stuck.answer_dial());
            sleep(2 * QUIET);
            stuck.turn();
        }
        plug_in(ADDRESS.octets()[3]);
        stuck.old.0.send(&NOTE).unwrap();
        stuck.cluster.node.expect_note(&stuck.old.0, stuck.old.1);
    });
}
