//! Getting claims confirmed when blocks are full, and the wallet that pays for it.

use bitcoin::{Amount, ScriptBuf, TxOut};
use picket_channel::{ChannelKey, FailureCode, Outcome};
use picket_onchain::deadlines::{CONFIRM, COOPERATIVE, FINAL, GRACE};
use picket_onchain::{CloseKind, ToChain};
use picket_simchain::Service;

use crate::host::KEY;
use crate::world::{CAPACITY, DEPOSIT, PEER, US, World, eventually, with_and_without_takeovers};

/// Mines a block at a time, each after our next offer, until `outpoint` is spent.
fn bid_until_confirmed(world: &mut World, outpoint: bitcoin::OutPoint) -> bitcoin::Transaction {
    loop {
        if let Some(found) = world.spender(outpoint).filter(|found| found.height.is_some()) {
            return found.tx;
        }
        world.block();
    }
}

#[test]
fn a_commitment_below_the_mempools_floor_enters_with_its_anchor() {
    with_and_without_takeovers(|mut world| {
        world.set_fees(20, 20, 20);
        world.mine(1);
        world.hosts[US].force_close();
        world.confirm(world.funding);
        world.audit(CloseKind::LocalForce, 0, 16_000);
    });
}

#[test]
fn a_cooperative_close_that_pays_too_little_is_raised_out_of_our_share() {
    with_and_without_takeovers(|mut world| {
        world.hosts[PEER].act(|channel, env, effects| channel.shutdown(env, effects));
        world.set_fees(20, 20, 20);
        world.exchange();
        world.hosts[PEER].crash();
        world.until_closing();
        world.mine(COOPERATIVE - 1);
        assert!(world.spender(world.funding).is_none(), "it has its time first");
        world.mine(1);
        world.confirm(world.funding);
        // 20 sat/vB for the close and its child.
        world.audit(CloseKind::Cooperative, 0, 6_000);
    });
}

/// Until it confirms, the peer can mine the commitment that it never revoked, and claim the HTLC.
#[test]
fn a_cooperative_close_that_ends_a_failed_htlc_meets_that_htlcs_deadline() {
    with_and_without_takeovers(|mut world| {
        let payment = world.lock_in(US, 500_000, 4);
        world.hosts[PEER].act(|channel, env, effects| channel.shutdown(env, effects));
        world.exchange();
        world.hosts[PEER].act(|channel, env, effects| {
            let failed = Outcome::Failed(FailureCode::TemporaryNodeFailure.into());
            assert!(channel.settle(payment.id, failed, effects));
            channel.sign(env, effects);
        });
        world.deliver_to(US);
        world.hosts[US].act(|channel, env, effects| channel.sign(env, effects));
        world.deliver_to(PEER);
        world.hosts[PEER].outbox.clear();
        world.set_fees(1, 30, 1);
        world.hosts[US].act(|channel, env, effects| channel.propose_close_anyway(env, effects));
        world.exchange();
        world.hosts[PEER].crash();
        world.until_closing();

        let funding = world.funding;
        while world.spender(funding).is_none_or(|found| found.height.is_none()) {
            assert!(world.height() < payment.expiry.plus(GRACE + CONFIRM));
            world.block();
        }
        world.mine(FINAL - 2);
        assert_eq!(world.outcome(&payment), None);
        world.mine(1);
        world.until("the failure", |world| world.outcome(&payment).is_some());
        world.set_fees(1, 1, 1);
        world.audit(CloseKind::Cooperative, 0, 30_000);
    });
}

/// A peer that has broadcast the close forgets the channel, which looks like a loss of data.
#[test]
fn a_forced_close_leaves_the_agreed_one_whose_last_signature_was_lost() {
    for is_broadcast in [true, false] {
        with_and_without_takeovers(|mut world| {
            world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
            world.deliver_to(PEER);
            world.deliver_to(US);
            world.hosts[US].act(|channel, env, effects| channel.sign(env, effects));
            if is_broadcast {
                world.deliver_to(PEER);
                world.until("the close", |world| world.spender(world.funding).is_some());
            }
            world.hosts[PEER].crash();
            world.set_fees(1, 20, 20);
            world.mine(1);
            world.hosts[US].force_close();
            world.until_closing();
            let funding = world.funding;
            bid_until_confirmed(&mut world, funding);
            world.lower_fees(1);
            let kind = if is_broadcast { CloseKind::Cooperative } else { CloseKind::LocalForce };
            world.audit(kind, 0, 16_000);
        });
    }
}

