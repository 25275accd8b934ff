//! A wallet that is short, or that a peer tries to tie up.

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use picket_chain::Balance;
use picket_channel::{ChannelKey, Side};
use picket_onchain::deadlines::{CONFIRM, COOPERATIVE, GRACE};
use picket_onchain::{Batch, ToChain, Watch};

use crate::host::KEY;
use crate::world::{CAPACITY, DEPOSIT, PEER, US, World};

/// The peer has us claim `small` HTLCs of 2,000 sat, while blocks need 10 sat/vB.
fn timeout_behind_small_claims(coins: usize, small: u64, estimate_sat_vb: u64) {
    let mut world = World::open(false);
    (1..coins).for_each(|_| world.deposit(US, 5_000_000));
    world.mine(1);
    let smalls: Vec<_> = (0..small).map(|n| world.lock_in(PEER, 2_000 + n, 10)).collect();
    let large = world.lock_in(US, 1_500_000, 20);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let commitment = world.confirm(world.funding);
    world.set_fees(1, 10, estimate_sat_vb);
    world.mine(10);
    smalls.iter().for_each(|payment| world.reveal(payment));
    let htlc = World::output(&commitment, 1_500_000);
    world.confirm_by([htlc], large.expiry.plus(GRACE + 2 * CONFIRM));
}

#[test]
fn a_small_claim_that_cannot_confirm_leaves_the_only_coin_to_a_large_one() {
    timeout_behind_small_claims(1, 1, 10);
}

#[test]
fn small_claims_that_cannot_confirm_leave_a_coin_of_sixteen_to_a_large_one() {
    timeout_behind_small_claims(16, 64, 10);
}

#[test]
fn small_claims_that_a_wrong_estimate_let_out_give_their_coin_up() {
    timeout_behind_small_claims(1, 64, 1);
}

#[test]
fn a_commitment_in_the_mempool_gets_the_coin_that_another_channels_small_claim_holds() {
    let mut world = World::open(false);
    let small = world.lock_in(PEER, 2_000, 10);
    world.hosts[US].force_close();
    world.confirm(world.funding);
    world.open_others(1, Amount::from_sat(4_000_000));
    let large = world.lock_in(US, 1_500_000, 20);
    let funding = world.channel(US).funding().outpoint;
    world.hosts[PEER].crash();
    world.set_fees(1, 10, 1);
    world.mine(1);
    world.select(crate::host::KEY);
    world.reveal(&small);
    (0..3).for_each(|_| world.block());
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO, "the small claim holds the coin");

    world.set_fees(1, 10, 10);
    world.mine_to(large.expiry.plus(GRACE));
    world.select(large.key);
    world.hosts[US].force_close();
    world.confirm_by([funding], large.expiry.plus(GRACE + CONFIRM));
}

#[test]
fn small_htlcs_do_not_hold_down_the_bid_for_a_large_one() {
    let mut world = World::open(false);
    let mut payments: Vec<_> = (0..150).map(|n| world.lock_in(PEER, 600 + n, 20)).collect();
    payments.push(world.lock_in(PEER, 1_400_000, 20));
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let commitment = world.confirm(world.funding);
    world.set_fees(1, 100, 100);
    world.mine(1);
    payments.iter().for_each(|payment| world.reveal(payment));
    world.confirm_by([World::output(&commitment, 1_400_000)], payments[0].expiry);
}

#[test]
fn an_htlc_that_is_worth_less_than_its_fee_is_not_claimed() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_000, 20);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let htlc = World::output(&world.confirm(world.funding), 1_000);
    world.set_fees(1, 100, 100);
    let before = world.hosts[US].wallet();
    world.mine_to(payment.expiry);
    (0..2).for_each(|_| world.block());
    assert!(!world.is_mined(htlc));
    world.lower_fees(1);
    world.confirm_by([htlc], world.height().plus(2));
    assert!(before - world.hosts[US].wallet() < Amount::from_sat(1_000));
}

/// We have offered `count` HTLCs of about `sat`, and they are overdue at 100 sat/vB.
fn overdue_in_a_spike(count: u64, sat: u64) -> World {
    let mut world = World::open(false);
    let payments = world.offer_all(US, &Vec::from_iter((0..count).map(|n| (sat + n, 20))));
    world.exchange();
    world.hosts[PEER].crash();
    world.set_fees(1, 100, 100);
    world.mine_to(payments[0].expiry.plus(GRACE));
    world
}

