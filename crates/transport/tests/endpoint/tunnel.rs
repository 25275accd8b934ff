//! Relays and a tunnel on real sockets. The peer is in a network namespace of its own.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_entry::{Defect, Layout, Options, Request};
use picket_log::{Epoch, Filter, Gate, Gatekeeper, HolderId, Time};
use picket_succession::{Judge, Relays, Seen, Test, place};
use picket_testbed::isolated;
use picket_transport::tunnel::{
    Access, Key, Relay, RelayOptions, Tunnel, Voucher, inner_addresses,
};
use socket2::{Domain, Protocol, SockRef, Socket, TcpKeepalive, Type};

use crate::filter::{leaves_after_waiting, nft, plug_in_peer};
use crate::fixture::{PATIENCE, QUIET, expect_silence, wait_until};
use crate::hosts::{ADDRESS, PEERS_ADDRESS, add_firewall, dropped_by_firewall, ip};

const SECRET: [u8; 32] = [7; 32];
const INNER: Ipv4Addr = Ipv4Addr::new(169, 254, 97, 100);
const PORT: u16 = 9735;

static FIRST_HOST: Mutex<IpAddr> = Mutex::new(IpAddr::V4(Ipv4Addr::LOCALHOST));

fn relay_address(host: u8) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::LOCALHOST, 9742 + u16::from(host))
}

/// Every instance is on host 0.
fn start_relay(host: u8) -> Relay {
    start_relay_at(host, ADDRESS)
}

fn start_relay_at(host: u8, outer: Ipv4Addr) -> Relay {
    let (listen, ports) = (relay_address(host), vec![9, PORT]);
    let options = RelayOptions {
        secret: SECRET,
        host: host.into(),
        hosts: Box::new(|| [*FIRST_HOST.lock(); 3]),
        listen,
        outer,
        outer_v6: None,
        routed: Some(SocketAddrV4::new(ADDRESS, PORT)),
        cut_off_after: PATIENCE,
        filter: Some(
            Filter::install_for_relay(listen.port(), (outer, None), &ports, PATIENCE).unwrap(),
        ),
        ports,
    };
    Relay::start(options).unwrap()
}

struct Instance {
    holder: HolderId,
    tunnel: Tunnel,
    keeper: Gatekeeper,
}

impl Instance {
    fn start(epoch: u64) -> Self {
        Self::start_in(Layout::Routed { is_translated: false }, epoch)
    }

    fn start_in(layout: Layout, epoch: u64) -> Self {
        let options = Options { layout, own: 0, lease: 5 * QUIET, lost_after: PATIENCE };
        let tunnel = Tunnel::start(Ipv4Addr::LOCALHOST.into(), PORT, options).unwrap();
        let (gate, keeper) = Gate::detached();
        tunnel.open(Epoch(epoch), gate).unwrap();
        Self { holder: HolderId::random(), tunnel, keeper }
    }

    /// It reaches `relay`, that of `host`, at the address of host `via`.
    fn join(&self, relay: &Relay, host: usize, via: u8) {
        let key = Key::new(self.holder, &SECRET, &relay.grant(self.holder, 0));
        let access = Access { relay: relay_address(via).into(), outer: ADDRESS, key };
        self.tunnel.set_access(host, Some(access));
    }

    /// What the judge says of host 0, if its tests have long failed.
    fn judge_with_no_uplink(&self) -> Option<Defect> {
        let (mut judge, now) = (Judge::default(), Time::now());
        for (host, share) in [(0, 0.0), (1, 1.0)] {
            let (mut seen, test) =
                (Seen::default(), Test { peers: Some(share), ..Test::default() });
            seen.tests.extend((0..6).map(|index| (Duration::from_millis(500 * index), test)));
            judge.handle_answer(now, now, host, Some(seen));
        }
        judge.relays = Some(Relays { are_fixed: false, ..self.tunnel.measures() });
        self.tunnel.set_placement(place(now, 0, None, &judge.judge(now)));
        self.tunnel.view().defects[0]
    }

