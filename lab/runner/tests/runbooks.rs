//! Each procedure of docs/operating/runbooks.md, with the operator's own commands.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::{scope, sleep};
use std::time::Duration;

use bitcoin::{Address, Amount, Network, OutPoint, ScriptBuf};
use picket_config::Config;
use picket_lab::{Scenario, Setup};
use picket_peers::Outcome;
use picket_testbed::{Action, Fault, Host, LAB_ADDRESS, Service, Target, isolated};

/// Runs `picket ARGUMENTS` for a host: whether it succeeded, and all that it printed.
fn picket(scenario: &Scenario, host: Host, arguments: &[&str]) -> (bool, String) {
    let output = scenario.testbed.command(host, arguments).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn wait_for_three_members(scenario: &Scenario) {
    let healthy = || picket(scenario, Host::ALL[0], &["store", "status"]).0.then_some(());
    scenario.eventually("three members", healthy);
}

fn wait_for_log(scenario: &Scenario, service: Service, text: &str) {
    let said = |host| scenario.testbed.log(host, service).contains(text);
    scenario.eventually(text, || Host::ALL.into_iter().any(said).then_some(()));
}

fn config(scenario: &Scenario, host: Host) -> Config {
    Config::load(&scenario.testbed.config_path(host)).unwrap()
}

/// Kills the targets until `bring_back`.
fn kill(scenario: &Scenario, targets: impl IntoIterator<Item = Target>) -> Vec<usize> {
    let fault = |target| Fault { for_s: None, ..Fault::new(target, Action::Kill, 0.0) };
    let struck = scenario.testbed.inject(&targets.into_iter().map(fault).collect::<Vec<_>>());
    sleep(Duration::from_millis(500));
    struck.iter().map(|struck| struck.id).collect()
}

fn bring_back(scenario: &Scenario, faults: Vec<usize>) {
    faults.into_iter().for_each(|fault| scenario.testbed.undo(fault));
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

fn empty(folder: &Path) {
    for part in ["store", "node"] {
        fs::remove_dir_all(folder.join(part)).unwrap();
    }
}

/// Makes payments throughout `procedure`, and requires every one to settle.
fn under_load(scenario: &Scenario, procedure: impl FnOnce() + Send) {
    let mut payments = Vec::new();
    scope(|threads| {
        let operator = threads.spawn(procedure);
        while !operator.is_finished() {
            let from = payments.len() % 4;
            payments.push(scenario.send(scenario.payment(from, (from + 1) % 4, 1_000)));
            sleep(Duration::from_millis(25));
        }
    });
    for payment in payments {
        assert_eq!(scenario.outcome(payment), Outcome::Settled);
    }
    scenario.assert_safe();
}

#[test]
fn a_rolling_upgrade_fails_no_payment() {
    isolated(|| {
        let scenario = Scenario::with_peers(4);
        let folder = tempfile::tempdir().unwrap();
        let upgraded = folder.path().join("picket");
        fs::copy(scenario.testbed.command(Host::ALL[0], &[]).get_program(), &upgraded).unwrap();
        under_load(&scenario, || {
            let active = scenario.testbed.active();
            for host in active.others().into_iter().chain([active]) {
                for service in [Service::Store, Service::Node] {
                    scenario.testbed.restart(host, service, Some(&upgraded)).unwrap();
                    scenario.eventually("the service", || scenario.testbed.worker(host, service));
                    wait_for_three_members(&scenario);
                }
            }
        });
        let instance = scenario.testbed.worker(scenario.testbed.active(), Service::Node).unwrap();
        assert_eq!(fs::read_link(format!("/proc/{instance}/exe")).unwrap(), upgraded);
    });
}

#[test]
fn every_host_is_replaced_in_turn_and_no_payment_fails() {
    isolated(|| {
        let scenario = Scenario::with_peers(4);
        under_load(&scenario, || {
            for host in Host::ALL {
                let down = kill(&scenario, [Target::Host(host)]);
                empty(&config(&scenario, host).data_dir);
                bring_back(&scenario, down);
                wait_for_three_members(&scenario);
            }
        });
    });
}

/// Waits until a host's row of `picket store status` has `text`.
fn wait_for_status(scenario: &Scenario, host: Host, text: &str) {
    scenario.eventually(text, || {
        let table = picket(scenario, host, &["store", "status"]).1;
        let mut rows = table.lines().filter(|row| row.starts_with(&host.to_string()));
        rows.any(|row| row.contains(text)).then_some(())
    });
}

/// Holds a payment through `procedure`, which leaves one host down. The payment must then settle,
/// and that host must be able to return.
fn with_a_payment_pending(procedure: impl FnOnce(&Scenario) -> Vec<usize>) {
    let scenario = Scenario::with_peers(2);
    let payment = scenario.hold(0, 1, 10_000);
    let down = procedure(&scenario);
    scenario.swarm.release(payment);
    assert_eq!(scenario.outcome(payment), Outcome::Settled);
    bring_back(&scenario, down);
    wait_for_three_members(&scenario);
    scenario.assert_safe();
}

#[test]
fn a_second_host_restarts_while_one_is_down_and_needs_no_operator() {
    isolated(|| {
        with_a_payment_pending(|scenario| {
            let lost = scenario.testbed.active();
            let down = kill(scenario, [Target::Host(lost)]);
            for service in [Service::Node, Service::Store] {
                scenario.testbed.restart(lost.others()[0], service, None).unwrap();
            }
            down
        });
    });
}

#[test]
fn two_hosts_lost_at_once_wait_until_the_operator_confirms_the_disk() {
    isolated(|| {
        with_a_payment_pending(|scenario| {
            let lost = scenario.testbed.active();
            let [restarted, _] = lost.others();
            let mut down = kill(scenario, [lost, restarted].map(Target::Host));
            bring_back(scenario, down.split_off(1));
            wait_for_status(scenario, restarted, &format!("vouches for its disk while {lost}"));
            assert!(!picket(scenario, restarted, &["store", "confirm", "witness-is-off"]).0);
            assert!(picket(scenario, restarted, &["store", "confirm", "disk-not-restored"]).0);
            down
        });
    });
}

#[test]
fn a_member_whose_witness_is_lost_waits_until_the_operator_confirms_that() {
    isolated(|| {
        with_a_payment_pending(|scenario| {
            let left = scenario.testbed.active();
            let [witness, away] = left.others();
            let freeze = Fault::new(Target::Member(away), Action::Freeze, 600.0);
            let frozen = scenario.testbed.inject(&[freeze])[0].id;
            // The two make their pacts once the third has been away this long.
            sleep(Duration::from_secs(50));
            wait_for_status(scenario, left, "vouch for each other");
            let down = kill(scenario, [Target::Host(witness)]);
            scenario.testbed.undo(frozen);
            wait_for_status(scenario, left, &format!("its witness {witness} is missing"));
            assert!(picket(scenario, left, &["store", "confirm", "witness-is-off"]).0);
            down
        });
    });
}

#[test]
fn an_empty_disk_beside_a_lost_host_needs_the_override() {
    isolated(|| {
        with_a_payment_pending(|scenario| {
            let lost = scenario.testbed.active();
            let [emptied, _] = lost.others();
            let mut down = kill(scenario, [lost, emptied].map(Target::Host));
            empty(&config(scenario, emptied).data_dir);
            bring_back(scenario, down.split_off(1));
            wait_for_status(scenario, emptied, &format!("{lost} back"));
            assert!(!picket(scenario, emptied, &["store", "confirm", "disk-not-restored"]).0);
            assert!(!picket(scenario, emptied, &["store", "override"]).0);
            assert!(picket(scenario, emptied, &["store", "override", "--accept-data-loss"]).0);
            down
        });
    });
}

#[test]
fn a_damaged_disk_is_named_and_rebuilt_and_no_payment_fails() {
    isolated(|| {
        let scenario = Scenario::with_peers(4);
        let host = scenario.testbed.active();
        let store = config(&scenario, host).store_dir();
        under_load(&scenario, || {
            let down = kill(&scenario, [Target::Member(host)]);
            let mut image = fs::read(store.join("raft/image")).unwrap();
            *image.last_mut().unwrap() ^= 1;
            fs::write(store.join("raft/image"), image).unwrap();
            bring_back(&scenario, down);
            wait_for_status(&scenario, host, "set aside");
            wait_for_three_members(&scenario);
        });
        fs::remove_dir_all(store.join("damaged")).unwrap();
        let is_clear = || !picket(&scenario, host, &["store", "status"]).1.contains("set aside");
        scenario.eventually("the alert to end", || is_clear().then_some(()));
    });
}

#[test]
fn an_old_backup_of_every_host_halts_and_halts_again_when_cleared() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let backups = tempfile::tempdir().unwrap();
        let while_down = |work: &dyn Fn(&Path, &Path)| {
            let down = kill(&scenario, Host::ALL.map(Target::Host));
            for host in Host::ALL {
                work(&config(&scenario, host).data_dir, &backups.path().join(host.to_string()));
            }
            bring_back(&scenario, down);
        };
        while_down(&|data, backup| copy(data, backup));
        (0..3).for_each(|_| scenario.pay(0, 1, 10_000));
        scenario.assert_safe();
        while_down(&|data, backup| {
            empty(data);
            copy(backup, data);
        });
        wait_for_log(&scenario, Service::Node, "halted");

        let host = Host::ALL[0];
        assert!(!picket(&scenario, host, &["clear-halt"]).0);
        for _ in 0..2 {
            scenario.eventually("a halt to clear", || {
                let (_, said) = picket(&scenario, host, &["clear-halt", "--store-is-current"]);
                said.contains("Cleared").then_some(())
            });
        }
        let audit = scenario.swarm.audit().unwrap();
        assert_eq!(audit.revoked_broadcasts, []);
        assert_eq!(audit.conflicting_signatures, []);
    });
}

