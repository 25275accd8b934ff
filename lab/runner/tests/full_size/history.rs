//! History that has left the store, on disks that are wiped and damaged.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use picket_config::Config;
use picket_lab::{Scenario, Setup};
use picket_peers::{Event, Outcome, Payment, Step};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};
use serde_json::Value;

/// Peers that pay each other in a ring. The cheater comes after them.
const RING: usize = 8;
const CHEATER: usize = RING;
const ROUND: usize = 30 * RING;
const CHEATERS_HTLC_SAT: u64 = 70_000;

/// Settles payments round the ring until `is_enough`, and adds their amounts, which all differ.
fn forward_until(scenario: &Scenario, amounts_msat: &mut Vec<u64>, is_enough: impl Fn() -> bool) {
    while !is_enough() {
        assert!(amounts_msat.len() < 60_000, "history is not sealed, or the log is not trimmed");
        let mut waiting = HashSet::new();
        for from in (0..RING).cycle().take(ROUND) {
            let amount_msat = 2_000_000 + amounts_msat.len() as u64;
            let payment = scenario.payment(from, (from + 1) % RING, 0);
            waiting.insert(scenario.send(Payment { amount_msat, ..payment }));
            amounts_msat.push(amount_msat);
        }
        scenario.wait_for("a round of payments", |seen| {
            if let Event::Payment(id, Step::Ended(outcome)) = seen.event {
                assert_eq!(outcome, Outcome::Settled);
                waiting.remove(&id);
            }
            waiting.is_empty().then_some(())
        });
    }
}

fn first_segment(scenario: &Scenario, host: Host) -> PathBuf {
    let config = Config::load(&scenario.testbed.config_path(host)).unwrap();
    config.node_dir().join("history/0000000001.segment")
}

#[test]
fn a_wiped_host_punishes_the_oldest_state_and_a_damaged_segment_is_repaired() {
    isolated(|| {
        let mut setup = Setup::with_peers(RING + 1);
        setup.peers[..RING].iter_mut().for_each(|peer| peer.keeps_revoked_states = false);
        let scenario = Scenario::start(setup);
        scenario.chain.set_mining(false).unwrap();
        let picket = |host, arguments: &[&str]| {
            scenario.eventually(arguments[0], || {
                let output = scenario.testbed.command(host, arguments).output().unwrap();
                output.status.success().then_some(output.stdout)
            })
        };
        let segment = |host| fs::read(first_segment(&scenario, host)).ok();

        let mut amounts_msat = Vec::new();
        for sat in [CHEATERS_HTLC_SAT, 10_000] {
            scenario.pay(0, CHEATER, sat);
            amounts_msat.push(sat * 1_000);
        }
        let is_sealed = || Host::ALL.iter().all(|&host| segment(host).is_some());
        forward_until(&scenario, &mut amounts_msat, is_sealed);
        // Once the log has been trimmed past this point, only the disks hold the first segment.
        std::thread::sleep(std::time::Duration::from_secs(3));
        let saved = scenario.log_keys().end;
        forward_until(&scenario, &mut amounts_msat, || scenario.log_keys().start > saved);
        scenario.assert_safe();
        println!("{} forwards", amounts_msat.len());

        let [wiped, damaged] = scenario.testbed.active().others();
        let whole = segment(damaged).unwrap();
        let mut flipped = whole.clone();
        flipped[100] ^= 1;
        fs::write(first_segment(&scenario, damaged), flipped).unwrap();
        let wipe = Fault::new(Target::Host(wiped), Action::WipeDisk, 1.0);
        assert_eq!(scenario.testbed.inject(&[wipe])[0].no_effect, None);
        let fetches = |host| {
            scenario.eventually("the segment to be fetched", || {
                let said = scenario.testbed.log(host, Service::Node).contains("damaged; fetching");
                (said && segment(host)? == whole).then_some(())
            });
        };
        fetches(wiped);
        picket(wiped, &["store", "status"]);
        scenario.hand_over_to(wiped);
        scenario.assert_punished(CHEATER, CHEATERS_HTLC_SAT, || {});

        scenario.testbed.restart(damaged, Service::Node, None).unwrap();
        fetches(damaged);

        let ledger = picket(wiped, &["forwards", "--json"]);
        let ledger: Vec<Value> = serde_json::from_slice(&ledger).unwrap();
        let mut listed: Vec<_> =
            ledger.iter().map(|row| row["amount_msat"].as_u64().unwrap()).collect();
        listed.sort_unstable();
        amounts_msat.sort_unstable();
        assert!(listed == amounts_msat, "{} forwards for {}", listed.len(), amounts_msat.len());
        scenario.assert_nothing_stale();
    });
}
