//! The simulated peers themselves. Other tests pass too easily if a peer is kinder than it was told
//! to be, or overlooks a bad signature.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_lab::{Scenario, Setup};
use picket_peers::*;
use picket_testbed::{Action, Fault, LAB_ADDRESS, Target, isolated};

const AMOUNT_SAT: u64 = 5_000;
const POLICY: Policy = Policy { base_msat: 1_000, ppm: 100, expiry_delta: 80 };

fn with_peers(peers: usize, test: impl FnOnce(&Scenario) + Send) {
    isolated(|| test(&Scenario::with_peers(peers)));
}

fn send(lab: &Scenario, from: usize, to: usize, adjust: impl FnOnce(&mut Payment)) -> PaymentId {
    let mut payment = lab.payment(from, to, AMOUNT_SAT);
    adjust(&mut payment);
    lab.send(payment)
}

/// When a payment took a step.
#[track_caller]
fn step(lab: &Scenario, id: PaymentId, is_it: impl Fn(&Step) -> bool) -> Instant {
    lab.wait_for("a payment's step", |seen| {
        matches!(&seen.event, Event::Payment(of, step) if *of == id && is_it(step))
            .then_some(seen.at)
    })
}

#[track_caller]
fn until(lab: &Scenario, holds: impl Fn(&[ChannelReport]) -> bool) -> Vec<ChannelReport> {
    lab.eventually("the channels", || Some(lab.swarm.channels()).filter(|all| holds(all)))
}

#[test]
fn a_bad_signature_of_a_commitment_or_an_htlc_and_a_bad_secret_are_caught() {
    let spoilers: [fn(&mut Message); 3] = [
        |message| {
            if let Message::CommitmentSigned(signed) = message {
                signed.signature = signed.htlc_signatures[0];
            }
        },
        |message| {
            if let Message::CommitmentSigned(signed) = message {
                signed.htlc_signatures[0] = signed.signature;
            }
        },
        |message| {
            if let Message::RevokeAndACK(revoked) = message {
                revoked.per_commitment_secret[5] ^= 1;
            }
        },
    ];
    with_peers(4, |lab| {
        for (peer, spoil) in spoilers.into_iter().enumerate() {
            let script = move |direction, message: &mut Message| {
                if direction == Direction::FromNode {
                    spoil(message);
                }
                Verdict::Pass
            };
            lab.swarm.set_script(PeerIndex(peer), Some(Box::new(script)));
            send(lab, peer, 3, |_| {});
        }
        until(lab, |channels| channels[..3].iter().all(|channel| channel.closure.is_some()));
        let mut caught = lab.swarm.audit().unwrap().invalid_signatures;
        caught.sort_by_key(|finding| finding.channel);
        assert_eq!(Vec::from_iter(caught.iter().map(|finding| finding.channel.0)), [0, 1, 2]);
    });
}

#[test]
fn the_payer_learns_who_ended_a_payment() {
    with_peers(2, |lab| {
        let settled = send(lab, 0, 1, |_| {});
        let failed = send(lab, 0, 1, |payment| payment.answer = Answer::Fail);
        let probe = send(lab, 0, 1, |payment| payment.answer = Answer::Probe);
        let too_low = Routing::AtPolicy(Policy { ppm: 0, ..POLICY });
        let cheap = send(lab, 0, 1, |payment| payment.routing = too_low);

        assert_eq!(lab.outcome(settled), Outcome::Settled);
        assert_eq!(lab.outcome(failed), Outcome::FailedByReceiver);
        assert_eq!(lab.outcome(probe), Outcome::FailedByReceiver);
        assert_eq!(lab.outcome(cheap), Outcome::FailedByNode { code: Some(0x100c) });
        lab.wait_for_step(probe, Step::Answered { settled: false });
        let idle = until(lab, |all| all.iter().all(|it| it.peer_balance_msat.is_some()));
        let balances = Vec::from_iter(idle.iter().filter_map(|it| it.peer_balance_msat));
        assert_eq!(balances, [5_000_000_000 - 5_001_500, 5_000_000_000 + 5_000_000]);
        assert!(lab.swarm.audit().unwrap().signatures_checked > 4);
    });
}

