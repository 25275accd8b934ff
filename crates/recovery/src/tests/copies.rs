//! What a recovery makes of several copies, which may be of different histories.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use picket_history::{Change, Entry};
use picket_onchain::{Feerates, Market};
use picket_router::Item;
use picket_router::moving::{Arrival, Step};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::histories::{EXPIRY, NOW, PEER, Pair, US, back_up};
use super::*;
use crate::case::Why;
use crate::claimer::{Claimer, Claims};
use crate::old_data::OldData;

pub fn list_of(pairs: &[Pair]) -> ChannelList {
    let mut list = ChannelList::default();
    pairs.iter().for_each(|it| _ = list.add(it.ends[US].key(), Listed::of(&it.ends[US], None)));
    list
}

/// Runs until it is done, with `later` mined after 20 blocks. Returns what it took, and its last word.
fn recover(
    pairs: &[Pair],
    copies: Vec<Vec<Item>>,
    closes: &[Transaction],
    later: &[Transaction],
) -> (BTreeSet<OutPoint>, Claims) {
    let (old, keys, to) = (Arc::new(OldData::of(copies)), keys(), to());
    let list = list_of(pairs);
    let (mut claimer, mut taken) =
        (Claimer::new(&list, &old, &keys, &to, purse()), BTreeSet::new());
    closes.iter().for_each(|tx| _ = claimer.connect(NOW, tx));
    let coin = TxOut { value: Amount::ONE_BTC, script_pubkey: purse().script };
    claimer.connect(NOW, &spend(OutPoint::null(), vec![coin; 8]));
    let (market, mut spent) = (Market::logged(Feerates::default()), BTreeSet::new());
    for tip in
        [NOW, EXPIRY, NOW.plus(2016)].into_iter().flat_map(|it| [0, 10, 20, 30].map(|n| it.plus(n)))
    {
        for tx in later
            .iter()
            .filter(|it| tip == NOW.plus(20) && !taken.contains(&it.input[0].previous_output))
        {
            claimer.connect(tip, tx);
        }
        claimer.claims(tip, &market, |_| [].into());
        while claimer.awaits_history() && !claimer.learn_history() {
            std::thread::yield_now();
        }
        let (claims, progress) =
            (claimer.claims(tip, &market, |_| [].into()), claimer.progress(tip));
        if progress.is_done {
            return (taken, progress);
        }
        for tx in claims {
            assert!(tx.input.iter().all(|it| spent.insert(it.previous_output)), "claims conflict");
            let claimed = tx.input.iter().filter(|it| it.witness.len() > 2);
            taken.extend(claimed.map(|it| it.previous_output));
            claimer.connect(tip.plus(1), &tx);
        }
    }
    panic!("it never ended");
}

pub fn output(tx: &Transaction, sat: u64) -> Option<OutPoint> {
    let vout = tx.output.iter().position(|it| it.value.to_sat() == sat)?;
    Some(OutPoint::new(tx.compute_txid(), vout as u32))
}

fn peers_claim(htlc: OutPoint, payment: u8) -> Transaction {
    let mut tx = spend(htlc, Vec::new());
    tx.input[0].witness = [&[][..], &[0x30], &[0x30], &[payment; 32], b"script"][..].into();
    tx
}

/// Each state that `steps` random steps lead through.
fn history(rng: &mut ChaCha8Rng, mut pairs: [Pair; 2], steps: u64) -> Vec<[Pair; 2]> {
    let step = |_| {
        let (pair, end) = (&mut pairs[rng.random_range(0..2)], rng.random_range(0..2));
        let payment = rng.random_range(1..=3);
        match rng.random_range(0..8) {
            0 | 1 => pair.offer(end, payment, 50_000 + 10 * u64::from(payment) + end as u64),
            2 | 3 => pair.settle(end, payment),
            4 => pair.rest(),
            _ => _ = pair.deliver(end) && pair.deliver(end),
        }
        pairs.clone()
    };
    (0..steps).map(step).collect()
}

