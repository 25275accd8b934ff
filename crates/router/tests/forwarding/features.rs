//! What follows when the node begins to offer a feature.

use lightning::ln::msgs::NodeAnnouncement;
use picket_channel::read;
use picket_format::{ClusterLevel, Level};

use crate::fixture::*;

/// 0.8.0 resumes no session that was offered more than its own features.
#[test]
fn level_3_has_the_features_of_0_8_0() {
    let flags = [0xa1, 0x51, 0x8a, 0x0a, 0xa0, 0x90, 0x08];
    assert_eq!(picket_router::features(Level::THREE).le_flags(), flags);
}

#[test]
fn the_node_announces_itself_again_when_the_level_rises() {
    let level = ClusterLevel::from(Level::THREE);
    let mut node = crate::announcing::announced_at(level.clone());
    level.raise_to(Level::FOUR);
    node.wait(5);
    let all = node.heard(PAYER, 257).into_iter().map(|it| read::<NodeAnnouncement>(it).unwrap());
    let [before, after] = Vec::from_iter(all.map(|it| it.contents)).try_into().unwrap();
    assert!(before.timestamp < after.timestamp);
    assert_eq!([before, after].map(|it| it.features.supports_simple_close()), [false, true]);
}

#[test]
fn an_outdated_connection_is_replaced_once_and_only_at_rest_and_payments_wait_for_it() {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    let (id, reestablish) = (node.channel(RECEIVER).peer(), node.take_raw(RECEIVER));
    node.turn(RECEIVER, |shard| shard.handle_outdated(id));
    node.overlook_messages(RECEIVER);
    node.wait(20);
    assert!(node.is_connected(RECEIVER));

    node.turn(RECEIVER, |shard| shard.handle_message(id, &reestablish));
    node.overlook_messages(RECEIVER);
    node.wait(2);
    assert!(!node.is_connected(RECEIVER) && node.is_connected(PAYER));
    node.pay(Payment::new(2));
    node.wait(30);
    node.connect(RECEIVER);
    node.wait(30);
    assert!(node.is_connected(RECEIVER));
    assert_eq!(node.ledger().len(), 1);
}
