//! Closing by agreement: `shutdown`, then `closing_signed` once no HTLC is left, unless the close is a
//! [simple one](super::simple_close).

use std::ops::RangeInclusive;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, Script, Transaction, WitnessVersion};
use lightning::ln::chan_utils::build_closing_transaction;
use lightning::ln::msgs::{ClosingSigned, ClosingSignedFeeRange, Shutdown};

use super::simple_close::{is_burn_script, is_simple_close};
use super::{Channel, Closure, Link};
use crate::commitment::{funder_cost, funding_digest, with_signatures};
use crate::effects::require;
use crate::htlc::OutgoingStage;
use crate::message::encode;
use crate::{Effects, Env, Event, Feerate, Msat, Side, Violation, curve};

/// The witness of a spend of the funding output, with signatures of the largest size.
pub(super) const WITNESS_WEIGHT: u64 = 224;

/// What our next proposal of a close waits for from the peer, which may never send it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The revocation that ends our last HTLCs. LND does not repeat it once it is closing.
    Revocation,
    /// The signature for our new fee rate. Core Lightning signs nothing after its `shutdown`.
    Signature,
    /// Updates that were lost with the last connection, if there are any. LDK repeats them after its
    /// `shutdown`, and force-closes on a proposal that crosses them.
    Repetition,
    /// An answer since the operator raised the close. Core Lightning gives one on each connection.
    Answer,
    /// The peer's own offer on a new connection, before we repeat our `shutdown`. LND needs that, and
    /// Core Lightning makes its offer without, and hangs up on it.
    Offer,
}

/// Whether BOLT 2 lets a `shutdown` name this script.
pub(crate) fn is_close_script(script: &Script) -> bool {
    match script.witness_version() {
        Some(WitnessVersion::V0) => script.is_p2wpkh() || script.is_p2wsh(),
        version => version.is_some(),
    }
}

impl Channel {
    /// Starts a cooperative close, connected or not. The channel takes no more HTLCs, and closes
    /// when those that it has are settled. Does nothing if that has begun.
    pub fn shutdown(&mut self, env: &Env, effects: &mut Effects) {
        if self.shutdown.is_none() && !self.is_closed() && !self.stopped {
            let script = self.terms.local.upfront_script.as_deref().unwrap_or(env.close_script);
            self.emit(Event::Shutdown(script.into()), effects);
            self.send_shutdown(effects);
        }
    }

    /// BOLT 2 allows no `shutdown` while an update of ours is unsigned, or a splice is not locked. It also
    /// waits until the peer has taken our HTLCs: in LND it can overtake one, which is then refused for good.
    pub(super) fn send_shutdown(&mut self, effects: &mut Effects) {
        let is_adding = self.outgoing.iter().any(|htlc| htlc.stage == OutgoingStage::Signed);
        self.session.owes_shutdown = !self.session.revealed.is_empty()
            || (is_adding || self.is_splicing()) && self.shutdown.is_some();
        if self.session.owes_shutdown {
            return;
        }
        effects.messages.extend(self.shutdown_message().filter(|_| self.is_reestablished()));
    }

    fn shutdown_message(&self) -> Option<Vec<u8>> {
        let scriptpubkey =
            self.shutdown.clone().filter(|_| !self.session.closing.holds_shutdown)?;
        Some(encode(&Shutdown { channel_id: self.id().into(), scriptpubkey }))
    }

    pub(super) fn on_shutdown(
        &mut self,
        env: &Env,
        Shutdown { scriptpubkey: script, .. }: Shutdown,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let promised = self.terms.remote.upfront_script.as_ref();
        if promised.is_some_and(|upfront| *upfront != script) {
            return Err(Violation::Warn("the script in `shutdown` is not the upfront one".into()));
        }
        let is_simple = self.session.closing.is_negotiated;
        if !self.may_pay_peer_at(&script) || !is_simple && is_burn_script(&script) {
            return Err(Violation::Decline(
                "the script in `shutdown` is not a segwit script".into(),
            ));
        }
        if !is_simple && self.peer_shutdown.as_ref().is_some_and(|earlier| *earlier != script) {
            return Err(Violation::Decline("the script in `shutdown` differs from before".into()));
        }
        self.session.closing.peer_script = is_simple.then(|| script.clone());
        if self.peer_shutdown.is_none() {
            self.emit(Event::PeerShutdown(script), effects);
        }
        self.session.peer_shutdown = true;
        match self.is_closed() {
            true => self.propose_close(env, effects),
            false => self.shutdown(env, effects),
        }
        Ok(())
    }

