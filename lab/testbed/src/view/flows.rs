//! Turns captured packets into what each host sent to the peers and the chain.

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::time::Instant;

use anyhow::Result;
use picket_config::{Config, Service};

use super::contents::Contents;
use super::positions::Position;
use super::streams::{Ports, Streams};
use super::tap::{Captured, Tap};
use crate::Host;
use crate::address::{LAB_ADDRESS, TOWER_PORTS, host_address, host_mac, host_ttl};

/// Something new that reached the peers or the chain from a host.
#[derive(Clone, Copy, Debug)]
pub(super) struct Emission {
    pub(super) at: Instant,
    /// Where it was made.
    pub(super) host: Host,
    /// The host that it left by, which is another if a relay passed it on.
    pub(super) by: Host,
    pub(super) to: SocketAddrV4,
    /// When the host sent its connection's first packet.
    pub(super) connected: Instant,
    /// Whether it is the first data of its connection. That of a resumed socket is not.
    pub(super) is_first: bool,
    pub(super) kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Dial,
    /// A handshake or a message.
    PeerData,
    ChainCall,
    Broadcast,
}

struct Flow {
    /// Whether it has had a SYN, and no data since.
    is_new: bool,
    connected: Instant,
    first_sequence: u32,
    next_sequence: u32,
}

pub(super) struct Flows {
    config: Config,
    chain_ports: Vec<u16>,
    /// A resumed connection has a flow for each socket that has carried it.
    flows: HashMap<(Host, SocketAddrV4, SocketAddrV4, usize), Flow>,
    streams: Streams,
    pub(super) contents: Contents,
    /// One for each packet that advanced a connection which can be resumed.
    pub(super) positions: Vec<Position>,
}

impl Flows {
    pub(super) fn new(config: &Config) -> Self {
        let ports = config.chain.iter().filter_map(|chain| chain.url.port_or_known_default());
        Self {
            config: config.clone(),
            chain_ports: ports.collect(),
            flows: HashMap::new(),
            streams: Streams::new(),
            contents: Contents::new(Contents::BUDGET_BYTES),
            positions: Vec::new(),
        }
    }

    /// Starts to capture. It leaves out the hosts' answers to the lab and to operators, and what
    /// they send each other, which in zones passes through the lab's router. What comes out of
    /// the lab's own `delaying` devices was captured on its way in.
    pub(super) fn tap(&self, delaying: &[u32]) -> Result<Tap> {
        let answers = [
            Service::StoreClient,
            Service::Api,
            Service::Health,
            Service::NodeMesh,
            Service::StoreMesh,
            Service::StorePeer,
            Service::Entry,
            Service::Tunnel,
        ];
        let machines = Vec::from_iter(picket_kv::Members::FIVE.iter().map(host_address));
        Tap::open(delaying, &answers.map(|service| self.config.ports.of(service)), &machines)
    }

    /// Leaves out bare ACKs, repeats of data that has already arrived, and the kernel's answers to
    /// dials.
    pub(super) fn follow(&mut self, packet: Captured) -> Option<Emission> {
        let Captured { at, source, destination: to, ref tcp, .. } = packet;
        let by = Host::ALL.into_iter().find(|&host| {
            // Both the first machine and one that has replaced it count as the host.
            let ip = self.config.ip(host);
            let has_mac = |place| Some(host_mac(place)) == packet.source_mac;
            ip == *source.ip()
                || has_mac(host.into())
                || crate::MemberId::ARBITERS
                    .into_iter()
                    .any(|it| has_mac(it) && ip == host_address(it))
        })?;
        let maker = Host::ALL.into_iter().find(|&host| host_ttl(host) == packet.time_to_live);
        let (host, stream) = (maker.unwrap_or(by), self.stream(by, source, to));
        // A tower is neither a peer nor the chain, and any host may tell it what has committed.
        if *to.ip() == LAB_ADDRESS && TOWER_PORTS.contains(&to.port()) {
            return None;
        }
        let is_for_chain = self.chain_ports.contains(&to.port());
        if !is_for_chain {
            let ports = stream.unwrap_or((Some(*source.ip()), source.port(), to));
            let position = self.contents.follow(host, ports, &packet);
            self.positions.extend(position.filter(|_| stream.is_some()));
        }
        if !tcp.syn() && packet.data_bytes == 0 {
            return None;
        }
        let socket = stream.map_or(0, |ports| self.streams.follow(host, ports, &packet));
        let sequence = tcp.sequence_number();
        let fresh = || Flow {
            is_new: tcp.syn(),
            connected: at,
            first_sequence: sequence,
            next_sequence: sequence,
        };
        let flow = self.flows.entry((host, source, to, socket)).or_insert_with(fresh);
        let kind = if tcp.syn() {
            if flow.first_sequence != sequence {
                *flow = fresh();
            }
            (!tcp.ack()).then_some(Kind::Dial)?
        } else {
            let end = sequence.wrapping_add(packet.data_bytes);
            if end.wrapping_sub(flow.next_sequence) as i32 <= 0 {
                return None;
            }
            flow.next_sequence = end;
            match is_for_chain {
                true if is_broadcast(packet.data) => Kind::Broadcast,
                true => Kind::ChainCall,
                false => Kind::PeerData,
            }
        };
        let is_first = !tcp.syn() && std::mem::take(&mut flow.is_new);
        Some(Emission { at, host, by, to, connected: flow.connected, is_first, kind })
    }