    /// Makes it a channel peer's.
    fn vouch_for(&self, connection: &Connection) -> Voucher {
        let Ok(SocketAddr::V4(peer)) = connection.ours.peer_addr() else { panic!() };
        let Ok(SocketAddr::V4(own)) = connection.ours.local_addr() else { panic!() };
        self.tunnel.vouch(own, peer)
    }

    fn behind(relay: &Relay, via: u8) -> Self {
        let instance = Self::start(1);
        instance.join(relay, 0, via);
        wait_until("the relay asks for the address", || relay.request() != Request::Withdraw);
        instance
    }
}

struct Connection {
    ours: TcpStream,
    peers: TcpStream,
    /// Another socket of the peer's, not yet connected.
    spare: Socket,
}

impl Connection {
    fn open() -> Self {
        Self::between(plug_in_peer())
    }

    fn between(sockets: [Socket; 2]) -> Self {
        Self::to(INNER, sockets)
    }

    fn to(inner: Ipv4Addr, [peers, spare]: [Socket; 2]) -> Self {
        let listener = TcpListener::bind((inner, PORT)).unwrap();
        peers.connect_timeout(&SocketAddr::from((ADDRESS, PORT)).into(), PATIENCE).unwrap();
        let (ours, caller) = listener.accept().unwrap();
        assert_eq!(caller.ip(), PEERS_ADDRESS);
        Self { ours, peers: peers.into(), spare }
    }

    fn is_heard_within(&mut self, patience: Duration) -> bool {
        self.ours.write_all(&[1]).unwrap();
        self.peers.set_read_timeout(Some(patience)).unwrap();
        self.peers.read(&mut [0; 9]).is_ok()
    }

    /// A call from the peer shows that the address has moved.
    fn prove_move_to(&self, relay: &Relay) {
        wait_until("the relay asks for the address", || relay.request() != Request::Withdraw);
        _ = self.spare.connect_timeout(&SocketAddr::from((ADDRESS, PORT)).into(), PATIENCE);
    }

    /// The kernel merges so many bytes into segments that no tunnel could carry whole.
    fn echoes_a_megabyte(&self) {
        let sent: Vec<u8> = (0..1 << 20).map(|at: u32| (at % 251) as u8).collect();
        for (mut from, mut to) in [(&self.peers, &self.ours), (&self.ours, &self.peers)] {
            let mut received = vec![0; sent.len()];
            to.set_read_timeout(Some(PATIENCE)).unwrap();
            from.set_write_timeout(Some(PATIENCE)).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| from.write_all(&sent).unwrap());
                to.read_exact(&mut received).unwrap();
            });
            assert!(received == sent);
        }
    }
}

fn on_a_host(test: impl FnOnce()) {
    isolated(|| {
        [ADDRESS, INNER].iter().for_each(|it| drop(ip(&format!("address add {it} dev lo"))));
        std::fs::write("/proc/sys/net/ipv4/conf/all/rp_filter", "1").unwrap();
        add_firewall();
        test();
    });
}

#[test]
fn a_connection_passes_a_stateful_firewall_and_moves_to_another_relay() {
    on_a_host(|| {
        let first = start_relay(0);
        let active = Instance::behind(&first, 0);
        let connection = Connection::open();
        connection.echoes_a_megabyte();
        assert_eq!(dropped_by_firewall(), 0);

        sleep(QUIET);
        drop(first);
        let second = start_relay(1);
        active.join(&second, 1, 1);
        connection.echoes_a_megabyte();
        assert_eq!(active.tunnel.view().carrying, [false, true, false]);
    });
}

/// So many connections, each with its two ends.
fn open_many<const N: usize>() -> Vec<[TcpStream; 2]> {
    let listener = TcpListener::bind((INNER, PORT)).unwrap();
    let open = |peers: Socket| {
        peers.connect_timeout(&SocketAddr::from((ADDRESS, PORT)).into(), PATIENCE).unwrap();
        let ends = [peers.into(), listener.accept().unwrap().0];
        for end in &ends {
            end.set_nodelay(true).unwrap();
            end.set_read_timeout(Some(PATIENCE)).unwrap();
        }
        ends
    };
    plug_in_peer::<N>().into_iter().map(open).collect()
}

