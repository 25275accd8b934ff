//! The node's own payments on a running cluster. Each goes round a loop through a stock LDK peer
//! with two channels, so the node is both its payer and its payee.

mod archiving;
mod books;
mod client;
mod holding;
mod keysend;
mod paging;
mod searches;
mod subscriptions;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bitcoin::hashes::{Hash, sha256};
use picket_api::proto::lnrpc::failure::FailureCode;
use picket_api::proto::lnrpc::htlc_attempt::HtlcStatus;
use picket_api::proto::lnrpc::invoice::InvoiceState;
use picket_api::proto::lnrpc::payment::PaymentStatus;
use picket_api::proto::lnrpc::*;
use picket_lab::{Scenario, Setup};
use picket_peers::{ChannelIndex, ChannelSpec, Direction, Message, PeerIndex, Presence, Verdict};
use picket_testbed::{Action, Fault, Target, isolated};
use serde_json::Value;
use tokio::runtime::Runtime;
use tonic::Code;

use crate::client::{AMOUNT_SAT, Client, FEE_MSAT};

/// What a peer starts with in its two channels. LDK would send an HTLC back by the first if it could.
const THEIRS_SAT: [i64; 2] = [110_000, 5_000_000];
/// The messages of a loop: an update and four to commit it, to add and to remove on each channel.
const STEPS: usize = 20;

/// Peer `i` has the channels `2i` and `2i + 1`.
fn with_loops(peers: usize, test: impl FnOnce(&Scenario, &Runtime) + Send) {
    with_loops_on(|| Setup::with_peers(peers), test);
}

fn with_loops_on(
    setup: impl FnOnce() -> Setup + Send,
    test: impl FnOnce(&Scenario, &Runtime) + Send,
) {
    isolated(|| {
        let mut setup = setup();
        let pair = |one: ChannelSpec| {
            let ours = THEIRS_SAT.map(|sat| (one.capacity_sat - sat as u64) * 1000);
            ours.map(|push_msat| ChannelSpec { push_msat, ..one })
        };
        setup.channels = setup.channels.into_iter().flat_map(pair).collect();
        let (scenario, runtime) = (Scenario::start(setup), Runtime::new().unwrap());
        scenario.chain.set_mining(false).unwrap();
        let _entered = runtime.enter();
        test(&scenario, &runtime);
        scenario.assert_nothing_stale();
    });
}

/// It may be a host that was just killed, so this waits until it is ready.
fn standby(scenario: &Scenario, which: usize) -> Client {
    let host = scenario.testbed.active().others()[which];
    scenario.eventually("a standby", || scenario.passes(host, "standby").then_some(()));
    Client::new(scenario, host)
}

fn round(scenario: &Scenario, peer: usize, invoice: &AddInvoiceResponse, sat: i64) -> Route {
    client::round(scenario, peer, [2 * peer, 2 * peer + 1], invoice, sat)
}

/// Has a peer withhold the first update, signature or revocation that `is_it`, and counts that.
fn withhold(
    scenario: &Scenario,
    peer: usize,
    count: &Arc<AtomicUsize>,
    mut is_it: impl FnMut(Direction, &Message) -> bool + Send + 'static,
) {
    let mut count = Some(count.clone());
    let script = move |direction, message: &mut Message| {
        use Message::*;
        let is_step = matches!(
            message,
            UpdateAddHTLC(_)
                | UpdateFulfillHTLC(_)
                | UpdateFailHTLC(_)
                | CommitmentSigned(_)
                | RevokeAndACK(_)
        );
        match count.take_if(|_| is_step && is_it(direction, message)) {
            Some(count) => (count.fetch_add(1, SeqCst), Verdict::Withhold).1,
            None => Verdict::Pass,
        }
    };
    scenario.swarm.set_script(PeerIndex(peer), Some(Box::new(script)));
}

fn wait_for(scenario: &Scenario, count: &AtomicUsize, due: usize) {
    scenario.eventually("messages to be withheld", || (count.load(SeqCst) == due).then_some(()));
}

fn picket(scenario: &Scenario, line: &str) -> Vec<Value> {
    scenario.ask(scenario.testbed.active(), line).unwrap()
}

fn fund_wallet(scenario: &Scenario) {
    let address = picket(scenario, "wallet address")[0]["address"].clone();
    let address: bitcoin::Address<_> = address.as_str().unwrap().parse().unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();
    let value = bitcoin::Amount::from_sat(1_000_000);
    scenario.chain.fund(vec![bitcoin::TxOut { value, script_pubkey }]).unwrap();
    scenario.chain.mine(1).unwrap();
}

