//! Openings, fee rates and closes, with peers that behave as other implementations do.

use bitcoin::{Amount, FeeRate};
use lightning::ln::msgs::UpdateFee;
use picket_channel::*;
use picket_onchain::{Finding, View};

use crate::fixture::*;
use crate::take_over_and_reconnect;

const CHANNEL_READY: u16 = 36;
const SHUTDOWN: u16 = 38;
const CLOSING_SIGNED: u16 = 39;
const COMMITMENT_SIGNED: u16 = 132;
const REVOKE_AND_ACK: u16 = 133;
const UPDATE_FEE: u16 = 134;
const REESTABLISH: u16 = 136;

/// The payer has its usual channel, and the receiver none.
fn with_payer_alone() -> Fixture {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_as_usual(PAYER);
    node
}

fn funded_by_node() -> Fixture {
    let mut node = with_payer_alone();
    node.open_by_node(RECEIVER);
    node.settle();
    node.confirm(RECEIVER, scid(RECEIVER));
    node
}

fn estimate(node: &mut Fixture, sat_per_kwu: u64) {
    let mut view = view(TIP, true);
    view.feerates.normal = FeeRate::from_sat_per_kwu(sat_per_kwu);
    node.turn(RECEIVER, |shard| shard.set_chain(view));
}

/// The rate of each `update_fee` that the receiver has read.
fn feerates(node: &Fixture) -> Vec<u32> {
    let rate = |body| read::<UpdateFee>(body).unwrap().feerate_per_kw;
    node.heard(RECEIVER, UPDATE_FEE).into_iter().map(rate).collect()
}

fn is_agreed(channel: &Channel) -> bool {
    matches!(channel.closure(), Some(Closure::Cooperative(_)))
}

/// The receiver holds an HTLC on a channel that is shutting down, and gives it this `outcome`. Its
/// last revocation is lost for good: LND starts no link for a channel that it is closing.
fn lose_last_revocation(node: &mut Fixture, outcome: Outcome) {
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    node.as_peer(RECEIVER, Channel::shutdown);
    node.settle();
    node.as_peer(RECEIVER, |channel, _, effects| {
        assert!(channel.settle(HtlcId(0), outcome, effects));
    });
    assert!(node.settle_losing(RECEIVER, &[REVOKE_AND_ACK, CLOSING_SIGNED]) > 0);
    take_over_and_reconnect(node);
    assert_eq!(node.settle_losing(RECEIVER, &[REVOKE_AND_ACK]), 1);
}

fn failed() -> Outcome {
    Outcome::Failed(FailureCode::TemporaryNodeFailure.into())
}

#[test]
fn a_close_finishes_although_the_peers_last_revocation_is_lost_for_good() {
    let paid = Outcome::Fulfilled(Payment::new(2).preimage);
    for start in [Fixture::new, funded_by_node] {
        for outcome in [failed(), paid.clone()] {
            let mut node = start();
            lose_last_revocation(&mut node, outcome.clone());
            node.wait(3);
            assert!(is_agreed(node.channel(RECEIVER)) && node.is_connected(RECEIVER));
            let theirs = node.peers[RECEIVER].channel.as_ref().unwrap();
            assert_eq!(theirs.closure(), node.channel(RECEIVER).closure());

            // The peer could still mine the commitment that has the HTLC.
            assert_eq!(node.peers[PAYER].outcomes.len(), usize::from(outcome == paid));
            let (key, decided) = (node.key(RECEIVER), Finding::HtlcResolved(HtlcId(0), failed()));
            node.turn(RECEIVER, |shard| shard.handle_finding(key, decided));
            node.settle();
            assert_eq!(node.peers[PAYER].outcomes.len(), 1);
            assert_eq!(node.peers[PAYER].outcomes[0] == paid, outcome == paid);
        }
    }
}