/// Each has the segments of a payment's channel, each way in turn.
fn exchange_payments(connections: &[[TcpStream; 2]]) {
    for (step, bytes) in [1_690, 340, 140, 320, 340, 140].into_iter().enumerate() {
        let (sent, mut received) = (vec![step as u8; bytes], vec![0; bytes]);
        connections.iter().for_each(|ends| (&ends[step % 2]).write_all(&sent).unwrap());
        for ends in connections {
            (&ends[1 - step % 2]).read_exact(&mut received).unwrap();
            assert!(received == sent);
        }
    }
}

/// Their packets are so many that each direction gets a thread, and share datagrams.
#[test]
fn busy_connections_get_all_their_packets_in_order() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (_active, connections) = (Instance::behind(&relay, 0), open_many::<400>());
        thread::scope(|scope| {
            for share in connections.chunks(100) {
                scope.spawn(move || (0..5).for_each(|_| exchange_payments(share)));
            }
        });
        let counters = std::fs::read_to_string("/proc/thread-self/net/netstat").unwrap();
        let mut rows = counters.lines().map(str::split_whitespace);
        let mut tcp = rows.next().unwrap().zip(rows.next().unwrap());
        assert_eq!(tcp.find(|(name, _)| *name == "TCPOFOQueue").unwrap().1, "0");
    });
}

/// The packets that have passed the device, and the seconds of CPU of each thread that carries them.
fn work_so_far() -> (f64, [f64; 4]) {
    let read = |path: &std::path::Path| std::fs::read_to_string(path).unwrap_or_default();
    let number = |line: &str, at| line.split_whitespace().nth(at).unwrap().parse::<f64>().unwrap();
    let devices = read("/proc/thread-self/net/dev".as_ref());
    let device = devices.lines().find(|line| line.contains("picket-tun0")).unwrap();
    let seconds = ["tunnel", "tunnel-2", "relay", "relay-2"].map(|name| {
        let threads = std::fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path());
        let named = threads.filter(|thread| read(&thread.join("comm")).trim() == name);
        named.map(|thread| number(&read(&thread.join("schedstat")), 0) / 1e9).sum()
    });
    (number(device, 2) + number(device, 10), seconds)
}

#[test]
#[ignore = "a benchmark"]
fn time_the_packets_of_480_busy_connections() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (_active, connections) = (Instance::behind(&relay, 0), open_many::<480>());
        let (before, start) = (work_so_far(), Instant::now());
        thread::scope(|scope| {
            for share in connections.chunks(60) {
                scope.spawn(move || {
                    while start.elapsed() < Duration::from_secs(4) {
                        exchange_payments(share);
                    }
                });
            }
        });
        let (after, seconds) = (work_so_far(), start.elapsed().as_secs_f64());
        let packets = after.0 - before.0;
        let us: [_; 4] = std::array::from_fn(|at| (after.1[at] - before.1[at]) * 1e6 / packets);
        let rate = packets / seconds;
        println!("{rate:.0} packets a second; µs for each in tunnel and relay: {us:.2?}");
    });
}

#[test]
fn a_restart_of_the_relay_and_the_loss_of_all_rules_end_no_connection() {
    on_a_host(|| {
        let first = start_relay(0);
        let (active, mut connection) = (Instance::behind(&first, 0), Connection::open());
        drop(first);
        connection.peers.write_all(&[1]).unwrap();
        sleep(QUIET);
        let second = start_relay(0);
        active.join(&second, 0, 0);
        connection.ours.set_read_timeout(Some(PATIENCE)).unwrap();
        connection.ours.read_exact(&mut [0]).unwrap();

        nft("flush ruleset");
        ip("rule delete priority 97");
        active.tunnel.restore_routes().unwrap();
        connection.echoes_a_megabyte();
    });
}

