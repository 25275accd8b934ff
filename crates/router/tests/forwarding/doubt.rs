//! The node gives nothing for an HTLC that it could not enforce.

use picket_channel::{ChannelKey, Closure, Height, Hop, HtlcId, Msat, Outcome, Path};
use picket_onchain::{Finding, ToChain};
use picket_router::own::Status;
use picket_router::{Item, Record, State};

use crate::fixture::*;
use crate::own::statuses;

pub fn restart_in_doubt(node: &mut Fixture) {
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
}

/// The node has accepted a forward and not offered it, and now doubts both channels.
fn with_a_forward_in_doubt() -> Fixture {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    restart_in_doubt(&mut node);
    node
}

fn paid() -> [Outcome; 1] {
    [Outcome::Fulfilled(Payment::new(2).preimage)]
}

#[test]
fn a_forward_from_a_channel_in_doubt_waits_until_its_peer_agrees() {
    let mut node = with_a_forward_in_doubt();
    node.connect(RECEIVER);
    node.wait(200);
    assert_eq!(node.peers[RECEIVER].received, []);
    node.connect(PAYER);
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes, paid());
}

#[test]
fn a_forward_that_a_channel_in_doubt_may_have_offered_is_not_failed_while_it_has_time() {
    let mut node = with_a_forward_in_doubt();
    node.connect(PAYER);
    node.wait(200);
    assert_eq!(node.peers[PAYER].outcomes, []);
    node.connect(RECEIVER);
    node.wait(2);
    assert_eq!(node.peers[PAYER].outcomes, paid());
}

#[test]
fn such_a_forward_is_failed_before_it_costs_the_incoming_channel() {
    let mut node = with_a_forward_in_doubt();
    node.connect(PAYER);
    node.settle();
    let tip = Height(node.channel(PAYER).incoming().next().unwrap().expiry.0 - 3);
    (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(view(tip, true))));
    node.wait(3);
    assert!(matches!(node.peers[PAYER].outcomes[..], [Outcome::Failed(_)]));
}

#[test]
fn a_new_forward_towards_a_channel_in_doubt_has_the_usual_wait() {
    let mut node = Fixture::new();
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.pay(Payment::new(2));
    node.wait(92);
    assert!(matches!(node.peers[PAYER].outcomes[..], [Outcome::Failed(_)]));
}

#[test]
fn a_forward_that_came_after_the_doubt_has_the_usual_wait_under_a_later_successor_too() {
    for is_trimmed in [false, true] {
        let mut node = with_a_forward_in_doubt();
        node.connect(PAYER);
        node.pay(Payment::new(4));
        node.settle();
        if is_trimmed {
            crate::exposure::checkpoint(&mut node);
        }
        node.take_over();
        node.connect(PAYER);
        node.wait(200);
        assert!(matches!(node.peers[PAYER].outcomes[..], [Outcome::Failed(_)]));
        node.connect(RECEIVER);
        node.wait(2);
        assert_eq!(node.peers[PAYER].outcomes[1..], paid(), "the older one was held");
    }
}

/// The node sends the payer nothing between its signature and the offer, so the payer agrees.
#[test]
fn a_forward_whose_last_revocation_the_disks_lack_may_have_been_offered_too() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    while !node.channel(PAYER).awaits_revocation() {
        assert!(node.step());
    }
    assert!(!node.channel(PAYER).incoming().next().unwrap().is_locked_in());
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.wait(200);
    assert_eq!(node.peers[PAYER].outcomes, []);
    node.connect(RECEIVER);
    node.wait(2);
    assert_eq!(node.peers[PAYER].outcomes, paid());
}

#[test]
fn a_part_on_a_channel_in_doubt_counts_only_once_its_peer_agrees() {
    let (mut node, total) = (Fixture::new(), Msat(6_000_000));
    let invoice = node.invoice(Some(total));
    let offer = |node: &mut Fixture, peer, amount| {
        let hop = Hop { node: node.node_id(), scid: scid(peer), amount, expiry: TIP.plus(80) };
        let path = Path { hops: vec![hop], secret: Some(invoice.secret), total, ..Path::default() };
        node.offer(peer, invoice.hash, &path, |_| ());
        node.settle();
    };
    offer(&mut node, PAYER, Msat(5_000_000));
    restart_in_doubt(&mut node);
    node.connect(RECEIVER);
    offer(&mut node, RECEIVER, Msat(1_000_000));
    node.wait(30);
    assert_eq!(node.peers[RECEIVER].outcomes, []);
    node.connect(PAYER);
    node.settle();
    for peer in &node.peers {
        assert_eq!(peer.outcomes, [Outcome::Fulfilled(invoice.preimage)]);
    }
}

