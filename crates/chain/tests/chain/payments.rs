//! A withdrawal that the node has confirmed is paid, once, and for no more than it needs.

use std::collections::HashMap;

use bitcoin::absolute::LockTime;
use bitcoin::{Address, Amount, FeeRate, Network, ScriptBuf, Transaction, TxIn, Txid};
use picket_chain::Node;
use picket_onchain::deadlines::{CONFIRM, COOPERATIVE, FINAL, GRACE};

use crate::host::Host;
use crate::world::{DEPOSIT, PEER, US, World, eventually};

impl World {
    pub fn withdraw(&self, sat: u64, sat_vb: Option<u32>) -> anyhow::Result<Txid> {
        let to = Address::p2wsh(&ScriptBuf::new(), Network::Regtest);
        let rate = sat_vb.map(FeeRate::from_sat_per_vb_u32);
        self.hosts[US].service().withdraw(&to, Amount::from_sat(sat), rate)
    }

    /// Checks that just these withdrawals of `sat` were paid, but for any whose coin the chain has
    /// lost. Returns what they took from the wallet.
    #[track_caller]
    pub fn check_withdrawals(&self, confirmed: &[Txid], sat: u64) -> u64 {
        let mut taken = 0;
        let sent = self.chain.broadcasts().unwrap().into_iter().map(|sent| sent.tx);
        let is_withdrawal = |tx: &Transaction| {
            tx.output.iter().any(|output| output.script_pubkey == ScriptBuf::new().to_p2wsh())
        };
        let sent: HashMap<_, _> =
            sent.filter(is_withdrawal).map(|tx| (tx.compute_txid(), tx)).collect();
        assert_eq!(sent.len(), confirmed.len());
        for txid in confirmed {
            if self.is_paid(*txid) {
                taken += sat + self.chain.transaction(*txid).unwrap().unwrap().fee.to_sat();
            } else {
                let mut coins = sent[txid].input.iter().map(|input| input.previous_output.txid);
                assert!(!coins.all(|coin| self.is_paid(coin)), "{txid} was never paid");
            }
        }
        taken
    }

    pub fn is_paid(&self, txid: Txid) -> bool {
        self.chain.transaction(txid).unwrap().is_some_and(|found| found.height.is_some())
    }
}

#[test]
fn a_withdrawal_too_large_to_relay_is_refused_with_an_amount_that_is_not() {
    let mut world = World::new(false);
    world.scatter(2_000, 100_000);
    let refusal = world.withdraw(180_000_000, None).unwrap_err().to_string();
    let most = refusal.split(' ').filter_map(|word| word.parse().ok()).next_back();
    let txid = world.withdraw(most.expect(&refusal), None).unwrap();
    world.block();
    assert!(world.is_paid(txid) && most > Some(130_000_000));
}

/// A source is sent one at a time, so repeats would hold up all that comes later, claims too.
#[test]
fn a_new_payment_or_child_does_not_send_the_earlier_ones_again() {
    let mut world = World::new(false);
    world.scatter(4, 1_000_000);
    let mut txids = Vec::new();
    for _ in 0..3 {
        txids.push(world.withdraw(10_000, None).unwrap());
        world.settle();
    }
    let rate = FeeRate::from_sat_per_vb_u32(20);
    txids.push(world.hosts[US].service().bump(txids[2], rate).unwrap());
    world.fund();
    txids.push(world.funding.txid);
    world.until("all to go out", |world| {
        txids.iter().all(|txid| world.chain.transaction(*txid).unwrap().is_some())
    });
    world.settle();
    let sent = world.chain.broadcasts().unwrap();
    let copies = sent.iter().filter(|sent| sent.tx.compute_txid() == txids[0]).count();
    assert!(copies <= world.hosts[US].options.endpoints.len(), "it was sent {copies} times");
}

#[test]
fn a_payment_waits_for_a_source_once_however_many_blocks_pass() {
    let mut world = World::new(false);
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    let txid = world.withdraw(10_000, None).unwrap();
    (0..10).for_each(|_| world.mine(1));
    *world.hosts[US].ties.is_store_stalled.lock() = false;
    world.hosts[US].ties.flush();
    world.until("the payment", |world| world.chain.transaction(txid).unwrap().is_some());
    world.settle();
    let sent = world.chain.broadcasts().unwrap();
    let copies = sent.iter().filter(|sent| sent.tx.compute_txid() == txid).count();
    assert!(copies <= world.hosts[US].options.endpoints.len(), "it was sent {copies} times");
}

