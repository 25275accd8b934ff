//! A peer as a receiver.

use std::time::{Duration, Instant};

use lightning::types::payment::PaymentHash;
use rand::Rng;

use super::{Peer, Timer};
use crate::{Answer, Routing, Step};

impl Peer {
    /// Starts the hold of a payment that is locked in.
    pub(super) fn hold(&mut self, hash: PaymentHash) {
        let Some(payment) = self.shared().payment(&hash) else {
            return self.stir().manager.fail_htlc_backwards(&hash);
        };
        self.step(payment.id, Step::Held);
        self.holding.insert(hash, payment);
        let (now, holds_end) = (Instant::now(), *self.shared().holds_end.lock());
        match now.checked_add(payment.hold).into_iter().chain(holds_end).min() {
            Some(end) if end <= now => self.answer(hash),
            Some(end) => self.set_timer(end, Timer::Answer(hash)),
            None => {}
        }
    }

    /// Ends a hold, unless it has ended.
    pub fn answer(&mut self, hash: PaymentHash) {
        let Some(payment) = self.holding.remove(&hash) else { return };
        if payment.answer == Answer::Settle {
            self.stir().manager.claim_funds(payment.id.preimage());
            self.step(payment.id, Step::Answered { settled: true });
        } else {
            self.stir().manager.fail_htlc_backwards(&hash);
        }
    }

    /// LDK has failed a payment: because it was told to, or as a probe, or near its expiry.
    pub(super) fn failed_back(&mut self, hash: PaymentHash) {
        self.holding.remove(&hash);
        if let Some(payment) = self.shared().payment(&hash) {
            if matches!(payment.routing, Routing::Blinded(_)) {
                self.shared().declined.insert(hash);
            }
            self.step(payment.id, Step::Answered { settled: false });
        }
    }

    pub fn release_holds(&mut self, start: Instant, spread: Duration) {
        for &hash in self.holding.keys() {
            let at = start + spread.mul_f64(self.rng.random());
            self.context.set_timer(at, self.index, Timer::Answer(hash));
        }
    }
}
