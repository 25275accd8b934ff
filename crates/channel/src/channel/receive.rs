//! The peer's updates, signatures and revocations.

use std::mem;

use bitcoin::Amount;
use bitcoin::secp256k1::SecretKey;
use lightning::ln::msgs;
use picket_format::Level;

use super::backing::Backing;
use super::view::View;
use super::{Channel, Link, verify_commitment};
use crate::commitment::{Contents, Htlc, funder_cost};
use crate::effects::require;
use crate::failure::BAD_ONION;
use crate::htlc::OutgoingStage;
use crate::{
    AddHtlc, Carrier, Direction, Effects, Env, Event, Extras, Failure, Feerate, Hold, HtlcId,
    Message, Msat, Notice, Outcome, Point, ReceivedHtlc, Route, Side, Violation, curve, onion,
};

/// Lock times from here up are timestamps.
const FIRST_TIMESTAMP: u32 = 500_000_000;

impl Channel {
    /// Takes one message from the peer. Call [`Channel::sign`] after the last of a batch.
    ///
    /// On an error nothing has changed and nothing was added to `effects`.
    pub fn handle(
        &mut self,
        env: &Env,
        message: Message,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        self.check_turn(&message)?;
        let is_update = self.is_live()
            && matches!(
                message,
                Message::AddHtlc(_) | Message::RemoveHtlc { .. } | Message::UpdateFee(_)
            );
        self.take(env, message, effects)?;
        if is_update {
            self.end_signing_by_update(effects);
        }
        Ok(())
    }

    fn take(
        &mut self,
        env: &Env,
        message: Message,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        match message {
            Message::Warning(_) => {
                self.raise_close(env, effects);
                Ok(())
            }
            Message::Reestablish(reestablish) => self.on_reestablish(env, &reestablish, effects),
            // A preimage is worth money whatever has become of the channel.
            Message::RemoveHtlc { id, outcome, extras, .. } if self.is_deaf() => {
                effects.notices.extend(self.preimage_notice(id, &outcome, &extras));
                Ok(())
            }
            Message::ClosingSigned(signed) if self.session.link == Link::Recounting => {
                self.sign_closing_again(env, &signed, effects);
                Ok(())
            }
            Message::Shutdown(shutdown)
                if self.session.link == Link::Recounting && self.session.closing.is_negotiated =>
            {
                self.on_shutdown(env, shutdown, effects)
            }
            Message::ClosingComplete(offer) if self.takes_versions(env) => {
                self.on_closing_complete(env, *offer, effects)
            }
            Message::ClosingSig(answer) if self.takes_versions(env) => {
                self.on_closing_sig(env, *answer, effects)
            }
            _ if self.is_deaf() => Ok(()),
            // LND sends one for any passing trouble, and closes nothing. A peer that wants a close
            // broadcasts, or shows in `channel_reestablish` that it has lost its state.
            Message::Error(error) => {
                self.splice_warned(&error.data, effects);
                self.disconnected();
                self.session.link = Link::Failed;
                Ok(())
            }
            // LND may send this ahead of `channel_reestablish`.
            Message::ChannelReady(ready) => {
                self.on_channel_ready(env, &ready, effects);
                Ok(())
            }
            _ if self.session.link != Link::Up => {
                Err(Violation::Warn("a message came before `channel_reestablish`".into()))
            }
            Message::Shutdown(shutdown) => self.on_shutdown(env, shutdown, effects),
            Message::ClosingSigned(signed) => self.on_closing_signed(env, &signed, effects),
            Message::ClosingComplete(offer) => self.on_closing_complete(env, *offer, effects),
            Message::ClosingSig(answer) => self.on_closing_sig(env, *answer, effects),
            Message::OpenChannel(_)
            | Message::AcceptChannel(_)
            | Message::FundingCreated(_)
            | Message::FundingSigned(_) => {
                Err(Violation::Warn("the channel is already funded".into()))
            }
            _ if !self.is_ready() => {
                Err(Violation::Warn("an update came before `channel_ready`".into()))
            }
            Message::AddHtlc(add) => self.on_add(env, add),
            Message::RemoveHtlc { id, outcome, extras, .. } => {
                self.on_remove(id, outcome, extras, effects)
            }
            Message::UpdateFee(update) => self.on_fee(Feerate(update.feerate_per_kw)),
            Message::CommitmentSigned(signed) => self.on_commitment_signed(env, signed, effects),
            Message::Splice(..) if env.level < Level::FOUR => {
                Err(Violation::Warn("splicing was not negotiated".into()))
            }
            Message::Splice(_, message) => self.on_splice_message(env, *message, effects),
            Message::RevokeAndAck(revoke) => self.on_revoke(&revoke, effects),
        }
    }