#[test]
fn a_device_that_is_set_down_comes_back_and_one_that_is_deleted_is_reported() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, connection) = (Instance::behind(&relay, 0), Connection::open());
        ip("link set picket-tun0 down");
        active.tunnel.restore_routes().unwrap();
        connection.echoes_a_megabyte();
        ip("link delete picket-tun0");
        assert_eq!(active.tunnel.restore_routes().unwrap_err().raw_os_error(), Some(libc::ENODEV));
    });
}

/// Left alone, the peer would send again after about 6.5 s, and then after 13 s.
#[test]
fn a_peer_that_missed_an_ack_as_the_dark_began_does_not_sit_out_its_backoff() {
    on_a_host(|| {
        let first = start_relay(0);
        let (mut active, mut connection) = (Instance::behind(&first, 0), Connection::open());
        connection.peers.set_nodelay(true).unwrap();
        // The shut gate keeps the first byte from our kernel until its ACK has no way out.
        active.keeper.park();
        connection.peers.write_all(&[1]).unwrap();
        sleep(QUIET / 2);
        drop(first);
        active.keeper.open_until(Time::NEVER);
        connection.peers.write_all(&[2]).unwrap();
        sleep(Duration::from_secs(8));

        let second = start_relay(1);
        active.join(&second, 1, 1);
        connection.prove_move_to(&second);
        connection.ours.set_read_timeout(Some(10 * QUIET)).unwrap();
        connection.ours.read_exact(&mut [0; 2]).expect("the peer sends again at once");
    });
}

/// It takes 7 s. Left alone, our kernel would send again after about 6.5 s, and then after 13 s.
fn send_into_a_cut(active: &Instance, connection: &mut Connection) -> Voucher {
    let voucher = active.vouch_for(connection);
    connection.echoes_a_megabyte();
    assert_eq!(active.judge_with_no_uplink(), None);

    let hook = "type filter hook postrouting priority 0";
    nft(&format!("table ip cut {{ chain out {{ {hook}; ip saddr {ADDRESS} drop; }}; }}"));
    assert!(!connection.is_heard_within(Duration::from_secs(7)));
    connection.peers.write_all(&[1]).unwrap();
    connection.ours.read_exact(&mut [0]).unwrap();
    assert_eq!(active.judge_with_no_uplink(), Some(Defect::NoUplink));
    voucher
}

#[test]
fn what_a_cut_has_dropped_goes_again_at_the_first_receipt() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
        let mut other =
            Connection::between([(); 2].map(|()| connection.spare.try_clone().unwrap()));
        let _vouchers = [active.vouch_for(&other), send_into_a_cut(&active, &mut connection)];
        nft("delete table ip cut");
        assert!(other.is_heard_within(PATIENCE));
        connection.peers.set_read_timeout(Some(10 * QUIET)).unwrap();
        connection.peers.read_exact(&mut [0]).expect("the lost byte goes again at once");
    });
}

#[test]
fn a_host_that_cannot_send_loses_the_address_and_what_it_dropped_goes_again() {
    on_a_host(|| {
        let first = start_relay(0);
        let (active, mut connection) = (Instance::behind(&first, 0), Connection::open());
        let _voucher = send_into_a_cut(&active, &mut connection);
        drop(first);
        nft("delete table ip cut");
        let second = start_relay(1);
        active.join(&second, 1, 1);
        connection.prove_move_to(&second);
        connection.peers.set_read_timeout(Some(10 * QUIET)).unwrap();
        connection.peers.read_exact(&mut [0]).expect("the lost byte goes again at once");
    });
}

fn keep_alive(ours: &TcpStream) {
    let second = Duration::from_secs(1);
    let times = TcpKeepalive::new().with_time(second).with_interval(second).with_retries(127);
    SockRef::from(ours).set_tcp_keepalive(&times).unwrap();
}

