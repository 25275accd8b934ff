//! Three archives, with disks that are wiped, damaged and out of reach.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use picket_history::{
    Action, Answer, Archive, Booking, Caller, Change, Entry, Error, Forward, History, Kind, Line,
    OtherHosts, Own, OwnKind, Saving,
};
use tempfile::TempDir;

struct Folders(Vec<PathBuf>);

impl OtherHosts for Folders {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = std::io::Result<Vec<u8>>> + '_> {
        Box::new(self.0.iter().map(move |f| fs::read(f.join(name(number)))))
    }
}

fn name(number: u64) -> String {
    format!("{number:010}.segment")
}

fn folder(root: &TempDir, host: usize) -> PathBuf {
    root.path().join(host.to_string())
}

fn archive(root: &TempDir, host: usize) -> Archive {
    let others = (0..3).filter(|other| *other != host).map(|other| folder(root, other)).collect();
    Archive::new(folder(root, host), Box::new(Folders(others)))
}

fn forward(n: u64) -> Forward {
    Forward { unix_ms: n, incoming_scid: 1, outgoing_scid: 2, amount_msat: n * 7, fee_msat: 1000 }
}

fn history(forwards: u64) -> History {
    let mut history = Some(History::default());
    for n in 0..forwards {
        let htlc = n.to_be_bytes().repeat(4);
        History::apply(&mut history, Change::Add(Entry::Forward(forward(n))));
        History::apply(&mut history, Change::Add(Entry::RetiredHtlc { channel: n % 100, htlc }));
    }
    history.unwrap()
}

/// 60,000 forwards whose sealed segments are on three disks and no longer in the log.
fn saved(root: &TempDir) -> History {
    let history = history(60_000);
    let held = [0, 1, 2].map(|host| {
        let archive = archive(root, host);
        archive.save(&history).unwrap();
        Some(archive.held())
    });
    assert_eq!(history.saving(&held, 32), Some(Saving::Everywhere(3)));
    let mut history = Some(history);
    History::apply(&mut history, Change::Saved(3));
    history.unwrap()
}

fn retired_on_channel_7(archive: &Archive, history: &History) -> Result<Vec<Vec<u8>>, Error> {
    let mut found = Vec::new();
    let keep = |channel, htlc: &[u8]| found.extend((channel == 7).then(|| htlc.to_vec()));
    archive.visit_retired_htlcs(history, &[], keep)?;
    Ok(found)
}

#[test]
#[ignore = "a measurement, which writes 1.1 GB"]
fn a_penalty_reads_ten_million_forwards() {
    let (root, mut history) = (TempDir::new().unwrap(), Some(History::default()));
    let archive = archive(&root, 0);
    for n in 0..10_000_000u64 {
        History::apply(&mut history, Change::Add(Entry::Forward(forward(n))));
        for channel in [n % 4_000, (n + 1) % 4_000] {
            let htlc = n.to_be_bytes().repeat(4);
            History::apply(&mut history, Change::Add(Entry::RetiredHtlc { channel, htlc }));
        }
        if history.as_ref().unwrap().unsaved_segments() == 32 {
            archive.save(history.as_ref().unwrap()).unwrap();
            History::apply(&mut history, Change::Saved(archive.held().number));
        }
    }
    let history = history.unwrap();
    archive.save(&history).unwrap();
    for _ in 0..3 {
        let start = std::time::Instant::now();
        assert_eq!(retired_on_channel_7(&archive, &history).unwrap().len(), 5_000);
        println!("{} segments in {:?}", history.tip().number, start.elapsed());
    }
}

#[test]
fn a_wiped_host_finds_the_oldest_htlc() {
    let root = TempDir::new().unwrap();
    let history = saved(&root);
    assert_eq!(history.unsaved_segments(), 0);
    fs::remove_dir_all(folder(&root, 0)).unwrap();
    let found = retired_on_channel_7(&archive(&root, 0), &history).unwrap();
    let expected: Vec<_> = (7..60_000u64).step_by(100).map(|n| n.to_be_bytes().repeat(4)).collect();
    assert_eq!(found, expected);
}

