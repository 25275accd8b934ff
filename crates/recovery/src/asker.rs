//! Asks peers to close the listed channels, for as long as the process runs.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::Network;
use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::ChannelReestablish;
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::SockaddrStorage;
use picket_channel::{ChannelId, ChannelKey, Keys, Side, encode, error};
use picket_config::{Config, Service};
use picket_log::{Gate, Held, Position};
use picket_transport::{Endpoint, Event, Limits, Options};

use crate::ChannelList;

/// How long a peer has to act on one request before it gets the next.
const PAUSE: Duration = Duration::from_secs(1);

/// A peer that has closed nothing for this long is dialled afresh at the next block. LND ignores
/// requests for a channel that had not confirmed when the connection began.
const PATIENCE: Duration = Duration::from_secs(10);

/// What to send a peer.
#[derive(Default)]
struct Requests {
    safe: Vec<Vec<u8>>,
    /// The errors for channels that we funded. If Core Lightning has not had our `channel_ready`,
    /// it forgets such a channel on an error, and then nobody has a commitment.
    last_resorts: Vec<Vec<u8>>,
}

impl Requests {
    fn add(&mut self, id: ChannelId, funder: Side, keys: &Keys) {
        let [reestablish, error] = request(id, keys);
        self.safe.push(reestablish);
        match funder {
            Side::Local => self.last_resorts.push(error),
            Side::Remote => self.safe.push(error),
        }
    }
}

/// The requests for one peer, which go out one at a time. Core Lightning hangs up at each
/// `channel_reestablish`, and drops all that came with it. So each connection begins with the next
/// request, and the last resorts go only on one that has outlived all the others.
#[derive(Default)]
struct Turns {
    requests: VecDeque<Vec<u8>>,
    last_resorts: Vec<Vec<u8>>,
    asked_on_this_connection: usize,
    due: Option<Instant>,
    /// Hang-ups since the requests last changed.
    hang_ups: usize,
}

impl Turns {
    fn connected(&mut self) {
        if self.asked_on_this_connection > 0 {
            self.requests.rotate_left(1);
        }
        (self.asked_on_this_connection, self.due) = (0, None);
    }

    /// Returns whether to dial again at once. Only a peer that has had each request is left longer and longer.
    fn hung_up(&mut self) -> bool {
        self.hang_ups += 1;
        self.hang_ups <= self.requests.len()
    }

    /// Takes the requests that are still wanted.
    fn renew(&mut self, Requests { safe, last_resorts }: Requests) {
        let mut new: HashSet<_> = safe.iter().cloned().collect();
        let before = self.requests.len();
        self.requests.retain(|request| new.remove(request));
        if before != self.requests.len() || !new.is_empty() {
            (self.asked_on_this_connection, self.hang_ups, self.last_resorts) =
                (0, 0, last_resorts);
        }
        self.requests.extend(safe.into_iter().filter(|request| new.contains(request)));
    }

    /// Whether the peer has had every request, and the time to act on them.
    fn is_ignored(&self, now: Instant) -> bool {
        self.asked_on_this_connection == (self.requests.len() + self.last_resorts.len()).max(1)
            && self.due.is_some_and(|due| due + PATIENCE <= now)
    }

    fn next(&mut self, now: Instant) -> Option<Vec<u8>> {
        let asked = self.asked_on_this_connection;
        let wait = if asked == self.requests.len() { PATIENCE } else { Duration::ZERO };
        if self.due.is_some_and(|due| now < due + wait) {
            return None;
        }
        let request = self.requests.iter().chain(&self.last_resorts).nth(asked)?.clone();
        (self.asked_on_this_connection, self.due) = (asked + 1, Some(now + PAUSE));
        Some(request)
    }
}

/// Where to listen. Dials come from there too, so it must be this machine's, which may be a new one.
pub fn address(given: Option<SocketAddr>, config: &Config) -> Result<SocketAddr> {
    if let Some(given) = given {
        ensure!(
            is_here(&given),
            "--listen: {} is no address of this machine; add it first",
            given.ip()
        );
        return Ok(given);
    }
    let own = config.member().listen(Service::Peers).ok().filter(is_here);
    Ok(own.unwrap_or((Ipv4Addr::UNSPECIFIED, config.ports.of(Service::Peers)).into()))
}

/// With `ip_nonlocal_bind`, any address can be bound.
fn is_here(at: &SocketAddr) -> bool {
    let has_it = |own: SockaddrStorage| match at.ip() {
        IpAddr::V4(ip) => own.as_sockaddr_in().is_some_and(|own| own.ip() == ip),
        IpAddr::V6(ip) => own.as_sockaddr_in6().is_some_and(|own| own.ip() == ip),
    };
    let is_assigned = getifaddrs().map(|all| all.filter_map(|it| it.address).any(has_it));
    (at.ip().is_unspecified() || at.ip().is_loopback() || is_assigned.unwrap_or(true))
        && TcpListener::bind((at.ip(), 0)).is_ok()
}

