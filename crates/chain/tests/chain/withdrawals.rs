//! Sweeps of the wallet, chosen coins, and labels.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use picket_chain::Payees;
use picket_channel::ChannelKey;
use picket_history::Kind;
use picket_onchain::{Outlay, ToChain};

use crate::host::KEY;
use crate::world::{DEPOSIT, PEER, US, World, eventually};

fn vault() -> ScriptBuf {
    ScriptBuf::new().to_p2wsh()
}

fn exactly(sat: u64) -> Payees {
    Payees::Each(vec![TxOut { value: Amount::from_sat(sat), script_pubkey: vault() }])
}

fn pay(world: &World, payees: Payees, coins: &[OutPoint]) -> Result<Txid, String> {
    let rate = Some(FeeRate::from_sat_per_vb_u32(10));
    let outlay = Outlay { coins: coins.iter().copied().collect(), ..Outlay::at(rate) };
    world.hosts[US].service().pay_out(payees, outlay).map_err(|why| why.to_string())
}

/// Mines it, and checks that it pays the rate.
fn mined(world: &mut World, txid: Txid) -> Transaction {
    world.until("the payment", |world| world.chain.transaction(txid).unwrap().is_some());
    world.block();
    let found = world.chain.transaction(txid).unwrap().unwrap();
    let rate = found.fee.to_sat() as f64 / found.tx.vsize() as f64;
    assert!(found.height.is_some() && (10.0..10.3).contains(&rate), "{rate}");
    found.tx
}

fn coins(world: &World) -> Vec<OutPoint> {
    let mut coins = world.hosts[US].service().purse().unwrap().coins;
    coins.sort_by_key(|coin| coin.output.value);
    coins.iter().map(|coin| coin.outpoint).collect()
}

#[test]
fn a_sweep_leaves_nothing_without_a_channel_and_the_smallest_coin_that_holds_the_reserve_with_one()
{
    for mut world in [World::new(false), World::open(false)] {
        world.scatter(3, 200_000);
        let reserve = world.hosts[US].service().reserve_with(0).unwrap();
        let txid = pay(&world, Payees::Most(vault()), &[]).unwrap();
        let is_done = |world: &World| {
            let refusal = pay(world, Payees::Most(vault()), &[]).unwrap_err();
            assert!(refusal.contains("nothing is left"), "{refusal}");
        };
        is_done(&world);
        mined(&mut world, txid);
        is_done(&world);
        let kept = if reserve == Amount::ZERO { 0 } else { 200_000 };
        assert_eq!(world.hosts[US].wallet().to_sat(), kept);
    }
}

#[test]
fn a_withdrawal_that_is_too_small_to_relay_is_refused_and_leaves_its_coin_free() {
    let world = World::new(false);
    let coin = &coins(&world)[..1];
    let refusal = pay(&world, Payees::Most(ScriptBuf::new_p2a()), coin).unwrap_err();
    assert!(refusal.contains("too small to relay"), "{refusal}");
    pay(&world, Payees::Most(vault()), coin).unwrap();
}

#[test]
fn a_sweep_takes_the_large_coin_although_it_is_among_many_that_cannot_hold_the_reserve() {
    let mut world = World::open(false);
    world.scatter(40, 3_000);
    let refusal = pay(&world, Payees::Most(vault()), &coins(&world)).unwrap_err();
    assert!(refusal.contains("more than 16 coins"), "{refusal}");
    let txid = pay(&world, Payees::Most(vault()), &[]).unwrap();
    assert_eq!(mined(&mut world, txid).input.len(), 16);
    assert!(world.hosts[US].wallet() < Amount::from_sat(500_000));
}

#[test]
fn an_htlc_is_claimed_in_a_spike_although_a_sweep_of_every_coin_is_stuck() {
    claim_behind(|world| pay(world, Payees::Most(vault()), &[]).unwrap());
}

#[test]
fn an_htlc_is_claimed_in_a_spike_although_the_largest_withdrawal_is_stuck() {
    claim_behind(|world| {
        let (all, whole) = (coins(world), world.hosts[US].wallet().to_sat());
        let mut amounts = (1..whole / 20_000).rev().map(|steps| exactly(steps * 20_000));
        let pay =
            |amount: Payees| pay(world, amount.clone(), &all).or_else(|_| pay(world, amount, &[]));
        amounts.find_map(|amount| pay(amount).ok()).unwrap()
    });
}

