//! A payment of this node's, and its attempts.

use lightning::bolt11_invoice::SignedRawBolt11Invoice;
use picket_channel::{Fault, Msat, NodeId, Onion, Path, PaymentHash, Preimage};
use picket_history::{Own, OwnKind};
use serde::{Deserialize, Serialize};

use super::Refused;

pub(super) const MAX_ATTEMPTS: usize = 128;

/// What is to be paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The payment hash.
    pub hash: PaymentHash,
    /// What the payee is to get.
    pub amount: Msat,
    /// The invoice, or nothing if the caller gave only routes.
    pub request: String,
}

impl Order {
    /// The date of its invoice, if it has one, by the payee's clock.
    pub fn dated_unix_s(&self) -> Option<u64> {
        let text = self.request.to_ascii_lowercase();
        let invoice =
            text.trim_start_matches("lightning:").parse::<SignedRawBolt11Invoice>().ok()?;
        Some(invoice.data.timestamp.as_unix_timestamp())
    }
}

/// A payment: the attempts for one hash from when none was pending until none is again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// Its number, from 1.
    pub index: u64,
    /// What it is to pay.
    pub order: Order,
    /// When it began.
    pub created_unix_ms: u64,
    /// Oldest first.
    pub attempts: Vec<Attempt>,
    pub(crate) status: Status,
    /// The fee of one that LND made, which has no attempts. Its entry in the history stores this.
    #[serde(skip)]
    pub(crate) imported_fee: Msat,
}

/// One HTLC along one route.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// No other attempt of any payment has it.
    pub id: u64,
    /// A random number that every copy of the call that asked for it has.
    pub call: u64,
    /// Its route.
    pub path: Path,
    /// When it was logged.
    pub sent_unix_ms: u64,
    /// `None` while it is pending.
    pub end: Option<End>,
}

/// How an attempt ended. A failure is irrevocable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    /// When.
    pub unix_ms: u64,
    /// The proof of payment, or the failure.
    pub result: Result<Preimage, Fault>,
}

/// Where a payment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// An attempt is pending, or another may follow.
    InFlight,
    /// The payee gave its preimage.
    Succeeded(Preimage),
    /// Nothing was paid, and the hash may be tried again.
    Failed(Reason),
}

/// Why a payment was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Its time ran out.
    Timeout,
    /// No route is left to try.
    NoRoute,
    /// Any other reason, such as a takeover between two attempts.
    Error,
    /// The payee refused it.
    IncorrectDetails,
    /// Our channels cannot send so much.
    InsufficientBalance,
}

impl Attempt {
    /// The proof that it was paid.
    pub fn preimage(&self) -> Option<Preimage> {
        self.end.as_ref()?.result.as_ref().ok().copied()
    }

    /// Why it failed.
    pub fn fault(&self) -> Option<&Fault> {
        self.end.as_ref()?.result.as_ref().err()
    }
}

impl Payment {
    /// Where it stands.
    pub fn status(&self) -> Status {
        self.status
    }

    /// The proof of payment, which may come while other parts are pending.
    pub fn preimage(&self) -> Option<Preimage> {
        match self.status {
            Status::Succeeded(preimage) => Some(preimage),
            _ => self.attempts.iter().find_map(Attempt::preimage),
        }
    }

    /// The fees of the attempts that have not failed.
    pub fn fee(&self) -> Msat {
        self.imported_fee + self.standing().map(|attempt| attempt.path.fee()).sum()
    }

    /// The attempts that are pending or paid.
    pub fn standing(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.fault().is_none())
    }

    /// The attempt that another copy of this call has made.
    pub fn made_by(&self, call: u64, path: &Path) -> Option<&Attempt> {
        self.attempts.iter().find(|attempt| attempt.call == call && attempt.path == *path)
    }

    /// Decides on an attempt along `path`: `None` if it may be sent, or the id of the one that it
    /// repeats. A new call is taken for a repeat only if the payment has no room for it.
    pub fn admit(&self, call: u64, path: &Path) -> Result<Option<u64>, Refused> {
        if let Some(made) = self.made_by(call, path) {
            return Ok(Some(made.id));
        }
        let is_paid = self.preimage().is_some();
        let carried: Msat = self.standing().map(|attempt| attempt.path.amount()).sum();
        let differs = |a: &Attempt| (a.path.payee(), a.path.secret) != (path.payee(), path.secret);
        if is_paid || carried + path.amount() > self.order.amount {
            let same = self.standing().find(|attempt| attempt.path == *path);
            let refused = if is_paid { Refused::Paid } else { Refused::InFlight };
            same.map(|attempt| Some(attempt.id)).ok_or(refused)
        } else if path.total != self.order.amount || self.standing().any(differs) {
            Err(Refused::Mismatch)
        } else if self.attempts.len() >= MAX_ATTEMPTS {
            Err(Refused::TooManyAttempts)
        } else {
            Ok(None)
        }
    }

    /// About its size in the store. A route or a failure is at most as long as an onion.
    pub(crate) fn bytes(&self) -> usize {
        100 + self.order.request.len() + self.attempts.len() * 2 * Onion::LENGTH
    }

    pub(crate) fn entry(&self, unix_ms: u64, node: NodeId) -> Own {
        let paths = || self.standing().map(|attempt| &attempt.path);
        Own {
            kind: OwnKind::Payment,
            index: self.index,
            hash: self.order.hash.0,
            created_unix_s: self.created_unix_ms / 1000,
            unix_ms,
            amount_msat: match paths().map(|path| path.amount().0).sum() {
                // Only a lost state knew the attempt that paid it.
                0 if self.preimage().is_some() => self.order.amount.0,
                paid => paid,
            },
            fee_msat: self.fee().0,
            is_circular: self.is_to(node),
            channels: paths().map(|path| (path.hops[0].scid.0, path.hops[0].amount.0)).collect(),
            detail: super::encode(self),
        }
    }

    /// Its amount if any attempt has been to `node`, and otherwise nothing.
    pub(crate) fn meant_for(&self, node: NodeId) -> Msat {
        let is_for = self.attempts.iter().any(|attempt| attempt.path.payee() == Some(node));
        if is_for { self.order.amount } else { Msat::ZERO }
    }

    /// Whether an attempt that has not failed ends at `node`.
    pub(crate) fn is_to(&self, node: NodeId) -> bool {
        self.standing().any(|attempt| attempt.path.payee() == Some(node))
    }
}

impl From<Own> for Payment {
    fn from(entry: Own) -> Self {
        let payment: Self = postcard::from_bytes(&entry.detail).expect("verified history decodes");
        Self { imported_fee: Msat(entry.fee_msat).saturating_sub(payment.fee()), ..payment }
    }
}
