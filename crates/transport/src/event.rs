//! What an endpoint tells its worker.

use std::net::SocketAddr;

use bitcoin::secp256k1::PublicKey;
use lightning::types::features::InitFeatures;

slotmap::new_key_type! {
    /// One connection of one endpoint. The id of a connection that has ended names no other.
    pub struct ConnId;
}

/// Something that happened on a connection.
///
/// A peer has at most one connection. Each `Connected` or `Resumed` is followed by exactly one
/// `Disconnected`, before the peer's next `Connected`.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// The handshake is complete and the peer's `init` is acceptable.
    Connected {
        /// The new connection.
        conn: ConnId,
        /// The peer's node id.
        peer: PublicKey,
        /// What the peer offered in its `init`.
        features: InitFeatures,
        /// The peer's end of the connection.
        address: SocketAddr,
        /// Whether the peer dialled.
        inbound: bool,
        /// Which of the peer's addresses was dialled.
        dialled: Option<lightning::ln::msgs::SocketAddress>,
    },
    /// A predecessor's connection goes on from where the log left it, and the peer knows of no
    /// break. Output waits until the peer has confirmed that; otherwise `Disconnected` follows.
    Resumed {
        /// The connection's new id.
        conn: ConnId,
        /// The peer's node id.
        peer: PublicKey,
        /// What the peer offered in its `init`.
        features: InitFeatures,
        /// The peer's end of the connection.
        address: SocketAddr,
        /// Whether the peer dialled.
        inbound: bool,
        /// What was given to [`Endpoint::rest`](crate::Endpoint::rest), or last to
        /// [`Endpoint::advance`](crate::Endpoint::advance).
        memo: Vec<u8>,
        /// The notes that were given with it.
        notes: Vec<crate::floating::Note>,
    },
    /// The peer's connection began with fewer features than the node [offers](crate::Endpoint::offer) now,
    /// or was made while the node's [address was stuck](crate::Endpoint::follow_address).
    Outdated {
        /// The peer.
        peer: PublicKey,
    },
    /// A message other than `init`, `ping` and `pong`, or a `pong` of one byte.
    Message {
        /// Where it arrived.
        conn: ConnId,
        /// Who sent it.
        peer: PublicKey,
        /// The message, beginning with its two-byte type.
        bytes: Vec<u8>,
    },
    /// The peer has fallen behind in reading, or has caught up. Offer it nothing new meanwhile.
    BackedUp {
        /// The connection.
        conn: ConnId,
        /// The peer.
        peer: PublicKey,
        /// False once it has caught up.
        backed_up: bool,
    },
    /// The connection has ended, and its unsent output with it.
    Disconnected {
        /// The connection.
        conn: ConnId,
        /// The peer.
        peer: PublicKey,
        /// Whether this node ended it (by parking, too), rather than the peer or its silence.
        by_us: bool,
    },
}
