//! HTLCs that are too small to claim on chain, or that the wallet could not pay to claim.

use bitcoin::{Amount, FeeRate};
use picket_channel::*;
use picket_history::Reason;
use picket_onchain::{Finding, View};
use picket_router::{Limit, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::take_over_and_reconnect;

/// The receiver settles it if `number` is even.
fn payment(number: u8, sat: u64) -> Payment {
    let amount = Msat(sat * 1000);
    Payment { amount, fee: POLICY.fee(amount), ..Payment::new(number) }
}

fn chain(sat_vb: u64, wallet: Amount) -> View {
    let mut chain = View { wallet, ..view(TIP, true) };
    chain.feerates.normal = FeeRate::from_sat_per_kwu(sat_vb * 250);
    chain.feerates.urgent = chain.feerates.normal;
    chain
}

fn show(node: &mut Fixture, shards: &[usize], chain: &View) {
    shards.iter().for_each(|shard| node.turn(*shard, |shard| shard.set_chain(chain.clone())));
}

/// The value of the HTLCs that the node has offered, of those from the dust limit up to `sat`.
fn offered_below(node: &Fixture, peer: usize, sat: u64) -> u64 {
    let htlcs = node.channel(peer).outgoing().filter(|htlc| !htlc.is_resolved());
    let amounts = htlcs.map(|htlc| htlc.amount.floor().to_sat());
    amounts.filter(|amount| (546..sat).contains(amount)).sum()
}

/// Each peer has a channel of so many `sat`, and the money is all on the way to the receiver.
fn with_large_channels(sat: u64, limits: Limits) -> Fixture {
    let mut node =
        Fixture::without_channels([limits.clone(), limits.clone()], |it| it.limits = limits);
    for (peer, push) in [(PAYER, Msat::ZERO), (RECEIVER, Msat(4_800_000_000))] {
        node.open_by_peer(peer, Proposal { capacity: Amount::from_sat(sat), push, ..halved() });
        node.confirm(peer, scid(peer));
    }
    node
}

/// With the usual 30, the slots would run out first.
fn with_many_slots() -> Fixture {
    with_large_channels(5_000_000, Limits { max_htlcs: Some(483), ..Limits::default() })
}

/// The receiver holds so many payments of 7,000 sat, within the share of its channel of 1 BTC.
/// The payer has its usual channel, and holds what it gets.
fn with_a_large_share_held(count: u8) -> Fixture {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_as_usual(PAYER);
    let large = Proposal { capacity: Amount::ONE_BTC, push: Msat(5_000_000_000), ..halved() };
    node.open_by_peer(RECEIVER, large);
    node.confirm(RECEIVER, scid(RECEIVER));
    node.peers.iter_mut().for_each(|peer| peer.holds = true);
    (0..count).for_each(|number| send(&mut node, RECEIVER, number, 7_000));
    node.wait(5);
    assert_eq!(node.peers[RECEIVER].received.len(), usize::from(count));
    node
}

fn send(node: &mut Fixture, to: usize, number: u8, sat: u64) {
    let (peer, total) = (node.channel(to).peer(), Msat(sat * 1000));
    let hop = Hop { node: peer, scid: scid(to), amount: total, expiry: TIP.plus(100) };
    let path = Path { hops: vec![hop], total, ..Path::default() };
    node.send(Preimage([number; 32]).hash(), &path).unwrap();
}

#[test]
fn twenty_honest_payments_that_take_fifteen_seconds_all_go_at_once() {
    for sat in [2_000, 20_000, 100_000] {
        let mut node = with_large_channels(5_000_000, Limits::default());
        node.wait(100);
        node.peers[RECEIVER].holds = true;
        (0..20).for_each(|half| node.pay(payment(2 * half, sat)));
        node.wait(15);
        assert_eq!((node.peers[RECEIVER].received.len(), node.refusals()), (20, vec![]), "{sat}");
    }
}

/// At the lowest rate these are worth claiming, and so take no room until the rate rises.
#[test]
fn a_channel_keeps_its_share_while_another_has_the_pool_also_after_a_takeover() {
    for takes_over in [false, true] {
        let mut node = with_a_large_share_held(100);
        if takes_over {
            take_over_and_reconnect(&mut node);
        }
        show(&mut node, &[PAYER, RECEIVER], &chain(20, Amount::ONE_BTC));
        (100..104).for_each(|number| send(&mut node, PAYER, number, 7_000));
        node.wait(3);
        assert_eq!(node.peers[PAYER].received.len(), 2);
        (1..=10).for_each(|id| node.peers[RECEIVER].fulfil(id.into(), Preimage([id; 32])));
        node.wait(2);
        assert_eq!(node.peers[PAYER].received.len(), 4);
    }
}

#[test]
fn a_peer_that_holds_small_htlcs_in_a_spike_gets_thirty_on_either_channel() {
    for shard in [PAYER, RECEIVER] {
        let mut node = with_large_channels(25_000_000, Limits::default());
        node.lift_shares();
        node.peers[RECEIVER].holds = true;
        show(&mut node, &[shard], &chain(20, Amount::ONE_BTC));
        (0..37).for_each(|number| node.pay(payment(number, 7_000)));
        node.wait(9);
        assert_eq!((offered_below(&node, RECEIVER, 7_400), node.refusals()), (210_000, vec![]));
        node.pay(payment(37, 7_400));
        node.wait(2);
        assert_eq!(node.refusals(), [FailureCode::TemporaryChannelFailure; 7]);
        assert_eq!(node.peers[RECEIVER].received.len(), 31, "one that is worth claiming goes on");
    }
}

#[test]
fn htlcs_taken_while_fees_are_low_are_limited_for_a_spike_also_by_a_successor() {
    let mut node = with_many_slots();
    node.lift_shares();
    node.peers[RECEIVER].holds = true;
    (0..41).for_each(|number| node.pay(payment(number, 30_000)));
    node.wait(3);
    take_over_and_reconnect(&mut node);
    node.wait(11);
    assert_eq!((offered_below(&node, RECEIVER, 37_000), node.refusals().len()), (900_000, 11));
}

#[test]
fn a_burst_of_honest_small_payments_waits_for_room_and_none_fails() {
    let mut node =
        Fixture::configured(|settings| settings.limits.max_unclaimable_sat = Some(74_000));
    show(&mut node, &[PAYER, RECEIVER], &chain(100, Amount::ONE_BTC));
    (0..20).for_each(|half| node.pay(payment(2 * half, 20_000)));
    node.wait(2);
    assert_eq!((node.ledger().len(), node.refusals()), (20, vec![]));
}

#[test]
fn a_short_wallet_limits_what_is_pending_until_a_deposit() {
    let limits = Limits { max_undefended_sat: Some(200_000), ..Limits::default() };
    for shard in [PAYER, RECEIVER] {
        let mut node = Fixture::configured(|settings| settings.limits = limits.clone());
        node.peers[RECEIVER].holds = true;
        show(&mut node, &[shard], &chain(1, Amount::ZERO));
        node.pay(payment(0, 201_000));
        node.settle();
        assert_eq!(node.refusals().len(), 1, "nothing could make room for it");
        (1..3).for_each(|number| node.pay(payment(number, 150_000)));
        node.wait(11);
        assert_eq!(node.peers[RECEIVER].received.len(), 1);
        assert_eq!(node.shards[shard].unfunded_forwards(), 2);
        assert_eq!(crate::waiting::limits(&node), [Limit::Cover; 2]);

        node.pay(payment(3, 150_000));
        node.wait(1);
        show(&mut node, &[shard], &chain(1, Amount::from_sat(220_000)));
        node.wait(600);
        assert_eq!(node.peers[RECEIVER].received.len(), 2);
        assert_eq!(node.shards[shard].unfunded_forwards(), 0);
    }
}

#[test]
fn a_nearly_full_store_takes_no_channel_and_no_onion() {
    let mut node = Fixture::new();
    let (partner, open) = (node.channel(PAYER).peer(), node.open_channel(100));
    node.shards[PAYER].set_store(Store { is_short_of_room: true, ..Store::default() });
    assert!(!node.accepts_opening(partner, &open));
    node.log.clear();
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes.len(), 1);
    assert!(node.log.iter().map(Vec::len).sum::<usize>() < Onion::LENGTH);
    node.shards[PAYER].set_store(Store::default());
    assert!(node.accepts_opening(partner, &open));
}