#[test]
fn a_peer_with_one_slot_is_offered_one_htlc_at_a_time() {
    let peers = vec![PeerSpec::default(), PeerSpec { max_htlcs: 1, ..PeerSpec::default() }];
    isolated(|| {
        let lab = &Scenario::start(Setup { peers, ..Setup::with_peers(2) });
        lab.hold(0, 1, AMOUNT_SAT);
        let second = send(lab, 0, 1, |_| {});
        assert_eq!(lab.outcome(second), Outcome::FailedByNode { code: Some(0x1007) });
    });
}

#[test]
fn a_payment_takes_its_links_delays_and_its_hold() {
    let round_trip = Duration::from_millis(100);
    let peers = vec![PeerSpec { round_trip, ..PeerSpec::default() }; 2];
    isolated(|| {
        let lab = &Scenario::start(Setup { peers, ..Setup::with_peers(2) });
        let id = send(lab, 0, 1, |payment| payment.hold = 2 * round_trip);
        let offered = step(lab, id, |step| matches!(step, Step::Offered { .. }));
        let locked_in = step(lab, id, |step| *step == Step::LockedIn);
        let arrived = step(lab, id, |step| matches!(step, Step::Arrived { .. }));
        let held = step(lab, id, |step| *step == Step::Held);
        let answered = step(lab, id, |step| matches!(step, Step::Answered { .. }));

        assert!(locked_in - offered >= round_trip * 3 / 2);
        assert!(arrived > locked_in);
        assert!(held - arrived >= round_trip * 3 / 2);
        assert!(answered - held >= 2 * round_trip);
    });
}

#[test]
fn a_payer_waits_for_a_slot() {
    with_peers(3, |lab| {
        let dust = |it: &mut Payment| (it.amount_msat, it.hold) = (1_000, Duration::MAX);
        let ids =
            Vec::from_iter((0..=MAX_HTLCS.into()).map(|n: usize| send(lab, 0, 1 + n % 2, dust)));
        let (last, held) = ids.split_last().unwrap();
        held.iter().for_each(|id| lab.wait_for_step(*id, Step::Held));
        assert_eq!(lab.swarm.channels()[0].pending_htlcs, held.len());

        lab.swarm.release(held[0]);
        lab.wait_for_step(*last, Step::Held);
        lab.swarm.release_holds(Duration::from_millis(100));
        assert!(ids.iter().all(|id| lab.outcome(*id) == Outcome::Settled));
    });
}

#[test]
fn a_payer_keeps_its_order_at_the_slots_that_the_node_named() {
    const SLOTS: usize = 50;
    isolated(|| {
        let lab = &Scenario::start(Setup { default_limits: true, ..Setup::with_peers(3) });
        let dust = |it: &mut Payment| (it.amount_msat, it.hold) = (1_000, Duration::MAX);
        let held = Vec::from_iter((0..SLOTS).map(|n| send(lab, 0, 1 + n % 2, dust)));
        held.iter().for_each(|id| lab.wait_for_step(*id, Step::Held));
        let mut waiting = send(lab, 0, 1, dust);
        for id in &held[..5] {
            lab.swarm.release(*id);
            lab.outcome(*id);
            let later = send(lab, 0, 1, dust);
            lab.wait_for_step(std::mem::replace(&mut waiting, later), Step::Held);
        }
    });
}

#[test]
fn a_payer_without_a_connection_gives_up_in_time() {
    let patience = Duration::from_millis(200);
    isolated(|| {
        let lab =
            Scenario::start(Setup { payers_patience: Some(patience), ..Setup::with_peers(2) });
        lab.swarm.set_presence(PeerIndex(0), Presence::Offline);
        until(&lab, |channels| !channels[0].live);
        let started = Instant::now();
        let id = send(&lab, 0, 1, |_| {});
        assert!(
            step(&lab, id, |step| *step == Step::Ended(Outcome::Abandoned)) >= started + patience
        );
    });
}

