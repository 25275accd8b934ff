//! Peers that broadcast revoked commitments.

use bitcoin::{FeeRate, OutPoint, Transaction};
use picket_peers::{Answer, ChannelIndex, Cheat, Event, Message, Outcome, PeerIndex, Verdict};
use picket_simchain::Fees;

use crate::books::ANCHOR;
use crate::stage::{Stage, output, with_fee, with_peers};

fn cheat(
    stage: &Stage,
    channel: usize,
    states_back: u64,
    with_htlcs: bool,
    second_stage: bool,
) -> Transaction {
    let channel = ChannelIndex(channel);
    let report =
        stage.swarm.cheat(Cheat { channel, states_back, with_htlcs, second_stage }).unwrap();
    stage.chain.transaction(report.txid).unwrap().unwrap().tx
}

/// A cheat forfeits all that the commitment pays out but the anchors.
fn forfeit(revoked: &Transaction) -> impl Iterator<Item = (OutPoint, u64)> {
    let txid = revoked.compute_txid();
    let outputs = (0..)
        .zip(&revoked.output)
        .map(move |(vout, output)| (OutPoint::new(txid, vout), output.value.to_sat()));
    outputs.filter(|(_, sat)| *sat != ANCHOR)
}

fn await_penalties(stage: &Stage, revoked: &Transaction) {
    forfeit(revoked).for_each(|(outpoint, _)| drop(stage.await_spend(outpoint)));
}

fn due(channel: usize, revoked: &Transaction) -> (usize, u64) {
    (channel, forfeit(revoked).map(|(_, sat)| sat).sum())
}

fn assert_punished(stage: &Stage, channel: usize) {
    let punished = Event::CheatPunished(ChannelIndex(channel));
    stage.wait_for("the penalty", |seen| (seen.event == punished).then_some(()));
    assert!(stage.swarm.channels()[channel].cheat.as_ref().unwrap().is_punished());
}

#[test]
fn the_oldest_and_the_newest_revoked_states_are_punished_with_their_htlcs() {
    with_peers(5, |stage| {
        for _ in 0..10 {
            (1..5).for_each(|channel| stage.pay(0, channel, 10_000));
        }
        let pending = stage.hold_for(0, 4, 70_000, 500, Answer::Fail);
        stage.pay(4, 0, 20_000);
        (1..5).for_each(|channel| stage.wait_for_rest(channel, usize::from(channel == 4)));
        stage.take_over();
        let revoked = [
            cheat(stage, 1, 1_000, false, false),
            cheat(stage, 2, 1_000, true, false),
            cheat(stage, 3, 1, true, false),
            cheat(stage, 4, 1, true, false),
        ];
        stage.confirm([1, 2, 3, 4].map(|channel| stage.funding(channel)));
        revoked.iter().for_each(|tx| await_penalties(stage, tx));
        stage.take_over();
        stage.mine(6);
        (1..5).for_each(|channel| assert_punished(stage, channel));
        stage.assert_failed_by_node(pending);
        stage.audit(&[1, 2, 3, 4].map(|channel| due(channel, &revoked[channel - 1])));
        assert!(stage.is_open(0));
    });
}

