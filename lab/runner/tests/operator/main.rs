//! The operator's commands and the health port, against a running cluster.

mod arbiters;
mod clocks;
mod control;
mod disks;
mod fencing;
mod folding;
mod health;
mod members;
mod monitoring;
mod shared;
mod tools;
mod upgrade_check;

use std::io::{Read, Write};
use std::iter;
use std::net::TcpStream;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use bitcoin::{Address, Amount, TxOut};
use picket_lab::Scenario;
use picket_peers::{Outcome, PeerIndex, Presence};
use picket_testbed::{Action, Fault, Host, Service, Target, host_address, isolated};
use serde_json::Value;

/// Runs a command on a standby's host.
#[track_caller]
fn picket(scenario: &Scenario, line: &str) -> Vec<Value> {
    scenario.ask(scenario.testbed.active().others()[0], line).unwrap()
}

#[track_caller]
fn wait_for_rows(scenario: &Scenario, line: &str, holds: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    let host = scenario.testbed.active().others()[0];
    scenario.eventually(line, || scenario.ask(host, line).ok().filter(|rows| holds(rows)))
}

fn wait_for_standbys(scenario: &Scenario) {
    let is_ready =
        |row: &&Value| row["role"] == "standby" && row["quorum"] == true && row["reach"] == true;
    wait_for_rows(scenario, "status", |rows| rows.iter().filter(is_ready).count() == 2);
}

/// Makes a standby's host the active one, with a process that has read its files afresh.
fn restart_and_hand_over(scenario: &Scenario, host: Host) {
    scenario.testbed.restart(host, Service::Node, None).unwrap();
    wait_for_standbys(scenario);
    picket(scenario, &format!("handover --to {host}"));
    scenario.eventually("the lab to see it", || (scenario.testbed.active() == host).then_some(()));
}

fn get(host: Host, path: &str) -> String {
    let mut stream = TcpStream::connect((host_address(host), 9736)).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn a_handover_keeps_payments_fees_and_the_ledger() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        scenario.pay(0, 1, 10_000);
        let held = scenario.hold(1, 0, 20_000);
        picket(&scenario, "fees --all --rate-ppm 7");
        wait_for_standbys(&scenario);

        let successor = scenario.testbed.active().others()[1];
        let takeover = picket(&scenario, &format!("handover --to {successor}"));
        assert_eq!(takeover[0]["host"], successor.to_string());
        assert_eq!(takeover[0]["cause"], "handover");
        assert!(picket(&scenario, "history").contains(&takeover[0]));
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);

        let forwards = picket(&scenario, "forwards");
        let amounts =
            |row: &Value| ["amount_msat", "fee_msat"].map(|key| row[key].as_u64().unwrap());
        assert_eq!(
            forwards.iter().map(amounts).collect::<Vec<_>>(),
            [[10_000_000, 2000], [20_000_000, 3000]]
        );
        assert_eq!(forwards[0]["from_alias"], "peer-0");
        assert_eq!(picket(&scenario, "fees").iter().filter(|row| row["rate_ppm"] == 7).count(), 2);
        wait_for_rows(&scenario, "wallet", |rows| rows[0]["in_channels_sat"] == 10_000_005);
        scenario.assert_safe();
    });
}

#[test]
fn no_command_on_any_host_fails_across_handovers() {
    isolated(|| {
        let scenario = &Scenario::with_peers(2);
        let elsewhere = Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest);
        // The wallet is empty, so its refusal shows that an active had the call.
        let send = &format!("wallet send {elsewhere} 5000");
        for _ in 0..5 {
            wait_for_standbys(scenario);
            let errors: Vec<_> = std::thread::scope(|scope| {
                let handover = Arc::new(scope.spawn(|| picket(scenario, "handover")));
                let repeat = |host, line| {
                    let handover = handover.clone();
                    let call = move || scenario.ask(host, line).err();
                    let calls = iter::from_fn(move || (!handover.is_finished()).then(call));
                    scope.spawn(move || calls.flatten().collect::<Vec<_>>())
                };
                let lines = ["wallet", "fees --all --rate-ppm 7", send];
                let callers = Host::ALL.map(|host| lines.map(|line| repeat(host, line)));
                callers.into_iter().flatten().flat_map(|caller| caller.join().unwrap()).collect()
            });
            assert!(errors.iter().all(|error| error.contains("the wallet")), "{errors:#?}");
        }
    });
}

