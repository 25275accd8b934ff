//! Force closes by either side, and cooperative ones.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread::{scope, sleep};
use std::time::Duration;

use bitcoin::{FeeRate, OutPoint};
use picket_peers::{
    Answer, ChannelIndex, ClosureKind, Direction, Event, Message, Outcome, Payment, PeerIndex,
    Presence, Verdict,
};
use picket_simchain::{Fees, Sender};

use crate::books::ANCHOR;
use crate::stage::{DELTA, Held, SHARE, Stage, output, with_fee, with_peers};

/// Channel 1 closes with four HTLCs: in each direction, one is claimed and one times out. The
/// channels on their other sides stay open (CLN #4649, lnd #7683).
fn close_with_every_kind_of_htlc(stage: &Stage, close: impl FnOnce()) {
    let paid = stage.hold_for(0, 1, 10_000, 200, Answer::Settle);
    let unpaid = stage.hold_for(0, 1, 20_000, 60, Answer::Fail);
    let earned = stage.hold_for(1, 2, 40_000, 200, Answer::Settle);
    let refused = stage.hold_for(1, 2, 80_000, 60, Answer::Fail);
    close();
    let [commitment] = stage.confirm([stage.funding(1)]);

    [paid, earned, refused].iter().for_each(|payment| stage.swarm.release(payment.id));
    stage.confirm([10_000, with_fee(40_000)].map(|sat| output(&commitment, sat)));
    assert_eq!(stage.outcome(paid.id), Outcome::Settled);
    assert_eq!(stage.outcome(earned.id), Outcome::Settled);

    stage.mine_to(unpaid.expiry);
    stage.confirm([output(&commitment, 20_000)]);
    stage.mine(4);
    stage.pay(0, 2, 10_000);
    assert!(!stage.has_ended(unpaid.id), "the timeout is not final yet");
    stage.mine(1);
    stage.take_over();
    stage.assert_failed_by_node(unpaid);

    stage.mine_to(refused.expiry + DELTA);
    stage.await_spend(output(&commitment, with_fee(80_000)));
    stage.audit(&[(1, SHARE - 10_000 + with_fee(40_000))]);
    assert_eq!(stage.outcome(refused.id), Outcome::FailedOnChain);
    stage.pay(0, 2, 10_000);
}

#[test]
fn the_peers_force_close_settles_every_kind_of_htlc() {
    with_peers(3, |stage| close_with_every_kind_of_htlc(stage, || stage.peer_closes(1)));
}

#[test]
fn our_force_close_settles_every_kind_of_htlc() {
    with_peers(3, |stage| {
        close_with_every_kind_of_htlc(stage, || {
            // Told of the close, the peer would race us with its own commitment.
            stage.set_presence(1, Presence::Offline);
            stage.force_close(1);
        });
    });
}

/// The payer waits 1,000 blocks, long after the rest of the channel has been swept.
#[test]
fn a_forward_caught_by_the_operators_close_fails_on_both_channels_when_it_expires() {
    with_peers(3, |stage| {
        let payment = stage.hold_for(0, 1, 50_000, 1_000, Answer::Fail);
        // The peer is online, so it is told of the close and may race us.
        stage.force_close(1);
        let [commitment] = stage.confirm([stage.funding(1)]);
        stage.swarm.release(payment.id);
        let htlc = output(&commitment, 50_000);
        while stage.height() + 200 < payment.expiry {
            stage.mine(200);
            stage.pay(0, 2, 10_000);
        }
        assert!(!stage.has_ended(payment.id), "the receiver can still claim it");
        assert!(stage.spender(htlc).is_none());

        stage.mine_to(payment.expiry);
        stage.confirm([htlc]);
        stage.mine(5);
        stage.assert_failed_by_node(payment);
        stage.wait_for_rest(0, 0);
        stage.audit(&[(1, SHARE)]);
        assert!(stage.is_open(0));
    });
}

/// Has a peer withhold the first message of this kind and direction, and waits until it has.
pub fn withhold(stage: &Stage, peer: usize, wanted: (Direction, u16), trigger: impl FnOnce()) {
    let (withheld, signal) = mpsc::channel();
    let mut withheld = Some(withheld);
    let script = move |direction, message: &mut Message| match withheld
        .take_if(|_| (direction, message.kind()) == wanted)
    {
        Some(withheld) => withheld.send(()).map_or(Verdict::Pass, |()| Verdict::Withhold),
        None => Verdict::Pass,
    };
    stage.swarm.set_script(PeerIndex(peer), Some(Box::new(script)));
    trigger();
    stage.eventually(&format!("{wanted:?}"), || signal.try_recv().ok());
}

#[test]
fn the_peer_may_use_either_of_its_unrevoked_commitments() {
    const COMMITMENT_SIGNED: u16 = 132;
    const REVOKE_AND_ACK: u16 = 133;
    with_peers(3, |stage| {
        let [older, newer] =
            [(1, Direction::FromNode, COMMITMENT_SIGNED), (2, Direction::ToNode, REVOKE_AND_ACK)]
                .map(|(peer, direction, kind)| {
                    let payment = Payment { expiry_blocks: 60, ..stage.payment(0, peer, 50_000) };
                    withhold(stage, peer, (direction, kind), || stage.swarm.pay(payment));
                    stage.peer_closes(peer);
                    Held { id: payment.id, expiry: stage.height() + 62 }
                });
        let [without, with] = stage.confirm([1, 2].map(|channel| stage.funding(channel)));
        assert_eq!((without.output.len(), with.output.len()), (4, 5));
        stage.mine(5);
        stage.assert_failed_by_node(older);
        assert!(!stage.has_ended(newer.id));
        stage.mine_to(newer.expiry);
        stage.confirm([output(&with, 50_000)]);
        stage.mine(5);
        stage.assert_failed_by_node(newer);
        stage.audit(&[(1, SHARE), (2, SHARE)]);
        assert!(stage.is_open(0));
    });
}

