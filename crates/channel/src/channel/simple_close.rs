//! `option_simple_close`: each side offers a close whose fee it pays itself, and may offer a dearer one.
//!
//! The channel is closed by the first version that can confirm, and its closure is from then on the
//! best one. Every version pays out the same final balances, so none needs a record.

use bitcoin::absolute::LockTime;
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::transaction::Version;
use bitcoin::{Amount, Script, ScriptBuf, Sequence, Transaction, TxIn, TxOut};
use lightning::ln::msgs::{ClosingComplete, ClosingSig};
use picket_format::Level;
use serde::{Deserialize, Serialize};

use super::closing::WITNESS_WEIGHT;
use super::{Channel, Closure, Link};
use crate::commitment::{funding_digest, with_signatures};
use crate::message::encode;
use crate::{Effects, Env, Event, Feerate, Side, Violation, curve};

/// A version of the peer's is logged if it adds so large a part of the fee, which bounds their number.
const LEAST_RISE_PART: u64 = 8;

/// How far this has come on one connection. It is stored, in a [`Footing`](super::Footing).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Offers {
    /// Whether both sides offered the feature.
    pub is_negotiated: bool,
    /// Whether our `shutdown` is not repeated yet, in case the peer [offers](super::Awaited::Offer) without.
    pub holds_shutdown: bool,
    /// Where the peer last asked to be paid. Only its first script is among the channel's events.
    pub peer_script: Option<ScriptBuf>,
    /// Whether we have offered all that we mean to.
    pub is_done: bool,
    /// Whether the operator has asked for a dearer version.
    pub is_raising: bool,
    /// Our offer that has had no answer. Boxed, since every channel has room for it.
    pub awaited: Option<Box<Offer>>,
}

/// What a `closing_complete` and its answer both say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Offer {
    closer_script: ScriptBuf,
    closee_script: ScriptBuf,
    fee: Amount,
    locktime: u32,
}

/// The outputs that a signature covers, in the order of the messages' fields.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outputs {
    Closer,
    Closee,
    Both,
}

const FIELDS: [Outputs; 3] = [Outputs::Closer, Outputs::Closee, Outputs::Both];

/// The offer in either message, and its three signatures.
macro_rules! read {
    ($message:expr) => {{
        let it = $message;
        let (closer_script, closee_script) = (it.closer_scriptpubkey, it.closee_scriptpubkey);
        let fee = Amount::from_sat(it.fee_satoshis);
        let signatures =
            [it.closer_output_only, it.closee_output_only, it.closer_and_closee_outputs];
        (Offer { closer_script, closee_script, fee, locktime: it.locktime }, signatures)
    }};
}

/// Either message, made from those.
macro_rules! written {
    ($kind:ident, $channel:expr, $offer:expr, $signatures:expr) => {{
        let [closer_output_only, closee_output_only, closer_and_closee_outputs] = $signatures;
        encode(&$kind {
            channel_id: $channel.id().into(),
            closer_scriptpubkey: $offer.closer_script.clone(),
            closee_scriptpubkey: $offer.closee_script.clone(),
            fee_satoshis: $offer.fee.to_sat(),
            locktime: $offer.locktime,
            closer_output_only,
            closee_output_only,
            closer_and_closee_outputs,
        })
    }};
}

/// Whether it is an `OP_RETURN` with one push of 6 to 80 bytes, which gives a balance to miners.
pub(super) fn is_burn_script(script: &Script) -> bool {
    match script.as_bytes() {
        [0x6a, length @ 6..=75, data @ ..] | [0x6a, 76, length @ 76..=80, data @ ..] => {
            data.len() == usize::from(*length)
        }
        _ => false,
    }
}

/// Whether a close by agreement was made in this way, so that either side may have paid for it.
pub fn is_simple_close(close: &Transaction) -> bool {
    close.input.iter().all(|input| input.sequence == Sequence::ENABLE_RBF_NO_LOCKTIME)
}

fn is_dust(output: &TxOut) -> bool {
    output.value < output.script_pubkey.minimal_non_dust()
}

/// A satoshi for each virtual byte: the least that relays, and that a replacement must add.
fn least_fee(close: &Transaction) -> Amount {
    Amount::from_sat((close.base_size() as u64 * 4 + WITNESS_WEIGHT).div_ceil(4))
}

impl Channel {
    /// Says whether both sides have offered `option_simple_close` on the present connection.
    pub fn set_simple_close(&mut self, is_negotiated: bool) {
        self.session.closing.is_negotiated = is_negotiated;
    }

    /// Whether the close on record pays less than the operator has since chosen.
    pub fn is_close_underpaid(&self) -> bool {
        self.close_terms.feerate.is_some_and(|rate| self.is_close_below(rate))
    }

    /// Whether it has had a simple close, whose place our version at `rate` could take.
    pub fn is_close_below(&self, rate: Feerate) -> bool {
        self.has_simple_close() && self.is_raise(rate)
    }

