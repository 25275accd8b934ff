//! Reaching quiescence on a busy channel, and getting out of it.

use lightning::ln::msgs::{Stfu, TxAbort};
use picket_channel::{Closure, Msat, Refusal, Violation, encode};

use super::pair::{Pair, SHARE, SIDES};
use super::{ABORT, INIT, SIGNATURES, STFU};
use crate::peer::{ADD, FULFILL, SIGNED, kind};

const AMOUNT: Msat = Msat(1_000_000);

impl Pair {
    /// For how many seconds `side` waits before it wants a new connection.
    fn patience(&mut self, side: usize) -> Option<usize> {
        (1..1_000)
            .find(|_| self.with(side, |channel, env, effects| channel.age_pause(env, effects)))
    }

    fn stfu(&self, initiator: bool) -> Vec<u8> {
        encode(&Stfu { channel_id: self.channel(0).id().into(), initiator })
    }

    fn sent(&mut self, side: usize) -> Vec<u16> {
        self.work(side);
        self.end(side).outbox.iter().map(|it| kind(it)).collect()
    }
}

#[test]
fn a_channel_that_is_never_idle_still_becomes_quiescent() {
    for side in SIDES {
        let mut pair = Pair::new();
        for round in 0..80 {
            if round == 20 {
                pair.order(side, 100_000, 1_000).unwrap();
                assert_eq!(pair.offer(side, AMOUNT), Err(Refusal::Busy));
            }
            if round % 10 == 0 {
                assert!(!pair.with(side, |channel, env, effects| channel.age_pause(env, effects)));
            }
            for side in SIDES {
                _ = pair.offer(side, AMOUNT);
                pair.settle(side);
                pair.work(side);
                pair.deliver(side);
            }
        }
        assert!(pair.channel(side).candidates()[0].signed().is_some());
        pair.assert_works();
    }
}

#[test]
fn we_ask_while_an_update_of_the_peers_is_under_way_only_after_two_seconds() {
    let mut pair = Pair::new();
    pair.offer(1, AMOUNT).unwrap();
    while pair.deliver(1) {}
    pair.order(0, 100_000, 1_000).unwrap();
    for _ in 0..2 {
        assert!(!pair.sent(0).contains(&STFU));
        pair.with(0, |channel, env, effects| channel.age_pause(env, effects));
    }
    assert!(pair.sent(0).contains(&STFU));
}

#[test]
fn a_peer_that_has_hung_up_on_our_request_is_not_asked_at_once_on_the_next_connection() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, 1_000).unwrap();
    assert_eq!(pair.sent(0), [STFU]);
    pair.end(0).outbox.clear();
    pair.with(0, |channel, _, effects| channel.splice_warned("updates are pending", effects));
    for side in SIDES {
        pair.with(side, |channel, env, effects| channel.connected(env, effects));
    }
    for _ in 0..2 {
        pair.run();
        assert!(pair.channel(0).candidates().is_empty());
        pair.with(0, |channel, env, effects| channel.age_pause(env, effects));
    }
    pair.run();
    assert!(pair.channel(0).candidates()[0].may_confirm());
}

#[test]
fn when_both_ask_at_once_the_funder_goes_first() {
    let mut pair = Pair::new();
    SIDES.into_iter().for_each(|side| pair.order(side, 100_000, 1_000).unwrap());
    assert_eq!(SIDES.map(|side| pair.sent(side)), [[STFU]; 2]);
    pair.assert_works();
    assert_eq!(pair.channel(0).candidates()[0].ours.change.to_sat(), 100_000);
    assert_eq!((pair.failures(0), pair.failures(1)), (vec![], vec!["another splice came first"]));
}

#[test]
fn a_peer_that_stalls_on_each_connection_cannot_keep_an_outcome_back() {
    let mut pair = Pair::new();
    pair.offer(0, AMOUNT).unwrap();
    pair.run();
    pair.give(1, &pair.stfu(true)).unwrap();
    assert_eq!(pair.sent(1), [STFU]);
    pair.settle(1);
    assert_eq!((pair.sent(1), pair.patience(1)), (vec![STFU], Some(60)));

    pair.reconnect();
    pair.deliver(0);
    pair.deliver(1);
    pair.give(1, &pair.stfu(true)).unwrap();
    assert_eq!(pair.sent(1), [FULFILL, SIGNED]);
}

