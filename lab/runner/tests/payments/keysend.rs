//! Payments to the node that have no invoice.

use std::sync::Arc;

use picket_api::proto::lnrpc::failure::FailureCode;
use picket_api::proto::lnrpc::{AddInvoiceResponse, Invoice};
use picket_channel::{Path, Preimage};

use crate::client::AMOUNT_SAT;
use crate::{STEPS, picket, round, standby, wait_for, with_loops, withhold};

#[test]
fn once_it_is_allowed_a_keysend_with_a_new_hash_is_received_once_after_a_crash_at_any_step() {
    with_loops(STEPS, |scenario, runtime| {
        let host = standby(scenario, 0);
        let send = |peer, preimage: Preimage| {
            let mut route = round(scenario, peer, &AddInvoiceResponse::default(), AMOUNT_SAT);
            route.hops[1].mpp_record = None;
            route.hops[1].custom_records.insert(Path::KEYSEND, preimage.0.into());
            tokio::spawn(host.clone().send(preimage.hash().0.into(), route))
        };
        let used = Preimage([99; 32]);
        let refusal = || runtime.block_on(send(0, used)).unwrap().unwrap().failure.unwrap().code();
        assert_eq!(refusal(), FailureCode::InvalidOnionPayload);
        picket(scenario, "settings set receive.keysend=true");
        let invoice = Invoice { r_preimage: used.0.into(), ..Invoice::default() };
        runtime.block_on(host.lnd().add_invoice(invoice)).unwrap();
        runtime.block_on(host.cancel(&used.hash().0)).unwrap();
        assert_eq!(refusal(), FailureCode::IncorrectOrUnknownPaymentDetails);
        scenario.assert_safe();

        let withheld = Arc::default();
        let start = |peer: usize| {
            let (mut steps, preimage) = (0.., Preimage([peer as u8; 32]));
            withhold(scenario, peer, &withheld, move |_, _| steps.next() == Some(peer));
            (preimage, send(peer, preimage))
        };
        let started = Vec::from_iter((0..STEPS).map(start));
        wait_for(scenario, &withheld, STEPS);
        scenario.take_over();
        for (preimage, call) in started {
            assert_eq!(runtime.block_on(call).unwrap().unwrap().preimage, preimage.0);
            let invoice = runtime.block_on(host.look_up(&preimage.hash().0));
            assert!(invoice.is_keysend && invoice.settled && invoice.amt_paid_sat == AMOUNT_SAT);
        }
        scenario.assert_safe();
        assert_eq!(picket(scenario, "invoices").len(), STEPS + 1);
        picket(scenario, "balance");
    });
}