#[test]
fn peers_on_one_address_are_dialled_by_port() {
    let mut setup = Setup::with_peers(2);
    setup.node.peers_address = Some(LAB_ADDRESS);
    setup.peers.iter_mut().for_each(|peer| peer.redial = Arc::new(|_| Duration::from_secs(3_600)));
    isolated(|| {
        let lab = &Scenario::start(setup);
        // A peer's announcement is read before its payment, so a successor can dial it.
        (0..2).for_each(|peer| lab.pay(peer, 1 - peer, AMOUNT_SAT));
        let killed = Instant::now();
        lab.take_over_by(Fault::new(Target::Active, Action::Kill, 600.0));
        for peer in 0..2 {
            lab.wait_for("a call from the node", |seen| {
                let is_call = matches!(seen.event, Event::Connected { dialed: false, .. });
                (is_call && seen.peer.0 == peer && seen.at > killed).then_some(())
            });
        }
    });
}

#[test]
fn a_slow_reader_takes_its_time_over_an_onion() {
    with_peers(2, |lab| {
        lab.swarm.set_read_limit(PeerIndex(1), Some(2_000));
        let started = Instant::now();
        let id = send(lab, 0, 1, |_| {});
        assert!(step(lab, id, |step| *step == Step::Held) - started > Duration::from_millis(700));
    });
}

#[test]
fn a_withheld_revocation_keeps_a_payment_from_locking_in() {
    with_peers(2, |lab| {
        let script = |direction, message: &mut Message| match (direction, message) {
            (Direction::ToNode, Message::RevokeAndACK(_)) => Verdict::Withhold,
            _ => Verdict::Pass,
        };
        lab.swarm.set_script(PeerIndex(0), Some(Box::new(script)));
        let id = send(lab, 0, 1, |_| {});
        until(lab, |channels| channels[0].revoked_states == 1);

        let resumed = Instant::now();
        lab.swarm.set_script(PeerIndex(0), None);
        lab.swarm.resume(PeerIndex(0));
        assert!(step(lab, id, |step| *step == Step::LockedIn) > resumed);
        assert_eq!(lab.outcome(id), Outcome::Settled);
    });
}

#[test]
fn a_vanished_peer_answers_a_held_payment_when_it_returns() {
    with_peers(2, |lab| {
        let id = lab.hold(0, 1, AMOUNT_SAT);
        lab.swarm.set_presence(PeerIndex(1), Presence::Vanished);
        lab.swarm.release(id);
        step(lab, id, |step| matches!(step, Step::Answered { .. }));

        let returned = Instant::now();
        lab.swarm.set_presence(PeerIndex(1), Presence::Online);
        assert!(step(lab, id, |step| *step == Step::Ended(Outcome::Settled)) > returned);
    });
}

#[test]
fn the_sockets_of_vanished_peers_do_not_keep_them_from_returning() {
    let mut setup = Setup { peers_open_files: Some(20), ..Setup::with_peers(19) };
    setup.peers.iter_mut().for_each(|peer| peer.dialable = false);
    isolated(|| {
        let lab = Scenario::start(setup);
        for (presence, live) in [(Presence::Vanished, false), (Presence::Online, true)] {
            (0..19).for_each(|peer| lab.swarm.set_presence(PeerIndex(peer), presence));
            until(&lab, |channels| channels.iter().all(|channel| channel.live == live));
        }
    });
}

#[test]
fn after_a_silent_loss_each_kind_of_peer_comes_back_in_its_own_way() {
    let kind = |dialable, second_connection| PeerSpec {
        dialable,
        second_connection,
        silence_timeout: Duration::from_secs(15),
        ..PeerSpec::default()
    };
    let peers = vec![
        PeerSpec::default(),
        kind(true, SecondConnection::Refuse),
        kind(true, SecondConnection::RefuseIfItDialed),
        kind(false, SecondConnection::Replace),
    ];
    isolated(|| {
        let loss = Fault::new(Target::ActiveHost, Action::PowerLoss, 600.0);
        let lab = &Scenario::start(Setup { peers, faults: vec![loss], ..Setup::with_peers(4) });
        // A peer's announcement is read before its payment, so a successor can dial it.
        (0..4).for_each(|peer| lab.pay(peer, (peer + 1) % 4, AMOUNT_SAT));
        let lost = Instant::now();
        lab.take_over_by(loss);
        let disconnect = |peer| {
            lab.wait_for("a disconnection", |seen| match seen.event {
                Event::Disconnected { cause, .. } if seen.peer.0 == peer && seen.at > lost => {
                    Some(cause)
                }
                _ => None,
            })
        };
        assert_eq!(disconnect(0), Disconnect::Replaced);
        for peer in 1..3 {
            lab.wait_for("a refusal", |seen| {
                (seen.peer.0 == peer && matches!(seen.event, Event::Refused { .. })).then_some(())
            });
        }
        (1..4).for_each(|peer| assert_ne!(disconnect(peer), Disconnect::Replaced));
        until(lab, |channels| channels.iter().all(|channel| channel.live));
        lab.pay(1, 3, AMOUNT_SAT);
    });
}

