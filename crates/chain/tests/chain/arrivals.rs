//! The books of a cheat on a channel that is moving in.

use picket_channel::Channel;
use picket_history::{Booking, Books, Kind};
use picket_onchain::ToChain;

use crate::host::KEY;
use crate::world::{PEER, US, World, eventually};

/// The peer's host only guards the channel, which is returned, and our revoked commitment has confirmed.
fn cheated() -> (World, Channel) {
    let mut world = World::open(false);
    let revoked = world.commitment_of(US);
    world.pay(US, 300_000);
    world.hosts[US].crash();
    let host = &mut world.hosts[PEER];
    let channel = host.channel.take().unwrap();
    ToChain::introduce_arrival(&channel).into_iter().for_each(|it| host.service().send(it));
    world.chain.mine_with(vec![revoked]).unwrap();
    world.mine(0);
    assert!(booked(&world, Kind::OpeningBalance) > 0 && booked(&world, Kind::Penalty) > 0);
    (world, channel)
}

fn booked(world: &World, kind: Kind) -> i64 {
    let change = |booking: &Booking| match booking {
        Booking::Line(line) if line.kind == kind => line.change_msat,
        _ => 0,
    };
    world.hosts[PEER].ties.bookings.lock().iter().map(change).sum()
}

#[test]
fn a_cheat_that_a_reorganisation_undoes_leaves_the_books() {
    for has_gone_live in [false, true] {
        let (mut world, channel) = cheated();
        if has_gone_live {
            world.hosts[PEER].crash();
        }
        world.chain.reorg(1, Vec::new()).unwrap();
        world.chain.clear_mempool().unwrap();
        if has_gone_live {
            world.hosts[PEER].channel = Some(channel);
            world.hosts[PEER].take_over();
        }
        world.mine(0);
        assert_eq!([Kind::OpeningBalance, Kind::Penalty].map(|it| booked(&world, it)), [0, 0]);
        if !has_gone_live {
            world.hosts[PEER].service().send(ToChain::Forget(KEY));
            world.hosts[PEER].service().wait_for_review();
            assert_eq!(world.hosts[PEER].closes().len(), 0);
        }
    }
}

#[test]
fn a_channel_that_goes_live_once_its_cheat_is_undone_is_not_among_the_closes() {
    for has_seen_it_undone in [false, true] {
        let (mut world, channel) = cheated();
        if !has_seen_it_undone {
            world.hosts[PEER].crash();
        }
        world.chain.reorg(1, Vec::new()).unwrap();
        world.chain.clear_mempool().unwrap();
        world.mine(0);
        let host = &mut world.hosts[PEER];
        host.channel = Some(channel);
        host.take_over();
        // No finding is read, since a shard that heard of the cheat would close the channel.
        eventually("its close to go", || host.closes().is_empty().then_some(()));
    }
}

#[test]
fn a_move_that_is_undone_before_its_penalty_confirms_books_no_loss() {
    let (world, _) = cheated();
    world.hosts[PEER].service().send(ToChain::Forget(KEY));
    world.hosts[PEER].service().wait_for_review();
    let kinds = [Kind::OpeningBalance, Kind::Penalty, Kind::Dust];
    assert_eq!(kinds.map(|it| booked(&world, it)), [0; 3]);
}

/// The penalty has confirmed, and the move is undone.
fn undone_after_the_penalty() -> World {
    let (mut world, _) = cheated();
    world.until("the penalty", |world| !world.chain.mempool().unwrap().is_empty());
    world.block();
    world.hosts[PEER].service().send(ToChain::Forget(KEY));
    world.hosts[PEER].service().wait_for_review();
    world
}

#[test]
fn a_move_that_is_undone_files_no_close_that_a_reorganisation_could_undo() {
    assert_eq!(undone_after_the_penalty().hosts[PEER].closes().len(), 0);
}

#[test]
fn the_books_follow_a_penalty_that_a_reorganisation_moves_after_an_undo() {
    let coins_msat = |world: &World| {
        let coins = world.hosts[PEER].service().purse().unwrap().coins.into_iter();
        coins.map(|coin| 1000 * coin.output.value.to_sat() as i64).sum::<i64>()
    };
    let total_msat =
        |world: &World| Books::of(world.hosts[PEER].ties.bookings.lock().clone()).total_msat();
    // The second also takes out the cheat.
    for depth in [1, 2] {
        let mut world = undone_after_the_penalty();
        let rest = total_msat(&world) - coins_msat(&world);
        for depth in [depth, 1] {
            world.chain.reorg(depth, Vec::new()).unwrap();
            world.mine(0);
            let without = coins_msat(&world);
            assert_eq!(total_msat(&world), rest + without);
            world.mine(1);
            assert!(coins_msat(&world) > without, "the penalty has confirmed again");
            assert_eq!(total_msat(&world), rest + coins_msat(&world));
        }
    }
}