#[test]
fn a_payment_with_little_change_is_bumped_with_another_coin() {
    for has_coin in [true, false] {
        let mut world = World::new(false);
        if has_coin {
            world.scatter(1, 1_000_000);
        }
        world.set_fees(1, 50, 1);
        let txid = world.withdraw(DEPOSIT - 1_000, Some(1)).unwrap();
        let child = world.hosts[US].service().bump(txid, FeeRate::from_sat_per_vb_u32(50));
        world.block();
        assert_eq!((child.is_ok(), world.is_paid(txid)), (has_coin, has_coin), "{child:?}");
    }
}

#[test]
fn a_bump_pays_its_rate_however_little_that_is_above_the_last() {
    let world = World::new(false);
    let txid = world.withdraw(10_000, Some(1)).unwrap();
    let found = |txid| eventually("the broadcast", || world.chain.transaction(txid).unwrap());
    let parent = found(txid);
    for sat_kwu in [500, 502, 750, 5_000, 5_002, 250_000, 250_002] {
        let rate = FeeRate::from_sat_per_kwu(sat_kwu);
        let child = found(world.hosts[US].service().bump(txid, rate).unwrap());
        let paid = (parent.fee + child.fee) / (parent.tx.weight() + child.tx.weight());
        assert!(paid >= rate, "it pays {paid:?}, not {rate:?}");
    }
}

#[test]
fn a_strangers_dust_is_not_spent() {
    let mut world = World::new(false);
    world.scatter(300, 546);
    for _ in 0..3 {
        let txid = world.withdraw(100_000, Some(50)).unwrap();
        world.block();
        assert!(world.chain.transaction(txid).unwrap().unwrap().fee.to_sat() < 8_000);
    }
}

#[test]
fn a_strangers_dust_is_neither_cover_nor_reserve() {
    let mut world = World::open(true);
    let before = world.hosts[US].view().unwrap().wallet;
    world.scatter(1_000, 294);
    assert_eq!(world.hosts[US].view().unwrap().wallet, before);
    let refusal = world.withdraw(before.to_sat() - 20_000, None).unwrap_err();
    assert!(refusal.to_string().contains("must keep"), "{refusal}");
}

/// Spends the coin of the last block, which is then reorganised out while fees rise.
fn withdraw_and_reorganise(world: &mut World, sat: u64) -> Txid {
    let txid = world.withdraw(sat, None).unwrap();
    world.settle();
    world.set_fees(1, 1, 20);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    txid
}

#[test]
fn the_child_of_a_cooperative_close_leaves_the_withdrawal_that_spends_it() {
    let mut world = World::open(false);
    world.hosts[PEER].act(|channel, env, effects| channel.shutdown(env, effects));
    world.set_fees(1, 20, 1);
    world.exchange();
    world.hosts[PEER].crash();
    world.until_closing();
    world.mine(COOPERATIVE - 1);
    world.until("the close", |world| world.spender(world.funding).is_some());
    world.chain.mine_with(vec![world.spender(world.funding).unwrap().tx]).unwrap();
    world.mine(0);
    let txid = withdraw_and_reorganise(&mut world, 7_000_000);
    world.block();
    assert!(world.is_paid(txid));
}

#[test]
fn a_revived_sweep_leaves_the_withdrawal_that_spends_it() {
    let mut world = World::open(false);
    world.hosts[PEER].force_close();
    world.confirm(world.funding);
    world.hosts[PEER].crash();
    world.block();
    let txid = withdraw_and_reorganise(&mut world, 7_000_000);
    world.block();
    assert!(world.is_paid(txid));
}

#[test]
fn a_revived_timeout_evicts_the_withdrawal_that_spends_it_only_to_meet_its_deadline() {
    for block_sat_vb in [1, 20] {
        let mut world = World::open(false);
        let payment = world.lock_in(US, 500_000, 20);
        world.hosts[PEER].crash();
        world.hosts[US].force_close();
        let htlc = World::output(&world.confirm(world.funding), 500_000);
        world.mine_to(payment.expiry);
        world.confirm(htlc);
        // It pays too little to pull the timeout into a full block.
        let txid = world.withdraw(DEPOSIT / 2, Some(block_sat_vb as u32)).unwrap();
        world.settle();
        world.set_fees(1, block_sat_vb, block_sat_vb.max(2));
        world.chain.reorg(1, Vec::new()).unwrap();
        world.mine(0);
        world.confirm_by([htlc], payment.expiry.plus(GRACE + 2 * CONFIRM));
        assert_eq!(world.is_paid(txid), block_sat_vb == 1);
    }
}

#[test]
fn a_successor_whose_shards_are_busy_keeps_the_reserve() {
    let mut world = World::open(false);
    (0..20).for_each(|n| _ = world.lock_in(US, 80_000 + n, 100));
    world.hosts[US].has_busy_shards = true;
    world.hosts[US].take_over();
    assert_eq!(world.hosts[US].service().reserve().unwrap().to_sat(), 1_370_200);
    let refusal = world.withdraw(5_000_000, None).unwrap_err();
    assert!(refusal.to_string().contains("must keep 1370200 sat"), "{refusal}");
}

