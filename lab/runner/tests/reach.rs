//! Who leads when hosts cannot reach the outside, and how a successor reaches peers that refuse it.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use picket_config::Config;
use picket_lab::{Scenario, Setup};
use picket_peers::{Outcome, SecondConnection};
use picket_testbed::{
    Action, Direction, FLOATING_ADDRESS, Fault, Host, Service, Side, Target, isolated,
};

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

/// Its peers refuse a second connection, and never give up on the first.
fn with_floating_address() -> Scenario {
    let mut setup = Setup { floating_address: true, ..Setup::with_peers(2) };
    for peer in &mut setup.peers {
        (peer.second_connection, peer.silence_timeout) =
            (SecondConnection::Refuse, Duration::from_secs(600));
    }
    Scenario::start(setup)
}

#[test]
fn an_active_whose_switch_port_drops_the_floating_address_hands_over() {
    isolated(|| {
        let scenario = with_floating_address();
        let (active, epoch) = (u8::from(scenario.testbed.active()), scenario.testbed.epoch().epoch);
        let rules = format!(
            "table ip port {{ chain input {{ type filter hook input priority 0; \
             ether saddr 02:00:00:00:00:0{active} ip saddr {FLOATING_ADDRESS} drop; }}; }}"
        );
        assert!(Command::new("nft").arg(rules).status().unwrap().success());
        scenario
            .eventually("a handover", || (scenario.testbed.epoch().epoch > epoch).then_some(()));
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn a_caller_at_the_floating_address_learns_of_a_crash_or_a_freeze() {
    isolated(|| {
        let scenario = with_floating_address();
        let config = Config::load(&scenario.testbed.config_path(Host::ALL[0])).unwrap();
        let port = config.listen(picket_config::Service::Health).port();
        for action in [Action::Kill, Action::Freeze] {
            scenario.pay(0, 1, 10_000);
            let mut caller = TcpStream::connect((FLOATING_ADDRESS, port)).unwrap();
            caller.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            caller.write_all(b"GET /health/active HTTP/1.1\r\nHost: picket\r\n\r\n").unwrap();
            caller.read_exact(&mut [0]).unwrap();
            scenario.take_over_by(Fault::new(Target::Active, action, 1.0));
            if let Err(error) = caller.read_to_end(&mut Vec::new()) {
                assert_eq!(error.kind(), ErrorKind::ConnectionReset);
            }
        }
    });
}

#[test]
fn a_handover_to_a_host_without_that_floating_address_frees_the_peers() {
    isolated(|| {
        let scenario = with_floating_address();
        let (testbed, active) = (&scenario.testbed, scenario.testbed.active());
        for standby in active.others() {
            let path = testbed.config_path(standby);
            let old = std::fs::read_to_string(&path).unwrap();
            std::fs::write(path, old.replace(&format!("{FLOATING_ADDRESS}/24"), "none")).unwrap();
            testbed.restart(standby, Service::Node, None).unwrap();
            let said = format!("{standby} has another floating address");
            let has_heard = || testbed.log(active, Service::Node).contains(&said).then_some(());
            scenario.eventually("the active to hear of it", has_heard);
        }
        let epoch = testbed.epoch().epoch;
        // It is refused until a standby is ready again.
        let hand_over = || testbed.command(active, &["handover"]).output().unwrap().status;
        scenario.eventually("a handover", || hand_over().success().then_some(()));
        testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
        scenario.pay(0, 1, 10_000);
    });
}
