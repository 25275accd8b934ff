//! Who leads when hosts cannot reach the outside, and how a successor reaches peers that refuse it.

use std::time::Duration;

use picket_lab::{Scenario, Setup};
use picket_peers::{Outcome, SecondConnection};
use picket_testbed::{Action, Direction, Fault, Host, Side, Target, isolated};

fn cut_off(target: Target) -> Fault {
    Fault::new(target, Action::Partition { from: Side::Peers, direction: Direction::Both }, 600.0)
}

#[test]
fn an_active_that_is_cut_off_hands_over_to_the_standby_that_is_not() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let [also_cut_off, connected] = scenario.testbed.active().others();
        scenario.testbed.inject(&[cut_off(Target::Host(also_cut_off))]);
        assert_eq!(scenario.take_over_by(cut_off(Target::ActiveHost)).host, connected);
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn an_active_that_reaches_only_its_own_store_member_gives_up_the_lease() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let cut = Action::Partition { from: Side::All, direction: Direction::Outbound };
        let isolated = scenario.testbed.active();
        assert_ne!(scenario.take_over_by(Fault::new(Target::Active, cut, 600.0)).host, isolated);
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn leadership_stays_put_when_every_host_is_cut_off() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let epoch = scenario.testbed.epoch().epoch;
        scenario.testbed.inject(&Host::ALL.map(|host| cut_off(Target::Host(host))));
        scenario.eventually("the active to notice", || {
            let mut status = scenario.testbed.command(Host::ALL[0], &["status", "--json"]);
            let printed = String::from_utf8(status.output().unwrap().stdout).unwrap();
            (printed.matches(r#""reach":false"#).count() == 3).then_some(())
        });
        std::thread::sleep(Duration::from_secs(3));
        scenario.testbed.end_faults();
        scenario.pay(0, 1, 10_000);
        std::thread::sleep(Duration::from_secs(6));
        assert_eq!(scenario.testbed.epoch().epoch, epoch);
    });
}

#[test]
fn the_floating_address_frees_refusing_peers_from_a_host_that_lost_power() {
    isolated(|| {
        let power_loss = Fault::new(Target::ActiveHost, Action::PowerLoss, 600.0);
        let mut setup =
            Setup { floating_address: true, faults: vec![power_loss], ..Setup::with_peers(2) };
        for peer in &mut setup.peers {
            (peer.second_connection, peer.silence_timeout) =
                (SecondConnection::Refuse, Duration::from_secs(600));
        }
        setup.peers[1].dialable = false;
        let scenario = Scenario::start(setup);
        let held = scenario.hold(0, 1, 10_000);
        scenario.take_over_by(power_loss);
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        scenario.pay(1, 0, 10_000);
        scenario.assert_safe();
    });
}
