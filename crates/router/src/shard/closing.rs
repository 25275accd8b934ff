//! Closing channels, by choice or for an HTLC's deadline, and hearing what the chain decided.

use lightning::types::features::InitFeatures;
use picket_channel::{Channel, ChannelKey, Closure, Msat, Outcome};
use picket_onchain::{Finding, ToChain, View, Watch};
use picket_spending::Refusal;

use super::Shard;
use super::expiries::is_abandoned;
use crate::Item;
use crate::doubt::Clearance;

impl Shard {
    /// Takes the chain's latest state, and closes channels whose HTLCs cannot wait any longer.
    pub fn set_chain(&mut self, chain: View) {
        if chain.is_fresh && !self.chain.is_fresh {
            self.scheduler.touch(self.admission.wanted());
        }
        let (tip, is_new_block) = (chain.height, chain.height > self.chain.height);
        self.chain = chain;
        self.deadlines
            .busy
            .retain(|key| self.state.link(*key).is_some_and(|link| link.has_htlcs()));
        if is_new_block {
            self.age_preimages();
        }
        let is_overdue = |key: &ChannelKey| self.is_overdue(&self.state.links[key].channel);
        let overdue: Vec<_> = self.deadlines.busy.iter().copied().filter(is_overdue).collect();
        self.note_blocked();
        overdue.into_iter().for_each(|key| self.close_if_overdue(key));
        let is_left = |key: &ChannelKey| is_abandoned(&self.state.links[key].channel, tip);
        for key in self.deadlines.busy.iter().copied().filter(is_left).collect::<Vec<_>>() {
            self.overrule_claim(key);
            self.force_close(key, "an HTLC expired two weeks ago and was never taken back");
        }
    }

    pub(super) fn close_if_overdue(&mut self, key: ChannelKey) {
        // What waits in line may remove the HTLC.
        self.take_in_unread(key);
        // Only the chain service knows if a close that a source has shown is false.
        let is_due = |it: &Channel| it.closure() != Some(&Closure::OnChain) && self.is_overdue(it);
        if self.channel(key).is_some_and(is_due) {
            self.overrule_claim(key);
            self.force(key, "an HTLC is about to expire");
        }
    }

    /// The chain has gone on without the close that a source showed.
    fn close_unspent(&mut self, key: ChannelKey) {
        let shown = self.channel(key).filter(|it| it.closure() == Some(&Closure::OnChain));
        let Some(channel) = shown else { return };
        // A slow source causes this finding too, so only a deadline outweighs the peer's claim.
        if self.is_overdue(channel) {
            self.overrule_claim(key);
        }
        self.force(key, Finding::UNSPENT);
    }

    /// A forced close pays the wallet.
    pub(super) fn force_disallowed_closes(&mut self) {
        let guard = &self.settings.guard;
        let is_disallowed = |to| guard.check_payee(to) == Err(Refusal::Address);
        let channels = self.state.links().map(|link| &link.channel);
        let due = channels.filter(|it| it.due_delivery().is_some_and(is_disallowed));
        for key in Vec::from_iter(due.map(Channel::key)) {
            self.force_close(key, "the spending policy does not allow its close address");
        }
    }

    /// Starts a cooperative close.
    pub fn close(&mut self, key: ChannelKey) {
        self.decide(key, |channel, env, effects| channel.shutdown(env, effects));
    }

    /// Tells the channel how its present connection agrees on a close.
    pub(super) fn choose_way_to_close(&mut self, key: ChannelKey) {
        let Some(peer) = self.channel(key).map(Channel::peer) else { return };
        let is_simple = self.negotiated(peer, InitFeatures::supports_simple_close);
        self.state.links.get_mut(&key).expect("it is here").channel.set_simple_close(is_simple);
    }

    /// Closes an open channel for good, has our commitment broadcast, and tells the peer why. Does
    /// nothing to a channel that [is in doubt](crate::Link::is_in_doubt).
    pub fn force_close(&mut self, key: ChannelKey, reason: &str) {
        if self.channel(key).is_some_and(|channel| !channel.is_closed()) {
            self.force(key, reason);
        }
    }

    /// The one way to our commitment, whatever close is under way.
    pub(super) fn force(&mut self, key: ChannelKey, reason: &str) {
        if self.state.link(key).is_none_or(|link| link.clearance() != Clearance::Given) {
            return tracing::debug!(?key, ?reason, "a channel in doubt is not forced");
        }
        self.explaining(key, reason, |shard| {
            shard.decide(key, |channel, _, effects| match channel.is_closed() {
                true => channel.force_instead(effects),
                false => {
                    channel.force_close(effects);
                    effects.messages.push(picket_channel::error(channel.id(), reason));
                }
            })
        });
    }

    /// Does `step`. If that begins or forces the channel's close, the operator is told this `reason`.
    pub(super) fn explaining<T>(
        &mut self,
        key: ChannelKey,
        reason: &str,
        step: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let stand = |it: &Channel| (it.closure() == Some(&Closure::Forced), it.is_shutting_down());
        let (was_forced, was_shutting_down) = self.channel(key).map(stand).unwrap_or_default();
        let outcome = step(self);
        let Some(channel) = self.channel(key) else { return outcome };
        let (funding, peer) = (channel.funding().outpoint, channel.peer());
        match stand(channel) {
            (true, _) if !was_forced => tracing::warn!(
                channel = %channel.name(), %funding, %peer, ?reason, "force-closing a channel"
            ),
            (false, true) if !was_shutting_down => tracing::info!(
                channel = %channel.name(), %funding, %peer, ?reason, "closing a channel by agreement"
            ),
            _ => return outcome,
        }
        self.turn.output.chain.push(ToChain::Explain(key, reason.into()));
        outcome
    }