#[test]
fn a_damaged_segment_is_repaired_from_the_host_with_a_good_copy() {
    let root = TempDir::new().unwrap();
    let history = saved(&root);
    let archive = archive(&root, 0);
    archive.mend(&history).unwrap();
    let good = archive.file(2).unwrap();
    let mut bad = good.clone();
    bad[5000] ^= 1;
    for host in [0, 1] {
        fs::write(folder(&root, host).join(name(2)), &bad).unwrap();
    }
    archive.scrub(&history).unwrap();
    assert!(archive.file(2).unwrap() == good);
}

#[test]
fn a_segment_lost_everywhere_is_an_error_and_not_a_shorter_answer() {
    let root = TempDir::new().unwrap();
    let history = saved(&root);
    for host in 0..3 {
        fs::write(folder(&root, host).join(name(1)), b"").unwrap();
    }
    let archive = archive(&root, 0);
    assert!(matches!(retired_on_channel_7(&archive, &history), Err(Error::Lost(1))));
    assert_eq!(archive.held().number, 0);
}

#[test]
fn pages_of_the_ledger_cross_segments() {
    let root = TempDir::new().unwrap();
    let history = saved(&root);
    let archive = archive(&root, 1);
    for (times, skip, limit) in
        [(0..u64::MAX, 0, 10), (0..u64::MAX, 40_000, 50_000), (100..45_000, 17_000, 9_000)]
    {
        let all = (0..60_000).filter(|n| times.contains(n));
        let expected: Vec<_> = all.skip(skip).take(limit).map(forward).collect();
        assert!(archive.forwards(&history, times, skip as u64, limit).unwrap() == expected);
    }
}

#[test]
fn a_majority_is_enough_only_when_the_store_is_filling() {
    for (forwards, filling) in [(60_000, false), (700_000, true)] {
        let history = history(forwards);
        let tip = history.tip();
        let on_majority = filling.then_some(Saving::OnMajority(tip.number));
        assert_eq!(history.saving(&[Some(tip), Some(tip), None], 32), on_majority);
        assert_eq!(history.saving(&[Some(tip), None, None], 32), None);
    }
}

#[test]
fn changes_before_the_first_image_are_ignored() {
    let mut replayed = None;
    History::apply(&mut replayed, Change::Add(Entry::Forward(forward(1))));
    assert_eq!(replayed, None);
    History::apply(&mut replayed, Change::Image(history(3)));
    assert_eq!(replayed, Some(history(3)));
}

/// A segment is too large to keep as a fixture, so the digests stand for what 0.1.0 wrote.
#[test]
fn the_stored_forms_are_those_of_0_1_0() {
    let digest = |bytes: &[u8]| format!("{:?}", ring::digest::digest(&ring::digest::SHA256, bytes));
    let root = TempDir::new().unwrap();
    saved(&root);
    let segment = fs::read(folder(&root, 0).join(name(3))).unwrap();
    let changes = [Change::Image(history(60_000)), Change::Saved(3)];
    let logged = postcard::to_io(&changes, Vec::new()).unwrap();
    assert_eq!(
        [digest(&segment), digest(&logged)],
        [
            "SHA256:87069a4f1e05a9de25ee879137db80bb02eb5b318016adcb8e390c9a2902aeb3",
            "SHA256:dfdd8d70a6caef12b810dc30ec6865ea6fd76eeeffe120fb367ab044c59c2275",
        ]
    );
}