#[test]
fn one_more_copy_never_recovers_less() {
    let (opened, mut gains) = ([1, 2].map(Pair::open), 0);
    for seed in 0..40 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut states = history(rng, opened.clone(), 30);
        let put_back = states.choose(rng).unwrap().clone();
        states.extend(history(rng, put_back, 10));
        let picked: [_; 4] = std::array::from_fn(|_| states.choose(rng).unwrap());
        let closes = [0, 1]
            .map(|at| picked.choose(rng).unwrap()[at].commitment(rng.random_bool(0.8).into()));
        let shown = Vec::from_iter(output(&closes[0], 50_010).map(|it| peers_claim(it, 1)));
        let with = |copies: &[usize]| {
            recover(
                &opened,
                copies.iter().map(|at| back_up(picked[*at])).collect(),
                &closes,
                &shown,
            )
            .0
        };
        let (alone, all) = ([0, 1, 2].map(|at| with(&[at])), with(&[0, 1, 2]));
        assert_eq!(all, with(&[2, 1, 0]), "seed {seed}");
        for pair in [[0, 1], [1, 2], [2, 0]] {
            let both = with(&pair);
            assert!(
                pair.iter().all(|at| alone[*at].is_subset(&both)) && both.is_subset(&all),
                "seed {seed}"
            );
            gains += usize::from(both != alone[pair[1]]);
        }
    }
    assert!(gains > 20, "only {gains} copies made a difference");
}

#[test]
fn an_incoming_htlc_is_awaited_until_any_channel_shows_its_preimage_or_it_expires() {
    // The copy is made before it is locked in, before it is forwarded, or after.
    for copied in 0..3 {
        let (mut pairs, mut copies) = ([1, 2].map(Pair::open), Vec::new());
        pairs[0].offer(PEER, 1, 70_000);
        while pairs[0].deliver(US) {}
        copies.push(back_up(&pairs[..1]));
        pairs[0].rest();
        copies.push(back_up(&pairs));
        for payment in [1, 2] {
            pairs[1].offer(US, payment, 60_000 + u64::from(payment));
            pairs[1].rest();
            copies.push(back_up(&pairs));
        }
        let closes = pairs.each_ref().map(|pair| pair.commitment(PEER));
        let run = |later: &[_]| recover(&pairs, vec![copies[copied].clone()], &closes, later);
        let (taken, _) = run(&[peers_claim(output(&closes[1], 60_001).unwrap(), 1)]);
        assert_eq!(taken, [output(&closes[0], 70_000).unwrap()].into(), "copy {copied}");
        let (taken, last) = run(&[]);
        assert!(taken.is_empty());
        let sat = BTreeMap::from_iter(last.given_up.iter().map(|(it, sum)| (it.1, sum.to_sat())));
        assert_eq!(sat, [(Why::NoPreimage, 70_000), (Why::InNoCopyWithBalance, 8_120_003)].into());
    }
}

#[test]
fn a_cheats_htlc_is_found_in_a_log_that_has_saved_it_or_in_an_older_copy_or_else_is_named() {
    let mut pairs = [Pair::open(1)];
    pairs[0].offer(PEER, 1, 70_000);
    pairs[0].rest();
    let (older, cheat) = (back_up(&pairs), [pairs[0].commitment(PEER)]);
    pairs[0].settle(US, 1);
    pairs[0].rest();
    let (mut saved, htlc) = (back_up(&pairs), output(&cheat[0], 70_000).unwrap());
    let bare = saved[..1].to_vec();
    let filler = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
    saved.extend([Change::Add(filler), Change::Saved(1)].map(Item::History));
    for copies in [vec![saved], vec![bare.clone(), older]] {
        let (taken, last) = recover(&pairs, copies, &cheat, &[]);
        assert!(taken.contains(&htlc) && last.given_up.is_empty());
    }
    let (_, last) = recover(&pairs, vec![bare.clone()], &cheat, &[]);
    assert_eq!(last.given_up, [((ChannelKey(1), Why::InNoCopy), Amount::from_sat(70_000))].into());

    let mut second_stage = peers_claim(htlc, 1);
    let balance = &cheat[0].output[output(&cheat[0], 7_930_000).unwrap().vout as usize];
    second_stage.output.push(TxOut { value: Amount::from_sat(70_000), ..balance.clone() });
    let moved = first_output(&second_stage);
    assert!(recover(&pairs, vec![bare], &cheat, &[second_stage]).0.contains(&moved));
}