#[test]
fn the_wallet_does_not_pay_for_a_commitment_that_only_lets_the_peer_take_small_htlcs() {
    let mut world = overdue_in_a_spike(30, 30_000);
    let before = world.hosts[US].wallet();
    world.hosts[US].force_close();
    (0..CONFIRM + 2).for_each(|_| world.block());
    assert!(!world.is_mined(world.funding));
    world.set_fees(1, 5, 5);
    world.confirm_by([world.funding], world.height().plus(2));
    let balance = world.hosts[US].service().with_state(|state| state.balance());
    assert!(before - balance.confirmed - balance.reserved < Amount::from_sat(60_000));
}

#[test]
fn dust_sent_to_the_wallet_does_not_stop_it_splitting_change() {
    let mut world = World::open(false);
    (0..15).for_each(|_| world.deposit(US, 294));
    world.mine(1);
    let payments: Vec<_> = (0..480).map(|n| world.lock_in(US, 3_600 + n, 20)).collect();
    let expiry = payments[0].expiry;
    world.hosts[PEER].crash();
    world.set_fees(1, 5, 5);
    world.mine_to(expiry.plus(GRACE));
    let commitment = world.commitment_of(US);
    world.hosts[US].force_close();
    let outputs = (0..480).map(|n| World::output(&commitment, 3_600 + n));
    world.confirm_by(outputs, expiry.plus(GRACE + CONFIRM));
}

#[test]
fn a_bid_that_the_wallet_cannot_afford_is_lowered() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_500_000, 20);
    world.hosts[PEER].crash();
    // The estimate asks for 500,000 sat of the 400,000 that are left, and blocks take far less.
    let to = bitcoin::Address::p2wsh(&ScriptBuf::new(), bitcoin::Network::Regtest);
    let sent = world.hosts[US].wallet() - Amount::from_sat(400_000);
    world.hosts[US].service().withdraw(&to, sent, None).unwrap();
    world.block();
    world.set_fees(1, 50, 1_000);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].force_close();
    world.settle();
    assert_eq!(world.hosts[US].service().with_state(|state| state.balance().starved_claims), 1);
    world.confirm_by([world.funding], world.height().plus(1));
}

#[test]
fn a_large_balance_beside_a_small_htlc_does_not_wait_out_a_spike() {
    let mut world = World::open(false);
    let payment = world.lock_in(PEER, 1_000, 20);
    world.hosts[PEER].crash();
    world.set_fees(1, 30, 30);
    world.mine(1);
    world.reveal(&payment);
    world.hosts[US].force_close();
    world.confirm_by([world.funding], world.height().plus(1));
}

#[test]
fn a_withdrawal_that_pays_too_little_is_raised() {
    let mut world = World::new(true);
    let to = world.hosts[PEER].service().new_address().unwrap();
    world.set_fees(1, 30, 1);
    let txid = world.hosts[US].service().withdraw(&to, Amount::from_sat(100_000), None).unwrap();
    world.set_fees(1, 30, 30);
    world.mine(COOPERATIVE - 1);
    world.block();
    assert_eq!(world.chain.transaction(txid).unwrap().unwrap().height, None, "it has its time");
    world.block();
    assert!(world.chain.transaction(txid).unwrap().unwrap().height.is_some());
}

/// Channels that peers have opened, and never fund.
pub fn watch_unfunded(world: &World, keys: std::ops::Range<u64>) {
    for key in keys.map(ChannelKey) {
        let watch = Watch {
            key,
            outpoint: OutPoint::null(),
            output: TxOut::NULL,
            worth: picket_channel::Msat::ZERO,
            funder: Side::Remote,
            is_trusted: false,
            depth: 1,
            scid: None,
            splices: None,
        };
        world.hosts[US].service().send(ToChain::Watch(Box::new(watch)));
    }
}

#[test]
fn a_node_with_many_channels_splits_its_only_coin_once() {
    let mut world = World::new(false);
    watch_unfunded(&world, 100..420);
    (0..4).for_each(|_| world.block());
    let sent = world.chain.broadcasts().unwrap().into_iter().map(|sent| sent.tx);
    let sent = sent.filter(|tx| !picket_simchain::faucet::is_faucet(tx));
    let coins: usize =
        sent.collect::<std::collections::HashSet<_>>().iter().map(|tx| tx.output.len()).sum();
    assert!((20..=40).contains(&coins), "it made {coins} coins for 320 channels");
    assert!(world.hosts[US].wallet().to_sat() > crate::world::DEPOSIT - 2_000);
}

