use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_peers::*;

use crate::fixture::{Lab, plain};

fn disconnect(lab: &mut Lab, peer: usize, since: Instant) -> Disconnect {
    lab.wait(|seen| match seen.event {
        Event::Disconnected { cause, .. } if seen.peer.0 == peer && seen.at > since => Some(cause),
        _ => None,
    })
}

#[test]
fn after_a_silent_loss_each_kind_of_peer_comes_back_in_its_own_way() {
    let kind = |dialable, second_connection| PeerSpec {
        dialable,
        second_connection,
        silence_timeout: Duration::from_secs(15),
        ..PeerSpec::default()
    };
    let (mut lab, hub) = Lab::start(vec![
        PeerSpec::default(),
        kind(true, SecondConnection::Refuse),
        kind(true, SecondConnection::RefuseIfItDialed),
        kind(false, SecondConnection::Replace),
    ]);
    hub.await_announcements(4);
    let lost = Instant::now();
    hub.silence();
    let _successor = lab.start_hub(1, hub.records());

    assert_eq!(disconnect(&mut lab, 0, lost), Disconnect::Replaced);
    for peer in 1..3 {
        lab.wait(|seen| {
            (seen.peer.0 == peer && matches!(seen.event, Event::Refused { .. })).then_some(())
        });
    }
    for peer in 1..4 {
        assert_ne!(disconnect(&mut lab, peer, lost), Disconnect::Replaced);
    }
    lab.until(|channels| channels.iter().all(|channel| channel.live));
    let id = lab.pay(1, 3, |_| {});
    assert_eq!(lab.outcome(id), Outcome::Settled);
}

#[test]
fn peers_on_one_address_are_dialled_by_port() {
    let never =
        PeerSpec { redial: Arc::new(|_| Duration::from_secs(3_600)), ..PeerSpec::default() };
    let address = Ipv4Addr::new(127, 255, rand::random(), 1);
    let (mut lab, hub) = Lab::start_with(vec![never; 2], |options| {
        options.addressing = Addressing::PortEach { address }
    });
    hub.await_announcements(2);
    hub.silence();
    let _successor = lab.start_hub(1, hub.records());
    for peer in 0..2 {
        lab.wait(|seen| {
            (seen.peer.0 == peer && matches!(seen.event, Event::Connected { dialed: false, .. }))
                .then_some(())
        });
    }
}

#[test]
fn a_vanished_peer_answers_a_held_payment_when_it_returns() {
    let (mut lab, _hub) = Lab::start(plain(2));
    let id = lab.pay(0, 1, |payment| payment.hold = Duration::MAX);
    lab.step(id, |step| *step == Step::Held);
    lab.swarm.set_presence(PeerIndex(1), Presence::Vanished);
    lab.swarm.release(id);
    lab.step(id, |step| matches!(step, Step::Answered { .. }));

    let returned = Instant::now();
    lab.swarm.set_presence(PeerIndex(1), Presence::Online);
    assert!(lab.step(id, |step| *step == Step::Ended(Outcome::Settled)) > returned);
}

#[test]
fn a_slow_reader_takes_its_time_over_an_onion() {
    let (mut lab, _hub) = Lab::start(plain(2));
    lab.swarm.set_read_limit(PeerIndex(1), Some(2_000));
    let started = Instant::now();
    let id = lab.pay(0, 1, |_| {});
    assert!(lab.step(id, |step| *step == Step::Held) - started > Duration::from_millis(700));
}

#[test]
fn a_payment_survives_a_hang_up_at_every_message() {
    let (mut lab, _hub) = Lab::start(plain(2));
    for (peer, at) in (0..2).flat_map(|peer| (0..10).map(move |at| (peer, at))) {
        let mut count = 0..;
        let script = move |_, _: &mut Message| {
            if count.next() == Some(at) { Verdict::HangUp } else { Verdict::Pass }
        };
        lab.until(|channels| {
            channels.iter().all(|channel| channel.live && channel.pending_htlcs == 0)
        });
        lab.swarm.set_script(PeerIndex(peer), Some(Box::new(script)));
        let id = lab.pay(0, 1, |_| {});
        // LDK fails a forward whose next peer is away.
        assert!(matches!(lab.outcome(id), Outcome::Settled | Outcome::FailedByNode { .. }));
        lab.step(id, |step| *step == Step::LockedIn);
    }
    lab.balances();
    let audit = lab.swarm.audit().unwrap();
    assert_eq!([audit.conflicting_signatures, audit.invalid_signatures], [[], []]);
}

#[test]
fn a_withheld_revocation_keeps_a_payment_from_locking_in() {
    let (mut lab, _hub) = Lab::start(plain(2));
    let script = |direction, message: &mut Message| match (direction, message) {
        (Direction::ToNode, Message::RevokeAndACK(_)) => Verdict::Withhold,
        _ => Verdict::Pass,
    };
    lab.swarm.set_script(PeerIndex(0), Some(Box::new(script)));
    let id = lab.pay(0, 1, |_| {});
    lab.until(|channels| channels[0].revoked_states == 1);

    let resumed = Instant::now();
    lab.swarm.set_script(PeerIndex(0), None);
    lab.swarm.resume(PeerIndex(0));
    assert!(lab.step(id, |step| *step == Step::LockedIn) > resumed);
    assert_eq!(lab.outcome(id), Outcome::Settled);
}
