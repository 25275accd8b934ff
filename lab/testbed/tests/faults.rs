//! Each action against the real `picket`, which `make build` must have built. No peers take part.

use std::net::{TcpStream, UdpSocket};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_simchain::{Args, Server, rpc_url};
use picket_testbed::{
    Action, CHAIN_ADDRESS, Content, Direction, Fault, Host, Options, PEER_PORT, SentMessage,
    Service, Side, Struck, Target, Testbed, host_address, isolated,
};

const PATIENCE: Duration = Duration::from_secs(30);

/// Starts a cluster, strikes with one lasting fault, and runs `during`. Afterwards all three
/// members must serve again, and the audit must be clean.
fn under_fault(target: Target, action: Action, during: impl FnOnce(&Testbed, &Struck, u64)) {
    isolated(|| {
        let _chain = Server::start(Args { listen: vec![CHAIN_ADDRESS], block_ms: 500 }).unwrap();
        let fault = Fault::new(target, action, 600.0);
        let options = Options::new(std::env::temp_dir().join("cluster"), rpc_url(CHAIN_ADDRESS));
        let testbed = Testbed::start(Options { faults: vec![fault], ..options }).unwrap();
        sleep(Duration::from_secs(1));
        // The lead moves to the active's host about now, which a fault must not be credited with.
        eventually(|| testbed.store_leader() == Some(testbed.epoch().host));
        let epoch = testbed.epoch().epoch;
        let struck = testbed.inject(&[fault]).remove(0);
        during(&testbed, &struck, epoch);
        testbed.end_faults();

        println!("{:#?}", (testbed.faults(), testbed.epochs()));
        assert_eq!(testbed.faults()[0].no_effect, None);
        testbed.wait_for_members(PATIENCE).unwrap();
        for host in Host::ALL {
            eventually(|| testbed.worker(host, Service::Node).is_some());
        }
        let audit = testbed.audit();
        assert_eq!(audit.superseded.count + audit.uncommitted.count, 0, "{audit:?}");
        assert!(audit.blind_spots.is_empty() && audit.packets_checked > 0, "{audit:?}");
        assert_eq!(testbed.notes(), [""; 0]);
    });
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came true");
        sleep(Duration::from_millis(20));
    }
}

fn assert_taken_over(testbed: &Testbed, struck: &Struck, epoch: u64) {
    let next = testbed.wait_for_epoch_after(epoch, PATIENCE).unwrap();
    assert!(next.host != struck.hosts[0] && next.committed_by > struck.at);
}

fn is_silent(host: Host) -> bool {
    let address = (host_address(host), PEER_PORT).into();
    let dialled = TcpStream::connect_timeout(&address, Duration::from_millis(500));
    dialled.is_err_and(|error| error.kind() == std::io::ErrorKind::TimedOut)
}

fn dropped_packets(testbed: &Testbed) -> u64 {
    testbed.end_faults();
    let notes = testbed.faults().remove(0).notes;
    let count = notes.iter().find_map(|note| note.strip_suffix(" packets were dropped"));
    count.unwrap().parse().unwrap()
}

#[test]
fn a_disk_fault_that_was_not_announced_fails_the_test() {
    under_fault(Target::Active, Action::Kill, |testbed, _, _| {
        let (old, slow) = (Action::OldDisk { age_s: 0.5 }, Action::SlowDisk { sync_ms: 1.0 });
        for action in [Action::PowerLoss, old, slow] {
            let inject = || testbed.inject(&[Fault::new(Target::ActiveHost, action, 1.0)]);
            assert!(catch_unwind(AssertUnwindSafe(inject)).is_err());
        }
    });
}

#[test]
fn a_killed_instance_stays_down_though_its_supervisor_restarts_it() {
    under_fault(Target::Active, Action::Kill, |testbed, struck, epoch| {
        assert_taken_over(testbed, struck, epoch);
        sleep(Duration::from_secs(3));
        let health = (host_address(struck.hosts[0]), 9736);
        assert!(TcpStream::connect(health).is_err(), "an instance is serving");
    });
}

#[test]
fn a_frozen_host_is_silent() {
    under_fault(Target::ActiveHost, Action::Freeze, |testbed, struck, epoch| {
        assert!(struck.silences_connections && is_silent(struck.hosts[0]));
        assert_taken_over(testbed, struck, epoch);
    });
}

#[test]
fn a_host_without_power_is_silent_and_runs_nothing() {
    under_fault(Target::ActiveHost, Action::PowerLoss, |testbed, struck, epoch| {
        assert_taken_over(testbed, struck, epoch);
        assert!(is_silent(struck.hosts[0]));
        eventually(|| testbed.worker(struck.hosts[0], Service::Store).is_none());
    });
}

#[test]
fn a_host_cut_off_from_the_cluster_still_answers_peers() {
    let action = Action::Partition { from: Side::Cluster, direction: Direction::Inbound };
    under_fault(Target::ActiveHost, action, |testbed, struck, epoch| {
        assert_taken_over(testbed, struck, epoch);
        eventually(|| !is_silent(struck.hosts[0]));
        assert!(dropped_packets(testbed) > 0);
    });
}

#[test]
fn a_grey_host_loses_its_share_of_packets() {
    let action =
        Action::LosePackets { from: Side::Peers, direction: Direction::Inbound, share: 0.25 };
    under_fault(Target::StandbyHost, action, |testbed, struck, _| {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        for _ in 0..40_000 {
            socket.send_to(&[0], (host_address(struck.hosts[0]), 9)).unwrap();
        }
        let dropped = dropped_packets(testbed);
        assert!((9_000..15_000).contains(&dropped), "{dropped}");
    });
}

