//! The network alone, with plain listeners in the hosts' place.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

use super::*;
use crate::hosts::Stack;
use crate::patience::wait_until;
use crate::{Host, PEER_PORT, host_address, isolated, peer_address};

const PATIENCE: Duration = Duration::from_secs(20);
const PEERS_ROUND_TRIP: Duration = Duration::from_millis(40);

struct Stage {
    net: Net,
    stacks: [Stack; 3],
    /// The numbers of the hosts that pass their checks.
    passing: Arc<Mutex<Vec<usize>>>,
}

fn serve(listener: TcpListener, answer: impl Fn(&mut TcpStream) + Send + 'static) {
    thread::spawn(move || listener.incoming().flatten().for_each(|mut it| answer(&mut it)));
}

/// Each host greets a peer with its number, and keeps the connection.
fn stage(layout: &str) -> Stage {
    let (layout, passing) =
        (toml::from_str::<Layout>(layout).unwrap(), Arc::new(Mutex::new(vec![1])));
    let sound = PeerPath { round_trip: PEERS_ROUND_TRIP, ..PeerPath::default() };
    let flawed = PeerPath { loss_share: 0.25, drops_icmp: true, ..sound };
    let net = Net::start(&layout, &[sound, flawed], 0).unwrap();
    let stacks = Host::ALL.map(|host| {
        let (stack, passing) = (Stack::plug_in(host, &layout).unwrap(), passing.clone());
        let listen = |port| stack.enter(|| Ok(TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))?));
        if !layout.translated {
            stack.enter(|| tool::ip(&format!("address add {ROUTED_ADDRESS} dev lo\n"))).unwrap();
        }
        serve(listen(PEER_PORT).unwrap(), move |peer| {
            _ = peer.write_all(&[host.into()]);
            std::mem::forget(peer.try_clone());
        });
        serve(listen(9741).unwrap(), move |check| {
            let status = if passing.lock().contains(&(host.index() + 1)) { 200 } else { 503 };
            _ = check.read(&mut [0; 100]).and(write!(check, "HTTP/1.0 {status}"));
        });
        stack
    });
    assert!(wait_until(PATIENCE, || net.is_ready()));
    Stage { net, stacks, passing }
}

fn dial(from: SocketAddr, to: Ipv4Addr, patience: Duration) -> Result<(u8, TcpStream)> {
    let (socket, mut greeting) = (Socket::new(Domain::IPV4, Type::STREAM, None)?, [0]);
    socket.bind(&SocketAddr::new(from.ip(), 0).into())?;
    socket.connect_timeout(&SocketAddr::from((to, PEER_PORT)).into(), patience)?;
    socket.set_read_timeout(Some(patience))?;
    (&socket).read_exact(&mut greeting)?;
    Ok((greeting[0], socket.into()))
}

impl Stage {
    fn call(&self, patience: Duration) -> Result<(u8, TcpStream)> {
        dial(peer_address(0), self.net.address().unwrap(), patience)
    }

    fn dial(&self, from: usize, source: Ipv4Addr, to: usize, patience: Duration) -> Result<u8> {
        let to = host_address(Host::ALL[to]);
        self.stacks[from].enter(|| Ok(dial((source, 0).into(), to, patience)?.0))
    }
}

#[test]
fn each_pair_of_hosts_has_its_own_round_trip() {
    isolated(|| {
        let stage = stage("rtt_ms = [50, 150, 300]");
        for (from, to, rtt_ms) in [(0, 1, 50), (2, 0, 150), (1, 2, 300)] {
            let began = Instant::now();
            stage.dial(from, Ipv4Addr::UNSPECIFIED, to, PATIENCE).unwrap();
            assert!(began.elapsed() >= 2 * Duration::from_millis(rtt_ms));
        }
    });
}

#[test]
fn a_routed_address_moves_late_and_only_its_holder_can_send_from_it() {
    isolated(|| {
        let stage = stage("entry = 'routed'\nmove_s = 1");
        assert_eq!(stage.call(PATIENCE).unwrap().0, 1);
        assert_eq!(stage.dial(0, Ipv4Addr::UNSPECIFIED, 2, PATIENCE).unwrap(), 3);

        let (asked, second) = (Instant::now(), Duration::from_secs(1));
        *stage.passing.lock() = vec![2];
        assert!(wait_until(PATIENCE, || stage.call(second).is_ok_and(|(host, _)| host == 2)));
        assert!(asked.elapsed() >= second);
        let moved = || {
            Vec::from_iter(stage.net.routing().into_iter().filter(|it| it.0 > asked).map(|it| it.1))
        };
        assert!(wait_until(PATIENCE, || moved().ends_with(&[Routing::Asked, Routing::Moved])));

        let SocketAddr::V4(peer) = peer_address(0) else { unreachable!() };
        serve(TcpListener::bind(peer).unwrap(), |host| _ = host.write_all(&[0]));
        let dials_out = |from: usize, patience| {
            stage.stacks[from].enter(|| dial((ROUTED_ADDRESS, 0).into(), *peer.ip(), patience))
        };
        dials_out(1, PATIENCE).unwrap();
        let chain =
            format!("type filter hook input priority 0; ip daddr {} tcp flags syn", peer.ip());
        tool::nft(&format!("table ip t {{ chain c {{ {chain} counter; }}; }}")).unwrap();
        assert!(dials_out(0, second).is_err());
        assert!(tool::nft("list table ip t").unwrap().contains("packets 0"));
    });
}

