use std::time::Duration;

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use picket_history::{Forward, Grace};

use crate::*;

fn forward(n: u64) -> Forward {
    let (incoming_scid, outgoing_scid) = (u64::MAX - n % 7, n % 5);
    Forward { unix_ms: n, incoming_scid, outgoing_scid, amount_msat: 1000 * n, fee_msat: 2 }
}

#[test]
fn an_old_era_leaves_for_a_file_once_all_hosts_have_one_and_its_sums_stay() {
    let (mut host, folder, old) = (Host::new(), TempDir::new().unwrap(), 140_000);
    let archive =
        |host: &Host, before| host.archive.archive_era(&host.history, before, folder.path());
    (0..old).for_each(|n| host.add(Entry::Forward(forward(n))));
    host.fold(504);
    assert_eq!(archive(&host, old).unwrap(), None, "the era is not whole");
    host.fold(512);
    host.add(Entry::Forward(forward(old)));
    assert_eq!(archive(&host, old - 1).unwrap(), None, "one forward is too new");
    let done = archive(&host, old).unwrap();

    let file = fs::File::open(folder.path().join("forwards-000001.parquet")).unwrap();
    let rows = SerializedFileReader::new(file).unwrap().into_iter().map(|row| {
        let row = row.unwrap();
        let [incoming_scid, outgoing_scid, amount_msat, fee_msat] =
            [1, 2, 3, 4].map(|n| row.get_ulong(n).unwrap());
        let unix_ms = row.get_timestamp_millis(0).unwrap() as u64;
        Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat }
    });
    assert!(rows.eq((0..old).map(forward)));

    for third in [None, Some(0)] {
        assert!(host.history.next_archived([done, done, third]).is_none());
    }
    host.apply(host.history.next_archived([done; 3]).unwrap());
    host.fold(520);
    assert_eq!(archive(&host, u64::MAX).unwrap(), None);
    let Host { archive, history, .. } = &host;
    for table in [TableId::Forwards, TableId::ByChannel] {
        assert!(!archive.shelf().holds(&host.runs(table)[0]));
    }
    let error = archive.forwards(history, 0..u64::MAX, old - 1, 9).unwrap_err();
    assert!(error.to_string().contains("node/archive/forwards-000001.parquet"), "{error}");
    for (since, skip) in [(0, old), (old, 0)] {
        assert_eq!(archive.forwards(history, since..u64::MAX, skip, 9).unwrap(), [forward(old)]);
    }
    assert_eq!(archive.earned_msat(history, 0).unwrap(), 280_002);
    assert_eq!(archive.books(history, 0..u64::MAX).unwrap().total_msat(), 280_002);
}

#[test]
fn a_file_outlasts_the_write_off_of_the_run_that_it_was_made_from() {
    let (mut host, folder) = (Host::new(), TempDir::new().unwrap());
    host.add(Entry::Forward(forward(1)));
    host.fold(512);
    let archive = |host: &Host| {
        assert_eq!(host.archive.archive_era(&host.history, 9, folder.path()).unwrap(), Some(512));
        fs::read(folder.path().join("forwards-000001.parquet")).unwrap()
    };
    let whole = archive(&host);
    let lost = host.lose(TableId::Forwards, 0);
    host.apply(Change::RunsWrittenOff(vec![lost.root.hash]));
    assert!(archive(&host) == whole);
}

#[test]
fn archiving_passes_over_all_the_eras_of_a_lost_manifest_at_once() {
    let mut host = Host::new();
    host.apply(host.history.next_archived([Some(1024); 3]).unwrap());
    assert_eq!(host.history.archived(), 1024);
    assert_eq!(host.history.next_archived([Some(1024); 3]), None);
}

#[test]
fn archived_runs_stay_for_a_day_unless_room_is_short() {
    let mut host = Host::new();
    host.add(Entry::Forward(forward(1)));
    host.fold(8);
    let (before, backup) = (host.history.clone(), host.back_up());
    let run = host.runs(TableId::Forwards).remove(0);
    host.apply(Change::Archived(8));
    for over in [Grace { time: Duration::ZERO, ..Grace::USUAL }, Grace { bytes: 0, ..Grace::USUAL }]
    {
        host.put_back(&backup);
        let Host { archive, history, .. } = &host;
        let file = fs::File::open(archive.shelf().path(&run)).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        archive.sweep(history, Grace::USUAL).unwrap();
        assert_eq!(archive.forwards(&before, 0..u64::MAX, 0, 9).unwrap(), [forward(1)]);
        archive.sweep(history, over).unwrap();
        assert!(!archive.shelf().holds(&run));
    }
}

#[test]
#[should_panic(expected = "known bug keeper 6")]
fn a_tool_that_began_within_an_archived_era_carries_on() {
    let mut host = Host::new();
    (0..3).for_each(|n| host.add(Entry::Forward(forward(n))));
    host.fold(8);
    host.add(Entry::Forward(forward(3)));
    let poll = |host: &Host| host.archive.forwards(&host.history, 1..u64::MAX, 2, 9).ok();
    assert_eq!(poll(&host), Some(vec![forward(3)]));
    host.apply(Change::Archived(8));
    assert_eq!(poll(&host), Some(vec![forward(3)]), "known bug keeper 6");
}