#[test]
fn a_later_payment_leaves_what_raising_an_earlier_one_needs() {
    let mut world = World::open(false);
    world.scatter(40, 200_000);
    let (all, reserve) = (coins(&world), world.hosts[US].service().reserve_with(0).unwrap());
    let (largest, small) = all.split_last().unwrap();
    let rest = world.hosts[US].wallet().to_sat() - 40 * 200_000;
    // The largest coin covers the reserve, so the others may leave little.
    pay(&world, exactly(40 * 200_000 - 40_000 - reserve.to_sat()), small).unwrap();
    let refusal = pay(&world, exactly(rest - 50_000), &[*largest]).unwrap_err();
    assert!(refusal.contains("must keep"), "{refusal}");
}

/// Claims an HTLC in a spike that comes before a payment of every coin has confirmed.
fn claim_behind(spend: impl Fn(&World) -> Txid) {
    for coins in [3, 16, 80] {
        let mut world = World::open(false);
        world.scatter(coins, 200_000);
        world.pay(US, 1_500_000);
        let payment = world.lock_in(PEER, 1_200_000, 24);
        world.hosts[PEER].crash();
        world.set_fees(1, 100, 10);
        let txid = spend(&world);
        world.until("the payment", |world| world.chain.transaction(txid).unwrap().is_some());
        world.set_fees(1, 100, 100);
        world.reveal(&payment);
        world.hosts[US].force_close();
        world.confirm_by([world.funding], payment.expiry);
        let close = world.spender(world.funding).unwrap().tx;
        world.confirm_by([World::output(&close, 1_200_000)], payment.expiry);
    }
}

#[test]
fn a_closed_channel_needs_the_reserve_until_nothing_is_left_to_claim() {
    let mut world = World::open(false);
    world.hosts[US].force_close();
    world.confirm(world.funding);
    let reserve = |world: &World| world.hosts[US].service().reserve_with(0).unwrap();
    while !world.hosts[US].closes()[&KEY].is_resolved {
        assert!(reserve(&world) > Amount::ZERO || world.hosts[US].closes()[&KEY].is_resolved);
        world.settle();
        world.mine(20);
    }
    assert!(world.hosts[US].service().with_state(|it| it.is_funded(KEY)));
    assert_eq!(reserve(&world), Amount::ZERO);
}

#[test]
fn chosen_coins_are_all_spent_and_no_others_and_only_once() {
    let mut world = World::new(false);
    world.scatter(3, 200_000);
    let small = &coins(&world)[..3];
    let refusal = pay(&world, exactly(400_000), &small[..2]).unwrap_err();
    assert!(refusal.contains("the chosen coins come to"), "{refusal}");
    for (payees, chosen, outputs) in
        [(exactly(5_000), &small[..2], 2), (Payees::Most(vault()), &small[2..], 1)]
    {
        let txid = pay(&world, payees.clone(), chosen).unwrap();
        let refusal = pay(&world, payees, chosen).unwrap_err();
        assert!(refusal.contains("is not a free, confirmed coin"), "{refusal}");
        let tx = mined(&mut world, txid);
        let spent = BTreeSet::from_iter(tx.input.iter().map(|input| input.previous_output));
        assert_eq!((spent, tx.output.len()), (chosen.iter().copied().collect(), outputs));
    }
}

#[test]
fn the_largest_channel_leaves_its_own_reserve_and_one_sat_more_is_refused() {
    let mut world = World::new(false);
    let (most, _) = world.hosts[US].service().largest_channel(Outlay::default()).unwrap();
    let reserve = world.hosts[US].service().reserve_with(1).unwrap().to_sat();
    // The change must also raise the funding in a spike.
    let beside = DEPOSIT - reserve - most.to_sat();
    assert!(reserve > 0 && (50_000..55_000).contains(&beside), "{most}");
    let output = |value| TxOut { value, script_pubkey: vault() };
    let refusal = world.ask_wallet(output(most + Amount::ONE_SAT)).unwrap_err();
    assert!(refusal.contains("must keep"), "{refusal}");
    world.ask_wallet(output(most)).unwrap();
}

