//! What becomes of an HTLC, and why.

use picket_channel::FailureCode;
use picket_history::{Limit, Reason};

/// What to do with an HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Go,
    Wait(Limit),
    Fail(Grounds),
}

/// What the operator is told of a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cause {
    pub reason: Reason,
    pub limit: Option<Limit>,
}

impl From<Reason> for Cause {
    fn from(reason: Reason) -> Self {
        Self { reason, limit: None }
    }
}

impl From<Limit> for Cause {
    fn from(limit: Limit) -> Self {
        Self { reason: limit.reason(), limit: Some(limit) }
    }
}

/// What a payer is told, and the cause behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grounds(pub FailureCode, pub Cause);

impl Grounds {
    pub(super) fn temporarily(cause: impl Into<Cause>) -> Self {
        Self(FailureCode::TemporaryChannelFailure, cause.into())
    }
}

impl From<FailureCode> for Grounds {
    fn from(code: FailureCode) -> Self {
        use FailureCode::*;
        let reason = match code {
            PermanentChannelFailure => Reason::Closed,
            UnknownNextPeer => Reason::UnknownChannel,
            AmountBelowMinimum(_) => Reason::BelowMinimum,
            FeeInsufficient(_) => Reason::FeeTooLow,
            IncorrectCltvExpiry(_) | ExpiryTooSoon | ExpiryTooFar => Reason::BadExpiry,
            ChannelDisabled => Reason::Disabled,
            InvalidOnionPayload => Reason::BadOnion,
            TemporaryChannelFailure => Reason::Exposure,
            _ => Reason::Overload,
        };
        Self(code, reason.into())
    }
}

impl Verdict {
    /// For an HTLC that is past `limit`.
    pub(super) fn past(limit: Limit, waits: bool) -> Self {
        if waits { Self::Wait(limit) } else { Self::Fail(Grounds::temporarily(limit)) }
    }
}
