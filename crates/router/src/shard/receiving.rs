//! Payments to this node: gather the parts, log the receipt, and only then give out the preimage.
//!
//! Parts are gathered in memory, because a successor routes each unsettled HTLC here again. A paid
//! invoice stays in the book until every part's channel has logged the preimage.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_channel::{FailureCode, Msat, Outcome, PaymentHash, Source};
use picket_history::Entry;

use super::Shard;
use crate::mail::Settle;
use crate::own::{Change, Invoice, InvoiceState, Part, Receipt, Refused};

/// BOLT 4 asks for at least 60 s. A takeover starts it again.
const WAIT_FOR_PARTS: Duration = Duration::from_secs(120);
const MAX_PARTS: usize = 256;
const EXPIRIES_PER_TICK: usize = 256;

#[derive(Default)]
pub(super) struct Receiving {
    /// The parts of each unfinished payment, and when the first came.
    gathered: BTreeMap<PaymentHash, (Duration, Vec<Part>)>,
    /// Parts of paid invoices whose channels may not have logged the preimage.
    unacknowledged: BTreeMap<Source, PaymentHash>,
    /// The pending attempts of our own that have come back to us, and as which HTLCs.
    pub(super) loops: BTreeMap<u64, Source>,
}

impl Shard {
    /// Opens an invoice on the [`HOME`](crate::own::HOME) shard, and gives it its index.
    pub fn add_invoice(&mut self, mut invoice: Invoice) -> Result<Invoice, Refused> {
        let invoices = &self.state.own.invoices;
        if invoices.contains_key(&invoice.hash) {
            return Err(Refused::Exists);
        }
        self.check_room("invoices", invoices.values().map(Invoice::bytes).sum())?;
        invoice.index = self.count(|counters| &mut counters.invoices);
        self.log_invoice(invoice.clone());
        Ok(invoice)
    }

    fn log_invoice(&mut self, invoice: Invoice) {
        self.turn.output.payments.push(invoice.hash);
        self.change_own(Change::Invoice(invoice.hash, Some(invoice.into())));
    }

    /// Withdraws an invoice unless it is paid, and fails what is held for it.
    pub fn cancel_invoice(&mut self, hash: PaymentHash) {
        let invoice = self.state.own.invoices.get(&hash);
        let Some(open) = invoice.filter(|open| !open.state.is_final()) else { return };
        let cancelled = Invoice { state: InvoiceState::Cancelled, ..open.clone() };
        let held = open.parts().to_vec();
        self.remember(Entry::Own(cancelled.entry(self.now.unix_ms, false).into()));
        self.change_own(Change::Invoice(hash, None));
        self.turn.output.payments.push(hash);
        held.iter().for_each(|part| self.refuse_part(part));
        self.review_parts(hash);
    }

    pub(super) fn gather_part(&mut self, hash: PaymentHash, part: Part) {
        let first = || (self.now.online, Vec::new());
        let (_, parts) = self.receiving.gathered.entry(hash).or_insert_with(first);
        // A whole payment waits here while the tip is stale, and must not be paid again meanwhile.
        let has_room = parts.first().is_none_or(|first| {
            first.total == part.total && parts.iter().map(|it| it.meant).sum::<Msat>() < first.total
        });
        if parts.len() >= MAX_PARTS || !has_room {
            return self.refuse_part(&part);
        }
        parts.push(part);
        self.review_parts(hash);
    }

    pub(super) fn review_invoices(&mut self) {
        for hash in self.receiving.gathered.keys().copied().collect::<Vec<_>>() {
            self.review_parts(hash);
        }
        // A cancellation is final.
        let unix_s = self.now.passed_unix_ms / 1000;
        let invoices = self.state.own.invoices.values();
        let expired = invoices.filter(|it| it.state.is_open() && it.expires_unix_s <= unix_s);
        for hash in expired.map(|i| i.hash).take(EXPIRIES_PER_TICK).collect::<Vec<_>>() {
            self.cancel_invoice(hash);
        }
    }

