//! What a caller asks of the swarm: its peers, channels, payments and cheats.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::RoutingMessageHandler;
use rand::RngCore;

/// A peer, by its position in the list that the swarm was started with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PeerIndex(pub usize);

/// A channel, numbered from 0 in the order in which channels were asked for or accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ChannelIndex(pub usize);

/// The caller's name for a payment. It must be unique in a swarm: the hash is derived from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PaymentId(pub u64);

/// Settings for the whole swarm.
#[derive(Clone, Debug)]
pub struct Options {
    /// The node under test.
    pub node_id: PublicKey,
    /// Every dial tries all of these at once.
    pub node_addresses: Vec<SocketAddr>,
    /// Where the peers live.
    pub addressing: Addressing,
    /// Seeds the peers' keys, their jitter and their waits.
    pub seed: u64,
    /// Threads that the peers are spread over.
    pub threads: usize,
    /// How many files the process may have open.
    pub open_files: u64,
    /// The fee rate of commitments, in satoshis per 1,000 weight units.
    pub feerate_per_kw: u32,
    /// Regtest or mainnet.
    pub network: bitcoin::Network,
    /// How long a payer waits for a connection or a free slot.
    pub patience: Duration,
    /// Whether to report every message's bytes, as [`crate::Event::Wire`].
    pub reports_wire: bool,
    /// Whether the network delays each peer's packets by its round trip. Peers then add only the
    /// jitter, and take the delay out of their times at the socket.
    pub network_delays: bool,
}

impl Options {
    /// The settings that workloads run with, on one thread for each core.
    pub fn new(
        node_id: PublicKey,
        node_addresses: Vec<SocketAddr>,
        addressing: Addressing,
    ) -> Self {
        Self {
            node_id,
            node_addresses,
            addressing,
            seed: 0,
            threads: std::thread::available_parallelism().map_or(1, usize::from),
            open_files: 20_000,
            feerate_per_kw: 253,
            network: bitcoin::Network::Regtest,
            patience: Duration::from_secs(60),
            reports_wire: false,
            network_delays: false,
        }
    }
}

/// How the node tells one peer from another when it dials. The kernel chooses the ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Addressing {
    /// Peer `i` has the address `first + i`, and each thread has one wildcard listener. The whole
    /// range must be local, as `127.0.0.0/8` is, or after `ip route add local RANGE dev lo`.
    AddressEach {
        /// The address of peer 0.
        first: Ipv4Addr,
    },
    /// All peers share one address, and each dialable peer has a listener. That takes two open
    /// files a peer.
    PortEach {
        /// The machine's address.
        address: Ipv4Addr,
    },
}

/// Draws a wait.
pub type Wait = Arc<dyn Fn(&mut dyn RngCore) -> Duration + Send + Sync>;

/// One peer. The default is a dialable peer with no delay that redials after 100 ms.
#[derive(Clone)]
pub struct PeerSpec {
    /// The alias in its `node_announcement`, cut to 32 bytes.
    pub alias: String,
    /// Round trip to the node, half of it each way.
    pub round_trip: Duration,
    /// A uniform extra of up to this much on each round trip. Order is kept.
    pub jitter: Duration,
    /// Whether it announces an address and accepts connections.
    pub dialable: bool,
    /// The wait before each dial, once it knows that it is disconnected.
    pub redial: Wait,
    /// How long it keeps a connection that has stopped answering.
    pub silence_timeout: Duration,
    /// What it does with another connection from the node.
    pub second_connection: SecondConnection,
    /// The HTLCs that it accepts on each channel.
    pub max_htlcs: u16,
    /// Whether it keeps its revoked commitments, without which it cannot cheat.
    pub keeps_revoked_states: bool,
    /// Whether it asks the node for gossip and builds a graph from it.
    pub follows_gossip: bool,
    /// Takes its gossip and queries, in place of a graph of its own.
    pub routing: Option<Arc<dyn RoutingMessageHandler + Send + Sync>>,
    /// Whether it goes offline as soon as the channels that it opens are ready.
    pub leaves_after_opening: bool,
    /// Whether its `init` offers simple close, which it cannot do.
    pub claims_simple_close: bool,
    /// How busy it is expected to be, beside the others. Threads get equal sums of this.
    pub load: f64,
}

