//! Segments that are lost, unreadable or of another history.

use std::{fs, io};

use picket_history::{
    Action, Answer, Archive, Change, Entry, Error, Forward, History, Kind, Loss, OtherHosts,
};
use tempfile::TempDir;

/// Two hosts that have no segment.
struct Empty;

impl OtherHosts for Empty {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new((0..2).map(|_| Err(io::ErrorKind::NotFound.into())))
    }
}

fn archive(folder: &TempDir) -> Archive {
    Archive::new(folder.path().into(), Box::new(Empty))
}

fn file(folder: &TempDir, number: u64) -> std::path::PathBuf {
    folder.path().join(format!("{number:010}.segment"))
}

fn grown(history: History, entries: impl IntoIterator<Item = Entry>) -> History {
    let mut history = Some(history);
    entries.into_iter().for_each(|entry| History::apply(&mut history, Change::Add(entry)));
    history.unwrap()
}

/// One each millisecond. A segment holds about 44,000.
fn forwards(times: std::ops::Range<u64>, fee_msat: u64) -> impl Iterator<Item = Entry> {
    times.map(move |unix_ms| {
        let (incoming_scid, outgoing_scid, amount_msat) = (1, 2, 50_000);
        Entry::Forward(Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat })
    })
}

/// The history of `entries`, with its sealed segments in `folder` and no longer in the log.
fn saved(folder: &TempDir, entries: impl IntoIterator<Item = Entry>) -> History {
    let history = grown(History::default(), entries);
    archive(folder).save(&history).unwrap();
    let (saved, mut history) = (Change::Saved(history.tip().number), Some(history));
    History::apply(&mut history, saved);
    history.unwrap()
}

#[test]
fn another_history_destroys_no_segment_and_the_first_gets_its_own_back() {
    let folder = TempDir::new().unwrap();
    let [first, second] = [1, 2].map(|fee_msat| saved(&folder, forwards(0..100_000, fee_msat)));
    for (history, earned) in [(&first, 100_000), (&second, 200_000), (&first, 100_000)] {
        let archive = archive(&folder);
        assert_eq!(archive.earned_msat(history, 0).unwrap(), earned);
        archive.mend(history).unwrap();
        let for_other_hosts = archive.file(2).unwrap();
        let hash = ring::digest::digest(&ring::digest::SHA256, &for_other_hosts);
        assert_eq!(hash.as_ref(), history.tip().hash);
    }
}

#[test]
fn a_report_that_begins_after_the_newest_segment_does_not_need_it() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..150_000, 1));
    fs::remove_file(file(&folder, history.tip().number)).unwrap();
    assert_eq!(archive(&folder).earned_msat(&history, 149_990).unwrap(), 10);
    assert!(archive(&folder).earned_msat(&history, 120_000).is_err());
}

#[test]
fn an_old_date_that_comes_late_does_not_show_that_a_gap_is_older_still() {
    let (id, unix_ms, (token, call, request)) = (1, 10, Default::default());
    let slow_call = Entry::Answer(Answer { id, unix_ms, error: None });
    let slow_clock = Entry::Action(Action { id, unix_ms, token, call, request });
    for late in [slow_call, slow_clock] {
        let folder = TempDir::new().unwrap();
        let entries = forwards(0..100_000, 1).chain([late]).chain(forwards(100_000..150_000, 1));
        let history = saved(&folder, entries);
        fs::remove_file(file(&folder, 2)).unwrap();
        assert!(matches!(archive(&folder).earned_msat(&history, 50_000), Err(Error::Lost(2))));
    }
}

#[test]
fn a_restored_file_that_cannot_be_read_is_named_and_still_counts_as_lost() {
    let folder = TempDir::new().unwrap();
    let (history, archive) = (saved(&folder, forwards(0..150_000, 1)), archive(&folder));
    let (path, copy) = (file(&folder, 2), fs::read(file(&folder, 2)).unwrap());
    fs::remove_file(&path).unwrap();
    assert!(archive.mend(&history).is_err());
    // Root reads any file, but not a folder.
    fs::create_dir(&path).unwrap();
    assert!(archive.mend(&history).is_err());
    let holding = archive.holding(&history);
    assert_eq!((holding.lost, holding.missing), (1, 0));
    assert!(holding.fault.unwrap().contains("0000000002.segment: Is a directory"));
    fs::remove_dir(&path).unwrap();
    fs::write(&path, copy).unwrap();
    archive.mend(&history).unwrap();
    assert_eq!(archive.holding(&history).remarks().count(), 0);
}

#[test]
fn a_write_off_costs_only_the_lost_segments_and_outlasts_the_process() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..250_000, 1));
    [2, 3].into_iter().for_each(|number| fs::remove_file(file(&folder, number)).unwrap());
    assert!(archive(&folder).written_off_unix_ms(&history).is_err());
    let losses = archive(&folder).write_off(&history, 250_000, |_| 250_000).unwrap();
    assert_eq!(Vec::from_iter(losses.iter().map(|loss| loss.segment)), [2, 3]);
    let open = grown(history, losses.iter().flat_map(Loss::entries));
    let sealed = grown(open.clone(), forwards(250_000..300_000, 0));
    for history in [&open, &sealed] {
        let archive = archive(&folder);
        let books = archive.books(history, 0..u64::MAX).unwrap();
        let lost = books.lines.iter().filter(|line| line.kind == Kind::LostHistory);
        assert_eq!((books.total_msat(), lost.count()), (250_000, 2));
        assert_eq!(archive.forwards(history, 0..10, 0, 99).unwrap().len(), 10);
        assert_eq!(archive.written_off_unix_ms(history).unwrap(), Some(250_000));
        archive.visit_retired_htlcs(history, |_, _| {}).unwrap();
        archive.mend(history).unwrap();
        assert_eq!(archive.holding(history).remarks().count(), 0);
    }
    // The segment before the gap is still verified.
    fs::copy(file(&folder, 4), file(&folder, 1)).unwrap();
    assert!(matches!(archive(&folder).mend(&open), Err(Error::Lost(1))));
}

#[test]
fn a_segment_that_a_silent_host_may_have_is_not_written_off() {
    struct Silent;
    impl OtherHosts for Silent {
        fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
            Box::new([Err(io::ErrorKind::TimedOut.into())].into_iter())
        }
    }
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..100_000, 1));
    fs::remove_file(file(&folder, 1)).unwrap();
    let losses = Archive::new(folder.path().into(), Box::new(Silent)).write_off(&history, 0, |_| 0);
    assert!(matches!(losses, Err(Error::Unavailable(1))));
}

/// Two hosts, of which one has a file that it cannot read.
struct Unread;

impl OtherHosts for Unread {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        let kinds = [io::ErrorKind::NotFound, io::ErrorKind::Other];
        Box::new(kinds.into_iter().map(|kind| Err(kind.into())))
    }
}

#[test]
fn an_unreadable_file_shuts_other_hosts_gates_only_while_it_may_be_the_last_copy() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..150_000, 1));
    let is_complete = |others: Box<dyn OtherHosts>| {
        let archive = Archive::new(folder.path().into(), others);
        _ = archive.mend(&history);
        archive.holding(&history).is_complete()
    };
    assert!(is_complete(Box::new(Unread)));
    fs::remove_file(file(&folder, 2)).unwrap();
    assert!(!is_complete(Box::new(Unread)));
    assert!(is_complete(Box::new(Empty)));
}
