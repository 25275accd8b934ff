//! Forwards that an outage has piled up wait for room, and for the peers that it cut off.

mod dust;

use bitcoin::Amount;
use picket_channel::*;
use picket_history::Reason;
use picket_router::{HtlcStep, Limit};

use crate::fixture::*;

/// How many forwards were paid, and why each other one failed.
pub fn ends(node: &Fixture) -> (usize, Vec<Reason>) {
    let reason = |step| match step {
        HtlcStep::Failed(_, _, reason) => Some(reason),
        _ => None,
    };
    (node.ledger().len(), node.events.iter().filter_map(|event| reason(event.step)).collect())
}

/// The limit behind each failure that one caused.
pub fn limits(node: &Fixture) -> Vec<Limit> {
    node.events.iter().filter_map(|event| event.limit).collect()
}

pub fn payment(half: u8, sat: u64) -> Payment {
    let amount = Msat(sat * 1000);
    Payment { amount, fee: POLICY.fee(amount), ..Payment::new(2 * half) }
}

/// The receiver takes one HTLC at a time, and the takeover is long past.
fn with_one_slot() -> Fixture {
    let receivers = Limits { max_htlcs: Some(1), ..usual_limits() };
    let mut node = Fixture::with_peers([usual_limits(), receivers], |_| ());
    node.wait(100);
    node
}

/// Two payments of 30,000 sat fit on a channel at once.
fn with_room_for_two() -> Fixture {
    Fixture::configured(|settings| settings.limits.max_unclaimable_sat = Some(74_000))
}

fn show_chain(node: &mut Fixture, is_fresh: bool) {
    (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(view(TIP, is_fresh))));
}

/// The receiver settles so many of the HTLCs that it holds, one every few `seconds`.
fn settle_slowly(node: &mut Fixture, count: u8, seconds: u64) {
    for half in 0..count {
        node.wait(seconds);
        if node.peers[RECEIVER].received.len() > half.into() {
            node.peers[RECEIVER].fulfil(half.into(), payment(half, 0).preimage);
            node.settle();
        }
    }
}

#[test]
fn forwards_that_waited_for_the_chain_also_wait_for_a_slot() {
    let mut node = with_one_slot();
    show_chain(&mut node, false);
    (0..2).for_each(|half| node.pay(payment(half, 5_000)));
    node.wait(18);
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 2);
    show_chain(&mut node, true);
    node.wait(5);
    assert_eq!(ends(&node), (2, vec![]));
}

#[test]
fn the_wait_of_a_forward_that_goes_on_is_charged_to_its_limit() {
    let cases = [
        (with_one_slot(), 2, RECEIVER, Limit::Slots),
        (with_room_for_two(), 3, PAYER, Limit::IncomingSmall),
    ];
    for (mut node, count, shard, limit) in cases {
        node.peers[RECEIVER].holds = true;
        (0..count).for_each(|half| node.pay(payment(half, 30_000)));
        node.settle();
        settle_slowly(&mut node, 1, 3);
        node.wait(1);
        let delays = node.shards[shard]
            .delays()
            .map(|(limit, it)| (limit, it.forwards, it.waited.as_secs()));
        assert_eq!(Vec::from_iter(delays), [(limit, 1, 3)]);
    }
}

#[test]
fn a_wait_for_room_does_not_run_while_the_chain_is_away() {
    let mut node = with_room_for_two();
    node.wait(100);
    show_chain(&mut node, false);
    (0..6).for_each(|half| node.pay(payment(half, 30_000)));
    node.wait(18);
    show_chain(&mut node, true);
    node.wait(5);
    assert_eq!(ends(&node), (6, vec![]));
}

#[test]
fn a_burst_waits_for_slots_whatever_held_it_up() {
    let mut node = with_one_slot();
    node.peers[RECEIVER].holds = true;
    (0..5).for_each(|half| node.pay(payment(half, 5_000)));
    settle_slowly(&mut node, 5, 1);
    assert_eq!(ends(&node), (5, vec![]));
}

