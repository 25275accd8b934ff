//! What a peer can make the node lose to miners, or keep in its store.

use picket_channel::*;
use picket_router::{Item, Record, Shard};

use crate::fixture::*;

fn small(number: u16, amount: Msat) -> Payment {
    let preimage = Preimage(std::array::from_fn(|at| (number + 0x8000).to_le_bytes()[at % 2]));
    Payment { preimage, amount, fee: POLICY.fee(amount), ..Payment::new(1) }
}

fn large(number: u8, sat: u64) -> Payment {
    let amount = Msat(sat * 1000);
    Payment { amount, fee: POLICY.fee(amount), ..Payment::new(number) }
}

/// Trims the log to a checkpoint, and says how large that is.
pub fn checkpoint(node: &mut Fixture) -> usize {
    node.log.clear();
    for shard in [PAYER, RECEIVER] {
        node.turn(shard, |shard| {
            shard.begin_checkpoint();
            shard.continue_checkpoint(usize::MAX);
        });
    }
    node.log.iter().map(Vec::len).sum()
}

/// The payer, who is the funder, signs for `feerate` and at once goes back to the lowest.
pub fn raise_fee(node: &mut Fixture, peer: usize, feerate: Feerate) {
    node.hang_up(peer);
    let channel = node.peers[peer].channel.as_mut().unwrap();
    let number = channel.remote_number().next();
    channel.apply(&Event::Signed { number, feerate, added: Vec::new() }, &mut Vec::new());
    node.connect(peer);
}

#[test]
fn a_rate_that_no_market_explains_is_not_signed_until_the_estimate_agrees() {
    let (mut node, feerate) = (Fixture::new(), Feerate(400_000));
    raise_fee(&mut node, PAYER, feerate);
    node.settle();
    assert_eq!(node.channel(PAYER).local_number().0, 0);
    assert!(!node.is_connected(PAYER) && !node.channel(PAYER).is_closed());
    let mut spike = view(TIP, true);
    spike.feerates.normal = bitcoin::FeeRate::from_sat_per_kwu(40_000);
    node.turn(PAYER, |shard| shard.set_chain(spike));
    node.connect(PAYER);
    while node.channel(PAYER).balances().feerate != feerate {
        assert!(node.step());
    }
}

#[test]
fn a_signed_rate_under_the_floor_is_refused_and_the_channel_stays_open() {
    for feerate in [0, 252] {
        let mut node = Fixture::new();
        raise_fee(&mut node, PAYER, Feerate(feerate));
        node.settle();
        assert_eq!(node.channel(PAYER).local_number().0, 0);
        assert!(!node.is_connected(PAYER) && !node.channel(PAYER).is_closed());
    }
}

#[test]
fn a_funder_cannot_pay_away_what_its_revoked_commitment_would_burn() {
    let interruptions: [fn(&mut Fixture); 3] = [
        |_| (),
        crate::take_over_and_reconnect,
        |node| {
            checkpoint(node);
            crate::take_over_and_reconnect(node);
        },
    ];
    for interrupt in interruptions {
        let mut node = Fixture::new();
        let feerate = Feerate(125_000);
        raise_fee(&mut node, PAYER, feerate);
        node.settle();
        assert!(node.channel(PAYER).local_number().0 > 1);
        assert_eq!(node.channel(PAYER).balances().feerate, Feerate::FLOOR);
        interrupt(&mut node);
        node.settle();
        for (half, sat) in (1..).zip([300_000, 170_000, 60_000, 5_000]) {
            node.pay(large(2 * half, sat));
            node.settle();
        }
        let burnt = commitment::funder_cost(feerate, 0).to_sat();
        let left = node.channel(PAYER).balances().remote.floor().to_sat();
        assert!(burnt > 140_000 && burnt <= left + 10_000, "{burnt} burnt, {left} left");
        assert_eq!(node.ledger().len(), 2, "the payments that it can cover go through");
        assert_eq!(crate::waiting::limits(&node), [picket_router::Limit::Burn; 2]);
    }
}

