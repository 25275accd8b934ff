//! Peers that lie or stall, and strangers that take up room.

use picket_channel::{Closure, Keys, Outcome};
use picket_onchain::deadlines::GRACE;
use picket_router::{Item, Record};

use crate::fixture::*;

/// The node has just signed an HTLC for the receiver.
fn with_an_htlc() -> Fixture {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    while node.channel(RECEIVER).outgoing().len() == 0 {
        assert!(node.step());
    }
    node
}

fn stopped_with_an_htlc() -> Fixture {
    let mut node = with_an_htlc();
    node.claim_that_the_node_is_behind(RECEIVER);
    assert!(node.channel(RECEIVER).is_stopped());
    node
}

fn reach(node: &mut Fixture, blocks_past_expiry: u32) {
    let tip = TIP.plus(Payment::new(2).final_blocks + blocks_past_expiry);
    node.turn(RECEIVER, |shard| shard.set_chain(view(tip, true)));
}

#[test]
fn a_false_claim_that_the_node_is_behind_holds_a_channel_only_until_an_htlcs_deadline() {
    let mut node = stopped_with_an_htlc();
    node.take_over();
    reach(&mut node, GRACE - 1);
    assert!(node.channel(RECEIVER).is_stopped() && !node.channel(RECEIVER).is_closed());
    reach(&mut node, GRACE);
    assert_eq!(node.shards[RECEIVER].blocked_closes().count(), 0);
    node.take_over();
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::Forced));
    assert!(node.channel(RECEIVER).local_commitment(&node.shards[0].settings().keys).is_some());
}

#[test]
fn a_node_that_has_its_own_doubts_heeds_the_claim_past_the_deadline() {
    let mut node = stopped_with_an_htlc();
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    reach(&mut node, GRACE);
    assert!(node.channel(RECEIVER).is_stopped() && !node.channel(RECEIVER).is_closed());
    assert_eq!(node.shards[RECEIVER].blocked_closes().count(), 1);
}

#[test]
fn a_channel_in_doubt_raises_its_alert_36_blocks_before_an_htlcs_deadline() {
    let mut node = with_an_htlc();
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    let deadline = TIP.0 + Payment::new(2).final_blocks + GRACE;
    for (ahead, alerts) in [(37, 0), (36, 1)] {
        let tip = picket_channel::Height(deadline - ahead);
        node.turn(RECEIVER, |shard| shard.set_chain(view(tip, true)));
        assert_eq!(node.shards[RECEIVER].blocked_closes().count(), alerts);
    }
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.shards[RECEIVER].blocked_closes().count(), 0);
    assert!(node.channel(RECEIVER).is_live());
}

#[test]
fn a_peer_that_leaves_a_signature_unanswered_gets_a_new_connection_and_keeps_its_channel() {
    let mut node = with_an_htlc();
    node.overlook_messages(RECEIVER);
    node.wait(119);
    assert!(node.is_connected(RECEIVER));
    node.wait(1);
    assert!(!node.is_connected(RECEIVER) && node.is_connected(PAYER));
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(Payment::new(2).preimage)]);
}

/// Gives one more stranger, and the openings that the others have sent.
fn crowded_by_strangers() -> (Fixture, picket_channel::NodeId, Vec<Vec<u8>>) {
    crowd(Fixture::new())
}

fn crowd(mut node: Fixture) -> (Fixture, picket_channel::NodeId, Vec<Vec<u8>>) {
    let opens: Vec<_> = (100..228).map(|number| node.open_channel(number)).collect();
    let directory = picket_router::Directory::new(2);
    let strangers =
        (0..=255).map(|n| Keys::from_seed(&std::array::from_fn(|at| n ^ at as u8)).node_id());
    let mut strangers = strangers.filter(|id| directory.shard_of_peer(id) == PAYER);
    // Each of the two shards has half of the 16,384 places.
    for stranger in strangers.by_ref().take(64) {
        assert!(opens.iter().all(|open| node.accepts_opening(stranger, open)));
    }
    (node, strangers.next().unwrap(), opens)
}

#[test]
fn a_push_that_is_awaited_past_its_time_takes_no_place_from_an_opening() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_by_peer(PAYER, halved());
    let key = node.key(PAYER);
    node.hang_up(PAYER);
    node.turn(PAYER, |shard| shard.handle_finding(key, picket_onchain::Finding::FundingLost));
    let (mut node, stranger, opens) = crowd(node);
    assert!(node.channel(PAYER).is_closed() && !node.accepts_opening(stranger, &opens[0]));
}

#[test]
#[should_panic(expected = "known bug edge 25")]
fn strangers_that_fund_nothing_leave_room_for_another_stranger() {
    let (mut node, stranger, opens) = crowded_by_strangers();
    assert!(node.accepts_opening(stranger, &opens[0]), "known bug edge 25");
}

#[test]
fn strangers_that_fill_the_places_for_new_channels_leave_room_for_a_channel_peer() {
    let (mut node, stranger, opens) = crowded_by_strangers();
    assert!(!node.accepts_opening(stranger, &opens[0]));
    let partner = node.channel(PAYER).peer();
    assert_eq!(opens.iter().take_while(|open| node.accepts_opening(partner, open)).count(), 4);
}

#[test]
fn an_opening_by_the_id_of_all_channels_is_turned_away_without_an_error() {
    let mut node = Fixture::new();
    let (peer, mut open) = (node.channel(PAYER).peer(), node.open_channel(100));
    // The type and the chain's hash come first.
    open[34..66].fill(0);
    node.shards[PAYER].handle_message(peer, &open);
    let sent = node.shards[PAYER].finish_turn(|_, _, _| {}).messages;
    let sent: Vec<_> = sent.iter().map(|(_, bytes)| picket_channel::decode(bytes)).collect();
    assert!(matches!(sent[..], [Ok(picket_channel::Message::Warning(_))]));
}

/// The API asks all shards together, so one that is stuck keeps it from asking the others again.
#[test]
fn no_offer_passes_the_acceptor_however_long_it_has_not_been_asked_for() {
    let mut node = Fixture::new();
    let (peer, opens) =
        (node.channel(PAYER).peer(), [1_001, 1_002].map(|it| node.open_channel(it)));
    node.turn(PAYER, |shard| assert!(shard.applicants().is_empty()));
    node.wait(10);
    assert!(!node.accepts_opening(peer, &opens[0]));
    node.turn(PAYER, |shard| {
        assert_eq!(shard.applicants().len(), 1);
        shard.miss_acceptor();
        shard.release(picket_router::Tool::Acceptor);
    });
    assert!(node.accepts_opening(peer, &opens[1]));
}

also_with_lifted_limits!(
    a_false_claim_that_the_node_is_behind_holds_a_channel_only_until_an_htlcs_deadline,
    a_node_that_has_its_own_doubts_heeds_the_claim_past_the_deadline,
    a_channel_in_doubt_raises_its_alert_36_blocks_before_an_htlcs_deadline,
    a_peer_that_leaves_a_signature_unanswered_gets_a_new_connection_and_keeps_its_channel,
    strangers_that_fill_the_places_for_new_channels_leave_room_for_a_channel_peer,
    an_opening_by_the_id_of_all_channels_is_turned_away_without_an_error,
    no_offer_passes_the_acceptor_however_long_it_has_not_been_asked_for,
);
