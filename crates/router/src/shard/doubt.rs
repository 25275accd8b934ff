//! What a shard does about a channel [in doubt](crate::doubt), and when that ends.
//!
//! Until then the node could not enforce the channel's HTLCs, so it gives nothing for them.

use std::collections::BTreeSet;

use picket_channel::{ChannelKey, HtlcId, Outcome, Route, Source};
use picket_onchain::ToChain;
use picket_onchain::deadlines::must_close;

use super::Shard;
use super::expiries::is_expiring;
use crate::mail::Settle;
use crate::{InDoubt, Item, Link};

/// The operator gets about six hours to reach the peer or to vouch.
const NOTICE_BLOCKS: u32 = 36;

impl Shard {
    /// Takes the operator's word that the channel's state is the latest, whatever its peer claims.
    /// If it is not, a force close loses every coin in the channel.
    ///
    /// Once its close has shown the state to be old, this only gives up its parts of held payments.
    pub fn vouch(&mut self, key: ChannelKey) -> Result<(), InDoubt> {
        if self.directory.has_unknown_close(key) {
            self.directory.write_off(key);
        } else if self.state.link(key).is_some_and(Link::may_be_refuted) {
            return Err(InDoubt::MayBeRefuted);
        } else {
            self.decide(key, |channel, _, effects| channel.resume(effects));
            self.lift_doubt(key);
        }
        Ok(())
    }

    /// Channels with an HTLC near or past its deadline that are not forced because they are in doubt. Each is
    /// an alert: the HTLC is lost if the state is the latest, and the channel if it is not.
    pub fn blocked_closes(&self) -> impl Iterator<Item = ChannelKey> {
        self.deadlines.blocked.iter().copied()
    }

    /// Whether an incoming HTLC that has not been handed over must wait until a doubt is lifted.
    ///
    /// One that is older than the doubt also waits for every channel with its next peer. A later
    /// state of one may have offered it already, and failing it would then lose its amount.
    pub(super) fn is_held_by_doubt(&self, key: ChannelKey, id: HtlcId) -> bool {
        let Some(link) = self.state.link(key) else { return false };
        let Some(htlc) = link.channel.incoming_htlc(id) else { return false };
        let may_have_left = || {
            let Some(Route::Forward { scid, .. }) = htlc.route() else { return false };
            id.0 < link.doubted_below
                && !is_expiring(htlc, self.chain.height)
                && !self.directory.doubted_exits(*scid).is_empty()
        };
        !link.certainty.is_sure() && !link.channel.is_closed() || may_have_left()
    }

    /// Collects an HTLC that a lost state forwarded, if the next peer has claimed that on chain.
    pub(super) fn collect_lost_forward(&mut self, key: ChannelKey, id: HtlcId) -> Option<()> {
        let link = self.state.link(key).filter(|link| id.0 < link.doubted_below)?;
        let htlc = link.channel.incoming_htlc(id)?;
        let &Route::Forward { scid, amount, .. } = htlc.route()? else { return None };
        let (hash, source) = (htlc.hash, Source { channel: key, htlc: id });
        let (outgoing, preimage) = self.directory.revealed_at_exit(scid, hash)?;
        let outcome = Outcome::Fulfilled(preimage);
        let scid = self.directory.scid_of(outgoing);
        self.settle(Settle { scid, ..Settle::here(source, outcome) });
        self.book_lost_forward(key, amount, hash);
        Some(())
    }

    /// Says over which channels this shard's pending payments may have left in a lost state, and
    /// forgets the swept ones that no shard names any more. Until then the chain is watched for a claim.
    pub(crate) fn review_suspected(&mut self) {
        let links = self.deadlines.busy.iter().filter_map(|key| self.state.link(*key));
        let old = links.flat_map(|link| {
            link.channel.incoming().take_while(|htlc| htlc.id.0 < link.doubted_below)
        });
        let forwards = old.filter_map(|htlc| match htlc.route()? {
            Route::Forward { scid, .. } => Some(*scid),
            _ => None,
        });
        let attempts = self.inherited_attempts.iter().filter_map(|id| {
            let (hash, _) = self.state.own.onions.get(id)?;
            Some(self.directory.doubted_for(self.attempt(*hash, *id).path.hops[0]))
        });
        let exits =
            BTreeSet::from_iter(forwards).into_iter().map(|it| self.directory.doubted_exits(it));
        let any = (!self.retried.is_empty()).then(|| self.directory.hiding());
        self.directory
            .report_suspected(self.id, exits.chain(attempts).chain(any).flatten().collect());
        std::mem::take(&mut self.kept).into_iter().for_each(|key| self.remove_if_finished(key));
    }

    /// The peer's `channel_reestablish` was taken.
    pub(super) fn peer_agreed(&mut self, key: ChannelKey) {
        let has_agreed = |link: &Link| link.channel.is_reestablished() || link.is_close_withheld();
        if self.state.link(key).is_some_and(has_agreed) && !self.directory.has_unknown_close(key) {
            self.lift_doubt(key);
        }
    }

    /// A peer's unproven claim that we are behind does not outlast an HTLC's deadline, unless the
    /// node has its own reason to doubt. A liar would otherwise keep the HTLC until its source had
    /// expired, and then claim it. Waiting guards against nobody: an honest peer that holds our
    /// secret shows it, and a dishonest one can lift the stop by agreeing.
    pub(super) fn overrule_claim(&mut self, key: ChannelKey) {
        if self.state.link(key).is_some_and(|link| link.certainty.is_sure()) {
            self.decide(key, |channel, _, effects| channel.resume(effects));
        }
    }

    fn lift_doubt(&mut self, key: ChannelKey) {
        if self.state.link(key).is_some_and(Link::is_close_withheld) {
            self.turn.output.chain.push(ToChain::Release(key));
        }
        let was_in_doubt = self.state.link(key).is_some_and(|link| !link.certainty.is_sure());
        if was_in_doubt {
            self.change(Item::Vouched(key));
            self.directory.lift_doubt(key);
            // A lost state may have told the operator that it had failed.
            let reason = "the channel's state was in doubt";
            self.decide(key, |channel, _, effects| channel.withdraw_splice(reason, effects));
            self.admission.note_changed(key);
        }
        self.close_if_unfunded(key);
        self.close_if_owed(key);
        // The source of an overdue HTLC may have been failed, and only a close books that loss.
        if self.deadlines.blocked.remove(&key) || was_in_doubt {
            self.close_if_overdue(key);
        }
    }

    /// Raises the alert for the channels that could not be closed for a deadline that is near.
    pub(super) fn note_blocked(&mut self) {
        let (before, soon) =
            (std::mem::take(&mut self.deadlines.blocked), self.chain.height.plus(NOTICE_BLOCKS));
        let is_blocked = |link: &Link| {
            let is_due = must_close(&link.channel, soon) && self.is_undefended(&link.channel);
            !link.certainty.is_sure() && (is_due || self.has_hold_ending(&link.channel, soon))
        };
        let busy = self.deadlines.busy.iter().copied();
        self.deadlines.blocked = busy.filter(|key| is_blocked(&self.state.links[key])).collect();
        for key in self.deadlines.blocked.difference(&before) {
            tracing::error!(
                channel = %self.state.links[key].channel.funding().outpoint,
                "an HTLC is near or past its deadline, but this channel's state may be old and its peer \
                 has not confirmed it; reach the peer, or vouch for the state if it is the latest"
            );
        }
    }
}
