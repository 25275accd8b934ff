//! What the books call things. That they add up is checked at every block of every test.

use std::collections::BTreeMap;

use bitcoin::{Address, Amount, FeeRate, Network, Script, ScriptBuf};
use picket_chain::missed_deposit;
use picket_channel::Env;
use picket_history::{Booking, Books, Kind, Line};
use picket_onchain::deadlines::REORG;

use crate::host::KEY;
use crate::tricks;
use crate::world::{CAPACITY, DEPOSIT, PEER, US, World};

fn totals_sat(world: &World) -> BTreeMap<Kind, i64> {
    let mut totals = BTreeMap::new();
    for line in world.hosts[US].books().lines {
        *totals.entry(line.kind).or_default() += line.change_msat / 1000;
    }
    totals
}

fn withdraw(world: &mut World, sat: u64) -> i64 {
    let to = Address::p2wsh(Script::new(), Network::Regtest);
    let txid = world.hosts[US].service().withdraw(&to, Amount::from_sat(sat), None).unwrap();
    world.until("the withdrawal", |world| world.chain.transaction(txid).unwrap().is_some());
    world.mine(1);
    world.chain.transaction(txid).unwrap().unwrap().fee.to_sat() as i64
}

#[test]
fn a_force_close_is_booked_item_by_item() {
    let mut world = World::open(true);
    let [_dust, lost] = [100, 50_000].map(|sat| world.lock_in(US, sat, 100));
    let _never_ours = world.lock_in(PEER, 70_000, 100);
    world.hosts[US].force_close();
    let commitment = world.confirm(world.funding);
    world.reveal(&lost);
    world.confirm(World::output(&commitment, 50_000));

    let fee = |txid| world.chain.transaction(txid).unwrap().unwrap().fee.to_sat() as i64;
    let totals = totals_sat(&world);
    assert_eq!(totals[&Kind::Deposit], DEPOSIT as i64);
    assert_eq!(totals[&Kind::OpenFee], -fee(world.funding.txid));
    assert_eq!(totals[&Kind::Push], -(CAPACITY as i64) / 2);
    assert_eq!(totals[&Kind::CloseFee], -(fee(commitment.compute_txid()) - 100 + 660));
    assert_eq!((totals[&Kind::Dust], totals[&Kind::HtlcLost]), (-100, -50_000));
    assert!(!totals.contains_key(&Kind::HtlcWon));
}

#[test]
fn a_reorganisation_reverses_a_blocks_lines_until_its_transactions_confirm_again() {
    let mut world = World::new(true);
    let fee = withdraw(&mut world, 30_000);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    assert_eq!(totals_sat(&world)[&Kind::Withdrawal], 0);
    assert_eq!(world.hosts[US].service().purse().unwrap().unconfirmed.len(), 1);
    world.block();
    let totals = totals_sat(&world);
    assert_eq!((totals[&Kind::Withdrawal], totals[&Kind::WithdrawalFee]), (-30_000, -fee));
    let blocks = world.hosts[US].books().blocks;
    assert_eq!(blocks.iter().flat_map(|block| &block.transactions).count(), 2);
}

#[test]
fn a_block_whose_booking_is_written_off_is_reversed_by_a_successor() {
    let mut world = World::new(false);
    withdraw(&mut world, 30_000);
    let mut bookings = world.hosts[US].ties.bookings.lock();
    let Some(Booking::Connected(lost)) = bookings.pop() else { panic!("it is booked last") };
    let sum_msat = lost.lines.iter().map(|line| line.change_msat).sum();
    bookings.push(Booking::Line(Line::new(0, Kind::LostHistory, sum_msat)));
    drop(bookings);
    world.mine(REORG - 1);
    world.hosts[US].take_over();
    world.chain.reorg(REORG, Vec::new()).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].books().total_msat(), 1000 * DEPOSIT as i64);
}

#[test]
fn an_undone_block_is_told_from_those_that_stand_however_old_they_are() {
    let mut world = World::new(true);
    withdraw(&mut world, 30_000);
    let mut booked = world.hosts[US].books().blocks;
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    world.block();
    let standing = world.hosts[US].books().blocks;
    assert!(!standing.contains(booked.last().unwrap()));
    booked.extend(standing.clone());
    for blocks in [0, 300] {
        world.mine(blocks);
        world.until("a source at the tip", |world| {
            !world.hosts[US].service().sources_at_tip().sources().is_empty()
        });
        assert_eq!(world.hosts[US].service().still_on_chain(booked.clone()).unwrap(), standing);
    }
}

