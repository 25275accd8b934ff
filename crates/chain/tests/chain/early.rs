//! An outside wallet broadcasts a funding, which confirms before its channel has a commitment.

use bitcoin::{Amount, OutPoint, Script, TxOut};
use picket_format::Level;
use picket_history::{Booking, Books};
use picket_simchain::faucet;

use crate::world::{CAPACITY, DEPOSIT, PEER, US, World};

#[test]
fn a_funding_that_confirms_before_it_is_handed_or_signed_for_opens_its_channel() {
    for is_handed_first in [true, false] {
        let (mut world, mut mined) = (World::new(false), None);
        world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
            let (service, tx) =
                (world.hosts[US].service().clone(), faucet::transaction(vec![output.clone()]));
            world.offer_address(US, output);
            if is_handed_first {
                service.hand(tx.clone(), true).unwrap();
            }
            world.chain.mine_with(vec![tx.clone()]).unwrap();
            mined = Some(world.height());
            world.mine(1);
            if !is_handed_first {
                service.examine(&tx, true).unwrap();
                service.hand(tx.clone(), true).unwrap();
            }
            OutPoint::new(tx.compute_txid(), 0)
        });
        world.hosts[US].take_over();
        world.mine(1);
        assert_eq!(world.channel(US).scid().map(|scid| scid.block()), mined);

        // The books, which each block checks, follow a reorganisation of it too.
        world.chain.reorg(3, Vec::new()).unwrap();
        world.mine(0);
        world.mine(1);
        world.chain.mine_with(vec![world.commitment_of(PEER)]).unwrap();
        world.mine(1);
        world.block();
        assert!(world.hosts[US].wallet().to_sat() > DEPOSIT + CAPACITY / 2 - 5_000);
    }
}

#[test]
fn a_funding_that_confirms_and_is_never_handed_opens_its_channel() {
    let mut world = World::new(false);
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        world.offer_address(US, output.clone());
        world.chain.mine_with(vec![faucet::transaction(vec![output])]).unwrap();
        world.mine(1);
        world.hosts[US].funded.take().expect("its shard is told").unwrap()
    });
    world.mine(1);
    world.until("its place", |world| world.channel(US).scid().is_some());
    assert_eq!(world.hosts[US].funded, None);
}

#[test]
fn a_wrong_output_of_a_funding_that_has_confirmed_does_not_cost_the_right_one() {
    let mut world = World::new(false);
    let output =
        TxOut { value: Amount::from_sat(CAPACITY), script_pubkey: Script::new().to_p2wsh() };
    world.offer_address(US, output.clone());
    let short = TxOut { value: output.value / 2, ..output.clone() };
    let tx = faucet::transaction(vec![short, output.clone(), output]);
    world.chain.mine_with(vec![tx.clone()]).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].funded, Some(Ok(OutPoint::new(tx.compute_txid(), 1))));
}

/// Core Lightning and LDK do not look back either.
#[test]
#[should_panic(expected = "known bug teller 2")]
fn known_bug_a_peer_that_signs_after_it_has_read_the_block_never_sees_the_funding() {
    let mut world = World::new(false);
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        world.offer_address(US, output.clone());
        world.chain.mine_with(vec![faucet::transaction(vec![output])]).unwrap();
        world.mine(0);
        world.hosts[US].funded.take().unwrap().unwrap()
    });
    world.mine(6);
    world.until("its place", |world| world.channel(US).scid().is_some());
    assert!(world.channel(PEER).scid().is_some(), "known bug teller 2");
}

#[test]
fn an_early_funding_undoes_no_block_and_books_no_deposit_anew() {
    let mut world = World::new(false);
    let mut lines = 0;
    let deposits = |world: &World| {
        let books = Books::of(world.hosts[US].ties.bookings.lock().clone());
        books.lines.iter().filter(|line| line.change_msat.abs() == 70_000_000).count()
    };
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        world.offer_address(US, output.clone());
        world.chain.mine_with(vec![faucet::transaction(vec![output])]).unwrap();
        world.deposit(US, 70_000);
        world.mine(20);
        lines = deposits(world);
        world.hosts[US].funded.take().unwrap().unwrap()
    });
    assert_eq!(lines, 1);
    world.mine(1);
    world.until("its place", |world| world.channel(US).scid().is_some());
    assert_eq!(deposits(&world), 1);
    assert!(
        !world.hosts[US].ties.bookings.lock().iter().any(|it| matches!(it, Booking::Undone(..)))
    );
}

#[test]
fn a_close_that_came_before_an_early_funding_was_watched_is_swept() {
    let mut world = World::new(false);
    let mut funding = None;
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        world.offer_address(US, output.clone());
        let tx = funding.insert(faucet::transaction(vec![output]));
        world.hosts[US].service().hand(tx.clone(), true).unwrap();
        *world.hosts[US].ties.is_store_stalled.lock() = true;
        OutPoint::new(tx.compute_txid(), 0)
    });
    // As if the peer's signature were still on its way.
    let (close, channel) = (world.commitment_of(PEER), world.hosts[US].channel.take());
    world.hosts[US].take_over_with_a_new_gate();
    for tx in [funding.unwrap(), close] {
        world.chain.mine_with(vec![tx]).unwrap();
        world.mine(3);
    }
    world.hosts[US].channel = channel;
    world.hosts[US].take_over();
    world.until("the close", |world| world.hosts[US].closes().len() == 1);
    world.block();
    assert!(world.hosts[US].wallet().to_sat() > DEPOSIT + CAPACITY / 2 - 5_000);
}

#[test]
fn a_successor_finds_a_peers_funding_that_the_scan_has_passed_over() {
    for (depth, level) in [(3, Level::THREE), (3, Level::NEWEST), (400, Level::THREE)] {
        let mut world = World::new(false);
        world.hosts[PEER].options.level = level.into();
        world.hosts[PEER].take_over();
        world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
            let txid = world.chain.fund(vec![output]).unwrap().compute_txid();
            world.mine(depth);
            OutPoint::new(txid, 0)
        });
        world.hosts[US].crash();
        world.mine(6);
        assert_eq!(world.channel(PEER).scid(), None);
        world.hosts[PEER].take_over();
        world.until("the funding", |world| world.channel(PEER).scid().is_some());
        let mined = world.chain.transaction(world.funding.txid).unwrap().unwrap().height;
        assert_eq!(Some(world.channel(PEER).scid().unwrap().block().0), mined);
        let owned_sat = world.hosts[PEER].books().total_msat() as u64 / 1000;
        assert_eq!(owned_sat, DEPOSIT + CAPACITY / 2);
        world.hosts[PEER].take_over();
        let close = world.commitment_of(US);
        world.chain.mine_with(vec![close.clone()]).unwrap();
        world.confirm(World::output(&close, CAPACITY / 2));
    }
}
