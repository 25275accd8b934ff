//! Who leads when hosts cannot reach the outside, and how a successor reaches peers that refuse it.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use picket_config::Config;
use picket_lab::{Scenario, Setup};
use picket_peers::{Event, Outcome, SecondConnection};
use picket_testbed::{
    Action, Direction, FLOATING_ADDRESS, Fault, Host, Service, Side, Target, isolated, peer_address,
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

fn shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success());
}

/// Its packets are no larger than on a wire.
fn with_layout(hosts: &str, mut setup: Setup) -> Scenario {
    setup.layout = toml::from_str(hosts).unwrap();
    let scenario = Scenario::start(setup);
    shell("ip link set switch gso_max_segs 1");
    for host in Host::ALL {
        let node = scenario.testbed.worker(host, Service::Node).unwrap();
        shell(&format!("nsenter -n -t {node} ip link set eth0 gso_max_segs 1"));
    }
    scenario
}

/// Loses the packets between `host` and the `peers` that are over so many bytes long.
fn lose_packets(host: Host, peers: Range<usize>, bytes: usize) {
    let peers = format!("{}-{}", peer_address(peers.start).ip(), peer_address(peers.end - 1).ip());
    let chain = |hook, such| {
        format!(
            "chain {hook} {{ type filter hook {hook} priority -9; {such} {peers} ip length > {bytes} drop; }};"
        )
    };
    let from = chain("input", format!("iifname {host} ip daddr"));
    let to = chain("output", format!("oifname {host} ip saddr"));
    shell(&format!("nft 'table bridge loss {{ {from} {to} }}'"));
}

#[track_caller]
fn assert_paid_after(scenario: &Scenario, handovers: u64, fault: impl FnOnce()) {
    scenario.pay(0, 1, 10_000);
    let epoch = scenario.testbed.epoch().epoch;
    fault();
    let began = std::time::Instant::now();
    scenario.eventually("a payment to settle", || {
        let payment = scenario.send(scenario.payment(0, 1, 10_000));
        (scenario.outcome(payment) == Outcome::Settled).then_some(())
    });
    println!("paid after {:?}", began.elapsed());
    assert_eq!(scenario.testbed.epoch().epoch, epoch + handovers);
    scenario.assert_safe();
}

#[test]
fn an_active_whose_path_loses_large_packets_hands_over() {
    isolated(|| {
        let scenario = with_layout("entry = 'segment'", Setup::with_peers(2));
        assert_paid_after(&scenario, 1, || lose_packets(scenario.testbed.active(), 0..2, 1_000));
    });
}

#[test]
fn a_routed_address_leaves_a_host_whose_path_loses_large_packets() {
    isolated(|| {
        let scenario = with_layout("entry = 'routed'\nmove_s = 1", Setup::with_peers(2));
        let entry = scenario.testbed.entries()[&peer_address(0).ip()];
        assert_paid_after(&scenario, 0, || lose_packets(entry, 0..2, 1_000));
    });
}

