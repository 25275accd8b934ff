//! Forwarding between two channels, with takeovers, absent peers and bad offers.

mod accountable;
mod announcing;
mod attribution;
mod backlog;
mod blinded;
mod bolts;
mod books;
mod ceiling;
mod deadlines;
mod doubt;
mod endings;
mod exposure;
mod features;
mod fixture;
mod fuzz;
mod holding;
mod hostile;
mod implementations;
mod inbound_fees;
mod interceptor;
mod keysend;
mod known_bugs;
mod lost_rulings;
mod moving;
mod news;
mod old_stores;
mod onion_messages;
mod open_attacks;
mod own;
mod peer_limits;
mod proposals;
mod quarrels;
mod queries;
mod relaying;
mod reorganised;
mod required_tools;
mod resuming;
mod room;
mod settlements;
mod siblings;
mod simple_close;
mod spending;
mod splicing;
mod standing_by;
mod streams;
mod unanswered;
mod unclaimable;
mod untold;
mod uptime;
mod waiting;
mod zero_conf;

use fixture::*;
use picket_channel::{ChannelKey, FailureCode, Height, Msat, Outcome, ShortChannelId};
use picket_onchain::Finding;
use picket_router::{Policy, Shard};

fn take_over_and_reconnect(node: &mut Fixture) {
    node.take_over();
    node.connect(PAYER);
    node.connect(RECEIVER);
}

/// Starts one payment that will settle and one that will fail, and takes up to `steps` steps.
/// `None` once that is enough to finish them.
fn two_payments_after(steps: usize) -> Option<Fixture> {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    node.pay(Payment::new(3));
    (0..steps).all(|_| node.step()).then_some(node)
}

fn assert_each_ended_once(node: &Fixture) {
    let [paid, failed] = [2, 3].map(Payment::new);
    assert_eq!(node.peers[RECEIVER].received, [paid.preimage.hash(), failed.preimage.hash()]);
    let outcomes = &node.peers[PAYER].outcomes;
    assert_eq!(outcomes.len(), 2);
    assert!(outcomes.contains(&Outcome::Fulfilled(paid.preimage)));
    assert_eq!(node.refusals(), []);
    let half = Msat::from(CAPACITY / 2);
    assert_eq!(node.channel(PAYER).balances().local, half + paid.amount + paid.fee);
    assert_eq!(node.channel(RECEIVER).balances().local, half - paid.amount);
    for peer in [PAYER, RECEIVER] {
        assert_eq!(node.channel(peer).balances().pending, Msat::ZERO);
    }
}

#[test]
fn a_takeover_after_any_step_finishes_each_payment_once() {
    let mut tried = 0;
    for mut node in (0..).map_while(two_payments_after) {
        take_over_and_reconnect(&mut node);
        node.settle();
        assert_each_ended_once(&node);
        let fees: Vec<_> = node.ledger().iter().map(|line| line.fee_msat).collect();
        assert_eq!(fees, [Payment::new(2).fee.0]);
        tried += 1;
    }
    assert!(tried > 30, "only {tried} steps");
}

#[test]
fn no_payment_waits_for_mail_that_can_wait() {
    let mut node = two_payments_after(0).unwrap();
    assert_eq!(node.settle_without_waiting_mail(), 2);
    assert_each_ended_once(&node);
    take_over_and_reconnect(&mut node);
    node.settle();
    assert_each_ended_once(&node);
}

#[test]
fn a_log_trimmed_to_a_checkpoint_that_overlaps_payments_loses_nothing() {
    for gap in [0, 1, 3, 7] {
        for mut node in (0..).map_while(two_payments_after) {
            node.log.clear();
            for shard in [RECEIVER, PAYER] {
                (0..gap).for_each(|_| _ = node.step());
                node.turn(shard, |shard| {
                    shard.begin_checkpoint();
                    while shard.continue_checkpoint(1) > 0 {}
                });
            }
            take_over_and_reconnect(&mut node);
            node.settle();
            assert_each_ended_once(&node);
        }
    }
}