#[test]
fn one_turn_takes_no_more_onions_than_its_share_of_the_stores_room() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.shards[PAYER].set_store(Store { spare_bytes: Some(2 * 5 * 3_600), ..Store::default() });
    (0..20).for_each(|number| node.pay(Payment::new(number)));
    node.settle();
    assert_eq!((node.peers[RECEIVER].received.len(), node.refusals().len()), (5, 15));
}

/// The default limits hold after every step, through fee changes, cuts and takeovers, and each
/// payment that is not held ends once.
#[test]
fn random_payments_stay_within_the_default_limits_and_all_end() {
    let seeds = std::env::var("PICKET_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    // These channels cannot reach what they may borrow, so each seed also runs with only their share.
    for (seed, share) in (0..seeds).flat_map(|seed| [(seed, None), (seed, Some(74_000))]) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut node = Fixture::configured(|settings| settings.limits.max_unclaimable_sat = share);
        let (mut sent, mut spent_sat) = (0, 0);
        for _ in 0..300 {
            match rng.random_range(0..40) {
                0 => take_over_and_reconnect(&mut node),
                1 => {
                    node.hang_up(RECEIVER);
                    node.connect(RECEIVER);
                }
                2 => node.wait(rng.random_range(0..6)),
                3 => node.peers[RECEIVER].holds = seed % 2 == 0 && rng.random_bool(0.7),
                4 => {
                    let wallet = Amount::from_sat(rng.random_range(0..500_000));
                    show(&mut node, &[PAYER, RECEIVER], &chain(rng.random_range(1..100), wallet));
                }
                5..12 if sent < 30 && node.peers[PAYER].channel.as_ref().unwrap().can_sign() => {
                    let sat = 2f64.powf(rng.random_range(7.0..16.0)) as u64;
                    if spent_sat + sat < 450_000 {
                        node.pay(payment(sent, sat));
                        (sent, spent_sat) = (sent + 1, spent_sat + sat);
                    }
                }
                _ => _ = node.step(),
            }
            assert!(
                offered_below(&node, RECEIVER, 37_000) <= share.unwrap_or(1_110_000),
                "seed {seed}"
            );
            assert!(
                offered_below(&node, RECEIVER, 148_000) <= share.unwrap_or(4_440_000),
                "seed {seed}"
            );
        }
        node.wait(25);
        let held = node.channel(RECEIVER).outgoing().len();
        assert!(held == 0 || seed % 2 == 0, "seed {seed}");
        assert_eq!(node.channel(PAYER).incoming().len(), held, "seed {seed}");
        let offered = node.channel(PAYER).counters().incoming_htlcs as usize;
        assert_eq!(node.peers[PAYER].outcomes.len() + held, offered, "seed {seed}");
        let mut received = node.peers[RECEIVER].received.clone();
        received.sort_by_key(|hash| hash.0);
        assert!(received.windows(2).all(|pair| pair[0] != pair[1]), "seed {seed}");
        assert!([PAYER, RECEIVER].iter().all(|peer| node.channel(*peer).is_live()), "seed {seed}");
    }
}