#[test]
fn a_payment_survives_a_hang_up_at_every_message() {
    with_peers(2, |lab| {
        for (peer, at) in (0..2).flat_map(|peer| (0..10).map(move |at| (peer, at))) {
            let mut count = 0..;
            let script = move |_, _: &mut Message| {
                if count.next() == Some(at) { Verdict::HangUp } else { Verdict::Pass }
            };
            until(lab, |all| all.iter().all(|it| it.live && it.pending_htlcs == 0));
            lab.swarm.set_script(PeerIndex(peer), Some(Box::new(script)));
            lab.pay(0, 1, AMOUNT_SAT);
        }
        lab.assert_safe();
    });
}

#[test]
fn a_peer_raises_the_fee_rate_and_closes_in_both_ways() {
    with_peers(2, |lab| {
        lab.swarm.set_feerate(PeerIndex(0), 1_000);
        until(lab, |channels| channels[0].feerate_per_kw == Some(1_000));
        lab.swarm.close(ChannelIndex(0)).unwrap();
        // At this rate the commitment needs its anchor.
        lab.swarm.set_presence(PeerIndex(1), Presence::Offline);
        lab.swarm.set_feerate(PeerIndex(1), 5_000);
        lab.swarm.force_close(ChannelIndex(1)).unwrap();
        let commitment = lab.eventually("the commitment to confirm", || {
            lab.chain.spender(lab.channels[1].funding).unwrap().filter(|it| it.height.is_some())
        });
        lab.chain.mine(CONTEST_DELAY.into()).unwrap();

        let channels = until(lab, |all| all.iter().all(|it| it.recovered_sat > 4_990_000));
        let kinds = Vec::from_iter(channels.iter().map(|it| it.closure.as_ref().unwrap().kind));
        assert_eq!(kinds, [ClosureKind::Cooperative, ClosureKind::Scripted]);
        let mut sent = lab.chain.broadcasts().unwrap().into_iter();
        let parent = commitment.tx.compute_txid();
        assert!(
            sent.any(|it| it.rejection.is_none() && it.tx.input[0].previous_output.txid == parent)
        );
    });
}

/// Its thread stops at the node's second revocation, which ends the first payment.
#[test]
fn a_peer_that_gets_no_time_does_not_take_that_for_the_nodes_silence() {
    const TIMEOUT: Duration = Duration::from_secs(8);
    isolated(|| {
        let mut setup = Setup::with_peers(2);
        setup.peers[0].silence_timeout = TIMEOUT;
        let lab = &Scenario::start(setup);
        let (began, (wake, woken), mut count) = (Instant::now(), std::sync::mpsc::channel(), 0);
        let script = move |direction, message: &mut Message| {
            if let (Direction::FromNode, Message::RevokeAndACK(_)) = (direction, message) {
                count += 1;
                if count == 2 {
                    std::thread::sleep(TIMEOUT + Duration::from_secs(1));
                    _ = wake.send(());
                }
            }
            Verdict::Pass
        };
        lab.swarm.set_script(PeerIndex(0), Some(Box::new(script)));
        lab.pay(0, 1, AMOUNT_SAT);
        woken.recv_timeout(Scenario::PATIENCE).unwrap();
        lab.pay(0, 1, AMOUNT_SAT);
        let has_left = |it: &Observation| matches!(it.event, Event::Disconnected { .. });
        assert!(!lab.history().iter().any(|it| it.at > began && has_left(it)));
    });
}