/// The thread that asks.
pub struct Asker {
    /// Takes the channels whose peers are to be dialled and asked, in place of the last ones.
    pub wanted: Sender<Vec<ChannelKey>>,
    /// Names a channel whenever its peer is sent the request.
    pub asked: Receiver<ChannelKey>,
}

/// Accepts the peers that dial `listen`, and asks nobody yet.
pub fn start(
    list: &ChannelList,
    keys: &Keys,
    network: Network,
    (listen, proxy): (SocketAddr, Option<SocketAddr>),
    gate: Gate,
) -> Result<Asker> {
    let endpoint = open(keys, network, (listen, proxy), gate)?;
    let ((wanted, inbox), list, keys) = (channel(), list.clone(), keys.clone());
    let (outbox, asked) = channel();
    thread::Builder::new()
        .name("peers".into())
        .spawn(move || serve(endpoint, &list, &keys, inbox, outbox))?;
    Ok(Asker { wanted, asked })
}

fn open(
    keys: &Keys,
    network: Network,
    (listen, proxy): (SocketAddr, Option<SocketAddr>),
    gate: Gate,
) -> Result<Endpoint> {
    let options = Options {
        node_secret: keys.node_secret(),
        listen,
        proxy,
        features: picket_router::features(Default::default()),
        chain_hash: ChainHash::using_genesis_block_const(network),
        limits: Limits::default(),
        shard_of: Arc::new(|_| 0),
    };
    let prepared = picket_transport::endpoints(options, 1)?.remove(0);
    prepared.open(gate, None).with_context(|| format!("cannot listen on {listen}"))
}

/// BOLT 1 has a peer fail a channel on `error`, and BOLT 2 on a next commitment number of zero.
/// Implementations differ in which they act on, so both are sent.
fn request(id: ChannelId, keys: &Keys) -> [Vec<u8>; 2] {
    let reestablish = ChannelReestablish {
        channel_id: id.into(),
        next_local_commitment_number: 0,
        next_remote_commitment_number: 0,
        your_last_per_commitment_secret: [0; 32],
        my_current_per_commitment_point: keys.node_id().key(),
        next_funding: None,
        my_current_funding_locked: None,
    };
    [encode(&reestablish), error(id, "this node has lost its state; please close the channel")]
}