#[test]
fn a_split_that_is_out_is_raised_however_high_fees_go() {
    let mut world = World::new(false);
    world.set_fees(1, 30, 2);
    watch_unfunded(&world, 100..420);
    world.block();
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO, "the split holds the coin");
    world.set_fees(1, 30, 30);
    (0..3).for_each(|_| world.block());
    assert!(world.hosts[US].wallet().to_sat() > DEPOSIT * 9 / 10);
}

#[test]
fn a_withdrawal_leaves_what_the_pending_htlcs_need() {
    let mut world = World::open(false);
    (0..20).for_each(|n| _ = world.lock_in(US, 80_000 + n, 100));
    let to = world.hosts[PEER].service().new_address().unwrap();
    let leaving = |sat| {
        let sent = world.hosts[US].wallet() - Amount::from_sat(sat);
        world.hosts[US].service().withdraw(&to, sent, None)
    };
    assert!(leaving(1_000_000).unwrap_err().to_string().contains("must keep 1370200 sat"));
    // Raising it in a spike would take 50,000 sat.
    leaving(1_400_000).unwrap_err();
    leaving(1_430_000).unwrap();
}

#[test]
fn channels_that_strangers_never_fund_do_not_lock_the_wallet() {
    let mut world = World::open(false);
    watch_unfunded(&world, 100..1_100);
    (0..2).for_each(|_| world.block());
    // A split that began before all had come is followed by others, whose coins count for the reserve.
    crate::world::eventually("the last split", || {
        world.block();
        world.settle();
        world.hosts[US].service().purse().unwrap().unconfirmed.is_empty().then_some(())
    });
    let to = world.hosts[PEER].service().new_address().unwrap();
    let leaving = |sat| {
        let sent = world.hosts[US].wallet() - Amount::from_sat(sat);
        world.hosts[US].service().withdraw(&to, sent, None)
    };
    assert!(leaving(100_000).unwrap_err().to_string().contains("must keep 156100 sat"));
    // The change must also be able to raise a payment of all the split's coins.
    let coins = world.hosts[US].service().purse().unwrap().coins.len() as u64;
    leaving(200_000 + 13_600 * coins.saturating_sub(4)).unwrap();
}

#[test]
fn raising_a_payment_after_a_reorganisation_does_not_replace_the_one_that_spends_its_change() {
    let mut world = World::new(false);
    let to = world.hosts[PEER].service().new_address().unwrap();
    let withdraw = |world: &World| {
        world.hosts[US].service().withdraw(&to, Amount::from_sat(100_000), None).unwrap()
    };
    withdraw(&world);
    world.block();
    let second = withdraw(&world);
    world.settle();
    world.set_fees(1, 30, 30);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(COOPERATIVE);
    world.settle();
    let change = world.chain.transaction(second).unwrap().unwrap().tx.input[0].previous_output;
    let sent = world.chain.broadcasts().unwrap().into_iter().map(|sent| sent.tx);
    let mut spends = sent.filter(|tx| tx.input[0].previous_output == change);
    assert!(spends.all(|tx| tx.compute_txid() == second), "the payment was double-spent");
}

#[test]
fn a_payment_that_loses_a_coin_to_a_reorganisation_gives_the_others_back() {
    let mut world = World::new(true);
    let [ours, theirs] = [US, PEER].map(|host| world.hosts[host].service().new_address().unwrap());
    let value = Amount::from_sat(DEPOSIT);
    let deposit = world.chain.fund(vec![TxOut { value, script_pubkey: ours.script_pubkey() }]);
    world.mine(1);
    let payment = world.hosts[US].service().withdraw(&theirs, value * 3 / 2, None).unwrap();
    world.settle();
    let mut rival = deposit.unwrap();
    rival.output[0].script_pubkey = theirs.script_pubkey();
    world.chain.reorg(1, vec![rival]).unwrap();
    world.set_fees(1, 2, 2);
    world.mine(142);
    world.settle();
    let balance = |world: &World| world.hosts[US].service().with_state(|state| state.balance());
    assert_eq!(balance(&world), Balance { reserved: value, ..Balance::default() });

    (0..3).for_each(|_| world.block());
    let Balance { confirmed, reserved, unconfirmed, .. } = balance(&world);
    assert!((DEPOSIT - 300..DEPOSIT).contains(&confirmed.to_sat()), "{confirmed}");
    assert_eq!((reserved, unconfirmed), (Amount::ZERO, Amount::ZERO));
    assert!(world.chain.transaction(payment).unwrap().is_none());
}