#[test]
fn a_channel_that_closed_unconfirmed_is_listed_from_before_its_close() {
    let [mut channel, _] = Pair::unconfirmed(1).ends;
    assert_eq!(Listed::of(&channel, Some(Height(9000))).since, Height(9000));
    channel.force_close(&mut Default::default());
    assert!(Listed::of(&channel, Some(Height(9000))).since < Height(9000 - 2 * 2016));
    assert_eq!(Listed::of(&channel, Some(NOW)).since, Height(1));
}

#[test]
fn the_channels_of_a_move_that_never_ended_are_recovered() {
    let mut pairs = [Pair::open(1)];
    let cheat = [pairs[0].commitment(PEER)];
    pairs[0].offer(PEER, 1, 70_000);
    pairs[0].rest();
    let (channel, (update, inbound_fee, peer_update, addresses)) =
        (pairs[0].ends[US].clone(), Default::default());
    let arrival = Arrival { channel, update, inbound_fee, peer_update, addresses };
    let (taken, _) =
        recover(&pairs, vec![vec![Item::Move(Step::Stage(arrival.into()))]], &cheat, &[]);
    assert_eq!(taken, [output(&cheat[0], 8_000_000).unwrap()].into());
}

#[test]
fn a_forward_whose_outgoing_htlc_came_back_is_not_given_up() {
    let mut pairs = [1, 2].map(Pair::open);
    pairs[0].offer(PEER, 1, 70_000);
    pairs[1].offer(US, 1, 60_000);
    pairs.iter_mut().for_each(Pair::rest);
    let closes = pairs.each_ref().map(|pair| pair.commitment(PEER));
    let (taken, last) = recover(&pairs, vec![back_up(&pairs)], &closes, &[]);
    assert_eq!(taken, [output(&closes[1], 60_000).unwrap()].into());
    assert_eq!(last.given_up, [].into());
}

#[test]
fn a_cheats_htlc_is_found_in_an_arbiters_segment_or_run() {
    use picket_history::deposit::{Key, Vault};
    use picket_history::{Archive, History};

    use crate::deposits::Deposits;

    let mut pairs = [Pair::open(1)];
    pairs[0].offer(PEER, 1, 70_000);
    pairs[0].rest();
    let number = pairs[0].ends[US].terms().commitment_number(&pairs[0].commitment(PEER)).unwrap();
    pairs[0].settle(US, 1);
    pairs[0].rest();
    for segments in [1, 8] {
        let ([host, arbiter], mut history) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), None);
        let changes = back_up(&pairs)
            .into_iter()
            .filter_map(|item| if let Item::History(it) = item { Some(it) } else { None });
        let filler = Change::Add(Entry::RetiredHtlc { channel: 0, htlc: vec![0xff; 1 << 20] });
        let changes = changes.chain([Change::BeganFolding]).chain(vec![filler; segments]);
        changes.for_each(|change| History::apply(&mut history, change));
        let archive = Archive::new(host.path().into(), Box::new(Deposits::default()));
        archive.save(history.as_ref().unwrap()).unwrap();
        History::apply(&mut history, Change::Saved(segments as u64));
        let history = history.unwrap();
        let history =
            archive.fold(&history).unwrap().map_or(history.clone(), |it| history.after(&it));
        let (vault, secret) = (Vault(arbiter.path().into()), [7; 32]);
        for file in archive.files_since_base(&history).unwrap() {
            let put = |size, offset, piece: Vec<u8>| vault.put(&file.name(), size, offset, &piece);
            archive.deposit(&history, &file, &Key::new(&secret), put).unwrap();
        }
        let mut old = OldData::default();
        old.add_deposits(Deposits { folder: vault.0, secret });
        let found = old.retired_htlcs(&[(ChannelKey(1), number)].into());
        assert_eq!(found.into_values().flatten().count(), 1, "{segments} segments");
    }
}
