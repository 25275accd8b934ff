//! Sessions whose every turn is logged. A peer of the fixture panics at a frame with
//! a wrong nonce, and is behind a stateful firewall.

use std::cell::Cell;
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use bitcoin::secp256k1::SecretKey;
use nix::sched::{CloneFlags, unshare};
use picket_entry::{Layout, Request};
use picket_log::{Epoch, Gate, HolderId, Position};
use picket_testbed::isolated;
use picket_transport::floating::{Carrier, FloatingAddress, Inherited, Note, Succession};
use picket_transport::noise::KeyPair;
use picket_transport::tunnel::{Access, Key, Relay, RelayOptions, Tunnel, inner_addresses};
use picket_transport::{ConnId, Event, Limits, Options};

use crate::filter::nft;
use crate::fixture::*;
use crate::hosts::*;

const SECRET: [u8; 32] = [7; 32];
const RELAY: SocketAddrV4 = SocketAddrV4::new(ADDRESS, 9742);
const ADDRESS_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 7);
const PEERS_ADDRESS_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 9);
const PING: [u8; 6] = [0, 18, 0, 1, 0, 0];
const PONG: [u8; 5] = [0, 19, 0, 1, 0];
const ALL: Position = Position(u64::MAX - 1);

/// Each test has a process of its own.
static IS_FLOATING: AtomicBool = AtomicBool::new(false);
static IS_IPV6: AtomicBool = AtomicBool::new(false);
static IS_STORE_SMALL: AtomicBool = AtomicBool::new(false);

/// A message of a channel's kind, which is logged however large it is.
fn update(size: usize, fill: u8) -> Vec<u8> {
    [&[0, 201][..], &vec![fill; size]].concat()
}

/// Runs `start` on a new host of the network, whose threads stay there.
fn on_new_host<T: Send>(number: u8, start: impl FnOnce() -> T + Send) -> T {
    let outside = nix::unistd::gettid();
    let enter = || {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        make_interface(number, outside);
        ip("link set lo up");
        start()
    };
    let started = std::thread::scope(|scope| scope.spawn(enter).join().unwrap());
    plug_in(number);
    started
}

/// The instances in turn, and unless the address floats one relay, on a host of its own.
pub struct Cluster {
    relay: Option<Relay>,
    log: MemoryLog,
    pub node: Node,
    number: u8,
    logs_streams: bool,
}

impl Cluster {
    /// With one peer, whose session is offered.
    pub fn start(logs_streams: bool) -> (Self, Peer, ConnId) {
        make_network();
        let options = RelayOptions {
            secret: SECRET,
            host: 0,
            hosts: Box::new(|| [1, 2, 3].map(|number| Ipv4Addr::new(192, 0, 2, number).into())),
            listen: RELAY,
            outer: ADDRESS,
            outer_v6: IS_IPV6.load(Relaxed).then_some(ADDRESS_V6),
            ports: [9735].into_iter().chain(9750..=9765).collect(),
            routed: Some(SocketAddrV4::new(ADDRESS, 9735)),
            cut_off_after: PATIENCE,
            filter: None,
        };
        let start = || {
            options.outer_v6.inspect(|it| _ = ip(&format!("address add {it}/64 dev eth0 nodad")));
            Relay::start(options).unwrap()
        };
        if IS_IPV6.load(Relaxed) {
            ip(&format!("address add {PEERS_ADDRESS_V6}/64 dev lan nodad"));
            nft(
                "table ip6 firewall { chain input { type filter hook input priority 0; ct state invalid drop; }; }",
            );
        }
        let start_relay = || on_new_host(ADDRESS.octets()[3], start);
        let relay = (!IS_FLOATING.load(Relaxed)).then(start_relay);
        let log = MemoryLog::default();
        let mut node = start_instance(relay.as_ref(), 1, &log, logs_streams);
        // As far as the first connection's opening.
        node.keeper.commit(Position(2 + u64::from(IS_IPV6.load(Relaxed))));
        wait_until("the relay asks for the address", || {
            relay.iter().all(|it| it.request() != Request::Withdraw)
        });
        wait_until("the node listens", || node.floating.as_ref().unwrap().is_claimed());
        let (peer, conn) = node.connect_kept();
        wait_until("it is offered", || log.replay().offered().count() == 1);
        (Self { relay, log, node, number: 1, logs_streams }, peer, conn)
    }

    /// Once the worker has dealt with all that it has read or been given.
    pub fn commit(&mut self, peer: &Peer) -> MemoryLog {
        self.node.on(&peer.id, |_| ());
        self.node.on(&peer.id, |_| ());
        let committed = self.log.so_far();
        self.node.keeper.commit(committed.tail());
        committed
    }

    fn lose_host(&self) {
        unplug(self.number);
    }

