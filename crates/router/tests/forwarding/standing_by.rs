//! What a standby keeps ready, and what a partial checkpoint leaves out.

use std::collections::BTreeMap;

use picket_channel::ChannelKey;
use picket_router::{Item, Record, Replica, State};

use crate::fixture::*;

/// Applies `items` at once, and returns for each channel that the chain service is told of whether it is watched.
fn follow(standby: &mut Replica, items: Vec<Item>) -> BTreeMap<ChannelKey, bool> {
    let mut told = BTreeMap::new();
    standby.apply_many(|many| items.into_iter().for_each(|item| many.apply(item)));
    standby.prepare(|key, watch| _ = told.insert(key, watch.is_some()));
    told
}

#[test]
fn a_standby_lists_each_channel_once_and_forgets_one_that_is_removed() {
    let (mut node, mut standby) = (Fixture::new(), Replica::new(2));
    let (keys, opened) = ([PAYER, RECEIVER].map(|peer| node.key(peer)), node.items());
    // So many are applied side by side.
    let many = [opened.clone(), vec![Item::Barrier; 2_000]].concat();
    assert_eq!(follow(&mut standby, many), keys.map(|key| (key, true)).into());
    let channel = node.channel(PAYER).clone();
    let listed = |it: &Replica| {
        (
            it.directory().find(channel.scid().unwrap()),
            it.directory().capacity_with(&channel.peer()),
        )
    };
    assert_eq!(listed(&standby), (Some((PAYER, keys[PAYER])), channel.funding().capacity));

    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(follow(&mut standby, node.items().split_off(opened.len())), [].into());
    assert_eq!(
        follow(&mut standby, vec![Item::Removed(keys[PAYER])]),
        [(keys[PAYER], false)].into()
    );
    assert_eq!(listed(&standby), Default::default());
}

#[test]
fn a_takeover_visits_only_the_busy_channels() {
    let visited = |node: &Fixture| {
        let mut standby = Replica::new(1);
        follow(&mut standby, node.items());
        let share = standby.resume(|_, _| panic!("it was ready"), &mut rand::rng()).1.remove(0);
        let (settings, chain) = (node.shards[0].settings().clone(), node.shards[0].chain().clone());
        share.start(settings.into(), chain).finish_turn(|_, _, _| ()).chain.len()
    };
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    let counts = Vec::from_iter(std::iter::from_fn(|| node.step().then(|| visited(&node))));
    assert_eq!((counts.iter().max(), counts.last()), (Some(&2), Some(&0)));
}

/// The items of a checkpoint.
fn checkpoint(node: &mut Fixture, is_partial: bool) -> Vec<Item> {
    let (before, directory) = (node.items().len(), node.shards[0].directory());
    let mut items = match is_partial {
        true => directory.mark_partial(|record| Record::decode(record).unwrap()),
        false => directory.mark_whole(Vec::new),
    };
    for shard in [PAYER, RECEIVER] {
        node.turn(shard, |shard| {
            shard.begin_checkpoint();
            shard.continue_checkpoint(usize::MAX);
        });
    }
    items.extend(node.items().split_off(before));
    items
}

#[test]
fn a_partial_checkpoint_has_only_the_changed_channel_and_restores_both() {
    let mut node = Fixture::new();
    let whole = checkpoint(&mut node, false);
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.force_close(key, "asked"));
    let [second, third] = [(); 2].map(|()| checkpoint(&mut node, true));
    let images = |items: &Vec<Item>| items.iter().filter(|it| matches!(it, Item::Link(_))).count();
    assert_eq!([&whole, &second, &third].map(images), [2, 1, 0]);

    let mut state = State::default();
    [whole, second, third].concat().into_iter().for_each(|item| state.apply_kept(item));
    let is_closed = |peer| state.link(node.key(peer)).unwrap().channel.is_closed();
    assert_eq!([PAYER, RECEIVER].map(is_closed), [false, true]);
}
