//! Our updates, signatures and revocations.
//!
//! Updates leave together with the signature that covers them, so the first transmission and a
//! retransmission are the same code. Only a preimage may go ahead.

use std::mem;
use std::sync::Arc;

use lightning::ln::msgs;

use super::backing::Backing;
use super::view::View;
use super::{Channel, Signing};
use crate::commitment::{Contents, Htlc, funder_cost};
use crate::extras::ATTRIBUTION;
use crate::htlc::{Fate, IncomingStage as In, OutgoingStage as Out};
use crate::message::{encode, encode_add, encode_fail, encode_fulfill, encode_malformed};
use crate::reply::Reply;
use crate::{
    AddHtlc, AddedHtlc, Blinding, Carrier, CommitmentNumber, Direction, Effects, Env, Event,
    Extras, Failure, Feerate, Hold, HtlcId, IncomingHtlc, Msat, NewHtlc, Onion, Outcome, Refusal,
    Room, Route, Side,
};

/// A funder keeps back the fee of one more HTLC at twice the rate. That pays for eight more outputs,
/// and one for each that is pending. Two are left for what it settles or pays meanwhile.
const BUFFERED_OUTPUTS: usize = 6;

impl Channel {
    /// Whether an HTLC of `amount` should wait for the signature after the next. A peer that is the
    /// funder may be spending all that it can at this moment, and LND force-closes if it then cannot
    /// pay for our new outputs.
    pub fn is_batch_full(&self, amount: Msat) -> bool {
        let offers = self.session.offers.iter().map(|htlc| htlc.amount);
        if self.terms.funder == Side::Local || offers.len() < BUFFERED_OUTPUTS {
            return false;
        }
        let pending = self.outgoing.iter().filter(|htlc| htlc.stage <= Out::LockedIn);
        let pending = pending.filter(|htlc| !self.is_dust(htlc.amount)).count();
        self.most_outputs(offers.chain([amount])) > BUFFERED_OUTPUTS + pending
    }

    /// Queues an HTLC for [`Channel::sign`], which must follow before anything else is done to
    /// the channel. The caller holds the bound on dust, as only it knows what it has paid for.
    pub fn offer(&mut self, env: &Env, htlc: NewHtlc) -> Result<(), Refusal> {
        if self.is_closed() || self.is_shutting_down() {
            return Err(Refusal::Closing);
        }
        if !self.can_offer() {
            return Err(Refusal::Busy);
        }
        let contents = self.planned_contents();
        self.room_in(&contents, &[htlc.amount]).check(htlc.amount)?;
        if self.is_dust(htlc.amount) && self.pauses_dust(env, htlc.amount)
            || !self.bears(env, contents.feerate.max(self.local.feerate), Some(htlc.amount))
        {
            return Err(Refusal::DustExposure);
        }
        self.session.offers.push(htlc);
        Ok(())
    }

    /// The peer's next commitment at its fullest: with both sides' unsigned HTLCs and the higher
    /// of the fee rates, and without counting on a removal that is not yet acknowledged.
    pub(super) fn planned_contents(&self) -> Contents {
        let mut contents = self.contents(View::RemoteNext);
        contents.feerate = contents.feerate.max(self.session.feerate.unwrap_or_default());
        for htlc in self.session.adds.iter().map(AddHtlc::htlc) {
            contents.remote = contents.remote.saturating_sub(htlc.amount);
            contents.htlcs.push(htlc);
        }
        for (offer, id) in self.session.offers.iter().zip(self.counters.outgoing_htlcs..) {
            let (id, NewHtlc { amount, hash, expiry, .. }) = (HtlcId(id), offer.clone());
            contents.local -= amount;
            contents.htlcs.push(Htlc { direction: Direction::Outgoing, id, amount, hash, expiry });
        }
        contents
    }

    /// The HTLC outputs of whichever side's commitment has more.
    pub(super) fn most_outputs(&self, amounts: impl Iterator<Item = Msat>) -> usize {
        let dust_limit = self.terms.local.dust_limit.min(self.terms.remote.dust_limit);
        amounts.filter(|amount| amount.floor() >= dust_limit).count()
    }