#[test]
fn a_channel_that_lost_its_funding_in_doubt_closes_when_the_doubt_is_lifted() {
    let doubts: [fn(&mut Fixture); 2] =
        [restart_in_doubt, |node| node.claim_that_the_node_is_behind(PAYER)];
    for doubt in doubts {
        let mut node = Fixture::new();
        doubt(&mut node);
        let key = node.key(PAYER);
        node.turn(PAYER, |shard| shard.handle_finding(key, Finding::FundingLost));
        assert!(!node.channel(PAYER).is_closed());
        node.connect(PAYER);
        let (peer, agreement) = (node.channel(PAYER).peer(), node.take_raw(PAYER));
        node.turn(PAYER, |shard| shard.handle_message(peer, &agreement));
        assert_eq!(node.channel(PAYER).closure(), Some(&Closure::Forced));
    }
}

#[test]
fn a_waiting_forward_from_a_stopped_channel_that_lost_its_funding_is_never_offered() {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    node.claim_that_the_node_is_behind(PAYER);
    let key = node.key(PAYER);
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::FundingLost));
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.peers[RECEIVER].received, []);
}

/// As a successor does whose last batch begins with the record `last_batch` of the log.
pub fn restart_in_doubt_after(node: &mut Fixture, last_batch: usize) {
    let mut state = picket_router::Replica::new(2);
    for (index, record) in node.log.iter().enumerate() {
        if index == last_batch {
            state.apply_many(|many| many.begin_batch());
        }
        Record::decode(record).unwrap().into_iter().for_each(|item| state.apply(item));
    }
    node.log.push(state.doubt().bytes().to_vec());
    node.take_over();
}

fn withheld(node: &Fixture) -> [bool; 2] {
    let link = |peer: usize| node.shards[peer].state().link(node.key(peer)).unwrap();
    [PAYER, RECEIVER].map(|peer| link(peer).is_close_withheld())
}

/// Both channels are force-closed, the receiver's in the last batch before a takeover in doubt.
fn with_a_close_in_the_last_batch() -> Fixture {
    let (mut node, mut last_batch) = (Fixture::new(), 0);
    for peer in [PAYER, RECEIVER] {
        node.hang_up(peer);
        let key = node.key(peer);
        last_batch = node.log.len();
        node.turn(peer, |shard| shard.force_close(key, "asked"));
    }
    restart_in_doubt_after(&mut node, last_batch);
    node
}

#[test]
fn a_close_in_the_last_batch_before_a_doubt_is_withheld_until_the_operator_vouches() {
    let mut node = with_a_close_in_the_last_batch();
    assert_eq!(withheld(&node), [false, true]);
    let last_batch = node.log.len() - 1;
    restart_in_doubt_after(&mut node, last_batch);
    assert_eq!(withheld(&node), [false, true]);

    let key = node.key(RECEIVER);
    node.shards[RECEIVER].vouch(key).unwrap();
    let said = node.shards[RECEIVER].finish_turn(|_, _, _| ()).chain;
    assert!(matches!(said[..], [ToChain::Release(released)] if released == key));
}

#[test]
fn the_operator_is_told_that_a_close_is_held_back() {
    let mut node = with_a_close_in_the_last_batch();
    let [sent, held] = [PAYER, RECEIVER].map(|peer| node.key(peer));
    for force in [false, true] {
        assert_eq!(node.shards[PAYER].close_for_operator(sent, force), Ok(()));
        assert_eq!(
            node.shards[RECEIVER].close_for_operator(held, force),
            Err(picket_router::InDoubt::HeldBack)
        );
    }
    node.shards[RECEIVER].vouch(held).unwrap();
    assert_eq!(node.shards[RECEIVER].close_for_operator(held, true), Ok(()));
}

/// As [`with_a_close_in_the_last_batch`], but 0.5.0 takes over and logs the doubt alone.
fn after_a_doubt_of_0_5_0() -> (State, [ChannelKey; 2]) {
    let (mut node, mut state, mut read) = (Fixture::new(), State::default(), 0);
    let keys = [PAYER, RECEIVER].map(|peer| node.key(peer));
    for (peer, key) in [PAYER, RECEIVER].into_iter().zip(keys) {
        node.hang_up(peer);
        node.turn(peer, |shard| shard.force_close(key, "asked"));
        state.begin_batch();
        let items = node.log[read..].iter().flat_map(|record| Record::decode(record).unwrap());
        items.for_each(|item| state.apply(item));
        read = node.log.len();
    }
    state.begin_batch();
    state.apply(Item::Doubt);
    (state, keys)
}

