//! One thread, and the peers that live on it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use bitcoin::block::Header;
use lightning::chain::BestBlock;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use socket2::Socket;

use crate::chain::{Advance, Block};
use crate::ldk::{Watch, take_shortcuts};
use crate::peer::{Peer, Timer};
use crate::shared::{NO_ROOM, Shared};
use crate::timers::{Lane, Timers};
use crate::{Addressing, Payment, PeerIndex, PeerSpec, net};

pub(crate) const WAKER: Token = Token(usize::MAX);
const WILDCARD_LISTENER: Token = Token(usize::MAX - 1);

const ROOM_CHECK: Duration = Duration::from_millis(2);
/// Connecting peers get at least this long between two looks at the sockets.
const SHORTEST_TURN: Duration = Duration::from_micros(250);

pub(crate) type Command = Box<dyn FnOnce(&mut Shard) + Send>;

/// What a shard offers to its peers.
pub(crate) struct Context {
    pub shared: Arc<Shared>,
    pub watches: RefCell<HashMap<Watch, PeerIndex>>,
    /// The newest block since the swarm started, and its height.
    pub tip: Cell<Option<(Header, u32)>>,
    registry: Registry,
    timers: RefCell<Timers<(PeerIndex, Timer)>>,
}

impl Context {
    pub fn set_timer(&self, at: Instant, peer: PeerIndex, timer: Timer) {
        self.timers.borrow_mut().set(timer.lane(), at, (peer, timer));
    }

    /// A peer numbers its connections from 1. Its own listener is 0.
    pub fn register(&self, socket: &Socket, peer: PeerIndex, serial: u32) -> io::Result<()> {
        let token = Token(peer.0 << 32 | serial as usize);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), token, interest)
    }
}

pub(crate) struct Shard {
    poll: Poll,
    context: Rc<Context>,
    wildcard: Option<Socket>,
    callers_wait: bool,
    /// The peer whose LDK has been given payments, and not been asked for its output yet.
    paying: Option<PeerIndex>,
    pub peers: BTreeMap<PeerIndex, Peer>,
    pub stopped: bool,
}

impl Shard {
    pub fn new(
        poll: Poll,
        shared: Arc<Shared>,
        specs: Vec<(PeerIndex, PeerSpec)>,
        tip: BestBlock,
    ) -> io::Result<Self> {
        take_shortcuts();
        let context = Rc::new(Context {
            shared,
            watches: RefCell::default(),
            tip: Cell::new(None),
            registry: poll.registry().try_clone()?,
            timers: RefCell::new(Timers::new()),
        });
        let (wildcard, port) = match context.shared.options.addressing {
            Addressing::AddressEach { .. } => {
                let (socket, port) = net::listen(Ipv4Addr::UNSPECIFIED)?;
                let source = &mut SourceFd(&socket.as_raw_fd());
                poll.registry().register(source, WILDCARD_LISTENER, Interest::READABLE)?;
                (Some(socket), Some(port))
            }
            Addressing::PortEach { .. } => (None, None),
        };
        let peer = |(index, spec)| Ok((index, Peer::new(context.clone(), index, spec, port, tip)?));
        let peers = specs.into_iter().map(peer).collect::<io::Result<_>>()?;
        Ok(Self {
            poll,
            context,
            wildcard,
            callers_wait: false,
            paying: None,
            peers,
            stopped: false,
        })
    }

    pub fn run(mut self, commands: &Receiver<Command>) {
        let mut events = Events::with_capacity(1_024);
        while !self.stopped {
            self.sleep();
            if self.poll.poll(&mut events, Some(Duration::ZERO)).is_err() {
                continue;
            }
            for event in &events {
                self.obey(commands);
                match event.token() {
                    WAKER => {}
                    WILDCARD_LISTENER => self.callers_wait = true,
                    Token(token) => {
                        self.with(PeerIndex(token >> 32), |peer| peer.socket_ready(token as u32))
                    }
                }
            }
            self.accept();
            let now = Instant::now();
            while self.fire(Lane::Ordinary, now, commands) {}
            // An equal share, so that neither lane can starve the other.
            let turn_ends = Instant::now() + now.elapsed().max(SHORTEST_TURN);
            while self.fire(Lane::Connecting, now, commands) && Instant::now() < turn_ends {}
        }
    }

    /// Fires a lane's first timer, and says whether it was due.
    fn fire(&mut self, lane: Lane, now: Instant, commands: &Receiver<Command>) -> bool {
        let due = self.context.timers.borrow_mut().take_due(lane, now);
        let Some((peer, timer)) = due else { return false };
        self.with(peer, |peer| peer.timer_fired(timer));
        self.obey(commands);
        true
    }

