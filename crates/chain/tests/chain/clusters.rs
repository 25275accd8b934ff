//! A peer that fills a commitment's cluster, so that no further child fits.

use bitcoin::opcodes::all::OP_RETURN;
use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut};
use picket_chain::Payees;
use picket_onchain::Outlay;
use picket_onchain::deadlines::{CONFIRM, GRACE};
use picket_simchain::Rejection;

use self::Filling::{ByCount, BySize};
use crate::tricks::{child, padded_child};
use crate::world::{PEER, US, World, eventually};

/// Which of the two limits is reached.
#[derive(Clone, Copy, Debug)]
enum Filling {
    ByCount,
    BySize,
}

impl World {
    /// Hangs all that fits on the peer's anchor of `commitment`, at `sat_vb` or a little more.
    fn fill_cluster(
        &self,
        commitment: &Transaction,
        coin: &Transaction,
        filling: Filling,
        sat_vb: u64,
    ) {
        self.pin(commitment, coin, 0);
        let cluster = Vec::from_iter(self.chain.mempool().unwrap().into_iter().map(|it| it.tx));
        let mut junk = self.junk(commitment, coin, 64 - cluster.len());
        if let BySize = filling {
            junk.truncate(10);
            let mut last = child(&junk[9], 0);
            last.output.push(TxOut::NULL);
            let all = cluster.iter().chain(&junk).chain([&last]);
            let bytes = (404_000 - all.map(|tx| tx.weight().to_wu() as usize).sum::<usize>()) / 4;
            // Counting so many outputs takes two more bytes, and the last script at least one.
            let mut last = padded_child(&junk[9], 101_000 * sat_vb, (bytes - 3) / 43);
            let script_pubkey = ScriptBuf::from(vec![OP_RETURN.to_u8(); 1 + (bytes - 3) % 43]);
            last.output.push(TxOut { value: Amount::ZERO, script_pubkey });
            junk.push(last);
        }
        junk.push(child(junk.last().unwrap(), 200));
        let mut verdicts = self.chain.broadcast(junk).unwrap();
        assert_eq!(verdicts.pop(), Some(Err(Rejection::ClusterTooLarge)));
        assert!(verdicts.iter().all(Result::is_ok), "{verdicts:?}");
    }
}

/// An HTLC of `sat` is overdue. Also returns a coin of the peer's.
fn overdue(sat: u64) -> (World, Transaction) {
    let mut world = World::open(false);
    let coin = world.peers_coin();
    let payment = world.lock_in(US, sat, 20);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[PEER].crash();
    (world, coin)
}

fn closes_within(world: &mut World, blocks: u32) -> bool {
    (0..blocks).any(|_| {
        world.block();
        world.is_mined(world.funding)
    })
}

/// We close in calm times, the peer fills the cluster, and then fees rise.
fn pin_ours(world: &mut World, coin: &Transaction, filling: Filling) {
    world.hosts[US].force_close();
    world.settle();
    world.fill_cluster(&world.commitment_of(US), coin, filling, 1);
    world.set_fees(1, 1_000, 30);
}

#[test]
fn our_commitment_is_raised_at_each_block_in_a_full_cluster() {
    for filling in [ByCount, BySize] {
        let (mut world, coin) = overdue(1_500_000);
        let ours = world.only_coin();
        pin_ours(&mut world, &coin, filling);
        let weight = world.spender(ours).expect("a child keeps our place").tx.weight();
        for _ in 0..5 {
            let before = world.rate_paid_for(ours);
            world.block();
            assert!(world.rate_paid_for(ours) > before, "{filling:?}");
            assert_eq!(world.spender(ours).unwrap().tx.weight(), weight);
        }
        assert!(closes_within(&mut world, CONFIRM - 5));
    }
}

#[test]
fn a_child_does_not_outgrow_its_place_to_split_change_for_other_claims() {
    let (mut world, coin) = overdue(1_500_000);
    world.hosts[PEER].take_over();
    let others = world.open_others(8, Amount::from_sat(4_000_000));
    world.hosts[PEER].crash();
    world.select(crate::host::KEY);
    pin_ours(&mut world, &coin, BySize);
    world.set_fees(1, 1_000, 1);
    for key in others {
        world.select(key);
        world.hosts[US].force_close();
    }
    world.set_fees(1, 30, 30);
    assert!(closes_within(&mut world, 2));
}

#[test]
fn the_peers_commitment_is_outbid_if_its_cluster_is_full() {
    for filling in [ByCount, BySize] {
        let (mut world, coin) = overdue(500_000);
        world.fill_cluster(&world.commitment_of(PEER), &coin, filling, 1);
        world.set_fees(1, 10, 10);
        world.hosts[US].force_close();
        assert!(closes_within(&mut world, CONFIRM), "{filling:?}");
    }
}

#[test]
#[should_panic(expected = "known bug full-cluster")]
fn the_peers_commitment_confirms_although_its_cluster_pays_more_than_the_htlc_is_worth() {
    let (mut world, coin) = overdue(500_000);
    world.fill_cluster(&world.commitment_of(PEER), &coin, BySize, 5);
    world.set_fees(1, 10, 10);
    world.hosts[US].force_close();
    assert!(closes_within(&mut world, 2 * CONFIRM), "known bug full-cluster");
}

#[test]
#[should_panic(expected = "known bug full-cluster")]
fn our_commitment_confirms_although_its_cluster_was_full_before_our_child_came() {
    let (mut world, coin) = overdue(1_500_000);
    world.fill_cluster(&world.commitment_of(US), &coin, ByCount, 1);
    world.set_fees(1, 10, 10);
    world.hosts[US].force_close();
    assert!(closes_within(&mut world, 2 * CONFIRM), "known bug full-cluster");
}

#[test]
fn a_place_is_kept_for_an_htlc_whose_preimage_comes_after_the_close() {
    let mut world = World::open(false);
    let coin = world.peers_coin();
    let payment = world.lock_in(PEER, 500_000, 30);
    world.hosts[PEER].crash();
    pin_ours(&mut world, &coin, ByCount);
    world.set_fees(1, 30, 30);
    world.reveal(&payment);
    assert!(closes_within(&mut world, 2));
}

#[test]
#[should_panic(expected = "known bug joiner 2")]
fn a_commitment_is_raised_although_a_payee_has_filled_the_cluster_of_our_only_change() {
    let (mut world, coin) = overdue(1_500_000);
    let paid = TxOut { value: Amount::from_sat(100_000), ..coin.output[0].clone() };
    let payees = Payees::Each(vec![paid.clone()]);
    let outlay = Outlay::at(Some(FeeRate::BROADCAST_MIN));
    let txid = world.hosts[US].service().pay_out(payees, outlay).unwrap();
    let sent = eventually("the withdrawal", || world.chain.transaction(txid).unwrap()).tx;
    let vout = sent.output.iter().position(|it| *it == paid).unwrap() as u32;
    let mut first = child(&Transaction { output: vec![paid], ..sent }, 200);
    first.input[0].previous_output = OutPoint::new(txid, vout);
    let junk = std::iter::successors(Some(first), |last| Some(child(last, 200))).take(63);
    assert!(world.chain.broadcast(junk.collect()).unwrap().iter().all(Result::is_ok));
    world.set_fees(1, 50, 50);
    world.hosts[US].force_close();
    assert!(closes_within(&mut world, 2 * CONFIRM), "known bug joiner 2");
}
