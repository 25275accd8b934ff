//! Onion messages, as LDK makes them, and floods of them.

use std::time::Duration;

use bitcoin::secp256k1::{PublicKey, Secp256k1};
use lightning::blinded_path::EmptyNodeIdLookUp;
use lightning::blinded_path::message::{BlindedMessagePath, MessageContext, MessageForwardNode};
use lightning::onion_message::async_payments::{AsyncPaymentsMessage, ReleaseHeldHtlc};
use lightning::onion_message::messenger::{Destination, OnionMessagePath, create_onion_message};
use lightning::sign::{KeysManager, ReceiveAuthKey};
use picket_channel::onion_message::KIND;
use picket_channel::{Keys, ShortChannelId, encode};
use picket_format::Level;
use picket_router::Connection;

use crate::fixture::*;

/// One for the node to pass to the receiver, which it names by `channel` or else by its id.
fn message(node: &Fixture, channel: Option<ShortChannelId>) -> Vec<u8> {
    message_to(node, node.channel(RECEIVER).peer().key(), channel)
}

fn message_to(node: &Fixture, to: PublicKey, channel: Option<ShortChannelId>) -> Vec<u8> {
    let (keys, curve) = (&KeysManager::new(&[9; 32], 0, 0, true), &Secp256k1::new());
    let node_id = node.shards[0].settings().keys.node_id().key();
    let hop = MessageForwardNode { node_id, short_channel_id: channel.map(|scid| scid.0) };
    let (key, context) = (ReceiveAuthKey([0; 32]), MessageContext::Custom(Vec::new()));
    let blinded = BlindedMessagePath::new(&[hop], to, key, context, keys, curve);
    let path = OnionMessagePath {
        intermediate_nodes: Vec::new(),
        destination: Destination::BlindedPath(blinded),
        first_node_addresses: Vec::new(),
    };
    let contents = AsyncPaymentsMessage::ReleaseHeldHtlc(ReleaseHeldHtlc {});
    let lookup = &EmptyNodeIdLookUp {};
    encode(&create_onion_message(&keys, &keys, &lookup, curve, path, contents, None).unwrap().1)
}

/// How many of the payer's `messages` reach the receiver within `seconds`.
fn passed(node: &mut Fixture, messages: Vec<Vec<u8>>, seconds: u64) -> usize {
    node.peers[RECEIVER].heard.clear();
    messages.into_iter().for_each(|bytes| node.send_raw(PAYER, bytes));
    node.settle();
    (0..100 * seconds).for_each(|_| node.wait_ms(10));
    node.heard(RECEIVER, KIND).len()
}

#[test]
fn a_message_is_passed_on_at_once_and_logs_nothing() {
    let mut node = Fixture::new();
    let (message, records) = (message(&node, None), node.log.len());
    assert_eq!(passed(&mut node, vec![message], 0), 1);
    assert_eq!(node.log.len(), records);
}

#[test]
fn a_channel_names_the_next_peer_only_by_an_alias_or_an_announced_id() {
    for (mut node, is_public) in [(Fixture::new(), 0), (crate::announcing::announced(), 1)] {
        let names = [node.channel(RECEIVER).alias(), scid(RECEIVER), scid(TWIN)];
        let messages = names.map(|name| message(&node, Some(name)));
        assert_eq!(messages.map(|it| passed(&mut node, vec![it], 2)), [1, is_public, 0]);
    }
}

#[test]
fn a_bad_message_is_dropped_in_silence() {
    let mut node = Fixture::new();
    node.wait(10);
    let good = message(&node, None);
    let damaged = [3, 37, 50, 100, good.len() - 1].map(|at| {
        let mut bytes = good.clone();
        bytes[at] ^= 1;
        bytes
    });
    let astray = message_to(&node, Keys::from_seed(&[99; 32]).node_id().key(), None);
    let bad = damaged.into_iter().chain([good[..2].to_vec(), good[..200].to_vec(), astray]);
    node.peers[PAYER].heard.clear();
    assert_eq!(passed(&mut node, bad.collect(), 2), 0);
    assert!(node.is_connected(PAYER) && node.peers[PAYER].heard.is_empty());
}

#[test]
fn a_flood_is_cut_to_the_peers_limit_and_ends_the_next_peers_rest_once_a_second() {
    let mut node = Fixture::new();
    let message = message(&node, None);
    let mut flood = || {
        let sent = passed(&mut node, vec![message.clone(); 3], 0);
        node.wait_ms(10);
        sent.max(node.heard(RECEIVER, KIND).len())
    };
    (0..300).for_each(|_| _ = flood());
    let batches = Vec::from_iter((0..500).map(|_| flood()).filter(|sent| *sent > 0));
    assert_eq!(batches, [20; 5]);
    assert_eq!(node.take_over_resuming(), [true; 2]);
}

#[test]
fn many_strangers_crowd_out_no_channel_peer_and_take_one_peeling_in_10_ms() {
    let mut node = Fixture::new();
    let (junk, honest) =
        (message_to(&node, node.channel(PAYER).peer().key(), None), message(&node, None));
    node.turn(PAYER, |shard| {
        for seed in 100..200 {
            let (id, address) =
                (Keys::from_seed(&[seed; 32]).node_id(), ([127, 0, 0, 1], 1).into());
            let features = picket_router::features(Level::NEWEST);
            shard.handle_connected(id, Connection(seed.into()), address, true, features);
            (0..10).for_each(|_| shard.handle_message(id, &junk));
        }
    });
    assert_eq!(passed(&mut node, vec![honest], 0), 0);
    assert_eq!(node.shards[PAYER].patience(), Duration::from_millis(10));
    node.wait_ms(10);
    assert_eq!(node.heard(RECEIVER, KIND).len(), 1);
}
