//! Channels that are used before they confirm.

use lightning::ln::msgs::{AcceptChannel, ChannelUpdate, ErrorMessage};
use picket_channel::*;
use picket_format::Level;
use picket_gossip::Announcement;
use picket_onchain::{Finding, Standing};
use picket_router::{OpenRequest, Settings};

use crate::doubt::restart_in_doubt;
use crate::fixture::*;
use crate::{assert_each_ended_once, take_over_and_reconnect};

fn at_once() -> Proposal {
    Proposal { zero_conf: true, ..halved() }
}

fn without_channels(change: impl FnOnce(&mut Settings)) -> Fixture {
    Fixture::without_channels([usual_limits(), usual_limits()], change)
}

/// It lists both peers, and has room for so many channels.
fn trusting(channels: u64, level: Level) -> Fixture {
    let usual = Fixture::new();
    without_channels(|it| {
        it.limits.zero_conf_peers =
            [PAYER, RECEIVER].map(|it| usual.channel(it).peer().key()).into();
        it.limits.max_zero_conf_sat = channels * CAPACITY.to_sat();
        it.level = level.into();
    })
}

pub fn unconfirmed() -> Fixture {
    let mut node = trusting(2, Level::THREE);
    [PAYER, RECEIVER].into_iter().for_each(|peer| node.open_by_peer(peer, at_once()));
    node
}

fn pay_by_alias(node: &mut Fixture, number: u8) {
    node.pay(Payment { scid: node.channel(RECEIVER).alias(), ..Payment::new(number) });
}

/// Delivers the peer's next message.
fn send_next(node: &mut Fixture, peer: usize) {
    node.overlook_messages(peer);
    assert!(node.step());
}

/// The `minimum_depth` with which the node has answered, or why it has refused.
fn answer(node: &mut Fixture, peer: usize) -> Result<u32, String> {
    let bytes = node.take_last_sent(peer);
    match decode(&bytes).unwrap() {
        Message::Error(ErrorMessage { data, .. }) => Err(data),
        _ => Ok(read::<AcceptChannel>(&bytes[2..]).unwrap().common_fields.minimum_depth),
    }
}

fn offer(node: &mut Fixture, peer: usize, proposal: Proposal) -> Result<u32, String> {
    node.offer_channel(peer, proposal);
    send_next(node, peer);
    let answer = answer(node, peer);
    node.hang_up(peer);
    answer
}

#[test]
fn only_a_listed_peer_that_asks_is_trusted() {
    assert_eq!(offer(&mut trusting(1, Level::THREE), PAYER, at_once()), Ok(0));
    assert_eq!(offer(&mut trusting(1, Level::THREE), PAYER, halved()), Ok(6));
    let mut node = without_channels(|_| ());
    assert!(offer(&mut node, PAYER, at_once()).unwrap_err().contains("waits for confirmation"));
}

#[test]
fn under_a_spending_policy_a_tool_can_trust_only_a_listed_peer() {
    for (mut node, depth) in [(without_channels(|_| ()), None), (trusting(1, Level::FOUR), Some(0))]
    {
        node.shards[0].settings().guard.set_policy(Some(picket_spending::Policy::new(0)));
        node.turn(PAYER, |shard| drop(shard.applicants()));
        node.offer_channel(PAYER, at_once());
        send_next(&mut node, PAYER);
        node.turn(PAYER, |shard| {
            let key = shard.applicants()[0].key;
            shard.judge(key, Ok(Acceptance::ZeroConf));
        });
        assert_eq!(answer(&mut node, PAYER).ok(), depth);
    }
}

#[test]
fn a_tool_must_say_zero_conf_and_cannot_pass_the_bound() {
    let large = Proposal { capacity: CAPACITY * 11, ..at_once() };
    for (proposal, acceptance, depth) in [
        (at_once(), Acceptance::AsListed, None),
        (at_once(), Acceptance::ZeroConf, Some(0)),
        (halved(), Acceptance::ZeroConf, Some(0)),
        (large, Acceptance::ZeroConf, None),
    ] {
        let mut node = without_channels(|_| ());
        node.turn(PAYER, |shard| drop(shard.applicants()));
        node.offer_channel(PAYER, proposal);
        send_next(&mut node, PAYER);
        node.turn(PAYER, |shard| {
            let key = shard.applicants()[0].key;
            shard.judge(key, Ok(acceptance));
        });
        assert_eq!(answer(&mut node, PAYER).ok(), depth);
    }
}

#[test]
fn the_bound_holds_over_shards_and_takeovers_until_the_funding_confirms() {
    let mut node = trusting(1, Level::THREE);
    node.open_by_peer(PAYER, at_once());
    for _ in 0..2 {
        assert!(offer(&mut node, RECEIVER, at_once()).unwrap_err().contains("would hold more"));
        assert_eq!(offer(&mut node, RECEIVER, halved()), Ok(6));
        node.take_over();
    }
    node.confirm(PAYER, scid(PAYER));
    for _ in 0..2 {
        assert_eq!(offer(&mut node, RECEIVER, at_once()), Ok(0));
        node.take_over();
    }
}

