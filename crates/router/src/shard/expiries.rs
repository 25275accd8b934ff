//! Incoming HTLCs that reach their expiry, or stay long past it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use picket_channel::{
    Channel, ChannelKey, FailureCode, Height, IncomingHtlc, Outcome, Route, Source,
};
use picket_history::Reason;

use super::Shard;
use crate::mail::Settle;

/// The peer closes the channel at the HTLC's expiry, and blocks can come close together.
const FAIL_AHEAD_BLOCKS: u32 = 3;
/// A preimage in a new block takes a few steps longer to come here than the block's height does.
const PREIMAGE_WAIT: Duration = Duration::from_secs(10);
/// An honest peer has long since taken its HTLC back, by message or on chain.
const ABANDONED_BLOCKS: u32 = 2016;

/// The channels and HTLCs that the chain's height bears on.
#[derive(Default)]
pub(super) struct Deadlines {
    /// At least every channel with an HTLC, so that a block need not visit the idle ones.
    pub(super) busy: BTreeSet<ChannelKey>,
    /// Channels that must close for an HTLC's sake, and whose commitment may not be broadcast.
    pub(super) blocked: BTreeSet<ChannelKey>,
    /// For how many blocks each paid incoming HTLC has waited for its peer.
    pub(super) unanswered: BTreeMap<Source, u32>,
    /// HTLCs that are about to be failed, and since when.
    expiring: BTreeMap<Source, Duration>,
}

/// Whether the peer has left an HTLC with us that only a close will let us forget.
pub(super) fn is_abandoned(channel: &Channel, tip: Height) -> bool {
    !channel.is_closed() && channel.incoming().any(|h| h.expiry.plus(ABANDONED_BLOCKS) <= tip)
}

/// Whether the HTLC must be failed now if it is to be failed before its peer closes the channel.
pub(super) fn is_expiring(htlc: &IncomingHtlc, tip: Height) -> bool {
    htlc.expiry <= tip.plus(FAIL_AHEAD_BLOCKS)
}

impl Shard {
    /// Fails incoming HTLCs that are about to expire while the outgoing one is undecided, on chain
    /// or on a channel in doubt. The next peer might still claim that one. But ours could then no
    /// longer be collected, so waiting would only lose the incoming channel as well.
    pub(super) fn fail_expiring(&mut self) {
        let (before, now) = (std::mem::take(&mut self.deadlines.expiring), self.now.online);
        if !self.chain.is_fresh {
            return;
        }
        let channels = self.deadlines.busy.iter().filter_map(|key| self.state.link(*key));
        for channel in channels.map(|link| &link.channel).filter(|channel| channel.is_live()) {
            for htlc in channel.incoming() {
                if self.is_stranded(htlc) {
                    let source = Source { channel: channel.key(), htlc: htlc.id };
                    self.deadlines
                        .expiring
                        .insert(source, before.get(&source).copied().unwrap_or(now));
                }
            }
        }
        let due = self.deadlines.expiring.extract_if(.., |_, since| *since + PREIMAGE_WAIT <= now);
        for (source, _) in due.collect::<Vec<_>>() {
            let outcome = Outcome::Failed(FailureCode::PermanentChannelFailure.into());
            let settle = Settle::here(source, outcome);
            if self.admission.is_unrouted(source) {
                self.settle(settle);
                continue;
            }
            tracing::warn!(?source, "failing an HTLC that the chain has not decided in time");
            self.book_stranded(source);
            self.settle_for(settle, Some(Reason::OnChain.into()));
        }
    }

    fn is_stranded(&self, htlc: &IncomingHtlc) -> bool {
        let Some(Route::Forward { scid, .. }) = htlc.route() else { return false };
        htlc.is_locked_in()
            && is_expiring(htlc, self.chain.height)
            && !self.directory.has_only_enforceable_exits(*scid)
    }
}