#[test]
fn an_own_payment_is_found_by_hash_and_by_index_in_whichever_segment() {
    let (root, mut history) = (TempDir::new().unwrap(), Some(History::default()));
    // Hashes repeat, and differ only past the part that is kept in memory.
    let hash = |index: u64| std::array::from_fn(|at| if at == 31 { (index % 7) as u8 } else { 9 });
    let own = |kind, index| Own {
        kind,
        index,
        hash: hash(index),
        created_unix_s: index,
        unix_ms: 0,
        amount_msat: index % 2,
        fee_msat: 0,
        is_circular: false,
        channels: Vec::new(),
        detail: vec![0; 20_000],
    };
    // They end in another order than they began.
    for index in (1..=100).map(|n| n * 37 % 101) {
        for kind in [OwnKind::Payment, OwnKind::Invoice] {
            History::apply(&mut history, Change::Add(Entry::Own(own(kind, index).into())));
        }
    }
    let (history, archive) = (history.unwrap(), archive(&root, 0));
    assert_eq!(history.tip().number, 3);
    let find = |hash, index| archive.find_own(&history, OwnKind::Payment, hash, index).unwrap();
    assert_eq!(find(hash(3), None), Some(own(OwnKind::Payment, 94)));
    assert_eq!(find(hash(3), Some(10)), Some(own(OwnKind::Payment, 10)));
    assert_eq!((find(hash(3), Some(11)), find([8; 32], None)), (None, None));
    let paid = picket_history::OwnPage {
        kind: OwnKind::Invoice,
        indices: 0..=u64::MAX,
        created_unix_s: 0..=u64::MAX,
        only_paid: true,
        limit: usize::MAX,
        from_end: false,
    };
    let due: Vec<_> = (1..=100).step_by(2).map(|index| own(OwnKind::Invoice, index)).collect();
    assert!(archive.own_page(&history, &paid).unwrap() == due);
}

/// 200,000 forwards, one a second, with the books opened at the 50,000th and an action every 10,000.
fn with_books() -> History {
    let mut history = Some(History::default());
    let mut add = |entry| History::apply(&mut history, Change::Add(entry));
    for second in 0..200_000 {
        let (id, unix_ms) = (second, second * 1000);
        if second == 50_000 {
            add(Entry::Booking(Booking::Opening(Line::new(unix_ms, Kind::OpeningBalance, 5))));
        }
        if second % 10_000 == 0 {
            add(Entry::Booking(Booking::Line(Line::new(unix_ms, Kind::Deposit, 7))));
            let (token, call, request) = Default::default();
            add(Entry::Action(Action { id, unix_ms, token, call, request }));
        } else if second % 10_000 == 9_999 && second < 190_000 {
            add(Entry::Answer(Answer {
                id: id - 9_999,
                unix_ms: unix_ms - 9_999_000,
                error: None,
            }));
        }
        add(Entry::Forward(forward(unix_ms)));
    }
    history.unwrap()
}

#[test]
fn the_books_begin_at_their_opening_and_no_line_spans_a_midnight_or_an_end_of_the_period() {
    let (root, history) = (TempDir::new().unwrap(), with_books());
    assert!(history.tip().number > 4);
    let books = archive(&root, 0).books(&history, 100_000_000..100_010_000).unwrap();
    assert_eq!(books.total_msat(), 5 + 15 * 7 + 150_000 * 1000);
    let fees = books.lines.iter().filter(|line| line.kind == Kind::ForwardFees);
    let forwards: Vec<_> = fees.map(|line| line.change_msat / 1000).collect();
    assert_eq!(forwards, [36_400, 13_600, 10, 72_790, 27_200]);
    assert!(books.lines.is_sorted_by_key(|line| line.unix_ms));
}

#[test]
fn an_action_is_found_with_its_answer_in_a_later_segment() {
    let (root, history) = (TempDir::new().unwrap(), with_books());
    let find = |unix_ms, limit| {
        let found = archive(&root, 0).actions(&history, unix_ms, limit, |_| true).unwrap();
        Vec::from_iter(found.into_iter().map(|(action, answer)| (action.id, answer.is_some())))
    };
    assert_eq!(find(0..u64::MAX, 2), [(180_000, true), (190_000, false)]);
    for id in (0..190_000).step_by(10_000) {
        assert_eq!(find(id * 1000..id * 1000 + 1, 5), [(id, true)]);
    }
}

fn grown(history: History, forwards: std::ops::Range<u64>) -> History {
    let mut history = Some(history);
    forwards.for_each(|n| History::apply(&mut history, Change::Add(Entry::Forward(forward(n)))));
    history.unwrap()
}

