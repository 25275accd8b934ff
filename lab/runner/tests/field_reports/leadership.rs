//! There is one active, and a clean stop does not keep the lease.

use std::fs;

use picket_lab::Scenario;
use picket_peers::Outcome;
use picket_testbed::{Action, Direction, Fault, Service, Side, Target, isolated};

/// lnd #8913: a leader that was cut off ran on, and there were two writers after the heal.
#[test]
fn an_active_cut_off_with_its_store_member_writes_and_sends_nothing_after_the_heal() {
    isolated(|| {
        let scenario = Scenario::with_peers(4);
        let held = scenario.hold(0, 1, 10_000);
        let old = scenario.testbed.active();
        let old_process = scenario.testbed.worker(old, Service::Node);
        let cut = Action::Partition { from: Side::Cluster, direction: Direction::Both };
        scenario.testbed.inject(&[Fault::new(Target::ActiveHost, cut, 600.0)]);
        let during = scenario.send(scenario.payment(2, 3, 10_000));
        scenario.swarm.release(held);
        assert_eq!([held, during].map(|payment| scenario.outcome(payment)), [Outcome::Settled; 2]);
        let successor = scenario.testbed.epoch();
        assert_ne!(successor.host, old);

        scenario.testbed.end_faults();
        scenario.eventually("the old instance to exit", || {
            (scenario.testbed.worker(old, Service::Node) != old_process).then_some(())
        });
        scenario.pay(1, 2, 10_000);
        assert_eq!(scenario.testbed.epoch().epoch, successor.epoch);
        scenario.assert_safe();
    });
}

/// eclair #1896: a clean stop left the lease held.
#[test]
fn sigterm_hands_over_without_waiting_for_the_lease() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let held = scenario.hold(0, 1, 10_000);
        let old = scenario.testbed.epoch();
        scenario.testbed.restart(old.host, Service::Node, None).unwrap();
        let new = scenario.testbed.wait_for_epoch_after(old.epoch, Scenario::PATIENCE).unwrap();
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);

        let log = scenario.testbed.log(new.host, Service::Node);
        let cause = log.lines().rfind(|line| line.contains("took over") && line.contains("cause"));
        assert!(cause.unwrap().contains(r#""cause":"shutdown""#), "{cause:?}");
        scenario.assert_safe();
    });
}

/// LND's `IsLeader` goes by a name, which defaults to the host's.
#[test]
fn two_instances_with_one_name_make_one_active() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let first = scenario.testbed.epoch();
        let twin = first.host.others()[0];
        // The twin is the same host by name, and listens where its own machine can.
        let address = |host| format!("\"{}\"", picket_testbed::host_address(host));
        let (theirs, ours) = (address(first.host), address(twin));
        let config = fs::read_to_string(scenario.testbed.config_path(twin)).unwrap();
        let name = |host: picket_testbed::Host| format!("\nhost = {}\n", host.index() + 1);
        assert!(config.contains(&name(twin)));
        let config = config.replace(&name(twin), &name(first.host));
        let config = config.replace(&theirs, "\0").replace(&ours, &theirs).replace('\0', &ours);
        fs::write(scenario.testbed.config_path(twin), config).unwrap();

        let starts =
            || scenario.testbed.log(twin, Service::Node).matches("store is usable").count();
        let before = starts();
        scenario.testbed.restart(twin, Service::Node, None).unwrap();
        scenario.eventually("the twin to follow the log", || (starts() > before).then_some(()));
        for _ in 0..20 {
            scenario.pay(0, 1, 1_000);
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        assert_eq!(scenario.testbed.epoch().epoch, first.epoch);
        scenario.assert_safe();
    });
}