#[test]
fn a_close_is_not_agreed_while_the_peer_has_yet_to_sign_for_what_it_owes() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    node.as_peer(PAYER, Channel::shutdown);
    node.settle();
    let mut unpaid = Fixture::new();
    unpaid.as_peer(PAYER, Channel::shutdown);
    while unpaid.coming_to(PAYER).is_empty() {
        assert!(unpaid.step());
    }
    assert!(unpaid.step());
    let proposal = unpaid.take_raw(PAYER);
    assert!(
        matches!(decode(&proposal), Ok(Message::ClosingSigned(it)) if node.channel(PAYER).id() == it.channel_id.into())
    );

    node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
    node.settle_losing(PAYER, &[REVOKE_AND_ACK, COMMITMENT_SIGNED]);
    node.send_raw(PAYER, proposal);
    node.settle();
    assert!(!node.channel(PAYER).is_closed() && !node.is_connected(PAYER));
}

/// LDK repeats its `shutdown` ahead of the updates that were lost, and force-closes on a proposal
/// that crosses them.
#[test]
fn a_close_is_not_proposed_ahead_of_updates_that_the_peer_may_repeat() {
    let mut node = funded_by_node();
    node.hang_up(RECEIVER);
    node.as_peer(RECEIVER, Channel::shutdown);
    node.connect(RECEIVER);
    node.settle();
    node.wait(2);
    assert!(node.heard(RECEIVER, CLOSING_SIGNED).is_empty());
    node.wait(1);
    assert!(is_agreed(node.channel(RECEIVER)));
}

/// In LND a `shutdown` can overtake an HTLC, which it then refuses for good.
#[test]
fn a_shutdown_waits_until_the_peer_has_taken_our_htlcs() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    while !node.channel(RECEIVER).awaits_revocation() {
        assert!(node.step());
    }
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.close(key));
    assert!(!node.coming_to(RECEIVER).contains(&SHUTDOWN));
    take_over_and_reconnect(&mut node);
    while !node.coming_to(RECEIVER).contains(&COMMITMENT_SIGNED) {
        assert!(node.step());
    }
    assert!(!node.coming_to(RECEIVER).contains(&SHUTDOWN));
    node.settle();
    assert!(is_agreed(node.channel(RECEIVER)) && node.ledger().len() == 1);
}

/// LND reestablishes such a channel only after our `channel_ready`.
#[test]
fn channel_ready_is_answered_on_a_new_channel_that_is_not_reestablished() {
    for is_peer_first in [false, true] {
        let mut node = with_payer_alone();
        node.open_by_peer(RECEIVER, halved());
        take_over_and_reconnect(&mut node);
        assert_eq!(node.settle_losing(RECEIVER, &[REESTABLISH]), 1);
        if is_peer_first {
            node.as_peer(RECEIVER, |it, env, fx| it.funding_confirmed(env, scid(RECEIVER), fx));
            node.settle();
        }
        node.confirm(RECEIVER, scid(RECEIVER));
        assert!(node.channel(RECEIVER).is_ready() && node.is_connected(RECEIVER));
        assert_eq!(node.heard(RECEIVER, CHANNEL_READY).len(), 1);
    }
}

/// Core Lightning signs nothing once it has sent `shutdown` and no HTLC is left.
#[test]
fn a_close_is_proposed_although_our_fee_update_crossed_the_peers_shutdown() {
    let mut node = funded_by_node();
    // A channel that has had no update would wait with its first.
    estimate(&mut node, 500);
    node.wait(1);
    node.hang_up(RECEIVER);
    estimate(&mut node, 750);
    node.as_peer(RECEIVER, Channel::shutdown);
    node.connect(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[COMMITMENT_SIGNED]), 1);
    assert_eq!(feerates(&node), [500, 750]);
    node.wait(9);
    assert!(node.heard(RECEIVER, CLOSING_SIGNED).is_empty());
    node.wait(1);
    assert!(is_agreed(node.channel(RECEIVER)));
}