    fn is_deaf(&self) -> bool {
        self.is_closed() || self.stopped || self.is_failed_by_peer() || self.is_parked()
    }

    /// Checks what can be checked alone. The rest waits for the signature, because what the peer
    /// can afford depends on which of our updates it will have acknowledged by then.
    fn on_add(&mut self, env: &Env, add: AddHtlc) -> Result<(), Violation> {
        let (ours, unsigned) = (&self.terms.local, &self.session.adds);
        let (id, next) = (add.id.0, self.counters.incoming_htlcs + unsigned.len() as u64);
        require!(id == next, "HTLC {id} was offered where {next} was due");
        require!(
            add.amount >= ours.htlc_minimum.max(Msat(1)),
            "HTLC {id} is for {}, below the minimum",
            add.amount
        );
        require!(add.expiry.0 < FIRST_TIMESTAMP, "the expiry of HTLC {id} is not a block height");
        require!(
            unsigned.len() < usize::from(ours.max_accepted_htlcs),
            "more than {} HTLCs were offered",
            ours.max_accepted_htlcs
        );
        // A splice may have lowered the capacity since the first of those came.
        let added = unsigned.iter().map(|add| add.amount).sum();
        let room = Msat::from(self.funding().capacity).saturating_sub(added);
        require!(add.amount <= room, "HTLC {id} exceeds the channel's capacity");
        self.session.adds.push(add);
        self.session.arrivals.push(env.unix_ms);
        Ok(())
    }

    fn preimage_notice(&self, id: HtlcId, outcome: &Outcome, extras: &Extras) -> Option<Notice> {
        let (&Outcome::Fulfilled(preimage), htlc) = (outcome, self.outgoing_htlc(id)?) else {
            return None;
        };
        let notice = Notice::Preimage { source: htlc.source, preimage, extras: extras.clone() };
        (preimage.hash() == htlc.hash).then_some(notice)
    }

    fn on_remove(
        &mut self,
        id: HtlcId,
        outcome: Outcome,
        extras: Extras,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        require!(
            self.outgoing_htlc(id).is_some_and(|htlc| htlc.stage == OutgoingStage::LockedIn),
            "HTLC {} was removed, but it is not committed",
            id.0
        );
        let Err(index) = self.session.removal_index(id) else {
            return Err(Violation::Fail(format!("HTLC {} was removed twice", id.0)));
        };
        let notice = self.preimage_notice(id, &outcome, &extras);
        match outcome {
            Outcome::Fulfilled(_) => {
                require!(notice.is_some(), "the preimage for HTLC {} is wrong", id.0);
            }
            Outcome::Failed(Failure::Malformed { code, .. }) => {
                require!(code & BAD_ONION != 0, "failure code {code} lacks the BADONION bit");
            }
            Outcome::Failed(_) => {}
        }
        effects.notices.extend(notice);
        self.session.removals.insert(index, (id, outcome, extras));
        Ok(())
    }

    fn on_fee(&mut self, feerate: Feerate) -> Result<(), Violation> {
        require!(self.terms.funder == Side::Remote, "only the funder may send `update_fee`");
        // The rate is judged with the signature. LND can send one that it then declines to sign.
        self.session.feerate = Some(feerate);
        Ok(())
    }

