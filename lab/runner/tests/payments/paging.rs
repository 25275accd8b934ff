//! A tool that follows a list by its last index.

use picket_api::proto::lnrpc::ListPaymentsRequest;

use crate::client::{AMOUNT_SAT, Client};
use crate::{round, with_loops};

const PAYMENTS: u64 = 1_500;

#[test]
fn a_page_skips_no_payment_that_is_in_flight_while_a_later_one_ends() {
    with_loops(1, |scenario, runtime| {
        let client = Client::new(scenario, scenario.testbed.active());
        let invoice = runtime.block_on(client.invoice());
        let mut by_the_peer = round(scenario, 0, &invoice, AMOUNT_SAT / 100);
        by_the_peer.hops[1].chan_id = 1 << 40;
        let mut at_once = by_the_peer.clone();
        at_once.hops[0].chan_id = 1 << 40;
        let fail = |route: picket_api::proto::lnrpc::Route| {
            let client = client.clone();
            tokio::spawn(async move {
                loop {
                    let hash = rand::random::<[u8; 32]>().into();
                    client.clone().send(hash, route.clone()).await.ok();
                }
            })
        };
        let payers =
            Vec::from_iter([by_the_peer, at_once].iter().cycle().take(8).cloned().map(fail));
        let (mut seen, began) = (0, std::time::Instant::now());
        while seen < PAYMENTS {
            assert!(began.elapsed().as_secs() < 300, "only {seen} payments were made");
            let request = ListPaymentsRequest {
                include_incomplete: true,
                index_offset: seen,
                ..Default::default()
            };
            let page = runtime.block_on(client.lnd().list_payments(request)).unwrap();
            for payment in page.into_inner().payments {
                seen += 1;
                assert_eq!(payment.payment_index, seen);
            }
        }
        payers.iter().for_each(|payer| payer.abort());
    });
}
