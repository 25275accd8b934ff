use std::collections::BTreeSet;

use picket_history::{Error, Forward, Selection};
use rand::prelude::*;

use crate::*;

/// Runs of 64, 8 and 8 segments, and three more. Channels are unevenly busy, and the clock runs back.
fn busy(random: &mut StdRng) -> (Host, Vec<Forward>) {
    let (mut host, mut all, mut unix_ms) = (Host::new(), Vec::new(), 10_000_u64);
    for number in 0..=83 {
        host.fold(number);
        for _ in 0..700 {
            unix_ms = unix_ms + 2 - if random.random_ratio(1, 5000) { 3000 } else { 0 };
            let [incoming_scid, outgoing_scid] = [(); 2].map(|()| 40 / random.random_range(1..40));
            let (amount_msat, fee_msat) = (all.len() as u64, random.random_range(0..900));
            all.push(Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat });
            host.add(Entry::Forward(all[all.len() - 1]));
        }
    }
    (host, all)
}

#[test]
fn pages_and_fees_are_those_of_a_scan() {
    let random = &mut StdRng::seed_from_u64(1);
    let (Host { archive, history, folder: _kept }, all) = busy(random);
    let check = |selection: Selection, skip: usize, limit| {
        let scan = all.iter().filter(|it| selection.admits(it)).skip(skip).take(limit);
        let page = archive.forwards(&history, selection.clone(), skip as u64, limit).unwrap();
        assert!(scan.eq(&page), "{selection:?}, less {skip}, {limit} at most");
    };
    for _ in 0..200 {
        let [incoming, outgoing] = [(); 2].map(|()| {
            let first = random.random_range(1..4);
            BTreeSet::from_iter(first..first + [0, 0, 0, 1, 1, 3, 200].choose(random).unwrap())
        });
        let start = random.random_range(0..100_000);
        let unix_ms = start..start + random.random_range(0..200_000);
        let [skip, limit] =
            [(); 2].map(|()| random.random_range(0..60_000) >> random.random_range(0..17));
        check(Selection { unix_ms, incoming, outgoing }, skip, limit);
        let fees = all.iter().filter(|it| it.unix_ms >= start).map(|it| it.fee_msat);
        assert_eq!(archive.earned_msat(&history, start).unwrap(), fees.sum::<u64>());
    }
    // Some of these offsets are at the very end of a leaf.
    for skip in 700..2000 {
        check(Selection { incoming: [1].into(), ..(0..u64::MAX).into() }, skip, 2);
    }
}

#[test]
fn the_first_report_after_a_start_needs_only_the_runs_of_its_period() {
    let (mut host, all) = busy(&mut StdRng::seed_from_u64(2));
    for table in [TableId::Forwards, TableId::ByChannel] {
        host.lose(table, 0);
    }
    let Host { archive, history, .. } = &host;
    let late = all[..64 * 700].iter().map(|it| it.unix_ms).max().unwrap() + 1;
    let recent = all.iter().filter(|it| it.unix_ms >= late);
    let fees_msat: u64 = recent.clone().map(|it| it.fee_msat).sum();
    assert_eq!(archive.earned_msat(history, late).unwrap(), fees_msat);
    assert!(matches!(archive.earned_msat(history, late - 1), Err(Error::Gap(_))));
    let of_channel = |since| {
        let selection = Selection { outgoing: [2].into(), ..(since..u64::MAX).into() };
        archive.forwards(history, selection, 0, usize::MAX)
    };
    assert!(recent.filter(|it| it.outgoing_scid == 2).eq(&of_channel(late).unwrap()));
    assert!(matches!(of_channel(0), Err(Error::Gap(_))));
}

#[test]
fn many_channels_are_looked_up_unless_a_run_has_too_many_of_them() {
    let mut host = Host::new();
    let forward =
        |n| Forward { unix_ms: n, incoming_scid: n, outgoing_scid: 0, amount_msat: 1, fee_msat: 1 };
    (0..300).rev().for_each(|n| host.add(Entry::Forward(forward(n))));
    host.fold(8);
    let from = |host: &Host, least| {
        let selection = Selection { incoming: (least..1000).collect(), ..(0..u64::MAX).into() };
        host.archive.forwards(&host.history, selection, 1, 1000)
    };
    assert!((100..299).rev().map(forward).eq(from(&host, 100).unwrap()));
    host.lose(TableId::Forwards, 0);
    assert!((200..299).rev().map(forward).eq(from(&host, 200).unwrap()));
}

#[test]
fn pages_pass_over_what_is_written_off_and_repeat_nothing() {
    let (mut host, all) = busy(&mut StdRng::seed_from_u64(3));
    let lost = host.lose(TableId::Forwards, 1);
    host.apply(Change::RunsWrittenOff(vec![lost.root.hash]));
    let page = |n: u64| host.archive.forwards(&host.history, 0..u64::MAX, n * 1000, 1000).unwrap();
    assert!((0..60).flat_map(page).eq([&all[..64 * 700], &all[72 * 700..]].concat()));
}
