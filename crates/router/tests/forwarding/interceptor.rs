//! A tool rules on forwards, and none is held for long whatever becomes of it.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use picket_channel::*;
use picket_onchain::Finding;
use picket_router::{Intercepted, Limit, PeerLimits, Ruling, Shard, Tool};

use crate::fixture::*;
use crate::peer_limits::limited;
use crate::take_over_and_reconnect;
use crate::waiting::{ends, limits, payment};

pub fn seat_tool(node: &mut Fixture) -> Receiver<Intercepted> {
    let (tool, questions) = channel();
    node.turn(PAYER, |shard| shard.set_interceptor(Some(Arc::new(move |it| _ = tool.send(it)))));
    questions
}

pub fn intercept(node: &mut Fixture, payment: Payment) -> Intercepted {
    let questions = seat_tool(node);
    node.pay(payment);
    node.wait(5);
    let [question] = Vec::from_iter(questions.try_iter()).try_into().unwrap();
    assert_eq!((question.hash, node.peers[RECEIVER].received.len()), (payment.preimage.hash(), 0));
    question
}

pub fn rule(node: &mut Fixture, question: &Intercepted, ruling: Ruling) {
    node.turn(PAYER, |shard| shard.rule(question.source, ruling));
    node.settle();
}

#[test]
fn only_the_first_ruling_counts() {
    let fail = || Ruling::Fail(FailureCode::TemporaryChannelFailure.into());
    for (rulings, offered) in [([Ruling::Resume, fail()], 1), ([fail(), Ruling::Resume], 0)] {
        let mut node = Fixture::new();
        node.peers[RECEIVER].holds = true;
        let question = intercept(&mut node, Payment::new(2));
        rulings.into_iter().for_each(|ruling| rule(&mut node, &question, ruling));
        assert_eq!(node.peers[RECEIVER].received.len(), offered);
        assert_eq!(limits(&node), vec![Limit::Interceptor; 1 - offered]);
    }
}

#[test]
fn a_tool_collects_a_forward_to_a_made_up_channel_with_its_preimage_alone() {
    let (mut node, payment) = (Fixture::new(), Payment { scid: scid(99), ..Payment::new(3) });
    let question = intercept(&mut node, payment);
    rule(&mut node, &question, Ruling::Settle(Preimage([1; 32])));
    assert_eq!(node.peers[PAYER].outcomes, []);
    rule(&mut node, &question, Ruling::Settle(payment.preimage));
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(payment.preimage)]);
}

#[test]
fn a_forward_without_a_ruling_fails_by_the_clock_or_well_before_its_expiry() {
    for is_by_height in [false, true] {
        let mut node = Fixture::new();
        let question = intercept(&mut node, Payment::new(2));
        let (tip, seconds) = if is_by_height { (question.fails_at, 1) } else { (TIP, 90) };
        node.turn(PAYER, |shard| shard.set_chain(view(tip, true)));
        node.wait(seconds);
        assert_eq!(limits(&node), [Limit::Interceptor]);
    }
}

#[test]
fn the_next_tool_is_asked_again_and_with_none_the_forward_fails_even_after_a_release() {
    let mut node = Fixture::new();
    intercept(&mut node, Payment::new(2));
    node.turn(PAYER, |shard| shard.set_interceptor(None));
    node.wait(2);
    assert_eq!(seat_tool(&mut node).try_iter().count(), 1);
    node.turn(PAYER, |shard| shard.set_interceptor(None));
    node.turn(PAYER, |shard| shard.release(Tool::Interceptor));
    node.wait(91);
    assert_eq!((limits(&node), node.peers[RECEIVER].received.len()), (vec![Limit::Interceptor], 0));
}

#[test]
fn a_successor_keeps_what_the_tool_was_asked_about_until_it_rules_again() {
    for needs_interceptor in [false, true] {
        let mut node = limited(PeerLimits { needs_interceptor, ..PeerLimits::default() });
        intercept(&mut node, Payment::new(2));
        take_over_and_reconnect(&mut node);
        node.wait(30);
        assert!(node.ledger().is_empty());
        seat_tool(&mut node).try_iter().for_each(|it| rule(&mut node, &it, Ruling::Resume));
        assert_eq!(node.ledger().len(), 1);
    }
}

#[test]
fn a_forward_that_the_tool_has_just_failed_never_goes_on_at_a_successor() {
    let mut node = Fixture::new();
    let source = intercept(&mut node, Payment::new(2)).source;
    node.shards[PAYER].rule(source, Ruling::Fail(FailureCode::TemporaryChannelFailure.into()));
    take_over_and_reconnect(&mut node);
    node.wait(91);
    assert_eq!((limits(&node), node.peers[RECEIVER].received.len()), (vec![Limit::Interceptor], 0));
}

/// As the node passes them on through its shared settings.
pub fn take_over_with_tools(node: &mut Fixture) {
    let tools = node.shards[PAYER].tools();
    node.reconfigure(|it| it.tools_at_takeover = tools);
    take_over_and_reconnect(node);
}

#[test]
fn new_forwards_wait_for_a_missing_tool_until_it_is_back_or_released() {
    for is_back in [true, false] {
        let mut node = Fixture::new();
        seat_tool(&mut node);
        (0..2).for_each(|_| take_over_with_tools(&mut node));
        node.pay(Payment::new(2));
        node.wait(80);
        assert!(node.shards[PAYER].misses(Tool::Interceptor) && node.ledger().is_empty());
        let questions = is_back.then(|| seat_tool(&mut node));
        node.turn(PAYER, |shard| shard.release(Tool::Interceptor));
        node.settle();
        assert_eq!(questions.iter().flat_map(Receiver::try_iter).count(), usize::from(is_back));
        assert_eq!(node.ledger().is_empty(), is_back);
        assert_eq!(node.shards[PAYER].tools().interceptor, is_back);
        assert!(!node.shards[PAYER].misses(Tool::Interceptor));
    }
}

