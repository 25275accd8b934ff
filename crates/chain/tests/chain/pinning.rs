//! A peer that tries to keep our transactions unconfirmed.

use std::collections::HashSet;

use bitcoin::{Amount, OutPoint, Script, Transaction, Weight};
use picket_chain::Resize;
use picket_channel::Outcome;
use picket_onchain::deadlines::{CONFIRM, GRACE};
use picket_simchain::{Policy, Rejection, Room, Service};

use crate::host::KEY;
use crate::splicer::splice;
use crate::tricks::child;
use crate::world::{PEER, Payment, US, World};

#[test]
fn a_commitment_is_raised_although_the_peer_has_filled_its_limit_of_descendants() {
    let mut world = World::open(false);
    world.chain.set_policy(Policy::Core28).unwrap();
    let coin = world.peers_coin();
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    world.until("the commitment", |world| world.spender(world.funding).is_some());
    let commitment = world.spender(world.funding).unwrap().tx;

    let junk = world.junk(&commitment, &coin, 25);
    let mut verdicts = world.chain.broadcast(junk).unwrap();
    assert_eq!(verdicts.pop(), Some(Err(Rejection::ChainTooLong)));
    assert!(verdicts.iter().all(Result::is_ok), "{verdicts:?}");

    world.set_fees(1, 30, 40);
    world.until("our child", |world| world.chain.mempool().unwrap().len() == 26);
    world.mine(1);
    assert!(world.spender(world.funding).unwrap().height.is_some());
}

#[test]
fn the_peers_commitment_is_raised_when_it_keeps_ours_out_of_the_mempool() {
    let mut world = World::open(false);
    let coin = world.peers_coin();
    let payment = world.lock_in(US, 500_000, 20);
    world.mine_to(payment.expiry.plus(GRACE));
    let theirs = world.commitment_of(PEER);
    world.hosts[PEER].crash();
    world.pin(&theirs, &coin, 3);

    world.set_fees(1, 30, 40);
    world.hosts[US].force_close();
    world.until_closing();
    world.mine(1);
    world.until("our child", |world| world.chain.mempool().unwrap().len() == 5);
    assert_eq!(world.confirm(world.funding), theirs);
    world.set_fees(1, 1, 1);
    world.confirm(World::output(&theirs, 500_000));
}

#[test]
fn a_preimage_counts_although_the_claim_that_shows_it_never_confirms() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 50_000, 20);
    world.hosts[PEER].force_close();
    let htlc = World::output(&world.confirm(world.funding), 50_000);
    world.set_fees(1, 1_000_000, 50);
    world.mine(1);
    world.reveal(&payment);
    world.until("the peer's claim", |world| world.spender(htlc).is_some());
    world.hosts[PEER].crash();
    // Our timeout now pays too little to replace that claim.
    world.set_fees(1, 1_000_000, 1);
    world.mine_to(payment.expiry);
    world.until("the preimage", |world| world.outcome(&payment).is_some());
    assert_eq!(world.outcome(&payment), Some(&Outcome::Fulfilled(payment.preimage)));
    assert_eq!(world.spender(htlc).unwrap().height, None);
}

/// Closes at the deadline of `payment`, while blocks need 10 sat/vB. Some commitment must confirm.
fn close_in_time(world: &mut World, payment: Payment) -> Transaction {
    world.set_fees(1, 10, 10);
    world.hosts[US].force_close();
    world.confirm_by([world.funding], payment.expiry.plus(GRACE + CONFIRM));
    world.spender(world.funding).unwrap().tx
}

#[test]
fn htlcs_that_are_only_on_the_peers_commitment_count_in_the_bid() {
    let mut world = World::open(false);
    let htlcs: Vec<_> = [1_400_000].into_iter().chain([1_000; 450]).map(|sat| (sat, 20)).collect();
    let payment = world.offer_all(US, &htlcs)[0];
    // The peer revokes, and never signs our commitment.
    [PEER, US].into_iter().for_each(|host| world.deliver_to(host));
    let theirs = world.commitment_of(PEER);
    world.hosts[PEER].crash();
    world.mine_to(payment.expiry.plus(GRACE));
    assert_eq!(world.chain.broadcast(vec![theirs]).unwrap(), [Ok(())]);
    close_in_time(&mut world, payment);
}

#[test]
fn a_revoked_commitment_that_keeps_ours_out_is_raised_and_punished() {
    let mut world = World::open(false);
    let coin = world.peers_coin();
    world.pay(PEER, 1_000_000);
    let revoked = world.commitment_of(PEER);
    let payment = world.lock_in(US, 1_500_000, 20);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[PEER].crash();
    world.pin(&revoked, &coin, 2);
    assert_eq!(close_in_time(&mut world, payment), revoked);
    world.confirm(World::output(&revoked, 1_000_000));
}

