//! An interceptor may pay out on a question, so a settlement that it gives in time is collected.

use std::sync::mpsc::Receiver;

use picket_channel::*;
use picket_onchain::View;
use picket_router::{Intercepted, Item, Limit, PeerLimits, Record, Ruling};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::doubt::restart_in_doubt;
use crate::fixture::*;
use crate::interceptor::{collected, intercept, rule, seat_tool, settle_all};
use crate::peer_limits::limited;
use crate::take_over_and_reconnect;
use crate::waiting::{limits, payment};

pub fn needing_tool() -> Fixture {
    limited(PeerLimits { needs_interceptor: true, ..PeerLimits::default() })
}

/// It names a channel that does not exist, as a swap service's route hints do.
fn swap() -> Payment {
    Payment { scid: scid(99), ..Payment::new(2) }
}

fn show(node: &mut Fixture, tip: Height, is_fresh: bool) {
    node.turn(PAYER, |shard| shard.set_chain(view(tip, is_fresh)));
}

#[test]
fn each_question_has_its_whole_time_however_late_it_is_asked() {
    let mut node = needing_tool();
    node.pay(swap());
    let [_, last] = [(); 2].map(|()| {
        node.wait(85);
        seat_tool(&mut node)
    });
    node.wait(85);
    assert_eq!((settle_all(&mut node, &last), collected(&node)), (1, 1));
}

#[test]
fn nothing_is_asked_on_a_stale_tip() {
    for (stale_s, asked) in [(60, 1), (95, 0)] {
        let mut node = Fixture::new();
        let questions = seat_tool(&mut node);
        show(&mut node, TIP, false);
        node.pay(swap());
        node.wait(stale_s);
        assert_eq!(questions.try_iter().count(), 0);
        show(&mut node, TIP, true);
        node.wait(1);
        assert_eq!(settle_all(&mut node, &questions), asked);
        assert_eq!((collected(&node), node.peers[PAYER].outcomes.len()), (asked, 1));
        assert_eq!(limits(&node), []);
    }
}

#[test]
fn a_settlement_that_a_stale_tip_held_back_is_collected_while_it_could_be_claimed() {
    for (blocks_left, paid) in [(39, 1), (19, 1), (18, 0)] {
        let mut node = Fixture::new();
        let question = intercept(&mut node, swap());
        show(&mut node, TIP, false);
        rule(&mut node, &question, Ruling::Settle(swap().preimage));
        show(&mut node, Height(question.legs.incoming.1.0 - blocks_left), true);
        node.wait(1);
        assert_eq!((collected(&node), node.peers[PAYER].outcomes.len()), (paid, 1));
    }
}

fn silence_sources(node: &mut Fixture, tip: Height) {
    node.turn(PAYER, |shard| shard.set_chain(View { may_lag_far: false, ..view(tip, false) }));
}

#[test]
fn a_timely_settlement_is_collected_although_every_source_has_fallen_silent_since_the_question() {
    for (parked_s, paid) in [(0, 1), (35, 0)] {
        let mut node = Fixture::new();
        let question = intercept(&mut node, swap());
        silence_sources(&mut node, TIP);
        node.wait(85);
        node.park(parked_s);
        rule(&mut node, &question, Ruling::Settle(swap().preimage));
        assert_eq!(collected(&node), paid);
    }
}

#[test]
fn a_question_that_is_repeated_near_the_expiry_needs_a_fresh_tip_for_its_settlement() {
    for (blocks_left, paid) in [(41, 1), (40, 0)] {
        let mut node = needing_tool();
        let tip = Height(intercept(&mut node, swap()).legs.incoming.1.0 - blocks_left);
        take_over_and_reconnect(&mut node);
        show(&mut node, tip, true);
        let questions = seat_tool(&mut node);
        silence_sources(&mut node, tip);
        assert_eq!((settle_all(&mut node, &questions), collected(&node)), (1, paid));
    }
}

