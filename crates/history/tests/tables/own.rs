use picket_history::OwnKind::{Invoice, Payment};
use picket_history::{Error, Own, OwnKind, OwnPage};
use rand::prelude::*;

use crate::*;

fn own(kind: OwnKind, index: u64, hash: u8, is_paid: bool) -> Own {
    Own {
        kind,
        index,
        hash: [hash; 32],
        created_unix_s: index,
        unix_ms: 0,
        amount_msat: is_paid.into(),
        fee_msat: 0,
        is_circular: false,
        channels: Vec::new(),
        detail: vec![0; 900],
    }
}

impl Host {
    fn end(&mut self, own: Own) {
        self.add(Entry::Own(own.into()));
    }

    fn payment(&self, hash: u8) -> Result<Option<u64>, Error> {
        Ok(self.archive.last_payment(&self.history, [hash; 32])?.map(|own| own.index))
    }

    fn forgotten(&self, hash: u8) -> Option<u64> {
        self.archive.forgotten_unix_ms(&self.history, Payment, [hash; 32]).unwrap()
    }
}

#[test]
fn lists_and_lookups_are_those_of_a_scan() {
    let (mut host, random) = (Host::new(), &mut StdRng::seed_from_u64(1));
    let mut all = Vec::from_iter((2..2500).map(|n| {
        own([Payment, Invoice][n as usize % 2], n / 2, random.random_range(1..250), n % 7 == 0)
    }));
    // One that began early ends late.
    let mut ended = all.clone();
    (all[10].hash, ended[10].hash) = ([0; 32], [0; 32]);
    ended[10..2200].rotate_left(1);
    for (number, some) in (0..).zip(ended.chunks(30)) {
        host.fold(number);
        some.iter().for_each(|own| host.end(own.clone()));
    }
    let Host { archive, history, .. } = &host;
    for (hash, kind) in (0..=255).zip([Payment, Invoice].into_iter().cycle()) {
        let mut same = all.iter().filter(|own| (own.kind, own.hash) == (kind, [hash; 32]));
        let find = |index| archive.find_own(history, kind, [hash; 32], index).unwrap();
        assert_eq!(find(None).as_ref(), same.next_back());
        assert!(same.take(1).all(|own| find(Some(own.index)).as_ref() == Some(own)));

        let [indices, created_unix_s] = [(); 2].map(|()| {
            random.random_range(0..1300) >> random.random_range(0..16)
                ..=random.random_range(0..2000)
        });
        let (only_paid, from_end, limit): (bool, bool, usize) =
            (random.random(), random.random(), random.random_range(0..150));
        let scan = Vec::from_iter(all.iter().filter(|own| {
            let is_within = indices.contains(&own.index) && created_unix_s.contains(&own.index);
            own.kind == kind && is_within && (own.amount_msat > 0 || !only_paid)
        }));
        let skip = if from_end { scan.len().saturating_sub(limit) } else { 0 };
        let page = OwnPage { kind, indices, created_unix_s, only_paid, limit, from_end };
        let listed = archive.own_page(history, &page).unwrap();
        assert!(scan.into_iter().skip(skip).take(limit).eq(&listed), "{page:?}");
    }
}

/// Hash 1 failed and was then paid, and hash 2 failed. The segment of the success is written off.
fn after_a_write_off(is_at_level_2: bool) -> Host {
    let mut host = Host::new();
    if is_at_level_2 {
        host.history.begin_folding();
    }
    host.end(own(Payment, 1, 1, false));
    host.end(own(Payment, 2, 2, false));
    host.seal(1);
    host.end(own(Payment, 3, 1, true));
    host.seal(2);
    host.end(own(Payment, 4, 4, true));
    host.fold(3);
    host.write_off(2);
    host
}

#[test]
fn a_paid_hash_outlasts_its_segment_and_no_other_is_in_doubt() {
    let mut host = after_a_write_off(true);
    for segments in [3, 8, 64] {
        host.fold(segments);
        assert!(matches!(host.payment(1), Err(Error::PaidWrittenOff)));
        assert_eq!([2, 4, 5].map(|hash| host.payment(hash).unwrap()), [Some(2), Some(4), None]);
        assert_eq!(host.forgotten(5), None);
    }
}

