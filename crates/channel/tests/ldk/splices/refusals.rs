//! A bad contribution ends its splice, and the channel goes on.

use bitcoin::{Amount, ScriptBuf, Witness};
use lightning::ln::msgs::{SpliceInit, TxAddInput, TxAddOutput, TxSignatures, UpdateAddHTLC};
use lightning::ln::wire::Type;
use lightning::util::ser::LengthReadable;
use picket_channel::{
    Coin, Effects, Feerate, Message, Msat, Refusal, SpliceOrder, Violation, encode, read,
};
use picket_format::Level;

use super::pair::{Pair, SHARE, SIDES};
use super::wallet::{self, RATE};
use super::{ADD_INPUT, ADD_OUTPUT, COMPLETE, INIT, LOCKED, SIGNATURES};
use crate::peer::SIGNED;

/// Side 0 splices in, and side 1 gets its message of type `kind` changed, after `skipped` others.
#[track_caller]
fn assert_aborts(kind: u16, skipped: usize, change: impl FnOnce(Vec<u8>) -> Vec<u8>, reason: &str) {
    let mut pair = Pair::new();
    pair.offer(1, Msat(9_000_000)).unwrap();
    pair.order(0, 100_000, RATE.0).unwrap();
    for _ in 0..skipped {
        let message = pair.intercept(0, kind);
        pair.give(1, &message).unwrap();
    }
    let message = change(pair.intercept(0, kind));
    pair.give(1, &message).unwrap();
    pair.assert_works();
    assert!(!pair.channel(0).is_splicing() && !pair.channel(1).is_splicing());
    assert!(pair.failures(0)[0].contains(reason), "{:?}", pair.failures(0));
    assert_eq!(pair.balances(), [SHARE + 9_000, SHARE - 9_000]);
}

fn edit<T: LengthReadable + Type>(change: impl FnOnce(&mut T)) -> impl FnOnce(Vec<u8>) -> Vec<u8> {
    |bytes| {
        let mut message = read(&bytes[2..]).unwrap();
        change(&mut message);
        encode(&message)
    }
}

