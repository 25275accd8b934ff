//! The node's own payments under the spending policy. An HTLC counts in whole while it is pending, and
//! from the block at which it is paid. One that fails counts no more.
//!
//! A hop of a loop can keep all of it, with a preimage that a token can learn. So a rebalance counts in
//! whole too, until its very onion has come back and paid us. From then on only its fee does.

use picket_channel::{Msat, PaymentHash};
use picket_format::Level;

use super::Shard;
use crate::own::{Attempt, Change, HOME, Part, Path, Spent};

impl Shard {
    /// Tells the guard. Room must not be free for others before the record that frees it is appended.
    pub(crate) fn publish_spending(&self) {
        if self.id != HOME {
            return;
        }
        let book = &self.state.own;
        let attempts = book.payments.values().flat_map(|payment| &payment.attempts);
        let mut pending = Msat::ZERO;
        for attempt in attempts.filter(|attempt| attempt.end.is_none()) {
            pending.accumulate(book.spent.at_stake(attempt.id, &attempt.path));
        }
        self.settings.guard.note_payments(pending, book.spent.paid.clone());
    }

    /// Notes which attempt of ours an incoming `part` is, if its onion has the `mark` of one.
    pub(super) fn recognise_loop(&mut self, hash: PaymentHash, part: &Part, mark: Option<[u8; 8]>) {
        let (book, us) = (&self.state.own, Some(self.settings.keys.node_id()));
        let mut attempts = book.payments.get(&hash).into_iter().flat_map(|it| &it.attempts);
        // Another payee knows its mark, and could find an onion to us that has the same.
        let is_this = |Attempt { id, path, .. }: &&Attempt| {
            path.payee() == us
                && part.amount >= path.amount()
                && book.onions.get(id).is_some_and(|(_, sealed)| sealed.payee_mark() == mark)
        };
        self.receiving.loops.extend(attempts.find(is_this).map(|it| (it.id, part.source)));
    }

    /// These parts have paid an invoice.
    pub(super) fn count_returned(&mut self, parts: &[Part]) {
        let loops = self.receiving.loops.iter();
        let returned = loops.filter(|(_, source)| parts.iter().any(|it| it.source == **source));
        let returned = Vec::from_iter(returned.map(|(id, _)| *id));
        self.change_spent(|spent| spent.returned.extend(returned));
    }

    /// The attempt `id` along `path` has ended.
    pub(super) fn count_attempt(&mut self, id: u64, path: &Path, is_paid: bool) {
        let cost = self.state.own.spent.at_stake(id, path);
        self.receiving.loops.remove(&id);
        if is_paid {
            self.count_paid(cost);
        }
    }

    pub(super) fn count_paid(&mut self, amount: Msat) {
        let tip = self.chain.height;
        self.change_spent(|spent| spent.paid.add(tip, amount));
    }

    fn change_spent(&mut self, change: impl FnOnce(&mut Spent)) {
        if !self.settings.guard.has_policy() || !self.settings.level.allows(Level::FOUR) {
            return;
        }
        let book = &self.state.own;
        let mut spent = book.spent.clone();
        change(&mut spent);
        spent.returned.retain(|id| book.onions.contains_key(id));
        if spent != book.spent {
            self.change_own(Change::Spent(spent));
        }
    }
}
