//! The outgoing side of a forward: wait for the channel, offer once, and report how it ended.

use picket_channel::{
    Channel, ChannelKey, Extras, Failure, FailureCode, Outcome, Preimage, Source,
};
use rand::seq::SliceRandom;

use super::Shard;
use crate::admission::{Admission, Cause, Fit, Grounds, Refused};
use crate::mail::{Forward, Letter, Settle};
use crate::schedule::Signed;
use crate::{Limit, Link, Update};

/// So many updates are worth a signature of their own, and a rest would only hold up slots.
const FULL_BATCH: usize = 32;
/// Bounds the work for a forward that fits none of a hub's channels. For one that would fail
/// otherwise, only those count that have its balance.
const SIBLINGS_TRIED: usize = 32;

impl Shard {
    pub(super) fn enqueue(&mut self, key: ChannelKey, forward: Forward) {
        let (key, forward) = match forward.names_node {
            true => (self.channel_meant(key, &forward), forward),
            false => self.stand_in(key, forward),
        };
        match self.admit(key, |admission, context| admission.enqueue(context, forward)) {
            None => self.scheduler.touch([key]),
            Some(refused @ (_, Grounds(_, Cause { limit: Some(Limit::Line), .. }))) => {
                self.move_or_refuse(key, vec![refused])
            }
            Some(refused) => self.refuse(key, refused),
        }
    }

    /// Payers name a channel that closes by agreement until gossip reaches them, and LND holds its
    /// failure against all channels with that peer.
    fn stand_in(&mut self, named: ChannelKey, forward: Forward) -> (ChannelKey, Forward) {
        let is_closing = self.channel(named).is_some_and(Channel::is_shutting_down);
        if !is_closing || forward.htlc.source.is_own() {
            return (named, forward);
        }
        match self.channel_meant(named, &forward) {
            key if key == named || key == forward.htlc.source.channel => (named, forward),
            sibling => (sibling, Forward { moves: forward.moves + 1, ..forward }),
        }
    }

    /// Whether the channel has forwards waiting, and could offer them now.
    fn has_forwards(&self, channel: &Channel) -> bool {
        self.admission.waiting(channel.key()) > 0
            && channel.can_offer()
            && self.chain.is_fresh
            && self.is_reading(channel.peer())
    }

    /// Puts the channel in line if it has updates to sign and is not resting.
    pub(super) fn line_up(&mut self, key: ChannelKey) {
        let Some(link @ Link { channel, .. }) = self.state.link(key) else { return };
        if !channel.awaits_revocation() {
            self.scheduler.answered(key);
        }
        if channel.is_reestablished() {
            self.scheduler.touch(self.admission.take_awaiting(key));
        }
        let (has_forwards, updates) = (self.has_forwards(channel), channel.unsigned_updates());
        if !self.scheduler.may_sign(key, has_forwards || updates >= FULL_BATCH) {
            return;
        }
        if has_forwards || updates > 0 && channel.can_sign() {
            let forwards = if has_forwards { self.admission.waiting(key) } else { 0 };
            let is_cramped = self.admission.is_cramped(link);
            self.scheduler.wait_to_sign(key, channel.work(), forwards, is_cramped);
            self.hurry_own_payments(key);
        } else if !self.unread.contains_key(&key) {
            // It may still owe a fee rate or a closing signature.
            self.offer_and_sign(key);
        }
    }

    /// The node's own payments are few, and none is shed, so they need not wait in a long line.
    pub(super) fn hurry_own_payments(&mut self, key: ChannelKey) {
        let has_own = |channel: &Channel| channel.outgoing().any(|it| it.source.is_own());
        if self.scheduler.is_behind()
            && (self.channel(key).is_some_and(has_own) || self.admission.has_own(key))
        {
            self.scheduler.put_first(key);
        }
    }

    /// Puts the waiting forwards and all else that the channel owes under one signature.
    pub(super) fn offer_and_sign(&mut self, key: ChannelKey) {
        let Some(channel) = self.channel(key) else { return };
        let (could_sign, owed) = (channel.can_sign(), channel.unsigned_updates());
        let (has_forwards, was_pausing) = (self.has_forwards(channel), channel.is_pausing());
        let mut round = has_forwards.then(|| self.admit(key, Admission::begin_round)).flatten();
        let signing = self.decide(key, |channel, env, effects| {
            round.iter_mut().for_each(|round| round.offer(channel, env));
            Some((channel.peer(), channel.begin_signing(env, effects)?))
        });
        self.turn.signings.extend(signing.flatten());
        let offers = round.map(|round| self.admission.end_round(round)).unwrap_or_default();
        let offered = offers.source_expiries.len();
        self.observe_offers(key, &offers.source_expiries);
        self.stats.offered += offered as u64;
        self.stats.waited += offers.waited;
        if let Some(link) = self.state.link(key)
            && could_sign
            && link.channel.awaits_revocation()
        {
            let (updates, is_cramped) = (owed + offered, self.admission.is_cramped(link));
            self.scheduler.signed(key, Signed { updates, htlcs: link.htlcs(), is_cramped });
            self.note_burn(key);
        }
        // If that has ended a pause, the forwards that waited have had no round yet.
        if !was_pausing || self.channel(key).is_none_or(Channel::is_pausing) {
            self.scheduler.untouch(key);
        }
        self.move_or_refuse(key, offers.refused);
    }

