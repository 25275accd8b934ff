//! The dates that an operator sees when hosts' clocks step or stand still.

use std::time::SystemTime;

use picket_lab::Scenario;
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};

use crate::{picket, wait_for_standbys};

const STEP_S: f64 = 600.0;

fn strike(scenario: &Scenario, targets: &[Target], action: Action, for_s: f64) {
    let faults = Vec::from_iter(targets.iter().map(|&target| Fault::new(target, action, for_s)));
    assert!(scenario.testbed.inject(&faults).iter().all(|struck| struck.no_effect.is_none()));
}

/// Whether the last row of this command is dated nearer to a clock that has stepped than to ours.
fn is_dated_ahead(scenario: &Scenario, command: &str) -> bool {
    let row = scenario.ask(scenario.testbed.active(), command).unwrap().pop().unwrap();
    let time = humantime::parse_rfc3339(row["time"].as_str().unwrap()).unwrap();
    time.duration_since(SystemTime::now()).is_ok_and(|ahead| ahead.as_secs_f64() > STEP_S / 2.0)
}

/// Steps the clock of this host's instance, and waits until the other two have outvoted it.
fn outvote(scenario: &Scenario, host: Host) {
    wait_for_standbys(scenario);
    strike(scenario, &[Target::Instance(host)], Action::ClockStep { step_s: STEP_S }, 300.0);
    scenario.eventually("the host to notice", || {
        scenario.testbed.log(host, Service::Node).contains("clock differs").then_some(())
    });
}

#[test]
fn an_outvoted_clock_dates_no_takeover() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let host = scenario.testbed.active().others()[0];
        outvote(&scenario, host);
        picket(&scenario, &format!("handover --to {host}"));
        assert!(!is_dated_ahead(&scenario, "history"));
    });
}

#[test]
fn the_clocks_of_hosts_whose_instances_are_down_still_vote() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let active = scenario.testbed.active();
        outvote(&scenario, active);
        strike(&scenario, &active.others().map(Target::Instance), Action::Kill, 300.0);
        let second = Target::Member(active.others()[0]);
        strike(&scenario, &[second], Action::ClockStep { step_s: STEP_S }, 300.0);
        scenario.eventually("the two clocks to outvote the third", || {
            scenario.ask(active, "fees --all --rate-ppm 7").ok()?;
            is_dated_ahead(&scenario, "actions").then_some(())
        });
    });
}

/// No standby can have missed the active, since none ran either: `journal/bugs/core-4.md`.
#[test]
fn a_stall_of_every_instance_still_costs_a_takeover() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let epoch = scenario.testbed.epoch().epoch;
        strike(&scenario, &Host::ALL.map(Target::Instance), Action::Freeze, 3.0);
        let next = scenario.testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE);
        next.expect("known bug core 4 is fixed");
    });
}