#[test]
#[should_panic(expected = "known bug route-2")]
fn a_settlement_is_collected_although_the_tip_lags_far_from_the_question_to_the_expiry() {
    let mut node = Fixture::new();
    let question = intercept(&mut node, swap());
    show(&mut node, TIP, false);
    rule(&mut node, &question, Ruling::Settle(swap().preimage));
    show(&mut node, question.legs.incoming.1, true);
    node.wait(1);
    assert_eq!(collected(&node), 1, "known bug route-2");
}

#[test]
#[should_panic(expected = "known bug route-2")]
fn a_settlement_is_collected_by_a_successor_that_has_no_chain_until_the_expiry() {
    let mut node = needing_tool();
    let question = intercept(&mut node, swap());
    take_over_and_reconnect(&mut node);
    show(&mut node, TIP, false);
    rule(&mut node, &question, Ruling::Settle(swap().preimage));
    show(&mut node, question.legs.incoming.1, true);
    node.wait(1);
    assert_eq!(collected(&node), 1, "known bug route-2");
}

#[test]
fn a_successor_with_a_stale_tip_keeps_what_the_tool_may_have_settled() {
    for (blocks_left, paid) in [(150, 1), (19, 1), (18, 0)] {
        let mut node = needing_tool();
        let (_, expiry) = intercept(&mut node, swap()).legs.incoming;
        take_over_and_reconnect(&mut node);
        show(&mut node, TIP, false);
        let questions = seat_tool(&mut node);
        node.wait(200);
        show(&mut node, Height(expiry.0 - blocks_left), true);
        node.wait(1);
        assert_eq!((settle_all(&mut node, &questions), collected(&node)), (paid, paid));
        assert_eq!(node.peers[PAYER].outcomes.len(), 1);
    }
}

/// All hosts have crashed, and only the payer is back.
fn asked_again_beside_doubt(payment: Payment) -> (Fixture, Intercepted) {
    let mut node = needing_tool();
    intercept(&mut node, payment);
    restart_in_doubt(&mut node);
    let questions = seat_tool(&mut node);
    node.wait(100);
    assert_eq!(questions.try_iter().count(), 0, "the HTLC itself is in doubt");
    node.connect(PAYER);
    node.wait(2);
    (node, questions.try_recv().expect("the tool is asked again"))
}

#[test]
fn an_absent_peers_channel_in_doubt_holds_no_settlement_back() {
    for payment in [swap(), Payment::new(2)] {
        let (mut node, question) = asked_again_beside_doubt(payment);
        rule(&mut node, &question, Ruling::Settle(payment.preimage));
        assert_eq!(collected(&node), 1);
    }
}

#[test]
fn it_holds_back_every_other_ruling_and_the_lack_of_one() {
    let fail = Ruling::Fail(FailureCode::TemporaryChannelFailure.into());
    for (ruling, paid) in [(Some(fail), 0), (Some(Ruling::Resume), 1), (None, 0)] {
        let (mut node, question) = asked_again_beside_doubt(Payment::new(2));
        ruling.into_iter().for_each(|ruling| rule(&mut node, &question, ruling));
        node.wait(200);
        assert_eq!(node.peers[PAYER].outcomes, []);
        node.connect(RECEIVER);
        node.wait(95);
        assert_eq!((collected(&node), node.peers[PAYER].outcomes.len()), (paid, 1));
    }
}

#[test]
fn after_a_close_a_successor_asks_again_only_if_the_htlc_has_an_output() {
    for (payment, asked) in [(swap(), 1), (payment(1, 300), 0)] {
        let mut node = needing_tool();
        intercept(&mut node, payment);
        let close = node.close_by_peer(PAYER);
        node.mine(&close, TIP);
        node.take_over();
        let questions = seat_tool(&mut node);
        node.wait(200);
        assert_eq!(questions.try_iter().count(), 0);
        node.mine(&close, TIP);
        assert_eq!(settle_all(&mut node, &questions), asked);
        let paid = node.channel(PAYER).incoming().filter(|it| it.preimage().is_some());
        assert_eq!(paid.count(), asked);
    }
}

