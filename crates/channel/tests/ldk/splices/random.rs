//! Random splices, payments, fee rates, confirmations and takeovers. A seed replays a run.

use bitcoin::Txid;
use picket_channel::{Feerate, Msat, Splice};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::pair::{Pair, SHARE, SIDES};
use crate::random::seeds;

/// The splices that have been mined, and what they have added to each side's balance.
#[derive(Default)]
struct Chain {
    mined: Vec<Txid>,
    changes: [i64; 2],
}

impl Chain {
    /// Mines a version that `side` could broadcast, unless one has been.
    fn mine(&mut self, pair: &Pair, side: usize, rng: &mut ChaCha8Rng) {
        let candidates = pair.channel(side).candidates();
        if candidates.is_empty() || candidates.iter().any(|it| self.mined.contains(&it.txid())) {
            return;
        }
        let splice: &Splice = &candidates[rng.random_range(0..candidates.len())];
        if splice.signed().is_some() {
            self.mined.push(splice.txid());
            self.changes[side] += splice.ours.change.to_sat();
            self.changes[1 - side] += splice.remote_change.to_sat();
        }
    }

    fn tell(&self, pair: &mut Pair, side: usize) {
        self.mined.iter().for_each(|txid| pair.confirm(side, *txid));
    }
}

fn run(seed: u64) -> usize {
    let (mut rng, mut pair, mut chain) =
        (ChaCha8Rng::seed_from_u64(seed), Pair::new(), Chain::default());
    for _ in 0..1_500 {
        let side = rng.random_range(0..2);
        match rng.random_range(0..200) {
            0..12 => {
                let most = [600_000, 1_000_000_000][rng.random_range(0..2)];
                _ = pair.offer(side, Msat(rng.random_range(1..most)));
            }
            12..22 => _ = pair.settle(side),
            22..130 => _ = pair.deliver(side),
            130..180 => pair.work(side),
            180..184 => {
                let last = pair.channel(side).candidates().last().map_or(500, |it| it.feerate.0);
                let sat = rng.random_range(300_000..4_000_000) * [1, -1][rng.random_range(0..2)];
                _ = pair.order(side, sat, last * 3 / 2);
            }
            184 => pair.reconnect(),
            185..188 => pair.hubs[side].carry_on(),
            188 => pair.end(side).checkpoint(),
            189 => pair.hubs[0].settings.feerate = Feerate(rng.random_range(253..3_000)),
            190 => chain.mine(&pair, side, &mut rng),
            191..197 => chain.tell(&mut pair, side),
            _ => pair.assert_safe(),
        }
    }
    pair.finish();
    chain.mine(&pair, 0, &mut rng);
    SIDES.into_iter().for_each(|side| chain.tell(&mut pair, side));
    pair.finish();
    for side in SIDES {
        let (channel, counters) = (pair.channel(side), pair.channel(side).counters());
        assert!(!channel.is_splicing() && channel.can_offer());
        assert_eq!(channel.last_splice().map(Splice::txid), chain.mined.last().copied());
        let moved = Msat((SHARE + chain.changes[side] + 1_000_000_000) as u64 * 1000);
        assert_eq!(
            channel.worth(),
            moved + counters.received - counters.sent - Msat(1_000_000_000_000)
        );
        pair.hubs[side].assert_can_punish(0);
    }
    chain.mined.len()
}

#[test]
fn random_splices_close_nothing_and_leave_every_balance_right() {
    let spliced: usize = seeds(60).inspect(|seed| println!("seed {seed}")).map(run).sum();
    println!("{spliced} splices took force");
    assert!(spliced > 0);
}
