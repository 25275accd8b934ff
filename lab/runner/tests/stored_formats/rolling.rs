//! All through a rolling upgrade, a standby of the real 0.9.0 can take over from today's active.
//! `make build-test-release` builds that program.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use picket_config::Config;
use picket_format::Level;
use picket_lab::{Scenario, Setup, executable};
use picket_log::{Head, keys};
use picket_peers::{Event, Outcome, PaymentId};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};

use crate::life::{QUESTIONS, do_one_of_each};
use crate::{ask, level_2, run};

/// The newest release that runs at level 2, and that begins a cluster at level 3.
pub const OF_LEVEL_3: &str = "picket-0.8.0";
const LAST: &str = "picket-0.9.0";
const LAST_LEVEL: Level = Level::FOUR;
const TODAY: &str = "picket";

fn start_on_the_last_release(folder: &Path) -> Scenario {
    start_peers_on(LAST, folder, Setup::with_peers(5))
}

fn start_peers_on(release: &str, folder: &Path, setup: Setup) -> Scenario {
    let mut setup = Setup { floating_address: setup.layout.entry.is_none(), ..setup };
    setup.node.keep = Some(folder.into());
    setup.node.picket = Some(executable(release).unwrap());
    Scenario::start(setup)
}

fn command(scenario: &Scenario, program: &str, host: Host, words: &[&str]) -> Command {
    let mut command = Command::new(executable(program).unwrap());
    command.args(scenario.testbed.command(host, words).get_args());
    command
}

fn await_members(scenario: &Scenario) {
    let mut status = scenario.testbed.command(Host::ALL[0], &["store", "status"]);
    scenario
        .eventually("three members", || status.output().unwrap().status.success().then_some(()));
}

fn await_standbys(scenario: &Scenario) {
    scenario.eventually("two standbys", || {
        let rows = scenario.ask(Host::ALL[0], "status").ok()?;
        (rows.iter().filter(|row| row["role"] == "standby").count() == 2).then_some(())
    });
}

/// The runbook's steps for one host.
fn restart_as(scenario: &Scenario, host: Host, program: &str) {
    run(&mut command(scenario, TODAY, host, &["upgrade", "check"]));
    for service in [Service::Store, Service::Node] {
        scenario.testbed.restart(host, service, Some(&executable(program).unwrap())).unwrap();
        scenario.eventually("the service", || scenario.testbed.worker(host, service));
        await_members(scenario);
    }
    await_standbys(scenario);
}

/// Kills the other two instances until `host` is active, and waits for them to be standbys again.
fn make_active(scenario: &Scenario, host: Host) {
    let kill = |other| Fault::new(Target::Instance(other), Action::Kill, 600.0);
    await_standbys(scenario);
    let struck = scenario.testbed.inject(&host.others().map(kill));
    scenario.eventually("the takeover", || (scenario.testbed.active() == host).then_some(()));
    struck.iter().for_each(|fault| scenario.testbed.undo(fault.id));
    await_standbys(scenario);
}

fn level(scenario: &Scenario) -> Level {
    let head = || Head::parse(&scenario.read_store(keys::only(keys::HEAD))?.first()?.value);
    scenario.eventually("the head", head).level
}

/// How many rows each listing has.
fn rows(scenario: &Scenario, folder: &Path) -> Vec<usize> {
    QUESTIONS.map(|line| scenario.eventually(line, || ask(folder, line).ok()).len()).into()
}

/// Starts a payment every 20 ms while `steps` run.
fn under_load(scenario: &Scenario, steps: impl FnOnce()) -> Vec<PaymentId> {
    std::thread::scope(|scope| {
        let (running, ended) = mpsc::channel::<()>();
        let load = scope.spawn(move || {
            let pause = Duration::from_millis(20);
            let turns =
                (0..).take_while(|_| ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout));
            turns
                .map(|turn| scenario.send(scenario.payment(turn % 5, (turn + 1) % 5, 5_000)))
                .collect()
        });
        steps();
        drop(running);
        load.join().unwrap()
    })
}

