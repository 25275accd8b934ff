//! The network alone, with plain listeners in the hosts' place.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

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
    /// The number of the host that passes its check.
    active: Arc<AtomicUsize>,
}

fn serve(listener: TcpListener, answer: impl Fn(&mut TcpStream) + Send + 'static) {
    thread::spawn(move || listener.incoming().flatten().for_each(|mut it| answer(&mut it)));
}

/// Each host greets a peer with its number, and keeps the connection.
fn stage(layout: &str) -> Stage {
    let (layout, active) =
        (toml::from_str::<Layout>(layout).unwrap(), Arc::new(AtomicUsize::new(1)));
    let net = Net::start(&layout, &[PEERS_ROUND_TRIP]).unwrap();
    let stacks = Host::ALL.map(|host| {
        let (stack, active) = (Stack::plug_in(host, &layout).unwrap(), active.clone());
        let listen = |port| stack.enter(|| Ok(TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))?));
        if !layout.translated {
            stack.enter(|| tool::ip(&format!("address add {ROUTED_ADDRESS} dev lo\n"))).unwrap();
        }
        serve(listen(PEER_PORT).unwrap(), move |peer| {
            _ = peer.write_all(&[host.into()]);
            std::mem::forget(peer.try_clone());
        });
        serve(listen(9741).unwrap(), move |check| {
            let status = if active.load(SeqCst) == host.index() + 1 { 200 } else { 503 };
            _ = check.read(&mut [0; 100]).and(write!(check, "HTTP/1.0 {status}"));
        });
        stack
    });
    assert!(wait_until(PATIENCE, || net.is_ready()));
    Stage { net, stacks, active }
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
        stage.active.store(2, SeqCst);
        assert!(wait_until(PATIENCE, || stage.call(second).is_ok_and(|(host, _)| host == 2)));
        assert!(asked.elapsed() >= second);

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
        stage.active.store(2, SeqCst);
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
        stage.active.store(3, SeqCst);
        assert_eq!(connection.read(&mut [0]).unwrap(), 0);
        assert!(failed.elapsed() >= Duration::from_secs(1));
        assert_eq!(stage.call(PATIENCE).unwrap().0, 3);
    });
}