    /// Fails those that a channel has `refused`, unless another with its peer can take them.
    fn move_or_refuse(&mut self, key: ChannelKey, mut refused: Vec<Refused>) {
        for fit in [Fit::Now, Fit::Later, Fit::Returning] {
            self.try_siblings(key, &mut refused, fit);
        }
        refused.into_iter().for_each(|refused| self.return_or_refuse(key, refused));
    }

    /// One that has moved here does not share this channel's fate.
    fn return_or_refuse(&mut self, key: ChannelKey, mut refused: Refused) {
        let named = (refused.0.moves > 0).then(|| self.directory.bearer(refused.0.scid)).flatten();
        let peer = |key| self.channel(key).map(Channel::peer);
        if let Some(named) = named.filter(|named| *named != key && peer(*named) == peer(key)) {
            match self.admit(named, |admission, context| admission.take_back(context, refused)) {
                None => return self.scheduler.touch([named]),
                Some(still) => refused = still,
            }
        }
        self.refuse(key, refused);
    }

    /// Has the peer's other channels take what this one cannot.
    fn try_siblings(&mut self, key: ChannelKey, refused: &mut Vec<Refused>, fit: Fit) {
        if !self.admission.wants_sibling(key, refused, fit) {
            return;
        }
        let mut siblings =
            self.channel(key).map(|it| self.channels_with(it.peer())).unwrap_or_default();
        siblings.retain(|it| *it != key);
        // At random, so that they fill evenly.
        siblings.shuffle(&mut self.rng);
        let mut weighed = 0;
        for (tried, sibling) in (1..).zip(siblings) {
            let has_moved = self
                .admit(sibling, |admission, context| admission.relieve(context, key, refused, fit));
            self.scheduler.touch((has_moved == Some(true)).then_some(sibling));
            weighed += usize::from(has_moved == Some(false));
            let counted = if refused.iter().any(|it| fit.may_save(it)) { weighed } else { tried };
            if counted >= SIBLINGS_TRIED || !self.admission.wants_sibling(key, refused, fit) {
                return;
            }
        }
    }

    /// Fails the waiting forwards that have run out of time or of hope.
    pub(super) fn give_up_on_forwards(&mut self) {
        if !self.chain.is_fresh {
            self.scheduler.note_outage();
        }
        self.admission.tick(self.now.online, &self.settings);
        for key in Vec::from_iter(self.admission.wanted()) {
            let peer = self.channel(key).and_then(|channel| self.state.peers.get(&channel.peer()));
            let is_absent = peer.is_some_and(|peer| peer.absent);
            let refused =
                self.admit(key, |admission, context| admission.give_up(context, is_absent));
            refused.into_iter().for_each(|refused| self.return_or_refuse(key, refused));
            // Those that wait for room try again, and fail if their line stands still.
            if self.channel(key).is_some_and(|channel| self.has_forwards(channel)) {
                self.scheduler.touch([key]);
            }
        }
    }

    /// Fails a forward that was never signed. Nothing is logged: a successor would try it afresh.
    fn refuse(&mut self, key: ChannelKey, (forward, Grounds(code, cause)): Refused) {
        let (source, scid) = (forward.htlc.source, forward.scid);
        // Its payer would take a sibling's state for that of the channel which it named.
        let code = if forward.moves > 0 { FailureCode::TemporaryChannelFailure } else { code };
        tracing::debug!(?source, ?code, ?cause, "refused a forward");
        let with_update = self.state.link(key).filter(|_| code.needs_update()).and_then(|link| {
            // A payer that knows only an alias must not learn where the channel is in the chain.
            let (update, settings) = (Update { scid, ..link.update? }, &self.settings);
            let signed = update.sign(&settings.keys, settings.chain_hash, link.channel.peer());
            Some(Failure::WithUpdate(code, signed))
        });
        let outcome = Outcome::Failed(with_update.unwrap_or(code.into()));
        let settle = Settle::here(source, outcome);
        match self.directory.shard_of_channel(source.channel).filter(|_| !source.is_own()) {
            Some(shard) => self.post(shard, Letter::Refuse(settle, cause)),
            None => self.tell_source(settle),
        }
    }

    /// A preimage is money whether or not the peer goes on to sign, so it goes upstream at once.
    pub(super) fn report_preimage(
        &mut self,
        key: ChannelKey,
        source: Source,
        preimage: Preimage,
        extras: Extras,
    ) {
        self.collected.insert(source);
        let scid = self.channel(key).and_then(|channel| channel.usable_id());
        let outcome = Outcome::Fulfilled(preimage);
        self.tell_source(Settle { source, outcome, extras, scid, keeper: None });
    }

    /// Reports an outcome that the link keeps.
    pub(super) fn report_outcome(&mut self, key: ChannelKey, source: Source, outcome: Outcome) {
        let scid = self.channel(key).and_then(|channel| channel.usable_id());
        let extras = self.state.link(key).and_then(|link| link.outcome_extras.get(&source));
        let (extras, keeper) = (extras.cloned().unwrap_or_default(), Some((self.id, key)));
        self.tell_source(Settle { source, outcome, extras, scid, keeper });
    }

    pub(super) fn tell_source(&mut self, settle: Settle) {
        // If the incoming channel is gone, any shard can find that out and acknowledge.
        let shard = self.directory.shard_of_channel(settle.source.channel).unwrap_or(self.id);
        self.post(shard, Letter::Settle(settle));
    }
}
