//! The node's own invoices and payments, until they end and pass to the history.
//!
//! One shard keeps them all, and stands in for the missing channel of a forward: it is the source
//! of each HTLC that we send, and keeps the outcome of each that we receive. So the rules that
//! carry a forward through a takeover carry these too. The types here are stored.

mod invoice;
mod payment;
pub mod request;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub use picket_channel::{Fault, Hop, Path, Sealed};
use picket_channel::{HtlcId, Msat, PaymentHash, Source};
use serde::{Deserialize, Serialize};

pub use self::invoice::{Description, Invoice, InvoiceState, NewInvoice, Part, Receipt, currency};
pub use self::payment::{Attempt, End, Order, Payment, Reason, Status};
use crate::ShardId;

/// The shard that keeps them.
pub const HOME: ShardId = 0;

/// Why an invoice or a payment was not made. Nothing was sent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The request is wrong in itself.
    #[error("{0}")]
    Invalid(String),
    /// In LND's words, which its clients look for.
    #[error("invoice with payment hash already exists")]
    Exists,
    /// In LND's words.
    #[error("invoice is already paid")]
    Paid,
    /// In LND's words.
    #[error("payment is in transition")]
    InFlight,
    /// A search outlived its payment.
    #[error("the payment has been given up")]
    GivenUp,
    /// The parts of one payment must agree.
    #[error("another payment with this hash is in flight, with another payee, secret or total")]
    Mismatch,
    /// A payment's record may not grow without end.
    #[error("the payment has had its {} attempts", payment::MAX_ATTEMPTS)]
    TooManyAttempts,
    /// The store must keep its room for channels.
    #[error("the store has no room for more open {0}; let some end, or raise `store.quota_mb`")]
    NoRoom(&'static str),
    /// Nor does it take any while it is nearly full.
    #[error("the store is short of room; `picket status` says whether in its quota or its disks")]
    ShortOfRoom,

    /// The spending policy has no room for it.
    #[error(transparent)]
    Policy(#[from] picket_spending::Refusal),
    /// The node cannot tell whether a held payment is still there.
    #[error("the payment is still held, and cannot be settled until {0}; call again")]
    Unsure(&'static str),
    /// A held payment is not there any more.
    #[error(
        "the payment cannot be collected: its channel closed from a state that the store has lost, \
         in which it may have been settled or cancelled; ask its payer, and cancel the invoice"
    )]
    Gone,
}

/// The last number given to each thing. None is given twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// How many invoices have been added.
    pub invoices: u64,
    /// How many have been paid.
    pub receipts: u64,
    /// How many payments have begun.
    pub payments: u64,
    pub(crate) attempts: u64,
}

/// A step of the [`Book`]. Stored by variant position: add new variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// The counters as they now are.
    Counters(Counters),
    /// An invoice as it now is, or `None` once only the history has it.
    Invoice(PaymentHash, Option<Box<Invoice>>),
    /// The same for a payment.
    Payment(PaymentHash, Option<Box<Payment>>),
    /// A new attempt of a payment, or its end.
    Attempt(PaymentHash, Box<Attempt>),
    /// The onion of the attempt with this id, for as long as that is pending.
    Onion(u64, Option<(PaymentHash, Sealed)>),
    /// For a checkpoint: the last payment that had begun at the last doubt. From level 3.
    DoubtedUpTo(u64),
    /// What the spending policy has counted, as it now is. From level 4.
    Spent(Spent),
}

/// What payments have cost while the node had a spending policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    pub(crate) paid: picket_spending::Tally,
    /// The pending attempts that have come back, and paid an invoice of ours.
    pub(crate) returned: BTreeSet<u64>,
}

impl Spent {
    /// What the node loses if the attempt `id` along `path` is paid.
    pub(crate) fn at_stake(&self, id: u64, path: &Path) -> Msat {
        if self.returned.contains(&id) { path.fee() } else { path.hops[0].amount }
    }
}

