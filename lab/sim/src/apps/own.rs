//! The node's own payments and invoices, among the forwards of [`Payments`](super::payments).
//!
//! Whichever instance runs next takes each call, so a call may be lost with it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use picket_channel::{
    ChannelKey, FailureCode, Height, Hop, HtlcId, Keys, Msat, NewHtlc, Outcome, Path, PaymentHash,
    Preimage, Source,
};
use picket_history::OwnKind;
use picket_router::Shard;
use picket_router::own::{Book, Invoice, NewInvoice};
use rand::Rng;

use super::peer::Peer;
use crate::schedule::Schedule;

const EXPIRY: Height = Height(1_500);
/// What a peer names as the source of a part that it pays the node.
pub const PART: ChannelKey = ChannelKey(1);

pub enum Call {
    Send(PaymentHash, Path),
    AddInvoice(Invoice),
}

/// Calls that no instance has taken.
pub type Calls = Rc<RefCell<Vec<Call>>>;

#[derive(Default)]
pub struct Own {
    pub calls: Calls,
    sent: BTreeMap<PaymentHash, Sent>,
    /// To be paid once an instance has taken the call.
    unpaid: Option<Invoice>,
    /// For each invoice, what each of its two parts brings, and whether those that ended were paid.
    invoices: Vec<(PaymentHash, Msat, Vec<bool>)>,
}

struct Sent {
    amount: Msat,
    /// `None` if the payee will fail it.
    preimage: Option<Preimage>,
    has_arrived: bool,
}

/// Makes the waiting calls, and repeats that of each pending payment.
pub fn make_calls(calls: &Calls, home: &mut Shard, schedule: &mut Schedule) -> Result<(), String> {
    let pending = home.state().own().payments.values();
    let repeats = pending.map(|it| Call::Send(it.order.hash, it.attempts[0].path.clone()));
    for call in repeats.take(1).chain(calls.take()).collect::<Vec<_>>() {
        match call {
            Call::Send(hash, path) => {
                let sealed = path.seal(hash, schedule.rng.random())?;
                home.send_attempt(hash, schedule.rng.random(), path, sealed).map(drop)
            }
            Call::AddInvoice(invoice) => home.add_invoice(invoice).map(drop),
        }
        .map_err(|refused| refused.to_string())?;
    }
    Ok(())
}

impl Own {
    /// Has the node pay `peer`, or make an invoice, or has `peer` pay the last one in two parts.
    pub fn add_load(&mut self, node: &Keys, peer: &mut Peer, schedule: &mut Schedule) {
        let amount = Msat(schedule.rng.random_range(1..5_000_000));
        let scid = peer.scid().expect("channels are confirmed");
        let path = |node, secret, total| Path {
            hops: vec![Hop { node, scid, amount, expiry: EXPIRY }],
            secret: Some(secret),
            total,
            ..Path::default()
        };
        let mut calls = self.calls.borrow_mut();
        if let Some(Invoice { hash, secret, .. }) = self.unpaid.take_if(|_| calls.is_empty()) {
            let source = Source { channel: PART, htlc: HtlcId(self.invoices.len() as u64) };
            for _ in 0..2 {
                let path = path(node.node_id(), secret, amount + amount);
                let onion = path.seal(hash, schedule.rng.random()).expect("it is valid").onion;
                let (source_amount, expiry) = (amount, EXPIRY);
                peer.waiting.push_back(NewHtlc {
                    source,
                    source_amount,
                    amount,
                    hash,
                    expiry,
                    onion,
                    extras: Default::default(),
                });
            }
            self.invoices.push((hash, amount, Vec::new()));
        } else if schedule.one_in(2) {
            let (network, entropy) = (bitcoin::Network::Regtest, schedule.rng.random());
            let invoice = NewInvoice::default().sign(node, network, 1_800_000_000, entropy);
            calls.push(Call::AddInvoice(self.unpaid.insert(invoice.expect("it is valid")).clone()));
        } else {
            let preimage = Preimage(schedule.rng.random());
            calls.push(Call::Send(preimage.hash(), path(peer.keys.node_id(), [0; 32], amount)));
            let known = Some(preimage).filter(|_| !schedule.one_in(3));
            self.sent.insert(preimage.hash(), Sent { amount, preimage: known, has_arrived: false });
        }
    }

    /// The payee's answer to an HTLC, if the node is its payer.
    pub fn answer(&mut self, hash: PaymentHash) -> Option<Result<Outcome, String>> {
        let sent = self.sent.get_mut(&hash)?;
        let failed = Outcome::Failed(FailureCode::TemporaryNodeFailure.into());
        Some(match std::mem::replace(&mut sent.has_arrived, true) {
            true => Err("the node sent a payment of its own twice".into()),
            false => Ok(sent.preimage.map_or(failed, Outcome::Fulfilled)),
        })
    }

    pub fn part_ended(&mut self, source: Source, is_paid: bool) {
        self.invoices[source.htlc.0 as usize].2.push(is_paid);
    }

    /// What peers have paid the node and been paid by it, if all has ended and `entries`, which
    /// are those that the log still holds, agree.
    pub fn totals(&self, book: &Book, entries: &[picket_history::Own]) -> Result<[u64; 2], String> {
        let mut paid = [BTreeMap::new(), BTreeMap::new()];
        for (hash, amount, parts) in &self.invoices {
            match parts[..] {
                [true, true] if !book.invoices.contains_key(hash) => {
                    paid[0].insert(hash.0, 2 * amount.0);
                }
                [false, false] if !book.invoices.contains_key(hash) => {}
                _ => return Err(format!("the parts for an invoice have ended as {parts:?}")),
            }
        }
        let settled = self.sent.iter().filter(|(_, it)| it.has_arrived && it.preimage.is_some());
        paid[1].extend(settled.map(|(hash, sent)| (hash.0, sent.amount.0)));
        if !book.payments.is_empty() {
            return Err("a payment of the node's own has not ended".into());
        }
        let totals = paid.each_ref().map(|amounts| amounts.values().sum());
        for entry in entries {
            let seen = paid[usize::from(entry.kind == OwnKind::Payment)].remove(&entry.hash);
            if seen.unwrap_or(0) != entry.amount_msat {
                return Err(format!("the history has {entry:?}, and peers saw {seen:?} msat"));
            }
        }
        Ok(totals)
    }
}