    /// The next host takes over from `log`, and each of its records commits at once.
    fn succeed(&mut self, log: MemoryLog, peer: &Peer) -> (ConnId, Vec<Note>) {
        self.number += 1;
        self.log = log;
        self.node = start_instance(self.relay.as_ref(), self.number, &self.log, self.logs_streams);
        self.node.keeper.commit(ALL);
        match self.node.next() {
            Event::Resumed { conn, peer: id, notes, .. } if id == peer.id => (conn, notes),
            other => panic!("expected a resumed session, got {other:?}"),
        }
    }

    fn expect_counted(&self, resumed: u64, reset: u64) {
        let counted = || self.node.floating.as_ref().unwrap().inherited();
        wait_until("the sessions are counted", || counted() == Inherited { resumed, reset });
    }

    pub fn talk(&self, peer: &mut Peer, conn: ConnId) {
        peer.send(&NOTE).unwrap();
        self.node.expect_note(peer, conn);
        self.node.send(peer, conn, 0, &NOTE);
        assert_eq!(peer.receive().unwrap(), NOTE);
    }
}

/// Each host holds the epoch of its number.
fn start_instance(relay: Option<&Relay>, number: u8, log: &MemoryLog, logs_streams: bool) -> Node {
    let layout = Layout::Routed { is_translated: false };
    on_new_host(number, || {
        let ((gate, keeper), lease, holder) = (Gate::detached(), 5 * QUIET, HolderId::random());
        let carrier = relay.map(|relay| {
            let entry = picket_entry::Options { layout, own: 0, lease, lost_after: PATIENCE };
            let tunnel =
                Tunnel::start(Ipv4Addr::new(192, 0, 2, number).into(), 9735, entry).unwrap();
            let key = Key::new(holder, &SECRET, &relay.grant(holder, usize::from(number) - 1));
            tunnel.set_access(0, Some(Access { relay: RELAY.into(), outer: ADDRESS, key }));
            IS_IPV6.load(Relaxed).then(|| tunnel.carry_ipv6(ADDRESS_V6));
            tunnel.open(Epoch(number.into()), gate.clone()).unwrap();
            Carrier { tunnel: Arc::new(tunnel), dial_ports: 9750..=9765, lease }
        });
        let succession = Succession {
            epoch: Epoch(number.into()),
            routes: log.replay(),
            is_in_doubt: false,
            follows_stall: false,
            carrier,
        };
        let (floating, listen) = match relay {
            Some(_) => (FloatingAddress::behind_tunnel(&inner_addresses(layout), true), number),
            None => (FloatingAddress::prepare(ADDRESS, true), ADDRESS.octets()[3]),
        };
        let floating = floating.unwrap().claim(gate, succession, log.clone()).unwrap();
        let options = Options {
            node_secret: SecretKey::from_slice(&[7; 32]).unwrap(),
            listen: (Ipv4Addr::new(192, 0, 2, listen), 9735).into(),
            ..options(
                2,
                Limits::for_store(if IS_STORE_SMALL.load(Relaxed) { 16 << 20 } else { 4 << 30 }),
            )
        };
        let mut node =
            Node::logging(options, 2, keeper, Some(floating), logs_streams.then(|| log.clone()));
        let address =
            if IS_IPV6.load(Relaxed) { ADDRESS_V6.into() } else { std::net::IpAddr::V4(ADDRESS) };
        node.address = (address, 9735).into();
        node
    })
}

/// What the peer's kernel still holds for want of an ACK.
fn unacknowledged(peer: &Peer) -> usize {
    nix::ioctl_read_bad!(ask, libc::TIOCOUTQ, libc::c_int);
    let mut bytes = 0;
    // SAFETY: the descriptor is open, and the kernel writes one `int`.
    unsafe { ask(peer.stream.as_raw_fd(), &mut bytes) }.unwrap();
    bytes as usize
}

fn wait_for_acks(peer: &Peer) {
    wait_until("all is acknowledged", || unacknowledged(peer) == 0);
}

/// Drops the packets from the node that match `filter`, or those to it, until [`mend`].
fn cut(hook: &str, filter: &str) {
    let chain = format!("type filter hook {hook} priority -1; {filter} drop;");
    nft(&format!("table inet cut {{ chain {hook} {{ {chain} }}; }}"));
}

fn mend() {
    nft("delete table inet cut");
}

const FROM_NODE: &str = "tcp sport 9735";

/// With not one byte before it.
fn expect_reset(peer: &Peer) {
    assert_eq!(peer.stream.peek(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn neither_an_ack_nor_an_answer_leaves_until_its_turn_has_committed() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.commit(&peer);
        wait_for_acks(&peer);
        let frames = [peer.frame(&PING), peer.frame(&NOTE)].concat();
        peer.stream.write_all(&frames).unwrap();
        cluster.node.expect_note(&peer, conn);
        expect_silence(&peer.stream);
        assert_eq!(unacknowledged(&peer), frames.len());
        cluster.commit(&peer);
        assert_eq!(peer.receive().unwrap(), PONG);
        wait_for_acks(&peer);
    });
}

