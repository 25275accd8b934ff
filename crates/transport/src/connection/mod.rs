//! One TCP connection, from its first packet through the handshake to a stream of messages.

mod allowance;
mod astray;
mod resting;
mod resuming;
mod streaming;

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::SocketAddress;
use lightning::types::features::InitFeatures;
use picket_log::{Gate, Held, Position};

pub use self::allowance::{Allowance, room};
pub use self::streaming::Step;
use self::streaming::Streaming;
use crate::floating::{Floating, LoggedRoute};
use crate::floods::Flood;
use crate::noise::{self, Decryptor, Initiator, Responder, Session};
use crate::outbox::{Flushed, Outbox};
use crate::prepared::Shared;
use crate::sender::Sender;
use crate::socket::GatedSocket;
use crate::socks;

pub struct Connection {
    pub socket: GatedSocket,
    pub address: SocketAddr,
    pub inbound: bool,
    /// The peer's address that was dialled. `address` is what it led to, or the proxy's.
    pub dialled: Option<SocketAddress>,
    /// Known from the start for a dial, and after act three for a caller.
    pub peer: Option<PublicKey>,
    pub phase: Phase,
    /// When the phase began.
    pub since: Instant,
    /// Whether the peer is one that the node keeps connected.
    pub kept: bool,
    pub input: Input,
    pub output: Output,
    pub outbox: Outbox,
    pub backed_up: bool,
    pub vitals: Vitals,
    pub route: Option<LoggedRoute>,
    /// What the peer offered in its `init`.
    pub features: InitFeatures,
    /// The `init` that the peer was sent.
    pub our_init: Vec<u8>,
    /// That has yet to be queued, since the peer's last session must first end in the log.
    pub withholds_init: bool,
    /// The session was inherited and may have lost input, so it is not to be passed on.
    pub is_suspect: bool,
    /// It was dialled with a limit on the size of packets.
    pub is_small: bool,
    cipher: Cipher,
    /// For an inherited session until it is found whole, the first byte that this instance had to read.
    resumed_at: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Until the peer's `init`.
    Opening,
    Live,
    /// The worker has been told that it is over, and the last output is on its way.
    Closing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Input {
    /// The socket had nothing more at the last read.
    Drained,
    /// Waiting for its turn to be read.
    Queued,
    /// There is more, but the peer must first read some of its own backlog, or has sent a flood.
    Paused,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Output {
    Idle,
    /// To be flushed in this poll, or when the gate releases it.
    Due,
    /// To be flushed when the socket is writable.
    Blocked,
}

/// Signs of life and of abuse, reviewed at each sweep.
#[derive(Default)]
pub struct Vitals {
    /// For how long the peer has sent nothing and read nothing, while we were listening.
    pub silent_for: Duration,
    pub pinged: bool,
    pub pong_bytes: usize,
    pub flood: Flood,
    /// The socket has reported an end, so a short read does not mean that it is drained.
    pub hung_up: bool,
    /// How TCP was getting nowhere at the last look.
    pub stall: Option<crate::Stall>,
    /// Since when it has been narrow, with nothing done about that.
    pub narrow_since: Option<Instant>,
    /// Whether ICMP errors have been sent for that.
    pub is_shrunk: bool,
    /// Where input waits for a missing packet, and since when.
    pub gap: Option<(u32, Instant)>,
    /// When the last large ping was queued.
    pub probed: Option<Instant>,
    pub look: Option<astray::Look>,
}

enum Cipher {
    Handshake(Box<Handshake>),
    Session(Sender, Decryptor),
    Stream(Box<Streaming>, Decryptor),
}

#[derive(Default)]
struct Handshake {
    awaiting: Awaiting,
    received: Vec<u8>,
}

#[derive(Default)]
enum Awaiting {
    Connect,
    Proxy(socks::Step),
    #[default]
    ActOne,
    ActTwo(Initiator),
    ActThree(Responder),
}

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub enum Ended {
    #[error("the peer closed the connection")]
    ByPeer,
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error("the peer stopped answering")]
    Silent,
    #[error(transparent)]
    Noise(#[from] noise::Error),
    #[error("the peer broke the protocol: {0}")]
    Violation(&'static str),
    #[error("the proxy failed: {0}")]
    Proxy(&'static str),
    #[error("a newer connection with the peer replaced it")]
    Replaced,
    #[error("the node has no room for it")]
    Crowded,
    #[error("the peer is not where the log left its session")]
    Unresumed,
    #[error("the host at which it entered is silent")]
    EntryLost,
    #[error("its path loses large packets")]
    Narrow,
    #[error("the node closed it")]
    ByUs,
}

impl Ended {
    pub fn is_peers_doing(&self) -> bool {
        match self {
            Self::Socket(error) => error.kind() == io::ErrorKind::ConnectionReset,
            other => matches!(other, Self::ByPeer),
        }
    }

    pub fn by_us(&self) -> bool {
        !matches!(self, Self::ByPeer | Self::Socket(_) | Self::Silent | Self::Replaced)
    }
}

impl Connection {
    /// A dial to `peer`, or a call from somebody if that is `None`.
    pub fn new(socket: GatedSocket, address: SocketAddr, peer: Option<PublicKey>) -> Self {
        let awaiting = if peer.is_some() { Awaiting::Connect } else { Awaiting::ActOne };
        Self {
            socket,
            address,
            inbound: peer.is_none(),
            dialled: None,
            peer,
            phase: Phase::Opening,
            since: Instant::now(),
            kept: peer.is_some(),
            input: Input::Drained,
            output: Output::Idle,
            outbox: Outbox::default(),
            backed_up: false,
            vitals: Vitals::default(),
            route: None,
            features: InitFeatures::empty(),
            our_init: Vec::new(),
            withholds_init: false,
            resumed_at: None,
            is_suspect: false,
            is_small: false,
            cipher: Cipher::Handshake(Box::new(Handshake { awaiting, received: Vec::new() })),
        }
    }

    /// Call it only once the peer has proved who it is.
    pub fn set_kept(&mut self, is_kept: bool) {
        self.kept = is_kept;
        self.route.iter_mut().for_each(|route| route.set_kept(is_kept));
    }

    pub fn is_connecting(&self) -> bool {
        matches!(&self.cipher, Cipher::Handshake(h) if matches!(h.awaiting, Awaiting::Connect))
    }

    pub fn is_proxied(&self) -> bool {
        self.dialled.as_ref().is_some_and(socks::reaches)
    }

    pub fn is_authenticated(&self) -> bool {
        !matches!(self.cipher, Cipher::Handshake(_))
    }

    /// Takes the handshake one act further, if the socket allows. It never reads past an act, so
    /// that the connection can change workers with nothing buffered.
    pub fn advance_handshake(
        &mut self,
        shared: &Shared,
        floating: Option<&Floating>,
    ) -> Result<(), Ended> {
        let proxied = self.dialled.as_ref().filter(|_| self.is_proxied());
        let Cipher::Handshake(handshake) = &mut self.cipher else { return Ok(()) };
        if !handshake.read_act(&self.socket)? {
            return Ok(());
        }
        self.vitals.silent_for = Duration::ZERO;
        let Handshake { awaiting, received } = std::mem::take(&mut **handshake);
        let whole = "the act was read to its length";
        let mut log_route = || -> io::Result<()> {
            let port = self.socket.local_port()?;
            if let Some(floating) = floating {
                self.route = floating.log_route(&self.socket, port, self.address)?;
            }
            Ok(())
        };
        // Acts two and three complete the handshake for the peer, which may then refuse our
        // successor: they wait until the successor would know which connection to reset.
        let route_logged = |route: &Option<LoggedRoute>| {
            route.as_ref().map(LoggedRoute::position).unwrap_or_default()
        };

        let greet = |outbox: &mut Outbox| {
            let peer = self.peer.expect("a dial has a peer");
            let (initiator, act_one) = Initiator::start(&peer, shared.ephemeral_key());
            outbox.push_act(Position::default(), &act_one);
            Awaiting::ActTwo(initiator)
        };

        match awaiting {
            // A connection to the proxy does not use the floating address, so it has no route.
            Awaiting::Connect if let Some(target) = proxied => {
                self.socket.local_port()?;
                self.outbox.push_act(Position::default(), &socks::GREETING);
                handshake.awaiting = Awaiting::Proxy(socks::Step::first(&target.to_string()));
            }
            Awaiting::Connect => {
                log_route()?;
                handshake.awaiting = greet(&mut self.outbox);
            }
            Awaiting::Proxy(step) => match step.handle(&received)? {
                Some((request, next)) => {
                    self.outbox.push_act(Position::default(), &request);
                    handshake.awaiting = Awaiting::Proxy(next);
                }
                None => handshake.awaiting = greet(&mut self.outbox),
            },
            Awaiting::ActOne => {
                let act_one = received[..].try_into().expect(whole);
                let (responder, act_two) =
                    Responder::start(&shared.identity, shared.ephemeral_key(), act_one)?;
                log_route()?;
                self.outbox.push_act(route_logged(&self.route), &act_two);
                handshake.awaiting = Awaiting::ActThree(responder);
            }
            Awaiting::ActTwo(initiator) => {
                let act_two = received[..].try_into().expect(whole);
                let (session, act_three) = initiator.finish(&shared.identity, act_two)?;
                self.outbox.push_act(route_logged(&self.route), &act_three);
                self.begin_session(session, shared);
            }
            Awaiting::ActThree(responder) => {
                let (session, peer) = responder.finish(received[..].try_into().expect(whole))?;
                self.peer = Some(peer);
                self.begin_session(session, shared);
            }
        }
        Ok(())
    }

    fn begin_session(&mut self, session: Session, shared: &Shared) {
        self.cipher = Cipher::Session(Sender::new(session.encryptor), session.decryptor);
        self.our_init = shared.offer.read().init.clone();
        if !self.withholds_init {
            self.push_message(self.our_init.clone());
        }
    }

    /// Queues a message that derives from no update, and so waits only for an open gate. On a
    /// stream, any message is queued so, and waits for the next record.
    pub fn push_message(&mut self, message: Vec<u8>) {
        match self.streaming_mut() {
            Some(streaming) => streaming.push(message),
            None => self.outbox.push_message(Held::new(Position::default(), message)),
        }
    }

    pub fn decrypt(&mut self, input: &mut &[u8]) -> Result<Option<Vec<u8>>, Ended> {
        let (Cipher::Session(_, decryptor) | Cipher::Stream(_, decryptor)) = &mut self.cipher
        else {
            return Ok(None);
        };
        Ok(decryptor.decrypt(input)?)
    }

    /// Takes out of the kernel what has been [looked at](peek_some) and handled, which fills `input`.
    pub fn consume(&mut self, input: &mut [u8]) -> Result<(), Ended> {
        if read_some(&self.socket, input)?.len() < input.len() {
            // Only a reset takes input back.
            return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into());
        }
        self.log_progress();
        Ok(())
    }

    pub fn flush(&mut self, gate: &Gate) -> Result<Flushed, Ended> {
        let waits = self.streaming().filter(|_| !self.outbox.is_empty());
        if let Some(wait) = waits.and_then(|streaming| streaming.wait(gate)) {
            return Ok(wait);
        }
        let flushed = self.outbox.flush(&self.socket, gate, self.cipher.sender());
        self.log_progress();
        flushed
    }

    /// Keeps the logged sequence numbers fit for resetting the connection.
    pub fn log_progress(&mut self) {
        if !self.streaming().is_some_and(Streaming::is_offered) {
            self.route.iter_mut().for_each(|route| route.follow(self.socket.offsets()));
        }
    }
}

impl Cipher {
    fn sender(&mut self) -> Option<&mut Sender> {
        match self {
            Self::Session(sender, _) => Some(sender),
            Self::Handshake(_) | Self::Stream(..) => None,
        }
    }
}

impl Handshake {
    fn wanted_bytes(&self) -> usize {
        match &self.awaiting {
            Awaiting::Connect => 0,
            Awaiting::Proxy(step) => step.answer_bytes(&self.received),
            Awaiting::ActOne => noise::ACT_ONE_BYTES,
            Awaiting::ActTwo(_) => noise::ACT_TWO_BYTES,
            Awaiting::ActThree(_) => noise::ACT_THREE_BYTES,
        }
    }

    /// Whether the awaited act is now whole.
    fn read_act(&mut self, socket: &GatedSocket) -> Result<bool, Ended> {
        let mut buffer = [0; noise::ACT_THREE_BYTES];
        while let missing @ 1.. = self.wanted_bytes() - self.received.len() {
            match read_some(socket, &mut buffer[..missing.min(noise::ACT_THREE_BYTES)])? {
                [] => return Ok(false),
                bytes => self.received.extend_from_slice(bytes),
            }
        }
        Ok(true)
    }
}

/// One read. Empty if the socket has nothing now.
fn read_some<'a>(socket: &GatedSocket, buffer: &'a mut [u8]) -> Result<&'a [u8], Ended> {
    filled(socket.read(buffer), buffer)
}

/// The same, but the kernel keeps the bytes until they are [consumed](Connection::consume).
pub fn peek_some<'a>(socket: &GatedSocket, buffer: &'a mut [u8]) -> Result<&'a [u8], Ended> {
    filled(socket.peek(buffer), buffer)
}

fn filled(outcome: io::Result<usize>, buffer: &[u8]) -> Result<&[u8], Ended> {
    match outcome {
        Ok(0) => Err(Ended::ByPeer),
        Ok(length) => Ok(&buffer[..length]),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(&[]),
        Err(error) => Err(error.into()),
    }
}
