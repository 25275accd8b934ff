//! A peer that floods the node with what it says of itself has little of it logged.

use lightning::ln::msgs::ChannelReady;
use lightning::types::features::NodeFeatures;
use picket_channel::{Env, encode};
use picket_gossip::{Profile, Update};

use crate::fixture::*;

const MESSAGES: u32 = 500;

/// Has the receiver send a message for each number, and gives the node that a successor then finds.
fn flooded(message: impl Fn(&Fixture, &Env, u32) -> Vec<u8>) -> Fixture {
    let mut node = Fixture::new();
    node.wait(2);
    let (before, mut messages) = (node.items().len(), Vec::new());
    let (keys, limits, view) = (node.keys_of(RECEIVER), usual_limits(), view(TIP, true));
    for number in 1..=MESSAGES {
        messages.push(message(&node, &env(&keys, &limits, &view), number));
    }
    // An old one comes last, and must not replace the one that waits.
    messages.push(messages[messages.len() / 2].clone());
    messages.into_iter().for_each(|bytes| node.send_raw(RECEIVER, bytes));
    node.settle();
    node.wait(31);
    let logged = node.items().len() - before;
    assert!(logged < 20, "{logged} items were logged");
    assert!(node.is_connected(RECEIVER));
    node.take_over();
    node
}

#[test]
fn of_a_flood_of_updates_the_last_is_kept() {
    let node = flooded(|node, env, timestamp| {
        let ours = node.shards[RECEIVER].state().links().next().unwrap().update().unwrap();
        Update { timestamp, ..ours }.sign(env.keys, env.chain_hash, node.node_id())
    });
    let link = node.shards[RECEIVER].state().links().next().unwrap();
    assert_eq!(link.peer_update().unwrap().timestamp, MESSAGES);
}

#[test]
fn of_a_flood_of_announcements_the_last_is_kept() {
    let node =
        flooded(|_, env, time| Profile::default().sign(env.keys, NodeFeatures::empty(), time));
    let peer = node.channel(RECEIVER).peer();
    assert_eq!(node.shards[RECEIVER].state().peers()[&peer].announced_at, MESSAGES);
}

#[test]
fn of_a_flood_of_aliases_an_early_one_is_kept() {
    let node = flooded(|node, _, alias| {
        encode(&ChannelReady {
            channel_id: node.channel(RECEIVER).id().into(),
            next_per_commitment_point: node.node_id().key(),
            short_channel_id_alias: Some(alias.into()),
        })
    });
    assert_eq!(node.channel(RECEIVER).peer_alias().unwrap().0, 16);
}