/// The peer cannot send again, so the relay's copy is all that the successor gets.
fn takes_input_from_the_relay(logs_streams: bool) {
    isolated(|| {
        let (mut cluster, mut peer, _) = Cluster::start(logs_streams);
        let committed = cluster.commit(&peer);
        cluster.lose_host();
        nft("table inet cut { chain out { type filter hook output priority -1; \
             tcp flags & psh == psh limit rate 1/hour burst 1 packets accept; tcp flags & psh == psh drop; }; }");
        peer.send(&NOTE).unwrap();
        let (conn, _) = cluster.succeed(committed, &peer);
        cluster.node.expect_note(&peer, conn);
        mend();
        cluster.talk(&mut peer, conn);
        cluster.expect_counted(1, 0);
    });
}

#[test]
fn a_relay_gives_a_successor_what_came_during_the_takeover() {
    takes_input_from_the_relay(true);
}

#[test]
fn so_it_does_for_a_session_at_rest() {
    takes_input_from_the_relay(false);
}

#[test]
fn input_that_was_read_and_never_committed_comes_again() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        let committed = cluster.commit(&peer);
        peer.send(&NOTE).unwrap();
        cluster.node.expect_note(&peer, conn);
        cluster.node.send(&peer, conn, 0, b"an answer that must not have left");
        sleep(QUIET);
        cluster.lose_host();
        let (conn, _) = cluster.succeed(committed, &peer);
        cluster.node.expect_note(&peer, conn);
        cluster.talk(&mut peer, conn);
        cluster.expect_counted(1, 0);
    });
}

/// The peer has seen that one's timestamps, and would drop the next one's if they were lower.
fn outlives_a_silent_successor(logs_streams: bool) {
    isolated(|| {
        let (mut cluster, mut peer, _) = Cluster::start(logs_streams);
        let committed = cluster.commit(&peer);
        let [_, conn] = [2, 3].map(|_| {
            cluster.lose_host();
            let (conn, _) = cluster.succeed(committed.so_far().written_by(Epoch(1)), &peer);
            cluster.expect_counted(1, 0);
            conn
        });
        cluster.talk(&mut peer, conn);
    });
}

#[test]
fn a_successor_that_is_lost_before_its_first_commit_ends_no_stream() {
    outlives_a_silent_successor(true);
}

#[test]
fn nor_does_it_end_a_session_at_rest() {
    outlives_a_silent_successor(false);
}

/// Left alone, the peer would send again after about 13 s, and then after 26 s. By the takeover, the
/// relay has forgotten the first of those.
#[test]
fn a_peer_that_missed_the_predecessors_last_ack_does_not_sit_out_its_backoff() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.commit(&peer);
        wait_for_acks(&peer);
        peer.stream.set_nodelay(true).unwrap();
        cut("input", FROM_NODE);
        peer.send(&NOTE).unwrap();
        cluster.node.expect_note(&peer, conn);
        let committed = cluster.commit(&peer);
        cluster.lose_host();
        peer.send(&PING).unwrap();
        sleep(Duration::from_secs(18));
        mend();
        cluster.succeed(committed, &peer);
        peer.stream.set_read_timeout(Some(Duration::from_secs(6))).unwrap();
        assert_eq!(peer.receive().expect("the peer sends again at once"), PONG);
    });
}

#[test]
fn a_successor_sends_an_idle_peer_none_of_what_that_has_acknowledged() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        cluster.node.send(&peer, conn, 0, &update(500, 1));
        peer.receive().unwrap();
        let offered = |cluster: &Cluster| cluster.log.replay().offered().next().unwrap();
        wait_until("the log has only the place", || offered(&cluster).unacknowledged == 0);
        cluster.lose_host();
        let (conn, _) = cluster.succeed(cluster.log.so_far(), &peer);
        cluster.expect_counted(1, 0);
        cluster.talk(&mut peer, conn);
    });
}

/// Linux answers bare segments only twice a second, and a keepalive may have had that answer.
#[test]
fn an_idle_peer_is_probed_with_the_byte_that_it_got_last_also_by_a_second_successor() {
    isolated(|| {
        let (mut cluster, mut peer, mut conn) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        cluster.node.send(&peer, conn, 0, &NOTE);
        let mut frame = [0; 100];
        let length = peer.stream.peek(&mut frame).unwrap();
        peer.receive().unwrap();
        let offered = |cluster: &Cluster| cluster.log.replay().offered().next().unwrap();
        wait_until("the log has only the place", || offered(&cluster).unacknowledged == 0);
        // One byte follows 52 of headers.
        let last = frame[length - 1];
        cut("input", &format!("{FROM_NODE} ip length 53 @nh,416,8 {last} accept; {FROM_NODE}"));
        for _ in 0..2 {
            cluster.lose_host();
            conn = cluster.succeed(cluster.log.so_far(), &peer).0;
            cluster.expect_counted(1, 0);
        }
        mend();
        cluster.talk(&mut peer, conn);
    });
}

