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
            let revealed = self.directory.revealed_anywhere(hash);
            if revealed.or(self.state.own.payments[&hash].preimage()).is_some() {
                if self.has_only_unsent_attempts(hash) {
                    self.end_retried(hash, revealed);
                }
            } else if is_sure {
                self.retried.remove(&hash);
                self.end_payment_if_idle(hash);
            }
        }
    }

    /// Whether no channel has any of its pending attempts, nor can have had.
    fn has_only_unsent_attempts(&self, hash: PaymentHash) -> bool {
        self.pending_attempts(hash).all(|it| {
            self.inherited_attempts.contains(&it.id)
                && self.directory.doubted_for(it.path.hops[0]).is_empty()
        })
    }

    /// Whether nothing but channels in doubt keeps the payment in flight. No HTLC of it is known, so no
    /// deadline will end that.
    pub(super) fn awaits_only_peers(&self, hash: PaymentHash) -> bool {
        let is_unoffered = |it: &Attempt| self.inherited_attempts.contains(&it.id);
        self.state.own.payments.contains_key(&hash)
            && (self.retried.contains(&hash) || self.pending_attempts(hash).next().is_some())
            && self.pending_attempts(hash).all(is_unoffered)
            && !self.has_unknown_attempt(hash)
    }

    /// Whether the payment was in flight at a doubt, and has an HTLC on a channel that is still in it.
    pub(super) fn has_doubted_htlc(&self, hash: PaymentHash) -> bool {
        self.retried.contains(&hash)
            && self.pending_attempts(hash).any(|it| {
                !self.inherited_attempts.contains(&it.id)
                    && !self.directory.doubted_for(it.path.hops[0]).is_empty()
            })
    }

    fn pending_attempts(&self, hash: PaymentHash) -> impl Iterator<Item = &Attempt> {
        self.state.own.payments[&hash].attempts.iter().filter(|it| it.end.is_none())
    }

    /// Ends one that has no HTLC: as paid with `preimage`, or else as its known attempts say.
    pub(super) fn end_retried(&mut self, hash: PaymentHash, preimage: Option<Preimage>) {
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
        self.count_paid(amount);
        self.book_payment(Source::OWN, Some(hash), (amount, amount));
        self.book_lost_forward(Source::OWN, amount, hash);
        self.close_payment(hash, Status::Succeeded(preimage));
    }
}