/// One payment stands at each step when the fault comes. Both standbys have its call by then.
fn a_takeover_at_each_step(action: Action) {
    with_loops(STEPS, |scenario, runtime| {
        let (hosts, withheld) = ([0, 1].map(|which| standby(scenario, which)), Arc::default());
        let start = |peer: usize| {
            let mut steps = 0..;
            withhold(scenario, peer, &withheld, move |_, _| steps.next() == Some(peer));
            let invoice = runtime.block_on(hosts[0].invoice());
            let (route, hash) = (round(scenario, peer, &invoice, AMOUNT_SAT), invoice.r_hash);
            let calls =
                hosts.clone().map(|host| tokio::spawn(host.send(hash.clone(), route.clone())));
            (hash, route, calls)
        };
        let started: Vec<_> = (0..STEPS).map(start).collect();
        wait_for(scenario, &withheld, STEPS);
        scenario.take_over_by(Fault::new(Target::Active, action, 2.0));

        for (hash, route, calls) in started {
            let [first, second] = calls.map(|call| runtime.block_on(call).unwrap().unwrap());
            let third = runtime.block_on(hosts[1].clone().send(hash.clone(), route)).unwrap();
            assert_eq!((&first, &first), (&second, &third));
            assert_eq!(sha256::Hash::hash(&first.preimage)[..], hash);
            let payment = runtime.block_on(hosts[0].track(&hash, true)).unwrap();
            assert_eq!((payment.status(), payment.fee_msat), (PaymentStatus::Succeeded, FEE_MSAT));
            assert_eq!(payment.htlcs, [first]);
            let invoice = runtime.block_on(hosts[1].look_up(&hash));
            assert_eq!(
                (invoice.state(), invoice.amt_paid_sat),
                (InvoiceState::Settled, AMOUNT_SAT)
            );
        }
        assert_each_loop_paid_once(scenario);
    });
}

fn assert_each_loop_paid_once(scenario: &Scenario) {
    scenario.assert_safe();
    let theirs = scenario.swarm.channels().into_iter().map(|channel| channel.peer_balance_msat);
    let moved = [AMOUNT_SAT * 1000 + FEE_MSAT, -AMOUNT_SAT * 1000];
    let due = [0, 1].map(|i| Some((THEIRS_SAT[i] * 1000 + moved[i]) as u64)).repeat(STEPS);
    assert_eq!(theirs.collect::<Vec<_>>(), due);
    assert_eq!(picket(scenario, "payments").len(), STEPS);
    assert_eq!(picket(scenario, "forwards").len(), 0);
    let books = picket(scenario, "export --summary");
    let total = |kind: &str| &books.iter().find(|row| row["kind"] == kind).unwrap()["change_msat"];
    assert_eq!([total("rebalance"), total("rebalance-fee")], [0, -FEE_MSAT * STEPS as i64]);
}

#[test]
fn a_crash_at_any_step_sends_and_receives_each_payment_once() {
    a_takeover_at_each_step(Action::Kill);
}

#[test]
fn a_freeze_at_any_step_sends_and_receives_each_payment_once() {
    a_takeover_at_each_step(Action::Freeze);
}

#[test]
fn a_handover_at_any_step_sends_and_receives_each_payment_once() {
    a_takeover_at_each_step(Action::Handover);
}