#[test]
fn a_cheat_and_forced_closes_are_shown_by_kind_also_by_a_successor() {
    with_peers(4, |stage| {
        (1..4).for_each(|channel| stage.pay(0, channel, 10_000));
        (1..4).for_each(|channel| stage.wait_for_rest(channel, 0));
        let shows = |counts: [f64; 3]| {
            let names = ["cheats", "closes_forced_by_us", "closes_forced_by_peers"];
            let is_so = || names.map(|name| stage.metric(name)) == counts.map(Some);
            stage.eventually(&format!("{counts:?}"), || is_so().then_some(()));
        };
        shows([0.0; 3]);
        cheat(stage, 1, 1, false, false);
        // Or its own commitment would race ours.
        stage.set_presence(2, picket_peers::Presence::Offline);
        stage.force_close(2);
        stage.peer_closes(3);
        (1..4).for_each(|channel| drop(stage.await_spend(stage.funding(channel))));
        stage.mine(1);
        stage.take_over();
        shows([1.0; 3]);
        let status = stage.testbed.command(stage.testbed.active(), &["status"]).output().unwrap();
        assert!(String::from_utf8(status.stderr).unwrap().contains("closed by a cheat"));
        let rows = stage.rows("channels --pending");
        let of = |channel| {
            rows.iter()
                .find(|it| it["channel_point"] == stage.funding(channel).to_string())
                .unwrap()
        };
        let kinds = [1, 2, 3].map(|channel| &of(channel)["kind"]);
        assert_eq!(kinds, ["breach_close", "local_force_close", "remote_force_close"]);
        assert!(of(2)["matures"].as_u64() > Some(u64::from(stage.height()) + 100));
        let reasons = [
            "the peer broadcast a revoked commitment",
            "the operator closed the channel",
            "the peer broadcast its commitment",
        ];
        assert_eq!([1, 2, 3].map(|channel| &of(channel)["reason"]), reasons);
        let (id, funding) = (&of(2)["channel"], stage.funding(2));
        stage.wait_for_log(&format!(r#""channel":{id},"funding":"{funding}""#));
        stage.rows(&format!("close {} --force", id.as_str().unwrap()));
        stage.mine(6);
        shows([1.0, 0.0, 0.0]);
    });
}

/// What a workload's cheater does when its last revocation was lost with the active.
#[test]
fn the_newest_state_that_the_store_shows_revoked_is_punished() {
    with_peers(2, |stage| {
        let channel = ChannelIndex(1);
        let id = stage.swarm.channel(channel).unwrap().channel_id;
        let by_peer = || stage.swarm.channels()[1].revoked_states;
        let by_store = || stage.testbed.committed_revocations()[&id];
        stage.pay(0, 1, 10_000);
        stage.wait_for_rest(1, 0);
        let revoked = by_peer();
        assert_eq!(by_store(), revoked);

        let lose_revocations = |_, message: &mut Message| match message {
            Message::RevokeAndACK(_) => Verdict::Withhold,
            _ => Verdict::Pass,
        };
        stage.swarm.set_script(PeerIndex(1), Some(Box::new(lose_revocations)));
        stage.send(stage.payment(0, 1, 10_000));
        stage.eventually("the peer to revoke", || (by_peer() > revoked).then_some(()));
        let cheat = Cheat { channel, states_back: 1, with_htlcs: false, second_stage: false };
        let report = stage.swarm.cheat_among(by_store(), cheat).unwrap();
        assert_eq!(report.commitment, revoked - 1);
        stage.confirm([stage.funding(1)]);
        await_penalties(stage, &stage.chain.transaction(report.txid).unwrap().unwrap().tx);
        stage.mine(1);
        assert_punished(stage, 1);
    });
}

#[test]
fn a_cheats_second_stage_transactions_are_punished_and_their_preimages_used() {
    with_peers(3, |stage| {
        let pending = stage.hold_for(0, 1, 70_000, 500, Answer::Settle);
        let own = stage.hold_for(1, 2, 30_000, 500, Answer::Settle);
        stage.swarm.release(own.id);
        assert_eq!(stage.outcome(own.id), Outcome::Settled);
        stage.wait_for_rest(1, 1);

        let revoked = cheat(stage, 1, 1, true, true);
        stage.take_over();
        let success = stage.await_spend(output(&revoked, 70_000));
        await_penalties(stage, &revoked);
        stage.confirm([
            OutPoint::new(success.compute_txid(), 0),
            output(&revoked, with_fee(30_000)),
        ]);
        assert_punished(stage, 1);
        assert_eq!(stage.swarm.channels()[1].cheat.as_ref().unwrap().second_stage_confirmed, 1);
        assert_eq!(stage.outcome(pending.id), Outcome::Settled);
        stage.audit(&[due(1, &revoked)]);
    });
}

#[test]
fn a_penalty_that_a_reorganisation_undoes_is_made_again() {
    with_peers(2, |stage| {
        stage.pay(0, 1, 10_000);
        stage.wait_for_rest(1, 0);
        let revoked = cheat(stage, 1, 1, true, false);
        stage.confirm([stage.funding(1)]);
        await_penalties(stage, &revoked);
        stage.mine(2);
        stage.take_over();
        // The other branch holds the cheat alone, and its miners want five times the estimate.
        let floor = FeeRate::from_sat_per_kwu(5 * 250);
        stage.chain.set_fees(Fees { block_floor: floor, ..Default::default() }).unwrap();
        stage.chain.reorg(3, vec![revoked.clone()]).unwrap();
        let htlc = forfeit(&revoked).min_by_key(|(_, sat)| *sat).unwrap().0;
        stage.eventually("a penalty that outbids the new floor", || {
            let found = stage.await_spend(htlc);
            let paid = stage.chain.transaction(found.compute_txid()).unwrap()?;
            let is_mined = paid.height.is_some();
            let offers = || {
                stage
                    .chain
                    .broadcasts()
                    .unwrap()
                    .iter()
                    .filter(|sent| sent.height == stage.height())
                    .count()
            };
            stage
                .eventually("an offer for this block", || (is_mined || offers() > 0).then_some(()));
            stage.mine(1);
            is_mined.then_some(())
        });
        stage.chain.set_fees(Default::default()).unwrap();
        stage.audit(&[due(1, &revoked)]);
        assert_punished(stage, 1);
    });
}
