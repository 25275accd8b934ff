//! What the API needs from the active instance for the node's own invoices and payments.

use std::ops::RangeInclusive;
use std::time::Duration;

use picket_channel::{BlindedPath, PaymentHash, Preimage};
use picket_router::own::{
    Attempt, Counters, Invoice, NewInvoice, Order, Path, Payment, Reason, Refused,
};
use tokio::sync::broadcast;
use tonic::Status;

use crate::{Consent, Failure};

/// Like [`Node`](crate::Node), it **returns only what has been committed**. Its calls do not
/// block, because an HTLC may be pending for days. A caller may hang up at any time.
#[tonic::async_trait]
pub trait Payments: Send + Sync {
    /// Signs an invoice and opens it. No hash gets two.
    async fn add_invoice(&self, invoice: NewInvoice) -> Result<Invoice, PaymentError>;
    /// Withdraws an invoice unless it is paid, and gives it as it then is.
    async fn cancel_invoice(
        &self,
        hash: PaymentHash,
        consent: Consent,
    ) -> Result<Option<Invoice>, Failure>;
    /// Settles a payment if it is held, and gives its invoice as it then is.
    async fn settle_invoice(&self, preimage: Preimage) -> Result<Option<Invoice>, PaymentError>;
    /// One invoice.
    async fn invoice(&self, hash: PaymentHash) -> Result<Option<Invoice>, Failure>;
    /// Invoices by index.
    async fn invoices(&self, page: Page) -> Result<Vec<Invoice>, Failure>;
    /// The last index of each kind.
    async fn counters(&self) -> Result<Counters, Failure>;

    /// Claims a hash that is neither paid nor in flight. The payment then stays in flight between
    /// attempts, until [`end`](Self::end), a takeover, or the end of `patience`. Gives its index.
    /// After an error, no payment is left waiting for attempts.
    async fn begin(
        &self,
        order: Order,
        patience: Duration,
        consent: Consent,
    ) -> Result<u64, PaymentError>;
    /// Sends one HTLC, and waits until it has ended. With the `index` from [`begin`](Self::begin) it
    /// goes in that payment or not at all; without, it opens a payment if none is in flight. The
    /// attempts that have not failed never carry more than the total, so a call may be repeated.
    /// `call` is a random number. With the same one and the same route, it gets the same attempt,
    /// and needs no consent.
    /// The route's last hop stands for the `blinded` path, if there is one.
    async fn send(
        &self,
        hash: PaymentHash,
        index: Option<u64>,
        call: u64,
        path: Path,
        blinded: Option<&BlindedPath>,
        consent: Consent,
    ) -> Result<Attempt, PaymentError>;
    /// The rest of a blinded path that begins at this node, if it leads to a peer.
    async fn rest_of_path(&self, path: BlindedPath) -> Option<BlindedPath>;
    /// Says that no more attempts follow in the payment with this index.
    async fn end(&self, hash: PaymentHash, index: u64, reason: Reason) -> Result<(), Failure>;
    /// Ends the attempts whose outcome the node cannot know: as paid with `preimage`, or as failed.
    async fn end_unknown(
        &self,
        hash: PaymentHash,
        preimage: Option<Preimage>,
    ) -> Result<(), PaymentError>;
    /// The payment for `hash` with this index, or else the last one.
    async fn payment(
        &self,
        hash: PaymentHash,
        index: Option<u64>,
    ) -> Result<Option<Payment>, Failure>;
    /// Payments by index, and how many there have been in all.
    async fn payments(&self, page: Page) -> Result<(Vec<Payment>, u64), Failure>;
    /// A hint of each change to a payment or an invoice from now on.
    fn changes(&self) -> Changes;
}

/// The hashes of payments and invoices that have changed.
pub struct Changes(pub broadcast::Receiver<PaymentHash>);

impl Changes {
    /// Waits until anything may have changed, and takes all hints so far.
    pub async fn any(&mut self) {
        _ = self.0.recv().await;
        self.0 = self.0.resubscribe();
    }

    /// Waits until the payment or invoice for `hash` may have changed.
    pub async fn of(&mut self, hash: PaymentHash) {
        while self.0.recv().await.is_ok_and(|changed| changed != hash) {}
    }
}

/// Which invoices or payments a list is to have.
#[derive(Clone, Debug)]
pub struct Page {
    /// Their indices.
    pub indices: RangeInclusive<u64>,
    /// When they began.
    pub created_unix_s: RangeInclusive<u64>,
    /// Their outcome.
    pub only: Only,
    /// How many at most.
    pub limit: usize,
    /// Take the last so many, rather than the first.
    pub from_end: bool,
}

/// A choice by outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Only {
    /// No choice.
    Any,
    /// Those that have not ended.
    Open,
    /// Those that were paid.
    Paid,
}

impl Page {
    /// Whether the page may hold an item. `is_paid` is `None` until it has ended.
    pub fn admits(&self, index: u64, created_unix_s: u64, is_paid: Option<bool>) -> bool {
        self.indices.contains(&index)
            && self.created_unix_s.contains(&created_unix_s)
            && match self.only {
                Only::Any => true,
                Only::Open => is_paid.is_none(),
                Only::Paid => is_paid == Some(true),
            }
    }

    /// Orders admitted items, and keeps the first of each index and no more than the limit.
    pub fn cut<T>(&self, mut items: Vec<T>, index: impl Fn(&T) -> u64) -> Vec<T> {
        items.sort_by_key(&index);
        items.dedup_by_key(|item| index(item));
        if self.from_end {
            items.drain(..items.len().saturating_sub(self.limit));
        }
        items.truncate(self.limit);
        items
    }
}

/// Why an invoice or a payment was not made, or is not known to have been.
#[derive(Debug, thiserror::Error)]
pub enum PaymentError {
    /// Nothing was changed or sent.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// The node gave no answer.
    #[error(transparent)]
    Node(#[from] Failure),
}

impl From<PaymentError> for Status {
    fn from(error: PaymentError) -> Self {
        let refused = match error {
            PaymentError::Refused(refused) => refused,
            PaymentError::Node(failure) => return failure.into(),
        };
        let status = match refused {
            Refused::Invalid(_) => Status::invalid_argument,
            Refused::Exists | Refused::Paid | Refused::InFlight => Status::already_exists,
            Refused::Mismatch | Refused::GivenUp | Refused::Gone | Refused::Policy(_) => {
                Status::failed_precondition
            }
            Refused::Unsure(_) => Status::unavailable,
            Refused::TooManyAttempts | Refused::NoRoom(_) | Refused::ShortOfRoom => {
                Status::resource_exhausted
            }
        };
        status(refused.to_string())
    }
}
