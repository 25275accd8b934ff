//! Tools that follow invoices and HTLCs through a takeover.

use std::collections::BTreeSet;
use std::time::Duration;

use picket_api::proto::invoicesrpc::SubscribeSingleInvoiceRequest;
use picket_api::proto::lnrpc::*;
use picket_api::proto::routerrpc::SubscribeHtlcEventsRequest;
use picket_api::proto::routerrpc::htlc_event::Event;
use picket_lab::Scenario;
use picket_testbed::isolated;
use tokio::runtime::Runtime;
use tonic::{Code, Streaming};

use crate::client::AMOUNT_SAT;
use crate::{round, standby, with_loops};

#[test]
fn a_subscriber_that_resumes_after_a_takeover_gets_each_invoice_once() {
    with_loops(1, |scenario, runtime| {
        let host = standby(scenario, 0);
        let add = || runtime.block_on(host.invoice());
        let pay = |invoice: &AddInvoiceResponse| {
            let route = round(scenario, 0, invoice, AMOUNT_SAT);
            runtime.block_on(host.clone().send(invoice.r_hash.clone(), route)).unwrap();
        };
        let subscribe = |add_index, settle_index| {
            let from = InvoiceSubscription { add_index, settle_index };
            runtime.block_on(host.lnd().subscribe_invoices(from)).unwrap().into_inner()
        };
        let next = |stream: &mut Streaming<Invoice>| {
            let told = tokio::time::timeout(Duration::from_secs(60), stream.message());
            let told = runtime.block_on(told).expect("an event comes").map_err(|it| it.code())?;
            Ok(told.map(|it| (it.add_index, it.settle_index)))
        };

        let mut stream = subscribe(0, 0);
        let [first, second] = [1, 2].map(|index| {
            let added = add();
            assert_eq!(next(&mut stream), Ok(Some((index, 0))));
            added
        });
        pay(&second);
        assert_eq!(next(&mut stream), Ok(Some((2, 1))));
        scenario.take_over();
        assert_eq!(next(&mut stream), Err(Code::Unavailable));

        let third = add();
        pay(&first);
        let mut stream = subscribe(2, 1);
        let one = SubscribeSingleInvoiceRequest { r_hash: third.r_hash.clone() };
        let mut one =
            runtime.block_on(host.invoices().subscribe_single_invoice(one)).unwrap().into_inner();
        assert_eq!(next(&mut one), Ok(Some((3, 0))));
        pay(&third);
        for due in [(3, 0), (1, 2), (3, 3)] {
            assert_eq!(next(&mut stream), Ok(Some(due)));
        }
        assert_eq!([next(&mut one), next(&mut one)], [Ok(Some((3, 3))), Ok(None)]);
    });
}

/// The second forward passes between two takeovers, so only the log can tell of it.
#[test]
fn a_reader_of_htlc_events_that_calls_again_after_takeovers_misses_none() {
    isolated(|| {
        let (scenario, runtime) = (Scenario::with_peers(2), Runtime::new().unwrap());
        let _entered = runtime.enter();
        let subscribe = || {
            let mut router = standby(&scenario, 0).router();
            let call = router.subscribe_htlc_events(SubscribeHtlcEventsRequest {});
            runtime.block_on(call).unwrap().into_inner()
        };
        let mut seen = BTreeSet::new();
        let mut read = |stream: &mut Streaming<picket_api::proto::routerrpc::HtlcEvent>, until| {
            while seen.len() < until {
                let told = tokio::time::timeout(Duration::from_secs(60), stream.message());
                let told = runtime.block_on(told).expect("an event comes").unwrap().unwrap();
                seen.extend(match told.event.unwrap() {
                    Event::ForwardEvent(_) => Some((told.incoming_htlc_id, "forward")),
                    Event::SettleEvent(_) => Some((told.incoming_htlc_id, "settle")),
                    _ => None,
                });
            }
        };
        let mut stream = subscribe();
        scenario.pay(0, 1, 1_000);
        read(&mut stream, 2);
        for _ in 0..2 {
            [0, 1].into_iter().for_each(|which| drop(standby(&scenario, which)));
            scenario.take_over();
            scenario.pay(0, 1, 1_000);
        }
        read(&mut subscribe(), 6);
        assert_eq!(seen, (0..3).flat_map(|id| [(id, "forward"), (id, "settle")]).collect());
        scenario.assert_safe();
    });
}
