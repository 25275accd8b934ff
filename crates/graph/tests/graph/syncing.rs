//! Getting the graph, and keeping what is false out of it.

use std::fs;

use picket_channel::Height;
use picket_gossip::{Feed, Heard};
use picket_graph::{File, Funding};

use crate::fixture::Program::*;
use crate::fixture::*;

#[test]
fn three_sources_share_the_work() {
    let (world, mut instance) = (World::new(3_000, &[Lnd; 5]), Instance::new());
    instance.run(&world, 5);
    assert_eq!(instance.ids(), Vec::from_iter((0..3_000).map(scid)));
    assert!(instance.network.is_synced());
    assert_eq!(world.taps.borrow().len(), 3);
    assert!(world.channels_sent.get() <= 2 * 3_000);
    assert_eq!(instance.network.read(|it| it.channel(scid(7)).unwrap().capacity()), Some(CAPACITY));
}

#[test]
fn peers_that_do_not_answer_give_way() {
    let (world, mut instance) = (World::new(9, &[Silent, Silent, Silent, Lnd]), Instance::new());
    instance.run(&world, 5);
    assert!(!instance.network.is_synced());
    instance.run(&world, 10);
    assert_eq!(instance.ids().len(), 9);
}

#[test]
fn ldk_is_asked_by_its_first_filter_and_reconnected_only_if_that_is_spent() {
    for is_spent in [false, true] {
        let (world, mut instance) = (World::new(9, &[Ldk]), Instance::new());
        world.filtered.borrow_mut().extend(is_spent.then_some(peer(0)));
        instance.run(&world, 120);
        assert_eq!(instance.ids().len(), 9);
        assert_eq!(world.reconnections.get(), usize::from(is_spent));
    }
}

#[test]
fn only_what_is_signed_and_funded_is_kept() {
    let (mut world, mut instance) = (World::new(9, &[Lnd]), Instance::new());
    let other = world.listing(8).clone();
    world.listing(0).announcement.bitcoin_signature_2 = other.announcement.bitcoin_signature_2;
    world.outputs.remove(&scid(1).block());
    world.outputs.insert(scid(2).block(), other.output());
    world.open(Listing::new(3, [US, 4]));
    world.open(Listing::new(200_000, [1, 2]));
    world.listing(4).updates[0].contents.fee_proportional_millionths = 1;
    world.listing(5).change(0, |update| update.timestamp += 3 * 24 * 3600);
    world.listing(6).change(0, |update| update.timestamp -= 15 * 24 * 3600);
    instance.run(&world, 5);
    assert_eq!(instance.ids(), [4, 5, 6, 7, 8].map(scid));
    assert_eq!([4, 5, 6, 7].map(|it| instance.rate_ppm(it, 0)), [None, None, None, Some(100)]);
    assert_eq!(instance.network.read(|graph| graph.nodes().count()), 6);

    // A false announcement has not kept the true one out.
    world.open(Listing::new(2, [3, 4]));
    instance.run(&world, 30);
    assert_eq!(instance.ids()[0], scid(2));
}

#[test]
fn a_source_of_forgeries_is_dropped() {
    let (mut world, mut instance) = (World::new(9, &[Lnd; 4]), Instance::new());
    instance.run(&world, 5);
    let mut forged = world.listing(0).updates[0].clone();
    forged.contents.timestamp += 1;
    (0..200).for_each(|_| world.say(peer(0), &forged));
    instance.run(&world, 6);
    assert_eq!([0, 3].map(|it| world.taps.borrow().contains_key(&peer(it))), [false, true]);
}

#[test]
fn spent_channels_go_after_72_blocks_and_silent_ones_after_two_weeks() {
    let (mut world, mut instance) = (World::new(9, &[Lnd]), Instance::new());
    instance.run(&world, 5);
    world.outputs.remove(&scid(0).block());
    let undone = world.outputs.remove_entry(&scid(1).block());
    instance.run(&world, 5);
    world.mined = 71;
    instance.run(&world, 5);
    assert_eq!(instance.ids().len(), 9, "a splice may yet be announced");
    world.outputs.extend(undone);
    world.mined = 72;
    instance.run(&world, 60);
    assert_eq!((instance.ids().len(), world.channels_sent.get()), (8, 9));
    instance.network.write(|graph| graph.prune(unix_s() + 15 * 24 * 3600));
    assert_eq!(instance.network.read(|graph| graph.nodes().count()), 0);
}

