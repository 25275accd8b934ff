//! Splices in and out with LDK, begun by either side, on a channel that either has funded.

use bitcoin::{Amount, Txid};
use lightning::ln::funding::{FundingTxInput, SpliceContribution};
use picket_channel::{Height, Msat, Notice, ShortChannelId, Side};

use super::wallet::{self, RATE};
use super::{SIGNATURES, START_BATCH};
use crate::network::{LINKS, Network, Setup, Status};
use crate::peer::{SIGNED, kind};

#[derive(Clone, Copy, Debug)]
struct Case {
    link: usize,
    by: Side,
    sat: i64,
}

fn cases() -> impl Iterator<Item = Case> {
    let kinds = [Side::Local, Side::Remote].map(|by| [(by, 2_000_000), (by, -1_500_000)]);
    LINKS.into_iter().flat_map(move |link| {
        kinds.into_iter().flatten().map(move |(by, sat)| Case { link, by, sat })
    })
}

impl Network {
    fn begin(&mut self, case: Case) {
        self.begin_with(case, None);
    }

    fn begin_with(&mut self, Case { link, by, sat }: Case, lock_time: Option<u32>) {
        if by == Side::Local {
            let order = wallet::order(sat, RATE, 1);
            return self.hub.with(link, |it, env, fx| it.splice(env, order, fx)).unwrap();
        }
        let value = Amount::from_sat(sat.unsigned_abs());
        let contribution = if sat > 0 {
            let inputs = vec![FundingTxInput::new_p2wpkh(wallet::coin(2).parent, 0).unwrap()];
            let change_script = Some(wallet::pay(value).script_pubkey);
            SpliceContribution::SpliceIn { value, inputs, change_script }
        } else {
            SpliceContribution::SpliceOut { outputs: vec![wallet::pay(value)] }
        };
        let (peer, id) = (&self.peers[link], self.channel(link).id().into());
        peer.manager.splice_channel(&id, &peer.hub, contribution, RATE.0, lock_time).unwrap();
        self.poll(link);
    }

    /// Both sides have the same valid transaction, and it pays the rate.
    fn assert_signed(&self, link: usize) -> Txid {
        let [splice] = self.channel(link).candidates() else { panic!("no single candidate") };
        let signed = splice.signed().unwrap();
        wallet::assert_valid(&signed, &splice.spent);
        assert!(self.peers[link].host.broadcasts.lock().unwrap().contains(&signed));
        assert!(splice.fee >= RATE.fee(signed.weight().to_wu()));
        splice.txid()
    }

    /// LDK sees the splice buried, and the hub is told so if `by_hub`.
    fn bury(&mut self, link: usize, by_hub: bool) {
        let splice = self.channel(link).candidates()[0].clone();
        let height = self.hub.settings.height.plus(1);
        self.peers[link].mine(&[(7, &splice.signed().unwrap())], height);
        self.hub.settings.height = height.plus(5);
        LINKS.into_iter().for_each(|link| self.peers[link].mine(&[], height.plus(5)));
        self.poll(link);
        if by_hub {
            self.tell_buried(link);
        }
    }

    fn tell_buried(&mut self, link: usize) {
        let outpoint = self.channel(link).candidates()[0].funding.outpoint;
        let height = Height(self.hub.settings.height.0 - 5);
        let scid = ShortChannelId::new(height, 7, outpoint.vout as u16);
        self.hub.with(link, |it, _, fx| it.splice_confirmed(Some((outpoint.txid, scid)), fx));
    }

    /// The splice is in force on both sides, and it has moved our balance by what was ordered.
    fn assert_spliced(&mut self, Case { link, by, sat }: Case, txid: Txid) {
        let (ours, theirs) = (self.channel(link), self.peers[link].channel().unwrap());
        assert!(!ours.is_splicing());
        assert_eq!(ours.funding().outpoint.txid, txid);
        assert_eq!(theirs.funding_txo.unwrap().into_bitcoin_outpoint(), ours.funding().outpoint);
        assert_eq!(theirs.channel_value_satoshis, ours.funding().capacity.to_sat());
        assert_eq!(theirs.short_channel_id, ours.scid().map(|it| it.0));
        let balance = &mut self.opening_balances[link].0;
        *balance = balance.strict_add_signed(if by == Side::Local { sat * 1000 } else { 0 });
        self.assert_settled();
    }

    fn pay_both_ways(&mut self) {
        LINKS.into_iter().for_each(|link| _ = self.pay(link, Msat(7_000_000)));
    }

    fn assert_all_paid(&self) {
        assert!(self.payments.values().all(|payment| payment.status == Status::Paid));
    }
}

#[test]
fn a_splice_carries_its_htlcs_and_payments_go_on_until_it_is_locked() {
    for case in cases() {
        let mut network = Network::new();
        let before = *network.channel(case.link).funding();
        network.pay_both_ways();
        network.deliver_all();
        network.begin(case);
        network.deliver_all();
        let txid = network.assert_signed(case.link);
        assert_eq!(network.channel(case.link).incoming().len(), 1);

        network.pay_both_ways();
        network.next_sent(case.link, START_BATCH);
        network.finish();
        network.bury(case.link, false);
        network.pay_both_ways();
        network.finish();
        assert_eq!(*network.channel(case.link).funding(), before, "one side's word is not enough");

        network.tell_buried(case.link);
        network.pay_both_ways();
        network.finish();
        network.assert_spliced(case, txid);
        network.assert_all_paid();
        let (channel, notices) = (network.channel(case.link), &network.hub.ends[case.link].notices);
        assert_eq!((channel.first_funding(), channel.replaced()[0].funding), (&before, before));
        assert_eq!(notices.iter().filter(|it| **it == Notice::Spliced).count(), 1);
    }
}

