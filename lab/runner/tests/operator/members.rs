//! The members change under a stream of payments, of which none fails.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use picket_lab::{Scenario, Setup};
use picket_testbed::{
    Action, Entry, Fault, Host, Layout, MemberId, Newcomer, Service, Target, host_address, isolated,
};

use crate::arbiters::strike;

const FIRST: Host = Host::ALL[0];

/// `test` returns the machines that must run until the end.
fn under_load<T>(entry: Entry, test: impl FnOnce(&Scenario) -> T) {
    struct End<'a>(&'a AtomicBool);
    impl Drop for End<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let scenario = &Scenario::start(Setup {
        layout: Layout { entry: Some(entry), ..Layout::default() },
        faults: vec![Fault::new(Target::ActiveHost, Action::PowerLoss, 1.0)],
        ..Setup::with_peers(2)
    });
    let (has_ended, mut paid, mut longest) = (AtomicBool::new(false), 0, Duration::ZERO);
    let _machines = std::thread::scope(|scope| {
        let _end = End(&has_ended);
        scope.spawn(|| {
            while !has_ended.load(Relaxed) {
                let began = Instant::now();
                scenario.pay(paid % 2, 1 - paid % 2, 1_000);
                (paid, longest) = (paid + 1, longest.max(began.elapsed()));
            }
        });
        test(scenario)
    });
    println!("{paid} payments, of which the slowest took {longest:?}");
    scenario.eventually("every forward in the ledger", || {
        scenario.ask(FIRST, "forwards --since 1d").ok().filter(|rows| rows.len() == paid)
    });
    scenario.assert_safe();
}

/// Runs `picket members`, and does what it asks for.
fn bring_in<const N: usize>(scenario: &Scenario, line: &str, ids: [MemberId; N]) -> [Newcomer; N] {
    let cluster = scenario.testbed.config_path(FIRST).ancestors().nth(2).unwrap().to_owned();
    let out = cluster.join("new");
    let mut command = scenario.testbed.command(FIRST, &Vec::from_iter(line.split(' ')));
    command.arg("--authority-key").arg(cluster.join("ca.key")).arg("--out").arg(&out);
    let mut running = command.stdin(Stdio::null()).spawn().unwrap();
    let machines = ids.map(|id| {
        let path = out.join(id.to_string()).join("picket.toml");
        scenario.eventually("its folder", || path.exists().then_some(()));
        scenario.testbed.start_newcomer(&path).unwrap()
    });
    scenario.eventually("the change", || running.try_wait().unwrap());
    assert!(running.wait().unwrap().success());
    machines
}

fn wait_until_protected(scenario: &Scenario, machines: usize) {
    scenario.eventually("two standbys", || {
        let rows = scenario.ask(FIRST, "status").ok().filter(|rows| rows.len() == machines)?;
        let ready = rows
            .iter()
            .filter(|it| it["role"] == "standby" && it["quorum"] == true && it["reach"] == true);
        let all_vote = rows.iter().all(|it| it["store"] == "voting" || it["store"] == "leader");
        let outlook = scenario.testbed.command(FIRST, &["status"]).output().ok()?.stderr;
        let is_safe = String::from_utf8_lossy(&outlook).contains("It is safe");
        (ready.count() == 2 && all_vote && is_safe).then_some(())
    });
}

fn wait_until_retired(scenario: &Scenario, host: Host) {
    for service in [Service::Node, Service::Store] {
        let is_told = || scenario.testbed.log(host, service).contains("it was replaced by");
        scenario.eventually("it to be told", || is_told().then_some(()));
        scenario.eventually("its end", || {
            scenario.testbed.worker(host, service).is_none().then_some(())
        });
    }
}

#[test]
fn added_arbiters_carry_the_node_through_the_loss_of_two_hosts_and_are_removed() {
    isolated(|| {
        under_load(Entry::Segment, |scenario| {
            wait_until_protected(scenario, 3);
            let [fourth, fifth] = MemberId::ARBITERS.map(host_address);
            let epoch = scenario.testbed.epoch().epoch;
            let line = format!("members add-arbiters {fourth},{fifth}");
            let arbiters = bring_in(scenario, &line, MemberId::ARBITERS);
            wait_until_protected(scenario, 5);
            assert_eq!(scenario.testbed.epoch().epoch, epoch);

            strike(scenario, &FIRST.others().map(Into::into), Action::PowerLoss);
            scenario.eventually("a write", || scenario.ask(FIRST, "wallet address").ok());
            let mut removal = scenario.testbed.command(FIRST, &["members", "remove-arbiters"]);
            let refusal = String::from_utf8(removal.output().unwrap().stderr).unwrap();
            assert!(refusal.contains("may lack some of the history"), "{refusal}");
            scenario.testbed.end_faults();
            wait_until_protected(scenario, 5);

            assert!(removal.status().unwrap().success());
            wait_until_protected(scenario, 3);
            drop(arbiters);
            strike(scenario, &[FIRST.others()[0].into()], Action::PowerLoss);
            scenario.eventually("a write", || scenario.ask(FIRST, "wallet address").ok());
        });
    });
}

#[test]
fn the_active_host_and_a_dead_one_are_replaced_and_neither_comes_back() {
    isolated(|| {
        under_load(Entry::Segment, |scenario| {
            let ([second, third], [fourth, fifth]) =
                (FIRST.others(), MemberId::ARBITERS.map(host_address));
            scenario.hand_over_to(second);
            wait_until_protected(scenario, 3);
            let epoch = scenario.testbed.epoch().epoch;
            let new_second =
                bring_in(scenario, &format!("members replace {second} {fourth}"), [second.into()]);
            wait_until_retired(scenario, second);
            wait_until_protected(scenario, 3);
            assert_eq!(scenario.testbed.epoch().epoch, epoch + 1);

            strike(scenario, &[third.into()], Action::PowerLoss);
            let new_third =
                bring_in(scenario, &format!("members replace {third} {fifth}"), [third.into()]);
            scenario.testbed.end_faults();
            wait_until_retired(scenario, third);
            for host in [second, third] {
                wait_until_protected(scenario, 3);
                let takeover = scenario.ask(FIRST, &format!("handover --to {host}")).unwrap();
                assert_eq!(takeover[0]["host"], host.to_string());
                let passed_on = || scenario.ask(FIRST, "wallet address --host 1").ok();
                scenario.eventually("a call through a standby", passed_on);
            }
            [new_second, new_third]
        });
    });
}

#[test]
fn a_new_host_in_a_routed_network_serves_through_the_tunnel() {
    isolated(|| {
        under_load(Entry::Routed, |scenario| {
            let (third, spare) = (Host::ALL[2], host_address(MemberId::ARBITERS[0]));
            wait_until_protected(scenario, 3);
            let new =
                bring_in(scenario, &format!("members replace {third} {spare}"), [third.into()]);
            wait_until_retired(scenario, third);
            wait_until_protected(scenario, 3);
            scenario.ask(FIRST, &format!("handover --to {third}")).unwrap();
            let count = || scenario.ask(FIRST, "forwards --since 1d").ok().map(|rows| rows.len());
            let before = scenario.eventually("the ledger", count);
            scenario.eventually("its forwards", || count().filter(|now| *now > before + 20));
            assert_eq!(scenario.testbed.active(), third);
            new
        });
    });
}
