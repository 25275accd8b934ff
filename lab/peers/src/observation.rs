//! What the peers saw, as it happened.

use std::net::IpAddr;
use std::time::Instant;

use crate::{ChannelIndex, Direction, PaymentId, PeerIndex};

/// Names one TCP connection for the life of the swarm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ConnectionId(pub u64);

/// One thing that a peer saw or did. One peer's observations come in order.
#[derive(Clone, Debug)]
pub struct Observation {
    /// When. Times at the socket, which exclude the simulated link, are marked as such.
    pub at: Instant,
    /// Who saw it.
    pub peer: PeerIndex,
    /// What it saw.
    pub event: Event,
}

/// The kinds of observation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A payment took a step.
    Payment(PaymentId, Step),
    /// Something came from the node, on any connection, replaced ones too. The time is the
    /// kernel's, at the socket.
    Received(Received),
    /// A message as it is on the wire, if [`crate::Options::reports_wire`] asks for it.
    Wire {
        /// The connection.
        connection: ConnectionId,
        /// The node's end.
        host: IpAddr,
        /// Which way it went. One from the node has the kernel's time, at the socket.
        direction: Direction,
        /// Its type and body. Empty for bytes that completed no message.
        bytes: Vec<u8>,
    },
    /// A connection became the peer's current one.
    Connected {
        /// The connection.
        connection: ConnectionId,
        /// The node's end.
        host: IpAddr,
        /// Whether the peer dialled it.
        dialed: bool,
    },
    /// The peer stopped using its current connection.
    Disconnected {
        /// The connection.
        connection: ConnectionId,
        /// Why.
        cause: Disconnect,
    },
    /// The peer closed a second connection from the node.
    Refused {
        /// The node's end.
        host: IpAddr,
    },
    /// A channel can carry payments, for the first time. It may be one that the node opened.
    ChannelReady(ChannelIndex),
    /// A channel closed.
    ChannelClosed(ChannelIndex, Closure),
    /// Every output of a revoked commitment that the node could take is taken, in a block.
    CheatPunished(ChannelIndex),
}

/// The steps of a payment, in order. The payer and the receiver report theirs independently.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The payer took it up, connected or not.
    Started,
    /// The payer sent `update_add_htlc`, for the first time.
    Offered {
        /// Its id on the incoming channel.
        htlc_id: u64,
        /// What the payer added for the node.
        fee_msat: u64,
    },
    /// The payer wrote the `revoke_and_ack` that commits it irrevocably, so it is *accepted*.
    /// The time is at the socket.
    LockedIn,
    /// The signature that covers it reached the receiver. The time is at the socket. A second
    /// one means that the node forwarded it twice.
    Arrived {
        /// The channel that the node chose.
        channel: ChannelIndex,
        /// Its id on that channel.
        htlc_id: u64,
        /// What the node forwarded.
        amount_msat: u64,
        /// From the node's signature before this one until the revocation that answered it, both
        /// at the socket. The node could not sign on this channel meanwhile.
        last_round: Option<(Instant, Instant)>,
    },
    /// It is locked in at the receiver, whose hold starts. Probes skip this step.
    Held,
    /// The receiver answered, or queued its answer for the next connection.
    Answered {
        /// Whether it gave the preimage.
        settled: bool,
    },
    /// The payer knows the outcome.
    Ended(Outcome),
}

/// How a payment ended at its payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The payer has the preimage.
    Settled,
    /// The receiver's failure came back intact.
    FailedByReceiver,
    /// The node failed it.
    FailedByNode {
        /// The BOLT 4 failure code, or `None` if the payer could not decode the failure.
        code: Option<u16>,
    },
    /// The incoming channel closed, and the payment was timed out or left out on chain.
    FailedOnChain,
    /// It was never offered: no connection, slot, route or open channel in time.
    Abandoned,
}

/// One message from the node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Received {
    /// The connection that it came on.
    pub connection: ConnectionId,
    /// The address that it came from.
    pub host: IpAddr,
    /// The channel that it is about, if any.
    pub channel: Option<ChannelIndex>,
    /// What it said.
    pub content: Content,
}

/// What a message said. Commitment numbers count up from 0, the one signed at funding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// `update_add_htlc`.
    Add {
        /// The node's id for it.
        htlc_id: u64,
        /// The payment with its hash, if the swarm made one.
        payment: Option<PaymentId>,
    },
    /// `update_fulfill_htlc`.
    Fulfill {
        /// The peer's id for it.
        htlc_id: u64,
    },
    /// `update_fail_htlc` or `update_fail_malformed_htlc`.
    Fail {
        /// The peer's id for it.
        htlc_id: u64,
    },
    /// `commitment_signed`.
    Signature {
        /// The number of the peer's commitment that it signs.
        commitment: u64,
    },
    /// `revoke_and_ack`.
    Revocation {
        /// The number of the node's commitment that it revokes.
        commitment: u64,
    },
    /// `error`, with its text.
    Error(String),
    /// `warning`, with its text.
    Warning(String),
    /// Another message, by its type.
    Other(u16),
    /// Bytes that completed none of the above: a handshake act, a ping, a pong, gossip, or part
    /// of a message.
    Transport,
}

/// Why a peer stopped using a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disconnect {
    /// The node's side closed or reset it.
    ByNode,
    /// Nothing came for the silence timeout.
    Silence,
    /// A newer connection took its place.
    Replaced,
    /// LDK or a script hung up.
    ByPeer,
    /// The peer went offline.
    Departure,
}

/// How a channel closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Closure {
    /// Whose doing it was.
    pub kind: ClosureKind,
    /// The reason, in LDK's words.
    pub reason: String,
}

/// Whose doing a close was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClosureKind {
    /// Both sides agreed.
    Cooperative,
    /// The caller told the peer to force-close.
    Scripted,
    /// The peer cheated.
    Cheat,
    /// The peer force-closed by its own judgement: a violation, or an expiring HTLC.
    ByPeer,
    /// The node sent `error` or broadcast its commitment.
    ByNode,
}