#[test]
fn a_block_that_cannot_be_read_holds_up_only_its_own_channels() {
    let mut world = World { unreadable: Some(scid(0).block()), ..World::new(3, &[Lnd]) };
    let mut instance = Instance::new();
    instance.run(&world, 8);
    assert_eq!(instance.ids(), [1, 2].map(scid));
    world.unreadable = None;
    instance.run(&world, 2);
    assert_eq!(instance.ids(), [0, 1, 2].map(scid));
}

#[test]
fn a_pruned_chain_source_leaves_the_funding_unknown() {
    let world = World { pruned_below: Height(2), ..World::new(3, &[Lnd]) };
    let mut instance = Instance::new();
    instance.run(&world, 5);
    let is_unknown =
        |it| instance.network.read(|g| g.channel(scid(it)).unwrap().funding) == Funding::Unknown;
    assert_eq!([0, 1].map(is_unknown), [true, false]);
}

#[test]
fn a_successor_starts_from_the_file_and_fetches_each_message_once_with_no_block() {
    let (mut world, mut first) = (World::new(9, &[Lnd]), Instance::new());
    first.run(&world, 10);
    let (bytes, folder) =
        (fs::read(first.folder.path().join("graph")).unwrap(), Instance::new().folder);
    File(folder.path().join("graph")).adopt(&bytes).unwrap();
    let mut second = Instance::on(folder);
    assert_eq!(second.ids(), first.ids());

    world.listing(3).change(1, |update| {
        update.fee_proportional_millionths = 7;
        // LND's record of an inbound fee: -1 msat and -2 ppm.
        update.excess_data = [&[0xfd, 0xd9, 0x03, 8][..], &[0xff; 7], &[0xfe]].concat();
    });
    world.pruned_below = Height(u32::MAX);
    second.run(&world, 60);
    assert!(second.network.read(|graph| graph.channels(..).all(|(_, it)| it.capacity().is_some())));
    assert_eq!((second.rate_ppm(3, 1), world.channels_sent.get()), (Some(7), 9 + 9));
    let policy = second.network.read(|graph| graph.channel(scid(3)).unwrap().policies[1]);
    assert_eq!(policy.unwrap().inbound, (-1, -2));
}

#[test]
fn a_damaged_file_is_dropped_and_not_copied() {
    let (world, mut instance) = (World::new(3, &[Lnd]), Instance::new());
    instance.run(&world, 10);
    let file = File(instance.folder.path().join("graph"));
    let whole = fs::read(&file.0).unwrap();
    for at in (0..whole.len()).step_by(37) {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &whole[..at]] {
            assert!(file.adopt(damaged).is_err());
            fs::write(&file.0, damaged).unwrap();
            instance = Instance::on(instance.folder);
            assert_eq!(instance.ids(), []);
        }
    }
    instance.run(&world, 10);
    assert_eq!(Instance::on(instance.folder).ids().len(), 3);
}

#[test]
fn the_queue_drops_what_it_has_no_room_for() {
    let mut feed = Feed::default();
    for _ in 0..2 {
        (0..1_000).for_each(|_| feed.tap().push(peer(0), Heard::Message(256, vec![0; 65_000])));
        assert!((100..140).contains(&feed.by_ref().count()));
    }
}

/// Each costs its sender four signatures, and the chain source the reading of a block.
#[test]
fn a_source_of_channels_that_do_not_exist_is_dropped_with_them_and_ousts_no_other() {
    let (world, mut instance) = (World::new(9, &[Lnd; 4]), Instance::new());
    instance.run(&world, 5);
    (100..2_100).for_each(|n| world.say(peer(0), &Listing::new(n, [50, 51]).announcement));
    let sources = || [0, 1, 2].map(|it| world.taps.borrow().contains_key(&peer(it)));
    instance.run_with(&world, 25, 0);
    assert_eq!(sources(), [true; 3], "honest sources list fewer channels than are claimed");
    instance.run_with(&world, 10, 100);
    assert_eq!(sources(), [false, true, true]);
    assert_eq!(instance.network.read(|graph| graph.unchecked()), 0);
    assert_eq!(instance.ids().len(), 9);
}

#[test]
#[should_panic(expected = "known bug edge 32")]
fn a_false_channel_in_a_pruned_block_is_kept_out() {
    let mut world = World { pruned_below: Height(2), ..World::new(3, &[Lnd]) };
    world.outputs.remove(&scid(0).block());
    let mut instance = Instance::new();
    instance.run(&world, 5);
    assert_eq!(instance.ids(), [1, 2].map(scid), "known bug edge 32");
}
