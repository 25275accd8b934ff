//! A cluster logs nothing that a release of its level cannot read.

use std::time::Duration;

use picket_channel::Preimage;
use picket_format::{ClusterLevel, Level};
use picket_router::own::{Change, Order};
use picket_router::{Item, PeerLimits};

use crate::doubt::restart_in_doubt;
use crate::fixture::*;
use crate::interceptor::{collected, intercept, seat_tool, settle_all};
use crate::own::AMOUNT;
use crate::peer_limits::limited;

fn of_level_3(node: &Fixture) -> usize {
    let is_new = |it: &&Item| matches!(it, Item::Asked(..) | Item::Own(Change::DoubtedUpTo(_)));
    node.items().iter().filter(is_new).count()
}

#[test]
fn questions_and_doubted_payments_are_logged_only_once_the_level_is_3() {
    let level = ClusterLevel::from(Level::TWO);
    let mut node = limited(PeerLimits { needs_interceptor: true, ..PeerLimits::default() });
    node.reconfigure(|it| it.level = level.clone());
    let order = Order { hash: Preimage([1; 32]).hash(), amount: AMOUNT, request: String::new() };
    node.at_home(|shard| shard.begin_payment(order, Duration::from_secs(60))).unwrap();
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.settle();
    intercept(&mut node, Payment::new(2));
    for (raised, logged) in [(Level::TWO, 0), (Level::THREE, 1)] {
        level.raise_to(raised);
        node.wait(2);
        assert_eq!(of_level_3(&node), logged);
        node.checkpoint();
        assert_eq!(of_level_3(&node), logged);
    }
    let questions = seat_tool(&mut node);
    assert_eq!((settle_all(&mut node, &questions), collected(&node)), (1, 1));
}
