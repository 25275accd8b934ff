//! A payment that a doubt finds between two attempts may have had more, over any channel.
//!
//! So it takes no new attempt and does not fail, for as long as any channel may hide an HTLC.

use std::collections::HashSet;

use picket_channel::{PaymentHash, Preimage, Source};

use super::Shard;
use crate::own::{self, Payment, Status};

impl Shard {
    /// After a takeover: finds such payments. One with an `unanswered` HTLC has not gone on, unless
    /// that HTLC's own channel turns out to be old. One without an invoice ends with its pending routes.
    pub(crate) fn resume_retried(&mut self, unanswered: &HashSet<Source>) {
        let is_between = |payment: &&Payment| {
            let is_last =
                |id| unanswered.contains(&own::source(id)) || payment.order.request.is_empty();
            !payment.standing().any(|attempt| is_last(attempt.id))
        };
        self.retried =
            self.state.own.doubted().filter(is_between).map(|it| it.order.hash).collect();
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
            } else if is_sure {
                self.retried.remove(&hash);
                self.end_payment_if_idle(hash);
            }
        }
    }

    /// Whether nothing but that doubt keeps the payment in flight.
    pub(super) fn may_have_been_retried(&self, hash: PaymentHash) -> bool {
        self.retried.contains(&hash) && self.state.own.payments[&hash].standing().next().is_none()
    }

    /// If so, ends it as paid with `preimage`, or else as failed.
    pub(super) fn end_retried(&mut self, hash: PaymentHash, preimage: Option<Preimage>) {
        if !self.may_have_been_retried(hash) {
            return;
        }
        self.retried.remove(&hash);
        let Some(preimage) = preimage else { return self.end_payment_if_idle(hash) };
        let amount = self.state.own.payments[&hash].order.amount;
        self.book_payment(Source::OWN, Some(hash), (amount, amount));
        self.book_lost_forward(Source::OWN, amount, hash);
        self.close_payment(hash, Status::Succeeded(preimage));
    }
}
