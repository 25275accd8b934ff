//! One peer: a stock LDK node, and the part of its host that the lab plays.

mod blinded;
mod channels;
mod cheating;
mod connections;
mod invoices;
mod messages;
mod onchain;
mod paying;
mod receiving;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::{Duration, Instant};

use bitcoin::hashes::{Hash, sha256};
use lightning::chain::BestBlock;
use lightning::events::{Event as LdkEvent, HTLCHandlingFailureType};
use lightning::ln::msgs::BaseMessageHandler;
use lightning::ln::types::ChannelId;
use lightning::sign::NodeSigner;
use lightning::types::payment::PaymentHash;
use rand::SeedableRng;
use rand::rngs::StdRng;
use socket2::Socket;

use self::channels::Channel;
use self::connections::Connection;
use self::paying::{Order, Sending};
use crate::ldk::{Ldk, take_events};
use crate::opening::NEWCOMERS_AT_ONCE;
use crate::shard::Context;
use crate::shared::{Identity, Shared};
use crate::timers::Lane;
use crate::{
    Addressing, ChannelIndex, Event, Observation, PaymentId, PeerIndex, PeerSpec, Script, Step, net,
};

/// Between one peer's first dial and the next peer's.
const START_SPACING: Duration = Duration::from_micros(200);

pub(crate) enum Timer {
    /// Bytes are due on this connection.
    Link(u32, Lane),
    /// This connection may have been silent for too long.
    Silence(u32),
    /// Dials, unless a later call has replaced this one.
    Dial(u64),
    Open,
    Offer(Box<Order>),
    Patience(ChannelIndex),
    Answer(PaymentHash),
}

impl Timer {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Link(_, lane) => *lane,
            Self::Dial(_) => Lane::Connecting,
            _ => Lane::Ordinary,
        }
    }
}

pub(crate) struct Peer {
    context: Rc<Context>,
    index: PeerIndex,
    spec: PeerSpec,
    ldk: Ldk,
    /// Whether LDK has had input since its output was last collected.
    stirred: bool,
    rng: StdRng,

    address: Ipv4Addr,
    listener: Option<Socket>,
    online: bool,
    read_limit: Option<u64>,
    holds_pings: bool,
    connections: BTreeMap<u32, Connection>,
    connections_made: u32,
    current: Option<u32>,
    dials_planned: u64,
    pub script: Option<Script>,

    channels: BTreeMap<ChannelIndex, Channel>,
    by_id: HashMap<ChannelId, ChannelIndex>,
    /// The node's `max_accepted_htlcs` in each negotiation, by its temporary id. LDK does not tell it.
    slots_named: HashMap<ChannelId, u16>,
    /// Whether a channel's short id or the node's policy may have changed.
    terms_changed: bool,
    has_closed_channel: bool,
    has_cheated: bool,
    has_announced: bool,

    /// The channels on which payments may be waiting.
    queues: BTreeSet<ChannelIndex>,
    blinded: blinded::Offers,
    sending: HashMap<PaymentHash, Sending>,
    payments_sent: u64,
    holding: HashMap<PaymentHash, crate::Payment>,
}

impl Peer {
    /// `shared_port` is that of the shard's wildcard listener, if it has one.
    pub fn new(
        context: Rc<Context>,
        index: PeerIndex,
        spec: PeerSpec,
        shared_port: Option<u16>,
        tip: BestBlock,
    ) -> io::Result<Self> {
        let options = &context.shared.options;
        let seed = sha256::Hash::hash(format!("peer {} {}", options.seed, index.0).as_bytes());
        let ldk = Ldk::new(seed.as_byte_array(), &spec, options, tip);
        let address = match options.addressing {
            Addressing::AddressEach { first } => {
                Ipv4Addr::from_bits(first.to_bits() + index.0 as u32)
            }
            Addressing::PortEach { address } => address,
        };
        let (mut listener, mut port) = (None, shared_port.filter(|_| spec.dialable));
        if spec.dialable && port.is_none() {
            let (socket, own_port) = net::listen(address)?;
            context.register(&socket, index, 0)?;
            (listener, port) = (Some(socket), Some(own_port));
        }
        context.shared.identities[index.0].get_or_init(|| Identity {
            node_id: ldk.manager.get_our_node_id(),
            node_secret: ldk.keys.get_node_secret_key(),
            address: port.map(|port| SocketAddr::from((address, port))),
            invoice_key: ldk.keys.get_expanded_key(),
        });
        let mut peer = Self {
            context,
            index,
            spec,
            ldk,
            stirred: false,
            rng: StdRng::from_seed(seed.hash_again().to_byte_array()),
            address,
            listener,
            online: true,
            read_limit: None,
            holds_pings: false,
            connections: BTreeMap::new(),
            connections_made: 0,
            current: None,
            dials_planned: 0,
            script: None,
            channels: BTreeMap::new(),
            by_id: HashMap::new(),
            slots_named: HashMap::new(),
            terms_changed: false,
            has_closed_channel: false,
            has_cheated: false,
            has_announced: false,
            queues: BTreeSet::new(),
            blinded: Default::default(),
            sending: HashMap::new(),
            payments_sent: 0,
            holding: HashMap::new(),
        };
        if index.0 < NEWCOMERS_AT_ONCE {
            peer.plan_dial(START_SPACING * index.0 as u32);
        }
        Ok(peer)
    }

