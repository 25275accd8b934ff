//! Segments that are lost, unreadable or of another history.

use std::sync::Arc;
use std::{fs, io};

use picket_history::{
    Action, Answer, Archive, Block, Booking, Change, Entry, Error, Forward, History, Kind, Line,
    Loss, OtherHosts, Own, OwnKind,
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

/// Each level has its own form, and one history can hold both.
fn logged(loss: &Loss) -> Vec<Entry> {
    if loss.segment % 2 == 1 {
        return vec![Entry::WrittenOff(*loss)];
    }
    let (action, answer) = loss.action();
    vec![Entry::Action(action), Entry::Answer(answer)]
}

#[test]
fn a_write_off_costs_only_the_lost_segments_and_outlasts_the_process() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..250_000, 1));
    [2, 3].into_iter().for_each(|number| fs::remove_file(file(&folder, number)).unwrap());
    assert!(archive(&folder).written_off_unix_ms(&history).is_err());
    let losses = archive(&folder).write_off(&history, 250_000, |_| 250_000).unwrap().losses;
    assert_eq!(Vec::from_iter(losses.iter().map(|loss| loss.segment)), [2, 3]);
    let open = grown(history, losses.iter().flat_map(logged));
    let sealed = grown(open.clone(), forwards(250_000..300_000, 0));
    for history in [&open, &sealed] {
        let archive = archive(&folder);
        let books = archive.books(history, 0..u64::MAX).unwrap();
        let lost = books.lines.iter().filter(|line| line.kind == Kind::LostHistory);
        assert_eq!((books.total_msat(), lost.count()), (250_000, 2));
        assert_eq!(archive.forwards(history, 0..10, 0, 99).unwrap().len(), 10);
        assert_eq!(archive.written_off_unix_ms(history).unwrap(), Some(250_000));
        archive.visit_retired_htlcs(history, &[], |_, _| {}).unwrap();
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

/// Two hosts that have the files of one folder.
struct Twins(std::path::PathBuf);

impl OtherHosts for Twins {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new((0..2).map(move |_| fs::read(self.0.join(format!("{number:010}.segment")))))
    }
}

/// As 0.5.0 leaves a folder.
fn forget_hashes(folder: &TempDir) {
    fs::remove_file(folder.path().join("hashes")).unwrap();
}

fn written_off(archive: &Archive, history: History) -> (Vec<u64>, History) {
    let losses = archive.write_off(&history, 0, |_| 1_000_000).unwrap().losses;
    let segments = losses.iter().map(|loss| loss.segment).collect();
    (segments, grown(history, losses.iter().flat_map(logged)))
}

/// Flips a bit of the first forward's amount in segment 2, or of its header.
fn damage(folder: &TempDir, in_header: bool) {
    let mut bytes = fs::read(file(folder, 2)).unwrap();
    let amount = bytes[33..].windows(3).position(|it| it == [0xd0, 0x86, 0x03]).unwrap();
    bytes[if in_header { 9 } else { 33 + amount }] ^= 1;
    fs::write(file(folder, 2), bytes).unwrap();
}

#[test]
fn a_write_off_takes_the_copy_below_the_gap_that_two_hosts_have() {
    for in_header in [false, true] {
        let folders = [(); 2].map(|()| TempDir::new().unwrap());
        let [history, _] = folders.each_ref().map(|it| saved(it, forwards(0..200_000, 1)));
        folders.iter().for_each(|folder| fs::remove_file(file(folder, 3)).unwrap());
        folders.iter().for_each(forget_hashes);
        let [own, others] = &folders;
        damage(own, in_header);
        let archive = Archive::new(own.path().into(), Box::new(Twins(others.path().into())));
        assert!(archive.mend(&history).is_err());
        let (segments, history) = written_off(&archive, history);
        assert_eq!(segments, [3]);
        archive.mend(&history).unwrap();
        assert!(archive.file(2).unwrap() == fs::read(file(others, 2)).unwrap());
    }
}