type Case<T> = (fn(&mut T), &'static str);

#[test]
fn an_impossible_request_is_aborted() {
    let cases: [Case<SpliceInit>; 7] = [
        (|it| it.funding_contribution_satoshis = i64::MAX, "the capacity must stay within"),
        (|it| it.funding_contribution_satoshis = i64::MIN, "the capacity must stay within"),
        (|it| it.funding_contribution_satoshis = -SHARE - 1, "the sender must keep"),
        (|it| it.funding_contribution_satoshis = -SHARE + 50_000, "the sender must keep"),
        (|it| it.funding_contribution_satoshis += 1, "the new funding must hold"),
        (|it| it.funding_feerate_per_kw = 252, "the fee rate must be at least"),
        (|it| it.locktime += 7, "the lock time has not come"),
    ];
    cases.into_iter().for_each(|(change, reason)| assert_aborts(INIT, 0, edit(change), reason));
    let raise = |it: &mut SpliceInit| it.funding_feerate_per_kw = 1_100;
    assert_aborts(INIT, 0, edit(raise), "the sender pays a fee of");
}

#[test]
fn a_bad_input_is_aborted() {
    let shared: [Case<TxAddInput>; 3] = [
        (|it| it.prevtx_out += 1, "is not the funding"),
        (|it| it.shared_input_txid = None, "either a coin or the funding"),
        (
            |it| (it.prevtx, it.shared_input_txid) = (Some(wallet::coin(5).parent), None),
            "the funding is not spent",
        ),
    ];
    shared
        .into_iter()
        .for_each(|(change, reason)| assert_aborts(ADD_INPUT, 0, edit(change), reason));
    let coin: [Case<TxAddInput>; 9] = [
        (|it| it.sequence = 2, "has a relative lock"),
        (|it| it.sequence = 1 << 22 | 1, "has a relative lock"),
        (|it| it.serial_id += 1, "wrong parity"),
        (|it| it.sequence = 0xffff_fffe, "does not allow a replacement"),
        (|it| it.prevtx_out = 1, "is no segwit output"),
        (
            |it| it.prevtx.as_mut().unwrap().output[0].script_pubkey = ScriptBuf::new(),
            "is no segwit output",
        ),
        (|it| it.prevtx.as_mut().unwrap().output[0].value = Amount::MAX, "more than all coins"),
        (
            |it| it.prevtx.as_mut().unwrap().output[0].value = Amount::ONE_SAT,
            "the sender pays a fee of -",
        ),
        (
            |it| {
                (it.prevtx, it.shared_input_txid) = (None, Some(bitcoin::hashes::Hash::all_zeros()))
            },
            "is added twice",
        ),
    ];
    coin.into_iter().for_each(|(change, reason)| assert_aborts(ADD_INPUT, 1, edit(change), reason));
    assert_aborts(ADD_INPUT, 1, |bytes| bytes[..60].to_vec(), "an input cannot be read");
}

#[test]
fn a_bad_output_is_aborted() {
    let cases: [Case<TxAddOutput>; 5] = [
        (|it| it.script = ScriptBuf::new_op_return([1]), "burns money"),
        (|it| it.sats = 293, "is dust"),
        (|it| it.sats = u64::MAX, "more than all coins"),
        (|it| it.sats += 200, "the sender pays a fee of"),
        (|it| it.script = vec![0x51; 60_000].into(), "is not standard"),
    ];
    cases
        .into_iter()
        .for_each(|(change, reason)| assert_aborts(ADD_OUTPUT, 0, edit(change), reason));
    let divert = |it: &mut TxAddOutput| it.script = wallet::pay(Amount::ZERO).script_pubkey;
    assert_aborts(ADD_OUTPUT, 1, edit(divert), "not exactly one new funding output");
    let early = |bytes: Vec<u8>| [&COMPLETE.to_be_bytes(), &bytes[2..34]].concat();
    assert_aborts(ADD_OUTPUT, 1, early, "not exactly one new funding output");
}

#[test]
fn a_bad_signature_on_the_new_commitment_is_aborted() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, RATE.0).unwrap();
    let mut signed = pair.intercept(0, SIGNED);
    signed[40] ^= 1;
    pair.give(1, &signed).unwrap();
    pair.assert_works();
    assert!(pair.failures(0)[0].contains("is invalid") && !pair.channel(1).is_splicing());
}

#[test]
fn bad_signatures_on_the_transaction_never_get_ours() {
    let cases: [Case<TxSignatures>; 6] = [
        (|it| it.witnesses[0] = Witness::from_slice(&[[1; 1]; 101]), "is not standard"),
        (
            |it| it.witnesses[0] = Witness::from_slice(&[[1; 80]; 100]),
            "larger than it has paid for",
        ),
        (|it| it.shared_input_signature = None, "the signature on the funding is invalid"),
        (|it| it.tx_hash = wallet::coin(5).outpoint().txid, "names another transaction"),
        (|it| it.witnesses.clear(), "there are 0 witnesses for 1 inputs"),
        (|it| it.witnesses[0] = Witness::from_slice(&[[0x82; 71], [2; 71]]), "does not cover"),
    ];
    for (change, reason) in cases {
        // The side that does not ask for the replacement repeats its coin, and signs first.
        let mut pair = Pair::new();
        pair.splice(1, 100_000, 1_000);
        pair.order(0, 100_000, 2_000).unwrap();
        let theirs = edit(change)(pair.intercept(1, SIGNATURES));
        pair.give(0, &theirs).unwrap();
        assert!(pair.failures(0)[0].contains(reason), "{:?}", pair.failures(0));
        assert_eq!((pair.channel(0).candidates().len(), pair.end(0).outbox.len()), (1, 1));
    }
}

#[test]
fn a_bad_signature_on_the_funding_after_ours_fails_the_channel() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, RATE.0).unwrap();
    let theirs = pair.intercept(0, SIGNATURES);
    let theirs = edit(|it: &mut TxSignatures| it.shared_input_signature = None)(theirs);
    assert!(matches!(pair.give(1, &theirs), Err(Violation::Fail(_))));
    pair.assert_safe();
}