#[test]
fn a_file_that_this_process_has_not_synced_is_written_anew_before_it_is_held() {
    use std::os::unix::fs::MetadataExt;
    let (root, history) = (TempDir::new().unwrap(), history(20_000));
    archive(&root, 0).save(&history).unwrap();
    let inode = || fs::metadata(folder(&root, 0).join(name(1))).unwrap().ino();
    let (left_behind, archive) = (inode(), archive(&root, 0));
    archive.save(&history).unwrap();
    assert_eq!(archive.held(), history.tip());
    assert_ne!(inode(), left_behind);
}

#[test]
fn a_disk_that_takes_no_writes_answers_every_query_and_holds_nothing() {
    let root = TempDir::new().unwrap();
    let history = grown(saved(&root), 60_000..120_000);
    let archive = archive(&root, 0);
    archive.save(&history).unwrap();
    fs::remove_dir_all(folder(&root, 0)).unwrap();
    fs::write(folder(&root, 0), b"not a folder").unwrap();
    assert_eq!(retired_on_channel_7(&archive, &history).unwrap().len(), 600);
    assert_eq!(archive.earned_msat(&history, 0).unwrap(), 120_000 * 1000);
    assert!(matches!(archive.save(&history), Err(Error::Disk { .. })));
    assert_eq!(archive.held().number, 0);
    assert!(archive.holding(&history).fault.is_some());
}

#[test]
fn a_read_that_hangs_is_answered_by_another_host() {
    let root = TempDir::new().unwrap();
    let (history, path) = (saved(&root), folder(&root, 0).join(name(2)));
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
    assert_eq!(retired_on_channel_7(&archive(&root, 0), &history).unwrap().len(), 600);
}

#[test]
fn a_host_is_complete_only_while_its_own_disk_has_every_segment() {
    let root = TempDir::new().unwrap();
    let (history, archive) = (saved(&root), archive(&root, 0));
    fs::remove_dir_all(folder(&root, 0)).unwrap();
    retired_on_channel_7(&archive, &history).unwrap();
    assert_eq!(archive.holding(&history).missing, 3);
    archive.mend(&history).unwrap();
    assert!(archive.holding(&history).is_complete() && folder(&root, 0).join(name(1)).exists());

    // Host 2 cannot say what it has, so the segment is not known to be lost.
    (0..2).for_each(|host| fs::remove_file(folder(&root, host).join(name(2))).unwrap());
    fs::remove_dir_all(folder(&root, 2)).unwrap();
    fs::write(folder(&root, 2), b"not a folder").unwrap();
    assert!(matches!(archive.mend(&history), Err(Error::Unavailable(2))));
    assert_eq!(archive.holding(&history).missing, 1);
}

#[test]
fn every_segment_that_is_gone_counts_as_missing_before_any_is_fetched() {
    let root = TempDir::new().unwrap();
    let (history, archive) = (saved(&root), archive(&root, 0));
    archive.mend(&history).unwrap();
    (0..3).for_each(|host| fs::remove_dir_all(folder(&root, host)).unwrap());
    fs::write(folder(&root, 2), b"not a folder").unwrap();
    assert!(matches!(archive.mend(&history), Err(Error::Unavailable(3))));
    assert_eq!(archive.holding(&history).missing, 3);
}