/// It may have sent in the dark, and its answer would show that only a round trip later.
#[test]
fn an_idle_peer_is_hurried_before_it_has_answered() {
    isolated(|| {
        let (mut cluster, mut peer, _) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        wait_for_acks(&peer);
        // An image has none of the last input, for which there are errors of another kind.
        let mark = cluster.log.tail();
        cluster.node.floating.as_ref().unwrap().append_image(|| ());
        let committed = cluster.log.between(mark, cluster.log.tail());
        cluster.lose_host();
        nft(&format!(
            "table inet cut {{ chain in {{ type filter hook input priority -1; {FROM_NODE} drop; \
             icmp type destination-unreachable ip saddr {ADDRESS} counter; }}; }}"
        ));
        let (conn, _) = cluster.succeed(committed, &peer);
        wait_until("an error has come", || !nft("list table inet cut").contains("packets 0"));
        mend();
        cluster.talk(&mut peer, conn);
    });
}

/// It could be dialled, which is quicker than waiting for a peer that does not answer.
#[test]
fn a_peer_that_is_slow_to_read_its_logged_output_is_waited_for() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        socket2::SockRef::from(&peer.stream).set_recv_buffer_size(16 << 10).unwrap();
        let messages = Vec::from_iter((0..5).map(|fill| update(60_000, fill)));
        let turn = messages.clone();
        cluster.node.on(&peer.id, move |endpoint| {
            turn.into_iter().for_each(|mut message| assert!(endpoint.place(conn, &mut message)));
        });
        let committed = cluster.commit(&peer);
        sleep(QUIET);
        cluster.lose_host();
        let (conn, _) = cluster.succeed(committed, &peer);
        cluster.node.keep(peer.id, &[(PEERS_ADDRESS, 9).into()]);
        sleep(Duration::from_secs(8));
        messages.iter().for_each(|message| assert_eq!(peer.receive().unwrap(), *message));
        cluster.talk(&mut peer, conn);
        cluster.expect_counted(1, 0);
    });
}

fn sends_output_that_committed_and_never_arrived(messages: &[Vec<u8>]) {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cut("input", FROM_NODE);
        let turn = messages.to_vec();
        cluster.node.on(&peer.id, move |endpoint| {
            turn.into_iter().for_each(|mut message| assert!(endpoint.place(conn, &mut message)));
        });
        let committed = cluster.commit(&peer);
        cluster.lose_host();
        mend();
        let (conn, _) = cluster.succeed(committed, &peer);
        cluster.node.send(&peer, conn, 0, &NOTE);
        messages.iter().for_each(|message| assert_eq!(peer.receive().unwrap(), *message));
        assert_eq!(peer.receive().unwrap(), NOTE);
        cluster.expect_counted(1, 0);
    });
}

#[test]
fn a_successor_sends_a_message_that_committed_and_never_arrived() {
    sends_output_that_committed_and_never_arrived(&[update(9, 1)]);
}

#[test]
fn so_it_does_with_several_windows_of_them() {
    sends_output_that_committed_and_never_arrived(&[1, 2, 3].map(|fill| update(60_000, fill)));
}

#[test]
fn so_it_does_with_a_little_gossip_among_them() {
    sends_output_that_committed_and_never_arrived(&[update(9, 1), vec![1; 9_000], update(9, 2)]);
}

#[test]
fn so_it_does_with_more_gossip_than_the_log_takes_without_a_wait() {
    let gossip = (1..=20).map(|fill| vec![fill; 60_000]);
    sends_output_that_committed_and_never_arrived(&Vec::from_iter(gossip));
}

#[test]
fn so_it_does_with_updates_and_pongs_whose_text_is_not_logged() {
    let pong = [&[0, 19, 4, 0][..], &[0; 1_024]].concat();
    sends_output_that_committed_and_never_arrived(&[add_htlc(2), pong, add_htlc(1)]);
}

