//! What a peer is sent of other nodes' gossip.

use lightning::ln::msgs::*;
use picket_channel::{Height, Keys, encode, read};
use picket_gossip::{Catalog, Reader, Request};

use crate::fixture::Program::*;
use crate::fixture::*;

fn subscriber(since: u32) -> Reader {
    let mut reader = Reader::default();
    reader.subscribe(since.into()..u64::MAX);
    reader
}

fn asker(world: &World, request: Request) -> Reader {
    let mut reader = Reader::default();
    reader.set_edition(world.edition.get());
    reader.request(request, CHAIN);
    reader
}

fn page(reader: &mut Reader, instance: &Instance) -> Option<Vec<Vec<u8>>> {
    reader.order().map(|order| reader.handle_page(&order, instance.network.page(&order)))
}

/// All that the peer is owed.
fn sent(reader: &mut Reader, world: &World, instance: &Instance) -> Vec<Vec<u8>> {
    let (catalog, keys) = (Catalog::default(), Keys::from_seed(&[0; 32]));
    reader.set_edition(world.edition.get());
    let next = || match reader.is_behind(catalog.revision()) {
        true => Some(reader.step(&catalog, (&keys, CHAIN))),
        false => page(reader, instance),
    };
    std::iter::from_fn(next).flatten().collect()
}

/// How many are announcements of channels, announcements of nodes, and updates.
fn counts(messages: &[Vec<u8>]) -> [usize; 3] {
    [0, 1, 2].map(|kind| messages.iter().filter(|it| it[..2] == [1, kind]).count())
}

#[test]
fn a_subscriber_gets_each_message_once_as_it_was_signed_and_then_only_the_latest_changes() {
    let (mut world, mut instance) = (World::new(300, &[Lnd]), Instance::new());
    instance.run(&world, 5);
    let mut reader = subscriber(0);
    let all = sent(&mut reader, &world, &instance);
    let signed = world
        .listings
        .values()
        .flat_map(|it| [encode(&it.announcement), encode(&it.updates[0]), encode(&it.updates[1])]);
    assert_eq!((counts(&all), &all[..900]), ([300, 300, 600], &Vec::from_iter(signed)[..]));
    assert!(!reader.is_catching_up());

    let mut recent = subscriber(unix_s() - 60);
    assert_eq!(counts(&sent(&mut recent, &world, &instance)), [0; 3]);
    for ago in [20, 10] {
        world.listing(7).change(1, |update| update.timestamp = unix_s() - ago);
        world.say(peer(0), &world.listings[&scid(7).0].updates[1]);
    }
    instance.run(&world, 3);
    let latest = [encode(&world.listing(7).updates[1])];
    [reader, recent].iter_mut().for_each(|it| assert_eq!(sent(it, &world, &instance), latest));
}

#[test]
fn a_change_behind_a_subscriber_that_is_half_way_is_not_missed() {
    let (mut world, mut instance) = (World::new(300, &[Lnd]), Instance::new());
    instance.run(&world, 5);
    let mut reader = subscriber(0);
    reader.set_edition(world.edition.get());
    assert!(page(&mut reader, &instance).unwrap().concat().len() < 50 << 10);
    world.listing(0).change(0, |_| ());
    world.say(peer(0), &world.listings[&scid(0).0].updates[0]);
    instance.run(&world, 3);
    assert_eq!(
        sent(&mut reader, &world, &instance).pop(),
        Some(encode(&world.listing(0).updates[0]))
    );
}

#[test]
fn nothing_is_passed_on_that_is_forged_private_unchecked_or_spent() {
    let mut world = World { pruned_below: Height(2), ..World::new(6, &[Lnd]) };
    world.unreadable = Some(scid(1).block());
    world.outputs.remove(&scid(2).block());
    world.listing(4).updates[0].contents.fee_base_msat = 1;
    world.listing(5).change(0, |update| update.message_flags |= 2);
    let mut instance = Instance::new();
    instance.run(&world, 8);
    world.outputs.remove(&scid(3).block());
    instance.run(&world, 1);
    let all = sent(&mut subscriber(0), &world, &instance);
    let good = [4, 5].map(|it| world.listing(it).clone());
    let good = good.map(|it| [encode(&it.announcement), encode(&it.updates[1])]).concat();
    assert_eq!(Vec::from_iter(all.into_iter().filter(|it| it[1] != 1)), good);

    let range = QueryChannelRange { chain_hash: CHAIN, first_blocknum: 0, number_of_blocks: !0 };
    let reply = sent(&mut asker(&world, Request::Range(range)), &world, &instance).concat();
    let listed = read::<ReplyChannelRange>(&reply[2..]).unwrap().short_channel_ids;
    assert_eq!(listed, [scid(4).0, scid(5).0]);
}

