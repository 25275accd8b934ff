//! What the network hears of a public channel.

use std::time::Duration;

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{
    AnnouncementSignatures, ChannelAnnouncement, ChannelUpdate, GossipTimestampFilter,
    UnsignedChannelAnnouncement, UnsignedChannelUpdate,
};
use lightning::routing::gossip::NodeId as Name;
use lightning::types::features::ChannelFeatures;
use picket_channel::*;
use picket_gossip::{Announcement, verify};
use picket_router::Policy;

use super::with_payer_alone;
use crate::fixture::*;

const CHANNEL_UPDATE: u16 = 258;
const ANNOUNCEMENT_SIGNATURES: u16 = 259;
const DISABLED: u8 = 2;
const DONT_FORWARD: u8 = 2;

/// The receiver's channel is public and buried, and the payer subscribes to gossip. Gives the
/// receiver's `announcement_signatures`, which it has not sent.
fn unannounced() -> (Fixture, Vec<u8>) {
    let (mut node, mut theirs) = (with_payer_alone(), Vec::new());
    node.open_by_peer(RECEIVER, Proposal { public: true, ..halved() });
    node.confirm(RECEIVER, scid(RECEIVER));
    node.as_peer(RECEIVER, |channel, env, _| {
        let announcement = Announcement::of(channel, env.keys, env.chain_hash).unwrap();
        theirs = announcement.signatures(env.keys, channel.id());
    });
    let chain_hash = ChainHash::REGTEST;
    let all = GossipTimestampFilter { chain_hash, first_timestamp: 0, timestamp_range: u32::MAX };
    node.send_raw(PAYER, encode(&all));
    node.wait(1);
    (node, theirs)
}

fn announced() -> Fixture {
    let (mut node, theirs) = unannounced();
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
#[should_panic(expected = "known bug peers 4")]
fn an_update_bears_the_present_time_after_the_wall_clock_was_briefly_ahead() {
    const DAY_S: u64 = 24 * 3600;
    let mut node = announced();
    node.wait_with_clock_ahead(5, Duration::from_secs(365 * DAY_S));
    let (key, policy) = (node.key(RECEIVER), Policy { rate_ppm: 900, ..POLICY });
    node.turn(RECEIVER, |shard| shard.set_terms(key, Some(policy), None));
    node.wait(2);
    let last = updates(&node, RECEIVER).pop().unwrap();
    assert_eq!(last.fee_proportional_millionths, 900);
    assert!(u64::from(last.timestamp) < node.unix_s() + DAY_S, "known bug peers 4");
}

#[test]
#[should_panic(expected = "known bug peers 6")]
fn a_force_closed_channel_is_announced_as_disabled() {
    let mut node = announced();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.force_close(key, "the operator closed the channel"));
    node.wait(30);
    assert!(node.channel(RECEIVER).is_closed());
    let last = updates(&node, PAYER).pop().unwrap();
    assert_eq!(last.channel_flags & DISABLED, DISABLED, "known bug peers 6");
}

/// LND keeps the first of two updates that differ only in that flag, and gives it to the network.
#[test]
#[should_panic(expected = "known bug peers 12")]
fn no_update_of_a_public_channel_says_dont_forward() {
    let updates = updates(&announced(), RECEIVER);
    assert_eq!(updates.last().unwrap().message_flags & DONT_FORWARD, 0);
    assert!(updates.iter().all(|it| it.message_flags & DONT_FORWARD == 0), "known bug peers 12");
}

/// Once LND has the whole proof, it answers our signatures with that, and not with its own.
#[test]
#[should_panic(expected = "known bug peers 10")]
fn the_peers_signatures_are_taken_from_its_channel_announcement() {
    let (mut node, theirs) = unannounced();
    let signatures = |body| read::<AnnouncementSignatures>(body).unwrap();
    let (channel, ours) =
        (node.channel(RECEIVER), node.heard(RECEIVER, ANNOUNCEMENT_SIGNATURES)[0]);
    let mut ends = [
        (node.node_id(), channel.terms().local.keys.funding, signatures(ours)),
        (channel.peer(), channel.terms().remote.keys.funding, signatures(&theirs[2..])),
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
    node.send_raw(RECEIVER, encode(&whole));
    node.wait(2);
    assert!(node.is_connected(RECEIVER));
    assert!(node.channel(RECEIVER).announcement().is_some(), "known bug peers 10");
}