#[test]
fn a_write_off_is_refused_while_one_copy_below_the_gap_stands_against_another() {
    struct One(Twins);
    impl OtherHosts for One {
        fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
            Box::new(self.0.copies(number).take(1).chain(Empty.copies(number).take(1)))
        }
    }
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let [history, _] = folders.each_ref().map(|it| saved(it, forwards(0..200_000, 1)));
    folders.iter().for_each(|folder| fs::remove_file(file(folder, 3)).unwrap());
    folders.iter().for_each(forget_hashes);
    let [own, other] = &folders;
    damage(own, false);
    let archive = Archive::new(own.path().into(), Box::new(One(Twins(other.path().into()))));
    assert!(archive.mend(&history).is_err());
    assert!(matches!(archive.write_off(&history, 0, |_| 0), Err(Error::Disputed(2))));
    fs::remove_file(file(own, 2)).unwrap();
    assert_eq!(written_off(&archive, history).0, [3]);
}

#[test]
fn a_write_off_outlasts_the_loss_of_the_segment_that_records_it() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..150_000, 1));
    fs::remove_file(file(&folder, 2)).unwrap();
    let running = archive(&folder);
    let (_, history) = written_off(&running, history);
    let record = history.tip().number + 1;
    let history = grown(history, forwards(150_000..250_000, 1));
    running.save(&history).unwrap();
    let (all, mut history) = (Change::Saved(history.tip().number), Some(history));
    History::apply(&mut history, all);
    let history = history.unwrap();
    running.mend(&history).unwrap();
    fs::remove_file(file(&folder, record)).unwrap();
    let (segments, history) = written_off(&running, history);
    assert_eq!(segments, [2, record]);
    assert_eq!(archive(&folder).books(&history, 0..u64::MAX).unwrap().total_msat(), 1_000_000);
}

#[test]
fn a_write_off_can_be_repeated_only_to_book_what_a_reorganisation_has_undone_of_it() {
    let folder = TempDir::new().unwrap();
    let (history, archive) = (saved(&folder, forwards(0..150_000, 1)), archive(&folder));
    let undo = |history| grown(history, [Entry::Booking(Booking::Disconnected(7, 0))]);
    let history = undo(history);
    assert_eq!(archive.write_off(&history, 0, |_| 5).unwrap().losses, []);
    fs::remove_file(file(&folder, 2)).unwrap();
    let (_, history) = written_off(&archive, history);
    assert_eq!(archive.write_off(&history, 0, |_| 5).unwrap().losses, []);
    let history = undo(history);
    assert_eq!(archive.write_off(&history, 0, |_| 1_000_000).unwrap().losses, []);
    let again = archive.write_off(&history, 0, |_| 5).unwrap().losses;
    let history = grown(history, again.iter().flat_map(logged));
    assert_eq!(archive.books(&history, 0..u64::MAX).unwrap().total_msat(), 5);
    assert_eq!(archive.write_off(&history, 0, |_| 6).unwrap().losses, []);
}

#[test]
fn undoing_a_block_of_a_written_off_segment_reverses_its_lines() {
    let folder = TempDir::new().unwrap();
    let lines = vec![Line::new(0, Kind::Deposit, 850_000)];
    let block = Block { height: 7, hash: [0; 32], unix_s: 0, transactions: Vec::new(), lines };
    let entries = forwards(0..60_000, 1).chain([Entry::Booking(Booking::Connected(block))]);
    let history = saved(&folder, entries.chain(forwards(60_000..150_000, 1)));
    fs::remove_file(file(&folder, 2)).unwrap();
    let (_, history) = written_off(&archive(&folder), history);
    let undone = Booking::Undone(7, vec![Line::new(0, Kind::Deposit, 850_000).reversal(0)]);
    let history = grown(history, [Entry::Booking(undone)]);
    let books = archive(&folder).books(&history, 0..u64::MAX).unwrap();
    assert_eq!(books.total_msat(), 150_000);
}

fn payment(index: u64, hash: u8, amount_msat: u64) -> Entry {
    Entry::Own(Box::new(Own {
        kind: OwnKind::Payment,
        index,
        hash: [hash; 32],
        created_unix_s: 0,
        unix_ms: 0,
        amount_msat,
        fee_msat: 0,
        is_circular: false,
        channels: Vec::new(),
        detail: Vec::new(),
    }))
}