#[test]
fn half_a_frame_is_acknowledged_and_passed_on_with_the_notes_through_a_checkpoint() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        // Keys change after 500 messages.
        (0..510).for_each(|_| cluster.talk(&mut peer, conn));
        let (message, mark) = (update(60_000, 2), cluster.log.tail());
        let frame = peer.frame(&message);
        let notes = Vec::from_iter([&b"first"[..], b"second", b"third"].map(Note::from));
        for (part, notes) in [(&frame[..7], &notes[..2]), (&frame[7..40_000], &notes[1..])] {
            *cluster.node.notes.lock() = Some(notes.to_vec());
            peer.stream.write_all(part).unwrap();
            wait_for_acks(&peer);
            cluster.node.floating.as_ref().unwrap().append_image(|| ());
        }
        peer.stream.write_all(&frame[40_000..50_000]).unwrap();
        wait_for_acks(&peer);
        cluster.lose_host();
        let (conn, passed_on) =
            cluster.succeed(cluster.log.between(mark, cluster.log.tail()), &peer);
        assert_eq!(passed_on, notes[1..]);
        peer.stream.write_all(&frame[50_000..]).unwrap();
        assert_eq!(cluster.node.next(), Event::Message { conn, peer: peer.id, bytes: message });
        cluster.talk(&mut peer, conn);
        assert_eq!(dropped_by_firewall(), 0);
    });
}

/// Its first successor is never heard, and logs output that it cannot send.
fn twice_from(cluster: &mut Cluster, log: MemoryLog, peer: &Peer) -> ConnId {
    cluster.lose_host();
    cut("input", FROM_NODE);
    let (conn, _) = cluster.succeed(log, peer);
    cluster.node.send(peer, conn, 0, &update(4, 3));
    let committed = cluster.commit(peer);
    cluster.lose_host();
    mend();
    cluster.succeed(committed, peer).0
}

#[test]
fn what_a_successor_could_not_send_yet_is_sent_by_the_next() {
    isolated(|| {
        let (mut cluster, mut peer, _) = Cluster::start(true);
        let committed = cluster.commit(&peer);
        let conn = twice_from(&mut cluster, committed, &peer);
        assert_eq!(peer.receive().unwrap(), update(4, 3));
        cluster.talk(&mut peer, conn);
    });
}

#[test]
fn an_old_log_sends_nothing_new_even_through_a_second_takeover() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        let old = cluster.commit(&peer);
        // It is shorter than what the old log's successor makes, so the peer would take the rest.
        cluster.node.send(&peer, conn, 0, &NOTE);
        cluster.commit(&peer);
        assert_eq!(peer.receive().unwrap(), NOTE);
        let conn = twice_from(&mut cluster, old, &peer);
        expect_reset(&peer);
        cluster.node.expect_disconnected(&peer, conn, true);
        cluster.expect_counted(0, 1);
    });
}

#[test]
fn a_peer_that_lacks_an_update_which_cannot_be_made_again_is_reset() {
    isolated(|| {
        let (mut cluster, peer, conn) = Cluster::start(true);
        cut("input", FROM_NODE);
        cluster.node.send(&peer, conn, 0, &add_htlc(3));
        let committed = cluster.commit(&peer);
        cluster.lose_host();
        mend();
        cluster.succeed(committed, &peer);
        expect_reset(&peer);
        cluster.expect_counted(0, 1);
    });
}

#[test]
fn a_quiet_peer_that_lacks_much_of_a_withdrawn_session_is_reset() {
    isolated(|| {
        let (mut cluster, peer, conn) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        *cluster.node.notes.lock() = None;
        cut("input", FROM_NODE);
        cluster.node.send(&peer, conn, 0, &update(30_000, 1));
        wait_until("it is withdrawn", || cluster.log.replay().offered().count() == 0);
        sleep(QUIET);
        cluster.lose_host();
        mend();
        cluster.node = start_instance(cluster.relay.as_ref(), 2, &cluster.log.so_far(), true);
        cluster.node.keeper.commit(ALL);
        expect_reset(&peer);
    });
}

/// Its trial would probe for 20 s, and its keeper for 80, with numbers that the new one would learn.
#[test]
fn nothing_of_an_ended_connection_is_sent_once_another_has_its_ports() {
    isolated(|| {
        let (mut cluster, peer, _) = Cluster::start(true);
        let (committed, port) = (cluster.commit(&peer), peer.stream.local_addr().unwrap());
        cluster.lose_host();
        cut("input", FROM_NODE);
        let (conn, _) = cluster.succeed(committed, &peer);
        socket2::SockRef::from(&peer.stream).set_linger(Some(Duration::ZERO)).unwrap();
        let id = peer.id;
        drop(peer);
        mend();
        assert_eq!(cluster.node.next(), Event::Disconnected { conn, peer: id, by_us: false });
        let call = || {
            let socket =
                socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
            socket
                .set_linger(Some(Duration::ZERO))
                .and_then(|()| socket.bind(&port.into()))
                .unwrap();
            socket.connect(&cluster.node.address.into()).unwrap();
            let peer = Peer::initiate(socket.into(), cluster.node.id, &KeyPair::random()).greet();
            (peer, cluster.node.expect_connected())
        };
        // The node abandons this one, at a message that is no frame.
        let (mut abandoned, conn) = call();
        abandoned.stream.write_all(&[0; 18]).unwrap();
        cluster.node.expect_disconnected(&abandoned, conn, true);
        drop(abandoned);
        let _last = call();
        sleep(2 * QUIET);
        cut("input", &format!("{FROM_NODE} counter"));
        sleep(Duration::from_secs(2));
        assert!(nft("list table inet cut").contains("packets 0"));
        cluster.expect_counted(0, 1);
    });
}

