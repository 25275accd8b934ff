//! No one peer can fill a channel, and the operator can limit or stop any.

use std::num::NonZero;
use std::sync::Arc;

use picket_channel::*;
use picket_router::{Limit, PeerLimits};

use crate::fixture::*;
use crate::take_over_and_reconnect;
use crate::waiting::{limits, payment};

pub fn limited(limits: PeerLimits) -> Fixture {
    Fixture::configured(|settings| Arc::make_mut(&mut settings.peer_rules).default = limits)
}

#[test]
fn a_peer_that_holds_all_it_can_leaves_room_for_another_payer() {
    for (sat, held) in [(1_000, 27), (300, 15)] {
        let mut node = Fixture::new();
        node.peers[RECEIVER].holds = true;
        (0..30).for_each(|half| node.pay(payment(half, sat)));
        node.settle();
        take_over_and_reconnect(&mut node);
        node.wait(30);
        assert_eq!(node.peers[RECEIVER].received.len(), held);
        assert!(limits(&node).contains(&Limit::PeerShare));

        let (peer, total) = (node.channel(RECEIVER).peer(), Msat(sat * 1000));
        let hop = Hop { node: peer, scid: scid(RECEIVER), amount: total, expiry: TIP.plus(80) };
        node.send(PaymentHash([9; 32]), &Path { hops: vec![hop], total, ..Path::default() })
            .unwrap();
        node.settle();
        assert_eq!(node.peers[RECEIVER].received.len(), held + 1);
    }
}

#[test]
fn a_stop_holds_for_its_peer_alone_and_its_cost_is_counted() {
    for (stopped, refused) in [(PAYER, 1), (RECEIVER, 0)] {
        let mut node = Fixture::new();
        let (peer, stop) = (
            node.channel(stopped).peer(),
            PeerLimits { is_stopped: true, ..PeerLimits::default() },
        );
        for shard in &mut node.shards {
            shard.reconfigure(|it| _ = Arc::make_mut(&mut it.peer_rules).own.insert(peer, stop));
        }
        node.pay(Payment::new(2));
        node.settle();
        let losses =
            node.shards[PAYER].losses().map(|(limit, it, _)| (limit, it.forwards, it.fees));
        assert_eq!(
            Vec::from_iter(losses),
            vec![(Limit::PeerStopped, 1, Payment::new(2).fee); refused]
        );
        assert_eq!(node.ledger().len(), 1 - refused);
    }
}

#[test]
fn pending_forwards_count_across_a_takeover_until_they_end() {
    let mut node = limited(PeerLimits { max_pending: NonZero::new(2), ..PeerLimits::default() });
    node.peers[RECEIVER].holds = true;
    (0..3).for_each(|half| node.pay(payment(half, 5_000)));
    node.settle();
    take_over_and_reconnect(&mut node);
    node.pay(payment(3, 5_000));
    node.settle();
    node.peers[RECEIVER].fulfil(0, payment(0, 5_000).preimage);
    node.settle();
    node.pay(payment(4, 5_000));
    node.settle();
    assert_eq!(
        (node.peers[RECEIVER].received.len(), limits(&node)),
        (3, vec![Limit::PeerPending; 2])
    );
}

#[test]
fn a_rate_allows_a_minutes_forwards_at_once_and_then_one_at_a_time() {
    let mut node = limited(PeerLimits { max_per_minute: NonZero::new(3), ..PeerLimits::default() });
    for (first, paid) in [(0, 3), (5, 4)] {
        (first..first + 5).for_each(|half| node.pay(payment(half, 5_000)));
        node.settle();
        node.wait(20);
        assert_eq!(node.ledger().len(), paid);
    }
    assert_eq!(limits(&node), [Limit::PeerRate; 6]);
}