    /// Commands go ahead of sockets and timers, so that payments start on time in a busy round.
    fn obey(&mut self, commands: &Receiver<Command>) {
        commands.try_iter().for_each(|command| command(self));
        self.finish_paying();
    }

    /// LDK walks all of a peer's channels to collect its output, so payments in a row share a walk.
    pub fn pay(&mut self, payer: PeerIndex, payment: Payment, now: Instant) {
        if self.paying != Some(payer) {
            self.finish_paying();
        }
        self.peer(payer).pay(payment, now);
        self.paying = Some(payer);
    }

    fn finish_paying(&mut self) {
        if let Some(payer) = self.paying.take() {
            self.peer(payer).catch_up();
        }
    }

    fn peer(&mut self, peer: PeerIndex) -> &mut Peer {
        self.peers.get_mut(&peer).expect("a shard is asked only about its own peers")
    }

    /// Waits for a socket, a command or a timer. `epoll_wait` would round up to a millisecond.
    fn sleep(&self) {
        let next = self.context.timers.borrow().next_due();
        let wait = next.map_or(Duration::from_secs(60), |at| at.duration_since(Instant::now()));
        let wait = if self.callers_wait { wait.min(ROOM_CHECK) } else { wait };
        let timeout =
            libc::timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos().into() };
        let mut epoll =
            libc::pollfd { fd: self.poll.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: both pointers are to locals that outlive the call, and one descriptor is given.
        unsafe { libc::ppoll(&mut epoll, 1, &timeout, std::ptr::null()) };
    }

    /// Acts on a peer, and then lets it do all that follows.
    pub fn with<T>(&mut self, peer: PeerIndex, act: impl FnOnce(&mut Peer) -> T) -> T {
        self.finish_paying();
        let peer = self.peer(peer);
        let result = act(peer);
        peer.catch_up();
        result
    }

    fn accept(&mut self) {
        let Addressing::AddressEach { first } = self.context.shared.options.addressing else {
            return;
        };
        while self.callers_wait && !self.context.shared.has_more_sockets_than(NO_ROOM) {
            let Some(Ok((socket, from))) = self.wildcard.as_ref().map(accept) else {
                self.callers_wait = false;
                return;
            };
            let local = socket.local_addr().ok().and_then(|local| local.as_socket_ipv4());
            let index = local.map(|local| local.ip().to_bits().wrapping_sub(first.to_bits()));
            let peer = index.map(|index| PeerIndex(index as usize));
            if let Some(peer) = peer.filter(|peer| self.peers.contains_key(peer)) {
                self.with(peer, |peer| peer.accepted(socket, from));
            }
        }
    }

    /// Shows each transaction only to the peers that watch for it, and the tip to those that need it.
    pub fn advance(&mut self, advance: &Advance) {
        if let Some(fork) = advance.fork {
            self.peers.values_mut().for_each(|peer| peer.reorganize(fork));
        }
        for block in &advance.blocks {
            self.context.tip.set(Some((block.header, block.height)));
            self.confirm_fundings(block);
            for (position, (_, tx)) in block.transactions.iter().enumerate() {
                let spends = tx.input.iter().map(|input| Watch::Spend(input.previous_output));
                let watches = self.context.watches.borrow();
                let watchers = spends.filter_map(|watch| watches.get(&watch));
                let mut watchers: Vec<PeerIndex> = watchers.copied().collect();
                drop(watches);
                watchers.sort();
                watchers.dedup();
                for peer in watchers {
                    self.with(peer, |peer| peer.confirm(block, &[position]));
                }
            }
            for peer in self.peers.values_mut().filter(|peer| peer.wants_block(block.height)) {
                peer.show_tip();
                peer.catch_up();
            }
        }
    }

    /// LDK may sign announcements for all of a peer's channels at each call, so these share one.
    fn confirm_fundings(&mut self, block: &Block) {
        let mut positions = BTreeMap::<PeerIndex, Vec<usize>>::new();
        for (position, (txid, _)) in block.transactions.iter().enumerate() {
            if let Some(peer) = self.context.watches.borrow().get(&Watch::Transaction(*txid)) {
                positions.entry(*peer).or_default().push(position);
            }
        }
        for (peer, positions) in positions {
            self.with(peer, |peer| peer.confirm(block, &positions));
        }
    }
}

/// The next connection that waits at a listener, and where it is from.
pub(crate) fn accept(listener: &Socket) -> io::Result<(Socket, IpAddr)> {
    let (socket, from) = listener.accept4(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC)?;
    Ok((socket, from.as_socket().ok_or(io::ErrorKind::InvalidData)?.ip()))
}