fn serve(
    mut endpoint: Endpoint,
    list: &ChannelList,
    keys: &Keys,
    inbox: Receiver<Vec<ChannelKey>>,
    outbox: Sender<ChannelKey>,
) -> ! {
    let mut subjects = HashMap::new();
    let listed = list.channels.keys().flat_map(|key| list.peers(*key));
    let mut peers: HashMap<PublicKey, Turns> =
        listed.map(|peer| (peer.key(), Turns::default())).collect();
    let (mut events, mut connected) = (Vec::new(), HashMap::new());
    let addresses = |peer: PublicKey| list.addresses.get(&peer.into()).cloned().unwrap_or_default();
    loop {
        if let Some(wanted) = inbox.try_iter().last() {
            let mut requests = HashMap::<_, Requests>::new();
            for key in wanted {
                let id = list.channels[&key].terms.id;
                let may_be_ours = list.may_be_funded_by(key, Side::Local);
                let funder = if may_be_ours { Side::Local } else { Side::Remote };
                for peer in list.peers(key) {
                    requests.entry(peer.key()).or_default().add(id, funder, keys);
                    let [reestablish, _] = request(id, keys);
                    subjects.insert((peer.key(), reestablish), key);
                }
            }
            for (peer, turns) in &mut peers {
                let was_idle = turns.requests.is_empty();
                turns.renew(requests.remove(peer).unwrap_or_default());
                if was_idle && !turns.requests.is_empty() {
                    endpoint.keep_connected(*peer, addresses(*peer));
                }
            }
            for (&conn, peer) in &connected {
                if peers[peer].is_ignored(Instant::now()) {
                    endpoint.close(conn);
                }
            }
        }
        endpoint.poll(PAUSE / 4, true, &mut events);
        for event in events.drain(..) {
            match event {
                Event::Connected { conn, peer, .. } => match peers.get_mut(&peer) {
                    Some(turns) => {
                        turns.connected();
                        connected.insert(conn, peer);
                    }
                    None => {
                        tracing::warn!(%peer, "a peer that is not listed connected; is there a newer list?")
                    }
                },
                Event::Disconnected { conn, .. } => {
                    if let Some(peer) = connected.remove(&conn)
                        && peers.get_mut(&peer).is_some_and(Turns::hung_up)
                    {
                        endpoint.forget(&peer);
                        endpoint.keep_connected(peer, addresses(peer));
                    }
                }
                _ => {}
            }
        }
        let now = Instant::now();
        for (&conn, peer) in &connected {
            if let Some(message) = peers.get_mut(peer).and_then(|turns| turns.next(now)) {
                subjects.get(&(*peer, message.clone())).map(|key| outbox.send(*key));
                endpoint.send(conn, Held::new(Position::default(), message));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_listens_and_dials_at_an_address_that_this_machine_has() {
        let (folder, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [203, 0, 113, n].into()));
        let args = picket_config::init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        let [lost, ..] = picket_config::init::write(&args).unwrap();
        assert_eq!(address(None, &lost).unwrap().to_string(), "0.0.0.0:9735");
        assert!(address(Some((hosts[0], 9735).into()), &lost).is_err());
        let here = ([127, 0, 0, 1], 1).into();
        assert_eq!(address(Some(here), &lost).unwrap(), here);
    }

    #[test]
    fn an_address_that_can_only_be_bound_is_not_this_machines() {
        let in_a_network_of_its_own = || {
            nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).ok()?;
            std::fs::write("/proc/sys/net/ipv4/ip_nonlocal_bind", "1").ok()?;
            Some(is_here(&([203, 0, 113, 1], 9735).into()))
        };
        match thread::spawn(in_a_network_of_its_own).join().unwrap() {
            Some(is_here) => assert!(!is_here),
            None => println!("NOT RUN: it needs a network namespace"),
        }
    }

    #[test]
    fn a_peer_that_hangs_up_at_each_request_gets_them_all_without_growing_waits() {
        let [ours, theirs] = [1, 2].map(|seed| Keys::from_seed(&[seed; 32]));
        let ip = Ipv4Addr::from(0x7f06_0000 | std::process::id() & 0xffff);
        let ([here, there], (gate, _keeper)) =
            ([0, 19735].map(|port| SocketAddr::from((ip, port))), Gate::detached());
        let mut peer = open(&theirs, Network::Regtest, (there, None), gate.clone()).unwrap();
        let mut list = ChannelList::default();
        for vout in 0..17 {
            let (key, funding) =
                (ChannelKey(vout.into()), bitcoin::OutPoint { vout, ..Default::default() });
            list.channels.insert(key, crate::tests::listed(key, funding));
        }
        list.addresses.insert(theirs.node_id(), vec![there.into()]);
        let asker = start(&list, &ours, Network::Regtest, (here, None), gate).unwrap();
        asker.wanted.send(list.channels.keys().copied().collect()).unwrap();

        let (mut requests, mut events, began) = (0, Vec::new(), Instant::now());
        while requests < 2 * 17 {
            assert!(began.elapsed() < Duration::from_secs(60), "{requests} requests have come");
            peer.poll(PAUSE, true, &mut events);
            for event in events.drain(..) {
                if let Event::Message { conn, .. } = event {
                    requests += 1;
                    peer.close(conn);
                }
            }
        }
        let asked = std::collections::BTreeSet::from_iter(asker.asked.try_iter());
        assert!(asked.iter().eq(list.channels.keys()), "{asked:?}");
    }

    #[test]
    fn each_request_goes_alone_and_a_hang_up_does_not_start_the_list_again() {
        let mut turns = Turns { requests: [vec![1], vec![2]].into(), ..Turns::default() };
        let now = Instant::now();
        assert_eq!([now, now].map(|now| turns.next(now)), [Some(vec![1]), None]);
        turns.connected();
        let asked = [0, 0, 1, 2].map(|pauses| turns.next(now + pauses * PAUSE));
        assert_eq!(asked, [Some(vec![2]), None, Some(vec![1]), None]);
    }

    #[test]
    fn an_error_for_a_channel_that_we_funded_waits_for_a_connection_that_outlives_the_rest() {
        let (keys, ids) = (Keys::from_seed(&[1; 32]), [1, 2].map(|id| ChannelId([id; 32])));
        let (mut requests, mut turns, now) =
            (Requests::default(), Turns::default(), Instant::now());
        ids.iter().for_each(|id| requests.add(*id, Side::Local, &keys));
        turns.renew(requests);
        let errors = ids.map(|id| request(id, &keys)[1].clone());
        let mut errors_within = |seconds: u32| {
            turns.connected();
            let sent = (0..seconds).filter_map(|second| turns.next(now + second * PAUSE));
            sent.filter(|message| errors.contains(message)).count()
        };
        assert_eq!([1, 1, 2, 3, 10, 30].map(&mut errors_within), [0, 0, 0, 0, 0, 2]);
    }

    #[test]
    fn a_peer_that_ignores_what_is_still_wanted_is_dialled_and_asked_again() {
        let (mut turns, now) = (Turns::default(), Instant::now());
        turns.renew(Requests { safe: vec![vec![1]], ..Requests::default() });
        assert_eq!(turns.next(now), Some(vec![1]));
        turns.renew(Requests { safe: vec![vec![1]], ..Requests::default() });
        let later = now + PAUSE + PATIENCE;
        assert_eq!([now + PAUSE, later].map(|at| turns.is_ignored(at)), [false, true]);
        turns.connected();
        assert_eq!(turns.next(later), Some(vec![1]));
        turns.renew(Requests::default());
        assert!(!turns.is_ignored(later + 2 * PATIENCE));
    }
}