#[test]
fn of_two_accepted_channels_only_the_one_that_fits_is_signed() {
    let mut node = trusting(1, Level::THREE);
    node.offer_channel(RECEIVER, at_once());
    send_next(&mut node, RECEIVER);
    assert!(node.step());
    let funding_created = node.take_raw(RECEIVER);
    node.open_by_peer(PAYER, at_once());
    node.send_raw(RECEIVER, funding_created);
    send_next(&mut node, RECEIVER);
    assert!(answer(&mut node, RECEIVER).unwrap_err().contains("would hold more"));
    assert_eq!(node.shards[RECEIVER].state().links().len(), 0);
}

#[test]
fn a_close_frees_the_bound_only_if_the_channel_carried_nothing() {
    for is_used in [false, true] {
        let mut node = trusting(1, Level::THREE);
        node.open_by_peer(PAYER, at_once());
        if is_used {
            node.pay(Payment::new(2));
            node.settle();
        }
        let key = node.key(PAYER);
        node.hang_up(PAYER);
        node.turn(PAYER, |shard| shard.handle_finding(key, Finding::FundingLost));
        assert_eq!(offer(&mut node, RECEIVER, at_once()).is_err(), is_used);
        node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Resolved));
        assert_eq!(offer(&mut node, RECEIVER, at_once()), Ok(0));
    }
}

#[test]
fn a_takeover_at_any_step_after_the_signature_leaves_a_channel_that_works() {
    let mut tried = 0;
    for (resumes, steps) in [false, true].into_iter().flat_map(|it| (0..20).map(move |n| (it, n))) {
        let mut node = trusting(2, Level::THREE);
        node.open_by_peer(PAYER, at_once());
        node.offer_channel(RECEIVER, at_once());
        while node.peers[RECEIVER].channel.is_none() {
            assert!(node.step());
        }
        tried += usize::from((0..steps).all(|_| node.step()));
        if resumes {
            _ = node.take_over_resuming()
        } else {
            take_over_and_reconnect(&mut node)
        }
        node.settle();
        [2, 3].into_iter().for_each(|number| pay_by_alias(&mut node, number));
        node.settle();
        assert_each_ended_once(&node);
    }
    assert!((6..40).contains(&tried), "{tried} steps");
}

#[test]
fn a_takeover_or_the_confirmation_at_any_step_finishes_each_payment_once() {
    for confirms in [false, true] {
        for steps in 0.. {
            let mut node = unconfirmed();
            [2, 3].into_iter().for_each(|number| pay_by_alias(&mut node, number));
            if !(0..steps).all(|_| node.step()) {
                assert!(steps > 30);
                break;
            }
            for peer in [PAYER, RECEIVER].into_iter().filter(|_| confirms) {
                let key = node.key(peer);
                node.turn(peer, |shard| shard.handle_finding(key, Finding::Confirmed(scid(peer))));
            }
            take_over_and_reconnect(&mut node);
            node.settle();
            assert_each_ended_once(&node);
            let [line] = &node.ledger()[..] else { panic!("{:?}", node.ledger()) };
            for (peer, id) in [(PAYER, line.incoming_scid), (RECEIVER, line.outgoing_scid)] {
                assert!(id == node.channel(peer).alias().0 || confirms && id == scid(peer).0);
            }
        }
    }
}

#[test]
fn nothing_is_forwarded_from_or_over_a_channel_while_its_funding_is_missing() {
    for peer in [PAYER, RECEIVER] {
        let mut node = unconfirmed();
        let key = node.key(peer);
        let steps = [
            (Standing::Missing, 0),
            (Standing::Shallow, 0),
            (Standing::Moved, 1),
            (Standing::Sound, 2),
        ];
        for ((standing, forwarded), number) in steps.into_iter().zip(2..) {
            node.turn(peer, |shard| shard.handle_finding(key, Finding::Funding(standing)));
            node.wait(2);
            pay_by_alias(&mut node, number);
            node.settle();
            assert_eq!(node.peers[RECEIVER].received.len(), forwarded, "{standing:?}");
            assert_eq!(node.channel(PAYER).incoming().len(), 0);
            let ours = node.shards[peer].state().link(key).unwrap().update().unwrap();
            assert!(ours.disabled || standing.is_usable());
        }
        assert!(!node.refusals().contains(&FailureCode::PermanentChannelFailure));
        node.hang_up(peer);
        node.turn(peer, |shard| shard.handle_finding(key, Finding::Funding(Standing::Supplanted)));
        assert!(node.channel(peer).is_closed());
    }
}

#[test]
fn a_lost_funding_closes_its_channel_but_not_one_whose_state_may_be_old() {
    let mut node = unconfirmed();
    restart_in_doubt(&mut node);
    let key = node.key(PAYER);
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::FundingLost));
    assert!(!node.channel(PAYER).is_closed());
    node.turn(PAYER, |shard| shard.vouch(key).unwrap());
    assert!(node.channel(PAYER).is_closed());
}