#[test]
fn a_rest_ends_each_payment_once_whether_time_or_a_takeover_ends_it() {
    // Only hundreds of pending HTLCs make a channel rest.
    let _lifted = lift_limits();
    for takes_over in [false, true] {
        let (mut node, mut sent) = (Fixture::new(), 0);
        // No time passes, so the channels use up their allowance.
        while node.peers[PAYER].outcomes.len() == sent {
            assert!(sent < 1_000, "no channel rested");
            (1..=60).for_each(|half| node.pay(Payment::new(2 * half - 1)));
            sent += 60;
            node.settle();
        }
        if takes_over {
            take_over_and_reconnect(&mut node);
        }
        node.wait(5);
        assert_eq!(node.peers[RECEIVER].received.len(), sent);
        assert_eq!((node.peers[PAYER].outcomes.len(), node.refusals()), (sent, vec![]));
    }
}

#[test]
fn after_a_takeover_a_payment_waits_for_its_peer() {
    let mut node = Fixture::new();
    node.take_over();
    node.connect(PAYER);
    node.pay(Payment::new(2));
    node.wait(89);
    assert_eq!(node.peers[PAYER].outcomes, []);
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(Payment::new(2).preimage)]);
}

#[test]
fn a_peer_that_left_long_ago_is_not_waited_for_even_after_a_takeover() {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.wait(16);
    node.take_over();
    node.connect(PAYER);
    node.pay(Payment::new(2));
    node.wait(4);
    assert_eq!(node.refusals(), [FailureCode::ChannelDisabled]);
    assert_eq!(node.peers[PAYER].outcomes.len(), 1);
}

#[test]
fn a_waiting_payment_is_not_offered_on_once_its_incoming_channel_has_closed() {
    let closes: [fn(&mut Shard, ChannelKey); 2] = [
        |shard, key| shard.force_close(key, "the operator closed the channel"),
        |shard, key| shard.handle_finding(key, Finding::Spent),
    ];
    for (close, takes_over) in closes.into_iter().flat_map(|close| [(close, false), (close, true)])
    {
        let mut node = Fixture::new();
        node.hang_up(RECEIVER);
        node.pay(Payment { amount: Msat(131_000), ..Payment::new(2) });
        node.settle();
        assert_eq!(node.shards[RECEIVER].waiting_forwards(), 1);
        node.hang_up(PAYER);
        let key = node.key(PAYER);
        node.turn(PAYER, |shard| close(shard, key));
        if takes_over {
            node.take_over();
        }
        node.connect(RECEIVER);
        node.settle();
        assert_eq!(node.peers[RECEIVER].received, []);
        assert_eq!(node.refusals(), [FailureCode::PermanentChannelFailure]);
    }
}

#[test]
fn forwards_wait_while_the_chain_is_out_of_sight() {
    let mut node = Fixture::new();
    node.turn(RECEIVER, |shard| shard.set_chain(view(TIP, false)));
    node.pay(Payment::new(2));
    node.wait(5);
    assert_eq!(node.peers[RECEIVER].received, []);
    node.turn(RECEIVER, |shard| shard.set_chain(view(TIP, true)));
    node.settle();
    assert_eq!(node.peers[RECEIVER].received.len(), 1);
}

#[test]
fn an_offer_that_misses_the_policy_is_failed_with_the_reason() {
    let good = Payment::new(2);
    let short_fee = good.fee - Msat(1);
    let cases = [
        (Payment { fee: short_fee, ..good }, FailureCode::FeeInsufficient(good.amount + short_fee)),
        (Payment { delta: 79, ..good }, FailureCode::IncorrectCltvExpiry(Height(1100))),
        (Payment { final_blocks: 3, ..good }, FailureCode::ExpiryTooSoon),
        (Payment { final_blocks: 1937, ..good }, FailureCode::ExpiryTooFar),
        (Payment { scid: ShortChannelId(7), ..good }, FailureCode::UnknownNextPeer),
    ];
    for (payment, code) in cases {
        let mut node = Fixture::new();
        node.pay(payment);
        node.settle();
        assert_eq!((node.refusals(), node.peers[RECEIVER].received.len()), (vec![code], 0));
        assert_eq!(node.peers[PAYER].outcomes.len(), 1);
    }
}

/// LDK shuns a node that answers `expiry_too_far`, and keeps within BOLT 4's limit, not ours.
#[test]
fn an_expiry_past_only_the_operators_limit_is_a_failure_of_the_channel() {
    let mut node = Fixture::configured(|settings| settings.max_expiry = 500);
    for (number, final_blocks) in [(2, 420), (4, 421), (6, 1936), (8, 1937)] {
        node.pay(Payment { final_blocks, ..Payment::new(number) });
        node.settle();
    }
    use FailureCode::{ExpiryTooFar, TemporaryChannelFailure};
    assert_eq!(node.refusals(), [TemporaryChannelFailure, TemporaryChannelFailure, ExpiryTooFar]);
    assert_eq!(waiting::ends(&node), (1, vec![picket_history::Reason::BadExpiry; 3]));
}

