//! What a turn asks of the world.

use std::sync::Weak;

use picket_channel::{ChannelKey, CommitmentNumber, NodeId, PaymentHash, PeerAddress};
use picket_onchain::ToChain;

use crate::{HtlcEvent, Mail, ShardId};

/// The caller's name for one connection. It must never name a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection(pub u64);

/// The results of a turn, whose record is in the log and may not have committed.
#[derive(Debug, Default)]
pub struct Output {
    /// The commitments that peers have revoked in the turn's record.
    pub revoked: Vec<(ChannelKey, CommitmentNumber)>,
    /// For peers. **Hold each until the shard's latest record has committed**, and drop it if its
    /// connection ends first.
    pub messages: Vec<(Connection, Vec<u8>)>,
    /// Connections to end, after their messages.
    pub disconnects: Vec<Connection>,
    /// For shards.
    pub mail: Vec<(ShardId, Mail)>,
    /// Peers to stay connected to, most urgent first, or with `None` to stop dialling.
    pub dials: Vec<(NodeId, Option<Vec<PeerAddress>>)>,
    /// For the chain service.
    pub chain: Vec<ToChain>,
    /// Payments and invoices of the node's own that have changed.
    pub payments: Vec<PaymentHash>,
    /// For operators, once the shard's latest record has committed.
    pub events: Vec<HtlcEvent>,
    /// For idle cores, if there are any. Each is gone once the shard has seen to it.
    pub errands: Vec<Weak<picket_channel::Errand>>,
    /// The state is proven stale: send nothing more, and halt the cluster if it is the latest.
    pub halt: Option<crate::Stale>,
}