#[test]
fn a_doubt_of_0_5_0_withholds_only_the_closes_of_the_last_batch() {
    let (mut state, keys) = after_a_doubt_of_0_5_0();
    for _ in 0..3 {
        assert_eq!(keys.map(|key| state.link(key).unwrap().is_close_withheld()), [false, true]);
        state.begin_batch();
        state.apply(Item::Doubt);
    }
}

/// The images of 0.5.0 have every channel in doubt, and do not say when it was closed.
#[test]
#[should_panic(expected = "known bug packs 4")]
fn a_close_that_stands_is_not_withheld_after_a_checkpoint_of_0_5_0() {
    let (state, [key, _]) = after_a_doubt_of_0_5_0();
    let whole = Record::of(&Item::Link(state.link(key).unwrap().clone().into()));
    // That release's variant has the base alone.
    let mut image = [&[1, 2], &whole.bytes()[2..]].concat();
    image.truncate((2..image.len()).find(|end| Record::decode(&image[..*end]).is_ok()).unwrap());
    let in_doubt = image.last_mut().unwrap();
    *in_doubt = 1;
    let mut successor = State::default();
    successor.apply(Record::decode(&image).unwrap().remove(0));
    assert!(!successor.link(key).unwrap().is_close_withheld(), "known bug packs 4");
}

#[test]
fn a_withheld_close_goes_out_only_for_a_peer_that_agrees() {
    let mut node = with_a_close_in_the_last_batch();
    node.claim_that_the_node_is_behind(RECEIVER);
    assert_eq!(withheld(&node), [false, true]);
    node.connect(RECEIVER);
    let (peer, agreement) = (node.channel(RECEIVER).peer(), node.take_raw(RECEIVER));
    node.turn(RECEIVER, |shard| shard.handle_message(peer, &agreement));
    assert_eq!(withheld(&node), [false, false]);
}

/// A lost state may have offered the forward, and then the commitment on the chain holds it.
#[test]
fn such_a_forward_is_not_failed_when_the_next_peer_closes() {
    let mut node = with_a_forward_in_doubt();
    node.connect(PAYER);
    report(&mut node, Finding::Spent);
    node.wait(200);
    assert_eq!(node.peers[PAYER].outcomes, []);
    report(&mut node, Finding::Resolved);
    node.wait(1);
    assert!(matches!(node.peers[PAYER].outcomes[..], [Outcome::Failed(_)]));
}

fn report(node: &mut Fixture, finding: Finding) {
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
}

/// The node has logged an attempt of its own and not offered it, and now doubts both channels.
fn with_an_attempt_in_doubt() -> Fixture {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    let (peer, total) = (node.channel(RECEIVER).peer(), Msat(6_000_000));
    let hop = Hop { node: peer, scid: scid(RECEIVER), amount: total, expiry: TIP.plus(80) };
    let path = Path { hops: vec![hop], total, ..Path::default() };
    node.send(Payment::new(2).preimage.hash(), &path).unwrap();
    restart_in_doubt(&mut node);
    node
}

#[test]
fn an_own_payment_that_a_channel_in_doubt_may_have_offered_stays_in_flight() {
    let mut node = with_an_attempt_in_doubt();
    node.wait(200);
    assert_eq!(statuses(&node), []);
    node.connect(PAYER);
    node.wait(2);
    assert_eq!(statuses(&node), []);
    node.connect(RECEIVER);
    node.wait(2);
    assert_eq!(statuses(&node), [Status::Succeeded(Payment::new(2).preimage)]);
}

/// The disks and the chain look just the same if they were put back, and the state is revoked.
#[test]
#[should_panic(expected = "known bug edge 3")]
fn a_paid_htlc_of_an_absent_peer_is_claimed_after_a_power_loss() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    node.hang_up(PAYER);
    node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
    node.settle();
    restart_in_doubt(&mut node);
    let expiry = node.channel(PAYER).incoming().next().unwrap().expiry;
    node.turn(PAYER, |shard| shard.set_chain(view(expiry, true)));
    assert!(node.channel(PAYER).is_closed(), "known bug edge 3");
}

#[test]
fn a_preimage_on_the_chain_ends_a_forward_and_a_payment_that_only_a_lost_state_offered() {
    let [mut forwarding, mut paying] = [with_a_forward_in_doubt(), with_an_attempt_in_doubt()];
    for node in [&mut forwarding, &mut paying] {
        node.connect(PAYER);
        report(node, Finding::Spent);
        node.wait(5);
        report(node, Finding::HtlcResolved(HtlcId(2), paid()[0].clone()));
        node.wait(1);
    }
    assert_eq!(forwarding.peers[PAYER].outcomes, paid());
    assert_eq!(forwarding.ledger().len(), 1);
    assert_eq!(statuses(&paying), [Status::Succeeded(Payment::new(2).preimage)]);
}

