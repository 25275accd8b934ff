//! The node's invoices, and the reading of anyone's.

use std::time::Duration;

use bitcoin::{Address, Network, WitnessProgram};
use futures_util::{StreamExt, TryStreamExt};
use lightning::bolt11_invoice::{self as bolt11, Fallback, SignedRawBolt11Invoice};
use picket_channel::{Msat, Preimage, Side};
use picket_config::Config;
use picket_router::own::{self, Description, InvoiceState, NewInvoice};
use tonic::{Request, Status};

use super::payments::{page, parse_hash};
use super::routes::either_unit;
use super::subscriptions::{self, Events};
use super::{Answer, Lnd, features, signed, whole_sat};
use crate::access::Holder;
use crate::active::Active;
use crate::input::parse_node_id;
use crate::model::{Channel, Stage, View};
use crate::proto::invoicesrpc::invoices_server::Invoices;
use crate::proto::invoicesrpc::lookup_invoice_msg::InvoiceRef;
use crate::proto::invoicesrpc::{
    AddHoldInvoiceRequest, AddHoldInvoiceResp, CancelInvoiceMsg, CancelInvoiceResp,
    LookupInvoiceMsg, LookupModifier, SettleInvoiceMsg, SettleInvoiceResp,
    SubscribeSingleInvoiceRequest,
};
use crate::proto::lnrpc::*;
use crate::{Consent, Only, Payments};
use picket_graph::feature_bits;

const DEFAULT_PAGE: u64 = 100;
const MAX_OWN_HINTS: usize = 8;

pub async fn add(active: &Active, request: Invoice) -> Result<AddInvoiceResponse, Status> {
    open(active, request, None).await
}

async fn open(
    active: &Active,
    request: Invoice,
    hold: Option<picket_channel::PaymentHash>,
) -> Result<AddInvoiceResponse, Status> {
    let invalid = Status::invalid_argument;
    if request.is_amp || request.is_keysend || request.is_blinded {
        return Err(Status::unimplemented(
            "Picket makes no AMP or blinded invoices, and a keysend needs none",
        ));
    }
    if !request.fallback_addr.is_empty() {
        return Err(Status::unimplemented("Picket's invoices have no fallback address"));
    }
    let bytes32 = |bytes: &[u8]| {
        let whole = (!bytes.is_empty()).then(|| <[u8; 32]>::try_from(bytes));
        whole.transpose().map_err(|_| invalid("a preimage or a description's hash has 32 bytes"))
    };
    let mut new = NewInvoice {
        amount: Some(either_unit(request.value, request.value_msat)?),
        description: bytes32(&request.description_hash)?
            .map_or(Description::Text(request.memo), Description::Hash),
        preimage: bytes32(&request.r_preimage)?.map(Preimage),
        hold,
        hints: request.route_hints.iter().map(parse_hint).collect::<Result<_, _>>()?,
        ..NewInvoice::default()
    };
    if !request.r_hash.is_empty() && new.preimage.is_none_or(|p| p.hash().0[..] != request.r_hash) {
        return Err(invalid("give the hash's preimage, or call AddHoldInvoice"));
    }
    if request.expiry != 0 {
        new.lifetime = Duration::from_secs(request.expiry.try_into().unwrap_or(0));
    }
    if request.cltv_expiry != 0 {
        let blocks = request.cltv_expiry.try_into();
        new.final_blocks = blocks.map_err(|_| invalid("the CLTV expiry is at most 65535"))?;
    }
    if request.private {
        new.hints.extend(own_hints(&*active.view().await?));
    }
    let added = active.node.payments().add_invoice(new).await?;
    Ok(AddInvoiceResponse {
        r_hash: added.hash.0.into(),
        payment_request: added.request,
        add_index: added.index,
        payment_addr: added.secret.into(),
    })
}

/// The unannounced channels that can bring the most. An invoice outlasts an absence, so those whose
/// peers are away fill the places that are left, first those that may only be reconnecting.
fn own_hints(view: &View) -> Vec<bolt11::RouteHint> {
    let is_usable = |channel: &&Channel| {
        channel.stage != Stage::ShuttingDown && !(channel.terms.public && channel.is_announced)
    };
    let mut channels: Vec<_> = view.open_channels().filter(is_usable).collect();
    channels.sort_by_key(|it| {
        let is_absent = view.snapshot.peers.get(&it.peer).is_some_and(|peer| peer.is_absent);
        (it.stage != Stage::Active, is_absent, std::cmp::Reverse(it.spendable(Side::Remote)))
    });
    let hint = |channel: &Channel| {
        let fees = channel.peer_policy?.fees;
        let real = channel.scid.filter(|_| !channel.terms.alias_only);
        Some(bolt11::RouteHint(vec![bolt11::RouteHintHop {
            src_node_id: channel.peer.key(),
            short_channel_id: channel.peer_alias.or(real)?.0,
            fees: bolt11::RoutingFees {
                base_msat: fees.base_msat,
                proportional_millionths: fees.rate_ppm,
            },
            cltv_expiry_delta: fees.expiry_delta,
            htlc_minimum_msat: None,
            htlc_maximum_msat: None,
        }]))
    };
    channels.into_iter().filter_map(hint).take(MAX_OWN_HINTS).collect()
}

