//! What the network hears of a public channel.

use std::time::Duration;

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{
    AnnouncementSignatures, ChannelAnnouncement, ChannelUpdate, GossipTimestampFilter,
    QueryShortChannelIds, UnsignedChannelAnnouncement, UnsignedChannelUpdate,
};
use lightning::routing::gossip::NodeId as Name;
use lightning::types::features::ChannelFeatures;
use picket_channel::*;
use picket_format::{ClusterLevel, Level};
use picket_gossip::{Announcement, Update, verify};
use picket_onchain::Finding;
use picket_router::{Policy, Shard};

use crate::fixture::*;

const CHANNEL_ANNOUNCEMENT: u16 = 256;
const CHANNEL_UPDATE: u16 = 258;
const ANNOUNCEMENT_SIGNATURES: u16 = 259;
const GOSSIP_FILTER: u16 = 265;
const DAY_S: u64 = 24 * 3600;
const DISABLED: u8 = 2;
const DONT_FORWARD: u8 = 2;

/// The receiver's channel is public and buried, and the payer subscribes to gossip. Gives the
/// receiver's `announcement_signatures`, which it has not sent.
fn unannounced() -> (Fixture, Vec<u8>) {
    with_channels(without_channels())
}

fn with_channels(mut node: Fixture) -> (Fixture, Vec<u8>) {
    node.open_as_usual(PAYER);
    let theirs = open_public(&mut node, RECEIVER);
    subscribe(&mut node, PAYER);
    (node, theirs)
}

fn without_channels() -> Fixture {
    Fixture::without_channels([usual_limits(), usual_limits()], |_| ())
}

/// Whichever `peer` opens it, it has the receiver's short id.
fn open_public(node: &mut Fixture, peer: usize) -> Vec<u8> {
    let mut theirs = Vec::new();
    node.open_by_peer(peer, Proposal { public: true, ..halved() });
    node.confirm(peer, scid(RECEIVER));
    node.as_peer(peer, |channel, env, _| {
        let announcement = Announcement::of(channel, env.keys, env.chain_hash).unwrap();
        theirs = announcement.signatures(env.keys, channel.id());
    });
    theirs
}

/// Gives the updates that the peer is then sent.
pub fn subscribe(node: &mut Fixture, peer: usize) -> Vec<UnsignedChannelUpdate> {
    let chain_hash = ChainHash::REGTEST;
    let all = GossipTimestampFilter { chain_hash, first_timestamp: 0, timestamp_range: u32::MAX };
    node.peers[peer].heard.clear();
    node.send_raw(peer, encode(&all));
    node.wait(2);
    updates(node, peer)
}

pub fn announced() -> Fixture {
    announced_at(Level::NEWEST.into())
}

pub fn announced_at(level: ClusterLevel) -> Fixture {
    let node = Fixture::without_channels([usual_limits(), usual_limits()], |it| it.level = level);
    let (mut node, theirs) = with_channels(node);
    node.send_raw(RECEIVER, theirs);
    node.wait(2);
    assert_eq!(updates(&node, PAYER).last().unwrap().channel_flags & DISABLED, 0);
    node
}

/// The node's updates of the public channel that a peer has heard.
fn updates(node: &Fixture, peer: usize) -> Vec<UnsignedChannelUpdate> {
    let bodies = node.heard(peer, CHANNEL_UPDATE).into_iter();
    let all = bodies.map(|body| read::<ChannelUpdate>(body).unwrap().contents);
    all.filter(|update| update.short_channel_id == scid(RECEIVER).0).collect()
}

/// LDK drops an update from over a day ahead.
#[test]
fn an_update_bears_the_present_time_after_the_wall_clock_was_briefly_ahead() {
    let mut node = announced();
    node.wait_with_clock_ahead(5, Duration::from_secs(10 * DAY_S));
    let (key, policy) = (node.key(RECEIVER), Policy { rate_ppm: 900, ..POLICY });
    node.turn(RECEIVER, |shard| {
        shard.set_terms(picket_router::PolicyChange::new(key, Some(policy), None))
    });
    node.wait(2);
    let last = updates(&node, RECEIVER).pop().unwrap();
    assert_eq!(last.fee_proportional_millionths, 900);
    assert!(u64::from(last.timestamp) < node.unix_s() + DAY_S);
}

