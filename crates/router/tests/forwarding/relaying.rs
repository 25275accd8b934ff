//! A shard's part in passing on other nodes' gossip.

use std::sync::mpsc::{Receiver, channel};

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{GossipTimestampFilter, QueryChannelRange, ReplyChannelRange};
use lightning::types::features::NodeFeatures;
use picket_channel::{Height, NodeId, ShortChannelId, encode, read};
use picket_gossip::{Cursor, Edition, IDS_PER_REPLY, Order, Page, Profile};

use crate::announcing::announced;
use crate::fixture::*;

const EDITION: Edition = Edition { number: 1, is_whole: true };

fn publish(node: &mut Fixture) -> Receiver<(NodeId, Order)> {
    let (orders, ordered) = channel();
    node.turn(PAYER, |shard| shard.handle_edition(EDITION, orders));
    node.wait(2);
    ordered
}

fn subscribe(node: &mut Fixture) {
    let chain_hash = ChainHash::REGTEST;
    let all = GossipTimestampFilter { chain_hash, first_timestamp: 5, timestamp_range: !0 };
    node.send_raw(PAYER, encode(&all));
    node.settle();
}

fn fill(node: &mut Fixture, (peer, order): (NodeId, Order), next: Option<Cursor>) {
    let page = Page { edition: EDITION, messages: vec![vec![1, 1]], next, ..Page::default() };
    node.turn(PAYER, |shard| shard.handle_page(peer, &order, page));
}

#[test]
fn pages_are_ordered_one_at_a_time_at_a_fixed_pace_and_not_for_a_peer_that_does_not_read() {
    let mut node = Fixture::new();
    subscribe(&mut node);
    let (orders, id) = (publish(&mut node), node.channel(PAYER).peer());
    node.wait(5);
    let pages_in_a_second = |node: &mut Fixture| {
        node.peers[PAYER].heard.clear();
        for _ in 0..100 {
            orders.try_iter().for_each(|order| fill(node, order, Some(Cursor::START)));
            node.wait_ms(10);
        }
        node.heard(PAYER, 257).len()
    };
    let records = node.log.len();
    assert_eq!((pages_in_a_second(&mut node), node.log.len()), (1 + 20, records));
    node.turn(PAYER, |shard| shard.handle_backed_up(id, true));
    assert_eq!(pages_in_a_second(&mut node), 1);
    node.turn(PAYER, |shard| shard.handle_backed_up(id, false));
    node.wait(1);
    assert_eq!(pages_in_a_second(&mut node), 20);
    node.turn(PAYER, |shard| shard.hush(std::time::Duration::from_secs(1)));
    assert_eq!(pages_in_a_second(&mut node), 1);
}

#[test]
fn a_resumed_subscriber_is_sent_old_gossip_only_if_it_had_not_caught_up() {
    for (next, is_owed) in [(Some(Cursor::START), true), (None, false)] {
        let mut node = Fixture::new();
        subscribe(&mut node);
        let order = publish(&mut node).try_recv().unwrap();
        fill(&mut node, order, next);
        assert_eq!(node.take_over_resuming(), [true; 2]);
        let Ok((_, Order::News { timestamps, .. })) = publish(&mut node).try_recv() else {
            panic!("no news were ordered");
        };
        assert_eq!(timestamps.start == 5, is_owed);
    }
}

#[test]
fn a_list_has_our_channels_among_the_others_in_order() {
    let mut node = announced();
    let (orders, chain_hash) = (publish(&mut node), ChainHash::REGTEST);
    let mut ids =
        Vec::from_iter((0..20_000).map(|n| ShortChannelId::new(Height(n / 15), 9, n as u16)));
    node.send_raw(
        PAYER,
        encode(&QueryChannelRange { chain_hash, first_blocknum: 0, number_of_blocks: !0 }),
    );
    for _ in 0..20 {
        node.wait_ms(50);
        for (peer, order) in orders.try_iter() {
            let mut page = Page { edition: EDITION, ..Page::default() };
            if let Order::Ids(start) = order {
                page.ids =
                    ids.iter().copied().filter(|id| *id >= start).take(IDS_PER_REPLY + 1).collect();
            }
            node.turn(PAYER, |shard| shard.handle_page(peer, &order, page));
        }
    }
    let replies =
        node.heard(PAYER, 264).into_iter().map(|it| read::<ReplyChannelRange>(it).unwrap());
    let (ends, lists): (Vec<_>, Vec<_>) =
        replies.map(|it| (it.sync_complete, it.short_channel_ids)).unzip();
    ids.push(scid(RECEIVER));
    ids.sort();
    assert_eq!(ends, [false, false, true]);
    assert!(lists.concat().into_iter().eq(ids.iter().map(|id| id.0)));
}

#[test]
fn a_peers_announcement_is_handed_on_only_if_it_has_an_announced_channel() {
    let mut node = announced();
    for peer in [PAYER, RECEIVER] {
        let mut own = Vec::new();
        node.as_peer(peer, |_, env, _| {
            own = Profile::default().sign(env.keys, NodeFeatures::empty(), 9)
        });
        node.send_raw(peer, own);
    }
    node.settle();
    let mut collect = || [PAYER, RECEIVER].map(|it| node.shards[it].collect_introductions().len());
    assert_eq!([collect(), collect()], [[0, 1], [0, 0]]);
}