impl Default for PeerSpec {
    fn default() -> Self {
        Self {
            alias: String::new(),
            round_trip: Duration::ZERO,
            jitter: Duration::ZERO,
            dialable: true,
            redial: Arc::new(|_| Duration::from_millis(100)),
            silence_timeout: Duration::from_secs(60),
            second_connection: SecondConnection::Replace,
            max_htlcs: crate::MAX_HTLCS,
            keeps_revoked_states: false,
            follows_gossip: false,
            routing: None,
            leaves_after_opening: false,
            claims_simple_close: false,
            load: 1.0,
        }
    }
}

/// What a connected peer does with another connection from the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SecondConnection {
    /// Uses the new one, as Eclair and Core Lightning do.
    #[default]
    Replace,
    /// Closes the new one, as LDK does.
    Refuse,
    /// Closes the new one if the peer dialled the first, as LND does.
    RefuseIfItDialed,
}

/// Whether a peer is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It dials at once, and accepts connections.
    Online,
    /// It closes its connection, and neither dials nor accepts.
    Offline,
    /// As `Offline`, but its connection drops every packet and sends no close.
    Vanished,
}

/// A channel that a peer opens and funds.
#[derive(Clone, Copy, Debug)]
pub struct ChannelSpec {
    /// The funder.
    pub peer: PeerIndex,
    /// The value of the funding output.
    pub capacity_sat: u64,
    /// What starts on the node's side.
    pub push_msat: u64,
    /// Whether the channel is public.
    pub announced: bool,
}

/// What the node charges to forward over a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The fixed part of the fee.
    pub base_msat: u32,
    /// The proportional part, in millionths of the amount forwarded.
    pub ppm: u32,
    /// Blocks between the incoming and the outgoing expiry.
    pub expiry_delta: u16,
}

impl Policy {
    /// The fee for forwarding `amount_msat`.
    pub fn fee_msat(&self, amount_msat: u64) -> u64 {
        u64::from(self.base_msat) + amount_msat * u64::from(self.ppm) / 1_000_000
    }
}

/// How the receiver answers a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Gives the preimage after the hold.
    Settle,
    /// Fails it after the hold.
    Fail,
    /// Does not know the hash, and fails it with no hold.
    Probe,
}

/// How a payer builds its route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Routing {
    /// Over the two channels named, at the policy in the node's latest `channel_update`.
    #[default]
    Direct,
    /// As `Direct`, but at this policy, which may be too low on purpose.
    AtPolicy(Policy),
    /// As `Direct`, but asking the node for this short channel id, which may not exist.
    ToShortChannelId(u64),
    /// By LDK's router, from the graph that the payer built from gossip.
    FromGossip,
    /// As `Direct`, along a blinded path of the receiver's in which the node has this place.
    Blinded(crate::Place),
}

/// One payment from a peer, through the node, to another peer.
#[derive(Clone, Copy, Debug)]
pub struct Payment {
    /// Its name in observations.
    pub id: PaymentId,
    /// The channel on which it enters the node.
    pub from: ChannelIndex,
    /// The channel on which it should leave.
    pub to: ChannelIndex,
    /// What the receiver gets. The payer adds the node's fee.
    pub amount_msat: u64,
    /// How the receiver answers.
    pub answer: Answer,
    /// From being locked in at the receiver until the answer. `Duration::MAX` holds until released.
    pub hold: Duration,
    /// Blocks until it expires at the receiver.
    pub expiry_blocks: u32,
    /// How the payer builds its route.
    pub routing: Routing,
}

impl Payment {
    /// A payment that is settled with no hold and expires over 1,000 blocks ahead.
    pub fn new(id: PaymentId, from: ChannelIndex, to: ChannelIndex, amount_msat: u64) -> Self {
        Self {
            id,
            from,
            to,
            amount_msat,
            answer: Answer::Settle,
            hold: Duration::ZERO,
            expiry_blocks: 1_100,
            routing: Routing::Direct,
        }
    }
}

/// A broadcast of a revoked commitment. The peer stays offline afterwards.
#[derive(Clone, Copy, Debug)]
pub struct Cheat {
    /// The channel to cheat on.
    pub channel: ChannelIndex,
    /// Which state: 1 is the most recently revoked. Capped at the oldest.
    pub states_back: u64,
    /// Counts only states that have HTLC outputs.
    pub with_htlcs: bool,
    /// Also spends each HTLC output that it can with a second-stage transaction: at once where
    /// it was the receiver, and after the expiry where it was the payer.
    pub second_stage: bool,
}