pub fn parse_hint(hint: &RouteHint) -> Result<bolt11::RouteHint, Status> {
    let hop = |hop: &HopHint| {
        Ok(bolt11::RouteHintHop {
            src_node_id: parse_node_id(&hop.node_id)?.key(),
            short_channel_id: hop.chan_id,
            fees: bolt11::RoutingFees {
                base_msat: hop.fee_base_msat,
                proportional_millionths: hop.fee_proportional_millionths,
            },
            cltv_expiry_delta: (hop.cltv_expiry_delta.try_into())
                .map_err(|_| Status::invalid_argument("an expiry delta is at most 65535"))?,
            htlc_minimum_msat: None,
            htlc_maximum_msat: None,
        })
    };
    hint.hop_hints.iter().map(hop).collect::<Result<_, _>>().map(bolt11::RouteHint)
}

fn unknown() -> Status {
    Status::not_found("unable to locate invoice")
}

pub async fn look_up(payments: &dyn Payments, request: &PaymentHash) -> Result<Invoice, Status> {
    let hash = match request.r_hash_str.as_str() {
        "" => parse_hash(&request.r_hash)?,
        text => parse_hash(&hex::decode(text).unwrap_or_default())?,
    };
    Ok(invoice(&payments.invoice(hash).await?.ok_or_else(unknown)?))
}

/// No index has invoices' secrets, so this reads back from the newest.
async fn with_secret(active: &Active, secret: [u8; 32]) -> Result<Option<own::Invoice>, Status> {
    let (payments, mut before) = (active.node.payments(), 0);
    loop {
        let newest = payments.invoices(page(before, 0, true, (0, 0), Only::Any));
        // That of a keysend has none.
        let has_it = move |it: &own::Invoice| it.secret == secret && !it.request.is_empty();
        let look = move |all: Vec<own::Invoice>| {
            (all.first().map(|it| it.index), all.into_iter().find(has_it))
        };
        match active.list(newest, look).await? {
            (Some(oldest), None) => before = oldest,
            (_, found) => return Ok(found),
        }
    }
}

pub async fn list(
    active: &Active,
    request: &Request<ListInvoiceRequest>,
) -> Result<ListInvoiceResponse, Status> {
    let (shown, request) = (shown_to(request), request.get_ref());
    let only = if request.pending_only { Only::Open } else { Only::Any };
    let limit = if request.num_max_invoices == 0 { DEFAULT_PAGE } else { request.num_max_invoices };
    let unix_s = (request.creation_date_start, request.creation_date_end);
    let page = page(request.index_offset, limit, request.reversed, unix_s, only);
    let answer = |found: Vec<own::Invoice>| ListInvoiceResponse {
        first_index_offset: found.first().map_or(0, |invoice| invoice.index),
        last_index_offset: found.last().map_or(0, |invoice| invoice.index),
        invoices: found.iter().map(invoice).map(shown).collect(),
    };
    Ok(active.list(active.node.payments().invoices(page), answer).await?)
}

#[tonic::async_trait]
impl Invoices for Lnd {
    type SubscribeSingleInvoiceStream = Events<Invoice>;

    async fn subscribe_single_invoice(
        &self,
        request: Request<SubscribeSingleInvoiceRequest>,
    ) -> Answer<Events<Invoice>> {
        let hash = parse_hash(&request.get_ref().r_hash)?;
        let states = subscriptions::invoices::single(self.payments()?, hash);
        Ok(states.map_ok(shown_to(&request)).boxed().into())
    }

    async fn lookup_invoice_v2(&self, request: Request<LookupInvoiceMsg>) -> Answer<Invoice> {
        let asked = request.get_ref();
        let (found, is_blank) = match &asked.invoice_ref {
            Some(InvoiceRef::PaymentHash(hash)) => {
                (self.payments()?.invoice(parse_hash(hash)?).await?, false)
            }
            Some(InvoiceRef::PaymentAddr(bytes)) => (
                with_secret(self.0.active()?, super::pathfinding::secret(bytes)?).await?,
                asked.lookup_modifier() == LookupModifier::HtlcSetBlank,
            ),
            Some(InvoiceRef::SetId(_)) => (None, false),
            None => return Err(Status::invalid_argument("give payment_hash or payment_addr")),
        };
        let mut found = invoice(&found.ok_or_else(unknown)?);
        found.htlcs.retain(|_| !is_blank);
        Ok(shown_to(&request)(found).into())
    }

