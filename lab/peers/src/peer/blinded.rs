//! Payments along blinded paths.
//!
//! Peers have no channels with each other, so no LDK payer could make the node a later hop. LDK pays
//! as usual, and the onion, which no signature covers, is replaced as it leaves.

use std::collections::HashMap;

use lightning::blinded_path::payment::{
    Bolt12RefundContext, PaymentConstraints, PaymentContext, UnauthenticatedReceiveTlvs,
};
use lightning::ln::msgs::UpdateAddHTLC;
use lightning::ln::types::ChannelId;
use lightning::offers::nonce::Nonce;
use lightning::types::payment::{PaymentHash, PaymentSecret};
use lightning::util::ser::Writeable;
use picket_paths::{BLINDED_FAILURE, BlindedPayment, PaymentRelay, Place};

use super::Peer;
use crate::{Message, Outcome, Payment, Routing};

/// Where an outcome's own fields begin, after its type and its two ids.
const AFTER_IDS: usize = 2 + 32 + 8;

pub(super) type Offers = HashMap<PaymentHash, Offer>;

/// A blinded payment that has not ended.
pub(super) struct Offer {
    payment: BlindedPayment,
    htlc: Option<(ChannelId, u64)>,
    /// Of its failure, if that came in the form that the node's place calls for.
    code: Option<u16>,
}

impl Peer {
    /// Makes the receiver's path for a payment that is to have one.
    pub(super) fn plan_blinded(&mut self, payment: &Payment, payment_secret: PaymentSecret) {
        let Routing::Blinded(place) = payment.routing else { return };
        let Some(to) = self.shared().channel(payment.to) else { return };
        let (receiver, hash) = (self.shared().identity(to.peer), payment.id.hash());
        let data = UnauthenticatedReceiveTlvs {
            payment_secret,
            payment_constraints: PaymentConstraints {
                max_cltv_expiry: u32::MAX,
                htlc_minimum_msat: 1,
            },
            payment_context: PaymentContext::Bolt12Refund(Bolt12RefundContext {}),
        };
        let nonce = Nonce::try_from(&hash.0[..Nonce::LENGTH]).expect("it has that length");
        let payment = BlindedPayment {
            node: self.node_id(),
            place,
            terms: PaymentRelay {
                cltv_expiry_delta: to.policy.expiry_delta,
                fee_proportional_millionths: to.policy.ppm,
                fee_base_msat: to.policy.base_msat,
            },
            scid: Some(to.short_channel_id),
            payee: receiver.node_id,
            payee_data: data.authenticate(nonce, &receiver.invoice_key).encode(),
            amount_msat: payment.amount_msat,
            expiry: 0,
            hash: hash.0,
        };
        self.blinded.insert(hash, Offer { payment, htlc: None, code: None });
    }

    pub(super) fn blind(&mut self, add: &mut UpdateAddHTLC) {
        let Some(Offer { payment, htlc, .. }) = self.blinded.get_mut(&add.payment_hash) else {
            return;
        };
        *htlc = Some((add.channel_id, add.htlc_id));
        payment.expiry = add.cltv_expiry - u32::from(payment.terms.cltv_expiry_delta);
        let made = payment.htlc();
        (add.onion_routing_packet, add.blinding_point) =
            (made.onion_routing_packet, made.blinding_point);
    }

    /// Reads a failure that LDK cannot, since it does not know the onion.
    pub(super) fn note_blinded_failure(&mut self, message: &Message) {
        let (htlc, place) = match message {
            Message::UpdateFailHTLC(it) => ((it.channel_id, it.htlc_id), Place::Introduction),
            Message::UpdateFailMalformedHTLC(it) => ((it.channel_id, it.htlc_id), Place::Later),
            _ => return,
        };
        let is_meant = |it: &&mut Offer| it.htlc == Some(htlc) && it.payment.place == place;
        let Some(offer) = self.blinded.values_mut().find(is_meant) else { return };
        let fields = &message.to_wire()[AFTER_IDS..];
        let number = |at: usize| u16::from_be_bytes([fields[at], fields[at + 1]]);
        offer.code = match place {
            Place::Introduction => offer.payment.failure_code(&fields[2..][..number(0).into()]),
            Place::Later => Some(number(32)),
        };
    }
}

impl Offer {
    /// Who failed it, if it had a failure that could be read.
    pub(super) fn outcome(&self, is_declined: bool) -> Option<Outcome> {
        Some(match self.code? {
            BLINDED_FAILURE if is_declined => Outcome::FailedByReceiver,
            code => Outcome::FailedByNode { code: Some(code) },
        })
    }
}