    fn shared(&self) -> &Shared {
        &self.context.shared
    }

    fn node_id(&self) -> bitcoin::secp256k1::PublicKey {
        self.shared().options.node_id
    }

    /// LDK, for a call that may give it something to say.
    fn stir(&mut self) -> &Ldk {
        self.stirred = true;
        &self.ldk
    }

    fn set_timer(&self, at: Instant, timer: Timer) {
        self.context.set_timer(at, self.index, timer);
    }

    fn observe_at(&self, at: Instant, event: Event) {
        // A caller that has dropped the receiver wants none.
        let _ = self.shared().observations.send(Observation { at, peer: self.index, event });
    }

    fn observe(&self, event: Event) {
        self.observe_at(Instant::now(), event);
    }

    fn step(&self, payment: PaymentId, step: Step) {
        self.observe(Event::Payment(payment, step));
    }

    pub fn timer_fired(&mut self, timer: Timer) {
        match timer {
            Timer::Link(serial, _) => self.link_due(serial),
            Timer::Silence(serial) => self.check_silence(serial),
            Timer::Dial(plan) if plan == self.dials_planned => self.dial(),
            Timer::Dial(_) => {}
            Timer::Open => self.open_next(),
            Timer::Offer(order) => self.queue(*order),
            Timer::Patience(channel) => self.abandon_overdue(channel),
            Timer::Answer(hash) => self.answer(hash),
        }
    }

    /// Lets LDK do all that follows from its inputs, and sends what it says.
    pub fn catch_up(&mut self) {
        while std::mem::take(&mut self.stirred) {
            if self.ldk.manager.needs_pending_htlc_processing() {
                self.ldk.manager.process_pending_htlc_forwards();
            }
            let mut events = take_events(&self.ldk.manager);
            if self.has_closed_channel {
                events.extend(take_events(&*self.ldk.monitors));
            }
            events.into_iter().for_each(|event| self.handle(event));
            for output in self.ldk.manager.get_and_clear_pending_msg_events() {
                self.say(output.into());
            }
            self.publish_terms();
            self.offer_waiting();
            self.collect_chain_requests();
            self.stirred |= self.ldk.manager.needs_pending_htlc_processing();
        }
        self.flush();
    }

    fn handle(&mut self, event: LdkEvent) {
        match event {
            LdkEvent::PaymentClaimable { payment_hash, purpose, .. } => match purpose.preimage() {
                Some(preimage) => self.stir().manager.claim_funds(preimage),
                None => self.hold(payment_hash),
            },
            LdkEvent::HTLCHandlingFailed {
                failure_type: HTLCHandlingFailureType::Receive { payment_hash },
                ..
            } => self.failed_back(payment_hash),
            LdkEvent::PaymentSent { payment_hash, .. } => self.settled(payment_hash),
            LdkEvent::PaymentPathSuccessful { payment_id, .. } => {
                self.free_slot(PaymentHash(payment_id.0));
            }
            LdkEvent::PaymentFailed { payment_id, .. } => self.failed(PaymentHash(payment_id.0)),
            LdkEvent::BumpTransaction(bump) => self.ldk.bumper.handle_event(&bump),
            LdkEvent::SpendableOutputs { outputs, channel_id: Some(id) } => {
                self.recover(id, &outputs)
            }
            event => self.channel_event(event),
        }
    }
}
