//! Five members go on through any two failures, and stop safely at three.

use std::thread::sleep;
use std::time::Duration;

use picket_lab::{Scenario, Setup};
use picket_peers::{Event, Outcome, PeerIndex, Presence, Step};
use picket_testbed::{Action, Fault, Host, Layout, MemberId, Target, isolated};

use crate::{get, picket, wait_for_rows, wait_for_standbys};

const OLD_DISK: Action = Action::OldDisk { age_s: 1.0 };

/// Its third peer is away, and so vouches for nothing.
fn five() -> Scenario {
    let scenario = Scenario::start(Setup {
        layout: Layout { has_arbiters: true, ..Layout::default() },
        faults: [Action::PowerLoss, OLD_DISK]
            .map(|it| Fault::new(Target::ActiveHost, it, 1.0))
            .into(),
        ..Setup::with_peers(3)
    });
    scenario.swarm.set_presence(PeerIndex(2), Presence::Offline);
    wait_until_whole(&scenario);
    scenario
}

fn run(scenario: &Scenario, machine: impl Into<MemberId>, line: &str) -> (bool, String) {
    let output =
        scenario.testbed.command(machine, &Vec::from_iter(line.split(' '))).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn wait_until_whole(scenario: &Scenario) {
    let is_whole = || run(scenario, MemberId::ARBITERS[0], "store status").0.then_some(());
    scenario.eventually("five members", is_whole);
    wait_for_standbys(scenario);
}

/// Strikes until the returned faults are undone.
pub fn strike(scenario: &Scenario, machines: &[MemberId], action: Action) -> Vec<usize> {
    let fault = |&id| Fault { for_s: None, ..Fault::new(Target::whole_machine(id), action, 0.0) };
    let struck = scenario.testbed.inject(&Vec::from_iter(machines.iter().map(fault)));
    struck.iter().map(|struck| struck.id).collect()
}

fn has_doubt(scenario: &Scenario) -> bool {
    wait_for_rows(scenario, "channels", |_| true).iter().any(|row| row["state"] == "in-doubt")
}

#[test]
fn any_two_machines_fail_together_with_no_doubt_and_no_operator() {
    isolated(|| {
        let scenario = &five();
        let [fourth, fifth] = MemberId::ARBITERS;
        for (roles, action) in [
            ([1, 2], Action::PowerLoss),
            ([0, 1], OLD_DISK),
            ([0, 3], Action::PowerLoss),
            ([3, 4], Action::WipeDisk),
        ] {
            let active = scenario.testbed.active();
            let [second, third] = active.others().map(MemberId::from);
            let pair = roles.map(|role| [active.into(), second, third, fourth, fifth][role]);
            let held = scenario.hold(0, 1, 10_000);
            let faults = strike(scenario, &pair, action);
            scenario.swarm.release(held);
            assert_eq!(scenario.outcome(held), Outcome::Settled);
            scenario.pay(1, 0, 10_000);
            if pair == [second, third] {
                scenario.take_over();
            }
            if pair == [fourth, fifth] {
                assert_eq!(picket(scenario, "status")[4]["store"], "unreachable");
                let metrics = get(active, "/metrics");
                assert!(
                    metrics.contains("\npicket_arbiters 2")
                        && metrics.contains("\npicket_arbiters_voting 0")
                );
                assert!(run(scenario, active, "upgrade check").1.contains("member of arbiter-4"));
            }
            faults.into_iter().for_each(|id| scenario.testbed.undo(id));
            wait_until_whole(scenario);
        }
        assert!(scenario.testbed.faults().iter().all(|struck| struck.no_effect.is_none()));
        assert!(get(Host::ALL[0], "/metrics").contains("\npicket_arbiters_voting 2"));
        let row = &picket(scenario, "status")[3];
        assert!(row["store"] == "voting" && row["quorum"].is_null(), "{row}");
        assert!(run(scenario, fifth, "upgrade check").0);
        assert!(!has_doubt(scenario));
        scenario.assert_safe();
    });
}

#[test]
fn a_planned_stop_of_five_raises_no_doubt_and_three_failures_stop_the_node_until_they_end() {
    isolated(|| {
        let scenario = &five();
        assert!(scenario.with_receipt("stop"));
        strike(scenario, &Vec::from_iter(scenario.testbed.members().iter()), Action::PowerLoss);
        scenario.testbed.end_faults();
        scenario.eventually("the start", || scenario.with_receipt("start").then_some(()));
        wait_until_whole(scenario);
        assert!(!has_doubt(scenario));
        wait_for_rows(scenario, "actions", |rows| rows.iter().any(|row| row["call"] == "Start"));

        let active = scenario.testbed.active();
        let [second, third] = active.others().map(MemberId::from);
        let held = scenario.hold(0, 1, 10_000);
        let faults = strike(scenario, &[second, third, MemberId::ARBITERS[1]], Action::PowerLoss);
        scenario.swarm.release(held);
        faults[..2].iter().for_each(|id| scenario.testbed.undo(*id));
        scenario.eventually("the reason for the wait", || {
            let said = run(scenario, active, "store status").1;
            said.contains("nothing vouches for its disk while arbiter-5 is missing").then_some(())
        });
        sleep(Duration::from_secs(1));
        let is_end =
            |event: &Event| matches!(*event, Event::Payment(id, Step::Ended(_)) if id == held);
        assert!(!scenario.history().iter().any(|seen| is_end(&seen.event)));
        scenario.testbed.end_faults();
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        scenario.eventually("doubt", || has_doubt(scenario).then_some(()));
        scenario.assert_safe();
    });
}

#[test]
fn a_third_failures_disk_is_confirmed_only_once_both_missing_machines_are_off() {
    isolated(|| {
        let (scenario, fifth) = (&five(), MemberId::ARBITERS[1]);
        let [gone, restarted] = scenario.testbed.active().others().map(MemberId::from);
        scenario.testbed.inject(&[Fault::new(Target::ArbiterMember(fifth), Action::Freeze, 600.0)]);
        scenario.testbed.undo(strike(scenario, &[restarted, gone], Action::PowerLoss)[0]);
        let confirm = || run(scenario, restarted, "store confirm disk-not-restored");
        scenario.eventually("a refusal", || {
            let (is_taken, said) = confirm();
            assert!(!is_taken);
            said.contains("arbiter-5 still runs").then_some(())
        });
        let said = run(scenario, restarted, "store status").1;
        assert!(said.contains(&format!("while {gone} and arbiter-5 are missing")), "{said}");
        strike(scenario, &[fifth], Action::PowerLoss);
        scenario.eventually("the confirmation", || confirm().0.then_some(()));
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}