#[test]
fn a_failure_from_before_a_written_off_segment_is_not_the_outcome_of_its_hash() {
    let folder = TempDir::new().unwrap();
    let entries = [payment(1, 1, 0), payment(2, 2, 7)].into_iter().chain(forwards(0..60_000, 1));
    let entries = entries.chain([payment(3, 1, 7)]).chain(forwards(60_000..150_000, 1));
    let history = saved(&folder, entries.chain([payment(4, 3, 0)]));
    fs::remove_file(file(&folder, 2)).unwrap();
    let archive = archive(&folder);
    let (_, history) = written_off(&archive, history);
    let last = |hash| archive.last_payment(&history, [hash; 32]).map(|it| it.map(|it| it.index));
    assert!(matches!(last(1), Err(Error::OutcomeWrittenOff)));
    assert_eq!([2, 3, 4].map(|hash| last(hash).unwrap()), [Some(2), Some(4), None]);
}

#[test]
fn a_lost_payment_began_before_the_next_one_and_before_the_write_off() {
    let folder = TempDir::new().unwrap();
    let entries = [payment(1, 1, 7)].into_iter().chain(forwards(0..60_000, 1));
    let entries = entries.chain([payment(2, 2, 7)]).chain(forwards(60_000..150_000, 1));
    let history = saved(&folder, entries);
    fs::remove_file(file(&folder, 2)).unwrap();
    let archive = archive(&folder);
    let losses = archive.write_off(&history, 900_000, |_| 0).unwrap().losses;
    let history = grown(history, losses.iter().flat_map(logged));
    let later = grown(history.clone(), [payment(3, 3, 0)]);
    let lost = |history, count, open| archive.lost_payment_unix_s(history, count, open).unwrap();
    assert_eq!(lost(&history, 1, None), None);
    assert_eq!(lost(&history, 2, None), Some(900));
    assert_eq!(lost(&history, 3, Some((3, 500))), Some(500));
    assert_eq!(lost(&history, 3, Some((3, 950))), Some(900));
    assert_eq!(lost(&later, 3, None), Some(0));
}

#[test]
fn the_only_copy_below_a_gap_is_written_off_if_it_is_damaged_and_costs_no_sound_segment() {
    for (in_header, is_upgraded) in [(false, false), (true, false), (true, true)] {
        let folder = TempDir::new().unwrap();
        let history = saved(&folder, forwards(0..200_000, 1));
        if is_upgraded {
            forget_hashes(&folder);
            archive(&folder).mend(&history).unwrap();
        }
        fs::remove_file(file(&folder, 3)).unwrap();
        damage(&folder, in_header);
        let archive = archive(&folder);
        assert!(archive.mend(&history).is_err());
        let (segments, history) = written_off(&archive, history);
        assert_eq!(segments, [2, 3]);
        assert_eq!(archive.forwards(&history, 0..10, 0, 99).unwrap().len(), 10);
    }
}

#[test]
#[should_panic(expected = "known bug")]
fn damage_below_a_gap_that_is_older_than_the_record_of_hashes_is_seen() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..200_000, 1));
    forget_hashes(&folder);
    fs::remove_file(file(&folder, 3)).unwrap();
    damage(&folder, false);
    assert_eq!(written_off(&archive(&folder), history).0, [2, 3], "known bug: crews 1");
}

/// Other hosts, which answer in this order.
struct Hosts(Vec<Arc<Archive>>);

impl OtherHosts for Hosts {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(self.0.iter().map(move |host| host.file(number)))
    }

    fn recorded_hashes(&self, number: u64) -> Vec<[u8; 32]> {
        self.0.iter().filter_map(|host| host.recorded_hash(number)).collect()
    }
}