    /// An imported channel's promise may be older than the rules for scripts.
    pub(super) fn may_pay_peer_at(&self, script: &Script) -> bool {
        match &self.terms.remote.upfront_script {
            Some(promised) => promised.as_script() == script,
            None => is_close_script(script) || is_burn_script(script),
        }
    }

    /// Whether both sides have shut down on this connection and both balances are final.
    ///
    /// An HTLC of ours may be left that both sides have signed away, in a commitment that the peer
    /// has yet to revoke. If it failed, the chain decides it: the peer could still mine that one.
    pub(super) fn is_drained(&self) -> bool {
        (self.session.peer_shutdown || self.session.closing.holds_shutdown)
            && self.incoming.is_empty()
            && self.outgoing.iter().all(|htlc| htlc.stage == OutgoingStage::RemovalSigned)
            && self.session.adds.is_empty()
            && !self.is_splicing()
    }

    /// Whether the peer may hold our signature on a close, and no HTLC waits for the chain.
    pub fn may_have_agreed_close(&self) -> bool {
        self.shutdown.is_some()
            && self.peer_shutdown.is_some()
            && self.incoming.is_empty()
            && self.outgoing.iter().all(|htlc| htlc.resolved)
    }

    /// Whether `closing` could be hurried past the commitment that holds a failed HTLC, if one does.
    /// That takes an output of ours for a child to spend, which a delivery script is not. And our
    /// sources must take `closing` if miners do, so the peer may choose next to nothing of it: not the
    /// lock time or too low a fee, as in a simple close, nor a script that a filter could take for data.
    fn can_hurry(&self, closing: &Transaction) -> bool {
        let scripts = || closing.output.iter().map(|it| &it.script_pubkey);
        self.outgoing.iter().all(|htlc| htlc.resolved)
            || self.delivery_script().is_none()
                && !is_simple_close(closing)
                && scripts().any(|it| Some(it) == self.shutdown.as_ref())
                && scripts().all(|it| it.is_p2wpkh() || it.is_p2tr())
    }

    /// The address that its close by agreement would pay, once nothing else holds that close up.
    pub fn due_delivery(&self) -> Option<&Script> {
        let has_htlcs = !self.incoming.is_empty() || self.outgoing.iter().any(|it| !it.resolved);
        self.delivery_script()
            .filter(|_| self.shutdown.is_some() && !self.is_closed() && !has_htlcs)
    }

    fn owes_proposal(&self) -> bool {
        let closing = &self.session.closing;
        let is_our_turn = match closing.is_negotiated {
            true => !closing.is_done && closing.awaited.is_none() && !closing.holds_shutdown,
            false => self.terms.funder == Side::Local && self.session.closing_fee.is_none(),
        };
        is_our_turn && self.is_drained() && !self.stopped
    }

    /// What alone keeps us from proposing a close, if anything does. A peer need not wait for the
    /// like: Core Lightning proposes before it has revoked for a fee update, and then never does.
    pub fn close_awaits(&self) -> Option<Awaited> {
        let is_agreed = self.local.feerate == self.remote.feerate;
        let closing = &self.session.closing;
        match self.remote.signed_feerate {
            _ if closing.holds_shutdown => Some(Awaited::Offer),
            _ if closing.is_raising && closing.awaited.is_some() => Some(Awaited::Answer),
            _ if !self.owes_proposal() || self.is_closed() => None,
            None if is_agreed => self.session.may_repeat.then_some(Awaited::Repetition),
            None => Some(Awaited::Signature),
            // LDK force-closes on a proposal that overtakes a fee update.
            Some(signed) => {
                (is_agreed && signed == self.local.feerate).then_some(Awaited::Revocation)
            }
        }
    }