    /// The least rate at which our version could replace a simple close that pays `fee` with its child.
    pub fn least_rate_above(&self, fee: Amount) -> Option<Feerate> {
        let (_, weight) = self.has_simple_close().then(|| self.free_offer())?;
        let least = fee + Amount::from_sat(weight.div_ceil(4));
        Some(Feerate((least.to_sat() * 1000).div_ceil(weight).try_into().unwrap_or(u32::MAX)))
    }

    pub(super) fn has_simple_close(&self) -> bool {
        matches!(self.closure(), Some(Closure::Cooperative(it)) if is_simple_close(it))
    }

    /// Whether a dearer version can be offered only once the peer has connected again.
    pub fn needs_connection_to_raise(&self) -> bool {
        self.session.closing.is_raising && self.session.link == Link::Down
    }

    /// Whether our version at `rate` could take the place of the one on record, if there is one.
    pub(super) fn is_raise(&self, rate: Feerate) -> bool {
        let Some(Closure::Cooperative(agreed)) = self.closure() else { return !self.is_closed() };
        self.our_offer(rate).fee >= self.fee_of(agreed) + least_fee(agreed)
    }

    fn fee_of(&self, close: &Transaction) -> Amount {
        self.funding().capacity - close.output.iter().map(|it| it.value).sum()
    }

    /// The closer's output and the closee's. The closer must be able to pay the fee.
    fn outputs(&self, closer: Side, offer: &Offer) -> [TxOut; 2] {
        let closers = (&offer.closer_script, self.share(closer) - offer.fee);
        [closers, (&offer.closee_script, self.share(closer.other()))].map(|(script, value)| TxOut {
            value: if script.is_op_return() { Amount::ZERO } else { value },
            script_pubkey: script.clone(),
        })
    }