#[test]
fn a_timestamp_that_nobody_can_have_taken_is_given_up() {
    let mut node = announced();
    // For so long that the node believes it.
    node.wait_with_clock_ahead(3_700, Duration::from_secs(365 * DAY_S));
    let lead = |node: &Fixture| {
        u64::from(updates(node, PAYER).pop().unwrap().timestamp).abs_diff(node.unix_s())
    };
    assert!(lead(&node) > 364 * DAY_S);
    node.wait(700);
    assert!(lead(&node) < 700);
}

#[test]
fn a_force_closed_channel_is_announced_as_disabled() {
    let mut node = announced();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.force_close(key, "the operator closed the channel"));
    node.wait(30);
    assert!(node.channel(RECEIVER).is_closed());
    let last = updates(&node, PAYER).pop().unwrap();
    assert_eq!(last.channel_flags & DISABLED, DISABLED);
    node.wait(600);
    assert_eq!(subscribe(&mut node, PAYER), [], "its funding is spent by now");
}

#[test]
fn a_channel_that_takes_a_reorganised_ones_id_stays_announced() {
    let mut node = without_channels();
    for peer in [PAYER, RECEIVER] {
        let theirs = open_public(&mut node, peer);
        node.send_raw(peer, theirs);
        node.wait(1);
        if peer == PAYER {
            let moved = node.key(PAYER);
            node.hang_up(PAYER);
            node.turn(PAYER, |shard| shard.handle_finding(moved, Finding::FundingLost));
        }
    }
    let moved = node.key(PAYER);
    for is_forgotten in [false, true] {
        node.wait(2);
        if is_forgotten {
            node.turn(PAYER, |shard| shard.handle_finding(moved, Finding::Resolved));
        }
        node.peers[RECEIVER].heard.clear();
        node.wait(5);
        assert_eq!(updates(&node, RECEIVER), [], "it was withdrawn and listed again");
        let heard = subscribe(&mut node, RECEIVER);
        assert_eq!(Vec::from_iter(heard.iter().map(|it| it.channel_flags & DISABLED)), [0]);
    }
}

/// LND names such a channel by its place in the chain in what it sends us.
#[test]
fn a_peers_update_of_a_channel_that_payers_know_only_by_alias_is_kept() {
    let mut node = without_channels();
    node.open_as_usual(PAYER);
    node.open_alias_only(RECEIVER);
    let ours = node.shards[PAYER].state().links().next().unwrap().update().unwrap();
    let (theirs, id) = (Update { scid: scid(RECEIVER), rate_ppm: 7, ..ours }, node.node_id());
    node.as_peer(RECEIVER, |_, env, effects| {
        effects.messages.push(theirs.sign(env.keys, env.chain_hash, id));
    });
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(node.shards[RECEIVER].state().links().next().unwrap().peer_update(), Some(theirs));
    assert_eq!(node.refusals(), [FailureCode::UnknownNextPeer]);
}

/// LND puts away an update that names an alias before it has entered the channel in its graph, and
/// never looks at it again. Its own first update shows that it has.
#[test]
fn our_update_is_repeated_once_when_the_peers_first_comes() {
    let mut node = without_channels();
    node.open_alias_only(RECEIVER);
    let ours = node.shards[RECEIVER].state().links().next().unwrap().update().unwrap();
    let (first, id) = (node.heard(RECEIVER, CHANNEL_UPDATE)[0].to_vec(), node.node_id());
    for timestamp in [ours.timestamp, ours.timestamp + 1] {
        let theirs = Update { scid: scid(RECEIVER), timestamp, ..ours };
        node.as_peer(RECEIVER, |_, env, effects| {
            effects.messages.push(theirs.sign(env.keys, env.chain_hash, id));
        });
        node.settle();
        assert_eq!(node.heard(RECEIVER, CHANNEL_UPDATE), [&first, &first]);
    }
}