#[test]
fn htlcs_that_are_just_worth_claiming_together_pay_for_their_commitment() {
    let mut world = overdue_in_a_spike(40, 38_000);
    let deadline = world.height().plus(CONFIRM);
    world.hosts[US].force_close();
    world.confirm_by([world.funding], deadline);
}

/// The peer could take the HTLC at any moment, having used it to get others past the limits.
#[test]
fn a_claim_that_has_not_confirmed_is_no_money_to_defend_htlcs_with() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_500_000, 20);
    world.hosts[PEER].force_close();
    let htlc = World::output(&world.confirm(world.funding), 1_500_000);
    world.hosts[PEER].crash();
    world.set_fees(1, 1_000_000, 1);
    world.mine(1);
    let before = world.hosts[US].wallet();
    world.mine_to(payment.expiry);
    world.until("our timeout", |world| world.spender(htlc).is_some());
    (0..2).for_each(|_| world.settle());
    let funds = world.hosts[US].view().unwrap().wallet;
    assert!(funds <= before, "{funds} of {before}");

    let to = bitcoin::Address::p2wsh(&ScriptBuf::new(), bitcoin::Network::Regtest);
    let sent = world.hosts[US].service().withdraw(&to, before - Amount::from_sat(20_000), None);
    assert!(sent.unwrap_err().to_string().contains("must keep"));
    world.hosts[US].service().withdraw(&to, Amount::from_sat(1_000_000), None).unwrap();
    (0..2).for_each(|_| world.settle());
    let spent = before - world.hosts[US].view().unwrap().wallet;
    assert!((1_050_000..1_055_000).contains(&spent.to_sat()), "change counts, less its raise");
}

#[test]
fn a_peers_channel_on_our_funding_output_does_not_send_it_out() {
    let mut world = World::new(false);
    let script_pubkey = ScriptBuf::new().to_p2wsh();
    let output = TxOut { value: Amount::from_sat(1_000_000), script_pubkey };
    let outpoint = world.ask_wallet(output.clone()).unwrap();
    let (key, worth, funder) = (ChannelKey(100), picket_channel::Msat::ZERO, Side::Remote);
    let watch = Watch {
        key,
        outpoint,
        output,
        worth,
        funder,
        is_trusted: false,
        depth: 1,
        scid: None,
        splices: None,
    };
    world.hosts[US].service().send(ToChain::Watch(Box::new(watch)));
    (0..2).for_each(|_| world.block());
    assert!(world.chain.transaction(outpoint.txid).unwrap().is_none());
}

/// The bound in `docs/internals/attacks.md`: a commitment is paid for if its HTLCs are worth a third
/// more than that costs, however the peer has padded it.
#[test]
fn a_padded_commitment_is_paid_for_only_if_its_htlcs_are_worth_a_third_more() {
    for (sat, is_worth_it) in [(1_000_000, false), (1_400_000, true)] {
        let mut world = World::open(false);
        let payment = world.lock_in(US, sat, 20);
        // About 20,000 vB, or 1,000,000 sat.
        world.offer_all(PEER, &[(1_000, 100); 450]);
        world.exchange();
        world.hosts[PEER].crash();
        world.set_fees(1, 50, 50);
        world.mine_to(payment.expiry.plus(GRACE));
        world.hosts[US].force_close();
        (0..CONFIRM).for_each(|_| world.block());
        assert_eq!(world.is_mined(world.funding), is_worth_it, "{sat}");
    }
}

#[test]
fn a_child_that_holds_the_only_coin_is_raised_although_the_estimate_has_passed_its_limit() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_500_000, 20);
    world.hosts[PEER].crash();
    world.set_fees(1, 100, 5);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].force_close();
    world.block();
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO, "the child holds the coin");
    world.set_fees(1, 100, 2_000);
    world.confirm_by([world.funding], payment.expiry.plus(GRACE + CONFIRM));
}

#[test]
fn a_child_whose_commitment_confirmed_without_it_gives_its_coin_to_the_next_claim() {
    for is_another_channel in [false, true] {
        let mut world = World::open(false);
        let payment = world.lock_in(US, 1_500_000, 20);
        let commitment = world.commitment_of(US);
        let other = world.open_others(1, Amount::from_sat(4_000_000))[0];
        world.lock_in(US, 1_500_000, 14);
        let mut awaited = world.channel(US).funding().outpoint;
        world.hosts[PEER].crash();
        world.set_fees(1, 100, 5);
        world.mine(1);
        world.select(payment.key);
        world.hosts[US].force_close();
        world.settle();
        world.chain.mine_with(vec![commitment.clone()]).unwrap();
        // The node must have that block before fees rise.
        world.mine(0);
        world.set_fees(1, 100, 100);
        world.block();
        assert_eq!(world.hosts[US].wallet(), Amount::ZERO, "the child holds the coin");
        if is_another_channel {
            world.select(other);
            world.hosts[US].force_close();
        } else {
            world.mine_to(payment.expiry);
            awaited = World::output(&commitment, 1_500_000);
        }
        world.confirm_by([awaited], world.height().plus(3));
    }
}