/// Holding the HTLC any longer would not collect it either, and would cost the incoming channel.
#[test]
#[should_panic(expected = "known bug edge 4")]
fn a_lost_forward_that_is_claimed_after_its_source_has_expired_is_collected() {
    let mut node = with_a_forward_in_doubt();
    node.connect(PAYER);
    node.settle();
    let tip = node.channel(PAYER).incoming().next().unwrap().expiry;
    (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(view(tip, true))));
    node.wait(3);
    report(&mut node, Finding::Spent);
    report(&mut node, Finding::HtlcResolved(HtlcId(2), paid()[0].clone()));
    node.wait(1);
    assert_eq!(node.peers[PAYER].outcomes, paid(), "known bug edge 4");
}

/// The receiver holds a forward and stays away. The payer has agreed, and its HTLC has so long to go.
fn with_a_held_forward_in_doubt(blocks: u32) -> Fixture {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.settle();
    let tip = Height(node.channel(PAYER).incoming().next().unwrap().expiry.0 - blocks);
    (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(view(tip, true))));
    node.wait(30);
    node
}

/// The payer would close its channel at the expiry, although that one is not in doubt.
#[test]
fn a_forward_that_a_channel_in_doubt_holds_is_failed_before_its_source_expires() {
    for blocks in [3, 1] {
        let node = with_a_held_forward_in_doubt(blocks);
        assert!(node.channel(PAYER).is_live());
        assert!(matches!(node.peers[PAYER].outcomes[..], [Outcome::Failed(_)]));
        assert!(node.shards[RECEIVER].state().link(node.key(RECEIVER)).unwrap().is_in_doubt());
        assert_eq!(node.shards[RECEIVER].blocked_closes().count(), 1);
    }
}

#[test]
fn until_then_a_claim_on_chain_collects_it() {
    let mut node = with_a_held_forward_in_doubt(4);
    report(&mut node, Finding::Spent);
    report(&mut node, Finding::HtlcResolved(HtlcId(0), paid()[0].clone()));
    node.wait(1);
    assert_eq!(node.peers[PAYER].outcomes, paid());
}

/// Left open, the channel would pay the receiver by message for a forward that was refunded.
#[test]
fn its_channel_closes_as_the_doubt_is_lifted_even_before_a_successor_has_seen_a_block() {
    let mut node = with_a_held_forward_in_doubt(3);
    node.take_over_at(node.shards[RECEIVER].chain().height);
    node.connect(RECEIVER);
    let (peer, agreement) = (node.channel(RECEIVER).peer(), node.take_raw(RECEIVER));
    node.turn(RECEIVER, |shard| shard.handle_message(peer, &agreement));
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::Forced));
}

also_with_lifted_limits!(
    a_forward_from_a_channel_in_doubt_waits_until_its_peer_agrees,
    a_forward_that_a_channel_in_doubt_may_have_offered_is_not_failed_while_it_has_time,
    such_a_forward_is_failed_before_it_costs_the_incoming_channel,
    a_new_forward_towards_a_channel_in_doubt_has_the_usual_wait,
    a_forward_that_came_after_the_doubt_has_the_usual_wait_under_a_later_successor_too,
    a_forward_whose_last_revocation_the_disks_lack_may_have_been_offered_too,
    a_part_on_a_channel_in_doubt_counts_only_once_its_peer_agrees,
    a_channel_that_lost_its_funding_in_doubt_closes_when_the_doubt_is_lifted,
    a_waiting_forward_from_a_stopped_channel_that_lost_its_funding_is_never_offered,
    a_close_in_the_last_batch_before_a_doubt_is_withheld_until_the_operator_vouches,
    the_operator_is_told_that_a_close_is_held_back,
    a_doubt_of_0_5_0_withholds_only_the_closes_of_the_last_batch,
    a_withheld_close_goes_out_only_for_a_peer_that_agrees,
    such_a_forward_is_not_failed_when_the_next_peer_closes,
    an_own_payment_that_a_channel_in_doubt_may_have_offered_stays_in_flight,
    a_preimage_on_the_chain_ends_a_forward_and_a_payment_that_only_a_lost_state_offered,
    a_forward_that_a_channel_in_doubt_holds_is_failed_before_its_source_expires,
    until_then_a_claim_on_chain_collects_it,
    its_channel_closes_as_the_doubt_is_lifted_even_before_a_successor_has_seen_a_block,
);
