//! Takeovers that keep connections in mid-exchange. A peer of the fixture panics at any broken rule.

use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::ecdsa::Signature;
use lightning::ln::msgs::{
    AnnouncementSignatures, FundingCreated, QueryChannelRange, QueryShortChannelIds,
};
use picket_channel::{ChannelId, Closure, Message, Msat, decode, encode};
use picket_router::{Backlog, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::assert_each_ended_once;
use crate::fixture::*;

fn pay_twice(node: &mut Fixture) {
    [2, 3].into_iter().for_each(|number| node.pay(Payment::new(number)));
}

/// Each way for two takeovers to come at one message boundary of what `begin` starts, played to its end.
/// The second successor finds only what the first has passed on.
fn at_each_boundary(begin: impl Fn(&mut Fixture)) -> Vec<Fixture> {
    let after = |steps| {
        let mut node = with_streams();
        begin(&mut node);
        (0..steps).all(|_| node.step()).then_some(())?;
        assert_eq!([(); 2].map(|()| node.take_over_resuming()), [[true; 2]; 2], "step {steps}");
        node.settle();
        assert!(node.is_connected(PAYER) && node.is_connected(RECEIVER), "step {steps}");
        Some(node)
    };
    let ends = Vec::from_iter((0..).map_while(after));
    assert!(ends.len() > 20, "only {} boundaries", ends.len());
    ends
}

#[test]
fn a_takeover_at_any_message_boundary_keeps_every_connection() {
    at_each_boundary(pay_twice).iter().for_each(assert_each_ended_once);
}

#[test]
fn a_padded_offer_gets_no_note_and_its_session_is_withdrawn_until_the_signature() {
    for is_signed in [false, true] {
        let mut node = with_streams();
        node.pay(Payment::new(2));
        node.append_to_offer(&[&[101, 0xfd, 0x20, 0][..], &[0; 0x2000]].concat());
        while node.channel(PAYER).unsigned_by_peer() == 0 {
            assert!(node.step());
        }
        if is_signed {
            node.settle();
        }
        assert_eq!(node.take_over_resuming(), [is_signed, true]);
    }
}

#[test]
fn so_it_does_while_a_peer_reestablishes_and_repeats_its_updates() {
    let ends = at_each_boundary(|node| {
        pay_twice(node);
        (0..4).for_each(|_| assert!(node.step()));
        node.hang_up(PAYER);
        node.connect(PAYER);
    });
    ends.iter().for_each(assert_each_ended_once);
}

#[test]
fn so_it_does_while_a_channel_with_payments_closes_by_agreement() {
    let ends = at_each_boundary(|node| {
        pay_twice(node);
        while node.peers[RECEIVER].received.len() < 2 {
            assert!(node.step());
        }
        for index in [PAYER, RECEIVER] {
            let key = node.key(index);
            node.turn(index, |shard| shard.close(key));
        }
    });
    for (node, index) in ends.iter().flat_map(|node| [(node, PAYER), (node, RECEIVER)]) {
        assert!(matches!(node.channel(index).closure(), Some(Closure::Cooperative(_))));
        assert_eq!((node.peers[PAYER].outcomes.len(), node.refusals()), (2, Vec::new()));
    }
}

#[test]
fn so_it_does_while_channels_are_in_doubt_which_only_their_peers_lift() {
    let begin = |node: &mut Fixture| {
        crate::doubt::restart_in_doubt(node);
        [PAYER, RECEIVER].into_iter().for_each(|index| node.connect(index));
    };
    let ends = at_each_boundary(|node| {
        begin(node);
        pay_twice(node);
    });
    ends.iter().for_each(assert_each_ended_once);

    let mut node = with_streams();
    begin(&mut node);
    node.take_raw(PAYER);
    assert_eq!(node.take_over_resuming(), [true; 2]);
    node.overlook_messages(PAYER);
    node.settle();
    let vouched = node.items().into_iter().filter_map(|item| match item {
        picket_router::Item::Vouched(key) => Some(key),
        _ => None,
    });
    assert_eq!(Vec::from_iter(vouched), [node.key(RECEIVER)]);
}

fn with_streams() -> Fixture {
    let mut node = Fixture::new();
    node.logs_streams = true;
    node
}

fn any_signature() -> Signature {
    Signature::from_compact(&[1; 64]).unwrap()
}

#[test]
fn an_opening_is_refused_by_both_its_ids_and_its_connection_goes_on() {
    let mut node = with_streams();
    let open = node.open_channel(7);
    let temporary_id = decode(&open).unwrap().channel_id();
    node.send_raw(PAYER, open);
    node.step();
    node.take_last_sent(PAYER);
    assert_eq!([(); 2].map(|()| node.take_over_resuming()), [[true; 2]; 2]);
    let funding = bitcoin::OutPoint::new(bitcoin::Txid::from_byte_array([9; 32]), 1);
    let created = FundingCreated {
        temporary_channel_id: temporary_id.into(),
        funding_txid: funding.txid,
        funding_output_index: 1,
        signature: any_signature(),
    };
    let peer = node.channel(PAYER).peer();
    node.turn(PAYER, |shard| shard.handle_message(peer, &encode(&created)));
    let refused = [(); 2].map(|()| match decode(&node.take_last_sent(PAYER)) {
        Ok(error @ Message::Error(_)) => error.channel_id(),
        other => panic!("{other:?}"),
    });
    assert_eq!(refused, [ChannelId::of_funding(funding), temporary_id]);
    pay_twice(&mut node);
    node.settle();
    assert_each_ended_once(&node);
}

#[test]
fn a_successor_answers_each_query_that_was_waiting_once() {
    let (mut node, chain_hash) = (with_streams(), ChainHash::REGTEST);
    let range = encode(&QueryChannelRange { chain_hash, first_blocknum: 0, number_of_blocks: 9 });
    let ids = encode(&QueryShortChannelIds { chain_hash, short_channel_ids: (0..500).collect() });
    node.turn(PAYER, |shard| shard.hush(std::time::Duration::from_secs(1)));
    [range, ids].into_iter().for_each(|query| node.send_raw(PAYER, query));
    node.wait_ms(500);
    let answers = |node: &Fixture| [264, 262].map(|kind| node.heard(PAYER, kind).len());
    assert_eq!(answers(&node), [0, 0]);
    for _ in 0..3 {
        assert_eq!(node.take_over_resuming(), [true; 2]);
        (0..30).for_each(|_| node.wait_ms(20));
        assert_eq!(answers(&node), [1, 1]);
    }
}

#[test]
fn announcement_signatures_that_came_early_are_judged_by_the_successor() {
    let mut node = Fixture::without_channels([(); 2].map(|()| usual_limits()), |_| ());
    node.logs_streams = true;
    node.open_as_usual(RECEIVER);
    node.open_by_peer(PAYER, halved());
    let channel = node.peers[PAYER].channel.as_ref().unwrap().id();
    let early = AnnouncementSignatures {
        channel_id: channel.into(),
        short_channel_id: 1,
        node_signature: any_signature(),
        bitcoin_signature: any_signature(),
    };
    node.send_raw(PAYER, encode(&early));
    node.settle();
    assert_eq!(node.take_over_resuming(), [true; 2]);
    assert_eq!(node.heard(PAYER, 1).len(), 0);
    node.confirm(PAYER, sibling(1));
    assert_eq!(node.heard(PAYER, 1).len(), 1, "it is warned of the wrong id");
}

#[test]
fn a_turn_that_halts_offers_none_of_its_messages_to_the_log() {
    let mut node = Fixture::new();
    let old = node.log.clone();
    pay_twice(&mut node);
    node.settle();
    node.log = old;
    node.take_over();
    node.connect(PAYER);
    let (proof, id) = (node.take_raw(PAYER), node.channel(PAYER).peer());
    let (opening, shard) = (node.open_channel(7), &mut node.shards[PAYER]);
    shard.log_streams();
    [opening, proof].iter().for_each(|message| shard.handle_message(id, message));
    shard.decide_turn();
    shard.offer_messages(|_, _| panic!("a successor would send it"));
    let output = shard.log_turn(None, |_, _, _| ());
    assert!(output.halt.is_some() && !output.messages.is_empty());
}

/// Half of the seeds have a backlog, so that signatures wait unread. No time passes, so channels
/// also use up their allowance and keep revocations back.
#[test]
fn takeovers_at_random_moments_end_no_connection_and_lose_nothing() {
    const PAYMENTS: u8 = 90;
    let seeds = std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap());
    let mut kinds_of_note = [0; 3];
    for seed in 0..seeds {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let in_line = Backlog { from_htlcs: 0, htlcs_per_turn: 1, ..Backlog::default() };
        let mut node = Fixture::with(if seed % 2 == 0 { Backlog::default() } else { in_line });
        node.logs_streams = true;
        let takeover_every = [20, 150, 1_500][seed as usize % 3];
        for number in 0..PAYMENTS {
            node.pay(Payment { amount: Msat(1_000_000), ..Payment::new(number) });
            node.turn(PAYER, |shard| {
                shard.set_store(Store { is_congested: rng.random_ratio(1, 3), ..Store::default() });
            });
            for _ in 0..rng.random_range(0..80) {
                node.step_at_random(rng);
                let notes =
                    Vec::from_iter(node.peers.iter().flat_map(|it| &it.notes).map(|it| it[0]));
                // Little is kept back, so that is seldom left to chance.
                if rng.random_ratio(1, if notes.contains(&1) { 10 } else { takeover_every }) {
                    notes.into_iter().for_each(|kind| kinds_of_note[usize::from(kind)] += 1);
                    assert_eq!(node.take_over_resuming(), [true; 2], "seed {seed}");
                }
            }
        }
        node.turn(PAYER, |shard| shard.set_store(Store::default()));
        node.wait(20);
        assert!(node.is_connected(PAYER) && node.is_connected(RECEIVER), "seed {seed}");
        assert_eq!(node.refusals(), [], "seed {seed}");
        assert_eq!(node.peers[RECEIVER].received.len(), PAYMENTS.into(), "seed {seed}");
        assert_eq!(node.peers[PAYER].outcomes.len(), PAYMENTS.into(), "seed {seed}");
        assert!(node.peers.iter().all(|peer| peer.notes.is_empty()), "seed {seed}");
    }
    assert!(!kinds_of_note.contains(&0), "successors got {kinds_of_note:?} notes of each kind");
}

also_with_lifted_limits!(
    a_takeover_at_any_message_boundary_keeps_every_connection,
    takeovers_at_random_moments_end_no_connection_and_lose_nothing,
);