#[test]
fn a_commitment_too_cheap_for_the_mempool_is_paid_for_through_its_anchor() {
    with_peers(2, |stage| {
        let rate = FeeRate::from_sat_per_kwu(40 * 250);
        let usual = stage
            .chain
            .set_fees(Fees { relay_floor: rate, block_floor: rate, estimate: Some(rate) })
            .unwrap();
        stage.set_presence(1, Presence::Offline);
        stage.force_close(1);
        let [commitment] = stage.confirm([stage.funding(1)]);
        let anchors =
            commitment.output.iter().zip(0..).filter(|(output, _)| output.value.to_sat() == ANCHOR);
        let children = anchors
            .filter_map(|(_, vout)| stage.spender(OutPoint::new(commitment.compute_txid(), vout)));
        assert!(children.map(|child| child.fee.to_sat()).max() > Some(10_000));
        stage.chain.set_fees(usual).unwrap();
        stage.audit(&[(1, SHARE)]);
    });
}

/// Each channel loses one message of the close, in one direction, to a takeover.
#[test]
fn a_cooperative_close_survives_a_takeover_at_each_message() {
    const SHUTDOWN: u16 = 38;
    const CLOSING_SIGNED: u16 = 39;
    let cuts = [SHUTDOWN, CLOSING_SIGNED]
        .map(|kind| [(Direction::ToNode, kind), (Direction::FromNode, kind)])
        .concat();
    with_peers(2 * cuts.len() + 2, |stage| {
        let (draining, payer) = (2 * cuts.len(), 2 * cuts.len() + 1);
        let pending = stage.hold_for(payer, draining, 30_000, 500, Answer::Settle);
        let close_by_node =
            |channel| drop(stage.picket(&["close", &stage.funding(channel).to_string()]));
        close_by_node(draining);
        for (index, cut) in cuts.iter().enumerate() {
            withhold(stage, 2 * index, *cut, || close_by_node(2 * index));
            withhold(stage, 2 * index + 1, *cut, || {
                stage.swarm.close(ChannelIndex(2 * index + 1)).unwrap()
            });
        }
        stage.take_over();
        stage.swarm.release(pending.id);
        assert_eq!(stage.outcome(pending.id), Outcome::Settled);

        let closes = stage.confirm::<9>(std::array::from_fn(|channel| stage.funding(channel)));
        assert!(closes.iter().all(|tx| tx.output.len() == 2), "a commitment closed a channel");
        let due: Vec<_> = (0..draining)
            .map(|channel| (channel, SHARE))
            .chain([(draining, SHARE - 30_000)])
            .collect();
        stage.audit(&due);
        assert!(stage.history().iter().all(|seen| !matches!(&seen.event, Event::ChannelClosed(_, closure) if closure.kind == ClosureKind::ByPeer)));
    });
}

/// lnd #2741: a node broadcast an old state and was punished.
#[test]
fn a_force_close_that_races_payments_and_a_takeover_is_never_revoked() {
    with_peers(7, |stage| {
        for channel in 1..7 {
            stage.pay(0, channel, 10_000);
            let funding = stage.funding(channel).to_string();
            scope(|threads| {
                let close = threads.spawn(|| stage.try_picket(&["close", "--force", &funding]));
                let takeover = threads.spawn(|| {
                    sleep(Duration::from_millis(15 * channel as u64));
                    stage.take_over();
                });
                while !(close.is_finished() && takeover.is_finished()) {
                    stage.send(stage.payment(0, channel, 100));
                    sleep(Duration::from_millis(5));
                }
            });
            if stage.is_open(channel) {
                // The command may have died with the instance, before or after its record committed.
                stage.eventually("the close", || {
                    stage
                        .try_picket(&["close", "--force", &funding])
                        .ok()
                        .map(drop)
                        .or(stage.spender(stage.funding(channel)).map(drop))
                });
            }
            stage.await_spend(stage.funding(channel));
        }
        let by_node =
            stage.chain.broadcasts().unwrap().into_iter().filter(|sent| sent.from != Sender::Lab);
        let closed: HashSet<_> = by_node.map(|sent| sent.tx.input[0].previous_output).collect();
        assert!(
            (1..7).any(|channel| closed.contains(&stage.funding(channel))),
            "the node broadcast no commitment"
        );
    });
}

#[test]
fn a_close_is_listed_as_before_once_it_has_moved_to_the_history() {
    with_peers(2, |stage| {
        stage.peer_closes(1);
        stage.audit(&[(1, SHARE)]);
        let listed = stage.rows("channels --closed");
        assert_eq!(listed.len(), 1);
        for _ in 0..2 {
            stage.mine(300);
            stage.take_over();
            assert_eq!(stage.rows("channels --closed"), listed);
        }
    });
}