/// Releases up to 0.3.0 logged nothing of such a fee.
#[test]
#[should_panic(expected = "known bug edge 6")]
fn a_funder_cannot_pay_away_what_a_commitment_from_0_3_0_would_burn() {
    let mut node = Fixture::new();
    let feerate = Feerate(125_000);
    raise_fee(&mut node, PAYER, feerate);
    node.settle();
    let items = node.items().into_iter().filter(|item| !matches!(item, Item::Burn(..)));
    node.log = items.map(|item| Record::of(&item).bytes().to_vec()).collect();
    crate::take_over_and_reconnect(&mut node);
    node.settle();
    for (half, sat) in (1..).zip([300_000, 170_000, 60_000, 5_000]) {
        node.pay(large(2 * half, sat));
        node.settle();
        let left = node.channel(PAYER).balances().remote.floor().to_sat();
        assert!(commitment::funder_cost(feerate, 0).to_sat() <= left + 10_000, "known bug edge 6");
    }
}

/// Offers a full channel of HTLCs that the receiver keeps, and says how much of that is dust.
fn dust_forwarded(limits: Limits) -> u64 {
    // Only the node's limits are to stop the dust.
    let _lifted = lift_limits();
    let mut node = Fixture::configured(|settings| settings.limits = limits);
    node.peers[RECEIVER].holds = true;
    for number in 0..node.channel(PAYER).terms().local.max_accepted_htlcs {
        node.pay(small(number, Msat(544_000)));
    }
    node.wait(10);
    node.channel(RECEIVER).balances().pending.floor().to_sat()
}

#[test]
#[should_panic(expected = "known bug dust-on-a-forced-close")]
fn no_dust_is_at_risk() {
    assert_eq!(dust_forwarded(Limits::default()), 0, "known bug dust-on-a-forced-close");
}

#[test]
fn a_small_channel_risks_little_dust() {
    assert_eq!(dust_forwarded(Limits::default()), 9 * 544);
}

#[test]
fn our_dust_leaves_room_under_lnds_limit_for_all_that_the_peer_may_add() {
    let limits = Limits { max_htlcs: Some(483), max_dust_sat: Some(500_000), ..Limits::default() };
    let worst = dust_forwarded(limits) + 483 * 545 + Feerate::FLOOR.fee(1124).to_sat();
    assert!((495_000..=500_000).contains(&worst), "{worst}");
}

/// The payer leaves before it is told that the receiver failed all its HTLCs, with so many `bytes`.
fn abandoned_failures(bytes: usize) -> Fixture {
    // It takes a channel with 483 slots.
    let _lifted = lift_limits();
    let mut node = Fixture::new();
    node.peers[RECEIVER].failure_bytes = Some(bytes);
    (0..483).for_each(|number| node.pay(small(number, Msat(1))));
    while node.channel(PAYER).incoming().filter(|htlc| htlc.is_locked_in()).count() < 483 {
        if !node.step() {
            node.wait(1);
        }
    }
    node.hang_up(PAYER);
    node.wait(10);
    node.take_over();
    assert_eq!(node.channel(PAYER).incoming().filter(|htlc| htlc.is_settled()).count(), 483);
    node
}

#[test]
fn a_channels_long_failures_take_no_more_room_than_their_onions_but_for_one() {
    // The first is as long as an onion with its attribution data.
    let [usual, long] =
        [Onion::LENGTH - 924, 32_768].map(|it| checkpoint(&mut abandoned_failures(it)));
    assert!(usual < 483 * 1_500 && long < usual + 32_768, "{usual}, {long}");
}

#[test]
fn htlcs_that_their_peer_never_takes_back_are_not_kept_for_good() {
    let mut node = abandoned_failures(32_768);
    let expiry = node.channel(PAYER).incoming().next().unwrap().expiry;
    for (blocks, is_closed) in [(2015, false), (2016, true)] {
        node.turn(PAYER, |shard: &mut Shard| shard.set_chain(view(expiry.plus(blocks), true)));
        assert_eq!(node.channel(PAYER).is_closed(), is_closed);
    }
}