/// A node with this `wallet` that has forwarded 200,000 sat to `peer`, who holds them. Claiming that
/// costs 78,050 sat at 100 sat/vB, and 312,200 at 400.
fn hold_one(peer: usize, sat_vb: u64, wallet_sat: u64) -> Fixture {
    let limits = Limits { max_undefended_sat: Some(0), ..Limits::default() };
    let mut node = Fixture::configured(|settings| settings.limits = limits);
    node.peers.iter_mut().for_each(|peer| peer.holds = true);
    show(&mut node, &[PAYER, RECEIVER], &chain(sat_vb, Amount::from_sat(wallet_sat)));
    node.pay(Payment { scid: scid(peer), ..payment(0, 200_000) });
    node.wait(1);
    assert_eq!(node.peers[peer].received.len(), 1);
    node
}

#[test]
fn held_htlcs_are_weighed_at_the_present_rate() {
    for (before, after, wallet_sat, offered) in [(1, 400, 900_000, 0), (400, 1, 400_000, 1)] {
        let mut node = hold_one(RECEIVER, before, 900_000);
        show(&mut node, &[PAYER, RECEIVER], &chain(after, Amount::from_sat(wallet_sat)));
        // It leaves by the other channel, so that only the node's total can stop it.
        node.pay(Payment { scid: scid(PAYER), ..payment(2, 100_000) });
        node.wait(2);
        assert_eq!(node.channel(PAYER).outgoing().len(), offered, "from {before} to {after}");
    }
}