/// A list, once every host's has this many channels and the addresses that their peers announce later.
fn channel_list(scenario: &Scenario, channels: usize, folder: &Path) -> PathBuf {
    let [text, ..] = Host::ALL.map(|host| {
        let path = config(scenario, host).node_dir().join("channels.json");
        scenario.eventually("the list of channels", || {
            let text = fs::read_to_string(&path).ok()?;
            let has_all = text.matches("\"funding\"").count() == channels;
            (has_all && !text.contains("\"addresses\": []")).then_some(text)
        })
    });
    let path = folder.join("channels.json");
    fs::write(&path, text).unwrap();
    path
}

#[test]
fn after_a_total_loss_the_seed_and_an_old_list_recover_every_balance() {
    isolated(|| {
        let scenario = Scenario::start(Setup::with_peers(3));
        let folder = tempfile::tempdir().unwrap();
        let list = channel_list(&scenario, 3, folder.path());
        scenario.pay(0, 1, 2_000_000);
        scenario.assert_safe();

        let to = Address::p2wsh(&ScriptBuf::new(), Network::Regtest);
        let mut recover = scenario.testbed.command(Host::ALL[0], &["recover", "close-all"]);
        recover.args(["--to", &to.to_string(), "--listen", &format!("{LAB_ADDRESS}:9735")]);
        recover.arg("--channels").arg(&list);
        let refusal = String::from_utf8(recover.output().unwrap().stderr).unwrap();
        assert!(refusal.contains("the node still runs"), "{refusal}");

        kill(&scenario, Host::ALL.map(Target::Host));
        Host::ALL.iter().for_each(|&host| empty(&config(&scenario, host).data_dir));
        let mut running = recover.stdin(Stdio::null()).spawn().unwrap();
        assert!(scenario.eventually("the recovery", || running.try_wait().unwrap()).success());

        let mut sweeps = std::collections::HashSet::new();
        for channel in &scenario.channels {
            let close = scenario.chain.spender(channel.funding).unwrap().unwrap().tx;
            let outputs =
                (0..close.output.len() as u32).map(|n| OutPoint::new(close.compute_txid(), n));
            sweeps.extend(
                outputs.filter_map(|output| Some(scenario.chain.spender(output).unwrap()?.tx)),
            );
        }
        let paid = sweeps.iter().flat_map(|sweep| &sweep.output);
        let recovered: Amount =
            paid.filter(|output| output.script_pubkey == to.script_pubkey()).map(|o| o.value).sum();
        // Three halves of 10,000,000 sat, and the forwarding fee, less the sweeps' fees.
        assert!((14_999_000..15_000_202).contains(&recovered.to_sat()), "{recovered}");
        // A run reports what its own address has received, and no earlier sweep to another.
        let other = Address::p2wsh(&ScriptBuf::new_op_return([]), Network::Regtest);
        for (address, sat) in [(to, recovered.to_sat()), (other, 0)] {
            let mut again = scenario.testbed.command(Host::ALL[0], &["recover", "close-all"]);
            again.args(["--to", &address.to_string(), "--listen", &format!("{LAB_ADDRESS}:9735")]);
            let said = again.arg("--channels").arg(&list).output().unwrap().stdout;
            let said = String::from_utf8(said).unwrap();
            assert!(said.contains(&format!("Done: {sat} sat swept")), "{said}");
        }
        assert_eq!(scenario.swarm.audit().unwrap().revoked_broadcasts, []);
    });
}