#[test]
fn a_session_is_withdrawn_while_its_worker_says_so_and_its_input_is_still_acknowledged() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        for (notes, offered) in [(None, 0), (Some(Vec::new()), 1)] {
            *cluster.node.notes.lock() = notes;
            (0..2).for_each(|_| cluster.talk(&mut peer, conn));
            wait_for_acks(&peer);
            assert_eq!(cluster.log.replay().offered().count(), offered);
        }
        cluster.lose_host();
        let (conn, _) = cluster.succeed(cluster.log.so_far(), &peer);
        cluster.talk(&mut peer, conn);
    });
}

#[test]
fn junk_from_a_peer_does_not_fill_the_log() {
    isolated(|| {
        let (mut cluster, mut peer, _) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        let started = std::time::Instant::now();
        for _ in 0..60 {
            let frame = peer.frame(&update(60_000, 4));
            for part in [&frame[..59_000], &frame[59_000..]] {
                peer.stream.write_all(part).unwrap();
                wait_for_acks(&peer);
            }
            assert!(matches!(cluster.node.next(), Event::Message { .. }));
        }
        let earned = started.elapsed() + Duration::from_secs(2);
        assert!(cluster.log.bytes() < (1 << 20) + 16_384 * earned.as_secs() as usize);
    });
}

#[test]
fn nor_does_it_from_one_that_keeps_calling_again() {
    isolated(|| {
        let (mut cluster, _first, _) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        let (key, started) = (KeyPair::random(), std::time::Instant::now());
        cluster.node.keep(key.public(), &[]);
        for _ in 0..5 {
            let (mut peer, conn) = cluster.node.connect_as(&key);
            cluster.talk(&mut peer, conn);
            for _ in 0..12 {
                peer.send(&update(60_000, 4)).unwrap();
                assert!(matches!(cluster.node.next(), Event::Message { .. }));
                cluster.talk(&mut peer, conn);
            }
            drop(peer);
            assert!(matches!(cluster.node.next(), Event::Disconnected { .. }));
        }
        let earned = started.elapsed() + Duration::from_secs(2);
        assert!(cluster.log.bytes() < (1 << 20) + 16_384 * earned.as_secs() as usize);
    });
}

#[test]
fn the_notes_of_many_peers_take_a_small_part_of_a_small_store_and_are_imaged_in_steps() {
    IS_STORE_SMALL.store(true, Relaxed);
    isolated(|| {
        let (mut cluster, _first, _) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        *cluster.node.notes.lock() = Some(vec![vec![1; 40_000].into()]);
        let mut peers = Vec::from_iter((0..40).map(|_| cluster.node.connect_kept()));
        peers.iter_mut().for_each(|(peer, conn)| cluster.talk(peer, *conn));
        let (floating, steps) = (cluster.node.floating.as_ref().unwrap(), Cell::new(0));
        let image_bytes = floating.append_image(|| steps.set(steps.get() + 1)) as usize;
        assert!((100_000..1 << 20).contains(&image_bytes), "{image_bytes}");
        assert!(image_bytes < floating.stream_bytes() + 20_000);
        assert!(steps.get() >= image_bytes / 50_000);
    });
}

#[test]
fn one_that_has_it_goes_on() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.node.send(&peer, conn, 0, &add_htlc(3));
        let committed = cluster.commit(&peer);
        assert_eq!(peer.receive().unwrap(), add_htlc(3));
        cluster.lose_host();
        let (conn, _) = cluster.succeed(committed, &peer);
        cluster.talk(&mut peer, conn);
    });
}

#[test]
fn gossip_is_logged_once_however_often_it_is_sent_and_again_after_a_checkpoint() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cluster.node.keeper.commit(ALL);
        let gossip = vec![1; 60_000];
        for _ in 0..20 {
            cluster.node.send(&peer, conn, 0, &gossip);
            assert_eq!(peer.receive().unwrap(), gossip);
        }
        assert!(cluster.log.bytes() < 64_000);
        let mark = cluster.log.tail();
        cluster.node.floating.as_ref().unwrap().append_image(|| ());
        cut("input", FROM_NODE);
        cluster.node.send(&peer, conn, 0, &gossip);
        let end = cluster.commit(&peer).tail();
        cluster.lose_host();
        mend();
        let (conn, _) = cluster.succeed(cluster.log.between(mark, end), &peer);
        assert_eq!(peer.receive().unwrap(), gossip);
        cluster.talk(&mut peer, conn);
    });
}

/// Runs the tests once more, with that flag set.
macro_rules! also {
    ($flag:ident: $($test:ident,)*) => {$(
        #[test]
        fn $test() {
            $flag.store(true, Relaxed);
            super::$test();
        }
    )*};
}

