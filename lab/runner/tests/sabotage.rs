//! Each safety check can fail: a node with one deliberate fault is caught by it.
//!
//! `make test` builds that node, as `picket-sabotaged`.

use std::fs;
use std::sync::mpsc;
use std::thread::sleep;
use std::time::Duration;

use picket_kv::{Request, Response, Txn};
use picket_lab::{
    Cluster, Measure, Node, Options, Report, Scenario, Setup, Verdict, Workload, executable, run,
    run_beside,
};
use picket_log::{Epoch, Sequence, Takeover, keys};
use picket_peers::{Direction, Message, PeerIndex, Script, Step};
use picket_testbed::{Host, isolated};

const KILL: &str = "faults = [{ at_s = 3, target = 'active', action = 'kill', for_s = 1 }]";
const FREEZE: &str = "faults = [{ at_s = 2, target = 'active', action = 'freeze', for_s = 4 }]";
const SLOW_STORE: &str = "faults = [{ at_s = 1, target = 'store_majority', action = 'slow_disk', sync_ms = 100, for_s = 5 }]";
const CHEAT: &str = "cheats = [{ at_s = 4, class = 'leaf', peers = 3, states_back = 2 }]";

fn sabotaged(switches: &str) -> Node {
    let picket = executable("picket-sabotaged").unwrap();
    Node { picket: Some(picket), sabotage: Some(switches.into()), ..Node::default() }
}

fn caught(switches: &str, overrides: &str, by: Measure) {
    isolated(|| {
        let report = failed_run(sabotaged(switches), overrides, |_| {});
        assert!(report.measured[&by] > Some(0.0), "{by} did not catch {switches}");
    });
}

fn failed_run(node: Node, overrides: &str, beside: impl FnOnce(&Cluster) + Send) -> Report {
    let workload = Workload::with_overrides(include_str!("small.toml"), overrides).unwrap();
    let options = Options { node, ..Options::default() };
    let report = run_beside(&workload, &options, |cluster, _| beside(cluster));
    println!("{report}");
    assert_eq!((report.verdict, report.exit_code()), (Verdict::Failed, 1));
    report
}

#[test]
fn with_no_switch_on_the_same_build_passes_every_check() {
    isolated(|| {
        let overrides = format!("{FREEZE}\n{CHEAT}");
        let workload = Workload::with_overrides(include_str!("small.toml"), &overrides).unwrap();
        let report = run(&workload, &Options { node: sabotaged(""), ..Options::default() });
        println!("{report}");
        let mut safety = report.measured.iter().filter(|(measure, _)| measure.is_safety());
        assert!(safety.all(|(_, value)| *value == Some(0.0)));
    });
}

#[test]
fn the_shipped_node_has_no_switches() {
    let holds = |program: &str, text: &str| {
        let bytes = fs::read(executable(program).unwrap()).unwrap();
        bytes.windows(text.len()).any(|window| window == text.as_bytes())
    };
    for text in ["PICKET_SABOTAGE", "release_before_commit", "broadcast_revoked"] {
        assert!(holds("picket-sabotaged", text), "{text} is not where it should be found");
        assert!(!holds("picket", text), "the shipped node knows {text}");
    }
}

#[test]
fn a_revoked_broadcast_fails_the_run() {
    caught("broadcast_revoked", "drain_s = 3", Measure::RevokedBroadcasts);
}

#[test]
fn a_revoked_broadcast_loses_the_whole_channel_to_the_peer() {
    isolated(|| {
        let scenario =
            Scenario::start(Setup { node: sabotaged("broadcast_revoked"), ..Setup::with_peers(3) });
        scenario.chain.set_mining(false).unwrap();
        let payment = scenario.send(scenario.payment(0, 1, 10_000));
        scenario.wait_for_step(payment, Step::LockedIn);
        let funding = scenario.channels[0].funding;
        scenario.eventually("the broadcast", || scenario.chain.spender(funding).unwrap());
        scenario.chain.set_mining(true).unwrap();

        // Half of the 10,000,000 sat were the node's. All but fees and anchors go to the peer.
        scenario.eventually("the penalty", || {
            scenario.chain.mine(1).unwrap();
            (scenario.swarm.channels()[0].recovered_sat > 9_980_000).then_some(())
        });
        let audit = scenario.swarm.audit().unwrap();
        assert!(audit.revoked_broadcasts.iter().any(|finding| finding.channel.0 == 0));
        assert_eq!(audit.channels[2].closure, None);
    });
}

/// Peers that leave while a signature is on its way to them get it a second time.
#[test]
fn a_second_state_at_one_height_is_a_conflict() {
    let flaky_peers = "drain_s = 3
        [[peers]]
        class = 'flaky'
        count = 40
        channels = 40
        capacity_sat = { fixed = 5_000_000 }
        node_share = { fixed = 0.5 }
        rtt_ms = 400
        send_weight = 1
        receive_weight = 1
        redial_s = { fixed = 0.5 }
        silence_timeout_s = 60
        churn = { share = 1, up_s = { uniform = [2, 4] }, down_s = { fixed = 0.1 } }";
    caught("resign_differently", flaky_peers, Measure::ConflictingSignatures);
}