#[test]
fn a_transaction_takes_only_so_many_parts_and_messages() {
    for removes in [false, true] {
        let mut pair = Pair::new();
        pair.order(0, 100_000, RATE.0).unwrap();
        let first = pair.intercept(0, ADD_OUTPUT);
        let taken = (0..).take_while(|serial| {
            let add = edit(|it: &mut TxAddOutput| it.serial_id = serial * 2)(first.clone());
            pair.give(1, &add).unwrap();
            if removes {
                pair.give(1, &[&69_u16.to_be_bytes(), &add[2..42]].concat()).unwrap();
            }
            pair.end(1).outbox.pop_back_if(|it| crate::peer::kind(it) == COMPLETE).is_some()
        });
        assert_eq!(taken.count(), if removes { 511 } else { 252 });
        pair.end(1).outbox.retain(|it| crate::peer::kind(it) != COMPLETE);
        pair.assert_works();
        assert!(!pair.channel(1).is_splicing());
    }
}

#[test]
fn the_operators_limit_on_capacity_holds_for_a_peers_splice() {
    let mut pair = Pair::new();
    pair.hubs[1].settings.limits.max_capacity_sat = 10_099_999;
    pair.order(0, 100_000, RATE.0).unwrap();
    pair.run();
    assert!(pair.failures(0)[0].contains("to 10099999 sat"));
    pair.splice(1, 100_000, RATE.0);
}

#[test]
fn an_order_that_cannot_be_carried_out_is_refused_at_once() {
    let cases: [Case<SpliceOrder>; 6] = [
        (|it| it.coins.push(it.coins[0].clone()), "is given twice"),
        (|it| it.coins[0].vout = 1, "is no P2WPKH or P2TR output"),
        (|it| it.coins[0].parent.output.resize(3_000, wallet::pay(Amount::ONE_SAT)), "too large"),
        (|it| it.outputs[0].value = Amount::from_sat(545), "is under 546 sat"),
        (|it| it.outputs[0].value = Amount::from_sat(9_950_000), "would not cover the reserve"),
        (|it| it.feerate.0 = 252, "the fee rate must be at least"),
    ];
    let mut pair = Pair::new();
    for (change, reason) in cases {
        let mut order = wallet::order(100_000, RATE, 0);
        change(&mut order);
        let refusal = pair.with(0, |channel, env, effects| channel.splice(env, order, effects));
        assert!(refusal.as_ref().unwrap_err().0.contains(reason), "{refusal:?}");
    }
    pair.offer(0, Msat(4_880_000_000)).unwrap();
    pair.finish();
    assert!(pair.order(1, 4_000_000, RATE.0).unwrap_err().0.contains("under the new reserve"));
    assert!(!pair.channel(0).is_splicing() && !pair.channel(1).is_splicing());
}

#[test]
fn nothing_of_a_splice_is_logged_below_level_4() {
    let mut pair = Pair::new();
    pair.hubs[1].settings.level = Level::THREE;
    assert_eq!(pair.order(1, 100_000, RATE.0).unwrap_err().0, "splicing needs format level 4");
    pair.order(0, 100_000, RATE.0).unwrap();
    let stfu = pair.intercept(0, super::STFU);
    assert!(matches!(pair.give(1, &stfu), Err(Violation::Warn(_))));
}

#[test]
fn a_wallet_that_cannot_sign_ends_the_splice_before_the_peer_has_signed() {
    for is_connected in [true, false] {
        let mut pair = Pair::new();
        pair.order(0, 100_000, RATE.0).unwrap();
        let init = pair.intercept(0, INIT);
        pair.give(1, &init).unwrap();
        while pair.deliver(1) || pair.deliver(0) {}
        assert!(!pair.channel(1).candidates()[0].may_confirm());
        if !is_connected {
            pair.hubs[0].take_over(false);
        }
        let txid = pair.channel(0).awaits_witnesses().unwrap().txid();
        pair.with(0, |channel, _, effects| channel.refuse_splice(txid, "spent", effects));
        if !is_connected {
            pair.reconnect();
        }
        pair.assert_works();
        assert_eq!((pair.failures(0), pair.channel(1).is_splicing()), (vec!["spent"], false));
    }
}