    /// The most HTLCs that we may have offered at once.
    pub fn slots(&self) -> usize {
        self.terms.remote.max_accepted_htlcs.min(self.terms.local.max_accepted_htlcs).into()
    }

    /// What is left behind HTLCs of the amounts `ahead`, with the fee of one more like `next` kept back.
    pub fn room(&self, ahead: &[Msat], next: Msat) -> Room {
        let mut room = self.room_in(&self.planned_contents(), &[ahead, &[next]].concat());
        ahead.iter().for_each(|amount| room.take(*amount));
        room
    }

    /// What `contents` leave, once the fee of the `new` HTLCs is kept back.
    fn room_in(&self, contents: &Contents, new: &[Msat]) -> Room {
        let ((count, in_flight), theirs) = (contents.offered_by(Side::Local), &self.terms.remote);
        Room {
            least: theirs.htlc_minimum.max(Msat(1)),
            most: theirs.max_in_flight,
            slots: self.slots().saturating_sub(count),
            balance: self.spendable(contents, new),
            in_flight,
        }
    }

    /// The balance that we may offer, if the commitment gains the outputs of the `new` HTLCs.
    fn spendable(&self, contents: &Contents, new: &[Msat]) -> Msat {
        let outputs =
            self.most_outputs(contents.htlcs.iter().map(|h| h.amount).chain(new.iter().copied()));
        let spendable = |backing: Backing| {
            // Also for dust, which costs it no fee: LDK force-closes over any HTLC that finds it short.
            let needed = backing.reserve(Side::Remote) + funder_cost(contents.feerate, outputs);
            if self.terms.funder == Side::Remote
                && backing.balance(contents, Side::Remote) < needed.into()
            {
                return Msat::ZERO;
            }
            // Until a splice is locked, Core Lightning holds our HTLCs to the reserve in force.
            let more = self.reserve(Side::Local).checked_sub(backing.reserve(Side::Local));
            let kept = self.kept_back(&backing, contents, outputs) + more.unwrap_or_default();
            backing.balance(contents, Side::Local).saturating_sub(kept.into())
        };
        self.backings().map(spendable).min().unwrap_or_default()
    }

    /// Gives a locked-in incoming HTLC its outcome. That is durable at once, whether or not the
    /// channel is connected or even open, and a later [`Channel::sign`] sends it.
    ///
    /// Does nothing and returns false if the HTLC is unknown, not locked in or already settled,
    /// or if the preimage is not its own.
    pub fn settle(&mut self, id: HtlcId, outcome: Outcome, effects: &mut Effects) -> bool {
        self.settle_with(id, outcome, &Extras::default(), effects)
    }

    /// As [`Channel::settle`], with the `extras` that the next peer sent.
    pub fn settle_with(
        &mut self,
        id: HtlcId,
        outcome: Outcome,
        extras: &Extras,
        effects: &mut Effects,
    ) -> bool {
        let Some(htlc) = self.incoming_htlc(id).filter(|htlc| htlc.is_locked_in()) else {
            return false;
        };
        let outcome = match (outcome, htlc.route()) {
            (_, None) => return false,
            (Outcome::Fulfilled(preimage), _) if preimage.hash() != htlc.hash => return false,
            // Without the onion's secret, no other failure can be sent.
            (Outcome::Failed(_), Some(Route::Reject(malformed))) if htlc.secret.is_none() => {
                Outcome::Failed(malformed.clone())
            }
            // Every failure passes here, so none can tell a payer anything about a blinded path.
            (Outcome::Failed(failure), _) => {
                Outcome::Failed(htlc.blinding().map_or(failure, Blinding::failure))
            }
            (outcome, _) => outcome,
        };
        let extras = if htlc.blinding.is_some() { &extras.without(ATTRIBUTION) } else { extras };
        self.emit_extras(Carrier::OurRemoval, id, extras, effects);
        self.emit(Event::Settled { id, outcome }, effects);
        true
    }

