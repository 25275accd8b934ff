//! What shards tell each other about a payment. Mail is never logged: [`resume`](crate::resume)
//! works out from the state whatever was still on its way.

use std::time::Duration;

use picket_channel::{
    ChannelKey, Extras, Height, NewHtlc, NodeId, Outcome, PaymentHash, Preimage, ShortChannelId,
    Source,
};

use crate::admission::Cause;
use crate::own::Part;
use crate::{InboundFee, ShardId};

/// A message from one shard to another, or to itself. Deliver it once, in order, to
/// [`Shard::handle_mail`](crate::Shard::handle_mail).
#[derive(Clone, Debug)]
pub struct Mail(pub(crate) Letter);

impl Mail {
    /// Whether no payment waits for it, so that it may wait for the shard's next turn.
    pub fn can_wait(&self) -> bool {
        matches!(self.0, Letter::Acknowledge(..))
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Letter {
    /// To the outgoing side, which from now on is the only one that may fail the payment.
    Forward(ChannelKey, Forward),
    /// To the incoming side.
    Settle(Settle),
    /// The same for a forward that was never offered, with more of a reason than its payer gets.
    Refuse(Settle, Cause),
    /// To the outgoing side: the outcome that it kept is now logged on the incoming side.
    Acknowledge(ChannelKey, Source),
    /// To the outgoing side: how a payment of our own ended, which its close does not show.
    Conclude(ChannelKey, Source, Outcome),
    /// To the shard with the invoices, which from now on is the only one that may fail the HTLC.
    /// It comes with its onion's mark.
    Receive(PaymentHash, Part, Option<[u8; 8]>),
    /// The same for a keysend.
    Keysend(Preimage, Part),
    /// To a channel's shard: cover has come free for an HTLC that waits there.
    Retry(ChannelKey),
    /// To this peer's shard: an `onion_message` for it, which a takeover may lose.
    OnionMessage(NodeId, Vec<u8>),
}

#[derive(Clone, Debug)]
pub(crate) struct Forward {
    pub(crate) htlc: NewHtlc,
    pub(crate) source_expiry: Height,
    /// The name by which the payer knows the outgoing channel.
    pub(crate) scid: ShortChannelId,
    /// Whether its blinded path named only the next peer, so that `scid` is our choice.
    pub(crate) names_node: bool,
    /// For how long it has waited in earlier lines.
    pub(crate) waited: Duration,
    /// The incoming channel's inbound fees, of which it must meet one.
    pub(crate) inbound_fees: Vec<InboundFee>,
    /// How often it has moved to another channel with the next peer.
    pub(crate) moves: u8,
}

impl Forward {
    pub(crate) fn new(htlc: NewHtlc, source_expiry: Height, scid: ShortChannelId) -> Self {
        Self {
            htlc,
            source_expiry,
            scid,
            names_node: false,
            waited: Duration::ZERO,
            inbound_fees: Vec::new(),
            moves: 0,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Settle {
    pub(crate) source: Source,
    pub(crate) outcome: Outcome,
    /// What the next peer sent with it.
    pub(crate) extras: Extras,
    /// The outgoing channel, for the ledger.
    pub(crate) scid: Option<ShortChannelId>,
    /// Who keeps this outcome until it is acknowledged.
    pub(crate) keeper: Option<(ShardId, ChannelKey)>,
}

impl Settle {
    /// An outcome that no outgoing channel had a part in.
    pub(crate) fn here(source: Source, outcome: Outcome) -> Self {
        Self { source, outcome, extras: Extras::default(), scid: None, keeper: None }
    }
}