#[test]
fn a_transaction_is_not_built_again_with_our_coin_credited_to_the_peer() {
    let mut pair = Pair::new();
    let ours = wallet::order(100_000, RATE, 0);
    let attempt = |pair: &mut Pair, side: usize| {
        let order = ours.clone();
        pair.with(side, |channel, env, effects| channel.splice(env, order, effects)).unwrap();
        pair.run();
    };
    // The thief has seen our parts on a connection that it then ended, and adds them in our order.
    let mut rehearsal = Pair::new();
    attempt(&mut rehearsal, 0);
    let wanted = rehearsal.channel(0).candidates()[0].transaction.clone();
    let order = ours.clone();
    pair.with(1, |channel, env, effects| channel.splice(env, order, effects)).unwrap();
    for kind in [ADD_INPUT, ADD_INPUT, ADD_OUTPUT, ADD_OUTPUT] {
        let message = pair.intercept(1, kind);
        let message = match kind {
            ADD_INPUT => edit(|it: &mut TxAddInput| {
                let txid = it.shared_input_txid.unwrap_or(ours.coins[0].outpoint().txid);
                let place = wanted.input.iter().position(|it| it.previous_output.txid == txid);
                it.serial_id = place.unwrap() as u64 * 2;
            })(message),
            _ => edit(|it: &mut TxAddOutput| {
                let place = wanted.output.iter().position(|out| out.script_pubkey == it.script);
                it.serial_id = place.unwrap() as u64 * 2;
            })(message),
        };
        pair.give(0, &message).unwrap();
    }
    let last = pair.intercept(1, COMPLETE);
    pair.give(0, &last).unwrap();
    assert_eq!(pair.channel(0).candidates()[0].transaction, wanted);
    // With the victim's signature on that, it lets the transaction be aborted.
    pair.run();
    assert!(pair.channel(0).candidates().is_empty());

    attempt(&mut pair, 0);
    assert!(pair.failures(0)[0].contains("was built before, with other balances"));
    pair.assert_works();
    attempt(&mut pair, 0);
    assert!(pair.channel(0).candidates()[0].may_confirm(), "that commitment is revoked now");
}

#[test]
fn no_splice_begins_while_much_is_pending_either_way() {
    for payer in [0, 1] {
        let mut pair = Pair::new();
        pair.offer(payer, Msat(1_000_001_000)).unwrap();
        pair.run();
        let refusal = pair.order(0, 100_000, RATE.0).unwrap_err();
        assert!(refusal.0.contains("HTLCs of 1000001 sat are pending"), "{refusal}");
    }
    // The HTLC is on its way as the order is given.
    let mut pair = Pair::new();
    pair.offer(1, Msat(1_000_001_000)).unwrap();
    pair.order(0, 100_000, RATE.0).unwrap();
    pair.run();
    assert!(pair.failures(0)[0].contains("are pending"), "{:?}", pair.failures(0));
    pair.assert_works();
}

#[test]
fn a_peer_grows_no_channel_that_it_could_not_open_or_past_its_contest_delay() {
    let mut pair = Pair::new();
    let (peer, agreed) = (pair.channel(1).peer().key(), pair.channel(1).terms().remote.delay);
    pair.hubs[1].settings.limits.deny_peers = vec![peer];
    pair.order(0, 100_000, RATE.0).unwrap();
    pair.run();
    pair.hubs[1].settings.limits.deny_peers.clear();
    pair.hubs[1].settings.limits.contest_delay_blocks = Some(2 * agreed + 2);
    pair.order(0, 100_000, RATE.0).unwrap();
    pair.run();
    let [denied, short] = pair.failures(0)[..] else { panic!("{:?}", pair.failures(0)) };
    assert!(denied.contains("more funds from you") && short.contains("is too short"));
    pair.splice(0, -100_000, RATE.0);
    pair.hubs[1].settings.limits.contest_delay_blocks = Some(2 * agreed);
    pair.splice(0, 100_000, 2 * RATE.0);
}

#[test]
fn a_pending_splice_lowers_the_reserve_that_the_peer_is_sure_to_keep() {
    let mut pair = Pair::new();
    assert_eq!(pair.channel(1).enforced_reserve().to_sat(), 100_000);
    pair.splice(0, -4_000_000, RATE.0);
    assert_eq!(
        pair.channel(1).enforced_reserve(),
        pair.channel(1).candidates()[0].funding.capacity / 100
    );
}