/// One deposit pays two coins, and only one is ever spent. More change addresses are used than a
/// wallet looks ahead.
#[test]
fn spent_transactions_leave_the_state_and_the_coins_stay() {
    let mut world = World::new(false);
    let output = |sat| {
        let script_pubkey = world.hosts[US].service().new_address().unwrap().script_pubkey();
        bitcoin::TxOut { value: Amount::from_sat(sat), script_pubkey }
    };
    world.chain.fund(vec![output(4 * DEPOSIT), output(1)]).unwrap();
    world.mine(1);
    withdraw(&mut world, 4 * DEPOSIT);
    (0..30).for_each(|_| _ = withdraw(&mut world, 10_000));
    let coins = |world: &World| {
        let coins = world.hosts[US].service().purse().unwrap().coins.into_iter();
        coins.map(|coin| (coin.outpoint, coin.height)).collect::<BTreeMap<_, _>>()
    };
    for _ in 0..2 {
        let (coins_before, payout_before) =
            (coins(&world), world.hosts[US].view().unwrap().close_script);
        world.mine(432);
        world.hosts[US].take_over();
        world.mine(1);
        assert_eq!(coins(&world), coins_before);
        assert_eq!(world.hosts[US].view().unwrap().close_script, payout_before);
        withdraw(&mut world, 10_000);
    }
    // Each of 33 withdrawals took 250 bytes, and the newest blocks' hashes take 10,000.
    let bytes = world.hosts[US].service().checkpoint();
    assert!(bytes < 13_000, "{bytes}");
    let blocks = world.hosts[US].books().blocks;
    assert_eq!(blocks.iter().flat_map(|block| &block.transactions).count(), 35);
}

#[test]
fn a_withdrawal_to_the_wallets_own_address_is_not_booked_as_a_bump() {
    let mut world = World::new(false);
    let service = world.hosts[US].service();
    let to = service.new_address().unwrap();
    let txid = service.withdraw(&to, Amount::from_sat(30_000), None).unwrap();
    world.until("the withdrawal", |world| world.chain.transaction(txid).unwrap().is_some());
    world.mine(1);
    let fee = world.chain.transaction(txid).unwrap().unwrap().fee;
    let line = world.hosts[US].books().lines.pop().unwrap();
    assert_eq!((line.kind, line.change_msat), (Kind::WithdrawalFee, -1000 * fee.to_sat() as i64));
}

/// The peer's anchor goes to a script of its own, and from there whole to our wallet.
#[test]
fn money_that_descends_from_a_close_and_is_not_our_claim_is_a_deposit() {
    for pays_our_change in [false, true] {
        let mut world = World::open(false);
        let (coin, theirs) = (world.peers_coin(), world.commitment_of(PEER));
        world.hosts[PEER].crash();
        let descendant = world.with_peers_anchor_first(&theirs, &coin);
        world.chain.mine_with(vec![theirs, descendant.clone()]).unwrap();
        world.mine(0);
        let script_pubkey: ScriptBuf = match pays_our_change {
            true => world.hosts[US].view().unwrap().close_script,
            false => world.hosts[US].service().new_address().unwrap().script_pubkey(),
        };
        let mut deposit = tricks::child(&descendant, 500);
        deposit.output[0].script_pubkey = script_pubkey;
        let paid = deposit.output[0].value.to_sat() as i64;
        world.chain.mine_with(vec![deposit]).unwrap();
        world.mine(0);
        world.hosts[US].books();
        if !pays_our_change {
            assert_eq!(totals_sat(&world)[&Kind::Deposit], DEPOSIT as i64 + paid);
        }
    }
}

#[test]
fn books_that_an_earlier_release_left_short_of_a_deposit_are_made_whole() {
    let mut world = World::open(false);
    let owned_msat = world.hosts[US].books().total_msat();
    world.deposit(US, 50_000);
    world.mine(1);
    assert_eq!(world.hosts[US].books().total_msat(), owned_msat + 50_000_000);
    for booking in world.hosts[US].ties.bookings.lock().iter_mut() {
        if let Booking::Connected(block) = booking {
            block.lines.retain(|line| line.change_msat != 50_000_000);
        }
    }
    world.hosts[US].take_over();
    world.settle();
    let total_msat = Books::of(world.hosts[US].ties.bookings.lock().clone()).total_msat();
    let short_msat = owned_msat + 50_000_000 - total_msat;
    assert!(missed_deposit(50_000, short_msat).is_err() && missed_deposit(0, 0).is_err());
    world.hosts[US].ties.bookings.lock().push(missed_deposit(50_000_000, short_msat).unwrap());
    assert_eq!(world.hosts[US].books().total_msat(), owned_msat + 50_000_000);
}

