//! A peer as the other end of the node's own payments and invoices.

use lightning::bolt11_invoice::Bolt11Invoice;
use lightning::ln::channelmanager::{Bolt11InvoiceParameters, PaymentId, RecipientOnionFields};
use lightning::routing::router::{Path, Route, RouteHop};
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::types::payment::PaymentHash;
use rand::Rng;

use super::Peer;
use super::paying::INVOICE_LIFE_S;
use crate::ChannelIndex;

/// Blocks come twice a second, and no HTLC is to expire in an outage.
const EXPIRY_BLOCKS: u16 = 1500;

impl Peer {
    /// Unless it `is_payable`, the peer has no preimage, and fails what it gets.
    pub fn invoice(&mut self, amount_msat: u64, is_payable: bool) -> Result<Bolt11Invoice, String> {
        let parameters = Bolt11InvoiceParameters {
            amount_msats: Some(amount_msat),
            invoice_expiry_delta_secs: Some(INVOICE_LIFE_S),
            min_final_cltv_expiry_delta: Some(EXPIRY_BLOCKS),
            payment_hash: (!is_payable).then(|| PaymentHash(self.rng.random())),
            ..Default::default()
        };
        self.ldk.manager.create_bolt11_invoice(parameters).map_err(|error| error.to_string())
    }

    /// Offers one HTLC, whether or not the invoice was paid before.
    pub fn pay_invoice(&mut self, by: ChannelIndex, invoice: &Bolt11Invoice) -> Result<(), String> {
        let hop = RouteHop {
            pubkey: self.node_id(),
            node_features: NodeFeatures::empty(),
            short_channel_id: self.shared().channel(by).ok_or("it is not ready")?.short_channel_id,
            channel_features: ChannelFeatures::empty(),
            fee_msat: invoice.amount_milli_satoshis().ok_or("the invoice has no amount")?,
            cltv_expiry_delta: EXPIRY_BLOCKS.into(),
            maybe_announced_channel: true,
        };
        let paths = vec![Path { hops: vec![hop], blinded_tail: None }];
        let route = Route { paths, route_params: None };
        let hash = PaymentHash(*invoice.payment_hash().as_ref());
        let onion = RecipientOnionFields::secret_only(*invoice.payment_secret());
        let id = PaymentId(self.rng.random());
        let sent = self.stir().manager.send_payment_with_route(route, hash, onion, id);
        sent.map_err(|error| format!("{error:?}"))
    }
}
