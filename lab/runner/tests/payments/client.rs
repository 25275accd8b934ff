//! LND's API, called as a rebalancing tool does.

use picket_api::proto::invoicesrpc::CancelInvoiceMsg;
use picket_api::proto::invoicesrpc::invoices_client::InvoicesClient;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::*;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::proto::routerrpc::{SendPaymentRequest, SendToRouteRequest, TrackPaymentRequest};
use picket_lab::Scenario;
use picket_lab::api::{Transport, transport};
use picket_peers::PeerIndex;
use picket_testbed::Host;
use tonic::Result;

/// The amount of each invoice.
pub const AMOUNT_SAT: i64 = 100_000;
/// What LDK charges, and the blocks that it asks for.
pub const FEE_MSAT: i64 = 1_000;
const DELTA: u32 = 72;

/// A route that takes `sat` of an invoice to `peer` by one channel, and back by another.
pub fn round(
    scenario: &Scenario,
    peer: usize,
    [there, back]: [usize; 2],
    invoice: &AddInvoiceResponse,
    sat: i64,
) -> Route {
    let (expiry, msat) = (scenario.chain.tip().unwrap().height + 83, sat * 1000);
    let hop = |channel: usize, pub_key: String| Hop {
        chan_id: scenario.channels[channel].short_channel_id,
        pub_key,
        amt_to_forward_msat: msat,
        expiry,
        ..Hop::default()
    };
    let there = hop(there, scenario.swarm.identity(PeerIndex(peer)).0.to_string());
    let mut back = hop(back, scenario.testbed.node_id().to_string());
    let payment_addr = invoice.payment_addr.clone();
    back.mpp_record = Some(MppRecord { payment_addr, total_amt_msat: AMOUNT_SAT * 1000 });
    Route {
        total_amt_msat: msat + FEE_MSAT,
        total_time_lock: expiry + DELTA,
        hops: vec![there, back],
        ..Route::default()
    }
}

/// A connection to one host.
#[derive(Clone)]
pub struct Client(Transport);

impl Client {
    pub fn new(scenario: &Scenario, host: Host) -> Self {
        Self(transport(scenario, host).unwrap())
    }

    pub fn lnd(&self) -> LightningClient<Transport> {
        LightningClient::new(self.0.clone())
    }

    pub fn router(&self) -> RouterClient<Transport> {
        RouterClient::new(self.0.clone())
    }

    pub async fn invoice(&self) -> AddInvoiceResponse {
        let request = Invoice { value: AMOUNT_SAT, memo: "rebalance".into(), ..Invoice::default() };
        self.lnd().add_invoice(request).await.unwrap().into_inner()
    }

    pub async fn look_up(&self, hash: &[u8]) -> Invoice {
        let request = PaymentHash { r_hash: hash.into(), ..PaymentHash::default() };
        self.lnd().lookup_invoice(request).await.unwrap().into_inner()
    }

    /// Starts a search that may go on for an hour.
    pub async fn search(&self, payment_request: String) -> Result<()> {
        let request = SendPaymentRequest {
            payment_request,
            allow_self_payment: true,
            timeout_seconds: 3600,
            ..Default::default()
        };
        RouterClient::new(self.0.clone()).send_payment_v2(request).await.map(drop)
    }

    pub fn invoices(&self) -> InvoicesClient<Transport> {
        InvoicesClient::new(self.0.clone())
    }

    pub async fn cancel(&self, hash: &[u8]) -> Result<()> {
        let request = CancelInvoiceMsg { payment_hash: hash.into() };
        self.invoices().cancel_invoice(request).await.map(drop)
    }

    pub async fn send(self, payment_hash: Vec<u8>, route: Route) -> Result<HtlcAttempt> {
        let request = SendToRouteRequest { payment_hash, route: Some(route), ..Default::default() };
        Ok(RouterClient::new(self.0).send_to_route_v2(request).await?.into_inner())
    }

    /// The payment as it is, or as it has ended.
    pub async fn track(&self, hash: &[u8], no_inflight_updates: bool) -> Result<Payment> {
        let request = TrackPaymentRequest { payment_hash: hash.into(), no_inflight_updates };
        let updates = RouterClient::new(self.0.clone()).track_payment_v2(request).await?;
        Ok(updates.into_inner().message().await?.expect("a payment has a state"))
    }
}
