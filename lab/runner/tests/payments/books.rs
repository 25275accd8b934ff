//! The books, when a segment of their history is lost or a host's clock is wrong.

use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Secp256k1, SecretKey};
use lightning::bolt11_invoice::{Currency, InvoiceBuilder, PaymentSecret};
use picket_api::proto::lnrpc::Invoice;
use picket_api::proto::lnrpc::htlc_attempt::HtlcStatus;
use picket_config::Config;
use picket_format::Level;
use picket_history::History;
use picket_kv::{Request, Response};
use picket_lab::{Scenario, Setup};
use picket_router::{Item, Record};
use picket_testbed::{Action, Fault, Heritage, Host, Service, Target};
use tokio::runtime::Runtime;

use crate::client::{AMOUNT_SAT, Client};
use crate::{picket, round, standby, with_loops, with_loops_on};

fn segment(scenario: &Scenario, host: Host, number: u64) -> PathBuf {
    let config = Config::load(&scenario.testbed.config_path(host)).unwrap();
    config.node_dir().join(format!("history/{number:010}.segment"))
}

/// Each call is refused, and leaves some kilobytes in the record of actions.
fn add_history(client: &Client, runtime: &Runtime, calls: usize) {
    let refused = |_| {
        let (mut lnd, memo) = (client.lnd(), "x".repeat(2_000));
        tokio::spawn(async move { lnd.add_invoice(Invoice { memo, ..Invoice::default() }).await })
    };
    let calls = Vec::from_iter((0..calls).map(refused));
    calls.into_iter().for_each(|call| _ = runtime.block_on(call));
}

#[test]
fn with_an_instance_away_its_member_takes_the_history_and_a_checkpoint_repeats_little() {
    with_loops(1, |scenario, runtime| {
        let active = scenario.testbed.active();
        let (client, away) = (Client::new(scenario, active), active.others()[0]);
        scenario.testbed.inject(&[Fault::new(Target::Instance(away), Action::Kill, 600.0)]);
        // The first checkpoint comes at 16 MB of log.
        let began = Instant::now();
        while !segment(scenario, active, 16).exists() {
            assert!(began.elapsed() < 4 * Scenario::PATIENCE, "no history is made");
            add_history(&client, runtime, 32);
        }
        scenario.eventually("a short log", || {
            let Ok(Response::Status(status)) = scenario.testbed.ask_store(active, Request::Status)
            else {
                return None;
            };
            (status.size_bytes < 12 << 20).then_some(())
        });
        assert!(segment(scenario, away, 1).exists());
    });
}

/// A stranger's.
fn invoice_dated_ahead(seconds: u64) -> String {
    let key = SecretKey::from_slice(&[7; 32]).unwrap();
    let invoice = InvoiceBuilder::new(Currency::Regtest)
        .description(String::new())
        .payment_hash(Hash::from_byte_array([8; 32]))
        .payment_secret(PaymentSecret([9; 32]))
        .amount_milli_satoshis(1_000)
        .duration_since_epoch(UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(seconds))
        .min_final_cltv_expiry_delta(80)
        .build_signed(|message| Secp256k1::new().sign_ecdsa_recoverable(message, &key));
    invoice.unwrap().to_string()
}

#[test]
fn after_a_write_off_the_books_add_up_and_only_the_hashes_that_were_paid_are_refused() {
    let setup = || {
        let (folder, level) = (tempfile::tempdir().unwrap().keep(), Level::THREE);
        let record = Record::of(&Item::History(History::default().image())).bytes().into();
        Setup { heritage: Some(Heritage { folder, record, level }), ..Setup::with_peers(1) }
    };
    with_loops_on(setup, |scenario, runtime| {
        let client = standby(scenario, 0);
        let pay = |invoice| {
            let route = round(scenario, 0, &invoice, AMOUNT_SAT);
            runtime.block_on(client.clone().send(invoice.r_hash, route))
        };
        let old = runtime.block_on(client.invoice());
        let paid = pay(old.clone()).unwrap();
        assert_eq!(paid.status(), HtlcStatus::Succeeded);

        let files = Host::ALL.map(|host| segment(scenario, host, 1));
        scenario.eventually("refused calls to fill a segment", || {
            add_history(&client, runtime, 32);
            files.iter().all(|file| file.exists()).then_some(())
        });
        let ask = |line| scenario.ask(scenario.testbed.active(), line);
        scenario.eventually("the segment to be lost, and written off", || {
            files.iter().for_each(|file| _ = std::fs::remove_file(file));
            ask("write-off-history --accept-data-loss").ok()
        });

        let before = picket(scenario, "export");
        assert_eq!(before.last().unwrap()["kind"], "lost-history");
        let again = runtime.block_on(client.search(old.payment_request.clone()));
        let choose = |r_preimage| {
            runtime
                .block_on(client.lnd().add_invoice(Invoice { r_preimage, ..Invoice::default() }))
                .map(drop)
        };
        let refusal = runtime.block_on(client.search(invoice_dated_ahead(2 * 86_400))).unwrap_err();
        assert!(refusal.message().contains("clock"), "{refusal}");
        let refused = [pay(old).map(drop), again, choose(paid.preimage)];
        let unpaid =
            [runtime.block_on(client.search(invoice_dated_ahead(30))), choose(vec![7; 32])];
        unpaid.into_iter().for_each(Result::unwrap);
        for refusal in refused.into_iter().map(Result::unwrap_err) {
            assert!(refusal.message().contains("written off"), "{refusal}");
        }
        let new = runtime.block_on(client.invoice());
        assert_eq!(pay(new).unwrap().status(), HtlcStatus::Succeeded);
        scenario.eventually("the books to add up", || ask("balance").ok());
    });
}

#[test]
fn a_slow_clock_adds_no_line_to_a_period_that_is_over() {
    with_loops(1, |scenario, runtime| {
        let (active, client) = (scenario.testbed.active(), standby(scenario, 0));
        let over = picket(scenario, "export");
        // Another host's clock is known only to within a second.
        std::thread::sleep(Duration::from_secs(1));
        let step =
            Fault::new(Target::Instance(active), Action::ClockStep { step_s: -600.0 }, 300.0);
        assert_eq!(scenario.testbed.inject(&[step])[0].no_effect, None);
        scenario.eventually("the host to notice", || {
            scenario.testbed.log(active, Service::Node).contains("clock differs").then_some(())
        });
        let invoice = runtime.block_on(client.invoice());
        let route = round(scenario, 0, &invoice, AMOUNT_SAT);
        runtime.block_on(client.send(invoice.r_hash, route)).unwrap();
        let now = picket(scenario, "export");
        assert!(now.len() > over.len() && now.starts_with(&over), "{now:#?}");
    });
}