    /// Fails the parts that cannot count, and takes the others if they are all there.
    fn review_parts(&mut self, hash: PaymentHash) {
        let Some((since, parts)) = self.receiving.gathered.remove(&hash) else { return };
        let invoice = self.state.own.invoices.get(&hash);
        let counts = |part: &Part| invoice.is_some_and(|invoice| self.may_count(invoice, part));
        let (parts, bad): (Vec<_>, Vec<_>) = parts.into_iter().partition(counts);
        bad.iter().for_each(|part| self.refuse_part(part));
        let Some(first) = parts.first() else { return };
        // A stale tip makes every expiry look further off than it is.
        if self.chain.is_fresh && parts.iter().map(|part| part.meant).sum::<Msat>() >= first.total {
            self.take_payment(hash, parts);
        } else if self.now.online >= since + WAIT_FOR_PARTS {
            parts.iter().for_each(|part| self.fail_part(part, FailureCode::MppTimeout));
        } else {
            self.receiving.gathered.insert(hash, (since, parts));
        }
    }

    pub(super) fn may_count(&self, invoice: &Invoice, part: &Part) -> bool {
        // With the preimage, a hop of a loop can take all that we send round it.
        let ours = self.state.own.payments.get(&invoice.hash);
        let least = ours.map_or(Msat::ZERO, |ours| ours.meant_for(self.settings.keys.node_id()));
        let latest = self.chain.height.plus(invoice.most_blocks(self.settings.max_expiry));
        invoice.accepts(part, self.chain.height, self.now.unix_ms / 1000)
            // A stale tip makes every expiry look further off than it is, and nothing is taken then.
            && (part.expiry <= latest || !self.chain.is_fresh)
            && part.total >= least
            // On a closed channel an HTLC may have no output.
            && self.directory.is_open(part.source.channel)
    }

    pub(super) fn take_payment(&mut self, hash: PaymentHash, parts: Vec<Part>) {
        let invoice = self.state.own.invoices[&hash].clone();
        let whole =
            Receipt { index: 0, unix_ms: self.now.unix_ms, height: self.chain.height, parts };
        if invoice.state == InvoiceState::OpenToHold {
            self.log_invoice(Invoice { state: InvoiceState::Held(whole), ..invoice });
        } else {
            self.log_receipt(invoice, whole);
        }
    }

    pub(super) fn log_receipt(&mut self, mut invoice: Invoice, whole: Receipt) {
        self.count_returned(&whole.parts);
        let (index, unix_ms) = (self.count(|counters| &mut counters.receipts), self.now.unix_ms);
        invoice.state = InvoiceState::Paid(Receipt { index, unix_ms, ..whole });
        let hash = invoice.hash;
        let ours = self.state.own.payments.get(&hash);
        let is_circular = ours.is_some_and(|payment| payment.is_to(self.settings.keys.node_id()));
        self.remember(Entry::Own(invoice.entry(unix_ms, is_circular).into()));
        self.log_invoice(invoice);
        self.give_preimage(hash);
    }

    /// After a takeover: repeats each preimage that a channel may not have logged.
    pub(crate) fn resume_receipts(&mut self) {
        let paid =
            self.state.own.invoices.values().filter(|it| matches!(it.state, InvoiceState::Paid(_)));
        for hash in paid.map(|invoice| invoice.hash).collect::<Vec<_>>() {
            self.give_preimage(hash);
        }
    }

    fn give_preimage(&mut self, hash: PaymentHash) {
        let invoice = &self.state.own.invoices[&hash];
        let (preimage, keeper) = (invoice.preimage, Some((self.id, Source::OWN)));
        for Part { source, .. } in invoice.parts().to_vec() {
            self.receiving.unacknowledged.insert(source, hash);
            let outcome = Outcome::Fulfilled(preimage);
            self.tell_source(Settle { keeper, ..Settle::here(source, outcome) });
        }
    }

    pub(super) fn part_acknowledged(&mut self, source: Source) {
        let waiting = &mut self.receiving.unacknowledged;
        let Some(hash) = waiting.remove(&source) else { return };
        let parts = self.state.own.invoices[&hash].parts();
        if !parts.iter().any(|part| waiting.contains_key(&part.source)) {
            self.change_own(Change::Invoice(hash, None));
        }
    }

    /// Every reason gets the answer that an unknown hash does on that channel.
    pub(super) fn refuse_part(&mut self, part: &Part) {
        if self.is_unfunded(part.source.channel) {
            return self.fail_part(part, FailureCode::TemporaryNodeFailure);
        }
        self.fail_part(part, FailureCode::IncorrectPaymentDetails(part.amount, self.chain.height));
    }

    pub(super) fn fail_part(&mut self, part: &Part, code: FailureCode) {
        let outcome = Outcome::Failed(code.into());
        self.tell_source(Settle::here(part.source, outcome));
    }
}
