//! A shop that follows its invoices through a takeover.

use std::time::Duration;

use picket_api::proto::invoicesrpc::SubscribeSingleInvoiceRequest;
use picket_api::proto::lnrpc::*;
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