#[test]
fn a_forward_fails_at_once_on_a_channel_whose_slots_are_held() {
    let mut node = with_one_slot();
    node.peers[RECEIVER].holds = true;
    node.pay(payment(0, 5_000));
    node.wait(11);
    node.pay(payment(1, 5_000));
    node.settle();
    assert_eq!(ends(&node), (0, vec![Reason::NoSlot]));
    assert_eq!(limits(&node), [Limit::Slots]);
}

#[test]
fn with_no_outage_a_line_for_slots_lasts_ten_seconds_although_it_moves() {
    let mut node = with_one_slot();
    node.peers[RECEIVER].holds = true;
    (0..6).for_each(|half| node.pay(payment(half, 5_000)));
    settle_slowly(&mut node, 3, 4);
    assert_eq!(ends(&node), (3, vec![Reason::NoSlot; 3]));
}

#[test]
fn the_backlog_of_a_late_peer_waits_for_slots_while_it_moves_and_goes_oldest_first() {
    let mut node = with_one_slot();
    node.take_over();
    node.connect(PAYER);
    node.peers[RECEIVER].holds = true;
    (0..6).for_each(|half| node.pay(payment(half, 5_000)));
    node.wait(30);
    node.connect(RECEIVER);
    settle_slowly(&mut node, 6, 6);
    assert_eq!(ends(&node), (6, vec![]));
    let in_order = Vec::from_iter((0..6).map(|half| payment(half, 0).preimage.hash()));
    assert_eq!(node.peers[RECEIVER].received, in_order);
}

/// The wallet covers eight forwards, and twelve wait. The payer's channel stands for another next one.
#[test]
fn the_line_for_one_channel_leaves_cover_to_the_others_and_loses_none_of_its_own() {
    for is_away in [false, true] {
        let receivers = Limits { max_htlcs: Some(1), ..usual_limits() };
        let mut node = Fixture::with_peers([usual_limits(), receivers], |settings| {
            settings.limits.max_undefended_sat = Some(0)
        });
        node.take_over();
        let chain = picket_onchain::View { wallet: Amount::from_sat(600_000), ..view(TIP, true) };
        (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(chain.clone())));
        node.connect(PAYER);
        node.peers[RECEIVER].holds = true;
        if !is_away {
            node.connect(RECEIVER);
        }
        (0..12).for_each(|half| node.pay(payment(half, 30_000)));
        node.wait(2);
        node.pay(Payment { scid: scid(PAYER), ..payment(12, 30_000) });
        node.settle();
        assert_eq!(ends(&node), (1, vec![]), "away: {is_away}");
        if is_away {
            node.wait(30);
            node.connect(RECEIVER);
        }
        settle_slowly(&mut node, 12, 4);
        assert_eq!(ends(&node), (13, vec![]), "away: {is_away}");
    }
}

#[test]
fn a_backlog_waits_for_room_while_it_moves_and_for_one_bound_in_all() {
    let mut node = with_room_for_two();
    node.peers[RECEIVER].holds = true;
    (0..15).for_each(|half| node.pay(payment(half, 30_000)));
    settle_slowly(&mut node, 11, 8);
    assert_eq!(ends(&node), (11, vec![]));
    node.wait(3);
    assert_eq!(ends(&node), (11, vec![Reason::Exposure; 2]));
    assert_eq!(limits(&node), [Limit::IncomingSmall; 2]);
}

#[test]
fn a_forward_waits_for_room_on_its_own_channel_while_that_peer_is_awaited() {
    let mut node = with_room_for_two();
    node.peers[RECEIVER].holds = true;
    (0..3).for_each(|half| node.pay(payment(half, 30_000)));
    node.wait(1);
    node.take_over();
    node.connect(RECEIVER);
    node.peers[RECEIVER].holds = false;
    node.settle();
    settle_slowly(&mut node, 2, 15);
    node.connect(PAYER);
    node.wait(2);
    assert_eq!(ends(&node), (3, vec![]));
}

