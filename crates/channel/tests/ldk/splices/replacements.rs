//! Several candidates at once: higher fees, any of them confirming, and what each must bear.

use lightning::ln::msgs::FundingLocked;
use picket_channel::{Feerate, Message, Msat, Refusal, Side, Violation, decode, encode};

use super::pair::{Pair, SHARE, SIDES};
use super::{INIT_RBF, SIGNATURES, START_BATCH};
use crate::peer::{REESTABLISH, SIGNED};

#[test]
fn either_side_raises_the_fee_and_any_version_may_confirm() {
    for (first, winner) in SIDES.into_iter().flat_map(|side| (0..3).map(move |it| (side, it))) {
        let mut pair = Pair::new();
        pair.offer(0, Msat(9_000_000)).unwrap();
        let versions =
            [(first, 1_000_000, 1_000), (first, -700_000, 2_000), (1 - first, 300_000, 3_000)]
                .map(|(side, sat, feerate)| pair.splice(side, sat, feerate));
        pair.assert_works();
        pair.assert_safe();
        SIDES.into_iter().for_each(|side| pair.confirm(side, versions[winner]));
        pair.assert_works();

        // The third version repeats the second's part of the side that did not ask for it.
        let mut expected = [SHARE - 9_000, SHARE + 9_000];
        expected[first] += [1_000_000, -700_000, -700_000][winner];
        expected[1 - first] += [0, 0, 300_000][winner];
        assert_eq!(pair.balances(), expected);
        assert_eq!(pair.channel(0).funding().outpoint.txid, versions[winner]);
        assert!(SIDES.iter().all(|&side| !pair.channel(side).is_splicing()));
    }
}

#[test]
fn a_replacement_must_pay_more_and_there_are_only_so_many() {
    let mut pair = Pair::new();
    pair.splice(0, 100_000, 1_000);
    assert_eq!(
        pair.order(0, 100_000, 1_040).unwrap_err().0,
        "the fee rate must be at least 1041 sat/kw"
    );
    // Without its coin, the transaction is so much smaller that a higher rate is a lower fee.
    pair.order(0, -100_000, 1_041).unwrap();
    pair.run();
    assert!(pair.failures(0)[0].contains("a replacement must pay at least"));
    (2..=8).for_each(|version| _ = pair.splice(0, 100_000, version * 1_000));
    pair.order(0, 100_000, 9_000).unwrap();
    pair.run();
    assert_eq!(pair.failures(0)[1], "the peer refused: the splice has 8 versions already");
    pair.assert_works();
}

#[test]
fn sides_on_different_forks_wait_until_they_name_the_same_version() {
    let mut pair = Pair::new();
    let versions = [1_000, 2_000].map(|feerate| pair.splice(0, 100_000, feerate));
    SIDES.into_iter().for_each(|side| pair.confirm(side, versions[side]));
    pair.assert_works();
    pair.reconnect();
    pair.assert_works();
    assert_eq!(pair.channel(0).candidates().len(), 2);
    pair.confirm(1, versions[0]);
    pair.assert_works();
    assert_eq!(SIDES.map(|side| pair.channel(side).funding().outpoint.txid), [versions[0]; 2]);
}

#[test]
fn a_confirmation_that_is_undone_before_the_peer_hears_of_it_is_never_told() {
    let mut pair = Pair::new();
    let txid = pair.splice(0, 100_000, 1_000);
    pair.hubs[0].take_over(false);
    pair.confirm(0, txid);
    pair.with(0, |channel, _, effects| channel.splice_confirmed(None, effects));
    pair.confirm(1, txid);
    pair.reconnect();
    pair.assert_works();
    assert_eq!(SIDES.map(|side| pair.channel(side).candidates().len()), [1; 2]);
}

#[test]
fn a_version_that_confirms_at_any_message_of_the_next_one_takes_force() {
    for (cut, first) in (0..24).flat_map(|cut| SIDES.map(|side| (cut, side))) {
        let mut pair = Pair::new();
        let txid = pair.splice(0, 100_000, 1_000);
        pair.order(0, 200_000, 2_000).unwrap();
        (0..cut).for_each(|_| _ = pair.step());
        pair.confirm(first, txid);
        (0..cut % 3).for_each(|_| _ = pair.step());
        pair.confirm(1 - first, txid);
        pair.assert_works();
        assert_eq!(pair.balances(), [SHARE + 100_000, SHARE]);
        assert!(SIDES.iter().all(|&side| !pair.channel(side).is_splicing()));
    }
}

#[test]
fn an_order_to_replace_is_not_carried_out_on_top_of_what_it_was_to_replace() {
    let mut pair = Pair::new();
    let txid = pair.splice(0, -100_000, 1_000);
    pair.order(0, -100_000, 2_000).unwrap();
    pair.intercept(0, INIT_RBF);
    SIDES.into_iter().for_each(|side| pair.confirm(side, txid));
    pair.reconnect();
    pair.assert_works();
    assert_eq!(
        (pair.failures(0), pair.balances()),
        (vec!["another splice came first"], [SHARE - 100_000, SHARE])
    );
    assert!(pair.channel(0).candidates().is_empty());
}

