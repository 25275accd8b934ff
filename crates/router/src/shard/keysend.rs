//! Payments that bring their own preimage. Each gets an invoice, in the record that pays it.
//!
//! No hash gets two invoices, and only the history knows those that have ended. So a keysend waits
//! for the node to look there. It waits in memory, because a successor routes its HTLC here again.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_channel::{FailureCode, PaymentHash, Preimage};

use super::Shard;
use crate::own::{Invoice, Part, Refused};

/// A keysend is failed once none has been decided for so long.
const WAIT_FOR_HISTORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Waiting {
    /// Each with when it came. Each is an HTLC that has been admitted, which bounds them.
    all: BTreeMap<PaymentHash, (Duration, Preimage, Part)>,
    decided_at: Duration,
}

impl Shard {
    pub(super) fn queue_keysend(&mut self, preimage: Preimage, part: Part) {
        let hash = preimage.hash();
        if self.keysends.all.contains_key(&hash) {
            return self.refuse_part(&part);
        }
        self.keysends.all.insert(hash, (self.now.online, preimage, part));
        self.turn.output.payments.push(hash);
    }

    /// The hashes that wait for [`decide_keysend`](Self::decide_keysend).
    pub fn waiting_keysends(&self) -> Vec<PaymentHash> {
        self.keysends.all.keys().copied().collect()
    }

    /// Takes or fails a keysend. `is_new` says that the history has no invoice for its hash, and
    /// **no call that adds one may come between that look and this.**
    pub fn decide_keysend(&mut self, hash: PaymentHash, is_new: bool) {
        // The tip is stale for a moment after each takeover. The next tick asks again.
        if is_new && !self.chain.is_fresh {
            return;
        }
        let Some((_, preimage, part)) = self.keysends.all.remove(&hash) else { return };
        self.keysends.decided_at = self.now.online;
        let invoice = Invoice::for_keysend(preimage, part.meant, self.now.unix_ms / 1000);
        match (is_new && self.may_count(&invoice, &part)).then(|| self.add_invoice(invoice)) {
            Some(Ok(_)) => self.take_payment(hash, vec![part]),
            Some(Err(Refused::NoRoom(_) | Refused::ShortOfRoom)) => {
                self.fail_part(&part, FailureCode::TemporaryNodeFailure)
            }
            _ => self.refuse_part(&part),
        }
    }

    /// Fails a keysend for the node's own trouble, so that its payer may try again.
    pub fn drop_keysend(&mut self, hash: PaymentHash) {
        if let Some((.., part)) = self.keysends.all.remove(&hash) {
            self.fail_part(&part, FailureCode::TemporaryNodeFailure);
        }
    }

    pub(super) fn review_keysends(&mut self) {
        let Waiting { all, decided_at } = &self.keysends;
        let is_late =
            |since: Duration| since.max(*decided_at) + WAIT_FOR_HISTORY <= self.now.online;
        let late =
            Vec::from_iter(all.iter().filter(|(_, it)| is_late(it.0)).map(|(hash, _)| *hash));
        late.into_iter().for_each(|hash| self.drop_keysend(hash));
        self.turn.output.payments.extend(self.keysends.all.keys().next());
    }
}
