//! After a start that no host's memory survived, our commitment waits for someone to vouch.

use picket_peers::{Answer, Direction, Message, Outcome, PeerIndex, Presence, Verdict};
use picket_simchain::Sender;
use picket_testbed::{Action, Fault, Host, Target};

use crate::stage::{DELTA, SHARE, output, with_fee, with_peers};

#[test]
fn an_expired_htlc_closes_a_channel_only_once_its_peer_or_the_operator_has_vouched() {
    with_peers(4, |stage| {
        let payments = [1, 2].map(|to| stage.hold_for(0, to, 50_000, 60, Answer::Fail));
        [1, 2].into_iter().for_each(|peer| stage.set_presence(peer, Presence::Offline));
        let epoch = stage.testbed.epoch().epoch;
        let kill = |host| Fault::new(Target::Host(host), Action::Kill, 1.0);
        stage.testbed.inject(&Host::ALL.map(kill));
        stage.testbed.wait_for_epoch_after(epoch, picket_lab::Scenario::PATIENCE).unwrap();
        stage.pay(0, 3, 10_000);

        // A standby that has watched since the cold start knows no better.
        stage.take_over();
        stage.mine_to(payments[1].expiry + 5);
        stage.wait_for_log("this channel's state may be old");
        stage.pay(0, 3, 10_000);
        let funding = stage.funding(2).to_string();
        assert!(stage.try_picket(&["close", "--force", &funding]).unwrap_err().contains("vouch"));
        assert!(stage.chain.broadcasts().unwrap().iter().all(|sent| sent.from == Sender::Lab));

        // This peer agrees about the state, and then does not remove the HTLC.
        let only_reestablish = |direction, message: &mut Message| match (direction, message) {
            (Direction::ToNode, Message::UpdateFailHTLC(_)) | (_, Message::ErrorMessage(_)) => {
                Verdict::Withhold
            }
            _ => Verdict::Pass,
        };
        stage.swarm.set_script(PeerIndex(1), Some(Box::new(only_reestablish)));
        stage.set_presence(1, Presence::Online);
        stage.await_spend(stage.funding(1));
        stage.set_presence(1, Presence::Offline);
        assert!(stage.is_open(2));
        stage.picket(&["vouch", &funding]);

        let commitments = stage.confirm([1, 2].map(|channel| stage.funding(channel)));
        // The wallet may have one coin for the two timeouts, which then take a block each.
        let mut htlcs = commitments.map(|commitment| output(&commitment, 50_000)).to_vec();
        while !htlcs.is_empty() {
            let is_spent = |htlc: &_| stage.spender(*htlc).is_some();
            let next = stage.eventually("a timeout", || htlcs.iter().position(is_spent));
            stage.confirm([htlcs.remove(next)]);
        }
        stage.mine(5);
        payments.into_iter().for_each(|payment| stage.assert_failed_by_node(payment));
        stage.audit(&[(1, SHARE), (2, SHARE)]);
    });
}

#[test]
fn a_planned_stop_of_all_hosts_keeps_the_htlc_of_an_absent_payer() {
    with_peers(2, |stage| {
        let payment = stage.hold_for(0, 1, 50_000, 60, Answer::Settle);
        stage.set_presence(0, Presence::Offline);
        stage.swarm.release(payment.id);
        stage.wait_for_rest(1, 0);

        assert!(stage.with_receipt("stop"));
        let kill = |host| Fault::new(Target::Host(host), Action::Kill, 1.0);
        stage.testbed.inject(&Host::ALL.map(kill));
        let deadline = payment.expiry + DELTA - 16;
        stage.eventually("a status that names the deadline", || {
            let said = stage.testbed.command(Host::ALL[0], &["status"]).output().unwrap().stderr;
            let said = String::from_utf8(said).unwrap();
            said.contains(&format!("deadline is block {deadline},")).then_some(())
        });
        assert!(stage.with_receipt("start"));
        assert!(!stage.testbed.config_path(Host::ALL[0]).with_file_name("receipt").exists());

        stage.mine_to(deadline);
        let [commitment] = stage.confirm([stage.funding(0)]);
        stage.confirm([output(&commitment, with_fee(50_000))]);
        assert_eq!(stage.outcome(payment.id), Outcome::Settled);
        stage.audit(&[(0, SHARE + with_fee(50_000))]);
    });
}
