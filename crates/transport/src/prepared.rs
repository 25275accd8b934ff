//! The work that a standby does before it has an epoch, so that a takeover need not.

use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use mio::{Poll, Waker};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::RwLock;
use picket_log::Gate;

use crate::connection::Connection;
use crate::control::Offer;
use crate::endpoint::WAKER;
use crate::floating::Floating;
use crate::names::Resolver;
use crate::noise::KeyPair;
use crate::{Endpoint, Options};

/// Ephemeral keys held ready. Every start pays for all of them, so a node with more peers than
/// this makes the rest as it shakes hands.
const SPARE_KEYS: usize = 4_096;
/// Restocking waits until a takeover no longer needs every core.
const RESTOCK_AFTER: Duration = Duration::from_secs(2);
/// Descriptors left for the store, the chain, history and the API.
const RESERVED_FILES: usize = 512;
/// The descriptor table is grown up to this size ahead of a takeover.
const GROWN_FILES: usize = 65_536;
/// So many descriptors at its end count as the highest.
const HIGHEST_FILES: usize = 16;

/// An endpoint that has no socket yet and sends nothing.
pub struct Prepared {
    pub(crate) index: usize,
    pub(crate) poll: Poll,
    pub(crate) arrivals: Receiver<Box<Connection>>,
    pub(crate) shared: Arc<Shared>,
}

/// What all of an instance's endpoints have in common.
pub(crate) struct Shared {
    pub options: Options,
    pub identity: KeyPair,
    pub offer: RwLock<Offer>,
    pub workers: Vec<Worker>,
    /// Descriptors that peers may use.
    pub sockets: usize,
    pub kept_peers: AtomicUsize,
    pub resolver: Resolver,
    spare_keys: Receiver<KeyPair>,
}

/// How to pass a worker a connection that turned out to be from one of its peers.
pub(crate) struct Worker {
    /// Boxed, since a bounded channel takes the memory for all its places at once.
    pub arrivals: Sender<Box<Connection>>,
    pub waker: Arc<Waker>,
    /// How many connections it has.
    pub sockets: AtomicUsize,
    /// About how many peers it has at each entry.
    pub entered: [AtomicUsize; picket_entry::HOSTS],
}

/// Prepares one endpoint for each of `workers` threads, in the order of `options.shard_of`.
pub fn endpoints(options: Options, workers: usize) -> io::Result<Vec<Prepared>> {
    let mut handles = Vec::new();
    let mut parts = Vec::new();
    for _ in 0..workers {
        let poll = Poll::new()?;
        let (arrivals, receiver) = bounded(options.limits.handshakes);
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        handles.push(Worker {
            arrivals,
            waker,
            sockets: AtomicUsize::new(0),
            entered: Default::default(),
        });
        parts.push((poll, receiver));
    }

    grow_descriptor_table()?;
    let shared = Arc::new(Shared {
        identity: KeyPair::new(options.node_secret),
        offer: Offer::new(options.features.clone(), options.chain_hash).into(),
        workers: handles,
        sockets: open_files()?.saturating_sub(RESERVED_FILES),
        kept_peers: AtomicUsize::new(0),
        resolver: Resolver::new(),
        spare_keys: keep_keys_ready()?,
        options,
    });
    let prepare =
        |(index, (poll, arrivals))| Prepared { index, poll, arrivals, shared: shared.clone() };
    Ok(parts.into_iter().enumerate().map(prepare).collect())
}

impl Prepared {
    /// The same waker as [`Endpoint::waker`], for wiring workers together ahead of time.
    pub fn waker(&self) -> Arc<Waker> {
        self.shared.workers[self.index].waker.clone()
    }

    /// Starts listening, under the epoch that `gate` belongs to. Fails if another program has the
    /// port.
    pub fn open(self, gate: Gate, floating: Option<Floating>) -> io::Result<Endpoint> {
        Endpoint::open(self, gate, floating)
    }
}

impl Shared {
    /// Workers that ask at the same moment may each take the last one.
    pub fn has_spare_socket(&self) -> bool {
        self.sockets_in_use() < self.sockets
    }

    pub fn is_short_of_sockets(&self) -> bool {
        self.sockets_in_use() >= self.sockets - self.sockets / 16
    }

    fn sockets_in_use(&self) -> usize {
        let of = |worker: &Worker| worker.sockets.load(Ordering::Relaxed) + worker.arrivals.len();
        self.workers.iter().map(of).sum::<usize>() + self.resolver.pending()
    }

    pub fn ephemeral_key(&self) -> KeyPair {
        self.spare_keys.try_recv().unwrap_or_else(|_| KeyPair::random())
    }
}

/// The thread ends with the last endpoint.
fn keep_keys_ready() -> io::Result<Receiver<KeyPair>> {
    let (supply, keys) = bounded(SPARE_KEYS);
    std::thread::Builder::new().name("handshake-keys".into()).spawn(move || {
        while supply.send(KeyPair::random()).is_ok() {
            if supply.is_full() {
                // This returns when a key is taken, which may be the start of a takeover.
                _ = supply.send(KeyPair::random());
                std::thread::sleep(RESTOCK_AFTER);
            }
        }
    })?;
    Ok(keys)
}

/// Linux doubles a process's descriptor table on demand, and each doubling stops every thread that
/// opens a socket for an RCU grace period. Asking once for a high descriptor pays for all of them.
fn grow_descriptor_table() -> io::Result<()> {
    highest_copy(std::fs::File::open("/dev/null")?).map(drop)
}

/// A copy of `file` at a descriptor above any that a socket will have.
pub(crate) fn highest_copy(file: impl AsFd) -> io::Result<OwnedFd> {
    let least = open_files()?.min(GROWN_FILES).saturating_sub(HIGHEST_FILES);
    let copy = fcntl(file, FcntlArg::F_DUPFD_CLOEXEC(least.try_into().expect("it is capped")))?;
    // SAFETY: `fcntl` has just made this descriptor, and nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(copy) })
}

fn open_files() -> io::Result<usize> {
    Ok(usize::try_from(getrlimit(Resource::RLIMIT_NOFILE)?.0).unwrap_or(usize::MAX))
}