#[test]
fn cover_that_comes_free_is_handed_on_at_once() {
    let mut node = hold_one(PAYER, 1, 250_000);
    node.pay(payment(2, 100_000));
    node.wait(2);
    assert_eq!(node.peers[RECEIVER].received.len(), 0);
    node.peers[PAYER].fulfil(0, payment(0, 0).preimage);
    node.settle();
    assert_eq!(node.peers[RECEIVER].received.len(), 1);
}

#[test]
fn a_forward_that_fits_does_not_wait_behind_one_that_does_not() {
    let mut node = hold_one(PAYER, 1, 290_000);
    node.pay(payment(2, 100_000));
    node.wait(2);
    node.pay(Payment { scid: scid(PAYER), ..payment(4, 3_000) });
    node.wait(1);
    assert_eq!([PAYER, RECEIVER].map(|peer| node.peers[peer].received.len()), [2, 0]);
}

#[test]
fn an_htlc_that_is_claimed_on_chain_needs_no_cover() {
    let mut node = hold_one(RECEIVER, 1, 250_000);
    let key = node.channel(PAYER).key();
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Spent));
    node.peers[RECEIVER].fulfil(0, payment(0, 0).preimage);
    node.settle();
    let fees = |node: &Fixture| node.shards[PAYER].htlc_fees(FeeRate::from_sat_per_kwu(25_000));
    assert_eq!(fees(&node).to_sat(), 78_050);
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Claimed(vec![HtlcId(0)])));
    assert_eq!(fees(&node), Amount::ZERO);
}

#[test]
fn a_forward_that_fails_for_a_nearly_full_store_is_listed_as_overload() {
    let mut node = Fixture::new();
    node.shards[PAYER].set_store(Store { is_short_of_room: true, ..Store::default() });
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(crate::waiting::ends(&node), (0, vec![Reason::Overload]));
    assert_eq!(crate::waiting::limits(&node), [Limit::Storage]);
}

#[test]
fn one_that_fails_for_the_limit_on_stored_htlcs_is_listed_as_that() {
    let mut node = Fixture::new();
    node.shards[PAYER].reconfigure(|settings| settings.state_bytes = 0);
    node.wait(1);
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(crate::waiting::ends(&node), (0, vec![Reason::IncomingLimit]));
    assert_eq!(crate::waiting::limits(&node), [Limit::Storage]);
}

#[test]
fn a_channel_keeps_its_share_however_much_a_rise_of_the_rate_makes_small_elsewhere() {
    let mut node = with_a_large_share_held(130);
    show(&mut node, &[PAYER, RECEIVER], &chain(20, Amount::ONE_BTC));
    send(&mut node, PAYER, 200, 1_000);
    node.wait(3);
    assert_eq!(node.peers[PAYER].received.len(), 1);
}

/// Eclair's and Core Lightning's slots allow 30 at every fee rate, also at those between our classes.
#[test]
fn a_loan_takes_a_channel_to_thirty_htlcs_of_any_size() {
    for sat in [7_000, 40_000] {
        let mut node = with_many_slots();
        node.lift_shares();
        node.peers[RECEIVER].holds = true;
        (0..100).for_each(|number| node.pay(payment(number, sat)));
        node.wait(11);
        assert_eq!(node.peers[RECEIVER].received.len(), 30, "{sat}");
    }
}
