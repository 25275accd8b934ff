//! Our transactions of every kind while they wait for a block, and the coins that are leased for them.

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use picket_chain::Offer;
use picket_channel::CloseOrder;
use picket_onchain::deadlines::COOPERATIVE;

use crate::host::KEY;
use crate::wallet::watch_unfunded;
use crate::world::{CAPACITY, DEPOSIT, PEER, US, World};

fn outside(sat: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: ScriptBuf::new().to_p2wsh() }
}

impl World {
    pub fn offer_address(&self, host: usize, output: TxOut) {
        let offer = Offer { key: KEY, output, publishes: true, verified: None };
        self.hosts[host].service().offer([0; 32], offer).unwrap();
    }

    /// Opens a channel with the transaction that `make` gives for its output.
    fn fund_by_psbt(&mut self, make: impl FnOnce(&World, TxOut) -> Transaction) {
        self.funding = self.fund_with(Amount::from_sat(CAPACITY), |world, output| {
            world.offer_address(US, output.clone());
            let tx = make(world, output);
            world.hosts[US].service().hand(tx.clone(), true).unwrap();
            World::output(&tx, CAPACITY)
        });
    }

    fn signed_draft(&self, host: usize, output: TxOut) -> Transaction {
        let service = self.hosts[host].service();
        let (psbt, _) = service.draft(vec![output], None).unwrap();
        service.sign_draft(psbt).unwrap().extract_tx().unwrap()
    }

    fn close_to_outside(&mut self) {
        let order = CloseOrder { script: Some(outside(0).script_pubkey), feerate: None };
        self.hosts[US].act(|channel, env, fx| channel.shutdown_as(&order, env, fx).unwrap());
        self.exchange();
    }

    pub fn until_mempool_has(&mut self, count: usize) {
        self.until("the mempool", |world| world.chain.mempool().unwrap().len() == count);
    }
}

#[test]
fn whatever_is_evicted_returns_or_raises_the_alert() {
    let kinds: [fn(&mut World); 4] = [
        |world| _ = world.withdraw(100_000, None).unwrap(),
        World::fund,
        |world| world.fund_by_psbt(|world, output| world.signed_draft(PEER, output)),
        |world| {
            *world = World::open(false);
            world.close_to_outside();
        },
    ];
    let evict = |send: fn(&mut World)| {
        let mut world = World::new(false);
        send(&mut world);
        world.hosts[PEER].crash();
        world.until_mempool_has(1);
        world.settle();
        world.chain.clear_mempool().unwrap();
        world.until_mempool_has(1);
        for (sat_vb, refused) in [(30, 1), (1, 0)] {
            world.set_fees(sat_vb, 30, sat_vb);
            world.chain.clear_mempool().unwrap();
            // The count is taken each second, and needs a block after it has missed one.
            world.until("the alert", |world| {
                world.chain.mine(1).unwrap();
                std::thread::sleep(std::time::Duration::from_secs(1));
                world.hosts[US].service().needs().refused == refused
            });
        }
    };
    std::thread::scope(|threads| {
        kinds.into_iter().for_each(|it| _ = threads.spawn(move || evict(it)))
    });
}

#[test]
fn a_close_to_an_outside_address_has_settled_what_it_paid_there() {
    let mut world = World::open(false);
    world.close_to_outside();
    let close = world.confirm(world.funding);
    let paid = close.output.iter().find(|it| it.script_pubkey.is_p2wsh()).unwrap();
    assert_eq!(world.hosts[US].closes()[&KEY].progress.recovered, paid.value);
}

#[test]
fn a_split_leaves_a_leased_coin_alone() {
    let mut world = World::new(false);
    world.fund_by_psbt(|world, output| {
        let tx = world.signed_draft(US, output);
        watch_unfunded(world, 100..420);
        world.hosts[US].service().wait_for_review();
        tx
    });
    assert!(world.hosts[US].service().is_taken_up(world.funding.txid).unwrap());
    world.funding_input();
}