/// Core Lightning hangs up on a rate under its mempool's minimum, and it cannot be taken back.
#[test]
fn a_commitments_fee_rate_falls_only_once_the_estimate_has_stayed_low() {
    let mut node = funded_by_node();
    estimate(&mut node, 2_500);
    node.wait(5);
    estimate(&mut node, 1_000);
    take_over_and_reconnect(&mut node);
    estimate(&mut node, 1_000);
    node.wait(12 * 3600 - 1);
    assert_eq!(feerates(&node), [2_500]);
    node.wait(2);
    assert_eq!(feerates(&node), [2_500, 1_000]);

    for rate in [2_500, 1_000] {
        estimate(&mut node, rate);
        node.wait(5);
    }
    assert_eq!(feerates(&node), [2_500, 1_000, 2_500]);
}

/// Eclair force-closes on any `update_fee` over ten times the rate that it would set now.
#[test]
fn a_fee_rate_falls_to_no_peak_that_is_far_above_the_market() {
    for (market, falls) in [(500, &[500][..]), (2_000, &[6_250, 2_000])] {
        let mut node = funded_with(30, 253);
        for (minimum, seconds) in [(15_000, 5), (6_250, 12 * 3600)] {
            mempool_minimum(&mut node, minimum);
            node.wait(seconds);
        }
        estimate(&mut node, market);
        node.wait(25 * 3600);
        assert_eq!(feerates(&node), [&[15_000], falls].concat());
    }
}

/// LND can send such a rate, and then declines to sign it.
#[test]
fn a_fee_rate_under_the_floor_that_is_never_signed_closes_nothing() {
    let mut node = Fixture::new();
    let channel_id = node.channel(RECEIVER).id().into();
    node.send_raw(RECEIVER, encode(&UpdateFee { channel_id, feerate_per_kw: 250 }));
    node.wait(1);
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(node.ledger().len(), 1);
}

/// LDK force-closes over a rate that is far under its own estimate.
#[test]
fn a_commitments_fee_rate_does_not_fall_while_no_source_has_estimates() {
    let mut node = funded_by_node();
    estimate(&mut node, 2_500);
    node.wait(1);
    node.turn(RECEIVER, |shard| shard.set_chain(View { has_estimates: false, ..view(TIP, true) }));
    node.wait(25 * 3600);
    assert_eq!(feerates(&node), [2_500]);
}

/// LDK hangs up every two minutes while its `channel_reestablish` has no answer.
#[test]
fn a_peer_that_missed_our_last_closing_signed_gets_it_again() {
    let mut node = Fixture::new();
    node.as_peer(RECEIVER, Channel::shutdown);
    while !node.coming_to(RECEIVER).contains(&CLOSING_SIGNED) {
        assert!(node.step());
    }
    take_over_and_reconnect(&mut node);
    assert!(is_agreed(node.channel(RECEIVER)) && !node.coming_to(RECEIVER).contains(&REESTABLISH));
    node.settle();
    let theirs = node.peers[RECEIVER].channel.as_ref().unwrap();
    assert_eq!(theirs.closure(), node.channel(RECEIVER).closure());
}

/// Two payments, one of them dust, have been sent towards a funder that began under its reserve.
fn after_paying_a_funder_under_its_reserve() -> Fixture {
    let mut node = with_payer_alone();
    let push = (CAPACITY - Amount::from_sat(16_000)).into();
    node.open_by_peer(RECEIVER, Proposal { push, ..halved() });
    node.confirm(RECEIVER, scid(RECEIVER));
    // Only 0.5.0 and earlier accepted such a channel, so the reserve is raised in the log.
    let (terms, funding) = (node.channel(RECEIVER).terms(), node.channel(RECEIVER).funding());
    let remote = Party { reserve: Amount::from_sat(16_000), ..terms.remote.clone() };
    let [old, new] = [terms, &Terms { remote, ..terms.clone() }]
        .map(|it| postcard::to_stdvec(&picket_channel::stored::Terms::join(it, funding)).unwrap());
    for record in &mut node.log {
        if let Some(at) = record.windows(old.len()).position(|bytes| bytes == old) {
            record[at..][..old.len()].copy_from_slice(&new);
        }
    }
    take_over_and_reconnect(&mut node);
    for (number, sat) in [(2, 5_000), (4, 300)] {
        node.pay(Payment { amount: Amount::from_sat(sat).into(), ..Payment::new(number) });
        node.settle();
    }
    node
}