#[test]
fn any_hash_may_have_been_paid_in_a_segment_of_level_1_that_is_written_off() {
    let mut host = after_a_write_off(false);
    for segments in [3, 8, 64] {
        host.fold(segments);
        assert!(matches!(host.payment(1), Err(Error::OutcomeWrittenOff)));
        assert_eq!((host.payment(4).unwrap(), host.forgotten(5)), (Some(4), Some(9000)));
        let lost =
            |count, open| host.archive.lost_payment_unix_s(&host.history, count, open).unwrap();
        assert_eq!([lost(4, None), lost(5, None), lost(4, Some((3, 0)))], [Some(4), Some(9), None]);
    }
}

/// Only the invoice's date then keeps it from being paid again, and the payee chose that.
#[test]
#[should_panic(expected = "known bug packs 5")]
fn a_paid_hash_outlasts_a_segment_of_level_1() {
    let known = after_a_write_off(false).payment(1);
    assert!(matches!(known, Err(Error::PaidWrittenOff)), "known bug packs 5");
}

#[test]
fn no_lost_run_makes_a_paid_hash_look_new() {
    for table in [TableId::Hashes, TableId::Own, TableId::Forwards, TableId::Penalty] {
        let mut host = after_a_write_off(true);
        host.fold(8);
        let lost = host.lose(table, 0);
        match table {
            TableId::Hashes | TableId::Own => {
                assert!(matches!(host.payment(4), Err(Error::Gap(_))))
            }
            _ => assert_eq!(host.payment(4).unwrap(), Some(4)),
        }
        host.apply(Change::RunsWrittenOff(vec![lost.root.hash]));
        match table {
            TableId::Hashes => {
                let lost = host.archive.lost_payment_unix_s(&host.history, 4, [(3, 0)]).unwrap();
                assert_eq!((host.forgotten(4), lost), (Some(9000), Some(9)));
                assert!(matches!(host.payment(4), Err(Error::PaidWrittenOff)));
                assert_eq!([2, 5].map(|hash| host.payment(hash).unwrap()), [None; 2]);
            }
            TableId::Own => assert!(matches!(host.payment(4), Err(Error::PaidWrittenOff))),
            _ => assert_eq!((host.payment(4).unwrap(), host.forgotten(5)), (Some(4), None)),
        }
    }
}

/// Hash 1 was paid. All hosts then lost the manifest, the run of that table, and perhaps the spare manifest.
fn after_the_manifests_write_off(also_lost: Option<TableId>, has_spare: bool) -> Host {
    let mut host = Host::new();
    host.end(own(Payment, 1, 1, true));
    host.fold(8);
    if !has_spare {
        fs::remove_file(host.folder.path().join("spare-manifest")).ok();
    }
    also_lost.map(|table| host.lose(table, 0));
    fs::remove_file(host.archive.shelf().path(host.history.manifest().unwrap())).unwrap();
    host.restart();
    assert!(matches!(host.payment(1), Err(Error::Gap(_))));
    let write_off = host.archive.write_off(&host.history, 9000, |_| 0).unwrap();
    write_off.changes().into_iter().for_each(|change| host.apply(change));
    host
}

#[test]
fn a_lost_manifest_makes_no_paid_hash_look_new() {
    let mut host = after_the_manifests_write_off(Some(TableId::Forwards), false);
    for segments in [8, 16, 64] {
        host.fold(segments);
        assert_eq!(host.forgotten(1), Some(9000));
        assert!(matches!(host.payment(1), Err(Error::PaidWrittenOff)));
        assert_eq!(host.payment(2).unwrap(), None);
    }
}

#[test]
fn a_manifest_that_is_lost_alone_is_made_again_and_not_written_off() {
    let host = after_the_manifests_write_off(None, false);
    assert_eq!((host.payment(1).unwrap(), host.forgotten(2)), (Some(1), None));
}

#[test]
fn a_manifest_that_is_lost_with_a_run_costs_only_that_run() {
    let host = after_the_manifests_write_off(Some(TableId::Forwards), true);
    assert_eq!((host.payment(1).unwrap(), host.forgotten(2)), (Some(1), None));
}

#[test]
#[should_panic(expected = "known bug: a manifest's write-off gives up its runs")]
fn a_lost_manifests_payments_are_still_found_in_its_runs() {
    let found = after_the_manifests_write_off(Some(TableId::Forwards), false).payment(1).ok();
    assert_eq!(found, Some(Some(1)), "known bug: a manifest's write-off gives up its runs");
}
