//! Keeps a recovery from closing the channels of a node that still runs.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{
    IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs, UdpSocket,
};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bitcoin::secp256k1::PublicKey;
use picket_config::{Config, HostId, Service};
use picket_transport::noise::{ACT_TWO_BYTES, Initiator, KeyPair};
use rustls::{CertificateError, ClientConfig, ClientConnection};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const STOP: &str = "stop `picket node` on every host first";
/// A firewall may hide any of them, so all are tried.
const SERVICES: [Service; 4] = [Service::NodeMesh, Service::Api, Service::Health, Service::Peers];
const HUNG_UP: [ErrorKind; 3] =
    [ErrorKind::ConnectionReset, ErrorKind::BrokenPipe, ErrorKind::UnexpectedEof];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Accepted,
    /// Accepted, but by no instance of this cluster's.
    Foreign,
    Refused,
    Silent,
}

fn knock(address: SocketAddr, tls: Option<&Arc<ClientConfig>>) -> Answer {
    let call = || TcpStream::connect_timeout(&address, ANSWER_WITHIN);
    let is_refusal = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
    let mut stream = match call().map_err(is_refusal) {
        Ok(stream) => stream,
        Err(true) => return Answer::Refused,
        Err(false) => return Answer::Silent,
    };
    let Some(error) = tls.and_then(|tls| handshake_error(&mut stream, address, tls)) else {
        return Answer::Accepted;
    };
    // A killed process's kernel takes calls until the process is gone, and then hangs up on them.
    if HUNG_UP.contains(&error.kind()) && call().is_err_and(is_refusal) {
        return Answer::Refused;
    }
    match error.downcast() {
        // The authority's name follows from the seed, so a known name means the same node.
        Ok(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)) => Answer::Foreign,
        _ => Answer::Accepted,
    }
}

fn handshake_error(
    stream: &mut TcpStream,
    address: SocketAddr,
    tls: &Arc<ClientConfig>,
) -> Option<io::Error> {
    stream.set_read_timeout(Some(5 * ANSWER_WITHIN)).ok()?;
    let mut connection = ClientConnection::new(tls.clone(), address.ip().into()).ok()?;
    connection.complete_io(stream).err()
}

/// A failed handshake on the peers' port says nothing, and a firewall may hide the other ports. But on
/// this very machine the kernel knows: an instance holds its mesh port for as long as it runs.
fn knock_for_peers(address: SocketAddr, mesh_port: u16) -> Answer {
    let is_here = || {
        let route = UdpSocket::bind((any_address(address), 0))?;
        route.connect(address)?;
        io::Result::Ok(address.ip().is_loopback() || route.local_addr()?.ip() == address.ip())
    };
    let is_free = || TcpListener::bind((any_address(address), mesh_port)).is_ok();
    match knock(address, None) {
        Answer::Accepted if is_here().unwrap_or(false) && is_free() => Answer::Foreign,
        answer => answer,
    }
}