/// Nothing tells whether the funder would bear it, or close as LDK does.
#[test]
#[should_panic(expected = "known bug peers 14")]
fn an_old_channel_whose_funder_starts_under_its_reserve_carries_a_payment() {
    let node = after_paying_a_funder_under_its_reserve();
    assert!(!node.peers[RECEIVER].received.is_empty(), "known bug peers 14");
}

/// LDK force-closes over any HTLC that finds it under its reserve, and anyone can send one.
#[test]
fn a_funder_that_starts_under_its_reserve_is_offered_not_even_dust() {
    let node = after_paying_a_funder_under_its_reserve();
    assert_eq!(node.peers[RECEIVER].received, []);
    assert_eq!(node.ledger().len(), 0);
    assert!(node.channel(RECEIVER).is_live());
}

/// LND, as funder, may at the same moment spend all but the fee of one more HTLC at twice the rate.
/// That pays for eight of ours and one for each that it knows of, and it force-closes over more.
#[test]
fn a_burst_under_one_signature_stays_within_the_funders_fee_buffer() {
    // The burst takes more than 30 slots.
    let _lifted = lift_limits();
    for (mut node, batches) in [(Fixture::new(), &[6, 18, 20][..]), (funded_by_node(), &[20])] {
        node.peers[RECEIVER].holds = true;
        node.hang_up(RECEIVER);
        (0..20).for_each(|half| node.pay(Payment::new(2 * half)));
        node.settle();
        node.connect(RECEIVER);
        let mut pending = Vec::new();
        while node.step() {
            pending.push(node.channel(RECEIVER).outgoing().len());
        }
        pending.retain(|count| *count > 0);
        pending.dedup();
        assert_eq!(pending, batches);
    }
}

#[test]
fn a_funder_that_would_start_under_its_reserve_is_refused() {
    // Its reserve, the anchors, and the fee of a commitment with one HTLC.
    for (kept, is_accepted) in [(10_986, false), (10_987, true)] {
        let mut node = with_payer_alone();
        let (peer, open) = (node.channel(PAYER).peer(), node.open_channel(100));
        let mut open: lightning::ln::msgs::OpenChannel = read(&open[2..]).unwrap();
        open.push_msat = (CAPACITY.to_sat() - kept) * 1000;
        assert_eq!(node.accepts_opening(peer, &encode(&open)), is_accepted, "{kept}");
    }
}

/// Whether the node, as funder, would offer `sat`.
fn can_offer(node: &mut Fixture, sat: u64) -> bool {
    let amount = Amount::from_sat(sat).into();
    node.pay(Payment { amount, fee: POLICY.fee(amount), ..Payment::new(3) });
    let before = node.peers[RECEIVER].received.len();
    node.settle();
    node.peers[RECEIVER].received.len() > before
}

/// The node has funded a channel with so many `slots`, and has half of it.
fn funded_with(slots: u16, sat_per_kwu: u64) -> Fixture {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |settings| {
        settings.limits.max_htlcs = Some(slots)
    });
    node.open_by_peer(PAYER, Proposal { push: Msat::ZERO, ..halved() });
    node.confirm(PAYER, scid(PAYER));
    node.open_by_node(RECEIVER);
    node.settle();
    node.confirm(RECEIVER, scid(RECEIVER));
    estimate(&mut node, sat_per_kwu);
    node.wait(2);
    node
}

fn largest_offer(node: &mut Fixture) -> u64 {
    Vec::from_iter(1..500_000).partition_point(|sat| can_offer(node, *sat)) as u64
}

