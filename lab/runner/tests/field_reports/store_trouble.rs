//! A store that stalls, fills or goes back in time stops the node, and harms no channel.

use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_lab::{Scenario, Setup};
use picket_peers::{ChannelIndex, Cheat, Content, Event, Outcome};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};

use crate::assert_no_error_sent;
use crate::retransmission::{PEERS, Stopped, stop_at_every_boundary};
use crate::small_store::{delete_junk, fill_to, shrink};

fn wait_for_log(scenario: &Scenario, service: Service, text: &str) {
    let says = |host| scenario.testbed.log(host, service).contains(text);
    scenario.eventually(text, || Host::ALL.into_iter().any(says).then_some(()));
}

/// Checks that no signature or revocation has reached a peer since `moment`.
#[track_caller]
fn assert_nothing_signed_since(scenario: &Scenario, moment: Instant) {
    for seen in scenario.history().into_iter().filter(|seen| seen.at > moment) {
        if let Event::Received(message) = seen.event {
            let binding =
                matches!(message.content, Content::Signature { .. } | Content::Revocation { .. });
            assert!(!binding, "{message:?}");
        }
    }
}

/// lnd #8049 and #10995: a passing database error became a peer error and a force close.
#[test]
fn a_failed_write_at_every_step_of_a_payment_sends_no_error() {
    isolated(|| {
        let scenario = Scenario::with_peers(PEERS);
        let stopped = stop_at_every_boundary(&scenario, Default::default());
        scenario.testbed.inject(&[Fault::new(Target::StoreMajority, Action::Kill, 600.0)]);
        stopped.iter().for_each(|stopped| scenario.swarm.resume(stopped.peer));
        wait_for_log(&scenario, Service::Node, "no quorum");

        scenario.testbed.end_faults();
        for Stopped { payment, expected, .. } in stopped {
            assert_eq!(scenario.outcome(payment), expected, "{payment:?}");
        }
        scenario.assert_safe();
        assert_no_error_sent(&scenario);
    });
}

fn with_small_store() -> Scenario {
    let scenario = Scenario::with_peers(3);
    shrink(&scenario);
    scenario
}

#[test]
fn a_nearly_full_store_takes_no_new_payment_but_settles_and_punishes() {
    isolated(|| {
        let scenario = with_small_store();
        (0..2).for_each(|_| scenario.pay(0, 2, 10_000));
        let held = scenario.hold(0, 1, 10_000);
        fill_to(&scenario, 15 << 10);
        wait_for_log(&scenario, Service::Node, "store is nearly full");
        let refused = scenario.send(scenario.payment(1, 0, 10_000));
        assert_ne!(scenario.outcome(refused), Outcome::Settled);
        scenario.eventually("`picket status` to say why", || {
            let status = scenario.testbed.command(scenario.testbed.active(), &["status"]).output();
            String::from_utf8_lossy(&status.unwrap().stdout).contains("nearly full").then_some(())
        });
        scenario.take_over();
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);

        let channel = ChannelIndex(2);
        let cheat = Cheat { channel, states_back: 1, with_htlcs: false, second_stage: false };
        scenario.swarm.cheat(cheat).unwrap();
        scenario.eventually("the penalty", || {
            scenario.chain.mine(1).unwrap();
            sleep(Duration::from_millis(500));
            scenario.swarm.channels()[2].cheat.as_ref()?.is_punished().then_some(())
        });

        delete_junk(&scenario);
        wait_for_log(&scenario, Service::Node, "store has room again");
        scenario.pay(1, 0, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn a_full_store_stops_work_until_there_is_room() {
    isolated(|| {
        let scenario = with_small_store();
        let (held, epoch) = (scenario.hold(0, 1, 10_000), scenario.testbed.epoch().epoch);
        fill_to(&scenario, (16 << 10) - 64);
        sleep(Duration::from_secs(1));
        let full = Instant::now();
        scenario.swarm.release(held);
        wait_for_log(&scenario, Service::Node, "store is full");
        sleep(Duration::from_secs(2));
        assert_nothing_signed_since(&scenario, full);

        delete_junk(&scenario);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        wait_for_log(&scenario, Service::Node, "store has room again");
        scenario.pay(1, 0, 10_000);
        assert_eq!(scenario.testbed.epoch().epoch, epoch);
        scenario.assert_safe();
        assert_no_error_sent(&scenario);
    });
}

/// Puts `target`'s disks back on every host to before some payments, and waits until the cluster
/// names the cause. Nothing may be signed or broadcast from them.
fn restore(target: fn(Host) -> Target, until_refused: fn(&Scenario)) {
    isolated(|| {
        let restore = |host| Fault {
            at_s: 6.0,
            ..Fault::new(target(host), Action::OldDisk { age_s: 5.0 }, 1.0)
        };
        let faults = Host::ALL.map(restore);
        let scenario = Scenario::start(Setup { faults: faults.into(), ..Setup::with_peers(2) });
        let start = Instant::now();
        scenario.testbed.begin_load(start);
        while start.elapsed() < Duration::from_secs(6) {
            scenario.pay(0, 1, 1_000);
            sleep(Duration::from_millis(100));
        }
        scenario.assert_safe();

        assert!(scenario.testbed.inject(&faults).iter().all(|fault| fault.no_effect.is_none()));
        let restored = Instant::now();
        scenario.send(scenario.payment(0, 1, 1_000));
        until_refused(&scenario);
        sleep(Duration::from_secs(3));

        assert_nothing_signed_since(&scenario, restored);
        assert_no_error_sent(&scenario);
        for channel in &scenario.channels {
            assert!(scenario.chain.spender(channel.funding).unwrap().is_none());
        }
    });
}

/// CLN #6189: a penalty followed a move to another server.
#[test]
fn instances_refuse_a_store_restored_from_an_old_copy() {
    restore(Target::Member, |scenario| {
        wait_for_log(scenario, Service::Store, "may lack committed writes");
        // An operator overrides the store's own refusal.
        for host in Host::ALL {
            let mut command =
                scenario.testbed.command(host, &["store", "override", "--accept-data-loss"]);
            println!("{:?}", command.output());
        }
        wait_for_log(scenario, Service::Node, "restored from an old copy");
    });
}

#[test]
fn a_peers_proof_halts_a_cluster_whose_every_disk_is_old() {
    restore(Target::Host, |scenario| wait_for_log(scenario, Service::Node, "halting the cluster"));
}