#[test]
fn a_tool_that_was_released_before_the_takeover_holds_nothing_up() {
    let mut node = Fixture::new();
    seat_tool(&mut node);
    node.turn(PAYER, |shard| shard.set_interceptor(None));
    node.turn(PAYER, |shard| shard.release(Tool::Interceptor));
    take_over_with_tools(&mut node);
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(node.ledger().len(), 1);
}

/// Settles each question with its preimage, and says how many there were.
pub fn settle_all(node: &mut Fixture, questions: &Receiver<Intercepted>) -> usize {
    let settle = |it: Intercepted| {
        let preimage = (0..=255).map(|byte| Preimage([byte; 32])).find(|p| p.hash() == it.hash);
        rule(node, &it, Ruling::Settle(preimage.unwrap()));
    };
    questions.try_iter().map(settle).count()
}

pub fn collected(node: &Fixture) -> usize {
    node.peers[PAYER].outcomes.iter().filter(|it| matches!(it, Outcome::Fulfilled(_))).count()
}

#[test]
fn forwards_that_the_tool_holds_count_against_their_peers_limits() {
    let (two, usual) = (NonZero::new(2), PeerLimits::default());
    for most in
        [PeerLimits { max_pending: two, ..usual }, PeerLimits { max_per_minute: two, ..usual }]
    {
        let mut node = limited(most);
        let questions = seat_tool(&mut node);
        for half in 0..5 {
            node.pay(payment(half, 5_000));
            node.wait(1);
        }
        assert_eq!((settle_all(&mut node, &questions), collected(&node)), (2, 2));
    }
}

#[test]
fn the_tool_is_asked_only_about_what_the_channel_has_room_to_collect() {
    let mut node = Fixture::new();
    let questions = seat_tool(&mut node);
    for half in 0..25 {
        node.pay(payment(half, 300));
        node.wait(1);
    }
    node.wait(30);
    assert_eq!((settle_all(&mut node, &questions), collected(&node)), (16, 16));
    assert_eq!(limits(&node), [Limit::IncomingDust; 9]);
}

/// The tool may have paid out on the question by the time of the `trouble`.
fn settled_after(trouble: impl FnOnce(&mut Shard, ChannelKey)) -> Fixture {
    let (mut node, payment) = (Fixture::new(), Payment::new(2));
    let question = intercept(&mut node, payment);
    node.turn(PAYER, |shard| trouble(shard, question.source.channel));
    node.wait(5);
    rule(&mut node, &question, Ruling::Settle(payment.preimage));
    node
}

#[test]
fn a_stop_spares_what_the_tool_was_asked_about() {
    let node = settled_after(|shard, _| {
        shard.reconfigure(|it| Arc::make_mut(&mut it.peer_rules).default.is_stopped = true)
    });
    assert_eq!(collected(&node), 1);
}

#[test]
fn a_payer_cannot_undo_the_tools_settlement_by_closing_first() {
    let node = settled_after(|shard, key| shard.handle_finding(key, Finding::Spent));
    assert!(node.channel(PAYER).incoming().any(|it| it.preimage().is_some()));
}

#[test]
fn a_settlement_outlasts_a_stale_chain() {
    let mut node = settled_after(|shard, _| shard.set_chain(view(TIP, false)));
    node.wait(200);
    assert_eq!(node.peers[PAYER].outcomes, []);
    node.turn(PAYER, |shard| shard.set_chain(view(TIP, true)));
    node.wait(1);
    assert_eq!(collected(&node), 1);
}

#[test]
fn whatever_the_tool_tells_the_payer_the_failure_is_ours() {
    let malformed = Failure::Malformed { code: 0xc005, onion_hash: [0; 32] };
    for failure in [malformed, Failure::Downstream(vec![0; 292])] {
        let mut node = Fixture::new();
        let question = intercept(&mut node, Payment::new(2));
        rule(&mut node, &question, Ruling::Fail(failure));
        assert_eq!(ends(&node), (0, vec![Limit::Interceptor.reason()]));
    }
}

#[test]
fn a_stop_and_a_takeover_spare_what_the_tool_was_asked_about() {
    let mut node = limited(PeerLimits { needs_interceptor: true, ..PeerLimits::default() });
    intercept(&mut node, Payment::new(2));
    node.reconfigure(|it| Arc::make_mut(&mut it.peer_rules).default.is_stopped = true);
    take_over_and_reconnect(&mut node);
    node.pay(Payment::new(4));
    node.wait(5);
    let questions = seat_tool(&mut node);
    assert_eq!((settle_all(&mut node, &questions), collected(&node)), (1, 1));
}

#[test]
fn a_close_and_a_takeover_together_spare_what_the_tool_was_asked_about() {
    let mut node = limited(PeerLimits { needs_interceptor: true, ..PeerLimits::default() });
    let question = intercept(&mut node, Payment::new(2));
    node.turn(PAYER, |shard| shard.handle_finding(question.source.channel, Finding::Spent));
    node.settle();
    node.take_over();
    let _questions = seat_tool(&mut node);
    node.wait(5);
    rule(&mut node, &question, Ruling::Settle(Payment::new(2).preimage));
    let is_collected = node.channel(PAYER).incoming().any(|it| it.preimage().is_some());
    assert!(is_collected);
}
