//! A hub on a log in memory, a chain and a swarm, all in this process.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_hub::{Hub, Journal, Settings, Standby};
use picket_log::{Gate, Gatekeeper, Position, Replica};
use picket_peers::*;
use picket_simchain::{Args, Client, Server};

pub const PATIENCE: Duration = Duration::from_secs(50);
pub const POLICY: Policy = Policy { base_msat: 1_000, ppm: 100, expiry_delta: 80 };
pub const CAPACITY_SAT: u64 = 10_000_000;
pub const HALF_MSAT: u64 = CAPACITY_SAT * 500;
const SEED: [u8; 32] = [7; 32];

/// Commits at once, and wants a checkpoint every 50 records.
struct Memory {
    gate: Gate,
    keeper: Mutex<Gatekeeper>,
    records: Mutex<Vec<Vec<u8>>>,
    appended: AtomicU64,
}

impl Journal for Memory {
    type Mark = usize;

    fn commit(&self, record: &[u8]) -> Position {
        self.records.lock().push(record.to_vec());
        let position = Position(self.appended.fetch_add(1, Relaxed) + 1);
        self.keeper.lock().commit(position);
        position
    }

    fn gate(&self) -> Gate {
        self.gate.clone()
    }

    fn is_congested(&self) -> bool {
        false
    }

    fn wants_checkpoint(&self) -> bool {
        self.records.lock().len() > 50
    }

    fn begin_checkpoint(&self) -> usize {
        self.records.lock().len()
    }

    fn finish_checkpoint(&self, mark: usize, _: u64) {
        self.records.lock().drain(..mark);
    }
}

/// One running hub.
pub struct Instance {
    log: Arc<Memory>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Instance {
    /// Everything committed so far, from the last checkpoint.
    pub fn records(&self) -> Vec<Vec<u8>> {
        self.log.records.lock().clone()
    }

    /// A peer announces itself as its channel opens, and a successor can dial only what was logged.
    pub fn await_announcements(&self, peers: usize) {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut standby = Standby::new(&SEED);
            self.records().iter().for_each(|record| standby.apply(record).unwrap());
            if standby.announced_peers() == peers {
                return;
            }
            assert!(Instant::now() < deadline, "a peer did not announce itself");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Shuts its gate and leaves its connections open, as a lost host does.
    pub fn silence(&self) {
        self.log.keeper.lock().park();
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

pub struct Lab {
    pub swarm: Swarm,
    pub chain: Client,
    pub seen: Vec<Observation>,
    pub hosts: [SocketAddr; 2],
    observations: Receiver<Observation>,
    payments: u64,
    _server: Server,
}

impl Lab {
    /// Peer `i` has channel `i`, with half on each side.
    pub fn start(peers: Vec<PeerSpec>) -> (Self, Instance) {
        Self::start_with(peers, |_| {})
    }

    pub fn start_with(peers: Vec<PeerSpec>, adjust: impl FnOnce(&mut Options)) -> (Self, Instance) {
        let [a, b] = [rand::random_range(1..255), rand::random()];
        let address = |last| Ipv4Addr::new(127, a, b, last);
        let server =
            Server::start(Args { listen: vec![(address(1), 0).into()], block_ms: 50 }).unwrap();
        let hosts = [2, 3].map(|last| SocketAddr::from((address(last), 9735)));
        let node_id = picket_channel::Keys::from_seed(&SEED).node_id().key();
        let mut options =
            Options::new(node_id, hosts.to_vec(), Addressing::AddressEach { first: address(10) });
        options.threads = 2;
        adjust(&mut options);

        let spec = |peer| ChannelSpec {
            peer: PeerIndex(peer),
            capacity_sat: CAPACITY_SAT,
            push_msat: HALF_MSAT,
            announced: false,
        };
        let channels: Vec<_> = (0..peers.len()).map(spec).collect();
        let (swarm, observations) = Swarm::start(options, peers, server.client()).unwrap();
        let lab = Self {
            swarm,
            chain: server.client(),
            seen: Vec::new(),
            hosts,
            observations,
            payments: 0,
            _server: server,
        };
        let hub = lab.start_hub(0, Vec::new());
        lab.swarm.open_channels(&channels, PATIENCE).unwrap();

        (lab, hub)
    }

    pub fn start_hub(&self, host: usize, records: Vec<Vec<u8>>) -> Instance {
        let mut standby = Standby::new(&SEED);
        records.iter().for_each(|record| standby.apply(record).unwrap());
        let (gate, keeper) = Gate::detached();
        let log = Arc::new(Memory {
            gate,
            keeper: keeper.into(),
            records: records.into(),
            appended: 0.into(),
        });
        let settings =
            Settings { listen: self.hosts[host], policy: POLICY, chain: self.chain.clone() };
        let hub = Hub::take_over(standby, settings, log.clone()).unwrap();
        let stop = Arc::new(AtomicBool::new(false));
        let stopping = stop.clone();
        Instance {
            log,
            stop,
            thread: Some(std::thread::spawn(move || hub.run(&stopping).unwrap())),
        }
    }

    pub fn pay(&mut self, from: usize, to: usize, adjust: impl FnOnce(&mut Payment)) -> PaymentId {
        self.payments += 1;
        let mut payment =
            Payment::new(PaymentId(self.payments), ChannelIndex(from), ChannelIndex(to), 5_000_000);
        adjust(&mut payment);
        self.swarm.pay(payment);
        payment.id
    }

    /// The first observation, past or future, that `pick` takes.
    pub fn wait<T>(&mut self, pick: impl Fn(&Observation) -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        let mut found = self.seen.iter().find_map(&pick);
        while found.is_none() {
            let next = self.observations.recv_timeout(deadline - Instant::now());
            let next =
                next.unwrap_or_else(|_| panic!("it did not happen: {:#?}", self.swarm.channels()));
            found = pick(&next);
            self.seen.push(next);
        }
        found.unwrap()
    }

    /// When a payment took a step.
    pub fn step(&mut self, id: PaymentId, is_it: impl Fn(&Step) -> bool) -> Instant {
        self.wait(|seen| {
            matches!(&seen.event, Event::Payment(of, step) if *of == id && is_it(step))
                .then_some(seen.at)
        })
    }

    pub fn outcome(&mut self, id: PaymentId) -> Outcome {
        self.wait(|seen| match seen.event {
            Event::Payment(of, Step::Ended(outcome)) if of == id => Some(outcome),
            _ => None,
        })
    }

    pub fn until(&self, holds: impl Fn(&[ChannelReport]) -> bool) -> Vec<ChannelReport> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let channels = self.swarm.channels();
            if holds(&channels) {
                return channels;
            }
            assert!(Instant::now() < deadline, "it never held: {channels:#?}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// The peers' balances, once nothing is pending.
    pub fn balances(&self) -> Vec<u64> {
        let idle = self
            .until(|channels| channels.iter().all(|channel| channel.peer_balance_msat.is_some()));
        idle.iter().filter_map(|channel| channel.peer_balance_msat).collect()
    }
}

pub fn plain(peers: usize) -> Vec<PeerSpec> {
    vec![PeerSpec::default(); peers]
}