/// LND bans a node that has announced 100 spent channels to it.
#[test]
fn a_closed_channel_is_never_announced_again() {
    let closes: [fn(&mut Shard, ChannelKey); 2] = [
        |shard, key| shard.force_close(key, "the operator closed the channel"),
        |shard, key| shard.handle_finding(key, Finding::Spent),
    ];
    for (close, was_disabled) in closes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut node = announced();
        let key = node.key(RECEIVER);
        node.hang_up(RECEIVER);
        if was_disabled {
            node.turn(RECEIVER, |shard| shard.close(key));
        }
        node.turn(RECEIVER, |shard| close(shard, key));
        subscribe(&mut node, PAYER);
        let short_channel_ids = vec![scid(RECEIVER).0];
        let query = QueryShortChannelIds { chain_hash: ChainHash::REGTEST, short_channel_ids };
        node.send_raw(PAYER, encode(&query));
        node.wait(2);
        assert_eq!(node.heard(PAYER, CHANNEL_ANNOUNCEMENT).len(), 0);
    }
}

#[test]
fn a_public_peer_that_asked_for_no_gossip_hears_that_another_channel_is_disabled() {
    let mut node = without_channels();
    node.open_by_peer(PAYER, Proposal { public: true, ..halved() });
    node.confirm(PAYER, scid(PAYER));
    let theirs = open_public(&mut node, RECEIVER);
    node.send_raw(RECEIVER, theirs);
    node.wait(2);
    node.take_over();
    node.connect(PAYER);
    node.peers[PAYER].heard.clear();
    node.settle();
    node.wait(3);
    assert_eq!(updates(&node, PAYER), [], "a takeover is no news");
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.close(key));
    node.wait(2);
    let flags = updates(&node, PAYER).into_iter().map(|it| it.channel_flags & DISABLED);
    assert_eq!(Vec::from_iter(flags), [DISABLED]);
}

#[test]
fn a_peer_that_never_announces_itself_is_not_asked_for_gossip_for_ever() {
    let ranges = |node: &Fixture| {
        let range = |body| read::<GossipTimestampFilter>(body).unwrap().timestamp_range;
        Vec::from_iter(node.heard(PAYER, GOSSIP_FILTER).into_iter().map(range))
    };
    let mut node = Fixture::new();
    node.wait(299);
    assert_eq!(ranges(&node), [u32::MAX]);
    node.wait(600);
    assert_eq!(ranges(&node), [u32::MAX, 0]);
}

#[test]
fn a_peer_whose_announcement_the_network_lacks_is_asked_once_on_each_connection() {
    let asked = |node: &mut Fixture| {
        node.peers[RECEIVER].heard.clear();
        let peer = node.channel(RECEIVER).peer();
        node.turn(RECEIVER, |shard| shard.seek_profile(peer));
        node.wait(301);
        let range = |body| read::<GossipTimestampFilter>(body).unwrap().timestamp_range;
        Vec::from_iter(node.heard(RECEIVER, GOSSIP_FILTER).into_iter().map(range))
    };
    let mut node = announced();
    for _ in 0..2 {
        node.wait(301);
        assert_eq!([asked(&mut node), asked(&mut node)], [vec![u32::MAX, 0], vec![]]);
        node.hang_up(RECEIVER);
        node.connect(RECEIVER);
    }
}

/// LND keeps the first of two updates that differ only in that flag, and gives it to the network.
#[test]
fn no_update_of_a_public_channel_says_dont_forward() {
    let updates = updates(&announced(), RECEIVER);
    assert_eq!(updates.last().unwrap().message_flags & DONT_FORWARD, 0);
    assert!(updates.iter().all(|it| it.message_flags & DONT_FORWARD == 0));
}

