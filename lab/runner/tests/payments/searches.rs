//! `SendPaymentV2`, cut by a takeover, with a tool that follows all payments.

use std::collections::BTreeSet;
use std::sync::Arc;

use picket_api::proto::lnrpc::payment::PaymentStatus;
use picket_api::proto::lnrpc::*;
use picket_api::proto::routerrpc::{SendPaymentRequest, TrackPaymentsRequest};
use picket_lab::Scenario;
use picket_peers::PeerIndex;
use tonic::{Code, Streaming};

use crate::client::AMOUNT_SAT;
use crate::{STEPS, assert_each_loop_paid_once, round, standby, wait_for, with_loops, withhold};

#[test]
fn a_search_that_is_cut_at_any_step_and_repeated_pays_once() {
    with_loops(STEPS, |scenario, runtime| {
        let (host, withheld) = (standby(scenario, 0), Arc::default());
        let send = |request| runtime.block_on(host.router().send_payment_v2(request));
        let follow = |no_inflight_updates| {
            let request = TrackPaymentsRequest { no_inflight_updates };
            runtime.block_on(host.router().track_payments(request)).unwrap().into_inner()
        };
        let next = |stream: &mut Streaming<Payment>| {
            let told = runtime.block_on(tokio::time::timeout(Scenario::PATIENCE, stream.message()));
            let told = told.expect("an update comes").unwrap().unwrap();
            (told.payment_index as usize, told.status())
        };
        let start = |peer: usize| {
            let [there, back] = [0, 1].map(|it| scenario.channels[2 * peer + it].short_channel_id);
            scenario.eventually("the peer's fees", || {
                let request = ChanInfoRequest { chan_id: back, ..Default::default() };
                let edge = runtime.block_on(host.lnd().get_chan_info(request)).ok()?.into_inner();
                edge.node1_policy.and(edge.node2_policy)
            });
            let mut steps = 0..;
            withhold(scenario, peer, &withheld, move |_, _| steps.next() == Some(peer));
            let invoice = runtime.block_on(host.invoice());
            let request = SendPaymentRequest {
                payment_request: invoice.payment_request,
                outgoing_chan_ids: vec![there],
                last_hop_pubkey: scenario.swarm.identity(PeerIndex(peer)).0.serialize().into(),
                allow_self_payment: true,
                fee_limit_sat: 10,
                ..Default::default()
            };
            send(request.clone()).unwrap();
            (invoice.r_hash, request)
        };
        let early = follow(false);
        let started = Vec::from_iter((0..STEPS).map(start));
        wait_for(scenario, &withheld, STEPS);
        for (mut stream, due) in [(early, STEPS), (follow(false), STEPS / 2)] {
            let mut untold = BTreeSet::from_iter(1..=due);
            while !untold.is_empty() {
                untold.remove(&next(&mut stream).0);
            }
        }
        scenario.take_over();

        for (hash, request) in started {
            if let Err(refusal) = send(request) {
                assert_eq!(refusal.code(), Code::AlreadyExists, "{refusal}");
            }
            let payment = runtime.block_on(host.track(&hash, true)).unwrap();
            assert_eq!((payment.status(), payment.htlcs.len()), (PaymentStatus::Succeeded, 1));
        }
        assert_each_loop_paid_once(scenario);

        // One half of a payment waits for the other, while a later payment fails at once.
        let [slow, cancelled] = [(); 2].map(|()| runtime.block_on(host.invoice()));
        runtime.block_on(host.cancel(&cancelled.r_hash)).unwrap();
        let half = |peer, invoice: &AddInvoiceResponse| {
            let route = round(scenario, peer, invoice, AMOUNT_SAT / 2);
            tokio::spawn(host.clone().send(invoice.r_hash.clone(), route));
        };
        let [mut all, mut ends] = [false, true].map(follow);
        half(0, &slow);
        assert_eq!(next(&mut all), (STEPS + 1, PaymentStatus::InFlight));
        half(1, &cancelled);
        assert_eq!(next(&mut ends), (STEPS + 2, PaymentStatus::Failed));
        half(2, &slow);
        assert_eq!(next(&mut ends), (STEPS + 1, PaymentStatus::Succeeded));
    });
}