#[test]
fn a_forward_waits_for_room_that_others_take_up_while_their_next_peer_is_awaited() {
    let mut node = with_room_for_two();
    node.take_over();
    node.connect(PAYER);
    (0..5).for_each(|half| node.pay(payment(half, 30_000)));
    node.wait(60);
    node.connect(RECEIVER);
    node.wait(2);
    assert_eq!(ends(&node), (5, vec![]));
}

#[test]
fn dust_that_gathered_during_a_takeover_waits_for_room() {
    let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(1_000));
    node.take_over();
    (0..5).for_each(|half| node.pay(payment(half, 300)));
    node.connect(RECEIVER);
    node.connect(PAYER);
    node.wait(9);
    assert_eq!(ends(&node), (5, vec![]));
}

/// One channel stands for two that each have the other as their next.
#[test]
fn dust_that_fills_a_channel_one_way_leaves_room_for_the_other() {
    let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(1_000));
    node.take_over();
    (0..3).for_each(|half| node.pay(Payment { scid: scid(PAYER), ..payment(half, 300) }));
    node.connect(PAYER);
    node.wait(12);
    assert_eq!(ends(&node), (3, vec![]));
}

/// As above, one channel stands for two.
#[test]
fn dust_in_both_directions_keeps_settling() {
    let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(2_000));
    node.take_over();
    (0..20).for_each(|half| node.pay(Payment { scid: scid(PAYER), ..payment(half, 300) }));
    node.connect(PAYER);
    node.wait(6);
    assert_eq!(ends(&node), (20, vec![]));
}

#[test]
fn dust_that_is_offered_beside_waiting_dust_stays_within_the_limit() {
    let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(2_000));
    node.peers[PAYER].holds = true;
    node.take_over();
    (0..20).for_each(|half| node.pay(Payment { scid: scid(PAYER), ..payment(half, 300) }));
    node.connect(PAYER);
    node.wait(30);
    // Three that came in and the same three going out are all that fit.
    let offered = node.channel(PAYER).outgoing().len();
    assert!((1..=3).contains(&offered), "{offered}");
    assert_eq!(node.channel(PAYER).incoming().len(), offered);
}

#[test]
fn incoming_dust_past_the_limit_is_not_forwarded_also_by_a_successor() {
    let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(2_000));
    // Only the incoming channel's limit is left to stop it.
    let lift = |node: &mut Fixture| {
        node.shards[RECEIVER].reconfigure(|settings| settings.limits.max_dust_sat = Some(9_000))
    };
    node.peers[RECEIVER].holds = true;
    lift(&mut node);
    (0..5).for_each(|half| node.pay(payment(half, 300)));
    node.wait(3);
    node.take_over();
    lift(&mut node);
    [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
    node.wait(11);
    assert_eq!((node.peers[RECEIVER].received.len(), node.refusals().len()), (3, 2));
}

#[test]
fn a_takeovers_wait_holds_for_a_peer_whose_resumed_connection_was_already_dead() {
    for (away_s, expected) in [(26, (1, vec![])), (91, (0, vec![Reason::PeerOffline]))] {
        let mut node = Fixture::new();
        assert_eq!(node.take_over_resuming(), [true, true]);
        // The peer left during the outage, so its host answers the successor with a reset.
        node.hang_up(RECEIVER);
        node.pay(Payment::new(2));
        node.wait(away_s);
        node.connect(RECEIVER);
        node.settle();
        assert_eq!(ends(&node), expected);
    }
}

