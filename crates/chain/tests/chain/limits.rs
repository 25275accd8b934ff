//! No claim pays more than its limit, whatever it takes to build it.

use std::collections::HashMap;

use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut};
use picket_chain::Node;
use picket_channel::ChannelKey;
use picket_channel::commitment::ANCHOR;
use picket_onchain::ToChain;
use picket_simchain::{Fees, Sender};

use crate::world::{PEER, US, World};

impl World {
    /// Each transaction that a host has sent to pay a wallet, with the outputs that it spends.
    fn sent(&self) -> Vec<(Transaction, Vec<TxOut>, Amount)> {
        let blocks = self.chain.blocks_since(None).unwrap().blocks;
        let (sent, mut known) = (self.chain.broadcasts().unwrap(), HashMap::new());
        let mined = blocks.iter().flat_map(|block| &block.txdata);
        known.extend(mined.chain(sent.iter().map(|it| &it.tx)).map(|tx| (tx.compute_txid(), tx)));
        let spent = |at: OutPoint| known[&at.txid].output[at.vout as usize].clone();
        let own = sent.iter().filter(|it| matches!(it.from, Sender::Rpc(_))).map(|it| &it.tx);
        own.filter(|tx| tx.output.iter().any(|output| output.script_pubkey.is_p2wpkh()))
            .map(|tx| {
                let spent = Vec::from_iter(tx.input.iter().map(|it| spent(it.previous_output)));
                let sum = |outputs: &[TxOut]| outputs.iter().map(|it| it.value).sum::<Amount>();
                (tx.clone(), spent.clone(), sum(&spent) - sum(&tx.output))
            })
            .collect()
    }

    /// Checks every claim that was ever broadcast against the outputs that it takes. Returns how
    /// many there were.
    #[track_caller]
    pub fn check_fee_limits(&self) -> usize {
        let mut claims = 0;
        for (tx, spent, fee) in self.sent() {
            let claimed =
                spent.iter().filter(|it| it.script_pubkey.is_p2wsh() && it.value != ANCHOR);
            let stake: Amount = claimed.map(|output| output.value).sum();
            claims += usize::from(stake > Amount::ZERO);
            let is_within = stake == Amount::ZERO || fee <= stake * 3 / 4;
            assert!(is_within, "{} pays {fee} for {stake}", tx.compute_txid());
        }
        claims
    }

    /// Pays our wallet `count` coins of `sat` each, and mines them.
    pub fn scatter(&mut self, count: usize, sat: u64) {
        let script_pubkey = self.hosts[US].service().new_address().unwrap().script_pubkey();
        let output = TxOut { value: Amount::from_sat(sat), script_pubkey };
        self.chain.fund(vec![output; count]).unwrap();
        self.mine(1);
    }
}

#[test]
fn a_creeping_estimate_costs_what_one_rise_would() {
    let mut world = World::open(false);
    world.hosts[PEER].force_close();
    world.hosts[US].crash();
    let commitment = world.confirm(world.funding);
    world.hosts[PEER].crash();
    world.hosts[US].take_over();
    for sat_per_kwu in (2_500..2_750).step_by(10) {
        let (estimate, least) = (FeeRate::from_sat_per_kwu(sat_per_kwu), FeeRate::BROADCAST_MIN);
        let fees = Fees {
            relay_floor: least,
            block_floor: FeeRate::from_sat_per_kwu(250_000),
            estimate: Some(estimate),
        };
        world.chain.set_fees(fees).unwrap();
        world.mine(1);
    }
    world.settle();
    let outputs = (0..4).map(|vout| OutPoint::new(commitment.compute_txid(), vout));
    let sweep = outputs.filter_map(|output| world.spender(output)).find(|it| it.height.is_none());
    let rate = sweep.map(|it| it.fee.to_sat() / it.tx.vsize() as u64);
    assert!(matches!(rate, Some(11..=12)), "it pays {rate:?} sat/vB");
}

#[test]
fn a_child_that_is_paid_from_small_coins_is_cut_down_to_its_limit() {
    let mut world = World::open(false);
    world.hosts[PEER].crash();
    let output =
        TxOut { value: Amount::from_sat(100_000), script_pubkey: ScriptBuf::new().to_p2wsh() };
    let fund =
        ToChain::Fund { key: ChannelKey(8), output, outlay: Default::default(), batch: None };
    world.hosts[US].service().send(fund);
    world.until("the coin to be taken", |world| world.hosts[US].wallet() == Amount::ZERO);
    world.set_fees(1, 30, 100);
    world.scatter(60, 8_000);
    world.hosts[US].force_close();
    world.confirm_by([world.funding], world.height().plus(1));
    let most = world.sent().into_iter().map(|(.., fee)| fee.to_sat()).max();
    assert!(most <= Some(50_000), "{most:?}");
}

#[test]
fn a_small_claim_pays_for_no_change_or_coin_beyond_its_limit() {
    for (closer, sat, sat_vb) in [(US, 7_450, 20), (PEER, 600, 3)] {
        let mut world = World::open(false);
        let payment = world.lock_in(PEER, sat, 20);
        world.hosts[closer].force_close();
        let htlc = World::output(&world.confirm(world.funding), sat);
        world.hosts[PEER].crash();
        world.set_fees(1, 1, sat_vb);
        world.mine(1);
        world.reveal(&payment);
        world.confirm(htlc);
        assert!(world.check_fee_limits() > 0);
    }
}

/// At their expiry, HTLCs go in smaller batches, none of which could pay to replace the large one.
#[test]
fn a_batch_that_its_parts_cannot_replace_is_raised_whole() {
    let mut world = World::open(false);
    let payments = world.offer_all(PEER, &Vec::from_iter((0..40).map(|n| (20_000 + n, 12))));
    world.exchange();
    world.hosts[PEER].force_close();
    let commitment = world.confirm(world.funding);
    world.hosts[PEER].crash();
    world.set_fees(1, 50, 20);
    world.mine_to(picket_channel::Height(payments[0].expiry.0 - 1));
    payments.iter().for_each(|payment| world.reveal(payment));
    let htlcs = (0..40).map(|n| World::output(&commitment, 20_000 + n));
    world.confirm_by(htlcs, payments[0].expiry.plus(4));
    assert!(world.check_fee_limits() > 1);
}

#[test]
fn a_claimed_htlc_leaves_the_reserve_until_a_reorganisation_brings_it_back() {
    let mut world = World::open(false);
    let payments = [0, 1].map(|n| world.lock_in(PEER, 300_000 + n, 40));
    world.hosts[PEER].crash();
    payments.iter().for_each(|payment| world.reveal(payment));
    world.hosts[US].force_close();
    let fees = |world: &World| world.hosts[US].ties.htlc_fees(FeeRate::ZERO).to_sat();
    let htlc = World::output(&world.confirm(world.funding), 300_000);
    assert_eq!(fees(&world), 220_000);
    world.confirm(htlc);
    assert_eq!(fees(&world), 0);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    assert_eq!(fees(&world), 220_000);
}