#[test]
fn coins_are_deposited_put_in_a_channel_taken_out_and_withdrawn() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let address =
            picket(&scenario, "wallet address")[0]["address"].as_str().unwrap().to_owned();
        let script_pubkey = address.parse::<Address<_>>().unwrap().assume_checked().script_pubkey();
        scenario
            .chain
            .fund(vec![TxOut { value: Amount::from_sat(5_000_000), script_pubkey }])
            .unwrap();
        wait_for_rows(&scenario, "wallet", |rows| rows[0]["confirmed_sat"] == 5_000_000);

        let (peer, _) = scenario.swarm.identity(PeerIndex(0));
        let too_much = scenario.ask(Host::ALL[0], &format!("open {peer} 6000000"));
        let too_much = too_much.unwrap_err();
        assert!(too_much.contains("wallet"), "{too_much}");
        let opened = picket(&scenario, &format!("open {peer} 2000000"));
        let point = opened[0]["channel_point"].as_str().unwrap();
        let both_active =
            |rows: &[Value]| rows.iter().filter(|row| row["state"] == "active").count() == 2;
        wait_for_rows(&scenario, "channels", both_active);

        picket(&scenario, &format!("close {point}"));
        let closed = wait_for_rows(&scenario, "channels --closed", |rows| {
            scenario.chain.mine(10).unwrap();
            rows.iter().any(|row| row["kind"] == "cooperative_close")
        });
        assert!(
            closed.iter().any(|row| row["settled_sat"].as_u64() > Some(1_990_000)),
            "{closed:?}"
        );

        let elsewhere = Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest);
        let sent = picket(&scenario, &format!("wallet send {elsewhere} 4000000"));
        let txid = sent[0]["txid"].as_str().unwrap().parse().unwrap();
        scenario.eventually("the withdrawal", || scenario.chain.transaction(txid).unwrap());
        let change = 980_000..1_000_000;
        wait_for_rows(&scenario, "wallet", |rows| {
            change.contains(&rows[0]["confirmed_sat"].as_u64().unwrap())
        });
    });
}

#[test]
fn an_opening_that_the_operator_interrupts_is_never_funded() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let address = picket(&scenario, "wallet address").remove(0);
        let address: Address<_> = address["address"].as_str().unwrap().parse().unwrap();
        let script_pubkey = address.assume_checked().script_pubkey();
        scenario.chain.fund(vec![TxOut { value: Amount::ONE_BTC, script_pubkey }]).unwrap();
        wait_for_rows(&scenario, "wallet", |rows| rows[0]["confirmed_sat"] == 100_000_000);
        scenario.swarm.set_presence(PeerIndex(0), Presence::Offline);
        wait_for_rows(&scenario, "peers", |rows| rows[0]["connected"] == false);

        // One call reaches the active directly, and two through a standby.
        let (id, address) = scenario.swarm.identity(PeerIndex(0));
        let peer = format!("{id}@{}", address.unwrap());
        let open = |host| scenario.testbed.command(host, &["open", &peer, "2000000"]).spawn();
        let commands = Host::ALL.map(open);
        sleep(Duration::from_secs(2));
        for mut command in commands.map(Result::unwrap) {
            assert_eq!(command.try_wait().unwrap(), None);
            command.kill().and_then(|()| command.wait()).unwrap();
        }
        sleep(Duration::from_secs(1));
        scenario.swarm.set_presence(PeerIndex(0), Presence::Online);
        wait_for_rows(&scenario, "peers", |rows| rows[0]["connected"] == true);
        sleep(Duration::from_secs(3));
        let count = |line| picket(&scenario, line).len();
        assert_eq!((count("channels --pending"), count("channels")), (0, 1));
    });
}

#[test]
fn with_no_quorum_every_answer_is_the_reason() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let active = scenario.testbed.active();
        scenario.testbed.inject(&[Fault::new(Target::StoreMajority, Action::Kill, 600.0)]);
        for line in ["status", "channels", "fees --all --rate-ppm 9"] {
            let refusal = || scenario.ask(active, line).err();
            scenario.eventually(line, || refusal().filter(|error| error.contains("no quorum")));
        }
        assert!(get(active, "/health/ready").starts_with("HTTP/1.0 503"));
        scenario.testbed.end_faults();
        scenario.pay(0, 1, 10_000);
        assert!(picket(&scenario, "fees").iter().all(|row| row["rate_ppm"] == 100));
    });
}

#[test]
fn every_host_shows_a_call_that_its_chain_source_forbids_and_the_node_goes_on() {
    use picket_simchain::{Failure, Method, Service};
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let forbidding = Service::Failing(Method::GetMempoolInfo, Failure::Forbidden);
        (0..3).for_each(|endpoint| scenario.chain.set_service(endpoint, forbidding).unwrap());
        let counts_it = |host| get(host, "/metrics").contains("picket_chain_source_faults 1");
        scenario.eventually("the metric", || Host::ALL.into_iter().all(counts_it).then_some(()));
        let status = scenario.testbed.command(Host::ALL[0], &["status"]).output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        assert_eq!(status.matches("keeps failing: getmempoolinfo").count(), 3, "{status}");
        scenario.pay(0, 1, 1000);
        scenario.assert_safe();
    });
}