#[test]
fn a_takeovers_cost_counts_only_the_payments_that_it_found_in_flight() {
    for (away_s, failed) in [(26, 0), (91, 1)] {
        let mut node = Fixture::new();
        node.hang_up(RECEIVER);
        node.pay(Payment::new(2));
        node.settle();
        node.take_over();
        node.connect(PAYER);
        node.settle();
        node.pay(Payment::new(4));
        node.settle();
        assert_eq!(node.shards[PAYER].inherited_left(), 1);
        node.wait(away_s);
        node.connect(RECEIVER);
        node.settle();
        let (stats, left) = (node.shards[PAYER].stats(), node.shards[PAYER].inherited_left());
        assert_eq!((stats.inherited, stats.inherited_failed, left), (1, failed, 0));
        assert_eq!(stats.failed_here, 2 * failed);
    }
}

#[test]
fn a_peer_that_hung_up_while_the_node_was_parked_is_awaited_as_after_a_takeover() {
    for (online_s, expected) in [(1, (1, vec![])), (20, (0, vec![Reason::PeerOffline]))] {
        let mut node = Fixture::new();
        node.wait(100);
        node.park(30);
        node.wait(online_s);
        node.hang_up(RECEIVER);
        node.pay(Payment::new(2));
        node.wait(60);
        node.connect(RECEIVER);
        node.settle();
        assert_eq!(ends(&node), expected);
    }
}

/// A forward is accepted, and its next peer calls a minute later.
fn is_paid_after_a_minute(node: &mut Fixture) -> bool {
    node.pay(Payment::new(2));
    node.wait(60);
    node.connect(RECEIVER);
    node.settle();
    ends(node) == (1, vec![])
}

#[test]
fn only_a_peer_that_a_cut_uplink_may_have_lost_gets_the_whole_wait() {
    // The cut lasts from second 100 to 185.
    for (left_s, is_waited_for) in [(50, false), (110, true), (186, true), (205, false)] {
        let mut node = Fixture::new();
        for second in 1..=left_s.max(185) {
            node.wait(1);
            if second == 185 {
                let outage = std::time::Duration::from_secs(85);
                node.turn(RECEIVER, |shard| shard.handle_uplink_returned(outage));
            } else if second == left_s {
                node.hang_up(RECEIVER);
            }
        }
        assert_eq!(is_paid_after_a_minute(&mut node), is_waited_for, "it left at {left_s} s");
    }
}

#[test]
fn a_long_cut_of_the_uplink_disables_only_the_channels_whose_peers_then_stay_away() {
    let is_disabled = |node: &Fixture, peer: usize| {
        node.shards[peer].state().link(node.key(peer)).unwrap().update().unwrap().disabled
    };
    for takes_over in [false, true] {
        let mut node = Fixture::new();
        node.wait(1_200);
        [PAYER, RECEIVER].into_iter().for_each(|peer| node.hang_up(peer));
        node.wait(300);
        if takes_over {
            node.take_over();
        }
        node.wait(300);
        node.connect(PAYER);
        node.wait(85);
        assert!(!is_disabled(&node, PAYER) && !is_disabled(&node, RECEIVER));
        node.wait(10);
        assert!(is_disabled(&node, RECEIVER));
    }
}

#[test]
fn takeovers_that_keep_restarting_a_wait_never_carry_a_forward_near_its_expiry() {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    for (blocks, failed) in [(0, 0), (96, 0), (97, 1)] {
        node.take_over_at(TIP.plus(blocks));
        node.connect(PAYER);
        node.wait(80);
        assert_eq!(node.peers[PAYER].outcomes.len(), failed);
    }
}

#[test]
fn a_peer_whose_connection_a_proxy_may_have_ended_gets_the_whole_wait() {
    for is_behind_proxy in [false, true] {
        let mut node = Fixture::configured(|it| it.is_behind_proxy = is_behind_proxy);
        node.hang_up(RECEIVER);
        assert_eq!(is_paid_after_a_minute(&mut node), is_behind_proxy);
    }
}

#[test]
fn a_forward_that_expires_before_it_is_routed_is_not_listed_as_ended_on_chain() {
    let mut node = with_room_for_two();
    node.take_over();
    node.connect(PAYER);
    (0..2).for_each(|half| node.pay(payment(half, 30_000)));
    node.pay(Payment { scid: scid(7), delta: 0, final_blocks: 3, ..payment(2, 30_000) });
    node.wait(15);
    assert_eq!(ends(&node), (0, vec![Reason::Closed]));
}

