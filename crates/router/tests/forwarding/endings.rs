//! Payments and channels that go wrong, and must take no healthy channel with them.

use lightning::ln::msgs::{ChannelUpdate, UpdateFee};
use picket_channel::*;
use picket_onchain::Finding;

use crate::exposure::checkpoint;
use crate::fixture::*;
use crate::take_over_and_reconnect;

#[test]
fn an_error_closes_nothing_and_the_channel_gets_a_new_connection() {
    for names_all in [false, true] {
        let mut node = Fixture::new();
        let id = if names_all { ChannelId::ALL } else { node.channel(RECEIVER).id() };
        node.send_raw(RECEIVER, error(id, "internal error"));
        node.settle();
        assert!(!node.channel(RECEIVER).is_closed());
        node.pay(Payment::new(2));
        node.settle();
        assert_eq!(node.refusals(), [FailureCode::ChannelDisabled]);
        node.wait(40);
        assert!(!node.is_connected(RECEIVER));
        node.connect(RECEIVER);
        node.pay(Payment::new(4));
        node.settle();
        assert_eq!(node.ledger().len(), 1);
    }
}

#[test]
fn a_peer_that_has_lost_its_state_gets_its_close_before_or_after_its_error() {
    for is_error_first in [false, true] {
        let mut node = Fixture::new();
        node.hang_up(PAYER);
        node.connect_silently(PAYER);
        let id = node.channel(PAYER).id();
        let key = node.channel(PAYER).peer();
        let blank = [&136u16.to_be_bytes()[..], &id.0, &[0; 48], &key.0].concat();
        let mut messages = [blank, error(id, "unknown channel")];
        messages.rotate_left(is_error_first.into());
        let each = |shard: &mut picket_router::Shard| {
            messages.iter().for_each(|bytes| shard.handle_message(key, bytes));
        };
        node.turn(PAYER, each);
        assert_eq!(node.channel(PAYER).closure(), Some(&Closure::Forced));
    }
}

#[test]
fn a_peer_that_never_reestablishes_is_hung_up_on_ever_more_rarely() {
    let (mut node, mut hang_ups) = (Fixture::new(), Vec::new());
    node.hang_up(RECEIVER);
    for second in 1..=330 {
        if !node.is_connected(RECEIVER) {
            node.connect_silently(RECEIVER);
        }
        node.wait(1);
        hang_ups.extend((!node.is_connected(RECEIVER)).then_some(second));
    }
    assert_eq!(hang_ups, [40, 80, 160, 320]);
    assert!(node.is_connected(PAYER) && !node.channel(RECEIVER).is_closed());
}

#[test]
fn a_refusal_by_policy_carries_our_update_under_the_name_that_the_payer_used() {
    let mut node = Fixture::new();
    for scid in [scid(RECEIVER), node.channel(RECEIVER).alias()] {
        node.pay(Payment { scid, fee: Msat(1), ..Payment::new(2) });
        node.settle();
        let message = node.last_failure();
        // The code and the incoming amount, then the update's length and type.
        assert_eq!((&message[..2], &message[10..14]), (&[0x10, 12][..], &[0, 150, 1, 2][..]));
        let ChannelUpdate { contents, signature } = read(&message[14..]).unwrap();
        assert_eq!((contents.short_channel_id, contents.fee_base_msat), (scid.0, POLICY.base_msat));
        let digest =
            <bitcoin::hashes::sha256d::Hash as bitcoin::hashes::Hash>::hash(&message[78..]);
        let signer = node.shards[0].settings().keys.node_id().key();
        assert!(curve::verify(*digest.as_ref(), &signature, &signer));
    }
}

/// The receiver keeps an HTLC and goes, and the close that follows never confirms.
fn stuck_downstream() -> (Fixture, Height) {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    node.hang_up(RECEIVER);
    let expiry = node.channel(PAYER).incoming().next().unwrap().expiry;
    (node, Height(expiry.0 - 3))
}

fn show(node: &mut Fixture, tip: Height, is_fresh: bool) {
    (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(view(tip, is_fresh))));
}

#[test]
fn an_incoming_htlc_is_failed_before_it_expires_if_the_close_downstream_is_stuck() {
    let (mut node, last_chance) = stuck_downstream();
    for (tip, is_fresh) in [(Height(last_chance.0 - 1), true), (last_chance, false)] {
        show(&mut node, tip, is_fresh);
        node.wait(60);
        assert_eq!(node.peers[PAYER].outcomes, []);
    }
    show(&mut node, last_chance, true);
    node.wait(11);
    assert!(matches!(node.peers[PAYER].outcomes[..], [Outcome::Failed(_)]));
    assert!(node.channel(PAYER).is_live() && node.channel(PAYER).incoming().len() == 0);

    // The chain still decides the outgoing HTLC, and nothing offers it again.
    node.take_over();
    assert!(!node.channel(RECEIVER).outgoing().next().unwrap().is_resolved());
    let (key, paid) = (node.key(RECEIVER), Outcome::Fulfilled(Payment::new(2).preimage));
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::HtlcResolved(HtlcId(0), paid)));
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Resolved));
    node.settle();
    assert_eq!(node.shards[RECEIVER].state().links().len(), 0);
}

