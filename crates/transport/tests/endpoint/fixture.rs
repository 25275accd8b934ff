//! A node whose workers run on threads, and a peer that a test drives by hand.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use crossbeam_channel::{Receiver, Sender, TryRecvError, bounded, unbounded};
use lightning::types::features::InitFeatures;
use parking_lot::Mutex;
use picket_log::{Gate, Gatekeeper, Held, Position};
use picket_transport::floating::{Bequest, Floating, Note, RouteLog};
use picket_transport::noise::{Initiator, KeyPair, Responder, Session};
use picket_transport::{ConnId, Endpoint, Event, Limits, Options, Prepared, Waker, endpoints};

use crate::hosts::MemoryLog;

/// How long a test waits for something that must happen.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// How long a test watches for something that must not.
pub const QUIET: Duration = Duration::from_millis(200);

pub const EMPTY_INIT: [u8; 6] = [0, 16, 0, 0, 0, 0];
pub const NOTE: [u8; 4] = [0x80, 0x01, b'h', b'i'];
/// A message that takes a worker longer than any turn.
pub const COSTLY: [u8; 2] = [0x80, 0x03];

type Task = Box<dyn FnOnce(&mut Endpoint, &mut bool) + Send>;

pub struct Node {
    pub id: PublicKey,
    pub address: SocketAddr,
    pub keeper: Gatekeeper,
    pub events: Receiver<Event>,
    pub floating: Option<Floating>,
    /// What the workers bequeath with each stream. With `None` they withdraw it.
    pub notes: Arc<Mutex<Option<Vec<Note>>>>,
    workers: Vec<(Sender<Task>, Arc<Waker>, JoinHandle<()>)>,
}

pub fn loopback() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