#[test]
fn parts_failures_and_lists_are_as_lnds_clients_expect() {
    with_loops(2, |scenario, runtime| {
        let host = standby(scenario, 0);
        let [paid, cancelled, open] = [(); 3].map(|()| runtime.block_on(host.invoice()));
        let send = |invoice: &AddInvoiceResponse, route| {
            tokio::spawn(host.clone().send(invoice.r_hash.clone(), route))
        };
        let end = |call| -> tonic::Result<HtlcAttempt> {
            Result::<_, tokio::task::JoinError>::unwrap(runtime.block_on(call))
        };
        let pay_req = paid.payment_request.to_uppercase();
        let read = runtime.block_on(host.lnd().decode_pay_req(PayReqString { pay_req }));
        let read = read.unwrap().into_inner();
        assert_eq!(read.destination, scenario.testbed.node_id().to_string());
        assert_eq!((read.num_satoshis, read.cltv_expiry), (AMOUNT_SAT, 80));
        assert!(read.features.contains_key(&17) && read.payment_addr == paid.payment_addr);

        let mut mean = round(scenario, 0, &paid, AMOUNT_SAT);
        mean.total_amt_msat -= 1;
        let failure = end(send(&paid, mean)).unwrap().failure.unwrap();
        assert_eq!(
            (failure.code(), failure.failure_source_index),
            (FailureCode::FeeInsufficient, 1)
        );

        let first = send(&paid, round(scenario, 0, &paid, 30_000));
        let is_held = |rows: Vec<Value>| rows.iter().filter(|row| row["htlcs"] == 1).count() == 2;
        scenario.eventually("the part", || is_held(picket(scenario, "channels")).then_some(()));
        scenario.take_over();
        assert!(runtime.block_on(host.look_up(&paid.r_hash)).r_preimage.is_empty());
        let second = send(&paid, round(scenario, 1, &paid, 70_000));
        for part in [first, second] {
            assert_eq!(end(part).unwrap().status(), HtlcStatus::Succeeded);
        }
        assert_eq!(runtime.block_on(host.look_up(&paid.r_hash)).htlcs.len(), 2);
        let again = end(send(&paid, round(scenario, 1, &paid, AMOUNT_SAT)));
        assert_eq!(again.unwrap_err().code(), Code::AlreadyExists);
        assert!(runtime.block_on(host.cancel(&paid.r_hash)).is_err());

        runtime.block_on(host.cancel(&cancelled.r_hash)).unwrap();
        let refused = end(send(&cancelled, round(scenario, 0, &cancelled, AMOUNT_SAT)));
        let failure = refused.unwrap().failure.unwrap();
        assert_eq!(failure.code(), FailureCode::IncorrectOrUnknownPaymentDetails);
        assert_eq!(failure.failure_source_index, 2);
        let unknown = runtime.block_on(host.track(&open.r_hash, false));
        assert_eq!(unknown.unwrap_err().code(), Code::NotFound);

        let list = |pending_only, index_offset, num_max_invoices, reversed| {
            let request = ListInvoiceRequest {
                pending_only,
                index_offset,
                num_max_invoices,
                reversed,
                ..Default::default()
            };
            let page = runtime.block_on(host.lnd().list_invoices(request)).unwrap().into_inner();
            page.invoices.iter().map(|invoice| invoice.add_index).collect::<Vec<_>>()
        };
        assert_eq!(list(true, 0, 0, false), [3]);
        assert_eq!(list(false, 1, 1, false), [2]);
        assert_eq!(list(false, 0, 2, true), [2, 3]);
        assert_eq!(list(false, 3, 9, true), [1, 2]);
        let column = |line, name| -> Vec<_> {
            picket(scenario, line).iter().map(|row| row[name].clone()).collect()
        };
        picket(scenario, "invoice 5 --memo coffee");
        assert_eq!(column("invoices", "state"), ["paid", "cancelled", "open", "open"]);
        assert_eq!(column("invoices --last 1", "memo"), ["coffee"]);
        assert_eq!(column("payments", "status"), ["failed", "succeeded", "failed"]);
        assert_eq!(column(&format!("payments {}", hex::encode(&paid.r_hash)), "fee_msat"), [2_000]);
        scenario.assert_safe();
    });
}

/// Peer 0 claims on chain with a preimage that it never sent. Peer 1 never hears of its HTLC.
#[test]
fn the_chain_decides_payments_whose_peers_fall_silent() {
    with_loops(2, |scenario, runtime| {
        fund_wallet(scenario);
        let (host, withheld) = (standby(scenario, 0), Arc::default());
        withhold(scenario, 0, &withheld, |direction, message| {
            direction == Direction::ToNode && matches!(message, Message::UpdateFulfillHTLC(_))
        });
        withhold(scenario, 1, &withheld, |_, _| true);
        let calls = [0, 1].map(|peer| {
            let invoice = runtime.block_on(host.invoice());
            let route = round(scenario, peer, &invoice, AMOUNT_SAT);
            tokio::spawn(host.clone().send(invoice.r_hash, route))
        });
        wait_for(scenario, &withheld, 2);
        (0..2).for_each(|peer| scenario.swarm.set_presence(PeerIndex(peer), Presence::Offline));
        scenario.swarm.force_close(ChannelIndex(0)).unwrap();
        scenario.take_over();

        let [claimed, expired] = calls.map(|call| {
            scenario.eventually("the chain to decide", || {
                scenario.chain.mine(3).unwrap();
                call.is_finished().then_some(())
            });
            runtime.block_on(call).unwrap().unwrap()
        });
        assert_eq!(claimed.status(), HtlcStatus::Succeeded);
        assert!(scenario.chain.tip().unwrap().height > expired.route.unwrap().total_time_lock);
        assert_eq!(expired.failure.unwrap().code(), FailureCode::PermanentChannelFailure);
    });
}