#[test]
fn an_oversize_withdrawal_from_0_5_0_gives_its_coins_back() {
    let mut world = World::new(false);
    world.scatter(1_500, 100_000);
    let (before, purse) = (world.hosts[US].wallet(), world.hosts[US].service().purse().unwrap());
    let input = |coin: &picket_chain::Coin| TxIn {
        previous_output: coin.outpoint,
        witness: [vec![0; 72], vec![0; 33]].as_slice().into(),
        ..TxIn::default()
    };
    let tx = Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: LockTime::from_consensus(world.height().0),
        input: purse.coins.iter().map(input).collect(),
        output: vec![purse.coins[0].output.clone()],
    };
    world.hosts[US].crash();
    // `Attempted`, with no key, bid or end, and replacing nothing.
    let record = (3u8, 0u8, vec![tx], Amount::from_sat(110_000), [0u8; 3]);
    world.hosts[US].ties.append(&postcard::to_stdvec(&record).unwrap());
    world.set_fees(1, 2, 1);
    world.hosts[US].take_over();
    world.block();
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO, "it may yet be mined");
    world.until("the alert", |world| world.hosts[US].service().needs().refused == 1);

    world.set_fees(1, 1, 1);
    world.block();
    assert!(before - world.hosts[US].wallet() < Amount::from_sat(200));
    world.until("its end", |world| world.hosts[US].service().needs().refused == 0);
}

#[test]
fn a_revived_child_gives_up_the_coin_that_a_withdrawal_has_taken() {
    let mut world = World::open(false);
    let theirs = world.commitment_of(PEER);
    world.hosts[PEER].crash();
    world.set_fees(1, 1, 20);
    world.mine(1);
    world.hosts[US].force_close();
    world.settle();
    world.chain.mine_with(vec![theirs]).unwrap();
    world.mine(0);
    let txid = world.withdraw(1_000_000, Some(2)).unwrap();
    world.settle();
    world.chain.reorg(1, vec![world.commitment_of(US)]).unwrap();
    world.mine(0);
    world.block();
    assert!(world.is_paid(txid));
}

#[test]
fn a_sweep_that_is_reorganised_out_with_its_close_is_not_made_anew_under_a_withdrawal() {
    for is_same_close in [true, false] {
        let mut world = World::open(false);
        let (ours, theirs) = (world.commitment_of(US), world.commitment_of(PEER));
        world.hosts[PEER].crash();
        world.chain.mine_with(vec![theirs.clone()]).unwrap();
        world.until("the close", |world| world.channel(US).is_closed());
        world.block();
        let txid = world.withdraw(7_000_000, None).unwrap();
        world.settle();
        world.set_fees(1, 1, 20);
        world.chain.reorg(2, vec![if is_same_close { theirs } else { ours }]).unwrap();
        world.mine(0);
        (0..2).for_each(|_| world.block());
        assert_eq!(world.is_paid(txid), is_same_close);
        world.mine(144);
        (0..3).for_each(|_| world.block());
        assert!(world.hosts[US].service().purse().unwrap().unconfirmed.is_empty());
    }
}

/// Also returns the deposit that the withdrawal spends.
fn spend_the_only_coin() -> (World, bitcoin::Transaction) {
    let mut world = World::new(false);
    let script_pubkey = world.hosts[US].service().new_address().unwrap().script_pubkey();
    let output = bitcoin::TxOut { value: Amount::ONE_BTC, script_pubkey };
    let deposit = world.chain.fund(vec![output]).unwrap();
    world.mine(1);
    world.withdraw(2 * DEPOSIT, None).unwrap();
    (world, deposit)
}

fn is_listed(world: &World) -> bool {
    !world.hosts[US].service().purse().unwrap().unconfirmed.is_empty()
}

/// The sender of our only deposit replaces it after a withdrawal has spent it.
fn replace_the_only_coin(still_pays_us: bool) -> World {
    let (mut world, mut deposit) = spend_the_only_coin();
    deposit.output[0].value -= Amount::from_sat(500);
    if !still_pays_us {
        deposit.output[0].script_pubkey = bitcoin::ScriptBuf::new().to_p2wsh();
    }
    world.chain.reorg(1, vec![deposit]).unwrap();
    world.mine(0);
    assert!(is_listed(&world), "the deposit may come back");
    world
}

fn lose_the_only_coin(interrupt: fn(&mut Host), still_pays_us: bool) {
    let mut world = replace_the_only_coin(still_pays_us);
    interrupt(&mut world.hosts[US]);
    world.mine(FINAL);
    assert!(!is_listed(&world), "the payment has not ended");
}

#[test]
fn a_payment_whose_only_coin_is_gone_for_good_ends() {
    lose_the_only_coin(|_| (), true);
    lose_the_only_coin(|_| (), false);
}