    fn version(&self, closer: Side, offer: &Offer, kept: Outputs) -> Transaction {
        let [closers, closees] = self.outputs(closer, offer);
        let mut output = match kept {
            Outputs::Closer => vec![closers],
            Outputs::Closee => vec![closees],
            Outputs::Both => vec![closers, closees],
        };
        output.sort();
        let (previous_output, sequence) =
            (self.funding().outpoint, Sequence::ENABLE_RBF_NO_LOCKTIME);
        Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(offer.locktime),
            input: vec![TxIn { previous_output, sequence, ..TxIn::default() }],
            output,
        }
    }

    fn is_signed_by_peer(&self, version: &Transaction, signature: &Signature) -> bool {
        let funding = self.funding();
        curve::verify(funding_digest(funding, version), signature, &funding.remote_key.key())
    }

    /// Ours at `rate`, as far as we can pay that.
    /// Ours with no fee, and its weight once it is signed.
    fn free_offer(&self) -> (Offer, u64) {
        let theirs = self.session.closing.peer_script.as_ref().or(self.peer_shutdown.as_ref());
        let [closer_script, closee_script] = [self.shutdown.as_ref(), theirs]
            .map(|script| script.expect("both sides have sent `shutdown`").clone());
        let free = Offer { closer_script, closee_script, fee: Amount::ZERO, locktime: 0 };
        let weight = self.version(Side::Local, &free, Outputs::Both).weight().to_wu();
        (free, weight + WITNESS_WEIGHT)
    }

    fn our_offer(&self, rate: Feerate) -> Offer {
        let (free, weight) = self.free_offer();
        let fee = rate.max(Feerate::FLOOR).fee(weight);
        Offer { fee: fee.min(self.share(Side::Local)), ..free }
    }

    /// The outputs for which BOLT 2 has us sign, as closer.
    fn offered_outputs(&self, offer: &Offer) -> &'static [Outputs] {
        let is_lesser = self.worth() + self.worth() < self.funding().capacity.into();
        match (is_lesser, self.outputs(Side::Local, offer).each_ref().map(is_dust)) {
            (true, [false, false]) => &[Outputs::Both],
            (false, [false, false]) => &[Outputs::Closer, Outputs::Both],
            (true, [true, false]) => &[Outputs::Closee],
            (false, [false, true]) => &[Outputs::Closer],
            _ => &[],
        }
    }

    /// The funder pays, as it would for any other close, unless it cannot or the operator has chosen
    /// a rate. The other side offers the least that relays: Core Lightning waits for both offers.
    pub(super) fn offer_close(&mut self, env: &Env, effects: &mut Effects) {
        let going = self.our_offer(env.feerate);
        let is_ours_to_pay =
            self.terms.funder == Side::Local || self.share(Side::Remote) < going.fee;
        let offer = match self.close_terms.feerate {
            Some(chosen) => self.our_offer(chosen),
            None if is_ours_to_pay => going,
            None => self.our_offer(env.least_feerate),
        };
        let kept = self.offered_outputs(&offer);
        let version = |it| self.version(Side::Local, &offer, it);
        let relays =
            kept.last().map(|it| version(*it)).is_some_and(|it| self.fee_of(&it) >= least_fee(&it));
        // A version that we may not sign is left out, unless it is the best.
        let sign = |it| kept.contains(&it).then(|| self.sign_closing(env, &version(it)).ok())?;
        let signatures = FIELDS.map(sign);
        if kept.last().is_some_and(|best| signatures[*best as usize].is_none()) {
            return;
        }
        self.session.closing.is_done = true;
        if relays {
            effects.messages.push(written!(ClosingComplete, self, offer, signatures));
            self.session.closing.awaited = Some(offer.into());
        }
    }

    /// Whether the channel was closed by agreement, and may yet be given another version.
    pub(super) fn takes_versions(&self, env: &Env) -> bool {
        matches!(self.closure(), Some(Closure::Cooperative(_)))
            && env.level >= Level::FOUR
            && !self.stopped
    }

    pub(super) fn on_closing_complete(
        &mut self,
        env: &Env,
        message: ClosingComplete,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let (offer, signatures) = read!(message);
        let fault = if !self.is_closed() && !self.session.closing.is_negotiated {
            Some("`option_simple_close` was not negotiated")
        } else if !self.is_closed() && !self.is_drained() {
            Some("`closing_complete` came before the channel drained")
        } else if offer.fee > self.share(Side::Remote) {
            Some("the closer cannot pay that closing fee")
        } else if Some(&offer.closee_script) != self.shutdown.as_ref() {
            Some("`closing_complete` does not pay the script in our `shutdown`")
        } else if !self.may_pay_peer_at(&offer.closer_script) {
            Some("the closer's script in `closing_complete` is not one that it may name")
        } else {
            None
        };
        fault.map_or(Ok(()), |fault| Err(self.refusal(fault)))?;

        // LND and Core Lightning leave out what is under a channel's dust limit, and LND does so
        // whichever field it signs in.
        let [_, ours] = self.outputs(Side::Remote, &offer);
        let may_lose_ours = is_dust(&ours) || ours.value < self.terms.dust_limit();
        let wanted = match is_dust(&ours) {
            true => &[Outputs::Closer, Outputs::Both][..],
            false => &[Outputs::Both, Outputs::Closee, Outputs::Closer],
        };
        let signed = wanted.iter().find_map(|&field| {
            let signature = signatures[field as usize]?;
            let allowed = FIELDS.into_iter().filter(|it| *it != Outputs::Closer || may_lose_ours);
            let mut versions = allowed.map(|kept| self.version(Side::Remote, &offer, kept));
            Some((field, signature, versions.find(|it| self.is_signed_by_peer(it, &signature))?))
        });
        let Some((field, theirs, version)) = signed else {
            return Err(self.refusal("`closing_complete` has no valid signature that pays us"));
        };
        let ours = self.sign_closing(env, &version)?;
        let answer = FIELDS.map(|it| (it == field).then_some(ours));
        effects.messages.push(written!(ClosingSig, self, offer, answer));
        self.session.closing.peer_script = Some(offer.closer_script);
        self.session.peer_shutdown |= std::mem::take(&mut self.session.closing.holds_shutdown);
        let version = with_signatures(self.funding(), version, ours, theirs);
        self.keep_if_best(env, Side::Remote, version, effects);
        Ok(())
    }

    pub(super) fn on_closing_sig(
        &mut self,
        env: &Env,
        message: ClosingSig,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let (offer, signatures) = read!(message);
        if self.session.closing.awaited.as_deref() != Some(&offer) {
            return Err(self.refusal("`closing_sig` answers no offer of ours"));
        }
        let given = FIELDS.into_iter().zip(signatures).filter_map(|(kept, it)| Some((kept, it?)));
        let [(kept, theirs)] = Vec::from_iter(given)[..] else {
            return Err(self.refusal("`closing_sig` must have exactly one signature"));
        };
        let version = self.version(Side::Local, &offer, kept);
        if !self.offered_outputs(&offer).contains(&kept)
            || !self.is_signed_by_peer(&version, &theirs)
        {
            return Err(self.refusal("the signature in `closing_sig` is invalid"));
        }
        let closing = &mut self.session.closing;
        (closing.awaited, closing.is_raising) = (None, closing.is_raising && !closing.is_done);
        let ours = self.sign_closing(env, &version)?;
        let version = with_signatures(self.funding(), version, ours, theirs);
        self.keep_if_best(env, Side::Local, version, effects);
        Ok(())
    }

    /// Makes a signed `version` the channel's closure, if it can confirm and outbids the last. The
    /// peer is free to broadcast any other.
    fn keep_if_best(
        &mut self,
        env: &Env,
        closer: Side,
        version: Transaction,
        effects: &mut Effects,
    ) {
        let least = match self.closure() {
            Some(Closure::Cooperative(last)) => {
                let (paid, step) = (self.fee_of(last), least_fee(&version));
                paid + if closer == Side::Local { step } else { step.max(paid / LEAST_RISE_PART) }
            }
            _ => least_fee(&version),
        };
        if self.fee_of(&version) >= least
            && version.lock_time.to_consensus_u32() <= env.height.0
            && !version.output.iter().any(is_dust)
            && (self.is_closed() || self.is_drained())
        {
            if !self.is_closed() {
                let closing = std::mem::take(&mut self.session.closing);
                self.disconnected();
                let session = &mut self.session;
                (session.link, session.peer_shutdown) = (Link::Recounting, true);
                session.closing = closing;
            }
            self.emit(Event::Closed(Closure::Cooperative(version)), effects);
        }
        self.propose_close(env, effects);
    }
}