    /// Our next commitment with the peer's unsigned updates, if the peer may make them.
    pub(super) fn proposed_contents(&self) -> Result<Contents, Violation> {
        let (session, ours) = (&self.session, &self.terms.local);
        let mut contents = self.contents(View::LocalNext);
        contents.feerate = session.feerate.unwrap_or(contents.feerate);
        contents.htlcs.retain(|htlc| {
            let (Direction::Outgoing, Ok(index)) = (htlc.direction, session.removal_index(htlc.id))
            else {
                return true;
            };
            match session.removals[index].1 {
                Outcome::Fulfilled(_) => contents.remote += htlc.amount,
                Outcome::Failed(_) => contents.local += htlc.amount,
            }
            false
        });
        if session.adds.is_empty() && session.feerate <= Some(self.local.feerate) {
            return Ok(contents);
        }

        let added = session.adds.iter().map(|add| add.amount).sum();
        contents.htlcs.extend(session.adds.iter().map(AddHtlc::htlc));
        let (count, in_flight) = contents.offered_by(Side::Remote);
        require!(
            count <= usize::from(ours.max_accepted_htlcs),
            "more than {} HTLCs are pending",
            ours.max_accepted_htlcs
        );
        require!(in_flight <= ours.max_in_flight, "more than {} is in flight", ours.max_in_flight);
        let mut cost = Amount::ZERO;
        if self.terms.funder == Side::Remote {
            // Our newest HTLCs may have crossed the peer's updates, so it could not count them.
            let crossed = |htlc: &Htlc| {
                let stage = self.outgoing_htlc(htlc.id).map(|htlc| htlc.stage);
                htlc.direction == Direction::Outgoing && stage == Some(OutgoingStage::Acked)
            };
            let outputs = contents.untrimmed(&self.terms).filter(|htlc| !crossed(htlc)).count();
            cost = funder_cost(contents.feerate, outputs);
        }
        require!(
            self.backings().all(|it| it.balance(&contents, Side::Remote)
                >= added + (it.enforced_reserve + cost).into()),
            "the sender cannot afford its updates, the commitment fee and its reserve"
        );
        contents.remote -= added;
        Ok(contents)
    }

    /// A funder that is short pays what it has, and bitcoind takes no commitment below the lowest
    /// rate, whatever its child pays. Revoking the one before would leave us no way to the chain.
    /// Updates that cross can each be affordable and still add up to that.
    pub(super) fn check_relays(&self, contents: &Contents) -> Result<(), Violation> {
        require!(
            self.backings().all(|it| self.relays_on(&it, contents)),
            "the funder cannot pay enough for the commitment to relay"
        );
        Ok(())
    }

    /// Whether the commitment pays the lowest rate on this funding, and has an output. After a splice
    /// the reserves no longer see to that.
    pub(super) fn relays_on(&self, backing: &Backing, contents: &Contents) -> bool {
        let (terms, outputs) = (&*self.terms, contents.untrimmed(&self.terms).count());
        let pays = |side| {
            backing.contents(contents).payout(terms, side) >= terms.party(contents.owner).dust_limit
        };
        backing.balance(contents, terms.funder) >= funder_cost(Feerate::FLOOR, outputs).into()
            && (outputs > 0 || pays(Side::Local) || pays(Side::Remote))
    }

