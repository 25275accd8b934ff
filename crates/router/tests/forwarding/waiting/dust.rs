//! Dust in every direction at once keeps within its bound, and never blocks itself.

mod crowding;

use picket_channel::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::waiting::ends;

fn with_bound(sat: u64) -> Fixture {
    Fixture::configured(|settings| settings.limits.max_dust_sat = Some(sat))
}

/// The receiver settles it if `number` is even, and fails it if not.
fn pay(node: &mut Fixture, (from, to): (usize, usize), number: u8, sat: u64) {
    let (peer, total) = (node.channel(to).peer(), Msat(sat * 1000));
    let last = Hop { node: peer, scid: scid(to), amount: total, expiry: TIP.plus(100) };
    let (amount, expiry) = (total + POLICY.fee(total), TIP.plus(180));
    let first = Hop { node: node.node_id(), scid: scid(from), amount, expiry };
    let path = Path { hops: vec![first, last], total, ..Path::default() };
    node.offer(from, Preimage([number; 32]).hash(), &path, |_| ());
}

/// What a close of the channel would cost: the dust that the node has offered on it, and the dust
/// that came in and for which the node has offered or paid something.
fn at_stake(node: &Fixture, peer: usize) -> Msat {
    let channel = node.channel(peer);
    let is_offered = |htlc| {
        let mut offered = [PAYER, RECEIVER].into_iter().flat_map(|it| node.channel(it).outgoing());
        offered.any(|it| it.source == Source { channel: channel.key(), htlc })
    };
    let incoming = (channel.incoming())
        .filter(|it| it.preimage().is_some() || !it.is_settled() && is_offered(it.id));
    let outgoing = channel.outgoing().filter(|it| !it.is_resolved());
    let amounts = incoming.map(|it| it.amount).chain(outgoing.map(|it| it.amount));
    amounts.filter(|amount| amount.floor() < channel.dust_limit()).sum()
}

/// Through cuts, takeovers and peers that are late after one, in any order of messages.
#[test]
fn random_dust_stays_within_its_bound_and_the_node_fails_none() {
    let seeds = std::env::var("PICKET_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let bound = rng.random_range(1_100..3_000);
        let (mut node, mut sent) = (with_bound(bound), 0);
        let check = |node: &Fixture| {
            let most = at_stake(node, PAYER).max(at_stake(node, RECEIVER));
            assert!(most <= Msat(bound * 1000), "seed {seed}: {most:?} of {bound} sat");
        };
        let mut run = |node: &mut Fixture, rng: &mut ChaCha8Rng, steps| {
            for _ in 0..steps {
                if sent < 60 && rng.random_ratio(1, 40) {
                    let way = (rng.random_range(0..2), rng.random_range(0..2));
                    for _ in 0..rng.random_range(1..10) {
                        pay(node, way, sent, rng.random_range(200..560));
                        sent += 1;
                    }
                }
                node.step_at_random(rng);
                check(node);
            }
        };
        node.wait(rng.random_range(0..2) * 100);
        for _ in 0..4 {
            let (first, steps) = (rng.random_range(0..2), rng.random_range(0..200));
            run(&mut node, &mut rng, steps);
            match rng.random_range(0..4) {
                0 => {
                    node.hang_up(first);
                    node.connect(first);
                }
                1 => _ = node.take_over_resuming(),
                2 => {
                    node.take_over();
                    node.connect(first);
                    run(&mut node, &mut rng, 150);
                    node.wait(rng.random_range(0..20));
                    node.connect(1 - first);
                }
                _ => {}
            }
        }
        // Channels rest between signatures, so time passes in small steps.
        for _ in 0..250 {
            while node.step() {
                check(&node);
            }
            node.wait_ms(20);
        }
        assert_eq!(node.refusals(), [], "seed {seed}");
        let received = node.peers.iter().map(|peer| peer.received.len()).sum::<usize>();
        let ended = node.peers.iter().map(|peer| peer.outcomes.len()).sum::<usize>();
        assert_eq!([received, ended], [sent.into(); 2], "seed {seed}");
    }
}

/// No tick is needed to get it moving.
#[test]
fn a_burst_of_dust_that_fills_both_channels_for_each_other_settles_at_once() {
    let mut node = with_bound(2_000);
    node.wait(100);
    for half in 0..14 {
        pay(&mut node, (PAYER, RECEIVER), 4 * half, 520);
        pay(&mut node, (RECEIVER, PAYER), 4 * half + 2, 520);
    }
    (0..99).for_each(|_| node.wait_ms(10));
    assert_eq!(ends(&node), (28, vec![]));
}

/// The dust that fills the payer's channel was offered before the takeover.
#[test]
fn dust_waits_for_room_that_an_awaited_peer_holds_on_another_channel() {
    let mut node = with_bound(2_000);
    node.peers[RECEIVER].holds = true;
    (0..3).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 300));
    node.settle();
    node.take_over();
    node.connect(PAYER);
    pay(&mut node, (PAYER, PAYER), 6, 300);
    node.wait(60);
    node.connect(RECEIVER);
    node.wait(8);
    assert_eq!(ends(&node), (0, vec![]));
    (0..3).for_each(|half| node.peers[RECEIVER].fulfil(half.into(), Preimage([2 * half; 32])));
    node.settle();
    assert_eq!(ends(&node), (4, vec![]));
}

/// A lost state may have paid for it.
#[test]
fn dust_that_a_doubt_holds_takes_up_room() {
    let mut node = with_bound(2_000);
    node.hang_up(RECEIVER);
    (0..3).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 300));
    node.settle();
    crate::doubt::restart_in_doubt(&mut node);
    node.connect(PAYER);
    pay(&mut node, (PAYER, PAYER), 6, 300);
    node.wait(5);
    assert_eq!(node.peers[PAYER].received, []);
    node.connect(RECEIVER);
    node.wait(3);
    assert_eq!(ends(&node), (4, vec![]));
}

