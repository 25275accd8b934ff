//! A payment that a doubt finds in flight may have had more attempts, over any channel.
//!
//! So it sends nothing and does not fail, for as long as any channel may hide an HTLC. That its known
//! attempts fail proves nothing: a lost state may have seen the same, and gone on.

use picket_channel::{FailureCode, Outcome, PaymentHash, Preimage, Source};

use super::Shard;
use crate::mail::Settle;
use crate::own::{self, Attempt, Status};

impl Shard {
    /// After a takeover: finds such payments.
    pub(crate) fn resume_retried(&mut self) {
        self.retried = self.state.own.doubted().map(|it| it.order.hash).collect();
    }

    /// Ends those that a close shows as paid, and lets all go on once no channel can hide one.
    pub(super) fn review_retried(&mut self) {
        if self.retried.is_empty() {
            return;
        }
        let is_sure = self.directory.hiding().is_empty();
        for hash in self.retried.clone() {
            if let Some(preimage) = self.directory.revealed_anywhere(hash) {
                self.end_retried(hash, Some(preimage));
            } else if self.state.own.payments[&hash].preimage().is_some() {
                self.end_retried(hash, None);
            } else if is_sure {
                self.retried.remove(&hash);
                self.end_payment_if_idle(hash);
            }
        }
    }

    /// Whether nothing but that doubt keeps the payment in flight.
    pub(super) fn may_have_been_retried(&self, hash: PaymentHash) -> bool {
        let is_unsent = |it: &Attempt| {
            self.inherited_attempts.contains(&it.id)
                && self.directory.doubted_for(it.path.hops[0]).is_empty()
        };
        self.retried.contains(&hash) && self.pending_attempts(hash).all(is_unsent)
    }

    fn pending_attempts(&self, hash: PaymentHash) -> impl Iterator<Item = &Attempt> {
        self.state.own.payments[&hash].attempts.iter().filter(|it| it.end.is_none())
    }

    /// If so, ends it as paid with `preimage`, or else as its known attempts say.
    pub(super) fn end_retried(&mut self, hash: PaymentHash, preimage: Option<Preimage>) {
        if !self.may_have_been_retried(hash) {
            return;
        }
        for id in Vec::from_iter(self.pending_attempts(hash).map(|it| it.id)) {
            let unsent = Outcome::Failed(FailureCode::TemporaryChannelFailure.into());
            self.settle_attempt(Settle::here(own::source(id), unsent));
        }
        // A part that was paid has ended it by now.
        if !self.retried.remove(&hash) {
            return;
        }
        let Some(preimage) = preimage else { return self.end_payment_if_idle(hash) };
        let amount = self.state.own.payments[&hash].order.amount;
        self.book_payment(Source::OWN, Some(hash), (amount, amount));
        self.book_lost_forward(Source::OWN, amount, hash);
        self.close_payment(hash, Status::Succeeded(preimage));
    }
}