#[test]
fn the_balance_does_not_count_a_leased_coin_as_free() {
    let mut world = World::new(false);
    let parts = |world: &World| {
        let funds = world.hosts[US].service().funds();
        [funds.free, funds.leased].map(Amount::to_sat)
    };
    world.until("the deposit", |world| parts(world) == [DEPOSIT, 0]);
    for is_released in [true, false] {
        world.signed_draft(US, outside(30_000));
        let service = world.hosts[US].service().clone();
        assert_eq!(parts(&world), [0, DEPOSIT]);
        assert!(service.purse().unwrap().coins.iter().all(|coin| coin.is_reserved));
        let lease = service.leases().unwrap().remove(0);
        match is_released {
            true => service.release(lease.id, lease.outpoint).unwrap(),
            false => world.hosts[US].take_over(),
        }
        world.until("the lease's end", |world| parts(world) == [DEPOSIT, 0]);
    }
}

#[test]
fn a_claim_takes_a_leased_coin_and_the_funding_is_then_known_to_be_held_back() {
    let mut world = World::open(false);
    world.lock_in(US, 500_000, 20);
    world.set_fees(1, 30, 40);
    world.mine(1);
    let other = picket_channel::ChannelKey(8);
    world.select(other);
    let funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        let (tx, service) = (world.signed_draft(US, output.clone()), world.hosts[US].service());
        service
            .offer([0; 32], Offer { key: other, output, publishes: true, verified: None })
            .unwrap();
        service.hand(tx.clone(), true).unwrap();
        world.select(KEY);
        world.hosts[US].force_close();
        world.until_mempool_has(2);
        world.select(other);
        World::output(&tx, CAPACITY)
    });
    let refusal = world.hosts[US].service().is_taken_up(funding.txid).unwrap_err();
    assert!(refusal.to_string().contains("has not gone out"), "{refusal}");
}

#[test]
fn a_funding_is_refused_if_no_mempool_takes_it_or_signing_would_change_its_id() {
    let mut world = World::new(false);
    world.offer_address(US, outside(CAPACITY));
    let (tx, service) =
        (world.signed_draft(PEER, outside(CAPACITY)), world.hosts[US].service().clone());
    let refusal = |tx, is_signed| service.examine(tx, is_signed).unwrap_err().to_string();
    service.examine(&tx, true).unwrap();

    let mut unsigned = tx.clone();
    unsigned.input[0].witness.clear();
    unsigned.input[0].script_sig.push_opcode(bitcoin::opcodes::all::OP_NOP);
    assert!(refusal(&unsigned, false).contains("signing would replace"));

    world.hosts[PEER].take_over();
    world.mine(0);
    let (to, rate) = (service.new_address().unwrap(), bitcoin::FeeRate::from_sat_per_vb(50));
    world.hosts[PEER].service().withdraw(&to, Amount::from_sat(100_000), rate).unwrap();
    world.until_mempool_has(1);
    assert!(refusal(&tx, true).contains("no mempool takes"));
}

/// Lets fees rise to 20 sat/vB, and requires that the node gets the spend of `coin` mined.
fn assert_raised(world: &mut World, coin: OutPoint) {
    world.set_fees(1, 20, 20);
    world.mine(COOPERATIVE);
    world.confirm_by([coin], world.height().plus(2));
}

#[test]
fn a_funding_with_little_change_is_raised_with_another_coin() {
    let mut world = World::new(false);
    world.deposit(US, DEPOSIT);
    world.mine(1);
    let capacity = Amount::from_sat(DEPOSIT - 2_000);
    world.funding = world.fund_with(capacity, |world, output| world.ask_wallet(output).unwrap());
    let coin = world.funding_input();
    assert_raised(&mut world, coin);
}

#[test]
fn a_payment_is_raised_from_its_change_though_it_first_pays_the_wallet_a_little() {
    // Its outputs are shuffled.
    loop {
        let mut world = World::new(false);
        let (coin, service) = (world.only_coin(), world.hosts[US].service());
        service.withdraw(&service.new_address().unwrap(), Amount::from_sat(600), None).unwrap();
        world.until_mempool_has(1);
        if World::output(&world.spender(coin).unwrap().tx, 600).vout == 0 {
            return assert_raised(&mut world, coin);
        }
    }
}