#[test]
fn a_timeout_meets_its_deadline_although_the_estimate_is_thirty_times_too_low() {
    with_and_without_takeovers(|mut world| {
        let payment = world.lock_in(US, 500_000, 20);
        world.hosts[PEER].crash();
        world.set_fees(1, 30, 1);
        world.mine_to(payment.expiry.plus(GRACE));
        world.hosts[US].force_close();
        let funding = world.funding;
        let commitment = bid_until_confirmed(&mut world, funding);
        assert!(world.height() <= payment.expiry.plus(GRACE + CONFIRM));
        bid_until_confirmed(&mut world, World::output(&commitment, 500_000));
        assert!(world.height() <= payment.expiry.plus(GRACE + 2 * CONFIRM));
        world.set_fees(1, 1, 1);
        // 30 sat/vB for the commitment, its child and the timeout is 27,000 sat, and a bid may double that.
        world.audit(CloseKind::LocalForce, 0, 60_000);
    });
}

#[test]
fn one_coin_is_enough_for_many_htlc_transactions() {
    with_and_without_takeovers(|mut world| {
        let payments: Vec<_> =
            (0..12).map(|n| world.lock_in(PEER, 10_000 + n, 40 + n as u32)).collect();
        world.hosts[US].force_close();
        let commitment = world.confirm(world.funding);
        payments.iter().for_each(|payment| world.reveal(payment));
        (0..12).for_each(|n| drop(world.confirm(World::output(&commitment, 10_000 + n))));
        world.audit(CloseKind::LocalForce, 120_066, 12_000);
    });
}

fn output(sat: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: ScriptBuf::new().to_p2wsh() }
}

#[test]
fn an_opening_reserves_its_coins_and_a_takeover_frees_them_unspent() {
    let mut world = World::new(false);
    let funding = world.ask_wallet(output(CAPACITY)).unwrap();
    assert!(world.ask_wallet(output(CAPACITY)).unwrap_err().contains("free, confirmed"));
    world.mine(1);
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO);
    world.hosts[US].take_over();
    world.mine(1);
    assert_eq!(world.hosts[US].wallet().to_sat(), DEPOSIT);
    assert!(world.chain.transaction(funding.txid).unwrap().is_none(), "no commitment was signed");
}

#[test]
fn an_opening_leaves_enough_to_pay_for_claims() {
    let mut world = World::new(false);
    assert!(world.ask_wallet(output(DEPOSIT - 10_000)).unwrap_err().contains("must keep"));
}

#[test]
fn a_withdrawal_that_was_logged_is_paid_once_by_the_successor() {
    let mut world = World::new(false);
    let to = world.hosts[PEER].service().new_address().unwrap();
    let withdraw =
        |world: &World, sat| world.hosts[US].service().withdraw(&to, Amount::from_sat(sat), None);
    assert!(withdraw(&world, 100).is_err() && withdraw(&world, u64::MAX).is_err());
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    let txid = withdraw(&world, 1_000_000).unwrap();
    world.hosts[US].crash();
    *world.hosts[US].ties.is_store_stalled.lock() = false;
    world.hosts[US].take_over();
    world.until("the payment", |world| world.chain.transaction(txid).unwrap().is_some());
    (0..2).for_each(|_| world.mine(1));
    assert_eq!(world.hosts[PEER].wallet().to_sat(), DEPOSIT + 1_000_000);
}

#[test]
fn a_withdrawal_enters_a_full_mempool_whatever_its_weight_rounds_to() {
    let mut world = World::new(false);
    world.set_fees(20, 20, 1);
    world.mine(1);
    let to = world.hosts[PEER].service().new_address().unwrap();
    let txid = world.hosts[US].service().withdraw(&to, Amount::from_sat(100_000), None).unwrap();
    let sent = eventually("the payment", || {
        world.chain.broadcasts().unwrap().into_iter().find(|sent| sent.tx.compute_txid() == txid)
    });
    assert!(sent.tx.weight().to_wu() % 4 != 0);
    assert_eq!(sent.rejection, None);
}

/// Leaves our commitment, with an HTLC to time out, waiting for a fee while blocks are full.
fn force_close_in_a_fee_spike(world: &mut World, take_the_coin: impl FnOnce(&mut World)) {
    let payment = world.lock_in(US, 500_000, 20);
    world.hosts[PEER].crash();
    world.set_fees(1, 30, 1);
    take_the_coin(world);
    world.set_fees(1, 30, 30);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].force_close();
    world.until("a claim to starve", |world| {
        world.hosts[US].service().with_state(|state| state.balance().starved_claims > 0)
    });
}