    /// `signed` is for the funding in force, and the `batch` has one for each candidate.
    pub(super) fn on_signed(
        &mut self,
        env: &Env,
        signed: &msgs::CommitmentSigned,
        batch: &[msgs::CommitmentSigned],
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        // An anchor can add to any fee that relays. The commitment before this one still does.
        if let Some(feerate) = self.session.feerate.filter(|feerate| *feerate < Feerate::FLOOR) {
            return Err(Violation::Warn(format!("a fee rate of {feerate} is too low to relay")));
        }
        let contents = self.proposed_contents()?;
        self.check_relays(&contents)?;
        // Our estimate may yet catch up, so the channel stays open for the peer to try again.
        if let Some(feerate) = self.session.feerate.filter(|feerate| *feerate > self.local.feerate)
            && let Some(objection) = env.objection_to(feerate)
        {
            return Err(Violation::Warn(objection));
        }
        let candidates = self.verify_candidates(env, &contents, batch)?;
        let mut ahead = Vec::new().into_iter();
        if let Some(checked) = self.take_checked(&contents, signed) {
            self.session.next_point =
                Some(Box::new((contents.number.next(), checked.next_point.0)));
            ahead = checked.onions.into_iter();
        } else {
            let keyring = self.keyring(env);
            let commitment = self.commitment(&keyring, &contents);
            let msgs::CommitmentSigned { signature, htlc_signatures, .. } = signed;
            verify_commitment(&keyring, &commitment, signature, htlc_signatures)?;
        }

        let adds = mem::take(&mut self.session.adds);
        let (arrivals, mut notes) = (mem::take(&mut self.session.arrivals), Vec::new());
        let removals = mem::take(&mut self.session.removals);
        for (id, _, extras) in &removals {
            self.emit_extras(Carrier::PeerRemoval, *id, extras, effects);
        }
        (self.session.feerate, self.session.may_repeat) = (None, false);
        let event = Event::Accepted {
            number: contents.number,
            feerate: contents.feerate,
            added: (adds.iter().zip(arrivals).zip(self.incoming.len()..))
                .map(|(add, held)| self.admit(env, add, ahead.next().flatten(), held, &mut notes))
                .collect(),
            removed: removals.into_iter().map(|(id, outcome, _)| (id, outcome)).collect(),
            signature: signed.signature.into(),
            htlc_signatures: signed.htlc_signatures.iter().map(|&each| each.into()).collect(),
        };
        self.emit(event, effects);
        self.note_resigned(candidates, effects);
        notes.into_iter().for_each(|event| self.emit(event, effects));
        self.send_revocation(env, effects);
        Ok(())
    }

    /// Peels an HTLC's onion, and refuses to forward one that this channel should not hold
    /// beside the `held` ones that it has. `notes` gets the events that are to follow its own.
    fn admit(
        &self,
        env: &Env,
        (add, came_unix_ms): (&AddHtlc, u64),
        ahead: Option<onion::Agreement>,
        held: usize,
        notes: &mut Vec<Event>,
    ) -> ReceivedHtlc {
        let onion::Peeled { mut route, secret, blinding, signals } =
            onion::peel(&env.keys.node_secret(), add, ahead, env);
        let hold = match &blinding {
            // The true time would tell the payer how far off the payee is.
            Some(blinding) => blinding.is_introduction.then_some(Hold::For(0)),
            None => secret.map(|_| Hold::Since(came_unix_ms)),
        };
        notes.extend(blinding.map(|it| Event::Blinded(add.id, it.into())));
        notes.extend(hold.map(|it| Event::Held(add.id, it)));
        let unwanted = self.is_shutting_down() || held >= env.max_onions;
        if unwanted && let Some(code) = route.refusal() {
            route = Route::Reject(code.into());
        } else if env.level >= Level::FOUR && !signals.is_empty() {
            notes.push(Event::Extras(Carrier::PeerAdd, add.id, signals));
        }
        ReceivedHtlc { amount: add.amount, hash: add.hash, expiry: add.expiry, route, secret }
    }

    fn on_revoke(
        &mut self,
        revoke: &msgs::RevokeAndACK,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let (number, secret) = (self.remote.revocations.next(), revoke.per_commitment_secret);
        require!(self.awaits_revocation(), "`revoke_and_ack` came with no signature to answer");
        // The peer has given this secret up, and it spends nothing without our revocation base.
        let point = SecretKey::from_slice(&secret).ok().and_then(|key| curve::tweak(None, &key));
        require!(
            point.map(Point::from) == Some(self.remote.point)
                && self.remote.revocations.accepts(&secret),
            "the secret for commitment {number} is wrong"
        );
        self.session.peer_point = Some(Box::new(revoke.next_per_commitment_point));
        let next_point = revoke.next_per_commitment_point.into();
        self.emit(Event::PeerRevoked { number, secret, next_point }, effects);
        Ok(())
    }
}

impl super::Session {
    fn removal_index(&self, id: HtlcId) -> Result<usize, usize> {
        self.removals.binary_search_by_key(&id, |(id, ..)| *id)
    }
}

impl AddHtlc {
    pub(super) fn htlc(&self) -> Htlc {
        let AddHtlc { id, amount, hash, expiry, .. } = *self;
        Htlc { direction: Direction::Incoming, id, amount, hash, expiry }
    }
}