    /// Makes a close [await](Awaited::Repetition) what the peer may repeat on this connection.
    pub fn expect_repetition(&mut self) {
        self.session.may_repeat = true;
    }

    /// Proposes the close without what it [awaits](Self::close_awaits), once that is overdue.
    pub fn propose_close_anyway(&mut self, env: &Env, effects: &mut Effects) {
        if std::mem::take(&mut self.session.closing.holds_shutdown) {
            effects.messages.extend(self.shutdown_message());
            self.propose_close(env, effects);
        } else if self.owes_proposal() && self.close_awaits().is_some() {
            self.propose(env, effects);
        }
    }

    pub(super) fn propose_close(&mut self, env: &Env, effects: &mut Effects) {
        let is_settled = self.is_closed() || !self.awaits_revocation();
        if self.owes_proposal() && is_settled && self.close_awaits().is_none() {
            self.propose(env, effects);
        }
    }

    fn propose(&mut self, env: &Env, effects: &mut Effects) {
        if self.session.closing.is_negotiated {
            return self.offer_close(env, effects);
        }
        let fee =
            self.closing_cost(self.close_terms.feerate.unwrap_or(env.feerate).max(Feerate::FLOOR));
        let transaction = self.closing_transaction(fee);
        self.send_closing_signed(env, fee, self.closing_fees(env), &transaction, effects).ok();
    }

    /// Call it as the channel is reestablished.
    pub(super) fn await_offer_if_drained(&mut self) {
        self.session.closing.holds_shutdown =
            self.session.closing.is_negotiated && self.may_have_agreed_close();
    }

    /// Repeats our `shutdown` for a channel that was closed by agreement, and as funder the
    /// signature on what was agreed.
    pub(super) fn recount_close(&mut self, env: &Env, effects: &mut Effects) {
        self.await_offer_if_drained();
        effects.messages.extend(self.shutdown_message());
        if let Some(Closure::Cooperative(agreed)) = self.closure().cloned()
            && self.terms.funder == Side::Local
            && !self.session.closing.is_negotiated
            && !is_simple_close(&agreed)
        {
            let ours =
                agreed.output.iter().find(|it| Some(&it.script_pubkey) == self.shutdown.as_ref());
            let payout = ours.map_or(Amount::ZERO, |output| output.value);
            if let Some(fee) = self.share(Side::Local).checked_sub(payout) {
                self.send_closing_signed(env, fee, fee..=fee, &agreed, effects).ok();
            }
        }
    }

    /// As funder, answers a warning about our closing fee with the most that we would pay. LDK
    /// refuses a fee under its estimate, and force-closes if it gets no other. If it is going through
    /// the close again, the close on record stays the agreed one, and either may confirm.
    pub fn raise_close(&mut self, env: &Env, effects: &mut Effects) {
        let is_negotiating = self.session.link == Link::Recounting
            || self.session.link == Link::Up && !self.is_closed() && !self.stopped;
        if !is_negotiating || self.terms.funder == Side::Remote {
            return;
        }
        let Some(last) = self.session.closing_fee else { return };
        self.session.is_closing_fee_refused = true;
        let fee = *self.closing_fees(env).end();
        let transaction = self.closing_transaction(fee);
        if fee > last {
            self.send_closing_signed(env, fee, fee..=fee, &transaction, effects).ok();
        }
    }

    /// Agrees again with a funder that missed our answer. Its estimate may have moved, and LDK
    /// force-closes if it gets no agreement. Any fee of its own leaves us the same output.
    pub(super) fn sign_closing_again(
        &mut self,
        env: &Env,
        signed: &ClosingSigned,
        effects: &mut Effects,
    ) {
        let (fee, acceptable) = (Amount::from_sat(signed.fee_satoshis), self.closing_fees(env));
        if self.terms.funder == Side::Remote
            && !self.session.closing.is_negotiated
            && self.session.closing_fee.is_none()
            && acceptable.contains(&fee)
            && let Some(transaction) = self.signed_variant(fee, &signed.signature)
        {
            self.send_closing_signed(env, fee, acceptable, &transaction, effects).ok();
        }
    }

