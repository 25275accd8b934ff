//! A simple close has several versions, and either side may have paid for the one that confirms.

use bitcoin::Transaction;
use picket_channel::{CloseOrder, Closure, Feerate};
use picket_history::Kind;
use picket_onchain::CloseKind;
use picket_onchain::deadlines::COOPERATIVE;

use crate::world::{PEER, US, World, with_and_without_takeovers};

const VBYTES: u64 = 169;

/// Has `host` begin or raise the close, and returns the version that it then has.
fn order(world: &mut World, host: usize, sat_per_vb: u32) -> Transaction {
    let order = CloseOrder { script: None, feerate: Some(Feerate(sat_per_vb * 250)) };
    for each in &mut world.hosts {
        each.act(|channel, _, _| channel.set_simple_close(true));
    }
    world.hosts[host].act(|channel, env, fx| channel.shutdown_as(&order, env, fx).unwrap());
    world.exchange();
    let Some(Closure::Cooperative(close)) = world.channel(host).closure() else { panic!("open") };
    close.clone()
}

fn close_fee_sat(world: &World, host: usize) -> i64 {
    let lines = world.hosts[host].books().lines;
    -lines.iter().filter(|it| it.kind == Kind::CloseFee).map(|it| it.change_msat).sum::<i64>()
        / 1000
}

#[test]
fn each_raise_is_broadcast_at_once_and_booked_to_the_side_that_pays() {
    for last in [US, PEER] {
        with_and_without_takeovers(|mut world| {
            for (host, rate) in [(last, 3), (1 - last, 6), (last, 12)] {
                let close = order(&mut world, host, rate).compute_txid();
                world.until("the version", |it| it.chain.transaction(close).unwrap().is_some());
            }
            world.confirm(world.funding);
            world.block();
            let fee = 12 * VBYTES as i64;
            assert_eq!([last, 1 - last].map(|host| close_fee_sat(&world, host)), [fee, 0]);
            world.audit(CloseKind::Cooperative, 0, 2_500);
        });
    }
}

#[test]
fn the_books_follow_a_reorganisation_to_an_earlier_version() {
    with_and_without_takeovers(|mut world| {
        let theirs = order(&mut world, PEER, 3);
        let ours = order(&mut world, US, 12);
        world.until("ours", |it| it.spender(it.funding).is_some_and(|it| it.tx == ours));
        world.mine(1);
        world.block();
        assert_eq!(close_fee_sat(&world, US), 12 * VBYTES as i64);
        world.chain.reorg(2, vec![theirs.clone()]).unwrap();
        world.mine(1);
        world.block();
        assert_eq!(world.spender(world.funding).unwrap().tx, theirs);
        assert_eq!([US, PEER].map(|host| close_fee_sat(&world, host)), [0, 3 * VBYTES as i64]);
        world.audit(CloseKind::Cooperative, 0, 500);
    });
}

#[test]
fn a_slow_version_in_the_mempool_gets_a_child_although_we_have_another() {
    let mut world = World::open(false);
    world.set_fees(1, 20, 1);
    let ours = order(&mut world, US, 3);
    world.until_closing();
    // As if we had signed the peer's raise and not kept it.
    let before = world.hosts[US].channel.clone();
    let theirs = order(&mut world, PEER, 6);
    world.until("theirs", |it| it.spender(it.funding).is_some_and(|it| it.tx == theirs));
    world.hosts[PEER].crash();
    world.hosts[US].crash();
    world.hosts[US].channel = before;
    world.hosts[US].take_over();
    assert_eq!(world.channel(US).closure(), Some(&Closure::Cooperative(ours)));
    world.settle();
    world.set_fees(1, 20, 20);
    world.mine(COOPERATIVE + 1);
    world.block();
    let found = world.spender(world.funding).unwrap();
    assert_eq!((found.tx.compute_txid(), found.height.is_some()), (theirs.compute_txid(), true));
    world.audit(CloseKind::Cooperative, 0, 6_000);
}

#[test]
fn a_raise_behind_a_child_reaches_the_mempool_at_the_least_rate_that_is_named() {
    // The peer has no output to give a child of its own.
    let mut world = World::new(false);
    world.push = bitcoin::Amount::ZERO;
    let mut world = world.with_channel();
    world.set_fees(1, 50, 1);
    order(&mut world, US, 2);
    world.until_closing();
    world.set_fees(1, 50, 20);
    world.mine(COOPERATIVE + 1);
    world.until_mempool_has(2);
    let fee = world.hosts[US].service().with_state(|it| it.fee_of_raised_close(crate::host::KEY));
    let least = world.channel(US).least_rate_above(fee.unwrap()).unwrap().0.div_ceil(250);
    let [short, enough] = [least - 2, least].map(|rate| {
        let version = order(&mut world, US, rate).compute_txid();
        world.settle();
        world.chain.transaction(version).unwrap().is_some()
    });
    assert_eq!((short, enough), (false, true));
}