#[test]
fn a_splice_that_confirms_needs_no_signatures_from_the_peer() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, 1_000).unwrap();
    pair.intercept(0, SIGNATURES);
    assert!(pair.channel(1).is_pausing());
    pair.confirm(1, pair.channel(1).candidates()[0].txid());
    pair.assert_works();
}

#[test]
fn an_htlc_must_fit_every_funding() {
    for (side, sat) in SIDES.into_iter().flat_map(|side| [(side, -4_000_000), (side, 4_000_000)]) {
        let mut pair = Pair::new();
        let txid = pair.splice(side, sat, 1_000);
        let amount = Msat(if sat < 0 { 1_000_000_000 } else { 6_000_000_000 });
        assert_eq!(pair.offer(side, amount), Err(Refusal::Balance));
        SIDES.into_iter().for_each(|side| pair.confirm(side, txid));
        pair.run();
        assert_eq!(pair.offer(side, amount).is_ok(), sat > 0);
        let capacity = pair.channel(side).funding().capacity;
        assert_eq!(pair.channel(side).reserve(Side::Local), capacity / 100);
        pair.assert_works();
    }
}

#[test]
fn a_peer_cannot_spend_what_it_has_spliced_out() {
    let mut pair = Pair::new();
    let unspliced = pair.channel(0).clone();
    pair.splice(0, -4_000_000, 1_000);
    pair.end(0).channel = unspliced;
    pair.offer(0, Msat(2_000_000_000)).unwrap();
    let signed = pair.intercept(0, SIGNED);
    let refusal = pair.give(1, &signed).unwrap_err();
    assert!(matches!(refusal, Violation::Fail(it) if it.contains("cannot afford")));
}

#[test]
fn the_fee_rate_rises_only_as_far_as_every_funding_can_pay() {
    let mut pair = Pair::new();
    pair.splice(0, -4_935_000, 1_000);
    let settings = &mut pair.hubs[0].settings;
    (settings.feerate, settings.least_feerate) = (Feerate(20_000), Feerate(20_000));
    pair.run();
    let feerate = pair.channel(1).balances().feerate.0;
    assert!((501..20_000).contains(&feerate), "{feerate}");
    pair.assert_safe();
}

#[test]
fn nothing_is_revoked_without_a_valid_signature_for_each_funding() {
    type Damage = fn(&mut Vec<Vec<u8>>);
    let damages: [Damage; 5] = [
        |batch| *batch = vec![batch[1].clone()],
        |batch| batch[2] = batch[1].clone(),
        |batch| batch[1] = batch[2].clone(),
        |batch| batch[2][40] ^= 1,
        |batch| batch[2][110] ^= 1,
    ];
    for damage in damages {
        let mut pair = Pair::new();
        pair.splice(0, 100_000, 1_000);
        pair.offer(0, Msat(9_000_000)).unwrap();
        let mut batch = vec![pair.intercept(0, START_BATCH)];
        batch.extend(pair.end(0).outbox.drain(..));
        damage(&mut batch);
        let outcome = batch.iter().try_for_each(|message| pair.give(1, message));
        assert!(matches!(outcome, Err(Violation::Fail(_))), "{outcome:?}");
        assert!(pair.end(1).outbox.is_empty() && pair.channel(1).local_number().0 == 0);
    }
}

#[test]
fn a_peer_that_names_a_splice_that_we_lack_stops_the_channel() {
    let mut pair = Pair::new();
    pair.splice(0, 100_000, 1_000);
    pair.reconnect();
    let Ok(Message::Reestablish(mut theirs)) = decode(&pair.intercept(0, REESTABLISH)) else {
        panic!()
    };
    let txid = super::wallet::coin(9).outpoint().txid;
    theirs.my_current_funding_locked = Some(FundingLocked { txid, retransmit_flags: 0 });
    assert!(matches!(pair.give(1, &encode(&*theirs)), Err(Violation::ClaimedBehind(_))));
}

#[test]
fn a_state_that_has_lost_a_pending_splice_revokes_nothing() {
    let mut pair = Pair::new();
    let old = pair.channel(1).clone();
    pair.splice(0, 100_000, 1_000);
    pair.end(1).channel = old;
    pair.offer(0, Msat(9_000_000)).unwrap();
    let sent = Vec::from_iter(pair.end(0).outbox.drain(..));
    let outcome = sent.iter().try_for_each(|message| pair.give(1, message));
    assert!(matches!(outcome, Err(Violation::ClaimedBehind(_))), "{outcome:?}");
}

#[test]
fn the_side_that_signs_first_waits_for_its_commitment_also_when_its_wallet_is_quicker() {
    let mut pair = Pair::new();
    pair.splice(1, 100_000, 1_000);
    pair.order(0, 100_000, 2_000).unwrap();
    let signed = pair.intercept(0, SIGNED);
    pair.run();
    assert!(pair.channel(1).awaits_witnesses().is_none());
    assert!(!pair.channel(1).candidates()[1].may_confirm());
    pair.give(1, &signed).unwrap();
    assert!(pair.channel(1).candidates()[1].may_confirm());
}