#[test]
fn dust_for_a_channel_that_is_full_of_held_dust_fails_after_ten_seconds() {
    for (roomy, full) in [(RECEIVER, Limit::IncomingDust), (PAYER, Limit::OutgoingDust)] {
        let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(2_000));
        node.shards[roomy].reconfigure(|settings| settings.limits.max_dust_sat = Some(9_000));
        node.peers[RECEIVER].holds = true;
        (0..4).for_each(|half| node.pay(payment(half, 300)));
        node.settle();
        node.wait(9);
        assert_eq!(ends(&node), (0, vec![]));
        node.wait(1);
        assert_eq!(ends(&node), (0, vec![Reason::Exposure]));
        assert_eq!(limits(&node), [full]);
    }
}

/// On a full channel, nothing tells HTLCs that end after 11 s from those that are held for hours.
#[test]
#[should_panic(expected = "known bug core 8")]
fn a_backlog_outlasts_a_receiver_that_takes_eleven_seconds() {
    let mut node = with_room_for_two();
    node.peers[RECEIVER].holds = true;
    (0..3).for_each(|half| node.pay(payment(half, 30_000)));
    settle_slowly(&mut node, 3, 11);
    assert_eq!(ends(&node), (3, vec![]), "known bug core 8");
}

/// The dust that fills the payer's channel waits only for the receiver, so there is no gridlock.
#[test]
fn dust_waits_for_room_behind_dust_whose_next_peer_a_takeover_cut_off() {
    let mut node = Fixture::configured(|settings| settings.limits.max_dust_sat = Some(2_000));
    node.take_over();
    node.connect(PAYER);
    (0..3).for_each(|half| node.pay(payment(half, 300)));
    node.settle();
    let (peer, total, preimage) = (node.channel(PAYER).peer(), Msat(300_000), Preimage([8; 32]));
    let hop = Hop { node: peer, scid: scid(PAYER), amount: total, expiry: TIP.plus(80) };
    node.send(preimage.hash(), &Path { hops: vec![hop], total, ..Path::default() }).unwrap();
    node.wait(5);
    node.connect(RECEIVER);
    node.wait(3);
    assert_eq!(node.ledger().len(), 3);
    assert_eq!(node.peers[PAYER].received, [preimage.hash()]);
}

also_with_lifted_limits!(
    the_backlog_of_a_late_peer_waits_for_slots_while_it_moves_and_goes_oldest_first,
    dust_that_gathered_during_a_takeover_waits_for_room,
    dust_that_fills_a_channel_one_way_leaves_room_for_the_other,
    dust_in_both_directions_keeps_settling,
    dust_that_is_offered_beside_waiting_dust_stays_within_the_limit,
    incoming_dust_past_the_limit_is_not_forwarded_also_by_a_successor,
    a_takeovers_wait_holds_for_a_peer_whose_resumed_connection_was_already_dead,
    a_peer_that_hung_up_while_the_node_was_parked_is_awaited_as_after_a_takeover,
    dust_waits_for_room_behind_dust_whose_next_peer_a_takeover_cut_off,
);

#[test]
fn with_no_wait_for_absent_peers_a_forward_still_waits_for_a_revocation() {
    let mut node = Fixture::configured(|it| it.reconnect_wait = std::time::Duration::ZERO);
    node.pay(payment(0, 5_000));
    while !node.channel(RECEIVER).awaits_revocation() {
        assert!(node.step());
    }
    let withheld = std::mem::take(&mut node.peers[RECEIVER].inbox);
    node.pay(payment(1, 5_000));
    node.settle();
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 1);
    node.let_pass(1000);
    node.peers[RECEIVER].inbox = withheld;
    node.settle();
    assert_eq!(ends(&node), (2, vec![]));
}