mod over_ipv6 {
    use super::*;

    also!(
        IS_IPV6:
        neither_an_ack_nor_an_answer_leaves_until_its_turn_has_committed,
        a_relay_gives_a_successor_what_came_during_the_takeover,
        a_successor_that_is_lost_before_its_first_commit_ends_no_stream,
        a_peer_that_missed_the_predecessors_last_ack_does_not_sit_out_its_backoff,
        so_it_does_with_several_windows_of_them,
        half_a_frame_is_acknowledged_and_passed_on_with_the_notes_through_a_checkpoint,
        an_old_log_sends_nothing_new_even_through_a_second_takeover,
        parking_sends_nothing_and_ends_no_stream_that_has_output_on_its_way,
    );

    #[test]
    fn a_dialled_peer_keeps_its_connection_and_its_address_on_the_narrowest_path() {
        IS_IPV6.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, first, _) = Cluster::start(true);
            cluster.node.keeper.commit(ALL);
            drop(first);
            assert!(matches!(cluster.node.next(), Event::Disconnected { .. }));
            cut("input", "ip6 length > 1240");
            ip("link set lan gso_max_segs 1");
            let listener = std::net::TcpListener::bind((PEERS_ADDRESS_V6, 0)).unwrap();
            let (key, listening) = (KeyPair::random(), listener.local_addr().unwrap());
            cluster.node.keep(key.public(), &[listening]);
            let mut peer = Peer::accept(&listener, &key).greet();
            assert_eq!(peer.stream.peer_addr().unwrap().ip(), ADDRESS_V6);
            assert!(
                matches!(cluster.node.next(), Event::Connected { address, .. } if address == listening)
            );
            let is_its =
                |it: picket_transport::floating::Offered| it.ends.2.port() == listening.port();
            wait_until("it is offered", || cluster.log.replay().offered().any(is_its));

            cluster.lose_host();
            cluster.node = start_instance(cluster.relay.as_ref(), 2, &cluster.log.so_far(), true);
            cluster.node.keeper.commit(ALL);
            let Event::Resumed { conn, address, .. } = cluster.node.next() else { panic!() };
            assert_eq!(address, listening);
            let large = update(9_000, 1);
            cluster.node.send(&peer, conn, 0, &large);
            assert_eq!(peer.receive().unwrap(), large);
            peer.send(&large).unwrap();
            assert_eq!(cluster.node.next(), Event::Message { conn, peer: peer.id, bytes: large });
        });
    }
}

#[test]
fn parking_sends_nothing_and_ends_no_stream_that_has_output_on_its_way() {
    isolated(|| {
        let (mut cluster, mut peer, conn) = Cluster::start(true);
        cut("input", FROM_NODE);
        cluster.node.send(&peer, conn, 0, &NOTE);
        cluster.commit(&peer);
        sleep(QUIET);
        cluster.node.keeper.park();
        sleep(QUIET);
        mend();
        (0..4).for_each(|_| expect_silence(&peer.stream));
        cluster.node.keeper.open_until(picket_log::Time::NEVER);
        cluster.node.keeper.commit(ALL);
        assert_eq!(peer.receive().unwrap(), NOTE);
        cluster.talk(&mut peer, conn);
    });
}

mod at_a_floating_address {
    use super::*;

    also!(
        IS_FLOATING:
        neither_an_ack_nor_an_answer_leaves_until_its_turn_has_committed,
        input_that_was_read_and_never_committed_comes_again,
        a_successor_sends_a_message_that_committed_and_never_arrived,
        so_it_does_with_several_windows_of_them,
        half_a_frame_is_acknowledged_and_passed_on_with_the_notes_through_a_checkpoint,
        what_a_successor_could_not_send_yet_is_sent_by_the_next,
        an_old_log_sends_nothing_new_even_through_a_second_takeover,
        a_peer_that_lacks_an_update_which_cannot_be_made_again_is_reset,
        a_session_is_withdrawn_while_its_worker_says_so_and_its_input_is_still_acknowledged,
        parking_sends_nothing_and_ends_no_stream_that_has_output_on_its_way,
    );