fn any_address(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// The port that shows a running node, unless the TLS ports show that it is another cluster's.
fn running(answers: [Answer; 4]) -> Option<usize> {
    let is_another_node = answers[..2].contains(&Answer::Foreign);
    let telling = if is_another_node { &answers[..2] } else { &answers[..] };
    telling.iter().position(|answer| *answer == Answer::Accepted)
}

/// Whether `node` itself answers a peer's greeting at `address`, which takes its key.
fn is_greeted_by(node: &PublicKey, address: SocketAddr) -> bool {
    let greet = || {
        let mut stream = TcpStream::connect_timeout(&address, ANSWER_WITHIN)?;
        stream.set_read_timeout(Some(5 * ANSWER_WITHIN))?;
        let (initiator, act_one) = Initiator::start(node, KeyPair::random());
        let mut act_two = [0; ACT_TWO_BYTES];
        stream.write_all(&act_one)?;
        stream.read_exact(&mut act_two)?;
        io::Result::Ok(initiator.finish(&KeyPair::random(), &act_two).is_ok())
    };
    greet().unwrap_or(false)
}

/// Fails if the node answers where its peers call it. That finds one whose hosts have all been replaced.
pub fn ensure_unanswered(config: &Config, node: &PublicKey) -> Result<()> {
    let entry = config.entry.as_ref().and_then(|entry| entry.address);
    let entry = entry.map(|ip| SocketAddr::from((ip, config.ports.of(Service::Peers))));
    let mut places = BTreeSet::from_iter(entry);
    for address in config.peer_addresses() {
        let found = address.is_name().then(|| address.to_string().to_socket_addrs().ok());
        places.extend(found.flatten().into_iter().flatten().chain(address.ip()));
    }
    match places.into_iter().find(|at| is_greeted_by(node, *at)) {
        Some(open) => bail!("the node still runs, at {open}; {STOP}"),
        None => Ok(()),
    }
}

/// Fails unless every host shows that no instance runs, or the operator vouches for silent ones.
pub fn ensure_stopped(config: &Config, silent_hosts_are_off: bool) -> Result<()> {
    let at = |ip: IpAddr| SERVICES.map(|service| SocketAddr::new(ip, config.ports.of(service)));
    let mut hosts = Vec::new();
    for host in HostId::ALL {
        // One with a DNS name may have moved since this machine last ran.
        let name = config.cluster.machines().address_of(host.into());
        let found = (name.to_string(), 0).to_socket_addrs().into_iter().flatten();
        let mut places = BTreeSet::from_iter(found.map(|it| it.ip()));
        if places.is_empty() || config.ip(host) != picket_config::NOWHERE {
            places.insert(config.ip(host));
        }
        hosts.extend(places.into_iter().map(|ip| (host, at(ip))));
    }
    let floating = config.cluster.floating_address.map(|floating| at(floating.ip));
    let (tls, mesh_and_api) = (config.tls().ok(), &hosts[0].1[..2]);
    judge(&hosts, floating, silent_hosts_are_off, |at| {
        if at.port() == config.ports.of(Service::Peers) {
            return knock_for_peers(at, config.ports.of(Service::NodeMesh));
        }
        let has_tls = mesh_and_api.iter().any(|it| it.port() == at.port());
        knock(at, tls.as_ref().filter(|_| has_tls).map(|tls| &tls.mutual_client))
    })
}

fn judge(
    hosts: &[(HostId, [SocketAddr; 4])],
    floating: Option<[SocketAddr; 4]>,
    silent_hosts_are_off: bool,
    knock: impl Fn(SocketAddr) -> Answer,
) -> Result<()> {
    let mut silent = Vec::new();
    for (host, addresses) in hosts {
        let answers = addresses.map(&knock);
        if let Some(open) = running(answers) {
            bail!("the node still runs on {host}, at {}; {STOP}", addresses[open]);
        }
        // A standby leaves the peers' port closed, so a refusal there alone proves nothing.
        if !answers[..3].iter().any(|it| matches!(it, Answer::Refused | Answer::Foreign)) {
            silent.push(host.to_string());
        }
    }
    if let Some(open) = floating.and_then(|at| Some(at[running(at.map(&knock))?])) {
        bail!("the node still runs, at {open}; {STOP}");
    }
    ensure!(
        silent.is_empty() || silent_hosts_are_off,
        "no answer from {}, where the node may still run behind a firewall; \
         make sure that it does not, then give --silent-hosts-are-off",
        silent.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The TLS identity of a new cluster's first host.
    fn identity() -> (picket_config::Tls, IpAddr) {
        let (folder, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
        let args = picket_config::init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        (picket_config::init::write(&args).unwrap()[0].tls().unwrap(), hosts[0])
    }

    #[test]
    fn a_node_with_another_authority_is_not_this_node() {
        let [(ours, ip), (other, _)] = [identity(), identity()];
        for (server, answer) in [(&ours, Answer::Accepted), (&other, Answer::Foreign)] {
            let listener = std::net::TcpListener::bind((ip, 0)).unwrap();
            let (address, server) = (listener.local_addr().unwrap(), server.mutual_server.clone());
            let mut connection = rustls::ServerConnection::new(server).unwrap();
            let serve = move || connection.complete_io(&mut listener.accept()?.0);
            std::thread::spawn(serve);
            assert_eq!(knock(address, Some(&ours.mutual_client)), answer);
        }
    }

    #[test]
    fn a_node_on_other_hosts_is_found_at_its_peers_address_and_a_stranger_there_is_not_taken_for_it()
     {
        let (folder, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
        let args = picket_config::init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        let [config, ..] = picket_config::init::write(&args).unwrap();
        let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), KeyPair::random());
        let announce = format!("[node]\nannounce = [\"{}\"]", listener.local_addr().unwrap());
        let text = std::fs::read_to_string(&config.path).unwrap().replace("[node]", &announce);
        std::fs::write(&config.path, text).unwrap();
        let (config, id) = (Config::load(&config.path).unwrap(), node.public());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut act_one = [0; ACT_TWO_BYTES];
                stream.read_exact(&mut act_one).unwrap();
                let answer =
                    picket_transport::noise::Responder::start(&node, KeyPair::random(), &act_one);
                stream.write_all(&answer.map_or(act_one, |(_, act_two)| act_two)).unwrap();
            }
        });
        assert!(ensure_unanswered(&config, &id).unwrap_err().to_string().contains("still runs"));
        ensure_unanswered(&config, &KeyPair::random().public()).unwrap();
    }

    #[test]
    fn a_port_that_hangs_up_counts_as_stopped_only_if_it_has_closed() {
        let tls = identity().0.mutual_client;
        for (closes, answer) in [(true, Answer::Refused), (false, Answer::Accepted)] {
            // An address of its own, so that no other test takes the port once it is free.
            let ip = 0x7f05_0000 | std::process::id() & 0xffff;
            let listener = std::net::TcpListener::bind((Ipv4Addr::from(ip), 0)).unwrap();
            let address = listener.local_addr().unwrap();
            let hang_up = std::thread::spawn(move || {
                let _call = listener.accept().unwrap();
                Some(listener).filter(|_| !closes)
            });
            assert_eq!(knock(address, Some(&tls)), answer);
            hang_up.join().unwrap();
        }
    }

    #[test]
    fn another_program_on_this_machines_peers_port_is_not_this_node_unless_the_mesh_port_is_held() {
        let [peers, mesh] =
            [1, 2].map(|n| TcpListener::bind((Ipv4Addr::new(127, 0, 0, n), 0)).unwrap());
        let [peers_at, mesh_at] = [&peers, &mesh].map(|it| it.local_addr().unwrap());
        assert_eq!(knock_for_peers(peers_at, mesh_at.port()), Answer::Accepted);
        // Port 0 can always be had.
        let answer = knock_for_peers(peers_at, 0);
        assert_eq!(running([Answer::Refused, Answer::Refused, Answer::Refused, answer]), None);
    }

    #[test]
    #[should_panic(expected = "known bug drill 5")]
    fn nor_is_one_on_another_machines() {
        let answers = [Answer::Refused, Answer::Refused, Answer::Refused, Answer::Accepted];
        assert_eq!(running(answers), None, "known bug drill 5");
    }

    #[test]
    fn only_a_refusal_or_the_operators_word_shows_that_a_host_is_stopped() {
        use Answer::*;
        let addresses = [0, 1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let passes = |answers: [Answer; 4], is_vouched| {
            let knock = |at: SocketAddr| answers[at.port() as usize];
            judge(&[(HostId::ALL[0], addresses)], None, is_vouched, knock).is_ok()
        };
        assert!(passes([Refused; 4], false) && passes([Silent, Refused, Silent, Silent], false));
        assert!(!passes([Silent, Accepted, Silent, Refused], true));
        assert!(!passes([Silent, Silent, Silent, Refused], false));
        assert!(!passes([Silent; 4], false) && passes([Silent; 4], true));
        assert!(passes([Foreign, Foreign, Accepted, Accepted], false));
        assert!(!passes([Accepted, Foreign, Accepted, Accepted], true));
        assert!(judge(&[], Some(addresses), true, |_| Accepted).is_err());
    }
}