    async fn cancel_invoice(
        &self,
        request: Request<CancelInvoiceMsg>,
    ) -> Answer<CancelInvoiceResp> {
        let hash = parse_hash(&request.get_ref().payment_hash)?;
        let invoice = self.payments()?.cancel_invoice(hash, Consent::of_call()?).await?;
        match invoice.ok_or_else(unknown)?.state {
            InvoiceState::Paid(_) => Err(Status::failed_precondition("invoice already settled")),
            _ => Ok(CancelInvoiceResp {}.into()),
        }
    }

    async fn add_hold_invoice(
        &self,
        request: Request<AddHoldInvoiceRequest>,
    ) -> Answer<AddHoldInvoiceResp> {
        let request = request.into_inner();
        let hash = parse_hash(&request.hash)?;
        let terms = Invoice {
            memo: request.memo,
            value: request.value,
            value_msat: request.value_msat,
            description_hash: request.description_hash,
            expiry: request.expiry,
            fallback_addr: request.fallback_addr,
            cltv_expiry: request.cltv_expiry,
            route_hints: request.route_hints,
            private: request.private,
            ..Invoice::default()
        };
        let AddInvoiceResponse { payment_request, add_index, payment_addr, .. } =
            open(self.0.active()?, terms, Some(hash)).await?;
        Ok(AddHoldInvoiceResp { payment_request, add_index, payment_addr }.into())
    }

    async fn settle_invoice(
        &self,
        request: Request<SettleInvoiceMsg>,
    ) -> Answer<SettleInvoiceResp> {
        let preimage = request.into_inner().preimage.try_into();
        let preimage = preimage.map_err(|_| Status::invalid_argument("a preimage has 32 bytes"))?;
        let invoice = self.payments()?.settle_invoice(Preimage(preimage)).await?;
        // In LND's words, which its clients look for.
        match invoice.ok_or_else(unknown)?.state {
            InvoiceState::Paid(_) => Ok(SettleInvoiceResp {}.into()),
            InvoiceState::Cancelled => Err(Status::failed_precondition("invoice already canceled")),
            _ => Err(Status::failed_precondition("invoice still open")),
        }
    }
}

/// What the caller of `request` is shown of each invoice. A node on the route that knows the secret
/// of one without an amount can keep the payment, so only those who may make invoices see that.
pub fn shown_to<T>(request: &Request<T>) -> impl Fn(Invoice) -> Invoice + use<T> {
    let holder = request.extensions().get::<Holder>().expect("each call has been admitted");
    let is_issuer = holder.grant.permissions.allows("/lnrpc.Lightning/AddInvoice");
    move |invoice| match is_issuer || invoice.value_msat > 0 || invoice.settled {
        true => invoice,
        false => Invoice { payment_addr: Vec::new(), payment_request: String::new(), ..invoice },
    }
}

pub fn invoice(own: &own::Invoice) -> Invoice {
    let text = own.request.parse().ok().and_then(|signed| terms(&signed).ok());
    let is_keysend = own.request.is_empty();
    let text = text.or(is_keysend.then(PayReq::default)).expect("this node wrote the invoice");
    let (amount, received) = (own.amount.unwrap_or_default(), own.received());
    let mut invoice = Invoice {
        add_index: own.index,
        r_hash: own.hash.0.into(),
        payment_addr: own.secret.into(),
        payment_request: own.request.clone(),
        value: whole_sat(amount),
        value_msat: signed(amount.0),
        amt_paid: signed(received.0),
        amt_paid_sat: whole_sat(received),
        amt_paid_msat: signed(received.0),
        is_keysend,
        creation_date: signed(own.created_unix_s),
        expiry: text.expiry,
        cltv_expiry: own.final_blocks.into(),
        memo: text.description,
        description_hash: hex::decode(text.description_hash).unwrap_or_default(),
        private: !text.route_hints.is_empty(),
        route_hints: text.route_hints,
        features: text.features,
        ..Invoice::default()
    };
    match &own.state {
        InvoiceState::Open | InvoiceState::OpenToHold => {}
        InvoiceState::Cancelled => invoice.set_state(invoice::InvoiceState::Canceled),
        InvoiceState::Held(held) => {
            invoice.set_state(invoice::InvoiceState::Accepted);
            invoice.htlcs = htlcs(held, InvoiceHtlcState::Accepted);
        }
        InvoiceState::Paid(receipt) => {
            invoice.set_state(invoice::InvoiceState::Settled);
            (invoice.settled, invoice.settle_date) = (true, signed(receipt.unix_ms / 1000));
            invoice.settle_index = receipt.index;
            invoice.htlcs = htlcs(receipt, InvoiceHtlcState::Settled);
            // Any sooner, a node on the route that knew it could keep the payment.
            invoice.r_preimage = own.preimage.0.into();
        }
    }
    invoice
}