#[test]
fn a_child_whose_commitment_confirmed_without_it_frees_its_coin_while_fees_stay_high() {
    let mut world = World::open(false);
    world.lock_in(US, 1_500_000, 200);
    world.hosts[PEER].crash();
    world.set_fees(1, 30, 5);
    world.mine(1);
    world.hosts[US].force_close();
    world.settle();
    world.chain.mine_with(vec![world.commitment_of(US)]).unwrap();
    world.set_fees(1, 30, 30);
    world.mine(COOPERATIVE);
    (0..2).for_each(|_| world.block());
    assert!(world.hosts[US].wallet().to_sat() > DEPOSIT / 2);
}

/// One peer of two has signed. Also gives the other's output.
fn in_mid_batch() -> (World, TxOut) {
    let (mut world, key) = (World::new(false), ChannelKey(KEY.0 + 1));
    let other =
        TxOut { value: Amount::from_sat(100_000), script_pubkey: ScriptBuf::new().to_p2wsh() };
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        let batch = Some(Batch { key: ChannelKey(99), channels: 2 });
        for (key, output) in [(KEY, output), (key, other.clone())] {
            world.hosts[US].service().send(ToChain::Fund {
                key,
                output,
                outlay: Default::default(),
                batch,
            });
        }
        world.until("the wallet", |world| world.hosts[US].funded.is_some());
        world.hosts[US].funded.take().unwrap().unwrap()
    });
    world.hosts[US].service().wait_for_review();
    (world, other)
}

fn is_dropped(world: &World) -> bool {
    world.hosts[US].channel.as_ref().is_none_or(|channel| channel.is_closed())
}

fn lacks_funding(world: &World) -> bool {
    world.hosts[US].service().with_state(|state| state.lacks_funding(KEY, world.funding.txid))
}

#[test]
fn a_channel_of_a_batch_lacks_its_funding_only_once_a_takeover_has_cut_that() {
    let (mut world, _) = in_mid_batch();
    world.mine(1);
    assert!(!lacks_funding(&world));
    for _ in 0..2 {
        world.hosts[US].take_over_from_a_checkpoint();
        world.until("the funding to be missed", lacks_funding);
    }
}

/// It cannot be dropped, as the next test shows. Lists and counts leave it out instead.
#[test]
fn a_channel_of_a_batch_that_a_takeover_cut_is_watched_and_holds_no_coin() {
    let (mut world, _) = in_mid_batch();
    world.hosts[US].take_over();
    world.mine(1);
    assert_eq!(world.hosts[US].wallet().to_sat(), DEPOSIT);
    assert!(lacks_funding(&world) && !is_dropped(&world));
}

/// The log is just as in the test above, because the disks were put back.
#[test]
fn a_channel_of_a_batch_that_only_a_lost_state_finished_is_kept() {
    let (mut world, other) = in_mid_batch();
    let kept = world.hosts[US].ties.log.lock().len();
    // The outputs are shuffled, and only the watch that names the right one counts.
    for vout in 0..3 {
        let (key, output) = (ChannelKey(KEY.0 + 1 + u64::from(vout)), other.clone());
        let (outpoint, worth) = (OutPoint::new(world.funding.txid, vout), other.value.into());
        let watch = Watch {
            key,
            outpoint,
            output,
            worth,
            funder: Side::Local,
            is_trusted: false,
            depth: 3,
            scid: None,
            splices: None,
        };
        world.hosts[US].service().send(ToChain::Watch(Box::new(watch)));
    }
    world.funding_input();
    world.hosts[US].crash();
    world.hosts[US].ties.log.lock().truncate(kept);
    world.hosts[US].take_over_with_a_new_gate();
    world.chain.mine(10).unwrap();
    world.until("the channel's fate", |world| {
        is_dropped(world) || world.channel(US).scid().is_some()
    });
    assert!(!is_dropped(&world) && !lacks_funding(&world));
}
