//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use bitcoin::Amount;
use picket_history::Kind;

use crate::host::KEY;
use crate::world::{CAPACITY, PEER, US, World};

#[test]
#[should_panic(expected = "known bug books 12")]
fn a_withdrawal_to_the_wallets_own_address_is_not_booked_as_a_bump() {
    let mut world = World::new(false);
    let service = world.hosts[US].service();
    let to = service.new_address().unwrap();
    let txid = service.withdraw(&to, Amount::from_sat(30_000), None).unwrap();
    world.until("the withdrawal", |world| world.chain.transaction(txid).unwrap().is_some());
    world.mine(1);
    let fee = world.chain.transaction(txid).unwrap().unwrap().fee;
    let line = world.hosts[US].books().lines.pop().unwrap();
    assert_eq!(line.change_msat, -1000 * fee.to_sat() as i64);
    assert_ne!(line.kind, Kind::BumpFee, "known bug books 12");
}

#[test]
#[should_panic(expected = "known bug books 12")]
fn an_unconfirmed_sweep_is_counted_once() {
    let mut world = World::open(false);
    world.hosts[PEER].force_close();
    world.confirm(world.funding);
    let sums = |world: &World| {
        let service = world.hosts[US].service();
        service.with_state(|it| (it.balance().unconfirmed, it.closes()[&KEY].progress.limbo))
    };
    world.until_closing();
    world.until("our sweep", |world| sums(world).0 > Amount::ZERO);
    let (unconfirmed, closing) = sums(&world);
    let is_within_our_half = (unconfirmed + closing).to_sat() <= CAPACITY / 2;
    assert!(is_within_our_half, "known bug books 12: {unconfirmed} and {closing}");
}
