//! Seeded fuzzing of everything that parses a peer's bytes. `FUZZ_SEEDS` sets the length.

use std::io::Write;
use std::net::Shutdown;

use picket_transport::floating::Routes;
use picket_transport::noise::{Initiator, KeyPair, Responder, Session};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

fn for_each_seed(mut case: impl FnMut(u64, &mut ChaCha8Rng)) {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| case(seed, &mut ChaCha8Rng::seed_from_u64(seed)));
}

/// Mostly small values, which make plausible lengths and tags.
fn noise(rng: &mut ChaCha8Rng, longest: usize) -> Vec<u8> {
    let byte = |rng: &mut ChaCha8Rng| match rng.random_range(0..4) {
        0 => rng.random(),
        1 => rng.random_range(0..8),
        _ => 0,
    };
    (0..rng.random_range(0..=longest)).map(|_| byte(rng)).collect()
}

fn flip(rng: &mut ChaCha8Rng, bytes: &mut [u8]) -> usize {
    let at = rng.random_range(0..bytes.len());
    bytes[at] ^= rng.random_range(1..=255);
    at
}

/// Returns `None` if the handshake fails, after one byte of the given act was changed.
fn handshake(rng: &mut ChaCha8Rng, damaged_act: Option<u8>) -> Option<(Session, Session)> {
    let mut carry = |act, bytes: &mut [u8]| (damaged_act == Some(act)).then(|| flip(rng, bytes));
    let (alice, bob) = (KeyPair::random(), KeyPair::random());
    let (initiator, mut act_one) = Initiator::start(&bob.public(), KeyPair::random());
    carry(1, &mut act_one);
    let (responder, mut act_two) = Responder::start(&bob, KeyPair::random(), &act_one).ok()?;
    carry(2, &mut act_two);
    let (session, mut act_three) = initiator.finish(&alice, &act_two).ok()?;
    carry(3, &mut act_three);
    Some((session, responder.finish(&act_three).ok()?.0))
}

#[test]
fn any_change_to_a_handshake_fails_it() {
    for_each_seed(|seed, rng| {
        let act = rng.random_range(1..=3);
        assert!(handshake(rng, Some(act)).is_none(), "seed {seed}");
    });
}

#[test]
fn a_stream_cut_anywhere_gives_exactly_the_messages_before_its_damage() {
    for_each_seed(|seed, rng| {
        let (mut sender, mut receiver) = handshake(rng, None).unwrap();
        let sent: Vec<_> = (0..20).map(|_| noise(rng, 300)).collect();
        let (mut wire, mut ends) = (Vec::new(), Vec::new());
        for message in &sent {
            sender.encryptor.encrypt(message, &mut wire).unwrap();
            ends.push(wire.len());
        }
        let damage = flip(rng, &mut wire);

        let mut received = Vec::new();
        let outcome = wire.chunks(rng.random_range(1..400)).try_for_each(|mut chunk| {
            while let Some(message) = receiver.decryptor.decrypt(&mut chunk)? {
                received.push(message);
            }
            Ok::<_, picket_transport::noise::Error>(())
        });
        assert!(outcome.is_err(), "seed {seed}");
        assert_eq!(received, sent[..ends.partition_point(|&end| end <= damage)], "seed {seed}");
    });
}

#[test]
fn malformed_control_messages_touch_no_other_connection() {
    let node = Node::start();
    let (mut bystander, conn) = node.connect_kept();
    for_each_seed(|_, rng| {
        let mut peer = Peer::dial(&node, &KeyPair::random());
        let mut wire = if rng.random() { peer.frame(&EMPTY_INIT) } else { Vec::new() };
        for _ in 0..4 {
            let kind = [&[0, 16][..], &[0, 18], &[0, 19], &[]][rng.random_range(0..4)];
            wire.extend(peer.frame(&[kind, &noise(rng, 48)].concat()));
        }
        _ = peer.stream.write_all(&wire).and_then(|()| peer.stream.shutdown(Shutdown::Write));
        expect_end(&peer.stream);
    });
    node.send(&bystander, conn, 0, &NOTE);
    while bystander.receive().unwrap() != NOTE {}
}

#[test]
fn a_refused_route_record_changes_nothing() {
    let mut routes = Routes::default();
    for_each_seed(|seed, rng| {
        for _ in 0..100 {
            let before = routes.len();
            let refused = routes.apply(&[&[1][..], &noise(rng, 40)].concat()).is_err();
            assert!(!refused || routes.len() == before, "seed {seed}");
        }
    });
    assert!(routes.apply(&[2, 1, 0]).unwrap_err().to_string().contains("upgrade"));
}
