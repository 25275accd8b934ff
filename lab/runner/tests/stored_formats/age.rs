//! Gives a cluster what only a long life leaves on disk, and then makes its disks small again.

use std::path::Path;
use std::time::Duration;

use picket_lab::Scenario;
use picket_peers::{Answer, Outcome, Payment};
use picket_testbed::{Action, Fault, Host, Target};

use crate::first_segment;

/// The first peers, which pay each other in a ring.
const RING: usize = 3;
const DUST_SAT: u64 = 100;

/// Pays until every host has sealed a segment, and the log is trimmed past its saving.
pub fn seal_and_trim(scenario: &Scenario, folder: &Path) {
    while !Host::ALL.into_iter().all(|host| first_segment(folder, host).exists()) {
        pay_round(scenario, 2_000, Answer::Settle, Outcome::Settled);
    }
    std::thread::sleep(Duration::from_secs(3));
    let saved = scenario.log_keys().end;
    // Failed dust lengthens the log and adds no history, so the checkpoint stays small.
    while scenario.log_keys().start <= saved {
        pay_round(scenario, DUST_SAT, Answer::Fail, Outcome::FailedByReceiver);
    }
}

fn pay_round(scenario: &Scenario, amount_sat: u64, answer: Answer, outcome: Outcome) {
    let send = |from| {
        scenario.send(Payment { answer, ..scenario.payment(from, (from + 1) % RING, amount_sat) })
    };
    let round: Vec<_> = (0..RING).cycle().take(30 * RING).map(send).collect();
    round.into_iter().for_each(|payment| assert_eq!(scenario.outcome(payment), outcome));
}

/// Wipes each member in turn. It returns with a snapshot, and none of the log before it.
pub fn shrink_members(scenario: &Scenario) {
    for host in Host::ALL {
        let wipe = Fault::new(Target::Member(host), Action::WipeDisk, 1.0);
        assert_eq!(scenario.testbed.inject(&[wipe])[0].no_effect, None);
        std::thread::sleep(Duration::from_secs(3));
        scenario.eventually("the member to vote", || {
            let output = scenario.testbed.command(host, &["store", "status"]).output().unwrap();
            output.status.success().then_some(())
        });
    }
}