/// Invoices that are open or being settled, and payments in flight.
#[derive(Debug, Default)]
pub struct Book {
    /// How many of each there have been.
    pub counters: Counters,
    /// By hash.
    pub invoices: BTreeMap<PaymentHash, Invoice>,
    /// Their hashes, by index.
    order: BTreeMap<u64, PaymentHash>,
    /// By hash.
    pub payments: BTreeMap<PaymentHash, Payment>,
    pub(crate) onions: BTreeMap<u64, (PaymentHash, Sealed)>,
    /// A lost state may have made more attempts for the payments up to this index.
    pub(crate) doubted_up_to: u64,
    pub(crate) spent: Spent,
}

impl Book {
    pub(crate) fn apply(&mut self, change: Change) {
        match change {
            Change::Counters(counters) => self.counters = counters,
            Change::Invoice(hash, invoice) => {
                self.invoices.remove(&hash).inspect(|former| _ = self.order.remove(&former.index));
                if let Some(invoice) = invoice {
                    self.order.insert(invoice.index, hash);
                    self.invoices.insert(hash, *invoice);
                }
            }
            Change::Payment(hash, Some(payment)) => drop(self.payments.insert(hash, *payment)),
            Change::Payment(hash, None) => drop(self.payments.remove(&hash)),
            Change::Attempt(hash, attempt) => {
                let Some(Payment { attempts, .. }) = self.payments.get_mut(&hash) else { return };
                match attempts.iter_mut().find(|known| known.id == attempt.id) {
                    Some(known) => *known = *attempt,
                    None => attempts.push(*attempt),
                }
            }
            Change::Onion(id, Some(onion)) => drop(self.onions.insert(id, onion)),
            Change::Onion(id, None) => drop(self.onions.remove(&id)),
            Change::DoubtedUpTo(index) => self.doubted_up_to = index,
            Change::Spent(spent) => self.spent = spent,
        }
    }

    /// The invoices with these indices, in that order.
    pub fn invoices_in(
        &self,
        indices: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &Invoice> {
        let hashes = (!indices.is_empty()).then(|| self.order.range(indices));
        hashes.into_iter().flatten().map(|(_, hash)| &self.invoices[hash])
    }

    pub(crate) fn put_in_doubt(&mut self) {
        self.doubted_up_to = self.counters.payments;
    }

    /// The payments that are older than the last doubt.
    pub(crate) fn doubted(&self) -> impl Iterator<Item = &Payment> {
        self.payments.values().filter(|payment| payment.index <= self.doubted_up_to)
    }

    /// What a checkpoint logs for `hash`.
    pub(crate) fn image(&self, hash: PaymentHash) -> impl Iterator<Item = Change> {
        let (invoice, payment) = (self.invoices.get(&hash), self.payments.get(&hash));
        let attempts = payment.into_iter().flat_map(|payment| &payment.attempts);
        let onions = attempts.filter_map(|attempt| self.onions.get_key_value(&attempt.id));
        (invoice.map(|invoice| Change::Invoice(hash, Some(invoice.clone().into()))).into_iter())
            .chain(payment.map(|payment| Change::Payment(hash, Some(payment.clone().into()))))
            .chain(onions.map(|(id, onion)| Change::Onion(*id, Some(onion.clone()))))
    }

    /// The incoming HTLCs that an invoice counts or holds. Nothing else may fail them.
    pub(crate) fn received(&self) -> impl Iterator<Item = Source> {
        self.invoices.values().flat_map(Invoice::parts).map(|part| part.source)
    }

    /// The onion of our own HTLC with this source.
    pub(crate) fn onion(&self, source: Source) -> Option<&(PaymentHash, Sealed)> {
        self.onions.get(&source.htlc.0).filter(|_| source.is_own())
    }
}

/// What an attempt's HTLC names as its source.
pub(crate) fn source(attempt: u64) -> Source {
    Source { channel: Source::OWN, htlc: HtlcId(attempt) }
}

pub(crate) fn encode(detail: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(detail).expect("writing to memory succeeds")
}
