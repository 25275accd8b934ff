//! Random payments, fee changes, disconnects and takeovers. A seed replays a run.
//!
//! `PICKET_SEEDS=5000` runs more seeds, and `PICKET_SEED=17` only that one.

use bitcoin::Amount;
use picket_channel::{Feerate, Msat};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::{LINKS, Network, Setup, Status};

pub fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().expect("a number"))
}

pub fn seeds(default: u64) -> std::ops::Range<u64> {
    let all = 0..variable("PICKET_SEEDS").unwrap_or(default);
    variable("PICKET_SEED").map_or(all, |seed| seed..seed + 1)
}

/// Dust to both sides, dust to one, just above dust, or a large part of the channel.
fn amount(rng: &mut ChaCha8Rng, capacity: Amount) -> Msat {
    Msat(match rng.random_range(0..5) {
        0 => rng.random_range(1..354_000),
        1 => rng.random_range(352_000..547_000),
        2 => rng.random_range(546_000..3_000_000),
        _ => rng.random_range(1..capacity.to_sat() * 300),
    })
}

pub fn act(network: &mut Network, rng: &mut ChaCha8Rng) {
    let link = rng.random_range(0..2);
    match rng.random_range(0..200) {
        0..16 => _ = network.pay(link, amount(rng, network.channel(link).funding().capacity)),
        16..26 => network.answer(rng.random_bool(0.7)),
        26..96 => _ = network.deliver_to_hub(link),
        96..156 => _ = network.deliver_to_peer(link),
        156..184 => network.hub.work(link),
        184..186 => network.disconnect(link),
        186..194 => network.connect(link),
        194 => network.take_over(true),
        195 => network.take_over(rng.random_bool(0.5)),
        196 => network.hub.ends[link].checkpoint(),
        197 => network.hub.settings.feerate = Feerate(rng.random_range(253..3_000)),
        198 => {
            network.peers[link].set_feerate(rng.random_range(253..3_000));
            network.peers[link].manager.timer_tick_occurred();
        }
        _ => network.poll(link),
    }
}

fn run(seed: u64, setup: Setup) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let capacity = Amount::from_sat([40_000, 300_000, 16_000_000][rng.random_range(0..3)]);
    let push = Msat(capacity.to_sat() * rng.random_range(0..800));
    let max_htlcs = [3, 12, 483][rng.random_range(0..3)];
    let mut setup = Setup { capacity, push, max_htlcs, ..setup };
    setup.settings.limits.max_htlcs = Some([4, 483][rng.random_range(0..2)]);
    let mut network = Network::with(setup);
    for _ in 0..1_500 {
        act(&mut network, &mut rng);
    }
    LINKS.into_iter().for_each(|link| network.hub.assert_can_punish(link));
    network.finish();
    network.assert_settled();
    network.payments.values().filter(|payment| payment.status == Status::Paid).count()
}

#[test]
fn random_operations_close_nothing_and_leave_equal_balances() {
    let mut paid = 0;
    for seed in seeds(60) {
        println!("seed {seed}");
        paid += run(seed, Setup::default()) + run(seed, Setup::with_all_slots());
    }
    println!("{paid} payments settled");
    assert!(paid > 0);
}