/// What the node, as funder with half of the channel, has above its reserve after its largest HTLC
/// and the fee for that and for all that the peer may offer meanwhile.
fn left_after_a_crossing(slots: u16, sat_per_kwu: u64) -> i64 {
    let largest = largest_offer(&mut funded_with(slots, sat_per_kwu));
    let fee = sat_per_kwu * (1124 + 172 * (1 + u64::from(slots))) / 1000 + 660;
    500_000 - 10_000 - largest as i64 - fee as i64
}

/// LND force-closes if our HTLC leaves us unable to pay for those that it has sent meanwhile.
#[test]
fn our_largest_htlc_as_funder_leaves_the_fee_of_a_burst_that_crosses_it() {
    assert_eq!(left_after_a_crossing(30, 2_500), 0);
    assert!(left_after_a_crossing(483, 253) >= 0);
}

/// The node funds a channel of this size, on its default limits.
fn terms_as_funder(capacity_sat: u64) -> Terms {
    let (mut node, capacity) = (with_payer_alone(), Amount::from_sat(capacity_sat));
    node.propose(RECEIVER, Proposal { capacity, push: Msat::ZERO, ..halved() });
    node.settle();
    node.channel(RECEIVER).terms().clone()
}

#[test]
fn a_small_channel_that_we_fund_has_only_slots_whose_fee_is_kept_back() {
    for capacity_sat in [43_000, 100_000, 257_000, 258_000, 100_000_000] {
        let (terms, rate) = (terms_as_funder(capacity_sat), Feerate(2_500));
        let crossed =
            commitment::funder_cost(rate, 1 + usize::from(terms.local.max_accepted_htlcs));
        assert!(
            terms.fee_buffer(terms.first_capacity, rate, 1, 0) >= crossed,
            "{capacity_sat} sat"
        );
    }
}

/// ldk-node closes over an `update_fee` beside more, if its estimate has fallen since it took them.
#[test]
fn a_channel_that_we_fund_forwards_no_more_dust_than_ldk_takes_beside_a_new_rate() {
    let terms = terms_as_funder(16_000_000);
    let capacity = terms.first_capacity;
    assert_eq!(Limits::default().dust_htlcs_for(&terms, capacity), Msat(25_000_000));
    let theirs = Terms { funder: Side::Remote, ..terms };
    assert_eq!(Limits::default().dust_htlcs_for(&theirs, capacity), Msat(40_000_000));
}

#[test]
#[should_panic(expected = "known bug resume 4")]
fn the_fee_of_a_crossing_burst_is_left_even_if_it_is_over_a_twentieth_of_the_channel() {
    assert!(left_after_a_crossing(483, 2_500) >= 0, "known bug resume 4");
}

fn mempool_minimum(node: &mut Fixture, sat_per_kwu: u64) {
    let mut view = view(TIP, true);
    view.feerates.floor = FeeRate::from_sat_per_kwu(sat_per_kwu);
    view.feerates.normal = FeeRate::from_sat_per_kwu(sat_per_kwu * 3 / 2);
    node.turn(RECEIVER, |shard| shard.set_chain(view));
}

/// The node has paid all that it would over a channel with 30 slots, at the lowest rate.
fn drained() -> Fixture {
    let mut node = funded_with(30, 253);
    let amount = Amount::from_sat(largest_offer(&mut node)).into();
    node.pay(Payment { amount, fee: POLICY.fee(amount), ..Payment::new(2) });
    node.settle();
    assert_eq!(node.ledger().len(), 1);
    node
}

fn pays_for_full_slots(node: &Fixture) -> bool {
    let (balances, terms) = (node.channel(RECEIVER).balances(), node.channel(RECEIVER).terms());
    terms.local.reserve + commitment::funder_cost(balances.feerate, 30) <= balances.local.floor()
}