    /// Names a connection as the log does, if it is one that a successor may resume.
    fn stream(&self, by: Host, source: SocketAddrV4, to: SocketAddrV4) -> Option<Ports> {
        let (config, port) = (&self.config, source.port());
        if config.cluster.floating_address.is_some_and(|floating| floating.ip == *source.ip()) {
            return Some((None, port, to));
        }
        let is_relayed = config.arrival_address(by) == Some(*source.ip())
            && (port == config.ports.of(Service::Peers) || config.ports.dials().contains(&port));
        let entry = if config.shared_address().is_some() { 100 } else { by.into() };
        is_relayed.then_some((Some([169, 254, 97, entry].into()), port, to))
    }
}

/// Whether it names a call that broadcasts, other than in a whole trial that has no transaction.
fn is_broadcast(request: &[u8]) -> bool {
    let request = String::from_utf8_lossy(request);
    [("sendrawtransaction", r#"[""]"#), ("submitpackage", "[[]]")].iter().any(|(method, empty)| {
        request.replace(&format!(r#""{method}","params":{empty}"#), "").contains(method)
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use picket_config::init;

    use super::*;
    use crate::patience::wait_until;

    fn on_loopback() -> Flows {
        let hosts = [1, 2, 3].map(|last| std::net::IpAddr::from([127, 0, 0, last]));
        let folder = std::env::temp_dir().join("cluster");
        let arguments = init::Args::regtest(&folder, hosts, "http://a:b@127.0.0.9:18443");
        Flows::new(&init::write(&arguments).unwrap()[0])
    }

    #[test]
    fn what_comes_by_a_tunnel_is_captured_unless_that_is_the_labs_own() {
        crate::isolated(|| {
            let (mut flows, mut devices) = (on_loopback(), Vec::new());
            for name in ["own", "foreign"] {
                let device = crate::net::open_tunnel(name).unwrap();
                crate::tool::ip(&format!("link set {name} up\n")).unwrap();
                devices.push(device);
            }
            let mut tap = flows.tap(&[nix::net::if_::if_nametoindex("own").unwrap()]).unwrap();
            for (port, mut device) in (1..).zip(&devices) {
                let headers = etherparse::PacketBuilder::ipv4([127, 0, 0, 2], [127, 0, 0, 9], 64);
                let mut packet = Vec::new();
                headers.tcp(9735, port, 0, 100).write(&mut packet, b"act two").unwrap();
                device.write_all(&packet).unwrap();
            }
            let mut sent = Vec::new();
            wait_until(Duration::from_secs(30), || {
                tap.drain(|packet| sent.extend(flows.follow(packet))).unwrap();
                !sent.is_empty()
            });
            let sent = Vec::from_iter(sent.iter().map(|it| (it.host, it.to.port(), it.kind)));
            assert_eq!(sent, [(Host::ALL[1], 2, Kind::PeerData)]);
        });
    }

    #[test]
    fn only_a_whole_trial_is_no_broadcast() {
        let trial = r#"{"method":"submitpackage","params":[[]]}"#;
        let real = r#"{"method":"submitpackage","params":[["02"],0]}"#;
        let requests = [trial, &trial[..trial.len() - 3], real, &[trial, real].concat()];
        assert_eq!(requests.map(|it| is_broadcast(it.as_bytes())), [false, true, true, true]);
    }

    #[test]
    fn a_hosts_dials_messages_and_broadcasts_are_captured_with_their_times() {
        crate::isolated(|| {
            // Loopback dials come from 127.0.0.1, which plays the first host.
            let mut flows = on_loopback();
            let mut tap = flows.tap(&[]).unwrap();

            let began = Instant::now();
            let broadcast = r#"{"method":"sendrawtransaction"}"#;
            for (port, data) in [(9735, "act one"), (18443, "getblockcount"), (18443, broadcast)] {
                let listener = TcpListener::bind(("127.0.0.9", port)).unwrap();
                let mut stream = TcpStream::connect(("127.0.0.9", port)).unwrap();
                stream.write_all(data.as_bytes()).unwrap();
                let (mut far_end, _) = listener.accept().unwrap();
                far_end.read_exact(&mut vec![0; data.len()]).unwrap();
                far_end.write_all(b"not from a host").unwrap();
            }
            let span = began..Instant::now();

            let mut sent = Vec::new();
            tap.settle();
            assert_eq!(tap.drain(|packet| sent.extend(flows.follow(packet))).unwrap(), 0);
            assert!(sent.iter().all(|sent| span.contains(&sent.at) && sent.host == Host::ALL[0]));
            assert!(sent.iter().all(|sent| sent.is_first == (sent.kind != Kind::Dial)));
            let kinds: Vec<_> = sent.iter().map(|sent| sent.kind).collect();
            let expected = [Kind::PeerData, Kind::ChainCall, Kind::Broadcast];
            assert_eq!(kinds, expected.map(|kind| [Kind::Dial, kind]).concat());
        });
    }
}
