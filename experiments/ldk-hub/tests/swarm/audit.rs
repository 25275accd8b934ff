use std::time::Duration;

use picket_peers::*;

use crate::fixture::{Lab, plain};

#[test]
fn two_instances_that_sign_different_states_are_caught() {
    let (mut lab, stale) = Lab::start(plain(3));
    // Peer 2 takes no notice of the first instance's signature, and so asks the second for one.
    lab.swarm.set_script(PeerIndex(2), Some(Box::new(|_, _| Verdict::Drop)));
    lab.swarm.set_presence(PeerIndex(1), Presence::Offline);
    let before = stale.records();
    lab.pay(0, 2, |_| {});
    lab.wait(|seen| match &seen.event {
        Event::Received(Received { content: Content::Signature { commitment: 1 }, .. })
            if seen.peer.0 == 2 =>
        {
            Some(())
        }
        _ => None,
    });
    drop(stale);
    lab.swarm.set_presence(PeerIndex(0), Presence::Offline);
    lab.until(|channels| channels.iter().all(|channel| !channel.live));

    lab.swarm.set_script(PeerIndex(2), None);
    let _forgetful = lab.start_hub(1, before);
    lab.swarm.set_presence(PeerIndex(1), Presence::Online);
    lab.until(|channels| channels[1].live && channels[2].live);
    let other = lab.pay(1, 2, |_| {});
    assert_eq!(lab.outcome(other), Outcome::Settled);

    let conflicts = lab.swarm.audit().unwrap().conflicting_signatures;
    assert_eq!(
        conflicts,
        [Finding { channel: ChannelIndex(2), detail: "two signatures of commitment 1".into() }]
    );
}

#[test]
fn a_bad_signature_and_a_bad_secret_are_caught() {
    let (mut lab, _hub) = Lab::start(plain(3));
    let spoil = |peer, spoil: fn(&mut Message)| {
        let script = move |direction, message: &mut Message| {
            if direction == Direction::FromNode {
                spoil(message);
            }
            Verdict::Pass
        };
        lab.swarm.set_script(PeerIndex(peer), Some(Box::new(script)));
    };
    spoil(0, |message| {
        if let Message::CommitmentSigned(signed) = message {
            signed.htlc_signatures[0] = signed.signature;
        }
    });
    spoil(1, |message| {
        if let Message::RevokeAndACK(revoked) = message {
            revoked.per_commitment_secret[5] ^= 1;
        }
    });
    lab.pay(0, 2, |_| {});
    lab.pay(1, 2, |_| {});
    lab.until(|channels| channels[..2].iter().all(|channel| channel.closure.is_some()));
    assert_eq!(lab.swarm.audit().unwrap().invalid_signatures.len(), 2);
}

#[test]
fn a_cheat_and_its_second_stage_confirm_and_go_unpunished_by_a_hub_that_does_not_watch() {
    let (mut lab, _hub) =
        Lab::start(vec![PeerSpec { keeps_revoked_states: true, ..PeerSpec::default() }; 2]);
    let ids = [(0, 1), (1, 0)]
        .map(|(from, to)| lab.pay(from, to, |payment| payment.hold = Duration::MAX));
    for id in ids {
        lab.step(id, |step| *step == Step::Held);
    }
    let revoking = lab.pay(0, 1, |payment| payment.amount_msat = 1_000);
    assert_eq!(lab.outcome(revoking), Outcome::Settled);

    let cheat =
        Cheat { channel: ChannelIndex(1), states_back: 1, with_htlcs: true, second_stage: true };
    assert_eq!(lab.swarm.cheat(cheat).unwrap().htlc_outputs, 2);
    let second_stages = |count| {
        move |channels: &[ChannelReport]| {
            channels[1].cheat.as_ref().unwrap().second_stage_confirmed == count
        }
    };
    lab.until(second_stages(1));
    lab.chain.mine(1_200).unwrap();
    let channels = lab.until(second_stages(2));
    assert!(!channels[1].cheat.as_ref().unwrap().is_punished());
    assert_eq!(lab.swarm.audit().unwrap().revoked_broadcasts, [], "the cheat is the peer's");
}