    /// Sends the preimage of an HTLC that has just been settled, which a later [`Channel::sign`]
    /// covers. The peer can pass it on at once. No [`Signing`] of this channel may be unfinished.
    pub fn reveal(&mut self, env: &Env, id: HtlcId, effects: &mut Effects) {
        let htlc = self.incoming_htlc(id).filter(|htlc| htlc.stage == In::LockedIn);
        let is_paid = htlc.is_some_and(|htlc| htlc.preimage().is_some());
        let is_held = self.is_shutting_down() || self.holds_outcomes();
        if is_paid && self.is_live() && !is_held && self.session.revealed.insert(id) {
            self.end_hold(env, id, effects);
            effects.messages.extend(self.incoming_htlc(id).map(|htlc| self.removal(htlc)));
        }
    }

    /// Fixes the hold time of an HTLC whose outcome is about to leave.
    fn end_hold(&mut self, env: &Env, id: HtlcId, effects: &mut Effects) {
        if let Some(hold) = self.incoming_htlc(id).and_then(|htlc| htlc.hold?.ended(env.unix_ms)) {
            self.emit(Event::Held(id, hold), effects);
        }
    }

    /// Gives an outgoing HTLC back the onion that it lost in a takeover, from its source's
    /// [`Route`]. Without it a retransmission carries a blank onion, which the peer fails back.
    pub fn restore_onion(&mut self, id: HtlcId, onion: Arc<Onion>) {
        if let Some(index) = self.outgoing_index(id).filter(|&at| self.outgoing[at].needs_onion()) {
            self.outgoing[index].onion = Some(onion);
        }
    }

    /// Sends whatever is owed: offers, settlements, a signature for the peer's updates, a new fee
    /// rate if we are the funder, or the first `closing_signed`. Does nothing if nothing is.
    pub fn sign(&mut self, env: &Env, effects: &mut Effects) {
        let signing = self.begin_signing(env, effects);
        effects.messages.extend(signing.into_iter().flat_map(Signing::finish));
    }

    /// As [`Channel::sign`], but leaves the curve work of a `commitment_signed` to the caller, who
    /// can do it while the events commit. It must be the next message that this channel sends.
    pub fn begin_signing(&mut self, env: &Env, effects: &mut Effects) -> Option<Signing> {
        self.advance_splices(env, effects);
        if self.session.owes_shutdown {
            self.send_shutdown(effects);
        }
        if self.can_sign() {
            let feerate = self.next_feerate(env);
            if feerate != self.remote.feerate || self.unsigned_updates() > 0 {
                return Some(self.sign_next(env, feerate, effects));
            }
        }
        self.propose_close(env, effects);
        None
    }

    /// How many updates of either side wait for our next signature.
    pub fn unsigned_updates(&self) -> usize {
        let unsigned = |htlc: &&IncomingHtlc| htlc.stage == In::Received || self.is_leaving(htlc);
        self.session.offers.len()
            + self.incoming.iter().filter(unsigned).count()
            + self.outgoing.iter().filter(|htlc| htlc.stage == Out::Removed).count()
    }

    /// Whether our next signature carries the HTLC's outcome.
    pub(super) fn is_leaving(&self, htlc: &IncomingHtlc) -> bool {
        htlc.stage == In::LockedIn && htlc.is_settled() && !self.holds_outcomes()
    }

    fn sign_next(&mut self, env: &Env, feerate: Feerate, effects: &mut Effects) -> Signing {
        if feerate != self.remote.feerate {
            self.session.held_ticks = 0;
        }
        let leaving = self.incoming.iter().filter(|htlc| self.is_leaving(htlc));
        for id in Vec::from_iter(leaving.map(|htlc| htlc.id)) {
            self.end_hold(env, id, effects);
        }
        let offers = mem::take(&mut self.session.offers);
        for (offer, id) in offers.iter().zip(self.counters.outgoing_htlcs..) {
            self.emit_extras(Carrier::OurAdd, HtlcId(id), &offer.extras, effects);
        }
        let added = (offers.iter())
            .map(|&NewHtlc { source, source_amount, amount, hash, expiry, .. }| AddedHtlc {
                source,
                source_amount,
                amount,
                hash,
                expiry,
            })
            .collect();
        self.emit(Event::Signed { number: self.remote_number().next(), feerate, added }, effects);
        for (htlc, offer) in self.outgoing.iter_mut().rev().zip(offers.into_iter().rev()) {
            htlc.onion = Some(offer.onion);
        }
        self.hold_outcomes(effects);
        self.send_updates(env, effects)
    }