fn htlcs(receipt: &own::Receipt, state: InvoiceHtlcState) -> Vec<InvoiceHtlc> {
    let unix_s = signed(receipt.unix_ms / 1000);
    let htlc = |part: &own::Part| InvoiceHtlc {
        chan_id: part.scid.0,
        htlc_index: part.source.htlc.0,
        amt_msat: part.amount.0,
        accept_height: receipt.height.0 as i32,
        accept_time: unix_s,
        resolve_time: if state == InvoiceHtlcState::Settled { unix_s } else { 0 },
        expiry_height: part.expiry.0 as i32,
        state: state.into(),
        mpp_total_amt_msat: part.total.0,
    };
    receipt.parts.iter().map(htlc).collect()
}

fn malformed(why: impl std::fmt::Display) -> Status {
    Status::invalid_argument(own::request::malformed(why).to_string())
}

/// Reads an invoice for this node's network, as people paste it. It may be one that we cannot pay.
pub fn parse_request(text: &str, config: &Config) -> Result<SignedRawBolt11Invoice, Status> {
    let network: Network = config.network.bitcoin();
    own::request::read(text, network).map_err(|why| Status::invalid_argument(why.to_string()))
}

/// Checks the signature, too.
pub fn describe(invoice: &SignedRawBolt11Invoice) -> Result<PayReq, Status> {
    let payee = match invoice.payee_pub_key() {
        Some(named) => invoice.check_signature().then_some(named.0),
        None => invoice.recover_payee_pub_key().ok().map(|payee| payee.0),
    };
    let terms = terms(invoice)?;
    let payee = payee.ok_or_else(|| malformed("its signature is wrong"))?;
    Ok(PayReq { destination: payee.to_string(), ..terms })
}

/// All but the payee, which takes far longer to find.
fn terms(invoice: &SignedRawBolt11Invoice) -> Result<PayReq, Status> {
    let amount = match (invoice.hrp.raw_amount, invoice.amount_pico_btc()) {
        (None, _) => Msat::ZERO,
        (_, Some(pico)) if pico % 10 == 0 => Msat(pico / 10),
        _ => return Err(malformed("its amount is out of range, or finer than a millisatoshi")),
    };
    let network = Network::from(invoice.currency());
    let address = |fallback: &Fallback| match fallback {
        Fallback::SegWitProgram { version, program } => Some(Address::from_witness_program(
            WitnessProgram::new(*version, program).ok()?,
            network,
        )),
        Fallback::PubKeyHash(hash) => Some(Address::p2pkh(*hash, network)),
        Fallback::ScriptHash(hash) => Some(Address::p2sh_from_hash(*hash, network)),
    };
    let hop = |hop: &bolt11::RouteHintHop| HopHint {
        node_id: hop.src_node_id.to_string(),
        chan_id: hop.short_channel_id,
        fee_base_msat: hop.fees.base_msat,
        fee_proportional_millionths: hop.fees.proportional_millionths,
        cltv_expiry_delta: hop.cltv_expiry_delta.into(),
    };
    let hint = |hint: &bolt11::RouteHint| RouteHint { hop_hints: hint.0.iter().map(hop).collect() };
    let (expiry_s, blocks) = (invoice.expiry_time(), invoice.min_final_cltv_expiry_delta());
    let paths = own::request::blinded_paths(invoice).map_err(crate::PaymentError::from)?;
    Ok(PayReq {
        blinded_paths: paths.iter().map(super::blinded::describe).collect(),
        destination: String::new(),
        payment_hash: invoice
            .payment_hash()
            .ok_or_else(|| malformed("it has no hash"))?
            .0
            .to_string(),
        num_satoshis: whole_sat(amount),
        num_msat: signed(amount.0),
        timestamp: signed(invoice.data.timestamp.as_unix_timestamp()),
        expiry: signed(expiry_s.map_or(bolt11::DEFAULT_EXPIRY_TIME, |it| it.as_seconds())),
        description: invoice.description().map(|it| it.as_inner().0.clone()).unwrap_or_default(),
        description_hash: invoice.description_hash().map(|it| it.0.to_string()).unwrap_or_default(),
        fallback_addr: invoice
            .fallbacks()
            .into_iter()
            .find_map(address)
            .map(|it| it.to_string())
            .unwrap_or_default(),
        cltv_expiry: signed(blocks.map_or(bolt11::DEFAULT_MIN_FINAL_CLTV_EXPIRY_DELTA, |it| it.0)),
        route_hints: invoice.private_routes().into_iter().map(|route| hint(route)).collect(),
        payment_addr: invoice.payment_secret().map(|it| it.0.into()).unwrap_or_default(),
        features: invoice
            .features()
            .map(|f| features::described(feature_bits(f.le_flags())))
            .unwrap_or_default(),
    })
}
