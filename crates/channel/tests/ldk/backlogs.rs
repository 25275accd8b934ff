//! Preimages that go ahead of their signature, and signatures that are verified ahead of their turn.

use picket_channel::*;

use crate::network::{ACCEPTED, Network, Setup, Status};
use crate::peer::{FULFILL, SIGNED};

/// The hub has revealed the preimage of an incoming HTLC, and has not signed.
fn revealed() -> (Network, lightning::types::payment::PaymentHash) {
    let mut network = Network::with(Setup::with_all_slots());
    let hash = network.pay(ACCEPTED, Msat(5_000_000));
    network.deliver_all();
    network.answer(true);
    let fulfil = decode(&network.intercept(1 - ACCEPTED, FULFILL)).unwrap();
    let Message::RemoveHtlc { outcome, .. } = fulfil.clone() else { unreachable!() };
    network.hub.receive(1 - ACCEPTED, fulfil).unwrap();
    network.hub.with(ACCEPTED, |channel, env, effects| {
        assert!(channel.settle(HtlcId(0), outcome, effects));
        channel.reveal(env, HtlcId(0), effects);
        channel.reveal(env, HtlcId(0), effects);
        assert!(effects.messages.len() == 1 && !channel.is_at_rest());
    });
    (network, hash)
}

#[test]
fn a_payer_has_a_revealed_preimage_at_once_and_a_takeover_loses_nothing() {
    for takes_over in [false, true] {
        let (mut network, hash) = revealed();
        assert!(network.deliver_to_peer(ACCEPTED));
        assert_eq!(network.status(hash), Status::Paid);
        if takes_over {
            network.take_over(true);
        }
        network.finish();
        network.assert_settled();
    }
}

#[test]
fn a_shutdown_waits_for_the_signature_on_a_revealed_preimage() {
    let (mut network, _) = revealed();
    network.hub.with(ACCEPTED, |channel, env, effects| {
        channel.shutdown(env, effects);
        assert!(effects.messages.is_empty());
    });
    network.hub.work(ACCEPTED);
    network.deliver_all();
    assert!(matches!(network.channel(ACCEPTED).closure(), Some(Closure::Cooperative(_))));
}

#[test]
fn a_true_claim_stands_only_for_its_own_signatures_and_commitment() {
    let mut network = Network::with(Setup::with_all_slots());
    network.pay(ACCEPTED, Msat(5_000_000));
    let good = decode(&network.intercept(ACCEPTED, SIGNED)).unwrap();
    let Message::CommitmentSigned(mut bad) = good.clone() else { unreachable!() };
    bad.htlc_signatures[0] = bad.signature;
    let bad = Message::CommitmentSigned(bad);
    let [true_claim, false_claim] =
        [&good, &bad].map(|it| network.channel(ACCEPTED).claim(it).unwrap());
    let keys = &network.hub.settings.keys;
    assert!(true_claim.is_true(keys) && !false_claim.is_true(keys));
    assert!(!true_claim.is_true(&Keys::from_seed(&[1; 32])));

    let mut receive_with = |claim: &Claim, message: &Message| {
        network.hub.ends[ACCEPTED].channel.take_as_true(claim.clone());
        network.hub.receive(ACCEPTED, message.clone())
    };
    assert!(matches!(receive_with(&true_claim, &bad), Err(Violation::Fail(_))));
    assert!(receive_with(&true_claim, &good).is_ok());
    assert!(matches!(receive_with(&true_claim, &good), Err(Violation::Fail(_))), "a replay");
}
