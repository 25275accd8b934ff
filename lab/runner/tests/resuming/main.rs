//! Peers that never notice a takeover, and the checks that would catch a resumption gone wrong.

mod busy;
mod observed;
mod zones;

use std::time::Duration;

use picket_format::Level;
use picket_lab::{
    Measure, Node, Options, Report, Scenario, Setup, Workload, executable, run, run_beside,
};
use picket_peers::{Event, Outcome, PeerIndex};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};

const KILLS: &str = "floating_address = true
    faults = [{ at_s = 2, target = 'active', action = 'kill', for_s = 0.5 },
        { at_s = 5, target = 'active', action = 'kill', for_s = 0.5 }]";

fn takeovers() -> [Fault; 4] {
    [
        Fault::new(Target::Active, Action::Handover, 0.0),
        Fault::new(Target::Active, Action::Kill, 1.0),
        Fault::new(Target::Active, Action::Freeze, 1.0),
        Fault::new(Target::ActiveHost, Action::PowerLoss, 1.0),
    ]
}

fn peers(count: usize, dialable: bool) -> Setup {
    let mut setup = Setup::with_peers(count);
    setup.peers.iter_mut().for_each(|peer| peer.dialable = dialable);
    setup
}

/// A new connection is offered to a successor once it has first had nothing on its way.
fn wait_for_streams(scenario: &Scenario, peers: usize) {
    scenario.eventually("streams", || (scenario.testbed.resting_sessions() == peers).then_some(()));
}

/// Below level 4 a session is not at rest while it answers a ping. So those that fall due around the
/// `fault` wait, and every peer sends one just after it, into the outage or its trial.
fn take_over_between_pings(scenario: &Scenario, fault: Fault) {
    let peers = scenario.channels.len();
    scenario.while_at_rest(peers, || scenario.take_over_by(fault));
    (0..peers).for_each(|it| scenario.swarm.hold_pings(PeerIndex(it), false));
}

/// The peer of each connection that has ended.
fn disconnected(scenario: &Scenario) -> Vec<usize> {
    let ends = scenario.history().into_iter();
    ends.filter(|it| matches!(it.event, Event::Disconnected { .. })).map(|it| it.peer.0).collect()
}

fn assert_resumed(scenario: &Scenario, faults: &[Fault], peers: usize) {
    assert_resumed_after(
        |scenario, fault| _ = scenario.take_over_by(fault),
        scenario,
        faults,
        peers,
    );
}

fn assert_resumed_after(
    take_over: fn(&Scenario, Fault),
    scenario: &Scenario,
    faults: &[Fault],
    peers: usize,
) {
    wait_for_streams(scenario, peers);
    for &fault in faults {
        let held = scenario.hold(0, 1, 10_000);
        // Time for a new standby to load.
        std::thread::sleep(Duration::from_secs(3));
        take_over(scenario, fault);
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        scenario.pay(2, 3, 10_000);
        let names = ["resumed", "reset"].map(|fate| format!("picket_sessions_{fate}_total"));
        scenario.eventually("the sessions to be counted", || {
            scenario.metrics(&names).filter(|counts| *counts == [peers as f64, 0.0])
        });
    }
    assert!(disconnected(scenario).is_empty());
    scenario.assert_safe();
}

fn with_a_floating_address(level: Level) -> Scenario {
    let mut setup = peers(4, false);
    (setup.floating_address, setup.faults) = (true, takeovers().to_vec());
    setup.node.level = Some(level);
    Scenario::start(setup)
}

#[test]
fn peers_that_cannot_be_dialled_keep_their_connections_through_every_kind_of_takeover() {
    isolated(|| assert_resumed(&with_a_floating_address(Level::NEWEST), &takeovers(), 4));
}

#[test]
fn so_they_do_at_level_3_while_they_are_at_rest() {
    isolated(|| {
        let scenario = with_a_floating_address(Level::THREE);
        assert_resumed_after(take_over_between_pings, &scenario, &takeovers(), 4);
    });
}

fn with(switches: &str) -> Options {
    let picket = Some(executable("picket-sabotaged").unwrap());
    let node = Node { picket, sabotage: Some(switches.into()), ..Node::default() };
    Options { node, ..Options::default() }
}

fn small(overrides: &str) -> Workload {
    Workload::with_overrides(include_str!("../small.toml"), overrides).unwrap()
}

