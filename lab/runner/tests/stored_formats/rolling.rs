//! All through a rolling upgrade, a standby of the real 0.5.0 can take over from today's active.

use std::process::Command;

use picket_lab::{Scenario, Setup, executable};
use picket_peers::Outcome;
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};

use crate::ask;
use crate::life::{QUESTIONS, do_one_of_each};

fn upgrade(scenario: &Scenario, host: Host) {
    let today = executable("picket").unwrap();
    for service in [Service::Store, Service::Node] {
        scenario.testbed.restart(host, service, Some(&today)).unwrap();
        scenario.eventually("the service", || scenario.testbed.worker(host, service));
        let status =
            || scenario.testbed.command(host, &["store", "status"]).output().unwrap().status;
        scenario.eventually("three members", || status().success().then_some(()));
    }
}

/// Kills the other two instances until `host` is active, and waits for them to be standbys again.
fn make_active(scenario: &Scenario, host: Host) {
    let kill = |other| Fault::new(Target::Instance(other), Action::Kill, 600.0);
    let await_standbys = || {
        scenario.eventually("two standbys", || {
            let rows = scenario.ask(host, "status").ok()?;
            (rows.iter().filter(|row| row["role"] == "standby").count() == 2).then_some(())
        })
    };
    await_standbys();
    let struck = scenario.testbed.inject(&host.others().map(kill));
    scenario.eventually("the takeover", || (scenario.testbed.active() == host).then_some(()));
    struck.iter().for_each(|fault| scenario.testbed.undo(fault.id));
    await_standbys();
}

#[test]
#[ignore = "needs picket-0.5.0"]
fn a_standby_of_the_last_release_takes_over_with_all_that_todays_active_has_logged() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("cluster");
        let mut setup = Setup { floating_address: true, ..Setup::with_peers(5) };
        setup.node.keep = Some(folder.clone());
        setup.node.picket = Some(executable("picket-0.5.0").unwrap());
        let scenario = Scenario::start(setup);
        let last = scenario.testbed.active();
        let [first, second] = last.others();
        let rows = || {
            QUESTIONS
                .map(|line| (line, scenario.eventually(line, || ask(&folder, line).ok()).len()))
        };

        upgrade(&scenario, first);
        let held = do_one_of_each(&scenario, &folder, || make_active(&scenario, first));
        let logged = rows();
        make_active(&scenario, second);
        scenario.eventually("the same rows", || (rows() == logged).then_some(()));
        scenario.pay(2, 0, 1_000);

        make_active(&scenario, first);
        scenario.eventually("a write-off to be put off", || {
            // The testbed's own command line is that of 0.5.0, which has no such command.
            let old = scenario.testbed.command(first, &["write-off-history", "--accept-data-loss"]);
            let output = Command::new(executable("picket").unwrap()).args(old.get_args()).output();
            String::from_utf8_lossy(&output.unwrap().stderr)
                .contains("finish the upgrade")
                .then_some(())
        });
        upgrade(&scenario, second);
        make_active(&scenario, last);
        for payment in held {
            scenario.swarm.release(payment);
            assert_eq!(scenario.outcome(payment), Outcome::Settled);
        }
        upgrade(&scenario, last);
        scenario.pay(2, 0, 1_000);
        scenario.assert_nothing_stale();
    });
}