#[test]
fn nothing_is_passed_on_over_which_lnd_would_hang_up() {
    let mut world = World::new(5, &[Lnd]);
    let records = [&[1][..], &[3, 0, 1, 0], &[0xfd, 0xd9, 3, 1, 0], &[1, 1, 7, 3, 0]];
    for (channel, records) in (0..).zip(records) {
        world.listing(channel).change(0, |update| update.excess_data = records.to_vec());
    }
    world.listing(4).extend_announcement(&[1]);
    let mut instance = Instance::new();
    instance.run(&world, 5);
    let all = sent(&mut subscriber(0), &world, &instance);
    assert_eq!((counts(&all)[0], counts(&all)[2]), (4, 5));
    assert!(all.contains(&encode(&world.listing(3).updates[0])));
    assert!(instance.network.read(|graph| graph.channel(scid(4)).is_some()), "our routes use it");

    let tails = [(&[][..], &[1][..], false), (&[0, 1, 1], &[], false), (&[99, 1], &[1, 0], true)];
    for (node, (addresses, records, is_fit)) in (1..).zip(tails) {
        let profile = profile_with(node, |it| {
            (it.excess_address_data, it.excess_data) = (addresses.to_vec(), records.to_vec());
            it.timestamp += 1;
        });
        world.say(peer(0), &profile);
        instance.run(&world, 3);
        let all = sent(&mut subscriber(0), &world, &instance);
        assert_eq!(all.contains(&encode(&profile)), is_fit, "{addresses:?}, {records:?}");
    }
}

#[test]
fn a_query_is_answered_with_each_node_once() {
    let (world, mut instance) = (World::new(100, &[Lnd]), Instance::new());
    instance.run(&world, 5);
    let short_channel_ids = (10..200).map(|it| scid(it).0).collect();
    let query = Request::Channels(QueryShortChannelIds { chain_hash: CHAIN, short_channel_ids });
    let mut answer = sent(&mut asker(&world, query), &world, &instance);
    let end = ReplyShortChannelIdsEnd { chain_hash: CHAIN, full_information: true };
    assert_eq!((answer.pop(), counts(&answer)), (Some(encode(&end)), [90, 91, 180]));
}

#[test]
fn a_peer_that_nobody_else_knows_is_announced_on_its_own_word() {
    let (mut world, mut instance) = (World::new(0, &[]), Instance::new());
    world.open(Listing::new(0, [US, 50]));
    world.introductions.borrow_mut().push(50);
    instance.run(&world, 100);
    assert_eq!(counts(&sent(&mut subscriber(0), &world, &instance)), [0, 1, 0]);
}

#[test]
fn a_successor_passes_on_all_that_its_predecessor_did() {
    for program in [Lnd, Ldk] {
        let (mut world, mut instance) = (World::new(9, &[program]), Instance::new());
        world.open(Listing::new(20, [US, 50]));
        instance.run(&world, 60);
        instance = Instance::on(instance.folder);
        instance.run(&world, 60);
        assert_eq!(counts(&sent(&mut subscriber(0), &world, &instance)), [9, 10, 18]);
    }
}

/// They may all have the graph from us.
#[test]
fn sources_that_bring_no_news_give_way() {
    let (world, mut instance) = (World::new(9, &[Lnd; 4]), Instance::new());
    let mut has_fourth = |seconds| {
        instance.run(&world, seconds);
        world.taps.borrow().contains_key(&peer(3))
    };
    assert_eq!([has_fourth(15), has_fourth(20)], [false, true]);
}