#[test]
fn a_sweep_that_is_out_counts_once_among_the_funds() {
    let mut world = World::open(false);
    world.chain.mine_with(vec![world.commitment_of(PEER)]).unwrap();
    world.until_mempool_has(1);
    world.settle();
    let funds = world.hosts[US].service().with_state(|state| state.funds());
    assert!(funds.to_sat().abs_diff(DEPOSIT - CAPACITY / 2) < 5_000, "{funds}");
}

#[test]
fn fundings_that_are_raised_together_leave_the_reserve() {
    let mut world = World::new(false);
    [DEPOSIT; 3].into_iter().chain([50_000; 4]).for_each(|sat| world.deposit(US, sat));
    world.mine(1);
    for key in (100..104).map(picket_channel::ChannelKey) {
        let output = outside(DEPOSIT - 2_000);
        let fund =
            picket_onchain::ToChain::Fund { key, output, outlay: Default::default(), batch: None };
        world.hosts[US].service().send(fund);
    }
    watch_unfunded(&world, 100..104);
    world.settle();
    world.set_fees(1, 500, 45);
    world.mine(COOPERATIVE);
    world.until("a child", |world| world.chain.mempool().unwrap().len() > 4);
    world.settle();
    let service = world.hosts[US].service();
    assert!(service.needs().funds >= service.reserve_with(0).unwrap(), "{:?}", service.needs());
}

/// Spends the wallet's largest coin on a channel, with next to no change.
fn fund_with_little_change(world: &mut World) {
    let coins = world.hosts[US].service().purse().unwrap().coins;
    let output = outside(coins.iter().map(|it| it.output.value.to_sat()).max().unwrap() - 2_000);
    let key = picket_channel::ChannelKey(100);
    let fund =
        picket_onchain::ToChain::Fund { key, output, outlay: Default::default(), batch: None };
    world.hosts[US].service().send(fund);
    watch_unfunded(world, 100..101);
    world.settle();
}

#[test]
fn a_funding_that_is_raised_leaves_the_reserve_although_its_coin_then_counts_for_less() {
    let mut world = World::new(false);
    world.scatter(5, 33_000);
    fund_with_little_change(&mut world);
    world.set_fees(1, 500, 45);
    world.mine(COOPERATIVE);
    world.until_mempool_has(2);
    world.settle();
    let service = world.hosts[US].service();
    assert!(service.needs().funds >= service.reserve_with(0).unwrap(), "{:?}", service.needs());
}

#[test]
fn the_last_coin_is_hurried_back_from_a_fundings_child_when_a_close_needs_it() {
    let mut world = World::open(false);
    world.scatter(1, 1_000_000);
    let payment = world.lock_in(US, 1_500_000, 20);
    let htlc = World::output(&world.commitment_of(US), 1_500_000);
    world.hosts[PEER].crash();
    fund_with_little_change(&mut world);
    world.set_fees(1, 300, 20);
    world.mine(COOPERATIVE);
    world.until_mempool_has(2);
    world.set_fees(1, 300, 300);
    world.mine_to(payment.expiry.plus(2));
    world.hosts[US].force_close();
    world.confirm_by([htlc], payment.expiry.plus(18));
}

#[test]
fn claims_in_a_row_that_only_one_source_has_confirmed_hide_none_of_the_wallet() {
    let mut world = World::open(false);
    let [silent] = crate::liars::with_forgers(&mut world, 1);
    let payment = world.lock_in(US, 1_000_000, 20);
    let (htlc, before) =
        (World::output(&world.commitment_of(US), 1_000_000), world.hosts[US].wallet());
    world.hosts[PEER].crash();
    world.set_fees(1, 5, 5);
    world.mine_to(payment.expiry.plus(2));
    silent.lies.lock().is_silent = true;
    world.hosts[US].force_close();
    world.until_mempool_has(2);
    for spent in [world.funding, htlc] {
        world.until("a spend", |world| world.spender(spent).is_some());
        world.chain.mine(1).unwrap();
    }
    let us = world.hosts[US].service();
    us.wait_for_review();
    let (shown, cover) = (us.funds().free + us.funds().unconfirmed, us.needs().funds);
    let about = before - Amount::from_sat(10_000)..=before;
    assert!(about.contains(&shown) && about.contains(&cover), "{shown} and {cover} of {before}");
}