#[test]
fn a_label_reaches_the_books_through_a_takeover_and_a_reorganisation() {
    let mut world = World::new(false);
    let outlay = Outlay { label: "rent".into(), ..Outlay::default() };
    let txid = world.hosts[US].service().pay_out(exactly(9_000), outlay).unwrap();
    world.settle();
    world.hosts[US].take_over_from_a_checkpoint();
    world.block();
    world.chain.reorg(1, Vec::new()).unwrap();
    world.until("the payment", |world| world.chain.transaction(txid).unwrap().is_some());
    world.block();
    world.block();
    let lines = world.hosts[US].books().lines.into_iter();
    let paid = lines.filter(|line| line.kind == Kind::Withdrawal && line.change_msat < 0);
    assert_eq!(Vec::from_iter(paid.map(|line| line.note.ends_with("; label: rent"))), [true; 2]);
}

#[test]
fn a_successor_drops_the_memo_of_a_channel_that_never_opened() {
    let (mut world, key) = (World::new(false), ChannelKey(77));
    let has_memo =
        |world: &World| world.hosts[US].service().with_state(|it| it.memo(key).is_some());
    world.hosts[US].service().send(ToChain::Memo(key, "shop".into()));
    world.settle();
    assert!(has_memo(&world));
    world.hosts[US].take_over();
    eventually("the memo to go", || (!has_memo(&world)).then_some(()));
}

#[test]
fn a_payment_is_raised_for_claims_that_are_worth_that_only_together() {
    let mut world = World::open(false);
    let channels = world.open_others(4, Amount::from_sat(4_000_000));
    let mut htlcs = Vec::new();
    for key in &channels {
        world.select(*key);
        world.lock_in(US, 200_000, 20);
        htlcs.push(World::output(&world.commitment_of(US), 200_000));
    }
    world.hosts[PEER].crash();
    world.set_fees(1, 100, 10);
    let script_pubkey = world.hosts[US].service().new_address().unwrap().script_pubkey();
    let small = TxOut { value: Amount::from_sat(1_000), script_pubkey };
    pay(&world, Payees::Each(vec![small; 100]), &[]).unwrap();
    world.set_fees(1, 100, 100);
    world.mine(22);
    for key in channels {
        world.select(key);
        world.hosts[US].force_close();
    }
    world.confirm_by(htlcs, world.height().plus(18));
}

#[test]
fn the_change_of_a_withdrawal_that_its_payees_could_pin_is_no_cover() {
    let mut world = World::open(false);
    let both = || {
        Payees::Each(vec![TxOut { value: Amount::from_sat(900_000), script_pubkey: vault() }; 2])
    };
    let refusal = pay(&world, both(), &[]).unwrap_err();
    assert!(refusal.contains("several payees"), "{refusal}");
    world.scatter(1, 200_000);
    pay(&world, both(), &[]).unwrap();
    assert_eq!(world.hosts[US].service().needs().funds.to_sat(), 200_000);
}

/// Sets a spending policy, and returns what it has counted.
fn under_a_policy(world: &World) -> impl Fn() -> u64 + use<> {
    let (guard, tip) = (world.hosts[US].guard.clone(), world.height());
    guard.set_policy(Some(picket_spending::Policy::new(100_000)));
    guard.note_payments(Default::default(), Default::default());
    move || guard.used(tip).floor().to_sat()
}

#[test]
fn a_cheap_withdrawal_counts_for_the_policy_with_the_child_that_will_raise_it() {
    let mut world = World::new(false);
    world.set_fees(1, 50, 50);
    world.mine(1);
    let (used, us) = (under_a_policy(&world), world.hosts[US].service());
    let rate = FeeRate::from_sat_per_vb(1);
    us.withdraw(&us.new_address().unwrap(), Amount::from_sat(50_000), rate).unwrap();
    world.mine(picket_onchain::deadlines::COOPERATIVE);
    world.until_mempool_has(2);
    let paid: u64 = world.chain.mempool().unwrap().iter().map(|it| it.fee.to_sat()).sum();
    assert!(used().abs_diff(paid) < 100, "{} of {paid}", used());
}

#[test]
fn a_funding_counts_for_the_policy_only_once_its_peer_has_signed() {
    let mut world = World::new(false);
    let used = under_a_policy(&world);
    let forget = |world: &mut World| {
        world.hosts[US].service().send(ToChain::Forget(KEY));
        world.settle();
    };
    world.ask_wallet(TxOut { value: Amount::from_sat(1_000_000), script_pubkey: vault() }).unwrap();
    let fee = used();
    forget(&mut world);
    assert_eq!((fee > 0, used()), (true, 0));
    world.fund();
    world.funding_input();
    forget(&mut world);
    assert_eq!(used(), fee);
}
