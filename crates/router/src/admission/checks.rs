//! What fails a forward whatever else is pending: its terms, and the state of its channels.

use picket_channel::{FailureCode, Height};
use picket_history::Reason;

use super::{Context, Grounds};
use crate::mail::Forward;
use crate::{Bounds, Link};

/// An outgoing HTLC must outlast the tip by more than this, or the next node could only refuse it.
const MIN_OUTGOING_EXPIRY_BLOCKS: u32 = 3;
/// Only an expiry past BOLT 4's limit gets `expiry_too_far`, for which LDK shuns the whole node.
const BOLT_MAX_EXPIRY_BLOCKS: u32 = 2016;

/// The channel, if a forward may hope to leave over it.
pub(super) fn usable<'a>(context: &Context<'a>) -> Result<&'a Link, Grounds> {
    let link @ Link { channel, .. } = context.link.ok_or(FailureCode::UnknownNextPeer)?;
    if channel.is_closed() {
        Err(FailureCode::PermanentChannelFailure.into())
    } else if channel.usable_id().is_none() {
        Err(FailureCode::UnknownNextPeer.into())
    } else if channel.is_shutting_down()
        || channel.is_stopped()
        || channel.is_failed_by_peer() && !channel.is_parked_after_pause()
        || context.is_unfunded
    {
        Err(FailureCode::ChannelDisabled.into())
    } else if channel.is_parked() && !channel.is_parked_after_pause() || context.is_stalled {
        Err(Grounds::temporarily(Reason::PeerOffline))
    } else {
        Ok(link)
    }
}

/// Checks a forward against what the operator asks for the use of `link`.
pub(super) fn policy(context: &Context, link: &Link, forward: &Forward) -> Result<(), Grounds> {
    if forward.htlc.source.is_own() {
        return Ok(());
    }
    bounds(link.bounds, forward)?;
    Ok(link.policies.check(context.settings, context.now.unix_s(), forward)?)
}

/// The part of that which holds until it is offered, on whichever channel.
pub(super) fn bounds(bounds: Bounds, Forward { htlc, .. }: &Forward) -> Result<(), Grounds> {
    match bounds.check(htlc.amount) {
        _ if htlc.source.is_own() => Ok(()),
        // There is no code for a forward that is too large.
        Err(FailureCode::TemporaryChannelFailure) => {
            Err(Grounds::temporarily(Reason::AboveMaximum))
        }
        other => Ok(other?),
    }
}

/// Checks a forward's expiries against the chain's tip.
pub(super) fn expiry(tip: Height, max_blocks: u16, forward: &Forward) -> Result<(), Grounds> {
    if forward.htlc.expiry <= tip.plus(MIN_OUTGOING_EXPIRY_BLOCKS) {
        Err(FailureCode::ExpiryTooSoon.into())
    } else if forward.source_expiry <= tip.plus(max_blocks.into()) {
        Ok(())
    } else if forward.source_expiry <= tip.plus(BOLT_MAX_EXPIRY_BLOCKS) {
        Err(Grounds::temporarily(Reason::BadExpiry))
    } else {
        Err(FailureCode::ExpiryTooFar.into())
    }
}
