//! Hundreds of full channels close at once in a fee spike ("flood and loot").

use std::collections::HashMap;

use bitcoin::{Amount, OutPoint, Weight};
use picket_chain::Node;
use picket_onchain::deadlines::{CONFIRM, FINAL, GRACE};
use picket_simchain::Room;

use crate::world::{DEPOSIT, PEER, US, World};

/// The least `fees.expiry_delta`.
const DELTA: u32 = 40;
const SPIKE_SAT_VB: u64 = 100;
/// Three times what an HTLC transaction with a coin and change costs in the spike.
const WORTH_CLAIMING_SAT: u64 = 3 * 290 * SPIKE_SAT_VB;

#[test]
fn forty_channels_with_fifty_htlcs_each_lose_none_that_is_worth_claiming() {
    flood(40, 100);
}

/// Forwards are limited only below this.
#[test]
fn half_the_reserve_still_loses_none() {
    flood(20, 50);
}

#[test]
#[ignore = "takes minutes"]
fn five_hundred_channels_with_fifty_htlcs_each_lose_none_that_is_worth_claiming() {
    flood(500, 100);
}

fn flood(channels: u64, percent_of_reserve: u64) {
    let mut world = World::new(false);
    world.push = Amount::from_sat(30_000_000);
    let keys = world.open_others(channels, Amount::from_sat(60_000_000));
    let mut payments = Vec::new();
    for &key in &keys {
        world.select(key);
        // One in five comes in, and one in ten is too small to claim. Expiries differ, so few of
        // the timeouts can share a transaction.
        for (from, count) in [(US, 40), (PEER, 10)] {
            let htlcs = (0..count).map(|n| {
                let sat = if n % 10 == 0 { 2_000 } else { WORTH_CLAIMING_SAT + 9_000 * n };
                let blocks = if from == US { 10 + n as u32 % 10 } else { 10 + GRACE + 2 * CONFIRM };
                (sat + n + 100 * from as u64, blocks)
            });
            let htlcs: Vec<_> = htlcs.collect();
            let offered = world.offer_all(from, &htlcs);
            payments
                .extend(offered.into_iter().zip(htlcs).map(|(payment, (sat, _))| (payment, sat)));
            world.exchange();
        }
    }
    world.hosts[PEER].crash();
    let close_at = world.height().plus(10 + GRACE);

    // The wallet holds its share of what the node asks for before the spike, in two coins.
    let fees = world.hosts[US].ties.htlc_fees(picket_onchain::reserve::rate(&Default::default()));
    world.until("the reserve", |world| world.hosts[US].service().needs().reserve == Some(fees));
    world.set_fees(20, SPIKE_SAT_VB, SPIKE_SAT_VB / 2);
    world.mine(1);
    world.deposit(US, fees.to_sat() * percent_of_reserve / 100 - DEPOSIT);
    let room = Room { block: Weight::from_wu(2_000_000), mempool: Weight::from_wu(20_000_000) };
    world.chain.set_room(room).unwrap();
    world.mine_to(close_at);

    let mut last_moments = HashMap::<OutPoint, u32>::new();
    for (key, own) in keys.iter().zip(payments.chunks(50)) {
        world.select(*key);
        let commitment = world.commitment_of(US);
        for (payment, sat) in own {
            if payment.from == PEER {
                world.reveal(payment);
            }
            let slack = if payment.from == US { DELTA - FINAL } else { 0 };
            if *sat >= WORTH_CLAIMING_SAT {
                last_moments.insert(World::output(&commitment, *sat), payment.expiry.0 + slack);
            }
        }
        world.hosts[US].force_close();
    }
    let (count, start) = (last_moments.len(), world.hosts[US].ties.log.lock().len());
    while !last_moments.is_empty() {
        if world.height() == close_at.plus(5) {
            world.hosts[US].take_over();
        }
        let tip = world.chain.tip().unwrap();
        world.block();
        let block = world.chain.blocks_since(Some(tip.hash)).unwrap().blocks.remove(0);
        for input in block.txdata.iter().flat_map(|tx| &tx.input) {
            last_moments.remove(&input.previous_output);
        }
        println!(
            "{}: {} transactions, {} HTLCs left",
            tip.height + 1 - close_at.0,
            block.txdata.len(),
            last_moments.len()
        );
        assert!(last_moments.values().all(|last| tip.height + 1 < *last), "an HTLC is lost");
    }
    world.settle();
    let balance = world.hosts[US].service().with_state(|state| state.balance());
    let logged: usize = world.hosts[US].ties.log.lock()[start..].iter().map(Vec::len).sum();
    println!(
        "{count} HTLCs in {} blocks; {} of the reserve of {fees} is left; {logged} bytes logged, {} kept",
        world.height().0 - close_at.0,
        balance.confirmed + balance.unconfirmed,
        world.hosts[US].service().checkpoint(),
    );
}