    /// Sends the updates of our last signature, which must follow them.
    pub(super) fn send_updates(&mut self, env: &Env, effects: &mut Effects) -> Signing {
        let (id, messages) = (self.id(), &mut effects.messages);
        let removed = self.incoming.iter().filter(|htlc| htlc.stage == In::RemovalSigned);
        let revealed = mem::take(&mut self.session.revealed);
        messages.extend(
            removed.filter(|htlc| !revealed.contains(&htlc.id)).map(|htlc| self.removal(htlc)),
        );
        messages.extend(self.signed_adds());
        let contents = self.contents(View::RemoteNewest);
        if self.terms.funder == Side::Local && contents.feerate != self.remote.feerate {
            let feerate_per_kw = contents.feerate.0;
            messages.push(encode(&msgs::UpdateFee { channel_id: id.into(), feerate_per_kw }));
        }
        let (keyring, point) = (self.keyring(env), self.remote_point(contents.number));
        Signing {
            terms: self.shared_terms(),
            keyring,
            candidates: (self.candidates().iter())
                .map(|it| (it.funding, self.backing_of(it).contents(&contents)))
                .collect(),
            contents,
            point,
            keys: self.take_derived(point),
        }
    }

    /// Each of our messages that adds, fulfils or fails an HTLC, and that the peer may not have had,
    /// just as it was sent. A preimage that has not gone ahead is among them too.
    pub fn updates_under_way(&self) -> impl Iterator<Item = Vec<u8>> {
        let has_left = |htlc: &&IncomingHtlc| {
            htlc.stage == In::RemovalSigned
                || htlc.stage == In::LockedIn && htlc.preimage().is_some()
        };
        self.incoming.iter().filter(has_left).map(|it| self.removal(it)).chain(self.signed_adds())
    }

    fn signed_adds(&self) -> impl Iterator<Item = Vec<u8>> {
        self.outgoing.iter().filter(|htlc| htlc.stage == Out::Signed).map(|htlc| {
            let onion = htlc.onion.as_deref().unwrap_or(&Onion([0; Onion::LENGTH]));
            encode_add(self.id(), htlc, onion, &self.extras(Carrier::OurAdd, htlc.id))
        })
    }

    fn removal(&self, htlc: &IncomingHtlc) -> Vec<u8> {
        let received = &self.extras(Carrier::OurRemoval, htlc.id);
        let hold = if let Some(Hold::For(time)) = htlc.hold { Some(time) } else { None };
        let reply = htlc.secret.as_ref().map(|secret| Reply { secret, hold, received });
        let is_hidden = htlc.blinding().is_some_and(|it| !it.is_introduction);
        match (&htlc.fate, reply) {
            (Fate::Settled(Outcome::Fulfilled(preimage)), reply) => {
                let extras = reply.map(|reply| reply.fulfillment()).unwrap_or_default();
                encode_fulfill(self.id(), htlc.id, preimage, &extras)
            }
            (Fate::Settled(Outcome::Failed(failure)), Some(reply)) if !is_hidden => {
                let (reason, extras) = reply.failure(failure);
                encode_fail(self.id(), htlc.id, &reason, &extras)
            }
            (Fate::Settled(Outcome::Failed(Failure::Malformed { code, onion_hash })), _) => {
                encode_malformed(self.id(), htlc.id, *code, onion_hash)
            }
            _ => unreachable!("`settle` gives an HTLC an outcome that can be sent"),
        }
    }

    /// Revokes the commitment before our current one.
    pub(super) fn send_revocation(&mut self, env: &Env, effects: &mut Effects) {
        let keyring = self.keyring(env);
        let (revoked, next) = (CommitmentNumber(self.local.number.0 - 1), self.local.number.next());
        let revoked = if picket_sabotage::sabotaged("wrong_secret") { next } else { revoked };
        let point = self.local_point(&keyring, next);
        self.session.next_point = Some(Box::new((next, point)));
        effects.messages.push(encode(&msgs::RevokeAndACK {
            channel_id: self.id().into(),
            per_commitment_secret: keyring.commitment_secret(revoked).secret_bytes(),
            next_per_commitment_point: point,
            release_htlc_message_paths: Vec::new(),
        }));
    }
}