#[test]
fn dust_that_fits_goes_at_once_behind_dust_that_waits_for_held_dust() {
    let mut node = with_bound(2_000);
    node.peers[RECEIVER].holds = true;
    for (number, sat) in [(0, 300), (2, 300), (4, 520), (6, 5)] {
        pay(&mut node, (PAYER, RECEIVER), number, sat);
        (0..10).for_each(|_| node.wait_ms(20));
    }
    assert_eq!(node.peers[RECEIVER].received, [0, 2, 6].map(|it| Preimage([it; 32]).hash()));
}

/// A node with a bound like ours, next to us or further on, may end our dust only once we have
/// passed on its own.
#[test]
fn dust_goes_at_once_against_any_amount_that_is_held_the_other_way() {
    let mut node = with_bound(2_000);
    node.wait(100);
    node.peers[RECEIVER].holds = true;
    (0..10).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 398));
    node.wait(1);
    (10..20).for_each(|half| pay(&mut node, (RECEIVER, PAYER), 2 * half, 398));
    (0..99).for_each(|_| node.wait_ms(10));
    assert_eq!(ends(&node), (10, vec![]));
}

/// The bound was lowered, or 0.6.0 gave one direction all of it.
#[test]
fn dust_past_its_half_takes_room_from_the_other_direction() {
    let mut node = with_bound(4_000);
    node.peers.iter_mut().for_each(|peer| peer.holds = true);
    (0..5).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 300));
    node.wait(1);
    for shard in &mut node.shards {
        shard.reconfigure(|settings| settings.limits.max_dust_sat = Some(2_000));
    }
    (5..8).for_each(|half| pay(&mut node, (RECEIVER, PAYER), 2 * half, 300));
    node.wait(1);
    assert_eq!(at_stake(&node, RECEIVER).floor().to_sat(), 1_801);
}

#[test]
fn dust_that_waits_for_an_absent_peer_takes_no_room_from_the_other_direction() {
    for waiting in [0, 1, 9] {
        let mut node = with_bound(2_000);
        node.peers[RECEIVER].holds = true;
        node.hang_up(PAYER);
        (0..waiting).for_each(|half| pay(&mut node, (RECEIVER, PAYER), 2 * half, 300));
        node.settle();
        (0..10).for_each(|number| _ = send(&mut node, number, 190));
        node.wait(1);
        assert_eq!(node.channel(RECEIVER).outgoing().len(), 5);
    }
}

#[test]
fn dust_that_waits_for_an_absent_peer_keeps_out_no_other() {
    let mut node = Fixture::new();
    node.take_over();
    node.connect(PAYER);
    node.wait(1);
    (0..20).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 500));
    pay(&mut node, (PAYER, PAYER), 98, 500);
    node.wait(2);
    assert_eq!(ends(&node), (1, vec![]));
    node.wait(60);
    node.connect(RECEIVER);
    node.wait(2);
    assert_eq!(ends(&node), (21, vec![]));
}

#[test]
fn freed_room_goes_to_the_oldest_dust_that_fits() {
    let mut node = with_bound(2_000);
    node.lift_shares();
    node.peers[RECEIVER].holds = true;
    for (number, sat) in [(0, 490), (2, 490), (4, 400), (6, 200), (8, 50)] {
        pay(&mut node, (PAYER, RECEIVER), number, sat);
    }
    node.wait(1);
    node.peers[RECEIVER].fulfil(0, Preimage([0; 32]));
    node.wait(1);
    assert_eq!(node.peers[RECEIVER].received, [0, 2, 4, 8].map(|it| Preimage([it; 32]).hash()));
}

/// The node's own payment joins the same line as a forward, and needs no slot of a payer's.
fn send(node: &mut Fixture, number: u16, sat: u64) -> PaymentHash {
    let (peer, total) = (node.channel(RECEIVER).peer(), Msat(sat * 1000));
    let hop = Hop { node: peer, scid: scid(RECEIVER), amount: total, expiry: TIP.plus(100) };
    let hash = Preimage(std::array::from_fn(|at| number.to_be_bytes()[at % 2])).hash();
    node.send(hash, &Path { hops: vec![hop], total, ..Path::default() }).unwrap();
    node.settle();
    hash
}

#[test]
fn a_line_that_is_full_of_dust_takes_a_large_htlc_and_no_more_dust() {
    let mut node = with_bound(500);
    node.wait(100);
    node.peers[RECEIVER].holds = true;
    let held = send(&mut node, 0, 500);
    (3..969).for_each(|number| _ = send(&mut node, number, 100));
    node.wait(2);
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 966);
    send(&mut node, 1, 100);
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 966);
    let large = send(&mut node, 2, 5_000);
    node.wait(1);
    assert_eq!(node.peers[RECEIVER].received, [held, large]);
}

#[test]
fn a_line_that_is_full_of_larger_htlcs_takes_neither_kind() {
    let receivers = Limits { max_htlcs: Some(1), ..usual_limits() };
    let mut node = Fixture::with_peers([usual_limits(), receivers], |_| ());
    node.wait(100);
    node.peers[RECEIVER].holds = true;
    (0..970).for_each(|number| _ = send(&mut node, number, 600));
    send(&mut node, 970, 100);
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 966);
}

also_with_lifted_limits!(
    random_dust_stays_within_its_bound_and_the_node_fails_none,
    dust_waits_for_room_that_an_awaited_peer_holds_on_another_channel,
    dust_that_a_doubt_holds_takes_up_room,
);