#[test]
fn a_channel_with_no_htlcs_waits_longer_and_one_that_is_not_paused_for_ever() {
    let mut pair = Pair::new();
    pair.splice(0, 100_000, 1_000);
    assert_eq!(pair.patience(1), None);
    pair.give(1, &pair.stfu(true)).unwrap();
    assert_eq!(pair.patience(1), Some(600));
}

#[test]
fn a_transaction_that_we_have_not_signed_is_given_up_on_the_third_connection() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, 1_000).unwrap();
    for _ in 0..3 {
        assert_eq!(pair.failures(0), [""; 0]);
        pair.intercept(1, SIGNATURES);
        assert!(pair.patience(0).is_some());
        pair.reconnect();
    }
    assert_eq!(pair.failures(0), ["the transaction was not signed in time"]);
    assert!(pair.channel(0).candidates().is_empty() && pair.channel(0).ordered_splice().is_none());
}

#[test]
fn a_transaction_that_we_have_signed_is_never_given_up() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, 1_000).unwrap();
    for _ in 0..5 {
        pair.intercept(0, SIGNATURES);
        assert!(pair.patience(1).is_some());
        pair.reconnect();
    }
    pair.intercept(0, SIGNATURES);
    let abort = TxAbort { channel_id: pair.channel(0).id().into(), data: Vec::new() };
    pair.give(1, &encode(&abort)).unwrap();
    assert_eq!(pair.sent(1), [ABORT]);
    assert!(pair.channel(1).candidates()[0].may_confirm());
    pair.assert_safe();
}

#[test]
fn an_order_is_tried_on_three_connections_and_for_six_blocks() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, 1_000).unwrap();
    for _ in 0..3 {
        pair.intercept(0, INIT);
        pair.reconnect();
    }
    pair.assert_works();
    pair.order(0, 100_000, 1_000).unwrap();
    pair.hubs[0].take_over(false);
    pair.hubs[0].settings.height.0 += 7;
    assert_eq!(pair.patience(0), None);
    assert_eq!(pair.failures(0), ["the connection ended 3 times", "it took 6 blocks"]);
    pair.reconnect();
    pair.assert_works();
    assert_eq!((pair.balances(), pair.channel(0).is_splicing()), ([SHARE; 2], false));
}

#[test]
fn what_a_quiet_peer_may_not_send_is_refused() {
    let mut source = Pair::new();
    source.offer(0, AMOUNT).unwrap();
    let [add, signed] = [ADD, SIGNED].map(|kind| source.intercept(0, kind));
    let mut source = Pair::new();
    source.order(0, 100_000, 1_000).unwrap();
    let (init, stfu) = (source.intercept(0, INIT), source.stfu(true));
    for messages in [
        vec![&source.stfu(false)],
        vec![&init],
        vec![&add, &stfu],
        vec![&stfu, &stfu],
        vec![&stfu, &add],
        vec![&stfu, &signed],
        vec![&stfu, &init, &init],
        vec![&stfu, &init, &signed],
    ] {
        let (mut pair, (last, before)) = (Pair::new(), messages.split_last().unwrap());
        for message in before {
            pair.give(1, message).unwrap();
            pair.work(1);
        }
        assert!(matches!(pair.give(1, last), Err(Violation::Warn(_))));
    }
}

#[test]
fn a_close_waits_until_the_splice_is_locked() {
    for side in SIDES {
        let mut pair = Pair::new();
        let txid = pair.splice(0, 100_000, 1_000);
        pair.with(side, |channel, env, effects| channel.shutdown(env, effects));
        assert_eq!(pair.sent(side), []);
        SIDES.into_iter().for_each(|side| pair.confirm(side, txid));
        pair.run();
        let Some(Closure::Cooperative(close)) = pair.channel(side).closure() else { panic!() };
        assert_eq!(close.input[0].previous_output.txid, txid);
    }
}