#[test]
fn a_payment_that_begins_as_the_store_stalls_does_not_stay_in_flight() {
    with_loops(1, |scenario, runtime| {
        let host = Client::new(scenario, scenario.testbed.active());
        let invoice = runtime.block_on(host.invoice());
        // The kept view lets the call get as far as the hash's claim.
        runtime.block_on(host.lnd().get_info(GetInfoRequest {})).unwrap();
        scenario.testbed.inject(&[Fault::new(Target::StoreMajority, Action::Freeze, 6.5)]);
        runtime.block_on(host.search(invoice.payment_request)).ok();
        scenario.eventually("the hash to be free", || {
            match runtime.block_on(host.track(&invoice.r_hash, false)) {
                Ok(payment) => (payment.status() != PaymentStatus::InFlight).then_some(()),
                Err(status) => (status.code() == Code::NotFound).then_some(()),
            }
        });
    });
}

#[test]
fn an_invoice_names_private_channels_on_request_and_a_bad_one_is_refused() {
    isolated(|| {
        let mut setup = Setup::with_peers(2);
        setup.channels[1].announced = false;
        let (scenario, runtime) = (Scenario::start(setup), Runtime::new().unwrap());
        let _entered = runtime.enter();
        let host = standby(&scenario, 0);
        let add = |invoice| runtime.block_on(host.lnd().add_invoice(invoice));
        let hinted = |count| {
            let added = add(Invoice { private: true, ..Invoice::default() }).unwrap().into_inner();
            let hints = runtime.block_on(host.look_up(&added.r_hash)).route_hints;
            Some(hints).filter(|hints| hints.len() == count)?.pop()?.hop_hints.pop()
        };
        scenario.eventually("both peers' fees", || hinted(2));
        scenario.chain.mine(6).unwrap();
        let hop = scenario.eventually("the announcement", || hinted(1));
        assert_eq!(hop.node_id, scenario.swarm.identity(PeerIndex(1)).0.to_string());
        assert_eq!(i64::from(hop.fee_base_msat), FEE_MSAT);

        let hints = |count, hops| vec![RouteHint { hop_hints: vec![hop.clone(); hops] }; count];
        let once = Invoice { r_preimage: vec![7; 32], ..Invoice::default() };
        let hash = add(once.clone()).unwrap().into_inner().r_hash;
        runtime.block_on(host.cancel(&hash)).unwrap();
        assert_eq!(add(once).unwrap_err().code(), Code::AlreadyExists);
        for bad in [
            Invoice { value: -1, ..Invoice::default() },
            Invoice { value: 2, value_msat: 1, ..Invoice::default() },
            Invoice { value: i64::MAX, ..Invoice::default() },
            Invoice { value: 2_000_000_000_000_000, ..Invoice::default() },
            Invoice { expiry: -1, ..Invoice::default() },
            Invoice { expiry: i64::MAX, ..Invoice::default() },
            Invoice { cltv_expiry: 18, ..Invoice::default() },
            Invoice { memo: "é".repeat(320), ..Invoice::default() },
            Invoice { r_preimage: vec![1], ..Invoice::default() },
            Invoice { route_hints: hints(1, 0), ..Invoice::default() },
            Invoice { route_hints: hints(1, 13), ..Invoice::default() },
            Invoice { route_hints: hints(20, 12), ..Invoice::default() },
        ] {
            assert_eq!(add(bad).unwrap_err().code(), Code::InvalidArgument);
        }
    });
}

#[test]
fn the_fee_reports_periods_go_by_the_agreed_clock() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let (active, runtime) = (scenario.testbed.active(), Runtime::new().unwrap());
        let _entered = runtime.enter();
        let client = standby(&scenario, 0);
        let today_sat = || {
            let request = FeeReportRequest {};
            runtime.block_on(client.lnd().fee_report(request)).unwrap().into_inner().day_fee_sum
        };
        scenario.pay(0, 1, 50_000);
        let earned = scenario.eventually("the fee", || Some(today_sat()).filter(|sat| *sat > 0));
        let two_days = Action::ClockStep { step_s: 172_800.0 };
        let step = Fault::new(Target::Instance(active), two_days, 300.0);
        assert_eq!(scenario.testbed.inject(&[step])[0].no_effect, None);
        scenario.eventually("the host to notice", || {
            let log = scenario.testbed.log(active, picket_testbed::Service::Node);
            log.contains("clock differs").then_some(())
        });
        assert_eq!(today_sat(), earned);
    });
}
