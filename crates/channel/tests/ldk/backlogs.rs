//! Preimages that go ahead of their signature, and signatures that are verified ahead of their turn.

use std::sync::Weak;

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
    let keys = network.hub.settings.keys.clone();
    let mut receive_with = |asked: &Message, keys: &Keys, message: &Message| {
        answer(ask_to_check(&mut network, asked), keys);
        network.hub.receive(ACCEPTED, message.clone())
    };
    for asked in [&good, &bad] {
        assert!(matches!(receive_with(asked, &keys, &bad), Err(Violation::Fail(_))));
    }
    assert!(receive_with(&good, &keys, &good).is_ok());
    assert!(matches!(network.hub.receive(ACCEPTED, good), Err(Violation::Fail(_))), "a replay");
}

#[test]
fn a_true_claim_does_not_stand_for_a_commitment_that_has_changed_since() {
    let mut network = Network::with(Setup::with_all_slots());
    network.pay(ACCEPTED, Msat(5_000_000));
    let signed = decode(&network.intercept(ACCEPTED, SIGNED)).unwrap();
    answer(ask_to_check(&mut network, &signed), &network.hub.settings.keys);
    let channel_id = network.channel(ACCEPTED).id().into();
    let fee = lightning::ln::msgs::UpdateFee { channel_id, feerate_per_kw: 1_234 };
    network.hub.receive(ACCEPTED, Message::UpdateFee(fee)).unwrap();
    let refused = network.hub.receive(ACCEPTED, signed);
    assert!(matches!(&refused, Err(Violation::Fail(_))), "{refused:?}");
}

fn ask_to_check(network: &mut Network, signed: &Message) -> Option<Weak<Errand>> {
    network.hub.ends[ACCEPTED].channel.delegate_check(&network.hub.settings.env(), signed)
}

fn answer(errand: Option<Weak<Errand>>, keys: &Keys) {
    let errand = errand.unwrap().upgrade().unwrap();
    let question = postcard::to_stdvec(&errand.question).unwrap();
    let answer = postcard::from_bytes::<Question>(&question).unwrap().work_out(keys);
    errand.answer(postcard::from_bytes(&postcard::to_stdvec(&answer).unwrap()).unwrap());
}

#[test]
fn a_payment_ends_well_with_the_help_of_a_host_that_has_the_seed_or_another() {
    for has_the_seed in [true, false] {
        let mut network = Network::with(Setup::with_all_slots());
        let keys = match has_the_seed {
            true => network.hub.settings.keys.clone(),
            false => Keys::from_seed(&[1; 32]),
        };
        for sat in [5_000, 100] {
            network.pay(ACCEPTED, Msat(sat * 1_000));
            let signed = decode(&network.intercept(ACCEPTED, SIGNED)).unwrap();
            answer(ask_to_check(&mut network, &signed), &keys);
            network.hub.receive(ACCEPTED, signed).unwrap();
            let route = network.channel(ACCEPTED).incoming().next().unwrap().route();
            assert!(matches!(route, Some(Route::Forward { .. })));
            network.hub.work(ACCEPTED);
            network.finish();
            network.assert_settled();
            let (env, ends) = (network.hub.settings.env(), &mut network.hub.ends);
            ends.iter_mut().for_each(|end| answer(end.channel.delegate_keys(&env), &keys));
        }
    }
}

#[test]
fn a_host_with_another_seed_gives_no_point_for_a_commitment_that_has_none_of_our_keys() {
    let mut network = Network::with(Setup { push: Msat::ZERO, ..Setup::with_all_slots() });
    network.pay(ACCEPTED, Msat(100_000));
    let signed = decode(&network.intercept(ACCEPTED, SIGNED)).unwrap();
    answer(ask_to_check(&mut network, &signed), &Keys::from_seed(&[1; 32]));
    network.hub.receive(ACCEPTED, signed).unwrap();
    let sent = network.hub.ends[ACCEPTED].outbox.iter().map(|it| decode(it).unwrap());
    let [Message::RevokeAndAck(revoke)] = &Vec::from_iter(sent)[..] else { panic!() };
    let secrets = network.hub.settings.keys.channel(network.channel(ACCEPTED).key());
    let point = curve::public_key(&secrets.commitment_secret(CommitmentNumber(2)));
    assert_eq!(revoke.next_per_commitment_point, point);
}