#[test]
fn a_preimage_in_the_block_that_brings_the_deadline_still_settles_the_incoming_htlc() {
    let (mut node, last_chance) = stuck_downstream();
    show(&mut node, last_chance, true);
    node.wait(5);
    let (key, paid) = (node.key(RECEIVER), Outcome::Fulfilled(Payment::new(2).preimage));
    let finding = Finding::HtlcResolved(HtlcId(0), paid.clone());
    node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
    node.wait(20);
    assert_eq!(node.peers[PAYER].outcomes, [paid]);
}

#[test]
fn a_replayed_onion_is_not_forwarded_even_by_a_successor() {
    let interruptions: [fn(&mut Fixture); 3] = [
        |_| (),
        take_over_and_reconnect,
        |node| {
            checkpoint(node);
            take_over_and_reconnect(node);
        },
    ];
    for interrupt in interruptions {
        let mut node = Fixture::new();
        node.pay(Payment::new(3));
        node.settle();
        interrupt(&mut node);
        node.replay();
        node.settle();
        assert_eq!(node.peers[RECEIVER].received.len(), 1);
        assert_eq!(node.refusals(), [FailureCode::TemporaryChannelFailure]);
        // Another attempt at the same payment has another onion.
        node.pay(Payment::new(3));
        node.settle();
        assert_eq!(node.peers[RECEIVER].received.len(), 2);
    }
}

/// The receiver holds a forward, and sends `message` on every connection until that has expired.
fn closes_for_an_htlc_beside(message: impl Fn(ChannelId) -> Vec<u8>) -> bool {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    for _ in 0..3 {
        node.hang_up(RECEIVER);
        node.connect(RECEIVER);
        node.send_raw(RECEIVER, message(node.channel(RECEIVER).id()));
        node.settle();
    }
    assert!(!node.channel(RECEIVER).is_closed());
    let tip = node.channel(RECEIVER).outgoing().next().unwrap().expiry.plus(2);
    node.turn(RECEIVER, |shard| shard.set_chain(view(tip, true)));
    node.channel(RECEIVER).is_closed()
}

/// Only the peer's signature or the chain can remove an HTLC.
#[test]
#[should_panic(expected = "known bug peers 3")]
fn an_htlc_ends_off_chain_although_its_peer_repeats_a_malformed_update() {
    let cut_short = |id: ChannelId| {
        encode(&UpdateFee { channel_id: id.into(), feerate_per_kw: 300 })[..36].to_vec()
    };
    assert!(!closes_for_an_htlc_beside(cut_short), "known bug peers 3");
}

#[test]
#[should_panic(expected = "known bug resume 1")]
fn an_htlc_ends_off_chain_although_its_peer_has_failed_the_channel() {
    assert!(!closes_for_an_htlc_beside(|id| error(id, "unknown channel")), "known bug resume 1");
}

also_with_lifted_limits!(
    an_incoming_htlc_is_failed_before_it_expires_if_the_close_downstream_is_stuck,
    a_replayed_onion_is_not_forwarded_even_by_a_successor,
);

#[test]
fn an_agreed_close_can_be_forced_but_not_in_doubt() {
    let mut node = Fixture::new();
    let key = node.key(PAYER);
    node.turn(PAYER, |shard| shard.close(key));
    node.settle();
    crate::doubt::restart_in_doubt(&mut node);
    node.turn(PAYER, |shard| assert!(shard.force_agreed_close(key).is_err()));
    assert!(matches!(node.channel(PAYER).closure(), Some(Closure::Cooperative(_))));
    node.turn(PAYER, |shard| shard.vouch(key).unwrap());
    node.turn(PAYER, |shard| shard.force_agreed_close(key).unwrap());
    node.take_over();
    assert_eq!(node.channel(PAYER).closure(), Some(&Closure::Forced));
}

/// How many of one peer's `openings` are taken, if each closes unconfirmed.
fn taken_of(openings: u64) -> usize {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.connect(PAYER);
    for number in 0..openings {
        let id = node.node_id();
        node.peers[PAYER].act(|peer, env, effects| {
            peer.channel = None;
            peer.opening = Opening::propose(env, ChannelKey(number), id, halved(), effects).ok();
        });
        node.settle();
        node.turn(PAYER, |shard| {
            let open = shard.state().links().find(|it| !it.channel.is_closed());
            shard.force_close(open.unwrap().channel.key(), "the peer has lost updates");
        });
        node.take_last_sent(PAYER);
    }
    node.shards[PAYER].state().links().len()
}

#[test]
fn openings_that_closed_unconfirmed_do_not_lock_their_peer_out() {
    assert_eq!(taken_of(130), 130);
}

/// The known bug trace-3.
#[test]
#[should_panic(expected = "too many channels are waiting for funding")]
fn nor_do_over_a_thousand_of_them() {
    assert_eq!(taken_of(1_025), 1_025);
}
