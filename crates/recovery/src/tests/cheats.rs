//! A cheat that knows the address to which the recovery pays.

use std::sync::Arc;

use picket_onchain::{Feerates, Market};

use super::copies::{list_of, output};
use super::histories::{NOW, PEER, Pair, US, back_up};
use super::*;
use crate::claimer::Claimer;

#[test]
fn an_htlc_transaction_that_also_pays_our_address_is_not_taken_for_ours() {
    let mut pairs = [Pair::open(1)];
    pairs[0].offer(PEER, 1, 70_000);
    pairs[0].rest();
    let cheat = pairs[0].commitment(PEER);
    pairs[0].settle(US, 1);
    pairs[0].rest();
    let old = Arc::new(crate::old_data::OldData::of(vec![back_up(&pairs)]));
    let (list, keys, to) = (list_of(&pairs), keys(), to());
    let mut claimer = Claimer::new(&list, &old, &keys, &to, purse());
    claimer.connect(NOW, &cheat);

    let balance = &cheat.output[output(&cheat, 7_930_000).unwrap().vout as usize];
    let moved = TxOut { value: Amount::from_sat(70_000), ..balance.clone() };
    let tip = TxOut { value: Amount::from_sat(330), script_pubkey: to.clone() };
    let mut second_stage = spend(output(&cheat, 70_000).unwrap(), vec![moved, tip]);
    second_stage.input[0].witness = [&[][..], &[0x30], &[0x30], &[], b"script"][..].into();
    claimer.connect(NOW.plus(1), &second_stage);

    let claims = claimer.claims(NOW.plus(1), &Market::logged(Feerates::default()), |_| [].into());
    claims.iter().for_each(|tx| _ = claimer.connect(NOW.plus(2), tx));
    let spent = Vec::from_iter(claims.iter().flat_map(|tx| &tx.input).map(|it| it.previous_output));
    assert!(spent.contains(&first_output(&second_stage)));
    assert_eq!(claimer.progress(NOW.plus(2)).unclaimed, Amount::ZERO);
}
