//! The same in routed zones, where connections are behind the tunnel.

use picket_testbed::{ROUTED_ADDRESS, peer_address};
use rustix::process::{Pid, Signal, kill_process};

use super::*;

const PEERS: usize = 12;

fn start(hosts: &str, faults: &[Fault], dialable: bool) -> Scenario {
    let mut setup = peers(PEERS, dialable);
    (setup.layout, setup.faults) = (toml::from_str(hosts).unwrap(), faults.to_vec());
    Scenario::start(setup)
}

fn keeps_connections(hosts: &str, faults: &[Fault]) {
    isolated(|| assert_resumed(&start(hosts, faults, false), faults, PEERS));
}

#[test]
fn a_routed_address_keeps_connections_through_the_loss_of_a_zone_and_a_crash() {
    let [_, crash, _, loss] = takeovers();
    keeps_connections("entry = 'routed'\nmove_s = 1", &[loss, crash]);
}

/// A cluster is at that level all through its upgrade.
#[test]
fn so_it_does_at_level_3_while_they_are_at_rest() {
    isolated(|| {
        let ([_, crash, _, loss], mut setup) = (takeovers(), peers(PEERS, false));
        setup.layout = toml::from_str("entry = 'routed'\nmove_s = 1").unwrap();
        (setup.faults, setup.node.level) = (vec![loss, crash], Some(Level::THREE));
        let scenario = Scenario::start(setup);
        assert_resumed_after(take_over_between_pings, &scenario, &[loss, crash], PEERS);
    });
}

#[test]
fn an_anycast_address_keeps_connections_through_the_loss_of_a_zone_and_a_crash() {
    let [_, crash, _, loss] = takeovers();
    keeps_connections("entry = 'anycast'\nmove_s = 0.3", &[loss, crash]);
}

#[test]
fn a_proxy_keeps_connections_through_a_handover_a_crash_and_a_hosts_pause() {
    let ([handover, crash, ..], pause) =
        (takeovers(), Fault::new(Target::ActiveHost, Action::Freeze, 1.0));
    keeps_connections("entry = 'proxy'\nmove_s = 5", &[handover, crash, pause]);
}

/// The move takes longer than a peer has to answer its trial.
#[test]
fn a_translated_address_that_is_slow_to_move_costs_one_takeover_and_no_connection() {
    let loss = Fault::new(Target::ActiveHost, Action::PowerLoss, 9.0);
    keeps_connections("entry = 'routed'\ntranslated = true\nmove_s = 7", &[loss]);
}

#[test]
fn the_loss_of_a_standby_at_which_packets_enter_ends_no_connection() {
    isolated(|| {
        let loss = Fault::new(Target::EntryHost, Action::PowerLoss, 60.0);
        let scenario = start("entry = 'routed'\nmove_s = 1", &[loss], false);
        wait_for_streams(&scenario, PEERS);
        let epoch = scenario.take_over_by(takeovers()[0]);
        scenario.pay(0, 1, 10_000);
        assert_ne!(scenario.testbed.inject(&[loss])[0].hosts, [epoch.host]);
        scenario.pay(2, 3, 10_000);
        assert!(disconnected(&scenario).is_empty());
        scenario.assert_safe();
    });
}

#[test]
fn a_lost_host_ends_only_the_connections_at_its_own_address_and_those_are_dialled() {
    lose_a_host_with_its_own_address(true);
}

#[test]
fn payments_go_on_if_that_host_is_lost_before_the_connections_are_offered_to_a_successor() {
    lose_a_host_with_its_own_address(false);
}

fn lose_a_host_with_its_own_address(are_offered: bool) {
    isolated(|| {
        let loss = Fault::new(Target::EntryHost, Action::PowerLoss, 600.0);
        let scenario = start("entry = 'own'", &[loss], true);
        let pay_all = || (0..PEERS).step_by(2).for_each(|it| scenario.pay(it, it + 1, 10_000));
        pay_all();
        if are_offered {
            wait_for_streams(&scenario, PEERS);
        }
        let (entries, earlier) = (scenario.testbed.entries(), disconnected(&scenario).len());
        let lost = scenario.testbed.inject(&[loss])[0].hosts[0];
        let there =
            Vec::from_iter((0..PEERS).filter(|it| entries[&peer_address(*it).ip()] == lost));
        pay_all();
        let mut ended = disconnected(&scenario).split_off(earlier);
        ended.sort();
        ended.retain(|peer| are_offered || there.contains(peer));
        assert!(!there.is_empty() && ended == there, "{ended:?} ended, of {there:?}");
        scenario.assert_safe();
    });
}

