//! What comes out of a decision: events, messages and notices, or a reason for doing nothing.

use bitcoin::Transaction;

use crate::{
    CommitmentNumber, Event, Extras, FailureCode, HtlcId, Msat, Outcome, Preimage, RetiredHtlc,
    Source,
};

/// The output of one or more decisions on one channel.
#[derive(Debug, Default)]
pub struct Effects {
    /// Already applied to the channel. To be logged together, as one atomic record.
    pub events: Vec<Event>,
    /// For the peer, each with its 2-byte type. To be held until the events have committed.
    pub messages: Vec<Vec<u8>>,
    /// For the rest of the node, once the events are in the log.
    pub notices: Vec<Notice>,
}

/// Something that the rest of the node must know. All but [`Notice::Preimage`] come from
/// [`Channel::apply`](crate::Channel::apply), so a standby sees them too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// Both sides have sent `channel_ready`.
    Ready,
    /// An incoming HTLC is irrevocably committed: forward it or settle it.
    LockedIn(HtlcId),
    /// An incoming HTLC has been given its outcome.
    Settled(HtlcId),
    /// An incoming HTLC has left every unrevoked commitment.
    Removed(HtlcId),
    /// The peer revealed a preimage, and has not signed for it yet. The source can be settled.
    Preimage {
        /// The incoming HTLC that the preimage unlocks.
        source: Source,
        /// The preimage, checked against the hash.
        preimage: Preimage,
        /// What came with it.
        extras: Extras,
    },
    /// An outgoing HTLC is fulfilled, or irrevocably failed. Comes once for each.
    Resolved {
        /// The outgoing HTLC.
        id: HtlcId,
        /// The incoming HTLC that it forwarded.
        source: Source,
        /// How it ended.
        outcome: Outcome,
        /// What the peer sent with that.
        extras: Extras,
        /// The outgoing amount.
        amount: Msat,
        /// The incoming amount.
        source_amount: Msat,
    },
    /// An HTLC output has left the peer's unrevoked commitments. Keep this to punish them.
    Retired(RetiredHtlc),
    /// The channel is closed, and this fully signed transaction is to be broadcast.
    CooperativeClose(Transaction),
    /// The channel is closed, and our commitment is to be broadcast.
    ForceClosed,
    /// The wallet or the chain has something new to do for the
    /// [candidates](crate::Channel::candidates): one was built, signed or dropped.
    Candidates,
    /// The channel is no longer quiet, and both sides may send updates again.
    PauseEnded,
    /// A splice has taken force. The channel has a new funding and short id, and no announcement.
    Spliced,
    /// The splice that was [ordered](crate::Channel::splice) will not happen, and its coins are free.
    SpliceFailed(String),
}

/// Why a message was refused. The channel is as it was before.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// Send a `warning`. The message was no update, so the channel goes on without it.
    #[error("{0}")]
    Decline(String),
    /// Send a `warning`, and disconnect or [park](crate::Channel::park) the channel. It stays open.
    #[error("{0}")]
    Warn(String),
    /// Send an `error` and force-close the channel, or drop it if it is still opening.
    #[error("{0}")]
    Fail(String),
    /// The peer holds a secret that we do not remember revealing. Halt; broadcast nothing.
    #[error(
        "the peer proved that our commitment {revoked} is revoked, but our latest is {ours}: \
         the store has lost committed updates, so nothing may be signed or broadcast from it"
    )]
    ProvenBehind {
        /// Our latest commitment, as far as we know.
        ours: CommitmentNumber,
        /// The commitment whose secret the peer showed.
        revoked: CommitmentNumber,
    },
    /// The peer says, without proof, that we lost updates. Call
    /// [`Channel::stop`](crate::Channel::stop).
    #[error("{0}")]
    ClaimedBehind(String),
}

/// Why an HTLC cannot be offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Try again when [`Channel::can_offer`](crate::Channel::can_offer).
    #[error("the channel is disconnected, paused or waiting for the peer's revocation")]
    Busy,
    /// The channel takes no more HTLCs, ever.
    #[error("the channel is closing")]
    Closing,
    /// The amount is below the peer's minimum.
    #[error("the amount is below the peer's minimum")]
    BelowMinimum,
    /// The peer's limit on the number of pending HTLCs is reached, or our own.
    #[error("the channel takes no more pending HTLCs")]
    NoSlot,
    /// The peer's limit on the value of pending HTLCs is reached.
    #[error("the peer accepts no more value in flight")]
    InFlight,
    /// We, or the funder who pays the commitment fee, would fall below the reserve.
    #[error("the balance does not cover the amount, the reserve and the commitment fee")]
    Balance,
    /// A close would give miners too much, in HTLCs that cannot be claimed and in its fee.
    #[error("too much would go to miners as dust and fees")]
    DustExposure,
}

impl Refusal {
    /// What to tell the payer of an HTLC that was to be forwarded with `amount`.
    pub fn code(self, amount: Msat) -> FailureCode {
        match self {
            Refusal::Closing => FailureCode::ChannelDisabled,
            Refusal::BelowMinimum => FailureCode::AmountBelowMinimum(amount),
            _ => FailureCode::TemporaryChannelFailure,
        }
    }
}

/// Returns [`Violation::Fail`] with a formatted reason unless a condition holds.
macro_rules! require {
    ($condition:expr, $($reason:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Violation::Fail(format!($($reason)+)));
        }
    };
}
pub(crate) use require;