#[test]
fn a_new_host_fetches_the_sound_copy_below_a_gap() {
    let folders = [(); 3].map(|()| TempDir::new().unwrap());
    let [new, damaged, sound] = &folders;
    let [history, _] = [damaged, sound].map(|it| saved(it, forwards(0..200_000, 1)));
    [damaged, sound].iter().for_each(|folder| fs::remove_file(file(folder, 3)).unwrap());
    damage(damaged, false);
    let others = Hosts([damaged, sound].map(|it| Arc::new(archive(it))).into());
    assert!(Archive::new(new.path().into(), Box::new(others)).mend(&history).is_err());
    assert!(fs::read(file(new, 2)).unwrap() == fs::read(file(sound, 2)).unwrap());
}

#[test]
fn a_damaged_record_of_a_hash_costs_no_segment() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..200_000, 1));
    fs::remove_file(file(&folder, 3)).unwrap();
    let path = folder.path().join("hashes");
    let mut bytes = fs::read(&path).unwrap();
    bytes[2 * 64] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(written_off(&archive(&folder), history).0, [3]);
}

#[test]
fn a_penalty_tries_the_htlcs_of_a_damaged_copy() {
    let folder = TempDir::new().unwrap();
    let htlc = Entry::RetiredHtlc { channel: 7, htlc: vec![1] };
    let entries = forwards(0..60_000, 1).chain([htlc]).chain(forwards(60_000..200_000, 1));
    let history = saved(&folder, entries);
    fs::remove_file(file(&folder, 3)).unwrap();
    damage(&folder, false);
    let mut seen = Vec::new();
    assert!(archive(&folder).visit_retired_htlcs(&history, &[], |it, _| seen.push(it)).is_err());
    assert_eq!(seen, [7]);
}

#[test]
fn damage_in_place_that_a_reader_meets_is_lost_on_each_host_and_can_be_written_off_at_once() {
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let [history, _] = folders.each_ref().map(|it| saved(it, forwards(0..200_000, 1)));
    let other = Arc::new(archive(&folders[1]));
    let own = Archive::new(folders[0].path().into(), Box::new(Hosts(vec![other.clone()])));
    [&own, &other].iter().for_each(|host| host.mend(&history).unwrap());
    folders.iter().for_each(|folder| damage(folder, false));
    assert!(matches!(own.forwards(&history, 60_000..60_001, 0, 1), Err(Error::Lost(2))));
    assert_eq!(written_off(&own, history.clone()).0, [2]);
    for host in [&own, &other] {
        assert!(matches!(host.mend(&history), Err(Error::Lost(2))));
        assert_eq!(host.holding(&history).lost, 1);
    }
}

#[test]
fn a_write_off_can_be_repeated_if_a_lost_segment_had_undone_the_block_already() {
    let folder = TempDir::new().unwrap();
    let lines = vec![Line::new(0, Kind::Deposit, 850_000)];
    let (hash, transactions) = ([0; 32], Vec::new());
    let block = Block { height: 7, hash, unix_s: 0, transactions, lines };
    let undone = || [Entry::Booking(Booking::Disconnected(7, 0))];
    let before =
        [Entry::Booking(Booking::Connected(block))].into_iter().chain(forwards(0..60_000, 1));
    let history = saved(&folder, before.chain(undone()).chain(forwards(60_000..150_000, 1)));
    fs::remove_file(file(&folder, 2)).unwrap();
    let archive = archive(&folder);
    let history = grown(written_off(&archive, history).1, undone());
    let again = archive.write_off(&history, 0, |_| 1_000_000).unwrap().losses;
    let history = grown(history, again.iter().flat_map(logged));
    assert_eq!(archive.books(&history, 0..u64::MAX).unwrap().total_msat(), 1_000_000);
}

#[test]
fn a_write_off_names_the_segments_that_it_keeps_without_a_hash() {
    let folder = TempDir::new().unwrap();
    let history = saved(&folder, forwards(0..200_000, 1));
    fs::remove_file(file(&folder, 3)).unwrap();
    let unverified = || archive(&folder).write_off(&history, 0, |_| 0).unwrap().unverified;
    assert!(unverified().is_empty());
    forget_hashes(&folder);
    assert_eq!(unverified(), [2]);
}
