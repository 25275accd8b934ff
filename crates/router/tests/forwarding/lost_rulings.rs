//! A tool rules, and the store is put back to each record since. Then one side closes either channel,
//! and the chain passes every expiry.

use picket_channel::{FailureCode, Outcome, Preimage};
use picket_router::Ruling;

use crate::fixture::*;
use crate::interceptor::{intercept, rule, seat_tool};
use crate::old_stores::at_each_step_and_record;
use crate::settlements::needing_tool;

const PREIMAGE: Preimage = Preimage([2; 32]);
const CLOSERS: [fn(&Fixture, usize) -> Close; 2] = [Fixture::close_by_peer, Fixture::close_by_node];

fn payment() -> Payment {
    Payment { final_blocks: 500, ..Payment::new(2) }
}

fn rulings() -> [Ruling; 3] {
    [
        Ruling::Settle(PREIMAGE),
        Ruling::Resume,
        Ruling::Fail(FailureCode::TemporaryChannelFailure.into()),
    ]
}

/// The ruling is in the shard's memory, and no turn has acted on it.
fn ruled(ruling: &Ruling) -> Fixture {
    let mut node = needing_tool();
    node.peers[RECEIVER].holds = true;
    let source = intercept(&mut node, payment()).source;
    node.shards[PAYER].rule(source, ruling.clone());
    // A message of an unknown odd type, which only brings a turn.
    node.send_raw(PAYER, vec![0xff, 0xff]);
    node
}

#[test]
fn whatever_the_tool_rules_next_no_forward_is_failed_that_a_lost_ruling_let_the_receiver_claim() {
    for (again, close_by) in rulings().iter().flat_map(|it| CLOSERS.map(|by| (it, by))) {
        at_each_step_and_record(
            || ruled(&Ruling::Resume),
            |mut node, records| {
                let mut close = close_by(&node, RECEIVER);
                node.put_back(records);
                node.connect(PAYER);
                let (questions, mut is_claimed) = (seat_tool(&mut node), false);
                for blocks in [0, 5, 300, 499, 540, 562, 577, 3_000] {
                    is_claimed |=
                        blocks == 499 && close.claim(payment().amount, PREIMAGE, TIP.plus(499));
                    node.mine(&close, TIP.plus(blocks));
                    if let Ok(question) = questions.try_recv() {
                        rule(&mut node, &question, again.clone());
                        if matches!(again, Ruling::Settle(_)) {
                            return assert_eq!(
                                node.peers[PAYER].outcomes,
                                [Outcome::Fulfilled(PREIMAGE)]
                            );
                        }
                    }
                    node.wait(11);
                }
                let [outcome] = &node.peers[PAYER].outcomes[..] else { panic!("not one outcome") };
                assert_eq!(*outcome == Outcome::Fulfilled(PREIMAGE), is_claimed);
            },
        );
    }
}

#[test]
fn the_tool_is_asked_again_only_about_what_a_close_of_the_incoming_channel_lets_the_node_claim() {
    let asked = std::cell::Cell::new([0; 2]);
    for (lost, close_by) in rulings().iter().flat_map(|it| CLOSERS.map(|by| (it, by))) {
        at_each_step_and_record(
            || ruled(lost),
            |mut node, records| {
                let mut close = close_by(&node, PAYER);
                node.put_back(records);
                let questions = seat_tool(&mut node);
                node.mine(&close, TIP);
                let question = questions.try_recv().ok();
                asked.update(|mut counts| {
                    counts[usize::from(question.is_some())] += 1;
                    counts
                });
                if let Some(question) = question {
                    assert!(close.claim(question.legs.incoming.0, PREIMAGE, TIP));
                    rule(&mut node, &question, Ruling::Settle(PREIMAGE));
                    assert_eq!(
                        node.channel(PAYER).incoming().next().unwrap().preimage(),
                        Some(PREIMAGE)
                    );
                }
                [5, 562, 3_000].into_iter().for_each(|blocks| node.mine(&close, TIP.plus(blocks)));
                assert!(questions.try_recv().is_err());
            },
        );
    }
    assert!(!asked.get().contains(&0));
}
