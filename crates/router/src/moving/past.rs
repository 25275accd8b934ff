//! LND's revoked HTLCs and payments become ordinary entries of the history.
//!
//! The record that adds some also says how far they go, so a kill skips none. LND may give its
//! indices out again, so a payment is known by its hash.

use std::collections::{BTreeMap, HashSet};

use bitcoin::OutPoint;
use picket_channel::{ChannelKey, CommitmentNumber, Msat, PaymentHash, Preimage, RetiredHtlc};
use picket_history::{Entry, Own, OwnKind};
use serde::{Deserialize, Serialize};

use super::{Cursor, Decision, Move, Payments, Phase, Refusal, Step};
use crate::own::{Order, Payment, Status, encode};

/// The next part of LND's past.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    /// Those of one channel ascend without a gap.
    pub revoked: Vec<Revoked>,
    /// The payment before these in the same export, if any.
    pub paid_after: Option<PaymentHash>,
    /// In the order of LND's indices.
    pub paid: Vec<Paid>,
}

/// The hashes of the first so many payments in the history.
#[derive(Debug, Default)]
pub struct PaidHashes {
    all: HashSet<PaymentHash>,
    last: Option<(u64, PaymentHash)>,
}

impl PaidHashes {
    /// Takes in the next payment.
    pub fn add(&mut self, payment: &Own) {
        self.all.insert(PaymentHash(payment.hash));
        self.last = Some((payment.index, PaymentHash(payment.hash)));
    }

    /// Takes in those that `decision` adds.
    pub fn follow(&mut self, decision: &Decision) {
        for entry in &decision.entries {
            if let Entry::Own(payment) = entry {
                self.add(payment);
            }
        }
    }

    /// The node's own index of the last.
    pub fn count(&self) -> u64 {
        self.last.map_or(0, |(index, _)| index)
    }

    /// That of the last. LND gave it [`Payments::last_index`].
    pub fn last(&self) -> Option<PaymentHash> {
        self.last.map(|(_, hash)| hash)
    }
}

/// Some commitments that a peer has revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoked {
    /// The channel.
    pub key: ChannelKey,
    /// Where its history stands before them.
    pub from: Cursor,
    /// Where it stands after them.
    pub to: Cursor,
    /// Their HTLCs.
    pub htlcs: Vec<RetiredHtlc>,
    /// The least that one of them pays out, if that is known. Miners would get the rest.
    pub least_payout: Option<Msat>,
}

/// A payment that LND made. Its route does not come along.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Paid {
    /// LND's index.
    pub index: u64,
    /// What it paid.
    pub order: Order,
    /// The proof of that.
    pub preimage: Preimage,
    /// Its routing fee.
    pub fee: Msat,
    /// When it began.
    pub created_unix_ms: u64,
    /// When it ended.
    pub settled_unix_ms: u64,
}

impl Move {
    pub(super) fn cursor(&self, key: ChannelKey, funding: OutPoint) -> Cursor {
        let first = Cursor { funding, next: CommitmentNumber(0), secrets: [0; 32] };
        self.cursors.get(&key).copied().unwrap_or(first)
    }

    /// Adds what the history lacks of `past`, unless that would leave a gap. It has the payments `known`.
    pub fn remember(&self, past: Past, known: &PaidHashes) -> Result<Decision, Refusal> {
        self.require(&[Phase::Awaiting])?;
        let (mut steps, mut entries, mut cursors) = (Vec::new(), Vec::new(), BTreeMap::new());
        for Revoked { key, from, to, htlcs, least_payout } in past.revoked {
            let cursor = cursors.entry(key).or_insert_with(|| self.cursor(key, from.funding));
            if from == *cursor {
                let entry = |htlc| Entry::RetiredHtlc { channel: key.0, htlc: encode(htlc) };
                entries.extend(htlcs.iter().map(entry));
                steps.push(Step::Revoked(key, to));
                steps.extend(least_payout.map(|payout| Step::Payout(key, payout)));
                *cursor = to;
            } else if from.next == cursor.next {
                return Err(Refusal::Secrets(from.funding));
            } else if to.next > cursor.next {
                return Err(Refusal::Overtaken);
            }
        }
        let (mut payments, mut added) = (self.payments, HashSet::new());
        if past.paid_after.is_some_and(|hash| !known.all.contains(&hash)) {
            return Err(Refusal::Overtaken);
        }
        for paid in past.paid {
            let hash = paid.order.hash;
            if added.is_empty() && known.last() == Some(hash) {
                payments.last_index = paid.index;
            } else if !known.all.contains(&hash) && added.insert(hash) {
                payments = Payments { last_index: paid.index, count: payments.count + 1 };
                entries.push(Entry::Own(paid.entry(payments.count).into()));
            }
        }
        steps.extend((payments != self.payments).then_some(Step::Paid(payments)));
        Ok(Decision { steps, entries })
    }
}

impl Paid {
    /// The node's own indices have no gaps, so it gets a new one.
    fn entry(self, index: u64) -> Own {
        let Self { order, created_unix_ms, .. } = self;
        let (attempts, status) = (Vec::new(), Status::Succeeded(self.preimage));
        let payment =
            Payment { index, order, created_unix_ms, attempts, status, imported_fee: self.fee };
        Own {
            kind: OwnKind::Payment,
            index,
            hash: payment.order.hash.0,
            created_unix_s: created_unix_ms / 1000,
            unix_ms: self.settled_unix_ms,
            // To the history, an amount of 0 means that nothing was paid.
            amount_msat: payment.order.amount.0.max(1),
            fee_msat: payment.fee().0,
            is_circular: false,
            channels: Vec::new(),
            detail: encode(&payment),
        }
    }
}
