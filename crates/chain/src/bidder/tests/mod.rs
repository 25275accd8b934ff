//! What claims cost and when they confirm, over random orders of preimages, blocks, commits and
//! takeovers. A seed replays its run. `PICKET_SEEDS` sets how many there are.

mod channel;
mod rig;

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, OutPoint, Weight};
use picket_channel::Height;
use picket_onchain::deadlines::CONFIRM;
use picket_simchain::Found;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::channel::{PEER, US};
use self::rig::Rig;

fn rate(sat_vb: u32) -> FeeRate {
    FeeRate::from_sat_per_vb_u32(sat_vb)
}

impl Rig {
    /// The confirmed spend of the HTLC of `sat`.
    fn claim_of(&self, sat: u64) -> Option<Found> {
        let vout = self.commitment.output.iter().position(|it| it.value.to_sat() == sat).unwrap();
        let htlc = OutPoint::new(self.commitment.compute_txid(), vout as u32);
        self.chain.spender(htlc).unwrap().filter(|found| found.height.is_some())
    }

    /// Commits, mines and reviews.
    fn block(&mut self) {
        self.commit();
        self.chain.mine(1).unwrap();
        self.review();
    }

    /// The mean rate of the claims of these HTLCs.
    fn rate_paid(&self, sats: &[u64]) -> FeeRate {
        let claims = sats.iter().map(|sat| self.claim_of(*sat).unwrap());
        let claims = BTreeMap::from_iter(claims.map(|it| (it.tx.compute_txid(), it)));
        let fee: Amount = claims.values().map(|it| it.fee).sum();
        fee / claims.values().map(|it| it.tx.weight()).sum::<Weight>()
    }
}

fn run(seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut pick = |choices: &[u32]| *choices.choose(rng).unwrap();
    let (closer, coins) = (pick(&[US as u32, PEER as u32]) as usize, pick(&[1, 400]) as usize);
    let (count, blocks) = (pick(&[5, 20, 20, 40, 40, 230]), pick(&[1, 2, 6, 12, 30]));
    let (estimate, error) = (pick(&[2, 5, 20]), pick(&[1, 1, 2, 5]));
    let (market, blocks_in_100) = (rate(estimate * error), pick(&[0, 3, 15]));
    // HTLCs on either side of a power of two go in different batches.
    let least = (1 << 18) - count * pick(&[0, 1]) / 2;
    let sats = Vec::from_iter((least..least + count).map(u64::from));
    let mut rig = Rig::new(closer, &sats, blocks, coins);
    rig.set_fees(rate(estimate), market);
    let expiry = rig.height().plus(blocks);
    let what = format!(
        "seed {seed}: {count} HTLCs due in {blocks} blocks, closer {closer}, {coins} coins, \
         estimate {estimate}, blocks need {error} times that"
    );

    let mut order = Vec::from_iter(0..sats.len());
    order.shuffle(rng);
    let (mut revealed, mut lost_bids) = (BTreeMap::new(), 0);
    while !order.is_empty() {
        match rng.random_range(0..100) {
            // A block may overtake a bid that it would have left out anyway.
            roll if roll < blocks_in_100 && rig.best_bid() < Some(market) && rng.random() => {
                rig.chain.mine(1).unwrap();
            }
            roll if roll < blocks_in_100 => rig.block(),
            ..20 => {}
            20..23 => lost_bids += rig.take_over(),
            23..50 => rig.commit(),
            _ => {
                for htlc in order.split_off(order.len().saturating_sub(rng.random_range(1..4))) {
                    rig.reveal(htlc);
                    revealed.insert(sats[htlc], rig.height());
                }
            }
        }
        rig.review();
    }

    let last = rig.height();
    while sats.iter().any(|sat| rig.claim_of(*sat).is_none()) {
        assert!(rig.height() < last.max(expiry).plus(CONFIRM), "{what}: an HTLC is not claimed");
        rig.block();
    }

    let is_pressing = |height: Height| expiry <= height.plus(CONFIRM / 2);
    let lacks_coins = closer == US && coins == 1;
    for (sat, since) in revealed.into_iter().filter(|_| !lacks_coins) {
        let due = match error {
            1 => since.plus(if is_pressing(since) { 1 } else { 2 }),
            // A late claim doubles its bid at each block.
            _ => since.max(expiry).plus(1 + lost_bids + error.next_power_of_two().ilog2()),
        };
        let mined = Height(rig.claim_of(sat).unwrap().height.unwrap());
        assert!(mined <= due, "{what}: a preimage of block {since} is used in {mined}");
    }
    let most_percent = match error {
        // With no block and no coin to spare, only the limit on each claim holds.
        _ if lacks_coins && is_pressing(last) => return,
        1 if !lacks_coins => 102,
        _ => 200,
    };
    let percent = rig.rate_paid(&sats).to_sat_per_kwu() * 100 / market.to_sat_per_kwu();
    assert!(percent <= most_percent, "{what}: the claims pay {percent}% of the market's rate");
}

#[test]
fn a_batch_is_raised_although_a_mempool_still_has_its_last_version() {
    let sats = Vec::from_iter(150_000..150_120);
    let mut rig = Rig::new(PEER, &sats, 1, 1);
    rig.set_fees(rate(40), rate(200));
    (0..sats.len()).for_each(|htlc| rig.reveal(htlc));
    rig.review();
    rig.block();
    // The next block comes before the replacement has committed.
    rig.chain.mine(1).unwrap();
    rig.review();
    (0..2).for_each(|_| rig.block());
    assert!(sats.iter().all(|sat| rig.claim_of(*sat).is_some()));
}

#[test]
fn two_batches_that_grow_in_turn_do_not_outbid_each_other_for_one_coin() {
    let sats = Vec::from_iter((0..20).flat_map(|n| [(1 << 18) - 1 - n, (1 << 18) + n]));
    let mut rig = Rig::new(US, &sats, 30, 1);
    rig.set_fees(rate(2), rate(2));
    for htlc in 0..sats.len() {
        rig.reveal(htlc);
        rig.review();
        rig.commit();
    }
    (0..2).for_each(|_| rig.block());
    assert!(rig.rate_paid(&sats) < rate(3), "{}", rig.rate_paid(&sats));
}

#[test]
fn with_one_coin_near_the_deadline_a_batch_is_replaced_only_when_waiting_risks_more() {
    for (blocks, most_sat_vb) in [(4, 6), (3, 16), (2, 100), (1, 140)] {
        let sats = Vec::from_iter(150_000..150_120);
        let mut rig = Rig::new(US, &sats, blocks, 1);
        rig.set_fees(rate(2), rate(2));
        for htlc in 0..sats.len() {
            rig.reveal(htlc);
            rig.review();
            rig.commit();
        }
        (0..blocks.min(2)).for_each(|_| rig.block());
        let paid = rig.rate_paid(&sats);
        assert!(paid <= rate(most_sat_vb), "{paid:#} with {blocks} blocks left");
    }
}

#[test]
fn claims_confirm_in_time_and_pay_no_more_than_the_market_asks() {
    let seeds = std::env::var("PICKET_SEEDS").map_or(40, |count| count.parse().unwrap());
    (0..seeds).for_each(run);
}