/// As behind a proxy, where the host's own tests fail.
#[test]
fn a_quiet_caller_that_answers_keepalives_excuses_a_fixed_entry_that_reaches_no_peer() {
    on_a_host(|| {
        let inner = inner_addresses(Layout::Fixed);
        inner.iter().for_each(|it| drop(ip(&format!("address add {it} dev lo"))));
        let (relay, active) = (start_relay(0), Instance::start_in(Layout::Fixed, 1));
        active.join(&relay, 0, 0);
        wait_until("it carries", || active.tunnel.view().carrying[0]);
        let connection = Connection::to(inner[0], plug_in_peer());
        let (_voucher, defect) = (active.vouch_for(&connection), || active.judge_with_no_uplink());
        wait_until("it counts as cut off", || defect() == Some(Defect::NoUplink));
        keep_alive(&connection.ours);
        wait_until("it is excused", || matches!(defect(), None | Some(Defect::CallersOnly)));
    });
}

/// It may be a neighbour in the same cloud, and it keeps its connection when the address moves.
#[test]
fn such_a_caller_keeps_no_routed_address_there() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, connection) = (Instance::behind(&relay, 0), Connection::open());
        let (_voucher, defect) = (active.vouch_for(&connection), || active.judge_with_no_uplink());
        wait_until("it counts as cut off", || defect() == Some(Defect::NoUplink));
        keep_alive(&connection.ours);
        sleep(Duration::from_millis(2_500));
        assert!(matches!(defect(), Some(Defect::NoUplink | Defect::Silent)), "{:?}", defect());
    });
}

#[test]
fn with_nobody_to_knock_a_keepalive_proves_that_a_translated_address_has_come() {
    on_a_host(|| {
        let first = start_relay(0);
        let (active, connection) = (translated(&first), Connection::open());
        let _voucher = active.vouch_for(&connection);
        connection.echoes_a_megabyte();
        sleep(2 * QUIET);
        drop(first);
        let second = start_relay(1);
        active.join(&second, 1, 1);
        wait_until("the relay asks for the address", || second.request() != Request::Withdraw);
        keep_alive(&connection.ours);
        wait_until("the address counts as moved", || active.tunnel.view().carrying[1]);
    });
}

fn translated(relay: &Relay) -> Instance {
    let active = Instance::start_in(Layout::Routed { is_translated: true }, 1);
    active.join(relay, 0, 0);
    wait_until("the relay asks for the address", || relay.request() != Request::Withdraw);
    active
}

#[test]
fn a_reset_ends_a_connection_unless_a_translated_address_is_on_the_move() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, connection) = (translated(&relay), Connection::open());
        let _voucher = active.vouch_for(&connection);
        connection.echoes_a_megabyte();
        let Connection { mut ours, peers, spare } = connection;
        let listener = TcpListener::bind((INNER, PORT)).unwrap();
        spare.connect_timeout(&SocketAddr::from((ADDRESS, PORT)).into(), PATIENCE).unwrap();
        let is_ended_by = |peers: TcpStream, ours: &mut TcpStream, patience| {
            SockRef::from(&peers).set_linger(Some(Duration::ZERO)).unwrap();
            drop(peers);
            ours.set_read_timeout(Some(patience)).unwrap();
            ours.read(&mut [0]).unwrap_err().kind() == std::io::ErrorKind::ConnectionReset
        };
        assert!(is_ended_by(spare.into(), &mut listener.accept().unwrap().0, PATIENCE));

        let other = start_relay_at(1, [127, 0, 0, 8].into());
        active.join(&other, 1, 1);
        wait_until("the address can move", || active.tunnel.move_to(1).is_ok());
        assert!(!is_ended_by(peers, &mut ours, 3 * QUIET));
    });
}

/// A bare ACK, from a machine that has no connection.
fn send_stray_ack() {
    let (stranger, mut packet) = (Ipv4Addr::new(127, 0, 0, 9), Vec::new());
    let headers = etherparse::PacketBuilder::ipv4(stranger.octets(), ADDRESS.octets(), 64);
    headers.tcp(40_000, PORT, 1, 512).ack(1).write(&mut packet, &[]).unwrap();
    let raw =
        Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(libc::IPPROTO_RAW))).unwrap();
    raw.send_to(&packet, &SocketAddr::from((ADDRESS, 0)).into()).unwrap();
}