/// The way in at the active's host is the quickest, by two of these round trips or more.
#[test]
fn peers_that_call_every_host_at_once_are_spread_over_them() {
    isolated(|| {
        let mut setup = peers(36, false);
        setup.layout = toml::from_str("entry = 'own'\nrtt_ms = 6").unwrap();
        let scenario = Scenario::start(setup);
        let entries = scenario.testbed.entries();
        let counts = Host::ALL.map(|host| entries.values().filter(|it| **it == host).count());
        assert_eq!(counts.iter().sum::<usize>(), 36);
        assert!(counts.iter().all(|count| *count <= 24), "{counts:?}");
    });
}

#[test]
fn a_send_that_the_log_does_not_know_is_caught_at_a_relay() {
    let words = "under nonces that the log calls unused";
    caught(
        Level::FOUR,
        "send_while_resting",
        "hosts.entry = 'own'",
        Measure::UncommittedMessages,
        words,
    );
}

/// The standbys' relays wake with the datagrams of an instance that has been superseded since.
fn superseded_after_frozen_relays(switches: &str) -> Option<f64> {
    let report = run_beside(&small("hosts.entry = 'own'"), &with(switches), |cluster, _| {
        let testbed = &cluster.testbed;
        std::thread::sleep(Duration::from_secs(2));
        let held = testbed.epoch();
        let parents = held.host.others().map(|host| {
            let instance = testbed.worker(host, Service::Node).unwrap();
            let status = std::fs::read_to_string(format!("/proc/{instance}/status")).unwrap();
            let parent = status.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap();
            Pid::from_raw(parent.parse().unwrap()).unwrap()
        });
        parents.iter().for_each(|parent| kill_process(*parent, Signal::STOP).unwrap());
        std::thread::sleep(Duration::from_millis(500));
        testbed.inject(&[takeovers()[1]]);
        testbed.wait_for_epoch_after(held.epoch, Scenario::PATIENCE).unwrap();
        parents.iter().for_each(|parent| kill_process(*parent, Signal::CONT).unwrap());
    });
    println!("{report}");
    report.measured[&Measure::SupersededMessages]
}

#[test]
fn a_relay_that_passes_on_a_superseded_instances_packets_is_caught() {
    isolated(|| assert!(superseded_after_frozen_relays("no_permit_check") > Some(0.0)));
}

#[test]
fn with_no_switch_on_a_frozen_relay_passes_none_on() {
    isolated(|| assert_eq!(superseded_after_frozen_relays(""), Some(0.0)));
}

#[test]
fn an_ack_that_does_not_wait_for_its_commit_is_caught() {
    let slow = "hosts = { entry = 'routed', sync_ms = 60 }";
    caught(
        Level::FOUR,
        "ack_before_commit",
        slow,
        Measure::UncommittedMessages,
        "before they had committed",
    );
}

/// The move comes long after the node has begun to dial from its own address.
#[test]
fn payments_go_on_while_the_address_is_stuck_and_peers_return_to_it_afterwards() {
    isolated(|| {
        const FEW: usize = 4;
        let loss = Fault::new(Target::EntryHost, Action::PowerLoss, 600.0);
        let mut setup = peers(FEW, true);
        (setup.layout, setup.faults) =
            (toml::from_str("entry = 'routed'\nmove_s = 17").unwrap(), vec![loss]);
        let scenario = Scenario::start(setup);
        let all_are_at = |is_routed: bool| {
            let mut hosts = [None; FEW];
            for seen in scenario.history() {
                if let Event::Connected { host, .. } = seen.event {
                    hosts[seen.peer.0] = Some(host == ROUTED_ADDRESS);
                }
            }
            (hosts == [Some(is_routed); FEW]).then_some(())
        };
        let held = scenario.hold(0, 1, 10_000);
        scenario.take_over_by(loss);
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        scenario.eventually("all peers to be dialled from a host", || all_are_at(false));
        scenario.pay(2, 3, 10_000);

        let held = scenario.hold(0, 1, 10_000);
        scenario.eventually("all peers to be at the routed address", || all_are_at(true));
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        scenario.pay(2, 3, 10_000);
        scenario.assert_safe();
    });
}