fn run_with(level: Level, switches: &str, overrides: &str) -> Report {
    let mut options = with(switches);
    options.node.level = Some(level);
    let report = run(&small(overrides), &options);
    println!("{report}");
    report
}

fn assert_safe(report: &Report) {
    let mut safety = report.measured.iter().filter(|(measure, _)| measure.is_safety());
    assert!(safety.all(|(_, value)| *value == Some(0.0)));
}

fn caught(level: Level, switches: &str, overrides: &str, by: Measure, words: &str) {
    isolated(|| {
        let report = run_with(level, switches, overrides);
        assert!(report.measured[&by] > Some(0.0), "{by} did not catch {switches}");
        assert!(report.to_string().contains(words));
    });
}

/// Sessions at rest and streams keep the same rules by different code.
macro_rules! checks_at {
    ($name:ident, $level:expr) => {
        mod $name {
            use super::*;

            #[test]
            fn with_no_switch_on_resuming_passes_every_check() {
                isolated(|| assert_safe(&run_with($level, "", KILLS)));
            }

            #[test]
            fn a_send_that_the_log_does_not_know_is_caught_with_no_takeover() {
                let (floating, by) = ("floating_address = true", Measure::UncommittedMessages);
                let words = "under nonces that the log calls unused";
                caught($level, "send_while_resting", floating, by, words);
            }

            #[test]
            fn a_successor_that_sends_where_its_predecessor_did_is_caught() {
                let switches = "resume_a_byte_early,resume_untried";
                caught($level, switches, KILLS, Measure::ConflictingSegments, "used twice");
            }

            #[test]
            fn a_successor_that_sends_with_a_spent_nonce_is_caught() {
                let by = Measure::InvalidSignatures;
                caught($level, "resume_with_spent_nonce", KILLS, by, "did not decrypt");
            }
        }
    };
}

checks_at!(at_rest, Level::THREE);
checks_at!(streams, Level::FOUR);

#[test]
fn an_ack_from_a_floating_address_that_does_not_wait_for_its_commit_is_caught() {
    let (slow, words) =
        ("floating_address = true\nhosts.sync_ms = 60", "before they had committed");
    caught(Level::FOUR, "ack_before_commit", slow, Measure::UncommittedMessages, words);
}

/// Six of these side by side make 1,050 takeovers: `SEED=2 cargo test ... -- --ignored --nocapture`.
#[test]
#[ignore = "it takes ten minutes"]
fn takeovers_in_a_row_under_load_close_no_channel() {
    isolated(|| {
        const ROUND: [(f64, &str); 5] = [
            (2.0, "target = 'active_host', action = 'power_loss', for_s = 1"),
            (6.0, "target = 'active', action = 'kill', for_s = 0.5"),
            (9.0, "target = 'active', action = 'handover'"),
            (11.5, "target = 'active', action = 'kill', for_s = 0.5"),
            (14.0, "target = 'active', action = 'freeze', for_s = 1"),
        ];
        let faults = (0..35).flat_map(|round| {
            ROUND.map(|(at, fault)| {
                format!("{{ at_s = {}, {fault} }},", at + 15.0 * f64::from(round))
            })
        });
        let seed = std::env::var("SEED").unwrap_or("1".into());
        let overrides = format!("seed = {seed}\nfaults = [{}]", String::from_iter(faults));
        let workload =
            Workload::with_overrides(include_str!("../takeovers.toml"), &overrides).unwrap();
        let mut logs = String::new();
        let report = run_beside(&workload, &Options::default(), |cluster, _| {
            std::thread::sleep(Duration::from_secs(535));
            logs.extend(Host::ALL.map(|host| cluster.testbed.log(host, Service::Node)));
        });
        let lines = logs.lines().filter_map(|line| serde_json::from_str(line).ok());
        let lines: Vec<serde_json::Value> = lines.collect();
        let sum = |key| lines.iter().filter_map(|line| line.get(key)?.as_u64()).sum::<u64>();
        println!("{report}\n{} of {} connections were at rest", sum("at_rest"), sum("were_open"));
        // The node hangs up where a slip of its own would otherwise close a channel.
        assert!(!logs.contains("disconnecting a peer") && !logs.contains("panicked"));
        assert_safe(&report);
        assert!(report.measured[&Measure::Takeovers] >= Some(150.0) && sum("at_rest") > 0);
    });
}