#[test]
fn a_state_past_its_budget_takes_in_less_and_then_nothing_until_it_shrinks() {
    // It takes more than 30 slots.
    let _lifted = lift_limits();
    // Twenty pending payments and two channels take 36,720 bytes.
    for (budget, forwarded, accepts) in [(40_000, 40, true), (30_000, 20, false)] {
        let mut node = Fixture::configured(|settings| settings.state_bytes = budget);
        node.peers[RECEIVER].holds = true;
        (0..20).for_each(|number| node.pay(small(number, Msat(1_000_000))));
        node.wait(3);
        let (partner, open) = (node.channel(PAYER).peer(), node.open_channel(100));
        assert_eq!(node.accepts_opening(partner, &open), accepts);
        (20..40).for_each(|number| node.pay(small(number, Msat(1_000_000))));
        node.settle();
        node.wait(3);
        assert_eq!(node.peers[RECEIVER].received.len(), forwarded);
    }
    for (budget, forwarded) in [(2_000, 8), (1_000, 0)] {
        let mut node = Fixture::configured(|settings| settings.state_bytes = budget);
        node.wait(2);
        (0..20).for_each(|number| node.pay(small(number, Msat(1_000_000))));
        node.wait(2);
        assert_eq!(node.peers[RECEIVER].received.len(), forwarded);
        node.turn(PAYER, |shard| shard.reconfigure(|settings| settings.state_bytes = 1 << 20));
        node.wait(1);
        node.pay(Payment::new(2));
        node.wait(1);
        assert_eq!(node.ledger().len(), 1);
    }
}

#[test]
fn only_the_peers_and_sizes_that_the_policy_names_may_open() {
    let [listed, other] = [201, 202].map(|seed| Keys::from_seed(&[seed; 32]).node_id());
    let (capacity, default) = (CAPACITY.to_sat(), Limits::default);
    for (limits, expected) in [
        (default(), [true, true]),
        (Limits { allow_peers: vec![listed.key()], ..default() }, [true, false]),
        (Limits { deny_peers: vec![listed.key()], ..default() }, [false, true]),
        (Limits { min_capacity_sat: capacity, max_capacity_sat: capacity, ..default() }, [true; 2]),
        (Limits { min_capacity_sat: capacity + 1, ..default() }, [false; 2]),
        (Limits { max_capacity_sat: capacity - 1, ..default() }, [false; 2]),
    ] {
        let mut node = Fixture::new();
        let open = node.open_channel(100);
        for shard in &mut node.shards {
            shard.reconfigure(|settings| settings.limits = limits.clone());
        }
        assert_eq!([listed, other].map(|peer| node.accepts_opening(peer, &open)), expected);
    }
}

#[test]
fn a_peer_is_asked_for_the_terms_that_suit_its_channel() {
    let limits = Limits { max_in_flight_percent: 40, ..Limits::default() };
    let node = Fixture::configured(|settings| settings.limits = limits);
    let terms = node.peers[PAYER].channel.as_ref().unwrap().terms();
    assert_eq!((terms.minimum_depth, terms.local.delay), (6, 288));
    let asked = &terms.remote;
    assert_eq!((asked.max_accepted_htlcs, asked.max_in_flight), (30, Msat(400_000_000)));
}

#[test]
fn dust_that_crosses_ours_counts_against_the_same_limit() {
    let limits = Limits { max_dust_sat: Some(1_200), ..Limits::default() };
    let mut node = Fixture::configured(|settings| settings.limits = limits);
    node.peers.iter_mut().for_each(|peer| peer.holds = true);
    node.pay(Payment { scid: scid(PAYER), ..small(0, Msat(500_000)) });
    while node.channel(PAYER).outgoing().len() == 0 {
        assert!(node.step());
    }
    // The payer signs for this one before it acknowledges ours.
    node.pay(small(1, Msat(500_000)));
    node.wait(11);
    assert_eq!(node.refusals(), [FailureCode::TemporaryChannelFailure]);
    assert_eq!(node.channel(PAYER).balances().pending.floor().to_sat(), 1_001);
}
