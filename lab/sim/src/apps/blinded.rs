//! The forwards of [`Payments`](super::payments) that go along blinded paths.

use std::sync::Arc;

use lightning::util::ser::Writeable;
use picket_channel::{
    Extras, Failure, Height, Msat, NodeId, Onion, Outcome, PaymentHash, ShortChannelId,
};
use picket_paths::{BLINDED_FAILURE, BlindedPayment, PaymentRelay, Place};
use picket_router::Settings;

use crate::schedule::Schedule;

/// A blinded path for about half of the forwards, in runs that have any.
pub fn draw(
    Settings { keys, policy, .. }: &Settings,
    (payee, scid, amount, expiry): (NodeId, Option<ShortChannelId>, Msat, Height),
    hash: PaymentHash,
    schedule: &mut Schedule,
) -> Option<BlindedPayment> {
    (schedule.has_blinded && schedule.one_in(2)).then(|| BlindedPayment {
        node: keys.node_id().key(),
        place: if schedule.one_in(2) { Place::Introduction } else { Place::Later },
        terms: PaymentRelay {
            cltv_expiry_delta: policy.expiry_delta,
            fee_proportional_millionths: policy.rate_ppm,
            fee_base_msat: policy.base_msat,
        },
        scid: scid.map_or(Some(1), |scid| (!schedule.one_in(3)).then_some(scid.0)),
        payee: payee.key(),
        payee_data: Vec::new(),
        amount_msat: amount.0,
        expiry: expiry.0,
        hash: hash.0,
    })
}

/// Its onion, and what follows that.
pub fn onion(payment: &BlindedPayment) -> (Arc<Onion>, Extras) {
    let htlc = payment.htlc();
    let onion = htlc.onion_routing_packet.encode().try_into().expect("onions have one length");
    let extras = htlc.blinding_point.map(|key| Extras::with_path_key(key.into()));
    (Arc::new(Onion(onion)), extras.unwrap_or_default())
}

/// Whether the outcome tells the payer nothing about the path.
pub fn is_discreet(payment: &BlindedPayment, outcome: &Outcome) -> bool {
    match (outcome, payment.place) {
        (Outcome::Fulfilled(_), _) => true,
        (Outcome::Failed(Failure::Malformed { code, .. }), Place::Later) => {
            *code == BLINDED_FAILURE
        }
        (Outcome::Failed(Failure::Downstream(packet)), Place::Introduction) => {
            payment.failure_code(packet) == Some(BLINDED_FAILURE)
        }
        _ => false,
    }
}
