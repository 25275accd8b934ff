//! Channels that were spliced, before or after the list was copied.

use std::sync::Arc;

use picket_channel::{Feerate, SpliceOrder};
use picket_onchain::{Feerates, Market};

use super::copies::{list_of, output};
use super::histories::{EXPIRY, NOW, PEER, Pair, US, back_up};
use super::*;
use crate::claimer::Claimer;
use crate::command::Asked;

/// A spend of `funding` that shows its script.
fn spending(funding: &Funding, sequence: u32, output: Vec<TxOut>) -> Transaction {
    let mut tx = spend(funding.outpoint, output);
    tx.input[0].sequence = Sequence(sequence);
    tx.input[0].witness =
        [&[][..], &[0x30; 71], &[0x30; 71], funding.script().as_bytes()][..].into();
    tx
}

/// A splice that takes some out to a script hash. The peer's key is made from `seed`.
fn splice(old: &Funding, seed: u8) -> (Transaction, Funding) {
    let remote_key = Keys::from_seed(&[seed; 32]).channel(KEY).public_keys().0;
    let new = Funding { capacity: old.capacity - Amount::from_sat(101_000), remote_key, ..*old };
    let tx =
        spending(old, 0xffff_fffd, vec![paying(100_000, Script::from_bytes(b"out")), new.output()]);
    let outpoint = OutPoint::new(tx.compute_txid(), 1);
    (tx, Funding { outpoint, ..new })
}

fn assert_swept(list: &ChannelList, mut sweeper: Sweeper, last: &Funding) {
    let ours = paying(500_000, &to_remote_script(&list.channels[&KEY].terms.local.keys.payment));
    mine(&mut sweeper, 20, vec![spending(last, 0x8000_0000, vec![ours])]);
    let sweeps = sweeper.sweeps(Height(50), CHEAP);
    mine(&mut sweeper, 51, sweeps);
    assert!(sweeper.progress().swept.to_sat() > 499_000 && sweeper.is_done(Height(56)));
    assert_eq!(sweeper.unmined_channels().chain(sweeper.unsure_channels()).count(), 0);
}

#[test]
fn a_list_from_before_the_splices_still_finds_the_close() {
    // The peer keeps its key, or changes it each time.
    for (seeds, is_sure) in [([2, 2], true), ([3, 4], false)] {
        let ((list, funding), keys, to) = (one_channel(), keys(), to());
        let (first, middle) = splice(&list.channels[&KEY].funding, seeds[0]);
        let (second, last) = splice(&middle, seeds[1]);
        let withdrawn = spend(first_output(&second), vec![paying(1, Script::new())]);
        let mut sweeper = Sweeper::new(&list, &keys, &to);
        mine(&mut sweeper, 1, vec![funding, first, second, withdrawn]);
        assert_eq!(sweeper.is_done(Height(19)), !is_sure);
        let words = crate::command::last_words(&list, &sweeper, &Default::default(), true);
        assert_eq!(words.contains("may have been spliced"), !is_sure, "{words}");
        assert_eq!(words.starts_with("Done"), is_sure, "{words}");
        assert_swept(&list, sweeper, &last);
    }
}

#[test]
fn a_channel_that_may_have_been_spliced_is_awaited_until_its_peer_has_had_time_to_close_it() {
    let ((list, funding), keys, to) = (one_channel(), keys(), to());
    let (spliced, last) = splice(&list.channels[&KEY].funding, 3);
    let (mut sweeper, mut asked) = (Sweeper::new(&list, &keys, &to), Asked::default());
    mine(&mut sweeper, 1, vec![funding, spliced]);
    let is_awaited = |asked: &Asked, tip| asked.awaited(&sweeper, Height(tip)).eq([KEY]);
    assert!(is_awaited(&asked, 1_000));
    [1_000, 1_003].into_iter().for_each(|tip| asked.note([KEY], Height(tip)));
    assert_eq!([1_005, 1_006].map(|tip| is_awaited(&asked, tip)), [true, false]);
    let words = crate::command::last_words(&list, &sweeper, &Default::default(), true);
    let named = format!("{} ({} sat)", last.outpoint, last.capacity.to_sat());
    assert!(words.starts_with("So far") && words.contains(&named), "{words}");
}