#[test]
fn the_last_release_rolls_forward_back_and_forward_and_each_host_takes_over_at_each_step() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("cluster");
        let scenario = &start_on_the_last_release(&folder);
        let payments = under_load(scenario, || {
            scenario.eventually("the refusal", || {
                ask(&folder, "upgrade finish").unwrap_err().contains("older release").then_some(())
            });
            for program in [TODAY, LAST, TODAY] {
                for host in Host::ALL {
                    restart_as(scenario, host, program);
                    let standbys = scenario.testbed.active().others();
                    standbys.into_iter().for_each(|standby| {
                        make_active(scenario, standby);
                        scenario.pay(2, 0, 1_000);
                    });
                }
            }
            assert_eq!(level(scenario), LAST_LEVEL);
            scenario.eventually("the finish", || ask(&folder, "upgrade finish").ok());
            scenario.take_over();
            assert_eq!(level(scenario), Level::NEWEST);
        });
        assert!(payments.len() > 100);
        payments.into_iter().for_each(|it| assert_eq!(scenario.outcome(it), Outcome::Settled));
        scenario.assert_safe();
        scenario.eventually("books that add up", || ask(&folder, "balance").ok());
    });
}

#[test]
fn both_standbys_of_the_last_release_take_over_with_all_that_todays_active_has_logged() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("cluster");
        let scenario = &start_on_the_last_release(&folder);
        let upgraded = scenario.testbed.active().others()[0];
        restart_as(scenario, upgraded, TODAY);
        let held = do_one_of_each(scenario, &folder, || make_active(scenario, upgraded));
        level_2::do_one_of_each(scenario, &folder);
        let logged = rows(scenario, &folder);
        // The first has followed the log, and the second has loaded it.
        for standby in upgraded.others() {
            make_active(scenario, standby);
            let are_same = || rows(scenario, &folder) == logged;
            scenario.eventually("the same rows", || are_same().then_some(()));
        }
        level_2::assert_known(&folder);
        held.into_iter().for_each(|payment| scenario.swarm.release(payment));
        assert_eq!(held.map(|payment| scenario.outcome(payment)), [Outcome::Settled; 2]);
        scenario.assert_nothing_stale();
    });
}

#[test]
fn the_tunnel_of_each_release_passes_payments_through_the_relay_of_the_other() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let setup =
            Setup { layout: toml::from_str("entry = 'routed'").unwrap(), ..Setup::with_peers(5) };
        let scenario = &start_peers_on(LAST, &scratch.path().join("cluster"), setup);
        let [new, old] = scenario.testbed.active().others();
        restart_as(scenario, new, TODAY);
        for (active, entry) in [(new, old), (old, new)] {
            make_active(scenario, active);
            let line = format!("entry move {}", entry.to_string().trim_start_matches("host-"));
            scenario.eventually("the move", || scenario.ask(active, &line).ok());
            let send =
                |turn: usize| scenario.send(scenario.payment(turn % 5, (turn + 1) % 5, 5_000));
            let payments = Vec::from_iter((0..200).map(send));
            payments.into_iter().for_each(|it| assert_eq!(scenario.outcome(it), Outcome::Settled));
        }
        scenario.assert_safe();
    });
}

#[test]
fn the_check_names_what_is_amiss_and_held_payments_outlast_each_step() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("cluster");
        let scenario = start_on_the_last_release(&folder);
        let last = scenario.testbed.active();
        let [first, second] = last.others();

        let away = Fault::new(Target::Instance(second), Action::Kill, 600.0);
        let away = scenario.testbed.inject(&[away]);
        let check = command(&scenario, TODAY, last, &["upgrade", "check"]).output().unwrap();
        let said = String::from_utf8(check.stderr).unwrap();
        assert!(said.contains(&format!("bring back picket-node on {second}")), "{said}");
        scenario.testbed.undo(away[0].id);
        await_standbys(&scenario);

        restart_as(&scenario, first, TODAY);
        let held = do_one_of_each(&scenario, &folder, || make_active(&scenario, first));
        let logged = rows(&scenario, &folder);
        make_active(&scenario, second);
        scenario.eventually("the same rows", || (rows(&scenario, &folder) == logged).then_some(()));
        scenario.pay(2, 0, 1_000);

        let listed_until = |height: &str| {
            let mut check =
                command(&scenario, TODAY, first, &["upgrade", "check", "--migrated-at", height]);
            let printed = String::from_utf8(check.output().unwrap().stdout).unwrap();
            Vec::from_iter(
                scenario.channels.iter().map(|it| printed.contains(&it.funding.to_string())),
            )
        };
        assert_eq!(listed_until("1"), [false; 5]);
        assert_eq!(listed_until("100000"), [true, true, true, false, false]);

        make_active(&scenario, first);
        restart_as(&scenario, second, TODAY);
        make_active(&scenario, last);
        for payment in held {
            scenario.swarm.release(payment);
            assert_eq!(scenario.outcome(payment), Outcome::Settled);
        }
        restart_as(&scenario, last, TODAY);
        scenario.pay(2, 0, 1_000);
        scenario.assert_nothing_stale();
    });
}