#[test]
fn a_wrong_revocation_secret_is_invalid() {
    caught("wrong_secret", "drain_s = 3", Measure::InvalidSignatures);
}

#[test]
fn a_woken_instance_that_never_checks_its_lease_is_superseded() {
    caught("no_kernel_timer,no_send_check", FREEZE, Measure::SupersededMessages);
}

#[test]
fn output_released_before_its_commit_is_uncommitted() {
    caught("release_before_commit", SLOW_STORE, Measure::UncommittedMessages);
}

/// The active goes unheard before it dies. So its last batch answers a commitment that the peer will
/// send again, and the peer has no revocation that would halt the successor before it acts.
#[test]
fn a_successor_one_batch_behind_is_caught() {
    isolated(|| {
        let scenario =
            Scenario::start(Setup { node: sabotaged("resume_behind"), ..Setup::with_peers(2) });
        let (lose, lost) = mpsc::channel();
        let script: Script = Box::new(move |direction, message| match (direction, message) {
            (Direction::FromNode, Message::RevokeAndACK(_) | Message::CommitmentSigned(_)) => {
                _ = lose.send(());
                picket_peers::Verdict::Drop
            }
            _ => picket_peers::Verdict::Pass,
        });
        scenario.swarm.set_script(PeerIndex(0), Some(script));
        scenario.assert_nothing_stale();
        scenario.while_at_rest(0, || {
            scenario.send(scenario.payment(0, 1, 10_000));
            (0..2).for_each(|_| lost.recv_timeout(Scenario::PATIENCE).unwrap());
            scenario.take_over();
        });
        scenario.eventually("a batch that does not follow from the log", || {
            let found = scenario.testbed.audit().uncommitted.examples;
            found.into_iter().find(|it| it.contains("does not follow from the log"))
        });
    });
}

#[test]
fn a_write_without_the_epoch_compare_is_caught() {
    let node = Node { relays_store: true, ..sabotaged("no_fence") };
    let kill = "faults = [{ at_s = 0.5, target = 'active', action = 'kill', for_s = 1 }]";
    let deliver_late = |cluster: &Cluster| {
        let (testbed, relay) = (&cluster.testbed, cluster.testbed.relay().unwrap());
        let second = testbed.wait_for_epoch_after(1, Scenario::PATIENCE).unwrap();
        // On a slow machine, a resent write may have broken the log already.
        let Some(write) = relay.keep_back_write(Duration::from_secs(5)) else { return };
        let Ok(third) = testbed.wait_for_epoch_after(second.epoch, Duration::from_secs(10)) else {
            return;
        };
        sleep(Duration::from_millis(500));
        assert!(relay.deliver(&write, third.host).unwrap());
    };
    isolated(|| {
        let report = failed_run(node, kill, deliver_late);
        assert!(report.measured[&Measure::AcceptedLost] > Some(0.0));
    });
}

/// The head stays right, as it does when a successor with no fence writes over a late write.
fn write_over(scenario: &Scenario, batch_key: &str) {
    scenario.assert_nothing_stale();
    let put = Txn { puts: vec![(batch_key.into(), "late".into())], ..Txn::default() };
    let response = scenario.testbed.ask_store(Host::ALL[0], Request::Write(put));
    assert_eq!(response.unwrap(), Response::Committed);
    assert_eq!(scenario.testbed.audit().uncommitted.count, 1);
}

#[test]
fn a_batch_that_is_written_twice_is_counted() {
    isolated(|| {
        let scenario = Scenario::start(Setup::with_peers(2));
        write_over(&scenario, &scenario.log_keys().start);
    });
}

#[test]
fn a_successors_batch_that_is_written_twice_is_counted() {
    isolated(|| {
        let scenario = Scenario::start(Setup::with_peers(2));
        let epoch = keys::epoch(Epoch(scenario.take_over().epoch));
        scenario.pay(0, 1, 1_000);
        let record = scenario.read_store(keys::only(&epoch)).unwrap().remove(0);
        let takeover: Takeover = serde_json::from_slice(&record.value).unwrap();
        write_over(&scenario, &keys::batch(Sequence(takeover.after.0 + 1)));
    });
}

#[test]
fn a_payment_forwarded_twice_is_lost() {
    caught("forward_twice", KILL, Measure::AcceptedLost);
}

#[test]
fn one_millisatoshi_too_much_is_a_mismatch() {
    caught("overpay", "", Measure::BalanceMismatches);
}

#[test]
fn a_needless_force_close_is_counted() {
    caught("close_on_reconnect", &format!("{KILL}\ndrain_s = 3"), Measure::HonestChannelsClosed);
}

#[test]
fn a_cheat_that_gets_away_is_unpunished() {
    caught("no_penalty", CHEAT, Measure::CheatsUnpunished);
}