    /// Takes in what the chain service has found out about a channel.
    pub fn handle_finding(&mut self, key: ChannelKey, finding: Finding) {
        match finding {
            Finding::Confirmed(scid) => self.funding_confirmed(key, scid),
            Finding::Funding(standing) => self.funding_stands(key, standing),
            Finding::MovedTo(place) => self.directory.note_moved(key, place),
            Finding::FundingLost => self.funding_lost(key),
            Finding::Spent => {
                self.decide(key, |channel, _, effects| channel.closed_on_chain(effects));
                self.enforce(key);
            }
            Finding::Unspent => self.close_unspent(key),
            Finding::Closed(evidence) => {
                let Some(channel) = self.channel(key) else { return };
                self.directory.note_close(channel, evidence);
                self.admission.note_changed(key);
                self.close_if_overdue(key);
            }
            Finding::HtlcResolved(id, Outcome::Failed(_)) if self.may_have_been_paid(key, id) => {}
            Finding::HtlcResolved(id, outcome) => {
                // The claim of an HTLC that the channel knows pays no other of its hash.
                let is_lost = |channel: &Channel| id.0 >= channel.counters().outgoing_htlcs;
                if let Outcome::Fulfilled(preimage) = outcome
                    && self.channel(key).is_some_and(is_lost)
                {
                    self.directory.note_revealed(key, preimage);
                }
                self.decide(key, |channel, _, fx| channel.resolve_on_chain(id, outcome, fx));
            }
            Finding::Ahead(reached) => {
                let Some(channel) = self.channel(key) else { return };
                let reason = format!(
                    "on channel {}, our own commitment {reached} is on the chain, but our latest \
                     is {}: the store has lost committed updates, so nothing may be signed or \
                     broadcast from it",
                    channel.id(),
                    channel.local_number()
                );
                self.turn.output.halt = Some(crate::Stale { channel: key, reached, reason });
            }
            Finding::Claimed(ids) => self.admission.note_claimed(key, ids),
            Finding::Resolved => {
                // With no close it was never funded, so no state of it has paid anything.
                if self.directory.is_stuck_in_doubt(key) {
                    self.directory.lift_doubt(key);
                }
                self.change(Item::Swept(key));
                self.remove_if_finished(key);
            }
            Finding::SpliceMined(txid) => {
                self.decide(key, |channel, _, _| channel.splice_mined(txid));
                self.admission.note_changed(key);
            }
            Finding::Spliced(confirmed) => self.splice_confirmed(key, confirmed),
            Finding::Witnessed(txid, Ok(all)) => self.witness_splice(key, txid, all),
            Finding::Witnessed(txid, Err(reason)) => {
                self.decide(key, |channel, _, fx| channel.refuse_splice(txid, &reason, fx));
            }
            Finding::Funded(funding) => self.funded(key, funding),
            Finding::Paid(at) => self.resume_with(key, at, Msat::ZERO),
        }
    }

    /// Tells the chain service of the channel's splices, as they are now.
    pub(super) fn watch_again(&mut self, key: ChannelKey) {
        let watch = self.channel(key).map(|channel| ToChain::Watch(Box::new(Watch::of(channel))));
        self.turn.output.chain.extend(watch);
    }

    /// Gives the chain service the latest state of the channel, if it is closed.
    pub(super) fn enforce(&mut self, key: ChannelKey) {
        let closed = self.channel(key).filter(|channel| channel.is_closed()).cloned();
        if closed.as_ref().is_some_and(Channel::is_splicing) {
            self.watch_again(key);
        }
        self.turn.output.chain.extend(closed.map(|channel| ToChain::Enforce(Box::new(channel))));
        self.announce_close(key);
    }

    /// Forgets a swept channel once no forward depends on it.
    pub(super) fn remove_if_finished(&mut self, key: ChannelKey) {
        let Some(link) = self.state.link(key).filter(|link| link.swept) else { return };
        let channel = &link.channel;
        if !link.outcomes.is_empty()
            || channel.incoming().any(|htlc| htlc.is_locked_in() && !htlc.is_settled())
            || channel.outgoing().any(|htlc| !htlc.is_resolved())
        {
            return;
        }
        if self.directory.is_suspected(key) {
            self.kept.insert(key);
            return;
        }
        let peer = channel.peer();
        self.scheduler.count_htlcs(link.htlcs(), 0);
        self.directory.remove(channel);
        self.announcing.forget(channel);
        self.openings.unconfirmed.remove(&(peer, key));
        self.openings.given_up.remove(&key);
        let contact = self.peers.contacts.get_mut(&peer).expect("a channel's peer has a contact");
        contact.channels.remove(&channel.id());
        contact.presence.forget(key);
        if contact.channels.is_empty() {
            if contact.session.is_none() {
                self.peers.contacts.remove(&peer);
            }
            self.change(Item::Peer(peer, None));
            self.turn.output.dials.push((peer, None));
        }
        self.change(Item::Removed(key));
        self.admission.note_removed(key);
        self.turn.output.chain.push(ToChain::Forget(key));
    }
}