/// The tool was asked about ten HTLCs of 300 sat, and a successor has room for so much dust.
/// A log of 0.7.0 has no questions.
fn taken_over_with_room_for(dust_sat: u64, is_logged: bool) -> (Fixture, Receiver<Intercepted>) {
    let mut node = needing_tool();
    take_over_and_reconnect(&mut node);
    let questions = seat_tool(&mut node);
    (0..10).for_each(|half| node.pay(payment(half, 300)));
    node.wait(2);
    for bytes in node.log.iter_mut().filter(|_| !is_logged) {
        let (mut record, items) = (Record::default(), Record::decode(bytes).unwrap());
        items.iter().filter(|it| !matches!(it, Item::Asked(..))).for_each(|it| record.push(it));
        *bytes = record.bytes().into();
    }
    node.reconfigure(|it| it.limits.max_dust_sat = Some(2 * dust_sat));
    take_over_and_reconnect(&mut node);
    node.wait(30);
    (node, questions)
}

#[test]
fn a_successor_with_less_room_asks_again_as_room_comes_free() {
    let (mut node, _) = taken_over_with_room_for(1_000, false);
    let questions = seat_tool(&mut node);
    assert_eq!((settle_all(&mut node, &questions), collected(&node)), (10, 10));
}

#[test]
fn a_successor_with_no_room_takes_the_settlement_of_an_earlier_question() {
    let (mut node, earlier) = taken_over_with_room_for(100, false);
    assert_eq!(seat_tool(&mut node).try_iter().count(), 0);
    assert_eq!((settle_all(&mut node, &earlier), collected(&node)), (10, 10));
}

#[test]
fn without_one_it_fails_the_forward_after_the_longest_wait() {
    let (mut node, _) = taken_over_with_room_for(100, false);
    node.wait(65);
    assert_eq!(limits(&node), [Limit::IncomingDust; 10]);
}

#[test]
fn a_successor_with_no_room_repeats_an_earlier_question() {
    let (mut node, _) = taken_over_with_room_for(100, true);
    assert_eq!(seat_tool(&mut node).try_iter().count(), 10);
    node.checkpoint();
    take_over_and_reconnect(&mut node);
    let questions = seat_tool(&mut node);
    assert_eq!((settle_all(&mut node, &questions), collected(&node)), (10, 10));
}

#[test]
fn takeovers_let_no_more_past_the_limits_than_was_asked_about() {
    let (mut node, _) = taken_over_with_room_for(1_000, true);
    (10..15).for_each(|half| node.pay(payment(half, 300)));
    for _ in 0..3 {
        node.wait(2);
        take_over_and_reconnect(&mut node);
        assert_eq!(seat_tool(&mut node).try_iter().count(), 10);
    }
}

/// The tool takes up to 80 s over each question, and is never away for longer than that.
#[test]
fn a_timely_settlement_is_never_failed_whatever_happens_meanwhile() {
    for seed in 0..150 {
        let (mut node, mut rng) = (needing_tool(), ChaCha8Rng::seed_from_u64(seed));
        let mut open = Some(intercept(&mut node, swap()));
        let (mut questions, mut tip) = (None, TIP);
        for _ in 0..4 {
            match rng.random_range(0..5) {
                0 => tip = tip.plus(rng.random_range(0..30)),
                1 => {
                    node.turn(PAYER, |shard| shard.set_interceptor(None));
                    open = None;
                }
                kind => {
                    if kind == 2 {
                        restart_in_doubt(&mut node)
                    } else {
                        node.take_over()
                    }
                    node.connect(PAYER);
                    open = None;
                }
            }
            show(&mut node, tip, rng.random());
            node.wait(rng.random_range(0..80));
            open.take().inspect(|it| rule(&mut node, it, Ruling::Settle(swap().preimage)));
            open = questions.insert(seat_tool(&mut node)).try_recv().ok();
        }
        show(&mut node, tip, true);
        node.wait(rng.random_range(1..80));
        for question in open.into_iter().chain(questions.iter().flat_map(Receiver::try_iter)) {
            rule(&mut node, &question, Ruling::Settle(swap().preimage));
        }
        assert_eq!(collected(&node), 1, "seed {seed}");
    }
}