#[test]
fn the_output_of_a_peer_that_has_copied_our_key_is_a_deposit() {
    let mut world = World::open(false);
    let terms = world.channel(US).terms().clone();
    let (ours, theirs) = (terms.local.keys.payment.0, terms.remote.keys.payment.0);
    for host in [US, PEER] {
        let mut bytes = postcard::to_stdvec(world.channel(host)).unwrap();
        let at = bytes.windows(33).position(|window| window == theirs).unwrap();
        bytes[at..at + 33].copy_from_slice(&ours);
        world.hosts[host].channel = Some(postcard::from_bytes(&bytes).unwrap());
        world.hosts[host].act(|channel, env, effects| channel.connected(env, effects));
    }
    world.exchange();
    world.pay(US, 10_000);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    world.confirm(world.funding);
    assert_eq!(totals_sat(&world)[&Kind::Deposit], (DEPOSIT + CAPACITY / 2 + 10_000) as i64);
}

#[test]
fn the_wallet_says_how_much_of_a_close_its_unconfirmed_sweeps_hold() {
    let mut world = World::open(false);
    world.hosts[PEER].force_close();
    world.confirm(world.funding);
    world.until_closing();
    let purse = |world: &World| world.hosts[US].service().purse().unwrap();
    world.until("our sweep", |world| purse(world).sweeping() > Amount::ZERO);
    let limbo = world.hosts[US].service().with_state(|it| it.closes()[&KEY].progress.limbo);
    assert_eq!(purse(&world).sweeping(), limbo);
}

#[test]
fn the_wallet_says_how_much_of_a_cooperative_close_its_child_holds() {
    let world = World::open(false);
    let theirs = world.hosts[PEER].view().unwrap().close_script;
    raise_a_close_that_pays_the_peer_at(&theirs, world);
}

#[test]
fn a_child_holds_only_the_output_that_it_spends_of_a_close_that_pays_us_twice() {
    let world = World::open(false);
    let deposit = world.hosts[US].service().new_address().unwrap().script_pubkey();
    raise_a_close_that_pays_the_peer_at(&deposit, world);
}

fn raise_a_close_that_pays_the_peer_at(close_script: &Script, mut world: World) {
    world.hosts[PEER]
        .act(|channel, env, effects| channel.shutdown(&Env { close_script, ..*env }, effects));
    world.set_fees(1, 20, 1);
    world.exchange();
    world.hosts[PEER].crash();
    world.until_closing();
    world.until("the close", |world| world.spender(world.funding).is_some());
    let purse = |world: &World| world.hosts[US].service().purse().unwrap();
    assert_eq!(purse(&world).sweeping(), Amount::ZERO);

    world.set_fees(1, 20, 20);
    world.mine(picket_onchain::deadlines::COOPERATIVE + 1);
    world.until("the child", |world| !purse(world).unconfirmed.is_empty());
    let (close, raised) = (world.spender(world.funding).unwrap().tx, purse(&world));
    let child: bitcoin::Transaction =
        bitcoin::consensus::deserialize(&raised.unconfirmed[0].raw).unwrap();
    let mut spent = child.input.iter().map(|input| input.previous_output);
    let ours = spent.find(|spent| spent.txid == close.compute_txid()).unwrap();
    assert_eq!(raised.sweeping(), close.output[ours.vout as usize].value);

    // Once the close has confirmed, its output is a coin like any other.
    world.chain.mine_with(vec![close]).unwrap();
    world.mine(0);
    world.until("the end of the close", |world| purse(world).sweeping() == Amount::ZERO);
}

#[test]
fn the_change_of_a_raised_funding_is_not_taken_for_a_close() {
    let mut world = World::new(false);
    world.fund();
    world.funding_input();
    let rate = FeeRate::from_sat_per_vb_u32(50);
    world.hosts[US].service().bump(world.funding.txid, rate).unwrap();
    world.hosts[US].force_close();
    world.until_closing();
    let purse = world.hosts[US].service().purse().unwrap();
    assert!(purse.unconfirmed.len() >= 2, "the funding and its child are unconfirmed");
    assert_eq!(purse.raised_closes, Amount::ZERO);
}
