//! Takeovers that keep the connections at rest. A peer of the fixture panics at any broken rule.

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{GossipTimestampFilter, QueryChannelRange, RevokeAndACK, UpdateFee};
use picket_channel::{Msat, encode};
use picket_format::Level;
use picket_router::{Backlog, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::fixture::*;
use crate::{assert_each_ended_once, two_payments_after};

const CHANNEL_READY: u16 = 36;
const CHANNEL_REESTABLISH: u16 = 136;
const CHANNEL_UPDATE: u16 = 258;

fn assert_connected_and_open(node: &Fixture) {
    assert!(
        [PAYER, RECEIVER].iter().all(|&at| node.is_connected(at) && node.channel(at).is_live())
    );
}

#[test]
fn a_takeover_at_any_message_boundary_finishes_each_payment_once() {
    let (mut resumed, mut replaced) = (0, 0);
    for mut node in (0..).map_while(two_payments_after) {
        for (index, goes_on) in node.take_over_resuming().into_iter().enumerate() {
            assert_eq!(node.coming_to(index).contains(&CHANNEL_REESTABLISH), !goes_on);
            *if goes_on { &mut resumed } else { &mut replaced } += 1;
        }
        node.settle();
        assert_connected_and_open(&node);
        assert_each_ended_once(&node);
    }
    assert!(resumed > 60 && replaced > 3, "{resumed} were resumed and {replaced} replaced");
}

/// The receiver has broken its channel on so many connections, and the last one stays up.
fn with_a_channel_set_aside(connections: usize, level: picket_format::Level) -> Fixture {
    let mut node = Fixture::configured(|it| it.level = level.into());
    let channel_id = node.channel(RECEIVER).id().into();
    let malformed = encode(&UpdateFee { channel_id, feerate_per_kw: 300 })[..36].to_vec();
    node.hang_up(RECEIVER);
    for _ in 0..connections {
        seconds_until_hung_up(&mut node);
        node.connect(RECEIVER);
        node.send_raw(RECEIVER, malformed.clone());
        node.settle();
    }
    assert!(node.is_connected(RECEIVER) && node.channel(RECEIVER).is_parked());
    node
}

fn seconds_until_hung_up(node: &mut Fixture) -> usize {
    (0..1_000).take_while(|_| node.is_connected(RECEIVER) && (node.wait(1), true).1).count()
}

#[test]
fn a_channel_that_is_set_aside_stays_so_on_a_resumed_connection_for_as_long_as_it_would_have() {
    for connections in [2, 5] {
        let [before, after] = [false, true].map(|takes_over| {
            let mut node = with_a_channel_set_aside(connections, picket_format::Level::THREE);
            assert!(!takes_over || node.take_over_resuming()[RECEIVER]);
            node.pay(Payment::new(2));
            node.settle();
            assert_eq!(node.channel(RECEIVER).outgoing().len(), 0);
            (seconds_until_hung_up(&mut node), node.refusals())
        });
        assert_eq!(before, after);
    }
}

/// LND reads only 6 to 23 of them a second.
#[test]
#[should_panic(expected = "known bug edge 11")]
fn a_reset_repeats_no_channel_ready_for_an_unused_channel() {
    let mut node = Fixture::new();
    node.take_over();
    node.connect(RECEIVER);
    while node.step() {
        assert!(!node.coming_to(RECEIVER).contains(&CHANNEL_READY), "known bug edge 11");
    }
}

/// Each takeover repeats up to two pieces of mail, so one at every step would leave no progress.
#[test]
fn so_do_takeovers_at_every_third_boundary_in_turn() {
    for phase in 0..3 {
        let mut node = two_payments_after(phase).unwrap();
        while (0..3).all(|_| node.step()) && node.peers[PAYER].outcomes.len() < 2 {
            let rests = |at: usize| node.shards[at].memo_if_at_rest(node.channel(at).peer());
            if rests(PAYER).is_some() && rests(RECEIVER).is_some() {
                assert_eq!(node.take_over_resuming(), [true; 2]);
            }
        }
        node.settle();
        assert_connected_and_open(&node);
        assert_each_ended_once(&node);
    }
}

/// Half of the seeds have a backlog, so that signatures wait unread. No time passes, so channels
/// also use up their allowance and keep revocations back.
#[test]
fn takeovers_at_random_moments_close_nothing_and_lose_nothing() {
    const PAYMENTS: u8 = 90;
    let seeds = std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap());
    let (mut resumed, mut replaced) = (0, 0);
    for seed in 0..seeds {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let in_line = Backlog { from_htlcs: 0, htlcs_per_turn: 1, ..Backlog::default() };
        let mut node = Fixture::with(if seed % 2 == 0 { Backlog::default() } else { in_line });
        let takeover_every = [20, 150, 1_500][seed as usize % 3];
        for number in 0..PAYMENTS {
            node.pay(Payment { amount: Msat(1_000_000), ..Payment::new(number) });
            node.turn(PAYER, |shard| {
                shard.set_store(Store { is_congested: rng.random_ratio(1, 3), ..Store::default() });
            });
            for _ in 0..rng.random_range(0..80) {
                node.step_at_random(rng);
                if rng.random_ratio(1, takeover_every) {
                    assert_eq!([PAYER, RECEIVER].map(|at| node.is_connected(at)), [true; 2]);
                    for goes_on in node.take_over_resuming() {
                        *if goes_on { &mut resumed } else { &mut replaced } += 1;
                    }
                }
            }
        }
        node.turn(PAYER, |shard| shard.set_store(Store::default()));
        node.wait(20);
        assert_connected_and_open(&node);
        assert_eq!(node.refusals(), [], "seed {seed}");
        assert_eq!(node.peers[RECEIVER].received.len(), PAYMENTS.into(), "seed {seed}");
        assert_eq!(node.peers[PAYER].outcomes.len(), PAYMENTS.into(), "seed {seed}");
    }
    println!("{resumed} were resumed and {replaced} replaced");
    assert!(resumed > 100 && replaced > 100);
}