#[test]
fn a_revoked_commitment_without_our_anchor_is_raised_by_its_penalty() {
    let mut world = World::new(false);
    let coin = world.peers_coin();
    // Here the funder cheats, with the commitment from before the other side had anything.
    world.push = Amount::ZERO;
    let mut world = world.with_channel();
    let revoked = world.commitment_of(US);
    world.pay(US, 1_500_000);
    let payment = world.lock_in(PEER, 1_000_000, 20);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].crash();
    world.hosts.swap(US, PEER);
    world.pin(&revoked, &coin, 24);
    assert_eq!((close_in_time(&mut world, payment), revoked.output.len()), (revoked, 2));
}

#[test]
fn the_peers_commitment_is_raised_after_a_reorganisation_takes_it_out() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_500_000, 20);
    let theirs = world.commitment_of(PEER);
    world.hosts[PEER].crash();
    world.chain.mine_with(vec![theirs]).unwrap();
    world.until("the close", |world| world.channel(US).is_closed());
    world.set_fees(5, 10, 10);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.chain.set_room(Room { mempool: Weight::ZERO, ..Room::default() }).unwrap();
    world.chain.set_room(Room::default()).unwrap();
    close_in_time(&mut world, payment);
}

#[test]
fn a_pin_on_one_htlc_does_not_hold_up_those_that_shared_its_timeout() {
    let mut world = World::open(false);
    let others = expire_beside_a_pin(&mut world, |_| ());
    world.confirm_by(others, world.height().plus(2));
}

/// Mines to the expiry of three HTLCs, and returns the two that are free. `before` gets the pin of
/// the third ahead of its broadcast.
pub fn expire_beside_a_pin(world: &mut World, before: impl FnOnce(&Transaction)) -> [OutPoint; 2] {
    let coin = world.peers_coin();
    let payments = [100_000, 100_001, 100_002].map(|sat| world.lock_in(US, sat, 20));
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let commitment = world.confirm(world.funding);
    let pin = world.preimage_claim(&payments[0], &coin, 200_000, 2_000);
    before(&pin);
    assert_eq!(world.chain.broadcast(vec![pin]).unwrap(), [Ok(())]);
    world.set_fees(1, 10, 10);
    world.mine_to(payments[0].expiry);
    [100_001, 100_002].map(|sat| World::output(&commitment, sat))
}

#[test]
fn a_timeout_that_is_cycled_out_of_the_mempool_is_back_before_the_next_block() {
    let mut world = World::open(false);
    let coins = [(); 3].map(|()| world.peers_coin());
    let payment = world.lock_in(US, 100_000, 20);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let htlc = World::output(&world.confirm(world.funding), 100_000);
    world.mine_to(payment.expiry);
    let mut announced = HashSet::new();
    for coin in &coins {
        world.settle();
        // Bitcoin Core tells a peer of each witness id once, so the same bytes would reach no miner.
        assert!(announced.insert(world.spender(htlc).unwrap().tx.compute_wtxid()));
        // The claim replaces our timeout and is itself replaced, faster than any look at the mempool.
        let cycle = vec![world.preimage_claim(&payment, coin, 5_000, 0), child(coin, 10_000)];
        assert_eq!(world.chain.broadcast(cycle).unwrap(), [Ok(()), Ok(())]);
    }
    world.confirm_by([htlc], payment.expiry.plus(1));
}

#[test]
fn a_batch_that_a_pin_splits_keeps_its_bid_in_both_parts() {
    let mut world = World::open(false);
    let coin = world.peers_coin();
    world.deposit(US, 5_000_000);
    let payments = [500_000, 300_000].map(|sat| world.lock_in(US, sat, 20));
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let htlc = World::output(&world.confirm(world.funding), 300_000);
    world.set_fees(1, 1_000, 1);
    world.mine_to(payments[0].expiry);
    (0..8).for_each(|_| world.block());
    let before = world.rate_paid_for(htlc);
    // The pinned HTLC is the larger, so it is bid for first.
    let pin = world.preimage_claim(&payments[0], &coin, 100_000, 0);
    assert_eq!(world.chain.broadcast(vec![pin]).unwrap(), [Ok(())]);
    let after = world.rate_paid_for(htlc);
    assert!(before > 10 && after >= before, "the bid went from {before} to {after} sat/vB");
}

#[test]
fn a_batch_that_the_peer_voids_keeps_its_bid() {
    let mut world = World::open(false);
    let coins = [(); 3].map(|()| world.peers_coin());
    let payments = [0, 1, 2, 3].map(|n| world.lock_in(US, 300_000 + n, 20));
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let htlc = World::output(&world.confirm(world.funding), 300_003);
    world.set_fees(1, 1_000, 1);
    world.mine_to(payments[0].expiry);
    (0..8).for_each(|_| world.block());
    for (payment, coin) in payments.iter().zip(&coins) {
        let before = world.rate_paid_for(htlc);
        world.chain.mine_with(vec![world.preimage_claim(payment, coin, 1_000, 0)]).unwrap();
        world.mine(0);
        let after = world.rate_paid_for(htlc);
        assert!(before > 10 && after > before * 5 / 4, "the bid went from {before} to {after}");
    }
}