/// Once LND has the whole proof, it answers our signatures with that, and not with its own.
#[test]
fn the_peers_signatures_are_taken_from_its_channel_announcement() {
    let (mut node, theirs) = unannounced();
    let signatures = |body| read::<AnnouncementSignatures>(body).unwrap();
    let (channel, ours) =
        (node.channel(RECEIVER), node.heard(RECEIVER, ANNOUNCEMENT_SIGNATURES)[0]);
    let mut ends = [
        (node.node_id(), channel.funding().local_key, signatures(ours)),
        (channel.peer(), channel.funding().remote_key, signatures(&theirs[2..])),
    ];
    ends.sort_by_key(|(id, ..)| *id);
    let [(id_1, key_1, first), (id_2, key_2, second)] = ends;
    let name = |point: Point| Name::from_pubkey(&point.key());
    let contents = UnsignedChannelAnnouncement {
        features: ChannelFeatures::empty(),
        chain_hash: ChainHash::REGTEST,
        short_channel_id: scid(RECEIVER).0,
        node_id_1: name(id_1),
        node_id_2: name(id_2),
        bitcoin_key_1: name(key_1),
        bitcoin_key_2: name(key_2),
        excess_data: Vec::new(),
    };
    assert!(verify(&contents, &first.node_signature, &id_1));
    assert!(verify(&contents, &second.bitcoin_signature, &key_2));
    let whole = ChannelAnnouncement {
        node_signature_1: first.node_signature,
        node_signature_2: second.node_signature,
        bitcoin_signature_1: first.bitcoin_signature,
        bitcoin_signature_2: second.bitcoin_signature,
        contents,
    };
    let forged = ChannelAnnouncement {
        bitcoin_signature_1: first.node_signature,
        bitcoin_signature_2: second.node_signature,
        ..whole.clone()
    };
    node.send_raw(RECEIVER, encode(&forged));
    node.wait(2);
    assert!(node.channel(RECEIVER).announcement().is_none());
    node.send_raw(RECEIVER, encode(&whole));
    node.wait(2);
    assert!(node.is_connected(RECEIVER));
    assert!(node.channel(RECEIVER).announcement().is_some());
}

#[test]
fn an_update_bears_the_present_time_after_hours_parked() {
    let mut node = announced();
    node.park(5 * 3600);
    let (key, policy) = (node.key(RECEIVER), Policy { rate_ppm: 900, ..POLICY });
    node.turn(RECEIVER, |shard| {
        shard.set_terms(picket_router::PolicyChange::new(key, Some(policy), None))
    });
    node.wait(2);
    let last = updates(&node, RECEIVER).pop().unwrap();
    assert!(u64::from(last.timestamp).abs_diff(node.unix_s()) < 10);
}

#[test]
fn a_successor_whose_clock_is_days_ahead_dates_no_update_in_the_future() {
    let mut node = announced();
    node.clock_ahead = Duration::from_secs(10 * DAY_S);
    crate::take_over_and_reconnect(&mut node);
    node.wait(2 * 3600);
    let (key, policy) = (node.key(RECEIVER), Policy { rate_ppm: 900, ..POLICY });
    node.turn(RECEIVER, |shard| {
        shard.set_terms(picket_router::PolicyChange::new(key, Some(policy), None))
    });
    let last = node.shards[RECEIVER].state().links().next().unwrap().update().unwrap();
    assert_eq!((last.rate_ppm, u64::from(last.timestamp)), (900, node.unix_s()));
}

/// LND sends one when its operator turns aliases on, and then refuses the real id.
#[test]
fn an_alias_that_comes_with_a_later_channel_ready_is_kept() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    node.settle();
    let ready = lightning::ln::msgs::ChannelReady {
        channel_id: node.channel(RECEIVER).id().into(),
        next_per_commitment_point: node.node_id().key(),
        short_channel_id_alias: Some(77),
    };
    node.as_peer(RECEIVER, |_, _, effects| effects.messages.push(picket_channel::encode(&ready)));
    node.settle();
    crate::take_over_and_reconnect(&mut node);
    assert_eq!(node.channel(RECEIVER).peer_alias().map(|alias| alias.0), Some(77));
    // Its point is long outdated.
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(node.ledger().len(), 2);
}

also_with_lifted_limits!(
    a_public_peer_that_asked_for_no_gossip_hears_that_another_channel_is_disabled,
    an_alias_that_comes_with_a_later_channel_ready_is_kept,
);

#[test]
#[should_panic(expected = "known bug listed 20")]
fn known_bug_a_channel_whose_funding_has_moved_is_not_announced_again() {
    let (mut node, theirs) = unannounced();
    node.send_raw(RECEIVER, theirs);
    node.wait(2);
    let (key, signed) = (node.key(RECEIVER), node.heard(RECEIVER, ANNOUNCEMENT_SIGNATURES).len());
    for finding in [Finding::MovedTo(scid(5)), Finding::Funding(picket_onchain::Standing::Moved)] {
        node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
    }
    node.wait(2);
    assert!(node.heard(RECEIVER, ANNOUNCEMENT_SIGNATURES).len() > signed, "known bug listed 20");
}