pub fn listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind((loopback(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !done() {
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn shard_of(peer: &PublicKey, workers: usize) -> usize {
    usize::from(peer.serialize()[32]) % workers
}

pub fn options(workers: usize, limits: Limits) -> Options {
    Options {
        node_secret: SecretKey::from_slice(&rand::random::<[u8; 32]>()).unwrap(),
        listen: (loopback(), 9735).into(),
        proxy: None,
        features: InitFeatures::empty(),
        chain_hash: ChainHash::REGTEST,
        // A busy machine must not time out a handshake that a test holds open.
        limits: Limits { handshake_timeout: limits.handshake_timeout * 4, ..limits },
        shard_of: Arc::new(move |peer| shard_of(peer, workers)),
    }
}

impl Node {
    pub fn start() -> Self {
        Self::with(2, Limits::default())
    }

    pub fn with(workers: usize, limits: Limits) -> Self {
        Self::open(options(workers, limits), workers, Gate::detached().1, None)
    }

    pub fn open(
        options: Options,
        workers: usize,
        keeper: Gatekeeper,
        floating: Option<Floating>,
    ) -> Self {
        Self::logging(options, workers, keeper, floating, None)
    }

    /// Its workers put their turns in the log of `streams`, if there is one.
    pub fn logging(
        options: Options,
        workers: usize,
        keeper: Gatekeeper,
        floating: Option<Floating>,
        streams: Option<MemoryLog>,
    ) -> Self {
        let notes = Arc::new(Mutex::new(Some(Vec::new())));
        let (id, address) = (KeyPair::new(options.node_secret).public(), options.listen);
        let (report, events) = unbounded();
        let open = |each: Prepared| each.open(keeper.gate(), floating.clone()).unwrap();
        let opened: Vec<_> = endpoints(options, workers).unwrap().into_iter().map(open).collect();
        let start = |endpoint: Endpoint| {
            let (tasks, inbox) = unbounded();
            let (waker, report) = (endpoint.waker(), report.clone());
            let turns =
                streams.clone().map(|log| Turns { log, notes: notes.clone(), logged: Position(0) });
            (tasks, waker, std::thread::spawn(move || work(endpoint, &inbox, &report, turns)))
        };
        let workers = opened.into_iter().map(start).collect();
        Self { id, address, keeper, events, floating, notes, workers }
    }

    /// Has the worker that owns `peer` run `task`, which may also turn its reading off.
    pub fn post(&self, peer: &PublicKey, task: Task) {
        let (tasks, waker, _) = &self.workers[shard_of(peer, self.workers.len())];
        tasks.send(task).unwrap();
        waker.wake().unwrap();
    }

    pub fn on(&self, peer: &PublicKey, task: impl FnOnce(&mut Endpoint) + Send + 'static) {
        let (done, wait) = bounded::<()>(0);
        let task = move |endpoint: &mut Endpoint, _: &mut bool| {
            task(endpoint);
            drop(done);
        };
        self.post(peer, Box::new(task));
        _ = wait.recv();
    }

    pub fn keep(&self, peer: PublicKey, addresses: &[SocketAddr]) {
        let addresses = addresses.to_vec();
        self.on(&peer, move |endpoint| endpoint.keep_connected(peer, addresses));
    }

    pub fn send(&self, peer: &Peer, conn: ConnId, position: u64, message: &[u8]) {
        let mut message = message.to_vec();
        self.on(&peer.id, move |endpoint| {
            if !endpoint.place(conn, &mut message) {
                endpoint.send(conn, Held::new(Position(position), message));
            }
        });
    }

    /// Queues `count` messages of 60,000 bytes at once.
    pub fn send_bulk(&self, peer: &Peer, conn: ConnId, count: usize) {
        let bulk = (0..count).map(|_| Held::new(Position(0), vec![0x81; 60_000]));
        self.on(&peer.id, move |endpoint| bulk.for_each(|held| endpoint.send(conn, held)));
    }

    pub fn next(&self) -> Event {
        self.events.recv_timeout(PATIENCE).expect("an event")
    }

    pub fn expect_connected(&self) -> ConnId {
        match self.next() {
            Event::Connected { conn, .. } => conn,
            other => panic!("expected a connection, got {other:?}"),
        }
    }

    pub fn expect_note(&self, peer: &Peer, conn: ConnId) {
        assert_eq!(self.next(), Event::Message { conn, peer: peer.id, bytes: NOTE.to_vec() });
    }

    pub fn expect_disconnected(&self, peer: &Peer, conn: ConnId, by_us: bool) {
        assert_eq!(self.next(), Event::Disconnected { conn, peer: peer.id, by_us });
    }

    pub fn expect_nothing(&self) {
        assert_eq!(self.events.recv_timeout(QUIET).ok(), None);
    }

    /// A new peer that has dialled and exchanged `init`.
    pub fn connect(&self) -> (Peer, ConnId) {
        self.connect_as(&KeyPair::random())
    }

    pub fn connect_as(&self, key: &KeyPair) -> (Peer, ConnId) {
        (Peer::dial(self, key).greet(), self.expect_connected())
    }

    pub fn connect_kept(&self) -> (Peer, ConnId) {
        let key = KeyPair::random();
        self.keep(key.public(), &[]);
        self.connect_as(&key)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        for (tasks, waker, thread) in self.workers.drain(..) {
            drop(tasks);
            waker.wake().unwrap();
            assert!(thread.join().is_ok() || std::thread::panicking(), "a worker panicked");
        }
    }
}

/// A successor can make those again that are filled with 1 or 2.
pub fn add_htlc(fill: u8) -> Vec<u8> {
    [&[0, 128][..], &[0; 40], &[fill; 1_410]].concat()
}

/// A worker's part in logging streams.
struct Turns {
    log: MemoryLog,
    notes: Arc<Mutex<Option<Vec<Note>>>>,
    logged: Position,
}

impl Turns {
    fn finish(&mut self, endpoint: &mut Endpoint) {
        endpoint.begin_streams();
        let advances = endpoint.advance(|peer| {
            Some(Bequest { memo: peer.serialize().to_vec(), notes: self.notes.lock().clone()? })
        });
        if let Some(record) = advances.encode() {
            self.logged = advances.log(|| self.log.append(&record));
        }
        endpoint.release(self.logged);
    }
}

fn work_for(span: Duration) {
    let worked = || Duration::from(nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let until = worked() + span;
    while worked() < until {}
}

fn work(
    mut endpoint: Endpoint,
    tasks: &Receiver<Task>,
    report: &Sender<Event>,
    mut turns: Option<Turns>,
) {
    let (mut events, mut read) = (Vec::new(), true);
    assert!(turns.is_none() || endpoint.log_streams());
    endpoint.resume(|_| [1, 2].map(add_htlc).into(), &mut events);
    events.drain(..).for_each(|event| drop(report.send(event)));
    loop {
        match tasks.try_recv() {
            Ok(task) => task(&mut endpoint, &mut read),
            Err(TryRecvError::Disconnected) => return,
            Err(TryRecvError::Empty) => {
                endpoint.wait(PATIENCE, read);
                endpoint.serve(read, |_, event| {
                    if matches!(&event, Event::Message { bytes, .. } if *bytes == COSTLY) {
                        work_for(Duration::from_millis(25));
                    }
                    events.push(event);
                });
            }
        }
        events.drain(..).for_each(|event| drop(report.send(event)));
        turns.iter_mut().for_each(|turns| turns.finish(&mut endpoint));
        endpoint.rest(|peer| Some(peer.serialize().to_vec()));
    }
}

pub struct Peer {
    pub id: PublicKey,
    pub stream: TcpStream,
    session: Session,
}

pub fn read_act<const N: usize>(stream: &mut TcpStream) -> [u8; N] {
    let mut act = [0; N];
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.read_exact(&mut act).unwrap();
    act
}

pub fn expect_silence(stream: &TcpStream) {
    stream.set_read_timeout(Some(QUIET)).unwrap();
    assert_eq!(stream.peek(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
}

/// Reads to the end of the stream, which must come.
pub fn expect_end(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    if let Err(error) = io::copy(&mut stream, &mut io::sink()) {
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
}

impl Peer {
    /// Dials and completes the handshake, without `init`.
    pub fn dial(node: &Node, key: &KeyPair) -> Self {
        Self::initiate(TcpStream::connect(node.address).unwrap(), node.id, key)
    }

    pub fn initiate(mut stream: TcpStream, node: PublicKey, key: &KeyPair) -> Self {
        let (initiator, act_one) = Initiator::start(&node, KeyPair::random());
        stream.set_nodelay(true).unwrap();
        stream.write_all(&act_one).unwrap();
        let (session, act_three) = initiator.finish(key, &read_act(&mut stream)).unwrap();
        stream.write_all(&act_three).unwrap();
        Self { id: key.public(), stream, session }
    }

    /// Answers one dial and completes the handshake, without `init`.
    pub fn accept(listener: &TcpListener, key: &KeyPair) -> Self {
        let (mut stream, _) = listener.accept().unwrap();
        let act_one = read_act(&mut stream);
        let (responder, act_two) = Responder::start(key, KeyPair::random(), &act_one).unwrap();
        stream.write_all(&act_two).unwrap();
        let (session, _) = responder.finish(&read_act(&mut stream)).unwrap();
        Self { id: key.public(), stream, session }
    }

    pub fn greet(mut self) -> Self {
        assert_eq!(self.receive().unwrap()[..2], EMPTY_INIT[..2]);
        self.send(&EMPTY_INIT).unwrap();
        self
    }

    pub fn frame(&mut self, message: &[u8]) -> Vec<u8> {
        let mut frame = Vec::new();
        self.session.encryptor.encrypt(message, &mut frame).unwrap();
        frame
    }

    pub fn send(&mut self, message: &[u8]) -> io::Result<()> {
        let frame = self.frame(message);
        self.stream.write_all(&frame)
    }

    pub fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut buffer = [0; 4096];
        loop {
            let length = self.stream.peek(&mut buffer)?;
            let mut input = &buffer[..length];
            let message = self.session.decryptor.decrypt(&mut input).unwrap();
            let used = length - input.len();
            self.stream.read_exact(&mut buffer[..used.max(1)])?;
            if let Some(message) = message {
                return Ok(message);
            }
        }
    }
}