#[test]
fn cutting_off_the_stores_leader_moves_its_leadership() {
    let action = Action::Partition { from: Side::All, direction: Direction::Outbound };
    under_fault(Target::StoreLeader, action, |testbed, struck, _| {
        eventually(|| testbed.store_leader() != Some(struck.hosts[0]));
        eventually(|| !is_silent(struck.hosts[0]));
        assert!(dropped_packets(testbed) > 0);
    });
}

#[test]
fn a_frozen_majority_is_an_outage() {
    under_fault(Target::StoreMajority, Action::Freeze, |testbed, struck, _| {
        assert!(testbed.wait_for_members(Duration::from_secs(1)).is_err());
        assert_eq!(testbed.outages()[0].from, struck.at);
    });
}

#[test]
fn slow_disks_slow_the_stores_commits() {
    under_fault(
        Target::StoreMajority,
        Action::SlowDisk { sync_ms: 300.0 },
        |testbed, struck, _| {
            let config =
                picket_config::Config::load(&testbed.config_path(struck.hosts[0])).unwrap();
            let mut sync = Command::new("sync");
            let began = Instant::now();
            assert!(sync.arg(config.store_dir()).status().unwrap().success());
            assert!(began.elapsed() >= Duration::from_millis(300));
            assert_eq!(testbed.outages(), []);
        },
    );
}

#[test]
fn a_member_returns_from_a_wiped_disk() {
    under_fault(Target::StoreFollower, Action::WipeDisk, |testbed, _, _| {
        eventually(|| testbed.faults()[0].notes.iter().any(|note| note.contains("were removed")));
    });
}

#[test]
fn a_host_returns_from_an_old_disk() {
    under_fault(Target::ActiveHost, Action::OldDisk { age_s: 0.5 }, assert_taken_over);
}

#[test]
fn a_reboot_stops_the_whole_host_in_order_and_leaves_it_silent() {
    under_fault(Target::Active, Action::Reboot, |testbed, struck, epoch| {
        assert_taken_over(testbed, struck, epoch);
        let stopped =
            || testbed.faults()[0].notes.iter().filter(|it| it.contains("had stopped")).count();
        eventually(|| stopped() == 2);
        assert!(is_silent(struck.hosts[0]));
        assert_eq!(testbed.worker(struck.hosts[0], Service::Store), None);
    });
}

#[test]
fn a_handover_moves_the_epoch() {
    under_fault(Target::Active, Action::Handover, assert_taken_over);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_stepped_clock_shows_in_the_hosts_own_log() {
    let fifty_years = Action::ClockStep { step_s: 50.0 * 365.25 * 86_400.0 };
    under_fault(Target::ActiveHost, fifty_years, |testbed, struck, _| {
        let host = struck.hosts[0];
        testbed.restart(host, Service::Node, None).unwrap();
        let log = testbed.log(host, Service::Node);
        let stamps = log.split("\"timestamp\":\"").skip(1);
        let years: Vec<u32> = stamps.map(|stamp| stamp[..4].parse().unwrap()).collect();
        assert!((49..=51).contains(&(years[years.len() - 1] - years[0])), "{log}");
    });
}

#[test]
fn a_faults_table_is_checked_field_by_field() {
    let parse =
        |rest: &str| toml::from_str::<Fault>(&format!("at_s = 1\ntarget = 'active'\n{rest}"));
    let fault = parse("action = 'old_disk'\nage_s = 2\nfor_s = 0.5").unwrap();
    assert_eq!((fault.action, fault.for_s), (Action::OldDisk { age_s: 2.0 }, Some(0.5)));
    for (rest, complaint) in [
        ("action = 'old_disk'", "needs `age_s`"),
        ("action = 'kill'\nsync_ms = 5", "takes no `sync_ms`"),
        ("action = 'kill'\nfor_s = nan", "for_s must be"),
        ("action = 'kill'\nhard = true", "unknown field"),
        ("action = 'kill'\nrepeat = { times = 0, every_s = 1 }", "repeat.times must be"),
        ("action = 'flood'", "unknown action"),
    ] {
        assert!(parse(rest).unwrap_err().to_string().contains(complaint), "{rest}");
    }
}

/// A session that began outside the namespace has the number 0 in it.
#[test]
fn a_test_has_a_session_of_its_own() {
    isolated(|| assert_ne!(nix::unistd::getsid(None).unwrap().as_raw(), 0));
}

#[test]
fn an_audit_whose_capture_missed_all_that_a_peer_heard_is_blind() {
    isolated(|| {
        let _chain = Server::start(Args { listen: vec![CHAIN_ADDRESS], block_ms: 500 }).unwrap();
        let options = Options::new(std::env::temp_dir().join("cluster"), rpc_url(CHAIN_ADDRESS));
        let testbed = Testbed::start(options).unwrap();
        assert_eq!(testbed.audit().blind_spots, [""; 0]);
        let (content, now) = (Content::Signature(1), Instant::now());
        testbed.witness(SentMessage { channel_id: [0; 32], content, left: now, delivered: now });
        assert_eq!(testbed.audit().blind_spots, ["the capture saw no data from a host to a peer"]);
    });
}
