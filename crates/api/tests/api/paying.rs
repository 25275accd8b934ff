//! What the search and `picket pay` conclude, over a cashier that sends nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use picket_api::model::Stage;
use picket_api::proto::routerrpc::SendPaymentRequest;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::{Changes, Failure, Page, PaymentError, Payments};
use picket_channel::{Keys, Msat, PaymentHash};
use picket_router::own::*;
use tokio::sync::broadcast;

use crate::fixture::*;

/// Every hash has a payment that found no route.
pub struct Cashier(pub Arc<Mutex<World>>);

impl Cashier {
    fn note(&self, call: &'static str) {
        self.0.lock().calls.push((call, picket_config::HostId::ALL[0]));
    }
}

#[tonic::async_trait]
impl Payments for Cashier {
    async fn add_invoice(&self, _: NewInvoice) -> Result<Invoice, PaymentError> {
        Err(Refused::Exists.into())
    }

    async fn cancel_invoice(&self, _: PaymentHash) -> Result<Option<Invoice>, Failure> {
        Ok(None)
    }

    async fn invoice(&self, _: PaymentHash) -> Result<Option<Invoice>, Failure> {
        Ok(None)
    }

    async fn invoices(&self, _: Page) -> Result<Vec<Invoice>, Failure> {
        Ok(Vec::new())
    }

    async fn begin(&self, _: Order, _: Duration) -> Result<u64, PaymentError> {
        let mut world = self.0.lock();
        match world.unanswered_payments.checked_sub(1) {
            Some(left) => {
                world.unanswered_payments = left;
                Err(Failure::Uncommitted.into())
            }
            None => Ok(1),
        }
    }

    async fn send(
        &self,
        _: PaymentHash,
        _: Option<u64>,
        _: u64,
        _: Path,
    ) -> Result<Attempt, PaymentError> {
        self.note("send");
        Err(Refused::GivenUp.into())
    }

    async fn end(&self, _: PaymentHash, _: u64, _: Reason) -> Result<(), Failure> {
        self.note("end");
        Ok(())
    }

    async fn payment(&self, hash: PaymentHash, _: Option<u64>) -> Result<Option<Payment>, Failure> {
        let failed = serde_json::json!({
            "index": 1,
            "order": Order { hash, amount: Msat(1000), request: String::new() },
            "created_unix_ms": 0,
            "attempts": [],
            "status": Status::Failed(Reason::NoRoute),
        });
        Ok(Some(serde_json::from_str(&failed.to_string()).unwrap()))
    }

    async fn payments(&self, _: Page) -> Result<(Vec<Payment>, u64), Failure> {
        Ok((Vec::new(), 0))
    }

    fn changes(&self) -> Changes {
        Changes(broadcast::channel(1).1)
    }
}

#[test]
fn pay_reports_no_failure_while_a_call_may_still_arrive() {
    let cluster = Cluster::start(&[Stage::Active]);
    let (amount, lifetime) = (Some(Msat(1000)), Duration::from_secs(600));
    let unix_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let new = NewInvoice { amount, lifetime, ..Default::default() };
    let invoice = new.sign(&Keys::from_seed(&[7; 32]), bitcoin::Network::Regtest, unix_s, [1; 32]);
    let pay = format!("pay {} --host 1", invoice.unwrap().request);
    assert!(cluster.picket(&pay).unwrap_err().contains("nothing was paid"));
    cluster.world.lock().unanswered_payments = 1;
    let error = cluster.picket(&pay).unwrap_err();
    assert!(error.contains("cannot tell") && !error.contains("nothing was paid"), "{error}");
}

#[test]
fn after_a_takeover_a_search_waits_for_the_peer_that_it_needs() {
    let cluster = Cluster::start(&[Stage::Inactive]);
    let (dest, payment_hash) = (node_id(1).0.to_vec(), vec![3; 32]);
    let request = SendPaymentRequest { dest, payment_hash, amt: 1000, ..Default::default() };
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    cluster.wait(router.send_payment_v2(request)).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    cluster.world.lock().stages = vec![Stage::Active];
    while cluster.world.lock().count("end") == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(cluster.world.lock().count("send"), 1);
}