    pub(super) fn on_closing_signed(
        &mut self,
        env: &Env,
        signed: &ClosingSigned,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        if self.session.closing.is_negotiated {
            return Err(Violation::Warn("`closing_signed` came in a simple close".into()));
        } else if !self.is_drained() {
            return Err(Violation::Warn("`closing_signed` came before the channel drained".into()));
        }
        let fee = Amount::from_sat(signed.fee_satoshis);
        require!(fee <= self.share(self.terms.funder), "the funder cannot pay that closing fee");
        let Some(transaction) = self.signed_variant(fee, &signed.signature) else {
            return Err(Violation::Fail("the signature in `closing_signed` is invalid".into()));
        };

        let (mut acceptable, last) = (self.closing_fees(env), self.session.closing_fee);
        if signed.fee_range.is_none() {
            acceptable = self.with_room(acceptable, self.least_fee()..=self.share(Side::Local));
        }
        if acceptable.contains(&fee) || last == Some(fee) {
            let ours = if last == Some(fee) {
                self.sign_closing(env, &transaction)?
            } else {
                self.send_closing_signed(env, fee, acceptable, &transaction, effects)?
            };
            let complete = with_signatures(self.funding(), transaction, ours, signed.signature);
            self.close(Closure::Cooperative(complete), effects);
            return Ok(());
        }
        // With no range, each offer must be nearer than the last, and LND yields only a tenth a
        // round. Going straight to our limit would leave nothing to say while it comes down.
        let counter = match last.filter(|_| signed.fee_range.is_none()) {
            Some(last) if last < fee => last + Amount::ONE_SAT,
            Some(last) if self.funders_rate().is_some() => last - Amount::ONE_SAT,
            _ => fee,
        };
        let counter = counter.clamp(*acceptable.start(), *acceptable.end());
        let suits_peer = signed.fee_range.as_ref().is_none_or(|range| {
            (range.min_fee_satoshis..=range.max_fee_satoshis).contains(&counter.to_sat())
        });
        if !suits_peer || last == Some(counter) {
            let (min, max) = (acceptable.start().to_sat(), acceptable.end().to_sat());
            return Err(Violation::Warn(format!("the closing fee must be {min} to {max} sat")));
        }
        let transaction = self.closing_transaction(counter);
        self.send_closing_signed(env, counter, acceptable, &transaction, effects).map(drop)
    }

    pub(super) fn share(&self, side: Side) -> Amount {
        match side {
            Side::Local => self.worth().floor(),
            Side::Remote => (Msat::from(self.funding().capacity) - self.worth()).floor(),
        }
    }

    /// The closing fee at `feerate`, as far as the funder can pay it.
    fn closing_cost(&self, feerate: Feerate) -> Amount {
        feerate.fee(self.closing_weight()).min(self.share(self.terms.funder))
    }

    fn closing_weight(&self) -> u64 {
        self.closing_transaction(Amount::ZERO).weight().to_wu() + WITNESS_WEIGHT
    }

    /// Anything that relays if the peer pays. If we do, the chosen fee, or up to twice our estimate.
    /// A peer that has refused may also have what it can make us pay anyway by closing with its
    /// commitment.
    fn closing_fees(&self, env: &Env) -> RangeInclusive<Amount> {
        let twice = self.closing_cost(Feerate(env.feerate.max(Feerate::FLOOR).0.saturating_mul(2)));
        let chosen = self.close_terms.feerate.map(|it| self.closing_cost(it.max(Feerate::FLOOR)));
        let most = match (self.terms.funder, chosen) {
            (Side::Local, _) if self.session.is_closing_fee_refused => {
                let forced = funder_cost(self.remote.feerate, 0).min(self.share(Side::Local));
                twice.max(forced).max(chosen.unwrap_or_default())
            }
            (Side::Local, Some(chosen)) => return chosen..=chosen,
            (Side::Local, None) => twice,
            (Side::Remote, _) => self.share(Side::Remote),
        };
        self.least_fee()..=most
    }