/// LND and Core Lightning give up a channel whose funder cannot pay for what they have signed.
#[test]
fn our_fee_rise_on_a_drained_channel_leaves_the_fee_of_htlcs_that_cross_it() {
    for rate in [600, 1_600, 2_500] {
        let mut node = drained();
        estimate(&mut node, rate);
        node.wait(5);
        assert!(pays_for_full_slots(&node), "{rate}");
        assert!(matches!(feerates(&node)[..], [(506..)]), "it follows to twice the rate");
    }
}

#[test]
fn a_drained_channel_still_follows_the_mempools_minimum() {
    let mut node = drained();
    mempool_minimum(&mut node, 1_600);
    node.wait(5);
    assert_eq!(feerates(&node), [1_600]);
}

#[test]
#[should_panic(expected = "known bug plugs 6")]
fn a_rise_to_the_mempools_minimum_leaves_the_fee_of_htlcs_that_cross_it() {
    let mut node = drained();
    mempool_minimum(&mut node, 1_600);
    node.wait(5);
    assert!(pays_for_full_slots(&node), "known bug plugs 6");
}

fn pay_dust(node: &mut Fixture, number: u8) {
    let amount = Amount::from_sat(300).into();
    node.pay(Payment { amount, fee: POLICY.fee(amount), ..Payment::new(number) });
    node.settle();
}

/// The receiver holds 33,000 sat of dust on a channel that the node funded.
fn with_held_dust() -> Fixture {
    // By default no channel is offered so much dust.
    let _lifted = lift_limits();
    let mut node = funded_by_node();
    node.peers[RECEIVER].holds = true;
    (0..110).for_each(|number| pay_dust(&mut node, number));
    node.wait(5);
    assert_eq!((node.channel(RECEIVER).outgoing().len(), feerates(&node)), (110, vec![]));
    node
}

/// ldk-node force-closes on any `update_fee` that finds over about 30,000 sat of dust pending.
#[test]
fn a_small_rise_of_the_fee_rate_waits_beside_more_dust_than_ldk_bears() {
    let mut node = with_held_dust();
    estimate(&mut node, 500);
    node.wait(30);
    pay_dust(&mut node, 110);
    assert_eq!((node.channel(RECEIVER).outgoing().len(), feerates(&node)), (111, vec![]));
    (0..28).for_each(|id| node.peers[RECEIVER].fulfil(id, Payment::new(id as u8).preimage));
    node.wait(2);
    assert_eq!(feerates(&node), [500]);
}

/// LDK keeps no more than its limit for long, but dust that has just come may be over it.
#[test]
fn a_pressing_rise_pauses_dust_for_ldk_to_fail_its_excess_and_then_goes_out() {
    let rises = [(estimate as fn(&mut Fixture, u64), 600), (mempool_minimum, 254)];
    for ((rise, rate), idle_s) in rises.into_iter().flat_map(|it| [(it, 0), (it, 20)]) {
        let mut node = with_held_dust();
        node.wait(idle_s);
        rise(&mut node, rate);
        pay_dust(&mut node, 110);
        node.wait(3);
        assert_eq!((node.channel(RECEIVER).outgoing().len(), feerates(&node)), (110, vec![]));
        node.wait(2);
        assert_eq!((node.channel(RECEIVER).outgoing().len(), feerates(&node).len()), (111, 1));
    }
}

#[test]
fn that_pause_runs_only_while_the_peer_shows_that_it_reads() {
    let mut node = with_held_dust();
    estimate(&mut node, 600);
    (0..20).for_each(|_| node.let_pass(1000));
    assert_eq!(node.coming_to(RECEIVER), [18], "one ping, and no `update_fee`");
    node.settle();
    node.wait(2);
    assert_eq!(feerates(&node), []);
    node.wait(1);
    assert_eq!(feerates(&node), [600]);
}