#[test]
fn a_successor_ends_a_payment_whose_only_coin_is_gone_for_good() {
    lose_the_only_coin(Host::take_over, true);
}

#[test]
fn a_successor_ends_a_payment_whose_only_coin_went_to_somebody_else() {
    lose_the_only_coin(Host::take_over, false);
}

#[test]
fn a_successor_that_loads_a_later_checkpoint_ends_a_payment_whose_only_coin_is_gone() {
    lose_the_only_coin(Host::take_over_from_a_checkpoint, true);
    lose_the_only_coin(Host::take_over_from_a_checkpoint, false);
}

/// Leaves the checkpoint that 0.5.0 would have: the base and the first two fields, and so no deposit.
fn upgrade(host: &mut Host) {
    host.crash();
    let before = host.ties.log.lock().len();
    host.take_over_from_a_checkpoint();
    host.crash();
    let shortest = |parts: &[&[u8]]| {
        let record = parts.concat();
        let is_whole = |end: &usize| picket_chain::State::default().apply(&record[..*end]).is_ok();
        record[..(1..=record.len()).find(is_whole).unwrap()].to_vec()
    };
    // The variants are `Image`, `Checkpoint` and `Books`. A count and a variant come before each field.
    let image = host.ties.log.lock()[before].clone();
    let base = shortest(&[&[0], &image[1..]]);
    let checkpoint = shortest(&[&[10], &base[1..], &image[base.len() + 2..]]);
    let books = shortest(&[&[12, 0], &image[checkpoint.len() + 3..]]);
    host.ties.log.lock().splice(before.., [checkpoint, books]);
    host.take_over();
}

#[test]
fn an_upgraded_successor_ends_a_payment_whose_only_coin_is_gone() {
    let mut world = replace_the_only_coin(true);
    upgrade(&mut world.hosts[US]);
    (0..FINAL).for_each(|_| world.block());
    assert!(!is_listed(&world), "the payment has not ended");
}

#[test]
#[should_panic(expected = "known bug seals 1")]
fn known_bug_an_upgraded_successor_keeps_that_payment_if_no_source_shows_the_old_branch() {
    use picket_simchain::{Failure, Method, Service};
    let mut world = replace_the_only_coin(true);
    let forbids = Service::Failing(Method::GetChainTips, Failure::Forbidden);
    (0..2).for_each(|source| world.chain.set_service(source, forbids).unwrap());
    upgrade(&mut world.hosts[US]);
    (0..FINAL).for_each(|_| world.block());
    assert!(!is_listed(&world), "known bug seals 1");
}

#[test]
fn an_upgraded_successor_keeps_a_payment_whose_coin_may_come_back() {
    let (mut world, _) = spend_the_only_coin();
    world.set_fees(1, 1_000, 1);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.chain.clear_mempool().unwrap();
    world.mine(0);
    upgrade(&mut world.hosts[US]);
    (0..2 * FINAL).for_each(|_| world.block());
    assert!(is_listed(&world));
}

#[test]
fn a_replacement_that_lost_the_block_does_not_come_back_to_cancel_a_withdrawal() {
    for takes_over in [false, true] {
        let mut world = World::open(false);
        let theirs = world.commitment_of(PEER);
        world.hosts[PEER].crash();
        world.chain.mine_with(vec![theirs]).unwrap();
        world.until("the close", |world| world.channel(US).is_closed());
        world.settle();
        let first = world.chain.mempool().unwrap().remove(0).tx;
        world.set_fees(1, 1_000, 6);
        world.block();
        world.settle();
        assert_ne!(world.chain.mempool().unwrap()[0].tx, first);
        world.chain.mine_with(vec![first]).unwrap();
        world.mine(0);
        if takes_over {
            world.hosts[US].take_over();
        }
        let txid = withdraw_and_reorganise(&mut world, 7_000_000);
        world.block();
        assert!(world.is_paid(txid));
    }
}

#[test]
fn a_raised_withdrawal_to_our_own_address_still_counts_as_unconfirmed() {
    let world = World::new(false);
    let service = world.hosts[US].service();
    let (to, amount) = (service.new_address().unwrap(), Amount::from_sat(1_000_000));
    let txid = service.withdraw(&to, amount, Some(FeeRate::from_sat_per_vb_u32(1))).unwrap();
    let child = service.bump(txid, FeeRate::from_sat_per_vb_u32(50)).unwrap();
    let fee = |txid| eventually("the broadcast", || world.chain.transaction(txid).unwrap()).fee;
    let left = Amount::from_sat(DEPOSIT) - fee(txid) - fee(child);
    let balance = service.with_state(|state| state.balance());
    assert_eq!(balance.confirmed + balance.unconfirmed, left);
}
