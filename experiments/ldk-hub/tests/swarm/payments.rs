use std::time::Duration;

use picket_peers::*;

use crate::fixture::{HALF_MSAT, Lab, POLICY, plain};

#[test]
fn the_payer_learns_who_ended_a_payment() {
    let (mut lab, _hub) = Lab::start(plain(2));
    let settled = lab.pay(0, 1, |_| {});
    let failed = lab.pay(0, 1, |payment| payment.answer = Answer::Fail);
    let probe = lab.pay(0, 1, |payment| payment.answer = Answer::Probe);
    let cheap =
        lab.pay(0, 1, |payment| payment.routing = Routing::AtPolicy(Policy { ppm: 0, ..POLICY }));

    assert_eq!(lab.outcome(settled), Outcome::Settled);
    assert_eq!(lab.outcome(failed), Outcome::FailedByReceiver);
    assert_eq!(lab.outcome(probe), Outcome::FailedByReceiver);
    assert_eq!(lab.outcome(cheap), Outcome::FailedByNode { code: Some(0x100c) });
    lab.step(probe, |step| *step == Step::Answered { settled: false });
    assert_eq!(lab.balances(), [HALF_MSAT - 5_001_500, HALF_MSAT + 5_000_000]);
}

#[test]
fn a_payment_takes_its_links_delays_and_its_hold() {
    let round_trip = Duration::from_millis(100);
    let (mut lab, _hub) = Lab::start(vec![PeerSpec { round_trip, ..PeerSpec::default() }; 2]);
    let id = lab.pay(0, 1, |payment| payment.hold = 2 * round_trip);
    let offered = lab.step(id, |step| matches!(step, Step::Offered { .. }));
    let locked_in = lab.step(id, |step| *step == Step::LockedIn);
    let arrived = lab.step(id, |step| matches!(step, Step::Arrived { .. }));
    let held = lab.step(id, |step| *step == Step::Held);
    let answered = lab.step(id, |step| matches!(step, Step::Answered { .. }));

    assert!(locked_in - offered >= round_trip * 3 / 2);
    assert!(arrived > locked_in);
    assert!(held - arrived >= round_trip * 3 / 2);
    assert!(answered - held >= 2 * round_trip);
}

#[test]
fn a_payer_waits_for_a_slot() {
    let (mut lab, _hub) = Lab::start(plain(3));
    let dust = |payment: &mut Payment| (payment.amount_msat, payment.hold) = (1_000, Duration::MAX);
    let ids: Vec<_> = (0..=usize::from(MAX_HTLCS)).map(|n| lab.pay(0, 1 + n % 2, dust)).collect();
    let (last, held) = ids.split_last().unwrap();
    for &id in held {
        lab.step(id, |step| *step == Step::Held);
    }
    assert_eq!(lab.swarm.channels()[0].pending_htlcs, held.len());

    lab.swarm.release(held[0]);
    lab.step(*last, |step| *step == Step::Held);
    lab.swarm.release_holds(Duration::from_millis(100));
    assert!(ids.iter().all(|&id| lab.outcome(id) == Outcome::Settled));
}

#[test]
fn a_payer_without_a_connection_gives_up_in_time() {
    let (mut lab, _hub) =
        Lab::start_with(plain(2), |options| options.patience = Duration::from_millis(200));
    lab.swarm.set_presence(PeerIndex(0), Presence::Offline);
    let id = lab.pay(0, 1, |_| {});
    assert_eq!(lab.outcome(id), Outcome::Abandoned);
}

#[test]
fn a_successor_finishes_what_the_log_holds() {
    let (mut lab, hub) = Lab::start(plain(2));
    for _ in 0..30 {
        let id = lab.pay(0, 1, |_| {});
        assert_eq!(lab.outcome(id), Outcome::Settled);
    }
    let held = lab.pay(1, 0, |payment| payment.hold = Duration::MAX);
    lab.step(held, |step| *step == Step::Held);

    hub.silence();
    let _successor = lab.start_hub(1, hub.records());
    lab.swarm.release(held);
    assert_eq!(lab.outcome(held), Outcome::Settled);
    assert_eq!(lab.balances().iter().sum::<u64>(), 2 * HALF_MSAT - 31 * 1_500);
    let audit = lab.swarm.audit().unwrap();
    assert!(audit.signatures_checked > 4 * 31);
    assert_eq!(
        [audit.conflicting_signatures, audit.invalid_signatures, audit.revoked_broadcasts],
        [[], [], []]
    );
}

#[test]
fn a_peer_raises_the_fee_rate_and_closes_in_both_ways() {
    let (lab, _hub) = Lab::start(plain(2));
    lab.swarm.set_feerate(PeerIndex(0), 1_000);
    lab.until(|channels| channels[0].feerate_per_kw == Some(1_000));
    lab.swarm.close(ChannelIndex(0)).unwrap();
    // At this rate the commitment needs its anchor.
    lab.swarm.set_presence(PeerIndex(1), Presence::Offline);
    lab.swarm.set_feerate(PeerIndex(1), 5_000);
    lab.swarm.force_close(ChannelIndex(1)).unwrap();
    let funding = lab.swarm.channel(ChannelIndex(1)).unwrap().funding;
    lab.until(|_| lab.chain.spender(funding).unwrap().is_some_and(|found| found.height.is_some()));
    lab.chain.mine(CONTEST_DELAY.into()).unwrap();

    let channels =
        lab.until(|channels| channels.iter().all(|channel| channel.recovered_sat > 4_990_000));
    let kinds: Vec<_> =
        channels.iter().map(|channel| channel.closure.as_ref().unwrap().kind).collect();
    assert_eq!(kinds, [ClosureKind::Cooperative, ClosureKind::Scripted]);
    let commitment = lab.chain.spender(funding).unwrap().unwrap().tx.compute_txid();
    let broadcasts = lab.chain.broadcasts().unwrap();
    assert!(broadcasts.iter().any(
        |sent| sent.rejection.is_none() && sent.tx.input[0].previous_output.txid == commitment
    ));
}