#[test]
fn a_connection_does_not_rest_while_it_closes_opens_or_answers_a_query() {
    let unrests: [fn(&mut Fixture); 3] = [
        |node| {
            let key = node.key(PAYER);
            node.turn(PAYER, |shard| shard.close(key));
        },
        |node| {
            node.send_raw(PAYER, node.open_channel(7));
            node.step();
        },
        |node| {
            // The first takes this moment's slice of gossip, so the second has to wait.
            let (chain_hash, first_blocknum, number_of_blocks) = (ChainHash::REGTEST, 0, 1);
            let query = encode(&QueryChannelRange { chain_hash, first_blocknum, number_of_blocks });
            (0..2).for_each(|_| node.send_raw(PAYER, query.clone()));
            node.settle();
        },
    ];
    for unrest in unrests {
        let mut node = Fixture::new();
        unrest(&mut node);
        assert_eq!(node.take_over_resuming(), [false, true]);
    }
}

/// Whether the payer is sent our update after a takeover that comes so long after it has reconnected.
fn is_told_again(level: Level, after_s: u64) -> bool {
    let mut node = Fixture::configured(|settings| settings.level = level.into());
    node.take_over();
    node.connect(PAYER);
    node.settle();
    node.wait(after_s);
    assert!(node.take_over_resuming()[PAYER]);
    (0..10).any(|_| {
        node.let_pass(1_000);
        node.coming_to(PAYER).contains(&CHANNEL_UPDATE)
    })
}

#[test]
fn a_resumed_session_is_sent_our_update_only_if_it_may_lack_it() {
    assert!(!is_told_again(Level::THREE, 10));
    assert!(is_told_again(Level::THREE, 0));
}

#[test]
fn a_wish_for_gossip_outlasts_the_takeover() {
    let mut node = Fixture::new();
    let memo = |node: &Fixture| node.shards[PAYER].memo_if_at_rest(node.channel(PAYER).peer());
    let without = memo(&node);
    let (first_timestamp, timestamp_range) = (1_900_000_000, u32::MAX);
    let filter =
        GossipTimestampFilter { chain_hash: ChainHash::REGTEST, first_timestamp, timestamp_range };
    node.send_raw(PAYER, encode(&filter));
    node.settle();
    let with = memo(&node);
    assert_eq!(node.take_over_resuming(), [true; 2]);
    assert!(memo(&node) == with && with != without);
}

#[test]
fn a_broken_rule_on_a_resumed_connection_closes_the_channel_only_if_it_is_broken_again() {
    let mut node = Fixture::new();
    let uncalled_for = encode(&RevokeAndACK {
        channel_id: node.channel(PAYER).id().into(),
        per_commitment_secret: [1; 32],
        next_per_commitment_point: node.channel(PAYER).peer().key(),
        release_htlc_message_paths: Vec::new(),
    });
    assert_eq!(node.take_over_resuming(), [true; 2]);
    node.send_raw(PAYER, uncalled_for.clone());
    node.step();
    assert!(!node.is_connected(PAYER) && !node.channel(PAYER).is_closed());

    node.connect(PAYER);
    node.settle();
    node.send_raw(PAYER, uncalled_for);
    node.step();
    assert!(node.channel(PAYER).is_closed());
}

#[test]
fn a_peers_features_last_as_long_as_its_connection() {
    let mut node = Fixture::new();
    let id = node.channel(PAYER).peer();
    let known = |node: &Fixture| node.shards[PAYER].peer_features(id).cloned();
    assert_eq!(known(&node), Some(picket_router::features(Level::NEWEST)));
    assert_eq!(node.take_over_resuming(), [true; 2]);
    assert_eq!(known(&node), Some(picket_router::features(Level::NEWEST)));
    node.hang_up(PAYER);
    assert_eq!(known(&node), None);
}

also_with_lifted_limits!(
    a_takeover_at_any_message_boundary_finishes_each_payment_once,
    so_do_takeovers_at_every_third_boundary_in_turn,
    takeovers_at_random_moments_close_nothing_and_lose_nothing,
    a_connection_does_not_rest_while_it_closes_opens_or_answers_a_query,
    a_wish_for_gossip_outlasts_the_takeover,
    a_broken_rule_on_a_resumed_connection_closes_the_channel_only_if_it_is_broken_again,
);