#[test]
fn our_commitment_is_raised_with_the_only_coin_while_another_source_holds_the_peers() {
    for is_ours_with_miners in [true, false] {
        let mut world = World::open(false);
        let coin = world.peers_coin();
        let payment = world.lock_in(US, 1_500_000, 20);
        world.mine_to(payment.expiry.plus(GRACE));
        let mut commitments = [PEER, US].map(|host| world.commitment_of(host));
        commitments.rotate_left(usize::from(!is_ours_with_miners));
        let [elsewhere, with_miners] = commitments;
        world.hosts[PEER].crash();
        world.pin(&elsewhere, &coin, 0);
        world.chain.set_service(1, Service::CutOff).unwrap();
        world.chain.set_room(Room { mempool: Weight::ZERO, ..Room::default() }).unwrap();
        world.chain.set_room(Room::default()).unwrap();
        world.mine(4);
        world.pin(&with_miners, &coin, 2);
        // Only a bid that rises from block to block gets in.
        world.set_fees(1, 10, 2);
        let before = world.hosts[US].wallet();
        world.hosts[US].force_close();
        (0..2).for_each(|_| world.settle());
        assert!(world.hosts[US].view().unwrap().wallet <= before, "the coin is counted once");
        world.confirm_by([world.funding], world.height().plus(CONFIRM));
        assert_eq!(world.spender(world.funding).unwrap().tx, with_miners);
    }
}

#[test]
fn an_urgent_claim_takes_the_coin_that_two_commitments_children_share() {
    let mut world = World::open(false);
    let (funding, theirs) = (world.funding, world.commitment_of(PEER));
    world.open_others(1, Amount::from_sat(4_000_000));
    let payment = world.lock_in(US, 1_500_000, 20);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let commitment = world.confirm(world.channel(US).funding().outpoint);

    assert_eq!(world.chain.broadcast(vec![theirs]).unwrap(), [Ok(())]);
    world.chain.set_service(1, Service::CutOff).unwrap();
    world.chain.set_room(Room { mempool: Weight::ZERO, ..Room::default() }).unwrap();
    world.chain.set_room(Room::default()).unwrap();
    world.set_fees(1, 150, 6);
    world.mine(4);
    world.select(crate::host::KEY);
    world.hosts[US].force_close();
    (0..2).for_each(|_| world.block());
    assert_eq!(world.hosts[US].service().purse().unwrap().unconfirmed.len(), 2);

    // That channel is not worth this rate, so both children stay as they are.
    world.set_fees(1, 150, 150);
    world.mine_to(payment.expiry);
    world.confirm_by([World::output(&commitment, 1_500_000)], payment.expiry.plus(2));
    assert!(!world.is_mined(funding));
}

/// We must claim an HTLC, and the peer has filled its splice's place in the mempool.
fn does_close_confirm_beside_a_pinned_splice(descendants: usize) -> bool {
    const AMOUNT: Amount = Amount::from_sat(1_000_000);
    let mut world = World::open(false);
    let anyone = Script::from_bytes(&[0x51]);
    let splice = splice(&mut world, PEER, Resize::Out(AMOUNT, Some(anyone.to_p2wsh())), 2);
    let payment = world.lock_in(PEER, 900_000, 30);
    world.hosts[PEER].crash();
    let mut first = splice.transaction.clone();
    first.output.retain(|it| it.value == AMOUNT);
    first = child(&first, 200);
    first.input[0].previous_output = World::output(&splice.transaction, AMOUNT.to_sat());
    let junk = std::iter::successors(Some(first), |last| Some(child(last, 200))).take(descendants);
    assert!(world.chain.broadcast(junk.collect()).unwrap().iter().all(Result::is_ok));
    world.set_fees(1, 20, 20);
    world.reveal(&payment);
    world.hosts[US].force_close();
    let is_closed = |world: &World| world.hosts[US].closes()[&KEY].confirmed.is_some();
    (0..CONFIRM).any(|_| {
        world.block();
        is_closed(&world)
    })
}

/// Up to Core 30 a package replaces no transaction that has two descendants.
#[test]
fn a_splice_with_no_room_for_our_commitment_or_its_child_is_outbid_where_a_mempool_allows_it() {
    let (most, is_allowed) = match crate::POLICY {
        Policy::Core28 => (24, false),
        Policy::Core31 => (63, true),
    };
    for descendants in [most, most - 1] {
        let has_confirmed = does_close_confirm_beside_a_pinned_splice(descendants);
        assert_eq!(has_confirmed, is_allowed, "known bug pinned-splice");
    }
}