/// LDK counts the dust that it has offered, whether or not the node has room for it.
#[test]
fn dust_that_waits_for_room_is_failed_back_ahead_of_a_pressing_rise() {
    let _lifted = lift_limits();
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |settings| {
        settings.limits.max_dust_sat = None
    });
    node.open_by_peer(RECEIVER, Proposal { capacity: Amount::from_sat(16_000_000), ..halved() });
    node.confirm(RECEIVER, scid(RECEIVER));
    node.propose(PAYER, Proposal { capacity: Amount::from_sat(16_000_000), ..halved() });
    node.settle();
    node.confirm(PAYER, scid(PAYER));
    node.peers[RECEIVER].holds = true;
    (0..110).for_each(|number| pay_dust(&mut node, number));
    node.wait(2);
    let dust = |node: &Fixture| node.channel(PAYER).incoming().map(|it| it.amount).sum::<Msat>();
    assert!(dust(&node) > Msat(30_000_000));
    let mut view = view(TIP, true);
    view.feerates.normal = FeeRate::from_sat_per_kwu(600);
    node.turn(PAYER, |shard| shard.set_chain(view));
    node.wait(6);
    assert_eq!(node.channel(PAYER).balances().feerate, Feerate(600));
    assert!(dust(&node) <= Msat(25_000_000));
}

/// The receiver has funded 40,000,000 sat, keeps to Core Lightning's bound on dust, and holds `count`
/// payments of 300 sat, or as many as the node's default bound lets through.
fn large_with_held_dust(count: u8) -> Fixture {
    // So much dust takes more than 30 slots.
    let _lifted = lift_limits();
    let receivers = Limits { max_dust_sat: Some(50_000), ..usual_limits() };
    let mut node = Fixture::without_channels([usual_limits(), receivers], |settings| {
        settings.limits.max_dust_sat = None
    });
    for (peer, sat) in [(PAYER, 45_000_000), (RECEIVER, 40_000_000)] {
        node.open_by_peer(peer, Proposal { capacity: Amount::from_sat(sat), ..halved() });
        node.confirm(peer, scid(peer));
        node.peers[peer].holds = true;
    }
    (0..count).for_each(|number| pay_dust(&mut node, number));
    node.wait(5);
    node
}

/// Beside more, Core Lightning as funder signs nothing once it wants another fee rate.
#[test]
fn a_large_channel_is_offered_no_more_dust_than_core_lightning_bears() {
    let node = large_with_held_dust(180);
    assert_eq!(node.channel(RECEIVER).balances().pending.floor().to_sat(), 83 * 300);
}

#[test]
#[should_panic(expected = "known bug hops 5")]
fn dust_that_crosses_ours_stays_within_what_core_lightning_bears() {
    let mut node = large_with_held_dust(82);
    let total = Msat(300_000);
    node.pay(Payment { amount: total, fee: POLICY.fee(total), ..Payment::new(82) });
    while node.channel(RECEIVER).outgoing().len() == 82 {
        assert!(node.step());
    }
    let payer = node.channel(PAYER).peer();
    let last = Hop { node: payer, scid: scid(PAYER), amount: total, expiry: TIP.plus(100) };
    let (amount, expiry) = (total + POLICY.fee(total), TIP.plus(180));
    let first = Hop { node: node.node_id(), scid: scid(RECEIVER), amount, expiry };
    let path = Path { hops: vec![first, last], total, ..Path::default() };
    (0..90).for_each(|_| _ = node.offer(RECEIVER, Preimage([201; 32]).hash(), &path, |_| ()));
    node.wait(5);
    let pending = node.channel(RECEIVER).balances().pending;
    assert!(pending <= Msat(50_000_000), "known bug hops 5");
}

also_with_lifted_limits!(
    a_shutdown_waits_until_the_peer_has_taken_our_htlcs,
    channel_ready_is_answered_on_a_new_channel_that_is_not_reestablished,
    a_commitments_fee_rate_falls_only_once_the_estimate_has_stayed_low,
    a_peer_that_missed_our_last_closing_signed_gets_it_again,
);