#[test]
fn a_slow_withdrawal_is_raised_when_a_claim_needs_its_change() {
    with_and_without_takeovers(|mut world| {
        let to = world.hosts[PEER].service().new_address().unwrap();
        force_close_in_a_fee_spike(&mut world, |world| {
            world.hosts[US].service().withdraw(&to, Amount::from_sat(100_000), None).unwrap();
        });
        let change = world.hosts[US].service().with_state(|state| state.balance().unconfirmed);
        assert!(change.to_sat() < DEPOSIT - CAPACITY, "it is counted once");
        let (funding, deadline) = (world.funding, world.height().plus(CONFIRM));
        bid_until_confirmed(&mut world, funding);
        assert!(world.height() <= deadline);
        world.lower_fees(1);
        world.audit(CloseKind::LocalForce, -100_000, 40_000);
    });
}

#[test]
fn a_funding_that_has_no_commitment_is_not_sent_although_a_claim_needs_its_change() {
    let mut world = World::open(false);
    force_close_in_a_fee_spike(&mut world, |world| {
        let (key, output) = (ChannelKey(KEY.0 + 1), output(100_000));
        world.hosts[US].service().send(ToChain::Fund {
            key,
            output,
            outlay: Default::default(),
            batch: None,
        });
        world.until("the coin to be taken", |world| world.hosts[US].wallet() == Amount::ZERO);
    });
    (0..2).for_each(|_| world.mine(1));
    // Broadcasts keep their order, so the funding would be out before this one.
    let height = world.height().0;
    let sent = eventually("our commitment at this tip", || {
        let sent = world.chain.broadcasts().unwrap();
        sent.iter().any(|sent| sent.height == height).then_some(sent)
    });
    assert!(sent.iter().all(|sent| !sent.tx.output.contains(&output(100_000))));
}

#[test]
fn one_coin_gets_a_hundred_timeouts_confirmed_by_their_deadline() {
    with_and_without_takeovers(|mut world| {
        let payments: Vec<_> = (0..100).map(|n| world.lock_in(US, 10_000 + n, 20)).collect();
        world.hosts[PEER].crash();
        world.mine_to(payments[0].expiry.plus(GRACE));
        world.hosts[US].force_close();
        let commitment = world.confirm(world.funding);
        for output in (0..100).map(|n| World::output(&commitment, 10_000 + n)) {
            while world.spender(output).is_none_or(|found| found.height.is_none()) {
                world.until("a claim", |world| !world.chain.mempool().unwrap().is_empty());
                world.wait_for_attempts();
                world.mine(1);
            }
        }
        assert!(world.height() <= payments[0].expiry.plus(GRACE + 1 + CONFIRM));
        world.audit(CloseKind::LocalForce, 0, 45_000);
    });
}

#[test]
fn a_child_is_not_sent_again_once_its_parent_has_confirmed() {
    with_and_without_takeovers(|mut world| {
        let (commitment, coin) = (world.commitment_of(US), world.only_coin());
        let before = world.hosts[US].wallet();
        world.set_fees(1, 1, 80);
        // One source's estimate is offered at once only if a block bears it out.
        world.send_a_dear_payment(200);
        world.hosts[PEER].crash();
        world.mine(1);
        let normal = |world: &World| world.hosts[US].service().feerates().unwrap().normal;
        world.until("the rise", |world| normal(world).to_sat_per_vb_floor() == 80);
        // The child still waits for this source when its parent confirms.
        world.chain.set_service(1, Service::WarmingUp).unwrap();
        world.until("its silence", |world| {
            world.hosts[US].service().sources_at_tip().sources().len() == 1
        });
        world.hosts[US].force_close();
        world.until("the child", |world| world.spender(coin).is_some());
        assert!(world.rate_paid_for(coin) > 80);
        world.lower_fees(2);
        world.chain.mine_with(vec![commitment]).unwrap();
        world.mine(0);
        world.settle();
        world.chain.clear_mempool().unwrap();
        world.chain.set_service(1, Service::Normal).unwrap();
        world.until("the split", |world| world.spender(coin).is_some());
        (0..3).for_each(|_| world.block());
        let paid = before - world.hosts[US].wallet();
        assert!(paid.to_sat() < 300, "the wallet is short of {paid}");
    });
}

#[test]
fn a_successor_frees_the_coin_of_a_lost_child_without_waiting_for_a_block() {
    let mut world = World::open(false);
    let (commitment, coin) = (world.commitment_of(US), world.only_coin());
    world.hosts[PEER].crash();
    world.set_fees(1, 1, 80);
    world.mine(1);
    world.hosts[US].force_close();
    world.until("the child", |world| world.spender(coin).is_some());
    world.chain.mine_with(vec![commitment]).unwrap();
    world.mine(0);
    world.settle();
    world.hosts[US].crash();
    world.chain.clear_mempool().unwrap();
    // A second source's first answer could cause another review.
    world.hosts[US].options.endpoints.truncate(1);
    world.hosts[US].take_over();
    world.until("the split", |world| world.spender(coin).is_some_and(|it| it.tx.input.len() == 1));
}
