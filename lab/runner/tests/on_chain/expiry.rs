//! HTLCs whose peers stop answering, and a chain source that does.

use std::io::Write;

use picket_config::Config;
use picket_lab::Scenario;
use picket_peers::{Answer, Outcome, Presence, Step};
use picket_simchain::{Sender, Service};

use crate::stage::{DELTA, SHARE, output, with_fee, with_peers};

/// CLN #4649, lnd #7683: a downstream close left the upstream HTLC open, and a second channel closed.
#[test]
fn a_silent_receiver_costs_its_own_channel_and_not_the_payers() {
    with_peers(3, |stage| {
        let payment = stage.hold_for(0, 1, 50_000, 60, Answer::Fail);
        stage.set_presence(1, Presence::Offline);
        stage.mine_to(payment.expiry + 1);
        stage.take_over();
        stage.pay(0, 2, 10_000);
        assert!(stage.is_open(1), "the peer has one more block");
        stage.mine(1);
        let [commitment] = stage.confirm([stage.funding(1)]);
        stage.confirm([output(&commitment, 50_000)]);
        stage.mine(5);
        stage.take_over();
        stage.assert_failed_by_node(payment);
        assert_eq!(stage.height(), payment.expiry + 9);
        stage.audit(&[(1, SHARE)]);
        stage.pay(0, 2, 10_000);
    });
}

#[test]
fn a_close_that_miners_ignore_does_not_cost_the_payers_channel() {
    with_peers(3, |stage| {
        let payment = stage.hold_for(0, 1, 50_000, 60, Answer::Fail);
        stage.set_presence(1, Presence::Offline);
        let ignore_to = |height| {
            (stage.height()..height).for_each(|_| stage.chain.mine_with(Vec::new()).unwrap());
        };
        ignore_to(payment.expiry + DELTA - 3);
        stage.take_over();
        stage.assert_failed_by_node(payment);
        stage.wait_for_rest(0, 0);
        ignore_to(payment.expiry + DELTA + 10);
        stage.pay(0, 2, 10_000);
        assert!(stage.is_open(0));
    });
}

#[test]
fn a_silent_payer_is_made_to_pay_on_chain_before_its_htlc_expires() {
    with_peers(2, |stage| {
        let payment = stage.hold_for(0, 1, 50_000, 60, Answer::Settle);
        stage.set_presence(0, Presence::Offline);
        stage.swarm.release(payment.id);
        stage.wait_for_rest(1, 0);
        stage.take_over();
        stage.mine_to(payment.expiry + DELTA - 16);
        let [commitment] = stage.confirm([stage.funding(0)]);
        stage.confirm([output(&commitment, with_fee(50_000))]);
        assert_eq!(stage.outcome(payment.id), Outcome::Settled);
        stage.audit(&[(0, SHARE + with_fee(50_000))]);
        assert!(stage.is_open(1));
    });
}

/// lnd #7701: an incoming HTLC was failed while its outgoing one was live.
#[test]
fn a_receiver_that_claims_after_the_expiry_still_gets_the_payer_charged() {
    with_peers(3, |stage| {
        // Or the node might read the preimage from the mempool, before the block shows it.
        stage.chain.set_service(0, Service::HidesSpenders).unwrap();
        let payment = stage.hold_for(0, 1, 50_000, 60, Answer::Settle);
        stage.set_presence(1, Presence::Offline);
        stage.swarm.release(payment.id);
        stage.wait_for_step(payment.id, Step::Answered { settled: true });
        stage.peer_closes(1);
        let [commitment] = stage.confirm([stage.funding(1)]);
        let htlc = output(&commitment, 50_000);
        let claim = stage.await_spend(htlc);
        let coin = stage.chain.transaction(claim.input[1].previous_output.txid).unwrap().unwrap();

        // Miners ignore both sides until well past the expiry, and then take the peer's claim.
        (stage.height()..payment.expiry + 10)
            .for_each(|_| stage.chain.mine_with(Vec::new()).unwrap());
        stage.take_over();
        stage.eventually("the node's timeout", || {
            let mut sent = stage.chain.broadcasts().unwrap().into_iter();
            sent.find(|sent| sent.from != Sender::Lab && sent.tx.input[0].previous_output == htlc)
        });
        stage.pay(0, 2, 10_000);
        assert!(!stage.has_ended(payment.id));
        let coin = coin.height.is_none().then_some(coin.tx);
        stage.chain.mine_with(coin.into_iter().chain([claim]).collect()).unwrap();
        stage.take_over();
        assert_eq!(stage.outcome(payment.id), Outcome::Settled);
        stage.audit(&[(1, SHARE - 50_000)]);
        assert!(stage.is_open(0));
    });
}

#[test]
fn forwards_wait_while_the_chain_source_lags() {
    with_peers(2, |stage| {
        stage.pay(0, 1, 10_000);
        stage.chain.set_service(0, Service::StuckAt(stage.height())).unwrap();
        stage.mine(20);
        stage.wait_for_log("new forwards stop");
        let payment = stage.send(stage.payment(0, 1, 10_000));
        stage.wait_for_step(payment, Step::LockedIn);
        stage.take_over();
        stage.eventually("both peers", || {
            stage.swarm.channels().iter().all(|channel| channel.live).then_some(())
        });
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert_eq!(stage.swarm.channels()[1].pending_htlcs, 0);
        assert!(!stage.has_ended(payment));
        stage.chain.set_service(0, Service::Normal).unwrap();
        assert_eq!(stage.outcome(payment), Outcome::Settled);
        stage.assert_safe();
    });
}

#[test]
fn an_active_whose_bitcoind_refuses_it_hands_over() {
    with_peers(2, |stage| {
        let (host, epoch) = (stage.testbed.active(), stage.testbed.epoch().epoch);
        let config = Config::load(&stage.testbed.config_path(host)).unwrap();
        let path = config.chain[0].credentials_file.as_ref().unwrap();
        let mut wrong = tempfile::NamedTempFile::new_in(path.parent().unwrap()).unwrap();
        wrong.write_all(b"wrong:wrong").unwrap();
        wrong.persist(path).unwrap();
        stage.wait_for_log("refused the credentials");
        stage.testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
        assert_ne!(stage.testbed.active(), host);
        stage.pay(0, 1, 10_000);
    });
}
