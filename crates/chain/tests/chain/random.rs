//! Random closes, with reorganisations, fee spikes and takeovers on both sides. `PICKET_SEEDS` sets
//! how many are run.

use picket_channel::Outcome;
use picket_onchain::CloseKind;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{CAPACITY, PEER, Payment, US, World};

/// Mines a few blocks in a hostile market, and perhaps replaces them.
fn disturb(world: &mut World, rng: &mut impl Rng) {
    let rate = rng.random_range(1..20);
    world.set_fees(rng.random_range(1..=rate), rate, rng.random_range(1..=rate));
    let blocks = rng.random_range(1..4);
    (0..blocks).for_each(|_| world.mine(1));
    if rng.random_bool(0.4) {
        world.chain.reorg(rng.random_range(1..=blocks), Vec::new()).unwrap();
        world.mine(0);
    }
    if rng.random_bool(0.4) {
        world.hosts[rng.random_range(US..=PEER)].take_over();
    }
}

fn run(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::open(false);
    let mut payments: Vec<_> = (0..rng.random_range(1..12))
        .map(|_| {
            let (from, sat) = (rng.random_range(US..=PEER), rng.random_range(20_000..150_000));
            (world.lock_in(from, sat, rng.random_range(150..156)), sat as i64)
        })
        .collect();
    let kinds = [CloseKind::LocalForce, CloseKind::RemoteForce, CloseKind::Breach];
    let kind = kinds[seed as usize % kinds.len()];
    if kind == CloseKind::Breach {
        let old = world.channel(PEER).clone();
        world.pay(PEER, 10_000);
        world.hosts[PEER].channel = Some(old);
    }
    world.hosts[if kind == CloseKind::LocalForce { US } else { PEER }].force_close();

    payments.retain(|_| rng.random_bool(0.5));
    for (payment, _) in &payments {
        disturb(&mut world, &mut rng);
        world.reveal(payment);
    }
    (0..4).for_each(|_| disturb(&mut world, &mut rng));

    // In a calm market, all that is out must confirm before the timelocks that would race it.
    world.set_fees(1, 1, 1);
    let is_settled = |world: &World| match kind {
        CloseKind::Breach => world.hosts[US].service().with_state(|state| {
            state
                .closes()
                .values()
                .any(|close| close.confirmed.is_some() && close.progress.limbo.to_sat() == 0)
        }),
        _ => payments.iter().all(|(payment, _)| {
            world.outcome(payment) == Some(&Outcome::Fulfilled(payment.preimage))
        }),
    };
    while !is_settled(&world) {
        world.until("a claim", |world| {
            is_settled(world) || !world.chain.mempool().unwrap().is_empty()
        });
        world.mine(1);
    }
    let signed = |&(payment, sat): &(Payment, i64)| if payment.from == US { -sat } else { sat };
    let gain = if kind == CloseKind::Breach {
        CAPACITY as i64 / 2
    } else {
        payments.iter().map(signed).sum()
    };
    world.audit(kind, gain, 150_000);
}

/// Runs this many seeds, or `PICKET_SEEDS`.
pub fn for_each_seed(count: u64, run: fn(u64)) {
    let seeds = std::env::var("PICKET_SEEDS").map_or(count, |count| count.parse().unwrap());
    for first in (0..seeds).step_by(12) {
        std::thread::scope(|threads| {
            for seed in first..seeds.min(first + 12) {
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(threads, move || run(seed)).unwrap();
            }
        });
    }
}

#[test]
fn every_satoshi_ends_up_with_its_owner() {
    for_each_seed(6, run);
}
