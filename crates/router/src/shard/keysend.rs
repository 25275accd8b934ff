//! Payments that bring their own preimage. Each gets an invoice, in the record that pays it.
//!
//! No hash gets two invoices, and only the history knows those that have ended. So a keysend waits
//! for the node to look there. It waits in memory, because a successor routes its HTLC here again.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_channel::{PaymentHash, Preimage};

use super::Shard;
use crate::own::{Invoice, Part};

const WAIT_FOR_HISTORY: Duration = Duration::from_secs(30);
const MAX_WAITING: usize = 1024;

/// Each with when it came.
pub(super) type Waiting = BTreeMap<PaymentHash, (Duration, Preimage, Part)>;

impl Shard {
    pub(super) fn queue_keysend(&mut self, preimage: Preimage, part: Part) {
        let hash = preimage.hash();
        if self.keysends.len() >= MAX_WAITING || self.keysends.contains_key(&hash) {
            return self.refuse_part(&part);
        }
        self.keysends.insert(hash, (self.now.online, preimage, part));
        self.turn.output.payments.push(hash);
    }

    /// The hashes that wait for [`decide_keysend`](Self::decide_keysend).
    pub fn waiting_keysends(&self) -> Vec<PaymentHash> {
        self.keysends.keys().copied().collect()
    }

    /// Takes or fails a keysend. `is_new` says that the history has no invoice for its hash, and
    /// **no call that adds one may come between that look and this.**
    pub fn decide_keysend(&mut self, hash: PaymentHash, is_new: bool) {
        // The tip is stale for a moment after each takeover. The next tick asks again.
        if is_new && !self.chain.is_fresh {
            return;
        }
        let Some((_, preimage, part)) = self.keysends.remove(&hash) else { return };
        let invoice = Invoice::for_keysend(preimage, part.meant, self.now.unix_ms / 1000);
        let is_good = is_new && self.may_count(&invoice, &part);
        if is_good && self.add_invoice(invoice).is_ok() {
            self.take_payment(hash, vec![part]);
        } else {
            self.refuse_part(&part);
        }
    }

    pub(super) fn review_keysends(&mut self) {
        let late =
            self.keysends.iter().filter(|(_, it)| it.0 + WAIT_FOR_HISTORY <= self.now.online);
        for hash in Vec::from_iter(late.map(|(hash, _)| *hash)) {
            self.decide_keysend(hash, false);
        }
        self.turn.output.payments.extend(self.keysends.keys().next());
    }
}