#[test]
fn a_cluster_rolls_forward_and_back_and_is_raised_with_a_kill_at_each_step() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("cluster");
        let scenario = &start_on_the_last_release(&folder);
        let [first, second, third] = Host::ALL;
        let step = |host, program| {
            restart_as(scenario, host, program);
            scenario.take_over();
            await_standbys(scenario);
        };
        let refusal = || ask(&folder, "upgrade finish").unwrap_err();

        let payments = under_load(scenario, || {
            step(first, TODAY);
            for host in [second, third, first] {
                make_active(scenario, host);
                assert!(refusal().contains("older release"), "{}", refusal());
            }
            step(second, TODAY);
            step(third, TODAY);
            Host::ALL.into_iter().for_each(|host| step(host, LAST));
            Host::ALL.into_iter().for_each(|host| step(host, TODAY));

            let away = Fault::new(Target::Member(second), Action::Kill, 600.0);
            let away = scenario.testbed.inject(&[away]);
            assert!(refusal().contains("picket-store on host-2 does not answer"), "{}", refusal());
            scenario.testbed.undo(away[0].id);
            await_members(scenario);
            assert_eq!(level(scenario), LAST_LEVEL);

            std::thread::scope(|scope| {
                scope.spawn(|| ask(&folder, "upgrade finish"));
                scenario.take_over();
            });
            scenario.eventually("the raise", || ask(&folder, "upgrade finish").ok());
            scenario.take_over();
            assert_eq!(level(scenario), Level::NEWEST);
            await_standbys(scenario);
        });
        assert!(payments.len() > 100);
        payments.into_iter().for_each(|it| assert_eq!(scenario.outcome(it), Outcome::Settled));

        // An instance whose own host's disk says nothing learns the level from the store.
        let config = Config::load(&folder.join("host-3/picket.toml")).unwrap();
        scenario.testbed.inject(&[Fault::new(Target::Member(third), Action::Kill, 600.0)]);
        fs::remove_dir_all(config.store_dir().join("raft")).unwrap();
        scenario.testbed.restart(third, Service::Node, Some(&executable(LAST).unwrap())).unwrap();
        scenario.eventually("the last release to stop", || {
            let log = scenario.testbed.log(third, Service::Node);
            (log.contains("cannot read picket/head") && log.contains("cannot run on this host"))
                .then_some(())
        });
        scenario.pay(2, 0, 1_000);
        scenario.assert_safe();
    });
}

#[test]
fn the_raise_replaces_once_the_connection_of_each_peer_that_has_a_new_feature_and_no_other() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("cluster");
        let (mut setup, replaced) = (Setup::with_peers(5), [0, 2, 4]);
        replaced.iter().for_each(|&peer| setup.peers[peer].claims_simple_close = true);
        let scenario = start_peers_on(OF_LEVEL_3, &folder, setup);
        Host::ALL.into_iter().for_each(|host| restart_as(&scenario, host, TODAY));
        let pay_all = || (0..5).for_each(|peer| scenario.pay(peer, (peer + 1) % 5, 1_000));
        pay_all();
        let before = scenario.history().len();
        let reconnected = || {
            let since = scenario.history().split_off(before).into_iter();
            let connected = since.filter(|seen| matches!(seen.event, Event::Connected { .. }));
            let mut peers = Vec::from_iter(connected.map(|seen| seen.peer.0));
            peers.sort();
            peers
        };
        scenario.eventually("the raise", || ask(&folder, "upgrade finish").ok());
        scenario.take_over();
        let are_back = || replaced.iter().all(|peer| reconnected().contains(peer));
        scenario.eventually("new connections", || are_back().then_some(()));
        pay_all();
        assert_eq!(reconnected(), replaced);
        scenario.assert_safe();
    });
}