#[test]
fn the_peer_is_told_our_fees_by_its_alias_until_a_public_channel_confirms() {
    for public in [false, true] {
        let mut node = trusting(1, Level::THREE);
        node.open_by_peer(PAYER, Proposal { public, ..at_once() });
        let named = |node: &Fixture| {
            let last = read::<ChannelUpdate>(node.heard(PAYER, 258).last().unwrap()).unwrap();
            ShortChannelId(last.contents.short_channel_id)
        };
        let alias = node.channel(PAYER).peer_alias().unwrap();
        assert_eq!(named(&node), alias);
        node.confirm(PAYER, scid(PAYER));
        assert_eq!(named(&node), if public { scid(PAYER) } else { alias });
    }
}

#[test]
fn a_peer_that_sees_the_confirmation_first_has_its_announcement_signatures_kept() {
    let (mut node, mut theirs) = (trusting(1, Level::THREE), Vec::new());
    node.open_by_peer(PAYER, Proposal { public: true, ..at_once() });
    node.as_peer(PAYER, |channel, env, effects| {
        channel.funding_confirmed(env, scid(PAYER), effects);
        let announcement = Announcement::of(channel, env.keys, env.chain_hash).unwrap();
        theirs = announcement.signatures(env.keys, channel.id());
    });
    node.send_raw(PAYER, theirs);
    node.settle();
    node.confirm(PAYER, scid(PAYER));
    assert!(node.channel(PAYER).announcement().is_some());
}

#[test]
fn a_channel_that_the_node_opens_forwards_at_once() {
    let us = Keys::from_seed(&[0; 32]).node_id().key();
    let limits = Limits { zero_conf_peers: vec![us], ..usual_limits() };
    let mut node = Fixture::without_channels([usual_limits(), limits], |_| ());
    node.open_as_usual(PAYER);
    node.propose(RECEIVER, at_once());
    node.settle();
    [2, 3].into_iter().for_each(|number| pay_by_alias(&mut node, number));
    node.settle();
    assert_each_ended_once(&node);
}

#[test]
fn the_node_proposes_none_past_the_bound_or_in_a_batch() {
    let batch = picket_onchain::Batch { key: ChannelKey(9), channels: 2 };
    for (mut node, batch, reason) in [
        (trusting(0, Level::THREE), None, "max_zero_conf_sat"),
        (trusting(1, Level::THREE), Some(batch), "alone"),
    ] {
        node.open_as_usual(PAYER);
        let (peer, proposal) = (node.channel(PAYER).peer(), at_once());
        node.turn(PAYER, |shard| {
            let key = shard.open(OpenRequest {
                peer,
                address: None,
                proposal,
                choices: Default::default(),
                batch,
            });
            assert!(shard.open_outcome(key).unwrap().unwrap_err().contains(reason));
        });
    }
}

/// The peer could pass such an update on, and so disable the other channel for the whole network.
#[test]
fn no_update_is_signed_under_a_peers_alias_that_is_another_channels_id() {
    let mut node = trusting(1, Level::THREE);
    node.open_as_usual(PAYER);
    node.open_by_peer(RECEIVER, at_once());
    let ready = lightning::ln::msgs::ChannelReady {
        channel_id: node.channel(RECEIVER).id().into(),
        next_per_commitment_point: node.node_id().key(),
        short_channel_id_alias: Some(scid(PAYER).0),
    };
    node.send_raw(RECEIVER, encode(&ready));
    node.settle();
    node.wait(3600);
    assert_eq!(node.channel(RECEIVER).peer_alias(), Some(scid(PAYER)));
    let named = |bytes: &_| read::<ChannelUpdate>(bytes).unwrap().contents.short_channel_id;
    let named = Vec::from_iter(node.heard(RECEIVER, 258).iter().map(|it| named(&it[..])));
    assert!(!named.is_empty() && !named.contains(&scid(PAYER).0), "{named:?}");
}

#[test]
fn a_channel_that_has_closed_frees_the_bound_once_its_funding_confirms() {
    let mut node = trusting(1, Level::THREE);
    node.open_by_peer(PAYER, at_once());
    node.pay(Payment::new(2));
    node.settle();
    let key = node.key(PAYER);
    node.hang_up(PAYER);
    node.turn(PAYER, |shard| shard.force_close(key, "the operator closed the channel"));
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Confirmed(scid(PAYER))));
    for _ in 0..2 {
        assert_eq!(offer(&mut node, RECEIVER, at_once()), Ok(0));
        node.take_over();
    }
}

#[test]
fn our_balance_in_a_peers_channel_counts_among_the_funds_once_it_is_in_use() {
    let node = unconfirmed();
    assert_eq!(node.shards[PAYER].funds().owned, node.channel(PAYER).worth());
}