#[test]
fn a_listed_splice_is_awaited_without_the_blocks_before_it_and_its_rival_is_not() {
    let ((mut list, _), keys, to) = (one_channel(), keys(), to());
    let (_, middle) = splice(&list.channels[&KEY].funding, 3);
    let [(tx, last), (_, rival)] = [4, 5].map(|seed| splice(&middle, seed));
    let folder = tempfile::tempdir().unwrap();
    let paths = [vec![last, rival], Vec::new()].map(|spliced| {
        let path = folder.path().join(spliced.len().to_string());
        list.channels.get_mut(&KEY).unwrap().spliced = spliced;
        list.save(&path, "cluster").unwrap();
        path
    });
    let (list, damaged) = ChannelList::from_copies(&paths, "cluster", &keys).unwrap();
    assert!(damaged.is_empty());
    let mut sweeper = Sweeper::new(&list, &keys, &to);
    mine(&mut sweeper, 9, vec![tx]);
    assert_eq!(Vec::from_iter(sweeper.open_channels()), [KEY]);
    assert_swept(&list, sweeper, &last);
}

#[test]
fn old_data_claims_an_htlc_and_punishes_a_cheat_on_a_candidate_that_the_list_lacks() {
    for is_cheat in [false, true] {
        let mut pairs = [Pair::open(1)];
        let (list, keys, to) = (list_of(&pairs), keys(), to());
        let outputs = vec![paying(100_000, Script::from_bytes(b"out"))];
        let order = SpliceOrder { feerate: Feerate(1_000), coins: Vec::new(), outputs };
        pairs[0].act(US, |channel, env, effects| channel.splice(env, order, effects).unwrap());
        pairs[0].rest();
        pairs[0].offer(US, 1, 70_000);
        pairs[0].rest();
        let (splice, mut spliced) = (pairs[0].ends[US].candidates()[0].clone(), pairs[0].clone());
        spliced.ends[PEER] = spliced.ends[PEER].as_spliced(splice.txid()).unwrap();
        let close = spliced.commitment(PEER);
        if is_cheat {
            pairs[0].settle(PEER, 1);
            pairs[0].rest();
        }
        assert_eq!(Listed::of(&pairs[0].ends[US], None).spliced, [splice.funding]);

        let old = Arc::new(crate::old_data::OldData::of(vec![back_up(&pairs)]));
        let mut claimer = Claimer::new(&list, &old, &keys, &to, purse());
        [&splice.signed().unwrap(), &close].into_iter().for_each(|tx| _ = claimer.connect(NOW, tx));
        let tip = if is_cheat { NOW } else { EXPIRY.plus(1) };
        let claims = claimer.claims(tip, &Market::logged(Feerates::default()), |_| [].into());
        let spent =
            Vec::from_iter(claims.iter().flat_map(|tx| &tx.input).map(|it| it.previous_output));
        assert!(
            spent.contains(&output(&close, if is_cheat { 8_000_000 } else { 70_000 }).unwrap())
        );
    }
}

#[test]
fn the_close_behind_a_lost_splice_is_final_once_its_sweep_is_deep() {
    let ((list, funding), keys, to) = (one_channel(), keys(), to());
    let (spliced, last) = splice(&list.channels[&KEY].funding, 2);
    let ours = paying(500_000, &to_remote_script(&list.channels[&KEY].terms.local.keys.payment));
    let tx = spending(&last, 0x8000_0000, vec![ours]);
    let mut strays = crate::Strays::new(&list, &keys, &to, Height(1));
    let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
    let mut connect = |strays: &mut crate::Strays, height, txdata| {
        block.txdata = txdata;
        strays.connect(Height(height), block.clone()).unwrap();
    };
    connect(&mut strays, 1, vec![funding, spliced]);
    assert_eq!(strays.final_close(KEY, Height(999)), None);
    connect(&mut strays, 20, vec![tx.clone()]);
    assert_eq!(strays.final_close(KEY, Height(999)), None);
    let sweeps = strays.sweeps(Height(50), CHEAP);
    connect(&mut strays, 51, sweeps);
    assert_eq!(strays.final_close(KEY, Height(149)), None);
    let (height, capacity, swept) = (Height(20), Some(last.capacity), Amount::from_sat(500_000));
    let close = picket_chain::LateClose { tx, height, capacity, swept };
    assert_eq!(strays.final_close(KEY, Height(150)), Some(close));
}