    /// At its own lowest rate LDK counts a smaller witness, and still pays a satoshi a byte.
    fn least_fee(&self) -> Amount {
        Amount::from_sat(self.closing_weight().div_ceil(4)).min(self.closing_cost(Feerate::FLOOR))
    }

    fn closing_payout(&self, side: Side, fee: Amount) -> Amount {
        self.share(side) - if side == self.terms.funder { fee } else { Amount::ZERO }
    }

    /// The closing transaction, without an output that is dust to its owner.
    fn closing_transaction(&self, fee: Amount) -> Transaction {
        let [local, remote] = [Side::Local, Side::Remote].map(|side| {
            let payout = self.closing_payout(side, fee);
            if payout >= self.terms.party(side).dust_limit { payout } else { Amount::ZERO }
        });
        self.closing_with(local, remote)
    }

    fn closing_with(&self, local: Amount, remote: Amount) -> Transaction {
        let [ours, theirs] = [&self.shutdown, &self.peer_shutdown]
            .map(|script| script.clone().expect("both sides have sent `shutdown`"));
        build_closing_transaction(local, remote, ours, theirs, self.funding().outpoint)
    }

    /// The variant that the peer signed. It may give up its own output, and implementations differ
    /// on whose dust limit applies to ours.
    fn signed_variant(&self, fee: Amount, signature: &Signature) -> Option<Transaction> {
        let terms = &self.terms;
        let [local, remote] =
            [Side::Local, Side::Remote].map(|side| self.closing_payout(side, fee));
        let least_dust = terms.local.dust_limit.min(terms.remote.dust_limit);
        let most_dust = terms.local.dust_limit.max(terms.remote.dust_limit);
        let kept = |payout| (payout >= least_dust).then_some(payout);
        let locals = kept(local).into_iter().chain((local <= most_dust).then_some(Amount::ZERO));
        let key = self.funding().remote_key.key();
        locals
            .flat_map(|local| {
                let remotes = kept(remote).into_iter().chain([Amount::ZERO]);
                remotes.map(move |remote| self.closing_with(local, remote))
            })
            .filter(|variant| !variant.output.is_empty())
            .find(|variant| curve::verify(funding_digest(self.funding(), variant), signature, &key))
    }

    /// Every signature on a close by agreement is made here, on the facts of this moment.
    pub(super) fn sign_closing(
        &self,
        env: &Env,
        closing: &Transaction,
    ) -> Result<Signature, Violation> {
        if !self.can_hurry(closing) {
            return Err(self.refusal("that close must wait for the last `revoke_and_ack`"));
        }
        if self.delivery_script().is_some_and(|it| !(env.may_pay)(it)) {
            return Err(Violation::Decline("this node may not pay its close address now".into()));
        }
        let key = env.keys.channel(self.key).funding;
        Ok(curve::sign(funding_digest(self.funding(), closing), &key))
    }

    /// No refusal closes the channel by force, as any other version may still confirm.
    pub(super) fn refusal(&self, reason: &str) -> Violation {
        let kind = if self.is_closed() { Violation::Decline } else { Violation::Warn };
        kind(reason.into())
    }

    fn send_closing_signed(
        &mut self,
        env: &Env,
        fee: Amount,
        fees: RangeInclusive<Amount>,
        transaction: &Transaction,
        effects: &mut Effects,
    ) -> Result<Signature, Violation> {
        let signature = self.sign_closing(env, transaction)?;
        self.session.closing_fee = Some(fee);
        effects.messages.push(encode(&ClosingSigned {
            channel_id: self.id().into(),
            fee_satoshis: fee.to_sat(),
            signature,
            fee_range: Some(ClosingSignedFeeRange {
                min_fee_satoshis: fees.start().to_sat(),
                max_fee_satoshis: fees.end().to_sat(),
            }),
        }));
        Ok(signature)
    }
}
