//! A store so full that the node reads no peer still takes what the chain needs.

use std::thread::sleep;
use std::time::Duration;

use picket_peers::{Answer, ChannelIndex, Cheat, Event, Outcome, Payment, Presence, Step};

use crate::small_store::{delete_junk, fill_to, shrink};
use crate::stage::{DELTA, Stage, output, with_fee, with_peers};

fn fill(stage: &Stage) {
    fill_to(stage, (16 << 10) - 256);
    stage.eventually("the store to turn a record down", || {
        stage.mine(1);
        sleep(Duration::from_millis(300));
        stage.try_picket(&["status"]).err().filter(|text| text.contains("store is full"))
    });
}

/// Expected to fail. A panic does not leave the namespaces, so the failure is asserted.
#[test]
fn a_full_store_lists_its_channels() {
    with_peers(2, |stage| {
        shrink(stage);
        fill(stage);
        // Past the second for which the API keeps a view.
        sleep(Duration::from_secs(1));
        let failure = stage.try_picket(&["channels"]).expect_err("known bug quota 6 is fixed");
        assert!(failure.contains("nothing committed in time"), "{failure}");
    });
}

#[test]
fn a_full_store_stops_no_penalty_no_close_and_no_claim_with_a_preimage() {
    with_peers(6, |stage| {
        shrink(stage);
        (0..2).for_each(|_| stage.pay(0, 2, 10_000));
        let payment = stage.hold_for(0, 1, 50_000, 60, Answer::Settle);
        fill(stage);

        stage.try_picket(&["close", "--force", &stage.funding(4).to_string()]).unwrap();
        stage.await_spend(stage.funding(4));

        let channel = ChannelIndex(2);
        let cheat = Cheat { channel, states_back: 1, with_htlcs: false, second_stage: false };
        stage.swarm.cheat(cheat).unwrap();
        stage.eventually("the penalty", || {
            stage.mine(1);
            sleep(Duration::from_millis(500));
            stage.swarm.channels()[2].cheat.as_ref()?.is_punished().then_some(())
        });

        // The receiver's answer is not read, so it claims on chain. The payer has left.
        stage.set_presence(0, Presence::Offline);
        stage.swarm.release(payment.id);
        stage.wait_for_step(payment.id, Step::Answered { settled: true });
        stage.peer_closes(1);
        let commitment = stage.await_spend(stage.funding(1));
        stage.mine(1);
        stage.await_spend(output(&commitment, 50_000));
        stage.mine_to(payment.expiry + DELTA - 17);
        let commitment = stage.eventually("the close for the preimage's sake", || {
            stage.mine(1);
            sleep(Duration::from_millis(500));
            Some(stage.spender(stage.funding(0))?.tx)
        });
        stage.mine(1);
        stage.await_spend(output(&commitment, with_fee(50_000)));
        stage.mine(1);
        assert_eq!(stage.outcome(payment.id), Outcome::Settled);
        assert!(stage.height() < payment.expiry + DELTA);

        delete_junk(stage);
        stage.wait_for_log("store has room again");
        stage.pay(3, 5, 10_000);
    });
}

#[test]
fn bursts_of_held_payments_leave_a_small_store_room_to_settle_them() {
    const PEERS: usize = 40;
    const BURST: usize = 7_000;
    with_peers(PEERS, |stage| {
        shrink(stage);
        // The active learns of the quota from a member that has just started.
        sleep(Duration::from_secs(3));
        for bursts in 1..=2 {
            let held = |n: usize| Payment {
                hold: Duration::from_secs(8),
                ..stage.payment(n % PEERS, (n + 1) % PEERS, 2_000)
            };
            (0..BURST).for_each(|n| _ = stage.send(held(n)));
            stage.eventually("every payment to end", || {
                sleep(Duration::from_millis(500));
                let events = stage.history().into_iter().map(|seen| seen.event);
                let ended = events.filter(|it| matches!(it, Event::Payment(_, Step::Ended(_))));
                (ended.count() == bursts * BURST).then_some(())
            });
            stage.eventually("the node to take payments", || stage.try_picket(&["status"]).ok());
        }
    });
}
