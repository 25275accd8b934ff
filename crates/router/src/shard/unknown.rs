//! Payments whose outcome the node cannot know: their channel closed from a state that the log lacks.
//!
//! An HTLC that was paid leaves no output, just as one that failed. So such a payment stays in
//! flight and its hash refused, until a preimage shows or the operator ends it. Its channel is kept
//! meanwhile, and a successor learns all this from the chain again.

use std::collections::BTreeSet;

use picket_channel::{ChannelKey, FailureCode, HtlcId, Outcome, PaymentHash, Preimage, Source};
use picket_onchain::Evidence;

use super::Shard;
use crate::mail::{Letter, Settle};
use crate::own::{self, Attempt, InvoiceState, Payment, Refused};

impl Shard {
    /// The hashes of such payments, and of held ones with a part on such a channel. Each is an alert.
    pub fn unknown_outcomes(&self) -> &BTreeSet<PaymentHash> {
        &self.unknown
    }

    /// Whether the payment has an attempt that only [`end_payment`](Self::end_payment) may fail.
    pub fn has_unknown_attempt(&self, hash: PaymentHash) -> bool {
        self.unknown_attempts(hash).next().is_some()
    }

    /// Takes the operator's word that those attempts were paid with `preimage`, or else failed.
    pub fn end_payment(
        &mut self,
        hash: PaymentHash,
        preimage: Option<Preimage>,
    ) -> Result<(), Refused> {
        self.hand_over_inherited_attempts();
        let invalid = |why: String| Err(Refused::Invalid(why));
        if preimage.is_some_and(|it| it.hash() != hash) {
            return invalid("that is not the preimage of this hash".into());
        }
        if self.awaits_only_peers(hash) {
            self.retried.insert(hash);
            self.end_retried(hash, preimage);
            return Ok(());
        }
        if !self.has_unknown_attempt(hash) {
            let why = if self.has_doubted_htlc(hash) {
                "its HTLC is on a channel in doubt, whose peer may still claim it; reach that peer"
            } else {
                "no payment with this hash has an unknown outcome"
            };
            return invalid(why.into());
        }
        if let Some(preimage) = preimage.or(self.state.own.payments[&hash].preimage()) {
            self.end_unknown_attempts(hash, &Outcome::Fulfilled(preimage));
            return Ok(());
        }
        for (attempt, _, evidence) in self.unknown_attempts(hash) {
            let own::Hop { amount, expiry, .. } = attempt.path.hops[0];
            if !evidence.is_final {
                return invalid("its channel's close is not final; wait a few blocks".into());
            }
            if evidence.unexplained.contains(&amount.floor()) && self.chain.height <= expiry {
                return invalid(format!(
                    "its HTLC is on the chain, and may be claimed; wait until after block {}",
                    expiry.0
                ));
            }
        }
        let failed = Outcome::Failed(FailureCode::PermanentChannelFailure.into());
        self.retried.remove(&hash);
        self.end_unknown_attempts(hash, &failed);
        Ok(())
    }

    fn unknown_attempts(
        &self,
        hash: PaymentHash,
    ) -> impl Iterator<Item = (&Attempt, ChannelKey, Evidence)> {
        let attempts = self.state.own.payments.get(&hash).into_iter().flat_map(|it| &it.attempts);
        attempts.filter(|attempt| attempt.end.is_none()).filter_map(|attempt| {
            let keys = match self.inherited_attempts.contains(&attempt.id) {
                true => self.directory.doubted_for(attempt.path.hops[0]),
                false => Vec::from_iter(self.directory.closed_with(own::source(attempt.id))),
            };
            keys.into_iter()
                .find_map(|key| Some((attempt, key, self.directory.unknown_close(key)?)))
        })
    }

    fn end_unknown_attempts(&mut self, hash: PaymentHash, outcome: &Outcome) {
        let attempts = self.unknown_attempts(hash).map(|(attempt, key, _)| (attempt.id, key));
        for (id, key) in Vec::from_iter(attempts) {
            let source = own::source(id);
            if !self.inherited_attempts.contains(&id) {
                let shard = self.directory.shard_of_channel(key).unwrap_or(self.id);
                self.post(shard, Letter::Conclude(key, source, outcome.clone()));
            } else if let Outcome::Fulfilled(preimage) = outcome {
                self.pay_lost_attempt(key, id, *preimage);
            } else {
                self.settle_attempt(Settle::here(source, outcome.clone()));
            }
        }
    }

    /// Gives the outgoing HTLC of such an attempt its outcome.
    pub(super) fn conclude(&mut self, key: ChannelKey, source: Source, outcome: Outcome) {
        self.decide(key, |channel, _, effects| {
            let htlc = channel.outgoing().find(|htlc| htlc.source == source);
            if let Some(id) = htlc.map(|htlc| htlc.id) {
                channel.resolve_on_chain(id, outcome, effects);
            }
        });
        self.enforce(key);
    }

    /// Whether an outgoing HTLC is of such an attempt, so that the chain's silence does not fail it.
    pub(super) fn may_have_been_paid(&self, key: ChannelKey, id: HtlcId) -> bool {
        let htlc = self.channel(key).and_then(|channel| channel.outgoing_htlc(id));
        self.directory.has_unknown_close(key)
            && htlc.is_some_and(|htlc| {
                htlc.source.is_own() && !htlc.is_removed() && !self.collected.contains(&htlc.source)
            })
    }

    pub(super) fn review_unknown_outcomes(&mut self) {
        // One part's preimage shows that the payee has taken all.
        let paid = self.state.own.payments.values().filter_map(Payment::preimage);
        for preimage in Vec::from_iter(paid) {
            self.end_unknown_attempts(preimage.hash(), &Outcome::Fulfilled(preimage));
        }
        let own::Book { payments, invoices, .. } = &self.state.own;
        let peers_are_due = self.now.online >= self.settings.reconnect_wait;
        let sent = payments.keys().copied().filter(|hash| {
            self.has_unknown_attempt(*hash)
                || peers_are_due && (self.awaits_only_peers(*hash) || self.has_doubted_htlc(*hash))
        });
        let held = invoices.values().filter(|invoice| {
            let mut channels = invoice.parts().iter().map(|part| part.source.channel);
            matches!(invoice.state, InvoiceState::Held(_))
                && channels.any(|key| self.directory.has_unknown_close(key))
        });
        let unknown = BTreeSet::from_iter(sent.chain(held.map(|invoice| invoice.hash)));
        for hash in unknown.difference(&self.unknown) {
            tracing::error!(
                ?hash,
                "a payment's outcome is unknown, since the store may have lost the state that \
                 decided it; ask its other end"
            );
        }
        self.unknown = unknown;
    }
}
