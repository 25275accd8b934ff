//! How many blocks each step of enforcing an HTLC may take.
//!
//! The steps must fit in the gap between a forward's outgoing and incoming expiry. With the
//! outgoing expiry at 0, and the peer claiming at the last moment:
//!
//! | block | step |
//! |---|---|
//! | 2 | we broadcast our commitment |
//! | 10 | it has confirmed |
//! | 18 | the timeout has confirmed, or the peer's claim has shown the preimage |
//! | 24 | a timeout is final, and we fail the incoming HTLC |
//! | gap − 16 | with the preimage, we close the incoming channel if its peer does not answer, or [sooner](margin) |

use bitcoin::{Amount, FeeRate};
use picket_channel::{Channel, Height, Msat};

use crate::exposure::BREAK_EVEN;

/// Blocks past an outgoing HTLC's expiry in which the peer may still remove it by message.
pub const GRACE: u32 = 2;
/// Blocks allowed for one transaction to confirm.
pub const CONFIRM: u32 = 8;
/// Confirmations after which a reorganisation is not expected, so an HTLC may be failed upstream.
pub const FINAL: u32 = 6;
/// The deepest reorganisation that is followed.
pub const REORG: u32 = 288;
/// Confirmations after which BOLT 5 calls an output irrevocably resolved.
pub const FORGET: u32 = 100;
/// Blocks for which a cooperative close, a funding or a withdrawal waits on its own fee, before we
/// add to it.
pub const COOPERATIVE: u32 = 12;
/// Blocks after which a zero-conf channel carries nothing more until its funding confirms.
pub const LATE: u32 = 72;
/// Blocks after which a channel whose funding has not confirmed is given up, as in BOLT 2.
pub const FUNDING: u32 = 2016;

/// Whether, at `height`, only the chain can settle an HTLC of the channel in time. That it is closed
/// changes nothing: a deadline ends only when a spend of the funding has confirmed.
pub fn must_close(channel: &Channel, height: Height) -> bool {
    let unanswered = channel.outgoing().filter(|htlc| !htlc.is_resolved());
    let unpaid = channel.incoming().filter(|htlc| htlc.preimage().is_some());
    (unanswered.map(|htlc| htlc.expiry.plus(GRACE)))
        .chain(unpaid.map(|htlc| Height(htlc.expiry.0.saturating_sub(margin(0)))))
        .any(|deadline| deadline <= height)
}

/// By when a node that is stopped must run again. A peer closes over any HTLC of its own that expires,
/// and over any of ours whose preimage it has and cannot hand back.
pub fn start_by(channel: &Channel) -> Option<Height> {
    let incoming = channel.incoming().map(|htlc| htlc.expiry.0.saturating_sub(margin(0)));
    let outgoing = channel.outgoing().map(|htlc| htlc.expiry.0.saturating_sub(margin(u32::MAX)));
    incoming.chain(outgoing).min().map(Height).filter(|_| !channel.is_closed())
}

/// How many blocks before its expiry an HTLC is taken to the chain, once the peer has left its
/// preimage `unanswered` for so many. The two thus share the time, up to LDK's margin, and a short
/// expiry still leaves the peer some.
pub fn margin(unanswered: u32) -> u32 {
    unanswered.clamp(2 * CONFIRM, 36)
}

/// When a commitment should have confirmed, and the value of the HTLCs that wait for that. They
/// count whichever commitment holds them, because the peer chooses the one that confirms.
/// Each counts less what claiming it costs at `rate`, and nothing if it would not be claimed, or we
/// would pay to let the peer take small ones.
pub(crate) fn for_commitment(channel: &Channel, rate: FeeRate) -> Option<(Height, Amount)> {
    let unanswered = channel.outgoing().filter(|htlc| !htlc.is_resolved());
    let unpaid = channel.incoming().filter(|htlc| htlc.preimage().is_some());
    (unanswered.map(|htlc| (htlc.expiry.plus(GRACE + CONFIRM), htlc.amount)))
        .chain(unpaid.map(|htlc| (Height(htlc.expiry.0.saturating_sub(CONFIRM)), htlc.amount)))
        .map(|(by, amount)| (by, once_claimed(amount, rate)))
        .reduce(|(first, sum), (by, amount)| (first.min(by), sum + amount))
        .map(|(by, sum)| (by, sum.floor()))
}

/// The value, likewise, of the incoming HTLCs whose preimages may yet come.
pub(crate) fn undecided(channel: &Channel, rate: FeeRate) -> Amount {
    let open = channel.incoming().filter(|htlc| htlc.is_locked_in() && !htlc.is_settled());
    open.map(|htlc| once_claimed(htlc.amount, rate).floor()).sum()
}

fn once_claimed(amount: Msat, rate: FeeRate) -> Msat {
    let (least, cost) = (Msat::from(rate * BREAK_EVEN), Msat::from(rate * BREAK_EVEN * 3 / 4));
    if amount < least { Msat::ZERO } else { amount - cost }
}

/// When the timeout of an outgoing HTLC should have confirmed.
pub(crate) fn for_timeout(expiry: Height) -> Height {
    expiry.plus(GRACE + 2 * CONFIRM)
}

/// Whether a transaction in block `mined` has `depth` confirmations when the tip is `height`.
pub fn is_buried(mined: Height, depth: u32, height: Height) -> bool {
    mined.plus(depth) <= height.plus(1)
}