#[test]
fn an_order_shows_the_peer_only_so_many_bytes() {
    let with_coins = |count: usize| {
        let mut order = wallet::order(100_000, RATE, 0);
        let mut parent = order.coins[0].parent.clone();
        parent.output.resize(2_000, parent.output[0].clone());
        order.coins =
            Vec::from_iter((0..count as u32).map(|vout| Coin { parent: parent.clone(), vout }));
        Pair::new().with(0, |channel, env, effects| channel.splice(env, order, effects))
    };
    assert_eq!(with_coins(3), Ok(()));
    assert!(with_coins(4).unwrap_err().0.contains("over 200000 bytes"));
}

#[test]
fn a_second_output_with_data_is_aborted() {
    let mut pair = Pair::new();
    pair.order(0, 100_000, RATE.0).unwrap();
    for _ in 0..2 {
        let data = |it: &mut TxAddOutput| (it.sats, it.script) = (0, ScriptBuf::new_op_return([1]));
        let message = edit(data)(pair.intercept(0, ADD_OUTPUT));
        pair.give(1, &message).unwrap();
    }
    pair.assert_works();
    assert!(pair.failures(0)[0].contains("more than one output with data"));
}

#[test]
fn a_splice_that_leaves_a_commitment_no_output_is_aborted() {
    let mut pair = Pair::pushing(Amount::ZERO);
    pair.hubs.iter_mut().for_each(|hub| hub.settings.least_feerate = Feerate(8_200));
    pair.run();
    let cost = pair.channel(1).balances().funder_cost;
    assert!(cost.to_sat() > 9_700, "{cost}");
    // Our own funder would keep more.
    pair.order(0, -100_000, 8_200).unwrap();
    let (left, init) = (cost + Amount::from_sat(300), pair.intercept(0, INIT));
    let change = left.to_sat() as i64 - 2 * SHARE;
    let init = edit(|it: &mut SpliceInit| it.funding_contribution_satoshis = change)(init);
    pair.give(1, &init).unwrap();
    pair.run();
    assert!(pair.failures(0)[0].contains("could not relay"), "{:?}", pair.failures(0));
}

#[test]
fn unsigned_htlcs_on_both_sides_of_a_lock_are_held_to_the_new_capacity() {
    let mut pair = Pair::new();
    let txid = pair.splice(0, -4_000_000, RATE.0);
    SIDES.into_iter().for_each(|side| pair.confirm(side, txid));
    let locked = pair.intercept(0, LOCKED);
    pair.work(1);
    pair.offer(0, Msat(1_000)).unwrap();
    let add = pair.end(0).outbox.pop_front().unwrap();
    let add = |id, sat: u64| {
        edit(|it: &mut UpdateAddHTLC| (it.htlc_id, it.amount_msat) = (id, sat * 1000))(add.clone())
    };
    pair.give(1, &add(0, 9_000_000)).unwrap();
    pair.give(1, &locked).unwrap();
    assert!(matches!(pair.give(1, &add(1, 1)), Err(Violation::Fail(_))));
}

#[test]
fn a_peer_that_has_locked_a_splice_which_we_never_signed_shows_that_our_state_is_old() {
    let mut pair = Pair::new();
    pair.order(0, -100_000, RATE.0).unwrap();
    let signed = pair.intercept(0, SIGNED);
    let mut old = pair.channel(1).clone();
    pair.give(1, &signed).unwrap();
    pair.run();
    let txid = pair.channel(0).candidates()[0].txid();
    SIDES.into_iter().for_each(|side| pair.confirm(side, txid));
    pair.run();
    let (env, effects) = (pair.hubs[1].settings.env(), &mut Effects::default());
    old.connected(&env, effects);
    let theirs = Message::Reestablish(pair.channel(0).reestablish().into());
    assert_eq!(old.candidates().len(), 1);
    assert!(matches!(old.handle(&env, theirs, effects), Err(Violation::ClaimedBehind(_))));
}

/// Core Lightning holds us to that.
#[test]
fn until_a_splice_out_is_locked_we_keep_the_old_reserve_on_it() {
    let mut pair = Pair::new();
    pair.splice(1, -4_000_000, RATE.0);
    assert_eq!(pair.offer(1, Msat(900_001_000)), Err(Refusal::Balance));
    assert_eq!(pair.offer(1, Msat(900_000_000)), Ok(()));
}