#[test]
fn a_channel_is_spliced_again_and_again_and_keeps_its_id() {
    for link in LINKS {
        let mut network = Network::new();
        let terms = network.channel(link).terms().clone();
        for case in cases().filter(|case| case.link == link) {
            network.begin(case);
            network.finish();
            let txid = network.assert_signed(link);
            network.bury(link, true);
            network.finish();
            network.hub.ends[link].checkpoint();
            network.take_over(true);
            network.deliver_all();
            network.pay_both_ways();
            network.finish();
            network.assert_spliced(case, txid);
        }
        network.assert_all_paid();
        let channel = network.channel(link);
        assert_eq!((channel.terms(), channel.spliced().to_sat()), (&terms, 500_000));
        assert_eq!(channel.replaced().len(), 4);
    }
}

/// A whole splice under crossing payments, with a `fault` after `cut` messages. Returns whether
/// that came before the end.
fn cut_short(case: Case, cut: usize, fault: fn(&mut Network)) -> bool {
    let (mut network, mut steps) = (Network::with(Setup::with_all_slots()), 0);
    let mut run = |network: &mut Network| {
        loop {
            if steps == cut {
                fault(network);
            }
            steps += 1;
            network.answer(true);
            if !network.step() && network.held.is_empty() {
                return;
            }
        }
    };
    network.pay(case.link, Msat(7_000_000));
    network.begin(case);
    run(&mut network);
    // LDK gives up a splice whose connection ends before it is built. We try again.
    if network.channel(case.link).candidates().is_empty() && case.by == Side::Remote {
        network.begin_with(case, Some(0));
        run(&mut network);
    }
    let txid = network.assert_signed(case.link);
    network.pay(1 - case.link, Msat(7_000_000));
    run(&mut network);
    network.pay(case.link, Msat(7_000_000));
    network.bury(case.link, true);
    run(&mut network);
    network.assert_spliced(case, txid);
    network.assert_all_paid();
    steps > cut
}

fn at_every_message(cases: impl Iterator<Item = Case>, fault: fn(&mut Network)) {
    for case in cases {
        let reaches = |&cut: &usize| {
            println!("{case:?}, cut {cut}");
            cut_short(case, cut, fault)
        };
        assert!((0..).take_while(reaches).count() > 80);
    }
}

#[test]
fn our_splice_survives_a_new_connection_and_a_reload_at_every_message() {
    at_every_message(cases().filter(|it| it.by == Side::Local), |it| it.take_over(true));
}

#[test]
fn ldks_splice_survives_a_new_connection_and_a_reload_at_every_message() {
    at_every_message(cases().filter(|it| it.by == Side::Remote), |it| it.take_over(true));
}

#[test]
fn a_successor_carries_a_splice_on_at_every_message_with_no_new_connection() {
    for case in cases() {
        let mut network = Network::new();
        let run = |network: &mut Network| {
            while network.step() || !network.held.is_empty() {
                network.hub.carry_on();
                network.hub.ends[case.link].checkpoint();
                network.hub.carry_on();
                network.answer(true);
            }
        };
        network.pay_both_ways();
        network.begin(case);
        run(&mut network);
        let txid = network.assert_signed(case.link);
        network.pay_both_ways();
        run(&mut network);
        network.pay_both_ways();
        network.bury(case.link, true);
        run(&mut network);
        network.assert_spliced(case, txid);
        network.assert_all_paid();
    }
}

#[test]
fn our_signature_waits_for_the_peers_on_the_new_commitment() {
    for case in cases() {
        let mut network = Network::new();
        network.begin(case);
        let signed = network.intercept(case.link, SIGNED);
        while network.deliver_to_peer(case.link) {}
        network.hub.work(case.link);
        let end = &network.hub.ends[case.link];
        assert!(end.outbox.is_empty() && !end.channel.candidates()[0].may_confirm());

        network.inboxes[case.link].push_front(signed);
        network.step_until(|it| it.channel(case.link).candidates()[0].may_confirm());
        assert!(network.hub.ends[case.link].outbox.iter().any(|it| kind(it) == SIGNATURES));
    }
}

#[test]
fn a_channel_that_is_closed_with_a_splice_pending_has_a_commitment_on_each_funding() {
    for case in cases() {
        let mut network = Network::new();
        network.begin(case);
        network.deliver_all();
        let txid = network.assert_signed(case.link);
        network.pay_both_ways();
        network.deliver_all();
        network.hub.with(case.link, |channel, _, effects| channel.force_close(effects));
        network.hub.take_over(true);

        let (old, keys) = (network.channel(case.link), &network.hub.settings.keys);
        let new = old.as_spliced(txid).unwrap();
        for channel in [old, &new] {
            let ours = channel.local_commitment(keys).unwrap();
            wallet::assert_valid(&ours.signed, &[channel.funding().output()]);
            assert_eq!(
                (old.funding_of(&ours.signed), ours.htlc_signatures.len()),
                (channel.funding(), 2)
            );
        }
        let gain = if case.by == Side::Local { case.sat * 1000 } else { 0 };
        assert_eq!(new.worth().0, old.worth().0.strict_add_signed(gain));

        // LDK's own commitment, once the splice has confirmed, is the one that we expect.
        network.bury(case.link, false);
        let peer = &network.peers[case.link];
        peer.manager.force_close_all_channels_broadcasting_latest_txn("test".into());
        let expected = new.remote_commitments(&network.hub.settings.keys)[0].txid;
        assert_eq!(peer.commitment_to_bump(), Some(expected));
    }
}