#[test]
fn an_old_policy_is_honoured_for_ten_minutes() {
    let mut node = Fixture::new();
    let key = node.key(RECEIVER);
    let raise = |shard: &mut Shard| {
        shard.set_terms(picket_router::PolicyChange::new(
            key,
            Some(Policy { rate_ppm: 500, ..POLICY }),
            None,
        ))
    };
    node.turn(RECEIVER, raise);
    take_over_and_reconnect(&mut node);
    node.pay(Payment::new(2));
    node.wait(601);
    assert_eq!(node.refusals(), []);
    node.pay(Payment::new(4));
    node.settle();
    assert!(matches!(node.refusals()[..], [FailureCode::FeeInsufficient(_)]));
}

#[test]
fn each_old_policy_has_its_own_ten_minutes_however_soon_the_next_change_comes() {
    let mut node = Fixture::new();
    let key = node.key(RECEIVER);
    for base_msat in [2_000, 3_000, 4_000] {
        let policy = Policy { base_msat, ..POLICY };
        node.turn(RECEIVER, |shard| {
            shard.set_terms(picket_router::PolicyChange::new(key, Some(policy), None))
        });
        node.wait(100);
    }
    take_over_and_reconnect(&mut node);
    node.pay(Payment::new(2));
    node.wait(301);
    node.pay(Payment { fee: Payment::new(4).fee + Msat(1_000), ..Payment::new(4) });
    node.pay(Payment::new(6));
    node.wait(1);
    assert_eq!(node.ledger().len(), 2);
    assert!(matches!(node.refusals()[..], [FailureCode::FeeInsufficient(_)]));
}

#[test]
fn each_old_policy_outlasts_a_start_from_a_checkpoint() {
    let mut node = Fixture::new();
    let key = node.key(RECEIVER);
    for base_msat in [2_000, 3_000, 4_000] {
        let policy = Policy { base_msat, ..POLICY };
        node.turn(RECEIVER, |shard| {
            shard.set_terms(picket_router::PolicyChange::new(key, Some(policy), None))
        });
        node.wait(100);
    }
    // The first policy ends at 600 s, the second at 700 s and the third at 800 s.
    for (half, (seconds, extra_msat, is_paid)) in (1..).zip([
        (0, 0, true),
        (301, 0, false),
        (0, 1_000, true),
        (100, 1_000, false),
        (0, 2_000, true),
        (100, 2_000, false),
        (0, 3_000, true),
    ]) {
        node.wait(seconds);
        exposure::checkpoint(&mut node);
        take_over_and_reconnect(&mut node);
        let payment = Payment::new(2 * half);
        node.pay(Payment { fee: payment.fee + Msat(extra_msat), ..payment });
        node.wait(1);
        let outcome = &node.peers[PAYER].outcomes[usize::from(half) - 1];
        assert_eq!(matches!(outcome, Outcome::Fulfilled(_)), is_paid, "payment {half}");
    }
}

#[test]
fn an_unknown_odd_message_is_ignored_and_an_even_one_ends_only_its_connection() {
    let mut node = Fixture::new();
    node.send_raw(PAYER, vec![0x7f, 0x01]);
    node.settle();
    assert!(node.is_connected(PAYER));
    node.send_raw(PAYER, vec![0x7f, 0x02]);
    node.settle();
    assert!(!node.is_connected(PAYER) && !node.channel(PAYER).is_closed());
    assert!(node.channel(RECEIVER).is_live());
}

also_with_lifted_limits!(
    a_takeover_after_any_step_finishes_each_payment_once,
    no_payment_waits_for_mail_that_can_wait,
    a_log_trimmed_to_a_checkpoint_that_overlaps_payments_loses_nothing,
    after_a_takeover_a_payment_waits_for_its_peer,
    a_peer_that_left_long_ago_is_not_waited_for_even_after_a_takeover,
    a_waiting_payment_is_not_offered_on_once_its_incoming_channel_has_closed,
    an_old_policy_is_honoured_for_ten_minutes,
    each_old_policy_has_its_own_ten_minutes_however_soon_the_next_change_comes,
    each_old_policy_outlasts_a_start_from_a_checkpoint,
);