#[test]
fn a_stranger_is_answered_at_a_host_that_asks_for_a_translated_address_and_proves_no_move() {
    on_a_host(|| {
        nft("delete table ip firewall");
        let relay = start_relay(0);
        let (active, connection) = (translated(&relay), Connection::open());
        send_stray_ack();
        connection.echoes_a_megabyte();
        assert_eq!(active.tunnel.view().carrying, [false; 3]);
        let _voucher = active.vouch_for(&connection);
        connection.echoes_a_megabyte();
        wait_until("the address counts as moved", || active.tunnel.view().carrying[0]);
    });
}

/// Whether a program on the active's host that calls `from` this address of it gets an answer.
fn is_answered(from: Ipv4Addr, patience: Duration) -> bool {
    let _listener = TcpListener::bind((INNER, PORT)).unwrap();
    let caller = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    caller.bind(&SocketAddr::from((from, 0)).into()).unwrap();
    caller.connect_timeout(&SocketAddr::from((ADDRESS, PORT)).into(), patience).is_ok()
}

#[test]
fn a_program_on_the_actives_host_can_call_from_its_own_address_and_from_the_routed_one() {
    on_a_host(|| {
        let relay = start_relay(0);
        let _active = Instance::behind(&relay, 0);
        assert_eq!([Ipv4Addr::LOCALHOST, ADDRESS].map(|it| is_answered(it, PATIENCE)), [true; 2]);
    });
}

#[test]
fn a_packet_for_a_program_on_a_lost_host_holds_up_no_other() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
        active.join(&start_relay_at(1, [127, 0, 0, 8].into()), 1, 1);
        let (ours, its_alias) =
            (Socket::new(Domain::IPV4, Type::STREAM, None).unwrap(), [169, 254, 97, 12]);
        ours.bind(&SocketAddr::from((INNER, 9)).into()).unwrap();
        ours.connect_timeout(&SocketAddr::from((its_alias, 9)).into(), QUIET).unwrap_err();
        assert!(connection.is_heard_within(PATIENCE));
    });
}

#[test]
fn a_program_can_call_from_a_further_address_of_the_actives_host() {
    on_a_host(|| {
        nft("flush ruleset");
        ip("address add 198.51.100.9 dev lo");
        let relay = start_relay(0);
        let _active = Instance::behind(&relay, 0);
        assert!(is_answered([198, 51, 100, 9].into(), PATIENCE));
    });
}

#[test]
fn a_firewall_that_drops_the_devices_packets_is_found_and_so_is_its_repair() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
        let _listener = TcpListener::bind((INNER, PORT)).unwrap();
        for (hook, device) in [("input", "iifname"), ("output", "oifname")] {
            let chain = format!("type filter hook {hook} priority 0; {device} picket-tun0 drop");
            nft(&format!("table ip block {{ chain blocking {{ {chain}; }}; }}"));
            connection.peers.write_all(&[1]).unwrap();
            wait_until("it is found", || active.tunnel.is_blocked());
            assert_eq!(active.tunnel.view().carrying, [false; 3]);
            nft("delete table ip block");
            wait_until("packets pass again", || active.tunnel.view().carrying[0]);
            connection.ours.read_exact(&mut [0]).unwrap();
        }
    });
}

#[test]
fn a_firewall_that_drops_one_caller_blocks_no_tunnel() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
        let _listener = TcpListener::bind((INNER, PORT)).unwrap();
        nft(&format!(
            "add rule ip firewall input iifname picket-tun0 ip saddr {PEERS_ADDRESS} drop"
        ));
        connection.peers.write_all(&[1]).unwrap();
        for _ in 0..15 {
            sleep(QUIET);
            assert!(!active.tunnel.is_blocked());
        }
        expect_silence(&connection.ours);
    });
}

#[test]
fn a_machine_that_was_replaced_is_shut_out_although_it_has_a_key() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (_active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
        assert!(connection.is_heard_within(PATIENCE));
        *FIRST_HOST.lock() = [127, 0, 0, 77].into();
        assert!(!connection.is_heard_within(3 * QUIET));
    });
}