#[test]
fn a_lost_segment_costs_only_what_needs_it() {
    let root = TempDir::new().unwrap();
    let history = grown(saved(&root), 60_000..120_000);
    (0..3).for_each(|host| fs::remove_file(folder(&root, host).join(name(2))).unwrap());
    fs::remove_file(folder(&root, 0).join(name(1))).unwrap();
    let archive = archive(&root, 0);
    archive.save(&history).unwrap();
    assert_eq!(archive.held(), history.tip());
    assert!(matches!(archive.mend(&history), Err(Error::Lost(2))));
    let holding = archive.holding(&history);
    assert!(holding.is_complete() && holding.lost == 1 && archive.file(1).is_ok());

    assert_eq!(archive.earned_msat(&history, 100_000).unwrap(), 20_000 * 1000);
    assert!(archive.earned_msat(&history, 100).is_err());
    assert!(archive.find_own(&history, OwnKind::Payment, [1; 32], None).is_err());
    let mut seen = Vec::new();
    let outcome = archive.visit_retired_htlcs(&history, &[], |_, htlc| seen.push(htlc.to_vec()));
    assert!(matches!(outcome, Err(Error::Lost(2))));
    assert!([0, 59_999u64].iter().all(|n| seen.contains(&n.to_be_bytes().repeat(4))));
}

#[test]
fn the_first_end_of_a_rebalance_is_never_shown_as_a_receipt() {
    let (root, mut history, hash) = (TempDir::new().unwrap(), Some(History::default()), [5; 32]);
    let invoice = Own {
        kind: OwnKind::Invoice,
        index: 1,
        hash,
        created_unix_s: 0,
        unix_ms: 0,
        amount_msat: 7,
        fee_msat: 0,
        is_circular: true,
        channels: Vec::new(),
        detail: Vec::new(),
    };
    let line = Line { reference: Some(hash), ..Line::new(0, Kind::Receipt, 7) };
    for entry in [Entry::Own(invoice.into()), Entry::Booking(Booking::Line(line))] {
        History::apply(&mut history, Change::Add(entry));
    }
    let books = archive(&root, 0).books(&history.unwrap(), 0..1).unwrap();
    assert_eq!(books.lines[0].kind, Kind::Rebalance);
}

/// The kinds that lines with one hash have when they are read.
fn names_of(kinds: &[Kind]) -> Vec<Kind> {
    let (root, mut history) = (TempDir::new().unwrap(), Some(History::default()));
    for &kind in kinds {
        let line = Line { reference: Some([5; 32]), ..Line::new(0, kind, 7) };
        History::apply(&mut history, Change::Add(Entry::Booking(Booking::Line(line))));
    }
    let books = archive(&root, 0).books(&history.unwrap(), 0..1).unwrap();
    books.lines.iter().map(|line| line.kind).collect()
}

#[test]
fn a_payment_and_a_strangers_payment_to_us_under_the_same_hash_are_no_rebalance() {
    let kinds = [Kind::Payment, Kind::PaymentFee, Kind::Receipt];
    assert_eq!(names_of(&kinds), kinds);
}

/// A fix needs a mark of the release that wrote the lines, to tell these from those above.
#[test]
#[should_panic(expected = "known bug latch 2")]
fn known_bug_lines_that_0_5_0_exported_as_a_rebalance_are_renamed() {
    let exported = [Kind::Rebalance; 2];
    assert_eq!(names_of(&[Kind::Payment, Kind::Receipt]), exported, "known bug latch 2");
}

/// Hosts that count what they are asked for. The caller hangs up at the first.
struct HangingUp(Folders, Arc<Mutex<(Option<Caller>, usize)>>);

impl OtherHosts for HangingUp {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = std::io::Result<Vec<u8>>> + '_> {
        let mut call = self.1.lock();
        *call = (None, call.1 + 1);
        self.0.copies(number)
    }
}

#[test]
fn a_query_whose_caller_has_gone_reads_no_more_and_never_says_that_a_hash_is_unpaid() {
    let root = TempDir::new().unwrap();
    let (history, caller) = (saved(&root), Caller::default());
    let (interest, call) = (caller.interest(), Arc::new(Mutex::new((Some(caller), 0))));
    let others = HangingUp(Folders(vec![folder(&root, 0)]), call.clone());
    let blank = Archive::new(folder(&root, 3), Box::new(others));

    let paid = interest.serve(|| blank.last_payment(&history, [1; 32]));
    assert!(matches!(paid, Err(Error::Abandoned)), "{paid:?}");
    assert_eq!(call.lock().1, 1);
    assert_eq!(retired_on_channel_7(&blank, &history).unwrap().len(), 600);
}