/// The hosts' own tests pass all the while, with most of the peers.
#[test]
fn a_routed_address_leaves_a_host_that_loses_a_fifth_of_its_packets() {
    isolated(|| {
        let scenario = with_layout("entry = 'routed'\nmove_s = 1", Setup::with_peers(8));
        let entry = || scenario.testbed.entries()[&peer_address(0).ip()];
        let (grey, direction) = (entry(), Direction::Both);
        let loss = Action::LosePackets { from: Side::Peers, direction, share: 0.2 };
        scenario.testbed.inject(&[Fault::new(Target::Host(grey), loss, 600.0)]);
        scenario.eventually("the address to move", || {
            for payer in [0, 2, 4, 6] {
                scenario.send(scenario.payment(payer, payer + 1, 10_000));
            }
            std::thread::sleep(Duration::from_millis(500));
            (entry() != grey).then_some(())
        });
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

/// The peers from the second on go dark to the active, which has an HTLC to send the first of them.
fn hands_over_for_dark_peers(peers: usize, dark: usize, dialable: bool) {
    let mut setup = Setup::with_peers(peers);
    setup.peers.iter_mut().for_each(|peer| peer.dialable = dialable);
    let scenario = with_layout("entry = 'segment'", setup);
    assert_paid_after(&scenario, 1, || lose_packets(scenario.testbed.active(), 1..1 + dark, 0));
}

#[test]
fn an_active_that_is_cut_off_from_a_third_of_its_peers_hands_over() {
    isolated(|| hands_over_for_dark_peers(6, 2, true));
}

/// Its first ordinary ping would leave after 30 s.
#[test]
fn so_does_one_that_has_nothing_to_send_them() {
    isolated(|| {
        let mut setup = Setup::with_peers(6);
        setup.channels.iter_mut().for_each(|channel| channel.announced = false);
        let scenario = with_layout("entry = 'segment'", setup);
        scenario.pay(1, 2, 10_000);
        // Time for the last revocations. With announced channels, gossip would follow.
        std::thread::sleep(Duration::from_secs(1));
        let held = scenario.testbed.epoch();
        lose_packets(held.host, 1..3, 0);
        scenario.testbed.wait_for_epoch_after(held.epoch, Duration::from_secs(28)).unwrap();
        scenario.pay(1, 2, 10_000);
    });
}

/// They cannot be dialled, ping once in 12 minutes, and get the node's first ping after 30 s.
fn with_quiet_callers(hosts: &str, peers: usize) -> Scenario {
    let mut setup = Setup::with_peers(peers);
    setup.channels.iter_mut().for_each(|channel| channel.announced = false);
    for peer in &mut setup.peers {
        (peer.dialable, peer.silence_timeout) = (false, Duration::from_secs(3_600));
    }
    let scenario = with_layout(hosts, setup);
    scenario.pay(0, 1, 10_000);
    scenario.eventually("the last revocations", || {
        let is_done = scenario.swarm.channels().iter().all(|it| it.pending_htlcs == 0);
        // Time for the answer to a message that is on its way.
        std::thread::sleep(Duration::from_secs(1));
        (is_done && scenario.testbed.resting_sessions() == peers).then_some(())
    });
    scenario
}

#[test]
fn so_does_an_idle_one_whose_peers_cannot_be_dialled_and_they_keep_their_connections() {
    isolated(|| {
        let scenario = with_quiet_callers("entry = 'segment'", 2);
        let held = scenario.testbed.epoch();
        lose_packets(held.host, 0..2, 0);
        scenario.testbed.wait_for_epoch_after(held.epoch, Duration::from_secs(25)).unwrap();
        scenario.pay(0, 1, 10_000);
        assert!(
            !scenario.history().iter().any(|it| matches!(it.event, Event::Disconnected { .. }))
        );
    });
}

#[test]
fn an_active_whose_firewall_drops_the_tunnels_packets_hands_over() {
    isolated(|| {
        let scenario = with_layout("entry = 'routed'\nmove_s = 1", Setup::with_peers(2));
        let node = scenario.testbed.worker(scenario.testbed.active(), Service::Node).unwrap();
        let chain = "type filter hook input priority 0; iifname picket-tun0 drop";
        let block = format!(
            "nsenter -n -t {node} nft 'table ip block {{ chain blocking {{ {chain}; }}; }}'"
        );
        assert_paid_after(&scenario, 1, || shell(&block));
    });
}

#[test]
fn one_whose_tunnels_device_is_deleted_gives_way_too() {
    isolated(|| {
        let scenario = with_layout("entry = 'routed'\nmove_s = 1", Setup::with_peers(2));
        let node = scenario.testbed.worker(scenario.testbed.active(), Service::Node).unwrap();
        let delete = format!("nsenter -n -t {node} ip link delete picket-tun0");
        assert_paid_after(&scenario, 1, || shell(&delete));
    });
}

#[test]
fn one_peer_whose_path_loses_large_packets_is_paid_with_no_handover() {
    isolated(|| {
        let scenario = with_layout("entry = 'routed'\nmove_s = 1", Setup::with_peers(3));
        let entry = scenario.testbed.entries()[&peer_address(0).ip()];
        assert_paid_after(&scenario, 0, || lose_packets(entry, 1..2, 1_000));
    });
}

#[test]
fn an_active_that_is_cut_off_from_peers_that_cannot_be_dialled_hands_over() {
    isolated(|| hands_over_for_dark_peers(3, 2, false));
}