#[test]
fn a_shut_gate_holds_back_even_the_kernels_packets_and_ends_no_connection() {
    on_a_host(|| {
        let relay = start_relay(0);
        let Instance { mut keeper, tunnel: _tunnel, .. } = Instance::behind(&relay, 0);
        let mut connection = Connection::open();
        keeper.park();
        assert!(!connection.is_heard_within(3 * QUIET));
        keeper.open_until(Time::NEVER);
        assert!(connection.is_heard_within(PATIENCE));
    });
}

/// As on a machine whose clock has stood still, the old gate stays open.
#[test]
fn a_later_epoch_silences_the_active_and_one_with_only_the_secret_does_not() {
    on_a_host(|| {
        let relay = start_relay(0);
        let (active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
        let later = Instance::start(2);
        active.tunnel.restore_routes().unwrap();

        let (key, address) = (Key::new(later.holder, &SECRET, &[0; 32]), relay_address(0).into());
        later.tunnel.set_access(0, Some(Access { relay: address, outer: ADDRESS, key }));
        sleep(QUIET);
        assert!(connection.is_heard_within(PATIENCE) && later.tunnel.view().defects[0].is_some());

        later.join(&relay, 0, 0);
        wait_until("the successor carries packets", || later.tunnel.view().carrying[0]);
        assert!(!connection.is_heard_within(3 * QUIET));
    });
}

/// Poses as the relay of host 9, and passes datagrams to and from that of host 0 while it has the lock.
fn start_slow_link() -> Arc<Mutex<()>> {
    let (link, lock) = (UdpSocket::bind(relay_address(9)).unwrap(), Arc::new(Mutex::new(())));
    let relay = SocketAddr::from(relay_address(0));
    let (shared, mut active, mut buffer) = (lock.clone(), relay, [0; 2_000]);
    thread::spawn(move || {
        while let Ok((length, from)) = link.recv_from(&mut buffer) {
            drop(shared.lock());
            let is_answer = from == relay;
            active = if is_answer { active } else { from };
            _ = link.send_to(&buffer[..length], if is_answer { active } else { relay });
        }
    });
    lock
}

#[test]
fn a_packet_that_left_in_time_and_reaches_the_relay_after_the_lease_is_dropped() {
    on_a_host(|| {
        let (relay, link) = (start_relay(0), start_slow_link());
        let Instance { mut keeper, tunnel: _tunnel, .. } = Instance::behind(&relay, 9);
        let mut connection = Connection::open();
        let held_up = link.lock();
        keeper.open_until(Time::now() + 2 * QUIET);
        assert!(!connection.is_heard_within(3 * QUIET));
        drop(held_up);
        assert!(!connection.is_heard_within(3 * QUIET));
    });
}

/// Whether a packet that waits for ARP at the relay's host leaves after `event`.
fn leaves_after<T>(event: impl FnOnce(&Relay, &mut Instance) -> T) -> bool {
    let relay = start_relay(0);
    let (mut active, mut connection) = (Instance::behind(&relay, 0), Connection::open());
    leaves_after_waiting(&mut connection.ours, &mut connection.peers, || event(&relay, &mut active))
}

#[test]
fn a_packet_that_waits_for_arp_leaves_while_its_permit_holds() {
    on_a_host(|| assert!(leaves_after(|_, _| ())));
}

#[test]
fn a_packet_that_waits_for_arp_is_dropped_after_a_recall() {
    on_a_host(|| assert!(!leaves_after(|relay, active| relay.recall(active.holder))));
}

#[test]
fn a_packet_that_waits_for_arp_is_dropped_after_a_handover() {
    on_a_host(|| {
        assert!(!leaves_after(|_, active| {
            active.keeper.park();
            active.keeper.recall_loans();
            wait_until("the relay confirms", || active.keeper.gate().lent_until().is_none());
        }))
    });
}

#[test]
fn a_packet_that_waits_for_arp_is_dropped_in_a_later_epoch() {
    on_a_host(|| {
        assert!(!leaves_after(|relay, active| {
            let later = Instance::start(2);
            active.tunnel.restore_routes().unwrap();
            later.join(relay, 0, 0);
            wait_until("the successor carries packets", || later.tunnel.view().carrying[0]);
            later
        }))
    });
}