    #[test]
    fn no_ack_gets_past_a_device_that_was_deleted_and_the_stream_goes_on_by_a_new_one() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut peer, conn) = Cluster::start(true);
            cluster.commit(&peer);
            wait_for_acks(&peer);
            on_host(&cluster.node, || ip("link delete picket-out0"));
            peer.send(&NOTE).unwrap();
            cluster.node.expect_note(&peer, conn);
            expect_silence(&peer.stream);
            assert!(unacknowledged(&peer) > 0);
            cluster.node.keeper.commit(ALL);
            cluster.talk(&mut peer, conn);
        });
    }

    #[test]
    fn a_stream_whose_packets_miss_the_detour_goes_on_once_its_withdrawal_has_committed() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut peer, conn) = Cluster::start(true);
            cluster.commit(&peer);
            wait_for_acks(&peer);
            on_host(&cluster.node, || cut("output", "oifname picket-out0"));
            cluster.node.send(&peer, conn, 0, &NOTE);
            cluster.commit(&peer);
            wait_until("it is withdrawn", || cluster.log.replay().offered().count() == 0);
            assert!(cluster.node.floating.as_ref().unwrap().is_astray());
            peer.send(&NOTE).unwrap();
            cluster.node.expect_note(&peer, conn);
            (0..8).for_each(|_| expect_silence(&peer.stream));
            assert!(unacknowledged(&peer) > 0);
            cluster.node.keeper.commit(ALL);
            assert_eq!(peer.receive().unwrap(), NOTE);
            cluster.talk(&mut peer, conn);
        });
    }

    #[test]
    fn a_firewall_rule_for_one_peer_withdraws_no_other_stream() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut banned, conn) = Cluster::start(true);
            cluster.node.keeper.commit(ALL);
            let (mut other, others_conn) = cluster.node.connect_kept();
            wait_until("both are offered", || cluster.log.replay().offered().count() == 2);
            let port = banned.stream.local_addr().unwrap().port();
            on_host(&cluster.node, move || {
                cut("output", &format!("oifname picket-out0 tcp dport {port}"))
            });
            cluster.node.send(&banned, conn, 0, &NOTE);
            assert_eq!(banned.receive().unwrap(), NOTE);
            cluster.talk(&mut other, others_conn);
            assert!(!cluster.node.floating.as_ref().unwrap().is_astray());
            assert_eq!(cluster.log.replay().offered().count(), 1);
        });
    }

    /// The kernel would try it again only after 3 s.
    #[test]
    fn a_successors_first_segment_fits_the_detour() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut peer, _) = Cluster::start(true);
            let committed = cluster.commit(&peer);
            cluster.lose_host();
            let (conn, _) = cluster.succeed(committed, &peer);
            cluster.expect_counted(1, 0);
            cluster.node.send(&peer, conn, 0, &update(2_000, 1));
            assert_eq!(peer.receive().unwrap(), update(2_000, 1));
            let read = || std::fs::read_to_string("/proc/thread-self/net/snmp").unwrap();
            let counters = on_host(&cluster.node, read);
            let [names, values] = [0, 1].map(|at| counters.lines().nth(at).unwrap().split(' '));
            assert_eq!(names.zip(values).find(|it| it.0 == "FragFails").unwrap().1, "0");
        });
    }

    #[test]
    fn a_peer_is_hurried_after_a_parking_in_which_it_has_backed_off() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut peer, conn) = Cluster::start(true);
            cluster.node.keeper.commit(ALL);
            cluster.node.keeper.park();
            wait_until("the address has gone", || !host_has(ADDRESS));
            peer.send(&NOTE).unwrap();
            sleep(Duration::from_secs(1));
            cut("input", &format!("ip saddr {ADDRESS} icmp type destination-unreachable counter"));
            cluster.node.keeper.open_until(picket_log::Time::NEVER);
            wait_until("an error has come", || !nft("list table inet cut").contains("packets 0"));
            cluster.node.expect_note(&peer, conn);
        });
    }

    /// The trial's wait is that for a peer which can be dialled.
    #[test]
    fn no_trial_runs_out_while_the_address_is_away_or_when_the_uplink_returns() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut peer, _) = Cluster::start(true);
            let committed = cluster.commit(&peer);
            cluster.lose_host();
            cut("input", FROM_NODE);
            let (conn, _) = cluster.succeed(committed, &peer);
            cluster.node.keep(peer.id, &[(PEERS_ADDRESS, 1).into()]);
            wait_until("the address has come", || host_has(ADDRESS));
            cluster.node.keeper.park();
            sleep(Duration::from_secs(6));
            cluster.node.keeper.open_until(picket_log::Time::NEVER);
            cluster.node.on(&peer.id, |endpoint| endpoint.uplink_returned(Duration::from_secs(6)));
            sleep(Duration::from_millis(2_500));
            mend();
            cluster.talk(&mut peer, conn);
        });
    }

    #[test]
    fn a_stream_is_withdrawn_while_a_standby_has_another_address() {
        IS_FLOATING.store(true, Relaxed);
        isolated(|| {
            let (mut cluster, mut peer, conn) = Cluster::start(true);
            cluster.node.keeper.commit(ALL);
            for (is_elsewhere, offered) in [(true, 0), (false, 1)] {
                cluster.node.floating.as_ref().unwrap().note_standby(1, is_elsewhere);
                wait_until("the log says so", || cluster.log.replay().offered().count() == offered);
                cluster.talk(&mut peer, conn);
            }
        });
    }
}