#[test]
fn a_translated_address_is_its_holders_own_in_both_directions() {
    isolated(|| {
        let stage = stage("entry = 'routed'\ntranslated = true");
        assert_eq!(stage.call(PATIENCE).unwrap().0, 1);
        *stage.passing.lock() = vec![2];
        let second = Duration::from_secs(1);
        assert!(wait_until(PATIENCE, || stage.call(second).is_ok_and(|(host, _)| host == 2)));

        let peer = TcpListener::bind(peer_address(0)).unwrap();
        for (from, seen) in [(0, host_address(Host::ALL[0])), (1, ROUTED_ADDRESS)] {
            let _call = stage.stacks[from].enter(|| Ok(TcpStream::connect(peer_address(0))?));
            assert_eq!(peer.accept().unwrap().1.ip(), seen);
        }
    });
}

#[test]
fn the_proxy_cuts_a_failing_hosts_connections_late_and_turns_to_another() {
    isolated(|| {
        let (stage, began) = (stage("entry = 'proxy'\nmove_s = 2"), Instant::now());
        let (host, mut connection) = stage.call(PATIENCE).unwrap();
        assert!(host == 1 && began.elapsed() >= 2 * PEERS_ROUND_TRIP);

        let failed = Instant::now();
        *stage.passing.lock() = vec![3];
        assert_eq!(connection.read(&mut [0]).unwrap(), 0);
        assert!(failed.elapsed() >= Duration::from_secs(1));
        assert_eq!(stage.call(PATIENCE).unwrap().0, 3);
    });
}

#[test]
fn an_anycast_address_spreads_flows_over_the_hosts_that_ask_and_drops_one_late() {
    isolated(|| {
        let (stage, second) = (stage("entry = 'anycast'\nmove_s = 2"), Duration::from_secs(1));
        let comes_to = |hosts: &[u8]| {
            let reached = || {
                let calls = thread::scope(|scope| {
                    let calls = [(); 48].map(|()| scope.spawn(|| stage.call(second).ok()));
                    calls.map(|call| call.join().unwrap().map(|(host, _)| host))
                });
                BTreeSet::from_iter(calls.into_iter().flatten())
            };
            assert!(wait_until(PATIENCE, || reached().iter().eq(hosts)), "{hosts:?}");
        };
        *stage.passing.lock() = vec![1, 2, 3];
        comes_to(&[1, 2, 3]);

        let stopped = Instant::now();
        *stage.passing.lock() = vec![2];
        comes_to(&[2]);
        assert!(stopped.elapsed() >= second);
        stage.passing.lock().clear();
        comes_to(&[]);
        *stage.passing.lock() = vec![3];
        comes_to(&[3]);
    });
}

#[test]
fn a_lossy_path_loses_its_share_each_way_and_no_other_path_loses_any() {
    isolated(|| {
        let stage = stage("");
        let address = (host_address(Host::ALL[0]), 0);
        let host = stage.stacks[0].enter(|| Ok(UdpSocket::bind(address)?)).unwrap();
        let peers = [0, 1].map(|peer| UdpSocket::bind(peer_address(peer)).unwrap());
        // Order is kept, so once a mark has come, the rest has too.
        let arriving = |from: &UdpSocket, to: &UdpSocket| {
            to.set_read_timeout(Some(PATIENCE)).unwrap();
            let round = |round: u8| {
                let (sent, mut packet) = ([[round, 0]; 100].into_iter(), [0; 2]);
                for packet in sent.chain([[round, 1]; 20]) {
                    from.send_to(&packet, to.local_addr().unwrap()).unwrap();
                }
                let heard =
                    std::iter::repeat_with(|| to.recv(&mut packet).map(|_| packet).unwrap());
                heard.filter(|it| it[0] == round).take_while(|it| it[1] == 0).count()
            };
            (0..10).map(round).sum::<usize>()
        };
        assert_eq!(arriving(&host, &peers[1]), 1_000);
        stage.net.set_lossy(true);
        for count in [arriving(&host, &peers[1]), arriving(&peers[1], &host)] {
            assert!((650..850).contains(&count), "{count}");
        }
        assert_eq!(arriving(&host, &peers[0]), 1_000);
    });
}

#[test]
fn no_icmp_error_reaches_a_peer_whose_path_drops_it() {
    isolated(|| {
        let _stage = stage("");
        let answer = |peer, patience| {
            let socket = UdpSocket::bind(peer_address(peer)).unwrap();
            socket.set_read_timeout(Some(patience)).unwrap();
            socket.connect((host_address(Host::ALL[0]), 9)).unwrap();
            socket.send(b"to a closed port").and(socket.recv(&mut [0])).unwrap_err().kind()
        };
        assert_eq!(answer(0, PATIENCE), ErrorKind::ConnectionRefused);
        assert_eq!(answer(1, Duration::from_secs(1)), ErrorKind::WouldBlock);
    });
}
