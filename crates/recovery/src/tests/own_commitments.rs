//! The HTLCs of a commitment that the node had broadcast, whose fees the wallet pays.

use std::sync::Arc;

use picket_onchain::{Feerates, Market};

use super::copies::{list_of, output};
use super::histories::{EXPIRY, NOW, PEER, Pair, US, back_up};
use super::*;
use crate::case::{Case, Why};
use crate::claimer::Claimer;

/// Our commitment has confirmed, with outgoing HTLCs of these amounts.
fn with_htlcs(sats: &[u64], test: impl FnOnce(&mut Claimer, Vec<OutPoint>)) {
    let mut pairs = [Pair::open(1)];
    for (payment, sat) in (1..).zip(sats) {
        pairs[0].offer(US, payment, *sat);
        pairs[0].rest();
    }
    let old = Arc::new(crate::old_data::OldData::of(vec![back_up(&pairs)]));
    let (list, keys, to, close) = (list_of(&pairs), keys(), to(), pairs[0].commitment(US));
    let mut claimer = Claimer::new(&list, &old, &keys, &to, purse());
    claimer.connect(NOW, &close);
    test(&mut claimer, sats.iter().map(|sat| output(&close, *sat).unwrap()).collect());
}

fn deposit(claimer: &mut Claimer, sat: u64) -> OutPoint {
    let coin = TxOut { value: Amount::from_sat(sat), script_pubkey: purse().script };
    let tx = spend(OutPoint::null(), vec![coin]);
    assert!(claimer.connect(NOW, &tx));
    first_output(&tx)
}

fn claims(claimer: &mut Claimer, blocks: u32, mempool: &[Transaction]) -> Vec<Transaction> {
    let spends = |tx| Vec::from_iter(spent(tx).into_iter().map(|at| (at, tx.compute_txid())));
    let spenders = |_: &[_]| mempool.iter().flat_map(spends).collect();
    claimer.claims(EXPIRY.plus(blocks), &Market::logged(Feerates::default()), spenders)
}

fn spent(tx: &Transaction) -> Vec<OutPoint> {
    tx.input.iter().map(|input| input.previous_output).collect()
}

#[test]
fn an_htlc_on_our_own_commitment_is_taken_back_once_the_wallet_has_a_coin() {
    with_htlcs(&[70_000], |claimer, htlcs| {
        assert!(claims(claimer, 0, &[]).is_empty());
        let waiting = claimer.progress(NOW);
        assert_eq!((waiting.unfunded.to_sat(), waiting.is_done), (70_000, false));
        let coin = deposit(claimer, 30_000);
        let first = claims(claimer, 0, &[]);
        let unheard = claims(claimer, 1, &[]);
        assert_eq!(unheard[0].output, first[0].output);
        claimer.note_heard(unheard[0].compute_txid());
        let raised = claims(claimer, 2, &unheard).remove(0);
        assert_eq!(spent(&raised), [htlcs[0], coin]);
        assert!(raised.output[1].value < first[0].output[1].value);
        assert_eq!(claimer.progress(EXPIRY.plus(1)).unfunded, Amount::ZERO);
        claimer.connect(EXPIRY.plus(2), &raised);
        let last = claimer.progress(EXPIRY.plus(10));
        assert!(last.is_done && last.given_up.is_empty());
    });
}

#[test]
fn one_coin_is_split_so_that_all_claims_go_in_two_blocks() {
    with_htlcs(&[20_000, 70_000, 150_000, 600_000], |claimer, _| {
        deposit(claimer, 200_000);
        let counts = [0, 1, 2].map(|blocks| {
            let txs = claims(claimer, blocks, &[]);
            txs.iter().filter(|tx| claimer.connect(EXPIRY.plus(blocks + 1), tx)).count()
        });
        assert_eq!(counts, [1, 3, 0]);
    });
}

#[test]
fn a_claim_takes_no_coin_from_an_unconfirmed_withdrawal_and_asks_for_more_if_it_is_short() {
    with_htlcs(&[70_000], |claimer, htlcs| {
        let [large, small] = [900_000, 400].map(|sat| deposit(claimer, sat));
        let txs = claims(claimer, 0, &[spend(large, Vec::new())]);
        assert_eq!(spent(&txs[0]), [htlcs[0], small]);
        assert_eq!(claimer.progress(EXPIRY).unfunded.to_sat(), 70_000);
    });
}

#[test]
fn the_commitment_of_a_peer_that_copied_our_payment_key_is_not_taken_for_ours() {
    let (list, _) = one_channel();
    let (mut terms, mut close) =
        (Terms::clone(&list.channels[&KEY].terms), peers_commitment(&list, 500_000));
    terms.remote.keys.payment = terms.local.keys.payment;
    close.output.extend([b"HTLC", b"peer"].map(|it| paying(70_000, Script::from_bytes(it))));
    let trail = picket_onchain::Trail::new(close, NOW);
    let funding = &list.channels[&KEY].funding;
    let case =
        Case::new((&terms, funding, keys().channel(KEY)), trail, Vec::new(), &keys()).unwrap();
    assert_eq!(case.left(&[], &[].into())[0].why, Why::InNoCopyWithBalance);
}

#[test]
fn the_unspent_coins_of_a_copys_wallet_count_without_their_blocks() {
    let coin = |sat| TxOut { value: Amount::from_sat(sat), script_pubkey: purse().script };
    let (mut purse, old) = (purse(), spend(OutPoint::null(), vec![coin(30_000), coin(90_000)]));
    purse.inherit([&old].into_iter(), |_| vec![Some(coin(30_000)), None]);
    purse.forget_chain();
    assert_eq!(Vec::from_iter(purse.coins().iter().map(|it| it.outpoint)), [first_output(&old)]);
}

#[test]
fn coins_count_at_each_address_that_a_copy_knows_of_and_at_later_ones() {
    let (seed, network, given_out) = ([7; 32], bitcoin::Network::Regtest, 600);
    let mut purse = Purse::of(&seed, network, given_out);
    let keys = picket_chain::first_keys(&seed, network, given_out + 10_000);
    for key in keys.iter().rev().step_by(10_000) {
        let coin = TxOut { value: Amount::ONE_BTC, script_pubkey: Purse::new(&[*key]).script };
        assert!(purse.connect(&spend(OutPoint::null(), vec![coin])));
    }
    assert_eq!(purse.coins().len(), 2);
}

#[test]
fn an_htlc_that_is_lost_for_want_of_a_coin_is_not_blamed_on_its_preimage() {
    let mut pairs = [Pair::open(1)];
    pairs[0].offer(PEER, 1, 70_000);
    pairs[0].rest();
    let close = pairs[0].commitment(US);
    pairs[0].settle(US, 1);
    let old = Arc::new(crate::old_data::OldData::of(vec![back_up(&pairs)]));
    let (list, keys, to) = (list_of(&pairs), keys(), to());
    let mut claimer = Claimer::new(&list, &old, &keys, &to, purse());
    claimer.connect(NOW, &close);
    assert!(claims(&mut claimer, 0, &[]).is_empty());
    assert_eq!(claimer.progress(EXPIRY).unfunded.to_sat(), 70_000);
    claimer.connect(EXPIRY.plus(1), &spend(output(&close, 70_000).unwrap(), Vec::new()));
    let lost = ((ChannelKey(1), Why::TakenBack), Amount::from_sat(70_000));
    assert_eq!(claimer.progress(EXPIRY.plus(10)).given_up, [lost].into());
}
